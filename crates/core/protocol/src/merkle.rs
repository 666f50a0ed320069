//! Merkle trees with a fan-out of 4, used for the tables and for the history.
//!
//! - A leaf is the keyed BLAKE3 hash of its bytes, padded with zeros to a multiple of 64. Leaf
//!   content must therefore be self-delimiting or of a fixed size.
//! - A node is the keyed BLAKE3 hash of its four children, under another key. A missing child is
//!   32 zero bytes, so a complete subtree has the same digest in every larger tree.
//! - The root is the node of the lowest level that has only one; an empty tree's is zero. Whoever
//!   certifies a root must also certify the leaf count.

mod hashing;
mod tree;

use borsh::{BorshDeserialize, BorshSerialize};
pub use hashing::{hash_leaf, hash_leaves, hash_level, hash_node, hash_records};
use serde::{Deserialize, Serialize};
pub use tree::{MerkleTree, TreePart};

use crate::Digest;

/// The number of children of a node.
pub const FAN_OUT: usize = 4;

/// Returns the number of levels above the leaves in a tree with `leaf_count` leaves.
pub fn compute_height(leaf_count: u64) -> usize {
    match leaf_count {
        0 | 1 => 0,
        _ => (leaf_count - 1).ilog(FAN_OUT as u64) as usize + 1,
    }
}

/// Returns the root above `nodes`, which are a whole level of a tree.
pub fn compute_root(nodes: &[Digest]) -> Digest {
    compute_subtree_root(nodes, compute_height(nodes.len() as u64))
}

/// Returns the ancestor of `nodes[0]` that is `height` levels above it, or zero without nodes.
pub fn compute_subtree_root(nodes: &[Digest], height: usize) -> Digest {
    let mut level = std::borrow::Cow::Borrowed(nodes);
    for _ in 0..height {
        level = hash_level(&level).into();
    }
    level.first().copied().unwrap_or_default()
}

/// The siblings on the way from a node up to one of its ancestors.
///
/// A path may start at any level, and consecutive paths concatenate.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct MerklePath {
    /// Per level, from the bottom: the other children of the parent, in order.
    pub siblings: Vec<[Digest; FAN_OUT - 1]>,
}

impl MerklePath {
    /// Appends the siblings of `level[index]`. `level` must start at a multiple of the fan-out.
    pub fn push_siblings(&mut self, level: &[Digest], index: usize) {
        let (first_index, own_offset) = (index - index % FAN_OUT, index % FAN_OUT);
        self.siblings.push(std::array::from_fn(|offset| {
            let sibling_index = first_index + offset + usize::from(offset >= own_offset);
            level.get(sibling_index).copied().unwrap_or_default()
        }));
    }

    /// Returns the ancestor that the path reaches from `node`, which has `index` in its level.
    pub fn compute_ancestor(&self, mut node: Digest, mut index: u64) -> Digest {
        for siblings in &self.siblings {
            let offset = (index % FAN_OUT as u64) as usize;
            node = hash_node(&[&siblings[..offset], &[node], &siblings[offset..]].concat());
            index /= FAN_OUT as u64;
        }
        node
    }

    /// Returns whether `node` has `index` in a level of `node_count` nodes under `root`.
    pub fn verify_inclusion(
        &self,
        node: Digest,
        index: u64,
        node_count: u64,
        root: Digest,
    ) -> bool {
        index < node_count
            && self.siblings.len() == compute_height(node_count)
            && self.compute_ancestor(node, index) == root
    }
}
