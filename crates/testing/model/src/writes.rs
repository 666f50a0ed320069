//! Exactly-once execution: the first write with each id, its repeats and its expiry.

use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::{
    BankId, Command, Compact, Detail, Event, Operation, OperationId, Outcome, Payment, Permissions,
    Record, RequestHeader, ResultCode, RulesVersion, Timestamp, Write, WriteKind,
};

use crate::Model;
use crate::ledger_state::{Verdict, require_condition};
use crate::terms::Terms;

/// The first execution of an id.
#[derive(Clone)]
pub struct FirstWrite {
    pub terms: Terms,
    pub kind: WriteKind,
    pub created_at: Timestamp,
    pub result: ResultCode,
    pub sequence: u64,
    pub has_moved_money: bool,
    /// The payment as the write has left it.
    pub payment: Option<Box<Payment>>,
    /// The highest `created_at` that got a definite answer. The horizon must reach it before the id
    /// may be forgotten.
    max_created_at: Timestamp,
}

impl Model {
    /// Takes the encoding of every record that has left the retention since genesis.
    pub fn expire_records(&mut self, records: &[Vec<u8>]) {
        for record in &records[self.first_retained_index as usize..] {
            let header = RecordHeader::decode_prefix(record).expect("the record is valid");
            if let Some((bank_id, id, created_at)) = header.write {
                self.expire_id(bank_id, id, created_at);
            } else if let Ok(Event::HoldReleased { hold, .. }) =
                Record::decode_exact(record).map(|record| record.event)
            {
                self.state.ended_holds.retain(|_, end| end.hold != *hold);
            } else if let Some((debit_bank_id, id)) = header.ended_write {
                self.state
                    .forget_offer(heronfield_protocol::PaymentKey { debit_bank_id, id });
            }
        }
        self.first_retained_index = records.len() as u64;
        if let Some(first_segment) = self.state.imported_segment.take() {
            self.id_window.import_ids(first_segment);
        }
        self.id_window.expire_records(records, self.state.rules);
        let start = self
            .id_window
            .get_first_index()
            .unwrap_or(self.first_retained_index);
        let previous_start = std::mem::replace(&mut self.state.id_window_start, start);
        self.forget_returns(&records[previous_start.min(start) as usize..start as usize]);
    }

    /// Notes that the record of `id` with `created_at` has left the retention.
    pub fn expire_id(&mut self, bank_id: BankId, id: OperationId, created_at: Timestamp) {
        if bank_id == BankId::OPERATORS && self.state.rules >= RulesVersion::V3 {
            return;
        }
        let max_created_at = self.writes[&(bank_id, id)].max_created_at;
        let horizon = self.horizons.entry(bank_id).or_default();
        *horizon = created_at.min(max_created_at).max(*horizon);
        if created_at >= max_created_at {
            self.writes.remove(&(bank_id, id));
        }
    }

    /// Returns the genesis time, or its replacement while it is in the future.
    pub(crate) fn get_min_created_at(&self) -> Timestamp {
        let lifetime = self.state.parameters.get_max_request_lifetime();
        match self.state.calendar_time {
            time if time < self.genesis_time => time.saturating_sub(lifetime),
            _ => self.genesis_time,
        }
    }

    /// Returns the first execution of an id, or an error if it may have been forgotten.
    pub(crate) fn find_write(
        &self,
        bank_id: BankId,
        id: OperationId,
        created_at: Option<Timestamp>,
    ) -> Verdict<Option<&FirstWrite>> {
        let write = self.writes.get(&(bank_id, id));
        require_condition(
            write.is_some() || !self.is_unindexed,
            ResultCode::IndexBehind,
        )?;
        if write.is_none() {
            require_condition(!self.may_be_unimported(bank_id), ResultCode::IndexBehind)?;
            require_condition(
                self.id_window.find_record_index((bank_id, id)).is_none(),
                ResultCode::IdUsed,
            )?;
            require_condition(
                self.is_above_horizon(bank_id, created_at),
                ResultCode::TooOld,
            )?;
        }
        Ok(write)
    }

    fn may_be_unimported(&self, bank_id: BankId) -> bool {
        self.state.import_end_segment.is_some()
            && bank_id != BankId::OPERATORS
            && self.horizons.contains_key(&bank_id)
    }

    fn is_above_horizon(&self, bank_id: BankId, created_at: Option<Timestamp>) -> bool {
        self.horizons
            .get(&bank_id)
            .is_none_or(|&horizon| created_at > Some(horizon))
            && (self.state.rules == RulesVersion::V1
                || created_at.is_none_or(|time| time >= self.get_min_created_at()))
    }

    /// Returns the outcome of an operation with `id` that gets no stored result. A tombstone is `too_old`
    /// only once the record of the id is forgotten.
    pub(crate) fn build_refusal(&self, id: (BankId, OperationId), result: ResultCode) -> Outcome {
        match (result, self.id_window.find_record_index(id)) {
            (ResultCode::IdUsed | ResultCode::TooOld, Some(record_index)) => Outcome {
                detail: Detail::RecordIndex(record_index),
                ..Outcome::new(ResultCode::IdUsed, self.sequence)
            },
            _ => Outcome::new(result, self.sequence),
        }
    }

