//! Spreads transfer requests over the peers.
//!
//! A request goes to the peer that is expected to answer first. Each peer has a window of requests
//! in flight, which grows while its answers are valid and prompt. A request that is overdue is also sent to another
//! peer, and the late peer gets nothing new until it answers or the request expires; a late answer
//! still counts. A peer that sends an invalid answer is excluded for a while, and afterwards
//! asked only for what no other peer can supply. The fetcher does not read payloads: its caller
//! verifies them and reports the verdict.
//!
//! Every time limit is counted on top of a measured round trip, so distance alone makes no peer late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfield_protocol::ReplicaIndex;

use crate::StateAction;
use crate::message::{IdRequest, MAX_REQUESTS_IN_FLIGHT, TransferMessage, TransferRequest};

/// Multiples of the request timeout.
const EXPIRY_FACTOR: u32 = 4;
const EXCLUSION_FACTOR: u32 = 10;
/// Fractions of the request timeout.
const MIN_OVERDUE_DIVISOR: u32 = 5;
const RETRY_DIVISOR: u32 = 5;
const QUEUEING_DIVISOR: u32 = 2;
/// The most expired requests whose answers still count.
const MAX_EXPIRED_COUNT: usize = 256;

#[derive(Debug)]
struct Peer {
    window: usize,
    in_flight_count: usize,
    overdue_count: usize,
    response_time: Duration,
    /// The shortest response time since the fetcher was last idle, or `None` before the first.
    round_trip: Option<Duration>,
    /// Whether `round_trip` predates that. The route may have changed, so the next sample replaces it.
    is_round_trip_stale: bool,
    excluded_until: Duration,
    has_sent_invalid_data: bool,
    /// Whether a request has expired since the peer's last response.
    is_silent: bool,
}

impl Peer {
    fn is_usable(&self, now: Duration) -> bool {
        self.overdue_count == 0 && self.excluded_until <= now
    }
}

#[derive(Debug)]
struct InFlight {
    peer: ReplicaIndex,
    request: TransferRequest,
    sent_at: Duration,
    is_overdue: bool,
}

/// A request without a valid answer.
#[derive(Debug, Default)]
struct Need {
    /// The peers that were asked in this round. A round ends when no usable peer is left to ask.
    asked_peers: BTreeSet<ReplicaIndex>,
    /// The peers that have refused the piece or sent another, in any round since it was last found unavailable.
    lacking_peers: BTreeSet<ReplicaIndex>,
    /// The peers at which the request has expired in that time.
    silent_peers: BTreeSet<ReplicaIndex>,
}

/// An answer that the caller must verify and pass to [`Fetcher::report_verdict`].
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    /// The peer that answered.
    pub peer: ReplicaIndex,
    /// What it was asked for.
    pub request: TransferRequest,
}

/// Schedules requests and keeps score of the peers.
#[derive(Debug)]
pub struct Fetcher {
    timeout: Duration,
    peers: BTreeMap<ReplicaIndex, Peer>,
    fault_limit: usize,
    min_window: usize,
    needed: BTreeMap<TransferRequest, Need>,
    /// The needed requests that wait for a peer. The lowest goes first.
    queued: BTreeSet<TransferRequest>,
    in_flight: BTreeMap<u64, InFlight>,
    /// The newest requests that no longer occupy a window.
    expired: BTreeMap<u64, InFlight>,
    next_request_id: u64,
    response_time: Duration,
    /// When peers that lacked a piece are asked for it again.
    next_retry: Duration,
}

impl Fetcher {
    /// Creates a fetcher whose request ids start at `first_request_id`. No peer's window shrinks
    /// below `min_window`, the number of requests that count as one of the full size.
    pub fn new(
        peers: &[ReplicaIndex],
        fault_limit: usize,
        min_window: usize,
        timeout: Duration,
        first_request_id: u64,
    ) -> Self {
        let create_peer = || Peer {
            window: 2 * min_window,
            in_flight_count: 0,
            overdue_count: 0,
            response_time: Duration::from_millis(1),
            round_trip: None,
            is_round_trip_stale: false,
            excluded_until: Duration::ZERO,
            has_sent_invalid_data: false,
            is_silent: false,
        };
        Self {
            timeout,
            peers: peers.iter().map(|&index| (index, create_peer())).collect(),
            fault_limit,
            min_window,
            needed: BTreeMap::new(),
            queued: BTreeSet::new(),
            in_flight: BTreeMap::new(),
            expired: BTreeMap::new(),
            next_request_id: first_request_id,
            // The first requests are sequential, so each that a peer withholds delays everything.
            response_time: Duration::ZERO,
            next_retry: Duration::ZERO,
        }
    }

