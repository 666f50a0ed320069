//! Admits requests to the pool, and forwards those that have not committed in time.

use std::time::Duration;

use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{
    Digest, Now, PeerMessage, RefusalReason, ReplicaIndex, Request, VerifiedRequest,
};

use super::{Consensus, Participation};
use crate::config::POOL_SCAN_INTERVAL;
use crate::leader_monitor::{ForwardKind, LeaderFault, LeaderMonitor, MAX_PROBE_WEIGHT};
use crate::peers::FORWARD_COST;
use crate::request_pool::{ForwardLimit, Source};
use crate::validation::is_valid_at;
use crate::verification::VERIFICATION_BATCH_SIZE;
use crate::{VerificationJob, VerificationResult};

/// A leader orders a forwarded request again if it committed longer ago than this: the follower may
/// have missed that block through a state transfer, and would otherwise suspect censorship.
const REORDER_AGE: Duration = Duration::from_secs(1);
const MAX_UNVERIFIED_BYTES: usize = 8 << 20;
/// Keeps a follower below the rate that a leader accepts, see [`FORWARD_COST`].
const MAX_FORWARDS_PER_SCAN: usize = 240;

impl Consensus {
    /// Admits requests that banks sent on their own connections.
    pub fn handle_requests(&mut self, requests: Vec<VerifiedRequest>, now: Now) {
        for request in requests {
            if let Err((request, reason)) = self.admit_request(request, now) {
                let refusal = AddressedMessage::build_refusal(&request, reason);
                self.outbox.refusals.push(refusal);
            }
        }
    }

    /// Stores the MAC key that a bank has shared on its own connection.
    pub fn handle_bank_session(&mut self, credential: SessionCredential) {
        self.session_keys.insert_credential(credential);
    }

    fn admit_request(
        &mut self,
        request: VerifiedRequest,
        now: Now,
    ) -> Result<(), (Request, RefusalReason)> {
        if !self.is_participating() {
            return Err((request.into_request(), RefusalReason::NotReady));
        }
        if request.get_header().route.is_direct()
            && !(self.is_leader() && self.participation == Participation::Voting)
        {
            return Err((request.into_request(), RefusalReason::NotLeader));
        }
        let calendar_time = self.clock.get_calendar_time(now);
        if !is_valid_at(&request, calendar_time, self.max_request_lifetime) {
            return Err((request.into_request(), RefusalReason::InvalidExpiry));
        }
        // Execution replies whether or not the request has arrived here.
        if self
            .recent_requests
            .get_commit_time(&request.get_digest())
            .is_some()
        {
            return Ok(());
        }
        let source = Source::Bank(request.get_header().bank_id);
        self.pool
            .insert_request(source, request, now.monotonic)
            .map_err(|request| (request, RefusalReason::Busy))
    }

    /// Admits the requests that a follower forwards, or that the leader sends ahead of a proposal.
    pub(super) fn handle_peer_requests(
        &mut self,
        sender: ReplicaIndex,
        mut requests: Vec<Request>,
        now: Now,
    ) {
        let is_leader = self.is_leader();
        if !self.is_participating() || !(is_leader || sender == self.get_leader()) {
            return;
        }
        requests.retain(|request| {
            if is_leader {
                let budget = &mut self.peers[sender].forward_budget;
                if !budget.has_capacity(now.monotonic) {
                    return false;
                }
                budget.charge_cost(FORWARD_COST, now.monotonic);
            }
            let digest = request.get_digest();
            if self.is_just_committed(&digest)
                || self.pool.promote_request(sender, &digest, now.monotonic)
            {
                return false;
            }
            // A leader proposes only what it can prove to every follower.
            let authenticated =
                (!is_leader).then(|| self.session_keys.authenticate_request(request, self.index));
            let Some(authenticated) = authenticated.flatten() else {
                return true;
            };
            self.pool
                .insert_authenticated(sender, authenticated, now.monotonic);
            false
        });
        let cluster_id = self.committee.get_cluster_id();
        for requests in requests.chunks(VERIFICATION_BATCH_SIZE) {
            let unverified_bytes = &mut self.peers[sender].unverified_bytes;
            // An honest follower forwards less than this, and a dropped body is fetched.
            if *unverified_bytes > MAX_UNVERIFIED_BYTES {
                break;
            }
            *unverified_bytes += requests
                .iter()
                .map(Request::get_memory_bytes)
                .sum::<usize>();
            self.outbox.verification_jobs.push(VerificationJob {
                sender,
                requests: requests.to_vec(),
                cluster_id,
            });
        }
    }

