//! The union of the blocks in all reports.

use std::collections::{HashMap, HashSet};

use heronfield_consensus::validation::{
    build_checkpoint_context, check_calendar_order, validate_block,
};
use heronfield_consensus::{FullBlock, MAX_CLOCK_SKEW};
use heronfield_protocol::{
    Block, BlockContext, BlockRef, Checkpoint, ClusterId, Digest, EpochConfig, Timestamp,
    VerifiedRequest, View,
};

use super::Report;

/// The complete, well-formed blocks that descend from the checkpoint without a gap.
pub(crate) struct ReportedTree<'a> {
    cluster_id: ClusterId,
    checkpoint: Checkpoint,
    checkpoint_context: BlockContext,
    blocks: HashMap<Digest, &'a FullBlock>,
}

impl<'a> ReportedTree<'a> {
    pub fn build_tree(epoch: &EpochConfig, checkpoint: Checkpoint, reports: &'a [Report]) -> Self {
        let mut blocks = reports.iter().flat_map(|report| &report.blocks);
        let checkpoint_context = blocks
            .find(|full| full.block.get_ref() == checkpoint.block)
            .map_or(build_checkpoint_context(checkpoint.timestamp), |full| {
                full.block.get_context()
            });
        let mut tree = Self {
            cluster_id: epoch.committee.get_cluster_id(),
            checkpoint,
            checkpoint_context,
            blocks: HashMap::new(),
        };
        // No digest covers a signature, so a faulty replica's copy must not replace a valid one.
        let mut signed_digests = HashSet::new();
        for full in sort_by_height(reports.iter().flat_map(|report| &report.blocks)) {
            if let Some((parent, timestamp)) = tree.get_parent(&full.block)
                && !signed_digests.contains(&full.block.get_digest())
                && full.has_matching_requests()
                && validate_block(full, &parent, timestamp, epoch).is_ok()
            {
                tree.blocks.insert(full.block.get_digest(), full);
                signed_digests.extend(
                    tree.has_valid_signatures(full)
                        .then(|| full.block.get_digest()),
                );
            }
        }
        tree
    }

    pub fn has_block(&self, block: &BlockRef) -> bool {
        self.blocks.contains_key(&block.digest)
    }

    fn has_valid_signatures(&self, full: &FullBlock) -> bool {
        let (_, invalid) = VerifiedRequest::verify_batch(full.requests.to_vec(), self.cluster_id);
        invalid.is_empty()
    }

    fn get_parent(&self, block: &Block) -> Option<(BlockRef, Timestamp)> {
        if block.parent_digest == self.checkpoint.block.digest {
            return Some((self.checkpoint.block, self.checkpoint.timestamp));
        }
        let parent = &self.blocks.get(&block.parent_digest)?.block;
        Some((parent.get_ref(), parent.timestamp))
    }

    /// Returns the context of the block with `digest`, which is in the tree or is the checkpoint's.
    pub fn get_context(&self, digest: &Digest) -> BlockContext {
        let full = self.blocks.get(digest);
        full.map_or(self.checkpoint_context, |full| full.block.get_context())
    }

    /// Returns `root` and its descendants through blocks that a
    /// replica in `last_view` could have voted for. No certificate covers them.
    pub fn list_valid_descendants(
        &self,
        root: BlockRef,
        last_view: View,
        clock: Timestamp,
    ) -> Vec<BlockRef> {
        // Block time that was ahead at `root` has since advanced no faster than the clock.
        let root_context = self.get_context(&root.digest);
        let elapsed = clock.duration_since(root_context.calendar_time);
        let max_timestamp = clock.max(root_context.timestamp.saturating_add(elapsed));
        let max_calendar_time = clock.max(root_context.calendar_time);
        let is_valid = |full @ FullBlock { block, .. }: &FullBlock| {
            let parent = self.get_context(&block.parent_digest);
            block.view <= last_view
                && block.rules >= parent.rules
                && block.timestamp.duration_since(max_timestamp) <= MAX_CLOCK_SKEW
                && block.calendar_time.duration_since(max_calendar_time) <= MAX_CLOCK_SKEW
                && parent
                    .timestamp
                    .min(clock)
                    .duration_since(block.calendar_time)
                    <= MAX_CLOCK_SKEW
                && check_calendar_order(block, &parent, clock).is_ok()
                && self.has_valid_signatures(full)
        };
        let mut descendants = HashMap::from([(root.digest, root)]);
        for full in sort_by_height(self.blocks.values().copied()) {
            if descendants.contains_key(&full.block.parent_digest) && is_valid(full) {
                descendants.insert(full.block.get_digest(), full.block.get_ref());
            }
        }
        descendants.into_values().collect()
    }

    /// Returns the blocks after the checkpoint up to `last_block`.
    pub fn list_chain(&self, last_block: &BlockRef) -> Vec<FullBlock> {
        let chain = std::iter::successors(self.blocks.get(&last_block.digest), |full| {
            self.blocks.get(&full.block.parent_digest)
        });
        let mut chain = Vec::from_iter(chain.map(|&full| full.clone()));
        chain.reverse();
        chain
    }
}

fn sort_by_height<'a>(blocks: impl Iterator<Item = &'a FullBlock>) -> Vec<&'a FullBlock> {
    let mut blocks = Vec::from_iter(blocks);
    blocks.sort_by_key(|full| full.block.height);
    blocks
}
