//! Admits requests to the pool, from banks and from peers, and reports them to the leader.

use std::time::Duration;

use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{
    Delivery, Height, PeerMessage, RefusalReason, ReplicaIndex, Request, VerifiedRequest,
};

use super::request_pool::Source;
use super::{Context, Dissemination};
use crate::Outbox;
use crate::validation::is_valid_at;

/// A ready replica keeps a request that it has refused for this long.
const REFUSED_REQUEST_LIFETIME: Duration = Duration::from_secs(5);

impl Dissemination {
    /// Admits requests that banks sent on their own connections.
    pub(crate) fn handle_requests(
        &mut self,
        requests: Vec<VerifiedRequest>,
        context: &mut Context<'_>,
    ) {
        for request in requests {
            if let Err((request, reason)) = self.admit_request(request, context) {
                let refusal = AddressedMessage::build_refusal(&request, reason);
                context.outbox.refusals.push(refusal);
            }
        }
    }

    /// Stores the MAC key that a bank has shared on its own connection.
    pub(crate) fn handle_bank_session(&mut self, credential: SessionCredential) {
        self.session_keys.insert_credential(credential);
    }

    fn admit_request(
        &mut self,
        request: VerifiedRequest,
        context: &mut Context<'_>,
    ) -> Result<(), (Request, RefusalReason)> {
        if !context.role.is_participating() {
            if self.has_valid_authenticator_count(&request) {
                self.pool.refused.insert_request(
                    &request,
                    self.config.refused_bytes,
                    context.now.monotonic,
                );
            }
            return Err((request.into_request(), RefusalReason::NotReady));
        }
        if !self.has_valid_authenticator_count(&request) {
            return Err((request.into_request(), RefusalReason::Unauthorized));
        }
        let calendar_time = context
            .clock
            .choose_calendar_time(&context.store.get_tail().get_tip_context(), context.now);
        if !is_valid_at(&request, calendar_time, self.config.max_request_lifetime) {
            return Err((request.into_request(), RefusalReason::InvalidExpiry));
        }
        // Execution replies whether or not the request has arrived here.
        if self.recent_requests.has_request(&request.get_digest()) {
            return Ok(());
        }
        let source = self.pool.identify_sender(&request);
        self.has_unrelayed_requests |=
            request.get_header().get_delivery() == Delivery::Relayed(self.index);
        // A follower keeps a direct request too: it may lead the next view, or must announce it.
        self.pool
            .insert_request(source, request, context.now.monotonic)
            .map_err(|request| (request, RefusalReason::Busy))
    }

    /// The windows count payloads, so further MACs would take links and memory for free.
    fn has_valid_authenticator_count(&self, request: &Request) -> bool {
        let authenticator_count = request.get_header().route.get_authenticator_count();
        // A bank may not yet know that the number of replicas has changed.
        let mut committees = self.committee.list_committees();
        authenticator_count == 0
            || committees.any(|committee| committee.get_replica_count() == authenticator_count)
    }

    /// Admits the requests that a follower has announced or relayed, or that the leader sends ahead of a proposal.
    pub(crate) fn handle_peer_requests(
        &mut self,
        sender: ReplicaIndex,
        mut requests: Vec<Request>,
        context: &mut Context<'_>,
    ) {
        let is_leader = context.role.is_leader();
        let is_from_leader = sender == context.role.leader;
        if !context.role.accepts_requests_from(sender)
            || !(is_from_leader
                || self.links[sender].charge_lane_items(requests.len(), context.now.monotonic))
        {
            return;
        }
        requests.retain(|request| {
            let digest = request.get_digest();
            // A leader orders a request again for a follower that has skipped its commit.
            if !is_from_leader && self.recent_requests.has_request(&digest)
                || !self.has_valid_authenticator_count(request)
                || self
                    .pool
                    .promote_request(sender, &digest, context.now.monotonic)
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
                .insert_authenticated(sender, authenticated, context.now.monotonic);
            if !is_from_leader {
                self.pool.queue_report(digest);
            }
            false
        });
        context.verification.queue_requests(sender, &requests, None);
    }

    /// Admits the `requests` of `sender` whose signatures have been verified.
    pub(crate) fn handle_verified_requests(
        &mut self,
        sender: ReplicaIndex,
        requests: Vec<VerifiedRequest>,
        context: &Context<'_>,
    ) {
        if !context.role.accepts_requests_from(sender) {
            return;
        }
        let (is_from_leader, now) = (sender == context.role.leader, context.now.monotonic);
        for request in requests {
            if is_from_leader || !self.recent_requests.has_request(&request.get_digest()) {
                // A full queue drops the request, like a full verification backlog.
                let _ = self.pool.insert_request(Source::Peer(sender), request, now);
            }
        }
    }

    /// Returns whether the leader waits for an inventory before it proposes a request in the pool.
    pub(crate) fn has_urgent_inventory(&self) -> bool {
        self.pool.has_urgent_report()
    }

    /// Reports the new requests in the pool, and the proposals up to `received_height`, to the leader. A height of 0
    /// asks for no bodies while this replica is catching up.
    pub(crate) fn report_inventory(&mut self, received_height: Height, context: &mut Context<'_>) {
        if context.role.is_leader() || !context.role.is_participating() {
            return self.pool.clear_report();
        }
        let message = PeerMessage::Inventory {
            received_height,
            short_ids: self.pool.take_report(context.role.view),
        };
        context.outbox.send_message(context.role.leader, message);
    }

    /// Drops the requests that have expired or exceeded their lifetime in the pool.
    pub(crate) fn drop_stale_requests(&mut self, context: &Context<'_>) {
        let (calendar_time, now) = (context.store.get_tail().get_calendar_time(), context.now);
        self.pool
            .drop_stale(calendar_time.min(now.wall), now.monotonic);
        if context.role.is_participating() {
            let min_time = now.monotonic.saturating_sub(REFUSED_REQUEST_LIFETIME);
            self.pool.refused.drop_before(min_time);
        }
    }

    /// Queues a refusal for each request that has expired in the pool since the last call.
    pub(crate) fn send_expiry_refusals(&mut self, outbox: &mut Outbox) {
        outbox.refusals.append(&mut self.pool.expiry_refusals);
    }
}