    /// Admits the requests of a peer whose signatures have been verified.
    pub fn handle_verification(&mut self, result: VerificationResult, now: Now) {
        let VerificationResult {
            sender,
            valid,
            invalid,
        } = result;
        let requests = valid.iter().map(|request| &**request).chain(&invalid);
        self.peers[sender].unverified_bytes -=
            requests.map(Request::get_memory_bytes).sum::<usize>();
        if !invalid.is_empty() {
            self.mute_peer(sender, now);
        }
        for request in valid {
            if self.is_participating() && !self.is_just_committed(&request.get_digest()) {
                // A full queue drops the request, like a full verification backlog.
                let _ = self
                    .pool
                    .insert_request(Source::Peer(sender), request, now.monotonic);
            }
        }
    }

    fn is_just_committed(&self, digest: &Digest) -> bool {
        let reorder_before = self.tail.get_tip_timestamp().saturating_sub(REORDER_AGE);
        let commit_time = self.recent_requests.get_commit_time(digest);
        commit_time.is_some_and(|commit_time| commit_time >= reorder_before)
    }

    pub(super) fn scan_pool(&mut self, now: Now) {
        if now.monotonic < self.next_pool_scan_at {
            return;
        }
        self.next_pool_scan_at = now.monotonic + POOL_SCAN_INTERVAL;
        self.pool
            .drop_stale(self.tail.get_calendar_time().min(now.wall), now.monotonic);
        self.view.inline_policy.drop_expired(now.monotonic);
        // A replica that lags cannot tell which requests the leader has ordered.
        if !self.is_participating() || self.is_leader() || self.is_behind() {
            return;
        }
        // At the run-ahead bound itself no block commits.
        self.detect_throttling(now);
        let view = self.get_view();
        let fault = self.view.monitor.find_fault(
            |digest| self.pool.get_state(digest, view),
            self.tail.get_calendar_time(),
            self.tail.get_tip().height..self.commit_target.height,
            self.config.in_flight_bytes,
            self.round_trip,
            now.monotonic,
        );
        match fault {
            Some(LeaderFault::Censoring) => {
                self.suspect_leader("a forwarded request does not commit")
            }
            Some(LeaderFault::Slow) => self.suspect_leader("it is steadily slow"),
            None => {}
        }
        self.forward_overdue_requests(now);
    }

    fn forward_inherited_requests(&mut self, now: Now) {
        let follower_count = 3 * self.committee.get_fault_limit();
        let (monitor, calendar_time) = (&mut self.view.monitor, self.tail.get_calendar_time());
        let digests = monitor.take_inherited_digests();
        let waiting = digests
            .iter()
            .filter_map(|digest| self.pool.get_bank_request(digest));
        let mut requests = Vec::from_iter(waiting.cloned());
        requests.retain(|request| {
            is_valid_at(request, calendar_time, self.max_request_lifetime)
                && monitor
                    .admit_forward(
                        request,
                        ForwardKind::Inherited,
                        follower_count,
                        now.monotonic,
                    )
                    .is_ok()
        });
        self.send_forwards(requests);
    }

    fn forward_overdue_requests(&mut self, now: Now) {
        // Until the view commits, its leader may not have entered it, and would drop the requests.
        let Some(first_commit_at) = self.view.first_commit_at else {
            return;
        };
        self.forward_inherited_requests(now);
        let delay = LeaderMonitor::get_forward_delay(self.round_trip);
        if now.monotonic < first_commit_at + delay {
            return;
        }
        let (view, calendar_time) = (self.get_view(), self.tail.get_calendar_time());
        let is_valid =
            |request: &Request| is_valid_at(request, calendar_time, self.max_request_lifetime);
        let follower_count = 3 * self.committee.get_fault_limit();
        let mut forward_count = 0;
        let admit = |request: &Request, is_proposed| {
            if forward_count == MAX_FORWARDS_PER_SCAN {
                return Err(ForwardLimit::Shared);
            }
            if is_valid(request) {
                let kind = match is_proposed {
                    true => ForwardKind::Proposed,
                    false => ForwardKind::Waiting,
                };
                self.view
                    .monitor
                    .admit_forward(request, kind, follower_count, now.monotonic)?;
                forward_count += 1;
            }
            Ok(())
        };
        let mut requests = self.pool.take_overdue(view, now.monotonic - delay, admit);
        let monitor = &mut self.view.monitor;
        if monitor.needs_probe()
            && let Some(probe) =
                self.pool
                    .take_newest_overdue(view, now.monotonic - delay, MAX_PROBE_WEIGHT)
        {
            if is_valid(&probe) {
                let result = monitor.admit_forward(
                    &probe,
                    ForwardKind::Probe,
                    follower_count,
                    now.monotonic,
                );
                result.expect("a probe is exempt from the limits");
            }
            requests.push(probe);
        }
        for request in requests.extract_if(.., |request| !is_valid(request)) {
            self.pool.remove_request(&request.get_digest());
        }
        self.send_forwards(requests);
    }

    fn send_forwards(&mut self, requests: Vec<Request>) {
        if !requests.is_empty() {
            self.outbox
                .send_message(self.get_leader(), PeerMessage::Requests(requests));
        }
    }
}
