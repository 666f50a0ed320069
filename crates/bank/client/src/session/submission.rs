//! What the operations of one submission require of their request and of its reply.

use heronfield_protocol::operation::{decode_operations, encode_operations};
use heronfield_protocol::{Compact, Operation};

use crate::{CallResult, OutcomeUnknown};

/// An operation that a session can batch.
pub trait Batchable<'a>: Compact<'a> {
    /// Returns whether `submission` cannot change the answers to other submissions in its request.
    fn can_share_request(_submission: &[Self]) -> bool {
        true
    }

    /// Returns whether `submission` has reads beside writes, which only its first execution answers in order.
    fn has_ordered_reads(_submission: &[Self]) -> bool {
        false
    }
}

impl<'a> Batchable<'a> for Operation<'a> {
    fn can_share_request(submission: &[Self]) -> bool {
        let is_contained = |(index, operation): (usize, &Self)| {
            !matches!(operation, Operation::Query(_))
                && operation.get_dependent_count() < submission.len() - index
        };
        // One operation that does not decode makes its whole request `malformed`.
        let payload = encode_operations(submission);
        submission.iter().enumerate().all(is_contained)
            && decode_operations(&payload, submission.len(), &mut Vec::new()).is_ok()
    }

    fn has_ordered_reads(submission: &[Self]) -> bool {
        let is_write = |operation: &Self| matches!(operation, Operation::Write(_));
        submission.iter().any(is_write) && submission.iter().any(is_read)
    }
}

fn is_read(operation: &Operation<'_>) -> bool {
    !matches!(
        operation,
        Operation::Write(_) | Operation::RequireWrite { .. } | Operation::RequireIndex { .. }
    )
}

/// Replaces the outcome of each read that its sequence places out of order with a write of
/// `operations`, which may have executed twice: a write returns its first outcome, a read a new value.
///
/// With `is_consecutive`, no other write may lie between a read and the write before it either.
pub fn discard_reordered_reads(
    operations: &[Operation<'_>],
    results: &mut [CallResult],
    is_consecutive: bool,
) {
    let get_write_sequence = |(operation, result): (&Operation, &CallResult)| {
        let outcome = result.as_ref().ok()?;
        matches!(operation, Operation::Write(_)).then_some(outcome.sequence)
    };
    let write_sequences = Vec::from_iter(operations.iter().zip(&*results).map(get_write_sequence));
    let mut min_later_sequences = vec![u64::MAX; write_sequences.len() + 1];
    for (index, sequence) in write_sequences.iter().enumerate().rev() {
        min_later_sequences[index] =
            min_later_sequences[index + 1].min(sequence.unwrap_or(u64::MAX));
    }
    let mut max_earlier_sequence = None;
    for (index, (operation, result)) in operations.iter().zip(results).enumerate() {
        max_earlier_sequence = max_earlier_sequence.max(write_sequences[index]);
        if let Ok(read) = &result
            && is_read(operation)
        {
            let is_late = max_earlier_sequence.is_some_and(|sequence| read.sequence > sequence);
            if read.sequence >= min_later_sequences[index] || is_consecutive && is_late {
                *result = Err(OutcomeUnknown::ReorderedRead.into());
            }
        }
    }
}
