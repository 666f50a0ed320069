//! Each bank's budget of history reads: a token bucket in block time.
//!
//! Only *confirmed* hits are charged, because false candidates differ from replica to replica. For
//! the same reason an exhausted budget refuses every operation with an id, without probing. Look-ups
//! stop at half of the budget, so that they alone never throttle the bank's writes.
//!
//! Look-ups and queries have a [`Bucket`] of their own, and only that counts towards their half. Resends
//! can keep the whole budget exhausted, and new payments need look-ups and queries.
//!
//! A hit is charged for the page that it reads. A resent request repeats consecutive records, which
//! share pages, so a bank can resend its traffic much faster than it can probe scattered ids.
//!
//! Only the newest [`MAX_RECENT_BYTES`] are in memory. An older page is charged by its size, both to its
//! bank and to a budget that all banks share. That one refuses nothing: once it is exhausted, the price
//! of old pages rises until all banks together read no faster than [`SHARED_RATE_FACTOR`] banks could.
//!
//! A repeat that needs a record is also charged for the bytes that it copies, so that short
//! operations cannot add long records faster than writes could.
//!
//! A faulty replica can order copies of a signed request until it expires. So a request that is charged
//! beyond a quarter of the budget is recorded, and its copies stop at that quarter. Likewise, the
//! requests that fill the share of an operator key are recorded, and copies get a share of their own.
//!
//! A bucket is one timestamp in the bank's row, changed by a record like any other state. A
//! block's charge of at most `old_read_cost_us` is not applied, so ordinary traffic adds few such records.
//!
//! The operators share a bank id but do not trust each other, so they have no common budget that
//! one of them could exhaust. Instead, each operator key gets a few operations per block.
//! Their records stay in memory, and their row holds the shared budget.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::record::DigestPrefix;
use heronfield_protocol::{
    ActivityQuery, BankId, BlockContext, Event, Operation, Parameters, PublicKey, RequestHeader,
    RuleSwitches, Timestamp,
};

use super::RequestContent;
use super::recorder::Recorder;
use crate::history_index::{PAGE_RECORD_COUNT, SegmentSummaries};
use crate::{ApplyError, Tables};

/// The most history that counts as recent, whatever `recent_record_count` is.
pub const MAX_RECENT_BYTES: u64 = 128 << 20;
/// A larger page costs proportionally more than one old read.
const OLD_READ_BYTES: u64 = 8 << 10;
/// An old page costs this fraction of `old_read_cost_us`: by default, 40,000 a second for one bank.
const OLD_PAGE_COST_DIVISOR: u64 = 8;
/// The shared budget pays for the old reads of this many banks.
const SHARED_RATE_FACTOR: u64 = 2;
/// The price of an old page doubles this often while the shared debt rises from one budget to two.
const PRICE_DOUBLING_COUNT: u64 = 8;

/// Bounds the history reads and signature checks that one operator causes in a block.
const MAX_OPERATOR_OPERATIONS: usize = 4;

/// The cost of a query, of a notice, of the proof of a new key or of a wrongly stated owner, in old reads.
const QUERY_READ_COUNT: u64 = 25;

/// A later record in the page of the bank's previous hit costs this fraction of a recent read.
const SAME_PAGE_COST_DIVISOR: u64 = 16;

/// A repeat that copies this many bytes into its record costs one recent read more.
const COPIED_BYTES_PER_READ: u64 = 256;

/// Copies of a recorded request may use this fraction of the budget.
const COPY_BUDGET_DIVISOR: u64 = 4;

/// A request as the budgets know it.
#[derive(Clone, Copy)]
pub(super) struct Requester<'a> {
    header: &'a RequestHeader,
    digest_prefix: DigestPrefix,
    /// Whether the request is recorded as charged.
    is_copy: bool,
}

impl Requester<'_> {
    /// Returns whether the request is neither a recorded copy nor an operator's.
    pub fn is_original_of_bank(self) -> bool {
        self.header.bank_id != BankId::OPERATORS && !self.is_copy
    }
}

/// A part of a bank's debt. Each refills at the speed of block time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Bucket {
    /// Writes and their requirements; before version 3, every operation.
    Main,
    /// Look-ups and queries.
    Lookups,
}

