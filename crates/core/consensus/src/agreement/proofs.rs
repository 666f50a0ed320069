//! Turns votes into verified proofs, and reports peers whose signatures are invalid or conflict.

use heronfield_protocol::statement::Equivocation;
use heronfield_protocol::{
    Certificate, ReplicaIndex, Signature, Signed, SignedStatement, Statement,
};
use heronfield_safety::{Proof, Verified, Vote};

use super::vote_log::VoteLog;
use super::{Agreement, Event};

impl Agreement {
    pub(super) fn report_invalid_message(&mut self, sender: ReplicaIndex) {
        self.events.push(Event::InvalidMessage(sender));
    }

    /// Verifies a proof from `sender`, and reports the sender if it is invalid.
    pub(super) fn verify_from<T: Proof>(
        &mut self,
        sender: ReplicaIndex,
        proof: T,
    ) -> Option<Verified<T>> {
        let verified = Verified::new(proof, &self.epoch.committee).ok();
        if verified.is_none() {
            self.report_invalid_message(sender);
        }
        verified
    }

    /// Adds `vote` to the log that `select_log` returns. If it conflicts with an earlier vote, returns
    /// that one, and keeps the pair as proof if both signatures are valid.
    pub(super) fn record_vote<S: Statement>(
        &mut self,
        select_log: fn(&mut Self) -> &mut VoteLog<S>,
        vote: Signed<S>,
    ) -> Result<(), Signed<S>>
    where
        Signed<S>: Into<SignedStatement>,
    {
        // A vote's signer is its sender, and only the WAL delivers messages from this replica.
        let entry = match vote.signer == self.index {
            true => Vote::from_own_signature(vote),
            false => Vote::from(vote),
        };
        let Some(earlier) = select_log(self).insert_vote(entry) else {
            return Ok(());
        };
        self.report_invalid_message(vote.signer);
        if vote.verify_signature(&self.epoch.committee)
            && earlier.verify_signature(&self.epoch.committee)
        {
            let (signer, position) = (vote.signer, vote.statement.get_position());
            tracing::error!(%signer, kind = S::DOMAIN, ?position, "conflicting signatures");
            let equivocation = Equivocation(earlier.into(), vote.into());
            self.equivocations.entry(signer).or_insert(equivocation);
        }
        Err(earlier)
    }

    /// Builds the certificate for `statement` from the log that `select_log` returns.
    pub(super) fn build_certificate<S: Statement>(
        &mut self,
        select_log: fn(&mut Self) -> &mut VoteLog<S>,
        statement: S,
    ) -> Option<Verified<Certificate<S>>> {
        self.verify_votes(
            select_log,
            statement,
            S::get_quorum_size(&self.epoch.committee),
        );
        select_log(self).build_certificate(statement)
    }

    /// Passes `signature_count` valid signatures on `statement` to `assemble`, and verifies the result.
    pub(super) fn build_proof<S: Statement, T: Proof>(
        &mut self,
        select_log: fn(&mut Self) -> &mut VoteLog<S>,
        statement: S,
        signature_count: usize,
        assemble: impl Fn(Vec<(ReplicaIndex, Signature)>) -> T,
    ) -> Option<Verified<T>> {
        self.verify_votes(select_log, statement, signature_count);
        let votes = select_log(self).list_verified(statement);
        let signatures = Vec::from_iter(votes.map(|vote| (vote.signer, vote.signature)));
        let proof = (signatures.len() == signature_count).then(|| assemble(signatures))?;
        Verified::new(proof, &self.epoch.committee).ok()
    }

    fn verify_votes<S: Statement>(
        &mut self,
        select_log: fn(&mut Self) -> &mut VoteLog<S>,
        statement: S,
        signature_count: usize,
    ) {
        for offender in select_log(self).verify_votes(statement, signature_count) {
            self.report_invalid_message(offender);
        }
    }
}
