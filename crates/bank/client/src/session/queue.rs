//! Encoded operations that wait to be signed, already cut into batches that fit in a request.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::Timestamp;
use heronfield_protocol::operation::{PayloadEncoder, decode_operations};
use heronfield_protocol::request::{
    MAX_REQUEST_BYTES, MAX_REQUEST_OPERATIONS, REQUEST_OVERHEAD_BYTES,
};

use super::{Batchable, Limits};
use crate::NotSent;

/// The callers of one batch, each with its number of operations, in order.
pub(super) type Submissions<Token> = Vec<(Token, usize)>;

/// The content of one future request.
pub(super) struct Batch<Token> {
    pub payload: PayloadEncoder,
    pub operation_count: usize,
    pub submissions: Submissions<Token>,
    /// When the first submission arrived. The timeout of the whole batch starts then.
    pub opened_at: Duration,
    /// The latest `expires_at` that its requests may have. All submissions of a batch share it.
    pub max_expires_at: Option<Timestamp>,
    /// Whether [`Batchable::has_ordered_reads`] holds for any submission.
    pub has_ordered_reads: bool,
    /// Whether [`Batchable::has_priority`] holds for its only submission.
    pub has_priority: bool,
    /// Whether other submissions may join it.
    is_shared: bool,
}

impl<Token> Batch<Token> {
    pub(super) fn get_request_bytes(&self) -> usize {
        REQUEST_OVERHEAD_BYTES + self.payload.as_bytes().len()
    }

    /// Returns about the size of a request with only the first submission.
    pub(super) fn estimate_min_bytes(&self) -> usize {
        let first_count = self.submissions.first().map_or(0, |&(_, count)| count);
        REQUEST_OVERHEAD_BYTES + self.payload.as_bytes().len() * first_count / self.operation_count
    }

    /// Keeps the first submissions that fit in a request of `max_bytes`, at least one, and returns the others.
    fn split_off(&mut self, max_bytes: usize) -> Option<Self> {
        if self.get_request_bytes() <= max_bytes || self.submissions.len() == 1 {
            return None;
        }
        // Each `created_at` is encoded relative to the previous one, so the bytes cannot be cut.
        let mut operations = Vec::with_capacity(self.operation_count);
        decode_operations(
            self.payload.as_bytes(),
            self.operation_count,
            &mut operations,
        )
        .ok()?;
        let (mut payload, mut remaining_payload) = <(PayloadEncoder, PayloadEncoder)>::default();
        let (mut operation_count, mut max_payload_bytes) = (0, usize::MAX);
        let submission_count = self.submissions.iter().position(|&(_, count)| {
            let has_capacity =
                payload.try_append(&operations[operation_count..][..count], max_payload_bytes);
            operation_count += if has_capacity { count } else { 0 };
            max_payload_bytes = max_bytes.saturating_sub(REQUEST_OVERHEAD_BYTES);
            !has_capacity
        })?;
        remaining_payload.try_append(&operations[operation_count..], usize::MAX);
        let remainder = Self {
            payload: remaining_payload,
            operation_count: self.operation_count - operation_count,
            submissions: self.submissions.split_off(submission_count),
            ..*self
        };
        (self.payload, self.operation_count) = (payload, operation_count);
        Some(remainder)
    }
}

/// A batch accepts submissions for the timeout over this, so that none loses more of its timeout,
/// unless the replicas' link is full.
const OPEN_TIME_DIVISOR: u32 = 16;

/// Beyond this size a request's fixed cost no longer matters, and smaller ones share a block more fairly.
pub(super) const MAX_OPEN_BYTES: usize = 48 << 10;

const MAX_PAYLOAD_BYTES: usize = MAX_REQUEST_BYTES - REQUEST_OVERHEAD_BYTES;

/// Batches in order of `opened_at`.
pub(crate) struct BatchQueue<Token> {
    batches: VecDeque<Batch<Token>>,
    queued_bytes: usize,
    submission_count: usize,
    /// The number of batches with `has_priority`.
    priority_count: usize,
    max_queued_bytes: usize,
    max_open_time: Duration,
    /// The least time between two small requests. A batch stays open for at least this long.
    pub(super) request_interval: Duration,
}

impl<Token> BatchQueue<Token> {
    pub(super) fn new(limits: Limits) -> Self {
        Self {
            batches: VecDeque::new(),
            queued_bytes: 0,
            submission_count: 0,
            priority_count: 0,
            max_queued_bytes: limits.max_queued_bytes,
            max_open_time: limits.timeout / OPEN_TIME_DIVISOR,
            request_interval: Duration::ZERO,
        }
    }

