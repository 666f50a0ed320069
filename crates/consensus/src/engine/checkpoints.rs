//! Checkpoint votes and stable certificates.

use std::time::Duration;

use heronfield_protocol::{
    Checkpoint, Height, Now, ReplicaIndex, Signed, StableCertificate, Statement,
};
use heronfield_safety::{RuleViolation, Verified};

use super::Consensus;

const STALL_ALARM_DELAY: Duration = Duration::from_secs(4);
const STALL_ALARM_BLOCK_COUNT: u64 = 16;

impl Consensus {
    /// Returns the stable certificate with the highest number.
    pub fn get_stable_certificate(&self) -> Option<&StableCertificate> {
        self.stable_certificate.as_deref()
    }

    /// Signs a checkpoint whose state is synced, as soon as the handshake allows.
    pub fn handle_local_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.unsigned_checkpoint = Some(checkpoint);
        self.sign_checkpoint();
    }

    /// Adopts the certificate that the state stages have stored, if it is the newest.
    pub fn handle_stored_certificate(&mut self, certificate: StableCertificate, now: Now) {
        if self.is_new_checkpoint(&certificate.statement)
            && let Ok(certificate) = Verified::new(certificate, &self.committee)
        {
            self.adopt_stable_certificate(certificate, now);
        }
    }

    pub(super) fn sign_checkpoint(&mut self) {
        if let Some(checkpoint) = self.unsigned_checkpoint.take()
            && self.is_new_checkpoint(&checkpoint)
            && self.signer.sign_checkpoint(checkpoint) == Err(RuleViolation::HandshakePending)
        {
            self.unsigned_checkpoint = Some(checkpoint);
        }
    }

    pub(super) fn handle_checkpoint_vote(&mut self, vote: Signed<Checkpoint>, now: Now) {
        if self
            .record_vote(|consensus| &mut consensus.checkpoints, vote, now)
            .is_ok()
            && self.is_new_checkpoint(&vote.statement)
            && self.has_quorum(&self.checkpoints, vote.statement)
        {
            self.checkpoint_quorums
                .insert(vote.statement.number, vote.statement);
        }
    }

    /// Certifies the highest quorum only: it supersedes the lower ones.
    pub(super) fn certify_checkpoints(&mut self, now: Now) {
        while let Some((_, checkpoint)) = self.checkpoint_quorums.pop_last() {
            if self.is_new_checkpoint(&checkpoint)
                && let Some(certificate) =
                    self.build_certificate(|consensus| &mut consensus.checkpoints, checkpoint, now)
            {
                self.adopt_stable_certificate(certificate, now);
            }
        }
    }

    pub(super) fn adopt_stable_certificate(
        &mut self,
        certificate: Verified<StableCertificate>,
        now: Now,
    ) {
        // An honest signer has executed the block, so it is committed.
        self.raise_commit_target(certificate.statement.block, now);
        self.stable_certificate = Some(certificate);
    }

    pub(super) fn is_new_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        self.get_stable_checkpoint()
            .is_none_or(|stable| checkpoint.get_position() > stable.get_position())
    }

    pub(super) fn get_stable_checkpoint(&self) -> Option<Checkpoint> {
        Some(self.stable_certificate.as_ref()?.statement)
    }

    /// Returns whether over f replicas, and so an honest one, have signed no checkpoint within half of
    /// the run-ahead bound. Only then may that bound suspend a timer. A ready peer whose prepares are
    /// as old does not count: the leader may be excluding it, and another leader would not.
    pub(super) fn is_honest_checkpoint_late(&self, now: Now) -> bool {
        let tip = self.get_tip_position();
        let is_old = |height: Option<Height>| {
            self.tail
                .count_wal_bytes(height.unwrap_or_default(), tip.block.height, tip.offset)
                > self.config.run_ahead_bytes / 2
        };
        let is_late = |&replica: &ReplicaIndex| {
            let peer = &self.peers[replica];
            let (prepare, checkpoint) = (
                self.prepares.get_latest(replica),
                self.checkpoints.get_latest(replica),
            );
            let is_excluded = peer.is_live(now.monotonic)
                && peer.report.is_some_and(|report| report.is_ready)
                && is_old(prepare.map(|vote| vote.statement.0.height));
            !is_excluded && is_old(checkpoint.map(|vote| vote.statement.block.height))
        };
        self.committee.list_replicas().filter(is_late).count() > self.committee.get_fault_limit()
    }

    /// Returns an alarm if blocks commit but checkpoints do not become stable.
    pub(super) fn find_checkpoint_alarm(&self) -> Option<(String, String)> {
        let stable = self.get_stable_checkpoint()?;
        let lag = self
            .tail
            .get_tip_timestamp()
            .duration_since(stable.timestamp);
        let block_count = self.tail.get_tip().height.count_since(stable.block.height);
        // One block after an outage is far ahead in time, but has had no chance of a checkpoint.
        (lag > self.checkpoint_interval + STALL_ALARM_DELAY
            && block_count > STALL_ALARM_BLOCK_COUNT)
            .then(|| {
                let text = format!(
                    "no checkpoint has become stable for {} s of block time after checkpoint {}; \
                 ordering stops at the run-ahead bound",
                    lag.as_secs(),
                    stable.number
                );
                ("checkpoint_stalled".to_owned(), text)
            })
    }

    pub(super) fn get_stable_height(&self) -> Height {
        self.get_stable_checkpoint()
            .map_or(Height(0), |stable| stable.block.height)
    }
}
