//! The changes that a bank can ask for.

use heronfield_primitives::compact::{
    BoundedList, Compact, implement_compact_enum, implement_compact_struct,
};
use heronfield_primitives::{Digest, PublicKey};

use super::{AccountId, Governance, KeyGrant, NewKey, OperationId, Reference};
use crate::{
    Amount, BankRestriction, Currency, EncryptionKey, Funding, Notice, Offer, PaymentKey,
    PaymentReturn, Permissions, QueuedTransfer, ReasonCode, ReceivingMode,
};

/// The largest number of legs in a [`Group`].
pub const MAX_GROUP_LEGS: usize = 16;
/// The longest timeout of a [`Hold`]: 31 days.
pub const MAX_HOLD_TIMEOUT_US: u64 = 31 * 24 * 3600 * 1_000_000;
/// The largest number of valid keys of one bank.
pub const MAX_BANK_KEYS: usize = 16;
/// The same before rules version 4.
pub const MAX_V3_BANK_KEYS: usize = 4;

/// A change to the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command<'a> {
    /// Moves money from one of the bank's accounts to any account.
    Transfer(Transfer<'a>),
    /// Opens an account of the bank, with no balance and no credit limit.
    OpenAccount {
        /// An id that no account has ever had.
        account_id: AccountId,
        /// A currency that has an issuance account.
        currency: Currency,
    },
    /// Blocks or unblocks one of the bank's accounts. Both settings are replaced.
    SetAccountBlocks {
        /// The account.
        account_id: AccountId,
        /// Whether debits are refused from now on.
        is_debit_blocked: bool,
        /// Whether credits are refused from now on.
        is_credit_blocked: bool,
    },
    /// Closes one of the bank's accounts for good. It must have no balance, and no open hold may
    /// debit or credit it.
    CloseAccount(AccountId),
    /// Reserves money for a transfer. The id of this write is the id of the hold.
    CreateHold(Box<Hold<'a>>),
    /// Makes the transfer of one of the bank's holds, and releases the whole hold.
    PostHold {
        /// The id of the hold.
        hold_id: OperationId,
        /// The part to transfer, or `None` for all of it.
        amount: Option<Amount>,
        /// Text for the receiver.
        reference: Reference<'a>,
    },
    /// Releases the bank's hold with this id.
    VoidHold(OperationId),
    /// Makes several transfers, or none of them.
    TransferGroup(Group<'a>),
    /// Adds an unrestricted key to the bank. It is valid from the next block.
    AddKey(Box<NewKey>),
    /// Ends one of the bank's keys. An unrestricted key that is not being retired must remain.
    RetireKey {
        /// The key.
        public_key: PublicKey,
        /// How long the key stays valid, in block time.
        overlap_us: u64,
    },
    /// An action of the operators. It is their only command, and no bank's.
    Govern(Box<Governance>),
    /// Changes nothing. At the end of a request, its record shows that all of the request was
    /// executed, so that another can [require](super::Operation::RequireWrite) it.
    Marker,
    /// Records its id with the result `cancelled`, so that no other write with that id takes effect.
    /// If one was executed first, the result is `id_conflict`.
    CancelId,
    /// Records that its id belongs to a write that has left the state. Every later write or look-up
    /// with that id is `too_old`, and on expiry the horizon rises to this write's `created_at`.
    Tombstone,
    /// Like [`Self::PostHold`], but `currency_mismatch` unless the hold has the given currency. It is
    /// recorded, and compared with an earlier write, as that `PostHold`.
    PostHoldInCurrency(Box<HoldPosting<'a>>),
    /// Pays a bank as its [`ReceivingMode`] says. For one that answers, it reserves the funds and is
    /// `offered`. For an automatic one, it is executed and recorded as a [`Self::Transfer`].
    OfferPayment(Box<Offer<'a>>),
    /// Ends a pending offer to this bank.
    AnswerPayment {
        /// The offer.
        key: PaymentKey,
        /// Why the bank refuses it, or `None` to accept it.
        refusal: Option<ReasonCode>,
    },
    /// Returns a payment that is within the id window.
    ReturnPayment(Box<PaymentReturn<'a>>),
    /// Recalls a payment, or refuses a recall. It costs one query of the read budget.
    SendNotice(Box<Notice>),
    /// Replaces the key to which other banks encrypt details.
    SetEncryptionKey(EncryptionKey),
    /// Selects what happens to later offers to this bank.
    SetReceiving(ReceivingMode),
    /// Like [`Self::AddKey`], for a key with fewer roles or a limit.
    AddKeyWithPermissions(Box<KeyGrant>),
    /// A controller stops these directions for 24 hours, unless the operators confirm or lift that.
    /// A direction that is already restricted keeps its end.
    Restrict(BankRestriction),
    /// A funder moves money from the issuance account to an account.
    Fund(Box<Funding<'a>>),
    /// A funder moves money from an account to the issuance account, without using credit.
    Defund(Box<Funding<'a>>),
    /// Is executed and recorded as a [`Self::Transfer`] if it can settle now. Otherwise it is `queued`.
    QueueTransfer(Box<QueuedTransfer<'a>>),
    /// Ends the bank's queued transfer with this id.
    CancelQueued(OperationId),
    /// Changes the priority of one of the bank's queued transfers.
    SetUrgent {
        /// Its id.
        id: OperationId,
        /// Whether it is urgent from now on.
        is_urgent: bool,
    },
}

implement_compact_enum!(<'a> Command<'a> {
    0 => Transfer(transfer),
    1 => OpenAccount { account_id, currency },
    2 => SetAccountBlocks { account_id, is_debit_blocked, is_credit_blocked },
    3 => CloseAccount(account_id),
    4 => CreateHold(hold),
    5 => PostHold { hold_id, amount, reference },
    6 => VoidHold(hold_id),
    7 => TransferGroup(group),
    8 => AddKey(new_key),
    9 => RetireKey { public_key, overlap_us },
    10 => Govern(governance),
    11 => Marker,
    12 => CancelId,
    13 => Tombstone,
    14 => PostHoldInCurrency(posting),
    40 => OfferPayment(offer),
    41 => AnswerPayment { key, refusal },
    42 => ReturnPayment(payment_return),
    43 => SendNotice(notice),
    44 => SetEncryptionKey(key),
    45 => SetReceiving(mode),
    80 => AddKeyWithPermissions(grant),
    81 => Restrict(restriction),
    82 => Fund(funding),
    83 => Defund(funding),
    95 => QueueTransfer(queued),
    96 => CancelQueued(id),
    97 => SetUrgent { id, is_urgent },
});

impl<'a> Command<'a> {
    /// Returns the transfer of a payment: a plain or queued transfer, an offer or a return.
    #[inline]
    pub fn get_payment_transfer(&self) -> Option<&Transfer<'a>> {
        match self {
            Self::Transfer(transfer) => Some(transfer),
            Self::OfferPayment(offer) => Some(&offer.transfer),
            Self::QueueTransfer(queued) => Some(&queued.transfer),
            Self::ReturnPayment(payment_return) => Some(&payment_return.transfer),
            _ => None,
        }
    }

    /// Returns whether a write with this command may have [details](super::Write::details).
    pub fn can_have_details(&self) -> bool {
        matches!(
            self,
            Self::Transfer(_)
                | Self::OfferPayment(_)
                | Self::ReturnPayment(_)
                | Self::SendNotice(_)
        )
    }

    /// Returns the key that this command adds.
    pub fn get_key_grant(&self) -> Option<KeyGrant> {
        match self {
            Self::AddKey(new_key) => Some(KeyGrant {
                new_key: **new_key,
                permissions: Permissions::UNRESTRICTED,
            }),
            Self::AddKeyWithPermissions(grant) => Some(**grant),
            _ => None,
        }
    }

    /// Returns whether a write with this command costs one query of the read budget.
    #[inline]
    pub fn costs_query(&self) -> bool {
        matches!(
            self,
            Self::AddKey(_) | Self::AddKeyWithPermissions(_) | Self::SendNotice(_)
        )
    }

    /// Returns the hold that this command posts or voids. The holds of a group do not count.
    #[inline]
    pub fn get_hold_id(&self) -> Option<OperationId> {
        match self {
            Self::PostHold { hold_id, .. } | Self::VoidHold(hold_id) => Some(*hold_id),
            Self::PostHoldInCurrency(posting) => Some(posting.hold_id),
            _ => None,
        }
    }
}

/// The fields of a [`Command::PostHold`], with the currency that its sender expects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldPosting<'a> {
    /// The id of the hold.
    pub hold_id: OperationId,
    /// The part to transfer, or `None` for all of it.
    pub amount: Option<Amount>,
    /// The currency of the hold, in whose minor units `amount` is.
    pub currency: Currency,
    /// Text for the receiver.
    pub reference: Reference<'a>,
}

implement_compact_struct!(<'a> HoldPosting<'a> { hold_id, amount, currency, reference });

impl<'a> HoldPosting<'a> {
    /// Returns the command that a record of this posting has.
    pub fn to_recorded_command(&self) -> Command<'a> {
        Command::PostHold {
            hold_id: self.hold_id,
            amount: self.amount,
            reference: self.reference.clone(),
        }
    }
}

/// A movement of money between two accounts of one currency.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer<'a> {
    /// The paying account.
    pub debit_account: AccountId,
    /// The receiving account.
    pub credit_account: AccountId,
    /// Minor units; must be positive.
    pub amount: Amount,
    /// If given, must be the currency of both accounts. A record names the debit account's
    /// currency where the operation named none.
    pub currency: Option<Currency>,
    /// Text for the receiver.
    pub reference: Reference<'a>,
}

implement_compact_struct!(<'a> Transfer<'a> {
    debit_account, credit_account, amount, currency, reference,
});

impl Transfer<'_> {
    /// Returns a copy that borrows the text.
    #[inline(always)]
    pub fn to_borrowed(&self) -> Transfer<'_> {
        Transfer {
            reference: self.reference.to_borrowed(),
            ..*self
        }
    }

    /// Copies the borrowed text.
    pub fn into_owned(self) -> Transfer<'static> {
        Transfer {
            reference: self.reference.into_owned(),
            ..self
        }
    }
}

/// A reservation for a later transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hold<'a> {
    /// The transfer; its amount is reserved on the debit account.
    pub transfer: Transfer<'a>,
    /// The block time after which the hold expires, from 1 to [`MAX_HOLD_TIMEOUT_US`].
    pub timeout_us: u64,
    /// If given, the bank consents that anyone posts the hold as a leg of the group with this
    /// [digest](Group::compute_digest).
    pub group_digest: Option<Digest>,
}

