//! Everything that commands change.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::{
    AccountId, AccountState, BankId, Bic, ClusterId, Command, Currency, EncryptionKey, EndedHold,
    GenesisBank, HoldState, OperationId, Parameters, PaymentKey, PaymentRef, Permissions,
    PublicKey, ReceivingMode, ReleaseReason, ResultCode, RulesVersion, Timestamp, Write,
};

use crate::keys::Key;
use crate::payments::OfferState;
use crate::replicas::Replicas;
use crate::scheme::Delegate;

pub type Verdict<T = ()> = Result<T, ResultCode>;

pub fn require_condition(condition: bool, rejection: ResultCode) -> Verdict {
    condition.then_some(()).ok_or(rejection)
}

/// A member, a delegate or the operators.
#[derive(Clone, Default)]
pub struct Bank {
    pub keys: Vec<Key>,
    /// The keys that stay known for good. From rules 5 on, retired ones join them when the bank adds a key.
    pub revoked_keys: Vec<PublicKey>,
    pub is_suspended: bool,
    pub debits_restricted_until: Option<Timestamp>,
    pub credits_restricted_until: Option<Timestamp>,
    pub account_quota: usize,
    pub hold_quota: usize,
    pub receiving_mode: ReceivingMode,
    pub encryption_key: Option<EncryptionKey>,
    pub bic: Option<Bic>,
    pub settlement_accounts: BTreeMap<Currency, AccountId>,
}

#[derive(Clone, Default)]
pub struct LedgerState {
    pub parameters: Parameters,
    pub rules: RulesVersion,
    pub now: Timestamp,
    pub calendar_time: Timestamp,
    pub accounts: BTreeMap<AccountId, (BankId, AccountState)>,
    pub banks: BTreeMap<BankId, Bank>,
    pub delegates: BTreeMap<BankId, Delegate>,
    pub holds: BTreeMap<(BankId, OperationId), HoldState>,
    /// The holds whose release is in the retained history. Record indexes are not modelled.
    pub ended_holds: BTreeMap<(BankId, OperationId), EndedHold>,
    pub offers: BTreeMap<PaymentKey, OfferState>,
    /// The payments that each bank has returned under rules version 5, until the id window forgets that.
    pub returns: BTreeSet<(BankId, PaymentRef)>,
    /// The number of transfers that were ever queued.
    pub arrival_count: u64,
    pub next_offsetting_time: Timestamp,
    /// The index of the oldest record whose id is known.
    pub id_window_start: u64,
    /// The `end_segment` of the import of ids that the block awaits.
    pub import_end_segment: Option<u64>,
    /// The `first_segment` of the import that the block has accepted.
    pub imported_segment: Option<u64>,
    /// From rules version 3, these leave their banks' lists.
    pub revoked_keys: BTreeSet<PublicKey>,
    /// A proposal from before this time, that of the last lossy view reset, grants no permission.
    pub min_grant_time: Timestamp,
    /// From rules version 5, the proposals that a view reset has carried take no further effect.
    pub carried_proposal_ids: BTreeSet<OperationId>,
    pub currencies: BTreeSet<Currency>,
    pub replicas: Replicas,
    /// Those of the current request's key.
    pub signer: Option<Permissions>,
    /// The changes of balances by the current write, in order.
    pub changes: Vec<(AccountId, i64)>,
}

impl LedgerState {
    pub fn new(
        parameters: Parameters,
        operator_keys: &[PublicKey],
        banks: &[GenesisBank],
        accounts: impl IntoIterator<Item = (BankId, AccountState)>,
    ) -> Self {
        let mut state = Self {
            parameters,
            ..Self::default()
        };
        state.add_bank(BankId::OPERATORS, operator_keys);
        for founder in banks {
            let bank = state.add_bank(founder.bank_id, &[founder.public_key]);
            bank.encryption_key = founder.encryption_key;
            (bank.bic, bank.settlement_accounts) =
                (founder.bic, founder.settlement_accounts.clone());
        }
        for (bank_id, account) in accounts {
            state.get_bank_mut(bank_id).account_quota += 1;
            state.currencies.insert(account.currency);
            state
                .accounts
                .insert(account.account_id, (bank_id, account));
        }
        state
    }

    pub fn add_bank(&mut self, bank_id: BankId, keys: &[PublicKey]) -> &mut Bank {
        self.banks.entry(bank_id).or_insert(Bank {
            keys: keys.iter().copied().map(Key::new).collect(),
            account_quota: self.parameters.account_quota as usize,
            hold_quota: self.parameters.hold_quota as usize,
            ..Bank::default()
        })
    }

    pub fn get_bank_mut(&mut self, bank_id: BankId) -> &mut Bank {
        self.banks.get_mut(&bank_id).expect("the bank exists")
    }

