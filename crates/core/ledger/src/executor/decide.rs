//! The rules of each command. Deciding reads the tables and changes nothing.
//!
//! Each function checks its conditions in a fixed order and returns the first rejection. Ownership
//! comes first, so a bank learns nothing about the state of an account that it may not use.

mod accounts;
mod governance;
mod groups;
mod holds;
mod keys;
mod limits;
mod payments;
mod queue;
mod scheme;
mod transfers;

use heronfield_protocol::{
    AccountId, BankId, BankName, ClusterId, Command, Committee, Detail, Event, Operation,
    PaymentEnd, Permissions, PublicKey, RequestHeader, ResultCode, RuleSwitches, Timestamp, Write,
};

pub(super) use self::transfers::{check_reserved_transfer, check_unfunded_transfer};
use crate::Tables;
use crate::tables::rows::{AccountRow, BankRow};

/// The authorized sender of a request.
#[derive(Clone, Copy)]
pub(super) struct Sender<'a> {
    pub header: &'a RequestHeader,
    /// The index of the bank's row.
    pub bank_index: u32,
    /// Those of the request's key.
    pub permissions: &'a Permissions,
}

/// Everything that a decision depends on.
pub(super) struct Decider<'a> {
    pub tables: &'a Tables,
    pub sender: Sender<'a>,
    pub rules: RuleSwitches,
    pub timestamp: Timestamp,
    pub calendar_time: Timestamp,
    pub cluster_id: &'a ClusterId,
    /// The index of the oldest record whose id is retained or in the id index.
    pub first_id_index: u64,
    /// Whether the write is a return, and an earlier one of its payment has settled.
    pub is_second_return: bool,
    /// The `end_segment` of the import of ids that can be accepted.
    pub import_end_segment: Option<u64>,
    /// `None` if no change of replicas can be accepted, as after another in the same block.
    pub committee: Option<&'a Committee>,
}

/// The consequences of an accepted command.
#[derive(Default)]
pub(super) struct Acceptance<'a> {
    pub counterparty_id: Option<BankId>,
    /// The keys that the write revokes. They are recorded before it, because it may reuse a row.
    pub revoked_keys: Vec<PublicKey>,
    /// The events that follow the record of the write.
    pub effects: Vec<Event<'a>>,
    /// The result of a command that fails and still has `effects`.
    pub rejection: Option<ResultCode>,
}

impl From<BankId> for Acceptance<'_> {
    #[inline]
    fn from(counterparty_id: BankId) -> Self {
        Self {
            counterparty_id: Some(counterparty_id),
            ..Self::default()
        }
    }
}

impl From<()> for Acceptance<'_> {
    fn from((): ()) -> Self {
        Self::default()
    }
}

impl<'a> From<Vec<Event<'a>>> for Acceptance<'a> {
    fn from(effects: Vec<Event<'a>>) -> Self {
        Self {
            effects,
            ..Self::default()
        }
    }
}

/// A value, or the reason why the operation fails.
type Verdict<T> = Result<T, ResultCode>;

impl<'a> Decider<'a> {
    /// Checks the conditions that every command shares.
    #[inline(always)]
    pub fn check_write(&self, created_at: Timestamp, is_governance: bool) -> Verdict<()> {
        let header = self.sender.header;
        require_condition(created_at <= header.expires_at, ResultCode::TooNew)?;
        // The operators share one space of ids, so none of them may use an id without a quorum.
        require_condition(
            is_governance == (header.bank_id == BankId::OPERATORS),
            ResultCode::Unauthorized,
        )
    }

    /// Checks that the `created_at` of a write with a used id may be recorded, and so raise the horizon.
    pub fn check_repeat(&self, write: &Write<'_>) -> Verdict<()> {
        let Command::Govern(governance) = &write.command else {
            return self.check_write(write.created_at, false);
        };
        self.check_write(write.created_at, true)?;
        self.check_approvals(write.id, write.created_at, governance)
            .map(drop)
    }

