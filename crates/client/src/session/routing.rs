//! Chooses between a direct request and a broadcast, and knows which replicas are connected.
//!
//! Messages dominate the cost of a small request, so it goes to the leader alone and names the
//! replicas that answered the last broadcast first. Broadcasts continue at a low rate: they find the
//! fastest replicas, let followers judge the leader, and measure a latency that the leader cannot
//! stretch unnoticed, from which the timeout of a direct request derives.

use std::time::Duration;

use heronfield_protocol::{ReplicaIndex, Route, SessionId, View};

/// Larger requests are broadcast, which keeps bulk traffic off the leader's uplink.
const MAX_DIRECT_PAYLOAD_BYTES: usize = 4 << 10;
/// A broadcast follows this many direct requests, or between this much time and twice that. Sessions
/// differ, because after a view change they would otherwise all broadcast at the same moments.
const PROBE_REQUEST_COUNT: u32 = 64;
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Before this many direct requests that time is `QUIET_PROBE_FACTOR` times longer, so that the cost of
/// broadcasts follows the traffic and not the number of banks.
const QUIET_REQUEST_COUNT: u32 = 16;
const QUIET_PROBE_FACTOR: u32 = 8;
/// A direct request is broadcast after this long plus twice the latency of a broadcast.
const DIRECT_TIMEOUT: Duration = Duration::from_millis(100);
/// Followers cannot see a direct request, so this bounds how long a leader can drop it unnoticed.
const MAX_DIRECT_TIMEOUT: Duration = Duration::from_millis(500);
/// Two timeouts within this time suspend direct requests for half of it.
const FAILURE_WINDOW: Duration = Duration::from_secs(6);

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
    broadcast_latency: Duration,
    direct_request_count: u32,
    probe_interval: Duration,
    last_broadcast_at: Duration,
    last_timeout_at: Option<Duration>,
    suspended_until: Duration,
}

impl Router {
    pub(super) fn new(replica_count: usize, session_id: SessionId) -> Self {
        Self {
            replicas: vec![ReplicaState::default(); replica_count],
            direct_route: None,
            broadcast_latency: Duration::ZERO,
            direct_request_count: 0,
            probe_interval: MIN_PROBE_INTERVAL
                + MIN_PROBE_INTERVAL * (session_id.0 % 1024) as u32 / 1024,
            last_broadcast_at: Duration::ZERO,
            last_timeout_at: None,
            suspended_until: Duration::ZERO,
        }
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
    pub(super) fn record_broadcast(
        &mut self,
        repliers: impl Iterator<Item = ReplicaIndex>,
        rotation: u64,
        latency: Duration,
    ) {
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
        self.broadcast_latency = latency;
        if self.is_broadcast_slow() {
            self.suspended_until = Duration::ZERO;
        }
        self.direct_route = Some(Route::build_direct(repliers, self.replicas.len()));
    }

    /// Returns whether f+1 of the repliers of `route` are connected.
    pub(super) fn has_reply_quorum(&self, route: Route) -> bool {
        self.list_connected()
            .filter(|&replica| route.has_replier(replica))
            .count()
            > self.replicas.len() / 3
    }

    /// Returns whether 2f+1 replicas other than `excluded` are connected.
    pub(super) fn has_quorum_without(&self, excluded: &[ReplicaIndex]) -> bool {
        self.list_connected()
            .filter(|replica| !excluded.contains(replica))
            .count()
            > 2 * (self.replicas.len() / 3)
    }

    /// Returns to broadcasts until one is answered.
    pub(super) fn forget_route(&mut self) {
        self.direct_route = None;
    }

    /// Records the timeout of a direct request that was sent at `sent_at`.
    pub(super) fn record_timeout(&mut self, sent_at: Duration, now: Duration) {
        if self.is_broadcast_slow() {
            return;
        }
        self.forget_route();
        // Requests that were already in flight at the last timeout share its cause.
        if self
            .last_timeout_at
            .is_some_and(|at| at <= sent_at && now < at + FAILURE_WINDOW)
        {
            self.suspended_until = now + FAILURE_WINDOW / 2;
        }
        self.last_timeout_at = Some(now);
    }

    /// Returns whether the last broadcast would have timed out as a direct request too. The bank's own
    /// link may then be full, and further broadcasts would keep it so.
    pub(super) fn is_broadcast_slow(&self) -> bool {
        self.broadcast_latency >= MAX_DIRECT_TIMEOUT
    }

    pub(super) fn get_direct_timeout(&self) -> Duration {
        (DIRECT_TIMEOUT + 2 * self.broadcast_latency).min(MAX_DIRECT_TIMEOUT)
    }

    /// Returns the leader and the route for a direct request, or `None` for a broadcast.
    pub(super) fn choose_direct_route(
        &mut self,
        payload_bytes: usize,
        now: Duration,
    ) -> Option<(ReplicaIndex, Route)> {
        let is_quiet = self.direct_request_count < QUIET_REQUEST_COUNT;
        let probe_interval = self.probe_interval * if is_quiet { QUIET_PROBE_FACTOR } else { 1 };
        let is_allowed = payload_bytes <= MAX_DIRECT_PAYLOAD_BYTES
            && self.direct_request_count < PROBE_REQUEST_COUNT
            && (self.suspended_until..self.last_broadcast_at + probe_interval).contains(&now);
        let leader = self.find_leader();
        let route = self
            .direct_route
            .filter(|route| is_allowed && route.is_direct() && self.is_connected(leader));
        if route.is_some() {
            self.direct_request_count += 1;
        } else {
            (self.direct_request_count, self.last_broadcast_at) = (0, now);
        }
        Some((leader, route?))
    }

    /// Returns the leader of the highest view that f+1 replicas have reached.
    fn find_leader(&self) -> ReplicaIndex {
        let replica_count = self.replicas.len();
        let views = || self.replicas.iter().map(|replica| replica.view);
        let is_confirmed =
            |view: &View| views().filter(|other| other >= view).count() > replica_count / 3;
        views()
            .filter(is_confirmed)
            .max()
            .unwrap_or_default()
            .get_leader(replica_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 1,000 requests, `interval` apart, are broadcast.
    fn count_broadcasts(interval: Duration) -> usize {
        let mut router = Router::new(7, SessionId(0));
        (0..7).for_each(|index| router.set_connected(ReplicaIndex(index), true));
        router.record_broadcast((0..3).map(ReplicaIndex), 0, Duration::ZERO);
        let routes = (1..=1000).map(|index| router.choose_direct_route(100, index * interval));
        routes.filter(Option::is_none).count()
    }

    #[test]
    fn broadcast_a_share_of_requests_that_depends_on_their_rate() {
        let intervals = [1, 100, 500, 4_000, 16_000].map(Duration::from_millis);
        assert_eq!(intervals.map(count_broadcasts), [15, 50, 58, 250, 1000]);
    }
}
