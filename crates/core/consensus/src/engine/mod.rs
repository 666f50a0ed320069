//! The protocol's state and its entry points. Each submodule implements one part of the protocol.
//!
//! The `handle_*` functions only record what arrived. [`Consensus::advance_protocol`] then does everything
//! that has become possible, once for a whole batch of inputs.

mod checkpoints;
mod committing;
mod dropped_history;
mod fast_votes;
mod fetching;
mod heartbeats;
mod invariants;
mod lanes;
mod logging;
mod monitoring;
mod proofs;
mod proposing;
mod requests;
mod serving;
mod view_change;
mod view_start;
mod voting;

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashSet;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::peer_message::Complaint;
use heronfield_protocol::statement::Equivocation;
use heronfield_protocol::status::Phase;
use heronfield_protocol::view_start::{ReportMessage, StartBlocks, ViewStart};
use heronfield_protocol::{
    BankId, BlockRef, Certificate, Commit, Committee, Digest, EpochConfig, Evidence, FastVote,
    Height, InlineRequests, Now, PeerMessage, Prepare, ReplicaIndex, ReplicaStatus, Signed,
    SigningKey, Suspect, Timeout, Timestamp, View,
};
use heronfield_safety::{Signer, Verified, VotingRecord};

use self::dropped_history::ResetChain;
use crate::block_clock::BlockClock;
use crate::block_tree::BlockTree;
use crate::checkpoint_tracker::CheckpointTracker;
use crate::committed_tail::CommittedTail;
use crate::config::WAL_BYTES_PER_BLOCK;
use crate::fetcher::Fetcher;
use crate::flow_control::FlowControl;
use crate::lag_detector::LagDetector;
use crate::lane::{Lane, TOTAL_LANE_WEIGHT};
use crate::lane_window::LaneWindow;
use crate::leader_monitor::LeaderMonitor;
use crate::peers::Peers;
use crate::recent_requests::RecentRequests;
use crate::reported_blocks::ReportedBlocks;
use crate::request_pool::RequestPool;
use crate::session_keys::SessionKeys;
use crate::start_builder::StartBuilder;
use crate::vote_log::VoteLog;
use crate::wal_queue::WalQueue;
use crate::{ConsensusConfig, LogEntry, VerificationJob};

/// The suspects and timeouts kept per replica.
const VIEW_VOTE_CAPACITY: usize = 8;

/// The identity and settings of one replica.
#[derive(Debug)]
pub struct ConsensusSetup {
    /// The epoch whose blocks it orders.
    pub epoch: EpochConfig,
    /// This replica's index in the committee.
    pub index: ReplicaIndex,
    /// This replica's consensus key.
    pub consensus_key: SigningKey,
    /// The local limits.
    pub config: ConsensusConfig,
}

/// How far the replica takes part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Participation {
    /// It follows the committed chain, serves peers and signs only checkpoints.
    Following,
    /// It also takes the bodies of new blocks from the leader. Without them it would lag by a round trip.
    Joining,
    /// It also accepts requests, votes and proposes.
    Voting,
    /// Like `Voting`, but as leader it stops proposing and then hands over.
    Stopping,
}

/// What a peer's message means for the start-up handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandshakeEvent {
    /// The peer has answered a handshake request.
    Answered {
        /// The nonce of the request.
        nonce: u64,
        /// Whether the peer has lost its own voting record.
        is_record_lost: bool,
    },
    /// The peer holds a signature that the voting record lacks. The replica has stopped voting, and
    /// needs a new handshake.
    LossDetected,
}

/// Work for the runtime. Newly signed messages are not here: they leave only through the WAL.
#[derive(Debug, Default)]
pub struct Outbox {
    /// Messages for one peer, or for all of them (`None`).
    pub messages: Vec<(Option<ReplicaIndex>, PeerMessage)>,
    /// Refusals for banks.
    pub refusals: Vec<AddressedMessage>,
    /// Signatures to verify. Each result goes to [`Consensus::handle_verification`].
    pub verification_jobs: Vec<VerificationJob>,
}

impl Outbox {
    /// Queues `message` for `peer`.
    pub(crate) fn send_message(&mut self, peer: ReplicaIndex, message: PeerMessage) {
        self.messages.push((Some(peer), message));
    }

    /// Queues `message` for all peers.
    pub(crate) fn broadcast_message(&mut self, message: PeerMessage) {
        self.messages.push((None, message));
    }
}

