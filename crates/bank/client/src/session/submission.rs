//! What the operations of one submission require of their request and of its reply.

use std::cell::RefCell;

use heronfield_protocol::operation::PayloadEncoder;
use heronfield_protocol::{Command, Compact, Operation};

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

    /// Returns whether `submission` goes ahead of the session's queue, and is exempt from its flow control.
    fn has_priority(_submission: &[Self]) -> bool {
        false
    }
}

impl<'a> Batchable<'a> for Operation<'a> {
    fn can_share_request(submission: &[Self]) -> bool {
        let is_contained = |(index, operation): (usize, &Self)| {
            // Before rules 4, a `RequireOrder` makes its whole request `malformed`.
            !matches!(
                operation,
                Operation::Query(_) | Operation::RequireOrder { .. }
            ) && operation.get_dependent_count() < submission.len() - index
        };
        submission.iter().enumerate().all(is_contained) && submission.iter().all(is_decodable)
    }

    fn has_ordered_reads(submission: &[Self]) -> bool {
        let is_write = |operation: &Self| matches!(operation, Operation::Write(_));
        submission.iter().any(is_write) && submission.iter().any(is_read)
    }

    /// A controller's restriction must take effect within a second, and is too rare to add to an overload.
    fn has_priority(submission: &[Self]) -> bool {
        matches!(submission, [Operation::Write(write)] if matches!(write.command, Command::Restrict(_)))
    }
}

/// One operation that does not decode makes its whole request `malformed`.
fn is_decodable(operation: &Operation<'_>) -> bool {
    thread_local! {
        static ENCODER: RefCell<PayloadEncoder> = RefCell::default();
    }
    ENCODER.with_borrow_mut(|encoder| {
        encoder.clear_operations();
        operation.encode_into(encoder);
        let mut bytes = encoder.as_bytes();
        Operation::decode_from(&mut bytes).is_ok() && bytes.is_empty()
    })
}

pub(super) fn is_read(operation: &Operation<'_>) -> bool {
    !matches!(
        operation,
        Operation::Write(_)
            | Operation::RequireWrite { .. }
            | Operation::RequireIndex { .. }
            | Operation::RequireHistory { .. }
            | Operation::RequireNoLoss { .. }
            | Operation::RequireOrder { .. }
    )
}
