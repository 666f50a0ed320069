//! Offers with their answers, returns, notices, and how each bank receives payments.

use heronfield_protocol::ResultCode::{
    AlreadyRefused, AlreadySettled, AnswerRequired, BalanceOverflow, BeyondIdWindow, HoldExists,
    InvalidTimeout, PaymentExpired, QuotaExceeded, ReceiverOffline, ReturnRejected, UnknownBank,
    UnknownPayment,
};
use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::{
    BankId, BankName, Command, Currency, Detail, DetailsRef, LinkKind, Notice, NoticeKind, Offer,
    OperationId, Outcome, Payment, PaymentKey, PaymentLink, PaymentProgress, PaymentReturn,
    PaymentState, ReasonCode, Receiver, ReceivingMode, ResultCode, RulesVersion, Timestamp,
    Transfer, Write, WriteKind,
};

use crate::ledger_state::{LedgerState, Verdict, require_condition};
use crate::{Model, require_equal};

/// An offer or a queued transfer that has not ended, or whose end is in the retained history.
#[derive(Clone)]
pub struct OfferState {
    pub transfer: Transfer<'static>,
    pub credit_bank_id: BankId,
    pub state: PaymentState,
    /// This and the next field order the queued transfers.
    pub is_urgent: bool,
    pub arrival_number: u64,
    /// Above 1 only if the id was used again after it had been forgotten.
    pub retained_end_count: u32,
}

impl OfferState {
    pub fn is_pending(&self) -> bool {
        matches!(self.state, PaymentState::Pending { .. })
    }

    /// One that the operators have made expire in this block is expired, although it has no end yet.
    pub fn get_state(&self, now: Timestamp) -> PaymentState {
        match self.state {
            PaymentState::Queued { expires_at, .. } | PaymentState::Pending { expires_at }
                if expires_at <= now =>
            {
                PaymentState::Expired
            }
            state => state,
        }
    }

    pub fn record_end(&mut self, state: PaymentState) {
        self.state = state;
        self.retained_end_count += 1;
    }
}

/// Returns the result of a command that needs another `state`.
pub fn explain_state(state: PaymentState) -> ResultCode {
    match state {
        PaymentState::Pending { .. } | PaymentState::Queued { .. } => UnknownPayment,
        PaymentState::Settled => AlreadySettled,
        PaymentState::Refused(_) | PaymentState::Rejected(_) => AlreadyRefused,
        PaymentState::Expired => PaymentExpired,
        PaymentState::Cancelled => ResultCode::PaymentCancelled,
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
            is_urgent: false,
            arrival_number: 0,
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
            earlier.is_none_or(|earlier| earlier.state.is_final()),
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
        let PaymentState::Pending { expires_at } = state else {
            return Err(explain_state(state));
        };
        require_condition(self.now < expires_at, PaymentExpired)?;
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
        offer.record_end(state);
        let (account_id, amount) = (offer.transfer.debit_account, offer.transfer.amount);
        self.get_account_mut(account_id).held.0 -= amount.0;
    }

    /// Notes that an end record of `key` has left the retention.
    pub fn forget_offer(&mut self, key: PaymentKey) {
        let offer = self.offers.get_mut(&key).expect("the offer has ended");
        offer.retained_end_count -= 1;
        if offer.retained_end_count == 0 && offer.state.is_final() {
            self.offers.remove(&key);
        }
    }

    /// Takes the record indexes, which are not modelled, from `actual`.
    pub fn get_progress(
        &self,
        bank_id: BankId,
        key: PaymentKey,
        actual: &Outcome,
    ) -> Verdict<Detail> {
        let entry = self.offers.get(&key).ok_or(UnknownPayment)?;
        require_condition(
            bank_id == key.debit_bank_id || bank_id == entry.credit_bank_id,
            UnknownPayment,
        )?;
        let (record_index, end_record_index) = match &actual.detail {
            Detail::Progress(progress) => (progress.record_index, progress.end_record_index),
            _ => (0, None),
        };
        let state = entry.get_state(self.now);
        Ok(Detail::Progress(Box::new(PaymentProgress {
            record_index,
            state,
            end_record_index,
        })))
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
        let is_first =
            self.rules < RulesVersion::V5 || self.returns.insert((bank_id, link.original));
        require_condition(is_first, AlreadySettled)?;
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
            Command::QueueTransfer(queued) => (&queued.transfer, None),
            Command::ReturnPayment(link) => (&link.transfer, Some(link)),
            _ => return None,
        };
        let key = PaymentKey {
            debit_bank_id: bank_id,
            id: write.id,
        };
        let has_effect = matches!(
            result,
            ResultCode::Ok | ResultCode::Offered | ResultCode::Queued
        );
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
                ResultCode::Offered | ResultCode::Queued => self.offers[&key].state,
                rejection => PaymentState::Rejected(rejection),
            },
            end_record_index: None,
            original: link.map(|link| link.original),
            return_reason: link.map(|link| link.reason),
        })
    }
}

impl Model {
    /// Takes the record index, which is not modelled, from `actual`. Nor are the indexes in the link of an end.
    pub(crate) fn find_link(
        &self,
        bank_id: BankId,
        link: PaymentLink,
        actual: &Outcome,
    ) -> Verdict<Detail> {
        let (payment, credit_bank_id) = (link.payment, link.credit_bank_id);
        require_condition(
            bank_id == payment.key.debit_bank_id || bank_id == credit_bank_id,
            UnknownPayment,
        )?;
        let is_found = match link.kind {
            LinkKind::Return => self.state.returns.contains(&(credit_bank_id, payment)),
            LinkKind::End => actual.result == ResultCode::Ok,
        };
        match actual.detail {
            Detail::RecordIndex(index) if is_found => Ok(Detail::RecordIndex(index)),
            _ if is_found => Ok(Detail::RecordIndex(0)),
            _ if payment.record_index < self.state.id_window_start => Err(BeyondIdWindow),
            _ => Err(ResultCode::NotFound),
        }
    }

    /// Forgets the returns whose links were among the `records` that have just left the id window.
    pub(crate) fn forget_returns(&mut self, records: &[Vec<u8>]) {
        let headers = records
            .iter()
            .flat_map(|record| RecordHeader::decode_prefix(record));
        for link_id in headers.filter_map(|header| header.link_id) {
            self.state.returns.retain(|&(credit_bank_id, payment)| {
                let link = PaymentLink {
                    kind: LinkKind::Return,
                    payment,
                    credit_bank_id,
                };
                link.derive_id() != link_id
            });
        }
    }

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
        if !payment.state.is_final() {
            payment.state = self
                .state
                .offers
                .get(&key)
                .ok_or(ResultCode::IdUsed)?
                .get_state(self.state.now);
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