/// What a replica forgets when it enters a view.
#[derive(Debug, Default)]
struct ViewState {
    /// Where the WAL records that this replica has entered the view.
    wal_offset: u64,
    /// When a block of this view was first and last proven committed.
    first_commit_at: Option<Duration>,
    last_commit_at: Option<Duration>,
    /// The reports on which the leader builds the first block, and what follows from them.
    start: Option<(Verified<ViewStart>, StartBlocks)>,
    start_builder: StartBuilder,
    /// Whether this leader has q reports, of which fewer count.
    is_awaiting_reported_blocks: bool,
    /// The proposals that await this replica's vote.
    proposals: BTreeMap<Height, Digest>,
    /// The highest proposal that has left `proposals`. Nothing signed stops a leader from sending
    /// rivals of it, each of which would be stored.
    settled_height: Height,
    /// The highest block that was logged without a certificate. Rivals up to that height, which a faulty
    /// leader can supply as ancestors of a proposal, are logged only once they are certified.
    uncertified_logged_height: Height,
    /// The highest prepare certificate of this view.
    prepared: Option<Verified<Certificate<Prepare>>>,
    evidence: Option<Verified<Evidence>>,
    /// Whether this replica suspects the leader only for a peer that has lost its record.
    is_end_requested: bool,
    /// The valid timeouts, and the highest certificate that came with them.
    timeouts: BTreeMap<ReplicaIndex, Signed<Timeout>>,
    timeout_high_certificate: Option<Verified<Certificate<Prepare>>>,
    /// The last proposal of this replica, as leader.
    last_proposal: Option<PeerMessage>,
    flow_control: FlowControl,
    /// The monitor's current complaint, and its reason.
    complaint: Option<(Complaint, &'static str)>,
}

/// One replica's part in ordering.
#[derive(Debug)]
pub struct Consensus {
    outbox: Outbox,
    index: ReplicaIndex,
    committee: Committee,
    epoch: EpochConfig,
    config: ConsensusConfig,
    max_request_lifetime: Duration,
    genesis_timestamp: Timestamp,
    participation: Participation,
    signer: Signer,
    peers: Peers,
    clock: BlockClock,
    vote_lag: LagDetector,
    execution_lag: LagDetector,
    /// The round trip to the 2f-th fastest peer.
    round_trip: Duration,
    /// The same for the round trip plus the sync time of the ready peers.
    vote_delay: Duration,
    /// Whether fast votes can gain anything.
    can_commit_fast: bool,
    pool: RequestPool,
    lane: Lane,
    recent_requests: RecentRequests,
    session_keys: SessionKeys,
    /// The banks that have an open connection to this replica.
    connected_banks: HashSet<BankId>,
    tree: BlockTree,
    tail: CommittedTail,
    checkpoints: CheckpointTracker,
    wal_queue: WalQueue,
    fetcher: Fetcher,
    reported_blocks: ReportedBlocks,
    view: ViewState,
    monitor: LeaderMonitor,

    prepares: VoteLog<Prepare>,
    commits: VoteLog<Commit>,
    fast_votes: VoteLog<FastVote>,
    /// Each replica's latest report for a view that this one leads.
    unverified_reports: BTreeMap<ReplicaIndex, Box<ReportMessage>>,
    suspects: VoteLog<Suspect>,
    timeouts: VoteLog<Timeout>,
    equivocations: BTreeMap<ReplicaIndex, Equivocation>,
    /// The last signed message of each kind, by signature domain.
    last_sent: BTreeMap<&'static str, PeerMessage>,

    /// The newest certificate of a commit is in one of these two.
    commit_certificate: Option<Verified<Certificate<Commit>>>,
    fast_certificate: Option<Verified<Certificate<FastVote>>>,
    /// The higher of the blocks of this and the stable certificate, which every heartbeat carries.
    commit_target: BlockRef,
    /// Since when the tip has stood still below the stable checkpoint.
    stalled_since: Option<Duration>,
    /// When more than f peers last reported holding the block after the tip.
    next_block_held_at: Duration,
    /// See [`Self::pause_catch_up`].
    is_catch_up_paused: bool,
    /// Since when the tip has been more than a window below the commit target.
    behind_since: Option<Duration>,
    /// The height at which certificates contradict the committed chain. It takes over f faults.
    fork_height: Option<Height>,
    /// `None` before the first view reset.
    reset_chain: Option<ResetChain>,
    committed_operation_count: u64,

    /// When each peer last reported that it was not ready, or had made no report on its connection.
    unready_times: BTreeMap<ReplicaIndex, Duration>,

