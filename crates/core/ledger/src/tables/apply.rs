//! Applies records to the tables: the one path of execution, restart, state transfer and audit.
//!
//! Policy (limits, blocks, quotas) is the executor's. This module checks only what keeps the tables
//! well-formed and money conserved, and returns an error for any record that would not.
//!
//! No effect may depend on a balance, because a replay applies transfers out of order.

mod governance;

use std::mem::offset_of;

use heronfield_prefetch::PREFETCH_BURST_SIZE;
use heronfield_protocol::{
    AccountId, BankId, Command, Compact, Currency, Event, FormatError, OperationId, PaymentEnd,
    PaymentKey, PublicKey, Record, ResultCode, Timestamp, Transfer, WriteEvent,
};

use super::rows::{AccountRow, BankRow, IssuanceRow, KeyRow};
use super::{RowHints, Tables};

/// Why a record does not fit the tables. A record from the executor or a certified history always does.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyError {
    /// The bytes are not a record.
    #[error("malformed record: {0}")]
    Format(#[from] FormatError),
    /// A counter or time in the record does not follow from the previous records.
    #[error("record has {field} {value}, which cannot follow {previous}")]
    Order {
        /// The name of the field.
        field: &'static str,
        /// The value in the record.
        value: u64,
        /// The value in the tables.
        previous: u64,
    },
    /// The record names an account that does not exist.
    #[error("account {0} does not exist")]
    UnknownAccount(AccountId),
    /// The record names a bank that does not exist.
    #[error("bank {0} does not exist")]
    UnknownBank(BankId),
    /// The record names a key that is not registered.
    #[error("public key {0} is not registered")]
    UnknownKey(PublicKey),
    /// The record creates a hold that is open, or releases one that is not.
    #[error("hold {1} of bank {0} is not in the state that the record needs")]
    Hold(BankId, OperationId),
    /// The account exists already.
    #[error("account_id {0} is used twice")]
    DuplicateAccount(AccountId),
    /// The bank exists already.
    #[error("bank_id {0} is used twice")]
    DuplicateBank(BankId),
    /// The key is registered already.
    #[error("public key {0} is used twice")]
    DuplicateKey(PublicKey),
    /// The account has another currency than the record.
    #[error("account {0} does not have the currency of the record")]
    Currency(AccountId),
    /// The amount is out of range, or would take a sum of the account out of range.
    #[error("amount {1} is out of range for account {0}")]
    Amount(AccountId, i64),
    /// Two banks have one BIC.
    #[error("BIC {0} belongs to two banks")]
    DuplicateBic(heronfield_protocol::Bic),
}

