//! The connection table of one event loop, and the operations that a handler performs on it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use slab::Slab;

use super::LoopAddress;
use super::connection::Connection;
use crate::handshake::DialRequest;
use crate::timeouts::{MAX_CLIENT_REDIAL_DELAY, MAX_REPLICA_REDIAL_DELAY, MIN_REDIAL_DELAY};
use crate::{CloseReason, DialOptions, Dialer, Peer};

/// Identifies a connection within its event loop. A dialled connection keeps its id when it is
/// redialled, and an id is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ConnectionId {
    serial_number: u64,
    pub(super) index: usize,
    tag: u64,
}

impl ConnectionId {
    /// Returns the `tag` of the connection's [`DialOptions`] or [`crate::Admission`].
    pub fn get_tag(self) -> u64 {
        self.tag
    }
}

pub(super) struct Entry {
    pub id: ConnectionId,
    pub connection: Option<Box<Connection>>,
    /// `None` for an accepted connection.
    pub dial_options: Option<Arc<DialOptions>>,
    /// Consecutive attempts that failed or were closed soon after they connected.
    failure_count: u32,
    pub connected_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TimerKind {
    DelayedInput,
    Redial,
}

/// The connections of one event loop. No method blocks or calls the handler.
pub struct Connections {
    pub(super) entries: Slab<Entry>,
    pub(super) read_queue: Vec<ConnectionId>,
    pub(super) flush_queue: Vec<ConnectionId>,
    pub(super) close_queue: Vec<ConnectionId>,
    pub(super) timers: BinaryHeap<Reverse<(Instant, TimerKind, ConnectionId)>>,
    pub(super) now: Instant,
    next_serial_number: u64,
    jitter_source: RandomState,
    dialer: Dialer,
    address: LoopAddress,
}

impl Connections {
    pub(super) fn new(dialer: Dialer, address: LoopAddress) -> Self {
        Self {
            entries: Slab::new(),
            read_queue: Vec::new(),
            flush_queue: Vec::new(),
            close_queue: Vec::new(),
            timers: BinaryHeap::new(),
            now: Instant::now(),
            next_serial_number: 0,
            jitter_source: RandomState::new(),
            dialer,
            address,
        }
    }

    /// Opens a connection, and reopens it after every failure until [`Self::remove_connection`] is called.
    pub fn dial_destination(&mut self, options: DialOptions) -> ConnectionId {
        let id = self.insert_entry(options.tag, Some(Arc::new(options)));
        self.submit_dial(id);
        id
    }

    /// Queues `frame`, which is written together with the other frames of this iteration. An empty
    /// frame is not delivered.
    ///
    /// Returns `false`, and drops the frame, if the connection is down. Exceeding
    /// [`crate::ConnectionLimits::max_queued_size`] closes the connection.
    pub fn send_frame(&mut self, id: ConnectionId, frame: &[u8]) -> bool {
        let now = self.now;
        let Some(connection) = self.get_open_connection(id) else {
            return false;
        };
        let result = connection.queue_frame(frame, now);
        let is_queued = result.is_ok();
        self.finish_operation(id, result);
        is_queued
    }

    /// Returns how many bytes wait to be written, or `None` if the connection is down. A sender
    /// that must not be disconnected holds frames back while this is high.
    pub fn get_queued_size(&self, id: ConnectionId) -> Option<usize> {
        self.find_open_connection(id)
            .map(Connection::get_queued_size)
    }

    /// Like [`Self::get_queued_size`], plus the bytes in the socket and on the path. It costs a system call.
    pub fn count_undelivered_bytes(&self, id: ConnectionId) -> Option<usize> {
        self.find_open_connection(id)
            .map(Connection::count_undelivered_bytes)
    }

    /// Returns the lowest [`crate::QueueingDelay`] of a consensus connection's input since the last call.
    pub fn take_queueing_delay(&mut self, id: ConnectionId) -> Option<Duration> {
        self.get_open_connection(id)?.take_queueing_delay()
    }

    /// Returns the remote end's newest report of its [`Self::take_queueing_delay`], once.
    pub fn take_output_delay(&mut self, id: ConnectionId) -> Option<Duration> {
        let decoder = self.get_open_connection(id)?.decoder.as_mut()?;
        decoder.reported_delay.take()
    }

    /// Returns whether the input has had a gap since the last call, which a lost packet leaves. It costs a system call.
    pub fn take_input_loss(&mut self, id: ConnectionId) -> bool {
        self.get_open_connection(id)
            .is_some_and(Connection::take_input_loss)
    }

    /// Returns the remote end, or `None` if the connection is down.
    pub fn get_peer(&self, id: ConnectionId) -> Option<&Peer> {
        self.find_open_connection(id)
            .map(|connection| &connection.link.peer)
    }

    /// Returns the address of the remote end, or `None` if the connection is down. It costs a system call.
    pub fn get_remote_address(&self, id: ConnectionId) -> Option<std::net::SocketAddr> {
        self.find_open_connection(id)?.get_remote_address()
    }

    /// Stops or resumes reading, which pushes back on the remote end through TCP. Frames that were
    /// already read are still delivered, and heartbeats keep the connection open.
    pub fn set_paused(&mut self, id: ConnectionId, is_paused: bool) {
        if let Some(connection) = self.get_open_connection(id) {
            connection.is_paused = is_paused;
            self.schedule_io(id);
        }
    }

