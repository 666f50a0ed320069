//! The bounded channel that carries a query's replies from the network thread to its caller.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use bytes::Bytes;
use futures_channel::mpsc;
use futures_timer::Delay;
use futures_util::StreamExt;
use futures_util::future::{Either, select};
use heronfield_protocol::ActivityQuery;
use parking_lot::Mutex;

use super::QueryCommand;
use crate::Client;

/// Replies are dropped while this many bytes wait for the caller. A feed then reads what it missed.
const MAX_BUFFERED_BYTES: usize = 32 << 20;
/// What an event costs beyond its payload.
const EVENT_OVERHEAD_BYTES: usize = 128;

/// A reply payload for the caller of a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum QueryEvent {
    /// f+1 replicas sent it, from the history after view reset `reset_number`.
    Agreed { payload: Bytes, reset_number: u64 },
    /// One replica's first reply to a request, which counts only if it carries its own proof.
    Unconfirmed(Bytes),
    /// `lacking_count` replicas lack the records, of which `too_old_count` have removed them on purpose.
    Lacking {
        lacking_count: usize,
        too_old_count: usize,
    },
    /// Every replica has either answered one request, and the caller has those answers, or removed the records on purpose.
    AnsweredByAll,
    /// The query has executed, perhaps before enough replicas were connected to reply.
    Missed,
}

impl QueryEvent {
    fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Agreed { payload, .. } | Self::Unconfirmed(payload) => {
                payload.len() + EVENT_OVERHEAD_BYTES
            }
            Self::Lacking { .. } | Self::AnsweredByAll | Self::Missed => EVENT_OVERHEAD_BYTES,
        }
    }
}

/// The network thread's end.
pub(crate) struct QuerySender {
    events: mpsc::UnboundedSender<QueryEvent>,
    buffered_bytes: Arc<AtomicUsize>,
    last_event_at: Arc<Mutex<Instant>>,
}

impl QuerySender {
    /// Returns a new channel.
    pub(super) fn new() -> (Self, mpsc::UnboundedReceiver<QueryEvent>) {
        let (events, receiver) = mpsc::unbounded();
        let sender = Self {
            events,
            buffered_bytes: Arc::default(),
            last_event_at: Arc::new(Mutex::new(Instant::now())),
        };
        (sender, receiver)
    }

    pub(super) fn send_event(&self, event: QueryEvent) {
        *self.last_event_at.lock() = Instant::now();
        if self.buffered_bytes.load(Ordering::Relaxed) < MAX_BUFFERED_BYTES {
            self.buffered_bytes
                .fetch_add(event.get_memory_bytes(), Ordering::Relaxed);
            // An error means that the caller has gone, and its `Close` command follows.
            let _ = self.events.unbounded_send(event);
        }
    }
}

/// The caller's end. Dropping it ends the query.
pub(super) struct QueryReceiver {
    client: Client,
    query_id: u64,
    events: mpsc::UnboundedReceiver<QueryEvent>,
    buffered_bytes: Arc<AtomicUsize>,
    last_event_at: Arc<Mutex<Instant>>,
    /// A timer with its deadline. Later deadlines reuse it, because each new one wakes the timer thread.
    timer: Option<(Instant, Delay)>,
}

impl QueryReceiver {
    /// Registers a query. All feeds of a client share one subscription.
    pub(super) fn register_query(client: &Client, is_feed: bool) -> Self {
        let (query_id, (sender, events)) = (rand::random(), QuerySender::new());
        let (buffered_bytes, last_event_at) =
            (sender.buffered_bytes.clone(), sender.last_event_at.clone());
        client.send_query_command(QueryCommand::Open {
            query_id,
            is_feed,
            sender,
        });
        Self {
            client: client.clone(),
            query_id,
            events,
            buffered_bytes,
            last_event_at,
            timer: None,
        }
    }

    pub(super) fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns when the newest reply arrived, even if it is unread or was dropped.
    pub(super) fn get_last_event_time(&self) -> Instant {
        *self.last_event_at.lock()
    }

    /// Signs `query` and sends it to every replica. Replies to earlier attempts still count.
    pub(super) fn send_query(&self, query: ActivityQuery) {
        self.client.send_query_command(QueryCommand::Send {
            query_id: self.query_id,
            query,
        });
    }

    /// Returns the next event, or `None` at `deadline`.
    pub(super) async fn receive_until(&mut self, deadline: Instant) -> Option<QueryEvent> {
        self.timer
            .take_if(|(timer_deadline, _)| *timer_deadline > deadline);
        loop {
            let (timer_deadline, timer) = self.timer.get_or_insert_with(|| {
                let timeout = deadline.saturating_duration_since(Instant::now());
                (deadline, Delay::new(timeout))
            });
            let is_final_timer = *timer_deadline == deadline;
            if let Either::Left((event, _)) = select(self.events.next(), timer).await {
                let event = event?;
                self.buffered_bytes
                    .fetch_sub(event.get_memory_bytes(), Ordering::Relaxed);
                if let QueryEvent::Agreed { reset_number, .. } = event {
                    self.client.record_query_reset_number(reset_number);
                }
                return Some(event);
            }
            self.timer = None;
            if is_final_timer {
                return None;
            }
        }
    }
}

impl Drop for QueryReceiver {
    fn drop(&mut self) {
        self.client.send_query_command(QueryCommand::Close {
            query_id: self.query_id,
        });
    }
}
