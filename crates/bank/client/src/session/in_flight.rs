//! One signed batch that waits for its reply quorum, and the evidence that its request is lost.

use std::time::Duration;

use heronfield_protocol::phase_log;
use heronfield_protocol::request::REQUEST_OVERHEAD_BYTES;
use heronfield_protocol::{
    Delivery, Digest, Now, RefusalReason, ReplicaIndex, ReplicaMask, Request, Route, Timestamp,
};

use super::Action;
use super::leaders::LeaderTracker;
use super::queue::Submissions;
use super::read_order::OrderCheck;
use super::reply_quorum::ReplyQuorum;
use super::retry_timer::{MAX_PAUSE, MAX_RETRY_INTERVAL};
use super::routing::{Path, Receiver};
use super::witnesses::Witnesses;

/// A request can be lost without evidence. So when nothing is answered for this long beyond the retry
/// timeout, the oldest batch is signed again, and then whenever its age has doubled.
pub(super) const PROBE_DELAY: Duration = Duration::from_secs(3);

/// How a batch is sent again.
#[derive(Clone, Copy)]
pub(super) enum Resend {
    /// Its request goes to the replicas that lack it.
    Copies,
    NewRequest,
}

/// The newest request of a batch.
pub(super) struct Attempt {
    /// Whether the ledger has answered `clock_stepped`.
    precedes_clock_step: bool,
    pub request: Request,
    pub path: Path,
    /// Whether one replica relays the request and it was never overdue, so that the others need no copy.
    pub is_relayed: bool,
    /// The replicas to which the request was sent on their current connection.
    receivers: ReplicaMask,
    pub signed_at: Duration,
    /// The retry timeout at that time. A broadcast that waited for a view change inflates later ones.
    timeout: Duration,
    /// When the request was signed, or last sent again to more than f replicas.
    pub queued_at: Duration,
    /// The replicas that have replied, or that may have executed the request while disconnected. A
    /// replica replies only once.
    finished_replicas: ReplicaMask,
    pub first_reply_at: Option<Duration>,
    /// The followers that have had to send it to the leader.
    pub forwarders: ReplicaMask,
    /// Whether the request may execute, or have executed, without a reply quorum.
    may_lack_replies: bool,
    /// The replicas that have refused the request since it was last sent to them.
    refusals: Vec<(ReplicaIndex, RefusalReason)>,
}

impl Attempt {
    pub(super) fn new(request: Request, path: Path, timeout: Duration, now: Duration) -> Self {
        Self {
            is_relayed: path.receiver != Receiver::All,
            path,
            request,
            receivers: ReplicaMask::default(),
            signed_at: now,
            timeout,
            queued_at: now,
            finished_replicas: ReplicaMask::default(),
            first_reply_at: None,
            forwarders: ReplicaMask::default(),
            may_lack_replies: false,
            precedes_clock_step: false,
            refusals: Vec::new(),
        }
    }

    pub(super) fn get_route(&self) -> Route {
        self.request.get_header().route
    }