/// The block time that a bank's buckets need to refill, in microseconds.
#[derive(Clone, Copy)]
pub(super) struct Debt {
    /// The sum of both buckets.
    pub total_us: u64,
    /// The bucket that look-ups and queries are charged to.
    lookup_us: u64,
}

/// What this block adds to one bucket of a bank.
#[derive(Clone, Copy, Default)]
struct Charge {
    cost_us: u64,
    last_record_index: Option<u64>,
}

#[derive(Clone)]
pub(super) struct ReadBudgets {
    parameters: Parameters,
    rules: RuleSwitches,
    timestamp: Timestamp,
    /// The first of the newest `recent_record_count` records.
    first_counted_index: u64,
    /// The first of those that is also among the newest [`MAX_RECENT_BYTES`].
    pub first_recent_index: u64,
    /// By the index of the bank's row.
    charges: BTreeMap<(u32, Bucket), Charge>,
    /// The debt of the shared budget before this block.
    shared_debt_us: u64,
    /// The base price of the old pages that this block has read.
    pub shared_cost_us: u64,
    /// By key and by whether they are copies: the request of each admitted operation.
    operator_operations: BTreeMap<(PublicKey, bool), Vec<DigestPrefix>>,
    /// The requests that this block records.
    charged_requests: BTreeSet<DigestPrefix>,
}

impl ReadBudgets {
    pub fn new(parameters: Parameters, tables: &Tables, context: BlockContext) -> Self {
        let first_counted_index = tables
            .get_record_count()
            .saturating_sub(parameters.recent_record_count);
        let shared_refilled_at = tables
            .find_bank(BankId::OPERATORS)
            .map_or(0, |(_, row)| row.reads_refilled_at);
        Self {
            parameters,
            rules: context.rules.get_switches(),
            timestamp: context.timestamp,
            first_counted_index,
            first_recent_index: first_counted_index,
            charges: BTreeMap::new(),
            shared_debt_us: shared_refilled_at.saturating_sub(context.timestamp.0),
            shared_cost_us: 0,
            operator_operations: BTreeMap::new(),
            charged_requests: BTreeSet::new(),
        }
    }

    /// Applies [`MAX_RECENT_BYTES`]. It must precede the first [`Self::charge_read`].
    pub fn limit_recent_bytes(&mut self, summaries: &SegmentSummaries) {
        self.first_recent_index = self
            .first_counted_index
            .max(summaries.find_suffix_start(MAX_RECENT_BYTES));
    }

    /// Returns the bucket that `operation` is charged to.
    #[inline]
    pub fn select_bucket(&self, operation: &Operation<'_>) -> Bucket {
        match self.rules.has_lookup_bucket && self.is_lookup(operation) {
            true => Bucket::Lookups,
            false => Bucket::Main,
        }
    }

    /// Returns whether `operation` is a read that stops at half of the budget.
    #[inline]
    fn is_lookup(&self, operation: &Operation<'_>) -> bool {
        match operation {
            Operation::GetTransfer { .. }
            | Operation::GetPayment(_)
            | Operation::GetPaymentState(_)
            | Operation::FindLink(_)
            | Operation::Query(_)
            | Operation::CheckOwner { .. } => true,
            Operation::GetHold(_) => self.rules.reports_hold_ends,
            _ => false,
        }
    }

    #[inline]
    pub fn get_debt(&self, tables: &Tables, bank_index: u32) -> Debt {
        let main_us = self.get_bucket_debt(tables, bank_index, Bucket::Main);
        let lookup_us = self.get_bucket_debt(tables, bank_index, Bucket::Lookups);
        Debt {
            total_us: main_us.saturating_add(lookup_us),
            lookup_us: match self.rules.has_lookup_bucket {
                true => lookup_us,
                false => main_us,
            },
        }
    }

    #[inline]
    fn get_bucket_debt(&self, tables: &Tables, bank_index: u32, bucket: Bucket) -> u64 {
        let bank = tables.get_bank(bank_index);
        let refilled_at = match bucket {
            Bucket::Main => bank.reads_refilled_at,
            Bucket::Lookups => bank.lookups_refilled_at,
        };
        let charge = self
            .charges
            .get(&(bank_index, bucket))
            .copied()
            .unwrap_or_default();
        refilled_at
            .saturating_sub(self.timestamp.0)
            .saturating_add(charge.cost_us)
    }

