//! Fetches the headers and bodies that voting and committing need.

use std::time::Duration;

use heronfield_protocol::{Block, BlockRef, Digest, Height, PeerMessage, ReplicaIndex, Request};

use super::catch_up::CatchUpState;
use super::catch_up_window::count_bytes;
use super::fetcher::{Fetch, Fetcher, HeaderPurpose, LinkState};
use super::serving::MAX_HEADER_RESPONSE_BYTES;
use super::{BlockSync, Context};
use crate::block_store::{
    BlockKey, BlockStore, StartHolders, count_header_bytes, get_key, get_parent_key,
};

/// A voting replica waits this long plus half a round trip for the bank's own copy of a body.
const BODY_GRACE_PERIOD: Duration = Duration::from_millis(8);
/// The committed blocks above the tip among which bodies are fetched, as far as the window allows.
const MAX_DECIDED_FETCH_COUNT: u64 = 4_096;
/// No fetch for an uncommitted block starts while this many such fetches are in progress.
const UNDECIDED_FETCH_COUNT: usize = 32;
/// The fetch of the newest gap in the headers also covers the gaps that are this many blocks below it. Without
/// a limit, every late proposal would cost a full response of headers that the replica already has.
const MAX_GAP_DISTANCE: u64 = 1_024;

/// The uncommitted blocks that this replica's next votes or its first proposal will need.
#[derive(Debug)]
pub(crate) struct VotingNeeds {
    opening_block: Option<BlockRef>,
    proposals: Vec<BlockKey>,
    holders: StartHolders,
}

impl VotingNeeds {
    /// `opening_block` is that of the high certificate which has opened a starting view. `proposals`
    /// await a vote, lowest first.
    pub(crate) fn new(
        opening_block: Option<BlockRef>,
        proposals: impl Iterator<Item = BlockKey>,
        holders: StartHolders,
    ) -> Self {
        Self {
            opening_block,
            proposals: proposals.take(UNDECIDED_FETCH_COUNT).collect(),
            holders,
        }
    }
}

impl BlockSync {
    /// Completes the block from the pool, or else schedules a fetch of its missing requests.
    pub(crate) fn request_bodies(
        &mut self,
        key: BlockKey,
        holders: StartHolders,
        context: &mut Context<'_>,
    ) {
        let Some(node) = context.store.get_node_mut(&key) else {
            return;
        };
        if node.complete_from_pool(context.bodies).is_some()
            || self.fetcher.bodies.contains_key(&key)
        {
            return;
        }
        let (view, proposer) = (node.block.view, self.committee.get_leader(node.block.view));
        let is_decided = context.store.get_tree().is_decided(&key);
        // No vote is cast before the committed blocks have arrived, and a view change may drop this block meanwhile.
        if !is_decided && context.store.is_behind() {
            return;
        }
        let undecided = self
            .fetcher
            .bodies
            .keys()
            .rev()
            .take_while(|key| !context.store.get_tree().is_decided(key));
        // A block below all others is the one that a vote waits for.
        if !is_decided
            && undecided.clone().nth(UNDECIDED_FETCH_COUNT - 1).is_some()
            && undecided.last().is_some_and(|lowest| key > *lowest)
        {
            return;
        }
        let is_sent_ahead =
            context.role.accepts_requests_from(proposer) && !context.store.is_behind();
        let holders =
            (view < context.role.view).then(|| self.list_start_holders(key, holders, context));
        let fetch = if let Some(holders) = holders.filter(|holders| !holders.is_empty()) {
            Fetch::new(context.now.monotonic, holders)
        } else if is_sent_ahead {
            // Other peers hold a committed block, so it need not wait for a proposer that withholds bodies.
            let is_skipped =
                is_decided && context.peers[proposer].is_avoided(context.now.monotonic);
            Fetch::new(
                context.now.monotonic + BODY_GRACE_PERIOD + context.peers.get_round_trip() / 2,
                Vec::from_iter((!is_skipped).then_some(proposer)),
            )
        } else {
            Fetch::new(context.now.monotonic, Vec::new())
        };
        self.fetcher.bodies.insert(key, fetch);
    }

    /// Schedules a fetch of the header at `key` and of its uncommitted ancestors, for a vote or a proposal.
    pub(crate) fn request_header(
        &mut self,
        key: BlockKey,
        holders: StartHolders,
        context: &mut Context<'_>,
    ) {
        self.request_ancestors(HeaderPurpose::Voting, key, holders, context);
    }

    /// Schedules a fetch of the header at `key` and of its uncommitted ancestors.
    fn request_ancestors(
        &mut self,
        purpose: HeaderPurpose,
        key: BlockKey,
        holders: StartHolders,
        context: &mut Context<'_>,
    ) {
        let min_height = context.store.get_tip().height.get_next();
        let holders = self.list_start_holders(key, holders, context);
        self.fetcher
            .request_headers(purpose, key, min_height, holders);
    }

