//! The checks that run at every step: P3, P4, P6, P7 and agreement.
//!
//! They see the outputs of every stage, and trust nothing that a replica reports about others: a
//! block is committed, and a checkpoint stable, only if enough votes were really released.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use heronfield_protocol::peer_message::WitnessedVotes;
use heronfield_protocol::{
    Checkpoint, Commit, CommittedBlock, Committee, Digest, Height, ReplicaIndex, ReplicaStatus,
    SignedStatement, Slot, StateEvent, Statement, View,
};

use super::NodeId;
use super::machine::Machine;
use crate::check::{ViolationKind, Violations};

/// The kind of a statement and its position.
type StatementKey = (&'static str, (u64, u64));

/// What [`Invariants::check_release`] knows about a statement.
pub enum Release {
    First,
    Repeated,
    /// It is the first commit vote above everything that a disk fault erased.
    AboveErased,
}

/// Signatures that a disk fault has erased from a voting record.
struct Erasure {
    /// Statements released from this time on were erased.
    since: Duration,
    /// The highest position of the statements released before the fault.
    highest_position: (u64, u64),
    /// Whether the disk itself shows the loss. Otherwise only a peer can.
    is_evident: bool,
}

/// What one process has shown.
#[derive(Default)]
struct ProcessFacts {
    has_been_ready: bool,
    /// Whether the state has matched a stable checkpoint since it was last unavailable.
    is_state_certified: bool,
    /// Whether a peer showed an erased signature before the process became ready.
    was_shown_erased_signature: bool,
}

/// What one machine has signed, across restarts.
struct MachineFacts {
    index: ReplicaIndex,
    is_byzantine: bool,
    statements: BTreeMap<StatementKey, (SignedStatement, Duration)>,
    highest_position: (u64, u64),
    last_commit_slot: Slot,
    last_commit_time: Duration,
    last_timeout_view: Option<View>,
    erasure: Option<Erasure>,
    /// Whether the machine has executed an altered block since it last loaded its state.
    has_diverged: bool,
    process: ProcessFacts,
}

pub struct Invariants {
    pub violations: Violations,
    quorum_size: usize,
    machines: Vec<MachineFacts>,
    highest_view: View,
    commit_voters: BTreeMap<Digest, BTreeSet<ReplicaIndex>>,
    /// The highest block that has q commit votes, if Byzantine replicas vote for everything.
    committed_height: Height,
    executed_blocks: BTreeMap<Height, Digest>,
    computed_checkpoints: BTreeMap<u64, Checkpoint>,
    checkpoint_voters: BTreeMap<(u64, Digest), BTreeSet<ReplicaIndex>>,
    stable_checkpoints: BTreeMap<u64, Checkpoint>,
}

impl Invariants {
    pub fn new(committee: &Committee, machines: &[Machine]) -> Self {
        let create_facts = |machine: &Machine| MachineFacts {
            index: machine.index,
            is_byzantine: machine.is_byzantine,
            statements: BTreeMap::new(),
            highest_position: (0, 0),
            last_commit_slot: Slot::default(),
            last_commit_time: Duration::ZERO,
            last_timeout_view: None,
            erasure: None,
            has_diverged: false,
            process: ProcessFacts::default(),
        };
        Self {
            violations: Violations::default(),
            quorum_size: committee.get_quorum_size(),
            machines: machines.iter().map(create_facts).collect(),
            highest_view: View(0),
            commit_voters: BTreeMap::new(),
            committed_height: Height(0),
            executed_blocks: BTreeMap::new(),
            computed_checkpoints: BTreeMap::new(),
            checkpoint_voters: BTreeMap::new(),
            stable_checkpoints: BTreeMap::new(),
        }
    }

    pub fn add_violation(&mut self, kind: ViolationKind, machine: NodeId, message: impl Display) {
        tracing::error!(?kind, %message);
        let message = format_args!("machine {machine}: {message}");
        self.violations.add(kind, message);
    }

    pub fn get_highest_view(&self) -> View {
        self.highest_view
    }

    pub fn get_last_commit_time(&self, machine: NodeId) -> Duration {
        self.machines[machine].last_commit_time
    }

    /// Returns whether `machine` has forgotten signatures, or diverged, and not yet recovered.
    pub fn is_recovering_from_fault(&self, machine: NodeId) -> bool {
        self.machines[machine].erasure.is_some() || self.machines[machine].has_diverged
    }

    pub fn record_start(&mut self, machine: NodeId) {
        self.machines[machine].process = ProcessFacts::default();
    }

    pub fn record_lie(&mut self, machine: NodeId) {
        self.machines[machine].is_byzantine = true;
    }

    pub fn record_divergence(&mut self, machine: NodeId) {
        self.machines[machine].has_diverged = true;
    }

    /// Notes that `machine` may have forgotten what it released from the time `since` on.
    pub fn record_erasure(&mut self, machine: NodeId, since: Duration, is_evident: bool) {
        let facts = &mut self.machines[machine];
        let earlier = facts.erasure.take();
        facts.erasure = Some(Erasure {
            since: earlier.map_or(since, |earlier| earlier.since.min(since)),
            highest_position: facts.highest_position,
            is_evident,
        });
        (facts.last_commit_slot, facts.last_timeout_view) = Default::default();
    }

    /// Notes a handshake response to `machine`. Returns whether it is the first to show a signature
    /// that only a peer can show to be erased.
    pub fn record_witnesses(&mut self, machine: NodeId, witnessed: &WitnessedVotes) -> bool {
        let facts = &mut self.machines[machine];
        let Some(erasure) = facts.erasure.as_ref().filter(|erasure| !erasure.is_evident) else {
            return false;
        };
        let is_erased = |statement: SignedStatement| {
            let released = facts.statements.get(&statement.get_kind_and_position());
            released.is_some_and(|&(known, time)| known == statement && time >= erasure.since)
        };
        !facts.process.has_been_ready
            && witnessed.list_votes().any(is_erased)
            && !std::mem::replace(&mut facts.process.was_shown_erased_signature, true)
    }

    /// Checks P3 for a statement that the WAL stage of `machine` releases, and counts it as a vote.
    pub fn check_release(
        &mut self,
        machine: NodeId,
        statement: SignedStatement,
        now: Duration,
    ) -> Release {
        self.count_vote(&statement);
        let facts = &mut self.machines[machine];
        let key = statement.get_kind_and_position();
        let earlier = facts.statements.get(&key).copied();
        if earlier.is_some_and(|(earlier, _)| earlier == statement) {
            return Release::Repeated;
        }
        facts.statements.insert(key, (statement, now));
        if facts.is_byzantine {
            return Release::First;
        }
        // A rollback that no answering peer can show is a fault of this replica, not a violation.
        let is_excused = |release_time| {
            facts.erasure.as_ref().is_some_and(|erasure| {
                release_time >= erasure.since
                    && !erasure.is_evident
                    && !facts.process.was_shown_erased_signature
            })
        };
        if let Some((earlier, _)) = earlier.filter(|&(_, time)| !is_excused(time)) {
            let message = format!("signed {earlier:?} and later {statement:?}");
            self.add_violation(ViolationKind::ConflictingSignatures, machine, message);
        }
        self.check_voting_rules(machine, &statement, now)
    }

    /// Checks P7 for a signed message that ordering sends: the WAL must have released it before.
    pub fn check_resend(&mut self, machine: NodeId, statement: &SignedStatement) {
        let statements = &self.machines[machine].statements;
        let released = statements.get(&statement.get_kind_and_position());
        if released.is_none_or(|(released, _)| released != statement) {
            let message = format!("sent {statement:?}, which the WAL stage has not released");
            self.add_violation(ViolationKind::SignatureBeforeSync, machine, message);
        }
    }

    /// Checks P4 when the readiness of `machine` changes.
    pub fn check_readiness(&mut self, machine: NodeId, status: &ReplicaStatus) {
        if !status.is_ready {
            return;
        }
        self.machines[machine].process.has_been_ready = true;
        let checkpoint = status.stable_checkpoint;
        if checkpoint.is_none_or(|checkpoint| !self.is_stable(&checkpoint)) {
            let message = format!("became ready at {checkpoint:?}, which is not stable");
            self.add_violation(ViolationKind::AnswerBeforeReady, machine, message);
        }
    }

    /// Checks P4 for a reply to a bank.
    pub fn check_reply(&mut self, machine: NodeId) {
        let process = &self.machines[machine].process;
        if !process.has_been_ready || !process.is_state_certified {
            let message = "replied to a bank before its state matched a stable checkpoint";
            self.add_violation(ViolationKind::AnswerBeforeReady, machine, message);
        }
    }

    /// Checks P6.
    pub fn check_truncation(&mut self, machine: NodeId, height: Height) {
        let stable = self.stable_checkpoints.values().next_back();
        if stable.is_none_or(|stable| stable.block.height < height) {
            let message = format!("truncates the WAL to height {height}; stable is {stable:?}");
            self.add_violation(ViolationKind::TruncationBeforeStable, machine, message);
        }
    }

    /// Checks that `committed` is committed, and that all machines execute it at its height.
    pub fn check_execution(&mut self, machine: NodeId, committed: &CommittedBlock) {
        let block = committed.block.get_ref();
        let expected_digest = *self
            .executed_blocks
            .entry(block.height)
            .or_insert(block.digest);
        let parent_digest = self.executed_blocks.get(&Height(block.height.0 - 1));
        let request_digests = committed
            .requests
            .iter()
            .map(|request| request.get_digest());
        let problem = if block.height > self.committed_height {
            "which has no commit quorum"
        } else if block.digest != expected_digest {
            "which differs from the block that another machine executed"
        } else if parent_digest.is_some_and(|&digest| digest != committed.block.parent_digest) {
            "which does not extend the executed chain"
        } else if !request_digests.eq(committed.block.request_digests.iter().copied()) {
            "with requests that it does not name"
        } else {
            return;
        };
        let message = format!("executes {block:?}, {problem}");
        self.add_violation(ViolationKind::Disagreement, machine, message);
    }

    /// Checks that machines compute equal checkpoints, and rely only on stable ones.
    pub fn check_state_event(&mut self, machine: NodeId, event: &StateEvent) {
        let facts = &mut self.machines[machine];
        let certified_checkpoint = match event {
            StateEvent::CheckpointReady(checkpoint) if !facts.has_diverged => {
                return self.check_computed_checkpoint(machine, checkpoint);
            }
            StateEvent::Loaded {
                checkpoint,
                certificate,
                ..
            } => {
                facts.has_diverged = false;
                certificate.as_ref().map(|_| checkpoint)
            }
            StateEvent::Matched(checkpoint) => Some(checkpoint),
            StateEvent::Unavailable => None,
            _ => return,
        };
        facts.process.is_state_certified = certified_checkpoint.is_some();
        if let Some(checkpoint) = certified_checkpoint.filter(|&found| !self.is_stable(found)) {
            let message = format!("treats {checkpoint:?} as stable without q votes");
            self.add_violation(ViolationKind::AnswerBeforeReady, machine, message);
        }
    }

    fn check_computed_checkpoint(&mut self, machine: NodeId, checkpoint: &Checkpoint) {
        let checkpoints = &mut self.computed_checkpoints;
        let expected = *checkpoints.entry(checkpoint.number).or_insert(*checkpoint);
        if *checkpoint != expected {
            let message = format!("computed {checkpoint:?}; another machine, {expected:?}");
            self.add_violation(ViolationKind::Disagreement, machine, message);
        }
    }

    /// Checks the two rules on which a view change relies: no vote follows a timeout in its view, and
    /// a timeout names a certificate at least as high as the last commit vote.
    fn check_voting_rules(
        &mut self,
        machine: NodeId,
        statement: &SignedStatement,
        now: Duration,
    ) -> Release {
        let facts = &mut self.machines[machine];
        let (_, position @ (view, _)) = statement.get_kind_and_position();
        let mut is_allowed = facts.last_timeout_view < Some(View(view));
        let mut release = Release::First;
        match statement {
            SignedStatement::Suspect(_) | SignedStatement::Checkpoint(_) => return release,
            SignedStatement::Prepare(_) => {}
            SignedStatement::Commit(vote) => {
                (facts.last_commit_slot, facts.last_commit_time) =
                    (vote.statement.0.get_slot(), now);
                let is_above = |erasure: &mut Erasure| position > erasure.highest_position;
                if facts.erasure.take_if(is_above).is_some() {
                    release = Release::AboveErased;
                }
            }
            SignedStatement::Timeout(vote) => {
                is_allowed &= vote.statement.high_slot >= facts.last_commit_slot;
                facts.last_timeout_view = Some(View(view));
                facts.highest_position = facts.highest_position.max((view, u64::MAX));
            }
        }
        facts.highest_position = facts.highest_position.max(position);
        self.highest_view = self.highest_view.max(View(view));
        if !is_allowed {
            let message = format!("{statement:?} contradicts an earlier timeout or commit vote");
            self.add_violation(ViolationKind::ConflictingSignatures, machine, message);
        }
        release
    }

    fn count_vote(&mut self, statement: &SignedStatement) {
        match statement {
            SignedStatement::Commit(vote) => self.count_commit_vote(vote.statement, vote.signer),
            SignedStatement::Checkpoint(vote) => {
                let checkpoint = vote.statement;
                let digest = Digest::compute_encoded(Checkpoint::DOMAIN, &checkpoint);
                let voters = self.checkpoint_voters.entry((checkpoint.number, digest));
                let voters = voters.or_default();
                if voters.insert(vote.signer) && voters.len() == self.quorum_size {
                    self.stable_checkpoints
                        .insert(checkpoint.number, checkpoint);
                }
            }
            _ => {}
        }
    }

    fn count_commit_vote(&mut self, Commit(block): Commit, signer: ReplicaIndex) {
        let liars = self.machines.iter().filter(|facts| facts.is_byzantine);
        let voters = self.commit_voters.entry(block.digest).or_default();
        voters.extend(liars.map(|facts| facts.index).chain([signer]));
        if voters.len() >= self.quorum_size {
            self.committed_height = self.committed_height.max(block.height);
        }
    }

    fn is_stable(&self, checkpoint: &Checkpoint) -> bool {
        self.stable_checkpoints.get(&checkpoint.number) == Some(checkpoint)
    }
}
