//! The newest committed blocks: an in-memory copy of the WAL's tail that feeds execution and
//! serves lagging peers.

use std::collections::VecDeque;

use hashbrown::HashMap;
use heronfield_protocol::{BlockContext, BlockRef, Digest, EpochConfig, Height, Timestamp};

use crate::FullBlock;
use crate::config::WAL_BYTES_PER_BLOCK;
use crate::validation::build_checkpoint_context;

#[derive(Debug)]
pub(crate) struct TailBlock {
    pub(crate) full: FullBlock,
    /// The block is in the WAL or on its way there.
    pub(crate) is_logged: bool,
    /// The memory of all blocks pushed before this one.
    start_offset: u64,
}

/// Committed blocks at consecutive heights that end at the tip.
#[derive(Debug)]
pub(crate) struct CommittedTail {
    tip: BlockRef,
    tip_context: BlockContext,
    blocks: VecDeque<TailBlock>,
    heights: HashMap<Digest, Height>,
    end_offset: u64,
}

impl CommittedTail {
    pub(super) fn new(tip: BlockRef, tip_timestamp: Timestamp) -> Self {
        Self {
            tip,
            tip_context: build_checkpoint_context(tip_timestamp),
            blocks: VecDeque::new(),
            heights: HashMap::new(),
            end_offset: 0,
        }
    }

    /// Starts at the start block of `epoch`. Its child may revive no request that had expired at the seal.
    pub(super) fn for_epoch(epoch: &EpochConfig) -> Self {
        let mut tail = Self::new(epoch.committee.get_start_block(), epoch.start_timestamp);
        if let Some(seal) = epoch.committee.get_opening_seal() {
            (tail.tip_context.rules, tail.tip_context.calendar_time) =
                (epoch.rules, seal.calendar_time);
        }
        tail
    }

    /// Forgets all blocks and continues after `tip`.
    pub(super) fn reset_to_tip(&mut self, tip: BlockRef, tip_timestamp: Timestamp) {
        *self = Self {
            end_offset: self.end_offset,
            ..Self::new(tip, tip_timestamp)
        };
    }

    pub(crate) fn get_tip(&self) -> BlockRef {
        self.tip
    }

    pub(crate) fn get_tip_timestamp(&self) -> Timestamp {
        self.tip_context.timestamp
    }

    pub(crate) fn get_tip_context(&self) -> BlockContext {
        self.tip_context
    }

    /// Returns the tip's calendar time, or its block time if the tip is only known from a checkpoint.
    pub(crate) fn get_calendar_time(&self) -> Timestamp {
        self.tip_context.calendar_time
    }

    /// Returns the height of the oldest block, or the height after the tip if there is none.
    pub(crate) fn get_start_height(&self) -> Height {
        Height(self.tip.height.get_next().0 - self.blocks.len() as u64)
    }

    pub(super) fn get_end_offset(&self) -> u64 {
        self.end_offset
    }

    /// Returns the offset at which the blocks above `height` start.
    pub(crate) fn get_offset_after(&self, height: Height) -> u64 {
        let index = height.get_next().count_since(self.get_start_height());
        let block = self.blocks.get(index as usize);
        block.map_or(self.end_offset, |block| block.start_offset)
    }

    /// Returns the WAL bytes of the blocks above `base_height` up to the one at `height`, which ends at `offset`.
    pub(crate) fn count_wal_bytes(
        &self,
        base_height: Height,
        height: Height,
        offset: u64,
    ) -> usize {
        let memory_bytes = offset.saturating_sub(self.get_offset_after(base_height));
        memory_bytes as usize + height.count_since(base_height) as usize * WAL_BYTES_PER_BLOCK
    }

    pub(super) fn push_block(&mut self, full: FullBlock, is_logged: bool) {
        self.tip = full.block.get_ref();
        self.tip_context = full.block.get_context();
        self.heights.insert(self.tip.digest, self.tip.height);
        let start_offset = self.end_offset;
        self.end_offset += full.get_memory_bytes() as u64;
        self.blocks.push_back(TailBlock {
            full,
            is_logged,
            start_offset,
        });
    }

    pub(crate) fn get_block(&self, height: Height) -> Option<&FullBlock> {
        Some(&self.blocks.get(self.get_index(height)?)?.full)
    }

    pub(super) fn get_mut(&mut self, height: Height) -> Option<&mut TailBlock> {
        let index = self.get_index(height)?;
        self.blocks.get_mut(index)
    }

    pub(crate) fn find_block(&self, digest: &Digest) -> Option<&FullBlock> {
        let index = self.get_index(*self.heights.get(digest)?)?;
        Some(&self.blocks.get(index)?.full)
    }

    /// Evicts blocks at or below `max_height` while the tail is larger than `byte_limit`.
    pub(super) fn evict_blocks(&mut self, max_height: Height, byte_limit: usize) {
        while let Some(oldest) = self.blocks.front()
            && oldest.full.block.height <= max_height
            && self.end_offset - oldest.start_offset > byte_limit as u64
        {
            self.heights.remove(&oldest.full.block.get_digest());
            self.blocks.pop_front();
        }
    }

    /// Panics unless the blocks end at the tip and the newest one extends its predecessor.
    pub(crate) fn check_invariants(&self) {
        assert_eq!(
            self.blocks.len(),
            self.heights.len(),
            "heights has stale digests"
        );
        let mut blocks = self.blocks.iter().map(|block| &block.full.block);
        if let Some(oldest) = blocks.clone().next() {
            assert_eq!(oldest.height, self.get_start_height(), "the tail has a gap");
        }
        if let Some(newest) = blocks.next_back() {
            assert_eq!(newest.get_ref(), self.tip, "the tail does not end at tip");
            assert!(
                blocks
                    .next_back()
                    .is_none_or(|parent| newest.is_child_of(&parent.get_ref())),
                "tip {:?} does not extend the tail",
                self.tip
            );
        }
    }

    fn get_index(&self, height: Height) -> Option<usize> {
        usize::try_from(height.0.checked_sub(self.get_start_height().0)?).ok()
    }
}
