//! One replica's state stages, and what ordering knows of them.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use heronfield_protocol::status::{ArchiveStatus, DetailsStatus};
use heronfield_protocol::{Digest, Genesis, Now, ReplicaIndex};
use heronfield_simulated_disk::SimulatedDisk;
use heronfield_state::*;

use crate::workload::{ARCHIVE_PATH, STATE_PATH};

/// How a replica's server treats its answers.
#[derive(Clone, Copy, Debug)]
pub enum Behavior {
    Honest,
    Silent,
    /// Flips one bit of every payload.
    Corrupting,
    /// Alters only records, so it is still trusted when it is first asked for them.
    CorruptingRecords,
    /// Alters only the answers to the requests for the id index that this function selects.
    CorruptingIds(fn(IdRequest) -> bool),
    /// Drops the second half of every payload.
    Truncating,
    /// Repeats its first payload whatever the request.
    Replaying,
    /// Repeats its first answer to a checkpoint poll.
    Outdated,
    /// Claims to have nothing.
    Refusing,
    /// Claims to store every segment, and serves none.
    ClaimingEverySegment,
    /// Answers after 400 ms.
    Slow,
}

struct StageThread {
    stage: Box<dyn StateStage>,
    inputs: VecDeque<StateInput>,
    /// The actions of the last step, which ends at `busy_until`.
    actions: Vec<StateAction>,
    busy_until: Duration,
}

pub struct Replica {
    pub config: StateConfig,
    pub disk: SimulatedDisk,
    pub behavior: Behavior,
    /// A message takes the larger of the delays of its sender and its receiver.
    pub network_delay: Duration,
    /// The rate of the link that all incoming messages share, if it is limited.
    pub downlink_bytes_per_second: Option<u32>,
    pub downlink_busy_until: Duration,
    /// How long each sync blocks the stage that calls it.
    pub sync_duration: Duration,
    /// How long opening a file of the archive blocks the stage that calls it.
    pub archive_open_duration: Duration,
    /// How long each step of the recovery stage blocks it.
    pub recovery_step_duration: Duration,
    /// Empty while the replica is down.
    stages: Vec<StageThread>,
    /// The open generation and the next height to execute.
    pub feed: Option<(u64, u64)>,
    /// Whether committed blocks and certificates reach the replica.
    pub is_connected: bool,
    /// The height of a block that the replica will execute wrongly.
    pub corrupted_height: Option<u64>,
    pub may_diverge: bool,
    pub last_stable_number: Option<u64>,
    pub durable_number: Option<u64>,
    pub alarms: BTreeMap<&'static str, String>,
    pub archive: Option<ArchiveStatus>,
    pub details: Option<DetailsStatus>,
    pub counters: BTreeMap<StateCounter, u64>,
    /// The traffic of loading and repairing the state, without that of refilling the archive.
    pub received_bytes: usize,
    /// The `total` of the last progress report.
    pub total_load_bytes: u64,
    pub replies: BTreeMap<Digest, Bytes>,
    pub error: Option<StateError>,
}

impl Replica {
    pub fn new(index: usize, disk: SimulatedDisk) -> Self {
        let (index, seed) = (ReplicaIndex(index as u16), [index as u8; 32]);
        let defaults = StateConfig::new(index, STATE_PATH.into(), Some(ARCHIVE_PATH.into()), seed);
        Self {
            config: StateConfig {
                is_parallel: false,
                scrub_bytes_per_second: 0,
                index_bytes_per_second: 0,
                history_cache_bytes: 0,
                certificate_interval: Duration::from_millis(20),
                removal_delay: Duration::from_millis(30),
                low_disk_bytes: 0,
                ..defaults
            },
            disk,
            behavior: Behavior::Honest,
            network_delay: Duration::from_millis(2),
            downlink_bytes_per_second: None,
            downlink_busy_until: Duration::ZERO,
            sync_duration: Duration::ZERO,
            archive_open_duration: Duration::ZERO,
            recovery_step_duration: Duration::ZERO,
            stages: Vec::new(),
            feed: None,
            is_connected: true,
            corrupted_height: None,
            may_diverge: false,
            last_stable_number: None,
            durable_number: None,
            alarms: BTreeMap::new(),
            archive: None,
            details: None,
            counters: BTreeMap::new(),
            received_bytes: 0,
            total_load_bytes: 0,
            replies: BTreeMap::new(),
            error: None,
        }
    }

