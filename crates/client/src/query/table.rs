//! The open queries of one client, on its network thread.

use std::collections::{HashMap, VecDeque};

use heronfield_protocol::{ActivityQuery, ReplicaIndex, Reply, Request};

use super::channel::{QueryEvent, QuerySender};
use super::tally::Tally;

/// Replies to this many of a query's newest requests count.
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
    Close {
        query_id: u64,
    },
}

struct Attempt {
    request: Request,
    answering_replicas: Vec<ReplicaIndex>,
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

/// Routes replies to queries.
pub(crate) struct QueryTable {
    replica_count: usize,
    entries: Vec<Entry>,
}

impl QueryTable {
    pub(crate) fn new(replica_count: usize) -> Self {
        Self {
            replica_count,
            entries: Vec::new(),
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
                let request = sign_query(query);
                entry.attempts.push_front(Attempt {
                    request: request.clone(),
                    answering_replicas: Vec::new(),
                });
                entry.attempts.truncate(MAX_ATTEMPTS);
                Some(request)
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

    /// Counts `reply` and returns `true` if it answers a query.
    pub(crate) fn handle_reply(&mut self, replica: ReplicaIndex, reply: &Reply) -> bool {
        for entry in &mut self.entries {
            let Some(attempt) = entry
                .attempts
                .iter_mut()
                .find(|attempt| attempt.request.get_digest() == reply.request_digest)
            else {
                continue;
            };
            let is_first_reply = !attempt.answering_replicas.contains(&replica);
            attempt
                .answering_replicas
                .extend(is_first_reply.then_some(replica));
            let event = match entry.tally.add_reply(replica, &reply.payload) {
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
