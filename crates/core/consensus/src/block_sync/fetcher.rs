//! Schedules the fetching of missing headers and request bodies from peers.
//!
//! Headers are fetched downward from a trusted digest, so the hash chain authenticates them. Bodies
//! are fetched per block, upward and in parallel.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::{Digest, Height, ReplicaIndex};

use super::catch_up_window::CatchUpWindow;
use crate::block_store::BlockKey;
use crate::peers::{Peers, SILENCE_TIMEOUT};

/// An unanswered fetch moves to another peer after this long plus two round trips.
const FETCH_TIMEOUT: Duration = Duration::from_millis(100);
/// It waits longer while the answer may be queued: for the time that the bytes in flight take at
/// 20 Mbit/s, up to a limit. A second request would only lengthen the queue. Only arriving answers show that
/// there is a queue, so the wait also ends once they are [`SILENCE_TIMEOUT`] behind that rate.
const MAX_TIME_PER_BYTE: Duration = Duration::from_nanos(400);
const MAX_QUEUEING_TIME: Duration = Duration::from_secs(4);
/// The pause before the next attempt after an incomplete answer, or when no peer is live.
const RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_POSTPONEMENT: Duration = Duration::from_millis(100);

/// The link as the fetches have measured it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkState {
    pub(crate) round_trip: Duration,
    /// The expected size of the answers that are awaited.
    pub(crate) in_flight_bytes: usize,
    /// The size of everything missing that answers have brought since the start.
    pub(crate) delivered_bytes: usize,
}

fn compute_transfer_time(byte_count: usize) -> Duration {
    MAX_TIME_PER_BYTE * u32::try_from(byte_count).unwrap_or(u32::MAX)
}

/// The state of one fetch.
#[derive(Debug)]
pub(crate) struct Fetch {
    due_at: Duration,
    /// The first attempt cannot be postponed beyond this time.
    latest_start_at: Duration,
    attempt_count: u64,
    /// When the last attempt started, when it times out, and when it ends even if its answer may be queued.
    sent_at: Duration,
    timeout_at: Duration,
    expires_at: Duration,
    /// [`LinkState::delivered_bytes`] when it started.
    start_bytes: usize,
    /// The peers whose answers are awaited.
    servers: Vec<ReplicaIndex>,
    /// The peers with an outstanding request, including those that have timed out.
    asked_peers: Vec<ReplicaIndex>,
    /// The peers that the first attempt asks, all at once.
    first_servers: Vec<ReplicaIndex>,
    /// The verification jobs for its answers. No attempt starts until they have finished.
    pub(crate) job_count: usize,
}

impl Fetch {
    pub(crate) fn new(due_at: Duration, first_servers: Vec<ReplicaIndex>) -> Self {
        Self {
            due_at,
            latest_start_at: due_at + MAX_POSTPONEMENT,
            attempt_count: 0,
            sent_at: Duration::ZERO,
            timeout_at: Duration::ZERO,
            expires_at: Duration::ZERO,
            start_bytes: 0,
            servers: Vec::new(),
            asked_peers: Vec::new(),
            first_servers,
            job_count: 0,
        }
    }

    pub(crate) fn is_due(&self, now: Duration) -> bool {
        self.job_count == 0 && now >= self.due_at
    }

    /// Applies only to a fetch from the proposer, which may have sent the bodies ahead.
    pub(crate) fn postpone_first_attempt(&mut self, now: Duration) {
        if self.first_servers.len() == 1 && self.is_due(now) {
            self.due_at = self.latest_start_at.min(now + RETRY_DELAY);
        }
    }

    /// Returns whether the last attempt goes on, because its answer may still be on its way.
    fn extend_attempt(&mut self, peers: &Peers, link: LinkState, now: Duration) -> bool {
        let delivery_time = compute_transfer_time(link.delivered_bytes - self.start_bytes);
        let expires_at = self
            .expires_at
            .min(self.timeout_at + SILENCE_TIMEOUT + delivery_time);
        let may_be_queued = now < expires_at
            && self.servers.iter().any(|&server| {
                peers[server].is_live(now) && !peers[server].has_answered_until(self.sent_at)
            });
        if may_be_queued {
            self.due_at = expires_at.min(now + FETCH_TIMEOUT / 2);
        }
        may_be_queued
    }