    /// Fails for a tombstone, whose id has a forgotten outcome.
    pub(crate) fn require_outcome<'a>(&self, write: &'a FirstWrite) -> Verdict<&'a FirstWrite> {
        let result = match self.is_unindexed {
            true => ResultCode::IndexBehind,
            false => ResultCode::TooOld,
        };
        require_condition(write.kind != WriteKind::Tombstone, result).map(|()| write)
    }

    pub(crate) fn execute_write(&mut self, header: &RequestHeader, write: &Write<'_>) -> Outcome {
        let mut created_at = write.created_at;
        if matches!(write.command, Command::Govern(_)) && self.state.rules >= RulesVersion::V3 {
            let id_time = write
                .id
                .get_created_at()
                .filter(|&time| time >= self.get_min_created_at());
            created_at = created_at.min(id_time.unwrap_or(created_at));
        }
        let verdict = match self.find_write(header.bank_id, write.id, Some(created_at)) {
            Ok(Some(_)) => self.answer_repeat(header, write),
            Ok(None) if self.order.is_skipping() => Err(ResultCode::Skipped),
            Ok(None) => Ok(self.execute_first_write(header, write)),
            // The horizon does not yet cover the date, so a tombstone records it, without a sequence number.
            Err(ResultCode::IdUsed)
                if self.is_above_horizon(header.bank_id, Some(write.created_at)) =>
            {
                let Operation::Write(tombstone) =
                    Operation::build_write(write.id, write.created_at, Command::Tombstone)
                else {
                    unreachable!("build_write builds a write")
                };
                let sequence = self.sequence;
                // The ledger writes it, so the roles of the key do not restrict its id.
                let signer = self.state.signer.replace(Permissions::UNRESTRICTED);
                let result = self.execute_first_write(header, &tombstone).result;
                self.state.signer = signer;
                self.sequence = sequence;
                require_condition(result == ResultCode::Ok, result).and(Err(ResultCode::IdUsed))
            }
            Err(result) => Err(result),
        };
        verdict.unwrap_or_else(|result| self.build_refusal((header.bank_id, write.id), result))
    }

    fn answer_repeat(&mut self, header: &RequestHeader, write: &Write<'_>) -> Verdict<Outcome> {
        let (key, has_dates) = (
            (header.bank_id, write.id),
            self.state.rules >= RulesVersion::V2,
        );
        let created_at = write.created_at;
        if has_dates && created_at > self.writes[&key].max_created_at {
            check_sender(header, write)?;
            if let Command::Govern(governance) = &write.command {
                self.state
                    .check_approvals(self.cluster_id, write, governance)?;
            }
            self.writes
                .entry(key)
                .and_modify(|first| first.max_created_at = created_at);
        }
        let first = self.require_outcome(&self.writes[&key])?;
        let mut outcome = Outcome::new(first.result, first.sequence);
        if !first
            .terms
            .is_repeated_by(&Terms::new(write), self.state.rules)
        {
            outcome.result = ResultCode::IdConflict;
        } else if has_dates
            && (write.created_at != first.created_at || first.terms.has_other_fingerprints(write))
        {
            outcome.detail = Detail::Repeat {
                first_created_at: first.created_at,
            };
        }
        Ok(outcome)
    }

    fn execute_first_write(&mut self, header: &RequestHeader, write: &Write<'_>) -> Outcome {
        let (bank_id, mut terms) = (header.bank_id, Terms::new(write));
        terms.infer_currency(|id| Some(self.state.get_own_account(bank_id, id).ok()?.currency));
        let mut kind = write.command.get_kind();
        let result = match self.execute_command(header, write) {
            Ok(())
                if self.state.is_automatic_offer(&write.command)
                    || kind == WriteKind::QueueTransfer && !self.state.changes.is_empty() =>
            {
                (kind, terms.waiting_kind) = (WriteKind::Transfer, None);
                ResultCode::Ok
            }
            Ok(()) if kind == WriteKind::OfferPayment => ResultCode::Offered,
            Ok(()) if kind == WriteKind::QueueTransfer => ResultCode::Queued,
            verdict => verdict.err().unwrap_or(ResultCode::Ok),
        };
        // The movement of an accepted offer belongs to the offer.
        let has_moved_money = !self.state.changes.is_empty() && kind != WriteKind::AnswerPayment;
        self.movements
            .append_changes(self.state.now, self.state.changes.drain(..));
        if result.is_recorded() {
            self.sequence += 1;
            let first = FirstWrite {
                terms,
                kind,
                payment: self
                    .state
                    .describe_payment(bank_id, write, result)
                    .map(Box::new),
                created_at: write.created_at,
                result,
                sequence: self.sequence,
                has_moved_money,
                max_created_at: write.created_at,
            };
            self.writes.insert((bank_id, write.id), first);
        }
        Outcome::new(result, self.sequence)
    }

    fn execute_command(&mut self, header: &RequestHeader, write: &Write<'_>) -> Verdict {
        let bank_id = header.bank_id;
        check_sender(header, write)?;
        self.state.check_id(write)?;
        self.state.check_limit(bank_id, &write.command)?;
        // A transfer changes nothing before its last check, and is too frequent to copy the state for.
        if let (Command::Transfer(transfer), None) = (&write.command, &write.details) {
            return self.state.execute_transfer(bank_id, transfer);
        }
        if let Command::AnswerPayment { key, refusal } = write.command {
            return self.state.answer_payment(bank_id, key, refusal);
        }
        let mut state = self.state.clone();
        state.execute_command(self.cluster_id, bank_id, write)?;
        self.state = state;
        Ok(())
    }
}

fn check_sender(header: &RequestHeader, write: &Write<'_>) -> Verdict {
    require_condition(write.created_at <= header.expires_at, ResultCode::TooNew)?;
    let is_governance = matches!(write.command, Command::Govern(_));
    require_condition(
        is_governance == (header.bank_id == BankId::OPERATORS),
        ResultCode::Unauthorized,
    )
}
