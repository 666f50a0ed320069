//! A Merkle tree with every level in memory.

use super::hashing::{hash_parents, hash_selected_leaves};
use super::{FAN_OUT, MerklePath, hash_level};
use crate::Digest;

/// The top levels, which no [`TreePart`] owns. Parts end at one of up to 256 nodes below them.
const SHARED_LEVEL_COUNT: usize = 4;

/// A tree whose leaves can change and grow. An update rehashes only the changed leaves' ancestors.
///
/// The "leaves" may be the nodes of any one level of a larger tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerkleTree {
    /// From the leaves up. Only the last level has fewer than two nodes.
    levels: Vec<Vec<Digest>>,
}

impl Default for MerkleTree {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

impl MerkleTree {
    /// Builds the tree above `leaves`.
    pub fn new(leaves: Vec<Digest>) -> Self {
        Self::build_levels(leaves, hash_level)
    }

    /// Like [`Self::new`]. `build_parents` must return what [`hash_level`] does.
    pub fn build_levels(
        leaves: Vec<Digest>,
        build_parents: impl Fn(&[Digest]) -> Vec<Digest>,
    ) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(build_parents(level));
        }
        Self { levels }
    }

    /// Returns the root, which is zero without leaves.
    pub fn get_root(&self) -> Digest {
        let top_level = self.get_level(self.get_height());
        top_level.first().copied().unwrap_or_default()
    }

    /// Returns the number of levels above the leaves.
    pub fn get_height(&self) -> usize {
        self.levels.len() - 1
    }

    /// Returns the nodes `height` levels above the leaves; none above the root.
    pub fn get_level(&self, height: usize) -> &[Digest] {
        self.levels.get(height).map_or(&[], Vec::as_slice)
    }

    /// Returns the path from the node at `height` and `index` to the root.
    pub fn build_path(&self, height: usize, mut index: usize) -> MerklePath {
        let mut path = MerklePath::default();
        for level in self.levels[..self.get_height()].iter().skip(height) {
            path.push_siblings(level, index);
            index /= FAN_OUT;
        }
        path
    }

    /// Sets the leaves at the given indexes, which must be ascending.
    ///
    /// # Panics
    ///
    /// If an index exceeds the leaf count at that point: the tree grows without gaps.
    pub fn set_leaves(&mut self, leaves: impl IntoIterator<Item = (usize, Digest)>) {
        let leaves = leaves.into_iter();
        let mut changed_indexes = Vec::with_capacity(leaves.size_hint().0);
        for (index, digest) in leaves {
            if index == self.levels[0].len() {
                self.levels[0].push(digest);
            } else {
                self.levels[0][index] = digest;
            }
            changed_indexes.push(index);
        }
        self.rehash_ancestors(0, changed_indexes);
    }

    /// Grows the tree to `leaf_count` leaves and rehashes those at the ascending `leaf_indexes`,
    /// which must include the new ones. The work is split into at most `part_count` independent parts.
    ///
    /// `update_parts` must call [`TreePart::hash_leaves`] on every part, on any threads.
    pub fn update_leaves(
        &mut self,
        leaf_count: usize,
        leaf_indexes: &[usize],
        part_count: usize,
        update_parts: impl FnOnce(Vec<TreePart<'_>>),
    ) {
        // The levels above the leaves grow in `rehash_ancestors`, after the parts.
        let part_height = match leaf_count > self.levels[0].len() {
            true => 0,
            false => self.get_height().saturating_sub(SHARED_LEVEL_COUNT),
        };
        self.levels[0].resize(leaf_count, Digest::default());
        let subtree_size = FAN_OUT.pow(part_height as u32);
        let part_length = leaf_indexes.len().div_ceil(part_count);
        let mut levels: Vec<_> = self.levels[..=part_height]
            .iter_mut()
            .map(Vec::as_mut_slice)
            .collect();
        let (mut parts, mut remaining_indexes, mut first_index) = (Vec::new(), leaf_indexes, 0);
        while !remaining_indexes.is_empty() {
            let last_index = remaining_indexes[part_length.min(remaining_indexes.len()) - 1];
            let end_index = (last_index + 1).next_multiple_of(subtree_size);
            let length = remaining_indexes.partition_point(|&index| index < end_index);
            let part_levels = levels.iter_mut().zip(0..).map(|(level, height)| {
                let count = level
                    .len()
                    .min((end_index - first_index) / FAN_OUT.pow(height));
                level.split_off_mut(..count).expect("count is in range")
            });
            parts.push(TreePart {
                leaf_indexes: remaining_indexes
                    .split_off(..length)
                    .expect("length is in range"),
                first_index,
                levels: part_levels.collect(),
            });
            first_index = end_index;
        }
        update_parts(parts);
        let mut changed_indexes = leaf_indexes.to_vec();
        replace_by_ancestors(&mut changed_indexes, part_height);
        self.rehash_ancestors(part_height, changed_indexes);
    }

    /// Recomputes everything above the nodes at `height` with the ascending `changed_indexes`.
    fn rehash_ancestors(&mut self, mut height: usize, mut changed_indexes: Vec<usize>) {
        while self.levels[height].len() > 1 {
            if height == self.get_height() {
                self.levels.push(Vec::new());
            }
            let (lower_levels, upper_levels) = self.levels.split_at_mut(height + 1);
            let (children, parents) = (&lower_levels[height], &mut upper_levels[0]);
            parents.resize(children.len().div_ceil(FAN_OUT), Digest::default());
            rehash_parents(children, &mut changed_indexes, parents);
            height += 1;
        }
    }
}

/// Adjacent subtrees of a [`MerkleTree`], with their share of the changed leaves.
pub struct TreePart<'a> {
    /// The indexes of the changed leaves in the whole tree, ascending.
    leaf_indexes: &'a [usize],
    first_index: usize,
    levels: Vec<&'a mut [Digest]>,
}

impl TreePart<'_> {
    /// Rehashes the changed leaves and their ancestors. `get_leaf` takes an index in the whole tree.
    pub fn hash_leaves<'a, const LENGTH: usize>(
        mut self,
        get_leaf: impl Fn(usize) -> &'a [u8; LENGTH],
    ) {
        let indexes = self.leaf_indexes.iter();
        let mut changed_indexes: Vec<_> = indexes.map(|index| index - self.first_index).collect();
        let get_own_leaf = |index| get_leaf(self.first_index + index);
        hash_selected_leaves(&changed_indexes, get_own_leaf, self.levels[0]);
        for height in 1..self.levels.len() {
            let (lower_levels, upper_levels) = self.levels.split_at_mut(height);
            rehash_parents(
                lower_levels[height - 1],
                &mut changed_indexes,
                upper_levels[0],
            );
        }
    }
}

/// Recomputes the parents of the children at `changed_indexes`, which become those parents' indexes.
fn rehash_parents(children: &[Digest], changed_indexes: &mut Vec<usize>, parents: &mut [Digest]) {
    replace_by_ancestors(changed_indexes, 1);
    hash_parents(children, changed_indexes, parents);
}

/// Replaces ascending `indexes` by those of their distinct ancestors `height` levels above.
fn replace_by_ancestors(indexes: &mut Vec<usize>, height: usize) {
    // `Vec::dedup` would branch on each comparison, and mispredict often.
    let (mut count, mut previous) = (0, usize::MAX);
    for position in 0..indexes.len() {
        let ancestor = indexes[position] >> (FAN_OUT.ilog2() as usize * height);
        indexes[count] = ancestor;
        count += usize::from(ancestor != previous);
        previous = ancestor;
    }
    indexes.truncate(count);
}
