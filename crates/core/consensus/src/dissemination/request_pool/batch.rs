//! Selects the requests of a leader's next block, or of a follower's next announcement.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::block::{MAX_BLOCK_BYTES, MAX_BLOCK_OPERATIONS};
use heronfield_protocol::request::REQUEST_OVERHEAD_BYTES;
use heronfield_protocol::{Delivery, ReplicaIndex, ReplicaMask, Request, View};

use super::{Class, Entry, RequestPool, Source, compute_weight};
use crate::dissemination::inventory::{Arrival, Relay};
use crate::dissemination::lane_window::{LaneWindow, compute_lane_weight};

/// What flow control allows a block to hold. The default allows no request.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Credit {
    pub(crate) can_serve_lanes: bool,
    /// The followers whose lanes wait nevertheless.
    pub(crate) full_lanes: ReplicaMask,
    pub(crate) can_serve_banks: bool,
    /// Once [`Batch::relay_bytes`] reaches this, the block takes only requests that require no copy.
    pub(crate) relay_bytes: usize,
    /// Once [`Batch::sent_bytes`] reaches this, the block takes only requests whose bodies need not be sent.
    pub(crate) sent_bytes: usize,
}

impl Credit {
    pub(super) fn can_serve(self, class: Class) -> bool {
        match class {
            Class::Lanes => self.can_serve_lanes,
            Class::Banks => self.can_serve_banks,
        }
    }
}

/// What a block may hold, apart from the protocol's size limits.
#[derive(Clone, Copy)]
pub(crate) struct BatchRules<'a> {
    /// A request that fails this check leaves the pool.
    pub(crate) is_valid: &'a dyn Fn(&Request) -> bool,
    /// Takes a request and its arrival. The request waits while this returns `None`.
    pub(crate) plan_relay: &'a dyn Fn(&Request, Arrival) -> Option<Relay>,
    pub(crate) credit: Credit,
}

/// The requests of a block that is being filled.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    pub(crate) requests: Vec<Request>,
    /// The followers to which each request is sent ahead of the proposal.
    receivers: Vec<ReplicaMask>,
    operation_count: usize,
    pub(crate) byte_count: usize,
    /// The size of all copies that [`Relay::copy_count`] counts.
    pub(crate) relay_bytes: usize,
    /// The part of that which goes ahead of the proposal.
    pub(crate) sent_bytes: usize,
    pub(crate) lane_weights: BTreeMap<ReplicaIndex, usize>,
    pub(crate) bank_weight: usize,
    /// Whether a request was left out only because of the size of the block.
    pub(crate) is_full: bool,
}

impl Batch {
    pub(crate) fn list_relayed_requests(&self, receiver: ReplicaIndex) -> Vec<Request> {
        let relayed = self
            .requests
            .iter()
            .zip(&self.receivers)
            .filter(|(_, receivers)| receivers.contains_replica(receiver));
        relayed.map(|(request, _)| request.clone()).collect()
    }

    /// Returns each request with the number of followers to which it is sent.
    pub(crate) fn list_receiver_counts(&self) -> impl Iterator<Item = (&Request, usize)> {
        let counts = self
            .receivers
            .iter()
            .map(|receivers| receivers.count_replicas());
        self.requests.iter().zip(counts)
    }

    /// The lanes may fill half of a block.
    fn has_capacity_for(&self, request: &Request, class: Class) -> bool {
        let divisor = match class {
            Class::Lanes => 2,
            Class::Banks => 1,
        };
        self.operation_count + request.get_operation_count() <= MAX_BLOCK_OPERATIONS / divisor
            && self.byte_count + request.as_bytes().len() <= MAX_BLOCK_BYTES / divisor
    }

    fn push_request(&mut self, request: Request, source: Source, relay: Relay) {
        self.operation_count += request.get_operation_count();
        self.byte_count += request.as_bytes().len();
        // A follower gets only its own MAC.
        let copy_bytes = REQUEST_OVERHEAD_BYTES + request.get_payload().len();
        self.relay_bytes += relay.copy_count * copy_bytes;
        self.sent_bytes += relay.receivers.count_replicas() * copy_bytes;
        let weight = compute_weight(&request);
        match source {
            Source::Peer(peer) => *self.lane_weights.entry(peer).or_default() += weight,
            Source::Bank(..) => self.bank_weight += weight,
        }
        self.receivers.push(relay.receivers);
        self.requests.push(request);
    }
}

/// What happens to the next request of a queue.
enum Selection {
    /// Its queue is charged this weight, which is 0 if it is passed over.
    Take(usize),
    /// It waits, and its queue goes first next time.
    Defer,
    /// All requests wait.
    Stop,
}

