//! The operators' steps of a view reset, on the disks of stopped replicas.

use heronfield_admin::view_reset::{Report, StoppedReplica};
use heronfield_admin::{StateInventory, StoredState};
use heronfield_consensus::LogEntry;
use heronfield_consensus_stage::{RecoveredLog, WalStage};
use heronfield_protocol::peer_message::LatestCertificates;
use heronfield_protocol::{Committee, Height};
use heronfield_safety::DurableLog;
use heronfield_storage::{
    DataDirectory, IoError, create_directory_durably, read_file, replace_file,
};

use super::machine::{DATA_PATH, Machine, STATE_PATH};
use super::{NodeId, Simulation};

impl Simulation {
    /// Returns the committee of the genesis file.
    pub fn get_committee(&self) -> &Committee {
        &self.keys.committee
    }

    /// Copies the state of the stopped replica on `source` over that of `machine`, as the
    /// restore of a backup does.
    pub fn copy_state(&mut self, source: NodeId, machine: NodeId) -> Result<(), IoError> {
        let [source_files, files] =
            [source, machine].map(|node| self.machines[node].disk.mount_file_system());
        create_directory_durably(&*files, STATE_PATH.as_ref())?;
        for (path, _) in self.machines[machine].disk.list_files(STATE_PATH.as_ref()) {
            files.remove_file(&path)?;
        }
        for (path, _) in self.machines[source].disk.list_files(STATE_PATH.as_ref()) {
            replace_file(
                &*files,
                &path,
                &read_file(&*source_files, &path)?.unwrap_or_default(),
            )?;
        }
        Ok(())
    }

    /// Opens the WAL of the stopped replica on `machine`.
    pub(super) fn open_wal(&self, machine: NodeId) -> (WalStage, RecoveredLog) {
        let (machine, keys) = (&self.machines[machine], &self.keys);
        let file_system = machine.disk.mount_file_system();
        let identity = keys.get_identity(machine.directory_index);
        let directory =
            DataDirectory::open_for_replica(&*file_system, DATA_PATH.as_ref(), identity);
        let wal_path = directory.expect("the replica is stopped").get_wal_path();
        let (wal, mut log) = WalStage::open_log(
            file_system,
            &wal_path,
            self.settings.wal,
            &machine.committee,
        )
        .expect("the disk has no faults");
        log.enter_epoch(&machine.committee, machine.index)
            .expect("the machine has entered that epoch");
        (wal, log)
    }

    /// Replaces the certificates in the WAL of the stopped replica on `machine`.
    pub fn log_certificates(&self, machine: NodeId, certificates: LatestCertificates) {
        let (mut wal, log) = self.open_wal(machine);
        let entry = LogEntry {
            certificates,
            ..LogEntry::default()
        };
        wal.build_append(&entry)
            .append_and_sync(&log.record)
            .expect("the disk has no faults");
    }

    /// Opens the WAL and the key of the stopped replica on `machine`.
    pub fn open_stopped_replica(&self, machine: NodeId) -> StoppedReplica {
        let Machine {
            index,
            committee,
            consensus_key,
            ..
        } = &self.machines[machine];
        StoppedReplica::new(
            committee.clone(),
            *index,
            consensus_key.clone(),
            self.open_wal(machine),
        )
    }

    /// Returns the report of the stopped replica on `machine`, after a round trip through its file format.
    pub fn create_reset_report(&mut self, machine: NodeId) -> Report {
        let (genesis, nonce) = (&self.keys.genesis, self.random.draw_seed());
        let committee = &self.machines[machine].committee;
        let file_system = self.machines[machine].disk.mount_file_system();
        let state =
            StoredState::open_directory(&file_system, genesis, committee, STATE_PATH.as_ref(), &[]);
        let certificate = state
            .ok()
            .and_then(|state| state.get_certificate().cloned());
        let replica = self.open_stopped_replica(machine);
        let mut report = replica
            .create_report(certificate, nonce)
            .expect("the disk has no faults");
        if self.invariants.has_sealed_block() {
            report.inventory = StateInventory::read_directory(
                &file_system,
                genesis,
                committee,
                STATE_PATH.as_ref(),
            )
            .expect("the disk has no faults");
        }
        let key = &self.keys.tls_keys[usize::from(self.machines[machine].index)];
        let contents = report.sign_report(committee, key);
        Report::verify_report(&contents, committee).expect("the report has just been signed")
    }

    /// Tells the checks that a view reset has dropped the blocks above `height`, so that others may
    /// take their heights. It needs [`super::Settings::has_exhaustive_checks`].
    pub fn forget_blocks_above(&mut self, height: Height) {
        self.invariants
            .forget_blocks_above(height, &self.keys, &self.settings);
        self.counted_height = self.counted_height.min(height);
    }
}
