//! Fetches the headers and bodies that voting and committing need.

use std::time::Duration;

use heronfield_protocol::{Block, Digest, Height, Now, PeerMessage, ReplicaIndex, Request};

use super::Consensus;
use super::serving::{MAX_HEADER_RESPONSE_BYTES, count_header_bytes};
use crate::block_tree::{BlockKey, get_key, get_parent_key};
use crate::catch_up_window::count_bytes;
use crate::fetcher::{Fetch, HeaderPurpose, LinkState};

/// A voting replica waits this long plus half a round trip for the bank's own copy of a body.
const BODY_GRACE_PERIOD: Duration = Duration::from_millis(8);
/// The committed blocks above the tip among which bodies are fetched, as far as the window allows.
const MAX_DECIDED_FETCH_COUNT: u64 = 4_096;
/// No fetch for an uncommitted block starts while this many such fetches are in progress.
const UNDECIDED_FETCH_COUNT: usize = 32;
/// The fetch of the newest gap in the headers also covers the gaps that are this many blocks below it. Without
/// a limit, every late proposal would cost a full response of headers that the replica already has.
const MAX_GAP_DISTANCE: u64 = 1_024;

impl Consensus {
    /// Completes the block from the pool, or else schedules a fetch of its missing requests.
    pub(super) fn request_bodies(&mut self, key: BlockKey, now: Now) {
        let Some(node) = self.tree.get_mut(&key) else {
            return;
        };
        if node.complete_from_pool(&mut self.pool).is_some()
            || self.fetcher.bodies.contains_key(&key)
        {
            return;
        }
        let (view, proposer) = (node.block.view, self.committee.get_leader(node.block.view));
        let is_decided = self.tree.is_decided(&key);
        let undecided = self
            .fetcher
            .bodies
            .keys()
            .rev()
            .take_while(|key| !self.tree.is_decided(key));
        // A block below all others is the one that a vote waits for.
        if !is_decided
            && undecided.clone().nth(UNDECIDED_FETCH_COUNT - 1).is_some()
            && undecided.last().is_some_and(|lowest| key > *lowest)
        {
            return;
        }
        let is_sent_ahead =
            self.accepts_requests_from(proposer) && (!is_decided || !self.is_behind());
        let holders = (view < self.get_view()).then(|| self.list_start_holders(key, now));
        let fetch = if let Some(holders) = holders.filter(|holders| !holders.is_empty()) {
            Fetch::new(now.monotonic, holders)
        } else if is_sent_ahead {
            // Other peers hold a committed block, so it need not wait for a proposer that withholds bodies.
            let is_skipped = is_decided && self.peers[proposer].is_avoided(now.monotonic);
            Fetch::new(
                now.monotonic + BODY_GRACE_PERIOD + self.round_trip / 2,
                Vec::from_iter((!is_skipped).then_some(proposer)),
            )
        } else {
            Fetch::new(now.monotonic, Vec::new())
        };
        self.fetcher.bodies.insert(key, fetch);
    }

    /// Schedules a fetch of the header at `key` and of its uncommitted ancestors.
    pub(super) fn request_ancestors(&mut self, purpose: HeaderPurpose, key: BlockKey, now: Now) {
        let min_height = self.tail.get_tip().height.get_next();
        let holders = self.list_start_holders(key, now);
        self.fetcher
            .request_headers(purpose, key, min_height, holders);
    }

    /// Returns whether this replica's vote or proposal may be needed for the first commit of its view.
    fn is_starting_view(&self) -> bool {
        self.view.first_commit_at.is_none() && self.is_participating() && !self.is_behind()
    }

    /// Returns peers that have logged the chain that a starting view extends: the leader once it has
    /// proposed, and otherwise f+1 signers of the high certificate. One of those is honest, so faulty ones
    /// cannot delay the view, whichever heights they choose.
    fn list_start_holders(&self, key: BlockKey, now: Now) -> Vec<ReplicaIndex> {
        let proof = self
            .get_record()
            .get_view_proof()
            .filter(|_| self.is_starting_view());
        let certificate = match (&self.view.start, proof) {
            (_, None) => return Vec::new(),
            (Some(_), _) if !self.is_leader() => return vec![self.get_leader()],
            (Some((start, _)), _) => &start.high_certificate,
            (None, Some(proof)) => &proof.high_certificate,
        };
        let signers = certificate.signatures.iter().map(|&(signer, _)| signer);
        let mut holders =
            Vec::from_iter(signers.filter(|&signer| self.peers[signer].is_live(now.monotonic)));
        let offset = key
            .0
            .0
            .wrapping_add(self.index.0.into())
            .checked_rem(holders.len() as u64);
        holders.rotate_left(offset.unwrap_or_default() as usize);
        holders.truncate(self.committee.get_fault_limit() + 1);
        holders
    }

