//! Keeps a submission from executing an expired id again.
//!
//! The ledger refuses an expired id under its first `created_at`. So each id that the index knows is
//! looked up under that date, and a `RequireIndex` makes the ledger check that the index lacks no expired id.
//! The index then replaces each refusal with the first outcome.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use heronfield_protocol::operation::{decode_operations, encode_operations};
use heronfield_protocol::request::{
    MAX_REQUEST_BYTES, MAX_REQUEST_OPERATIONS, REQUEST_OVERHEAD_BYTES,
};
use heronfield_protocol::{Command, Operation, ResultCode, Timestamp};

use super::updater::REQUIRED_PERIOD;
use super::{IdIndex, IndexSearch, MAX_UPDATE_COUNT, is_expired};
use crate::background::run_in_background;
use crate::network_thread::Callback;
use crate::session::REQUEST_LIFETIME;
use crate::timeout::run_with_timeout;
use crate::{CallResult, Client, ClientError, NotSent, OutcomeUnknown, WriteId, get_result_code};

/// What a waiting submission takes beyond its payload: its task, its callback and the channel of its results.
const TASK_OVERHEAD_BYTES: usize = 768;
const INDEX_BEHIND: CallResult = build_refusal(ResultCode::IndexBehind);

const fn build_refusal(result: ResultCode) -> CallResult {
    Err(ClientError::OutcomeUnknown(OutcomeUnknown::Indeterminate(
        result,
    )))
}

/// Returns whether the ledger has executed the look-up with `result`, and has not refused its id.
fn may_be_retained(result: &CallResult) -> bool {
    result.is_ok() || *result == Err(OutcomeUnknown::ReorderedRead.into())
}

impl Client {
    /// Returns a time within which no new record expires. On a test network with less retention, it is
    /// the lifetime of a request.
    fn get_retained_period(&self) -> Duration {
        REQUEST_LIFETIME.max(self.get_min_retention() / 2)
    }

    /// Returns the error of a call whose queries had no answer in time.
    pub(super) fn build_timeout_error(&self) -> ClientError {
        let error = OutcomeUnknown::Timeout {
            timeout: self.get_limits().timeout,
            connected_count: self.get_connected_count(),
            last_refusal: None,
        };
        error.into()
    }

    /// Returns whether the answer to one of `operations` may depend on an expired record.
    pub(crate) fn needs_id_index(&self, operations: &[Operation<'_>]) -> bool {
        let min_id_time = Timestamp::read_clock().saturating_sub(self.get_retained_period());
        let may_have_expired = |id, created_at| {
            created_at < min_id_time || !WriteId { id, created_at }.is_generated_unchanged()
        };
        operations.iter().any(|operation| match operation {
            Operation::Write(write) => match write.command {
                // A tombstone is meant for an expired id.
                Command::Tombstone => false,
                _ => may_have_expired(write.id, write.created_at),
            },
            Operation::GetTransfer { id, created_at } => may_have_expired(*id, *created_at),
            _ => false,
        })
    }
}

impl IdIndex {
    /// Implements [`Client::submit_with_deadline`]. `client` has a shared timeout and no index.
    pub(crate) fn submit_operations(
        self: &Arc<Self>,
        client: Client,
        operations: &[Operation<'_>],
        deadline: Option<Timestamp>,
        callback: Callback,
    ) {
        let (payload, operation_count) = (encode_operations(operations), operations.len());
        if operation_count > MAX_REQUEST_OPERATIONS
            || REQUEST_OVERHEAD_BYTES + payload.len() > MAX_REQUEST_BYTES
            || decode_operations(&payload, operation_count, &mut Vec::new()).is_err()
        {
            // The queue or the ledger refuses all of these operations, with the reason.
            return client.submit_with_deadline(operations, deadline, callback);
        }
        let max_queued_bytes = client.get_limits().max_queued_bytes;
        if self.waiting_bytes.load(Ordering::Relaxed) >= max_queued_bytes {
            let refusal = Err(NotSent::QueueFull { max_queued_bytes }.into());
            return callback(&vec![refusal; operation_count]);
        }
        self.start_background_update(self.get_update_interval());
        let submission = GuardedSubmission {
            index: self.clone(),
            client,
            payload,
            operation_count,
            deadline,
        };
        run_in_background(async move {
            let results = {
                let execution = pin!(submission.execute_operations());
                let byte_count = TASK_OVERHEAD_BYTES + submission.payload.capacity();
                submission.count_as_waiting(byte_count, execution).await
            };
            callback(&results);
        });
    }
}

/// A submission spends an outage waiting for its request, so it then holds only its encoded operations.
/// Every other step has its own allocation.
struct GuardedSubmission {
    index: Arc<IdIndex>,
    client: Client,
    payload: Vec<u8>,
    operation_count: usize,
    deadline: Option<Timestamp>,
}

/// What the index contributed to one request.
struct GuardedRequest {
    /// The `end_index` of the requirement.
    end_index: u64,
    has_known_ids: bool,
    /// The indexes of the operations with restored dates.
    redated_indexes: Vec<usize>,
}

impl GuardedSubmission {
    fn decode_operations(&self) -> Vec<Operation<'_>> {
        let mut operations = Vec::with_capacity(self.operation_count);
        decode_operations(&self.payload, self.operation_count, &mut operations)
            .expect("IdIndex::submit_operations has decoded the payload");
        operations
    }