impl Tables {
    /// Decodes and applies the records of `bytes`. After an error the tables must be discarded.
    pub fn apply_records(&mut self, mut bytes: &[u8]) -> Result<(), ApplyError> {
        let get_accounts = |record: &Record<'_>| match &record.event {
            Event::Write(write) => get_transfer_accounts(&write.command),
            _ => None,
        };
        let mut batch = Vec::with_capacity(PREFETCH_BURST_SIZE);
        let mut hints = Vec::with_capacity(PREFETCH_BURST_SIZE);
        while !bytes.is_empty() {
            batch.clear();
            while !bytes.is_empty() && batch.len() < PREFETCH_BURST_SIZE {
                batch.push(Record::decode_from(&mut bytes)?);
            }
            hints.clear();
            self.append_row_hints(&batch, get_accounts, &mut hints);
            hints.iter().for_each(|&hints| self.prefetch_rows(hints));
            for (record, &hints) in batch.iter().zip(&hints) {
                self.apply_hinted_record(record, hints)?;
            }
        }
        Ok(())
    }

    /// Applies the next record. After an error the tables must be discarded.
    pub fn apply_record(&mut self, record: &Record<'_>) -> Result<(), ApplyError> {
        self.apply_hinted_record(record, RowHints::default())
    }

    /// Like [`Self::apply_record`]. An accepted transfer with correct `hints` needs no look-up.
    #[inline(always)]
    pub(crate) fn apply_hinted_record(
        &mut self,
        record: &Record<'_>,
        hints: RowHints,
    ) -> Result<(), ApplyError> {
        if let Event::Write(write) = &record.event
            && let (ResultCode::Ok, Command::Transfer(transfer)) = (write.result, &write.command)
            && write.details.is_none()
            && self.find_hinted_accounts(transfer, hints).is_some()
        {
            return self.apply_located_transfer(record, transfer, hints);
        }
        self.advance_counters(record)?;
        self.apply_event(&record.event)
    }

    /// Applies `record`, which accepts `transfer`, with `hints` that have been confirmed.
    #[inline(always)]
    pub(crate) fn apply_located_transfer(
        &mut self,
        record: &Record<'_>,
        transfer: &Transfer<'_>,
        hints: RowHints,
    ) -> Result<(), ApplyError> {
        self.advance_counters(record)?;
        self.move_amount(transfer, hints.0)
    }

    #[inline(always)]
    fn advance_counters(&mut self, record: &Record<'_>) -> Result<(), ApplyError> {
        let counters = &mut self.counters;
        let expected_sequence =
            counters.sequence + u64::from(matches!(record.event, Event::Write(_)));
        require_order(
            "sequence",
            record.sequence,
            counters.sequence,
            record.sequence == expected_sequence,
        )?;
        require_order(
            "timestamp",
            record.timestamp.0,
            counters.timestamp.0,
            record.timestamp >= counters.timestamp,
        )?;
        counters.sequence = record.sequence;
        counters.timestamp = record.timestamp;
        counters.record_count += 1;
        Ok(())
    }

    pub(super) fn apply_event(&mut self, event: &Event<'_>) -> Result<(), ApplyError> {
        let counters = &mut self.counters;
        match *event {
            Event::Write(ref write) if write.result == ResultCode::Ok => self.apply_write(write),
            Event::Write(_) | Event::Repeat(_) | Event::RequestCharged(_) | Event::Link(_) => {
                Ok(())
            }
            Event::Posting(ref posting) => self.apply_transfer(&posting.transfer),
            Event::HoldReleased { ref hold, .. } => {
                self.remove_hold(hold.bank_id, hold.hold_id, false)
            }
            Event::PaymentEnded(ref ended) => {
                let key = ended.get_payment_ref().key;
                match self.find_queued(key) {
                    Some(_) => self.update_queued(key, |row| *row = Default::default())?,
                    None => self.remove_hold(key.debit_bank_id, key.id, true)?,
                }
                match ended.end {
                    PaymentEnd::Settled => self.apply_transfer(&ended.offer.build_transfer()),
                    _ => Ok(()),
                }
            }
            Event::KeyExpired(public_key) => self.limit_key(public_key, KeyRow::ENDED),
            Event::KeyRevoked(public_key) => self.mark_key_revoked(public_key),
            Event::AuthorizationsExpired(bank_id) => self.expire_authorizations(bank_id),
            Event::RestrictionLapsed(restriction) => self.remove_restriction(restriction),
            Event::PaymentDue(key) => self.update_queued(key, |row| row.not_before = 0),
            Event::QueueOffset => {
                self.set_offsetting_time();
                Ok(())
            }
            Event::ViewReset(reset_number) => {
                self.insert_reset(reset_number);
                Ok(())
            }
            Event::Restricted(ref imposed) => self.apply_restriction(imposed.restriction),
            Event::AuthorizationsEnded(reported_at) => self.end_authorizations(reported_at),
            Event::HoldsExpired(bank_id) => self.release_holds(bank_id),
            Event::OperatorKeyAdded(public_key) => {
                self.insert_key(self.locate_bank(BankId::OPERATORS)?, public_key)
            }
            Event::ProposalCarried(proposal_id) => {
                self.insert_carried_proposal(proposal_id);
                Ok(())
            }
            Event::UnknownKeyRevoked(public_key) => self.revoke_unknown_key(public_key),
            Event::HorizonAdvanced { bank_id, horizon } => {
                let bank = self.get_bank_mut(bank_id)?;
                bank.min_created_at = bank.min_created_at.max(horizon.0.saturating_add(1));
                Ok(())
            }
            Event::ConfirmedTimeChanged(confirmed) => {
                self.set_confirmed_time(confirmed);
                Ok(())
            }
            Event::GenesisTimeCorrected(time) => {
                self.get_bank_mut(BankId::OPERATORS)?.corrected_genesis_time = time.0;
                Ok(())
            }
            Event::RetentionAdvanced {
                first_retained_index: index,
            } => {
                let previous = std::mem::replace(&mut counters.first_retained_index, index);
                let is_valid = previous < index && index < counters.record_count;
                require_order("first_retained_index", index, previous, is_valid)
            }
            Event::ReadsCharged {
                bank_id,
                refilled_at,
            } => {
                self.get_bank_mut(bank_id)?.reads_refilled_at = refilled_at.0;
                Ok(())
            }
            Event::LookupsCharged {
                bank_id,
                refilled_at,
            } => {
                self.get_bank_mut(bank_id)?.lookups_refilled_at = refilled_at.0;
                Ok(())
            }
        }
    }

    #[inline]
    fn apply_write(&mut self, write: &WriteEvent<'_>) -> Result<(), ApplyError> {
        if let Some(details) = &write.details {
            self.advance_details_position(details);
        }
        match write.command {
            Command::Transfer(ref transfer) => self.apply_transfer(transfer),
            Command::ReturnPayment(ref payment_return) => {
                self.apply_transfer(&payment_return.transfer)
            }
            Command::OfferPayment(ref offer) => self.insert_offer(write, offer),
            Command::SetEncryptionKey(key) => {
                self.get_receiver_mut(self.locate_bank(write.bank_id)?)
                    .encryption_key = key.0;
                Ok(())
            }
            Command::SetReceiving(mode) => {
                self.get_receiver_mut(self.locate_bank(write.bank_id)?).mode = mode as u8;
                Ok(())
            }
            Command::OpenAccount {
                account_id,
                currency,
            } => self.insert_account(AccountRow {
                account_id: account_id.0,
                bank_id: write.bank_id.0,
                bank_index: self.locate_bank(write.bank_id)?,
                currency: currency.to_bytes(),
                ..AccountRow::default()
            }),
            Command::SetAccountBlocks {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
            } => {
                let account = self.get_account_mut(account_id)?;
                account.is_debit_blocked = is_debit_blocked.into();
                account.is_credit_blocked = is_credit_blocked.into();
                Ok(())
            }
            Command::CloseAccount(account_id) => {
                self.get_account_mut(account_id)?.is_closed = true.into();
                Ok(())
            }
            Command::CreateHold(ref hold) => {
                self.insert_hold(write.bank_id, write.id, hold, Default::default())
            }
            // The records that follow hold the effects.
            Command::PostHold { .. }
            | Command::PostHoldInCurrency(_)
            | Command::VoidHold(_)
            | Command::AnswerPayment { .. }
            | Command::CancelQueued(_)
            | Command::TransferGroup(_) => Ok(()),
            Command::Marker | Command::CancelId | Command::Tombstone | Command::SendNotice(_) => {
                Ok(())
            }
            Command::AddKey(ref new_key) => {
                self.insert_key(self.locate_bank(write.bank_id)?, new_key.public_key)
            }
            Command::AddKeyWithPermissions(ref grant) => self.insert_key_with_permissions(
                self.locate_bank(write.bank_id)?,
                grant.new_key.public_key,
                grant.permissions,
            ),
            Command::RetireKey {
                public_key,
                overlap_us,
            } => {
                let expires_at = self.counters.timestamp.0.saturating_add(overlap_us);
                self.limit_key(public_key, Timestamp(expires_at))
            }
            Command::QueueTransfer(ref queued) => self.insert_queued(write, queued),
            Command::SetUrgent { id, is_urgent } => {
                let key = PaymentKey {
                    debit_bank_id: write.bank_id,
                    id,
                };
                self.update_queued(key, |row| row.is_urgent = is_urgent.into())
            }
            Command::Restrict(restriction) => self.add_restriction(restriction, false),
            Command::Fund(ref funding) | Command::Defund(ref funding) => {
                let is_credit = matches!(write.command, Command::Fund(_));
                self.apply_funding(funding.terms, if is_credit { 1 } else { -1 })?;
                self.add_to_daily_total(write.bank_id, funding.terms.amount)
            }
            Command::Govern(ref governance) => self.apply_governance(governance.action),
        }
    }

    fn apply_transfer(&mut self, transfer: &Transfer<'_>) -> Result<(), ApplyError> {
        let debit_index = self.locate_account(transfer.debit_account)?;
        self.move_amount(
            transfer,
            [debit_index, self.locate_account(transfer.credit_account)?],
        )
    }

    #[inline(always)]
    fn move_amount(
        &mut self,
        transfer: &Transfer<'_>,
        [debit_index, credit_index]: [u32; 2],
    ) -> Result<(), ApplyError> {
        let (account_id, amount) = (transfer.debit_account, transfer.amount.0);
        let currency = transfer.currency.ok_or(ApplyError::Currency(account_id))?;
        if amount <= 0 {
            return Err(ApplyError::Amount(account_id, amount));
        }
        self.add_to_balance(debit_index, currency, -amount)?;
        self.add_to_balance(credit_index, currency, amount)
    }

    #[inline(always)]
    pub(super) fn add_to_balance(
        &mut self,
        row_index: u32,
        currency: Currency,
        amount: i64,
    ) -> Result<(), ApplyError> {
        let account = self.accounts.get_row(row_index);
        let account_id = AccountId(account.account_id);
        if account.currency != currency.to_bytes() {
            return Err(ApplyError::Currency(account_id));
        }
        let (balance, has_overflowed) = account.balance.overflowing_add(amount);
        if has_overflowed && !self.is_reordering {
            return Err(ApplyError::Amount(account_id, amount));
        }
        self.lookups.positions[account.position_index as usize] += i128::from(amount);
        if amount > 0 {
            self.lookups.queue.record_credit(row_index, account);
        }
        self.accounts
            .set_field(row_index, offset_of!(AccountRow, balance), balance);
        Ok(())
    }

    /// Takes `amount` from the issuance account of `currency`, which is created on first use.
    pub(super) fn debit_issuance(&mut self, currency: Currency, amount: i64) {
        let row_index = match self.find_issuance(currency) {
            Some((row_index, _)) => row_index,
            None => self.issuance.push_row(IssuanceRow {
                currency: currency.to_bytes(),
                ..IssuanceRow::default()
            }),
        };
        // The balance mirrors a sum of at most 2^32 64-bit balances, so it cannot overflow.
        self.issuance.get_row_mut(row_index).balance -= i128::from(amount);
    }

    #[inline(always)]
    pub(super) fn locate_account(&self, account_id: AccountId) -> Result<u32, ApplyError> {
        let (row_index, _) = self
            .find_account(account_id)
            .ok_or(ApplyError::UnknownAccount(account_id))?;
        Ok(row_index)
    }

    pub(super) fn locate_bank(&self, bank_id: BankId) -> Result<u32, ApplyError> {
        let (row_index, _) = self
            .find_bank(bank_id)
            .ok_or(ApplyError::UnknownBank(bank_id))?;
        Ok(row_index)
    }

    #[inline(always)]
    pub(super) fn get_account_mut(
        &mut self,
        account_id: AccountId,
    ) -> Result<&mut AccountRow, ApplyError> {
        Ok(self.accounts.get_row_mut(self.locate_account(account_id)?))
    }

    pub(super) fn set_credit_limit(
        &mut self,
        account_id: AccountId,
        credit_limit: i64,
    ) -> Result<(), ApplyError> {
        let row_index = self.locate_account(account_id)?;
        let account = self.accounts.get_row_mut(row_index);
        self.lookups.queue.record_credit(row_index, account);
        let previous = std::mem::replace(&mut account.credit_limit, credit_limit);
        self.lookups.exposures[account.position_index as usize].credit_limit +=
            i128::from(credit_limit) - i128::from(previous);
        Ok(())
    }

    pub(super) fn get_bank_mut(&mut self, bank_id: BankId) -> Result<&mut BankRow, ApplyError> {
        Ok(self.banks.get_row_mut(self.locate_bank(bank_id)?))
    }

    pub(super) fn insert_account(&mut self, row: AccountRow) -> Result<(), ApplyError> {
        let account_id = AccountId(row.account_id);
        if self.find_account(account_id).is_some() {
            return Err(ApplyError::DuplicateAccount(account_id));
        }
        let position_index = self
            .lookups
            .add_account(self.accounts.get_row_count(), &row);
        self.accounts.push_row(AccountRow {
            position_index,
            ..row
        });
        self.banks.get_row_mut(row.bank_index).account_count += 1;
        Ok(())
    }

    /// Inserts a bank and returns the index of its row.
    pub(super) fn insert_bank(&mut self, row: BankRow) -> Result<u32, ApplyError> {
        if self.find_bank(BankId(row.bank_id)).is_some() {
            return Err(ApplyError::DuplicateBank(BankId(row.bank_id)));
        }
        let row_index = self.banks.push_row(row);
        self.lookups.add_bank(row_index, &row);
        Ok(row_index)
    }
}

/// Returns the accounts of a transfer, the only command that is frequent enough to prefetch for.
#[inline]
pub(crate) fn get_transfer_accounts(command: &Command<'_>) -> Option<[AccountId; 2]> {
    match command {
        Command::Transfer(transfer) => Some([transfer.debit_account, transfer.credit_account]),
        _ => None,
    }
}

#[inline]
fn require_order(
    field: &'static str,
    value: u64,
    previous: u64,
    is_valid: bool,
) -> Result<(), ApplyError> {
    is_valid.then_some(()).ok_or(ApplyError::Order {
        field,
        value,
        previous,
    })
}