    next_heartbeat_at: Duration,
    next_observation_at: Duration,
    next_resend_at: Duration,
    next_pool_scan_at: Duration,
    next_proposal_at: Option<Duration>,
}

impl Consensus {
    /// Resumes from the voting record and the merged entries of the WAL.
    pub fn new(setup: ConsensusSetup, record: VotingRecord, log: LogEntry, now: Now) -> Self {
        let ConsensusSetup {
            epoch,
            index,
            consensus_key,
            mut config,
        } = setup;
        let committee = epoch.committee.clone();
        // Half of the bound must hold a checkpoint interval of empty blocks, or ordering could stop
        // before the checkpoint that would let it continue.
        let block_count = epoch.parameters.checkpoint_block_count + 3 * config.window_block_count;
        config.run_ahead_bytes = config
            .run_ahead_bytes
            .max(2 * WAL_BYTES_PER_BLOCK * block_count as usize);
        let block_vote_capacity = 4 * config.window_block_count as usize;
        let checkpoint_interval = Duration::from_micros(epoch.parameters.checkpoint_interval_us);
        let leader = committee.get_leader(record.get_view());
        let mut consensus = Self {
            outbox: Outbox::default(),
            index,
            config,
            max_request_lifetime: epoch.parameters.get_max_request_lifetime(),
            genesis_timestamp: epoch.start_timestamp,
            participation: Participation::Following,
            signer: Signer::new(index, committee.clone(), consensus_key, record),
            peers: Peers::new(index, &committee),
            clock: BlockClock::new(index, committee.get_fault_limit(), now),
            vote_lag: LagDetector::default(),
            execution_lag: LagDetector::default(),
            round_trip: Duration::ZERO,
            pool: RequestPool::new(config.pool_bytes),
            recent_requests: RecentRequests::default(),
            connected_banks: HashSet::new(),
            session_keys: SessionKeys::default(),
            tree: BlockTree::default(),
            tail: CommittedTail::new(committee.get_start_block(), epoch.start_timestamp),
            checkpoints: CheckpointTracker::new(&committee, checkpoint_interval),
            wal_queue: WalQueue::default(),
            fetcher: Fetcher::default(),
            reported_blocks: ReportedBlocks::default(),
            view: ViewState::default(),
            monitor: LeaderMonitor::new(leader),
            lane: Lane::new(LaneWindow::with_size(
                TOTAL_LANE_WEIGHT / (3 * committee.get_fault_limit()),
            )),
            vote_delay: Duration::ZERO,
            can_commit_fast: false,
            prepares: VoteLog::new(&committee, block_vote_capacity),
            commits: VoteLog::new(&committee, block_vote_capacity),
            fast_votes: VoteLog::new(&committee, block_vote_capacity),
            unverified_reports: BTreeMap::new(),
            suspects: VoteLog::new(&committee, VIEW_VOTE_CAPACITY),
            timeouts: VoteLog::new(&committee, VIEW_VOTE_CAPACITY),
            equivocations: BTreeMap::new(),
            last_sent: BTreeMap::new(),
            commit_certificate: None,
            fast_certificate: None,
            commit_target: committee.get_start_block(),
            stalled_since: None,
            next_block_held_at: Duration::ZERO,
            is_catch_up_paused: false,
            behind_since: None,
            fork_height: None,
            reset_chain: None,
            committed_operation_count: 0,
            unready_times: BTreeMap::new(),
            next_heartbeat_at: now.monotonic,
            next_observation_at: now.monotonic,
            next_resend_at: now.monotonic,
            next_pool_scan_at: now.monotonic,
            next_proposal_at: None,
            committee,
            epoch,
        };
        consensus.restore_from_log(log, now);
        consensus
    }

    /// Returns the replica set.
    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    /// Returns the voting record.
    pub fn get_record(&self) -> &VotingRecord {
        self.signer.get_record()
    }

    /// Asks `peer` what this replica may have forgotten. The answer names `nonce`.
    pub fn request_handshake(&mut self, peer: ReplicaIndex, nonce: u64) {
        let request = PeerMessage::HandshakeRequest(nonce);
        self.outbox.send_message(peer, request);
    }

    /// Asks the peers to end the current view, which is at or below this replica's fence.
    pub fn request_view_change(&mut self) {
        let request = PeerMessage::ViewChangeRequest(self.get_view());
        self.outbox.broadcast_message(request);
    }

    /// See [`Signer::complete_handshake`].
    pub fn complete_handshake(&mut self, fence: View) {
        self.signer.complete_handshake(fence);
    }