    /// Forgets all about the present peers, and asks `peers` for every needed piece.
    pub fn replace_peers(&mut self, peers: &[ReplicaIndex], fault_limit: usize) {
        let fetcher = Self::new(
            peers,
            fault_limit,
            self.min_window,
            self.timeout,
            self.next_request_id,
        );
        for request in std::mem::replace(self, fetcher).needed.into_keys() {
            self.add_request(request);
        }
    }

    /// Fetches `request` until it has a valid answer or is cancelled.
    pub fn add_request(&mut self, request: TransferRequest) {
        if self.needed.is_empty() {
            self.peers
                .values_mut()
                .for_each(|peer| peer.is_round_trip_stale = true);
        }
        self.needed.entry(request).or_insert_with(|| {
            self.queued.insert(request);
            Need::default()
        });
    }

    /// Cancels the requests for which `should_cancel` returns true.
    pub fn cancel_requests(&mut self, should_cancel: impl Fn(&TransferRequest) -> bool) {
        self.needed.retain(|request, _| !should_cancel(request));
        self.queued.retain(|request| !should_cancel(request));
    }

    /// Returns whether `request` lacks a valid answer.
    pub fn is_needed(&self, request: TransferRequest) -> bool {
        self.needed.contains_key(&request)
    }

    /// Returns the number of requests without a valid answer.
    pub fn get_request_count(&self) -> usize {
        self.needed.len()
    }

    /// Returns how many requests the peers' windows hold together.
    pub fn get_capacity(&self) -> usize {
        self.peers.values().map(|peer| peer.window).sum()
    }

    /// Returns the longest round trip that f peers cannot have inflated.
    pub fn get_round_trip(&self) -> Duration {
        self.select_honest_maximum(|peer| peer.round_trip)
    }

    /// Returns the (f+1)th longest of the peers' durations.
    fn select_honest_maximum(&self, get_duration: impl Fn(&Peer) -> Option<Duration>) -> Duration {
        let mut durations = Vec::from_iter(self.peers.values().filter_map(get_duration));
        durations.sort_unstable();
        durations
            .into_iter()
            .nth_back(self.fault_limit)
            .unwrap_or_default()
    }

    /// Returns a request whose piece at least one honest peer lacked, and that every other peer has
    /// refused or failed to answer. A slow peer may be its only holder, so an overdue one is awaited.
    /// The request is returned again only after new refusals.
    pub fn take_unavailable_request(&mut self) -> Option<TransferRequest> {
        self.needed.iter_mut().find_map(|(&request, need)| {
            let has_failed = |(index, peer): (&ReplicaIndex, &Peer)| {
                need.lacking_peers.contains(index)
                    || need.silent_peers.contains(index)
                    || peer.is_silent
                    || peer.has_sent_invalid_data
            };
            let is_unavailable =
                need.lacking_peers.len() > self.fault_limit && self.peers.iter().all(has_failed);
            is_unavailable.then(|| {
                need.lacking_peers.clear();
                need.silent_peers.clear();
                request
            })
        })
    }

    /// Accounts for a response. Returns `None` if it is unsolicited, empty or no longer needed.
    pub fn accept_response(
        &mut self,
        sender: ReplicaIndex,
        request_id: u64,
        has_payload: bool,
        now: Duration,
    ) -> Option<Answer> {
        let entry = self
            .in_flight
            .get(&request_id)
            .or_else(|| self.expired.get(&request_id))?;
        if entry.peer != sender {
            return None;
        }
        let entry = self
            .expired
            .remove(&request_id)
            .unwrap_or_else(|| self.remove_in_flight(request_id));
        let request = entry.request;
        self.get_peer(sender).is_silent = false;
        self.record_response_time(&entry, has_payload, now);
        let need = self.needed.get_mut(&request)?;
        if !has_payload {
            need.lacking_peers.insert(sender);
            self.queued.insert(request);
        }
        has_payload.then_some(Answer {
            peer: sender,
            request,
        })
    }

    fn record_response_time(&mut self, entry: &InFlight, has_payload: bool, now: Duration) {
        // A caller that has missed `next_retry` was blocked, as by a sync, while the response waited.
        if now > self.next_retry + self.timeout / RETRY_DIVISOR {
            return;
        }
        let sample = now.saturating_sub(entry.sent_at);
        let peer = self.get_peer(entry.peer);
        let is_stale = std::mem::take(&mut peer.is_round_trip_stale);
        let previous = peer.round_trip.filter(|_| !is_stale);
        peer.round_trip = Some(previous.map_or(sample, |round_trip| round_trip.min(sample)));
        if has_payload {
            peer.response_time = (peer.response_time * 3 + sample) / 4;
            self.response_time = (self.response_time * 7 + sample) / 8;
        }
    }

