//! Encoded operations that wait to be signed, already cut into batches that fit in a request.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::operation::PayloadEncoder;
use heronfield_protocol::request::{
    MAX_REQUEST_BYTES, MAX_REQUEST_OPERATIONS, REQUEST_OVERHEAD_BYTES,
};
use heronfield_protocol::{Compact, Timestamp};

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
}

impl<Token> Batch<Token> {
    pub(super) fn get_request_bytes(&self) -> usize {
        REQUEST_OVERHEAD_BYTES + self.payload.as_bytes().len()
    }
}

/// A batch accepts submissions for this long, so that none loses more of its timeout.
const MAX_OPEN_TIME: Duration = Duration::from_millis(600);

/// Beyond this size a request's fixed cost no longer matters, and smaller ones share a block more fairly.
const MAX_OPEN_BYTES: usize = 48 << 10;

const MAX_PAYLOAD_BYTES: usize = MAX_REQUEST_BYTES - REQUEST_OVERHEAD_BYTES;

/// Batches in order of submission. Only the last one still grows.
pub(crate) struct BatchQueue<Token> {
    batches: VecDeque<Batch<Token>>,
    queued_bytes: usize,
    max_queued_bytes: usize,
}

impl<Token> BatchQueue<Token> {
    pub(super) fn new(max_queued_bytes: usize) -> Self {
        Self {
            batches: VecDeque::new(),
            queued_bytes: 0,
            max_queued_bytes,
        }
    }

    /// Appends `operations` to one batch and returns whether that batch is new, or returns `token`
    /// with the reason why not.
    pub(crate) fn push_submission<'a>(
        &mut self,
        operations: &[impl Compact<'a>],
        max_expires_at: Option<Timestamp>,
        token: Token,
        now: Duration,
    ) -> Result<bool, (Token, NotSent)> {
        if self.queued_bytes >= self.max_queued_bytes {
            return Err((
                token,
                NotSent::QueueFull {
                    max_queued_bytes: self.max_queued_bytes,
                },
            ));
        }
        let operation_count = operations.len();
        if let Some(batch) = self.batches.back_mut() {
            let start = batch.payload.as_bytes().len();
            if now < batch.opened_at + MAX_OPEN_TIME
                && batch.max_expires_at == max_expires_at
                && start < MAX_OPEN_BYTES
                && (1..=MAX_REQUEST_OPERATIONS - batch.operation_count).contains(&operation_count)
                && batch.payload.try_append(operations, MAX_PAYLOAD_BYTES)
            {
                self.queued_bytes += batch.payload.as_bytes().len() - start;
                batch.operation_count += operation_count;
                batch.submissions.push((token, operation_count));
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
        self.batches.push_back(Batch {
            payload,
            operation_count,
            submissions: vec![(token, operation_count)],
            opened_at: now,
            max_expires_at,
        });
        Ok(true)
    }

    pub(super) fn get_oldest(&self) -> Option<&Batch<Token>> {
        self.batches.front()
    }

    /// Returns whether the oldest batch can no longer grow.
    pub(super) fn is_oldest_sealed(&self) -> bool {
        self.batches.len() > 1
    }

    pub(super) fn pop_oldest_if(
        &mut self,
        predicate: impl FnOnce(&Batch<Token>) -> bool,
    ) -> Option<Batch<Token>> {
        let batch = self.batches.pop_front_if(|batch| predicate(batch))?;
        self.queued_bytes -= batch.payload.as_bytes().len();
        Some(batch)
    }
}
