//! One table: an array of rows that only grows, under an incremental Merkle tree.

use std::marker::PhantomData;

use heronfield_prefetch::{LINE_BYTES, PREFETCH_BURST_SIZE, prefetch_line};
use heronfield_protocol::merkle::MerkleTree;

use super::change_log::{ChangeLog, LINE_WORD_COUNT, TableChanges};
use super::row_memory::{
    LEAF_BYTES, LEAF_LINE_COUNT, Line, MemoryPart, RowMemory, Word, get_range,
};
use super::rows::Row;
use super::table_tree::TableTree;

/// The leaves in one sample of a checksum, 128 kB.
const SAMPLE_LEAF_COUNT: usize = 512;

/// The part of a table that does not depend on the row type. Unused rows of the last leaf are zero.
#[derive(Default)]
pub(crate) struct RawTable {
    pub memory: RowMemory,
    /// The total size of the rows.
    pub byte_count: usize,
    /// Absent until the first root is computed, so the executor's copy pays nothing for it.
    tree: Option<TableTree>,
    /// Present while the table has a mirror.
    log: Option<ChangeLog>,
    /// Memory of any content, which [`Self::split_mirror`] uses for its copy.
    pub spare_memory: RowMemory,
}

impl RawTable {
    /// Creates a table of `byte_count` zeros.
    pub fn with_size(byte_count: usize) -> Self {
        Self {
            memory: RowMemory::with_leaves(byte_count.div_ceil(LEAF_BYTES)),
            byte_count,
            ..Self::default()
        }
    }

    fn grow_table(&mut self, byte_count: usize) {
        self.byte_count = byte_count;
        self.memory.reserve_leaves(self.get_leaf_count());
    }

    fn get_leaf_count(&self) -> usize {
        self.byte_count.div_ceil(LEAF_BYTES)
    }

    /// Returns a copy without the tree.
    pub fn fork_table(&self) -> Self {
        Self {
            memory: self.memory.copy_memory(),
            byte_count: self.byte_count,
            ..Self::default()
        }
    }

    /// Returns a copy that takes over the tree and the snapshots, and starts to log changes for it.
    pub fn split_mirror(&mut self) -> Self {
        let table = Self {
            log: Some(ChangeLog::default()),
            memory: self
                .memory
                .copy_memory_over(std::mem::take(&mut self.spare_memory)),
            byte_count: self.byte_count,
            ..Self::default()
        };
        Self {
            log: None,
            ..std::mem::replace(self, table)
        }
    }

