//! Everything that a replica must remember in order never to contradict itself.

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::view_start::FastChain;
use heronfield_protocol::{
    Certificate, Checkpoint, Commit, Committee, Evidence, FastVote, Prepare, SignedStatement,
    Statement, Suspect, Timeout, TimeoutCertificate, View,
};

use crate::first_use::WitnessedNonces;

/// Whether the record covers every signature that the key has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Coverage {
    /// It covers all of them.
    Complete,
    /// Some were forgotten, in unknown views.
    Lost,
    /// Some were forgotten, all in views at or below this fence.
    AboveFence(View),
    /// Like `Lost`, and the key has claimed its first use with this nonce. Only an epoch with rules 5 has this.
    Claimed(u64),
    /// Like `Complete`, with the claims that the replica has witnessed. Only an epoch with rules 5 has this. A granted
    /// claim gives it too, because release 0.4 cannot write it.
    Witnessed(WitnessedNonces),
    /// Like `AboveFence`, and a late grant of the claim with this nonce would still lift the fence.
    ClaimedAboveFence(u64, View),
}

/// The durable state of a [`crate::Signer`]. Every WAL append holds a whole copy.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VotingRecord {
    pub(crate) coverage: Coverage,
    /// Opens the current view; `None` in the epoch's first view.
    pub(crate) view_proof: Option<TimeoutCertificate>,
    /// Never decreases, and changes only to a certificate of the current view, before its timeout.
    pub(crate) high_certificate: Certificate<Prepare>,
    pub(crate) last_prepare: Option<Prepare>,
    pub(crate) last_commit: Option<Commit>,
    pub(crate) last_suspect: Option<Suspect>,
    pub(crate) last_timeout: Option<Timeout>,
    /// The reason for `last_timeout`, while that is in the current view.
    pub(crate) timeout_evidence: Option<Evidence>,
    pub(crate) last_checkpoint: Option<Checkpoint>,
    /// Identifies the report for a view reset that was made since the replica last ran.
    pub(crate) report_nonce: Option<u64>,
    pub(crate) last_fast_vote: Option<FastVote>,
    pub(crate) fast_chain: FastChain,
}

impl VotingRecord {
    /// Returns the record of a key that has never signed in the epoch. Only the founding of a network may use it.
    pub fn new_unused(committee: &Committee) -> Self {
        Self {
            coverage: Coverage::Complete,
            view_proof: None,
            high_certificate: Certificate::for_genesis(committee),
            last_prepare: None,
            last_commit: None,
            last_suspect: None,
            last_timeout: None,
            timeout_evidence: None,
            last_checkpoint: None,
            report_nonce: None,
            last_fast_vote: None,
            fast_chain: FastChain::default(),
        }
    }

    /// Returns the record of a key whose signatures are all forgotten.
    pub fn new_lost(committee: &Committee) -> Self {
        Self {
            coverage: Coverage::Lost,
            ..Self::new_unused(committee)
        }
    }

    /// Returns the current view.
    pub fn get_view(&self) -> View {
        let view_proof = self.view_proof.as_ref();
        view_proof.map_or(
            self.high_certificate.statement.0.view,
            TimeoutCertificate::get_opened_view,
        )
    }

    /// Returns the certificate that opened the current view; `None` in the epoch's first view.
    pub fn get_view_proof(&self) -> Option<&TimeoutCertificate> {
        self.view_proof.as_ref()
    }

    /// Returns the highest prepare certificate that the replica has recorded.
    pub fn get_high_certificate(&self) -> &Certificate<Prepare> {
        &self.high_certificate
    }

    /// Returns the fast votes above the high certificate.
    pub fn get_fast_chain(&self) -> &FastChain {
        &self.fast_chain
    }

    /// Returns the latest proposal or prepare vote.
    pub fn get_last_prepare(&self) -> Option<Prepare> {
        self.last_prepare
    }

    /// Returns the latest checkpoint that the replica has signed.
    pub fn get_last_checkpoint(&self) -> Option<Checkpoint> {
        self.last_checkpoint
    }

    /// Returns the evidence on which the replica left the current view, if it has.
    pub fn get_timeout_evidence(&self) -> Option<&Evidence> {
        self.timeout_evidence.as_ref()
    }

    /// Returns whether signatures were forgotten and the fence is still unknown.
    pub fn is_lost(&self) -> bool {
        matches!(self.coverage, Coverage::Lost | Coverage::Claimed(_))
    }

    /// Returns whether the key may have made forgotten signatures in the view of the high certificate or
    /// later. Only a certificate from a later view is sure to cover the forgotten fast votes.
    pub fn is_fenced(&self) -> bool {
        !self.covers_view(self.high_certificate.get_slot().view)
    }

    /// Returns whether the record is fenced only until it has a prepare certificate of the current view.
    pub fn is_awaiting_certificate(&self) -> bool {
        self.is_fenced() && self.covers_view(self.get_view()) && self.timeout_evidence.is_none()
    }

    /// Returns whether the record covers every signature made in `view`.
    pub(crate) fn covers_view(&self, view: View) -> bool {
        match self.coverage {
            Coverage::Complete | Coverage::Witnessed(_) => true,
            Coverage::Lost | Coverage::Claimed(_) => false,
            Coverage::AboveFence(fence) | Coverage::ClaimedAboveFence(_, fence) => view > fence,
        }
    }

    /// Returns whether `statement` is a vote or timeout that the record should hold but does not.
    pub fn contradicts_statement(&self, statement: &SignedStatement) -> bool {
        match statement {
            SignedStatement::Prepare(vote) => self.is_unrecorded(vote.statement, self.last_prepare),
            SignedStatement::Commit(vote) => self.is_unrecorded(vote.statement, self.last_commit),
            SignedStatement::Timeout(vote) => self.is_unrecorded(vote.statement, self.last_timeout),
            SignedStatement::FastVote(vote) => {
                self.is_unrecorded(vote.statement, self.last_fast_vote)
            }
            SignedStatement::Suspect(_)
            | SignedStatement::ViewReport(_)
            | SignedStatement::Checkpoint(_) => false,
        }
    }

    fn is_unrecorded<S: Statement>(&self, statement: S, last: Option<S>) -> bool {
        let (view, _) = statement.get_position();
        self.covers_view(View(view)) && is_above(statement, last)
    }
}

/// Returns whether `statement` is at a later position than `last`.
pub(crate) fn is_above<S: Statement>(statement: S, last: Option<S>) -> bool {
    last.is_none_or(|last| statement.get_position() > last.get_position())
}
