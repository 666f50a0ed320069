//! The boundary between the ordering stage and the state stages of one replica.
//!
//! Each direction is FIFO. The state starts unloaded. Every [`StateEvent::Loaded`] opens a new
//! *generation*, and [`StateEvent::Unavailable`] closes it. Commands that were in flight meanwhile
//! name the old generation, and the state ignores them.

use std::time::Duration;

use std::sync::Arc;

use heronfield_protocol::status::RecoveryProgress;
use heronfield_protocol::{
    Block, BlockRef, Checkpoint, Committee, EpochProof, Height, ReplicaIndex, Request,
    StableCertificate,
};

/// A committed block with its requests.
#[derive(Clone, Debug)]
pub struct CommittedBlock {
    /// The block.
    pub block: Block,
    /// Its requests, in order.
    pub requests: Vec<Request>,
    /// This replica, which replies where a request's route names it; `None` while it is not ready.
    pub replier: Option<ReplicaIndex>,
}

/// From ordering to state.
#[derive(Clone, Debug)]
pub enum StateCommand {
    /// Execute the next block. Heights are consecutive within a generation.
    Execute {
        /// The generation of the last [`StateEvent::Loaded`].
        generation: u64,
        /// The block.
        block: CommittedBlock,
    },
    /// A hint that a proposed or committed block is likely to be executed soon, so that its reads can start. It changes no state.
    Prefetch {
        /// The block.
        block: Block,
        /// Its requests, in order.
        requests: Arc<[Request]>,
    },
    /// A verified certificate, newer than any sent before in this process. It may be ahead of local
    /// execution, may skip numbers, and is also sent while the state is not loaded.
    Stable(StableCertificate),
    /// A certified block of the current view reset. No state that it proves dropped may be fetched.
    Reset(BlockRef),
    /// Ordering has stored the proofs of this committee, and orders its epoch from now on. The state reports
    /// [`StateEvent::Loaded`] once it is at the start block or beyond, after a state transfer if it lacks the seal.
    EnterEpoch(Committee),
    /// The state is not on the committed chain, and gets no more blocks. If all of it came from peers, it is replaced
    /// by state transfer. Any other stays, because it may be the only record of what a view reset has dropped.
    Refetch {
        /// The generation of the last [`StateEvent::Loaded`].
        generation: u64,
    },
    /// An observer needs the blocks after this checkpoint. It gets one [`StateEvent::Fetched`], unless a later command
    /// replaces this one.
    FetchBlocks(Checkpoint),
    /// The next block is no longer available, or too many wait for execution: reach the newest stable certificate by state
    /// transfer, then report [`StateEvent::Loaded`]. No more blocks of this generation follow.
    Synchronize {
        /// The generation of the last [`StateEvent::Loaded`].
        generation: u64,
    },
}

/// The committed blocks after one checkpoint, up to a later one.
#[derive(Clone, Debug)]
pub struct CertifiedBlocks {
    /// The blocks, in order. Each is an ancestor of the certified one, or that block itself.
    pub blocks: Vec<CommittedBlock>,
    /// The verified certificate of the later checkpoint.
    pub certificate: StableCertificate,
    /// The monotonic time at which a voter was asked that showed no newer certificate.
    pub discovered_at: Duration,
}

/// Why an observer cannot continue from a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchFailure {
    /// The voters no longer have the next blocks, or too many wait for execution.
    Unavailable,
    /// A certified chain lacks the block, because a view reset has dropped it.
    Forked,
}

/// From state to ordering.
#[derive(Clone, Debug)]
pub enum StateEvent {
    /// The state is verified and durable at `checkpoint`, and expects the next height.
    Loaded {
        /// Higher than every earlier generation in this process, unless only the epoch has changed.
        generation: u64,
        /// The checkpoint that the state is at.
        checkpoint: Checkpoint,
        /// Its verified certificate. `None` only for the opening state, verified against the
        /// genesis file; ordering then signs checkpoint 0. At the start block of a later epoch it is that of the epoch's proof.
        certificate: Option<StableCertificate>,
    },
    /// Execution has finished every block up to this height. Ordering bounds the bytes in flight by
    /// it, so it must stall when any state stage has a backlog.
    Executed {
        /// The generation of the block.
        generation: u64,
        /// The height of the block.
        height: Height,
    },
    /// The state at this checkpoint is computed and synced. Sent in order; numbers are skipped only
    /// while later checkpoints are already waiting.
    CheckpointReady(Checkpoint),
    /// The local state at this checkpoint equals its stable certificate.
    Matched(Checkpoint),
    /// The matched certificate is on disk too: a restart needs no block at or below its height.
    Durable(Checkpoint),
    /// The stored state is sealed, and this proves it.
    Sealed(Box<EpochProof>),
    /// Answers [`StateCommand::FetchBlocks`].
    Fetched {
        /// The block of the command's checkpoint.
        parent: BlockRef,
        /// At least one run of blocks, in order.
        result: Result<Vec<CertifiedBlocks>, FetchFailure>,
    },
    /// A voter has proven this committee to an observer. It follows that of the state.
    NextCommittee(Committee),
    /// The state has diverged or is damaged. It sends no more replies, repairs itself, and then
    /// reports [`Self::Loaded`].
    Unavailable,
    /// Progress of loading or state transfer.
    Progress(RecoveryProgress),
    /// A condition that needs an operator's attention. It replaces the last one of its `kind`;
    /// a `text` of `None` clears it.
    Alarm {
        /// A stable snake-case name.
        kind: &'static str,
        /// A description with the values involved.
        text: Option<String>,
    },
}