    /// Splits a table without a mirror for writing. The caller marks what it writes with [`Table::mark_rows`].
    pub fn split_parts(&mut self, part_bytes: usize) -> impl Iterator<Item = MemoryPart<'_>> {
        assert!(self.log.is_none(), "the mirror would miss the changes");
        self.memory.split_parts(part_bytes)
    }

    /// Returns the changes that the mirror lacks.
    pub fn take_changes(&mut self) -> TableChanges {
        let log = self.log.as_mut().expect("the table has a mirror");
        log.take_changes(&self.memory, self.byte_count)
    }

    /// Applies the result of [`Self::take_changes`].
    pub fn apply_changes(&mut self, changes: &TableChanges) {
        self.grow_table(changes.byte_count);
        for burst in changes.words.chunks(2 * PREFETCH_BURST_SIZE) {
            for (word_index, _) in burst {
                prefetch_line(self.memory.get_line(word_index / LINE_WORD_COUNT));
            }
            for &(word_index, word) in burst {
                self.write_word(word_index, word);
            }
        }
        for &(line_index, line) in &changes.lines {
            self.mark_lines(line_index, 1);
            self.memory
                .get_bytes_mut(get_range::<Line>(line_index))
                .copy_from_slice(&line);
        }
    }

    #[inline(always)]
    fn write_word(&mut self, word_index: usize, word: Word) {
        let line_index = word_index / LINE_WORD_COUNT;
        if let Some(tree) = &mut self.tree {
            tree.mark_leaf(line_index / LEAF_LINE_COUNT);
        }
        if let Some(log) = &mut self.log {
            log.words.push((word_index, word));
        }
        self.memory
            .get_bytes_mut(get_range::<Word>(word_index))
            .copy_from_slice(&word);
    }

    /// Notes that `line_count` lines of one leaf are about to be written.
    fn mark_lines(&mut self, first_index: usize, line_count: usize) {
        if let Some(tree) = &mut self.tree {
            tree.mark_leaf(first_index / LEAF_LINE_COUNT);
        }
        if let Some(log) = &mut self.log {
            log.line_indexes
                .extend(first_index..first_index + line_count);
        }
    }

    /// Mixes sample `sample_number` of the leaves into `checksum`. It detects memory faults, not
    /// chosen inputs.
    pub fn fold_sample(&self, checksum: u64, sample_number: u64) -> u64 {
        let leaf_count = self.get_leaf_count();
        let sample_count = leaf_count.div_ceil(SAMPLE_LEAF_COUNT).max(1);
        let start = (sample_number % sample_count as u64) as usize * SAMPLE_LEAF_COUNT;
        (start..leaf_count.min(start + SAMPLE_LEAF_COUNT)).fold(checksum, |checksum, index| {
            let words = self.memory.get_leaf(index).as_chunks().0.iter().copied();
            let sum = words
                .map(u64::from_le_bytes)
                .fold(checksum, u64::wrapping_add);
            sum.wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29)
        })
    }

    /// Brings the tree up to date, on up to `thread_count` threads. The first call hashes every
    /// leaf, on the whole rayon pool unless `thread_count` is 1, and later ones the changed leaves.
    pub fn update_tree(&mut self, thread_count: usize) -> &MerkleTree {
        let leaf_count = self.get_leaf_count();
        self.tree
            .get_or_insert_with(|| {
                TableTree::build_tree(&self.memory, leaf_count, thread_count > 1)
            })
            .update_tree(&self.memory, leaf_count, thread_count)
    }
}

/// A table of rows of type `R`. Row indexes must be below the row count.
pub(crate) struct Table<R> {
    pub raw: RawTable,
    row_type: PhantomData<R>,
}

impl<R> From<RawTable> for Table<R> {
    fn from(raw: RawTable) -> Self {
        const {
            assert!(
                LEAF_BYTES.is_multiple_of(size_of::<R>()) && size_of::<R>() >= size_of::<Word>()
            )
        };
        Self {
            raw,
            row_type: PhantomData,
        }
    }
}

impl<R: Row> Table<R> {
    pub fn get_row_count(&self) -> u32 {
        (self.raw.byte_count / size_of::<R>()) as u32
    }

    #[inline(always)]
    pub fn get_row(&self, row_index: u32) -> &R {
        let bytes = self
            .raw
            .memory
            .get_bytes(get_range::<R>(row_index as usize));
        R::ref_from_bytes(bytes).expect("rows are aligned")
    }

    /// Writes the 64-bit field at `field_offset` of a row. Logging it costs less than a whole row.
    #[inline(always)]
    pub fn set_field(&mut self, row_index: u32, field_offset: usize, value: i64) {
        let offset = row_index as usize * size_of::<R>() + field_offset;
        self.raw
            .write_word(offset / size_of::<Word>(), value.to_le_bytes());
    }

    pub fn get_row_mut(&mut self, row_index: u32) -> &mut R {
        let line_index = row_index as usize * size_of::<R>() / LINE_BYTES;
        self.raw
            .mark_lines(line_index, size_of::<R>().div_ceil(LINE_BYTES));
        let bytes = self
            .raw
            .memory
            .get_bytes_mut(get_range::<R>(row_index as usize));
        R::mut_from_bytes(bytes).unwrap_or_else(|_| unreachable!("rows are aligned"))
    }

