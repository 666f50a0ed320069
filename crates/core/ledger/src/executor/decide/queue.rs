//! The commands of the queue.

use heronfield_protocol::queue::{
    MAX_BANK_QUEUED, MAX_QUEUE_TIME_US, MAX_QUEUED, RESERVED_BANK_QUEUED,
};
use heronfield_protocol::{BankId, OperationId, PaymentKey, QueuedTransfer, ResultCode};

use super::transfers::{check_funds, check_overflow};
use super::{Decider, Verdict, require_condition};
use crate::tables::QueuedRows;

impl<'a> Decider<'a> {
    /// Returns the credited bank, and whether the transfer settles at once.
    pub(super) fn decide_queueing(
        &self,
        id: OperationId,
        queued: &mut QueuedTransfer<'_>,
    ) -> Verdict<(BankId, bool)> {
        let (transfer, bank_id) = (&mut queued.transfer, self.sender.header.bank_id);
        let [debit, credit] = self.find_parties(transfer);
        let debit = self.check_owner(debit?)?;
        transfer.currency = Some(transfer.currency.unwrap_or_else(|| debit.get_currency()));
        let (debit, credit) = self.check_parties(transfer, [Ok(debit), credit])?;
        require_condition(
            self.timestamp < queued.expires_at,
            ResultCode::PaymentExpired,
        )?;
        require_condition(
            queued.expires_at.0 - self.timestamp.0 <= MAX_QUEUE_TIME_US
                && queued.not_before < Some(queued.expires_at),
            ResultCode::InvalidTimeout,
        )?;
        queued.not_before.take_if(|time| *time <= self.timestamp);
        let is_blocked = (self.tables.find_account(transfer.debit_account))
            .is_some_and(|(account_index, _)| self.has_due_urgent_transfer(account_index));
        let (amount, credit_bank_id) = (transfer.amount.0, BankId(credit.bank_id));
        if queued.not_before.is_none() && !is_blocked && check_funds(debit, amount).is_ok() {
            return check_overflow(debit, credit, amount).map(|()| (credit_bank_id, true));
        }
        require_condition(
            !self.tables.has_hold_row(bank_id, id, true),
            ResultCode::HoldExists,
        )?;
        let (bank_count, total_count) = self.tables.count_queued(bank_id);
        let quota = match total_count {
            ..MAX_QUEUED => MAX_BANK_QUEUED,
            _ => RESERVED_BANK_QUEUED,
        };
        require_condition(bank_count < quota, ResultCode::QuotaExceeded)
            .map(|()| (credit_bank_id, false))
    }

    fn has_due_urgent_transfer(&self, account_index: u32) -> bool {
        let (tables, first) = (self.tables, self.tables.find_first_queued(account_index));
        first.is_some_and(|first| first.row.is_urgent != 0)
            || (self.rules.waits_for_due_transfers
                && tables.has_unstarted_queued(account_index, self.timestamp, true))
    }

    pub(super) fn find_own_queued(&self, id: OperationId) -> Verdict<QueuedRows<'a>> {
        let debit_bank_id = self.sender.header.bank_id;
        let rows = self
            .tables
            .find_queued(PaymentKey { debit_bank_id, id })
            .ok_or(ResultCode::UnknownPayment)?;
        require_condition(
            self.timestamp.0 < rows.row.expires_at,
            ResultCode::PaymentExpired,
        )
        .map(|()| rows)
    }
}
