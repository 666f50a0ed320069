//! The blocks that a new leader fetches from the replicas that report them.
//!
//! They stay out of the block tree until they are known to be authentic. They outlast the view, so a replica
//! that leads again continues where it stopped. Each reporter supplies only blocks of its latest report.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::view_start::ChainReport;
use heronfield_protocol::{Digest, ReplicaIndex};

use crate::FullBlock;
use crate::peers::Peers;

/// The blocks that keep reports from counting, each with a replica that has reported it.
pub(crate) type MissingBlocks = Vec<(ReplicaIndex, Digest)>;

/// The fetched blocks with their suppliers, and the requests in flight.
#[derive(Debug, Default)]
pub(crate) struct ReportedBlocks {
    /// Each block, and the replica that has supplied it.
    blocks: HashMap<Digest, (FullBlock, ReplicaIndex)>,
    /// When each unanswered request was sent.
    request_times: HashMap<(ReplicaIndex, Digest), Duration>,
}

impl ReportedBlocks {
    pub(crate) fn get_block(&self, digest: &Digest) -> Option<&FullBlock> {
        self.blocks.get(digest).map(|(full, _)| full)
    }

    /// Returns the block if `supplier` has sent it.
    pub(crate) fn get_block_from(
        &self,
        digest: &Digest,
        supplier: ReplicaIndex,
    ) -> Option<&FullBlock> {
        let (full, actual_supplier) = self.blocks.get(digest)?;
        (*actual_supplier == supplier).then_some(full)
    }

    /// Forgets the blocks and requests of the signer of `report` that the report does not name.
    pub(crate) fn retain_reported(&mut self, report: &ChainReport) {
        let (signer, high_block) = (report.report.signer, report.report.statement.high_block);
        let digests = Vec::from_iter(
            report
                .chain
                .list_blocks(high_block)
                .map(|block| block.digest),
        );
        let should_keep = |peer, digest: &Digest| peer != signer || digests.contains(digest);
        self.blocks
            .retain(|digest, (_, supplier)| should_keep(*supplier, digest));
        self.request_times
            .retain(|(peer, digest), _| should_keep(*peer, digest));
    }

    /// Returns those of `missing` that are to be requested now. A request is repeated only once it is
    /// known to be dropped, so a slow link carries no block twice.
    pub(crate) fn start_requests(
        &mut self,
        mut missing: MissingBlocks,
        peers: &Peers,
        now: Duration,
    ) -> MissingBlocks {
        missing.retain(|&(peer, digest)| {
            let sent_at = self.request_times.get(&(peer, digest));
            let is_due = sent_at.is_none_or(|&sent_at| peers[peer].has_answered_until(sent_at));
            if is_due {
                self.request_times.insert((peer, digest), now);
            }
            is_due
        });
        missing
    }

    /// Returns whether the block was requested from `peer`, and ends that request.
    pub(crate) fn finish_request(&mut self, peer: ReplicaIndex, digest: Digest) -> bool {
        self.request_times.remove(&(peer, digest)).is_some()
    }

    /// Stores `full`. Only the copy of its proposer replaces an earlier one.
    pub(crate) fn insert_block(
        &mut self,
        full: FullBlock,
        supplier: ReplicaIndex,
        proposer: ReplicaIndex,
    ) {
        let digest = full.block.get_digest();
        if supplier == proposer || !self.blocks.contains_key(&digest) {
            self.blocks.insert(digest, (full, supplier));
        }
    }

    pub(crate) fn remove_block(&mut self, digest: &Digest) -> Option<FullBlock> {
        self.blocks.remove(digest).map(|(full, _)| full)
    }
}
