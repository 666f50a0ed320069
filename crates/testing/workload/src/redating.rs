//! A fault of a bank: it resends transfers under a later `created_at`, with the same or other terms,
//! and then resends each of those unchanged until it is `too_old`.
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
}

impl From<CallOperation> for Attempt {
    fn from(call: CallOperation) -> Self {
        Self {
            call,
            created_at: None,
            is_answered: false,
        }
    }
}

impl Attempt {
    /// Returns the submission of the attempt, given the `operation` of its call, which comes last.
    pub fn build_operations(self, mut operation: Operation<'static>) -> Vec<Operation<'static>> {
        let mut requirement = None;
        if let (Operation::Write(write), Some(created_at)) = (&mut operation, self.created_at) {
            write.created_at = created_at;
            // The ledger cannot tell a new date of an expired id from a new transfer.
            requirement = (!self.is_answered).then_some(Operation::RequireWrite {
                id: write.id,
                dependent_count: 1,
            });
        }
        requirement.into_iter().chain([operation]).collect()
    }
}

/// The answered attempts that a bank goes on resending.
#[derive(Default)]
pub struct RedatingTraffic(Vec<Attempt>);

impl RedatingTraffic {
    /// Notes the `result` of any attempt, drawn or not.
    pub fn record_result(&mut self, attempt: Attempt, result: &CallResult) {
        let is_transfer = matches!(attempt.call, CallOperation::Transfer { .. });
        let max_count = MAX_ANSWERED_COUNT / if attempt.created_at.is_some() { 1 } else { 2 };
        match result {
            Ok(_) if is_transfer && !attempt.is_answered && self.0.len() < max_count => {
                self.0.push(Attempt {
                    is_answered: true,
                    ..attempt
                });
            }
            Err(error) if error.get_result_code() == Some(ResultCode::TooOld) => {
                self.0.retain(|&other| other != attempt);
            }
            _ => {}
        }
    }

    /// Draws an answered attempt, either unchanged or dated `now`.
    pub fn draw_attempt(&mut self, now: Timestamp, random: &mut Random) -> Option<Attempt> {
        let index = (!self.0.is_empty()).then(|| random.draw_index(self.0.len()))?;
        let mut transfer = match self.0[index] {
            Attempt {
                created_at: None, ..
            } => self.0.swap_remove(index).call,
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
