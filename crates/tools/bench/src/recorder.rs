//! Collects completed calls on one thread, so that the SDK's threads only enqueue them.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result};
use heronfield_protocol::ResultCode;
use smallvec::SmallVec;

use super::accounts::AccountTable;
use super::balances::BalanceModel;
use super::call::{Answer, Arrival, Call, CompletedArrival};
use super::details_check::PaymentSample;
use super::history::HistoryWriter;
use super::statistics::Statistics;

/// Everything that a run learns from answers.
pub(super) struct Recorder {
    pub table: Arc<AccountTable>,
    pub statistics: Statistics,
    pub model: BalanceModel,
    pub history: Option<HistoryWriter>,
    /// Transfers and retries whose outcome is unknown.
    pub unresolved: VecDeque<Arrival>,
    pub payments: PaymentSample,
}

impl Recorder {
    pub(super) fn new(table: Arc<AccountTable>, history: Option<HistoryWriter>) -> Self {
        let (statistics, model) = (
            Statistics::new(table.get_bank_ids().len()),
            BalanceModel::new(table.get_account_count()),
        );
        Self {
            table,
            statistics,
            model,
            history,
            unresolved: VecDeque::new(),
            payments: PaymentSample::default(),
        }
    }

    /// Records an arrival of the timed part. Returns how many of its calls are no longer held.
    pub(super) fn record_timed_arrival(&mut self, completed: &CompletedArrival) -> Result<usize> {
        self.statistics.record_arrival(completed);
        let mut calls = SmallVec::new();
        for (call, answer) in completed.iterate_calls() {
            self.model
                .record_answer(completed.arrival.bank_index, call, answer);
            self.write_history(completed, call, answer)?;
            if let (
                Call::Transfer { transfer, .. },
                Answer::Result {
                    result: ResultCode::Ok,
                    ..
                },
            ) = (call, answer)
            {
                self.payments
                    .record_payment(completed.arrival.bank_index, transfer.id);
            }
            if answer == Answer::Unknown && call.get_transfer().is_some() {
                calls.push(*call);
            }
        }
        let released_count = completed.answers.len() - calls.len();
        if !calls.is_empty() {
            self.unresolved.push_back(Arrival {
                calls,
                ..completed.arrival
            });
        }
        Ok(released_count)
    }

    /// Records an attempt to resolve transfers. Only a result is conclusive, because an earlier
    /// attempt was sent.
    pub(super) fn record_resend(&mut self, completed: &CompletedArrival) -> Result<()> {
        for (call, answer) in completed.iterate_calls() {
            if let Answer::Result { .. } = answer {
                self.model
                    .record_answer(completed.arrival.bank_index, call, answer);
            }
            self.write_history(completed, call, answer)?;
        }
        Ok(())
    }

    /// Records a resend during the timed part. Returns how many of its calls it resolved.
    pub(super) fn record_early_resend(&mut self, completed: &CompletedArrival) -> Result<usize> {
        self.record_resend(completed)?;
        let unanswered = completed
            .iterate_calls()
            .filter(|(_, answer)| !matches!(answer, Answer::Result { .. }));
        let calls: SmallVec<_> = unanswered.map(|(call, _)| *call).collect();
        let resolved_count = completed.answers.len() - calls.len();
        if !calls.is_empty() {
            self.unresolved.push_back(Arrival {
                calls,
                ..completed.arrival
            });
        }
        Ok(resolved_count)
    }

    pub(super) fn write_history(
        &mut self,
        completed: &CompletedArrival,
        call: &Call,
        answer: Answer,
    ) -> Result<()> {
        let Some(history) = &mut self.history else {
            return Ok(());
        };
        history
            .write_call(&self.table, completed, call, answer)
            .context("cannot write the history file")
    }

    pub(super) fn flush_history(&mut self) -> Result<()> {
        self.history
            .as_mut()
            .map_or(Ok(()), HistoryWriter::flush_calls)
            .context("cannot write the history file")
    }
}
