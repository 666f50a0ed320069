//! The requests that a follower has relayed or announced to all replicas.
//!
//! A peer acknowledges an announcement once it has the requests, and fetches those that it lacks from
//! the follower. After 2f acknowledgements the leader only has to name them in a block, whatever its
//! load. The window bounds that work, and only execution releases it. Lanes are neither signed nor stored,
//! because they decide only when a follower complains.

use std::collections::VecDeque;
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{
    BankId, Height, PeerMessage, ReplicaIndex, ReplicaMask, Request, Timestamp,
};

use super::lane_window::{LaneWindow, compute_lane_weight};
use crate::block_store::CommittedTail;
use crate::peers::{Peer, Peers};

/// The sum of all followers' windows.
pub(crate) const TOTAL_LANE_WEIGHT: usize = 8 << 20;

#[derive(Debug)]
struct Announcement {
    number: u64,
    requests: Vec<Request>,
    /// The number of leading requests that have committed or expired.
    resolved_count: usize,
    weight: usize,
    /// The height and the timestamp of the last committed block when it was announced.
    height: Height,
    committed_until: Timestamp,
    announced_at: Duration,
    /// Whether its bodies were relayed, and its digests have not been sent yet.
    is_only_relayed: bool,
    served_peers: ReplicaMask,
    acknowledging_peers: ReplicaMask,
    /// Since when the leader must order it, on the monitor's clock.
    due_since: Option<Duration>,
    /// When it or its requests were last sent, on the monotonic clock.
    sent_at: Duration,
}

impl Announcement {
    /// Returns whether all requests satisfy `is_resolved`, whose second argument is `announced_at`.
    fn resolve_requests(&mut self, is_resolved: impl Fn(&Request, Duration) -> bool) -> bool {
        let requests = self.requests[self.resolved_count..].iter();
        self.resolved_count += requests
            .take_while(|request| is_resolved(request, self.announced_at))
            .count();
        self.resolved_count == self.requests.len()
    }

    fn build_message(&self) -> PeerMessage {
        PeerMessage::Announcement {
            committed_until: self.committed_until,
            number: self.number,
            digests: self.requests.iter().map(Request::get_digest).collect(),
        }
    }
}

/// This replica's announcements, oldest first, until their requests are executed.
#[derive(Debug)]
pub(crate) struct Lane {
    pub(crate) window: LaneWindow,
    unresolved: VecDeque<Announcement>,
    /// The height and weight of each resolved announcement that awaits execution.
    unexecuted: VecDeque<(Height, usize)>,
    next_number: u64,
}

impl Lane {
    pub(crate) fn new(window: LaneWindow) -> Self {
        Self {
            window,
            unresolved: VecDeque::new(),
            unexecuted: VecDeque::new(),
            next_number: 0,
        }
    }

    /// Returns the weight of each bank's announced requests that have neither committed nor expired.
    pub(crate) fn sum_bank_weights(&self) -> HashMap<BankId, usize> {
        let mut weights = HashMap::new();
        for announcement in self
            .unresolved
            .iter()
            .filter(|other| !other.is_only_relayed)
        {
            for request in &announcement.requests[announcement.resolved_count..] {
                *weights.entry(request.get_header().bank_id).or_default() +=
                    compute_lane_weight(request);
            }
        }
        weights
    }

    /// Forgets all announcements. Numbers continue, so a late acknowledgement matches nothing.
    pub(crate) fn clear_announcements(&mut self) {
        self.resolve_requests(|_, _| true, Height(0));
        self.record_execution(Height(u64::MAX));
    }

    /// Keeps one window of the oldest due announcements, with their deadlines, and forgets the others. Returns
    /// them for the leader of the new view. They take no room in the window, which admits their requests again.
    pub(crate) fn enter_view(&mut self) -> Vec<PeerMessage> {
        let mut kept_weight = 0;
        let is_kept = |announcement: &mut Announcement| {
            let requests = &announcement.requests[announcement.resolved_count..];
            let is_kept = announcement.due_since.is_some()
                && !requests.is_empty()
                && kept_weight < self.window.size;
            if is_kept {
                kept_weight += requests.iter().map(compute_lane_weight).sum::<usize>();
            }
            is_kept
        };
        let mut announcements = Vec::from(std::mem::take(&mut self.unresolved));
        let mut kept = VecDeque::from_iter(announcements.extract_if(.., is_kept));
        self.unresolved = announcements.into();
        self.clear_announcements();
        for announcement in &mut kept {
            self.window
                .release_weight(std::mem::take(&mut announcement.weight));
            announcement
                .requests
                .drain(..std::mem::take(&mut announcement.resolved_count));
            (announcement.number, announcement.served_peers) =
                (self.next_number, ReplicaMask::default());
            self.next_number += 1;
        }
        self.unresolved = kept;
        self.unresolved
            .iter()
            .map(Announcement::build_message)
            .collect()
    }

    /// Appends `requests`, which must have been added to the window. Returns their announcement, unless they
    /// `are_relayed`. Those need none if they commit in time.
    pub(crate) fn push_requests(
        &mut self,
        requests: Vec<Request>,
        are_relayed: bool,
        tail: &CommittedTail,
        now: Duration,
    ) -> Option<PeerMessage> {
        let announcement = Announcement {
            number: self.next_number,
            weight: requests.iter().map(compute_lane_weight).sum(),
            requests,
            resolved_count: 0,
            height: tail.get_tip().height,
            committed_until: tail.get_tip_timestamp(),
            is_only_relayed: are_relayed,
            announced_at: now,
            served_peers: ReplicaMask::default(),
            acknowledging_peers: ReplicaMask::default(),
            due_since: None,
            sent_at: now,
        };
        self.next_number += 1;
        let message = (!are_relayed).then(|| announcement.build_message());
        self.unresolved.push_back(announcement);
        message
    }

