//! The table of queued transfers. As with holds, a new one takes the lowest free row.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use heronfield_protocol::{
    AccountId, Amount, BankId, Digest, HoldState, OperationId, PaymentEnd, PaymentEndEvent,
    PaymentKey, QueueEntry, QueuedTransfer, Timestamp, WriteEvent,
};

use super::rows::{AccountRow, OffsettingRow, QueueRow};
use super::{ApplyError, ImageError, Tables};

/// The look-ups of the table. Each `u32` that ends an entry is the index of its row.
#[derive(Clone, Default)]
pub(crate) struct QueueIndex {
    by_key: BTreeMap<PaymentKey, u32>,
    by_payee: BTreeMap<(BankId, PaymentKey), u32>,
    bank_counts: BTreeMap<BankId, u32>,
    free_indexes: BTreeSet<u32>,
    /// The next three break ties by the record index.
    expiries: BTreeSet<(u64, u64, u32)>,
    /// The transfers that are not yet due, by `not_before`.
    starts: BTreeSet<(u64, u64, u32)>,
    /// The same by the row of their debit account, their urgency and `not_before`.
    account_starts: BTreeSet<(u32, bool, u64, u32)>,
    /// The due ones of each paying bank that has any, by amount.
    by_amount: BTreeMap<BankId, BTreeSet<(i64, u64, u32)>>,
    /// The due ones by the row of their debit account, in the order of settlement. An urgent one has the amount 0.
    by_account: BTreeSet<(u32, i64, u64, u32)>,
    /// Includes every account whose first transfer can settle. Replicas may differ in the others,
    /// so nothing may depend on those.
    pub unchecked_accounts: BTreeSet<(AccountId, u32)>,
}

impl QueueIndex {
    /// Notes that the available funds of `account` may have risen.
    #[inline(always)]
    pub fn record_credit(&mut self, account_index: u32, account: &AccountRow) {
        if account.has_queue != 0 {
            self.mark_account(account_index, account);
        }
    }

    #[inline(never)]
    fn mark_account(&mut self, account_index: u32, account: &AccountRow) {
        self.unchecked_accounts
            .insert((AccountId(account.account_id), account_index));
    }

    fn find_first_row(&self, account_index: u32) -> Option<u32> {
        let first = self.by_account.range((account_index, 0, 0, 0)..).next()?;
        (first.0 == account_index).then_some(first.3)
    }
}

/// Inserts `entry` if `is_added`, and otherwise removes it.
fn update_set<T: Ord>(set: &mut BTreeSet<T>, entry: T, is_added: bool) {
    _ = if is_added {
        set.insert(entry)
    } else {
        set.remove(&entry)
    };
}

/// A queued transfer with its rows.
#[derive(Clone, Copy)]
pub(crate) struct QueuedRows<'a> {
    pub row: &'a QueueRow,
    pub debit: &'a AccountRow,
    pub credit: &'a AccountRow,
}

impl QueueRow {
    /// Returns the key by which an account's due transfers settle, before their record indexes.
    pub fn get_rank(&self) -> i64 {
        if self.is_urgent != 0 { 0 } else { self.amount }
    }
}

impl QueuedRows<'_> {
    pub fn is_funded(self) -> bool {
        self.debit.compute_available() >= self.row.amount.into()
    }

    pub fn get_key(self) -> PaymentKey {
        PaymentKey {
            debit_bank_id: BankId(self.debit.bank_id),
            id: OperationId(self.row.id),
        }
    }

    pub fn to_entry(self) -> QueueEntry {
        let Self { row, debit, credit } = self;
        QueueEntry {
            terms: HoldState {
                bank_id: BankId(debit.bank_id),
                hold_id: OperationId(row.id),
                debit_account: AccountId(debit.account_id),
                credit_account: AccountId(credit.account_id),
                credit_bank_id: BankId(credit.bank_id),
                amount: Amount(row.amount),
                currency: debit.get_currency(),
                expires_at: Timestamp(row.expires_at),
                group_digest: None,
            },
            is_urgent: row.is_urgent != 0,
            not_before: (row.not_before != 0).then_some(Timestamp(row.not_before)),
        }
    }

    pub fn build_end(self, end: PaymentEnd) -> Box<PaymentEndEvent> {
        Box::new(PaymentEndEvent {
            offer: self.to_entry().terms,
            offer_record_index: self.row.record_index,
            end,
            details: None,
            terms_digest: None,
        })
    }
}

