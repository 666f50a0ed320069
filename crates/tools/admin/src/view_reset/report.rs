//! What survives on one replica, in a file that its TLS key signs.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_consensus::FullBlock;
use heronfield_protocol::keys::{Message, SignatureClaim};
use heronfield_protocol::peer_message::LatestCertificates;
use heronfield_protocol::view_start::FastChain;
use heronfield_protocol::{
    BlockRef, Certificate, CertificateError, Checkpoint, Committee, Digest, Epoch, Prepare,
    ReplicaIndex, Signature, SigningKey, StableCertificate, TimeoutCertificate, Timestamp,
    decode_value, encode_value,
};
use heronfield_safety::VotingRecord;

use crate::StateInventory;

use super::RestrictingWrite;

const DOMAIN: &str = "heronfield/reset-report";

/// The version of the report file. A report serves one reset, so no earlier version is read.
const FORMAT_VERSION: u32 = 5;

/// One replica's certificates, and its blocks from that of its stored state on.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The replica.
    pub index: ReplicaIndex,
    /// The last epoch of the keys of an observer or a retired replica. Such a *source* supplies a state and
    /// restrictions, and counts in no quorum.
    pub source_epoch: Option<Epoch>,
    /// The wall clock of the stopped replica.
    pub reported_at: Timestamp,
    pub(crate) nonce: u64,
    pub(crate) last_prepare: Option<Prepare>,
    /// Whether the voting record covers every vote of the replica's view.
    pub is_record_intact: bool,
    pub(crate) view_proof: Option<TimeoutCertificate>,
    pub(crate) high_certificate: Certificate<Prepare>,
    pub(crate) fast_chain: FastChain,
    pub(crate) certificates: LatestCertificates,
    /// The certificate of the state on the replica's disk, if the replica can load it without a peer.
    pub stored: Option<StableCertificate>,
    /// The sequence of the last write in that state.
    pub last_sequence: Option<u64>,
    /// The intact files on that disk, which may complete a damaged state.
    pub inventory: StateInventory,
    /// The logged blocks, in any order and on any branch.
    pub blocks: Vec<FullBlock>,
    /// From the records on that disk, whether or not they are certified, and the operator's saved approvals.
    pub restricting_writes: Vec<RestrictingWrite>,
    /// Whether the operator has provided its saved approvals, of which there may be none.
    pub has_saved_approvals: bool,
    /// The highest reset that the replica has applied, or 0. No certificate may have survived to prove it.
    pub last_reset_number: u32,
}

/// Why a file is not a usable report.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReportError {
    #[error("the file is not a report, or is truncated")]
    Malformed,
    #[error(
        "format_version is {0}, but this program supports {FORMAT_VERSION}; all operators must run \
         `view-reset report` and `approve` with the newest release that any of them has"
    )]
    FormatVersion(u32),
    #[error("the signature is not that of replica {0} of this cluster")]
    Signature(ReplicaIndex),
    #[error(
        "it is of epoch {0}, and this replica is in epoch {1}; copy the epochs.json of the later one to the \
         other replica's keys, and report again there"
    )]
    Epoch(Epoch, Epoch),
    #[error("it holds an invalid certificate: {0}")]
    Certificate(#[from] CertificateError),
}

impl Report {
    /// Returns the report of replica `index` with the voting `record`, and nothing else.
    pub(crate) fn from_record(index: ReplicaIndex, record: &VotingRecord) -> Self {
        Self {
            index,
            source_epoch: None,
            reported_at: Timestamp(0),
            nonce: 0,
            last_prepare: record.get_last_prepare(),
            is_record_intact: !record.is_fenced(),
            view_proof: record.get_view_proof().cloned(),
            high_certificate: record.get_high_certificate().clone(),
            fast_chain: record.get_fast_chain().clone(),
            certificates: LatestCertificates::default(),
            stored: None,
            last_sequence: None,
            inventory: StateInventory::default(),
            blocks: Vec::new(),
            restricting_writes: Vec::new(),
            has_saved_approvals: false,
            last_reset_number: 0,
        }
    }

    /// Returns the empty report of a source that knows `committee`, and had `index` in `source_epoch`.
    pub fn from_source(committee: &Committee, index: ReplicaIndex, source_epoch: Epoch) -> Self {
        Self {
            source_epoch: Some(source_epoch),
            ..Self::from_record(index, &VotingRecord::new_lost(committee))
        }
    }

    /// Returns whether the report is of a voter of the present epoch.
    pub fn is_voter(&self) -> bool {
        self.source_epoch.is_none()
    }

    /// Returns whether the stored state is that of `checkpoint`. The start of an epoch has the root of the sealed state.
    pub fn has_state(&self, checkpoint: &Checkpoint) -> bool {
        self.stored.as_ref().is_some_and(|stored| {
            let is_sealed = stored.statement.get_epoch() < checkpoint.get_epoch();
            stored.statement == *checkpoint
                || is_sealed && stored.statement.state_root == checkpoint.state_root
        })
    }

    fn get_epoch(&self) -> Epoch {
        self.high_certificate.statement.0.height.get_epoch()
    }