    /// If the requirement fails, no operation has had an effect, so sending all again keeps their order.
    async fn execute_operations(&self) -> Vec<CallResult> {
        let mut resend_count = 0;
        loop {
            let (mut request, results) = self.run_step(self.submit_request()).await;
            let mut results = results.await;
            let is_index_behind = match results.remove(0) {
                Err(ClientError::NotSent(NotSent::Size { .. })) => {
                    return self.run_step(self.execute_without_requirement()).await;
                }
                Err(error @ ClientError::NotSent(_)) if resend_count > 0 => {
                    return vec![Err(error.mark_as_sent()); results.len()];
                }
                result => result == INDEX_BEHIND && results.contains(&INDEX_BEHIND),
            };
            request
                .redated_indexes
                .retain(|&index| may_be_retained(&results[index]));
            if request.redated_indexes.is_empty() && !results.iter().any(is_expired) {
                return results;
            }
            if resend_count == MAX_UPDATE_COUNT
                || !self
                    .run_step(self.prepare_resend(&request, is_index_behind, &mut results))
                    .await
            {
                return self
                    .run_step(self.complete_results(&request.redated_indexes, results))
                    .await;
            }
            resend_count += 1;
        }
    }

    /// Returns whether another request can get better `results`, and first updates the index if that needs it.
    async fn prepare_resend(
        &self,
        request: &GuardedRequest,
        is_index_behind: bool,
        results: &mut [CallResult],
    ) -> bool {
        if request.has_known_ids {
            self.answer_expired_ids(results).await;
        }
        if is_index_behind {
            return results.contains(&INDEX_BEHIND) && self.advance_index(request.end_index).await;
        }
        // A reset may have dropped the first write. Several operations are not sent again, because the
        // others have executed.
        let may_be_dropped =
            |result| is_expired(result) || get_result_code(result) == Some(ResultCode::NotFound);
        if !request.has_known_ids || !matches!(&*results, [result] if may_be_dropped(result)) {
            return false;
        }
        let timeout = self.client.get_remaining_time();
        run_with_timeout(timeout, self.index.verify_recently()).await == Some(true)
            && self.search_index().await.entries[0].is_none()
    }

    async fn complete_results(
        &self,
        redated_indexes: &[usize],
        results: Vec<CallResult>,
    ) -> Vec<CallResult> {
        let mut results = self.record_later_dates(redated_indexes, results).await;
        self.answer_expired_ids(&mut results).await;
        self.client
            .resolve_used_ids(&self.decode_operations(), &mut results)
            .await;
        results
    }

    async fn answer_expired_ids(&self, results: &mut [CallResult]) {
        if results.iter().any(is_expired) {
            let operations = self.decode_operations();
            self.index
                .answer_expired_ids(&self.client, &operations, results)
                .await;
        }
    }

    /// Also returns the results of the requirement and the operations.
    async fn submit_request(
        &self,
    ) -> (
        GuardedRequest,
        impl Future<Output = Vec<CallResult>> + use<>,
    ) {
        let search = self.search_index().await;
        let mut request = self.restore_dates(&search).await;
        let redated_indexes = self.list_redated_indexes(&request);
        let requirement = Operation::RequireIndex {
            end_index: search.end_index,
            dependent_count: self.operation_count as u32,
        };
        request.insert(0, requirement);
        let results = self.client.execute_submission(&request, self.deadline);
        let request = GuardedRequest {
            end_index: search.end_index,
            has_known_ids: search.entries.iter().any(Option::is_some),
            redated_indexes,
        };
        (request, results)
    }