    /// Appends `operations` to one batch and returns whether that batch is new, or returns `token`
    /// with the reason why not. Their timeout starts at `started_at`, which is in the past for a retry.
    pub(crate) fn push_submission<'a>(
        &mut self,
        operations: &[impl Batchable<'a>],
        can_share_request: bool,
        max_expires_at: Option<Timestamp>,
        token: Token,
        started_at: Duration,
    ) -> Result<bool, (Token, NotSent)> {
        let token_bytes = self.submission_count * size_of::<(Token, usize)>();
        if self.queued_bytes + token_bytes >= self.max_queued_bytes {
            return Err((
                token,
                NotSent::QueueFull {
                    max_queued_bytes: self.max_queued_bytes,
                },
            ));
        }
        let operation_count = operations.len();
        let has_ordered_reads = Batchable::has_ordered_reads(operations);
        let has_priority = Batchable::has_priority(operations);
        let can_share_request = can_share_request && !has_priority;
        let index = self
            .batches
            .partition_point(|batch| batch.opened_at <= started_at);
        if let Some(batch) = self.batches.range_mut(..index).next_back() {
            let start = batch.payload.as_bytes().len();
            if can_share_request
                && batch.is_shared
                && started_at < batch.opened_at + self.max_open_time.max(self.request_interval)
                && batch.max_expires_at == max_expires_at
                && start < MAX_OPEN_BYTES
                && (1..=MAX_REQUEST_OPERATIONS - batch.operation_count).contains(&operation_count)
                && batch.payload.try_append(operations, MAX_PAYLOAD_BYTES)
            {
                self.queued_bytes += batch.payload.as_bytes().len() - start;
                batch.operation_count += operation_count;
                batch.has_ordered_reads |= has_ordered_reads;
                batch.submissions.push((token, operation_count));
                self.submission_count += 1;
                return Ok(false);
            }
        }
        let mut payload =
            PayloadEncoder::with_capacity(128 * operation_count.min(MAX_REQUEST_OPERATIONS));
        operations
            .iter()
            .for_each(|operation| operation.encode_into(&mut payload));
        if !(1..=MAX_REQUEST_OPERATIONS).contains(&operation_count)
            || payload.as_bytes().len() > MAX_PAYLOAD_BYTES
        {
            let byte_count = REQUEST_OVERHEAD_BYTES + payload.as_bytes().len();
            return Err((
                token,
                NotSent::Size {
                    operation_count,
                    byte_count,
                },
            ));
        }
        self.queued_bytes += payload.as_bytes().len();
        self.submission_count += 1;
        self.priority_count += usize::from(has_priority);
        self.batches.insert(
            index,
            Batch {
                payload,
                operation_count,
                submissions: vec![(token, operation_count)],
                opened_at: started_at,
                max_expires_at,
                has_ordered_reads,
                has_priority,
                is_shared: can_share_request,
            },
        );
        Ok(true)
    }

    pub(super) fn get_submission_count(&self) -> usize {
        self.submission_count
    }

    pub(super) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(super) fn get_oldest(&self) -> Option<&Batch<Token>> {
        self.batches.front()
    }

    /// Returns the oldest batch that was opened at `min_opened_at` or later, or else the newest one,
    /// with its index.
    pub(super) fn find_batch(&self, min_opened_at: Duration) -> Option<(usize, &Batch<Token>)> {
        let index = self
            .batches
            .partition_point(|batch| batch.opened_at < min_opened_at);
        let index = index.min(self.batches.len().checked_sub(1)?);
        Some((index, &self.batches[index]))
    }

    /// Returns the oldest batch with `has_priority`, and its index.
    pub(super) fn find_priority_batch(&self) -> Option<(usize, &Batch<Token>)> {
        let mut batches = self.batches.iter().enumerate();
        (self.priority_count > 0).then(|| batches.find(|(_, batch)| batch.has_priority))?
    }

    /// Returns whether no new call can join the batch at `index`.
    pub(super) fn is_sealed(&self, index: usize) -> bool {
        index + 1 < self.batches.len()
    }

    /// Removes as much of the batch at `index` as fits in a request of `max_bytes`, at least one submission.
    pub(super) fn remove_batch(&mut self, index: usize, max_bytes: usize) -> Option<Batch<Token>> {
        let mut batch = self.batches.remove(index)?;
        self.queued_bytes -= batch.payload.as_bytes().len();
        if let Some(remainder) = batch.split_off(max_bytes) {
            self.queued_bytes += remainder.payload.as_bytes().len();
            self.batches.insert(index, remainder);
        }
        self.submission_count -= batch.submissions.len();
        self.priority_count -= usize::from(batch.has_priority);
        Some(batch)
    }

    pub(super) fn pop_oldest_if(
        &mut self,
        predicate: impl FnOnce(&Batch<Token>) -> bool,
    ) -> Option<Batch<Token>> {
        self.get_oldest().filter(|batch| predicate(batch))?;
        self.remove_batch(0, usize::MAX)
    }
}