    /// Notes that the rows at `row_indexes` were written through [`RawTable::split_parts`].
    pub fn mark_rows(&mut self, row_indexes: impl Iterator<Item = u32>) {
        if let Some(tree) = &mut self.raw.tree {
            row_indexes
                .for_each(|index| tree.mark_leaf(index as usize * size_of::<R>() / LEAF_BYTES));
        }
    }

    /// Appends `row` and returns its index.
    pub fn push_row(&mut self, row: R) -> u32 {
        let row_index = self.get_row_count();
        self.raw.grow_table(self.raw.byte_count + size_of::<R>());
        *self.get_row_mut(row_index) = row;
        row_index
    }

    /// Returns each row with its index.
    pub fn iterate_rows(&self) -> impl Iterator<Item = (u32, &R)> {
        (0..self.get_row_count()).map(|row_index| (row_index, self.get_row(row_index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tables::rows::AccountRow;

    #[test]
    fn copy_into_spare_memory_of_any_length() {
        for spare_leaf_count in [0, 2, 3, 5] {
            let mut table = RawTable::with_size(3 * LEAF_BYTES);
            table.memory.get_bytes_mut(0..3 * LEAF_BYTES).fill(7);
            table.spare_memory = RowMemory::with_leaves(spare_leaf_count);
            let spare = table
                .spare_memory
                .get_bytes_mut(0..spare_leaf_count * LEAF_BYTES);
            spare.fill(9);
            let spare_address = spare.as_ptr();
            table.split_mirror();
            table.grow_table(5 * LEAF_BYTES);
            let bytes = table.memory.get_bytes(0..5 * LEAF_BYTES);
            assert_eq!(
                bytes,
                [vec![7; 3 * LEAF_BYTES], vec![0; 2 * LEAF_BYTES]].concat()
            );
            assert_eq!(
                bytes.as_ptr() == spare_address,
                (2..=3).contains(&spare_leaf_count)
            );
        }
    }

    #[test]
    fn detect_a_flipped_bit_in_the_sample_or_in_the_root_after_a_write() {
        let build_pair = || {
            let raw = RawTable::with_size(3 * SAMPLE_LEAF_COUNT * LEAF_BYTES);
            let mut table = Table::<AccountRow>::from(raw);
            let mirror = table.raw.split_mirror();
            (table, mirror)
        };
        let (intact, (mut corrupt, mirror)) = (build_pair(), build_pair());
        corrupt.raw.memory.get_bytes_mut(0..LEAF_BYTES)[25] ^= 4;
        let is_matching = [0, 1, 2, 3]
            .map(|number| corrupt.raw.fold_sample(0, number) == mirror.fold_sample(0, number));
        assert_eq!(is_matching, [false, true, true, false]);
        let compute_root = |(mut table, mut mirror): (Table<AccountRow>, RawTable),
                            write: fn(&mut Table<AccountRow>)| {
            write(&mut table);
            mirror.apply_changes(&table.raw.take_changes());
            mirror.update_tree(1).get_root()
        };
        let [expected_root, actual_root] = [intact, (corrupt, mirror)]
            .map(|pair| compute_root(pair, |table| table.get_row_mut(0).balance += 1));
        assert_ne!(actual_root, expected_root);

        // A transfer logs only the balance, so it reveals no corruption of the other fields.
        const BALANCE_OFFSET: usize = std::mem::offset_of!(AccountRow, balance);
        let mut pairs = [build_pair(), build_pair()];
        pairs[1].0.raw.memory.get_bytes_mut(0..LEAF_BYTES)[BALANCE_OFFSET + 1] ^= 4;
        let [expected_root, actual_root] = pairs.map(|pair| {
            compute_root(pair, |table| {
                table.set_field(0, BALANCE_OFFSET, table.get_row(0).balance + 1)
            })
        });
        assert_ne!(actual_root, expected_root);
    }
}
