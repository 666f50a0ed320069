//! The fixed-size rows. Their bytes, with little-endian integers, are hashed and stored as they are.

use heronfield_protocol::{
    AccountId, AccountState, Amount, AmountLimit, BankId, Currency, Permissions, Roles, Timestamp,
};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

const _: () = assert!(cfg!(target_endian = "little"), "rows are little-endian");

/// A type whose size divides the size of a Merkle leaf.
pub(crate) trait Row: FromBytes + IntoBytes + Immutable + KnownLayout {}

impl<T: FromBytes + IntoBytes + Immutable + KnownLayout> Row for T {}

/// An account, in one cache line. Rows are never removed, so an account id is never reused.
/// Public for the testkit, which corrupts rows in memory.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
#[doc(hidden)]
pub struct AccountRow {
    pub account_id: u64,
    pub balance: i64,
    pub credit_limit: i64,
    pub held: i64,
    pub bank_id: u32,
    /// The index of the bank's row, which saves a look-up per transfer.
    pub bank_index: u32,
    /// Numbers the pairs of bank and currency in the order of their first accounts.
    pub position_index: u32,
    pub currency: [u8; 3],
    pub is_debit_blocked: u8,
    pub is_credit_blocked: u8,
    pub is_closed: u8,
    /// Whether the directory names this account for its bank and currency.
    pub is_settlement: u8,
    /// Whether a queued transfer waits for its funds, so that a credit to any other account needs no look-up.
    pub has_queue: u8,
    pub reserved: [u8; 12],
}

impl AccountRow {
    #[inline]
    pub fn get_currency(&self) -> Currency {
        Currency::from_bytes(self.currency).expect("currencies are checked on insertion and import")
    }

    /// Returns the largest amount that may be debited or held.
    #[inline]
    pub fn compute_available(&self) -> i128 {
        i128::from(self.balance) - i128::from(self.held) + i128::from(self.credit_limit)
    }

    pub fn build_state(&self) -> AccountState {
        AccountState {
            account_id: AccountId(self.account_id),
            currency: self.get_currency(),
            balance: Amount(self.balance),
            credit_limit: Amount(self.credit_limit),
            held: Amount(self.held),
            is_debit_blocked: self.is_debit_blocked != 0,
            is_credit_blocked: self.is_credit_blocked != 0,
            is_closed: self.is_closed != 0,
        }
    }
}

/// A member bank, or the operators.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct BankRow {
    /// The highest `created_at` among the bank's expired writes, plus one; 0 if there are none.
    pub min_created_at: u64,
    /// The block time at which the bank's read budget is full again.
    pub reads_refilled_at: u64,
    pub bank_id: u32,
    pub account_count: u32,
    pub account_quota: u32,
    pub hold_count: u32,
    pub hold_quota: u32,
    pub is_suspended: u8,
    /// Zeros if the bank has no BIC.
    pub bic: [u8; 11],
    /// In the operators' row: the time that replaces the genesis timestamp, or 0.
    pub corrected_genesis_time: u64,
    /// Like `reads_refilled_at`, for the bank's look-ups and queries.
    pub lookups_refilled_at: u64,
}

impl BankRow {
    pub fn new(bank_id: BankId, account_quota: u32, hold_quota: u32) -> Self {
        Self {
            bank_id: bank_id.0,
            account_quota,
            hold_quota,
            ..Self::default()
        }
    }

    /// Returns whether a write dated `created_at` may have left the state.
    #[inline]
    pub fn is_within_horizon(&self, created_at: Timestamp) -> bool {
        created_at.0 < self.min_created_at
    }
}

/// A key that signs a bank's requests.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct KeyRow {
    pub public_key: [u8; 32],
    /// The first block time at which the key is invalid.
    pub expires_at: u64,
    pub bank_index: u32,
    /// Whether governance has ended the key. Its row is then never reused.
    pub is_revoked: u8,
    /// Zeros if the key has no `max_amount`.
    pub limit_currency: [u8; 3],
    pub max_amount: i64,
    /// The roles that the key lacks, so that a row of earlier rules has all.
    pub denied_roles: u8,
    pub reserved: [u8; 7],
}

