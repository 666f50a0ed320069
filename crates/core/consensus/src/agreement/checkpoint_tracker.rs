//! The checkpoints between their execution and their stable certificate.

use std::time::Duration;

use heronfield_protocol::{Checkpoint, Committee, StableCertificate, Statement};
use heronfield_safety::{RuleViolation, Signer, Verified};

use super::vote_log::VoteLog;
use crate::block_store::CommittedTail;

/// The checkpoint votes kept per replica: more than the run-ahead bound can leave unstable.
const CHECKPOINT_VOTE_CAPACITY: usize = 1024;
const STALL_ALARM_DELAY: Duration = Duration::from_secs(4);
const STALL_ALARM_BLOCK_COUNT: u64 = 16;

/// The newest stable certificate, and the votes for later checkpoints.
#[derive(Debug)]
pub(crate) struct CheckpointTracker {
    pub(crate) votes: VoteLog<Checkpoint>,
    stable_certificate: Option<Verified<StableCertificate>>,
    /// A local checkpoint that the signer has not accepted yet.
    unsigned_checkpoint: Option<Checkpoint>,
    /// The longest block time between two checkpoints.
    interval: Duration,
}

impl CheckpointTracker {
    pub(crate) fn new(committee: &Committee, interval: Duration) -> Self {
        Self {
            votes: VoteLog::new(committee, CHECKPOINT_VOTE_CAPACITY),
            stable_certificate: None,
            unsigned_checkpoint: None,
            interval,
        }
    }

    pub(crate) fn get_stable_certificate(&self) -> Option<&StableCertificate> {
        self.stable_certificate.as_deref()
    }

    pub(crate) fn set_stable_certificate(&mut self, certificate: Verified<StableCertificate>) {
        self.stable_certificate = Some(certificate);
    }

    pub(crate) fn clear_stable_certificate(&mut self) {
        self.stable_certificate = None;
    }

    /// Returns whether `checkpoint` ranks above the stable one.
    pub(crate) fn is_new(&self, checkpoint: &Checkpoint) -> bool {
        self.get_stable_certificate()
            .is_none_or(|stable| checkpoint.get_position() > stable.statement.get_position())
    }

    /// Makes `checkpoint` the next that [`Self::sign_checkpoint`] signs.
    pub(crate) fn set_local_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.unsigned_checkpoint = Some(checkpoint);
    }

    /// Signs the local checkpoint, or keeps it while the handshake is pending.
    pub(crate) fn sign_checkpoint(&mut self, signer: &mut Signer) {
        if let Some(checkpoint) = self.unsigned_checkpoint.take()
            && self.is_new(&checkpoint)
            && signer.sign_checkpoint(checkpoint) == Err(RuleViolation::HandshakePending)
        {
            self.unsigned_checkpoint = Some(checkpoint);
        }
    }

    /// Removes and returns the highest new checkpoint with q votes.
    pub(crate) fn pop_quorum(&mut self) -> Option<Checkpoint> {
        loop {
            let checkpoint = self.votes.pop_highest_quorum()?;
            if self.is_new(&checkpoint) {
                return Some(checkpoint);
            }
        }
    }

    /// Returns an alarm if blocks commit to `tail` but checkpoints do not become stable.
    pub(crate) fn find_alarm(&self, tail: &CommittedTail) -> Option<(String, String)> {
        let stable = self.get_stable_certificate()?.statement;
        let lag = tail.get_tip_timestamp().duration_since(stable.timestamp);
        let block_count = tail.get_tip().height.count_since(stable.block.height);
        // One block after an outage is far ahead in time, but has had no chance of a checkpoint.
        let is_stalled =
            lag > self.interval + STALL_ALARM_DELAY && block_count > STALL_ALARM_BLOCK_COUNT;
        is_stalled.then(|| {
            let text = format!(
                "no checkpoint has become stable for {} s of block time after checkpoint {}; \
                 ordering stops at the run-ahead bound",
                lag.as_secs(),
                stable.number
            );
            ("checkpoint_stalled".to_owned(), text)
        })
    }
}
