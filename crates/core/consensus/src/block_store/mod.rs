//! The blocks in memory: the committed tail up to the tip, and the tree of blocks above it.
//!
//! Agreement adds proposals and raises the commit target. Block sync adds fetched blocks and moves
//! the tip towards that target. Dissemination only reads.

mod block_tree;
mod committed_tail;

use hashbrown::HashMap;
use heronfield_protocol::{
    Block, BlockContext, BlockRef, Checkpoint, Digest, EpochConfig, Height, ReplicaMask, Request,
    View,
};

use self::block_tree::Node;
pub(crate) use self::block_tree::{BlockKey, BlockTree, get_key, get_parent_key};
pub(crate) use self::committed_tail::CommittedTail;
use crate::wal_queue::WalQueue;
use crate::{ConsensusConfig, FullBlock};

/// Returns the approximate size of the header of `block` in a message.
pub(crate) fn count_header_bytes(block: &Block) -> usize {
    128 + block.request_digests.len() * size_of::<Digest>()
}

/// The authenticated requests that this replica holds outside of blocks.
pub(crate) trait BodySource {
    /// Returns the request with `digest`, and records that a block of `view` names it.
    fn claim_request(&mut self, digest: &Digest, view: View) -> Option<Request>;
}

/// The peers that have logged the chain which a view extends, until that view commits a block.
#[derive(Clone, Copy, Debug)]
pub(crate) enum StartHolders {
    /// The view has committed a block, or this replica cannot vote in it yet.
    Unknown,
    /// The leader, which has proposed a child of that chain.
    Leader,
    /// The signers of the high certificate.
    Signers(ReplicaMask),
}

/// The committed tip, or a block whose whole uncommitted chain is validated and logged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ChainPosition {
    pub(crate) block: BlockRef,
    pub(crate) context: BlockContext,
    /// The memory of all blocks up to this one, on the scale of the committed tail.
    pub(crate) offset: u64,
}

/// A limit of `max_bytes` on the WAL bytes of the blocks above `base_height`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WalLimit {
    pub(crate) base_height: Height,
    pub(crate) max_bytes: usize,
}

/// The memory limits of the committed tail, and the lag from which a replica is behind.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BlockStoreConfig {
    window_block_count: u64,
    /// The size of the tail above which executed blocks are evicted.
    executed_bytes: usize,
    /// The same for unexecuted blocks, while the replica is ready and while it is not.
    unexecuted_bytes: usize,
    catch_up_bytes: usize,
}

impl BlockStoreConfig {
    pub(crate) fn new(config: &ConsensusConfig) -> Self {
        let unexecuted_bytes = 3 * config.tail_bytes;
        Self {
            window_block_count: config.window_block_count,
            executed_bytes: config.tail_bytes,
            unexecuted_bytes,
            catch_up_bytes: config.catch_up_bytes.max(unexecuted_bytes),
        }
    }
}

/// Keeps the floor of the tree at the tip of the tail.
#[derive(Debug)]
pub(crate) struct BlockStore {
    config: BlockStoreConfig,
    tree: BlockTree,
    tail: CommittedTail,
    /// The highest block that a certificate proves committed. It is never below the tip.
    commit_target: BlockRef,
    /// The memory of all blocks that were ever restored, accepted or committed.
    total_bytes: u64,
}

impl BlockStore {
    pub(crate) fn new(epoch: &EpochConfig, config: BlockStoreConfig) -> Self {
        let start_block = epoch.committee.get_start_block();
        Self {
            config,
            tree: BlockTree::new(start_block.height),
            tail: CommittedTail::for_epoch(epoch),
            commit_target: start_block,
            total_bytes: 0,
        }
    }

    /// Adds the `blocks` of the WAL. Those up to the `stable` checkpoint, which must be the tip, enter
    /// the tail: the stored state may be older than that checkpoint, and then needs them.
    pub(crate) fn restore_blocks(
        &mut self,
        mut blocks: HashMap<Digest, FullBlock>,
        stable: Option<Checkpoint>,
    ) {
        self.total_bytes += blocks
            .values()
            .map(FullBlock::get_memory_bytes)
            .sum::<usize>() as u64;
        let last = stable.and_then(|stable| blocks.remove(&stable.block.digest));
        let chain = std::iter::successors(last, |child| blocks.remove(&child.block.parent_digest));
        for full in Vec::from_iter(chain).into_iter().rev() {
            self.tail.push_block(full, true);
        }
        for full in blocks.into_values() {
            self.tree.insert_full_block(full, true);
        }
    }

    pub(crate) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub(crate) fn get_tree(&self) -> &BlockTree {
        &self.tree
    }

    pub(crate) fn get_tree_mut(&mut self) -> &mut BlockTree {
        &mut self.tree
    }

    pub(crate) fn get_node(&self, key: &BlockKey) -> Option<&Node> {
        self.tree.get_node(key)
    }

    pub(crate) fn get_node_mut(&mut self, key: &BlockKey) -> Option<&mut Node> {
        self.tree.get_mut(key)
    }

    pub(crate) fn get_tail(&self) -> &CommittedTail {
        &self.tail
    }

