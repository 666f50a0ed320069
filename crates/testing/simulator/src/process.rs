//! One run of a replica: the real stages, with the queues that the threaded runtime has.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use heronfield_admission::{
    Charge, CreditScheduler, KeyDirectory, SharedCreditScheduler, TransferStage,
    compute_bank_loop_count,
};
use heronfield_consensus_stage::{
    ConsensusSetup, OrderingAction, OrderingInput, Persisted, RoleStage, VerificationJob,
    VerificationResult, WalCommand, WalStage,
};
use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{BankMessage, EpochConfig, Now, ReplicaIndex, VerifiedRequest};
use heronfield_safety::VotingRecord;
use heronfield_state::{StageId, StateAction, StateConfig, StateInput, StateStage, build_stages};
use heronfield_storage::DataDirectory;
use heronfield_workload::Random;

use super::bank_loop::BankLoop;
use super::cluster_keys::ClusterKeys;
use super::coverage::Coverage;
use super::hardware::Work;
use super::machine::{DATA_PATH, Machine};
use super::network::{Channel, Network, NodeId};
use super::settings::Settings;

pub const STAGE_COUNT: usize = 4 + StageId::ALL.len();

/// A part of a replica that has its own thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    BankLoop(usize),
    Ordering,
    Wal,
    Verifier(usize),
    State(StageId),
}

impl Stage {
    /// Returns a number below [`STAGE_COUNT`], which is equal for threads of one kind.
    pub fn get_index(self) -> usize {
        match self {
            Self::BankLoop(_) => 0,
            Self::Ordering => 1,
            Self::Wal => 2,
            Self::Verifier(_) => 3,
            Self::State(stage_id) => 4 + stage_id as usize,
        }
    }

    /// Returns the index in [`Process::threads`].
    pub fn get_thread_index(self) -> usize {
        match self {
            Self::BankLoop(index @ 1..) => STAGE_COUNT + 2 * (index - 1),
            Self::Verifier(index @ 1..) => STAGE_COUNT + 2 * (index - 1) + 1,
            _ => self.get_index(),
        }
    }
}

/// One result of a step of a stage.
pub enum StageOutput {
    Requests(Vec<VerifiedRequest>, Charge),
    BankSession(SessionCredential),
    BankMessage(NodeId, BankMessage),
    /// For the banks of any bank loop.
    Credits(Vec<AddressedMessage>),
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
    /// Its step needs this much more processor time, and then waits this long.
    Computing {
        cpu_time: Duration,
        wait_time: Duration,
    },
    /// Its step waits for the disk or the scheduler.
    Busy,
}

