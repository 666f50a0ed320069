//! Connects the components. It routes inputs and events, runs the timers, and holds no protocol state.
//!
//! The `handle_*` functions only record what arrived. [`Consensus::advance_protocol`] then does everything
//! that has become possible, once for a whole batch of inputs.

mod advancing;
mod components;
mod heartbeats;
mod inputs;
mod lag_detector;
mod storage;
mod timers;

use heronfield_protocol::status::Phase;
use heronfield_protocol::{
    Committee, EpochConfig, Now, PeerMessage, ReplicaIndex, ReplicaStatus, SigningKey, View,
};
use heronfield_safety::{FirstUseClaim, Signer, VotingRecord};

pub use self::inputs::HandshakeEvent;
use self::lag_detector::LagDetector;
use self::timers::{Timer, TimerTable};
use crate::agreement::{Agreement, AgreementConfig};
use crate::block_clock::BlockClock;
use crate::block_store::{BlockStore, BlockStoreConfig};
use crate::block_sync::BlockSync;
use crate::dissemination::{Dissemination, DisseminationConfig};
use crate::leader_monitor::LeaderMonitor;
use crate::peers::Peers;
use crate::verification::VerificationQueue;
use crate::wal_queue::WalQueue;
use crate::{ConsensusConfig, LogEntry, Outbox, Participation};

/// The identity and settings of one replica.
#[derive(Clone, Debug)]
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

/// One replica's part in ordering the blocks of one epoch.
#[derive(Debug)]
pub struct Consensus {
    agreement: Agreement,
    dissemination: Dissemination,
    block_sync: BlockSync,
    monitor: LeaderMonitor,

    // Each component borrows some of these for the duration of a call.
    store: BlockStore,
    wal_queue: WalQueue,
    peers: Peers,
    clock: BlockClock,
    verification: VerificationQueue,
    outbox: Outbox,

    timers: TimerTable,
    vote_lag: LagDetector,
    execution_lag: LagDetector,
    committed_operation_count: u64,
}

impl Consensus {
    /// Resumes from the voting record and the merged entries of the WAL.
    pub fn new(setup: ConsensusSetup, record: VotingRecord, log: LogEntry, now: Now) -> Self {
        let ConsensusSetup {
            epoch,
            index,
            consensus_key,
            config,
        } = setup;
        let (committee, parameters) = (&epoch.committee, &epoch.parameters);
        let signer = Signer::new(index, committee.clone(), consensus_key, record);
        let agreement_config = AgreementConfig::new(&config, parameters);
        let dissemination_config = DisseminationConfig::new(&config, parameters);
        let mut consensus = Self {
            agreement: Agreement::new(index, epoch.clone(), agreement_config, signer),
            dissemination: Dissemination::new(index, committee.clone(), dissemination_config),
            block_sync: BlockSync::new(index, committee.clone()),
            monitor: LeaderMonitor::new(committee.clone(), config.window_block_count),
            store: BlockStore::new(&epoch, BlockStoreConfig::new(&config)),
            wal_queue: WalQueue::new(config.in_flight_bytes),
            peers: Peers::new(index, committee),
            clock: BlockClock::new(index, committee.get_fault_limit(), now),
            verification: VerificationQueue::new(committee),
            outbox: Outbox::default(),
            timers: TimerTable::new(now.monotonic),
            vote_lag: LagDetector::default(),
            execution_lag: LagDetector::default(),
            committed_operation_count: 0,
        };
        consensus.restore_from_log(log, now);
        consensus
    }

    /// Continues the clocks of `previous`, the same process's engine of an earlier epoch.
    pub fn inherit_clocks(&mut self, previous: &Self) {
        self.clock.inherit_filter(&previous.clock);
    }

    /// Returns the replica set.
    pub fn get_committee(&self) -> &Committee {
        self.agreement.get_committee()
    }

    /// Returns the voting record.
    pub fn get_record(&self) -> &VotingRecord {
        self.agreement.get_record()
    }

    /// Returns the current view.
    pub fn get_view(&self) -> View {
        self.get_record().get_view()
    }

    /// Returns whether this replica leads the current view.
    pub fn is_leader(&self) -> bool {
        self.agreement.get_role().is_leader()
    }

