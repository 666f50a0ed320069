//! The operators' steps of a view reset, on the disks of stopped replicas.

use heronfield_protocol::Height;
use heronfield_recovery::WalStage;
use heronfield_recovery::view_reset::{Report, StoppedReplica};
use heronfield_state::StoredState;

use super::machine::{STATE_PATH, WAL_PATH};
use super::{NodeId, Simulation};

impl Simulation {
    /// Opens the WAL of the stopped replica on `machine`.
    pub fn open_stopped_replica(&self, machine: NodeId) -> StoppedReplica {
        let (machine, keys) = (&self.machines[machine], &self.keys);
        let file_system = machine.disk.mount_file_system();
        let log = WalStage::open_log(
            file_system,
            WAL_PATH.as_ref(),
            self.settings.wal,
            &keys.committee,
        );
        let key = keys.consensus_keys[usize::from(machine.index)].clone();
        StoppedReplica::new(
            &keys.genesis,
            machine.index,
            key,
            log.expect("the disk has no faults"),
        )
    }

    /// Returns the report of the stopped replica on `machine`, after a round trip through its file format.
    pub fn create_reset_report(&mut self, machine: NodeId) -> Report {
        let (genesis, nonce) = (&self.keys.genesis, self.random.draw_seed());
        let file_system = self.machines[machine].disk.mount_file_system();
        let state = StoredState::open_directory(&file_system, genesis, STATE_PATH.as_ref(), &[]);
        let certificate = state
            .ok()
            .and_then(|state| state.get_certificate().cloned());
        let replica = self.open_stopped_replica(machine);
        let report = replica.create_report(certificate, nonce, self.read_wall_clock(machine));
        let key = &self.keys.tls_keys[usize::from(self.machines[machine].index)];
        let contents = report
            .expect("the disk has no faults")
            .sign_report(genesis, key);
        Report::verify_report(&contents, genesis).expect("the report has just been signed")
    }

    /// Tells the checks that a view reset has dropped the blocks above `height`, so that others may
    /// take their heights. It needs [`super::Settings::has_exhaustive_checks`].
    pub fn forget_blocks_above(&mut self, height: Height) {
        self.invariants
            .forget_blocks_above(height, &self.keys, &self.settings);
        self.counted_height = self.counted_height.min(height);
    }
}
