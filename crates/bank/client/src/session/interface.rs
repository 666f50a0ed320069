//! The settings, inputs and outputs of a [`Session`].

use std::time::Duration;

use bytes::Bytes;
use heronfield_protocol::credit::Demand;
use heronfield_protocol::operation::decode_operations;
use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::{
    BankMessage, Committee, Detail, Genesis, Outcome, ReplicaIndex, Request, ResultCode,
};

#[cfg(doc)]
use super::Session;
use super::read_order::{ConfirmedSequence, OrderCheck, discard_reordered_reads};
use crate::timeout::MAX_TIMEOUT;
use crate::{CallResult, ClientError, OutcomeUnknown};

/// The limits that a caller may choose.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The time from a submission until it completes with an error. `Duration::MAX` means no timeout.
    pub timeout: Duration,
    /// Submissions are refused while the waiting ones take this many bytes, without what their callbacks capture.
    pub max_queued_bytes: usize,
}

impl Limits {
    pub(crate) fn clamp_timeout(self) -> Self {
        Self {
            timeout: self.timeout.min(MAX_TIMEOUT),
            ..self
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(10),
            max_queued_bytes: 128 << 20,
        }
    }
}

/// What a session needs to know about the cluster.
#[derive(Clone, Debug)]
pub struct ClusterParameters {
    /// The replicas and their quorum sizes.
    pub committee: Committee,
    /// How far `expires_at` may be ahead of a block.
    pub max_request_lifetime: Duration,
}

impl From<&Genesis> for ClusterParameters {
    fn from(genesis: &Genesis) -> Self {
        Self {
            committee: genesis.build_committee(),
            max_request_lifetime: genesis.parameters.get_max_request_lifetime(),
        }
    }
}

/// An event for [`Session::handle_input`].
#[derive(Clone, Debug)]
pub enum Input {
    /// The connection to a replica opened.
    Connected(ReplicaIndex),
    /// The connection to a replica closed.
    Disconnected(ReplicaIndex),
    /// A replica sent a message.
    Message(ReplicaIndex, BankMessage),
    /// The time of [`Session::get_next_deadline`] has come.
    Tick,
    /// Every pending submission times out now.
    Abandon,
}

/// What the driver of a [`Session`] must do.
#[derive(Debug)]
pub enum Action<Token> {
    /// Send a request to a connected replica. It may be dropped if that replica's queue is full.
    Send(ReplicaIndex, Request),
    /// Send a demand to a connected replica. It must not be dropped.
    Demand(ReplicaIndex, Demand),
    /// Report the end of a batch to its callers.
    Complete(Completion<Token>),
}

/// The end of one batch.
#[derive(Debug)]
pub struct Completion<Token> {
    /// The token and the operation count of each submission, in the order of the operations.
    pub submissions: Vec<(Token, usize)>,
    /// The payload that f+1 replicas sent.
    pub result: Result<Bytes, ClientError>,
    /// Only for a batch with reads beside writes.
    pub(super) order_check: Option<OrderCheck>,
    pub(super) confirmed_sequence: ConfirmedSequence,
    /// The number of the last view reset, as the senders of `result` state it, or 0 without a reply.
    pub(crate) reset_number: u64,
}

impl<Token> Completion<Token> {
    pub(super) fn from_error(submissions: Vec<(Token, usize)>, error: ClientError) -> Self {
        Self {
            submissions,
            result: Err(error),
            order_check: None,
            confirmed_sequence: ConfirmedSequence::default(),
            reset_number: 0,
        }
    }

    /// Calls `deliver` for each submission, with one result per operation.
    pub fn deliver_results(self, mut deliver: impl FnMut(Token, &[CallResult])) {
        let operation_count = self.submissions.iter().map(|(_, count)| count).sum();
        let outcomes = self.result.and_then(|payload| {
            decode_outcomes(&payload, operation_count)
                .or(Err(OutcomeUnknown::MalformedReply.into()))
        });
        let mut results: Vec<_> = match outcomes {
            Ok(outcomes) => {
                self.confirmed_sequence
                    .record_outcomes(self.reset_number, &outcomes);
                outcomes.into_iter().map(require_determinate).collect()
            }
            Err(error) => vec![Err(error); operation_count],
        };
        let (mut checked_operations, mut start_sequence) = (Vec::new(), 0);
        if let Some(check) = &self.order_check {
            start_sequence = check.get_start_sequence(self.reset_number);
            // A payload that does not decode has not executed.
            let _ = decode_operations(
                check.request.get_payload(),
                operation_count,
                &mut checked_operations,
            );
        }
        let mut start = 0;
        for (token, count) in self.submissions {
            let indexes = start..start + count;
            if let Some(operations) = checked_operations.get(indexes.clone()) {
                discard_reordered_reads(
                    operations,
                    &mut results[indexes.clone()],
                    start_sequence,
                    true,
                );
            }
            deliver(token, &results[indexes]);
            start += count;
        }
    }
}

fn require_determinate(outcome: Outcome) -> CallResult {
    if let (ResultCode::IdUsed, &Detail::RecordIndex(record_index)) =
        (outcome.result, &outcome.detail)
    {
        let sequence = outcome.sequence;
        return Err(OutcomeUnknown::IdUsed {
            record_index,
            sequence,
        }
        .into());
    }
    if outcome.result.is_indeterminate() {
        return Err(OutcomeUnknown::Indeterminate(outcome.result).into());
    }
    Ok(outcome)
}
