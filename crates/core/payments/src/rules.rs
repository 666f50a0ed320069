//! The versions of the ledger's rules, and the rules in which they differ.

/// The rules by which a block is executed. Each block names its own, so a stored block always
/// replays to the outcomes that it first had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum RulesVersion {
    /// The rules of release 0.1. No new block uses them.
    V1 = 1,
    /// The rules of the second release. No new block uses them.
    V2 = 2,
    /// The rules of the third release. No new block uses them.
    V3 = 3,
    /// The rules in `docs/ledger.md`.
    #[default]
    V4 = 4,
}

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
    /// An operation on a hold that has ended says how it ended, instead of `unknown_hold`.
    pub reports_hold_ends: bool,
    /// `FindBank` does not resolve another bank's account.
    pub hides_account_owners: bool,
    /// An `ok` to `CheckTime` is recorded, and still holds after calendar time has stepped back.
    pub records_confirmed_time: bool,
    /// The ids of an expired segment enter the id index, and segments expire no faster than that can take them.
    pub indexes_expired_ids: bool,
    /// An old page costs a fraction of `old_read_cost_us`.
    pub discounts_old_pages: bool,
}

impl RulesVersion {
    /// The rules of the blocks that this program proposes and votes for.
    pub const CURRENT: Self = Self::V4;

    /// Returns the rules that this version has.
    #[inline(always)]
    pub fn get_switches(self) -> RuleSwitches {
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
            reports_hold_ends: self >= Self::V4,
            hides_account_owners: self >= Self::V4,
            records_confirmed_time: self >= Self::V4,
            indexes_expired_ids: self >= Self::V4,
            discounts_old_pages: self >= Self::V4,
        }
    }
}