    /// Returns the contents of the report's file.
    pub fn sign_report(&self, committee: &Committee, tls_key: &SigningKey) -> Vec<u8> {
        let signature = tls_key.sign_message(&self.build_message(committee));
        [
            DOMAIN.as_bytes(),
            &encode_value(&(FORMAT_VERSION, signature, self)),
        ]
        .concat()
    }

    /// Returns whether the logged blocks lead from `start` to `end`, or the two are the same block.
    pub fn has_chain(&self, start: BlockRef, end: BlockRef) -> bool {
        let parents: HashMap<_, _> = self
            .blocks
            .iter()
            .map(|full| (full.block.get_digest(), full.block.parent_digest))
            .collect();
        std::iter::successors(Some(end.digest), |digest| parents.get(digest).copied())
            .any(|digest| digest == start.digest)
    }

    /// Decodes a report's file, and verifies its signature and its certificates.
    pub fn verify_report(contents: &[u8], committee: &Committee) -> Result<Self, ReportError> {
        let (version, body) = contents
            .strip_prefix(DOMAIN.as_bytes())
            .and_then(<[u8]>::split_first_chunk)
            .ok_or(ReportError::Malformed)?;
        let version = u32::from_le_bytes(*version);
        if version != FORMAT_VERSION {
            return Err(ReportError::FormatVersion(version));
        }
        let (signature, mut report): (Signature, Self) =
            decode_value(body).map_err(|_| ReportError::Malformed)?;
        if report.get_epoch() > committee.get_epoch()
            || report.is_voter() && report.get_epoch() < committee.get_epoch()
        {
            return Err(ReportError::Epoch(
                report.get_epoch(),
                committee.get_epoch(),
            ));
        }
        let signer = match report.source_epoch {
            None => committee.get_member(report.index),
            Some(epoch) => committee
                .find_committee(epoch)
                .and_then(|committee| committee.get_participant(report.index)),
        };
        let claim = signer.map(|signer| SignatureClaim {
            public_key: signer.tls_key,
            message: report.build_message(committee),
            signature,
        });
        if !claim.is_some_and(|claim| claim.verify_signature()) {
            return Err(ReportError::Signature(report.index));
        }
        if let Some(source_epoch) = report.source_epoch {
            report = Self {
                stored: report.stored,
                last_sequence: report.last_sequence,
                inventory: report.inventory,
                restricting_writes: report.restricting_writes,
                ..Self::from_source(committee, report.index, source_epoch)
            };
        }
        report.verify_certificates(committee)?;
        Ok(report)
    }

    /// Returns whether this report claims an intact record, although a certificate in `other` has a later
    /// vote of its replica.
    pub(crate) fn lacks_vote_in(&self, other: &Self) -> bool {
        let view = self
            .view_proof
            .as_ref()
            .map(|proof| proof.get_opened_view());
        let prepared_slot = self.last_prepare.map(|prepare| prepare.0.get_slot());
        let last_slot = prepared_slot.max(Some(self.high_certificate.get_slot()));
        let has_later_vote = |block: BlockRef, signatures: &[(ReplicaIndex, Signature)]| {
            Some(block.view) >= view
                && Some(block.get_slot()) > last_slot
                && signatures.iter().any(|&(signer, _)| signer == self.index)
        };
        let (high, LatestCertificates { commit, fast, .. }) =
            (&other.high_certificate, &other.certificates);
        self.is_record_intact
            && (has_later_vote(high.statement.0, &high.signatures)
                || commit
                    .iter()
                    .any(|commit| has_later_vote(commit.statement.0, &commit.signatures))
                || fast
                    .iter()
                    .any(|fast| has_later_vote(fast.statement.0, &fast.signatures)))
    }

    /// Returns the certificates of checkpoints of the report's epoch.
    pub(crate) fn list_stable_certificates(&self) -> impl Iterator<Item = &StableCertificate> {
        let stored = self.stored.iter().chain(self.inventory.get_certificate());
        stored
            .chain(&self.certificates.stable)
            .filter(|stable| stable.statement.get_epoch() == self.get_epoch())
    }

    fn verify_certificates(&self, committee: &Committee) -> Result<(), CertificateError> {
        self.high_certificate.verify_or_genesis(committee)?;
        self.view_proof
            .iter()
            .try_for_each(|proof| proof.verify_signatures(committee))?;
        self.certificates
            .commit
            .iter()
            .try_for_each(|commit| commit.verify_signatures(committee))?;
        self.certificates
            .fast
            .iter()
            .try_for_each(|fast| fast.verify_signatures(committee))?;
        self.fast_chain.verify_signature(
            self.high_certificate.statement.0,
            self.index,
            committee,
        )?;
        self.list_stable_certificates()
            .chain(&self.stored)
            .try_for_each(|stable| {
                let signers = committee.find_committee(stable.statement.get_epoch());
                stable.verify_signatures(signers.unwrap_or(committee))
            })
    }

    fn build_message(&self, committee: &Committee) -> Message {
        let digest = Digest::compute_encoded(DOMAIN, self);
        Message::new(DOMAIN, committee.get_cluster_id(), digest)
    }
}
