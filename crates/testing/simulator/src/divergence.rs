//! Silent divergence: one machine executes a transfer with another amount.

use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::operation::{decode_operations, encode_operations};
use heronfield_protocol::{Command, Operation, OperationId, Request, Write};

use super::{NodeId, Simulation};

/// Returns no operation for a malformed request.
fn list_operations(request: &Request) -> Vec<Operation<'_>> {
    let mut operations = Vec::new();
    decode_operations(
        request.get_payload(),
        request.get_operation_count(),
        &mut operations,
    )
    .map_or(Vec::new(), |()| operations)
}

fn list_transfer_ids(request: &Request) -> impl Iterator<Item = OperationId> {
    list_operations(request)
        .into_iter()
        .filter_map(|operation| match operation {
            Operation::Write(Write {
                id,
                command: Command::Transfer(_),
                ..
            }) => Some(id),
            _ => None,
        })
}

impl Simulation {
    /// Makes `machine` execute its next new transfer with another amount, as a memory error would.
    pub fn diverge_state(&mut self, machine: NodeId) {
        self.machines[machine].should_diverge = true;
    }

    /// Counts the transfers of `block`, if no machine has executed it before.
    pub(super) fn record_transfers(&mut self, block: &CommittedBlock) {
        let height = block.block.height;
        if height > self.counted_height {
            self.counted_height = height;
            for id in block.requests.iter().flat_map(list_transfer_ids) {
                self.transfer_heights.entry(id).or_insert(height);
                self.ordered_transfer_count += 1;
            }
        }
    }

    pub(super) fn alter_block_if_scheduled(&mut self, machine: NodeId, block: &mut CommittedBlock) {
        let height = block.block.height;
        for request in &mut block.requests {
            // An altered duplicate would change only its reply, not the state.
            if self.machines[machine].should_diverge
                && list_transfer_ids(request)
                    .any(|id| self.transfer_heights.get(&id) == Some(&height))
                && let Some(altered_request) = self.alter_amounts(request, 1 << machine)
            {
                tracing::info!(%height, "altering a request");
                *request = altered_request;
                self.machines[machine].should_diverge = false;
                self.invariants.record_divergence(machine);
            }
        }
    }

    /// Returns `request` with `bit` flipped in its amounts, or `None` if it holds no transfer.
    ///
    /// Each machine has its own bit. Two that diverge one after the other, with one wrong reply to a
    /// call that is still pending, would be more than f faults for that call.
    fn alter_amounts(&self, request: &Request, bit: i64) -> Option<Request> {
        let mut operations = list_operations(request);
        for operation in &mut operations {
            if let Operation::Write(Write {
                command: Command::Transfer(transfer),
                ..
            }) = operation
            {
                transfer.amount.0 ^= bit;
            }
        }
        let payload = encode_operations(&operations);
        // Execution does not verify signatures, so any key will do.
        let (cluster_id, key) = (
            self.keys.committee.get_cluster_id(),
            &self.keys.bank_keys[0],
        );
        let altered_request =
            Request::build_signed(*request.get_header(), &payload, cluster_id, key);
        altered_request
            .ok()
            .filter(|altered| altered.get_digest() != request.get_digest())
    }
}