impl KeyRow {
    /// The `expires_at` of a key that has been revoked, or whose expiry has been recorded.
    pub const ENDED: Timestamp = Timestamp(0);

    pub fn is_valid(&self) -> bool {
        self.expires_at != Self::ENDED.0
    }

    #[inline]
    pub fn get_permissions(&self) -> Permissions {
        Permissions {
            roles: Roles::from_denied_bits(self.denied_roles),
            max_amount: Currency::from_bytes(self.limit_currency).map(|currency| AmountLimit {
                amount: Amount(self.max_amount),
                currency,
            }),
        }
    }

    pub fn is_retiring(&self) -> bool {
        self.is_valid() && self.expires_at != u64::MAX
    }
}

/// An open hold, a pending offer, or all zeros.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct HoldRow {
    pub hold_id: [u8; 16],
    /// For an offer, the digest of its details.
    pub group_digest: [u8; 32],
    pub amount: i64,
    pub expires_at: u64,
    pub bank_id: u32,
    /// The indexes of the rows of the debit and the credit account.
    pub account_indexes: [u32; 2],
    pub has_group_digest: u32,
    pub is_offer: u32,
    /// This and the next four fields are those of an offer's record.
    pub has_terms_digest: u32,
    pub terms_digest: [u8; 8],
    pub offer_record_index: u64,
    pub details_offset: u32,
    /// 0 without details.
    pub details_length: u32,
    pub reserved: [u64; 2],
}

/// The issuance account of one currency. Its balance is minus the sum of all other balances.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct IssuanceRow {
    pub balance: i128,
    pub currency: [u8; 3],
    pub reserved: [u8; 13],
}

/// A view reset. Rows are never removed, so a cursor of any age can be checked.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct ResetRow {
    pub record_index: u64,
    pub reset_number: u32,
    pub padding: [u8; 4],
    /// The time of its [`AuthorizationsEnded`](heronfield_protocol::Event::AuthorizationsEnded), or 0.
    pub reported_at: u64,
    pub reserved: [u8; 8],
}

/// A proposal that a view reset has carried. Rows are never removed.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct CarriedProposalRow {
    pub proposal_id: [u8; 16],
    pub reserved: [u8; 16],
}

/// The fields of [`ConfirmedTime`](heronfield_protocol::ConfirmedTime).
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct ConfirmedTimeRow {
    pub last_time: u64,
    pub max_time: u64,
    pub step_count: u32,
    pub reserved: [u8; 12],
}

/// How a bank receives payments. The row has the index of the bank's row, and is all zeros by default.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct ReceiverRow {
    /// Zeros if the bank has published no key.
    pub encryption_key: [u8; 32],
    /// The tag of a [`ReceivingMode`](heronfield_protocol::ReceivingMode).
    pub mode: u8,
    pub reserved: [u8; 31],
}

/// Where the records with details are. The table has one row from the first such record on.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct DetailsPositionRow {
    pub first_record_index: u64,
    pub last_record_index: u64,
    /// The length of the details file of the last record's segment.
    pub end_offset: u64,
    pub reserved: u64,
}

/// When the restrictions of a bank end, or 0 where it has none. The row has the index of the bank's row.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct RestrictionRow {
    /// For debits and for credits.
    pub ends: [u64; 2],
    pub reserved: [u64; 2],
}

/// The role of a row of the banks table that is no member. Its key has the expiry.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct DelegateRow {
    pub bank_index: u32,
    pub is_controller: u8,
    /// Zeros unless it is a funder.
    pub currency: [u8; 3],
    pub daily_limit: i64,
    /// The day of `daily_total`, from 1970.
    pub day_number: u64,
    pub daily_total: i64,
}

/// A queued transfer, or all zeros.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct QueueRow {
    pub id: [u8; 16],
    pub amount: i64,
    /// 0 once it is due.
    pub not_before: u64,
    pub expires_at: u64,
    /// The index of the record of its write.
    pub record_index: u64,
    /// The indexes of the rows of the debit and the credit account.
    pub account_indexes: [u32; 2],
    pub is_urgent: u32,
    pub reserved: u32,
}

/// The block time of the last search for queued transfers that settle together.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct OffsettingRow {
    pub timestamp: u64,
    pub reserved: [u64; 3],
}