    /// Decides a write with an unused id. Fills in a currency that a transfer leaves out, and
    /// gives a posting or an offer its recorded form.
    pub fn decide_write<'text>(&self, write: &mut Write<'text>) -> Verdict<Acceptance<'text>> {
        self.check_write(
            write.created_at,
            matches!(write.command, Command::Govern(_)),
        )?;
        require_condition(
            !self.rules.reserves_payment_ids || self.sender.permissions.roles.permits_id(write),
            ResultCode::MissingRole,
        )?;
        self.check_limit(&write.command)?;
        let (id, created_at) = (write.id, write.created_at);
        Ok(match &mut write.command {
            Command::Transfer(transfer) if write.details.is_some() => {
                self.decide_detailed_transfer(transfer)?.into()
            }
            Command::Transfer(transfer) => {
                let parties = self.find_parties(transfer);
                self.decide_transfer(transfer, parties)?.into()
            }
            Command::OpenAccount {
                account_id,
                currency,
            } => self.decide_opening(*account_id, *currency)?.into(),
            Command::SetAccountBlocks { account_id, .. } => {
                self.find_open_account(*account_id).map(drop)?.into()
            }
            Command::CloseAccount(account_id) => self.decide_closing(*account_id)?.into(),
            Command::CreateHold(hold) => self.decide_hold(id, hold)?.into(),
            Command::PostHold {
                hold_id,
                amount,
                reference,
            } => self
                .decide_posting(id, *hold_id, *amount, None, reference)?
                .into(),
            Command::PostHoldInCurrency(posting) => {
                let posting = posting.clone();
                write.command = posting.to_recorded_command();
                let currency = Some(posting.currency);
                self.decide_posting(
                    id,
                    posting.hold_id,
                    posting.amount,
                    currency,
                    &posting.reference,
                )?
                .into()
            }
            Command::VoidHold(hold_id) => self.decide_voiding(*hold_id)?.into(),
            Command::TransferGroup(group) => self.decide_group(id, group)?.into(),
            Command::OfferPayment(offer) => {
                let credit_bank_id = offer.credit_bank_id;
                if self.decide_offer(id, offer)? {
                    write.command = Command::Transfer(offer.transfer.clone());
                }
                credit_bank_id.into()
            }
            Command::AnswerPayment { key, refusal } => self.decide_answer(*key, *refusal)?,
            Command::ReturnPayment(payment_return) => {
                self.decide_return(id, payment_return)?.into()
            }
            Command::SendNotice(notice) => self.decide_notice(notice)?.into(),
            Command::SetEncryptionKey(key) => {
                let is_weak = key.0 == [0; 32]
                    || self.rules.refuses_small_order_keys && key.has_small_order();
                require_condition(!is_weak, ResultCode::WeakKey)?.into()
            }
            Command::Marker | Command::Tombstone | Command::SetReceiving(_) => ().into(),
            Command::CancelId => return Err(ResultCode::Cancelled),
            Command::AddKey(new_key) => self.decide_new_key(new_key, Permissions::UNRESTRICTED)?,
            Command::AddKeyWithPermissions(grant) => {
                self.decide_new_key(&grant.new_key, grant.permissions)?
            }
            Command::RetireKey { public_key, .. } => self.decide_retirement(*public_key)?.into(),
            Command::QueueTransfer(queued) => {
                let (credit_bank_id, can_settle) = self.decide_queueing(id, queued)?;
                if can_settle {
                    write.command = Command::Transfer(queued.transfer.clone());
                }
                credit_bank_id.into()
            }
            Command::CancelQueued(id) => {
                let ended = self.find_own_queued(*id)?.build_end(PaymentEnd::Cancelled);
                vec![Event::PaymentEnded(ended)].into()
            }
            Command::SetUrgent { id, .. } => self.find_own_queued(*id).map(drop)?.into(),
            Command::Restrict(restriction) => self.decide_restriction(*restriction)?.into(),
            Command::Fund(funding) => self.decide_delegated_funding(funding.terms, true)?.into(),
            Command::Defund(funding) => self.decide_delegated_funding(funding.terms, false)?.into(),
            Command::Govern(governance) => {
                self.decide_proposal(&self.check_approvals(id, created_at, governance)?)?
            }
        })
    }

    /// Answers an operation that reads only the tables.
    #[inline]
    pub fn answer_read(&self, operation: &Operation<'_>) -> Verdict<Detail> {
        let bank_id = self.sender.header.bank_id;
        Ok(match *operation {
            Operation::GetAccount(account_id) => {
                Detail::Account(self.find_readable_account(account_id)?.build_state())
            }
            Operation::GetPosition(currency) => {
                self.tables
                    .find_issuance(currency)
                    .ok_or(ResultCode::UnknownCurrency)?;
                let delegate = self.tables.find_delegate(self.sender.bank_index);
                let funder_limit = delegate.and_then(|row| row.get_role().get_daily_limit());
                let is_permitted = !self.rules.limits_funder_reads
                    || funder_limit.is_none_or(|limit| limit.currency == currency);
                require_condition(is_permitted, ResultCode::MissingRole)?;
                let owner_id = match self.tables.is_member(self.sender.bank_index) {
                    true => bank_id,
                    false => BankId::OPERATORS,
                };
                Detail::Position(self.tables.get_position(owner_id, currency))
            }
            Operation::GetStatus(bank_id) => Detail::Status(Box::new(
                self.tables.get_status(self.check_member(bank_id)?),
            )),
            Operation::CheckOwner { account_id, owner } => {
                self.tables.check_stated_owner(account_id, owner)?;
                Detail::None
            }
            Operation::FindBank { name, currency } => {
                self.check_visible_name(name)?;
                let entry = self.tables.find_directory_entry(name, currency);
                Detail::Bank(Box::new(entry.ok_or(ResultCode::UnknownBank)?))
            }
            Operation::GetReceiver(name) => {
                self.check_visible_name(name)?;
                let receiver = self.tables.find_receiver(name);
                Detail::Receiver(Box::new(receiver.ok_or(ResultCode::UnknownBank)?))
            }
            Operation::CheckTime(time) => (self.calendar_time >= time)
                .then_some(Detail::None)
                .ok_or(ResultCode::Throttled)?,
            Operation::Write(_)
            | Operation::GetHold(_)
            | Operation::GetPayment(_)
            | Operation::GetPaymentState(_)
            | Operation::FindLink(_)
            | Operation::GetTransfer { .. }
            | Operation::RequireWrite { .. }
            | Operation::RequireIndex { .. }
            | Operation::RequireHistory { .. }
            | Operation::RequireNoLoss { .. }
            | Operation::RequireOrder { .. }
            | Operation::Query(_) => {
                unreachable!("these need the history")
            }
        })
    }

    /// Fails if `name` is the owner of another bank's account.
    fn check_visible_name(&self, name: BankName) -> Verdict<()> {
        match name {
            BankName::Account(account_id) if self.rules.hides_account_owners => self
                .find_own_account(account_id)
                .map_or(Err(ResultCode::UnknownBank), |_| Ok(())),
            _ => Ok(()),
        }
    }

    fn get_own_bank(&self) -> &'a BankRow {
        self.tables.get_bank(self.sender.bank_index)
    }

    #[inline(always)]
    fn find_account(&self, account_id: AccountId) -> Verdict<&'a AccountRow> {
        let (_, account) = self
            .tables
            .find_account(account_id)
            .ok_or(ResultCode::UnknownAccount)?;
        Ok(account)
    }

    #[inline(always)]
    pub fn find_own_account(&self, account_id: AccountId) -> Verdict<&'a AccountRow> {
        self.check_owner(self.find_account(account_id)?)
    }

    #[inline(always)]
    fn check_owner(&self, account: &'a AccountRow) -> Verdict<&'a AccountRow> {
        require_condition(
            account.bank_index == self.sender.bank_index,
            ResultCode::Unauthorized,
        )?;
        Ok(account)
    }
}

#[inline]
fn require_condition(condition: bool, rejection: ResultCode) -> Verdict<()> {
    if condition { Ok(()) } else { Err(rejection) }
}