impl RequestPool {
    /// Fills a block of `view`: announced requests first, within their share, then banks in turn.
    pub(crate) fn take_batch(&mut self, view: View, rules: BatchRules<'_>) -> Batch {
        let mut batch = Batch::default();
        let credit = [rules.credit.relay_bytes, rules.credit.sent_bytes];
        let halves = credit.map(|byte_count| byte_count.div_ceil(2));
        self.fill_batch(&mut batch, Class::Lanes, halves, view, rules);
        // Banks get their half even if one large announced request has exceeded the whole credit.
        let used = [batch.relay_bytes, batch.sent_bytes];
        let limits = [0, 1].map(|index| credit[index].max(used[index] + halves[index]));
        self.fill_batch(&mut batch, Class::Banks, limits, view, rules);
        batch
    }

    fn fill_batch(
        &mut self,
        batch: &mut Batch,
        class: Class,
        [max_relay_bytes, max_sent_bytes]: [usize; 2],
        view: View,
        rules: BatchRules<'_>,
    ) {
        if !rules.credit.can_serve(class) {
            return;
        }
        self.serve_queues(class, rules.is_valid, |entry, source, _| {
            let request = &entry.request;
            if entry.proposed_in == Some(view) || !entry.has_valid_signature {
                return Selection::Take(0);
            }
            if matches!(source, Source::Peer(peer) if rules.credit.full_lanes.contains_replica(peer)) {
                return Selection::Defer;
            }
            let arrival = Arrival {
                time: entry.inserted_at,
                is_sent_to_all: !entry.is_from_bank
                    || request.get_header().get_delivery() == Delivery::Copied,
            };
            let has_credit = |relay: Relay| {
                batch.relay_bytes < max_relay_bytes
                    && (batch.sent_bytes < max_sent_bytes || relay.receivers.count_replicas() == 0)
            };
            let relay = match (rules.plan_relay)(request, arrival) {
                Some(relay) if has_credit(relay) => relay,
                Some(relay) if !relay.is_required => Relay::default(),
                _ => return Selection::Defer,
            };
            if !batch.has_capacity_for(request, class) {
                batch.is_full = true;
                return Selection::Stop;
            }
            entry.proposed_in = Some(view);
            batch.push_request(request.clone(), source, relay);
            Selection::Take(compute_weight(request))
        });
    }

    /// Returns banks' requests that satisfy `is_overdue`, while `window` has room. That takes the request and its
    /// arrival time. Each is returned once per view.
    pub(crate) fn take_overdue(
        &mut self,
        is_overdue: &dyn Fn(&Request, Duration) -> bool,
        window: &mut LaneWindow,
        is_valid: &dyn Fn(&Request) -> bool,
    ) -> Vec<Request> {
        let (mut requests, mut byte_count) = (Vec::new(), 0);
        self.serve_queues(Class::Banks, is_valid, |entry, _, arrived_at| {
            if !window.has_capacity(requests.len(), byte_count) {
                Selection::Stop
            } else if !is_overdue(&entry.request, arrived_at.max(entry.inserted_at)) {
                Selection::Defer
            } else if entry.is_from_bank {
                window.add_request(&entry.request);
                byte_count += entry.request.as_bytes().len();
                requests.push(entry.request.clone());
                Selection::Take(compute_lane_weight(&entry.request))
            } else {
                // The item has outlived its entry, and a peer has sent a new copy.
                Selection::Take(0)
            }
        });
        if window.has_capacity(requests.len(), byte_count) {
            self.schedules[Class::Banks as usize].end_busy_period();
        }
        requests
    }

    /// Offers `select` the unhandled requests with their sources and arrival times, in the order of
    /// [`super::schedule`].
    fn serve_queues(
        &mut self,
        class: Class,
        is_valid: &dyn Fn(&Request) -> bool,
        mut select: impl FnMut(&mut Entry, Source, Duration) -> Selection,
    ) {
        let schedule = &mut self.schedules[class as usize];
        let mut deferred_queues = Vec::new();
        while let Some((finish_tag, source)) = schedule.pop_queue() {
            let queue = self
                .queues
                .get_mut(&source)
                .expect("queues are never removed");
            // The request for which the queue was scheduled may have left the pool.
            if queue.get_finish_tag().is_some_and(|tag| tag <= finish_tag) {
                let item = &queue.items[queue.handled_count];
                let selection = match self.entries.get_mut(&item.digest) {
                    Some(entry) if !is_valid(&entry.request) => {
                        self.expiry_refusals.extend(entry.build_expiry_refusal());
                        self.memory_bytes -= entry.request.get_memory_bytes();
                        self.entries.remove(&item.digest);
                        Selection::Take(0)
                    }
                    Some(entry) => select(entry, source, item.arrived_at),
                    None => Selection::Take(0),
                };
                let Selection::Take(weight) = selection else {
                    deferred_queues.push((finish_tag, source));
                    match selection {
                        Selection::Stop => break,
                        _ => continue,
                    }
                };
                queue.start_tag = schedule.record_service(queue.start_tag, weight);
                queue.handled_count += 1;
            }
            match queue.get_finish_tag() {
                Some(finish_tag) => schedule.push_queue(finish_tag, source),
                None => queue.is_scheduled = false,
            }
        }
        if deferred_queues.is_empty() {
            schedule.end_busy_period();
        }
        for (finish_tag, source) in deferred_queues {
            schedule.push_queue(finish_tag, source);
        }
    }
}