    /// Returns whether the leader of `view` has disconnected or handed over, which its banks see too.
    pub fn has_leader_left(&self, view: View, now: Now) -> bool {
        self.agreement.has_leader_left(view, &self.peers, now)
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

    /// Returns the highest view in which any replica can be, as far as this one knows.
    pub fn compute_fence(&self) -> View {
        self.agreement.compute_fence()
    }

    /// See [`Signer::complete_handshake`].
    pub fn complete_handshake(&mut self, fence: View) {
        self.agreement.complete_handshake(fence);
    }

    /// See [`Signer::start_claim`].
    pub fn start_claim(&mut self, fresh_nonce: u64) -> Option<FirstUseClaim> {
        self.agreement.start_claim(fresh_nonce)
    }

    /// See [`Signer::accept_claim`].
    pub fn accept_claim(&mut self, claim: &FirstUseClaim) -> bool {
        self.agreement.accept_claim(claim)
    }

    /// See [`Signer::witness_claim`].
    pub fn witness_claim(&mut self, replica: ReplicaIndex, nonce: u64) {
        self.agreement.witness_claim(replica, nonce);
    }

    /// Changes how far the replica takes part, and tells the peers.
    pub fn set_participation(&mut self, participation: Participation, now: Now) {
        let previous = self.agreement.get_role().participation;
        self.agreement.set_participation(participation);
        self.dissemination
            .handle_participation_change(previous, participation);
        if previous.is_voting() != participation.is_voting() {
            (self.vote_lag, self.execution_lag) = Default::default();
            self.timers
                .set_deadline(Timer::Heartbeat, Some(now.monotonic));
        }
    }

    /// Takes the work that has been produced so far.
    pub fn take_outbox(&mut self) -> Outbox {
        self.outbox.verification_jobs = self.verification.take_jobs();
        std::mem::take(&mut self.outbox)
    }

    /// Returns the fields of the status that ordering knows.
    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        let (role, tail) = (self.agreement.get_role(), self.store.get_tail());
        let last_prepare = self.get_record().get_last_prepare();
        ReplicaStatus {
            index: role.index,
            view: role.view,
            is_leader: role.is_leader(),
            height: tail.get_tip().height,
            voted_height: last_prepare.map(|vote| vote.0.height).unwrap_or_default(),
            committed_operation_count: self.committed_operation_count,
            pool_bytes: self.dissemination.get_pool_bytes() as u64,
            clock_offset_us: self.clock.get_offset_us(now),
            peers: self.peers.list_statuses(now.monotonic),
            alarms: self
                .block_sync
                .find_fork_alarm()
                .into_iter()
                .chain(self.agreement.find_checkpoint_alarm(&self.store))
                .chain(self.clock.list_alarms(tail.get_tip_timestamp(), now))
                .collect(),
            equivocations: self.agreement.list_equivocations(),
            seen_voters: self.agreement.list_seen_voters(),
            ..ReplicaStatus::default()
        }
    }

    /// Returns why the other replicas cannot rely on this one although it takes part.
    pub fn find_impairment(&self, now: Now) -> Option<Phase> {
        let round_trip = self.peers.get_round_trip();
        let is_catching_up = self
            .block_sync
            .is_catching_up(&self.store, round_trip, now.monotonic);
        // It also refuses proposals if its clock is right and they arrive as late as the heartbeats.
        let refuses_proposals = self.clock.is_skewed(now);
        let conditions = [
            (
                refuses_proposals && self.clock.has_proven_skew(now),
                Phase::ClockSkewed,
            ),
            (refuses_proposals, Phase::NotVoting),
            (is_catching_up, Phase::CatchingUp),
            (self.vote_lag.is_lagging(), Phase::NotVoting),
            (self.execution_lag.is_lagging(), Phase::NotExecuting),
        ];
        conditions
            .into_iter()
            .find_map(|(is_present, phase)| is_present.then_some(phase))
    }

    /// Panics if the state contradicts itself. It takes time in proportion to the waiting requests
    /// and uncommitted blocks, so only the simulator and tests call it.
    pub fn check_invariants(&self) {
        self.agreement.check_invariants(&self.store);
        self.dissemination.check_invariants();
        self.store.check_invariants();
        self.wal_queue.check_invariants();
    }
}
