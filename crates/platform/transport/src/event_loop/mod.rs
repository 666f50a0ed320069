//! Threads that own established connections.
//!
//! One iteration waits for readiness, handles commands, writes what they queued, reads each
//! readable connection once, fires timers, calls [`Handler::finish_iteration`] and writes again.
//! The busier the loop, the more frames share a batch and a write; an idle loop adds no delay.

mod connection;
mod connections;
mod delayed_ack;
mod driver;
mod handle;
mod liveness;
mod socket;
mod timer;

use std::time::{Duration, Instant};

pub use connection::MAX_CLIENT_READ_SIZE;
pub use connections::{ConnectionId, Connections};
pub use handle::{LoopAddress, LoopHandle};
pub(crate) use timer::poll_events;

use crate::mailbox::Mailbox;
use crate::{CloseReason, Dialer, Peer, ThreadGuard, TransportError};

/// The application's logic on an event loop's thread. No method may block.
pub trait Handler: Send + 'static {
    /// What other threads send through a [`LoopHandle`].
    type Command: Send + 'static;

    /// Whether commands also wait for [`Self::get_input_interval`], which saves a wake-up for each.
    const DEFERS_COMMANDS: bool = false;

    /// Runs once on the loop's thread, before any other method.
    fn handle_start(&mut self) {}

    /// Handles a command from another thread.
    fn handle_command(&mut self, connections: &mut Connections, command: Self::Command);

    /// Handles a connection that is authenticated and can carry frames, also after a redial.
    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, peer: &Peer);

    /// Handles a read of `byte_count` bytes from the socket, before the frames that they belong to.
    fn handle_read(
        &mut self,
        _connections: &mut Connections,
        _id: ConnectionId,
        _byte_count: usize,
    ) {
    }

    /// Handles a frame, which is never empty.
    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]);

    /// Handles the end of a connection for which `handle_connected` was called.
    fn handle_disconnected(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        reason: &CloseReason,
    );

    /// Handles a failed attempt of a dialled connection. Another attempt follows.
    fn handle_dial_failed(
        &mut self,
        _connections: &mut Connections,
        _id: ConnectionId,
        _reason: &CloseReason,
    ) {
    }

    /// Processes what the other methods batched in this iteration. Returns the time by which it
    /// must be called again; it is called at least every 100 ms in any case.
    fn finish_iteration(&mut self, _connections: &mut Connections) -> Option<Instant> {
        None
    }

    /// Returns the shortest time between two iterations that read input.
    ///
    /// Like a network card's interrupt moderation, it trades up to that much latency under load for
    /// fewer wake-ups and larger batches. Input after a quiet period or beyond the size of one read is
    /// handled at once, and so are commands, unless [`Self::DEFERS_COMMANDS`] is set.
    /// The deadline of `finish_iteration` may be late by the same interval.
    fn get_input_interval(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the earliest time at which to read again, for a handler whose interval has a phase.
    fn get_input_time(&self, last_input_at: Instant) -> Instant {
        last_input_at + self.get_input_interval()
    }

    /// Returns how long the loop polls for work before it sleeps. Other threads take precedence.
    fn get_busy_poll_duration(&self, _now: Instant) -> Duration {
        Duration::ZERO
    }
}

/// An event loop that has not started yet, so that handlers can be given each other's handles.
pub struct EventLoop<C> {
    poll: mio::Poll,
    handle: LoopHandle<C>,
    dialer: Dialer,
}

impl<C: Send + 'static> EventLoop<C> {
    /// Creates a loop whose outbound handshakes run on `dialer`.
    pub fn new(dialer: &Dialer) -> Result<Self, TransportError> {
        let poll = mio::Poll::new()?;
        let handle = LoopHandle(Mailbox::new(&poll)?);
        Ok(Self {
            poll,
            handle,
            dialer: dialer.clone(),
        })
    }

    /// Returns a handle. Commands sent before [`Self::spawn_thread`] are kept.
    pub fn get_handle(&self) -> LoopHandle<C> {
        self.handle.clone()
    }

    /// Runs `handler` on a new thread. When the guard is dropped, the loop handles the commands
    /// already sent, writes what the sockets take without blocking, and closes its connections.
    pub fn spawn_thread(
        self,
        thread_name: &str,
        handler: impl Handler<Command = C>,
    ) -> Result<ThreadGuard, TransportError> {
        let connections = Connections::new(self.dialer, self.handle.get_address());
        let driver = driver::Driver::new(self.poll, self.handle.0.clone(), connections, handler)?;
        Ok(self
            .handle
            .0
            .spawn_receiver(thread_name, || driver.run_loop())?)
    }
}