    /// Applies [`Signer::detect_loss`] to `message`, and mutes `sender` if it shows a forgery.
    fn detect_loss(&mut self, sender: ReplicaIndex, message: &PeerMessage, now: Now) -> bool {
        if !matches!(
            message,
            PeerMessage::HandshakeResponse(_) | PeerMessage::Heartbeat(_) | PeerMessage::NewView(_)
        ) {
            return false;
        }
        let mut statements = message.list_statements().into_iter();
        let Some(statement) = statements.find(|statement| self.signer.is_unrecorded(statement))
        else {
            return false;
        };
        let is_loss = self.signer.detect_loss(&statement);
        if is_loss {
            self.last_sent.clear();
            self.set_participation(Participation::Following, now);
        } else {
            self.mute_peer(sender, now);
        }
        is_loss
    }

    /// Changes how far the replica takes part, and tells the peers.
    pub fn set_participation(&mut self, participation: Participation, now: Now) {
        let was_participating = self.is_participating();
        let previous = std::mem::replace(&mut self.participation, participation);
        // A replica that starts to vote keeps the bodies that the leader has sent ahead.
        if previous != participation && !self.is_participating() {
            self.pool.clear_requests();
        }
        if was_participating != self.is_participating() {
            (self.vote_lag, self.execution_lag) = Default::default();
            self.lane.clear_announcements();
            self.next_heartbeat_at = now.monotonic;
        }
    }

    /// Records a message from the authenticated `sender`, unless that is muted or no peer.
    #[must_use]
    pub fn handle_message(
        &mut self,
        sender: ReplicaIndex,
        message: PeerMessage,
        now: Now,
    ) -> Option<HandshakeEvent> {
        let is_peer = sender != self.index && self.committee.get_key(sender).is_some();
        if !is_peer || !self.peers[sender].record_message(now.monotonic) {
            return None;
        }
        let event = match &message {
            _ if self.detect_loss(sender, &message, now) => Some(HandshakeEvent::LossDetected),
            PeerMessage::HandshakeResponse(response) => Some(HandshakeEvent::Answered {
                nonce: response.nonce,
                is_record_lost: response.is_record_lost,
            }),
            _ => None,
        };
        self.dispatch_message(sender, message, now);
        event
    }

    fn dispatch_message(&mut self, sender: ReplicaIndex, message: PeerMessage, now: Now) {
        let statement = message.get_statement();
        if statement.is_some_and(|statement| statement.get_signer() != sender) {
            return self.mute_peer(sender, now);
        }
        match message {
            PeerMessage::Proposal(proposal) => self.handle_proposal(sender, *proposal, now),
            PeerMessage::Prepare(vote) => self.handle_prepare(vote, now),
            PeerMessage::Commit(vote) => self.handle_commit(vote, now),
            PeerMessage::FastVote(vote) => self.handle_fast_vote(vote, now),
            PeerMessage::Report(message) => self.handle_report(sender, message),
            PeerMessage::GetReportedBlock(digest) => self.serve_reported_block(sender, digest, now),
            PeerMessage::ReportedBlock { block, requests } => {
                self.handle_reported_block(sender, block, requests, now)
            }
            PeerMessage::Suspect(suspect) => drop(self.suspects.insert_vote(suspect)),
            PeerMessage::Timeout(timeout) => self.handle_timeout(*timeout, now),
            PeerMessage::Checkpoint(vote) => self.handle_checkpoint_vote(vote, now),
            PeerMessage::NewView(proof) => self.handle_view_proof(sender, *proof, now),
            PeerMessage::Heartbeat(heartbeat) => self.handle_heartbeat(sender, *heartbeat, now),
            PeerMessage::HeartbeatEcho(sent_at_us) => self.handle_echo(sender, sent_at_us, now),
            PeerMessage::Requests(requests)
            | PeerMessage::InlineRequests(InlineRequests { requests, .. }) => {
                self.handle_peer_requests(sender, requests, now)
            }
            PeerMessage::Announcement {
                committed_until,
                number,
                digests,
            } => self.handle_announcement(sender, committed_until, number, &digests, now),
            PeerMessage::Acknowledgement {
                number,
                missing_indexes,
            } => self.handle_acknowledgement(sender, number, &missing_indexes, now),
            PeerMessage::Inventory {
                received_height,
                short_ids,
            } => self.handle_inventory(sender, received_height, &short_ids, now),
            PeerMessage::GetBlocks { digest, min_height } => {
                self.serve_blocks(sender, digest, min_height, now);
            }
            PeerMessage::Blocks { digest, blocks } => {
                self.handle_blocks(sender, digest, blocks, now)
            }
            PeerMessage::GetBodies {
                block_digest,
                indexes,
            } => self.serve_bodies(sender, block_digest, &indexes, now),
            PeerMessage::Bodies {
                block_digest,
                requests,
            } => self.handle_bodies(sender, block_digest, requests, now),
            PeerMessage::HandshakeRequest(nonce) => self.serve_handshake(sender, nonce, now),
            PeerMessage::HandshakeResponse(response) => {
                self.handle_handshake_response(sender, *response, now);
            }
            PeerMessage::ViewChangeRequest(view) => {
                self.handle_view_change_request(sender, view, now);
            }
        }
    }

