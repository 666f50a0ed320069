//! Checkpoint votes and stable certificates.

use heronfield_protocol::{Checkpoint, Height, Now, Signed, StableCertificate};
use heronfield_safety::{RuleViolation, Verified};

use super::Consensus;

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
            .is_none_or(|stable| checkpoint.number > stable.number)
    }

    pub(super) fn get_stable_checkpoint(&self) -> Option<Checkpoint> {
        Some(self.stable_certificate.as_ref()?.statement)
    }

    pub(super) fn get_stable_height(&self) -> Height {
        self.get_stable_checkpoint()
            .map_or(Height(0), |stable| stable.block.height)
    }
}
