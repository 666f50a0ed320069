//! The open queries of one client, on its network thread.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use heronfield_protocol::outcome::peek_page_bounds;
use heronfield_protocol::{
    ActivityQuery, Committee, Digest, ReplicaIndex, ReplicaMask, Reply, Request, ResultCode,
};
use rand::seq::SliceRandom;

use super::channel::{QueryEvent, QuerySender};
use super::decode_lack;
use super::feed::build_subscription;
use super::sources::FeedSources;
use super::tally::Tally;
use crate::session::REQUEST_LIFETIME;

/// Replies to this many of a query's newest requests count.
const MAX_ATTEMPTS: usize = 4;
/// A subscription keeps up to this many while they have not expired. After an outage an old request
/// may be ordered last, and then it replaces the newer ones on the replicas.
const MAX_SUBSCRIPTION_ATTEMPTS: usize = 64;

/// What the caller of a query asks of the network thread.
pub(crate) enum QueryCommand {
    Open {
        query_id: u64,
        is_feed: bool,
        sender: QuerySender,
    },
    Send {
        query_id: u64,
        query: ActivityQuery,
    },
    /// Starts or renews the subscription of the feeds.
    Subscribe,
    Close {
        query_id: u64,
    },
}

struct Attempt {
    request: Request,
    answering_replicas: ReplicaMask,
    /// The replicas that were not ready for the request, and have not been sent it again.
    refusing_replicas: ReplicaMask,
    /// The bounds of the subscription's newest page that has a quorum.
    agreed_bounds: Option<(u64, u64)>,
    /// The replicas that were connected when the request was signed.
    connected_replicas: ReplicaMask,
}

impl Attempt {
    fn needs_replies(&self, weak_quorum_size: usize) -> bool {
        self.answering_replicas.count_replicas() < weak_quorum_size
    }
}

/// One query, or the subscription that all feeds share.
struct Entry {
    is_feed: bool,
    /// By query id.
    senders: HashMap<u64, QuerySender>,
    /// Newest first.
    attempts: VecDeque<Attempt>,
    tally: Tally,
    /// The replicas that have answered `too_old` or `history_unavailable` to any attempt.
    lacking_replicas: ReplicaMask,
    too_old_replicas: ReplicaMask,
}

impl Entry {
    fn send_event(&self, event: &QueryEvent) {
        self.senders
            .values()
            .for_each(|sender| sender.send_event(event.clone()));
    }

    /// Tells the caller if the newest attempt has executed, and a replica on whose reply it may depend has connected
    /// after it was signed. A replica replies only on a connection that it has when it executes the request.
    fn report_missed_replies(&self, connected_replicas: ReplicaMask, committee: &Committee) {
        if let Some(attempt) = self.attempts.front()
            && !self.is_feed
            && !committee.is_quorum(attempt.connected_replicas.count_replicas())
            && (connected_replicas - attempt.connected_replicas).count_replicas() > 0
            && attempt.answering_replicas.count_replicas() > 0
            && attempt.needs_replies(committee.get_weak_quorum_size())
        {
            self.send_event(&QueryEvent::Missed);
        }
    }

    /// Tells the caller if no replica can add to the answers to the newest attempt.
    fn report_complete_answers(&self, committee: &Committee) {
        if let Some(attempt) = self.attempts.front()
            && !self.is_feed
            && (attempt.answering_replicas - self.too_old_replicas).count_replicas()
                + self.too_old_replicas.count_replicas()
                == committee.get_replica_count()
        {
            self.send_event(&QueryEvent::AnsweredByAll);
        }
    }

    fn add_attempt(&mut self, request: Request, connected_replicas: ReplicaMask) -> Request {
        self.attempts.push_front(Attempt {
            request: request.clone(),
            answering_replicas: ReplicaMask::default(),
            refusing_replicas: ReplicaMask::default(),
            agreed_bounds: None,
            connected_replicas,
        });
        let is_unexpired_subscription = |attempt: &&Attempt| {
            let expires_at = attempt.request.get_header().expires_at;
            self.is_feed
                && expires_at.saturating_add(REQUEST_LIFETIME) >= request.get_header().expires_at
        };
        let unexpired_count = self
            .attempts
            .iter()
            .filter(is_unexpired_subscription)
            .count();
        self.attempts
            .truncate(unexpired_count.clamp(MAX_ATTEMPTS, MAX_SUBSCRIPTION_ATTEMPTS));
        request
    }
}