    /// Limits the socket's receive buffer to about `max_size` bytes, or lets the kernel size it again. Without a limit,
    /// a remote end that is paused still sends as much as the buffer has ever grown to.
    pub fn limit_receive_buffer(&mut self, id: ConnectionId, max_size: Option<usize>) {
        if let Some(connection) = self.get_open_connection(id) {
            connection.limit_receive_buffer(max_size);
        }
    }

    /// Closes the connection and drops its queued frames. [`crate::Handler::handle_disconnected`]
    /// follows, and a dialled connection is redialled.
    pub fn close_connection(&mut self, id: ConnectionId) {
        self.finish_operation(id, Err(CloseReason::ClosedLocally));
    }

    /// Like [`Self::close_connection`], but also drops the bytes in the socket, which frees the link at once.
    pub fn abort_connection(&mut self, id: ConnectionId) {
        if let Some(connection) = self.find_open_connection(id) {
            connection.disable_linger();
        }
        self.close_connection(id);
    }

    /// Closes the connection permanently, with no further call to the handler.
    pub fn remove_connection(&mut self, id: ConnectionId) {
        if self.get_entry(id).is_some() {
            self.entries.remove(id.index);
        }
    }

    /// Returns the time at which the current phase of the iteration began.
    pub fn get_time(&self) -> Instant {
        self.now
    }

    pub(super) fn insert_entry(
        &mut self,
        tag: u64,
        dial_options: Option<Arc<DialOptions>>,
    ) -> ConnectionId {
        let id = ConnectionId {
            serial_number: self.next_serial_number,
            index: self.entries.vacant_key(),
            tag,
        };
        self.next_serial_number += 1;
        self.entries.insert(Entry {
            id,
            connection: None,
            dial_options,
            failure_count: 0,
            connected_at: None,
        });
        id
    }

    pub(super) fn get_entry(&mut self, id: ConnectionId) -> Option<&mut Entry> {
        self.entries
            .get_mut(id.index)
            .filter(|entry| entry.id == id)
    }

    pub(super) fn get_open_connection(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.get_entry(id)?
            .connection
            .as_deref_mut()
            .filter(|connection| connection.close_reason.is_none())
    }

    fn find_open_connection(&self, id: ConnectionId) -> Option<&Connection> {
        let entry = self.entries.get(id.index).filter(|entry| entry.id == id)?;
        entry
            .connection
            .as_deref()
            .filter(|connection| connection.close_reason.is_none())
    }

    /// Schedules the connection's remaining work after a success, or its close after a failure.
    pub(super) fn finish_operation(&mut self, id: ConnectionId, result: Result<(), CloseReason>) {
        match (result, self.get_open_connection(id)) {
            (_, None) => {}
            (Ok(()), Some(_)) => self.schedule_io(id),
            (Err(reason), Some(connection)) => {
                connection.close_reason = Some(reason);
                self.close_queue.push(id);
            }
        }
    }

    /// Adds the connection to the read and flush queues, if it has such work and is not in them.
    pub(super) fn schedule_io(&mut self, id: ConnectionId) {
        let Some(connection) = self.get_open_connection(id) else {
            return;
        };
        let must_read = !connection.is_read_scheduled && connection.needs_read();
        let must_flush = !connection.is_flush_scheduled && connection.needs_flush();
        connection.is_read_scheduled |= must_read;
        connection.is_flush_scheduled |= must_flush;
        self.read_queue.extend(must_read.then_some(id));
        self.flush_queue.extend(must_flush.then_some(id));
    }

    pub(super) fn submit_dial(&mut self, id: ConnectionId) {
        if let Some(options) = self
            .get_entry(id)
            .and_then(|entry| entry.dial_options.clone())
        {
            self.dialer.submit_request(DialRequest {
                id,
                options,
                event_loop: self.address.clone(),
            });
        }
    }

    /// Schedules the next attempt of a dialled connection with exponential back-off, or removes an
    /// accepted one.
    pub(super) fn schedule_redial(&mut self, id: ConnectionId, reason: &CloseReason) {
        let (now, jitter) = (self.now, self.compute_jitter(id));
        let Some(entry) = self.get_entry(id) else {
            return;
        };
        let max_delay = match &entry.dial_options {
            None => return self.remove_connection(id),
            Some(options) if options.hello.kind.is_between_replicas() => MAX_REPLICA_REDIAL_DELAY,
            Some(_) => MAX_CLIENT_REDIAL_DELAY,
        };
        let was_stable = entry
            .connected_at
            .take()
            .is_some_and(|connected_at| now >= connected_at + max_delay);
        // An attempt that has timed out has already taken longer than `max_delay`.
        let has_timed_out = matches!(reason, CloseReason::HandshakeTimeout(_));
        entry.failure_count = if was_stable || has_timed_out {
            0
        } else {
            (entry.failure_count + 1).min(16)
        };
        let delay = max_delay.min(MIN_REDIAL_DELAY * (1 << entry.failure_count));
        self.timers.push(Reverse((
            now + delay.mul_f64(0.5 + jitter / 2.0),
            TimerKind::Redial,
            id,
        )));
    }

    /// Returns a pseudo-random number from 0 to 1.
    pub(super) fn compute_jitter(&self, id: ConnectionId) -> f64 {
        self.jitter_source.hash_one((id, self.now)) as f64 / u64::MAX as f64
    }
}
