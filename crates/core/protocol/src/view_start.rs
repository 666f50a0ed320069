//! What the first block of a view must extend, so that no committed block is lost.
//!
//! A block with q commit votes is covered by the highest prepare certificate of any q replicas. A block
//! with 3f fast votes may be above it. Each replica therefore reports the blocks of its fast votes, and
//! *supports* those that extend the highest certificate.
//!
//! Any q reports include f honest supporters of such a block. If they also include a supporter of another
//! branch, that view's leader has signed both and is faulty. The q reports must then exclude it, and the
//! block has f+1 supporters against at most f.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::certificate::verify_signatures;
use crate::{
    BlockRef, Certificate, CertificateError, Committee, Digest, Prepare, ReplicaIndex, Signature,
    Signed, View, ViewReport,
};

/// The most blocks above its high certificate for which a replica casts fast votes.
pub const MAX_FAST_CHAIN_LENGTH: usize = 32;

/// The consecutive blocks above a replica's high certificate, in its view, that have the replica's fast vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FastChain {
    /// Each block's [`crate::Block::get_contents_digest`], the lowest first.
    pub contents_digests: Vec<Digest>,
    /// The leader's prepare signature for the last block. The leader's own chain has none.
    pub leader_signature: Option<Signature>,
}

impl FastChain {
    /// Returns `high_block`, the block of the high certificate, followed by the blocks of the chain.
    pub fn list_blocks(&self, high_block: BlockRef) -> impl Iterator<Item = BlockRef> {
        let mut digests = self.contents_digests.iter();
        std::iter::successors(Some(high_block), move |parent| {
            Some(parent.derive_child(*digests.next()?))
        })
    }

    /// Returns the last of [`Self::list_blocks`].
    pub fn get_last_block(&self, high_block: BlockRef) -> BlockRef {
        self.list_blocks(high_block).last().unwrap_or(high_block)
    }

    /// Returns those of [`Self::list_blocks`] that descend from `ancestor`, if that is among them.
    pub fn list_descendants(&self, high_block: BlockRef, ancestor: BlockRef) -> Vec<BlockRef> {
        let blocks = self.list_blocks(high_block);
        blocks
            .skip_while(|block| *block != ancestor)
            .skip(1)
            .collect()
    }

    /// Checks the length, and that the leader has signed the last block unless it is the chain's `owner`.
    pub fn verify_signature(
        &self,
        high_block: BlockRef,
        owner: ReplicaIndex,
        committee: &Committee,
    ) -> Result<(), CertificateError> {
        let (length, signer) = (
            self.contents_digests.len(),
            committee.get_leader(high_block.view),
        );
        let is_signed = |signature| {
            let statement = Prepare(self.get_last_block(high_block));
            Signed {
                statement,
                signer,
                signature,
            }
            .verify_signature(committee)
        };
        let is_valid = length <= MAX_FAST_CHAIN_LENGTH
            && (length == 0 || owner == signer || self.leader_signature.is_some_and(is_signed));
        is_valid
            .then_some(())
            .ok_or(CertificateError::FastChain(owner))
    }
}

/// A [`ViewReport`] with the chain that it names.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainReport {
    /// The signed statement.
    pub report: Signed<ViewReport>,
    /// The blocks from its `high_block` to its `last_digest`.
    pub chain: FastChain,
}

impl ChainReport {
    /// Returns the blocks that the report supports, given the highest certified block.
    pub fn list_supported(&self, highest: BlockRef) -> Vec<BlockRef> {
        self.chain
            .list_descendants(self.report.statement.high_block, highest)
    }

    /// Verifies the chain, but not the signature of the report.
    fn verify_chain(&self, committee: &Committee) -> Result<(), CertificateError> {
        let (statement, signer) = (self.report.statement, self.report.signer);
        self.chain
            .verify_signature(statement.high_block, signer, committee)?;
        let is_named =
            self.chain.get_last_block(statement.high_block).digest == statement.last_digest;
        is_named
            .then_some(())
            .ok_or(CertificateError::FastChain(signer))
    }
}

/// A replica's report for the leader of the next view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportMessage {
    /// The report.
    pub chain_report: ChainReport,
    /// The certificate of its `high_block`.
    pub high_certificate: Certificate<Prepare>,
}