    pub fn start_process(&mut self, genesis: &Genesis) {
        self.config.hash_seed = Digest::hash_bytes("test", &self.config.hash_seed).0;
        let stages = build_stages(
            self.config.clone(),
            genesis,
            &genesis.build_committee(),
            self.disk.mount_file_system(),
        );
        self.stages = stages
            .into_iter()
            .map(|stage| StageThread {
                stage,
                inputs: VecDeque::new(),
                actions: Vec::new(),
                busy_until: Duration::ZERO,
            })
            .collect();
        self.last_stable_number = None;
        (self.received_bytes, self.error) = (0, None);
        self.counters.clear();
        self.alarms.clear();
        (self.archive, self.details) = (None, None);
    }

    pub fn lose_power(&mut self) {
        (self.stages, self.feed) = (Vec::new(), None);
        self.disk.lose_power();
    }

    pub fn kill_process(&mut self) {
        (self.stages, self.feed) = (Vec::new(), None);
        self.disk.kill_process();
    }

    /// Kills the process and empties its disk.
    pub fn replace_disk(&mut self) {
        self.kill_process();
        self.disk.wipe_contents();
        self.durable_number = None;
    }

    pub fn is_running(&self) -> bool {
        !self.stages.is_empty()
    }

    pub fn queue_input(&mut self, (stage_id, input): (StageId, StateInput)) {
        if let Some(thread) = self.stages.get_mut(stage_id as usize) {
            thread.inputs.push_back(input);
        }
    }

    /// Gives each stage its queued inputs and a timer if it is due. A fatal error stops the replica.
    pub fn run_stages(&mut self, now: Now, actions: &mut Vec<StateAction>) {
        let mut threads = StageId::ALL.into_iter().zip(&mut self.stages);
        let result = threads.try_for_each(|(stage_id, thread)| {
            if now.monotonic < thread.busy_until {
                return Ok(());
            }
            actions.append(&mut thread.actions);
            let (stage, start) = (&mut thread.stage, actions.len());
            let sync_count = self.disk.get_statistics().sync_count;
            let open_count = self.disk.get_open_count(ARCHIVE_PATH.as_ref());
            thread
                .inputs
                .drain(..)
                .try_for_each(|input| stage.handle_input(input, now, actions))?;
            let mut step_duration = Duration::ZERO;
            if stage
                .get_deadline()
                .is_some_and(|time| time <= now.monotonic)
            {
                stage.handle_input(StateInput::Timer, now, actions)?;
                if stage_id == StageId::Recovery {
                    step_duration = self.recovery_step_duration;
                }
            }
            let sync_count = self.disk.get_statistics().sync_count - sync_count;
            let open_count = self.disk.get_open_count(ARCHIVE_PATH.as_ref()) - open_count;
            thread.busy_until = now.monotonic
                + step_duration
                + self.sync_duration * sync_count as u32
                + self.archive_open_duration * open_count as u32;
            if now.monotonic < thread.busy_until {
                thread.actions = actions.split_off(start);
            }
            Ok(())
        });
        if let Err(error) = result {
            (self.stages, self.error) = (Vec::new(), Some(error));
        }
    }

    pub fn get_count(&self, counter: StateCounter) -> u64 {
        self.counters.get(&counter).copied().unwrap_or(0)
    }

    /// Returns the paths and lengths of the files in `directory` whose names start with `prefix`.
    pub fn list_files(&self, directory: &str, prefix: &str) -> Vec<(PathBuf, u64)> {
        let mut files = self.disk.list_files(Path::new(directory));
        files.retain(|(path, _)| {
            path.file_name()
                .unwrap()
                .to_str()
                .unwrap()
                .starts_with(prefix)
        });
        files
    }
}

/// Returns what `path` would hold after a power loss that drops every unsynced write.
pub fn read_synced_file(disk: &SimulatedDisk, path: &Path) -> Vec<u8> {
    let contents =
        heronfield_storage::read_file(&*disk.copy_synced_state().mount_file_system(), path);
    contents
        .unwrap()
        .unwrap_or_else(|| panic!("{path:?} does not exist"))
}
