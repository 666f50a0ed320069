//! What a view reset adds to the ledger: its position, and the restrictions of the history that it drops.

use heronfield_primitives::compact::{
    BoundedList, Compact, FormatError, Output, decode_length, implement_compact_enum,
    implement_compact_struct,
};
use heronfield_primitives::{BankId, PublicKey, Timestamp};

use crate::{
    AccountId, BankRestriction, Command, Currency, GovernanceAction, OperationId, RuleSwitches,
};

/// The most restrictions of one reset. They fit in one request.
pub const MAX_RESTRICTION_COUNT: usize = 8000;
/// Bounds the memory for decoding a [`ResetList`]. Each reset is a manual procedure of 2f+1 operators.
const MAX_RESET_COUNT: usize = 1 << 15;

/// A view reset in the certified state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordedReset {
    /// Above that of every earlier reset.
    pub reset_number: u32,
    /// The index of its record, which is the number of records that it kept.
    pub record_index: u64,
}

implement_compact_struct!(<'a> RecordedReset { reset_number, record_index });

/// The answer to [`ActivityQuery::ListResets`](crate::ActivityQuery::ListResets).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ResetList {
    /// The number of records before the read.
    pub record_count: u64,
    /// Oldest first.
    pub resets: Vec<RecordedReset>,
}

impl Compact<'_> for ResetList {
    fn encode_into(&self, output: &mut impl Output) {
        self.record_count.encode_into(output);
        (self.resets.len() as u64).encode_into(output);
        for reset in &self.resets {
            reset.encode_into(output);
        }
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let record_count = Compact::decode_from(input)?;
        let reset_count = decode_length(input, "reset count", MAX_RESET_COUNT)?;
        let resets = (0..reset_count).map(|_| Compact::decode_from(input));
        Ok(Self {
            record_count,
            resets: resets.collect::<Result<_, _>>()?,
        })
    }
}

/// The part of a write that withdraws a permission. It never grants one or moves money, and it has no
/// effect if its bank or account does not exist, or belongs to the operators or to another bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Restriction {
    /// Ends a key for good. Before rules 5, only a valid one.
    RevokeKey {
        public_key: PublicKey,
    },
    /// Ends all valid keys of a bank for good.
    RevokeAllKeys {
        bank_id: BankId,
    },
    SuspendBank {
        bank_id: BankId,
    },
    /// Lowers the quotas that are above these.
    LimitQuotas {
        bank_id: BankId,
        account_quota: u32,
        hold_quota: u32,
    },
    /// Lowers a credit limit that is above `minor_units`.
    LimitCredit {
        account_id: AccountId,
        minor_units: u64,
    },
    /// Ends a key at the block time `expires_at`, unless it ends earlier.
    RetireKey {
        bank_id: BankId,
        public_key: PublicKey,
        expires_at: Timestamp,
    },
    /// Adds blocks to an account.
    BlockAccount {
        bank_id: BankId,
        account_id: AccountId,
        is_debit_blocked: bool,
        is_credit_blocked: bool,
    },
    /// Adds restrictions to a bank. Unless they are confirmed, they lapse 24 hours after the reset.
    RestrictBank {
        #[serde(flatten)]
        directions: BankRestriction,
        is_confirmed: bool,
    },
    /// Makes the holds and the queued transfers of a bank expire.
    ReleaseHolds {
        bank_id: BankId,
    },
    /// Stands for the withdrawals that no disk has. All queued transfers, offers and consents expire, and so does each
    /// proposal from before `reported_at` that [may grant a permission](GovernanceAction::may_grant_permission).
    EndAuthorizations {
        reported_at: Timestamp,
    },
}

implement_compact_enum!(<'a> Restriction {
    0 => RevokeKey { public_key },
    1 => RevokeAllKeys { bank_id },
    2 => SuspendBank { bank_id },
    3 => LimitQuotas { bank_id, account_quota, hold_quota },
    4 => LimitCredit { account_id, minor_units },
    5 => RetireKey { bank_id, public_key, expires_at },
    6 => BlockAccount { bank_id, account_id, is_debit_blocked, is_credit_blocked },
    7 => ReleaseHolds { bank_id },
    8 => EndAuthorizations { reported_at },
    80 => RestrictBank { directions, is_confirmed },
});

impl GovernanceAction {
    /// Returns whether the action may add a key of a bank or a delegate, or lift a [`Restriction`].
    pub fn may_grant_permission(&self) -> bool {
        match *self {
            Self::AdmitBank { .. }
            | Self::ReplaceKeys { .. }
            | Self::Delegate(_)
            | Self::SetQuotas { .. }
            | Self::SetCreditLimit(_) => true,
            Self::SetSuspended { is_suspended, .. } => !is_suspended,
            Self::SetRestriction(directions) => !(directions.has_debits && directions.has_credits),
            Self::RevokeKey(_)
            | Self::ReleaseHolds(_)
            | Self::AddCurrency(_)
            | Self::Fund(_)
            | Self::Defund(_)
            | Self::SetDirectoryEntry(_)
            | Self::ImportIds(_)
            | Self::ChangeReplicas(_) => false,
        }
    }
}