impl ReportMessage {
    /// Verifies everything except the signatures of `high_certificate`.
    pub fn verify_report(&self, committee: &Committee) -> Result<(), CertificateError> {
        let report = self.chain_report.report;
        check_high_certificate(&report.statement, &self.high_certificate)?;
        self.chain_report.verify_chain(committee)?;
        report
            .verify_signature(committee)
            .then_some(())
            .ok_or(CertificateError::Signature)
    }
}

/// Checks that `certificate` is at least as high as that of `report`, and from no later view.
fn check_high_certificate(
    report: &ViewReport,
    certificate: &Certificate<Prepare>,
) -> Result<(), CertificateError> {
    let (view, slot) = (report.view, certificate.get_slot());
    let is_valid = report.high_block.get_slot() <= slot && slot.view <= view;
    is_valid
        .then_some(())
        .ok_or(CertificateError::HighCertificate { view, slot })
}

/// The leader's proof of the block that its view extends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewStart {
    /// The view that starts.
    pub view: View,
    /// Exactly q reports of the view before, in increasing order of signer.
    pub reports: Vec<ChainReport>,
    /// A certificate at least as high as theirs.
    pub high_certificate: Certificate<Prepare>,
}

/// What follows from a [`ViewStart`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StartBlocks {
    /// The parent of the view's first block.
    pub parent: BlockRef,
    /// The highest block up to `parent` that f+1 replicas have signed for. An honest one has validated it.
    pub attested: BlockRef,
}

impl ViewStart {
    /// Applies the rule of the module documentation. Signatures are not verified.
    pub fn derive_blocks(&self, committee: &Committee) -> Result<StartBlocks, CertificateError> {
        let highest = self.high_certificate.statement.0;
        let (leader, fault_limit) = (
            committee.get_leader(highest.view),
            committee.get_fault_limit(),
        );
        let chains = Vec::from_iter(
            self.reports
                .iter()
                .map(|report| (report.report.signer, report.list_supported(highest))),
        );
        let longest = chains
            .iter()
            .map(|(_, chain)| chain)
            .max_by_key(|chain| chain.len());
        let is_forked = longest
            .is_some_and(|longest| chains.iter().any(|(_, chain)| !longest.starts_with(chain)));
        if is_forked && chains.iter().any(|&(signer, _)| signer == leader) {
            return Err(CertificateError::Equivocator(leader));
        }
        let find_highest = |min_count: usize, excluded: Option<ReplicaIndex>| {
            let is_supported = |&(index, block): &(usize, &BlockRef)| {
                let supporters = chains.iter().filter(|(signer, chain)| {
                    Some(*signer) != excluded && chain.get(index) == Some(block)
                });
                supporters.count() >= min_count
            };
            let blocks = chains
                .iter()
                .flat_map(|(_, chain)| chain.iter().enumerate());
            blocks
                .filter(is_supported)
                .max_by_key(|&(index, _)| index)
                .map_or(highest, |(_, block)| *block)
        };
        let min_count = fault_limit + usize::from(is_forked);
        Ok(StartBlocks {
            parent: find_highest(min_count, None),
            // The leader has signed every chain, so it is one more replica beside these.
            attested: find_highest(min_count, Some(leader)),
        })
    }

    /// Verifies the reports and the certificate.
    pub fn verify_signatures(&self, committee: &Committee) -> Result<(), CertificateError> {
        let signatures = self.reports.iter().map(|ChainReport { report, .. }| {
            (
                report.signer,
                committee.build_message(&report.statement),
                report.signature,
            )
        });
        verify_signatures(committee, committee.get_quorum_size(), signatures)?;
        for chain_report in &self.reports {
            let Signed {
                statement, signer, ..
            } = chain_report.report;
            if statement.view.get_next() != self.view {
                return Err(CertificateError::ReportView(signer));
            }
            check_high_certificate(&statement, &self.high_certificate)?;
            chain_report.verify_chain(committee)?;
        }
        self.derive_blocks(committee)?;
        self.high_certificate.verify_or_genesis(committee)
    }
}
