//! The scheme's controls: the roles that the operators delegate to single keys, and what those read and write.
//!
//! A *delegate* sends requests like a bank, under a [`BankId`] of its own, and so has its own ids, horizon
//! and read budget. It is no member: it has no account, and the directory does not list it.

use heronfield_primitives::compact::{implement_compact_enum, implement_compact_struct};
use heronfield_primitives::{BankId, PublicKey, Timestamp};

use crate::listing::ListEntries;
use crate::{AccountAmount, Amount, AmountLimit, Command, Reference};

/// The most delegate ids. An id is never freed, but can be delegated again.
pub const MAX_DELEGATES: usize = 64;
/// The block time after which a controller's restriction lapses: 24 hours.
pub const RESTRICTION_DURATION_US: u64 = DAY_US;
/// The most banks in one [`PositionList`], which then stays below the size of a page.
pub const MAX_POSITION_COUNT: usize = 5000;
/// The length of a funder's day, which starts at midnight UTC in block time.
pub const DAY_US: u64 = 24 * 3600 * 1_000_000;

/// What a delegate may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DelegateRole {
    /// Reads every account, statement, list, receipt and feed, and the positions, but no payment details.
    Supervisor,
    /// Reads like a supervisor, and sends [`Command::Restrict`].
    Controller,
    /// Sends [`Command::Fund`] and [`Command::Defund`], whose amounts together stay within this limit each day.
    Funder(AmountLimit),
}

implement_compact_enum!(<'a> DelegateRole { 0 => Supervisor, 1 => Controller, 2 => Funder(daily_limit) });

impl DelegateRole {
    /// Returns the snake-case name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Supervisor => "supervisor",
            Self::Controller => "controller",
            Self::Funder(_) => "funder",
        }
    }

    /// Returns the limit of a funder.
    pub fn get_daily_limit(self) -> Option<AmountLimit> {
        match self {
            Self::Funder(daily_limit) => Some(daily_limit),
            Self::Supervisor | Self::Controller => None,
        }
    }

    /// Returns whether the role reads the data of all banks.
    pub fn can_supervise(self) -> bool {
        matches!(self, Self::Supervisor | Self::Controller)
    }

    /// Returns whether a delegate with this role may send `command`.
    pub fn permits_command(self, command: &Command<'_>) -> bool {
        match command {
            Command::Restrict(_) => self == Self::Controller,
            Command::Fund(_) | Command::Defund(_) => matches!(self, Self::Funder(_)),
            Command::Marker => self != Self::Supervisor,
            _ => false,
        }
    }
}

/// The operators' grant of a role to one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delegation {
    /// An id that no member has. If it is a delegate's, this replaces that delegation and its daily total.
    pub delegate_id: BankId,
    /// A new key, or the delegate's valid one if the role keeps its name.
    pub public_key: PublicKey,
    /// The role.
    pub role: DelegateRole,
    /// The first block time at which the key is invalid.
    pub expires_at: Timestamp,
}

implement_compact_struct!(<'a> Delegation { delegate_id, public_key, role, expires_at });

/// A valid delegation, in a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DelegateState {
    /// The delegation.
    pub delegation: Delegation,
    /// What a funder has moved today, in both directions.
    pub daily_total: Amount,
}

implement_compact_struct!(<'a> DelegateState { delegation, daily_total });

/// The directions in which no money moves on a bank's accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct BankRestriction {
    /// The bank.
    pub bank_id: BankId,
    /// Whether it concerns debits.
    pub has_debits: bool,
    /// Whether it concerns credits.
    pub has_credits: bool,
}

implement_compact_struct!(<'a> BankRestriction { bank_id, has_debits, has_credits });

/// A funder's movement between an account and the issuance account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Funding<'a> {
    /// The account and a positive amount.
    pub terms: AccountAmount,
    /// Text for the account's statement, such as the id of the payment outside the ledger.
    pub reference: Reference<'a>,
}

implement_compact_struct!(<'a> Funding<'a> { terms, reference });

/// Whether money can move on a bank's accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BankStatus {
    /// Whether the operators have suspended it.
    pub is_suspended: bool,
    /// If its debits are restricted: the block time at which that lapses, or [`Self::CONFIRMED`].
    pub debits_restricted_until: Option<Timestamp>,
    /// The same for its credits.
    pub credits_restricted_until: Option<Timestamp>,
}

implement_compact_struct!(<'a> BankStatus { is_suspended, debits_restricted_until, credits_restricted_until });

impl BankStatus {
    /// The end of a restriction that only the operators lift.
    pub const CONFIRMED: Timestamp = Timestamp(u64::MAX);
}

/// The sums of one bank's accounts in one currency, in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BankPosition {
    /// The bank.
    pub bank_id: BankId,
    /// The sum of the balances.
    pub balance: i128,
    /// The sum of its open holds and pending offers.
    pub held: i128,
    /// The sum of the credit limits.
    pub credit_limit: i128,
    /// The sum of its queued transfers, scheduled ones included.
    pub queued: i128,
    /// Its status.
    pub status: BankStatus,
}

implement_compact_struct!(<'a> BankPosition { bank_id, balance, held, credit_limit, queued, status });

/// The positions of the members after one write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PositionList {
    /// The sequence of that write.
    pub sequence: u64,
    /// The number of records before the read. A queued transfer settles without a sequence of its own.
    pub record_count: u64,
    /// The balance of the issuance account, which is minus the sum of all members' balances.
    pub issuance_balance: i128,
    /// In the order of admission. Only a network of over [`MAX_POSITION_COUNT`] members has a second page.
    pub positions: ListEntries<BankPosition, MAX_POSITION_COUNT>,
}

implement_compact_struct!(<'a> PositionList { sequence, record_count, issuance_balance, positions });
