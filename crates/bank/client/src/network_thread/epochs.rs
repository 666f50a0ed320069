//! Moves the connections, the session and the queries of a client to a later committee.

use std::time::Duration;

use heronfield_protocol::{Epoch, EpochProof, Now};
use heronfield_transport::{CloseReason, ConnectionId, Connections, DialOptions};

use super::{ConnectionError, NetworkThread, build_tag, split_tag};
use crate::session::Input;

const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl NetworkThread {
    pub(super) fn handle_proof(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        proof: EpochProof,
    ) {
        let (client_index, _) = split_tag(id);
        let client = self.clients.get(&client_index);
        if client.is_some_and(|client| !self.follower.handle_proof(proof, &client.shared.targets)) {
            connections.close_connection(id);
        }
        // The replica's next frames belong to the new epoch.
        self.follow_committee(connections, client_index);
    }

    /// Returns whether the new connection `id` may be used, and starts to renew the committee's confirmation if that is due.
    pub(super) fn check_trust(&self, id: ConnectionId) -> bool {
        if let Some(client) = self.clients.get(&split_tag(id).0)
            && self.follower.needs_confirmation()
        {
            self.follower.start_fetch(&client.shared.targets);
        }
        self.follower.is_trusted()
    }

    /// Starts a renewal that has become due while the connections last. Their keep-alive frames wake this thread.
    pub(super) fn renew_confirmation(&mut self, now: Duration) {
        if now < self.next_renewal_at {
            return;
        }
        self.next_renewal_at = now + RENEWAL_CHECK_INTERVAL;
        let mut clients = self.clients.values().map(|client| &client.shared);
        if self.follower.needs_confirmation()
            && let Some(client) =
                clients.find(|client| client.connection_errors.lock().iter().any(Option::is_none))
        {
            self.follower.start_fetch(&client.targets);
        }
    }

    pub(super) fn describe_closure(&self, reason: &CloseReason) -> String {
        match reason {
            CloseReason::ClosedLocally if !self.follower.is_trusted() => {
                "reachable, but not used until 2f+1 replicas have confirmed that their epoch is the present one".to_owned()
            }
            _ => reason.to_string(),
        }
    }

    /// Fetches proofs if the failed dial `id` suggests that the replicas have changed: the listener has another key,
    /// or none is left at the addresses that governance has set.
    pub(super) fn look_for_epochs(&self, id: ConnectionId, reason: &CloseReason) {
        let Some(client) = self.clients.get(&split_tag(id).0) else {
            return;
        };
        let is_isolated = || {
            client
                .shared
                .connection_errors
                .lock()
                .iter()
                .all(Option::is_some)
        };
        if matches!(reason, CloseReason::Tls(_))
            || client.session.get_committee().get_epoch() > Epoch(0) && is_isolated()
        {
            self.follower.start_fetch(&client.shared.targets);
        }
    }

    pub(super) fn follow_committee(&mut self, connections: &mut Connections, client_index: u32) {
        let committee = self.follower.get_committee();
        let client = self.clients.get_mut(&client_index);
        let Some(client) = client
            .filter(|client| client.session.get_committee().get_epoch() < committee.get_epoch())
        else {
            return;
        };
        let (previous, now) = (
            client.session.get_committee().clone(),
            Now::read_clocks(self.origin),
        );
        let old_ids = std::mem::take(&mut client.connection_ids);
        let mut errors = client.shared.connection_errors.lock();
        errors.resize(committee.get_replica_count(), None);
        client.queries.enter_epoch(committee.clone());
        for (replica, options) in committee
            .list_replicas()
            .zip(client.shared.targets.list_dial_options(&committee))
        {
            let index = usize::from(replica);
            let id = if committee.get_member(replica) == previous.get_member(replica) {
                old_ids[index]
            } else {
                errors[index] = Some(ConnectionError::NOT_CONNECTED);
                connections.dial_destination(DialOptions {
                    tag: build_tag(client_index, index),
                    ..options
                })
            };
            client.connection_ids.push(id);
            client
                .queries
                .set_connected(replica, errors[index].is_none(), now.monotonic);
            for request in client.queries.list_unanswered_requests() {
                client.signing_queue.send_query(connections, id, request);
            }
        }
        drop(errors);
        for id in old_ids
            .into_iter()
            .filter(|id| !client.connection_ids.contains(id))
        {
            connections.remove_connection(id);
        }
        client
            .session
            .enter_epoch(committee, now, &mut self.actions);
        self.apply_input(connections, client_index, Input::Tick);
        self.update_queries(connections, client_index, |_, _| ());
    }
}
