//! What holds for a [`BlockTree`] between any two calls.

use heronfield_protocol::Height;

use super::{BlockTree, get_key};

impl BlockTree {
    /// Panics unless the indexes agree with the nodes and the tree starts above `tip_height`.
    pub(crate) fn check_invariants(&self, tip_height: Height) {
        assert_eq!(
            self.floor, tip_height,
            "floor differs from the committed tip"
        );
        assert_eq!(
            self.nodes.len(),
            self.heights.len(),
            "heights has stale digests"
        );
        for (key, node) in &self.nodes {
            assert!(key.0 > self.floor, "node {key:?} is not above floor");
            assert_eq!(*key, get_key(&node.block.get_ref()));
            assert!(
                node.accepted_offset.is_none() || node.is_logged,
                "node {key:?} is accepted but not logged"
            );
            assert!(
                !node.is_logged || node.get_full_block().is_some(),
                "node {key:?} is logged without its requests"
            );
        }
        let mut unlinked_count = 0;
        for (&height, &digest) in &self.decided {
            let key = (height, digest);
            assert!(
                height > self.floor,
                "decided block {key:?} is not above floor"
            );
            if !self.nodes.contains_key(&key) {
                assert!(self.unlinked.contains(&key), "no fetch would find {key:?}");
                unlinked_count += 1;
            }
        }
        assert_eq!(
            self.unlinked.len(),
            unlinked_count,
            "unlinked has stale keys"
        );
    }
}
