//! One signed batch that waits for its reply quorum, and the evidence that its request is lost.

use std::time::Duration;

use heronfield_protocol::request::REQUEST_OVERHEAD_BYTES;
use heronfield_protocol::{Digest, Now, RefusalReason, ReplicaIndex, Request, Route, Timestamp};

use super::queue::Submissions;
use super::reply_quorum::ReplyQuorum;
use super::retry_timer::MAX_RETRY_INTERVAL;
use super::routing::Router;

/// A request can be lost without evidence. So when nothing is answered for this long beyond the retry
/// timeout, the oldest batch is signed again, and then whenever its age has doubled.
pub(super) const PROBE_DELAY: Duration = Duration::from_secs(3);

/// The newest request of a batch.
pub(super) struct Attempt {
    pub request: Request,
    /// The only receiver of the request, until a direct one is overdue.
    pub leader: Option<ReplicaIndex>,
    pub signed_at: Duration,
    /// When the request was signed, or last sent again to more than f replicas.
    queued_at: Duration,
    /// The replicas that have replied, or that may have executed the request while disconnected. A
    /// replica replies only once.
    finished_replicas: Vec<ReplicaIndex>,
    /// The replicas that have refused the request since it was last sent to them.
    refusals: Vec<(ReplicaIndex, RefusalReason)>,
}

impl Attempt {
    pub(super) fn new(request: Request, leader: Option<ReplicaIndex>, now: Duration) -> Self {
        Self {
            request,
            leader,
            signed_at: now,
            queued_at: now,
            finished_replicas: Vec::new(),
            refusals: Vec::new(),
        }
    }

    pub(super) fn get_route(&self) -> Route {
        self.request.get_header().route
    }

    fn get_summary(&self) -> (Digest, Duration, Route) {
        (self.request.get_digest(), self.signed_at, self.get_route())
    }

    /// Records a refusal, and returns how many replicas refuse the request for `reason`.
    pub(super) fn record_refusal(&mut self, replica: ReplicaIndex, reason: RefusalReason) -> usize {
        self.refusals.retain(|refusal| refusal.0 != replica);
        self.refusals.push((replica, reason));
        self.count_refusals(reason)
    }

    fn count_refusals(&self, reason: RefusalReason) -> usize {
        let matching = self.refusals.iter().filter(|refusal| refusal.1 == reason);
        matching.count()
    }

    /// Returns the connected replicas that lack the request, which the caller sends to them.
    pub(super) fn take_receivers(&mut self, router: &Router, now: Duration) -> Vec<ReplicaIndex> {
        let (leader, refusals) = (self.leader.take(), std::mem::take(&mut self.refusals));
        let receivers = Vec::from_iter(router.list_connected().filter(|&replica| {
            leader.is_some_and(|leader| leader != replica)
                || refusals.iter().any(|refusal| refusal.0 == replica)
        }));
        if receivers.len() > router.get_fault_limit() {
            self.queued_at = now;
        }
        receivers
    }

    /// Returns whether the request is direct and at most f of its repliers are connected.
    pub(super) fn lacks_repliers(&self, router: &Router) -> bool {
        let route = self.get_route();
        let repliers = (router.list_connected()).filter(|&replica| route.has_replier(replica));
        route.is_direct() && repliers.count() <= router.get_fault_limit()
    }

    /// Returns whether only the leader has the request, for less than `timeout` and with no sign of failure.
    pub(super) fn is_on_time(&self, router: &Router, timeout: Duration, now: Duration) -> bool {
        now < self.signed_at + timeout
            && self.refusals.is_empty()
            && !self.lacks_repliers(router)
            && self
                .leader
                .is_some_and(|leader| router.is_connected(leader))
    }

    /// Returns whether an overdue request cannot be expected to get its reply quorum. The newest
    /// answered request of the session was signed at `answered_until`.
    pub(super) fn is_lost(&self, router: &Router, answered_until: Duration, now: Now) -> bool {
        // Replicas order the requests that they accept from one bank first in, first out.
        let is_overtaken = self.leader.is_none()
            && self.queued_at < answered_until
            && self.refusals.len() <= router.get_fault_limit();
        // A direct request has only one spare replier.
        let has_lost_replier = self.get_route().is_direct() && !self.finished_replicas.is_empty();
        is_overtaken
            || has_lost_replier
            || self.lacks_repliers(router)
            || self.is_expired(router.get_fault_limit(), now)
    }