/// Routes replies to queries.
pub(crate) struct QueryTable {
    committee: Committee,
    entries: Vec<Entry>,
    connected_replicas: ReplicaMask,
    sources: FeedSources,
    has_new_sources: bool,
    spare_feed_replica_count: usize,
}

impl QueryTable {
    pub(crate) fn new(committee: Committee, spare_feed_replica_count: usize) -> Self {
        let mut replicas = Vec::from_iter(0..committee.get_replica_count());
        replicas.shuffle(&mut rand::rng());
        Self {
            entries: Vec::new(),
            connected_replicas: ReplicaMask::default(),
            sources: FeedSources::new(
                replicas,
                committee.get_weak_quorum_size(),
                spare_feed_replica_count,
            ),
            committee,
            has_new_sources: false,
            spare_feed_replica_count,
        }
    }

    /// Forgets every reply, and counts those of `committee` from now on. All replicas start as disconnected.
    pub(crate) fn enter_epoch(&mut self, committee: Committee) {
        let mut entries = std::mem::take(&mut self.entries);
        for entry in &mut entries {
            entry.tally = Tally::new(&committee);
            (entry.lacking_replicas, entry.too_old_replicas) = Default::default();
            for attempt in &mut entry.attempts {
                (attempt.answering_replicas, attempt.refusing_replicas) = Default::default();
            }
        }
        *self = Self {
            entries,
            has_new_sources: true,
            ..Self::new(committee, self.spare_feed_replica_count)
        };
    }

    /// Applies `command`, and returns a request from `sign_query` that every replica must get.
    pub(crate) fn apply_command(
        &mut self,
        command: QueryCommand,
        sign_query: impl FnOnce(ActivityQuery) -> Request,
    ) -> Option<Request> {
        match command {
            QueryCommand::Open {
                query_id,
                is_feed,
                sender,
            } => {
                match self
                    .entries
                    .iter_mut()
                    .find(|entry| is_feed && entry.is_feed)
                {
                    Some(entry) => entry.senders.extend([(query_id, sender)]),
                    None => self.entries.push(Entry {
                        is_feed,
                        senders: HashMap::from([(query_id, sender)]),
                        attempts: VecDeque::new(),
                        tally: Tally::new(&self.committee),
                        lacking_replicas: ReplicaMask::default(),
                        too_old_replicas: ReplicaMask::default(),
                    }),
                }
                None
            }
            QueryCommand::Send { query_id, query } => {
                let entry = self
                    .entries
                    .iter_mut()
                    .find(|entry| entry.senders.contains_key(&query_id))?;
                Some(entry.add_attempt(sign_query(query), self.connected_replicas))
            }
            QueryCommand::Subscribe => {
                let entry = self.entries.iter_mut().find(|entry| entry.is_feed)?;
                let query = build_subscription(self.sources.get_standby_replicas());
                Some(entry.add_attempt(sign_query(query), self.connected_replicas))
            }
            QueryCommand::Close { query_id } => {
                self.entries.retain_mut(|entry| {
                    entry.senders.remove(&query_id);
                    !entry.senders.is_empty()
                });
                None
            }
        }
    }

    /// Returns the requests with fewer than f+1 replies, for a replica that has just connected.
    pub(crate) fn list_unanswered_requests(&self) -> impl Iterator<Item = &Request> {
        let newest_attempts = self
            .entries
            .iter()
            .filter_map(|entry| entry.attempts.front());
        newest_attempts
            .filter(|attempt| attempt.needs_replies(self.committee.get_weak_quorum_size()))
            .map(|attempt| &attempt.request)
    }

    /// Records that `replica` was not ready for the request with `digest`. Returns whether the caller
    /// must schedule [`Self::take_refused_request`].
    pub(crate) fn record_refusal(&mut self, replica: ReplicaIndex, digest: Digest) -> bool {
        self.find_newest_attempt(digest)
            .is_some_and(|attempt| attempt.refusing_replicas.insert_replica(replica))
    }

