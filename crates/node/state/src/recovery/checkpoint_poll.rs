//! Asks all peers for their newest stable checkpoint.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_protocol::{Checkpoint, ReplicaIndex, decode_value};
use heronfield_state_files::certified::{CertifiedState, ClaimedState};

use crate::context::RecoveryContext;
use crate::{StateAction, TransferMessage, TransferRequest};

/// The request id of every poll. An answer to an earlier poll is as good as any.
pub const POLL_REQUEST_ID: u64 = 0;
/// Polls per request timeout.
const POLLS_PER_TIMEOUT: u32 = 5;

/// Polls periodically, and verifies at most one answer per peer and poll.
#[derive(Debug, Default)]
pub struct CheckpointPoll {
    next_poll: Duration,
    awaited_peers: BTreeSet<ReplicaIndex>,
    answered_peers: BTreeSet<ReplicaIndex>,
    /// The peers that have answered that they have no checkpoint.
    empty_peers: BTreeSet<ReplicaIndex>,
}

impl CheckpointPoll {
    /// Returns when the next poll is due.
    pub fn get_deadline(&self) -> Duration {
        self.next_poll
    }

    /// Returns whether more than f peers have shown a checkpoint, so that an honest one has, or 2f have
    /// answered at all. The others may be down, so no further answer can be expected.
    pub fn has_honest_answer(&self, context: &RecoveryContext) -> bool {
        let committee = context.get_committee();
        committee.is_weak_quorum(self.answered_peers.len())
            || self.count_answers() >= committee.get_quorum_peer_count()
    }

    /// Returns whether f peers have answered. With this replica they are more than can have missed a
    /// view reset, so ordering can learn of any reset from one of them.
    pub fn has_reset_witness(&self, context: &RecoveryContext) -> bool {
        self.count_answers() >= context.get_committee().get_fault_limit()
    }

    fn count_answers(&self) -> usize {
        self.answered_peers.union(&self.empty_peers).count()
    }

    /// Records that `sender` has no checkpoint.
    pub fn record_empty_answer(&mut self, sender: ReplicaIndex) {
        self.empty_peers.insert(sender);
    }

    /// Polls if that is due.
    pub fn send_poll(
        &mut self,
        context: &RecoveryContext,
        request_id: u64,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) {
        if now < self.next_poll {
            return;
        }
        self.next_poll = now + context.config.request_timeout / POLLS_PER_TIMEOUT;
        self.awaited_peers = context.list_peers().into_iter().collect();
        actions.extend(self.awaited_peers.iter().map(|&receiver| {
            let message = TransferMessage::Request {
                request_id,
                request: TransferRequest::Checkpoint,
            };
            StateAction::Peer { receiver, message }
        }));
    }

    /// Returns the state in `payload` if it is valid and its checkpoint satisfies `is_candidate`.
    pub fn verify_answer(
        &mut self,
        context: &RecoveryContext,
        sender: ReplicaIndex,
        payload: &[u8],
        is_candidate: impl FnOnce(&Checkpoint) -> bool,
    ) -> Option<CertifiedState> {
        self.awaited_peers.take(&sender)?;
        self.answered_peers.insert(sender);
        let claim: ClaimedState = decode_value(payload).ok()?;
        let certificate = claim.certificate.as_ref();
        if !is_candidate(certificate.map_or(&context.opening, |certificate| &certificate.statement))
        {
            return None;
        }
        // Retired keys may have leaked, so of an earlier epoch only the state with the proven seal counts.
        let committee = context.get_committee();
        let state = claim.verify_certificate(&committee, &context.opening)?;
        committee
            .trusts_checkpoint(&state.checkpoint)
            .then_some(state)
    }
}
