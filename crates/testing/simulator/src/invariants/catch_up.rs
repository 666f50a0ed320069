//! What a replica may skip: the blocks below a stable checkpoint, and some roots.

use heronfield_checker::ViolationKind;
use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::Height;

use super::{Invariants, NodeId};

/// Every replica computes the root of each checkpoint whose number is a multiple of this, so that certificates form.
const MANDATORY_ROOT_STRIDE: u64 = 8;

impl Invariants {
    /// Checks that `machine` executes every block after its loaded state, and gives that state up only for a stable
    /// checkpoint above those blocks. Without one, no peer has a later state to transfer.
    pub fn check_skipped_blocks(&mut self, machine: NodeId, command: &StateCommand) {
        let fed_heights = &mut self.machines[machine].process.fed_heights;
        let message = match command {
            StateCommand::Execute { generation, block } => {
                let height = block.block.height;
                let previous_height = fed_heights.insert(*generation, height);
                if previous_height.map(Height::get_next) == Some(height) {
                    return;
                }
                format!("executes height {height} after {previous_height:?}")
            }
            StateCommand::Synchronize { generation } => {
                let fed_height = fed_heights.get(generation).copied();
                let mut stable = self
                    .stable_checkpoints
                    .values()
                    .rev()
                    .chain(&self.dropped_checkpoints);
                if stable.any(|stable| Some(stable.block.height) > fed_height) {
                    return;
                }
                format!(
                    "skips the blocks above {fed_height:?}, of which no stable checkpoint covers any"
                )
            }
            _ => return,
        };
        self.add_violation(ViolationKind::NotRecovered, machine, message);
    }

    /// Checks that `machine` skips no mandatory root, and none before it has been ready. Until then it must match
    /// whichever checkpoint is stable.
    pub(super) fn check_skipped_roots(&mut self, machine: NodeId, event: &StateEvent) {
        let process = &mut self.machines[machine].process;
        match event {
            StateEvent::Loaded {
                generation,
                checkpoint,
                ..
            } => {
                process
                    .fed_heights
                    .insert(*generation, checkpoint.block.height);
                process.last_root_number = Some(checkpoint.number);
            }
            StateEvent::Unavailable => process.last_root_number = None,
            StateEvent::CheckpointReady(checkpoint) => {
                let Some(last_number) = &mut process.last_root_number else {
                    return;
                };
                let mut skipped = *last_number + 1..checkpoint.number;
                // Execution reports the next epoch's state, and history the last roots before it.
                *last_number = checkpoint.number.max(*last_number);
                let is_required = |number: &u64| {
                    !process.has_been_ready || number.is_multiple_of(MANDATORY_ROOT_STRIDE)
                };
                if let Some(number) = skipped.find(is_required) {
                    let message = format!("skips the required root of checkpoint {number}");
                    self.add_violation(ViolationKind::NotRecovered, machine, message);
                }
            }
            _ => {}
        }
    }
}
