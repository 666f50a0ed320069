//! Why a call has no outcome. No error is a rejection: rejections are outcomes.

use std::time::Duration;

use heronfield_protocol::request::{MAX_REQUEST_BYTES, MAX_REQUEST_OPERATIONS};
use heronfield_protocol::{Outcome, RefusalReason, ResultCode};

use crate::session::MAX_VALIDITY_AFTER_ATTEMPT;

/// The end of one operation. An [`Outcome`] is final, whether its result is `ok` or a rejection.
pub type CallResult = Result<Outcome, ClientError>;

/// Returns the ledger's result, indeterminate or not, or `None` if there was no reply.
pub fn get_result_code(answer: &CallResult) -> Option<ResultCode> {
    answer.as_ref().map_or_else(
        |error| error.get_result_code(),
        |outcome| Some(outcome.result),
    )
}

/// Why a call has no outcome. In both cases it is safe to submit the same operation again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// This call never left the process, so it had no effect.
    #[error("not sent: {0}")]
    NotSent(#[from] NotSent),
    /// A write with this id may have been applied, or may still be.
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(#[from] OutcomeUnknown),
}

impl ClientError {
    /// Returns this error for an operation that an earlier request of the same call has carried.
    pub fn mark_as_sent(self) -> Self {
        match self {
            Self::NotSent(reason) => OutcomeUnknown::Interrupted(reason).into(),
            unknown => unknown,
        }
    }

    /// Returns the ledger's result, if the error is an indeterminate one.
    pub fn get_result_code(self) -> Option<ResultCode> {
        match self {
            Self::OutcomeUnknown(OutcomeUnknown::Indeterminate(result)) => Some(result),
            Self::OutcomeUnknown(OutcomeUnknown::IdUsed { .. }) => Some(ResultCode::IdUsed),
            Self::OutcomeUnknown(OutcomeUnknown::ClockAhead) => Some(ResultCode::Throttled),
            _ => None,
        }
    }

    /// Returns `clock_ahead` or the name of the ledger's result, or `None` if there was no reply.
    pub fn get_result_name(self) -> Option<&'static str> {
        match self {
            Self::OutcomeUnknown(OutcomeUnknown::ClockAhead) => Some("clock_ahead"),
            _ => self.get_result_code().map(ResultCode::as_str),
        }
    }
}

/// Why a call was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotSent {
    /// The operations that wait for the in-flight window fill the queue.
    #[error("the send queue is full (max_queued_bytes={max_queued_bytes})")]
    QueueFull {
        /// The limit of the queue.
        max_queued_bytes: usize,
    },
    /// The operations of one submission do not fit in one request.
    #[error(
        "a submission holds 1 to {MAX_REQUEST_OPERATIONS} operations within {MAX_REQUEST_BYTES} bytes, \
         but operation_count={operation_count} and byte_count={byte_count}"
    )]
    Size {
        /// The number of operations submitted.
        operation_count: usize,
        /// The size of a request with only these operations.
        byte_count: usize,
    },
    /// The timeout passed while the call waited for the in-flight window.
    #[error("the in-flight window stayed full for {0:?}")]
    Timeout(Duration),
    /// The [bounded validity](crate::Client::with_bounded_validity) of the call has ended.
    #[error(
        "the write has expired {MAX_VALIDITY_AFTER_ATTEMPT:?} after its caller was last known to wait, as after a pause of \
         this process; send it again"
    )]
    Expired,
    /// The call cannot execute one of its operations as specified, and so sent none.
    #[error("this call does not accept the operation at index={index}; use submit_operations")]
    UnsupportedOperation {
        /// The index of that operation.
        index: usize,
    },
    /// The HSM returned errors, or did not return, until the timeout. The log has its error.
    #[error("the HSM does not sign")]
    Signer,
    /// The client was shut down.
    #[error("the client is closed")]
    Closed,
}

/// Why the outcome of a call is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutcomeUnknown {
    /// No f+1 replicas sent matching replies in time.
    #[error(
        "no matching replies within {timeout:?}; {connected_count} replicas are connected{}",
        describe_refusal(*last_refusal)
    )]
    Timeout {
        /// The configured timeout.
        timeout: Duration,
        /// How many replicas were connected at the deadline.
        connected_count: usize,
        /// The newest refusal of the request by any one replica.
        last_refusal: Option<RefusalReason>,
    },
    /// The ledger answered with a result that it does not record, such as `too_old` or
    /// `unauthorized`, which says nothing about another attempt with the same id.
    #[error("the ledger answered {0}, which says nothing about another attempt with this id{hint}", hint = describe_result(*.0))]
    Indeterminate(ResultCode),
    /// The id belongs to an earlier write, whose record has left the state and was not read from the archives.
    #[error(
        "the ledger answered id_used: this call had no effect, and the outcome of the earlier write with \
         this id is in the archived record at record_index={record_index}; repeat the call to read it"
    )]
    IdUsed {
        /// The index of that record.
        record_index: u64,
        /// The sequence of the last write before this answer.
        sequence: u64,
    },
    /// The ledger has no write with this id, but its time has not caught up with the bank's clock within the
    /// timeout. A request that has expired by that clock can still execute, so `not_found` would not be final.
    #[error(
        "clock_ahead: the ledger has no write with this id yet, but this machine's clock is ahead of the \
         ledger's time, so an expired request could still execute; correct the clock, raise the timeout, \
         or cancel the id"
    )]
    ClockAhead,
    /// An earlier attempt was sent, or the ledger answered it provisionally, and the request that
    /// would have completed the call was not sent.
    #[error("a later request of this call was not sent: {0}")]
    Interrupted(NotSent),
    /// The read executed later than the writes around it, which either executed twice after a lost
    /// reply, or repeat writes that are newer than every earlier answer to this client.
    #[error("the read executed after the writes of its submission; send it separately")]
    ReorderedRead,
    /// The replicas agree on a reply that this version cannot decode.
    #[error("the reply does not match the request; the SDK and the replicas may differ in version")]
    MalformedReply,
    /// The client was shut down before the replies arrived.
    #[error("the client was closed before the replies arrived")]
    Closed,
}

fn describe_result(result: ResultCode) -> &'static str {
    match result {
        ResultCode::IndexBehind => "; repeat the call once the operators have enacted `import-ids`",
        ResultCode::MissingRole => "; the signing key lacks a role or permission that this needs",
        ResultCode::LimitExceeded => {
            "; the amount is above the signing key's limit, or what is left of its daily limit, or in another currency"
        }
        ResultCode::Skipped => "; an earlier write was refused and must execute first",
        _ => "",
    }
}

fn describe_refusal(reason: Option<RefusalReason>) -> &'static str {
    match reason {
        None => "",
        Some(RefusalReason::NotReady) => "; the last refusal was not_ready",
        Some(RefusalReason::Busy) => "; the last refusal was busy",
        Some(RefusalReason::InvalidExpiry) => {
            "; the last refusal was invalid_expiry (check this machine's clock)"
        }
        Some(RefusalReason::Unauthorized) => {
            "; the last refusal was unauthorized (check bank_id and key_file, and that the key is not revoked or retired)"
        }
    }
}