    /// Completes the request of `answer` if `is_valid`; otherwise asks another peer.
    pub fn report_verdict(&mut self, answer: Answer, is_valid: bool, now: Duration) {
        let Answer { peer, request } = answer;
        if is_valid {
            self.needed.remove(&request);
            self.queued.remove(&request);
            let (min_window, max_queueing_time) =
                (self.min_window, self.timeout / QUEUEING_DIVISOR);
            let peer = self.get_peer(peer);
            let max_response_time = peer.round_trip.unwrap_or_default() + max_queueing_time;
            // A prompt answer with hashes does not show that the link can carry more data.
            let step = if peer.response_time < max_response_time {
                matches!(
                    request,
                    TransferRequest::Records { .. }
                        | TransferRequest::ImageChunk(..)
                        | TransferRequest::Ids(IdRequest::Pages(..))
                )
                .into()
            } else {
                -1
            };
            peer.window = peer
                .window
                .saturating_add_signed(step)
                .clamp(min_window, min_window * MAX_REQUESTS_IN_FLIGHT);
            return;
        }
        tracing::warn!(%peer, ?request, "peer sent state that does not match the certificate");
        if let Some(need) = self.needed.get_mut(&request) {
            // Honest peers have other records at the indexes of those that a view reset has dropped.
            need.lacking_peers.insert(peer);
            self.queued.insert(request);
        }
        let (window, excluded_until) = (self.min_window, now + self.timeout * EXCLUSION_FACTOR);
        let peer = self.get_peer(peer);
        (peer.window, peer.excluded_until, peer.has_sent_invalid_data) =
            (window, excluded_until, true);
    }

    /// Handles timeouts and sends as many queued requests as the windows allow.
    pub fn send_requests(&mut self, now: Duration, actions: &mut Vec<StateAction>) {
        self.handle_timeouts(now);
        if self.next_retry <= now {
            self.end_rounds(now);
            self.next_retry = now + self.timeout / RETRY_DIVISOR;
        }
        // Requests that a peer has refused must not fill its window before it has seen the others.
        self.send_queued_requests(false, now, actions);
        self.send_queued_requests(true, now, actions);
    }

    fn send_queued_requests(
        &mut self,
        may_repeat: bool,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) {
        for request in std::mem::take(&mut self.queued) {
            match self.choose_peer(request, may_repeat, now) {
                Some(peer) => actions.push(self.start_request(peer, request, now)),
                None => _ = self.queued.insert(request),
            }
        }
    }