impl Tables {
    fn get_queued(&self, row_index: u32) -> QueuedRows<'_> {
        let row = self.queue.get_row(row_index);
        let [debit, credit] = row
            .account_indexes
            .map(|index| self.accounts.get_row(index));
        QueuedRows { row, debit, credit }
    }

    pub(crate) fn find_queued(&self, key: PaymentKey) -> Option<QueuedRows<'_>> {
        Some(self.get_queued(*self.lookups.queue.by_key.get(&key)?))
    }

    /// Returns the due transfer of `account_index` that settles next.
    pub(crate) fn find_first_queued(&self, account_index: u32) -> Option<QueuedRows<'_>> {
        Some(self.get_queued(self.lookups.queue.find_first_row(account_index)?))
    }

    /// Returns the due transfers of `account_index` in the order of settlement.
    pub(crate) fn iterate_account_queue(
        &self,
        account_index: u32,
    ) -> impl Iterator<Item = QueuedRows<'_>> {
        let entries = (self.lookups.queue.by_account).range((account_index, 0, 0, 0)..);
        entries.map_while(move |entry| (entry.0 == account_index).then(|| self.get_queued(entry.3)))
    }

    /// Returns whether `timestamp` has reached the start of a transfer of `account_index` that no block has started yet.
    pub(crate) fn has_unstarted_queued(
        &self,
        account_index: u32,
        timestamp: Timestamp,
        is_urgent_only: bool,
    ) -> bool {
        let has_start = |is_urgent| {
            let last = (account_index, is_urgent, timestamp.0, u32::MAX);
            let starts = &self.lookups.queue.account_starts;
            let mut entries = starts.range((account_index, is_urgent, 0, 0)..=last);
            entries.next().is_some()
        };
        has_start(true) || (!is_urgent_only && has_start(false))
    }

    /// Returns the transfer that expires first, if it has expired at `timestamp`.
    pub(crate) fn find_expired_queued(&self, timestamp: Timestamp) -> Option<QueuedRows<'_>> {
        let &(expires_at, _, row_index) = self.lookups.queue.expiries.first()?;
        (expires_at <= timestamp.0).then(|| self.get_queued(row_index))
    }

    /// Returns the scheduled transfer that starts first, if `timestamp` has reached its start.
    pub(crate) fn find_starting_queued(&self, timestamp: Timestamp) -> Option<PaymentKey> {
        let &(not_before, _, row_index) = self.lookups.queue.starts.first()?;
        (not_before <= timestamp.0).then(|| self.get_queued(row_index).get_key())
    }

    /// Returns the number of queued transfers: those of `bank_id`, and all.
    pub(crate) fn count_queued(&self, bank_id: BankId) -> (u32, usize) {
        let index = &self.lookups.queue;
        (
            index.bank_counts.get(&bank_id).copied().unwrap_or(0),
            index.by_key.len(),
        )
    }

    /// Returns the first transfer of the account with the lowest id whose first transfer has its funds.
    /// It skips accounts with an unstarted transfer that is due at `due_time`, and changes no row.
    pub(crate) fn find_funded_queued(&mut self, due_time: Option<Timestamp>) -> Option<PaymentKey> {
        loop {
            let &(_, account_index) = self.lookups.queue.unchecked_accounts.first()?;
            let is_waiting = |time| self.has_unstarted_queued(account_index, time, false);
            match self.find_first_queued(account_index) {
                Some(first) if first.is_funded() && !due_time.is_some_and(is_waiting) => {
                    return Some(first.get_key());
                }
                _ => self.lookups.queue.unchecked_accounts.pop_first(),
            };
        }
    }

    /// Makes [`Self::find_funded_queued`] check every account, as it must after a replay of balances.
    pub(crate) fn mark_all_queues(&mut self) {
        let index = &mut self.lookups.queue;
        let mut next_index = 0;
        while let Some(&(account_index, ..)) =
            index.by_account.range((next_index, 0, 0, 0)..).next()
        {
            index.mark_account(account_index, self.accounts.get_row(account_index));
            next_index = account_index + 1;
        }
    }

    /// Returns the largest due transfers of each bank. The banks have equal shares of `max_count`, of at least 1.
    pub(crate) fn iterate_largest_queued(
        &self,
        max_count: usize,
    ) -> impl Iterator<Item = QueuedRows<'_>> {
        let banks = &self.lookups.queue.by_amount;
        let share = (max_count / banks.len().max(1)).max(1);
        let entries = banks
            .values()
            .flat_map(move |entries| entries.iter().rev().take(share));
        entries.map(|&(_, _, row_index)| self.get_queued(row_index))
    }

    /// Returns about `max_count` due transfers. The banks have equal shares of at least 1, and share what some do not use.
    ///
    /// A bank with more than its share gets its largest at half of all timestamps. At the others it gets a run
    /// of similar amounts that depends on `timestamp`, so that each transfer has a turn.
    pub(crate) fn sample_due_queued(
        &self,
        max_count: usize,
        timestamp: Timestamp,
    ) -> Vec<QueuedRows<'_>> {
        let draw_number = |bank_id: BankId| {
            let digest = Digest::compute_encoded("heronfield/offsetting", &(timestamp, bank_id));
            usize::from(u16::from_le_bytes([digest.0[0], digest.0[1]]))
        };
        let is_rotated = draw_number(BankId::OPERATORS) % 2 == 1;
        let mut banks = Vec::from_iter(&self.lookups.queue.by_amount);
        banks.sort_by_key(|(_, entries)| entries.len());
        let mut sample = Vec::new();
        for (index, &(&bank_id, entries)) in banks.iter().enumerate() {
            let share = max_count.saturating_sub(sample.len()) / (banks.len() - index);
            let share = share.clamp(1, entries.len());
            let skipped_count = match is_rotated && share < entries.len() {
                true => draw_number(bank_id) % entries.len(),
                false => 0,
            };
            let run = entries.iter().rev().cycle().skip(skipped_count).take(share);
            sample.extend(run.map(|&(_, _, row_index)| self.get_queued(row_index)));
        }
        sample
    }

    pub(crate) fn count_due_queued(&self) -> usize {
        self.lookups.queue.by_account.len()
    }

    pub(crate) fn get_offsetting_time(&self) -> Timestamp {
        Timestamp(
            self.offsetting
                .iterate_rows()
                .next()
                .map_or(0, |(_, row)| row.timestamp),
        )
    }

    pub(super) fn set_offsetting_time(&mut self) {
        if self.offsetting.get_row_count() == 0 {
            self.offsetting.push_row(OffsettingRow::default());
        }
        self.offsetting.get_row_mut(0).timestamp = self.counters.timestamp.0;
    }

    /// Returns the transfers from or to `bank_id` whose keys are above `after`.
    pub(super) fn iterate_queue(
        &self,
        bank_id: BankId,
        is_incoming: bool,
        after: Option<PaymentKey>,
    ) -> impl Iterator<Item = QueuedRows<'_>> {
        let index = &self.lookups.queue;
        let first = PaymentKey {
            debit_bank_id: if is_incoming { BankId(0) } else { bank_id },
            id: OperationId([0; 16]),
        };
        let start = after
            .filter(|&key| key >= first)
            .map_or(Bound::Included(first), Bound::Excluded);
        let row_indexes: Box<dyn Iterator<Item = &u32>> = match is_incoming {
            true => {
                let entries = index
                    .by_payee
                    .range((start.map(|key| (bank_id, key)), Bound::Unbounded));
                Box::new(entries.map_while(move |(key, row)| (key.0 == bank_id).then_some(row)))
            }
            false => {
                let entries = index.by_key.range((start, Bound::Unbounded));
                Box::new(
                    entries
                        .map_while(move |(key, row)| (key.debit_bank_id == bank_id).then_some(row)),
                )
            }
        };
        row_indexes.map(|&row_index| self.get_queued(row_index))
    }

    /// Adds the command of the `write` that is being applied.
    pub(super) fn insert_queued(
        &mut self,
        write: &WriteEvent<'_>,
        queued: &QueuedTransfer<'_>,
    ) -> Result<(), ApplyError> {
        let transfer = &queued.transfer;
        let row = QueueRow {
            id: write.id.0,
            amount: transfer.amount.0,
            not_before: queued.not_before.unwrap_or_default().0,
            expires_at: queued.expires_at.0,
            record_index: self.counters.record_count - 1,
            account_indexes: [
                self.locate_account(transfer.debit_account)?,
                self.locate_account(transfer.credit_account)?,
            ],
            is_urgent: queued.is_urgent.into(),
            reserved: 0,
        };
        if row.amount <= 0 {
            return Err(ApplyError::Amount(transfer.debit_account, row.amount));
        }
        let debit_bank_id = BankId(self.accounts.get_row(row.account_indexes[0]).bank_id);
        if self
            .find_queued(PaymentKey {
                debit_bank_id,
                id: write.id,
            })
            .is_some()
        {
            return Err(ApplyError::Hold(debit_bank_id, write.id));
        }
        let free_index = self.lookups.queue.free_indexes.pop_first();
        let row_index = free_index.unwrap_or_else(|| self.queue.push_row(row));
        *self.queue.get_row_mut(row_index) = row;
        self.index_queue_row(row_index, true);
        self.update_queue_flag(row.account_indexes[0]);
        Ok(())
    }

    /// Applies `update` to the row of `key`. A row that it leaves with the amount 0 is free.
    pub(super) fn update_queued(
        &mut self,
        key: PaymentKey,
        update: impl FnOnce(&mut QueueRow),
    ) -> Result<(), ApplyError> {
        let row_index = self.lookups.queue.by_key.get(&key);
        let row_index = *row_index.ok_or(ApplyError::Hold(key.debit_bank_id, key.id))?;
        self.index_queue_row(row_index, false);
        let row = self.queue.get_row_mut(row_index);
        let account_index = row.account_indexes[0];
        update(row);
        match row.amount {
            0 => _ = self.lookups.queue.free_indexes.insert(row_index),
            _ => self.index_queue_row(row_index, true),
        }
        self.update_queue_flag(account_index);
        Ok(())
    }

    /// Makes every queued transfer of `bank_id` expire now.
    pub(super) fn expire_bank_queue(&mut self, bank_id: BankId) -> Result<(), ApplyError> {
        let now = self.counters.timestamp.0;
        let keys = Vec::from_iter(
            self.iterate_queue(bank_id, false, None)
                .map(QueuedRows::get_key),
        );
        keys.into_iter().try_for_each(|key| {
            self.update_queued(key, |row| row.expires_at = row.expires_at.min(now))
        })
    }

    /// The account's first transfer may have changed.
    fn update_queue_flag(&mut self, account_index: u32) {
        let has_queue = u8::from(self.lookups.queue.find_first_row(account_index).is_some());
        if self.accounts.get_row(account_index).has_queue != has_queue {
            self.accounts.get_row_mut(account_index).has_queue = has_queue;
        }
        self.lookups
            .queue
            .record_credit(account_index, self.accounts.get_row(account_index));
    }

    /// Adds the row to the look-ups if `is_added`, and otherwise removes it.
    fn index_queue_row(&mut self, row_index: u32, is_added: bool) {
        let rows = self.get_queued(row_index);
        let (row, key, payee_id) = (*rows.row, rows.get_key(), BankId(rows.credit.bank_id));
        let position_index = rows.debit.position_index as usize;
        let sign = if is_added { 1 } else { -1 };
        self.lookups.exposures[position_index].queued += i128::from(sign) * i128::from(row.amount);
        let index = &mut self.lookups.queue;
        let count = index.bank_counts.entry(key.debit_bank_id).or_default();
        *count = count.wrapping_add_signed(sign);
        if is_added {
            index.by_key.insert(key, row_index);
            index.by_payee.insert((payee_id, key), row_index);
        } else {
            index.by_key.remove(&key);
            index.by_payee.remove(&(payee_id, key));
        }
        update_set(
            &mut index.expiries,
            (row.expires_at, row.record_index, row_index),
            is_added,
        );
        if row.not_before != 0 {
            let (account_index, is_urgent) = (row.account_indexes[0], row.is_urgent != 0);
            let entry = (account_index, is_urgent, row.not_before, row_index);
            update_set(&mut index.account_starts, entry, is_added);
            return update_set(
                &mut index.starts,
                (row.not_before, row.record_index, row_index),
                is_added,
            );
        }
        let rank = row.get_rank();
        update_set(
            &mut index.by_account,
            (row.account_indexes[0], rank, row.record_index, row_index),
            is_added,
        );
        let entries = index.by_amount.entry(key.debit_bank_id).or_default();
        update_set(entries, (row.amount, row.record_index, row_index), is_added);
        if entries.is_empty() {
            index.by_amount.remove(&key.debit_bank_id);
        }
    }

    /// Fills the look-ups from imported rows. The accounts must have been indexed.
    pub(super) fn index_queue(&mut self) -> Result<(), ImageError> {
        for row_index in 0..self.queue.get_row_count() {
            let row = self.queue.get_row(row_index);
            if row.amount == 0 {
                self.lookups.queue.free_indexes.insert(row_index);
            } else if row
                .account_indexes
                .iter()
                .any(|&index| index >= self.accounts.get_row_count())
            {
                return Err(ImageError::Row("queue", row_index));
            } else {
                self.index_queue_row(row_index, true);
            }
        }
        Ok(())
    }
}
