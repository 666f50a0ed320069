//! Statements that wait for their record to become durable.

use std::sync::Arc;

use heronfield_protocol::view_start::{ChainReport, FastChain, ReportMessage};
use heronfield_protocol::{
    Certificate, Checkpoint, Commit, Committee, Evidence, FastVote, PeerMessage, Prepare,
    ReplicaIndex, Signed, SigningKey, Statement, Suspect, Timeout, TimeoutCertificate,
    TimeoutMessage, ViewReport,
};

use crate::VotingRecord;

/// The log that stores the voting record.
pub trait DurableLog {
    /// The reason for a failed write or sync.
    type Error;

    /// Appends `record` and returns `Ok` only after the sync has succeeded.
    fn append_and_sync(self, record: &VotingRecord) -> Result<(), Self::Error>;
}

/// The consensus key with the identity under which it signs.
#[derive(Debug)]
pub(crate) struct Identity {
    pub(crate) index: ReplicaIndex,
    pub(crate) committee: Committee,
    pub(crate) key: SigningKey,
}

/// A recorded statement with the rest of its message, but no signature.
#[derive(Debug)]
pub(crate) enum Withheld {
    Prepare(Prepare),
    Commit(Commit),
    FastVote(FastVote),
    Report {
        report: ViewReport,
        chain: FastChain,
        high_certificate: Certificate<Prepare>,
    },
    Suspect(Suspect),
    Timeout {
        timeout: Timeout,
        evidence: Evidence,
        high_certificate: Certificate<Prepare>,
        view_proof: Option<TimeoutCertificate>,
    },
    Checkpoint(Checkpoint),
    /// A message without a signature that states what the record holds.
    Unsigned(PeerMessage),
}

/// A snapshot of the voting record, with the statements that it is the first to cover.
#[derive(Debug)]
#[must_use = "the statements are signed only by `persist`"]
pub struct PendingRecord {
    pub(crate) identity: Arc<Identity>,
    pub(crate) sequence: u64,
    pub(crate) record: VotingRecord,
    pub(crate) withheld: Vec<Withheld>,
}

impl PendingRecord {
    /// Absorbs a later snapshot, so that one sync serves both.
    ///
    /// # Panics
    /// If `later` was not taken directly after `self`.
    pub fn merge_record(&mut self, mut later: Self) {
        assert_eq!(later.sequence, self.sequence + 1, "snapshots out of order");
        self.sequence = later.sequence;
        self.record = later.record;
        self.withheld.append(&mut later.withheld);
    }

    /// Makes the record durable, and only then signs the withheld statements.
    pub fn persist_and_sign<L: DurableLog>(self, log: L) -> Result<Vec<PeerMessage>, L::Error> {
        log.append_and_sync(&self.record)?;
        let withheld = self.withheld.into_iter();
        Ok(withheld
            .map(|statement| self.identity.build_message(statement))
            .collect())
    }
}

impl Identity {
    pub(crate) fn new(index: ReplicaIndex, committee: Committee, key: SigningKey) -> Self {
        Self {
            index,
            committee,
            key,
        }
    }

    pub(crate) fn sign_statement<S: Statement>(&self, statement: S) -> Signed<S> {
        Signed::sign_statement(statement, self.index, &self.key, &self.committee)
    }

    fn build_message(&self, withheld: Withheld) -> PeerMessage {
        match withheld {
            Withheld::Prepare(prepare) => PeerMessage::Prepare(self.sign_statement(prepare)),
            Withheld::Commit(commit) => PeerMessage::Commit(self.sign_statement(commit)),
            Withheld::FastVote(vote) => PeerMessage::FastVote(self.sign_statement(vote)),
            Withheld::Report {
                report,
                chain,
                high_certificate,
            } => PeerMessage::Report(Box::new(ReportMessage {
                chain_report: ChainReport {
                    report: self.sign_statement(report),
                    chain,
                },
                high_certificate,
            })),
            Withheld::Suspect(suspect) => PeerMessage::Suspect(self.sign_statement(suspect)),
            Withheld::Timeout {
                timeout,
                evidence,
                high_certificate,
                view_proof,
            } => PeerMessage::Timeout(Box::new(TimeoutMessage {
                timeout: self.sign_statement(timeout),
                evidence,
                high_certificate,
                view_proof,
            })),
            Withheld::Unsigned(message) => message,
            Withheld::Checkpoint(checkpoint) => {
                PeerMessage::Checkpoint(self.sign_statement(checkpoint))
            }
        }
    }
}
