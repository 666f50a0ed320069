//! Fetches the roots of sealed segments.

use std::collections::BTreeMap;
use std::ops::Range;

use heronfield_protocol::merkle::compute_subtree_root;
use heronfield_protocol::{Digest, decode_value};

use crate::TransferRequest;
use crate::message::RootGroup;

/// The download of the roots that follow those already known.
#[derive(Debug)]
pub struct RootsDownload {
    numbers: Range<u64>,
    sealed_root: Digest,
    groups: BTreeMap<u64, Vec<Digest>>,
}

impl RootsDownload {
    /// Starts on the segments in `numbers`, the last leaves of the tree with `sealed_root`.
    pub fn new(numbers: Range<u64>, sealed_root: Digest) -> Self {
        Self {
            numbers,
            sealed_root,
            groups: BTreeMap::new(),
        }
    }

    /// Returns one request per group.
    pub fn list_requests(&self) -> impl Iterator<Item = TransferRequest> + use<> {
        let sealed_count = self.numbers.end;
        let (_, size) = RootGroup::get_dimensions(sealed_count);
        let end = if self.numbers.is_empty() {
            0
        } else {
            sealed_count.div_ceil(size)
        };
        (self.numbers.start / size..end).map(move |group| TransferRequest::SegmentRoots {
            sealed_count,
            group,
        })
    }

    /// Keeps `payload` and returns true if it is the group with index `group`.
    pub fn add_group(&mut self, group: u64, payload: &[u8]) -> bool {
        let Ok(RootGroup { roots, path }) = decode_value(payload) else {
            return false;
        };
        let sealed_count = self.numbers.end;
        let (height, size) = RootGroup::get_dimensions(sealed_count);
        let node = compute_subtree_root(&roots, height);
        let is_valid = roots.len() as u64 == size.min(sealed_count - group * size)
            && path.verify_inclusion(node, group, sealed_count.div_ceil(size), self.sealed_root);
        if is_valid {
            self.groups.insert(group, roots);
        }
        is_valid
    }

    /// Returns the roots once all have arrived.
    pub fn get_roots(&self) -> Option<Vec<Digest>> {
        let (_, size) = RootGroup::get_dimensions(self.numbers.end);
        let roots = self.groups.values().flatten().copied();
        let roots = roots.skip((self.numbers.start % size) as usize);
        (self.groups.len() == self.list_requests().count()).then(|| roots.collect())
    }
}
