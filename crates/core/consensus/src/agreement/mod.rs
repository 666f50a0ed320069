//! Votes, certificates and view changes: which blocks are committed.
//!
//! [`Agreement`] owns the signer and every vote. It neither selects requests, fetches missing blocks
//! nor times the leader. It reports what those components must know as [`Event`]s.

mod checkpoint_tracker;
mod checkpoints;
mod committing;
mod dropped_history;
mod fast_votes;
mod invariants;
mod proofs;
mod proposing;
mod recovery;
mod reported_blocks;
mod run_ahead;
mod shared_certificates;
mod slow_path;
mod start_builder;
mod view_change;
mod view_start;
mod vote_log;
mod voting;

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::statement::Equivocation;
use heronfield_protocol::view_start::{ReportMessage, StartBlocks, ViewStart};
use heronfield_protocol::{
    Certificate, Commit, Committee, Digest, EpochConfig, Evidence, FastVote, Height, Now,
    Parameters, PeerMessage, Prepare, ReplicaIndex, Signed, Suspect, Timeout, View,
};
use heronfield_safety::{Signer, Verified, VotingRecord};

use self::checkpoint_tracker::CheckpointTracker;
use self::dropped_history::ResetChain;
use self::reported_blocks::ReportedBlocks;
use self::slow_path::SlowPath;
use self::start_builder::StartBuilder;
use self::vote_log::VoteLog;
use crate::block_clock::BlockClock;
use crate::block_store::{BlockKey, BlockStore, BodySource, StartHolders};
use crate::config::WAL_BYTES_PER_BLOCK;
use crate::peers::Peers;
use crate::role::Role;
use crate::view_change_budget::ViewChangeBudget;
use crate::wal_queue::WalQueue;
use crate::{ConsensusConfig, Outbox, Participation};

/// The suspects and timeouts kept per replica.
const VIEW_VOTE_CAPACITY: usize = 8;
/// The most memory of the blocks above a replica's high certificate that have its fast vote. The next
/// leader must fetch that much from each reporter, and may have to verify the signatures in it.
const MAX_FAST_CHAIN_BYTES: usize = 1 << 20;

/// The limits on uncommitted blocks and on blocks above the stable checkpoint.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AgreementConfig {
    window_block_count: u64,
    /// At least [`ConsensusConfig::run_ahead_bytes`].
    run_ahead_bytes: usize,
    /// The memory of uncommitted blocks above which a leader proposes only empty blocks.
    max_uncommitted_bytes: usize,
}

impl AgreementConfig {
    pub(crate) fn new(config: &ConsensusConfig, parameters: &Parameters) -> Self {
        // Half of `run_ahead_bytes` must hold a checkpoint interval of empty blocks, or an idle cluster's
        // checkpoint votes would count as late.
        let block_count = parameters.checkpoint_block_count + 3 * config.window_block_count;
        let min_run_ahead_bytes = 2 * WAL_BYTES_PER_BLOCK * block_count as usize;
        Self {
            window_block_count: config.window_block_count,
            run_ahead_bytes: config.run_ahead_bytes.max(min_run_ahead_bytes),
            max_uncommitted_bytes: config.in_flight_bytes / 2,
        }
    }
}

/// What [`Agreement`] borrows for one call.
pub(crate) struct Context<'a> {
    pub(crate) store: &'a mut BlockStore,
    pub(crate) bodies: &'a mut dyn BodySource,
    pub(crate) wal_queue: &'a mut WalQueue,
    pub(crate) clock: &'a BlockClock,
    pub(crate) peers: &'a Peers,
    pub(crate) outbox: &'a mut Outbox,
    pub(crate) now: Now,
}

/// A change that other components depend on. The caller applies events in order, before its next call.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// The replica has entered the view of `leader`. The previous one `has_failed` unless its leader, or a
    /// replica that has lost its record, has asked for its end.
    ViewEntered {
        leader: ReplicaIndex,
        has_failed: bool,
    },
    /// The commit target has risen to `height`. `is_current_view` is false for a block of an earlier view.
    CommitProven {
        height: Height,
        is_current_view: bool,
    },
    /// The block store is empty again, because a view reset may have dropped its blocks.
    ChainDiscarded,
    /// A vote or a proposal waits for the header at `key`.
    HeaderMissing {
        key: BlockKey,
        holders: StartHolders,
    },
    /// A vote or a proposal waits for requests of the block at `key`.
    BodiesMissing {
        key: BlockKey,
        holders: StartHolders,
    },
    /// The peer has sent an invalid signature or proof, or two conflicting votes.
    InvalidMessage(ReplicaIndex),
}