    fn get_summary(&self) -> (Digest, Duration, Path) {
        (self.request.get_digest(), self.signed_at, self.path)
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

    /// Returns the time from signing until the timer first expires.
    pub(super) fn get_first_interval(&self) -> Duration {
        self.timeout.min(MAX_RETRY_INTERVAL)
    }

    /// Makes the request due at the followers, and again at the replicas that have refused it.
    pub(super) fn record_retry(&mut self, weak_quorum_size: usize, now: Duration) {
        if std::mem::take(&mut self.is_relayed) || self.refusals.len() >= weak_quorum_size {
            self.queued_at = now;
        }
        for (replica, _) in self.refusals.drain(..) {
            self.receivers.remove_replica(replica);
        }
    }

    /// Sends the request to the connected replicas that need it and lack it.
    pub(super) fn send_copies<Token>(
        &mut self,
        leaders: &LeaderTracker,
        actions: &mut Vec<Action<Token>>,
    ) {
        for replica in self.find_lacking_replicas(leaders).list_replicas() {
            self.receivers.insert_replica(replica);
            actions.push(Action::Send(replica, self.request.clone()));
        }
    }

    /// Returns whether a quorum of connected replicas was sent the request, apart from those that have refused it.
    pub(super) fn has_reached_quorum(&self, leaders: &LeaderTracker) -> bool {
        let refusers = self.refusals.iter().map(|refusal| refusal.0).collect();
        (self.receivers - refusers).count_replicas() >= leaders.get_committee().get_quorum_size()
    }

    pub(super) fn find_lacking_replicas(&self, leaders: &LeaderTracker) -> ReplicaMask {
        let targets = match self.path.receiver {
            Receiver::Leader if self.is_relayed => leaders.find_direct_receivers(),
            Receiver::Follower(follower)
                if self.is_relayed && leaders.get_connected().contains_replica(follower) =>
            {
                std::iter::once(follower).collect()
            }
            _ => leaders.get_connected(),
        };
        targets - self.receivers
    }

    /// Returns whether only its relayer has the request, for less than its timeout, and has neither refused
    /// it nor ordered a later one. The newest answered request was signed at `answered_until`.
    pub(super) fn is_on_time(&self, answered_until: Duration, now: Duration) -> bool {
        self.is_relayed
            && now < self.signed_at + self.timeout
            && self.refusals.is_empty()
            && answered_until <= self.signed_at
    }

    /// Returns whether the request depends on `replica` alone.
    pub(super) fn is_relayer(&self, replica: ReplicaIndex, leaders: &LeaderTracker) -> bool {
        self.is_relayed && self.path.get_delivery(leaders) == Delivery::Relayed(replica)
    }

    /// Returns whether nothing but its age suggests that the request is lost.
    pub(super) fn is_merely_late(&self) -> bool {
        self.is_relayed && self.refusals.is_empty() && !self.may_lack_replies
    }

    /// Returns whether the bank's clock or an honest replica finds the request's `expires_at` invalid.
    fn is_expired(&self, weak_quorum_size: usize, now: Now) -> bool {
        self.precedes_clock_step
            || self.request.get_header().expires_at <= now.wall
            || self.count_refusals(RefusalReason::InvalidExpiry) >= weak_quorum_size
    }
}

/// A batch with its requests.
pub(super) struct InFlightBatch<Token> {
    pub attempt: Attempt,
    /// The digests of earlier requests with the same operations, with signing times and paths. Oldest first.
    pub earlier_attempts: Vec<(Digest, Duration, Path)>,
    pub retry_at: Duration,
    pub deadline: Duration,
    /// The latest `expires_at` that its requests may have.
    pub max_expires_at: Option<Timestamp>,
    pub submissions: Submissions<Token>,
    pub quorum: ReplyQuorum,
    /// Only for a batch with reads beside writes.
    pub witnesses: Option<Witnesses>,
    /// Only for a batch with reads beside writes.
    pub order_check: Option<OrderCheck>,
    pub last_refusal: Option<RefusalReason>,
    /// Whether the session's own earlier requests may have added to its latency.
    pub(super) was_queued: bool,
    /// The offset in the session's allowance that its answer acknowledges.
    pub(super) credit_offset: usize,
    /// The part of its time in the queue for which the session lacked credit.
    pub(super) credit_wait: Duration,
    pub(super) has_priority: bool,
    /// Whether the session has lacked connections to a quorum since the batch last had credit.
    pub(super) was_cut_off: bool,
    /// What waits for a grant.
    pub(super) waiting_resend: Option<Resend>,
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

    /// Returns the signing time and the path of the request with `digest`, if it belongs to this batch.
    pub(super) fn find_attempt(&self, digest: Digest) -> Option<(Duration, Path)> {
        let newest = self.attempt.get_summary();
        let mut attempts = std::iter::once(&newest).chain(&self.earlier_attempts);
        attempts
            .find(|attempt| attempt.0 == digest)
            .map(|attempt| (attempt.1, attempt.2))
    }

    /// Logs the waits of a sampled batch whose request with `digest` has got its last reply from `replica`.
    pub(super) fn log_phases(
        &self,
        digest: Digest,
        replica: ReplicaIndex,
        timeout: Duration,
        now: Duration,
    ) {
        if phase_log::is_sampled(digest)
            && let Some((signed_at, _)) = self.find_attempt(digest)
        {
            let first_signed_at = self.get_first_signing_time();
            tracing::trace!(
                target: phase_log::TARGET,
                ?digest,
                %replica,
                operation_count = self.attempt.request.get_operation_count(),
                queue_us = (first_signed_at + timeout).saturating_sub(self.deadline).as_micros(),
                credit_us = self.credit_wait.as_micros(),
                retry_us = (signed_at - first_signed_at).as_micros(),
                flight_us = (now - signed_at).as_micros(),
                "answered"
            );
        }
    }

