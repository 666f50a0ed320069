//! Chooses the q reports from which a new leader starts its view.
//!
//! A faulty replica can report blocks that nobody supplies. So a report counts only once the leader holds
//! its blocks, which an honest replica has logged and serves. The previous leader's report is the last
//! choice. It may be the only honest witness of a block, so the requests of such a block must come from it
//! with valid signatures, with which every follower can validate them.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::view_start::{ChainReport, StartBlocks, ViewStart};
use heronfield_protocol::{
    BlockRef, Certificate, Committee, Digest, Height, Prepare, ReplicaIndex, View,
};
use heronfield_safety::Verified;

use crate::FullBlock;
use crate::block_tree::{BlockTree, get_key};

/// A block from a reporter. It stays out of the block tree until it is known to be authentic.
#[derive(Debug)]
pub(crate) struct FetchedBlock {
    pub(crate) full: FullBlock,
    pub(crate) has_valid_signatures: bool,
}

/// The blocks that keep reports from counting, each with a replica that has reported it.
pub(crate) type MissingBlocks = Vec<(ReplicaIndex, Digest)>;

/// See the module documentation.
#[derive(Debug, Default)]
pub(crate) struct StartBuilder {
    /// The verified reports, and the highest certificate that came with them.
    pub(crate) reports: BTreeMap<ReplicaIndex, ChainReport>,
    pub(crate) high_certificate: Option<Verified<Certificate<Prepare>>>,
    pub(crate) fetched_blocks: HashMap<Digest, FetchedBlock>,
    pub(crate) is_previous_leader_faulty: bool,
    /// When each unanswered request for a missing block was sent.
    pub(crate) request_times: HashMap<(ReplicaIndex, Digest), Duration>,
}

impl StartBuilder {
    /// Returns a start of `view`, and moves the fetched blocks that it keeps into `tree`.
    pub(crate) fn build_start(
        &mut self,
        view: View,
        committee: &Committee,
        tree: &mut BlockTree,
        tip_height: Height,
    ) -> Result<ViewStart, MissingBlocks> {
        let quorum_size = committee.get_quorum_size();
        let high_certificate = (self.high_certificate.as_deref())
            .filter(|_| self.reports.len() >= quorum_size)
            .ok_or_else(Vec::new)?;
        let highest = high_certificate.statement.0;
        let list_uncommitted = |report: &ChainReport| {
            (report.list_supported(highest).into_iter()).filter(|block| block.height > tip_height)
        };
        let is_held = |block: &BlockRef| {
            self.fetched_blocks.contains_key(&block.digest)
                || (tree.get_node(&get_key(block)))
                    .is_some_and(|node| node.get_full_block().is_some())
        };
        let (mut missing, mut reports) = (Vec::new(), Vec::new());
        for (&signer, report) in &self.reports {
            let missing_count = missing.len();
            let absent = list_uncommitted(report).filter(|block| !is_held(block));
            missing.extend(absent.map(|block| (signer, block.digest)));
            reports.extend((missing.len() == missing_count).then(|| report.clone()));
        }
        let previous_leader = committee.get_leader(highest.view);
        if reports.len() > quorum_size || self.is_previous_leader_faulty {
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
        let mut kept = (start.reports.iter())
            .map(|report| Vec::from_iter(list_uncommitted(report)))
            .find(|chain| chain.contains(&parent))
            .unwrap_or_default();
        kept.retain(|block| block.height <= parent.height);
        let unproven = Vec::from_iter(kept.iter().filter(|block| {
            block.height > attested.height
                && previous_leader != committee.get_leader(view)
                && !(self.fetched_blocks.get(&block.digest))
                    .is_some_and(|block| block.has_valid_signatures)
        }));
        if !unproven.is_empty() {
            missing.extend(unproven.iter().map(|block| (previous_leader, block.digest)));
            return Err(missing);
        }
        for fetched in kept
            .iter()
            .filter_map(|block| self.fetched_blocks.remove(&block.digest))
        {
            tree.replace_requests(fetched.full);
        }
        Ok(start)
    }
}
