//! Replaces the [`OrderingStage`] at the end of each epoch, and keeps other epochs' inputs from it.
//!
//! An epoch ends once its proof is known, from the local state or from a peer. A replica that can reach the sealed
//! state from its own log first stores that state, because the next stage cannot replay the old blocks. The f+1 honest
//! signers of the newest certificate are among those, so the state survives a crash of all replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_consensus::{ConsensusSetup, LogEntry};
use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::request::MAX_BANK_SESSION_COUNT;
use heronfield_protocol::status::Phase;
use heronfield_protocol::{
    BankMessage, Committee, Digest, Epoch, EpochProof, Now, PeerMessage, Principal, ReplicaIndex,
    ReplicaStatus, VerifiedRequest,
};
use heronfield_safety::EpochRefusal;

use super::OrderingStage;
use super::peer_epochs::PeerEpochs;
use crate::{OrderingAction, OrderingInput, RecoveredLog};

/// A replica that was ready holds banks' requests for up to this long until it is ready in the next epoch. Refused
/// requests would wait for their banks' retry timers.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(2);
/// The period of [`EpochStage::flush_actions`] while no ordering stage runs.
const IDLE_INTERVAL: Duration = Duration::from_millis(20);

/// A peer ignores this replica until it has its epoch, so the announcement is repeated like every other message.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Ordering,
    /// The epoch has ended, and the stage waits for the results of its WAL commands and verification jobs.
    Draining,
    /// The replica is no member of the newest committee, or lacks its rules and is about to exit.
    Retired,
}

#[derive(Debug)]
struct HeldRequests {
    requests: Vec<VerifiedRequest>,
    byte_count: usize,
    deadline: Duration,
}

/// See the module documentation. It dereferences to the stage of the current epoch.
#[derive(Debug)]
pub struct EpochStage {
    stage: OrderingStage,
    setup: ConsensusSetup,
    /// The newest verified committee. The epoch has ended if that is not the one in `setup`.
    newest: Committee,
    step: Step,
    /// The root of the last sealed state that is stored. A view reset after the seal gives another.
    stored_seal_root: Option<Digest>,
    /// The WAL commands and verification jobs of `stage` whose results have not arrived.
    pending_count: usize,
    peers: PeerEpochs,
    /// The banks' MAC keys, for the next stage. The newest is last.
    credentials: BTreeMap<Principal, Vec<SessionCredential>>,
    held: Option<HeldRequests>,
    messages: Vec<(ReplicaIndex, PeerMessage)>,
    flushed_at: Duration,
    announced_at: Duration,
}

impl std::ops::Deref for EpochStage {
    type Target = OrderingStage;

    fn deref(&self) -> &OrderingStage {
        &self.stage
    }
}

impl EpochStage {
    /// Like [`OrderingStage::new`], but `log` may be of an earlier epoch than `setup`, whose proofs are stored.
    pub fn new(
        setup: ConsensusSetup,
        mut log: RecoveredLog,
        nonce: u64,
        now: Now,
    ) -> Result<Self, EpochRefusal> {
        log.enter_epoch(&setup.epoch.committee, setup.index)?;
        Ok(Self {
            stage: OrderingStage::new(setup.clone(), log, nonce, now),
            newest: setup.epoch.committee.clone(),
            setup,
            step: Step::Ordering,
            stored_seal_root: None,
            pending_count: 0,
            peers: PeerEpochs::default(),
            credentials: BTreeMap::new(),
            held: None,
            messages: Vec::new(),
            flushed_at: now.monotonic,
            announced_at: now.monotonic,
        })
    }

    /// Returns the committee of the epoch that the replica orders, or has last ordered.
    pub fn get_committee(&self) -> &Committee {
        &self.setup.epoch.committee
    }

    fn get_epoch(&self) -> Epoch {
        self.get_committee().get_epoch()
    }

    /// See [`OrderingStage::is_ready`].
    pub fn is_ready(&self) -> bool {
        self.step == Step::Ordering && self.stage.is_ready()
    }

    /// See [`OrderingStage::get_deadline`].
    pub fn get_deadline(&self) -> Duration {
        match self.step {
            Step::Ordering => self.stage.get_deadline(),
            Step::Draining | Step::Retired => self.flushed_at + IDLE_INTERVAL,
        }
    }

