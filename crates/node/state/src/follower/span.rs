//! The blocks between two stable checkpoints. They are fetched newest first, so that each answer is verified at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfield_pipeline::{CertifiedBlocks, CommittedBlock};
use heronfield_protocol::{
    Block, BlockRef, Checkpoint, Committee, Digest, Height, ReplicaIndex, Request,
    StableCertificate, decode_value,
};

use crate::TransferRequest;
use crate::recent_blocks::count_block_bytes;

struct PendingRequest {
    request_id: u64,
    /// The newest block that it asks for.
    height: Height,
    sent_at: Duration,
}

/// See the module documentation.
pub struct Span {
    parent: BlockRef,
    /// Its blocks are in reverse order.
    run: CertifiedBlocks,
    byte_count: usize,
    /// The height and the digest of the newest block that is missing.
    next: (Height, Digest),
    requests: BTreeMap<ReplicaIndex, PendingRequest>,
    requested_at: Duration,
    /// The voters that have been asked for `next`.
    tried_voters: BTreeSet<ReplicaIndex>,
    /// How many of those have answered that they lack it.
    refusal_count: usize,
    /// Whether its checkpoint is known to be sealed, which ends the epoch.
    pub is_sealed: bool,
}

impl Span {
    /// `certificate` is verified, and its block is above `parent`.
    pub fn new(
        parent: BlockRef,
        certificate: StableCertificate,
        discovered_at: Duration,
        now: Duration,
    ) -> Self {
        let last = certificate.statement.block;
        Self {
            parent,
            run: CertifiedBlocks {
                blocks: Vec::new(),
                certificate,
                discovered_at,
            },
            byte_count: size_of::<Self>(),
            next: (last.height, last.digest),
            requests: BTreeMap::new(),
            requested_at: now,
            tried_voters: BTreeSet::new(),
            refusal_count: 0,
            is_sealed: false,
        }
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.run.certificate.statement
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_complete(&self) -> bool {
        self.next.0 == self.parent.height
    }

    /// Returns what to ask for, unless `max_pending_count` answers are awaited.
    pub fn get_next_request(&self, max_pending_count: usize) -> Option<TransferRequest> {
        let ((height, digest), min_height) = (self.next, self.parent.height.get_next());
        (self.requests.len() < max_pending_count).then_some(TransferRequest::Blocks {
            height,
            digest,
            min_height,
        })
    }

    /// Returns the voters that have not been asked for the next block, and owe no answer.
    pub fn list_untried_voters(&self, committee: &Committee) -> impl Iterator<Item = ReplicaIndex> {
        let voters = committee.list_replicas();
        voters.filter(|voter| {
            !self.tried_voters.contains(voter) && !self.requests.contains_key(voter)
        })
    }

    pub fn get_refusal_count(&self) -> usize {
        self.refusal_count
    }

    /// Returns when the last voter was asked, or else when the certificate arrived.
    pub fn get_request_time(&self) -> Duration {
        self.requested_at
    }

    /// Lets all voters be asked again.
    pub fn clear_attempts(&mut self) {
        (self.tried_voters, self.refusal_count) = Default::default();
    }

    pub fn record_request(&mut self, voter: ReplicaIndex, request_id: u64, now: Duration) {
        self.requested_at = now;
        self.tried_voters.insert(voter);
        let request = PendingRequest {
            request_id,
            height: self.next.0,
            sent_at: now,
        };
        self.requests.insert(voter, request);
    }

    pub fn has_pending_request(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns when `request_id` was sent to `sender`, if its answer is awaited.
    pub fn get_send_time(&self, sender: ReplicaIndex, request_id: u64) -> Option<Duration> {
        let request = self.requests.get(&sender)?;
        (request.request_id == request_id).then_some(request.sent_at)
    }

    /// Abandons the overdue requests, and returns their voters.
    pub fn take_overdue_voters(
        &mut self,
        now: Duration,
        timeout: Duration,
    ) -> impl Iterator<Item = ReplicaIndex> {
        self.requests
            .extract_if(.., move |_, request| request.sent_at + timeout <= now)
            .map(|(voter, _)| voter)
    }

    /// Keeps the valid blocks of `payload` that follow those which other voters have supplied since the request to
    /// `sender`. Returns `false` if it has content, but not the block that was asked for and is still missing.
    pub fn add_answer(&mut self, sender: ReplicaIndex, payload: Option<&[u8]>) -> bool {
        let Some(request) = self.requests.remove(&sender) else {
            return true;
        };
        let first_height = self.next.0;
        let supplied_count = request.height.count_since(first_height) as usize;
        let Some(payload) = payload else {
            self.refusal_count += usize::from(supplied_count == 0);
            return true;
        };
        let blocks = decode_value::<Vec<(Block, Vec<Request>)>>(payload).unwrap_or_default();
        for (block, requests) in blocks.into_iter().skip(supplied_count) {
            let digests = requests.iter().map(Request::get_digest);
            if self.is_complete()
                || block.get_digest() != self.next.1
                || !digests.eq(block.request_digests.iter().copied())
            {
                break;
            }
            self.next = (Height(self.next.0.0 - 1), block.parent_digest);
            let block = CommittedBlock {
                block,
                requests,
                replier: None,
            };
            self.byte_count += count_block_bytes(&block);
            self.run.blocks.push(block);
            self.clear_attempts();
        }
        self.next.0 < request.height
    }

    /// Returns the blocks of a complete span, or `None` if they do not extend its parent.
    pub fn into_blocks(mut self) -> Option<CertifiedBlocks> {
        self.run.blocks.reverse();
        (self.next.1 == self.parent.digest).then_some(self.run)
    }
}