pub struct Process {
    _data_directory: DataDirectory,
    started_at: Duration,
    pub bank_loops: Vec<BankLoop>,
    pub bank_keys: KeyDirectory,
    pub credit_scheduler: SharedCreditScheduler,
    pub transfer: TransferStage<NodeId>,
    pub ordering: RoleStage,
    pub wal: WalStage,
    state_stages: Vec<Box<dyn StateStage>>,
    pub ordering_inputs: Vec<OrderingInput>,
    /// The bank loops' charges for the requests in `ordering_inputs`.
    pub ordering_charges: Vec<Charge>,
    pub wal_commands: Vec<WalCommand>,
    /// By verifier thread.
    pub verification_jobs: Vec<VecDeque<VerificationJob>>,
    pub state_inputs: [VecDeque<(StateInput, Option<Charge>)>; StageId::ALL.len()],
    pub threads: Vec<ThreadState>,
    /// The most inputs that a step of a state stage or a verifier takes.
    max_input_count: usize,
    /// The inputs that each state stage still takes before its next timer. As in the runtime, those are
    /// the inputs that were queued after the last one, so that they share a sync.
    batch_input_counts: [usize; StageId::ALL.len()],
    /// Ordering checks its invariants at one step in this many.
    check_interval: u64,
    ordering_step_count: u64,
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
        (now, instant): (Duration, Instant),
        random: &mut Random,
        coverage: &mut Coverage,
    ) -> Result<(Self, VotingRecord)> {
        let (index, file_system) = (machine.index, machine.disk.mount_file_system());
        let identity = keys.get_identity(machine.directory_index);
        let directory =
            DataDirectory::open_for_replica(&*file_system, Path::new(DATA_PATH), identity)?;
        let committee = &machine.committee;
        let wal_path = directory.get_wal_path();
        let (wal, log) =
            WalStage::open_log(file_system.clone(), &wal_path, settings.wal, committee)?;
        if log.had_torn_tail {
            coverage.count_path("wal_torn_tail");
        }
        if log.get_record().is_lost() {
            coverage.count_path("loss_reported_by_wal");
        }
        let setup = ConsensusSetup {
            epoch: EpochConfig::from_genesis(&keys.genesis, committee),
            index,
            consensus_key: machine.consensus_key.clone(),
            config: settings.consensus,
        };
        let nonce = random.draw_seed();
        let state_config = build_state_config(index, &directory, settings, random);
        let record = log.get_record().enter_epoch(committee, index)?;
        let core_count = machine
            .hardware
            .map_or(1, |hardware| hardware.core_count as usize);
        let loop_count = compute_bank_loop_count(core_count);
        let credit_scheduler = CreditScheduler::new_shared(instant);
        let create_loop = |_| {
            BankLoop::new(
                keys.committee.get_cluster_id(),
                credit_scheduler.clone(),
                instant,
            )
        };
        let process = Self {
            _data_directory: directory,
            started_at: now,
            bank_loops: (0..loop_count).map(create_loop).collect(),
            credit_scheduler,
            bank_keys: KeyDirectory::from_genesis(&keys.genesis),
            transfer: TransferStage::default(),
            ordering: RoleStage::new(setup, log, nonce, machine.read_clocks(now))?,
            wal,
            state_stages: build_stages(state_config, &keys.genesis, committee, file_system),
            ordering_charges: Vec::new(),
            ordering_inputs: Vec::new(),
            wal_commands: Vec::new(),
            verification_jobs: (0..loop_count).map(|_| VecDeque::new()).collect(),
            state_inputs: Default::default(),
            threads: vec![
                ThreadState::WaitingUntil(Duration::MAX);
                STAGE_COUNT + 2 * (loop_count - 1)
            ],
            // Where work takes time, the output of one input must not wait for the next.
            max_input_count: machine.hardware.map_or(usize::MAX, |_| 1),
            batch_input_counts: Default::default(),
            check_interval: if settings.has_exhaustive_checks {
                1
            } else {
                256
            },
            ordering_step_count: 0,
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
            Stage::BankLoop(index) => return self.bank_loops[index].get_due_time(),
            Stage::Ordering => (
                !self.ordering_inputs.is_empty(),
                Some(self.ordering.get_deadline()),
            ),
            Stage::Wal => (!self.wal_commands.is_empty(), None),
            Stage::Verifier(index) => (!self.verification_jobs[index].is_empty(), None),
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

    /// Returns the first of the verifier threads with the fewest queued and running jobs.
    pub fn choose_verifier(&self) -> usize {
        let count_jobs = |&index: &usize| {
            let thread = self.threads[Stage::Verifier(index).get_thread_index()];
            self.verification_jobs[index].len()
                + usize::from(!matches!(thread, ThreadState::WaitingUntil(_)))
        };
        (0..self.verification_jobs.len())
            .min_by_key(count_jobs)
            .unwrap_or_default()
    }

    /// Gives `stage` its queued input, and adds the cost of that to `work`. An error ends the process.
    pub fn run_step(
        &mut self,
        stage: Stage,
        now: Now,
        (network, node): (&mut Network, NodeId),
        work: &mut Work,
    ) -> Result<Vec<StageOutput>> {
        Ok(match stage {
            Stage::BankLoop(index) => {
                let bank_loop = &mut self.bank_loops[index];
                let get_status = || self.ordering.get_status(now);
                bank_loop
                    .input_interval
                    .update_duration(get_status, network.get_instant());
                let connections = &mut network.get_connections(node, Channel::Bank);
                bank_loop.run_iteration(connections, &self.bank_keys, work)
            }
            Stage::Ordering => self.run_ordering_step(now, work),
            Stage::Wal => {
                let commands = std::mem::take(&mut self.wal_commands);
                let persisted = self.wal.handle_commands(commands)?;
                self.wal.check_invariants();
                vec![StageOutput::Wal(persisted)]
            }
            // The runtime has several verifier threads, so results can overtake each other.
            Stage::Verifier(index) => {
                let jobs = &mut self.verification_jobs[index];
                let jobs = jobs.drain(..jobs.len().min(self.max_input_count)).rev();
                jobs.inspect(|job| work.add_signature_batch(job.get_request_count()))
                    .map(|job| StageOutput::Verifier(job.verify_signatures()))
                    .collect()
            }
            Stage::State(stage_id) => {
                let outputs = self.run_state_step(stage_id, now, work)?;
                self.transfer
                    .resume_connections(&mut network.get_connections(node, Channel::Transfer));
                outputs
            }
        })
    }

    fn run_ordering_step(&mut self, now: Now, work: &mut Work) -> Vec<StageOutput> {
        for input in self.ordering_inputs.drain(..) {
            work.add_ordering_input(&input);
            self.ordering.handle_input(input, now);
        }
        self.ordering_charges.clear();
        let mut actions = Vec::new();
        self.ordering.flush_actions(now, &mut actions);
        self.ordering_step_count += 1;
        if self.ordering_step_count.is_multiple_of(self.check_interval)
            && let Some(voter) = self.ordering.get_voter()
        {
            voter.check_invariants();
        }
        actions.into_iter().map(StageOutput::Ordering).collect()
    }

    /// Hands a `StateCommand::Prefetch` to execution at once. Its reads take no simulated time, so neither does the hint.
    pub fn apply_hint(&mut self, hint: heronfield_pipeline::StateCommand) {
        let stage = &mut self.state_stages[StageId::Execution as usize];
        let result = stage.handle_input(StateInput::Command(hint), Now::default(), &mut Vec::new());
        result.expect("a hint performs no I/O");
    }

    fn run_state_step(
        &mut self,
        stage_id: StageId,
        now: Now,
        work: &mut Work,
    ) -> Result<Vec<StageOutput>> {
        let stage = &mut self.state_stages[stage_id as usize];
        let inputs = &mut self.state_inputs[stage_id as usize];
        let mut actions = Vec::new();
        let remaining_count = &mut self.batch_input_counts[stage_id as usize];
        if *remaining_count == 0 {
            *remaining_count = inputs.len();
        }
        let input_count = self.max_input_count.min(*remaining_count);
        *remaining_count -= input_count;
        for (input, _charge) in inputs.drain(..input_count) {
            work.add_state_input(&input);
            stage.handle_input(input, now, &mut actions)?;
        }
        if *remaining_count == 0
            && stage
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
    let defaults = StateConfig::new(
        index,
        directory.get_state_path(),
        archive_path,
        random.draw_bytes(),
    );
    let size_factor = heronfield_protocol::Parameters::default().segment_record_count
        / settings.parameters.segment_record_count;
    StateConfig {
        is_parallel: false,
        history_cache_bytes: settings.history_cache_bytes,
        scrub_bytes_per_second: settings.scrub_bytes_per_second,
        removal_delay: settings.removal_delay,
        recent_block_bytes: settings.consensus.tail_bytes * 8,
        // With small segments, a transfer of a few records continues too.
        execution_time_per_record: defaults.execution_time_per_record * size_factor as u32,
        ..defaults
    }
}