/// What a replica forgets when it enters a view.
#[derive(Debug, Default)]
struct ViewState {
    /// Where the WAL records that this replica has entered the view. `None` if its durable timeout implies that.
    wal_offset: Option<u64>,
    /// When a block of this view was first and last proven committed.
    first_commit_at: Option<Duration>,
    last_commit_at: Option<Duration>,
    /// The reports on which the leader builds the first block, and what follows from them.
    start: Option<(Verified<ViewStart>, StartBlocks)>,
    start_builder: StartBuilder,
    /// The proposals that await this replica's vote.
    proposals: BTreeMap<Height, Digest>,
    /// The highest proposal that has left `proposals`. Nothing signed stops a leader from sending
    /// conflicting ones, each of which would be stored.
    processed_height: Height,
    /// The highest block that was logged without a certificate. Conflicting blocks up to that height, which a faulty
    /// leader can supply as ancestors of a proposal, are logged only once they are certified.
    uncertified_logged_height: Height,
    /// The highest prepare certificate of this view.
    prepared: Option<Verified<Certificate<Prepare>>>,
    slow_path: SlowPath,
    evidence: Option<Verified<Evidence>>,
    /// Whether this replica wants the view to end.
    is_suspecting: bool,
    /// Whether this replica suspects the leader only for a peer that has lost its record.
    is_end_requested: bool,
    /// The valid timeouts, and the highest certificate that came with them.
    timeouts: BTreeMap<ReplicaIndex, Signed<Timeout>>,
    timeout_high_certificate: Option<Verified<Certificate<Prepare>>>,
    /// The last proposal of this replica, as leader.
    last_proposal: Option<PeerMessage>,
    /// Whether this leader has found that followers must refuse its proposals for their times.
    has_unacceptable_proposal: bool,
}

/// One replica's votes, and those that it has received.
#[derive(Debug)]
pub(crate) struct Agreement {
    index: ReplicaIndex,
    epoch: EpochConfig,
    config: AgreementConfig,
    participation: Participation,
    signer: Signer,
    view: ViewState,
    events: Vec<Event>,

    prepares: VoteLog<Prepare>,
    commits: VoteLog<Commit>,
    fast_votes: VoteLog<FastVote>,
    suspects: VoteLog<Suspect>,
    timeouts: VoteLog<Timeout>,
    checkpoints: CheckpointTracker,
    equivocations: BTreeMap<ReplicaIndex, Equivocation>,
    /// The newest certificate of a commit is in one of these two.
    commit_certificate: Option<Verified<Certificate<Commit>>>,
    fast_certificate: Option<Verified<Certificate<FastVote>>>,
    /// Whether 3f replicas can vote, and their fast votes would arrive before the commit votes.
    can_commit_fast: bool,

    /// Each replica's latest report for a view that this one leads.
    unverified_reports: BTreeMap<ReplicaIndex, Box<ReportMessage>>,
    reported_blocks: ReportedBlocks,
    /// Limits each peer's `ViewChangeRequest`s.
    view_change_budgets: BTreeMap<ReplicaIndex, ViewChangeBudget>,
    /// `None` before the first view reset.
    reset_chain: Option<ResetChain>,

    /// This replica's newest suspect, from its sync until it is sent.
    held_suspect: Option<Signed<Suspect>>,
    /// The last signed message of each kind, by signature domain.
    last_sent: BTreeMap<&'static str, PeerMessage>,
    /// The earliest time at which `last_sent` is broadcast again.
    next_resend_at: Duration,
}

impl Agreement {
    pub(crate) fn new(
        index: ReplicaIndex,
        epoch: EpochConfig,
        config: AgreementConfig,
        signer: Signer,
    ) -> Self {
        let committee = &epoch.committee;
        let block_vote_capacity = 4 * config.window_block_count as usize;
        let checkpoint_interval = Duration::from_micros(epoch.parameters.checkpoint_interval_us);
        Self {
            index,
            config,
            participation: Participation::Following,
            signer,
            view: ViewState::default(),
            events: Vec::new(),
            prepares: VoteLog::new(committee, block_vote_capacity),
            commits: VoteLog::new(committee, block_vote_capacity),
            fast_votes: VoteLog::new(committee, block_vote_capacity),
            suspects: VoteLog::new(committee, VIEW_VOTE_CAPACITY),
            timeouts: VoteLog::new(committee, VIEW_VOTE_CAPACITY),
            checkpoints: CheckpointTracker::new(committee, checkpoint_interval),
            equivocations: BTreeMap::new(),
            commit_certificate: None,
            fast_certificate: None,
            can_commit_fast: false,
            unverified_reports: BTreeMap::new(),
            reported_blocks: ReportedBlocks::default(),
            view_change_budgets: BTreeMap::new(),
            reset_chain: None,
            held_suspect: None,
            last_sent: BTreeMap::new(),
            next_resend_at: Duration::ZERO,
            epoch,
        }
    }

    pub(crate) fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    pub(crate) fn get_role(&self) -> Role {
        Role {
            index: self.index,
            view: self.get_view(),
            leader: self.get_leader(),
            participation: self.participation,
        }
    }

    pub(crate) fn set_participation(&mut self, participation: Participation) {
        self.participation = participation;
    }

    /// Returns the replica set.
    pub(crate) fn get_committee(&self) -> &Committee {
        &self.epoch.committee
    }

    /// Returns the voting record.
    pub(crate) fn get_record(&self) -> &VotingRecord {
        self.signer.get_record()
    }

    /// Returns the first pair of conflicting signatures of each replica that has sent one.
    pub(crate) fn list_equivocations(&self) -> Vec<Equivocation> {
        self.equivocations.values().copied().collect()
    }

    /// Returns the current view.
    fn get_view(&self) -> View {
        self.get_record().get_view()
    }

    /// Returns whether this replica leads the current view.
    fn is_leader(&self) -> bool {
        self.get_leader() == self.index
    }

    fn get_leader(&self) -> ReplicaIndex {
        self.epoch.committee.get_leader(self.get_view())
    }

    fn is_participating(&self) -> bool {
        self.participation.is_voting()
    }
}