    /// Starts the next attempt if it is due and the last one does not go on. Returns the peers to ask.
    pub(crate) fn start_attempt(
        &mut self,
        height: Height,
        peers: &mut Peers,
        link: LinkState,
        now: Duration,
    ) -> &[ReplicaIndex] {
        if !self.is_due(now) || self.extend_attempt(peers, link, now) {
            return &[];
        }
        for &silent_server in &self.servers {
            peers[silent_server].avoid_as_source(now);
        }
        self.servers = std::mem::take(&mut self.first_servers);
        self.servers.retain(|&peer| peers[peer].is_live(now));
        if self.servers.is_empty() {
            let rotation = height.0.wrapping_add(self.attempt_count);
            self.servers
                .extend(peers.choose_server(height, rotation, now));
        }
        self.asked_peers.retain(|peer| !self.servers.contains(peer));
        self.asked_peers.extend(&self.servers);
        self.attempt_count += 1;
        self.due_at = match self.servers.is_empty() {
            false => now + FETCH_TIMEOUT + 2 * link.round_trip,
            true => now + RETRY_DELAY,
        };
        let queueing_time = compute_transfer_time(link.in_flight_bytes).min(MAX_QUEUEING_TIME);
        (self.sent_at, self.start_bytes) = (now, link.delivered_bytes);
        (self.timeout_at, self.expires_at) = (self.due_at, self.due_at + queueing_time);
        &self.servers
    }

    /// Notes an answer. If the last awaited one leaves something missing, the next attempt follows shortly.
    pub(crate) fn record_answer(&mut self, sender: ReplicaIndex, now: Duration) {
        if self.servers == [sender] {
            self.due_at = now + RETRY_DELAY;
        }
        self.servers.retain(|&peer| peer != sender);
        self.asked_peers.retain(|&peer| peer != sender);
    }

    pub(crate) fn was_sent_to(&self, peer: ReplicaIndex) -> bool {
        self.asked_peers.contains(&peer)
    }
}

/// Why a header is needed. Each purpose has at most one fetch in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HeaderPurpose {
    /// The lowest gap in the committed chain.
    OldestGap,
    /// The highest gap in the committed chain.
    NewestGap,
    /// An ancestor of the block to vote for or to extend.
    Voting,
    /// An ancestor of the high certificate that has opened the view.
    ViewProof,
}

#[derive(Debug)]
pub(crate) struct HeaderFetch {
    pub(crate) key: BlockKey,
    pub(crate) min_height: Height,
    pub(crate) fetch: Fetch,
}

/// The fetches in progress.
#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    pub(crate) headers: BTreeMap<HeaderPurpose, HeaderFetch>,
    pub(crate) bodies: BTreeMap<BlockKey, Fetch>,
    pub(crate) window: CatchUpWindow,
    /// See [`LinkState::delivered_bytes`].
    pub(crate) delivered_bytes: usize,
}

impl Fetcher {
    /// Schedules a header fetch, unless one for `purpose` is in progress.
    pub(crate) fn request_headers(
        &mut self,
        purpose: HeaderPurpose,
        key: BlockKey,
        min_height: Height,
        first_servers: Vec<ReplicaIndex>,
    ) {
        self.headers.entry(purpose).or_insert(HeaderFetch {
            key,
            min_height,
            fetch: Fetch::new(Duration::ZERO, first_servers),
        });
    }

    /// Returns the fetch of `digest` that was sent to `peer`.
    pub(crate) fn find_header_fetch(
        &mut self,
        digest: Digest,
        peer: ReplicaIndex,
    ) -> Option<&mut HeaderFetch> {
        self.headers
            .values_mut()
            .find(|header| header.key.1 == digest && header.fetch.was_sent_to(peer))
    }

    /// Returns when the next attempt of any fetch is due.
    pub(crate) fn get_deadline(&self) -> Option<Duration> {
        let headers = self.headers.values().map(|header| &header.fetch);
        headers
            .chain(self.bodies.values())
            .filter(|fetch| fetch.job_count == 0)
            .map(|fetch| fetch.due_at)
            .min()
    }
}
