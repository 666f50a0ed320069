//! One run of a replica: the real stages, with the queues that the threaded runtime has.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use heronfield_protocol::{BankId, Now, RefusalReason, ReplicaIndex};
use heronfield_recovery::{
    OrderingAction, OrderingInput, OrderingSetup, OrderingStage, Persisted, VerificationJob,
    VerificationResult, WalCommand, WalStage,
};
use heronfield_replica::policy::{AdmissionOutput, AdmissionStage};
use heronfield_safety::VotingRecord;
use heronfield_state::{StageId, StateAction, StateConfig, StateInput, StateStage, build_stages};
use heronfield_storage::DataDirectory;

use super::bank::SESSION_ID;
use super::cluster_keys::ClusterKeys;
use super::coverage::Coverage;
use super::machine::{DATA_PATH, Machine};
use super::network::{Channel, NodeId};
use super::random::Random;
use super::settings::Settings;

pub const STAGE_COUNT: usize = 4 + StageId::ALL.len();

/// A part of a replica that has its own thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Admission,
    Ordering,
    Wal,
    Verifier,
    State(StageId),
}

impl Stage {
    /// Returns a number below [`STAGE_COUNT`].
    pub fn get_index(self) -> usize {
        match self {
            Self::Admission => 0,
            Self::Ordering => 1,
            Self::Wal => 2,
            Self::Verifier => 3,
            Self::State(stage_id) => 4 + stage_id as usize,
        }
    }
}

/// One result of a step of a stage.
pub enum StageOutput {
    Admission(AdmissionOutput),
    Ordering(OrderingAction),
    Wal(Persisted),
    Verifier(VerificationResult),
    State(StateAction),
}

/// What the thread of a stage is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadState {
    /// It starts its next step at this time, which may be `Duration::MAX`.
    WaitingUntil(Duration),
    Busy,
}

pub struct Process {
    _data_directory: DataDirectory,
    started_at: Duration,
    admission: AdmissionStage,
    pub ordering: OrderingStage,
    pub wal: WalStage,
    state_stages: Vec<Box<dyn StateStage>>,
    pub request_frames: Vec<(BankId, Vec<u8>)>,
    pub ordering_inputs: Vec<OrderingInput>,
    pub wal_commands: Vec<WalCommand>,
    pub verification_jobs: Vec<VerificationJob>,
    pub state_inputs: [VecDeque<StateInput>; StageId::ALL.len()],
    pub threads: [ThreadState; STAGE_COUNT],
    /// The latest end time of the steps that have started.
    pub busy_until: Duration,
    /// Whether the replica has been asked to exit.
    pub is_stopping: bool,
    /// The machine at the other end of each open connection to a peer.
    pub connections: BTreeMap<(Channel, ReplicaIndex), NodeId>,
}

impl Process {
    /// Opens the data directory of `machine` as `heronfield replica run` does. Also returns the
    /// voting record that it held.
    pub fn open_data_directory(
        machine: &Machine,
        settings: &Settings,
        keys: &ClusterKeys,
        now: Duration,
        random: &mut Random,
        coverage: &mut Coverage,
    ) -> Result<(Self, VotingRecord)> {
        let (index, file_system) = (machine.index, machine.disk.mount_file_system());
        let identity = keys.get_identity(index);
        let directory =
            DataDirectory::open_for_replica(&*file_system, Path::new(DATA_PATH), identity)?;
        let wal_path = directory.get_wal_path();
        let (wal, log) = WalStage::open_log(
            file_system.clone(),
            &wal_path,
            settings.wal,
            &keys.committee,
        )?;
        if log.had_torn_tail {
            coverage.count_path("wal_torn_tail");
        }
        if log.get_record().is_lost() {
            coverage.count_path("loss_reported_by_wal");
        }
        let setup = OrderingSetup {
            genesis: &keys.genesis,
            index,
            consensus_key: keys.consensus_keys[usize::from(index)].clone(),
            config: settings.consensus,
            nonce: random.draw_seed(),
        };
        let state_config = build_state_config(index, &directory, settings, random);
        let record = log.get_record().clone();
        let process = Self {
            _data_directory: directory,
            started_at: now,
            admission: AdmissionStage::new(keys.committee.get_cluster_id()),
            ordering: OrderingStage::new(setup, log, machine.read_clocks(now)),
            wal,
            state_stages: build_stages(state_config, &keys.genesis, file_system),
            request_frames: Vec::new(),
            ordering_inputs: Vec::new(),
            wal_commands: Vec::new(),
            verification_jobs: Vec::new(),
            state_inputs: Default::default(),
            threads: [ThreadState::WaitingUntil(Duration::MAX); STAGE_COUNT],
            busy_until: now,
            is_stopping: false,
            connections: BTreeMap::new(),
        };
        Ok((process, record))
    }

