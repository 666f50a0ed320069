//! A Merkle tree with every level in memory.

use super::hashing::hash_parents;
use super::{FAN_OUT, MerklePath, hash_level};
use crate::Digest;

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
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(hash_level(level));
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
        let mut height = 0;
        while self.levels[height].len() > 1 {
            if height == self.get_height() {
                self.levels.push(Vec::new());
            }
            changed_indexes
                .iter_mut()
                .for_each(|index| *index /= FAN_OUT);
            changed_indexes.dedup();
            let (lower_levels, upper_levels) = self.levels.split_at_mut(height + 1);
            let (children, parents) = (&lower_levels[height], &mut upper_levels[0]);
            parents.resize(children.len().div_ceil(FAN_OUT), Digest::default());
            hash_parents(children, changed_indexes.iter().copied(), parents);
            height += 1;
        }
    }
}
