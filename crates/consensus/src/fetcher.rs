//! Schedules the fetching of missing headers and request bodies from peers.
//!
//! Headers are fetched downward from a trusted digest, so the hash chain authenticates them. Bodies
//! are fetched per block, upward and in parallel.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::{Digest, Height, ReplicaIndex};

use crate::block_tree::BlockKey;
use crate::catch_up_window::CatchUpWindow;
use crate::peers::Peers;

/// An unanswered fetch moves to another peer after this long plus two round trips.
const FETCH_TIMEOUT: Duration = Duration::from_millis(100);
/// It waits longer while the answer may be queued: for the time that the bytes in flight take at
/// 20 Mbit/s, up to a limit. A second request would only lengthen the queue.
const MAX_TIME_PER_BYTE: Duration = Duration::from_nanos(400);
const MAX_QUEUEING_TIME: Duration = Duration::from_secs(4);
/// The pause before the next attempt after an incomplete answer, or when no peer is live.
const RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_POSTPONEMENT: Duration = Duration::from_millis(100);

/// The state of one fetch.
#[derive(Debug)]
pub(crate) struct Fetch {
    due_at: Duration,
    /// The first attempt cannot be postponed beyond this time.
    latest_start_at: Duration,
    attempt_count: u64,
    /// When the last attempt started, and when it ends even if its answer may be queued.
    sent_at: Duration,
    expires_at: Duration,
    /// The peer whose answer is awaited.
    server: Option<ReplicaIndex>,
    /// The peers with an outstanding request, including those that have timed out.
    asked_peers: Vec<ReplicaIndex>,
    /// The peer to ask first.
    first_server: Option<ReplicaIndex>,
    /// The verification jobs for its answers. No attempt starts until they have finished.
    pub(crate) job_count: usize,
}

impl Fetch {
    pub(crate) fn new(due_at: Duration, first_server: Option<ReplicaIndex>) -> Self {
        Self {
            due_at,
            latest_start_at: due_at + MAX_POSTPONEMENT,
            attempt_count: 0,
            sent_at: Duration::ZERO,
            expires_at: Duration::ZERO,
            server: None,
            asked_peers: Vec::new(),
            first_server,
            job_count: 0,
        }
    }

    pub(crate) fn is_due(&self, now: Duration) -> bool {
        self.job_count == 0 && now >= self.due_at
    }

    /// Applies only to a fetch from the proposer, which may have sent the bodies ahead.
    pub(crate) fn postpone_first_attempt(&mut self, now: Duration) {
        if self.first_server.is_some() && self.is_due(now) {
            self.due_at = self.latest_start_at.min(now + RETRY_DELAY);
        }
    }

    /// Returns whether the last attempt goes on, because its answer may still be on its way.
    fn extend_attempt(&mut self, peers: &Peers, now: Duration) -> bool {
        let may_be_queued = now < self.expires_at
            && self.server.is_some_and(|server| {
                peers[server].is_live(now) && !peers[server].has_answered_until(self.sent_at)
            });
        if may_be_queued {
            self.due_at = self.expires_at.min(now + FETCH_TIMEOUT / 2);
        }
        may_be_queued
    }

    /// Starts the next attempt, unless the last one goes on, and returns the peer to ask. Its answer may
    /// have to wait for `in_flight_bytes`.
    pub(crate) fn start_attempt(
        &mut self,
        height: Height,
        peers: &mut Peers,
        round_trip: Duration,
        in_flight_bytes: usize,
        now: Duration,
    ) -> Option<ReplicaIndex> {
        if self.extend_attempt(peers, now) {
            return None;
        }
        if let Some(silent_server) = self.server {
            peers[silent_server].avoid_as_source(now);
        }
        let first_server = self.first_server.take();
        self.server = first_server
            .filter(|&peer| peers[peer].is_live(now))
            .or_else(|| {
                peers.choose_server(height, height.0.wrapping_add(self.attempt_count), now)
            });
        self.asked_peers
            .extend(self.server.filter(|&peer| !self.was_sent_to(peer)));
        self.attempt_count += 1;
        self.due_at = match self.server {
            Some(_) => now + FETCH_TIMEOUT + 2 * round_trip,
            None => now + RETRY_DELAY,
        };
        let queueing_time = MAX_TIME_PER_BYTE * u32::try_from(in_flight_bytes).unwrap_or(u32::MAX);
        (self.sent_at, self.expires_at) = (now, self.due_at + queueing_time.min(MAX_QUEUEING_TIME));
        self.server
    }

    /// Notes an answer. If it leaves something missing, the next attempt follows shortly.
    pub(crate) fn record_answer(&mut self, sender: ReplicaIndex, now: Duration) {
        self.asked_peers.retain(|&peer| peer != sender);
        if self.server.take_if(|server| *server == sender).is_some() {
            self.due_at = now + RETRY_DELAY;
        }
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
}

impl Fetcher {
    /// Schedules a header fetch, unless one for `purpose` is in progress.
    pub(crate) fn request_headers(
        &mut self,
        purpose: HeaderPurpose,
        key: BlockKey,
        min_height: Height,
        first_server: Option<ReplicaIndex>,
    ) {
        self.headers.entry(purpose).or_insert(HeaderFetch {
            key,
            min_height,
            fetch: Fetch::new(Duration::ZERO, first_server),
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
