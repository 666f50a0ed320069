//! Asks all peers for the state that each has stored, for a transfer that finds no image of their newest one.
//!
//! If an image takes longer to write than two intervals, the newest state never has one on disk. A stored state always has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use heronfield_protocol::{Checkpoint, ReplicaIndex, Statement};
use heronfield_state_files::certified::CertifiedState;

use super::checkpoint_poll::CheckpointPoll;
use crate::StateAction;
use crate::context::RecoveryContext;
use crate::message::STORED_STATE_REQUEST_ID;

/// See the module documentation.
#[derive(Debug, Default)]
pub struct StoredStatePoll {
    poll: CheckpointPoll,
    /// The last answer of each peer, until it is taken.
    states: BTreeMap<ReplicaIndex, Arc<CertifiedState>>,
    next_peer: ReplicaIndex,
}

impl StoredStatePoll {
    /// Polls if that is due.
    pub fn send_poll(
        &mut self,
        context: &RecoveryContext,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) {
        self.poll
            .send_poll(context, STORED_STATE_REQUEST_ID, now, actions);
    }

    /// Keeps the state in `payload` if it is valid.
    pub fn handle_answer(
        &mut self,
        context: &RecoveryContext,
        sender: ReplicaIndex,
        payload: &[u8],
    ) {
        let known = self.states.get(&sender).map(|state| state.checkpoint);
        let is_new = |checkpoint: &Checkpoint| Some(*checkpoint) != known;
        if let Some(state) = self.poll.verify_answer(context, sender, payload, is_new) {
            self.states.insert(sender, Arc::new(state));
        }
    }

    /// Removes a state from `min_position` up to `newest`, and of the same view reset, so that it is a prefix of `newest`.
    /// The peers take turns, because a faulty one can name a state whose images no replica has.
    pub fn take_state(
        &mut self,
        min_position: (u64, u64),
        newest: &CertifiedState,
    ) -> Option<Arc<CertifiedState>> {
        let positions = min_position..=newest.checkpoint.get_position();
        let mut states = self.states.range(self.next_peer..).chain(&self.states);
        let (&peer, _) = states.find(|(_, state)| {
            positions.contains(&state.checkpoint.get_position())
                && state.get_reset_number() == newest.get_reset_number()
        })?;
        self.next_peer = ReplicaIndex(peer.0 + 1);
        self.states.remove(&peer)
    }
}