    /// Records that `replica` may not reply to the newest request any more. Once that suggests that the
    /// request has executed, the other repliers get half a period of the timer.
    pub(super) fn record_finished_replica(
        &mut self,
        replica: ReplicaIndex,
        has_replied: bool,
        weak_quorum_size: usize,
        now: Duration,
    ) {
        let (route, attempt) = (self.attempt.get_route(), &mut self.attempt);
        if route.has_replier(replica) && !attempt.may_lack_replies {
            attempt.finished_replicas.insert_replica(replica);
            // With fewer than f spare repliers, one reply is evidence. Otherwise the rest are probably just late.
            let has_few_spares =
                route.is_direct() && route.count_repliers() < 2 * weak_quorum_size - 1;
            attempt.may_lack_replies = attempt.finished_replicas.count_replicas()
                >= weak_quorum_size
                || has_replied && has_few_spares;
            let grace_end = now + attempt.get_first_interval() / 2;
            if attempt.may_lack_replies && !attempt.is_relayed {
                self.retry_at = grace_end;
            } else if attempt.may_lack_replies {
                // The timer may be about to expire, as after a view change.
                self.retry_at = self.retry_at.max(grace_end.min(now + MAX_PAUSE / 2));
            }
        }
    }

    /// Makes the newest request, which was answered `clock_stepped`, due to be signed again.
    pub(super) fn record_clock_step(&mut self, now: Duration) {
        self.attempt.precedes_clock_step = true;
        self.quorum = ReplyQuorum::default();
        self.retry_at = now;
    }

    /// Makes a direct request overdue if at most f of its repliers remain connected.
    pub(super) fn record_disconnection(
        &mut self,
        replica: ReplicaIndex,
        leaders: &LeaderTracker,
        now: Duration,
    ) {
        let (route, attempt) = (self.attempt.get_route(), &mut self.attempt);
        if let Some(witnesses) = &mut self.witnesses {
            witnesses.record_disconnection(replica);
        }
        attempt.receivers.remove_replica(replica);
        attempt.refusals.retain(|refusal| refusal.0 != replica);
        let connected = leaders.get_connected().list_replicas();
        let repliers = connected.filter(|&replica| route.has_replier(replica));
        if route.is_direct() && repliers.count() < leaders.get_committee().get_weak_quorum_size() {
            attempt.may_lack_replies = true;
            attempt.timeout = Duration::ZERO;
            self.retry_at = now;
        }
    }

    /// Returns whether the newest request cannot be expected to get its reply quorum. The newest
    /// answered request of the session was signed at `answered_until`.
    pub(super) fn is_lost(
        &self,
        weak_quorum_size: usize,
        answered_until: Duration,
        now: Now,
    ) -> bool {
        let attempt = &self.attempt;
        // Replicas order the requests that they accept from one bank first in, first out.
        let is_overtaken = !attempt.is_relayed
            && attempt.queued_at < answered_until
            && attempt.refusals.len() < weak_quorum_size;
        // An honest replier may have skipped the block while f others are silent.
        let is_quorum_overdue = attempt
            .first_reply_at
            .is_some_and(|time| now.monotonic >= time + MAX_RETRY_INTERVAL);
        is_overtaken
            || (attempt.may_lack_replies || is_quorum_overdue) && attempt.get_route().is_direct()
            || attempt.is_expired(weak_quorum_size, now)
    }

    /// Returns whether to sign the oldest batch again although it may be queued, when nothing has been
    /// answered for `silence`. If the new request is answered first, it has overtaken the later batches.
    pub(super) fn needs_probe(
        &self,
        silence: Duration,
        retry_timeout: Duration,
        now: Duration,
    ) -> bool {
        let signed_at = self.attempt.signed_at;
        let has_age_doubled = now - signed_at >= signed_at - self.get_first_signing_time();
        self.attempt.may_lack_replies
            || has_age_doubled && silence.min(now - signed_at) >= retry_timeout + PROBE_DELAY
    }

    /// Returns whether `max_expires_at` has passed, so that no new request could execute.
    pub(super) fn is_past_max_expiry(&self, weak_quorum_size: usize, now: Now) -> bool {
        self.max_expires_at.is_some_and(|time| {
            time < now.wall
                || time == self.attempt.request.get_header().expires_at
                    && !self.attempt.precedes_clock_step
                    && self.attempt.is_expired(weak_quorum_size, now)
        })
    }

    pub(super) fn replace_attempt(&mut self, attempt: Attempt) {
        self.waiting_resend = None;
        let previous = std::mem::replace(&mut self.attempt, attempt);
        self.earlier_attempts.push(previous.get_summary());
    }
}