    /// Takes the work that has been produced so far.
    pub fn take_outbox(&mut self) -> Outbox {
        std::mem::take(&mut self.outbox)
    }

    /// Does everything that the inputs so far and the time allow.
    pub fn advance_protocol(&mut self, now: Now) {
        self.clock
            .observe_clocks(self.tail.get_tip_timestamp(), now);
        self.monitor.advance_clock(now.monotonic);
        self.certify_fast_votes(now);
        self.certify_commit(now);
        self.certify_checkpoints(now);
        self.commit_decided_blocks(now);
        self.observe_leader(now);
        self.run_view_change(now);
        self.vote_on_proposals(now);
        self.certify_prepares(now);
        self.build_view_start(now);
        self.propose_blocks(now);
        self.cast_fast_votes(now);
        self.checkpoints.sign_checkpoint(&mut self.signer);
        self.scan_pool(now);
        self.outbox.refusals.append(&mut self.pool.expiry_refusals);
        self.run_fetches(now);
        self.send_periodic_messages(now);
    }

    /// Returns the time at which [`Self::advance_protocol`] must run even without an input.
    pub fn get_deadline(&self) -> Duration {
        [self.next_proposal_at, self.fetcher.get_deadline()]
            .into_iter()
            .flatten()
            .fold(
                self.next_heartbeat_at
                    .min(self.next_pool_scan_at)
                    .min(self.next_observation_at),
                Duration::min,
            )
    }

    /// Returns the fields of the status that ordering knows.
    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        let last_prepare = self.get_record().get_last_prepare();
        let fork_alarm = self.fork_height.map(|height| {
            let text =
                format!("certificates conflict at height {height}: over f replicas are faulty");
            ("fork".to_owned(), text)
        });
        ReplicaStatus {
            index: self.index,
            view: self.get_view(),
            is_leader: self.is_leader(),
            height: self.tail.get_tip().height,
            voted_height: last_prepare.map(|vote| vote.0.height).unwrap_or_default(),
            committed_operation_count: self.committed_operation_count,
            pool_bytes: self.pool.get_memory_bytes() as u64,
            clock_offset_us: self.clock.get_offset_us(now),
            peers: self.peers.list_statuses(now.monotonic),
            alarms: fork_alarm
                .into_iter()
                .chain(self.checkpoints.find_alarm(&self.tail))
                .chain(self.clock.list_alarms(self.tail.get_tip_timestamp(), now))
                .collect(),
            equivocations: self.equivocations.values().copied().collect(),
            ..ReplicaStatus::default()
        }
    }

    /// Returns why the other replicas cannot rely on this one although it takes part.
    pub fn find_impairment(&self, now: Now) -> Option<Phase> {
        let conditions = [
            (self.clock.is_skewed(now), Phase::ClockSkewed),
            (self.is_catching_up(now), Phase::CatchingUp),
            (self.vote_lag.is_lagging(), Phase::NotVoting),
            (self.execution_lag.is_lagging(), Phase::NotExecuting),
        ];
        conditions
            .into_iter()
            .find_map(|(is_present, phase)| is_present.then_some(phase))
    }

    /// Returns the current view.
    pub fn get_view(&self) -> View {
        self.get_record().get_view()
    }

    /// Returns whether this replica leads the current view.
    pub fn is_leader(&self) -> bool {
        self.get_leader() == self.index
    }

    fn get_leader(&self) -> ReplicaIndex {
        self.committee.get_leader(self.get_view())
    }

    fn is_participating(&self) -> bool {
        matches!(
            self.participation,
            Participation::Voting | Participation::Stopping
        )
    }

    /// Returns whether this replica takes the requests that `sender` sends.
    fn accepts_requests_from(&self, sender: ReplicaIndex) -> bool {
        self.is_participating()
            || self.participation == Participation::Joining && sender == self.get_leader()
    }
}
