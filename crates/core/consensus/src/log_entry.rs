//! What ordering stores in the WAL beside the voting record.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::peer_message::{LatestCertificates, WitnessedVotes};
use heronfield_protocol::{Block, Digest, Height, Request};

/// A block with all of its requests. Cloning is cheap.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FullBlock {
    /// The block.
    pub block: Block,
    /// The requests that it names, in order.
    pub requests: Arc<[Request]>,
}

impl FullBlock {
    /// Returns the approximate memory that the block occupies.
    pub fn get_memory_bytes(&self) -> usize {
        let request_bytes: usize = self.requests.iter().map(Request::get_memory_bytes).sum();
        256 + request_bytes + self.requests.len() * size_of::<Digest>()
    }

    /// Returns the number of operations.
    pub fn count_operations(&self) -> usize {
        self.requests.iter().map(Request::get_operation_count).sum()
    }

    /// Returns the encoded size of the requests.
    pub fn count_request_bytes(&self) -> usize {
        let requests = self.requests.iter();
        requests.map(|request| request.as_bytes().len()).sum()
    }

    /// Returns whether the requests are the ones that the block names.
    pub fn has_matching_requests(&self) -> bool {
        let digests = self.requests.iter().map(Request::get_digest);
        digests.eq(self.block.request_digests.iter().copied())
    }
}

/// The content of one WAL append, or of several merged.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LogEntry {
    /// Blocks that were voted for or sent to execution.
    pub blocks: Vec<FullBlock>,
    /// The newest certificates. Every append holds them, so truncation never drops them.
    pub certificates: LatestCertificates,
    /// The latest votes of each replica, by index. Empty in most appends.
    pub witnessed: Vec<WitnessedVotes>,
}

impl LogEntry {
    /// Absorbs a later entry.
    pub fn merge_entry(&mut self, mut later: Self) {
        self.blocks.append(&mut later.blocks);
        self.certificates = later.certificates;
        if !later.witnessed.is_empty() {
            self.witnessed = later.witnessed;
        }
    }

    /// Returns the height that a durable checkpoint must reach before the entry may be discarded.
    pub fn get_max_height(&self) -> Height {
        let heights = self.blocks.iter().map(|full| full.block.height);
        heights.max().unwrap_or_default()
    }
}