    /// Fetches the chain of the high certificate that has opened the view, before a proposal needs it.
    fn request_certified_chain(&mut self, now: Now) -> Option<()> {
        let proof = self
            .get_record()
            .get_view_proof()
            .filter(|_| self.is_starting_view())?;
        let (mut key, mut path) = (get_key(&proof.high_certificate.statement.0), Vec::new());
        while key.0 > self.tail.get_tip().height && self.find_accepted_position(&key).is_none() {
            let Some(node) = self.tree.get_mut(&key) else {
                self.request_ancestors(HeaderPurpose::ViewProof, key, now);
                break;
            };
            node.is_certified = true;
            path.push(key);
            key = get_parent_key(&node.block);
        }
        for key in path.into_iter().rev() {
            self.request_bodies(key, now);
        }
        Some(())
    }

    /// Returns whether a proposal or a vote of this replica waits for uncommitted blocks.
    pub(super) fn is_fetching_undecided(&self) -> bool {
        self.view.is_awaiting_reported_blocks
            || self.fetcher.headers.contains_key(&HeaderPurpose::Voting)
            || self
                .fetcher
                .bodies
                .keys()
                .next_back()
                .is_some_and(|key| !self.tree.is_decided(key))
    }

    pub(super) fn cancel_undecided_fetches(&mut self) {
        self.fetcher.headers.remove(&HeaderPurpose::Voting);
        self.fetcher.headers.remove(&HeaderPurpose::ViewProof);
        self.fetcher
            .bodies
            .retain(|key, _| self.tree.is_decided(key));
    }

    /// Returns the committed blocks whose bodies are to be fetched now.
    fn list_decided_fetches(&mut self) -> Vec<BlockKey> {
        if self.is_catch_up_paused {
            return Vec::new();
        }
        let window = &mut self.fetcher.window;
        let mut free_weight = window.update_size(self.round_trip);
        let mut keys = Vec::new();
        for key in self.tree.list_decided(MAX_DECIDED_FETCH_COUNT) {
            let node = self.tree.get_node(&key);
            if let Some(node) = node.filter(|node| node.get_full_block().is_none()) {
                keys.push(key);
                free_weight = free_weight.saturating_sub(window.estimate_weight(&node.block));
            }
            if free_weight == 0 {
                break;
            }
        }
        if self.tail.get_tip() == self.commit_target {
            window.reset_measurements();
        }
        keys
    }

    pub(super) fn run_fetches(&mut self, now: Now) {
        self.request_certified_chain(now);
        let decided = self.list_decided_fetches();
        // Proposals that arrived while the limit on fetches was reached would otherwise be fetched one
        // by one, each when its vote is due.
        let proposals = self
            .view
            .proposals
            .iter()
            .filter(|_| self.is_participating());
        let proposed = Vec::from_iter(
            proposals
                .take(UNDECIDED_FETCH_COUNT)
                .map(|(&height, &digest)| (height, digest)),
        );
        for key in decided.into_iter().chain(proposed) {
            self.request_bodies(key, now);
        }
        let nodes = self
            .fetcher
            .bodies
            .keys()
            .filter_map(|key| self.tree.get_node(key));
        let in_flight_bytes = nodes
            .map(|node| self.fetcher.window.estimate_weight(&node.block))
            .sum();
        let link = LinkState {
            round_trip: self.round_trip,
            in_flight_bytes,
            delivered_bytes: self.fetcher.delivered_bytes,
        };
        self.run_header_fetches(link, now);
        let is_verifying = self.peers[self.get_leader()].unverified_bytes > 0;
        self.fetcher.bodies.retain(|key, fetch| {
            let Some(node) = self.tree.get_mut(key) else {
                return false;
            };
            if node.complete_from_pool(&mut self.pool).is_some() {
                return false;
            }
            if is_verifying {
                // The bodies have probably arrived, and a fetch would only add to the backlog.
                fetch.postpone_first_attempt(now.monotonic);
            }
            for &peer in fetch.start_attempt(key.0, &mut self.peers, link, now.monotonic) {
                let request = PeerMessage::GetBodies {
                    block_digest: key.1,
                    indexes: node.list_missing(&mut self.pool),
                };
                self.outbox.send_message(peer, request);
            }
            true
        });
    }

