//! What the operations of one submission require of their request and of its reply.

use heronfield_protocol::operation::{decode_operations, encode_operations};
use heronfield_protocol::{Compact, Operation};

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

pub(super) fn is_read(operation: &Operation<'_>) -> bool {
    !matches!(
        operation,
        Operation::Write(_) | Operation::RequireWrite { .. } | Operation::RequireIndex { .. }
    )
}