    /// Returns the request that `replica` refused, unless it has been replaced or has f+1 replies.
    pub(crate) fn take_refused_request(
        &mut self,
        replica: ReplicaIndex,
        digest: Digest,
    ) -> Option<&Request> {
        let weak_quorum_size = self.committee.get_weak_quorum_size();
        let attempt = self.find_newest_attempt(digest)?;
        attempt.refusing_replicas.remove_replica(replica);
        attempt
            .needs_replies(weak_quorum_size)
            .then_some(&attempt.request)
    }

    fn find_newest_attempt(&mut self, digest: Digest) -> Option<&mut Attempt> {
        self.entries
            .iter_mut()
            .filter_map(|entry| entry.attempts.front_mut())
            .find(|attempt| attempt.request.get_digest() == digest)
    }

    pub(crate) fn set_connected(
        &mut self,
        replica: ReplicaIndex,
        is_connected: bool,
        now: Duration,
    ) {
        if is_connected {
            self.connected_replicas.insert_replica(replica);
            for entry in &self.entries {
                entry.report_missed_replies(self.connected_replicas, &self.committee);
            }
        } else {
            self.connected_replicas.remove_replica(replica);
        }
        self.sources.set_connected(replica, is_connected);
        self.has_new_sources |= !is_connected && self.sources.replace_disconnected(now);
    }

    /// Returns the command that applies a change of the feeds' active replicas.
    pub(crate) fn take_pending_command(&mut self) -> Option<QueryCommand> {
        std::mem::take(&mut self.has_new_sources).then_some(QueryCommand::Subscribe)
    }