    /// Returns when [`Self::send_requests`] must next run.
    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.needed.is_empty()).then_some(self.next_retry)
    }

    /// Starts over with each request for which every usable peer was asked and no answer is awaited.
    fn end_rounds(&mut self, now: Duration) {
        let awaited = self.in_flight.values().filter(|entry| !entry.is_overdue);
        let awaited_requests = BTreeSet::from_iter(awaited.map(|entry| entry.request));
        for request in self.queued.difference(&awaited_requests) {
            let need = self.needed.get_mut(request).expect("queued implies needed");
            let mut usable_peers = self.peers.iter().filter(|(_, peer)| peer.is_usable(now));
            if usable_peers.all(|(index, _)| need.asked_peers.contains(index)) {
                need.asked_peers.clear();
            }
        }
    }

    fn handle_timeouts(&mut self, now: Duration) {
        let round_trip = self.get_round_trip();
        // If this replica's own link delays every peer, repeating requests only lengthens its queue.
        let common_time = self.select_honest_maximum(|peer| Some(peer.response_time));
        let max_delay = self.timeout.max(common_time.saturating_sub(round_trip) * 2);
        let overdue_age = round_trip
            + (self.response_time * 4).clamp(self.timeout / MIN_OVERDUE_DIVISOR, max_delay);
        // On a slow link an honest answer may take longer than any fixed limit.
        let expiry_age = round_trip + self.timeout.max(self.response_time) * EXPIRY_FACTOR;
        let mut expired_ids = Vec::new();
        for (&request_id, entry) in &mut self.in_flight {
            let age = now.saturating_sub(entry.sent_at);
            if age >= overdue_age && !entry.is_overdue {
                entry.is_overdue = true;
                let peer = self.peers.get_mut(&entry.peer).expect("a known peer");
                peer.overdue_count += 1;
                peer.window = peer.window.div_ceil(2).max(self.min_window);
                peer.response_time = peer.response_time.max(age);
                if self.needed.contains_key(&entry.request) {
                    self.queued.insert(entry.request);
                }
            }
            if age >= expiry_age {
                expired_ids.push(request_id);
            }
        }
        for request_id in expired_ids {
            let entry = self.remove_in_flight(request_id);
            self.get_peer(entry.peer).is_silent = true;
            if let Some(need) = self.needed.get_mut(&entry.request) {
                need.silent_peers.insert(entry.peer);
            }
            self.expired.insert(request_id, entry);
            if self.expired.len() > MAX_EXPIRED_COUNT {
                self.expired.pop_first();
            }
        }
    }

    fn choose_peer(
        &self,
        request: TransferRequest,
        may_repeat: bool,
        now: Duration,
    ) -> Option<ReplicaIndex> {
        let Need {
            asked_peers,
            lacking_peers,
            ..
        } = &self.needed[&request];
        let sources = self
            .peers
            .iter()
            .filter(|(index, peer)| peer.is_usable(now) && !asked_peers.contains(index));
        let are_all_faulty = sources.clone().all(|(_, peer)| peer.has_sent_invalid_data);
        sources
            .filter(|(index, _)| may_repeat || !lacking_peers.contains(index))
            .filter(|(_, peer)| {
                peer.in_flight_count < peer.window
                    && (are_all_faulty || !peer.has_sent_invalid_data)
            })
            .min_by_key(|(_, peer)| peer.response_time * (peer.in_flight_count as u32 + 1))
            .map(|(&index, _)| index)
    }

    fn start_request(
        &mut self,
        peer: ReplicaIndex,
        request: TransferRequest,
        now: Duration,
    ) -> StateAction {
        let request_id = self.next_request_id;
        self.next_request_id += 1;
        let need = self
            .needed
            .get_mut(&request)
            .expect("queued implies needed");
        need.asked_peers.insert(peer);
        self.get_peer(peer).in_flight_count += 1;
        let entry = InFlight {
            peer,
            request,
            sent_at: now,
            is_overdue: false,
        };
        self.in_flight.insert(request_id, entry);
        StateAction::Peer {
            receiver: peer,
            message: TransferMessage::Request {
                request_id,
                request,
            },
        }
    }

    fn remove_in_flight(&mut self, request_id: u64) -> InFlight {
        let entry = self.in_flight.remove(&request_id).expect("in flight");
        let peer = self.get_peer(entry.peer);
        peer.in_flight_count -= 1;
        peer.overdue_count -= usize::from(entry.is_overdue);
        entry
    }

    fn get_peer(&mut self, index: ReplicaIndex) -> &mut Peer {
        self.peers.get_mut(&index).expect("requests go to peers")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ask_a_sender_of_invalid_data_only_after_the_other_peers_have_refused() {
        let (peers, timeout) = ([0, 1].map(ReplicaIndex), Duration::from_millis(500));
        let [earlier_request, request] = [0, 1].map(|number| TransferRequest::PageHashes {
            number,
            record_count: 1,
        });
        let mut fetcher = Fetcher::new(&peers, 0, 1, timeout, 1);
        fetcher.add_request(request);
        fetcher.report_verdict(
            Answer {
                peer: peers[0],
                request: earlier_request,
            },
            false,
            Duration::ZERO,
        );

        let now = timeout * EXCLUSION_FACTOR;
        let list_receivers = |fetcher: &mut Fetcher| {
            let mut actions = Vec::new();
            fetcher.send_requests(now, &mut actions);
            Vec::from_iter(actions.iter().filter_map(|action| match action {
                StateAction::Peer { receiver, .. } => Some(*receiver),
                _ => None,
            }))
        };
        let window = std::mem::take(&mut fetcher.get_peer(peers[1]).window);
        assert_eq!(list_receivers(&mut fetcher), []);
        fetcher.get_peer(peers[1]).window = window;
        assert_eq!(list_receivers(&mut fetcher), [peers[1]]);
        assert_eq!(list_receivers(&mut fetcher), []);
        fetcher.accept_response(peers[1], 1, false, now);
        assert_eq!(fetcher.choose_peer(request, false, now - timeout), None);
        assert_eq!(list_receivers(&mut fetcher), [peers[0]]);
    }
}