    #[inline]
    pub fn start_request<'a>(
        &self,
        summaries: &SegmentSummaries,
        request: &RequestContent<'a>,
    ) -> Requester<'a> {
        let digest_prefix = request.digest.0.as_chunks().0[0];
        Requester {
            header: request.header,
            digest_prefix,
            is_copy: self.charged_requests.contains(&digest_prefix)
                || summaries.charged_requests.has_request(digest_prefix),
        }
    }

    /// Ends a request that has raised the debt of its bank to `debt_us`.
    pub fn finish_charged_request(&mut self, requester: Requester<'_>, debt_us: u64) {
        if self.rules.limits_request_copies
            && requester.is_original_of_bank()
            && debt_us >= self.get_max_copy_debt()
        {
            self.charged_requests.insert(requester.digest_prefix);
        }
    }

    fn get_max_copy_debt(&self) -> u64 {
        self.parameters.read_budget_us.div_ceil(COPY_BUDGET_DIVISOR)
    }

    /// Returns whether `operation` may read the history, given the `debt` of its bank.
    #[inline]
    pub fn admit_operation(
        &mut self,
        requester: Requester<'_>,
        debt: Debt,
        operation: &Operation<'_>,
    ) -> bool {
        let budget_us = self.parameters.read_budget_us;
        let (debt_us, max_debt_us) = match operation {
            Operation::Write(_) | Operation::RequireWrite { .. } => (debt.total_us, budget_us),
            _ if self.is_lookup(operation) => (debt.lookup_us, budget_us.div_ceil(2)),
            _ => return true,
        };
        let max_debt_us = match operation {
            Operation::Query(query) if !self.is_charged(query) => u64::MAX,
            _ if requester.is_copy => self.get_max_copy_debt(),
            _ => max_debt_us,
        };
        match requester.header.bank_id {
            BankId::OPERATORS => self.admit_operator_operation(requester),
            _ => debt_us < max_debt_us,
        }
    }

    fn admit_operator_operation(&mut self, requester: Requester<'_>) -> bool {
        let key = (requester.header.public_key, requester.is_copy);
        let digest_prefixes = self.operator_operations.entry(key).or_default();
        let is_admitted = digest_prefixes.len() < MAX_OPERATOR_OPERATIONS;
        if is_admitted {
            digest_prefixes.push(requester.digest_prefix);
        } else if self.rules.limits_request_copies && !requester.is_copy {
            self.charged_requests.extend(digest_prefixes.iter());
        }
        is_admitted
    }

    /// Returns whether `operation` is charged by [`Self::charge_query`].
    #[inline]
    pub fn costs_query(&self, tables: &Tables, operation: &Operation<'_>) -> bool {
        match *operation {
            Operation::Write(ref write) => write.command.costs_query(),
            Operation::Query(ref query) => self.is_charged(query),
            Operation::CheckOwner { account_id, owner } => tables.is_wrong_owner(account_id, owner),
            _ => false,
        }
    }

    /// A subscription reads no history, and a live feed ends unless it is renewed.
    fn is_charged(&self, query: &ActivityQuery) -> bool {
        !self.rules.has_free_subscriptions || !matches!(query, ActivityQuery::Subscribe { .. })
    }

    /// Returns whether [`Self::admit_operation`] would admit any number of operations of any kind.
    pub fn is_unrestricted(&self, requester: Requester<'_>, debt_us: u64) -> bool {
        requester.is_original_of_bank() && debt_us < self.parameters.read_budget_us / 2
    }

    pub fn charge_read(
        &mut self,
        summaries: &SegmentSummaries,
        bank_index: u32,
        bucket: Bucket,
        record_index: u64,
    ) {
        let charge = self.charges.entry((bank_index, bucket)).or_default();
        let is_same_page = charge
            .last_record_index
            .replace(record_index)
            .is_some_and(|last| {
                last < record_index && last / PAGE_RECORD_COUNT == record_index / PAGE_RECORD_COUNT
            });
        let cost_us = if is_same_page {
            self.parameters.recent_read_cost_us / SAME_PAGE_COST_DIVISOR
        } else if !self.rules.charges_old_pages_by_size {
            match record_index >= self.first_counted_index {
                true => self.parameters.recent_read_cost_us,
                false => self.parameters.old_read_cost_us,
            }
        } else if record_index >= self.first_recent_index {
            self.parameters.recent_read_cost_us
        } else {
            self.charge_shared_budget(summaries.get_page_byte_count(record_index))
        };
        self.add_charge(bank_index, bucket, cost_us);
    }

    /// Charges a hit in the id index, which reads one small page.
    pub fn charge_expired_id(&mut self, bank_index: u32, bucket: Bucket) {
        let cost_us = self.charge_shared_budget(0);
        self.add_charge(bank_index, bucket, cost_us);
    }

    /// Charges an old page of `byte_count` bytes, and returns what its bank pays for it.
    fn charge_shared_budget(&mut self, byte_count: u64) -> u64 {
        let budget_us = self.parameters.read_budget_us;
        let read_cost_us = match self.rules.discounts_old_pages {
            true => self
                .parameters
                .old_read_cost_us
                .div_ceil(OLD_PAGE_COST_DIVISOR),
            false => self.parameters.old_read_cost_us,
        };
        let cost_us = read_cost_us.saturating_mul(byte_count.max(OLD_READ_BYTES)) / OLD_READ_BYTES;
        let excess_us = self.get_shared_debt().saturating_sub(budget_us);
        let doubling_count = excess_us / (budget_us / PRICE_DOUBLING_COUNT).max(1);
        self.shared_cost_us = self.shared_cost_us.saturating_add(cost_us);
        // With this limit, other banks' reads cannot make a look-up throttle its bank's writes.
        let max_price_us = cost_us.max(budget_us / 2);
        max_price_us.min(cost_us.saturating_mul(1 << doubling_count.min(32)))
    }

    fn get_shared_debt(&self) -> u64 {
        self.shared_debt_us
            .saturating_add(self.shared_cost_us / SHARED_RATE_FACTOR)
    }

    pub fn charge_repeat(&mut self, bank_index: u32, byte_count: usize) {
        let cost_us = self
            .parameters
            .recent_read_cost_us
            .saturating_mul(byte_count as u64);
        self.add_charge(bank_index, Bucket::Main, cost_us / COPIED_BYTES_PER_READ);
    }

    pub fn charge_query(&mut self, bank_index: u32, bucket: Bucket, operation: &Operation<'_>) {
        let read_count = match operation {
            Operation::Query(query) if query.is_short_read(self.rules) => 1,
            _ => QUERY_READ_COUNT,
        };
        self.add_charge(
            bank_index,
            bucket,
            self.parameters.old_read_cost_us.saturating_mul(read_count),
        );
    }

    fn add_charge(&mut self, bank_index: u32, bucket: Bucket, cost_us: u64) {
        let charge = self.charges.entry((bank_index, bucket)).or_default();
        charge.cost_us = charge.cost_us.saturating_add(cost_us);
    }

    pub fn record_charges(&self, recorder: &mut Recorder<'_>) -> Result<(), ApplyError> {
        for (&(bank_index, bucket), charge) in &self.charges {
            let tables = recorder.get_tables();
            let bank_id = BankId(tables.get_bank(bank_index).bank_id);
            if charge.cost_us > self.parameters.old_read_cost_us && bank_id != BankId::OPERATORS {
                let debt_us = self.get_bucket_debt(tables, bank_index, bucket);
                let refilled_at = Timestamp(self.timestamp.0.saturating_add(debt_us));
                recorder.record_event(match bucket {
                    Bucket::Main => Event::ReadsCharged {
                        bank_id,
                        refilled_at,
                    },
                    Bucket::Lookups => Event::LookupsCharged {
                        bank_id,
                        refilled_at,
                    },
                })?;
            }
        }
        for &digest_prefix in &self.charged_requests {
            recorder.record_event(Event::RequestCharged(digest_prefix))?;
        }
        if self.shared_cost_us > self.parameters.old_read_cost_us {
            // Beyond this the price is at its limit, and more debt would only prolong it.
            let debt_us = self
                .get_shared_debt()
                .min(self.parameters.read_budget_us.saturating_mul(3));
            recorder.record_event(Event::ReadsCharged {
                bank_id: BankId::OPERATORS,
                refilled_at: Timestamp(self.timestamp.0.saturating_add(debt_us)),
            })?;
        }
        Ok(())
    }
}
