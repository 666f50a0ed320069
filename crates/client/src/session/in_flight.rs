//! One signed batch that waits for its reply quorum.

use std::time::Duration;

use heronfield_protocol::{Digest, RefusalReason, ReplicaIndex, Request, Timestamp};

use super::queue::Submissions;
use super::reply_quorum::ReplyQuorum;
use super::routing::Router;

/// Replies to this many earlier requests of a batch still count.
const MAX_EARLIER_ATTEMPTS: usize = 7;
/// The time from a refusal until that replica gets the request again.
const RESEND_DELAY: Duration = Duration::from_millis(200);

/// A broadcast with no sign of loss is most likely queued, and executing it twice would add to the
/// overload. It is signed again only after this many timeouts.
const QUEUED_TIMEOUT_FACTOR: u32 = 4;
/// A replica replies once, when it executes a request. If more than f were unreachable meanwhile, the
/// reply quorum may be lost, so the batch is signed again this long after one of them has reconnected.
/// The time is fixed, because the measured latency then includes the outage.
pub(super) const RECONNECT_TIMEOUT: Duration = Duration::from_millis(300);

/// The times without progress after which a batch is signed again.
#[derive(Clone, Copy)]
pub(super) struct RetryTimeouts {
    pub direct: Duration,
    pub broadcast: Duration,
}

/// A batch with its newest request.
pub(super) struct InFlightBatch<Token> {
    pub request: Request,
    /// The only receiver of the request, if it is direct.
    pub leader: Option<ReplicaIndex>,
    /// Whether the request or its replies may have been lost to a refusal or a closed connection.
    is_disturbed: bool,
    /// The replicas that have connected or disconnected since the request was signed.
    interrupted_replicas: Vec<ReplicaIndex>,
    /// When a reply quorum was first connected again, after more than f were interrupted.
    reconnected_at: Option<Duration>,
    /// Whether a direct request waits for the outcome of an earlier batch's fall-back.
    is_postponed: bool,
    /// The size of the first request, which the window has counted. A later one lacks the MACs.
    pub window_bytes: usize,
    pub first_signed_at: Duration,
    signed_at: Duration,
    /// The digests of earlier requests with the same operations, and when each was signed.
    earlier_attempts: Vec<(Digest, Duration)>,
    /// When the batch was last signed, or a batch ahead of it was last answered.
    progress_at: Duration,
    /// When a replica first replied.
    pub first_reply_at: Option<Duration>,
    pub deadline: Duration,
    /// The latest `expires_at` that its requests may have.
    pub max_expires_at: Option<Timestamp>,
    pub submissions: Submissions<Token>,
    pub quorum: ReplyQuorum,
    pub last_refusal: Option<RefusalReason>,
    refusing_replicas: Vec<ReplicaIndex>,
    resend_at: Duration,
}

impl<Token> InFlightBatch<Token> {
    pub(super) fn new(
        request: Request,
        leader: Option<ReplicaIndex>,
        submissions: Submissions<Token>,
        deadline: Duration,
        max_expires_at: Option<Timestamp>,
        now: Duration,
    ) -> Self {
        Self {
            window_bytes: request.as_bytes().len(),
            request,
            leader,
            is_disturbed: false,
            interrupted_replicas: Vec::new(),
            reconnected_at: None,
            is_postponed: false,
            first_signed_at: now,
            signed_at: now,
            earlier_attempts: Vec::new(),
            progress_at: now,
            first_reply_at: None,
            deadline,
            max_expires_at,
            submissions,
            quorum: ReplyQuorum::default(),
            last_refusal: None,
            refusing_replicas: Vec::new(),
            resend_at: Duration::MAX,
        }
    }

    /// Returns when the request with `digest` was signed, if it belongs to this batch.
    pub(super) fn find_attempt(&self, digest: Digest) -> Option<Duration> {
        let newest = (self.request.get_digest(), self.signed_at);
        let mut attempts = std::iter::once(&newest).chain(&self.earlier_attempts);
        attempts
            .find(|attempt| attempt.0 == digest)
            .map(|attempt| attempt.1)
    }