    /// Returns the announcements of the requests that were relayed before `time`, once.
    pub(crate) fn announce_relayed(&mut self, time: Duration, now: Duration) -> Vec<PeerMessage> {
        let overdue = self
            .unresolved
            .iter_mut()
            .filter(|announcement| announcement.is_only_relayed && announcement.sent_at < time);
        Vec::from_iter(overdue.map(|announcement| {
            (announcement.is_only_relayed, announcement.sent_at) = (false, now);
            announcement.build_message()
        }))
    }

    /// Returns the announcements for a new connection to `peer`. Their deadlines stand.
    pub(crate) fn repeat_announcements(&mut self, peer: ReplicaIndex) -> Vec<PeerMessage> {
        let repeat = |announcement: &mut Announcement| {
            announcement.served_peers.remove_replica(peer);
            announcement.build_message()
        };
        self.unresolved.iter_mut().map(repeat).collect()
    }

    /// Returns the announcements to repeat because a full queue or budget may have dropped them, each with
    /// its receiver. They were last sent at least `timeout` ago, and have a request that `is_waiting`. One that
    /// is due goes to `leader`, and any other to the peers that have left it unacknowledged.
    pub(crate) fn repeat_overdue(
        &mut self,
        leader: ReplicaIndex,
        peers: &Peers,
        is_waiting: impl Fn(&Request) -> bool,
        timeout: Duration,
        now: Duration,
    ) -> Vec<(ReplicaIndex, PeerMessage)> {
        let mut messages = Vec::new();
        for announcement in &mut self.unresolved {
            let sent_at = announcement.sent_at;
            if now < sent_at + timeout || announcement.is_only_relayed {
                continue;
            }
            let is_receiver = |&(index, peer): &(ReplicaIndex, &Peer)| {
                peer.has_answered_until(sent_at)
                    && match announcement.due_since {
                        Some(_) => index == leader,
                        None => !announcement.acknowledging_peers.contains_replica(index),
                    }
            };
            let receivers = Vec::from_iter(peers.list_live(now).filter(is_receiver));
            if receivers.is_empty() {
                continue;
            }
            announcement.sent_at = now;
            if announcement.requests.iter().any(&is_waiting) {
                for (receiver, _) in receivers {
                    announcement.served_peers.remove_replica(receiver);
                    messages.push((receiver, announcement.build_message()));
                }
            }
        }
        messages
    }

    /// Counts an acknowledgement without `missing_indexes`, or returns those requests, once per repetition.
    pub(crate) fn record_acknowledgement(
        &mut self,
        peer: ReplicaIndex,
        number: u64,
        missing_indexes: &[u16],
        now: Duration,
    ) -> Option<Vec<Request>> {
        let index = number.checked_sub(self.unresolved.front()?.number)?;
        let announcement = self.unresolved.get_mut(usize::try_from(index).ok()?)?;
        if missing_indexes.is_empty() {
            announcement.acknowledging_peers.insert_replica(peer);
            return None;
        }
        if !announcement.served_peers.insert_replica(peer) {
            return None;
        }
        announcement.sent_at = now;
        let missing = (0..)
            .zip(&announcement.requests)
            .filter(|(index, _)| missing_indexes.binary_search(index).is_ok());
        Some(missing.map(|(_, request)| request.clone()).collect())
    }

    /// Retires the oldest announcements whose requests all satisfy `is_resolved` at `height`. Its second
    /// argument is the time of the announcement.
    pub(crate) fn resolve_requests(
        &mut self,
        is_resolved: impl Fn(&Request, Duration) -> bool,
        height: Height,
    ) {
        while let Some(oldest) = self.unresolved.front_mut() {
            if !oldest.resolve_requests(&is_resolved) {
                return;
            }
            self.unexecuted.push_back((height, oldest.weight));
            self.unresolved.pop_front();
        }
    }

    pub(crate) fn record_execution(&mut self, height: Height) {
        while let Some((_, weight)) = self.unexecuted.pop_front_if(|entry| entry.0 <= height) {
            self.window.release_weight(weight);
        }
    }

    /// Makes each announcement due that `peer_count` peers have acknowledged, if the blocks up to its
    /// height leave room for it. Returns since when the first one is due that has an unresolved request for which
    /// `is_certified` does not hold.
    pub(crate) fn start_deadlines(
        &mut self,
        peer_count: usize,
        has_capacity_after: impl Fn(Height, Duration) -> bool,
        is_resolved: impl Fn(&Request, Duration) -> bool,
        is_certified: impl Fn(&Request) -> bool,
        now: Duration,
    ) -> Option<Duration> {
        let start_deadline = |announcement: &mut Announcement| {
            if announcement.due_since.is_none()
                && announcement.acknowledging_peers.count_replicas() >= peer_count
                && has_capacity_after(announcement.height, announcement.announced_at)
            {
                announcement.due_since = Some(now);
            }
            // It stays in the queue while an earlier one, which need not be due, has not resolved.
            let due_since = announcement.due_since?;
            let mut requests = announcement.requests[announcement.resolved_count..].iter();
            let is_settled =
                |request| is_resolved(request, announcement.announced_at) || is_certified(request);
            (!requests.all(is_settled)).then_some(due_since)
        };
        self.unresolved.iter_mut().filter_map(start_deadline).min()
    }
}
