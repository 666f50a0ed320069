//! The limit on each peer's state-transfer messages that wait for the state stages.

use std::time::{Duration, Instant};

use heronfield_protocol::ReplicaIndex;

use crate::ConnectionTable;
use crate::budget::{ByteBudget, Charge};

/// The most bytes from one peer that may wait for the state stages.
const PEER_BUDGET_SIZE: usize = 16 << 20;
/// Added to the size of each message, so that the budget limits the message count too.
const MESSAGE_OVERHEAD_SIZE: usize = 16 << 10;
/// How often the budget of a paused peer is checked.
const RESUME_INTERVAL: Duration = Duration::from_millis(1);

/// Stops reading a peer whose budget is exhausted.
pub struct TransferStage<Id> {
    /// Indexed by peer.
    budgets: Vec<ByteBudget>,
    paused_connections: Vec<(ReplicaIndex, Id)>,
}

impl<Id: Copy + Ord> TransferStage<Id> {
    /// Creates a stage with a full budget for each of `replica_count` replicas.
    pub fn new(replica_count: usize) -> Self {
        Self {
            budgets: Vec::from_iter((0..replica_count).map(|_| ByteBudget::new(PEER_BUDGET_SIZE))),
            paused_connections: Vec::new(),
        }
    }

    /// Charges a frame of `frame_size` bytes from `sender`. The charge must live until a state stage
    /// has handled the frame. Returns `None` if the frame is dropped.
    pub fn admit_frame(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        id: Id,
        sender: ReplicaIndex,
        frame_size: usize,
    ) -> Option<Charge> {
        let budget = &self.budgets[usize::from(sender)];
        // Frames that were read before the pause still arrive, up to a margin; then they are dropped.
        let charge = (budget.get_charged_size() < 2 * PEER_BUDGET_SIZE)
            .then(|| budget.charge_bytes(frame_size + MESSAGE_OVERHEAD_SIZE));
        if budget.is_exhausted() && !self.paused_connections.contains(&(sender, id)) {
            connections.set_paused(id, true);
            self.paused_connections.push((sender, id));
        }
        charge
    }

    /// Resumes the peers that have budget again. Returns when it must be called next.
    pub fn resume_connections(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
    ) -> Option<Instant> {
        let has_budget =
            |(peer, _): &mut (ReplicaIndex, Id)| !self.budgets[usize::from(*peer)].is_exhausted();
        for (_, id) in self.paused_connections.extract_if(.., has_budget) {
            connections.set_paused(id, false);
        }
        (!self.paused_connections.is_empty()).then(|| connections.get_time() + RESUME_INTERVAL)
    }
}
