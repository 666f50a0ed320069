//! Turns votes into verified proofs, and deals with peers whose signatures are invalid or conflict.

use heronfield_protocol::statement::Equivocation;
use heronfield_protocol::{
    Certificate, Now, ReplicaIndex, Signature, Signed, SignedStatement, Statement,
};
use heronfield_safety::{Proof, Verified};

use super::Consensus;
use crate::vote_log::VoteLog;

impl Consensus {
    pub(super) fn mute_peer(&mut self, peer: ReplicaIndex, now: Now) {
        tracing::warn!(%peer, "ignoring a peer that sent an invalid signature or proof");
        self.peers[peer].mute_messages(now.monotonic);
    }

    /// Verifies a proof from `sender`, and mutes the sender if it is invalid.
    pub(super) fn verify_from<T: Proof>(
        &mut self,
        sender: ReplicaIndex,
        proof: T,
        now: Now,
    ) -> Option<Verified<T>> {
        let verified = Verified::new(proof, &self.committee).ok();
        if verified.is_none() {
            self.mute_peer(sender, now);
        }
        verified
    }

    /// Adds `vote` to the log that `select_log` returns. If it conflicts with an earlier vote, returns
    /// that one, and keeps the pair as proof if both signatures are valid.
    pub(super) fn record_vote<S: Statement>(
        &mut self,
        select_log: fn(&mut Self) -> &mut VoteLog<S>,
        vote: Signed<S>,
        now: Now,
    ) -> Result<(), Signed<S>>
    where
        Signed<S>: Into<SignedStatement>,
    {
        let Some(earlier) = select_log(self).insert_vote(vote) else {
            return Ok(());
        };
        self.mute_peer(vote.signer, now);
        if vote.verify_signature(&self.committee) && earlier.verify_signature(&self.committee) {
            let (signer, position) = (vote.signer, vote.statement.get_position());
            tracing::error!(%signer, kind = S::DOMAIN, ?position, "conflicting signatures");
            let equivocation = Equivocation(earlier.into(), vote.into());
            self.equivocations.entry(signer).or_insert(equivocation);
        }
        Err(earlier)
    }

    pub(super) fn has_quorum<S: Statement>(&self, log: &VoteLog<S>, statement: S) -> bool {
        log.list_matching(statement).count() >= self.committee.get_quorum_size()
    }

    /// Builds and verifies the certificate for `statement` from the log that `select_log` returns.
    pub(super) fn build_certificate<S: Statement>(
        &mut self,
        select_log: fn(&mut Self) -> &mut VoteLog<S>,
        statement: S,
        now: Now,
    ) -> Option<Verified<Certificate<S>>>
    where
        Certificate<S>: Proof,
    {
        let signature_count = self.committee.get_quorum_size();
        self.build_proof(select_log, statement, signature_count, now, |signatures| {
            Certificate {
                statement,
                signatures,
            }
        })
    }

    pub(super) fn build_proof<S: Statement, T: Proof>(
        &mut self,
        select_log: fn(&mut Self) -> &mut VoteLog<S>,
        statement: S,
        signature_count: usize,
        now: Now,
        assemble: impl Fn(Vec<(ReplicaIndex, Signature)>) -> T,
    ) -> Option<Verified<T>> {
        let committee = self.committee.clone();
        let mut offenders = Vec::new();
        let proof = select_log(self).build_proof(
            statement,
            signature_count,
            &committee,
            &mut offenders,
            assemble,
        );
        for offender in offenders {
            self.mute_peer(offender, now);
        }
        proof
    }
}