    /// Makes `request`, a broadcast, the newest attempt.
    pub(super) fn replace_request(&mut self, request: Request, now: Duration) {
        self.earlier_attempts
            .insert(0, (self.request.get_digest(), self.signed_at));
        self.earlier_attempts.truncate(MAX_EARLIER_ATTEMPTS);
        (self.request, self.signed_at, self.progress_at) = (request, now, now);
        self.leader = None;
        self.is_disturbed = false;
        self.interrupted_replicas.clear();
        self.reconnected_at = None;
        self.take_refusing_replicas();
    }

    /// Returns when to sign a new request.
    pub(super) fn get_retry_time(&self, timeouts: RetryTimeouts) -> Duration {
        let timeout = match self.leader {
            Some(_) if self.is_disturbed => Duration::ZERO,
            Some(_) if self.is_postponed => timeouts.broadcast,
            Some(_) => timeouts.direct,
            None if self.is_disturbed => timeouts.broadcast,
            None => QUEUED_TIMEOUT_FACTOR * timeouts.broadcast,
        };
        let mut retry_at = self.progress_at + timeout;
        if let Some(reconnected_at) = self.reconnected_at {
            retry_at = retry_at.min(reconnected_at.max(self.progress_at) + RECONNECT_TIMEOUT);
        }
        match self.leader {
            // Otherwise a leader that answers one request per timeout could hide a long queue.
            Some(_) => retry_at.min(self.signed_at + timeouts.broadcast),
            // After a long time in a queue, the other replies are still only just behind the first.
            None => self.first_reply_at.map_or(retry_at, |reply_at| {
                retry_at.min(reply_at.max(self.progress_at) + timeouts.broadcast)
            }),
        }
    }

    /// Returns when the request was sent, if it is direct and has failed by silence alone.
    pub(super) fn get_direct_timeout_start(&self) -> Option<Duration> {
        (self.leader.is_some() && !self.is_disturbed).then_some(self.signed_at)
    }

    pub(super) fn is_signed_again(&self) -> bool {
        !self.earlier_attempts.is_empty()
    }

    pub(super) fn postpone_fallback(&mut self) {
        self.is_postponed = true;
    }

    /// Records that a batch ahead of this one was answered. If only its fall-back was, the direct route
    /// has failed for this batch too.
    pub(super) fn record_earlier_completion(&mut self, has_fallback_won: bool, now: Duration) {
        self.progress_at = now;
        self.is_disturbed |=
            std::mem::take(&mut self.is_postponed) && has_fallback_won && self.leader.is_some();
    }

    pub(super) fn record_connection_change(
        &mut self,
        replica: ReplicaIndex,
        router: &Router,
        now: Duration,
    ) {
        let has_reply_quorum = router.has_reply_quorum(self.request.get_header().route);
        self.is_disturbed |=
            self.leader.is_none_or(|leader| leader == replica) || !has_reply_quorum;
        if !self.interrupted_replicas.contains(&replica) {
            self.interrupted_replicas.push(replica);
        }
        if router.is_connected(replica)
            && has_reply_quorum
            && !router.has_quorum_without(&self.interrupted_replicas)
        {
            self.reconnected_at.get_or_insert(now);
        }
    }

    pub(super) fn record_refusal(
        &mut self,
        replica: ReplicaIndex,
        reason: RefusalReason,
        now: Duration,
    ) {
        if self.leader.is_some_and(|leader| leader != replica) {
            return;
        }
        self.last_refusal = Some(reason);
        self.is_disturbed |= reason != RefusalReason::Busy;
        let is_transient = matches!(reason, RefusalReason::NotReady | RefusalReason::Busy);
        if is_transient && !self.refusing_replicas.contains(&replica) {
            self.refusing_replicas.push(replica);
            self.resend_at = self.resend_at.min(now + RESEND_DELAY);
        }
    }

    /// Returns whether the refusals so far cannot all come from faulty followers.
    pub(super) fn is_refusal_credible(&self, fault_limit: usize) -> bool {
        self.refusing_replicas.len()
            > if self.leader.is_some() {
                0
            } else {
                fault_limit
            }
    }

    /// Returns when the refusing replicas get the request again; `Duration::MAX` if there is none.
    pub(super) fn get_resend_time(&self) -> Duration {
        self.resend_at
    }

    pub(super) fn take_refusing_replicas(&mut self) -> Vec<ReplicaIndex> {
        self.resend_at = Duration::MAX;
        std::mem::take(&mut self.refusing_replicas)
    }
}
