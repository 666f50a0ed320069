//! Keeps a submission from executing an expired id again.
//!
//! The ledger refuses an expired id under its first `created_at`. So each id that the index knows is
//! sent under that date, and a `RequireIndex` makes the ledger check that the index lacks no expired id.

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
use super::{IdIndex, IndexSearch};
use crate::background::run_in_background;
use crate::network_thread::Callback;
use crate::session::REQUEST_LIFETIME;
use crate::{CallResult, Client, ClientError, NotSent, OutcomeUnknown, WriteId};

/// What a waiting submission takes beyond its payload: its task, its callback and the channel of its results.
const TASK_OVERHEAD_BYTES: usize = 768;
const INDEX_BEHIND: CallResult = build_refusal(ResultCode::IndexBehind);

const fn build_refusal(result: ResultCode) -> CallResult {
    Err(ClientError::OutcomeUnknown(OutcomeUnknown::Indeterminate(
        result,
    )))
}

impl Client {
    /// Returns a time within which no new record expires. On a test network with less retention, it is
    /// the lifetime of a request.
    fn get_retained_period(&self) -> Duration {
        REQUEST_LIFETIME.max(self.get_min_retention() / 2)
    }

    /// Returns whether the answer to one of `operations` may depend on an expired record.
    pub(crate) fn needs_id_index(&self, operations: &[Operation<'_>]) -> bool {
        let min_id_time = Timestamp::read_clock().saturating_sub(self.get_retained_period());
        let may_have_expired = |id, created_at| {
            created_at < min_id_time || !WriteId { id, created_at }.is_generated_unchanged()
        };
        operations.iter().any(|operation| match operation {
            Operation::Write(write) => match write.command {
                // The first two have no effect, and the operators have signed the date of a proposal.
                Command::Marker | Command::Tombstone | Command::Govern(_) => false,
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

impl GuardedSubmission {
    fn decode_operations(&self) -> Vec<Operation<'_>> {
        let mut operations = Vec::with_capacity(self.operation_count);
        decode_operations(&self.payload, self.operation_count, &mut operations)
            .expect("IdIndex::submit_operations has decoded the payload");
        operations
    }

    /// If the requirement fails, no operation has had an effect, so sending all again keeps their order.
    async fn execute_operations(&self) -> Vec<CallResult> {
        let mut is_resent = false;
        loop {
            let (end_index, redated_indexes, results) = self.run_step(self.submit_request()).await;
            let mut results = results.await;
            match results.remove(0) {
                Err(ClientError::NotSent(NotSent::Size { .. })) => {
                    return self.run_step(self.execute_without_requirement()).await;
                }
                Err(error @ ClientError::NotSent(_)) if is_resent => {
                    return vec![Err(error.mark_as_sent()); results.len()];
                }
                INDEX_BEHIND
                    if results.contains(&INDEX_BEHIND)
                        && self.run_step(self.advance_index(end_index)).await =>
                {
                    is_resent = true;
                }
                _ if redated_indexes.is_empty() => return results,
                _ => {
                    return self
                        .run_step(self.record_later_dates(&redated_indexes, results))
                        .await;
                }
            }
        }
    }

    /// Returns the `end_index` of the requirement, the indexes of the operations with restored dates, and
    /// the results of the requirement and the operations.
    async fn submit_request(
        &self,
    ) -> (
        u64,
        Vec<usize>,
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
        (search.end_index, redated_indexes, results)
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
            let error = OutcomeUnknown::Timeout {
                timeout: self.client.get_limits().timeout,
                connected_count: self.client.get_connected_count(),
                last_refusal: None,
            };
            return vec![Err(error.into()); self.operation_count];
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
                return self.record_later_dates(&redated_indexes, results).await;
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
        let update = self
            .index
            .advance_index(end_index, self.client.get_remaining_time());
        let has_advanced = update.await;
        let has_time = !self.client.get_remaining_time().is_zero();
        if !has_time {
            // A rebuild may take longer than any call.
            self.index.start_background_update(Duration::ZERO);
        }
        has_advanced && has_time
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
                *created_at = entry.decode_write().get_created_at().min(*created_at);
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
                && result.is_ok()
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
