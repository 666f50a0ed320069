//! The blocks above the committed tip, and which of them are known to be committed.

mod invariants;

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::{Block, BlockRef, Digest, Height, Request, View};

use super::BodySource;
use crate::FullBlock;

#[derive(Debug)]
enum Bodies {
    Partial {
        requests: Vec<Option<Request>>,
        /// Every request below this index is present.
        first_missing_index: usize,
    },
    Complete(FullBlock),
}

/// A block with the requests collected so far.
///
/// A request enters only with a valid signature or MAC, or when the block is known to be certified.
#[derive(Debug)]
pub(crate) struct Node {
    pub(crate) block: Block,
    bodies: Bodies,
    /// Over f replicas have signed the block or a descendant, so an honest one has authenticated its
    /// requests, though perhaps by MACs that mean nothing here.
    pub(crate) is_certified: bool,
    /// The block is in the WAL or on its way there.
    pub(crate) is_logged: bool,
    /// Set once the block and its uncommitted ancestors are validated and logged: the memory of all
    /// blocks up to this one, on the scale of [`crate::block_store::committed_tail::CommittedTail`].
    pub(crate) accepted_offset: Option<u64>,
}

impl Node {
    /// Takes missing requests from `pool`, up to the first that it lacks. Returns the block if it is
    /// complete.
    pub(crate) fn complete_from_pool(&mut self, pool: &mut dyn BodySource) -> Option<&FullBlock> {
        if let Bodies::Partial {
            requests,
            first_missing_index,
        } = &mut self.bodies
        {
            while let Some(request) = requests.get_mut(*first_missing_index) {
                if request.is_none() {
                    let digest = &self.block.request_digests[*first_missing_index];
                    *request = Some(pool.claim_request(digest, self.block.view)?);
                }
                *first_missing_index += 1;
            }
            self.bodies = Bodies::Complete(FullBlock {
                block: self.block.clone(),
                requests: requests.drain(..).flatten().collect(),
            });
        }
        self.get_full_block()
    }

    pub(crate) fn get_full_block(&self) -> Option<&FullBlock> {
        match &self.bodies {
            Bodies::Partial { .. } => None,
            Bodies::Complete(full) => Some(full),
        }
    }

    /// Takes every missing request that `pool` has, and returns the indexes of the others.
    pub(crate) fn list_missing(&mut self, pool: &mut dyn BodySource) -> Vec<u16> {
        let Bodies::Partial { requests, .. } = &mut self.bodies else {
            return Vec::new();
        };
        let mut indexes = Vec::new();
        for ((index, request), digest) in (0..).zip(requests).zip(&self.block.request_digests) {
            if request.is_none() {
                *request = pool.claim_request(digest, self.block.view);
            }
            indexes.extend(request.is_none().then_some(index));
        }
        indexes
    }

    /// Returns those of `fetched` that the block names and lacks, each once, as far as they fit in a block.
    pub(crate) fn select_missing(&self, fetched: Vec<Request>) -> Vec<Request> {
        let mut fetched = index_by_digest(fetched);
        let mut byte_count = self.count_collected_bytes();
        self.block
            .request_digests
            .iter()
            .enumerate()
            .filter(|&(index, _)| self.get_request(index).is_none())
            .filter_map(|(_, digest)| fetched.remove(digest))
            .take_while(|request| {
                byte_count += request.as_bytes().len();
                byte_count <= MAX_BLOCK_BYTES
            })
            .collect()
    }

    /// Adds those of `fetched` that the block names and lacks.
    pub(crate) fn add_requests(&mut self, fetched: Vec<Request>) {
        let Bodies::Partial { requests, .. } = &mut self.bodies else {
            return;
        };
        let fetched = index_by_digest(fetched);
        for (request, digest) in requests.iter_mut().zip(&self.block.request_digests) {
            if request.is_none() {
                *request = fetched.get(digest).cloned();
            }
        }
    }

    /// Returns the size of the requests collected so far.
    fn count_collected_bytes(&self) -> usize {
        let indexes = 0..self.block.request_digests.len();
        let requests = indexes.filter_map(|index| self.get_request(index));
        requests.map(|request| request.as_bytes().len()).sum()
    }

    pub(crate) fn get_request(&self, index: usize) -> Option<&Request> {
        match &self.bodies {
            Bodies::Partial { requests, .. } => requests.get(index)?.as_ref(),
            Bodies::Complete(full) => full.requests.get(index),
        }
    }
}

fn index_by_digest(requests: Vec<Request>) -> HashMap<Digest, Request> {
    let requests = requests.into_iter();
    HashMap::from_iter(requests.map(|request| (request.get_digest(), request)))
}

/// Identifies a block, ordered by height.
pub(crate) type BlockKey = (Height, Digest);

pub(crate) fn get_key(block: &BlockRef) -> BlockKey {
    (block.height, block.digest)
}

pub(crate) fn get_parent_key(block: &Block) -> BlockKey {
    (
        Height(block.height.0.saturating_sub(1)),
        block.parent_digest,
    )
}

#[derive(Debug, Default)]
pub(crate) struct BlockTree {
    nodes: BTreeMap<BlockKey, Node>,
    heights: HashMap<Digest, Height>,
    /// The digests known to be committed, by height.
    decided: BTreeMap<Height, Digest>,
    /// The decided blocks whose header is missing.
    unlinked: BTreeSet<BlockKey>,
    /// The block that was last fetched at each height.
    fetched: BTreeMap<Height, Digest>,
    /// Nothing at or below this height is kept.
    floor: Height,
}

