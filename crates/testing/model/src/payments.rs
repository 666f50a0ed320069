//! Offers with their answers, returns, notices, and how each bank receives payments.

use heronfield_protocol::ResultCode::{
    AlreadyRefused, AlreadySettled, AnswerRequired, BalanceOverflow, BeyondIdWindow, HoldExists,
    InvalidTimeout, PaymentExpired, QuotaExceeded, ReceiverOffline, ReturnRejected, UnknownBank,
    UnknownPayment,
};
use heronfield_protocol::{
    BankId, BankName, Command, Currency, Detail, DetailsRef, Notice, NoticeKind, Offer,
    OperationId, Outcome, Payment, PaymentKey, PaymentReturn, PaymentState, ReasonCode, Receiver,
    ReceivingMode, ResultCode, Timestamp, Transfer, Write, WriteKind,
};

use crate::ledger_state::{LedgerState, Verdict, require_condition};
use crate::{Model, require_equal};

/// An offer that is pending, or whose end is in the retained history.
#[derive(Clone)]
pub struct OfferState {
    pub transfer: Transfer<'static>,
    credit_bank_id: BankId,
    state: PaymentState,
    /// Above 1 only if the id was used again after it had been forgotten.
    retained_end_count: u32,
}

impl OfferState {
    pub fn is_pending(&self) -> bool {
        matches!(self.state, PaymentState::Pending { .. })
    }
}

impl LedgerState {
    fn get_mode(&self, transfer: &Transfer<'_>) -> Verdict<ReceivingMode> {
        Ok(self.banks[&self.get_account(transfer.credit_account)?.0].receiving_mode)
    }

    /// Returns whether `command` is an offer that has been executed as a transfer, if it took effect.
    pub fn is_automatic_offer(&self, command: &Command<'_>) -> bool {
        matches!(command, Command::OfferPayment(offer)
            if self.get_mode(&offer.transfer) == Ok(ReceivingMode::Automatic))
    }

    pub fn execute_detailed_transfer(
        &mut self,
        bank_id: BankId,
        transfer: &Transfer<'_>,
    ) -> Verdict {
        self.execute_transfer(bank_id, transfer)?;
        require_condition(
            self.get_mode(transfer)? == ReceivingMode::Automatic,
            AnswerRequired,
        )
    }

    pub fn offer_payment(&mut self, key: PaymentKey, offer: &Offer<'_>) -> Verdict {
        let transfer = &offer.transfer;
        let debit = self.get_own_account(key.debit_bank_id, transfer.debit_account)?;
        self.check_transfer(transfer, false)?;
        let credit_bank_id = self.get_account(transfer.credit_account)?.0;
        require_condition(credit_bank_id == offer.credit_bank_id, UnknownBank)?;
        require_condition(
            (1_000_000..=60_000_000).contains(&offer.timeout_us),
            InvalidTimeout,
        )?;
        let deadline = offer.deadline.unwrap_or(Timestamp(u64::MAX));
        require_condition(deadline > self.now, PaymentExpired)?;
        match self.get_mode(transfer)? {
            ReceivingMode::Automatic => return self.move_money(transfer),
            ReceivingMode::Offline => return Err(ReceiverOffline),
            ReceivingMode::Answer => {}
        }
        self.get_account_mut(transfer.debit_account).held.0 = debit
            .held
            .0
            .checked_add(transfer.amount.0)
            .ok_or(BalanceOverflow)?;
        let state = OfferState {
            transfer: transfer.clone().into_owned(),
            credit_bank_id,
            retained_end_count: self
                .offers
                .get(&key)
                .map_or(0, |earlier| earlier.retained_end_count),
            state: PaymentState::Pending {
                expires_at: Timestamp(self.now.0 + offer.timeout_us).min(deadline),
            },
        };
        let earlier = self.offers.insert(key, state);
        require_condition(
            earlier.is_none_or(|earlier| !earlier.is_pending()),
            HoldExists,
        )?;
        let pending = self.offers.iter().filter(|(other, offer)| {
            other.debit_bank_id == key.debit_bank_id && offer.is_pending()
        });
        require_condition(pending.count() <= 200_000, QuotaExceeded)
    }

