//! A second copy of the rows, which follows the executor's tables on another thread and holds
//! their Merkle trees.
//!
//! It receives the values that execution wrote, so a certified root also authenticates those values in
//! the executor's copy. The checksum covers the rest, one sample at a time.

use heronfield_protocol::Digest;

use super::change_log::TableChanges;
use super::table::RawTable;
use super::{Counters, Snapshot, TABLE_COUNT, Tables, compute_tables_root};

/// What has changed in the [`Tables`] since the previous changes were taken.
pub struct RowChanges {
    counters: Counters,
    tables: [TableChanges; TABLE_COUNT],
}

/// See the module documentation.
pub struct Mirror {
    counters: Counters,
    tables: [RawTable; TABLE_COUNT],
}

impl Tables {
    /// Returns a mirror, which takes over the Merkle trees and has its own copy of the rows.
    /// From now on the tables collect their changes until those are taken.
    pub fn split_mirror(&mut self) -> Mirror {
        Mirror {
            counters: self.counters,
            tables: self.get_raw_tables().map(RawTable::split_mirror),
        }
    }

    /// Replaces the rows by those of `mirror`, with their trees. Their memory is kept for the next mirror.
    ///
    /// # Panics
    ///
    /// If `mirror` has not applied every change.
    pub fn join_mirror(mut self, mut mirror: Mirror) -> Self {
        assert_eq!(mirror.counters, self.counters, "the mirror is behind");
        for (table, own_table) in mirror.tables.iter_mut().zip(self.get_raw_tables()) {
            table.spare_memory = std::mem::take(&mut own_table.memory);
        }
        Self::assemble_tables(self.counters, mirror.tables, self.lookups)
    }

    /// Frees the memory that is kept for the next mirror.
    pub fn release_mirror_memory(&mut self) {
        for table in self.get_raw_tables() {
            table.spare_memory = Default::default();
        }
    }

    pub(crate) fn take_changes(&mut self) -> RowChanges {
        RowChanges {
            counters: self.counters,
            tables: self.get_raw_tables().map(RawTable::take_changes),
        }
    }

    /// Returns a checksum that is equal to the mirror's, unless the memory of one is corrupt.
    ///
    /// It covers a sample of the rows. Consecutive values of `sample_number` cycle through all.
    pub fn compute_checksum(&self, sample_number: u64) -> u64 {
        let tables = [
            &self.accounts.raw,
            &self.banks.raw,
            &self.keys.raw,
            &self.issuance.raw,
            &self.holds.raw,
            &self.resets.raw,
            &self.confirmed_time.raw,
            &self.receivers.raw,
            &self.details_position.raw,
            &self.restrictions.raw,
            &self.delegates.raw,
            &self.queue.raw,
            &self.offsetting.raw,
            &self.carried_proposals.raw,
        ];
        fold_samples(tables, sample_number)
    }
}

impl Mirror {
    /// Applies the next changes.
    pub fn apply_changes(&mut self, changes: &RowChanges) {
        self.counters = changes.counters;
        for (table, changes) in self.tables.iter_mut().zip(&changes.tables) {
            table.apply_changes(changes);
        }
    }

    /// See [`Tables::compute_checksum`].
    pub fn compute_checksum(&self, sample_number: u64) -> u64 {
        fold_samples(self.tables.each_ref(), sample_number)
    }

    /// Like [`Tables::compute_root`], on the calling thread and `thread_count - 1` of the rayon pool.
    pub fn compute_root(&mut self, thread_count: usize) -> Digest {
        compute_tables_root(&self.counters, self.tables.each_mut(), thread_count)
    }

    /// See [`Tables::take_snapshot`].
    pub fn take_snapshot(&mut self, chunk_height: u8) -> Snapshot {
        Snapshot::new(self.counters, self.tables.each_mut(), chunk_height)
    }

    /// See [`Tables::get_record_count`].
    pub fn get_record_count(&self) -> u64 {
        self.counters.record_count
    }

    /// See [`Tables::get_first_retained_index`].
    pub fn get_first_retained_index(&self) -> u64 {
        self.counters.first_retained_index
    }

    /// See [`Tables::get_account_count`].
    pub fn get_account_count(&self) -> u64 {
        let [accounts, ..] = &self.tables;
        (accounts.byte_count / size_of::<super::AccountRow>()) as u64
    }
}

fn fold_samples(tables: [&RawTable; TABLE_COUNT], sample_number: u64) -> u64 {
    tables.iter().fold(0, |checksum, table| {
        table.fold_sample(checksum, sample_number)
    })
}
