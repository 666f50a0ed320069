//! Checks recorded client calls and signed messages against the ledger's promises.
//!
//! The labels P1 to P8 are those of `docs/promises.md`.
//! The checker has its own model of the ledger and shares no code with the `ledger` crate.
//!
//! Every reply names a position in the ledger's total order, so linearizability needs no search.
//! The checker verifies that the claimed order is a witness: each id has one position, the order
//! respects real time, and a replay of the model in that order gives every recorded answer. That
//! costs three in-place sorts of 64 bytes per call.
//!
//! A transfer whose outcome no call learned may or may not have been applied. If the order has
//! unclaimed positions, the balances of its two accounts are known only within bounds, and the
//! checker accepts any answer within them. It never reports a correct history, and it is exact
//! when [`HistoryReport::unresolved_transfer_count`] is 0.
//!
//! `unauthorized`, a later `too_old` and the other results that the ledger does not record may hide an
//! execution, and count as no throughput.

mod call;
mod command;
mod exactly_once;
pub mod files;
mod liveness;
mod message_log;
mod model;
mod order;
pub mod payments;
pub mod report;
mod signatures;
#[cfg(test)]
mod tests;
mod throughput;
mod violation;

use serde::Serialize;

pub use self::call::{Answer, Call, CallOperation, CallResult};
use self::call::{Row, RowKind};
pub use self::command::{CheckOptions, CheckReport, check_records, run_check};
pub use self::liveness::LivenessOptions;
pub use self::message_log::{MessageLog, MessageWriter, ReceivedStatement, SignatureReport};
use self::model::Model;
pub use self::model::OpeningAccount;
pub use self::signatures::{SigningScope, encode_content};
pub use self::violation::{Violation, ViolationKind, Violations};

/// Collects client calls, in any order, and checks P1, P2, P5 and P8.
pub struct HistoryChecker {
    model: Model,
    rows: Vec<Row>,
    /// The operators' writes, which count towards no bank's liveness.
    operator_rows: Vec<Row>,
    /// Whether the load is within the capacity, so that the cluster must keep up with it.
    pub requires_throughput: bool,
    /// No record of the history can have expired before this time, so `too_old` is wrong until then.
    pub retained_until_us: u64,
}

/// What [`HistoryChecker::check_calls`] found.
#[derive(Debug, Serialize)]
pub struct HistoryReport {
    /// Number of calls in the history.
    pub calls_checked: u64,
    /// Number of distinct transfers with a recorded outcome.
    pub saved_transfer_count: u64,
    /// Number of distinct transfers whose outcome no call learned.
    pub unresolved_transfer_count: u64,
    /// Longest time outside an outage in which transfers were waiting and none was saved.
    pub longest_stall_us: u64,
    /// Longest time outside an outage in which one bank waited and got no answer.
    pub longest_bank_stall_us: u64,
    /// The broken promises.
    #[serde(flatten)]
    pub violations: Violations,
}

impl HistoryChecker {
    /// Creates a checker for a history that starts from the balances in `accounts`.
    pub fn new(accounts: impl IntoIterator<Item = OpeningAccount>) -> Self {
        Self {
            model: Model::new(accounts),
            rows: Vec::new(),
            operator_rows: Vec::new(),
            requires_throughput: false,
            retained_until_us: 0,
        }
    }

    /// Adds one call as the client saw it.
    pub fn add_call(&mut self, call: &Call) {
        let row = Row::pack_call(call, |account_id| self.model.intern_account(account_id));
        self.rows.push(row);
    }

    /// Adds one submission of the operators' write `id`, which must change no account.
    pub fn add_operator_write(&mut self, id: u128, invoke_us: u64, answer: Option<Answer>) {
        self.operator_rows.push(Row {
            id,
            ..Row::new(RowKind::Govern, 0, invoke_us, answer)
        });
    }

    /// Checks the calls added so far.
    pub fn check_calls(self, liveness: &LivenessOptions) -> HistoryReport {
        let Self {
            mut model,
            mut rows,
            operator_rows,
            requires_throughput,
            retained_until_us,
        } = self;
        let mut violations = Violations::default();
        let calls_checked = rows.len() as u64;
        let longest_stall_us = liveness::check_liveness(&mut rows, liveness, &mut violations);
        let longest_bank_stall_us = liveness::check_bank_liveness(&rows, liveness, &mut violations);
        if requires_throughput {
            throughput::check_throughput(&rows, liveness, &mut violations);
        }
        exactly_once::check_retention(&rows, retained_until_us, &mut violations);
        let transfers = exactly_once::merge_attempts(&mut rows, &mut model, &mut violations);
        rows.extend(exactly_once::merge_operator_writes(
            operator_rows,
            &mut violations,
        ));
        order::check_order(
            &mut rows,
            &mut model,
            transfers.unresolved_count,
            &mut violations,
        );
        HistoryReport {
            calls_checked,
            saved_transfer_count: transfers.saved_count,
            unresolved_transfer_count: transfers.unresolved_count,
            longest_stall_us,
            longest_bank_stall_us,
            violations,
        }
    }
}
