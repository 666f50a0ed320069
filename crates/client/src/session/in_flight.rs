//! One signed batch that waits for its reply quorum.

use std::time::Duration;

use heronfield_protocol::{Digest, RefusalReason, ReplicaIndex, Request};

use super::queue::Submissions;
use super::reply_quorum::ReplyQuorum;

/// Replies to this many earlier requests of a batch still count.
const MAX_EARLIER_ATTEMPTS: usize = 7;
/// The time from a refusal until that replica gets the request again.
const RESEND_DELAY: Duration = Duration::from_millis(200);

/// A batch with its newest request.
pub(super) struct InFlightBatch<Token> {
    pub request: Request,
    signed_at: Duration,
    /// The digests of earlier requests with the same operations, and when each was signed.
    earlier_attempts: Vec<(Digest, Duration)>,
    /// When the batch was last signed, or a batch ahead of it was last answered.
    pub progress_at: Duration,
    pub deadline: Duration,
    pub submissions: Submissions<Token>,
    pub quorum: ReplyQuorum,
    pub last_refusal: Option<RefusalReason>,
    refusing_replicas: Vec<ReplicaIndex>,
    resend_at: Duration,
}

impl<Token> InFlightBatch<Token> {
    pub(super) fn new(
        request: Request,
        submissions: Submissions<Token>,
        deadline: Duration,
        now: Duration,
    ) -> Self {
        Self {
            request,
            signed_at: now,
            earlier_attempts: Vec::new(),
            progress_at: now,
            deadline,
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

    /// Makes `request` the newest attempt.
    pub(super) fn replace_request(&mut self, request: Request, now: Duration) {
        self.earlier_attempts
            .insert(0, (self.request.get_digest(), self.signed_at));
        self.earlier_attempts.truncate(MAX_EARLIER_ATTEMPTS);
        (self.request, self.signed_at, self.progress_at) = (request, now, now);
        self.take_refusing_replicas();
    }

    /// Returns when to sign a new request: after `timeout` without progress, doubled once for a
    /// batch that was already signed again.
    pub(super) fn get_retry_time(&self, timeout: Duration) -> Duration {
        self.progress_at
            + if self.earlier_attempts.is_empty() {
                timeout
            } else {
                2 * timeout
            }
    }

    pub(super) fn record_refusal(
        &mut self,
        replica: ReplicaIndex,
        reason: RefusalReason,
        now: Duration,
    ) {
        self.last_refusal = Some(reason);
        let is_transient = matches!(reason, RefusalReason::NotReady | RefusalReason::Busy);
        if is_transient && !self.refusing_replicas.contains(&replica) {
            self.refusing_replicas.push(replica);
            self.resend_at = self.resend_at.min(now + RESEND_DELAY);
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