    /// After a rejection the state must be discarded.
    pub fn execute_command(
        &mut self,
        cluster_id: ClusterId,
        bank_id: BankId,
        write: &Write<'_>,
    ) -> Verdict {
        match write.command {
            Command::Transfer(ref transfer) if write.details.is_some() => {
                self.execute_detailed_transfer(bank_id, transfer)
            }
            Command::OfferPayment(ref offer) => {
                let key = PaymentKey {
                    debit_bank_id: bank_id,
                    id: write.id,
                };
                self.offer_payment(key, offer)
            }
            Command::AnswerPayment { key, refusal } => self.answer_payment(bank_id, key, refusal),
            Command::ReturnPayment(ref link) => self.return_payment(bank_id, write.id, link),
            Command::SendNotice(ref notice) => self.check_notice(bank_id, notice),
            Command::SetEncryptionKey(key) => {
                self.get_bank_mut(bank_id).encryption_key = Some(key);
                require_condition(!is_weak_key(key, self.rules), ResultCode::WeakKey)
            }
            Command::SetReceiving(mode) => {
                self.get_bank_mut(bank_id).receiving_mode = mode;
                Ok(())
            }
            Command::Transfer(ref transfer) => self.execute_transfer(bank_id, transfer),
            Command::OpenAccount {
                account_id,
                currency,
            } => self.open_account(bank_id, account_id, currency),
            Command::SetAccountBlocks {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
            } => {
                let account = self.get_open_account_mut(bank_id, account_id)?;
                (account.is_debit_blocked, account.is_credit_blocked) =
                    (is_debit_blocked, is_credit_blocked);
                Ok(())
            }
            Command::CloseAccount(account_id) => {
                let has_incoming_hold = self.rules >= RulesVersion::V3
                    && self
                        .holds
                        .values()
                        .any(|hold| hold.credit_account == account_id);
                let has_incoming_offer = self
                    .offers
                    .values()
                    .any(|offer| offer.is_pending() && offer.transfer.credit_account == account_id);
                let account = self.get_open_account_mut(bank_id, account_id)?;
                account.is_closed = true;
                require_condition(
                    account.balance.0 == 0
                        && account.held.0 == 0
                        && !has_incoming_hold
                        && !has_incoming_offer,
                    ResultCode::AccountNotEmpty,
                )
            }
            Command::CreateHold(ref hold) => self.create_hold(bank_id, write.id, hold),
            Command::PostHold {
                hold_id, amount, ..
            } => self.post_hold(bank_id, hold_id, amount),
            Command::PostHoldInCurrency(ref posting) => {
                let hold = self.get_hold(bank_id, posting.hold_id)?;
                require_condition(
                    hold.currency == posting.currency,
                    ResultCode::CurrencyMismatch,
                )?;
                self.post_hold(bank_id, posting.hold_id, posting.amount)
            }
            Command::VoidHold(hold_id) => self
                .release_hold(bank_id, hold_id, ReleaseReason::Voided)
                .map(drop),
            Command::TransferGroup(ref group) => self.execute_group(bank_id, group),
            Command::Marker | Command::Tombstone => Ok(()),
            Command::CancelId => Err(ResultCode::Cancelled),
            Command::AddKey(ref new_key) => {
                self.grant_key(cluster_id, bank_id, new_key, Permissions::UNRESTRICTED)
            }
            Command::AddKeyWithPermissions(ref grant) => {
                self.grant_key(cluster_id, bank_id, &grant.new_key, grant.permissions)
            }
            Command::RetireKey {
                public_key,
                overlap_us,
            } => self.retire_key(bank_id, public_key, overlap_us),
            Command::QueueTransfer(ref queued) => self.queue_transfer(
                PaymentKey {
                    debit_bank_id: bank_id,
                    id: write.id,
                },
                queued,
            ),
            Command::CancelQueued(id) => self.cancel_queued(bank_id, id),
            Command::SetUrgent { id, is_urgent } => self
                .get_queued_mut(bank_id, id)
                .map(|entry| entry.is_urgent = is_urgent),
            Command::Restrict(restriction) => self.restrict_bank(bank_id, restriction),
            Command::Fund(ref funding) => self.execute_funding(bank_id, funding.terms, true),
            Command::Defund(ref funding) => self.execute_funding(bank_id, funding.terms, false),
            Command::Govern(ref governance) => self.enact_proposal(cluster_id, write, governance),
        }
    }
}

/// The encodings of the points of small order on Curve25519 and its twist. X25519 ignores the highest bit.
pub const SMALL_ORDER_KEYS: [&str; 7] = [
    "0000000000000000000000000000000000000000000000000000000000000000",
    "0100000000000000000000000000000000000000000000000000000000000000",
    "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
    "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

fn is_weak_key(mut key: EncryptionKey, rules: RulesVersion) -> bool {
    if rules < RulesVersion::V5 {
        return key.0 == [0; 32];
    }
    key.0[31] &= 0x7f;
    SMALL_ORDER_KEYS.contains(&key.to_string().as_str())
}