implement_compact_struct!(<'a> Hold<'a> { transfer, timeout_us, group_digest });

/// Transfers that take effect together, in order, or not at all. They may differ in currency.
///
/// To debit another bank's account, a leg names a hold by which that bank consented to exactly
/// these legs. The banks agree on the legs, hold ids included; the others create their holds; then
/// one submits the group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group<'a> {
    /// The transfers.
    pub legs: BoundedList<GroupLeg, MAX_GROUP_LEGS>,
    /// Text for the receivers.
    pub reference: Reference<'a>,
}

implement_compact_struct!(<'a> Group<'a> { legs, reference });

impl Group<'_> {
    /// Hashes the legs, which is what a bank consents to.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_bytes("heronfield/group", &self.legs.encode_to_vec())
    }
}

/// One transfer of a [`Group`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupLeg {
    /// The paying account.
    pub debit_account: AccountId,
    /// The receiving account.
    pub credit_account: AccountId,
    /// Minor units; must be positive.
    pub amount: Amount,
    /// The currency of both accounts.
    pub currency: Currency,
    /// The hold of the debit account's bank that this leg posts, with the same accounts and amount.
    /// Required unless the account is the submitter's.
    pub hold_id: Option<OperationId>,
}

implement_compact_struct!(<'a> GroupLeg { debit_account, credit_account, amount, currency, hold_id });

impl GroupLeg {
    /// Returns the transfer that the leg makes, which is also the transfer of its hold.
    pub fn build_transfer<'a>(&self, reference: Reference<'a>) -> Transfer<'a> {
        Transfer {
            debit_account: self.debit_account,
            credit_account: self.credit_account,
            amount: self.amount,
            currency: Some(self.currency),
            reference,
        }
    }
}