    /// Returns the peers to ask for the block at `key`: the leader, or f+1 live signers. One of those is
    /// honest, so faulty ones cannot delay the view, whichever heights they choose.
    fn list_start_holders(
        &self,
        (height, _): BlockKey,
        holders: StartHolders,
        context: &Context<'_>,
    ) -> Vec<ReplicaIndex> {
        let signers = match holders {
            StartHolders::Unknown => return Vec::new(),
            StartHolders::Leader => return vec![context.role.leader],
            StartHolders::Signers(signers) => signers.list_replicas(),
        };
        let is_live = |&signer: &ReplicaIndex| context.peers[signer].is_live(context.now.monotonic);
        let mut servers = Vec::from_iter(signers.filter(is_live));
        let rotation = height.0.wrapping_add(self.index.0.into());
        let offset = rotation.checked_rem(servers.len() as u64);
        servers.rotate_left(offset.unwrap_or_default() as usize);
        servers.truncate(self.committee.get_weak_quorum_size());
        servers
    }

    /// Fetches the chain of the high certificate that has opened the view, before a proposal needs it.
    fn request_certified_chain(
        &mut self,
        needs: &VotingNeeds,
        context: &mut Context<'_>,
    ) -> Option<()> {
        let (mut key, mut path) = (get_key(&needs.opening_block?), Vec::new());
        while key.0 > context.store.get_tip().height
            && context.store.find_accepted_position(&key).is_none()
        {
            let Some(node) = context.store.get_node_mut(&key) else {
                self.request_ancestors(HeaderPurpose::ViewProof, key, needs.holders, context);
                break;
            };
            node.is_certified = true;
            path.push(key);
            key = get_parent_key(&node.block);
        }
        for key in path.into_iter().rev() {
            self.request_bodies(key, needs.holders, context);
        }
        Some(())
    }

    pub(crate) fn cancel_undecided_fetches(&mut self, store: &BlockStore) {
        self.fetcher.headers.remove(&HeaderPurpose::Voting);
        self.fetcher.headers.remove(&HeaderPurpose::ViewProof);
        self.fetcher
            .bodies
            .retain(|key, _| store.get_tree().is_decided(key));
    }

    pub(crate) fn cancel_all_fetches(&mut self) {
        self.fetcher = Fetcher::default();
    }

    /// Returns when the next attempt of any fetch is due.
    pub(crate) fn get_deadline(&self) -> Option<Duration> {
        self.fetcher.get_deadline()
    }

    /// Returns the committed blocks whose bodies are to be fetched now.
    fn list_decided_fetches(&mut self, context: &mut Context<'_>) -> Vec<BlockKey> {
        self.fetcher.window.is_full = false;
        if self.catch_up == CatchUpState::Paused {
            return Vec::new();
        }
        let window = &mut self.fetcher.window;
        let mut free_weight = window.update_size(context.peers.get_round_trip());
        let mut keys = Vec::new();
        for key in context
            .store
            .get_tree()
            .list_decided(MAX_DECIDED_FETCH_COUNT)
        {
            let node = context.store.get_node(&key);
            if let Some(node) = node.filter(|node| node.get_full_block().is_none()) {
                keys.push(key);
                free_weight = free_weight.saturating_sub(window.estimate_weight(&node.block));
            }
            if free_weight == 0 {
                window.is_full = key.0 < context.store.get_commit_target().height;
                break;
            }
        }
        if context.store.get_tip() == context.store.get_commit_target() {
            window.reset_measurements();
        }
        keys
    }

    /// Schedules the fetches for `needs` and for committed blocks, and sends the attempts that are due.
    pub(crate) fn run_fetches(&mut self, needs: VotingNeeds, context: &mut Context<'_>) {
        self.request_certified_chain(&needs, context);
        let decided = self.list_decided_fetches(context);
        // Proposals that arrived while the limit on fetches was reached would otherwise be fetched one
        // by one, each when its vote is due.
        for key in decided.into_iter().chain(needs.proposals) {
            self.request_bodies(key, needs.holders, context);
        }
        let nodes = self
            .fetcher
            .bodies
            .keys()
            .filter_map(|key| context.store.get_node(key));
        let in_flight_bytes = nodes
            .map(|node| self.fetcher.window.estimate_weight(&node.block))
            .sum();
        let link = LinkState {
            round_trip: context.peers.get_round_trip(),
            in_flight_bytes: self.fetcher.window.estimate_queued_bytes(in_flight_bytes),
            delivered_bytes: self.fetcher.delivered_bytes,
        };
        self.run_header_fetches(link, context);
        let is_verifying = context.verification.has_requests_from(context.role.leader);
        self.fetcher.bodies.retain(|key, fetch| {
            let Some(node) = context.store.get_node_mut(key) else {
                return false;
            };
            if node.complete_from_pool(context.bodies).is_some() {
                return false;
            }
            if is_verifying {
                // The bodies have probably arrived, and a fetch would only add to the backlog.
                fetch.postpone_first_attempt(context.now.monotonic);
            }
            for &peer in fetch.start_attempt(key.0, context.peers, link, context.now.monotonic) {
                let request = PeerMessage::GetBodies {
                    block_digest: key.1,
                    indexes: node.list_missing(context.bodies),
                };
                context.outbox.send_message(peer, request);
            }
            true
        });
    }

