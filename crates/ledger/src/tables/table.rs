//! One table: an array of rows that only grows, under an incremental Merkle tree.

use std::marker::PhantomData;

use heronfield_protocol::Digest;
use heronfield_protocol::merkle::{MerkleTree, TreePart, hash_leaves};

use heronfield_protocol::prefetch::{PREFETCH_DISTANCE, prefetch_line};

use super::pages::{LEAF_BYTES, Pages};
use super::rows::Row;

/// Fewer changed words of the bitmap than this are not worth waking a thread.
const MIN_PART_WORD_COUNT: usize = 256;

/// The leaves in one sample of a checksum, 128 kB.
const SAMPLE_LEAF_COUNT: usize = 512;

/// The part of a table that does not depend on the row type. Unused rows of the last leaf are zero.
#[derive(Default)]
pub(crate) struct RawTable {
    pub pages: Pages,
    /// The total size of the rows.
    pub byte_count: usize,
    /// Absent until the first root is computed, so the executor's copy pays nothing for it.
    tracker: Option<ChangeTracker>,
    /// Covers the contents that each row had just before each write.
    write_checksum: u64,
}

struct ChangeTracker {
    tree: MerkleTree,
    /// One bit per leaf that changed since `tree` was updated.
    changed_bits: Vec<u64>,
    /// The indexes of the non-zero words of `changed_bits`.
    changed_words: Vec<usize>,
}

impl ChangeTracker {
    #[inline]
    fn mark_leaf(&mut self, leaf_index: usize) {
        let word_index = leaf_index / 64;
        if word_index >= self.changed_bits.len() {
            self.grow_bitmap(word_index + 1);
        }
        if self.changed_bits[word_index] == 0 {
            self.changed_words.push(word_index);
        }
        self.changed_bits[word_index] |= 1 << (leaf_index % 64);
    }

    #[cold]
    fn grow_bitmap(&mut self, word_count: usize) {
        self.changed_bits.resize(word_count, 0);
    }

    /// Returns the indexes of the changed leaves, ascending, and clears them.
    fn take_changed_leaves(&mut self) -> Vec<usize> {
        self.changed_words.sort_unstable();
        let mut leaf_indexes = Vec::with_capacity(2 * self.changed_words.len());
        for word_index in self.changed_words.drain(..) {
            let mut word = std::mem::take(&mut self.changed_bits[word_index]);
            while word != 0 {
                leaf_indexes.push(word_index * 64 + word.trailing_zeros() as usize);
                word &= word - 1;
            }
        }
        leaf_indexes
    }
}

impl RawTable {
    /// Creates a table of `byte_count` zeros.
    pub fn with_size(byte_count: usize) -> Self {
        let mut table = Self {
            byte_count,
            ..Self::default()
        };
        table.pages.reserve_leaves(table.get_leaf_count());
        table
    }

    fn get_leaf_count(&self) -> usize {
        self.byte_count.div_ceil(LEAF_BYTES)
    }

    /// Returns a copy-on-write copy without the tree.
    pub fn fork_table(&mut self) -> Self {
        Self {
            pages: self.pages.share_pages(),
            byte_count: self.byte_count,
            tracker: None,
            write_checksum: self.write_checksum,
        }
    }

    /// Returns a checksum of every row written so far and of sample `sample_number` of the leaves.
    pub fn compute_checksum(&self, sample_number: u64) -> u64 {
        let leaf_count = self.get_leaf_count();
        let sample_count = leaf_count.div_ceil(SAMPLE_LEAF_COUNT).max(1);
        let start = (sample_number % sample_count as u64) as usize * SAMPLE_LEAF_COUNT;
        let leaves = (start..leaf_count.min(start + SAMPLE_LEAF_COUNT))
            .map(|index| self.pages.get_leaf(index));
        leaves.fold(self.write_checksum, |checksum, leaf| {
            fold_checksum(checksum, leaf)
        })
    }

    /// Rehashes the changed leaves on up to `thread_count` threads of the rayon pool.
    ///
    /// It leaves small changes, and a table that has grown, to [`Self::update_tree`].
    pub fn update_tree_in_parallel(&mut self, thread_count: usize) {
        let (pages, leaf_count) = (&self.pages, self.get_leaf_count());
        let Some(tracker) = &mut self.tracker else {
            return;
        };
        let part_count = thread_count.min(tracker.changed_words.len() / MIN_PART_WORD_COUNT);
        if part_count < 2 || tracker.tree.get_level(0).len() != leaf_count {
            return;
        }
        let leaf_indexes = tracker.take_changed_leaves();
        (tracker.tree).set_leaves_in_parts(&leaf_indexes, part_count, |parts| {
            rayon::in_place_scope(|scope| {
                let mut parts = parts.into_iter();
                let own_part = parts.next();
                parts.for_each(|part| scope.spawn(|_| update_part(pages, part)));
                own_part
                    .into_iter()
                    .for_each(|part| update_part(pages, part));
            });
        });
    }

