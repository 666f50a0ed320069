//! The checks that run at every step: P3, P4, P6, P7 and agreement.
//!
//! They see the outputs of every stage, and trust nothing that a replica reports about others: a
//! block is committed, and a checkpoint stable, only if enough votes were really released.

mod agreement;
mod signatures;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use heronfield_protocol::{
    Checkpoint, Committee, Digest, Height, ReplicaIndex, SignedStatement, Slot, View,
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

/// How often a request was ordered, and the different replies that it got.
#[derive(Debug, Default)]
struct RequestFacts {
    execution_count: usize,
    is_query: bool,
    reply_payloads: BTreeSet<Digest>,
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
    executed_requests: BTreeMap<Digest, RequestFacts>,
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
            executed_requests: BTreeMap::new(),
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
}
