//! The voting rules.
//!
//! Within a view a replica changes branch only to a certificate at least as high as its last vote,
//! so the certificates of a view form one chain. A commit leaves f+1 honest replicas with a high
//! certificate of its view for it or a descendant, every later view starts from a report of one of
//! them, and so it extends the commit.

mod fast_votes;
mod first_use;

use std::sync::Arc;

use heronfield_protocol::view_start::ViewStart;
use heronfield_protocol::{
    Block, BlockRef, Certificate, Checkpoint, Commit, Committee, Evidence, FastVote, Height,
    Prepare, ReplicaIndex, SignedStatement, SigningKey, Statement, Suspect, Timeout,
    TimeoutCertificate, View,
};

use crate::pending_record::{Identity, Withheld};
use crate::record::{Coverage, is_above};
use crate::{PendingRecord, Verified, VotingRecord};

/// The block from which a chain of the current view descends, with the proof that allows it.
#[derive(Clone, Copy, Debug)]
pub enum Anchor<'a> {
    /// The replica's last vote in this view.
    LastVote,
    /// The block that follows from q reports of the previous view; the start block in the epoch's first view.
    ViewStart(Option<&'a Verified<ViewStart>>),
    /// A block with a prepare certificate from this view.
    Prepared(&'a Verified<Certificate<Prepare>>),
    /// A block with a commit certificate from this view.
    Committed(&'a Verified<Certificate<Commit>>),
    /// A block with 3f fast votes from this view.
    FastCommitted(&'a Verified<Certificate<FastVote>>),
}

/// Why the signer refuses a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RuleViolation {
    /// The start-up handshake is not complete.
    #[error("the start-up handshake is not complete")]
    HandshakePending,
    /// The key may have made forgotten signatures in this view.
    #[error("view {0} is at or below the fence")]
    Fenced(View),
    /// The statement or its proof is for another view.
    #[error("view {0} is not the current view")]
    WrongView(View),
    /// The replica has left the view.
    #[error("the replica has timed out in view {0}")]
    TimedOut(View),
    /// The replica does not lead the view.
    #[error("the replica does not lead view {0}")]
    NotLeader(View),
    /// The replica has already signed this kind at this or a later position.
    #[error("position {0:?} is not above the last signed position")]
    NotAboveLast((u64, u64)),
    /// The chain does not descend from an anchor that the rules allow.
    #[error("the chain does not descend from an allowed anchor")]
    Unanchored,
}

/// The owner of the consensus key.
#[derive(Debug)]
pub struct Signer {
    identity: Arc<Identity>,
    record: VotingRecord,
    /// The highest view in which an earlier process may have proposed: that of its record, or the next one if it
    /// had timed out.
    start_view: View,
    is_handshake_complete: bool,
    withheld: Vec<Withheld>,
    has_unsaved_changes: bool,
    snapshot_count: u64,
}

impl Signer {
    /// Creates a signer that refuses everything until [`Self::complete_handshake`].
    pub fn new(
        index: ReplicaIndex,
        committee: Committee,
        key: SigningKey,
        mut record: VotingRecord,
    ) -> Self {
        record.report_nonce = None;
        Self {
            identity: Arc::new(Identity::new(index, committee, key)),
            start_view: match record.timeout_evidence {
                Some(_) => record.get_view().get_next(),
                None => record.get_view(),
            },
            record,
            is_handshake_complete: false,
            withheld: Vec::new(),
            has_unsaved_changes: false,
            snapshot_count: 0,
        }
    }

    /// Returns the record, including changes that are not yet durable.
    pub fn get_record(&self) -> &VotingRecord {
        &self.record
    }

    /// Returns whether [`Self::take_pending_record`] has anything new to persist.
    pub fn has_unsaved_changes(&self) -> bool {
        self.has_unsaved_changes
    }

    /// Returns whether a statement waits for the next snapshot.
    pub fn has_withheld_statements(&self) -> bool {
        !self.withheld.is_empty()
    }

    /// Returns whether a prepare vote waits for the next snapshot.
    pub fn withholds_prepare(&self) -> bool {
        let mut statements = self.withheld.iter();
        statements.any(|statement| matches!(statement, Withheld::Prepare(_)))
    }

    /// Returns whether any other statement waits than prepare votes, checkpoint votes, and commit votes up
    /// to `committed_height`.
    pub fn withholds_urgent_statement(&self, committed_height: Height) -> bool {
        self.withheld.iter().any(|statement| match statement {
            Withheld::Prepare(_) | Withheld::Checkpoint(_) => false,
            Withheld::Commit(vote) => vote.0.height > committed_height,
            _ => true,
        })
    }

    /// Takes a snapshot of the record with the statements withheld since the last snapshot.
    /// Snapshots must be persisted in order.
    pub fn take_pending_record(&mut self) -> PendingRecord {
        self.has_unsaved_changes = false;
        self.snapshot_count += 1;
        PendingRecord {
            identity: Arc::clone(&self.identity),
            sequence: self.snapshot_count,
            record: self.record.clone(),
            withheld: std::mem::take(&mut self.withheld),
        }
    }

    /// Allows signing. `fence` is the highest view that an earlier process can have reached.
    ///
    /// A lost record adopts the fence permanently. Any other repeats its last statements.
    pub fn complete_handshake(&mut self, fence: View) {
        let fence = fence.max(self.record.get_view());
        self.is_handshake_complete = true;
        if self.record.is_lost() {
            self.record.coverage = match self.record.coverage {
                Coverage::Claimed(nonce) => Coverage::ClaimedAboveFence(nonce, fence),
                _ => Coverage::AboveFence(fence),
            };
        } else if !self.record.is_fenced() {
            let record = &self.record;
            // A view reset may have dropped the block of an earlier vote.
            let is_current = |block: BlockRef| !block.view.precedes_reset_of(record.get_view());
            let statements = [
                record
                    .last_prepare
                    .filter(|vote| is_current(vote.0))
                    .map(Withheld::Prepare),
                record
                    .last_commit
                    .filter(|vote| is_current(vote.0))
                    .map(Withheld::Commit),
                record
                    .last_fast_vote
                    .filter(|vote| is_current(vote.0))
                    .map(Withheld::FastVote),
                record.last_suspect.map(Withheld::Suspect),
                self.build_report(),
                self.build_timeout(),
                record
                    .last_checkpoint
                    .filter(|vote| is_current(vote.block))
                    .map(Withheld::Checkpoint),
            ];
            self.withheld.extend(statements.into_iter().flatten());
        }
        self.has_unsaved_changes = true;
    }

    /// Returns whether `statement` names this replica and the record does not cover it. It is then
    /// either forgotten or forged.
    pub fn is_unrecorded(&self, statement: &SignedStatement) -> bool {
        statement.get_signer() == self.identity.index
            && self.record.contradicts_statement(statement)
    }

    /// Checks a statement that a peer holds. If this key signed it and the record does not cover
    /// it, marks the record as lost, requires a new handshake and returns `true`.
    pub fn detect_loss(&mut self, statement: &SignedStatement) -> bool {
        let claim = || statement.get_claim(&self.identity.committee);
        let is_loss =
            self.is_unrecorded(statement) && claim().is_some_and(|claim| claim.verify_signature());
        if is_loss {
            self.record.coverage = Coverage::Lost;
            self.is_handshake_complete = false;
            self.withheld.clear();
            self.has_unsaved_changes = true;
        }
        is_loss
    }

    /// Enters the view that `proof` opens, if that is a later one.
    pub fn enter_view(&mut self, proof: &Verified<TimeoutCertificate>) {
        if proof.get_opened_view() > self.record.get_view() {
            let has_reported =
                self.record.timeout_evidence.is_some() && proof.view == self.record.get_view();
            self.record.view_proof = Some((**proof).clone());
            self.record.timeout_evidence = None;
            // The leader may need the report of every honest replica, also of one that has not timed out.
            self.withheld
                .extend(self.build_report().filter(|_| !has_reported));
            self.has_unsaved_changes = true;
        }
    }

    /// Ends the fence of a lost record if `certificate` is from the current view, and that is above it.
    pub fn pass_fence(&mut self, certificate: &Verified<Certificate<Prepare>>) {
        let (record, view) = (&self.record, certificate.get_slot().view);
        if record.is_awaiting_certificate() && view == record.get_view() {
            self.raise_high_certificate(certificate);
            self.has_unsaved_changes = true;
        }
    }

    /// Returns whether the replica leads the current view and no earlier process may have proposed in it. The
    /// caller proposes only once the view, or the timeout of the previous one, is durable, so that no slot gets
    /// two proposals.
    pub fn can_propose(&self) -> bool {
        self.check_proposer().is_ok()
    }

    /// Records the leader's prepare vote for `block`, which it may then propose.
    pub fn propose_block(
        &mut self,
        block: &Block,
        anchor: Anchor<'_>,
    ) -> Result<(), RuleViolation> {
        self.check_proposer()?;
        self.vote_prepare(std::slice::from_ref(block), anchor)
    }

    /// Votes for the last block of `chain`, which runs from the child of `anchor` upward.
    ///
    /// The caller has validated those blocks, and stores them in the append of this vote.
    pub fn vote_prepare(
        &mut self,
        chain: &[Block],
        anchor: Anchor<'_>,
    ) -> Result<(), RuleViolation> {
        let prepare = self.record_prepare(chain, anchor)?;
        self.withhold_statement(Withheld::Prepare(prepare));
        Ok(())
    }

    /// Records `certificate` as the high certificate and votes to commit its block.
    pub fn vote_commit(
        &mut self,
        certificate: &Verified<Certificate<Prepare>>,
    ) -> Result<(), RuleViolation> {
        self.vote_commit_with_ancestors(certificate, &[])
    }

    /// Like [`Self::vote_commit`], but first votes for the blocks of `chain` above the last commit vote.
    /// Unless it is empty, `chain` must lie in the certificate's view and end at its block.
    pub fn vote_commit_with_ancestors(
        &mut self,
        certificate: &Verified<Certificate<Prepare>>,
        chain: &[Block],
    ) -> Result<(), RuleViolation> {
        let commit = Commit(certificate.statement.0);
        self.check_voting(commit.0.view)?;
        check_above(commit, self.record.last_commit)?;
        if let (Some(first), Some(last)) = (chain.first(), chain.last())
            && (first.view != commit.0.view || last.get_ref() != commit.0 || !is_linked(chain))
        {
            return Err(RuleViolation::Unanchored);
        }
        self.raise_high_certificate(certificate);
        for commit in chain
            .iter()
            .map(|block| Commit(block.get_ref()))
            .chain([commit])
        {
            if is_above(commit, self.record.last_commit) {
                self.record.last_commit = Some(commit);
                self.withhold_statement(Withheld::Commit(commit));
            }
        }
        Ok(())
    }

    /// Asks for the current view to end. The replica keeps voting in it.
    pub fn suspect_leader(&mut self) -> Result<(), RuleViolation> {
        let suspect = Suspect(self.record.get_view());
        self.check_voting(suspect.0)?;
        check_above(suspect, self.record.last_suspect)?;
        self.record.last_suspect = Some(suspect);
        self.withhold_statement(Withheld::Suspect(suspect));
        Ok(())
    }

    /// Like [`Self::suspect_leader`], for the view after the one in which the replica has timed out.
    pub fn suspect_next_leader(&mut self) -> Result<(), RuleViolation> {
        let view = self.record.get_view();
        match self.check_voting(view) {
            Err(RuleViolation::TimedOut(_)) => {}
            result => return result.and(Err(RuleViolation::WrongView(view.get_next()))),
        }
        let suspect = Suspect(view.get_next());
        check_above(suspect, self.record.last_suspect)?;
        self.record.last_suspect = Some(suspect);
        self.withhold_statement(Withheld::Suspect(suspect));
        Ok(())
    }

    /// Stops voting in the current view, against which `evidence` must be.
    pub fn time_out(&mut self, evidence: &Verified<Evidence>) -> Result<(), RuleViolation> {
        let view = evidence.get_view();
        self.check_voting(view)?;
        let high_slot = self.record.high_certificate.get_slot();
        self.record.last_timeout = Some(Timeout { view, high_slot });
        self.record.timeout_evidence = Some((**evidence).clone());
        self.withheld.extend(
            [self.build_report(), self.build_timeout()]
                .into_iter()
                .flatten(),
        );
        self.has_unsaved_changes = true;
        Ok(())
    }

    /// Signs `checkpoint`, whose state the caller has synced.
    pub fn sign_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), RuleViolation> {
        // A forgotten checkpoint vote can only be for a block from a view at or below the fence.
        self.check_coverage(checkpoint.block.view)?;
        check_above(checkpoint, self.record.last_checkpoint)?;
        self.record.last_checkpoint = Some(checkpoint);
        self.withhold_statement(Withheld::Checkpoint(checkpoint));
        Ok(())
    }

    fn record_prepare(
        &mut self,
        chain: &[Block],
        anchor: Anchor<'_>,
    ) -> Result<Prepare, RuleViolation> {
        let [first, ..] = chain else {
            return Err(RuleViolation::Unanchored);
        };
        let prepare = Prepare(chain[chain.len() - 1].get_ref());
        let view = prepare.0.view;
        self.check_voting(view)?;
        check_above(prepare, self.record.last_prepare)?;
        if first.view != view || !is_linked(chain) || !self.is_anchored(first, anchor) {
            return Err(RuleViolation::Unanchored);
        }
        self.record.last_prepare = Some(prepare);
        Ok(prepare)
    }

    /// Returns whether `anchor` allows a vote for `first`, a block of the current view, or for its
    /// descendants.
    fn is_anchored(&self, first: &Block, anchor: Anchor<'_>) -> bool {
        let view = first.view;
        let last_vote = self.record.last_prepare.map(|prepare| prepare.0);
        let last_vote = last_vote.filter(|block| block.view == view);
        let follows_certified = |certified: &BlockRef| {
            certified.view == view
                && last_vote.is_none_or(|last_vote| certified.height >= last_vote.height)
                && (first.is_child_of(certified) || first.get_ref() == *certified)
        };
        match anchor {
            Anchor::LastVote => last_vote.is_some_and(|last_vote| first.is_child_of(&last_vote)),
            Anchor::ViewStart(_) if last_vote.is_some() => false,
            Anchor::ViewStart(None) => {
                let start_block = self.identity.committee.get_start_block();
                view == start_block.view && first.is_child_of(&start_block)
            }
            Anchor::ViewStart(Some(proof)) => {
                let blocks = proof.derive_blocks(&self.identity.committee);
                proof.view == view && blocks.is_ok_and(|blocks| first.is_child_of(&blocks.parent))
            }
            Anchor::Prepared(certificate) => follows_certified(&certificate.statement.0),
            Anchor::FastCommitted(certificate) => follows_certified(&certificate.statement.0),
            Anchor::Committed(certificate) => follows_certified(&certificate.statement.0),
        }
    }

    fn check_coverage(&self, view: View) -> Result<(), RuleViolation> {
        if !self.is_handshake_complete {
            return Err(RuleViolation::HandshakePending);
        }
        if !self.record.covers_view(view) {
            return Err(RuleViolation::Fenced(view));
        }
        Ok(())
    }

    fn check_voting(&self, view: View) -> Result<(), RuleViolation> {
        self.check_coverage(view)?;
        if self.record.is_fenced() {
            return Err(RuleViolation::Fenced(view));
        }
        if view != self.record.get_view() {
            return Err(RuleViolation::WrongView(view));
        }
        if self
            .record
            .last_timeout
            .is_some_and(|timeout| timeout.view >= view)
        {
            return Err(RuleViolation::TimedOut(view));
        }
        Ok(())
    }

    fn check_proposer(&self) -> Result<(), RuleViolation> {
        let view = self.record.get_view();
        self.check_voting(view)?;
        if self.identity.committee.get_leader(view) != self.identity.index {
            return Err(RuleViolation::NotLeader(view));
        }
        if self.start_view >= view {
            return Err(RuleViolation::Fenced(view));
        }
        Ok(())
    }

    /// Returns the timeout of the current view, if the replica has timed out in it.
    fn build_timeout(&self) -> Option<Withheld> {
        Some(Withheld::Timeout {
            timeout: self.record.last_timeout?,
            evidence: self.record.timeout_evidence.clone()?,
            high_certificate: self.record.high_certificate.clone(),
            view_proof: self.record.view_proof.clone(),
        })
    }

    fn withhold_statement(&mut self, statement: Withheld) {
        self.withheld.push(statement);
        self.has_unsaved_changes = true;
    }
}

fn is_linked(chain: &[Block]) -> bool {
    let mut pairs = chain.windows(2);
    pairs.all(|pair| pair[1].is_child_of(&pair[0].get_ref()))
}

fn check_above<S: Statement>(statement: S, last: Option<S>) -> Result<(), RuleViolation> {
    if is_above(statement, last) {
        Ok(())
    } else {
        Err(RuleViolation::NotAboveLast(statement.get_position()))
    }
}
