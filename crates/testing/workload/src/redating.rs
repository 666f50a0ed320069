//! A fault of a bank: it resends transfers under a later `created_at`, with the same or other terms,
//! and then resends each of those unchanged until its record has expired. An id that was answered `id_used` is then
//! sent under the current date, so that only the replicas' id index stops it.
//!
//! No such attempt may take a new sequence number, which the history checker verifies (P8). The
//! simulator and the process harness draw the same traffic.

use heronfield_checker::CallOperation;
use heronfield_client::CallResult;
use heronfield_protocol::{Operation, ResultCode, Timestamp};

use crate::Random;

/// Few enough that each is resent soon after the first record of its id has expired.
const MAX_ANSWERED_COUNT: usize = 16;

/// A call under one date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// The id and terms of the call.
    pub call: CallOperation,
    /// `None` for the date of the first use of the id.
    created_at: Option<Timestamp>,
    /// Whether the attempt has had a definite answer.
    is_answered: bool,
    /// Whether the ledger has answered `id_used` for the id.
    is_expired: bool,
}

impl From<CallOperation> for Attempt {
    fn from(call: CallOperation) -> Self {
        Self {
            call,
            created_at: None,
            is_answered: false,
            is_expired: false,
        }
    }
}

impl Attempt {
    /// Returns the submission of the attempt, given the `operation` of its call, which comes last.
    pub fn build_operations(self, mut operation: Operation<'static>) -> Vec<Operation<'static>> {
        let mut requirement = None;
        if let (Operation::Write(write), Some(created_at)) = (&mut operation, self.created_at) {
            write.created_at = created_at;
            // This makes the attempt a repeat of a retained record.
            requirement =
                (!self.is_answered && !self.is_expired).then_some(Operation::RequireWrite {
                    id: write.id,
                    dependent_count: 1,
                });
        }
        requirement.into_iter().chain([operation]).collect()
    }
}

/// The answered attempts that a bank goes on resending.
///
/// The ledger must keep ids in its index for the whole run.
#[derive(Default)]
pub struct RedatingTraffic {
    answered: Vec<Attempt>,
    /// The newest calls that were answered `id_used`, and are yet to be sent under a later date.
    expired_calls: Vec<CallOperation>,
}

impl RedatingTraffic {
    /// Notes the `result` of any attempt, drawn or not.
    pub fn record_result(&mut self, attempt: Attempt, result: &CallResult) {
        let is_transfer = matches!(attempt.call, CallOperation::Transfer { .. });
        let max_count = MAX_ANSWERED_COUNT / if attempt.created_at.is_some() { 1 } else { 2 };
        match result {
            Ok(_) if is_transfer && !attempt.is_answered && self.answered.len() < max_count => {
                self.answered.push(Attempt {
                    is_answered: true,
                    ..attempt
                });
            }
            Err(error)
                if matches!(
                    error.get_result_code(),
                    Some(ResultCode::TooOld | ResultCode::IdUsed)
                ) =>
            {
                self.answered.retain(|&other| other != attempt);
                if is_transfer
                    && !attempt.is_expired
                    && error.get_result_code() == Some(ResultCode::IdUsed)
                {
                    self.expired_calls.insert(0, attempt.call);
                    self.expired_calls.truncate(MAX_ANSWERED_COUNT);
                }
            }
            _ => {}
        }
    }

    /// Draws an expired call dated `now`, or else an answered attempt, either unchanged or dated `now`.
    pub fn draw_attempt(&mut self, now: Timestamp, random: &mut Random) -> Option<Attempt> {
        if let Some(call) = self.expired_calls.pop() {
            return Some(Attempt {
                created_at: Some(now),
                is_expired: true,
                ..call.into()
            });
        }
        let index = (!self.answered.is_empty()).then(|| random.draw_index(self.answered.len()))?;
        let mut transfer = match self.answered[index] {
            Attempt {
                created_at: None, ..
            } => self.answered.swap_remove(index).call,
            attempt if random.draw_bool(0.98) => return Some(attempt),
            attempt => attempt.call,
        };
        if let CallOperation::Transfer { amount, .. } = &mut transfer {
            *amount += i64::from(random.draw_bool(0.3));
        }
        Some(Attempt {
            created_at: Some(now),
            ..transfer.into()
        })
    }
}
