//! Chooses the q reports from which a new leader starts its view.
//!
//! A faulty replica can report blocks that nobody supplies. So a report counts only once the leader holds
//! its blocks, which an honest replica has logged and serves. The previous leader's report is the last
//! choice. It may be the only honest witness of a block, so the requests of such a block must come from it
//! with valid signatures, with which every follower can validate them.
//!
//! Only a faulty replica or format version 2 leaves a report with more uncommitted bytes than a replica
//! casts fast votes for. Such reports count only if they and the replicas that are down exceed f, or
//! once views are lengthened for fetches.

use std::collections::BTreeMap;

use heronfield_protocol::view_start::{ChainReport, StartBlocks, ViewStart};
use heronfield_protocol::{BlockRef, Certificate, Committee, Height, Prepare, ReplicaIndex, View};
use heronfield_safety::Verified;

use super::MAX_FAST_CHAIN_BYTES;
use super::reported_blocks::{MissingBlocks, ReportedBlocks};
use crate::block_store::{BlockTree, get_key};
use crate::verification::verify_until_invalid;

/// The reports of the previous view that a new leader has collected.
#[derive(Debug, Default)]
pub(crate) struct StartBuilder {
    /// The verified reports, and the highest certificate that came with them.
    pub(crate) reports: BTreeMap<ReplicaIndex, ChainReport>,
    pub(crate) high_certificate: Option<Verified<Certificate<Prepare>>>,
    /// Whether a block that only the previous leader's report keeps is invalid, or has not been accepted yet.
    pub(crate) excludes_previous_leader: bool,
}

impl StartBuilder {
    /// Returns a start of `view`, and moves the blocks that it keeps from `fetched` into `tree`. Up to
    /// `spare_count` reports whose uncommitted blocks exceed [`MAX_FAST_CHAIN_BYTES`] do not count. If there
    /// are more, all count.
    pub(crate) fn build_start(
        &mut self,
        view: View,
        committee: &Committee,
        tree: &mut BlockTree,
        fetched: &mut ReportedBlocks,
        tip_height: Height,
        spare_count: usize,
    ) -> Result<ViewStart, MissingBlocks> {
        let quorum_size = committee.get_quorum_size();
        let high_certificate = self
            .high_certificate
            .as_deref()
            .filter(|_| self.reports.len() >= quorum_size)
            .ok_or_else(Vec::new)?;
        let highest = high_certificate.statement.0;
        let list_uncommitted = |report: &ChainReport| {
            report
                .list_supported(highest)
                .into_iter()
                .filter(|block| block.height > tip_height)
        };
        let find_block = |block: &BlockRef| {
            fetched
                .get_block(&block.digest)
                .or_else(|| tree.get_node(&get_key(block))?.get_full_block())
        };
        let (mut missing, mut reports, mut oversized) = (Vec::new(), Vec::new(), Vec::new());
        for (&signer, report) in &self.reports {
            let (missing_count, mut chain_bytes) = (missing.len(), 0);
            for block in list_uncommitted(report) {
                match find_block(&block) {
                    Some(full) => chain_bytes += full.get_memory_bytes(),
                    None => missing.push((signer, block.digest)),
                }
            }
            if missing.len() == missing_count {
                reports.push(report.clone());
            }
            oversized.extend((chain_bytes > MAX_FAST_CHAIN_BYTES).then_some(signer));
        }
        if oversized.len() <= spare_count {
            reports.retain(|report| !oversized.contains(&report.report.signer));
        }
        let previous_leader = committee.get_leader(highest.view);
        if reports.len() > quorum_size || self.excludes_previous_leader {
            reports.retain(|report| report.report.signer != previous_leader);
            reports.truncate(quorum_size);
        }
        let start = ViewStart {
            view,
            reports,
            high_certificate: high_certificate.clone(),
        };
        let (true, Ok(StartBlocks { parent, attested })) = (
            start.reports.len() == quorum_size,
            start.derive_blocks(committee),
        ) else {
            return Err(missing);
        };
        let mut kept = start
            .reports
            .iter()
            .map(|report| Vec::from_iter(list_uncommitted(report)))
            .find(|chain| chain.contains(&parent))
            .unwrap_or_default();
        kept.retain(|block| block.height <= parent.height);
        // Only a block's proposer has verified every signature. Its other voters may have checked MACs.
        let unattested = kept.iter().filter(|block| {
            block.height > attested.height && previous_leader != committee.get_leader(view)
        });
        let find_proof = |block: &BlockRef| fetched.get_block_from(&block.digest, previous_leader);
        let unproven = Vec::from_iter(
            unattested
                .clone()
                .filter(|block| find_proof(block).is_none()),
        );
        if !unproven.is_empty() {
            missing.extend(unproven.iter().map(|block| (previous_leader, block.digest)));
            return Err(missing);
        }
        if unattested.filter_map(find_proof).any(|full| {
            verify_until_invalid(&full.requests, committee.get_cluster_id()).len()
                < full.requests.len()
        }) {
            self.excludes_previous_leader = true;
            return Err(missing);
        }
        for full in kept
            .iter()
            .filter_map(|block| fetched.remove_block(&block.digest))
        {
            tree.replace_requests(full);
        }
        Ok(start)
    }
}
