//! Moves a session to the committee of a later epoch.

use heronfield_protocol::authenticator::SessionKey;
use heronfield_protocol::{Committee, Now};

use super::leaders::LeaderTracker;
use super::reply_quorum::ReplyQuorum;
use super::routing::Path;
use super::witnesses::Witnesses;
use super::{Action, Session};

impl<Token> Session<Token> {
    /// Returns the committee whose replies the session counts.
    pub fn get_committee(&self) -> &Committee {
        &self.cluster.committee
    }

    /// Counts only the replies of `committee` from now on. The driver must have removed the connection of each replica
    /// whose [`Member`](heronfield_protocol::Member) differs from the last committee's.
    ///
    /// The replicas drop their requests with an epoch, so every batch in flight is signed again.
    pub fn enter_epoch(
        &mut self,
        committee: Committee,
        now: Now,
        actions: &mut Vec<Action<Token>>,
    ) {
        let previous = std::mem::replace(&mut self.cluster.committee, committee.clone());
        let connected = self.leaders.get_connected();
        self.leaders = LeaderTracker::new(committee.clone());
        for replica in connected.list_replicas() {
            if committee.get_member(replica) == previous.get_member(replica) {
                self.leaders.record_connection(replica, now.monotonic);
            }
        }
        self.router.forget_replicas();
        self.credit.set_replica_count(committee.get_replica_count());
        let derive_key = |replica| {
            SessionKey::derive_from_bank_key(
                &self.key,
                committee.get_cluster_id(),
                self.session_id,
                replica,
            )
        };
        self.session_keys = committee.list_replicas().map(derive_key).collect();
        for index in 0..self.in_flight.len() {
            let batch = &self.in_flight[index];
            let request = batch.attempt.request.clone();
            let max_expires_at = super::limit_expiry(batch.max_expires_at, batch.deadline, now);
            let (payload, count) = (request.get_payload(), request.get_operation_count());
            let attempt = self.send_request(
                payload,
                count,
                max_expires_at,
                Path::BROADCAST,
                now,
                actions,
            );
            let batch = &mut self.in_flight[index];
            batch.retry_at = now.monotonic + attempt.get_first_interval();
            batch.replace_attempt(attempt);
            batch.quorum = ReplyQuorum::default();
            if let Some(witnesses) = &mut batch.witnesses {
                *witnesses = Witnesses::new(self.leaders.get_connected());
            }
        }
    }
}
