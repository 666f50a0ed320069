//! One request: a prefix of the operations, with the requirements that keep it in order and that
//! keep an expired id from being executed again.

use std::pin::Pin;

use heronfield_protocol::operation::PayloadEncoder;
use heronfield_protocol::request::{MAX_REQUEST_OPERATIONS, REQUEST_OVERHEAD_BYTES};
use heronfield_protocol::{Command, Compact, Operation, ResultCode, Timestamp};

use super::call::{RequestPlan, SentRequest};
use crate::id_index::{IdIndex, IndexEntry, IndexSearch, is_expired};
use crate::{CallResult, Client, WriteId, generate_undated_id, get_result_code};

/// Above the encoded size of a `RequireIndex`.
const INDEX_REQUIREMENT_BYTES: usize = 16;
/// A `RequireWrite`, a marker and the marker's `RequireIndex`.
const ORDERING_OPERATION_COUNT: usize = 3;
/// Above their encoded size.
const ORDERING_BYTES: usize = 64 + INDEX_REQUIREMENT_BYTES;

/// Returns the length of the longest prefix of `operations` that fits in a request of `max_bytes`, at least
/// 1, and the size of that request. `starts_run` tells whether a `RequireIndex` precedes the operation at an index.
fn measure_prefix(
    operations: &[Operation<'_>],
    max_bytes: usize,
    starts_run: impl Fn(usize) -> bool,
) -> (usize, usize) {
    let (mut payload, mut run_count, mut prefix_bytes) = (PayloadEncoder::default(), 0, 0);
    for (index, operation) in operations.iter().enumerate() {
        operation.encode_into(&mut payload);
        run_count += usize::from(starts_run(index));
        let overhead_bytes =
            REQUEST_OVERHEAD_BYTES + ORDERING_BYTES + run_count * INDEX_REQUIREMENT_BYTES;
        let byte_count = overhead_bytes + payload.as_bytes().len();
        let has_capacity = index + run_count + ORDERING_OPERATION_COUNT < MAX_REQUEST_OPERATIONS
            && byte_count <= max_bytes;
        if index > 0 && !has_capacity {
            return (index, prefix_bytes);
        }
        prefix_bytes = byte_count;
    }
    (operations.len(), prefix_bytes)
}

/// A run is consecutive operations whose ids are all in the index, or all absent from it.
fn is_same_run(first: &Option<IndexEntry>, second: &Option<IndexEntry>) -> bool {
    first.is_some() == second.is_some()
}

/// One request whose answers have not been read.
pub(super) struct PendingBatch<'a> {
    operations: &'a [Operation<'a>],
    index: Option<&'a IdIndex>,
    search: Option<IndexSearch>,
    /// Whether each operation of the request is one of `operations`.
    is_reported: Vec<bool>,
    has_required_write: bool,
    answers: Pin<Box<dyn Future<Output = Vec<CallResult>> + Send>>,
}