    /// Returns whether the bank's clock or an honest replica finds the request's `expires_at` invalid.
    fn is_expired(&self, fault_limit: usize, now: Now) -> bool {
        self.request.get_header().expires_at <= now.wall
            || self.count_refusals(RefusalReason::InvalidExpiry) > fault_limit
    }
}

/// A batch with its requests.
pub(super) struct InFlightBatch<Token> {
    pub attempt: Attempt,
    /// The digests of earlier requests with the same operations, with signing times and routes. Oldest first.
    pub earlier_attempts: Vec<(Digest, Duration, Route)>,
    pub retry_at: Duration,
    /// How often `retry_at` has passed.
    pub expiry_count: u32,
    pub deadline: Duration,
    /// The latest `expires_at` that its requests may have.
    pub max_expires_at: Option<Timestamp>,
    pub submissions: Submissions<Token>,
    pub quorum: ReplyQuorum,
    pub last_refusal: Option<RefusalReason>,
}

impl<Token> InFlightBatch<Token> {
    /// Returns the size that the window counts, which excludes the MACs and so is that of every attempt.
    pub(super) fn get_request_bytes(&self) -> usize {
        REQUEST_OVERHEAD_BYTES + self.attempt.request.get_payload().len()
    }

    pub(super) fn get_first_signing_time(&self) -> Duration {
        let first = self.earlier_attempts.first();
        first.map_or(self.attempt.signed_at, |attempt| attempt.1)
    }

    /// Returns the signing time and the route of the request with `digest`, if it belongs to this batch.
    pub(super) fn find_attempt(&self, digest: Digest) -> Option<(Duration, Route)> {
        let newest = self.attempt.get_summary();
        let mut attempts = std::iter::once(&newest).chain(&self.earlier_attempts);
        attempts
            .find(|attempt| attempt.0 == digest)
            .map(|attempt| (attempt.1, attempt.2))
    }

    /// Records that `replica` may not reply to the newest request any more. Once more than f may not,
    /// the others get one short period of the timer, whatever latency an outage has left behind.
    pub(super) fn record_finished_replica(
        &mut self,
        replica: ReplicaIndex,
        fault_limit: usize,
        now: Duration,
    ) {
        let attempt = &mut self.attempt;
        if attempt.get_route().has_replier(replica) && !attempt.finished_replicas.contains(&replica)
        {
            attempt.finished_replicas.push(replica);
            if attempt.leader.is_none() && attempt.finished_replicas.len() == fault_limit + 1 {
                self.retry_at = now + MAX_RETRY_INTERVAL / 2;
            }
        }
    }

    /// Returns whether to sign the oldest batch again although it may be queued, when nothing has been
    /// answered for `silence`. If the new request is answered first, it has overtaken the later batches.
    pub(super) fn needs_probe(
        &self,
        fault_limit: usize,
        silence: Duration,
        retry_timeout: Duration,
        now: Duration,
    ) -> bool {
        let signed_at = self.attempt.signed_at;
        let has_age_doubled = now - signed_at >= signed_at - self.get_first_signing_time();
        self.attempt.finished_replicas.len() > fault_limit
            || has_age_doubled && silence.min(now - signed_at) >= retry_timeout + PROBE_DELAY
    }

    /// Returns whether `max_expires_at` has passed, so that no new request could execute.
    pub(super) fn is_past_max_expiry(&self, fault_limit: usize, now: Now) -> bool {
        self.max_expires_at.is_some_and(|time| {
            time < now.wall
                || time == self.attempt.request.get_header().expires_at
                    && self.attempt.is_expired(fault_limit, now)
        })
    }

    pub(super) fn replace_attempt(&mut self, attempt: Attempt) {
        let previous = std::mem::replace(&mut self.attempt, attempt);
        self.earlier_attempts.push(previous.get_summary());
    }
}