    /// Returns the last block of the committed tail.
    pub(crate) fn get_tip(&self) -> BlockRef {
        self.tail.get_tip()
    }

    pub(crate) fn get_commit_target(&self) -> BlockRef {
        self.commit_target
    }

    /// Makes `block` the commit target if it is higher, and returns whether it is.
    pub(crate) fn raise_commit_target(&mut self, block: BlockRef) -> bool {
        let is_higher = block.height > self.commit_target.height;
        if is_higher {
            self.commit_target = block;
            self.tree.mark_decided(get_key(&block));
        }
        is_higher
    }

    /// Returns whether the tip is more than `window_block_count` below the commit target.
    pub(crate) fn is_behind(&self) -> bool {
        self.is_behind_by(1)
    }

    /// Like [`Self::is_behind`], for `window_count` times that distance.
    pub(crate) fn is_behind_by(&self, window_count: u64) -> bool {
        let missing_count = self.commit_target.height.count_since(self.get_tip().height);
        missing_count > window_count * self.config.window_block_count
    }

    /// Moves the tip to its committed child `full`.
    pub(crate) fn commit_block(&mut self, full: FullBlock, is_logged: bool) {
        if !is_logged {
            self.total_bytes += full.get_memory_bytes() as u64;
        }
        self.tree.raise_floor(full.block.height);
        self.tail.push_block(full, is_logged);
    }

    /// Moves the tip to the stable `checkpoint` if that is higher, and returns whether it is.
    pub(crate) fn skip_to_checkpoint(&mut self, checkpoint: &Checkpoint) -> bool {
        let is_higher = checkpoint.block.height > self.get_tip().height;
        if is_higher {
            self.tail
                .reset_to_tip(checkpoint.block, checkpoint.timestamp);
            self.tree.raise_floor(checkpoint.block.height);
        }
        is_higher
    }

    /// Drops all blocks, and moves the tip and the commit target back to the start of `epoch`.
    pub(crate) fn discard_chain(&mut self, epoch: &EpochConfig) {
        self.commit_target = epoch.committee.get_start_block();
        self.tail
            .reset_to_tip(self.commit_target, epoch.start_timestamp);
        self.tree = BlockTree::new(self.commit_target.height);
    }

    /// Returns the committed block at `height`, and logs it unless a vote already has. Returns `None`
    /// if the block is not in the tail or the WAL has a backlog.
    pub(crate) fn take_for_execution(
        &mut self,
        height: Height,
        wal_queue: &mut WalQueue,
    ) -> Option<FullBlock> {
        let block = self.tail.get_mut(height)?;
        let full = block.full.clone();
        if !block.is_logged {
            if wal_queue.is_congested() {
                return None;
            }
            block.is_logged = true;
            wal_queue.push_block(full.clone());
        }
        Some(full)
    }

    /// Evicts blocks up to `max_height`, which are executed, while the tail exceeds `executed_bytes`.
    pub(crate) fn evict_executed_blocks(&mut self, max_height: Height) {
        self.tail
            .evict_blocks(max_height, self.config.executed_bytes);
    }

    /// Evicts blocks up to `max_height` while the tail exceeds `unexecuted_bytes`, or `catch_up_bytes`
    /// unless the replica `is_ready`.
    pub(crate) fn evict_unexecuted_blocks(&mut self, max_height: Height, is_ready: bool) {
        let byte_limit = match is_ready {
            true => self.config.unexecuted_bytes,
            false => self.config.catch_up_bytes,
        };
        self.tail.evict_blocks(max_height, byte_limit);
    }

    /// Marks a complete block as accepted, and adds it to the next append unless it is logged.
    pub(crate) fn mark_accepted(
        &mut self,
        key: &BlockKey,
        parent_offset: u64,
        wal_queue: &mut WalQueue,
    ) {
        let Some(node) = self.tree.get_mut(key) else {
            return;
        };
        let Some(full) = node.get_full_block().cloned() else {
            return;
        };
        node.accepted_offset = Some(parent_offset + full.get_memory_bytes() as u64);
        if !std::mem::replace(&mut node.is_logged, true) {
            self.total_bytes += full.get_memory_bytes() as u64;
            wal_queue.push_block(full);
        }
    }

    pub(crate) fn find_accepted_position(&self, key: &BlockKey) -> Option<ChainPosition> {
        if *key == get_key(&self.tail.get_tip()) {
            return Some(self.get_tip_position());
        }
        let node = self.tree.get_node(key)?;
        Some(ChainPosition {
            block: node.block.get_ref(),
            context: node.block.get_context(),
            offset: node.accepted_offset?,
        })
    }

    pub(crate) fn get_tip_position(&self) -> ChainPosition {
        ChainPosition {
            block: self.tail.get_tip(),
            context: self.tail.get_tip_context(),
            offset: self.tail.get_end_offset(),
        }
    }

    pub(crate) fn find_header(&self, digest: Digest) -> Option<&Block> {
        match self.tree.find_key(digest) {
            Some(key) => Some(&self.tree.get_node(&key)?.block),
            None => Some(&self.tail.find_block(&digest)?.block),
        }
    }

    pub(crate) fn check_invariants(&self) {
        self.tail.check_invariants();
        self.tree.check_invariants(self.get_tip().height);
    }
}
