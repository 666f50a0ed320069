//! One replica's ordering and WAL stages. Whatever they start completes in the next round.

use std::path::Path;

use heronfield_consensus_stage::{
    ConsensusConfig, ConsensusSetup, OrderingAction, OrderingInput, OrderingStage, VotingRecord,
    WalCommand, WalStage, create_voting_record,
};
use heronfield_pipeline::StateCommand;
use heronfield_protocol::{
    Block, Committee, EpochConfig, Genesis, Now, PeerMessage, ReplicaIndex, SigningKey,
};
use heronfield_simulated_disk::SimulatedDisk;
use heronfield_storage::WalConfig;

use crate::state_model::StateModel;

const WAL_PATH: &str = "/wal";
const WAL_CONFIG: WalConfig = WalConfig {
    segment_size: 64 << 10,
    prewritten_segment_count: 1,
};

/// What all replicas are started with.
pub struct ClusterKeys {
    pub genesis: Genesis,
    pub committee: Committee,
    pub consensus_keys: Vec<SigningKey>,
}

/// What a replica has done in one round.
#[derive(Default)]
pub struct RoundOutput {
    /// Each for one peer, or for all of them.
    pub messages: Vec<(Option<ReplicaIndex>, PeerMessage)>,
    pub executed_blocks: Vec<Block>,
    pub has_exited: bool,
}

pub struct Replica {
    pub stage: OrderingStage,
    /// The inputs of the next round.
    pub inputs: Vec<OrderingInput>,
    index: ReplicaIndex,
    disk: SimulatedDisk,
    wal: WalStage,
    wal_commands: Vec<WalCommand>,
    state: StateModel,
}

impl Replica {
    pub fn new(keys: &ClusterKeys, index: ReplicaIndex, now: Now) -> Self {
        let disk = SimulatedDisk::new(index.0.into());
        create_voting_record(
            disk.mount_file_system(),
            Path::new(WAL_PATH),
            WAL_CONFIG,
            &VotingRecord::new_unused(&keys.committee),
        )
        .expect("the disk has no faults");
        Self::start_process(keys, index, disk, StateModel::default(), now)
    }

    /// Drops what is not synced, and starts again.
    pub fn restart_process(&mut self, keys: &ClusterKeys, now: Now) {
        self.disk.lose_power();
        let state = std::mem::take(&mut self.state);
        *self = Self::start_process(keys, self.index, self.disk.clone(), state, now);
    }

    fn start_process(
        keys: &ClusterKeys,
        index: ReplicaIndex,
        disk: SimulatedDisk,
        mut state: StateModel,
        now: Now,
    ) -> Self {
        let (wal, log) = WalStage::open_log(
            disk.mount_file_system(),
            Path::new(WAL_PATH),
            WAL_CONFIG,
            &keys.committee,
        )
        .expect("the disk has no faults");
        let setup = ConsensusSetup {
            epoch: EpochConfig::from_genesis(&keys.genesis, &keys.committee),
            index,
            consensus_key: keys.consensus_keys[usize::from(index)].clone(),
            // Limits that a short scenario can reach.
            config: ConsensusConfig {
                window_block_count: 4,
                run_ahead_bytes: 512 << 10,
                tail_bytes: 16 << 10,
                pool_bytes: 64 << 10,
                ..ConsensusConfig::default()
            },
        };
        let loaded = state.load_state(keys.genesis.build_checkpoint(&keys.committee));
        Self {
            stage: OrderingStage::new(setup, log, now.wall.0, now),
            inputs: vec![OrderingInput::State(loaded)],
            index,
            disk,
            wal,
            wal_commands: Vec::new(),
            state,
        }
    }

    pub fn run_round(&mut self, now: Now) -> RoundOutput {
        let mut output = RoundOutput::default();
        if !self.wal_commands.is_empty() {
            let persisted = self
                .wal
                .handle_commands(std::mem::take(&mut self.wal_commands));
            let persisted = persisted.expect("the disk has no faults");
            self.wal.check_invariants();
            let messages = persisted.get_messages().iter();
            output
                .messages
                .extend(messages.map(|message| (None, message.clone())));
            self.inputs.push(OrderingInput::Persisted(persisted));
        }
        for input in self.inputs.drain(..) {
            self.stage.handle_input(input, now);
        }
        let mut actions = Vec::new();
        self.stage.flush_actions(now, &mut actions);
        self.stage.check_invariants();
        // Peers' reports enter the arithmetic of the deadline.
        std::hint::black_box(self.stage.get_deadline());
        for action in actions {
            self.perform_action(action, &mut output);
        }
        output
    }

    fn perform_action(&mut self, action: OrderingAction, output: &mut RoundOutput) {
        match action {
            OrderingAction::Send { peer, message } => output.messages.push((Some(peer), message)),
            OrderingAction::Broadcast(message) => output.messages.push((None, message)),
            OrderingAction::Verify(job) => self
                .inputs
                .push(OrderingInput::Verified(job.verify_signatures())),
            OrderingAction::Wal(command) => self.wal_commands.push(*command),
            OrderingAction::State(command) => {
                if let StateCommand::Execute { block, .. } = &command {
                    output.executed_blocks.push(block.block.clone());
                }
                let events = self.state.handle_command(command);
                self.inputs
                    .extend(events.into_iter().map(OrderingInput::State));
            }
            OrderingAction::EnterEpoch(_)
            | OrderingAction::Refuse(_)
            | OrderingAction::NotifyBanks(_) => {}
            OrderingAction::Exit => output.has_exited = true,
        }
    }
}