    fn list_redated_indexes(&self, sent: &[Operation<'_>]) -> Vec<usize> {
        let operations = self.decode_operations();
        Vec::from_iter((0..sent.len()).filter(|&index| operations[index] != sent[index]))
    }

    /// For operations that fill a request: the index reads up to the present instead, and the request
    /// expires before any later record can.
    async fn execute_without_requirement(&self) -> Vec<CallResult> {
        let latest_time = Timestamp::read_clock().saturating_add(self.client.get_retained_period());
        let deadline = self
            .deadline
            .map_or(latest_time, |time| time.min(latest_time));
        let range = self.client.find_range(None, None, None).await;
        let Ok(range) = range else {
            return vec![Err(self.client.build_timeout_error()); self.operation_count];
        };
        loop {
            let search = self.search_index().await;
            if search.end_index >= range.record_count {
                let request = self.restore_dates(&search).await;
                let results = self
                    .client
                    .execute_submission(&request, Some(deadline))
                    .await;
                let redated_indexes = self.list_redated_indexes(&request);
                return self.complete_results(&redated_indexes, results).await;
            }
            if !self.advance_index(range.record_count - 1).await {
                return vec![INDEX_BEHIND; self.operation_count];
            }
        }
    }

    async fn search_index(&self) -> IndexSearch {
        let timeout = self.client.get_remaining_time();
        self.index
            .search_index(&self.decode_operations(), timeout)
            .await
    }

    /// Returns whether to try again with an index that reaches beyond `end_index`.
    async fn advance_index(&self, end_index: u64) -> bool {
        self.index.wait_for_update(&self.client, end_index).await
    }

    /// Moves `step` to the heap, where it and the decoded operations count towards the limit of the queue.
    fn run_step<F: Future>(&self, step: F) -> impl Future<Output = F::Output> {
        let byte_count = size_of::<F>() + self.operation_count * size_of::<Operation>();
        self.count_as_waiting(byte_count, Box::pin(step))
    }

    /// Counts `byte_count` towards the limit of the queue while `step` runs.
    async fn count_as_waiting<T>(&self, byte_count: usize, step: impl Future<Output = T>) -> T {
        self.index
            .waiting_bytes
            .fetch_add(byte_count, Ordering::Relaxed);
        let output = step.await;
        self.index
            .waiting_bytes
            .fetch_sub(byte_count, Ordering::Relaxed);
        output
    }

    /// Returns the operations, none of them dated after the first use of its id.
    async fn restore_dates(&self, search: &IndexSearch) -> Vec<Operation<'_>> {
        let mut operations = self.decode_operations();
        let (mut lookups, mut unconfirmed_dates) = (Vec::new(), Vec::new());
        for (operation, entry) in operations.iter_mut().zip(&search.entries) {
            // If a reset has dropped the first write, this one would execute under the restored date.
            // So a look-up replaces it, and `record_later_dates` sends it only while the id is retained.
            if let (Operation::Write(write), Some(entry)) = (&*operation, entry)
                && write.command != Command::Tombstone
                && (!entry.is_confirmed()
                    || write.created_at > entry.decode_write().get_created_at())
            {
                *operation = Operation::GetTransfer {
                    id: write.id,
                    created_at: write.created_at,
                };
            }
            let (id, created_at) = match operation {
                Operation::Write(write)
                    if !matches!(write.command, Command::Tombstone | Command::Govern(_)) =>
                {
                    (write.id, &mut write.created_at)
                }
                Operation::GetTransfer { id, created_at } => (*id, created_at),
                _ => continue,
            };
            if let Some(entry) = entry {
                *created_at = match entry.is_confirmed() {
                    true => entry.decode_write().get_created_at().min(*created_at),
                    // In a look-up, the date 0 means that the date is unknown.
                    false => Timestamp(0),
                };
            } else if let Some(omitted_at) = search.omitted_at
                && let Ok(identity) = WriteId::from_parts(id, None)
                // The margin is for an id that was used before the time inside it.
                && identity.created_at <= omitted_at.saturating_add(REQUIRED_PERIOD)
                && (created_at.saturating_sub(REQUIRED_PERIOD)..*created_at)
                    .contains(&identity.created_at)
            {
                // The time inside a UUIDv7 is all that is left of a discarded first use.
                lookups.push(identity.build_lookup());
                unconfirmed_dates.push((created_at, identity.created_at));
            }
        }
        if !lookups.is_empty() {
            let results = self.client.execute_submission(&lookups, None).await;
            for ((created_at, id_time), result) in unconfirmed_dates.into_iter().zip(results) {
                if result.is_err() {
                    *created_at = id_time;
                }
            }
        }
        operations
    }

    /// A write at one of `redated_indexes` that has an outcome under a restored date is still retained. The outcome is
    /// final for the caller's date only once the ledger has recorded that date too.
    async fn record_later_dates(
        &self,
        redated_indexes: &[usize],
        mut results: Vec<CallResult>,
    ) -> Vec<CallResult> {
        let (operations, mut repeats) = (self.decode_operations(), Vec::new());
        for (index, (operation, result)) in operations.iter().zip(&mut results).enumerate() {
            if let Operation::Write(write) = operation
                && may_be_retained(result)
                && redated_indexes.binary_search(&index).is_ok()
            {
                // The record may expire first, and then the write must not execute.
                let requirement = Operation::RequireWrite {
                    id: write.id,
                    dependent_count: 1,
                };
                let answers = self
                    .client
                    .execute_submission(&[requirement, operation.clone()], self.deadline);
                repeats.push(async move {
                    let mut answers = answers.await;
                    *result = match &answers[0] {
                        Ok(outcome) if outcome.result == ResultCode::NotFound => {
                            build_refusal(ResultCode::TooOld)
                        }
                        _ => answers.remove(1).map_err(ClientError::mark_as_sent),
                    };
                });
            }
        }
        join_all(repeats).await;
        results
    }
}
