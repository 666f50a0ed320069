//! The incremental Merkle tree of one table.

use std::ops::Range;

use heronfield_protocol::Digest;
use heronfield_protocol::merkle::{FAN_OUT, MerkleTree, TreePart, hash_leaves, hash_level};
use rayon::prelude::*;

use super::row_memory::{LEAF_BYTES, RowMemory};
use crate::parallel::map_items;

/// Fewer changed leaves than this are not worth waking a thread.
const MIN_PART_LEAF_COUNT: usize = 512;
/// The nodes that one task hashes when a whole tree is built.
const BUILD_TASK_NODE_COUNT: usize = 4096;
const WORD_BITS: usize = u64::BITS as usize;

/// A tree, and the leaves that have changed since it was updated.
#[derive(Default)]
pub(super) struct TableTree {
    tree: MerkleTree,
    /// One bit per leaf.
    changed_leaves: Vec<u64>,
    /// One bit per non-zero word of `changed_leaves`.
    changed_words: Vec<u64>,
}

impl TableTree {
    /// Hashes the first `leaf_count` leaves of `memory`. With `is_parallel`, a large table uses the rayon pool.
    pub fn build_tree(memory: &RowMemory, leaf_count: usize, is_parallel: bool) -> Self {
        let is_parallel = is_parallel && memory.is_large();
        let leaves = build_level(leaf_count, is_parallel, |indexes| {
            let mut digests = Vec::with_capacity(indexes.len());
            let bytes = memory.get_bytes(indexes.start * LEAF_BYTES..indexes.end * LEAF_BYTES);
            hash_leaves(bytes.chunks(LEAF_BYTES), &mut digests);
            digests
        });
        let build_parents = |children: &[Digest]| {
            build_level(children.len().div_ceil(FAN_OUT), is_parallel, |indexes| {
                hash_level(
                    &children[indexes.start * FAN_OUT..children.len().min(indexes.end * FAN_OUT)],
                )
            })
        };
        Self {
            tree: MerkleTree::build_levels(leaves, build_parents),
            ..Self::default()
        }
    }

    #[inline(always)]
    pub fn mark_leaf(&mut self, leaf_index: usize) {
        let word_index = leaf_index / WORD_BITS;
        if word_index >= self.changed_leaves.len() {
            self.grow_bitmaps(word_index + 1);
        }
        self.changed_leaves[word_index] |= 1 << (leaf_index % WORD_BITS);
        self.changed_words[word_index / WORD_BITS] |= 1 << (word_index % WORD_BITS);
    }

    #[cold]
    fn grow_bitmaps(&mut self, word_count: usize) {
        self.changed_leaves.resize(word_count, 0);
        self.changed_words.resize(word_count.div_ceil(WORD_BITS), 0);
    }

    /// Rehashes the changed leaves of `memory`, on the calling thread and up to `thread_count - 1`
    /// of the rayon pool.
    pub fn update_tree(
        &mut self,
        memory: &RowMemory,
        leaf_count: usize,
        thread_count: usize,
    ) -> &MerkleTree {
        let leaf_indexes = self.take_changed_leaves();
        if leaf_indexes.is_empty() {
            return &self.tree;
        }
        let part_count = (leaf_indexes.len() / MIN_PART_LEAF_COUNT).clamp(1, thread_count.max(1));
        let hash_part = |part: TreePart<'_>| part.hash_leaves(|index| memory.get_leaf(index));
        self.tree
            .update_leaves(leaf_count, &leaf_indexes, part_count, |mut parts| {
                let own_part = parts.pop().expect("a leaf has changed");
                if parts.is_empty() {
                    return hash_part(own_part);
                }
                rayon::in_place_scope(|scope| {
                    parts
                        .into_iter()
                        .for_each(|part| scope.spawn(|_| hash_part(part)));
                    hash_part(own_part);
                });
            });
        &self.tree
    }

    /// Returns the indexes of the changed leaves, ascending, and clears them.
    fn take_changed_leaves(&mut self) -> Vec<usize> {
        let mut leaf_indexes = Vec::new();
        for (summary_index, summary) in self.changed_words.iter_mut().enumerate() {
            for word_index in take_bit_indexes(summary, summary_index) {
                let word = &mut self.changed_leaves[word_index];
                take_bit_indexes(word, word_index).for_each(|index| leaf_indexes.push(index));
            }
        }
        leaf_indexes
    }
}

/// Returns `node_count` nodes, of which `hash_nodes` computes any range.
fn build_level(
    node_count: usize,
    is_parallel: bool,
    hash_nodes: impl Fn(Range<usize>) -> Vec<Digest> + Sync,
) -> Vec<Digest> {
    // The spare half is not resident. Without it, the next new row would copy the level.
    let mut level = Vec::with_capacity(2 * node_count);
    match is_parallel {
        true => level.par_extend(rayon::iter::repeat_n(Digest::default(), node_count)),
        false => level.resize(node_count, Digest::default()),
    }
    let tasks = level
        .chunks_mut(BUILD_TASK_NODE_COUNT)
        .zip((0..).step_by(BUILD_TASK_NODE_COUNT));
    map_items(is_parallel, tasks, |(nodes, start)| {
        nodes.copy_from_slice(&hash_nodes(start..start + nodes.len()))
    });
    level
}

/// Clears `word`, which is at `word_index` in a bitmap, and returns the indexes of its set bits.
#[inline]
fn take_bit_indexes(word: &mut u64, word_index: usize) -> impl Iterator<Item = usize> + use<> {
    let mut bits = std::mem::take(word);
    std::iter::from_fn(move || {
        let offset = std::num::NonZeroU64::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(word_index * WORD_BITS + offset as usize)
    })
}