    /// Counts `reply` and returns `true` if it answers a query.
    pub(crate) fn handle_reply(
        &mut self,
        replica: ReplicaIndex,
        reply: &Reply,
        now: Duration,
    ) -> bool {
        for entry in &mut self.entries {
            let Some(attempt) = entry
                .attempts
                .iter_mut()
                .find(|attempt| attempt.request.get_digest() == reply.request_digest)
            else {
                continue;
            };
            if !entry.is_feed
                && let Some(result) = decode_lack(&reply.payload)
            {
                let is_new_too_old =
                    result == ResultCode::TooOld && entry.too_old_replicas.insert_replica(replica);
                if entry.lacking_replicas.insert_replica(replica) || is_new_too_old {
                    entry.send_event(&QueryEvent::Lacking {
                        lacking_count: entry.lacking_replicas.count_replicas(),
                        too_old_count: entry.too_old_replicas.count_replicas(),
                    });
                    entry.report_complete_answers(&self.committee);
                }
                return true;
            }
            let is_first_reply = attempt.answering_replicas.insert_replica(replica);
            let bounds = peek_page_bounds(&reply.payload).filter(|_| entry.is_feed);
            // Nearly all pages from standbys end here.
            if bounds.is_some() && bounds < attempt.agreed_bounds {
                return true;
            }
            let reset_number = reply.view.get_reset_number();
            let status = entry
                .tally
                .add_reply(replica, reset_number, &reply.payload, now);
            if bounds.is_some() {
                entry.tally.evict_digests_before(status.digest);
            }
            if status.is_agreed {
                attempt.agreed_bounds = bounds;
            }
            self.has_new_sources |= entry.is_feed
                && self.sources.record_copy(
                    replica,
                    status.earlier_senders,
                    status.first_copy_at,
                    now,
                );
            let event = match status.is_agreed {
                true => QueryEvent::Agreed {
                    payload: reply.payload.clone(),
                    reset_number,
                },
                false if is_first_reply && !entry.is_feed => {
                    QueryEvent::Unconfirmed(reply.payload.clone())
                }
                false => return true,
            };
            entry.send_event(&event);
            entry.report_complete_answers(&self.committee);
            entry.report_missed_replies(self.connected_replicas, &self.committee);
            return true;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::outcome::encode_outcomes;
    use heronfield_protocol::{
        BankId, ClusterId, Detail, Outcome, Page, RequestHeader, ResultCode, Route, SessionId,
        SigningKey, Timestamp, View,
    };

    use super::*;
    use crate::query::build_test_committee;

    fn build_feed_table() -> QueryTable {
        let mut table = QueryTable::new(build_test_committee(), 0);
        table.entries.push(Entry {
            is_feed: true,
            senders: HashMap::new(),
            attempts: VecDeque::new(),
            tally: Tally::new(&table.committee),
            lacking_replicas: ReplicaMask::default(),
            too_old_replicas: ReplicaMask::default(),
        });
        table
    }

    /// Adds a subscription that expires at `expiry_second`, and returns a reply to it.
    fn add_subscription(table: &mut QueryTable, expiry_second: u64) -> Reply {
        let key = SigningKey::from_seed([1; 32]);
        let header = RequestHeader {
            bank_id: BankId(1),
            public_key: key.get_public_key(),
            session_id: SessionId(0),
            route: Route::BROADCAST,
            nonce: 0,
            expires_at: Timestamp(expiry_second * 1_000_000),
            operation_count: 1,
        };
        let sign_query =
            |_| Request::build_signed(header, &[0], ClusterId::default(), &key).unwrap();
        let request = table.apply_command(QueryCommand::Subscribe, sign_query);
        Reply {
            view: View(0),
            request_digest: request.unwrap().get_digest(),
            payload: Vec::new().into(),
        }
    }

    #[test]
    fn accept_replies_to_every_unexpired_subscription() {
        let mut table = build_feed_table();
        let replies = Vec::from_iter((0..=40).map(|second| add_subscription(&mut table, second)));
        for (second, reply) in replies.iter().enumerate() {
            let is_accepted = table.handle_reply(ReplicaIndex(0), reply, Duration::ZERO);
            assert_eq!(is_accepted, second >= 10, "second={second}");
        }
    }

    #[test]
    fn resend_a_request_until_it_has_a_quorum_of_replies() {
        let mut table = build_feed_table();
        let reply = add_subscription(&mut table, 0);
        let (replica, digest) = (ReplicaIndex(6), reply.request_digest);
        for (index, expected) in [(0, true), (1, true), (2, false)] {
            table.handle_reply(ReplicaIndex(index), &reply, Duration::ZERO);
            assert_eq!(table.list_unanswered_requests().next().is_some(), expected);
            assert!(table.record_refusal(replica, digest));
            assert!(!table.record_refusal(replica, digest));
            assert_eq!(
                table.take_refused_request(replica, digest).is_some(),
                expected
            );
        }
    }

    #[test]
    fn report_a_query_that_has_executed_before_a_quorum_was_connected() {
        for (connected_count, is_reply_first, expected) in
            [(1, true, true), (1, false, true), (5, true, false)]
        {
            let mut table = build_feed_table();
            (0..connected_count)
                .for_each(|index| table.set_connected(ReplicaIndex(index), true, Duration::ZERO));
            let reply = add_subscription(&mut table, 0);
            let (sender, events) = QuerySender::new();
            table.entries[0].is_feed = false;
            table.entries[0].senders.insert(0, sender);
            for is_reply in [is_reply_first, !is_reply_first] {
                match is_reply {
                    true => assert!(table.handle_reply(ReplicaIndex(0), &reply, Duration::ZERO)),
                    false => table.set_connected(ReplicaIndex(6), true, Duration::ZERO),
                }
            }
            drop(table);
            let mut events = futures_executor::block_on_stream(events);
            assert_eq!(
                events.any(|event| event == QueryEvent::Missed),
                expected,
                "connected_count={connected_count}, is_reply_first={is_reply_first}"
            );
        }
    }

    #[test]
    fn peek_bounds_of_pages_only() {
        let page = Page {
            end_index: 1 << 40,
            ..Page::build_empty(300)
        };
        for (detail, expected) in [
            (Detail::Page(page.into()), Some((300, 1 << 40))),
            (Detail::Position(-1), None),
        ] {
            let outcome = Outcome {
                detail,
                ..Outcome::new(ResultCode::Ok, 70_000)
            };
            assert_eq!(peek_page_bounds(&encode_outcomes(&[outcome])), expected);
        }
    }
}