impl BlockTree {
    /// Creates an empty tree above the committed block at `floor`.
    pub(super) fn new(floor: Height) -> Self {
        Self {
            floor,
            ..Self::default()
        }
    }

    pub(crate) fn get_node(&self, key: &BlockKey) -> Option<&Node> {
        self.nodes.get(key)
    }

    pub(super) fn get_mut(&mut self, key: &BlockKey) -> Option<&mut Node> {
        self.nodes.get_mut(key)
    }

    pub(crate) fn find_key(&self, digest: Digest) -> Option<BlockKey> {
        Some((*self.heights.get(&digest)?, digest))
    }

    pub(crate) fn insert_header(&mut self, block: Block) {
        let bodies = Bodies::Partial {
            requests: vec![None; block.request_digests.len()],
            first_missing_index: 0,
        };
        self.insert_node(block, bodies, false);
    }

    /// Inserts `block` in place of the one that was last fetched at its height, unless that is logged,
    /// certified or decided. A faulty leader can give each of its proposals other ancestors.
    pub(crate) fn insert_fetched_header(&mut self, block: Block) {
        if let Some(digest) = self.fetched.insert(block.height, block.get_digest())
            && digest != block.get_digest()
            && let conflicting = (block.height, digest)
            && !self.is_decided(&conflicting)
            && self
                .get_node(&conflicting)
                .is_some_and(|node| !node.is_logged && !node.is_certified)
        {
            self.nodes.remove(&conflicting);
            self.heights.remove(&digest);
        }
        self.insert_header(block);
    }

    pub(crate) fn insert_full_block(&mut self, full: FullBlock, is_logged: bool) {
        self.insert_node(full.block.clone(), Bodies::Complete(full), is_logged);
    }

    /// Inserts `full`, or else gives its node these requests, which are authentic.
    pub(crate) fn replace_requests(&mut self, full: FullBlock) {
        match self.nodes.get_mut(&get_key(&full.block.get_ref())) {
            Some(node) => node.bodies = Bodies::Complete(full),
            None => self.insert_full_block(full, false),
        }
    }

    fn insert_node(&mut self, block: Block, bodies: Bodies, is_logged: bool) {
        let key = get_key(&block.get_ref());
        if key.0 <= self.floor || self.heights.insert(key.1, key.0).is_some() {
            return;
        }
        let parent_key = get_parent_key(&block);
        let node = Node {
            block,
            bodies,
            is_certified: false,
            is_logged,
            accepted_offset: None,
        };
        self.nodes.insert(key, node);
        if self.unlinked.remove(&key) {
            self.mark_decided(parent_key);
        }
    }

    /// Marks the block and its ancestors as committed.
    pub(super) fn mark_decided(&mut self, mut key: BlockKey) {
        while key.0 > self.floor && !self.decided.contains_key(&key.0) {
            self.decided.insert(key.0, key.1);
            match self.nodes.get(&key) {
                Some(node) => key = get_parent_key(&node.block),
                None => drop(self.unlinked.insert(key)),
            }
        }
    }

    pub(crate) fn is_decided(&self, key: &BlockKey) -> bool {
        self.decided.get(&key.0) == Some(&key.1)
    }

    /// Returns the decided blocks among the next `block_count` heights.
    pub(crate) fn list_decided(&self, block_count: u64) -> impl Iterator<Item = BlockKey> {
        let decided = self
            .decided
            .range(..=Height(self.floor.0.saturating_add(block_count)));
        decided.map(|(&height, &digest)| (height, digest))
    }

    /// Returns the lowest and the highest decided block whose header is missing.
    pub(crate) fn get_unlinked_range(&self) -> Option<(BlockKey, BlockKey)> {
        Some((*self.unlinked.first()?, *self.unlinked.last()?))
    }

    /// Returns the first height of the lowest gap in the decided headers that reaches `height` or beyond.
    pub(crate) fn find_gap_start(&self, height: Height) -> Height {
        let gap_end = self.unlinked.range((height, Digest::default())..).next();
        let previous = gap_end.and_then(|(end, _)| self.decided.range(..end).next_back());
        previous
            .map_or(self.floor, |(&height, _)| height)
            .get_next()
    }

    /// Drops everything at or below `height`.
    pub(super) fn raise_floor(&mut self, height: Height) {
        self.floor = height;
        self.fetched
            .extract_if(..=height, |_, _| true)
            .for_each(drop);
        while let Some(entry) = self
            .nodes
            .first_entry()
            .filter(|entry| entry.key().0 <= height)
        {
            self.heights.remove(&entry.remove_entry().0.1);
        }
        while let Some(entry) = self
            .decided
            .first_entry()
            .filter(|entry| *entry.key() <= height)
        {
            self.unlinked.remove(&entry.remove_entry());
        }
    }

    /// Drops the blocks from views before `view` that are not logged, certified or decided.
    ///
    /// Logged blocks stay: a certificate that this replica has never seen can make one of them the
    /// parent of a later view, and then its voters must serve it.
    pub(crate) fn drop_abandoned(&mut self, view: View) {
        self.nodes.retain(|key, node| {
            let should_keep = node.block.view >= view
                || node.is_logged
                || node.is_certified
                || self.decided.get(&key.0) == Some(&key.1);
            if !should_keep {
                self.heights.remove(&key.1);
            }
            should_keep
        });
    }
}
