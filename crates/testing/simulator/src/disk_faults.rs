//! Faults of a machine's disk.

use std::path::Path;
use std::time::Duration;

use heronfield_simulated_disk::Damage;
use heronfield_simulated_disk::ReadFault;
use heronfield_storage::OpenMode;

use super::machine::{STATE_PATH, WAL_PATH};
use super::{Crash, NodeId, Simulation};

/// A group of files in a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskArea {
    /// The write-ahead log, with the voting record.
    Wal,
    /// The certificate, the base images and the history.
    State,
}

impl Simulation {
    /// Makes the replica on `machine` crash after `operation_count` more writes, syncs or renames.
    pub fn schedule_crash(&mut self, machine: NodeId, operation_count: u64, crash: Crash) {
        let machine = &mut self.machines[machine];
        machine.scheduled_crash = crash;
        machine.disk.crash_after_operations(operation_count);
    }

    /// Makes the next sync on `machine` fail. The replica must then exit.
    pub fn fail_next_sync(&mut self, machine: NodeId) {
        self.machines[machine].has_disk_error = true;
        self.machines[machine].disk.fail_next_sync();
    }

    /// Leaves `free_bytes` on the disk of `machine`, until the replica exits for lack of space.
    pub fn fill_disk(&mut self, machine: NodeId, free_bytes: u64) {
        let machine = &mut self.machines[machine];
        machine.has_disk_error = true;
        let capacity = machine.disk.get_used_space() + free_bytes;
        machine.disk.set_capacity(Some(capacity));
    }

    /// Cancels scheduled crashes and failures, and frees space.
    pub fn repair_disk(&mut self, machine: NodeId) {
        self.machines[machine].has_disk_error = false;
        self.machines[machine].disk.clear_faults();
    }

    /// Sets the largest time that a sync on `machine` takes.
    pub fn set_sync_latency(&mut self, machine: NodeId, latency: Duration) {
        self.machines[machine].sync_latency = latency;
    }

    /// Returns the total size of the files on `machine`, apart from the id index, which grows with every record.
    pub fn get_used_space(&self, machine: NodeId) -> u64 {
        let id_files = self.list_id_files(machine).into_iter();
        self.machines[machine].disk.get_used_space() - id_files.map(|file| file.1).sum::<u64>()
    }

    /// Returns the name and the size of each file of the id index on `machine`.
    pub fn list_id_files(&self, machine: NodeId) -> Vec<(String, u64)> {
        let files = self.machines[machine]
            .disk
            .list_files(Path::new(STATE_PATH));
        let names = files
            .into_iter()
            .filter_map(|(path, length)| Some((path.file_name()?.to_str()?.to_owned(), length)));
        names.filter(|file| file.0.starts_with("ids-")).collect()
    }

    /// Stops the replica on `machine` and empties its disk.
    pub fn wipe_disk(&mut self, machine: NodeId) {
        self.crash_replica(machine, Crash::Kill);
        let wiped = &mut self.machines[machine];
        wiped.disk.wipe_contents();
        // The proofs beside the key may be on the same disk. It then starts in the first epoch of that key.
        if wiped.process_number.is_multiple_of(2) {
            let committees = wiped.committee.list_committees();
            let first = committees
                .filter(|committee| wiped.find_index(committee).is_some())
                .last();
            wiped.set_committee(first.expect("the key has been a member's").clone());
        }
        wiped.has_lost_files = true;
        self.invariants.record_erasure(machine);
    }

    /// Copies the disk of `machine` for [`Self::restore_disk`].
    pub fn save_disk(&mut self, machine: NodeId) {
        let machine = &mut self.machines[machine];
        machine.saved_disk = Some((machine.disk.take_snapshot(), machine.committee.clone()));
    }

    /// Stops the replica on `machine` and restores the last copy of its disk, if there is one.
    pub fn restore_disk(&mut self, machine: NodeId) {
        if let Some((snapshot, committee)) = self.machines[machine].saved_disk.clone() {
            self.crash_replica(machine, Crash::Kill);
            self.machines[machine].disk.restore_snapshot(&snapshot);
            self.machines[machine].has_lost_files = true;
            self.machines[machine].set_committee(committee);
            self.invariants.record_erasure(machine);
        }
    }

    /// Damages one random file in `area`. Damage to the WAL stops the replica first.
    pub fn damage_file(&mut self, machine_id: NodeId, area: DiskArea, damage: Damage) {
        let directory = match area {
            DiskArea::Wal => {
                self.crash_replica(machine_id, Crash::PowerLoss);
                self.invariants.record_erasure(machine_id);
                WAL_PATH
            }
            DiskArea::State => {
                let machine = &mut self.machines[machine_id];
                machine.state_damage_process_number = Some(machine.process_number);
                machine.has_lost_files = true;
                STATE_PATH
            }
        };
        self.repair_disk(machine_id);
        let mut files = self.machines[machine_id]
            .disk
            .list_files(Path::new(directory));
        // A replica exits with an I/O error if a file disappears while it is being written.
        files.retain(|(path, length)| {
            *length > 0
                && (damage != Damage::Remove || path.extension() != Some("partial".as_ref()))
        });
        if !files.is_empty() {
            let (path, length) = self.random.draw_item(&files);
            let bit_index = self.random.draw_number(0..8 * length);
            tracing::info!(time = ?self.now, machine_id, ?damage, ?path, length, bit_index);
            self.apply_damage(machine_id, &path, damage, bit_index);
        }
    }

    fn apply_damage(&self, machine: NodeId, path: &Path, damage: Damage, bit_index: u64) {
        let disk = &self.machines[machine].disk;
        let file_system = disk.mount_file_system();
        let result = match damage {
            Damage::FlipBit => return disk.flip_bit(path, bit_index),
            Damage::FailRead => {
                return disk.set_read_fault(path, Some(ReadFault::Byte(bit_index / 8)));
            }
            Damage::Truncate => file_system
                .open_file(path, OpenMode::ReadWrite)
                .and_then(|file| file.set_length(bit_index / 8)),
            Damage::Remove => file_system.remove_file(path),
        };
        result.expect("the file exists and the disk has no scheduled fault");
    }
}