    /// Brings the tree up to date. The first call hashes every leaf, later ones the changed leaves.
    pub fn update_tree(&mut self) -> &MerkleTree {
        let (pages, leaf_count) = (&self.pages, self.get_leaf_count());
        let tracker = self.tracker.get_or_insert_with(|| ChangeTracker {
            tree: MerkleTree::new(hash_page_leaves(pages, 0..leaf_count)),
            changed_bits: Vec::new(),
            changed_words: Vec::new(),
        });
        let leaf_indexes = tracker.take_changed_leaves();
        if !leaf_indexes.is_empty() {
            let digests = hash_page_leaves(pages, leaf_indexes.iter().copied());
            tracker
                .tree
                .set_leaves(leaf_indexes.into_iter().zip(digests));
        }
        &tracker.tree
    }
}

/// Mixes `bytes`, a multiple of 8, into `checksum`. It detects memory faults, not chosen inputs.
#[inline(always)]
pub(super) fn fold_checksum(checksum: u64, bytes: &[u8]) -> u64 {
    let words = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
    let sum = words.fold(checksum, u64::wrapping_add);
    sum.wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29)
}

fn update_part(pages: &Pages, part: TreePart<'_>) {
    let digests = hash_page_leaves(pages, part.leaf_indexes.iter().copied());
    part.set_leaves(&digests);
}

fn hash_page_leaves(
    pages: &Pages,
    leaf_indexes: impl ExactSizeIterator<Item = usize> + Clone,
) -> Vec<Digest> {
    let mut digests = Vec::with_capacity(leaf_indexes.len());
    let mut upcoming_indexes = leaf_indexes.clone().skip(2 * PREFETCH_DISTANCE);
    let leaves = leaf_indexes.map(|index| {
        if let Some(upcoming_index) = upcoming_indexes.next() {
            pages
                .get_leaf(upcoming_index)
                .as_chunks::<64>()
                .0
                .iter()
                .for_each(prefetch_line);
        }
        &pages.get_leaf(index)[..]
    });
    hash_leaves(leaves, &mut digests);
    digests
}

/// A table of rows of type `R`. Row indexes must be below the row count.
pub(crate) struct Table<R> {
    pub raw: RawTable,
    row_type: PhantomData<R>,
}

impl<R> From<RawTable> for Table<R> {
    fn from(raw: RawTable) -> Self {
        const { assert!(LEAF_BYTES.is_multiple_of(size_of::<R>())) };
        Self {
            raw,
            row_type: PhantomData,
        }
    }
}

impl<R: Row> Table<R> {
    /// Returns the leaf index of a row and its offset in that leaf.
    #[inline(always)]
    fn locate_row(row_index: u32) -> (usize, usize) {
        let offset = row_index as usize * size_of::<R>();
        (offset / LEAF_BYTES, offset % LEAF_BYTES)
    }

    pub fn get_row_count(&self) -> u32 {
        (self.raw.byte_count / size_of::<R>()) as u32
    }

    #[inline(always)]
    pub fn get_row(&self, row_index: u32) -> &R {
        let (leaf_index, offset) = Self::locate_row(row_index);
        let bytes = &self.raw.pages.get_leaf(leaf_index)[offset..][..size_of::<R>()];
        R::ref_from_bytes(bytes).expect("rows are aligned")
    }

    #[inline(always)]
    pub fn get_row_mut(&mut self, row_index: u32) -> &mut R {
        let (leaf_index, offset) = Self::locate_row(row_index);
        if let Some(tracker) = &mut self.raw.tracker {
            tracker.mark_leaf(leaf_index);
        }
        let bytes = &mut self.raw.pages.get_leaf_mut(leaf_index)[offset..][..size_of::<R>()];
        self.raw.write_checksum = fold_checksum(self.raw.write_checksum, bytes);
        R::mut_from_bytes(bytes).unwrap_or_else(|_| unreachable!("rows are aligned"))
    }

    /// Appends `row` and returns its index.
    pub fn push_row(&mut self, row: R) -> u32 {
        let row_index = self.get_row_count();
        self.raw.byte_count += size_of::<R>();
        self.raw.pages.reserve_leaves(self.raw.get_leaf_count());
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
    fn detect_a_flipped_bit_at_the_next_write_or_sample() {
        let mut intact =
            Table::<AccountRow>::from(RawTable::with_size(3 * SAMPLE_LEAF_COUNT * LEAF_BYTES));
        let mut corrupt = Table::<AccountRow>::from(intact.raw.fork_table());
        corrupt.raw.pages.get_leaf_mut(0)[9] ^= 4;
        let list_matches = |intact: &Table<_>, corrupt: &Table<_>| {
            [0, 1, 2, 3].map(|number| {
                intact.raw.compute_checksum(number) == corrupt.raw.compute_checksum(number)
            })
        };
        assert_eq!(list_matches(&intact, &corrupt), [false, true, true, false]);
        for table in [&mut intact, &mut corrupt] {
            table.get_row_mut(0).balance += 1;
        }
        assert_eq!(list_matches(&intact, &corrupt), [false; 4]);
    }
}
