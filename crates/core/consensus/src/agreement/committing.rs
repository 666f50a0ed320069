//! Turns commit votes and peers' certificates into the commit target.

use heronfield_protocol::peer_message::LatestCertificates;
use heronfield_protocol::{BlockRef, Certificate, Commit, Height, ReplicaIndex, Signed};
use heronfield_safety::Verified;

use super::{Agreement, Context, Event};

impl Agreement {
    pub(crate) fn handle_commit(&mut self, vote: Signed<Commit>) {
        let block = vote.statement.0;
        if block.view == self.get_view() && vote.signer != self.index {
            self.view.slow_path.record_commit_vote(block.height);
        }
        if self
            .record_vote(|agreement| &mut agreement.commits, vote)
            .is_ok()
            && self.is_new_commit(&block)
            && !self.precedes_reset(&block)
        {
            self.commits.update_quorums(vote.statement);
        }
    }

    /// Builds the certificates for which enough fast, commit or checkpoint votes have arrived.
    pub(crate) fn certify_commits(&mut self, context: &mut Context<'_>) {
        self.certify_fast_votes(context);
        self.certify_commit_votes(context);
        self.certify_checkpoints(context);
    }

    /// Builds the certificate of the highest quorum with valid signatures. It commits the lower
    /// blocks too. Unverified votes would be safe to commit on, but would convince no peer that the
    /// faulty voters have left out.
    fn certify_commit_votes(&mut self, context: &mut Context<'_>) {
        while let Some(commit) = self.commits.pop_highest_quorum() {
            if self.is_new_commit(&commit.0)
                && let Some(certificate) =
                    self.build_certificate(|agreement| &mut agreement.commits, commit)
            {
                self.adopt_commit_certificate(certificate, context);
            }
        }
    }

    /// Adopts those of `certificates` that are valid and newer than this replica's.
    pub(crate) fn handle_certificates(
        &mut self,
        sender: ReplicaIndex,
        mut certificates: LatestCertificates,
        context: &mut Context<'_>,
    ) {
        self.extend_reset_chain(context);
        certificates.retain_blocks(|block| match sender == self.index {
            true => !self.is_dropped(block, context.store),
            false => !self.may_be_dropped(block),
        });
        if let Some(commit) = certificates
            .commit
            .filter(|commit| self.is_new_commit(&commit.statement.0))
            && let Some(commit) = self.verify_from(sender, commit)
        {
            self.adopt_commit_certificate(commit, context);
        }
        if let Some(fast) = certificates
            .fast
            .filter(|fast| self.is_new_commit(&fast.statement.0))
            && let Some(fast) = self.verify_from(sender, fast)
        {
            self.adopt_fast_certificate(fast, context);
        }
        if let Some(stable) = certificates
            .stable
            .filter(|stable| self.checkpoints.is_new(&stable.statement))
            && let Some(stable) = self.verify_from(sender, stable)
        {
            self.adopt_stable_certificate(stable, context);
        }
    }

    pub(crate) fn get_latest_certificates(&self) -> LatestCertificates {
        LatestCertificates {
            commit: self.commit_certificate.as_deref().cloned(),
            fast: self.fast_certificate.as_deref().cloned(),
            stable: self.get_stable_certificate().cloned(),
        }
    }

    /// Returns whether `block` is from before the last view reset, which may have dropped it.
    pub(super) fn precedes_reset(&self, block: &BlockRef) -> bool {
        block.view.precedes_reset_of(self.get_view())
    }

    pub(super) fn is_new_commit(&self, block: &BlockRef) -> bool {
        Some(block.height) > self.get_certified_commit_height()
    }

    pub(super) fn get_certified_commit_height(&self) -> Option<Height> {
        let fast = self
            .fast_certificate
            .as_ref()
            .map(|fast| fast.statement.0.height);
        fast.or_else(|| Some(self.commit_certificate.as_ref()?.statement.0.height))
    }

    fn adopt_commit_certificate(
        &mut self,
        certificate: Verified<Certificate<Commit>>,
        context: &mut Context<'_>,
    ) {
        self.raise_commit_target(certificate.statement.0, context);
        (self.commit_certificate, self.fast_certificate) = (Some(certificate), None);
        let slow_path = &mut self.view.slow_path;
        slow_path.record_slow_commit(context.peers, context.now.monotonic);
    }

    pub(super) fn raise_commit_target(&mut self, block: BlockRef, context: &mut Context<'_>) {
        if !context.store.raise_commit_target(block) {
            return;
        }
        let is_current_view = block.view >= self.get_view();
        self.events.push(Event::CommitProven {
            height: block.height,
            is_current_view,
        });
        if is_current_view {
            self.view
                .first_commit_at
                .get_or_insert(context.now.monotonic);
            self.view.last_commit_at = Some(context.now.monotonic);
            self.reported_blocks = Default::default();
        }
    }
}
