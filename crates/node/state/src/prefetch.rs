//! Starts the reads of a block when it is proposed, so that they end during the votes, or while earlier blocks of a
//! backlog execute.
//!
//! Whether an id is used decides a payment, and each hit is charged to a budget in the state. So execution cannot
//! leave a read for later, but it can start one earlier. Only the committed block's own plan selects what is used.

use std::collections::{BTreeMap, VecDeque};

use heronfield_ledger::Executor;
use heronfield_protocol::{BankId, Block, BlockContext, BlockRef, Request, Timestamp};

use crate::block_reader::{BlockReader, EarlyReads};
use crate::replies::list_request_contents;

/// The reads of all proposed blocks: 100 ms of what the budgets allow, or about 50 MB.
const MAX_READ_COUNT: usize = 8192;
/// Bounds the memory of blocks that never commit.
const MAX_BLOCK_COUNT: usize = 128;
/// Finding a block's reads repeats a fifth of its execution. So that stops after this many blocks without one.
const IDLE_BLOCK_COUNT: u32 = 16;

/// The started reads of one block.
struct BlockReads {
    block: BlockRef,
    reads: EarlyReads,
    /// The estimated price of each bank's old reads.
    prices_us: BTreeMap<BankId, u64>,
}

/// See the module documentation.
#[derive(Default)]
pub struct Prefetcher {
    /// In the order of their proposals.
    blocks: VecDeque<BlockReads>,
    proposed_at: Timestamp,
    executed_at: Timestamp,
    /// How many more blocks may execute without a read until prefetching stops.
    remaining_block_count: u32,
}

impl Prefetcher {
    /// Starts the reads that `block` would need after the state of `executor`.
    pub fn start_block(
        &mut self,
        executor: &mut Executor,
        reader: BlockReader<'_>,
        block: &Block,
        requests: &[Request],
    ) {
        let parent_timestamp =
            std::mem::replace(&mut self.proposed_at, block.timestamp).max(self.executed_at);
        if self.remaining_block_count == 0 || self.blocks.len() >= MAX_BLOCK_COUNT {
            return;
        }
        // The budgets lack the charges of the blocks in between, so they must not have those blocks' refills.
        let interval_us = block.timestamp.0.saturating_sub(parent_timestamp.0);
        let context = BlockContext {
            timestamp: Timestamp(self.executed_at.0 + interval_us),
            ..block.get_context()
        };
        let read_count: usize = self
            .blocks
            .iter()
            .map(|entry| entry.reads.count_reads())
            .sum();
        // The reads of the next committed block can exceed the quota.
        let reader = reader.for_proposal(MAX_READ_COUNT.saturating_sub(read_count));
        self.push_reads(executor, reader, (block, context), requests);
    }

    /// Starts the reads of the committed `block`, which is the next to execute, with `context`.
    pub fn start_next_block(
        &mut self,
        executor: &mut Executor,
        reader: BlockReader<'_>,
        (block, context): (&Block, BlockContext),
        requests: &[Request],
    ) {
        self.push_reads(
            executor,
            reader.for_proposal(MAX_READ_COUNT),
            (block, context),
            requests,
        );
    }

    fn push_reads(
        &mut self,
        executor: &mut Executor,
        reader: BlockReader<'_>,
        (block, context): (&Block, BlockContext),
        requests: &[Request],
    ) {
        let prices_us =
            executor.announce_reads(context, &list_request_contents(requests, None), &reader);
        self.blocks.push_back(BlockReads {
            block: block.get_ref(),
            reads: reader.into_early_reads(),
            prices_us,
        });
    }

    /// Does [one step](EarlyReads::advance_reads) of the reads of `block`. Returns its fraction of them, and the prices of all.
    pub fn advance_reads(&self, block: &Block) -> Option<(f64, &BTreeMap<BankId, u64>)> {
        let entry = self
            .blocks
            .iter()
            .find(|entry| entry.block == block.get_ref())?;
        Some((entry.reads.advance_reads()?, &entry.prices_us))
    }

    /// Returns the reads of the committed `block`, and withdraws those of the blocks that it replaces.
    pub fn take_reads(&mut self, block: &Block) -> EarlyReads {
        let mut entries = self.blocks.iter_mut();
        let entry = entries.find(|entry| entry.block == block.get_ref());
        let reads = entry.map(|entry| std::mem::take(&mut entry.reads));
        self.blocks
            .retain(|entry| entry.block.height > block.height);
        reads.unwrap_or_default()
    }

    /// Notes the execution of `block` through `reader`.
    pub fn finish_block(&mut self, block: &Block, reader: &BlockReader<'_>) {
        self.executed_at = block.timestamp;
        self.remaining_block_count = match reader.has_read_files() {
            true => IDLE_BLOCK_COUNT,
            false => self.remaining_block_count.saturating_sub(1),
        };
    }
}
