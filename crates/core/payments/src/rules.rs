//! The versions of the ledger's rules, and the rules in which they differ.

use std::fmt;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_primitives::compact::{Compact, FormatError, Output};
use serde::{Deserialize, Serialize};

/// See [`RulesVersion::define_next`].
static NEXT_SWITCHES: OnceLock<RuleSwitches> = OnceLock::new();

/// The rules by which a block is executed. Each block names its own, so a stored block always
/// replays to the outcomes that it first had.
///
/// From [`Self::V4`] on, the operators activate each version at the start of an epoch. An epoch proof
/// may therefore name one that this program lacks; a block that it has decoded never does.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct RulesVersion(pub u32);

impl Default for RulesVersion {
    fn default() -> Self {
        Self::CURRENT
    }
}

impl fmt::Display for RulesVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Compact<'_> for RulesVersion {
    fn encode_into(&self, output: &mut impl Output) {
        self.0.encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        Compact::decode_from(input).map(Self)
    }
}

/// The operators have activated rules that this program lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the operators have activated rules version {0}, but this program has only those up to {max}; \
     install a newer one, which continues from the same data",
    max = RulesVersion::get_max_supported()
)]
pub struct UnsupportedRules(pub RulesVersion);

/// The rules that some [`RulesVersion`] lacks. Code tests a switch and never compares versions.
///
/// A new operation needs no switch; see [`Operation::get_min_rules`](crate::Operation::get_min_rules).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleSwitches {
    /// A repeat conflicts if any of its terms differs, not only its accounts or amount.
    pub compares_all_terms: bool,
    /// A repeat with a later `created_at` is recorded, so that the horizon covers that date.
    pub records_later_repeats: bool,
    /// An unknown id that is dated before the genesis time is `too_old`.
    pub checks_genesis_time: bool,
    /// A segment stays in the state while its expiry would make new writes `too_old`.
    pub limits_horizon_to_calendar: bool,
    /// The block's `calendar_time` is a lower bound for that of its child.
    pub orders_calendar_time: bool,
    /// The operators' records never leave the state.
    pub keeps_proposals: bool,
    /// A revoked key keeps its row, so that it cannot be registered again.
    pub keeps_revoked_keys: bool,
    /// An account that an open hold credits cannot be closed.
    pub counts_incoming_holds: bool,
    /// The dependents of a skipped requirement are skipped too.
    pub skips_nested_dependents: bool,
    /// Look-ups and queries have their own bucket of the read budget.
    pub has_lookup_bucket: bool,
    /// A subscription is not charged to the read budget.
    pub has_free_subscriptions: bool,
    /// A request that uses much of a read budget is recorded, and its copies get a smaller share.
    pub limits_request_copies: bool,
    /// An old page is charged by its size, to its bank and to the shared budget.
    pub charges_old_pages_by_size: bool,
    /// The block of a view reset records the reset, and imposes the restrictions that it carries.
    pub records_resets: bool,
    /// A lossy view reset ends every standing authorization, repeats a release of holds, and revokes unknown keys too.
    pub ends_dropped_authorizations: bool,
    /// A proposal that a view reset has carried takes no further effect, by a later reset or by its submission.
    pub decides_carried_proposals: bool,
    /// An operation on a hold that has ended says how it ended, instead of `unknown_hold`.
    pub reports_hold_ends: bool,
    /// `FindBank` does not resolve another bank's account.
    pub hides_account_owners: bool,
    /// An `ok` to `CheckTime` is recorded, and still holds after calendar time has stepped back.
    pub records_confirmed_time: bool,
    /// The ids of an expired segment enter the id index, and segments expire no faster than that can take them.
    /// The ids that expired under earlier rules must be imported first.
    pub indexes_expired_ids: bool,
    /// An old page costs a fraction of `old_read_cost_us`, and a short `ReadWrites` a fraction of a query.
    pub discounts_old_pages: bool,
    /// A bank may have 16 valid keys instead of 4.
    pub allows_more_keys: bool,
    /// The revocation of a key also ends the debits that the key may have authorized in advance.
    pub expires_authorizations: bool,
    /// Payment details count toward `retention_bytes`, and large ones shorten the interval between images.
    pub counts_details_in_retention: bool,
    /// An account's queue settles nothing while one of its transfers is due but has not been started.
    pub waits_for_due_transfers: bool,
    /// Offsetting considers only transfers on cycles, and finds every cycle that can settle by itself.
    pub offsets_cycles: bool,
    /// A key can be revoked after it has ended, and so keeps its row.
    pub revokes_ended_keys: bool,
    /// A rejection that an expired hold could cause is `throttled` until the blocks have released all of those.
    pub waits_for_expiries: bool,
    /// The writes that a failed `RequireWrite` leaves out count as deferred for a `RequireOrder`.
    pub orders_unexecuted_writes: bool,
    /// The end and the return of a payment have a link record, and a second return is refused.
    pub links_payments: bool,
    /// A short `ReadPage` or `ReadDetails` costs a fraction of a query, like a short `ReadWrites`.
    pub discounts_short_pages: bool,
    /// A key without the role `pay` cannot use an id that a payment may need.
    pub reserves_payment_ids: bool,
    /// Every encryption key of small order is `weak_key`, not only the one of zeros.
    pub refuses_small_order_keys: bool,
    /// A funder reads the issuance balance only in the currency of its limit.
    pub limits_funder_reads: bool,
}

