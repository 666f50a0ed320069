//! Checkpoint votes and stable certificates.

use heronfield_protocol::{Checkpoint, Height, Signed, StableCertificate};
use heronfield_safety::Verified;

use super::{Agreement, Context};
use crate::block_store::BlockStore;

impl Agreement {
    /// Returns the stable certificate with the highest number.
    pub(crate) fn get_stable_certificate(&self) -> Option<&StableCertificate> {
        self.checkpoints.get_stable_certificate()
    }

    pub(crate) fn get_stable_checkpoint(&self) -> Option<Checkpoint> {
        Some(self.get_stable_certificate()?.statement)
    }

    pub(crate) fn get_stable_height(&self) -> Height {
        self.get_stable_checkpoint()
            .map_or(self.epoch.committee.get_start_block(), |stable| {
                stable.block
            })
            .height
    }

    /// Signs a checkpoint whose state is synced, as soon as the handshake allows.
    pub(crate) fn handle_local_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.checkpoints.set_local_checkpoint(checkpoint);
        self.sign_checkpoint();
    }

    /// Signs the local checkpoint that has waited for the handshake, if there is one.
    pub(crate) fn sign_checkpoint(&mut self) {
        self.checkpoints.sign_checkpoint(&mut self.signer);
    }

    /// Returns an alarm if blocks commit but checkpoints do not become stable.
    pub(crate) fn find_checkpoint_alarm(&self, store: &BlockStore) -> Option<(String, String)> {
        self.checkpoints.find_alarm(store.get_tail())
    }

    /// Adopts the certificate that the state stages have stored, if it is the newest.
    pub(crate) fn handle_stored_certificate(
        &mut self,
        certificate: StableCertificate,
        context: &mut Context<'_>,
    ) {
        if self.checkpoints.is_new(&certificate.statement)
            && !self.is_dropped(&certificate.statement.block, context.store)
            && let Ok(certificate) = Verified::new(certificate, &self.epoch.committee)
        {
            self.adopt_stable_certificate(certificate, context);
        }
    }

    pub(crate) fn handle_checkpoint_vote(&mut self, vote: Signed<Checkpoint>) {
        if !self.precedes_reset(&vote.statement.block)
            && self
                .record_vote(|agreement| &mut agreement.checkpoints.votes, vote)
                .is_ok()
            && self.checkpoints.is_new(&vote.statement)
        {
            self.checkpoints.votes.update_quorums(vote.statement);
        }
    }

    /// Certifies the highest quorum only: it supersedes the lower ones.
    pub(super) fn certify_checkpoints(&mut self, context: &mut Context<'_>) {
        while let Some(checkpoint) = self.checkpoints.pop_quorum() {
            if let Some(certificate) =
                self.build_certificate(|agreement| &mut agreement.checkpoints.votes, checkpoint)
            {
                self.adopt_stable_certificate(certificate, context);
            }
        }
    }

    pub(super) fn adopt_stable_certificate(
        &mut self,
        certificate: Verified<StableCertificate>,
        context: &mut Context<'_>,
    ) {
        // An honest signer has executed the block, so it is committed.
        self.raise_commit_target(certificate.statement.block, context);
        self.checkpoints.set_stable_certificate(certificate);
    }
}