    /// Unlike any other command, it may change the state although it fails.
    pub fn answer_payment(
        &mut self,
        bank_id: BankId,
        key: PaymentKey,
        refusal: Option<ReasonCode>,
    ) -> Verdict {
        let offer = self
            .offers
            .get(&key)
            .filter(|offer| offer.credit_bank_id == bank_id);
        let OfferState {
            transfer, state, ..
        } = offer.cloned().ok_or(UnknownPayment)?;
        match state {
            PaymentState::Pending { .. } => {}
            PaymentState::Settled => return Err(AlreadySettled),
            PaymentState::Refused(_) | PaymentState::Rejected(_) => return Err(AlreadyRefused),
            PaymentState::Expired => return Err(PaymentExpired),
        }
        if let Some(reason) = refusal {
            self.end_offer(key, PaymentState::Refused(reason));
            return Ok(());
        }
        let verdict = self
            .check_transfer(&transfer, true)
            .and_then(|()| self.move_money(&transfer));
        self.end_offer(
            key,
            verdict.map_or_else(PaymentState::Rejected, |()| PaymentState::Settled),
        );
        verdict
    }

    fn end_offer(&mut self, key: PaymentKey, state: PaymentState) {
        let offer = self.offers.get_mut(&key).expect("the offer is pending");
        offer.state = state;
        offer.retained_end_count += 1;
        let (account_id, amount) = (offer.transfer.debit_account, offer.transfer.amount);
        self.get_account_mut(account_id).held.0 -= amount.0;
    }

    /// Notes that an end record of `key` has left the retention.
    pub fn forget_offer(&mut self, key: PaymentKey) {
        let offer = self.offers.get_mut(&key).expect("the offer has ended");
        offer.retained_end_count -= 1;
        if offer.retained_end_count == 0 && !offer.is_pending() {
            self.offers.remove(&key);
        }
    }

    pub fn expire_offers(&mut self) {
        let expired = self.offers.iter().filter(|(_, offer)| {
            matches!(offer.state, PaymentState::Pending { expires_at } if expires_at <= self.now)
        });
        for key in Vec::from_iter(expired.map(|(key, _)| *key)) {
            self.end_offer(key, PaymentState::Expired);
        }
    }

    pub fn return_payment(
        &mut self,
        bank_id: BankId,
        id: OperationId,
        link: &PaymentReturn<'_>,
    ) -> Verdict {
        require_condition(
            link.original.record_index >= self.id_window_start,
            BeyondIdWindow,
        )?;
        self.execute_transfer(bank_id, &link.transfer)?;
        let credit_bank_id = self.get_account(link.transfer.credit_account)?.0;
        require_condition(
            credit_bank_id == link.original.key.debit_bank_id,
            UnknownPayment,
        )?;
        require_condition(
            id == link.original.derive_return_id(link.attempt),
            UnknownPayment,
        )
    }

    pub fn check_notice(&self, bank_id: BankId, notice: &Notice) -> Verdict {
        let mut bank_ids = [notice.original.key.debit_bank_id, notice.credit_bank_id];
        if notice.kind == NoticeKind::RecallRefused {
            bank_ids.reverse();
        }
        require_condition(bank_ids[0] == bank_id, UnknownPayment)?;
        self.find_bank(BankName::Id(bank_ids[1]), Currency::EUR)
            .map(drop)
    }

    pub fn find_receiver(&self, name: BankName) -> Verdict<Receiver> {
        let bank_id = self.find_bank(name, Currency::EUR)?.bank_id;
        Ok(Receiver {
            bank_id,
            mode: self.banks[&bank_id].receiving_mode,
            encryption_key: self.banks[&bank_id].encryption_key,
        })
    }

