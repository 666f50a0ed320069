//! Admits requests to the pool, from banks and from peers, and reports them to the leader.

use std::time::Duration;

use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{
    BankId, Now, PeerMessage, RefusalReason, ReplicaIndex, Request, VerifiedRequest,
};

use super::Consensus;
use crate::block_tree::BlockKey;
use crate::config::TICK_INTERVAL;
use crate::request_pool::Source;
use crate::validation::is_valid_at;
use crate::verification::VERIFICATION_BATCH_SIZE;
use crate::{VerificationJob, VerificationResult};

const MAX_UNVERIFIED_BYTES: usize = 8 << 20;
/// A ready replica keeps a request that it has refused for this long.
const REFUSED_REQUEST_LIFETIME: Duration = Duration::from_secs(5);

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
        self.connected_banks.insert(credential.bank_id);
        self.session_keys.insert_credential(credential);
    }

    /// Notes that the last connection of `bank_id` has closed.
    pub fn handle_bank_disconnection(&mut self, bank_id: BankId) {
        self.connected_banks.remove(&bank_id);
    }

    fn admit_request(
        &mut self,
        request: VerifiedRequest,
        now: Now,
    ) -> Result<(), (Request, RefusalReason)> {
        if !self.is_participating() {
            if self.has_valid_authenticator_count(&request) {
                // A replica that lacks more than a tail skips those blocks.
                self.pool
                    .refused
                    .insert_request(&request, self.config.tail_bytes, now.monotonic);
            }
            return Err((request.into_request(), RefusalReason::NotReady));
        }
        if !self.has_valid_authenticator_count(&request) {
            return Err((request.into_request(), RefusalReason::Unauthorized));
        }
        let calendar_time = self
            .clock
            .choose_calendar_time(&self.tail.get_tip_context(), now);
        if !is_valid_at(&request, calendar_time, self.max_request_lifetime) {
            return Err((request.into_request(), RefusalReason::InvalidExpiry));
        }
        // Execution replies whether or not the request has arrived here.
        if self.recent_requests.has_request(&request.get_digest()) {
            return Ok(());
        }
        let source = Source::Bank(request.get_header().bank_id);
        // A follower keeps a direct request too: it may lead the next view, or must announce it.
        self.pool
            .insert_request(source, request, now.monotonic)
            .map_err(|request| (request, RefusalReason::Busy))
    }

    /// The windows count payloads, so further MACs would take links and memory for free.
    fn has_valid_authenticator_count(&self, request: &Request) -> bool {
        let authenticator_count = request.get_header().route.get_authenticator_count();
        [0, self.committee.get_replica_count()].contains(&authenticator_count)
    }

    /// Admits the requests that a follower has announced, or that the leader sends ahead of a proposal.
    pub(super) fn handle_peer_requests(
        &mut self,
        sender: ReplicaIndex,
        mut requests: Vec<Request>,
        now: Now,
    ) {
        let is_leader = self.is_leader();
        let is_from_leader = sender == self.get_leader();
        if !self.accepts_requests_from(sender)
            || !(is_from_leader
                || self.peers[sender].charge_lane_items(requests.len(), now.monotonic))
        {
            return;
        }
        requests.retain(|request| {
            let digest = request.get_digest();
            // A leader orders a request again for a follower that has skipped its commit.
            if !is_from_leader && self.recent_requests.has_request(&digest)
                || !self.has_valid_authenticator_count(request)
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
        self.start_verification(sender, &requests, None);
    }

    /// Queues the verification of `requests`, which are for the pool unless they were fetched for
    /// `block_key`. Returns the number of jobs.
    pub(super) fn start_verification(
        &mut self,
        sender: ReplicaIndex,
        requests: &[Request],
        block_key: Option<BlockKey>,
    ) -> usize {
        let (cluster_id, mut job_count) = (self.committee.get_cluster_id(), 0);
        for requests in requests.chunks(VERIFICATION_BATCH_SIZE) {
            let unverified_bytes = &mut self.peers[sender].unverified_bytes;
            // An honest follower sends less than this, and a dropped body is fetched.
            if *unverified_bytes > MAX_UNVERIFIED_BYTES {
                break;
            }
            *unverified_bytes += requests
                .iter()
                .map(Request::get_memory_bytes)
                .sum::<usize>();
            self.outbox.verification_jobs.push(VerificationJob {
                sender,
                block_key,
                requests: requests.to_vec(),
                cluster_id,
            });
            job_count += 1;
        }
        job_count
    }

    /// Admits the requests of a peer whose signatures have been verified.
    pub fn handle_verification(&mut self, result: VerificationResult, now: Now) {
        let VerificationResult {
            sender,
            block_key,
            valid,
            invalid,
        } = result;
        let requests = valid.iter().map(|request| &**request).chain(&invalid);
        self.peers[sender].unverified_bytes -=
            requests.map(Request::get_memory_bytes).sum::<usize>();
        // Only a block's proposer has verified every signature. Its other voters may have checked MACs.
        let must_be_valid = block_key.is_none_or(|key| {
            self.tree
                .get_node(&key)
                .is_some_and(|node| self.committee.get_leader(node.block.view) == sender)
        });
        if must_be_valid && !invalid.is_empty() {
            self.mute_peer(sender, now);
        }
        if let Some(key) = block_key {
            let requests = valid.into_iter().map(VerifiedRequest::into_request);
            return self.handle_verified_bodies(sender, key, requests.collect(), now);
        }
        for request in valid {
            if self.accepts_requests_from(sender)
                && (sender == self.get_leader()
                    || !self.recent_requests.has_request(&request.get_digest()))
            {
                // A full queue drops the request, like a full verification backlog.
                let _ = self
                    .pool
                    .insert_request(Source::Peer(sender), request, now.monotonic);
            }
        }
    }

    fn report_inventory(&mut self) {
        if self.is_leader() || !self.is_participating() {
            return self.pool.clear_report();
        }
        let newest_proposal = self.view.proposals.keys().next_back();
        let height = newest_proposal.unwrap_or(&self.view.settled_height);
        let message = PeerMessage::Inventory {
            received_height: self.tail.get_tip().height.max(*height),
            short_ids: self.pool.take_report(self.get_view()),
        };
        self.outbox.send_message(self.get_leader(), message);
    }

    pub(super) fn scan_pool(&mut self, now: Now) {
        let is_scan_due = now.monotonic >= self.next_pool_scan_at;
        if is_scan_due || self.pool.has_urgent_report() {
            self.report_inventory();
        }
        if !is_scan_due {
            return;
        }
        self.next_pool_scan_at = now.monotonic + TICK_INTERVAL;
        self.pool
            .drop_stale(self.tail.get_calendar_time().min(now.wall), now.monotonic);
        if self.is_participating() {
            self.pool
                .refused
                .drop_before(now.monotonic.saturating_sub(REFUSED_REQUEST_LIFETIME));
        }
        self.announce_overdue_requests(now);
    }
}