    fn run_header_fetches(&mut self, mut link: LinkState, context: &mut Context<'_>) {
        link.in_flight_bytes += MAX_HEADER_RESPONSE_BYTES;
        let next_height = context.store.get_tip().height.get_next();
        self.fetcher.headers.retain(|_, header| {
            header.key.0 >= next_height && context.store.get_node(&header.key).is_none()
        });
        if let Some((oldest, newest)) = context.store.get_tree().get_unlinked_range() {
            let min_height = context.store.get_tree().find_gap_start(oldest.0);
            self.fetcher
                .request_headers(HeaderPurpose::OldestGap, oldest, min_height, Vec::new());
            if newest != oldest {
                let height = Height(newest.0.0.saturating_sub(MAX_GAP_DISTANCE));
                let min_height = context
                    .store
                    .get_tree()
                    .find_gap_start(height)
                    .max(oldest.0.get_next());
                self.fetcher.request_headers(
                    HeaderPurpose::NewestGap,
                    newest,
                    min_height,
                    Vec::new(),
                );
            }
        }
        for header in self.fetcher.headers.values_mut() {
            let (height, digest) = header.key;
            for &peer in
                header
                    .fetch
                    .start_attempt(height, context.peers, link, context.now.monotonic)
            {
                let min_height = header.min_height.max(next_height);
                context
                    .outbox
                    .send_message(peer, PeerMessage::GetBlocks { digest, min_height });
            }
        }
    }

    pub(crate) fn handle_blocks(
        &mut self,
        sender: ReplicaIndex,
        digest: Digest,
        blocks: Vec<Block>,
        context: &mut Context<'_>,
    ) {
        // An unsolicited header would end the fetch, and the real answer would then be dropped.
        let Some(header) = self.fetcher.find_header_fetch(digest, sender) else {
            return;
        };
        let mut expected_key = header.key;
        header.fetch.record_answer(sender, context.now.monotonic);
        let min_height = header
            .min_height
            .max(context.store.get_tip().height.get_next());
        let mut byte_count = 0;
        for block in blocks {
            if get_key(&block.get_ref()) != expected_key {
                break;
            }
            expected_key = get_parent_key(&block);
            byte_count += count_header_bytes(&block);
            context.store.get_tree_mut().insert_fetched_header(block);
        }
        self.fetcher.delivered_bytes += byte_count;
        // A peer that sends a few blocks at a time would make the catch-up arbitrarily slow.
        if expected_key.0 >= min_height && byte_count < MAX_HEADER_RESPONSE_BYTES {
            context.peers[sender].avoid_as_source(context.now.monotonic);
        }
    }

    pub(crate) fn handle_bodies(
        &mut self,
        sender: ReplicaIndex,
        block_digest: Digest,
        requests: Vec<Request>,
        context: &mut Context<'_>,
    ) {
        let Some(key) = context.store.get_tree().find_key(block_digest) else {
            return;
        };
        let (Some(fetch), Some(node)) = (
            self.fetcher.bodies.get_mut(&key),
            context.store.get_node(&key),
        ) else {
            return;
        };
        // Even an empty answer costs a pass over the block.
        if !fetch.was_sent_to(sender) {
            return;
        }
        // The certificate of a block stands in for the signatures of its requests.
        let is_certified = node.is_certified || context.store.get_tree().is_decided(&key);
        fetch.record_answer(sender, context.now.monotonic);
        let mut requests = node.select_missing(requests);
        if !requests.is_empty() {
            self.fetcher.delivered_bytes += count_bytes(&requests);
            self.fetcher
                .window
                .record_delivery(&requests, context.now.monotonic);
        }
        if !is_certified {
            let job_count = context.verification.queue_requests(
                sender,
                &std::mem::take(&mut requests),
                Some(key),
            );
            self.fetcher
                .bodies
                .entry(key)
                .and_modify(|fetch| fetch.job_count += job_count);
        }
        self.add_bodies(sender, key, requests, context);
    }

    /// Takes the valid `requests` of one verification job for the block at `key`.
    pub(crate) fn handle_verified_bodies(
        &mut self,
        sender: ReplicaIndex,
        key: BlockKey,
        requests: Vec<Request>,
        context: &mut Context<'_>,
    ) {
        // The fetch may have been cancelled and started again meanwhile.
        self.fetcher
            .bodies
            .entry(key)
            .and_modify(|fetch| fetch.job_count = fetch.job_count.saturating_sub(1));
        self.add_bodies(sender, key, requests, context);
    }

    fn add_bodies(
        &mut self,
        sender: ReplicaIndex,
        key: BlockKey,
        requests: Vec<Request>,
        context: &mut Context<'_>,
    ) {
        let Some(node) = context.store.get_node_mut(&key) else {
            return;
        };
        node.add_requests(requests);
        let is_answer_processed = self
            .fetcher
            .bodies
            .get(&key)
            .is_some_and(|fetch| fetch.job_count == 0);
        if node.complete_from_pool(context.bodies).is_none() && is_answer_processed {
            context.peers[sender].avoid_as_source(context.now.monotonic);
        }
    }
}