impl Restriction {
    /// Returns whether a reset under `rules` can impose this.
    pub fn is_supported_by(self, rules: RuleSwitches) -> bool {
        rules.ends_dropped_authorizations
            || !matches!(
                self,
                Self::ReleaseHolds { .. } | Self::EndAuthorizations { .. }
            )
    }

    /// Returns what `command` withdraws if `bank_id` sends it at the block time `timestamp`.
    pub fn from_command(
        bank_id: BankId,
        command: &Command<'_>,
        timestamp: Timestamp,
    ) -> Option<Self> {
        let block_account = |account_id, is_debit_blocked, is_credit_blocked| {
            let block = Self::BlockAccount {
                bank_id,
                account_id,
                is_debit_blocked,
                is_credit_blocked,
            };
            (is_debit_blocked || is_credit_blocked).then_some(block)
        };
        match *command {
            Command::Govern(ref governance) => Self::from_action(governance.action),
            Command::RetireKey {
                public_key,
                overlap_us,
            } => Some(Self::RetireKey {
                bank_id,
                public_key,
                expires_at: Timestamp(timestamp.0.saturating_add(overlap_us)),
            }),
            Command::SetAccountBlocks {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
            } => block_account(account_id, is_debit_blocked, is_credit_blocked),
            // Without the dropped transfers the account may have a balance.
            Command::CloseAccount(account_id) => block_account(account_id, true, true),
            Command::Restrict(directions) => Self::restrict_bank(directions, false),
            _ => None,
        }
    }

    fn restrict_bank(directions: BankRestriction, is_confirmed: bool) -> Option<Self> {
        (directions.has_debits || directions.has_credits).then_some(Self::RestrictBank {
            directions,
            is_confirmed,
        })
    }

    /// Returns what `action` may withdraw.
    pub fn from_action(action: GovernanceAction) -> Option<Self> {
        match action {
            GovernanceAction::RevokeKey(public_key) => Some(Self::RevokeKey { public_key }),
            GovernanceAction::ReplaceKeys { bank_id, .. } => Some(Self::RevokeAllKeys { bank_id }),
            GovernanceAction::SetSuspended {
                bank_id,
                is_suspended,
            } => is_suspended.then_some(Self::SuspendBank { bank_id }),
            GovernanceAction::SetQuotas {
                bank_id,
                account_quota,
                hold_quota,
            } => Some(Self::LimitQuotas {
                bank_id,
                account_quota,
                hold_quota,
            }),
            GovernanceAction::SetCreditLimit(limit) => Some(Self::LimitCredit {
                account_id: limit.account_id,
                minor_units: limit.amount.0.try_into().ok()?,
            }),
            GovernanceAction::SetRestriction(directions) => Self::restrict_bank(directions, true),
            // It may have replaced the delegate's key, or lowered its limit.
            GovernanceAction::Delegate(delegation) => Some(Self::RevokeAllKeys {
                bank_id: delegation.delegate_id,
            }),
            GovernanceAction::ReleaseHolds(bank_id) => Some(Self::ReleaseHolds { bank_id }),
            GovernanceAction::AdmitBank { .. }
            | GovernanceAction::AddCurrency(_)
            | GovernanceAction::Fund(_)
            | GovernanceAction::Defund(_)
            | GovernanceAction::SetDirectoryEntry(_)
            | GovernanceAction::ImportIds(_)
            | GovernanceAction::ChangeReplicas(_) => None,
        }
    }
}

/// A restriction that a reset imposes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct CarriedRestriction {
    /// The restriction.
    #[serde(flatten)]
    pub restriction: Restriction,
    /// The proposal that it comes from. If the kept history has an outcome for that, or a reset in it has
    /// carried that, it is not imposed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proposal_id: Option<OperationId>,
    /// The key of a logged request whose outcome no report has. It must have had the role for the write.
    #[serde(skip)]
    pub signer: Option<KeyPrefix>,
}

implement_compact_struct!(<'a> CarriedRestriction { restriction, proposal_id, signer });

/// The first bytes of a public key. Whole keys would not fit in the request of a reset.
pub type KeyPrefix = [u8; 8];

/// The record of a restriction that a reset has imposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ImposedRestriction {
    /// The restricted bank, whose feed has the record.
    pub bank_id: BankId,
    /// With the limits or blocks that apply from now on.
    pub restriction: Restriction,
    /// The proposal that it comes from.
    pub proposal_id: Option<OperationId>,
    /// The currency of a credit limit.
    pub currency: Option<Currency>,
}

implement_compact_struct!(<'a> ImposedRestriction { bank_id, restriction, proposal_id, currency });

/// The payload of the request in a reset's block, with room for [`Restriction::EndAuthorizations`]. A reset without
/// restrictions has no request.
pub type ResetPayload = BoundedList<CarriedRestriction, { MAX_RESTRICTION_COUNT + 1 }>;

/// Starts the payload of a further request, if the reset keeps a state of an earlier epoch. The root of that state
/// follows. No [`ResetPayload`] starts with it, because none is empty.
pub const EARLIER_STATE_TAG: u8 = 0;
