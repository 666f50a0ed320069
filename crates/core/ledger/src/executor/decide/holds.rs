//! Creating, posting and voiding holds.

use heronfield_protocol::operation::MAX_HOLD_TIMEOUT_US;
use heronfield_protocol::{
    Amount, BankId, Currency, Event, Hold, HoldState, OperationId, Posting, Reference,
    ReleaseReason, ResultCode, Transfer,
};

use super::transfers::check_overflow;
use super::{Decider, Verdict, require_condition};

impl Decider<'_> {
    /// Returns the bank that a posting would credit.
    pub(super) fn decide_hold(&self, id: OperationId, hold: &mut Hold<'_>) -> Verdict<BankId> {
        let parties = self.find_parties(&hold.transfer);
        let (debit, credit) = self.check_own_transfer(&mut hold.transfer, parties)?;
        require_condition(
            debit.held.checked_add(hold.transfer.amount.0).is_some(),
            ResultCode::BalanceOverflow,
        )?;
        require_condition(
            (1..=MAX_HOLD_TIMEOUT_US).contains(&hold.timeout_us),
            ResultCode::InvalidTimeout,
        )?;
        require_condition(
            self.tables
                .find_hold(self.sender.header.bank_id, id)
                .is_none(),
            ResultCode::HoldExists,
        )?;
        let bank = self.get_own_bank();
        require_condition(bank.hold_count < bank.hold_quota, ResultCode::QuotaExceeded)?;
        Ok(BankId(credit.bank_id))
    }

    /// The funds are reserved, so a credit limit that was lowered since does not stop the posting.
    pub(super) fn decide_posting<'text>(
        &self,
        id: OperationId,
        hold_id: OperationId,
        amount: Option<Amount>,
        currency: Option<Currency>,
        reference: &Reference<'text>,
    ) -> Verdict<Vec<Event<'text>>> {
        let hold = self.find_open_hold(self.sender.header.bank_id, hold_id)?;
        require_condition(
            currency.is_none_or(|currency| currency == hold.currency),
            ResultCode::CurrencyMismatch,
        )?;
        let transfer = Transfer {
            amount: amount.unwrap_or(hold.amount),
            reference: reference.clone(),
            ..hold.build_transfer()
        };
        require_condition(transfer.amount <= hold.amount, ResultCode::InvalidAmount)?;
        let (debit, credit) = self.check_parties(&transfer, self.find_parties(&transfer))?;
        check_overflow(debit, credit, transfer.amount.0)?;
        let posting = Posting {
            id,
            hold_id: Some(hold_id),
            debit_bank_id: hold.bank_id,
            credit_bank_id: hold.credit_bank_id,
            transfer,
        };
        Ok(vec![
            build_release(hold, ReleaseReason::Posted),
            Event::Posting(posting),
        ])
    }

    pub(super) fn decide_voiding(&self, hold_id: OperationId) -> Verdict<Vec<Event<'static>>> {
        let hold = self.find_open_hold(self.sender.header.bank_id, hold_id)?;
        Ok(vec![build_release(hold, ReleaseReason::Voided)])
    }

    /// Returns a hold, unless it has expired, even if its release is still to be recorded.
    pub fn find_open_hold(&self, bank_id: BankId, hold_id: OperationId) -> Verdict<HoldState> {
        self.tables
            .find_hold(bank_id, hold_id)
            .filter(|hold| self.timestamp < hold.expires_at)
            .ok_or(ResultCode::UnknownHold)
    }
}

pub(super) fn build_release(hold: HoldState, reason: ReleaseReason) -> Event<'static> {
    Event::HoldReleased {
        hold: Box::new(hold),
        reason,
    }
}
