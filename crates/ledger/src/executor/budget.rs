//! Each bank's budget of history reads: a token bucket in block time.
//!
//! Only *confirmed* hits are charged, because false candidates differ from replica to replica. For
//! the same reason an exhausted budget refuses every operation with an id, without probing. Look-ups
//! stop at half of the budget, so that they never throttle the bank's writes.
//!
//! A hit is charged for the page that it reads. A resent request repeats consecutive records, which
//! share pages, so a bank can resend its traffic much faster than it can probe scattered ids.
//!
//! A repeat that needs a record is also charged for the bytes that it copies, so that short
//! operations cannot add long records faster than writes could.
//!
//! The bucket is one timestamp in the bank's row, changed by a record like any other state. A
//! block's charge of at most one old read is not applied, so ordinary traffic adds few such records.
//!
//! The operators share a bank id but do not trust each other, so they have no common budget that
//! one of them could exhaust. Instead, each operator key gets a few operations per block.

use std::collections::BTreeMap;

use heronfield_protocol::{
    BankId, Event, Operation, Parameters, PublicKey, RequestHeader, Timestamp,
};

use super::recorder::Recorder;
use crate::{ApplyError, Tables};

/// Bounds the history reads and signature checks that one operator causes in a block.
const MAX_OPERATOR_OPERATIONS: u32 = 4;

/// The cost of a query or of the proof of a new key, in old reads.
const QUERY_READ_COUNT: u64 = 25;

/// The records that one verified read of the history returns.
const PAGE_RECORD_COUNT: u64 = 64;
/// A later record in the page of the bank's previous hit costs this fraction of a recent read.
const SAME_PAGE_COST_DIVISOR: u64 = 16;

/// A repeat that copies this many bytes into its record costs one recent read more.
const COPIED_BYTES_PER_READ: u64 = 256;

/// One bank's reads in this block.
#[derive(Clone, Copy, Default)]
struct Charge {
    cost_us: u64,
    last_record_index: Option<u64>,
}

#[derive(Clone)]
pub(super) struct ReadBudgets {
    parameters: Parameters,
    timestamp: Timestamp,
    first_recent_index: u64,
    /// By the index of the bank's row.
    charges: BTreeMap<u32, Charge>,
    operator_operation_counts: BTreeMap<PublicKey, u32>,
}

impl ReadBudgets {
    pub fn new(parameters: Parameters, tables: &Tables, timestamp: Timestamp) -> Self {
        Self {
            parameters,
            timestamp,
            first_recent_index: tables
                .get_record_count()
                .saturating_sub(parameters.recent_record_count),
            charges: BTreeMap::new(),
            operator_operation_counts: BTreeMap::new(),
        }
    }

    pub fn is_recent(&self, record_index: u64) -> bool {
        record_index >= self.first_recent_index
    }

    /// Returns the block time that the bank's budget needs to refill, in microseconds.
    #[inline]
    pub fn get_debt(&self, tables: &Tables, bank_index: u32) -> u64 {
        let refilled_at = tables.get_bank(bank_index).reads_refilled_at;
        let charge = self.charges.get(&bank_index).copied().unwrap_or_default();
        refilled_at
            .saturating_sub(self.timestamp.0)
            .saturating_add(charge.cost_us)
    }

    /// Returns whether `operation` may read the history, given the `debt_us` of its bank.
    #[inline]
    pub fn admit_operation(
        &mut self,
        header: &RequestHeader,
        debt_us: u64,
        operation: &Operation<'_>,
    ) -> bool {
        let max_debt_us = match operation {
            Operation::Write(_) | Operation::RequireWrite { .. } => self.parameters.read_budget_us,
            Operation::GetTransfer { .. } | Operation::Query(_) => {
                self.parameters.read_budget_us.div_ceil(2)
            }
            _ => return true,
        };
        if header.bank_id != BankId::OPERATORS {
            return debt_us < max_debt_us;
        }
        let count = self
            .operator_operation_counts
            .entry(header.public_key)
            .or_default();
        *count += 1;
        *count <= MAX_OPERATOR_OPERATIONS
    }

    /// Returns whether [`Self::admit_operation`] would admit any number of operations of any kind.
    pub fn is_unrestricted(&self, header: &RequestHeader, debt_us: u64) -> bool {
        header.bank_id != BankId::OPERATORS && debt_us < self.parameters.read_budget_us / 2
    }

    pub fn charge_read(&mut self, bank_index: u32, record_index: u64) {
        let charge = self.charges.entry(bank_index).or_default();
        let is_same_page = (charge.last_record_index.replace(record_index)).is_some_and(|last| {
            last < record_index && last / PAGE_RECORD_COUNT == record_index / PAGE_RECORD_COUNT
        });
        let cost_us = if is_same_page {
            self.parameters.recent_read_cost_us / SAME_PAGE_COST_DIVISOR
        } else if self.is_recent(record_index) {
            self.parameters.recent_read_cost_us
        } else {
            self.parameters.old_read_cost_us
        };
        self.add_charge(bank_index, cost_us);
    }

    pub fn charge_repeat(&mut self, bank_index: u32, byte_count: usize) {
        let cost_us = self
            .parameters
            .recent_read_cost_us
            .saturating_mul(byte_count as u64);
        self.add_charge(bank_index, cost_us / COPIED_BYTES_PER_READ);
    }

    pub fn charge_query(&mut self, bank_index: u32) {
        self.add_charge(
            bank_index,
            self.parameters
                .old_read_cost_us
                .saturating_mul(QUERY_READ_COUNT),
        );
    }

    fn add_charge(&mut self, bank_index: u32, cost_us: u64) {
        let charge = self.charges.entry(bank_index).or_default();
        charge.cost_us = charge.cost_us.saturating_add(cost_us);
    }

    pub fn record_charges(&self, recorder: &mut Recorder<'_>) -> Result<(), ApplyError> {
        for (&bank_index, charge) in &self.charges {
            let tables = recorder.get_tables();
            let bank_id = BankId(tables.get_bank(bank_index).bank_id);
            if charge.cost_us > self.parameters.old_read_cost_us && bank_id != BankId::OPERATORS {
                let debt_us = self.get_debt(tables, bank_index);
                recorder.record_event(Event::ReadsCharged {
                    bank_id,
                    refilled_at: Timestamp(self.timestamp.0.saturating_add(debt_us)),
                })?;
            }
        }
        Ok(())
    }
}