impl RulesVersion {
    /// The rules of release 0.1. No new block uses them.
    pub const V1: Self = Self(1);
    /// The rules of the second release. No new block uses them.
    pub const V2: Self = Self(2);
    /// The rules of the third release. No new block uses them.
    pub const V3: Self = Self(3);
    /// The rules of release 0.4, and of epoch 0 if the genesis file names none.
    pub const V4: Self = Self(4);
    /// The rules in `docs/ledger.md`.
    pub const V5: Self = Self(5);
    /// The newest rules of this release. Blocks have the rules of their epoch, which may be older.
    pub const CURRENT: Self = Self::V5;

    /// Gives this process the version after [`Self::CURRENT`], with `switches`, so that a test needs no second build
    /// for an upgrade. The product never calls it.
    ///
    /// # Panics
    /// If it is called twice.
    pub fn define_next(switches: RuleSwitches) {
        NEXT_SWITCHES
            .set(switches)
            .expect("the next rules are defined once");
    }

    /// Returns the newest rules that this process can execute.
    pub fn get_max_supported() -> Self {
        NEXT_SWITCHES
            .get()
            .map_or(Self::CURRENT, |_| Self::CURRENT.get_next())
    }

    /// Fails unless this process can execute these rules.
    pub fn require_support(self) -> Result<(), UnsupportedRules> {
        match self <= Self::get_max_supported() {
            true => Ok(()),
            false => Err(UnsupportedRules(self)),
        }
    }

    /// Returns the only version that the operators can activate after this one.
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Returns the rules that this version has.
    ///
    /// # Panics
    /// If [`Self::require_support`] fails.
    #[inline(always)]
    pub fn get_switches(self) -> RuleSwitches {
        if self > Self::CURRENT {
            return *NEXT_SWITCHES
                .get()
                .expect("no block with unsupported rules is decoded or built");
        }
        RuleSwitches {
            compares_all_terms: self >= Self::V2,
            records_later_repeats: self >= Self::V2,
            checks_genesis_time: self >= Self::V2,
            limits_horizon_to_calendar: self >= Self::V2,
            orders_calendar_time: self >= Self::V3,
            keeps_proposals: self >= Self::V3,
            keeps_revoked_keys: self >= Self::V3,
            counts_incoming_holds: self >= Self::V3,
            skips_nested_dependents: self >= Self::V3,
            has_lookup_bucket: self >= Self::V3,
            has_free_subscriptions: self >= Self::V3,
            limits_request_copies: self >= Self::V3,
            charges_old_pages_by_size: self >= Self::V3,
            records_resets: self >= Self::V4,
            ends_dropped_authorizations: self >= Self::V5,
            decides_carried_proposals: self >= Self::V5,
            reports_hold_ends: self >= Self::V4,
            hides_account_owners: self >= Self::V4,
            records_confirmed_time: self >= Self::V4,
            indexes_expired_ids: self >= Self::V4,
            discounts_old_pages: self >= Self::V4,
            allows_more_keys: self >= Self::V4,
            expires_authorizations: self >= Self::V4,
            counts_details_in_retention: self >= Self::V5,
            waits_for_due_transfers: self >= Self::V5,
            offsets_cycles: self >= Self::V5,
            revokes_ended_keys: self >= Self::V5,
            waits_for_expiries: self >= Self::V5,
            orders_unexecuted_writes: self >= Self::V5,
            links_payments: self >= Self::V5,
            discounts_short_pages: self >= Self::V5,
            reserves_payment_ids: self >= Self::V5,
            refuses_small_order_keys: self >= Self::V5,
            limits_funder_reads: self >= Self::V5,
        }
    }
}
