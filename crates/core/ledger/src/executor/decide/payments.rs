//! Offering, answering, returning and recalling payments.

use heronfield_protocol::payment::{
    MAX_BANK_OFFERS, MAX_OFFERS, OFFER_TIMEOUTS_US, RESERVED_BANK_OFFERS,
};
use heronfield_protocol::{
    BankId, BankName, Event, Notice, Offer, OperationId, PaymentEnd, PaymentKey, PaymentReturn,
    ReasonCode, ReceivingMode, ResultCode, Transfer,
};

use super::transfers::check_overflow;
use super::{Acceptance, Decider, Verdict, require_condition};

impl Decider<'_> {
    /// Decides a plain transfer that has details, and returns the credited bank.
    pub(super) fn decide_detailed_transfer(&self, transfer: &mut Transfer<'_>) -> Verdict<BankId> {
        let parties @ [_, credit] = self.find_parties(transfer);
        let credit_bank_id = self.decide_transfer(transfer, parties)?;
        require_condition(
            self.tables.get_receiving_mode(credit?.bank_index) == ReceivingMode::Automatic,
            ResultCode::AnswerRequired,
        )?;
        Ok(credit_bank_id)
    }

    /// Returns whether the offer settles at once.
    pub(super) fn decide_offer(&self, id: OperationId, offer: &mut Offer<'_>) -> Verdict<bool> {
        let (parties, amount) = (self.find_parties(&offer.transfer), offer.transfer.amount.0);
        let (debit, credit) = self.check_own_transfer(&mut offer.transfer, parties)?;
        require_condition(
            credit.bank_id == offer.credit_bank_id.0,
            ResultCode::UnknownBank,
        )?;
        require_condition(
            OFFER_TIMEOUTS_US.contains(&offer.timeout_us),
            ResultCode::InvalidTimeout,
        )?;
        require_condition(
            offer
                .deadline
                .is_none_or(|deadline| self.timestamp < deadline),
            ResultCode::PaymentExpired,
        )?;
        match self.tables.get_receiving_mode(credit.bank_index) {
            ReceivingMode::Automatic => {
                return check_overflow(debit, credit, amount).map(|()| true);
            }
            ReceivingMode::Offline => return Err(ResultCode::ReceiverOffline),
            ReceivingMode::Answer => {}
        }
        if let Some(deadline) = offer.deadline.take() {
            offer.timeout_us = offer.timeout_us.min(deadline.0 - self.timestamp.0);
        }
        require_condition(
            debit.held.checked_add(amount).is_some(),
            ResultCode::BalanceOverflow,
        )?;
        let debit_bank_id = self.sender.header.bank_id;
        require_condition(
            !self.tables.has_hold_row(debit_bank_id, id, true),
            ResultCode::HoldExists,
        )?;
        let (bank_count, total_count) = self.tables.count_offers(debit_bank_id);
        let quota = match total_count {
            ..MAX_OFFERS => MAX_BANK_OFFERS,
            _ => RESERVED_BANK_OFFERS,
        };
        require_condition(bank_count < quota, ResultCode::QuotaExceeded).map(|()| false)
    }

    /// The funds are reserved, so a credit limit that was lowered since does not stop the transfer.
    /// Any other rule that does ends the offer, and is the result of the answer.
    pub(super) fn decide_answer(
        &self,
        key: PaymentKey,
        refusal: Option<ReasonCode>,
    ) -> Verdict<Acceptance<'static>> {
        let pending = self
            .tables
            .find_offer(key)
            .filter(|pending| pending.offer.credit_bank_id == self.sender.header.bank_id)
            .ok_or(ResultCode::UnknownPayment)?;
        require_condition(
            self.timestamp < pending.offer.expires_at,
            ResultCode::PaymentExpired,
        )?;
        let transfer = pending.offer.build_transfer();
        let rejection = refusal.is_none().then(|| {
            self.check_parties(&transfer, self.find_parties(&transfer))
                .and_then(|(debit, credit)| check_overflow(debit, credit, transfer.amount.0))
                .err()
        });
        let rejection = rejection.flatten();
        let end = refusal
            .map(PaymentEnd::Refused)
            .or(rejection.map(PaymentEnd::Rejected))
            .unwrap_or(PaymentEnd::Settled);
        Ok(Acceptance {
            rejection,
            ..vec![Event::PaymentEnded(Box::new(pending.with_end(end)))].into()
        })
    }

    /// Returns the credited bank, whose receiving mode does not apply.
    ///
    /// Every earlier return of the payment has a later record than the payment, so its id and its link are
    /// known while the id of the payment is.
    pub(super) fn decide_return(
        &self,
        id: OperationId,
        payment_return: &mut PaymentReturn<'_>,
    ) -> Verdict<BankId> {
        let PaymentReturn {
            transfer,
            original,
            attempt,
            ..
        } = payment_return;
        let parties = self.find_parties(transfer);
        let verdict = self.decide_transfer(transfer, parties);
        require_condition(
            original.record_index >= self.first_id_index,
            ResultCode::BeyondIdWindow,
        )?;
        require_condition(!self.is_second_return, ResultCode::AlreadySettled)?;
        let credit_bank_id = verdict?;
        require_condition(
            id == original.derive_return_id(*attempt)
                && credit_bank_id == original.key.debit_bank_id,
            ResultCode::UnknownPayment,
        )?;
        Ok(credit_bank_id)
    }

    /// Returns the bank that gets the notice.
    pub(super) fn decide_notice(&self, notice: &Notice) -> Verdict<BankId> {
        let [sender_id, receiver_id] = notice.get_sender_and_receiver();
        require_condition(
            sender_id == self.sender.header.bank_id,
            ResultCode::UnknownPayment,
        )?;
        let receiver = self.tables.find_member(BankName::Id(receiver_id));
        receiver.map(|_| receiver_id).ok_or(ResultCode::UnknownBank)
    }
}