impl<'a> PendingBatch<'a> {
    /// Submits as many of `unsent` as `plan` allows.
    ///
    /// A `RequireWrite` of the caller ends the request, and is sent without dependents: those are
    /// sent only after its answer.
    pub async fn submit_prefix(
        client: &Client,
        index: Option<&'a IdIndex>,
        unsent: &'a [Operation<'a>],
        plan: RequestPlan,
        deadline: Option<Timestamp>,
    ) -> (Self, SentRequest) {
        let RequestPlan {
            max_bytes,
            required_id,
            can_use_new_ids,
            ..
        } = plan;
        let max_bytes = max_bytes.min(client.get_link_bytes());
        let (length, byte_count) = measure_prefix(unsent, max_bytes, |index| index == 0);
        let mut operations = &unsent[..length];
        if let Some(position) = operations.iter().position(is_write_requirement) {
            operations = &operations[..=position];
        }
        let mut search = None;
        if let Some(index) = index {
            let result = index.search_index(operations, client.get_remaining_time());
            let entries = &mut search.insert(result.await).entries;
            if entries.iter().any(Option::is_some) {
                let (length, _) = measure_prefix(operations, max_bytes, |index| {
                    index == 0 || !is_same_run(&entries[index - 1], &entries[index])
                });
                entries.truncate(length);
            }
            operations = &operations[..entries.len()];
        }
        let is_followed =
            operations.len() < unsent.len() && !operations.last().is_some_and(is_write_requirement);
        let marker = is_followed
            .then(|| generate_marker_id(operations))
            .flatten();
        let marker_write = marker.map(|marker| marker.build_write(Command::Marker));
        let mut request = Vec::with_capacity(operations.len() + 1 + ORDERING_OPERATION_COUNT);
        match &search {
            None => request.extend(operations.iter().cloned().chain(marker_write)),
            Some(search) => {
                let new_id_index = if can_use_new_ids { search.end_index } else { 0 };
                let mut remaining = operations;
                for run in search.entries.chunk_by(is_same_run) {
                    // The ledger answers a known id while it retains it, and refuses it afterwards.
                    let record_indexes = run
                        .iter()
                        .flatten()
                        .map(|entry| entry.decode_write().record_index);
                    let end_index = record_indexes.min().unwrap_or(new_id_index);
                    push_run(&mut request, end_index, &remaining[..run.len()]);
                    remaining = &remaining[run.len()..];
                }
                // If the new ids are refused, so is the marker, and then the next request.
                push_run(&mut request, new_id_index, marker_write.as_slice());
            }
        }
        if let Some(Operation::RequireWrite {
            dependent_count, ..
        }) = request.last_mut()
        {
            *dependent_count = 0;
        }
        // The caller's operations include no `RequireIndex`.
        let mut is_reported = Vec::from_iter(
            request
                .iter()
                .map(|operation| !matches!(operation, Operation::RequireIndex { .. })),
        );
        if let Some(id) = required_id {
            is_reported.insert(0, false);
            let dependent_count = request.len() as u32;
            request.insert(
                0,
                Operation::RequireWrite {
                    id,
                    dependent_count,
                },
            );
        }
        let sent = SentRequest {
            length: operations.len(),
            byte_count,
            marker_id: marker.map(|marker| marker.id),
            end_index: search.as_ref().map_or(0, |search| search.end_index),
        };
        let batch = Self {
            operations,
            index,
            search,
            is_reported,
            has_required_write: required_id.is_some(),
            answers: Box::pin(client.execute_submission(&request, deadline)),
        };
        (batch, sent)
    }

    /// Also returns whether the required marker had no outcome.
    pub async fn receive_answers(self, client: &Client) -> (Vec<CallResult>, bool) {
        let mut answers = self.answers.await;
        let has_overtaken =
            self.has_required_write && get_result_code(&answers[0]) == Some(ResultCode::NotFound);
        let mut is_reported = self.is_reported.iter();
        answers.retain(|_| is_reported.next() == Some(&true));
        answers.truncate(self.operations.len());
        if let Some((index, search)) = self.index.zip(self.search)
            && search
                .entries
                .iter()
                .zip(&answers)
                .any(|(entry, answer)| entry.is_some() && is_expired(answer))
        {
            index
                .answer_expired_ids(client, self.operations, &mut answers)
                .await;
        }
        client.resolve_used_ids(self.operations, &mut answers).await;
        (answers, has_overtaken)
    }
}

/// Dates the marker that follows `operations` like the latest of their writes, so that its expiry raises the
/// bank's horizon no further than theirs. If that date is `too_old`, the next request is skipped and sent again.
fn generate_marker_id(operations: &[Operation<'_>]) -> Option<WriteId> {
    let dates = operations.iter().filter_map(|operation| match operation {
        Operation::Write(write) => Some(write.created_at),
        _ => None,
    });
    Some(WriteId {
        created_at: dates.max()?.min(Timestamp::read_clock()),
        id: generate_undated_id(),
    })
}

fn is_write_requirement(operation: &Operation<'_>) -> bool {
    matches!(operation, Operation::RequireWrite { .. })
}

fn push_run<'a>(request: &mut Vec<Operation<'a>>, end_index: u64, run: &[Operation<'a>]) {
    if !run.is_empty() {
        let dependent_count = run.len() as u32;
        request.push(Operation::RequireIndex {
            end_index,
            dependent_count,
        });
        request.extend_from_slice(run);
    }
}
