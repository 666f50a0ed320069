//! Checkpoint votes and stable certificates.

use heronfield_protocol::{Checkpoint, Height, Now, ReplicaIndex, Signed, StableCertificate};
use heronfield_safety::Verified;

use super::Consensus;
use crate::config::IDLE_BLOCK_INTERVAL;

impl Consensus {
    /// Returns the stable certificate with the highest number.
    pub fn get_stable_certificate(&self) -> Option<&StableCertificate> {
        self.checkpoints.get_stable_certificate()
    }

    /// Signs a checkpoint whose state is synced, as soon as the handshake allows.
    pub fn handle_local_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.checkpoints.set_local_checkpoint(checkpoint);
        self.checkpoints.sign_checkpoint(&mut self.signer);
    }

    /// Adopts the certificate that the state stages have stored, if it is the newest.
    pub fn handle_stored_certificate(&mut self, certificate: StableCertificate, now: Now) {
        if self.checkpoints.is_new(&certificate.statement)
            && !self.is_dropped(&certificate.statement.block)
            && let Ok(certificate) = Verified::new(certificate, &self.committee)
        {
            self.adopt_stable_certificate(certificate, now);
        }
    }

    pub(super) fn handle_checkpoint_vote(&mut self, vote: Signed<Checkpoint>, now: Now) {
        if !self.precedes_reset(&vote.statement.block)
            && self
                .record_vote(|consensus| &mut consensus.checkpoints.votes, vote, now)
                .is_ok()
            && self.checkpoints.is_new(&vote.statement)
        {
            self.checkpoints.votes.update_quorums(vote.statement);
        }
    }

    /// Certifies the highest quorum only: it supersedes the lower ones.
    pub(super) fn certify_checkpoints(&mut self, now: Now) {
        while let Some(checkpoint) = self.checkpoints.pop_quorum() {
            if let Some(certificate) = self.build_certificate(
                |consensus| &mut consensus.checkpoints.votes,
                checkpoint,
                now,
            ) {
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
        self.checkpoints.set_stable_certificate(certificate);
    }

    pub(super) fn get_stable_checkpoint(&self) -> Option<Checkpoint> {
        Some(self.get_stable_certificate()?.statement)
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
        // A peer that has just become ready has had no proposal to vote for.
        let first_vote_time = 2 * (IDLE_BLOCK_INTERVAL + self.vote_delay);
        let is_late = |&replica: &ReplicaIndex| {
            let peer = &self.peers[replica];
            let (prepare, checkpoint) = (
                self.prepares.get_latest(replica),
                self.checkpoints.votes.get_latest(replica),
            );
            let is_excluded = peer.is_live(now.monotonic)
                && peer.report.is_some_and(|report| report.is_ready)
                && self
                    .unready_times
                    .get(&replica)
                    .is_none_or(|&at| now.monotonic > at + first_vote_time)
                && is_old(prepare.map(|vote| vote.statement.0.height));
            !is_excluded && is_old(checkpoint.map(|vote| vote.statement.block.height))
        };
        self.committee.list_replicas().filter(is_late).count() > self.committee.get_fault_limit()
    }

    pub(super) fn get_stable_height(&self) -> Height {
        self.get_stable_checkpoint()
            .map_or(Height(0), |stable| stable.block.height)
    }
}
