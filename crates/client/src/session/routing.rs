//! Chooses between a direct request and a broadcast, and knows which replicas are connected.
//!
//! Messages dominate the cost of a small request, so it goes to the leader alone and names the
//! replicas that answered the last broadcast first. Broadcasts continue at a low rate: they find the
//! fastest replicas, let followers judge the leader, and measure a latency that the leader cannot
//! stretch unnoticed, from which the retry timeout derives.

use std::time::Duration;

use heronfield_protocol::{ReplicaIndex, Route, View};

use super::pacer::SAMPLE_WEIGHT;
use super::retry_timer::MAX_PAUSE;

/// Larger requests are broadcast, which keeps bulk traffic off the leader's uplink.
const MAX_DIRECT_PAYLOAD_BYTES: usize = 4 << 10;
/// A broadcast follows this many direct requests.
const PROBE_REQUEST_COUNT: u32 = 48;

#[derive(Clone, Copy, Debug, Default)]
struct ReplicaState {
    is_connected: bool,
    /// The highest view in its replies.
    view: View,
}

#[derive(Debug)]
pub(super) struct Router {
    replicas: Vec<ReplicaState>,
    /// The route that the last broadcast found; `None` after a failure.
    direct_route: Option<Route>,
    direct_request_count: u32,
    /// That of the last direct request, smoothed with that of each broadcast since.
    direct_latency: Duration,
}

impl Router {
    pub(super) fn new(replica_count: usize) -> Self {
        Self {
            replicas: vec![ReplicaState::default(); replica_count],
            direct_route: None,
            direct_request_count: 0,
            direct_latency: Duration::ZERO,
        }
    }

    pub(super) fn get_fault_limit(&self) -> usize {
        self.replicas.len() / 3
    }

    pub(super) fn set_connected(&mut self, replica: ReplicaIndex, is_connected: bool) {
        self.replicas[usize::from(replica)].is_connected = is_connected;
        if self
            .direct_route
            .is_some_and(|route| route.has_replier(replica))
        {
            self.direct_route = None;
        }
    }

    pub(super) fn is_connected(&self, replica: ReplicaIndex) -> bool {
        self.replicas[usize::from(replica)].is_connected
    }

    pub(super) fn list_connected(&self) -> impl Iterator<Item = ReplicaIndex> {
        let replicas = (0..).map(ReplicaIndex).take(self.replicas.len());
        replicas.filter(|&replica| self.is_connected(replica))
    }

    pub(super) fn record_view(&mut self, replica: ReplicaIndex, view: View) {
        let known_view = &mut self.replicas[usize::from(replica)].view;
        *known_view = view.max(*known_view);
    }

    /// Records that `repliers` were the first f+1 to answer a broadcast. One more replica joins them,
    /// chosen by `rotation`, so that a pause of any one does not delay the bank.
    ///
    /// Broadcasts continue while direct requests were slower: the leader's uplink may be full. If both are
    /// slow, the cause may be the bank's own link, which direct requests relieve.
    pub(super) fn record_broadcast(
        &mut self,
        repliers: impl Iterator<Item = ReplicaIndex>,
        rotation: u64,
        latency: Duration,
    ) {
        self.direct_latency =
            self.direct_latency.mul_f64(1.0 - SAMPLE_WEIGHT) + latency.mul_f64(SAMPLE_WEIGHT);
        if self.direct_latency > latency + MAX_PAUSE {
            return self.forget_route();
        }
        let mut repliers = Vec::from_iter(repliers);
        let leader = self.find_leader();
        let others = self
            .list_connected()
            .filter(|replica| *replica != leader && !repliers.contains(replica));
        let others = Vec::from_iter(others);
        repliers.extend(
            rotation
                .checked_rem(others.len() as u64)
                .map(|index| others[index as usize]),
        );
        self.direct_route = Some(Route::build_direct(repliers, self.replicas.len()));
    }

    pub(super) fn record_direct_latency(&mut self, latency: Duration) {
        self.direct_latency = latency;
    }

    /// Returns to broadcasts until one is answered.
    pub(super) fn forget_route(&mut self) {
        self.direct_route = None;
    }

    /// Returns the leader and the route for a direct request, or `None` for a broadcast.
    pub(super) fn choose_direct_route(
        &mut self,
        payload_bytes: usize,
    ) -> Option<(ReplicaIndex, Route)> {
        let is_allowed = payload_bytes <= MAX_DIRECT_PAYLOAD_BYTES
            && self.direct_request_count < PROBE_REQUEST_COUNT;
        let leader = self.find_leader();
        let route = self
            .direct_route
            .filter(|route| is_allowed && route.is_direct() && self.is_connected(leader));
        self.direct_request_count = route.map_or(0, |_| self.direct_request_count + 1);
        Some((leader, route?))
    }

    /// Returns the leader of the highest view that f+1 replicas have reached.
    fn find_leader(&self) -> ReplicaIndex {
        let replica_count = self.replicas.len();
        let views = || self.replicas.iter().map(|replica| replica.view);
        let is_confirmed =
            |view: &View| views().filter(|other| other >= view).count() > self.get_fault_limit();
        views()
            .filter(is_confirmed)
            .max()
            .unwrap_or_default()
            .get_leader(replica_count)
    }
}
