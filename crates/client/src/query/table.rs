//! The open queries of one client, on its network thread.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use heronfield_protocol::outcome::peek_page_bounds;
use heronfield_protocol::{ActivityQuery, ReplicaIndex, ReplicaSet, Reply, Request};
use rand::seq::SliceRandom;

use super::channel::{QueryEvent, QuerySender};
use super::feed::build_subscription;
use super::sources::FeedSources;
use super::tally::Tally;

/// Replies to this many of a query's newest requests status.
const MAX_ATTEMPTS: usize = 4;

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
    answering_replicas: ReplicaSet,
    /// The bounds of the subscription's newest page that has a quorum.
    agreed_bounds: Option<(u64, u64)>,
}

/// One query, or the subscription that all feeds share.
struct Entry {
    is_feed: bool,
    /// By query id.
    senders: HashMap<u64, QuerySender>,
    /// Newest first.
    attempts: VecDeque<Attempt>,
    tally: Tally,
}

impl Entry {
    fn add_attempt(&mut self, request: Request) -> Request {
        self.attempts.push_front(Attempt {
            request: request.clone(),
            answering_replicas: ReplicaSet::default(),
            agreed_bounds: None,
        });
        self.attempts.truncate(MAX_ATTEMPTS);
        request
    }
}

/// Routes replies to queries.
pub(crate) struct QueryTable {
    replica_count: usize,
    entries: Vec<Entry>,
    sources: FeedSources,
    has_new_sources: bool,
}

impl QueryTable {
    pub(crate) fn new(replica_count: usize, spare_feed_replica_count: usize) -> Self {
        let mut replicas = Vec::from_iter(0..replica_count);
        replicas.shuffle(&mut rand::rng());
        Self {
            replica_count,
            entries: Vec::new(),
            sources: FeedSources::new(replicas, spare_feed_replica_count),
            has_new_sources: false,
        }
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
                        tally: Tally::new(self.replica_count),
                    }),
                }
                None
            }
            QueryCommand::Send { query_id, query } => {
                let entry = self
                    .entries
                    .iter_mut()
                    .find(|entry| entry.senders.contains_key(&query_id))?;
                Some(entry.add_attempt(sign_query(query)))
            }
            QueryCommand::Subscribe => {
                let entry = self.entries.iter_mut().find(|entry| entry.is_feed)?;
                let query = build_subscription(self.sources.get_standby_replicas());
                Some(entry.add_attempt(sign_query(query)))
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

    /// Returns the requests that no replica has answered, for one that has just connected.
    pub(crate) fn list_unanswered_requests(&self) -> impl Iterator<Item = &Request> {
        let newest_attempts = self
            .entries
            .iter()
            .filter_map(|entry| entry.attempts.front());
        newest_attempts
            .filter(|attempt| attempt.answering_replicas.is_empty())
            .map(|attempt| &attempt.request)
    }

    pub(crate) fn set_connected(
        &mut self,
        replica: ReplicaIndex,
        is_connected: bool,
        now: Duration,
    ) {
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
            let is_first_reply = attempt.answering_replicas.insert_replica(replica);
            let bounds = peek_page_bounds(&reply.payload).filter(|_| entry.is_feed);
            // Nearly all pages from standbys end here.
            if bounds.is_some() && bounds < attempt.agreed_bounds {
                return true;
            }
            let status = entry.tally.add_reply(replica, &reply.payload, now);
            if bounds.is_some() {
                entry.tally.evict_digests_before(status.digest);
            }
            if status.is_agreed {
                attempt.agreed_bounds = bounds;
            }
            self.has_new_sources |= entry.is_feed
                && (self.sources).record_copy(
                    replica,
                    status.earlier_senders,
                    status.first_copy_at,
                    now,
                );
            let event = match status.is_agreed {
                true => QueryEvent::Agreed(reply.payload.clone()),
                false if is_first_reply && !entry.is_feed => {
                    QueryEvent::Unconfirmed(reply.payload.clone())
                }
                false => return true,
            };
            entry
                .senders
                .values()
                .for_each(|sender| sender.send_event(event.clone()));
            return true;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::outcome::encode_outcomes;
    use heronfield_protocol::{Detail, Outcome, Page, ResultCode};

    use super::*;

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
