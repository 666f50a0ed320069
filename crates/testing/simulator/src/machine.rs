//! A simulated machine: what survives the restart of its replica.

use std::path::Path;
use std::time::Duration;

use heronfield_byzantine::{ByzantineBehavior, ByzantineReplica};
use heronfield_consensus_stage::{VotingRecord, create_voting_record, encode_first_append};
use heronfield_protocol::status::DetailsStatus;
use heronfield_protocol::{Committee, Now, ReplicaIndex, SigningKey, Timestamp};
use heronfield_simulated_disk::{DiskSnapshot, SimulatedDisk};
use heronfield_storage::DataDirectory;
use heronfield_workload::Random;

use super::cluster_keys::{ClusterKeys, GENESIS_TIME};
use super::faults::Crash;
use super::hardware::Hardware;
use super::process::{Process, STAGE_COUNT};
use super::settings::Settings;

pub const DATA_PATH: &str = "/data";
pub const WAL_PATH: &str = "/data/wal";
pub const STATE_PATH: &str = "/data/state";

pub struct Machine {
    /// Its index in `committee`, if that lists its key.
    pub index: ReplicaIndex,
    /// The index in the identity of its data directory.
    pub directory_index: ReplicaIndex,
    pub consensus_key: SigningKey,
    /// The committee that it has stored last.
    pub committee: Committee,
    pub disk: SimulatedDisk,
    pub process: Option<Process>,
    /// Counts the starts of the replica.
    pub process_number: u64,
    /// Whether the replica has a twin or has been Byzantine. It then counts among the f for ever.
    pub is_byzantine: bool,
    pub byzantine_replica: Option<ByzantineReplica>,
    pub behavior: Option<ByzantineBehavior>,
    pub paused_until: Duration,
    /// The end of the last ordering step that was long enough to look like silence.
    pub stalled_until: Duration,
    /// The wall clock minus the true time.
    pub clock_offset_us: i64,
    /// The highest such offset with which its replica has started.
    pub max_start_clock_offset_us: i64,
    /// The largest latency of a step of each stage.
    pub stage_latencies: [Duration; STAGE_COUNT],
    pub sync_latency: Duration,
    pub hardware: Option<Hardware>,
    /// What happens when the disk reaches the operation at which it crashes.
    pub scheduled_crash: Crash,
    /// Whether a sync failure or a full disk explains an exit.
    pub has_disk_error: bool,
    /// Whether the next block with a transfer is altered on its way to execution.
    pub should_diverge: bool,
    /// The number of the process that was current when the state files were last damaged, until a
    /// later process becomes ready.
    pub state_damage_process_number: Option<u64>,
    pub saved_disk: Option<(DiskSnapshot, Committee)>,
    /// Whether a fault has ever removed or changed synced state files.
    pub has_lost_files: bool,
    /// What the last process has published.
    pub details_status: Option<DetailsStatus>,
}

impl Machine {
    /// Initializes the data directory of `index` on a copy of `opening_disk`.
    pub fn new(
        index: ReplicaIndex,
        opening_disk: &DiskSnapshot,
        settings: &Settings,
        keys: &ClusterKeys,
        random: &mut Random,
    ) -> Self {
        let disk = SimulatedDisk::new(random.draw_seed());
        disk.restore_snapshot(opening_disk);
        let machine = Self {
            index,
            directory_index: index,
            // No committee lists the first key of a spare machine.
            consensus_key: keys
                .consensus_keys
                .get(usize::from(index))
                .cloned()
                .unwrap_or(SigningKey::from_seed([0xFF; 32])),
            committee: keys.committee.clone(),
            behavior: None,
            disk,
            process: None,
            process_number: 0,
            is_byzantine: settings.twins.contains(&index),
            byzantine_replica: None,
            paused_until: Duration::ZERO,
            stalled_until: Duration::ZERO,
            clock_offset_us: 0,
            max_start_clock_offset_us: 0,
            stage_latencies: std::array::from_fn(|_| {
                random.draw_duration(settings.max_stage_latency)
            }),
            sync_latency: random.draw_duration(settings.max_sync_latency),
            hardware: settings.hardware,
            scheduled_crash: Crash::PowerLoss,
            has_disk_error: false,
            should_diverge: false,
            state_damage_process_number: None,
            saved_disk: None,
            has_lost_files: false,
            details_status: None,
        };
        machine.create_data_directory(settings, keys);
        machine
    }

    /// Returns the index of the voter or observer of `committee` that has the key of this machine.
    pub fn find_index(&self, committee: &Committee) -> Option<ReplicaIndex> {
        let key = self.consensus_key.get_public_key();
        let mut participants = committee.list_participants();
        Some(
            participants
                .find(|(_, member)| member.consensus_key == key)?
                .0,
        )
    }

    /// Replaces the stored committee, and returns the previous one.
    pub fn set_committee(&mut self, committee: Committee) -> Committee {
        self.index = self.find_index(&committee).unwrap_or(self.index);
        std::mem::replace(&mut self.committee, committee)
    }

    /// Writes the identity and the unused voting record of a founder.
    fn create_data_directory(&self, settings: &Settings, keys: &ClusterKeys) {
        let record = VotingRecord::new_unused(&self.committee);
        DataDirectory::create_for_replica(
            &*self.disk.mount_file_system(),
            Path::new(DATA_PATH),
            keys.get_identity(self.directory_index),
            &encode_first_append(&record),
        )
        .expect("the disk has no faults yet");
        create_voting_record(
            self.disk.mount_file_system(),
            WAL_PATH.as_ref(),
            settings.wal,
            &record,
        )
        .expect("the disk has no faults yet");
    }

    /// Returns what the running process reads at the simulated time `now`.
    pub fn read_clocks(&self, now: Duration) -> Now {
        let started_at = self.process.as_ref().map_or(now, Process::get_start_time);
        let true_time = GENESIS_TIME.saturating_add(now);
        Now {
            monotonic: now - started_at,
            wall: Timestamp(true_time.0.saturating_add_signed(self.clock_offset_us)),
        }
    }
}