    /// See [`OrderingStage::get_status`].
    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        let mut status = self.stage.get_status(now);
        if self.step == Step::Retired {
            (status.is_ready, status.is_leader, status.progress.phase) =
                (false, false, Phase::Retired);
            let text = format!(
                "the keys of this process are not those of replica {} in epoch {}; restart it with the new keys, \
                 or stop it when `replica can-stop` succeeds",
                self.setup.index,
                self.newest.get_epoch()
            );
            status.alarms = BTreeMap::from([("retired".to_owned(), text)]);
        }
        status
    }

    /// See [`OrderingStage::handle_input`].
    pub fn handle_input(&mut self, input: OrderingInput, now: Now) {
        if let Some(input) = self.filter_input(input, now)
            && (self.step == Step::Ordering || is_kept_across_epochs(&input))
        {
            self.stage.handle_input(input, now);
        }
    }

    /// Returns what the current stage is to see of `input`.
    fn filter_input(&mut self, input: OrderingInput, now: Now) -> Option<OrderingInput> {
        let epoch = self.get_epoch();
        match input {
            OrderingInput::Peer { sender, message } => {
                return self.filter_message(sender, message, now);
            }
            OrderingInput::PeerConnected(peer) => {
                self.get_committee().get_member(peer)?;
                self.peers.record_connection(peer);
                if epoch > Epoch(0) {
                    self.messages.push((peer, PeerMessage::Epoch(epoch)));
                    // This may replace a connection.
                    return Some(OrderingInput::PeerDisconnected(peer));
                }
            }
            OrderingInput::PeerDisconnected(peer) => {
                self.peers.get_epoch(peer)?;
                self.peers.retain_peers(|other| other != peer);
            }
            OrderingInput::Requests(requests) => {
                return self.hold_requests(requests).map(OrderingInput::Requests);
            }
            OrderingInput::BankSession(credential) => {
                let principal = Principal::new(credential.bank_id, &credential.public_key);
                let credentials = self.credentials.entry(principal).or_default();
                credentials.retain(|known| known.session_id != credential.session_id);
                credentials.drain(..credentials.len().saturating_sub(MAX_BANK_SESSION_COUNT - 1));
                credentials.push(credential);
            }
            OrderingInput::Persisted(ref persisted) => {
                self.pending_count -= persisted.command_count
            }
            OrderingInput::Verified(_) => self.pending_count -= 1,
            OrderingInput::Committee(ref committee) => self.adopt_committee(committee.clone(), now),
            OrderingInput::State(StateEvent::Sealed(ref proof)) if proof.get_epoch() == epoch => {
                self.stored_seal_root = Some(proof.certificate.statement.state_root);
                if !self.add_proof((**proof).clone(), now) {
                    tracing::error!(%epoch, "the proof of the sealed state is invalid");
                }
            }
            OrderingInput::State(ref event)
                if find_event_epoch(event).is_some_and(|other| other != epoch) =>
            {
                return None;
            }
            _ => {}
        }
        Some(input)
    }

    fn filter_message(
        &mut self,
        sender: ReplicaIndex,
        message: PeerMessage,
        now: Now,
    ) -> Option<OrderingInput> {
        let (own_epoch, was_in_epoch) = (
            self.get_epoch(),
            self.peers.get_epoch(sender) == Some(self.get_epoch()),
        );
        match message {
            PeerMessage::Epoch(epoch) => {
                self.peers
                    .record_announcement(sender, epoch)
                    .then_some(())?;
                if let Some(next) = self.newest.find_committee(epoch.get_next()) {
                    self.messages.push((
                        sender,
                        PeerMessage::EpochProof(Box::new(next.get_opening_proof()?.clone())),
                    ));
                } else if epoch > own_epoch && own_epoch == Epoch(0) {
                    // Epoch 0 is announced only to ask for its proof.
                    self.messages.push((sender, PeerMessage::Epoch(own_epoch)));
                }
                match (was_in_epoch, epoch == own_epoch) {
                    (false, true) => Some(OrderingInput::PeerConnected(sender)),
                    (true, false) => Some(OrderingInput::PeerDisconnected(sender)),
                    _ => None,
                }
            }
            PeerMessage::EpochProof(proof) => {
                if self.peers.accepts_proofs_from(sender) && !self.add_proof(*proof, now) {
                    tracing::warn!(peer = %sender, "a peer has sent an invalid epoch proof");
                    self.peers.record_invalid_proof(sender);
                }
                None
            }
            // `replica join` sends it without a consensus connection.
            PeerMessage::FirstUseClaim { epoch, .. } => {
                (epoch == own_epoch).then_some(OrderingInput::Peer { sender, message })
            }
            message => was_in_epoch.then_some(OrderingInput::Peer { sender, message }),
        }
    }

    /// Returns `false` if `proof` is the next one and invalid.
    fn add_proof(&mut self, proof: EpochProof, now: Now) -> bool {
        if proof.get_epoch() != self.newest.get_epoch() {
            return true;
        }
        let next = self.newest.verify_successor(proof);
        next.map(|next| self.adopt_committee(next, now)).is_ok()
    }

    fn adopt_committee(&mut self, committee: Committee, now: Now) {
        if committee.get_epoch() <= self.newest.get_epoch()
            || !committee.descends_from(&self.newest)
        {
            return;
        }
        if let Err(refusal) = self
            .stage
            .consensus
            .get_record()
            .enter_epoch(&committee, self.setup.index)
        {
            return tracing::error!(%refusal, "refusing an epoch proof");
        }
        self.newest = committee;
        if let Some(proof) = self
            .find_ending_proof()
            .filter(|_| self.step == Step::Ordering)
        {
            let certificate = proof.certificate.clone();
            self.stage
                .consensus
                .handle_stored_certificate(certificate, now);
        }
    }

    /// Returns the proof that ends the current epoch, if it is known.
    fn find_ending_proof(&self) -> Option<&EpochProof> {
        self.newest
            .find_committee(self.get_epoch().get_next())?
            .get_opening_proof()
    }

    /// Returns the requests that are to be handled now.
    fn hold_requests(&mut self, requests: Vec<VerifiedRequest>) -> Option<Vec<VerifiedRequest>> {
        let max_bytes = self.setup.config.pool_bytes;
        let Some(held) = self
            .held
            .as_mut()
            .filter(|held| held.byte_count < max_bytes)
        else {
            return Some(requests);
        };
        held.byte_count += requests
            .iter()
            .map(|request| request.get_memory_bytes())
            .sum::<usize>();
        held.requests.extend(requests);
        None
    }

    /// See [`OrderingStage::flush_actions`].
    pub fn flush_actions(&mut self, now: Now, actions: &mut Vec<OrderingAction>) {
        self.flushed_at = now.monotonic;
        if self.step == Step::Ordering
            && self.get_epoch() > Epoch(0)
            && now.monotonic >= self.announced_at + ANNOUNCEMENT_INTERVAL
        {
            self.announced_at = now.monotonic;
            actions.push(OrderingAction::Broadcast(PeerMessage::Epoch(
                self.get_epoch(),
            )));
        }
        let messages = self.messages.drain(..);
        actions.extend(messages.map(|(peer, message)| OrderingAction::Send { peer, message }));
        self.flush_stage(now, actions);
        if self.step == Step::Ordering && self.can_end_epoch(now) {
            self.step = Step::Draining;
            if self.stage.is_ready {
                let deadline = now.monotonic + MAX_HOLD_DURATION;
                self.held.get_or_insert(HeldRequests {
                    requests: Vec::new(),
                    byte_count: 0,
                    deadline,
                });
            }
        }
        if self.step == Step::Draining && self.pending_count == 0 {
            self.enter_epoch(now, actions);
            self.flush_stage(now, actions);
        }
        let is_ready = self.is_ready();
        if let Some(held) = self
            .held
            .take_if(|held| is_ready || now.monotonic >= held.deadline)
        {
            self.handle_input(OrderingInput::Requests(held.requests), now);
            self.flush_stage(now, actions);
        }
    }

    fn flush_stage(&mut self, now: Now, actions: &mut Vec<OrderingAction>) {
        if self.step != Step::Ordering {
            return actions.extend(self.stage.stop_deadline.map(|_| OrderingAction::Exit));
        }
        let first_index = actions.len();
        self.stage.flush_actions(now, actions);
        let has_result = |action: &&OrderingAction| {
            matches!(action, OrderingAction::Wal(_) | OrderingAction::Verify(_))
        };
        self.pending_count += actions[first_index..].iter().filter(has_result).count();
    }

    fn can_end_epoch(&self, now: Now) -> bool {
        let Some(proof) = self.find_ending_proof() else {
            return false;
        };
        let (stage, certified) = (&self.stage, proof.certificate.statement);
        let signed = stage.consensus.get_record().get_last_checkpoint();
        let has_blocks = signed.is_some_and(|signed| signed.number >= certified.number)
            || stage.consensus.get_status(now).height >= certified.block.height;
        let has_state = stage.feed.is_some() || stage.state_progress.phase == Phase::Verifying;
        self.stored_seal_root == Some(certified.state_root) || !(has_blocks && has_state)
    }

    fn enter_epoch(&mut self, now: Now, actions: &mut Vec<OrderingAction>) {
        let (previous, committee) = (self.get_committee().clone(), self.newest.clone());
        let (epoch, fingerprint) = (committee.get_epoch(), committee.get_fingerprint());
        let Ok(record) = self
            .stage
            .consensus
            .get_record()
            .enter_epoch(&committee, self.setup.index)
        else {
            // The record has entered a view reset since the proof was adopted.
            (self.newest, self.step) = (previous, Step::Ordering);
            return;
        };
        tracing::info!(%epoch, %fingerprint, "entering an epoch");
        actions.push(OrderingAction::EnterEpoch(committee.clone()));
        for proof in committee
            .list_proofs_since(previous.get_epoch())
            .into_iter()
            .take(1)
        {
            actions.push(OrderingAction::Broadcast(PeerMessage::EpochProof(
                Box::new(proof),
            )));
        }
        if let Some(proof) = committee.get_opening_proof() {
            actions.push(OrderingAction::NotifyBanks(BankMessage::EpochProof(
                Box::new(proof.clone()),
            )));
        }
        let lacks_rules = committee.get_rules_version().require_support().is_err();
        if lacks_rules || !committee.shares_replica(&previous, self.setup.index) {
            (self.step, self.held) = (Step::Retired, None);
            return;
        }
        actions.push(OrderingAction::Broadcast(PeerMessage::Epoch(epoch)));
        actions.push(OrderingAction::State(StateCommand::EnterEpoch(
            committee.clone(),
        )));
        self.setup.epoch = self.setup.epoch.build_successor(&committee);
        let log = RecoveredLog {
            record,
            entry: LogEntry::default(),
            had_torn_tail: false,
        };
        let nonce = self.stage.handshake.get_nonce().wrapping_add(1);
        let old_stage = std::mem::replace(
            &mut self.stage,
            OrderingStage::new(self.setup.clone(), log, nonce, now),
        );
        (self.step, self.stored_seal_root) = (Step::Ordering, None);
        self.peers
            .retain_peers(|peer| committee.shares_replica(&previous, peer));
        self.restore_connections(old_stage, now);
    }

    /// Tells the new stage what `old_stage` knew of the process.
    fn restore_connections(&mut self, old_stage: OrderingStage, now: Now) {
        let (stage, committee) = (&mut self.stage, &self.setup.epoch.committee);
        stage.consensus.inherit_clocks(&old_stage.consensus);
        if old_stage.handshake.is_complete() {
            let peers = committee.list_replicas();
            stage.handshake.set_absent_peers(
                peers
                    .filter(|&peer| self.peers.get_epoch(peer).is_none())
                    .collect(),
            );
        }
        (stage.alarms, stage.state_progress) = (old_stage.alarms, old_stage.state_progress);
        stage.stop_deadline = old_stage.stop_deadline;
        for &credential in self.credentials.values().flatten() {
            stage.handle_input(OrderingInput::BankSession(credential), now);
        }
        for peer in committee.list_replicas() {
            if self.peers.get_epoch(peer) == Some(committee.get_epoch()) {
                stage.handle_input(OrderingInput::PeerConnected(peer), now);
            }
        }
    }
}

/// Returns whether a stage that no longer runs keeps `input` for its successor.
fn is_kept_across_epochs(input: &OrderingInput) -> bool {
    matches!(
        input,
        OrderingInput::Shutdown
            | OrderingInput::State(StateEvent::Alarm { .. } | StateEvent::Progress(_))
    )
}

fn find_event_epoch(event: &StateEvent) -> Option<Epoch> {
    match event {
        StateEvent::Loaded { checkpoint, .. }
        | StateEvent::CheckpointReady(checkpoint)
        | StateEvent::Matched(checkpoint)
        | StateEvent::Durable(checkpoint) => Some(checkpoint.get_epoch()),
        StateEvent::Executed { height, .. } => Some(height.get_epoch()),
        _ => None,
    }
}
