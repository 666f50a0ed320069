//! Wrong wall clocks, and the check that block time does not follow them.

use std::time::Duration;

use heronfield_checker::ViolationKind;

use crate::cluster_keys::GENESIS_TIME;
use crate::{NodeId, Simulation};

/// Correct clocks are at most this far from the true time, so any two agree within the protocol's bound.
pub(super) const MAX_CLOCK_OFFSET_US: u64 = 4_000_000;
/// That offset, a step too small to need confirmation, and a faulty leader's use of the allowed skew.
const MAX_BLOCK_TIME_LEAD: Duration = Duration::from_secs(24);

impl Simulation {
    /// Sets how far the wall clock of `machine` is from the true time.
    pub fn set_clock_offset(&mut self, machine: NodeId, offset_us: i64) {
        let previous_offset_us =
            std::mem::replace(&mut self.machines[machine].clock_offset_us, offset_us);
        self.invariants
            .expiry_checker
            .record_step(machine, previous_offset_us, offset_us);
    }

    /// Returns the block time of the newest stable checkpoint minus the true time.
    pub fn get_block_time_offset_us(&self) -> Option<i64> {
        let checkpoints = (0..self.machines.len())
            .filter_map(|machine| self.get_status(machine)?.stable_checkpoint);
        let block_time = checkpoints.map(|checkpoint| checkpoint.timestamp).max()?;
        Some(block_time.0 as i64 - GENESIS_TIME.saturating_add(self.now).0 as i64)
    }

    /// Checks that no clock step has advanced block time, unless a replica started during one.
    pub fn check_block_time(&mut self) {
        let offset_us = self.get_block_time_offset_us().unwrap_or_default();
        if offset_us > MAX_BLOCK_TIME_LEAD.as_micros() as i64
            && self
                .machines
                .iter()
                .all(|machine| machine.max_start_clock_offset_us <= MAX_CLOCK_OFFSET_US as i64)
        {
            let message = format!("block time is {offset_us} µs ahead at {:?}", self.now);
            self.invariants
                .violations
                .add_violation(ViolationKind::BlockTimeAhead, message);
        }
    }
}