    pub fn get_start_time(&self) -> Duration {
        self.started_at
    }

    /// Returns the simulated time from which `stage` has work, or `Duration::MAX`.
    pub fn get_due_time(&self, stage: Stage) -> Duration {
        let (has_input, deadline) = match stage {
            Stage::Admission => (!self.request_frames.is_empty(), None),
            Stage::Ordering => (
                !self.ordering_inputs.is_empty(),
                Some(self.ordering.get_deadline()),
            ),
            Stage::Wal => (!self.wal_commands.is_empty(), None),
            Stage::Verifier => (!self.verification_jobs.is_empty(), None),
            Stage::State(stage_id) => (
                !self.state_inputs[stage_id as usize].is_empty(),
                self.state_stages[stage_id as usize].get_deadline(),
            ),
        };
        match deadline {
            _ if has_input => Duration::ZERO,
            Some(deadline) => self.started_at.saturating_add(deadline),
            None => Duration::MAX,
        }
    }

    /// Gives `stage` all of its queued input. An error ends the process.
    pub fn run_step(&mut self, stage: Stage, now: Now) -> Result<Vec<StageOutput>> {
        Ok(match stage {
            Stage::Admission => vec![StageOutput::Admission(self.run_admission_step())],
            Stage::Ordering => {
                for input in self.ordering_inputs.drain(..) {
                    self.ordering.handle_input(input, now);
                }
                let mut actions = Vec::new();
                self.ordering.flush_actions(now, &mut actions);
                self.ordering.check_invariants();
                actions.into_iter().map(StageOutput::Ordering).collect()
            }
            Stage::Wal => {
                let commands = std::mem::take(&mut self.wal_commands);
                let persisted = self.wal.handle_commands(commands)?;
                self.wal.check_invariants();
                vec![StageOutput::Wal(persisted)]
            }
            // The runtime has several verifier threads, so results can overtake each other.
            Stage::Verifier => {
                let jobs = self.verification_jobs.drain(..).rev();
                jobs.map(|job| StageOutput::Verifier(job.verify_signatures()))
                    .collect()
            }
            Stage::State(stage_id) => self.run_state_step(stage_id, now)?,
        })
    }

    fn run_admission_step(&mut self) -> AdmissionOutput {
        for (bank_id, frame) in self.request_frames.drain(..) {
            // The runtime disconnects a bank that sends a malformed frame, and the bank redials.
            let _ = self.admission.handle_frame(bank_id, SESSION_ID, &frame);
        }
        match self.ordering.is_ready() {
            true => self.admission.flush_batch(),
            false => self.admission.refuse_all(RefusalReason::NotReady),
        }
    }

    fn run_state_step(&mut self, stage_id: StageId, now: Now) -> Result<Vec<StageOutput>> {
        let stage = &mut self.state_stages[stage_id as usize];
        let mut actions = Vec::new();
        for input in self.state_inputs[stage_id as usize].drain(..) {
            stage.handle_input(input, now, &mut actions)?;
        }
        if stage
            .get_deadline()
            .is_some_and(|deadline| deadline <= now.monotonic)
        {
            stage.handle_input(StateInput::Timer, now, &mut actions)?;
        }
        Ok(actions.into_iter().map(StageOutput::State).collect())
    }
}

fn build_state_config(
    index: ReplicaIndex,
    directory: &DataDirectory,
    settings: &Settings,
    random: &mut Random,
) -> StateConfig {
    let archive_path = settings.has_archive.then(|| directory.get_archive_path());
    StateConfig {
        is_parallel: false,
        history_cache_bytes: settings.history_cache_bytes,
        scrub_bytes_per_second: settings.scrub_bytes_per_second,
        removal_delay: settings.removal_delay,
        ..StateConfig::new(
            index,
            directory.get_state_path(),
            archive_path,
            random.draw_bytes(),
        )
    }
}
