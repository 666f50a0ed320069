//! Hands committed blocks to the state stages, and tracks how far those have got.

use std::collections::VecDeque;

use heronfield_consensus::{Consensus, FullBlock};
use heronfield_pipeline::{CommittedBlock, StateCommand};
use heronfield_protocol::{BlockRef, Checkpoint, Height, ReplicaIndex};

/// Logs that the state at `height` is off the committed chain, and returns the text of the alarm `fork`.
pub(crate) fn report_fork(height: Height) -> String {
    let text = format!(
        "the state at height {height} is not on the committed chain; \
         if a view reset dropped it, restart with an empty data directory"
    );
    tracing::error!("{text}");
    text
}

/// While committed blocks wait, the reads of this many overlap the execution of those before them.
const PREFETCH_BLOCK_COUNT: u64 = 16;

/// The position of execution in one generation of the state.
#[derive(Debug)]
pub(crate) struct ExecutionFeed {
    generation: u64,
    next_height: Height,
    /// The highest block for which a [`StateCommand::Prefetch`] was built.
    prefetched_height: Height,
    /// The block before `next_height`, as the state knows it.
    parent: BlockRef,
    /// Whether the committed block at `next_height` has another parent, or a view reset has dropped `parent`.
    is_forked: bool,
    executed_height: Height,
    /// The newest stable checkpoint that this generation has matched.
    matched: Option<Checkpoint>,
    /// Whether a block was sent while the replica was ready.
    may_skip_roots: bool,
    /// The size of each block that is sent but not executed.
    in_flight: VecDeque<usize>,
    in_flight_bytes: usize,
}

impl ExecutionFeed {
    pub(crate) fn new(generation: u64, checkpoint: Checkpoint, is_certified: bool) -> Self {
        Self {
            generation,
            next_height: checkpoint.block.height.get_next(),
            prefetched_height: checkpoint.block.height,
            parent: checkpoint.block,
            is_forked: false,
            executed_height: checkpoint.block.height,
            matched: is_certified.then_some(checkpoint),
            may_skip_roots: false,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
        }
    }

    pub(crate) fn get_generation(&self) -> u64 {
        self.generation
    }

    pub(crate) fn get_next_height(&self) -> Height {
        self.next_height
    }

    /// Returns whether the state is off the committed chain, as is one that a view reset has dropped.
    pub(crate) fn is_forked(&self) -> bool {
        self.is_forked
    }

    pub(crate) fn get_executed_height(&self) -> Height {
        self.executed_height
    }

    pub(crate) fn get_matched(&self) -> Option<Checkpoint> {
        self.matched
    }

    /// Returns whether the state stages may have skipped the root of a checkpoint, which they can
    /// then never match.
    pub(crate) fn may_skip_roots(&self) -> bool {
        self.may_skip_roots
    }

    /// Panics unless `in_flight` holds exactly the blocks that are sent but not executed.
    pub(crate) fn check_invariants(&self) {
        assert_eq!(
            self.in_flight_bytes,
            self.in_flight.iter().sum::<usize>(),
            "in_flight_bytes"
        );
        assert_eq!(
            self.executed_height.0 + self.in_flight.len() as u64 + 1,
            self.next_height.0,
            "next_height does not follow the blocks in flight"
        );
    }

    pub(crate) fn record_match(&mut self, checkpoint: Checkpoint) {
        if self
            .matched
            .is_none_or(|matched| checkpoint.number > matched.number)
        {
            self.matched = Some(checkpoint);
        }
    }

    pub(crate) fn record_execution(&mut self, generation: u64, height: Height) {
        while generation == self.generation
            && self.executed_height < height
            && let Some(byte_count) = self.in_flight.pop_front()
        {
            self.in_flight_bytes -= byte_count;
            self.executed_height = self.executed_height.get_next();
        }
    }

    /// Returns the hint for a proposed or committed block, unless execution already has the block or a hint for it.
    pub(crate) fn build_prefetch(&mut self, full: &FullBlock) -> Option<StateCommand> {
        let height = full.block.height;
        let is_due = self.prefetched_height < height && self.next_height <= height;
        if is_due {
            self.prefetched_height = height;
        }
        (is_due && !full.requests.is_empty()).then(|| StateCommand::Prefetch {
            block: full.block.clone(),
            requests: full.requests.clone(),
        })
    }

    /// Returns the hint for a committed block that waits behind the next one.
    fn prefetch_backlog(&mut self, consensus: &Consensus) -> Option<StateCommand> {
        let start = self.prefetched_height.max(self.next_height).0 + 1;
        (start..=self.next_height.0 + PREFETCH_BLOCK_COUNT)
            .map_while(|height| consensus.get_committed_block(Height(height)))
            .find_map(|full| self.build_prefetch(full))
    }

    /// Returns the command for the next block, if it is committed and fewer than `byte_limit` bytes
    /// are in flight. The hints for the blocks after it come first.
    pub(crate) fn take_command(
        &mut self,
        consensus: &mut Consensus,
        byte_limit: usize,
        replier: Option<ReplicaIndex>,
    ) -> Option<StateCommand> {
        self.is_forked |= consensus.is_dropped(&self.parent);
        if self.is_forked || self.in_flight_bytes >= byte_limit {
            return None;
        }
        if let Some(hint) = self.prefetch_backlog(consensus) {
            return Some(hint);
        }
        let full = consensus.take_for_execution(self.next_height)?;
        if full.block.parent_digest != self.parent.digest {
            self.is_forked = true;
            return None;
        }
        self.parent = full.block.get_ref();
        let byte_count = full.get_memory_bytes();
        self.in_flight.push_back(byte_count);
        self.in_flight_bytes += byte_count;
        self.next_height = self.next_height.get_next();
        self.may_skip_roots |= replier.is_some();
        Some(StateCommand::Execute {
            generation: self.generation,
            block: CommittedBlock {
                block: full.block,
                requests: full.requests.to_vec(),
                replier,
            },
        })
    }
}