    fn run_header_fetches(&mut self, mut link: LinkState, now: Now) {
        link.in_flight_bytes += MAX_HEADER_RESPONSE_BYTES;
        let next_height = self.tail.get_tip().height.get_next();
        self.fetcher.headers.retain(|_, header| {
            header.key.0 >= next_height && self.tree.get_node(&header.key).is_none()
        });
        if let Some((oldest, newest)) = self.tree.get_unlinked_range() {
            let min_height = self.tree.find_gap_start(oldest.0);
            self.fetcher
                .request_headers(HeaderPurpose::OldestGap, oldest, min_height, Vec::new());
            if newest != oldest {
                let height = Height(newest.0.0.saturating_sub(MAX_GAP_DISTANCE));
                let min_height = self.tree.find_gap_start(height).max(oldest.0.get_next());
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
            for &peer in header
                .fetch
                .start_attempt(height, &mut self.peers, link, now.monotonic)
            {
                let min_height = header.min_height.max(next_height);
                self.outbox
                    .send_message(peer, PeerMessage::GetBlocks { digest, min_height });
            }
        }
    }

    pub(super) fn handle_blocks(
        &mut self,
        sender: ReplicaIndex,
        digest: Digest,
        blocks: Vec<Block>,
        now: Now,
    ) {
        // An unsolicited header would end the fetch, and the real answer would then be dropped.
        let Some(header) = self.fetcher.find_header_fetch(digest, sender) else {
            return;
        };
        let mut expected_key = header.key;
        header.fetch.record_answer(sender, now.monotonic);
        let min_height = header.min_height.max(self.tail.get_tip().height.get_next());
        let mut byte_count = 0;
        for block in blocks {
            if get_key(&block.get_ref()) != expected_key {
                break;
            }
            expected_key = get_parent_key(&block);
            byte_count += count_header_bytes(&block);
            self.tree.insert_fetched_header(block);
        }
        self.fetcher.delivered_bytes += byte_count;
        // A peer that sends a few blocks at a time would make the catch-up arbitrarily slow.
        if expected_key.0 >= min_height && byte_count < MAX_HEADER_RESPONSE_BYTES {
            self.peers[sender].avoid_as_source(now.monotonic);
        }
    }

    pub(super) fn handle_bodies(
        &mut self,
        sender: ReplicaIndex,
        block_digest: Digest,
        requests: Vec<Request>,
        now: Now,
    ) {
        let Some(key) = self.tree.find_key(block_digest) else {
            return;
        };
        let (Some(fetch), Some(node)) =
            (self.fetcher.bodies.get_mut(&key), self.tree.get_node(&key))
        else {
            return;
        };
        // Even an empty answer costs a pass over the block.
        if !fetch.was_sent_to(sender) {
            return;
        }
        // The certificate of a block stands in for the signatures of its requests.
        let is_certified = node.is_certified || self.tree.is_decided(&key);
        fetch.record_answer(sender, now.monotonic);
        let mut requests = node.select_missing(requests);
        if !requests.is_empty() {
            self.fetcher.delivered_bytes += count_bytes(&requests);
            self.fetcher
                .window
                .record_delivery(&requests, now.monotonic);
        }
        if !is_certified {
            let job_count =
                self.start_verification(sender, &std::mem::take(&mut requests), Some(key));
            self.fetcher
                .bodies
                .entry(key)
                .and_modify(|fetch| fetch.job_count += job_count);
        }
        self.add_bodies(sender, key, requests, now);
    }

    /// Takes the valid `requests` of one verification job for the block at `key`.
    pub(super) fn handle_verified_bodies(
        &mut self,
        sender: ReplicaIndex,
        key: BlockKey,
        requests: Vec<Request>,
        now: Now,
    ) {
        // The fetch may have been cancelled and started again meanwhile.
        self.fetcher
            .bodies
            .entry(key)
            .and_modify(|fetch| fetch.job_count = fetch.job_count.saturating_sub(1));
        self.add_bodies(sender, key, requests, now);
    }

    fn add_bodies(
        &mut self,
        sender: ReplicaIndex,
        key: BlockKey,
        requests: Vec<Request>,
        now: Now,
    ) {
        let Some(node) = self.tree.get_mut(&key) else {
            return;
        };
        node.add_requests(requests);
        let is_answer_processed = self
            .fetcher
            .bodies
            .get(&key)
            .is_some_and(|fetch| fetch.job_count == 0);
        if node.complete_from_pool(&mut self.pool).is_none() && is_answer_processed {
            self.peers[sender].avoid_as_source(now.monotonic);
        }
    }
}