    /// Returns the payment that `write` of `bank_id` is after its execution with `result`. The record
    /// indexes and the details' offset are not modelled.
    pub fn describe_payment(
        &self,
        bank_id: BankId,
        write: &Write<'_>,
        result: ResultCode,
    ) -> Option<Payment> {
        let (transfer, link) = match &write.command {
            Command::Transfer(transfer) => (transfer, None),
            Command::OfferPayment(offer) => (&offer.transfer, None),
            Command::ReturnPayment(link) => (&link.transfer, Some(link)),
            _ => return None,
        };
        let key = PaymentKey {
            debit_bank_id: bank_id,
            id: write.id,
        };
        let has_effect = matches!(result, ResultCode::Ok | ResultCode::Offered);
        let own_currency = self.get_own_account(bank_id, transfer.debit_account).ok();
        Some(Payment {
            key,
            record_index: 0,
            timestamp: self.now,
            credit_bank_id: has_effect.then(|| self.accounts[&transfer.credit_account].0),
            transfer: Transfer {
                currency: transfer
                    .currency
                    .or(own_currency.map(|account| account.currency)),
                ..transfer.clone().into_owned()
            },
            details: write
                .details
                .as_ref()
                .filter(|_| has_effect)
                .map(|details| DetailsRef::new(details, 0)),
            state: match result {
                ResultCode::Ok => PaymentState::Settled,
                ResultCode::Offered => self.offers[&key].state,
                rejection => PaymentState::Rejected(rejection),
            },
            end_record_index: None,
            original: link.map(|link| link.original),
            return_reason: link.map(|link| link.reason),
        })
    }
}

impl Model {
    fn find_payment(&self, bank_id: BankId, key: PaymentKey) -> Verdict<Payment> {
        let write = self.writes.get(&(key.debit_bank_id, key.id));
        let mut payment = *write
            .and_then(|write| write.payment.clone())
            .ok_or(UnknownPayment)?;
        if ![Some(key.debit_bank_id), payment.credit_bank_id].contains(&Some(bank_id)) {
            let payer_id = payment.original.map(|original| original.key.debit_bank_id);
            return Err(if payer_id == Some(bank_id) {
                ReturnRejected
            } else {
                UnknownPayment
            });
        }
        if matches!(payment.state, PaymentState::Pending { .. }) {
            payment.state = self.state.offers.get(&key).ok_or(ResultCode::IdUsed)?.state;
        }
        Ok(payment)
    }

    pub(crate) fn check_payment_lookup(
        &self,
        bank_id: BankId,
        key: PaymentKey,
        actual: &Outcome,
    ) -> Result<(), String> {
        let id = (key.debit_bank_id, key.id);
        let has_outcome = self
            .writes
            .get(&id)
            .is_some_and(|write| write.kind != WriteKind::Tombstone);
        if !has_outcome && self.id_window.find_record_index(id).is_some() {
            return require_equal(actual, &self.build_refusal(id, ResultCode::IdUsed));
        }
        let mut payment = match self.find_payment(bank_id, key) {
            Ok(payment) => payment,
            Err(result @ ResultCode::IdUsed) => {
                let has_index = matches!(actual.detail, Detail::RecordIndex(index) if index < self.first_retained_index);
                return require_equal(
                    &(actual.result, actual.sequence, has_index),
                    &(result, self.sequence, true),
                );
            }
            Err(result) => return require_equal(actual, &Outcome::new(result, self.sequence)),
        };
        if let Detail::Payment(actual) = &actual.detail {
            (payment.record_index, payment.end_record_index) =
                (actual.record_index, actual.end_record_index);
            if let Some((expected, actual)) = payment.details.as_mut().zip(actual.details) {
                expected.offset = actual.offset;
            }
        }
        let expected = Outcome {
            detail: Detail::Payment(Box::new(payment)),
            ..Outcome::new(ResultCode::Ok, self.sequence)
        };
        require_equal(actual, &expected)
    }
}
