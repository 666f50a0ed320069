//! The body of an event loop's thread: moves bytes between sockets and the handler.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token};

use super::connection::{Connection, has_timestamps};
use super::connections::TimerKind;
use super::handle::{Arrival, Message};
use super::liveness::{CHECK_INTERVAL, Liveness, Role, Verdict};
use super::socket::{
    enable_arrival_times, move_to_high_descriptor, shorten_retransmission_timeouts,
};
use super::timer::{Timer, poll_events};
use super::{ConnectionId, Connections, Handler};
use crate::handshake::Established;
use crate::mailbox::Mailbox;
use crate::{CloseReason, ConnectionKind};

/// The most bytes read from one replica per iteration.
const READ_BUFFER_SIZE: usize = 128 * 1024;
/// The most bytes read per iteration. The remaining connections are first in the next one.
const MAX_ITERATION_INPUT_SIZE: usize = 512 * 1024;
/// Delayed input that is due within this time is delivered now, which saves a wake-up.
const DELAY_TOLERANCE: Duration = Duration::from_micros(50);

pub(super) struct Driver<H: Handler> {
    poll: Poll,
    timer: Timer,
    mailbox: Arc<Mailbox<Message<H::Command>>>,
    connections: Connections,
    handler: H,
    read_buffer: Vec<u8>,
    plaintext: Vec<u8>,
    /// An empty vector that is swapped with the queue being processed, to keep both allocations.
    spare_ids: Vec<ConnectionId>,
    next_check_at: Instant,
    /// The start of the last iteration that read or delivered input.
    last_input_at: Instant,
}

impl<H: Handler> Driver<H> {
    pub fn new(
        poll: Poll,
        mailbox: Arc<Mailbox<Message<H::Command>>>,
        connections: Connections,
        handler: H,
    ) -> io::Result<Self> {
        Ok(Self {
            timer: Timer::new(&poll)?,
            poll,
            mailbox,
            connections,
            handler,
            read_buffer: vec![0; READ_BUFFER_SIZE],
            plaintext: Vec::new(),
            spare_ids: Vec::new(),
            next_check_at: Instant::now(),
            last_input_at: Instant::now(),
        })
    }

    pub fn run_loop(mut self) -> io::Result<()> {
        let (mut events, mut messages) = (Events::with_capacity(1024), Vec::new());
        let (mut handler_deadline, mut is_running) = (None, true);
        self.handler.handle_start();
        while is_running {
            let is_input_due = self.wait_for_input_interval();
            if is_input_due {
                self.wait_for_events(&mut events, handler_deadline)?;
                self.record_events(&events);
            }
            is_running = self.mailbox.receive_messages(&mut messages);
            for message in messages.drain(..) {
                match message {
                    Message::Command(command) => {
                        self.handler.handle_command(&mut self.connections, command)
                    }
                    Message::Arrival(arrival) => self.handle_arrival(arrival),
                }
            }
            self.flush_connections();
            if is_input_due {
                self.read_connections();
                self.fire_timers();
                self.check_liveness();
            }
            self.close_connections();
            handler_deadline = self.handler.finish_iteration(&mut self.connections);
            self.flush_connections();
        }
        Ok(())
    }

    /// Returns `true` once input may be read, or `false` earlier if there is other work.
    fn wait_for_input_interval(&mut self) -> bool {
        let input_due_at = self.handler.get_input_time(self.last_input_at);
        let has_unread_input = !self.connections.read_queue.is_empty();
        if input_due_at <= self.last_input_at || has_unread_input || Instant::now() >= input_due_at
        {
            return true;
        }
        if H::DEFERS_COMMANDS && self.connections.flush_queue.is_empty() {
            std::thread::sleep(input_due_at.saturating_duration_since(Instant::now()));
            return true;
        }
        let has_work =
            !self.connections.flush_queue.is_empty() || self.mailbox.wait_for_message(input_due_at);
        self.connections.now = Instant::now();
        !has_work
    }

    fn wait_for_events(
        &mut self,
        events: &mut Events,
        handler_deadline: Option<Instant>,
    ) -> io::Result<()> {
        let connections = &self.connections;
        let queues = [
            &connections.read_queue,
            &connections.flush_queue,
            &connections.close_queue,
        ];
        let mut timeout = Some(Duration::ZERO);
        if queues.iter().all(|queue| queue.is_empty()) {
            let timer_deadline = connections
                .timers
                .peek()
                .map(|Reverse((deadline, ..))| *deadline);
            let deadline = timer_deadline
                .into_iter()
                .chain(handler_deadline)
                .fold(self.next_check_at, Instant::min);
            let mut now = Instant::now();
            let busy_poll_end = deadline.min(now + self.handler.get_busy_poll_duration(now));
            while now < busy_poll_end {
                poll_events(&mut self.poll, events, timeout)?;
                if !events.is_empty() || self.mailbox.has_messages() {
                    return Ok(());
                }
                std::thread::yield_now();
                now = Instant::now();
            }
            if self.mailbox.prepare_sleep() {
                timeout = self.timer.set_deadline(deadline, now)?;
            }
        }
        poll_events(&mut self.poll, events, timeout)
    }

    fn record_events(&mut self, events: &Events) {
        let connections = &mut self.connections;
        connections.now = Instant::now();
        for event in events {
            if let Some(entry) = connections.entries.get_mut(event.token().0)
                && let Some(connection) = &mut entry.connection
            {
                connection.is_hung_up |= event.is_read_closed() || event.is_error();
                connection.is_readable |= event.is_readable() || connection.is_hung_up;
                connection.is_write_blocked &= !event.is_writable();
                let id = entry.id;
                connections.schedule_io(id);
            }
        }
    }

    fn handle_arrival(&mut self, arrival: Arrival) {
        let (id, result, is_dialled) = match arrival {
            Arrival::Accepted { tag, established } => (
                self.connections.insert_entry(tag, None),
                Ok(established),
                false,
            ),
            Arrival::Dialled { id, result } => (id, result, true),
        };
        if self.connections.get_entry(id).is_none() {
            return;
        }
        if let Err(reason) =
            result.and_then(|established| self.add_connection(id, *established, is_dialled))
        {
            self.connections.schedule_redial(id, &reason);
            if is_dialled {
                self.handler
                    .handle_dial_failed(&mut self.connections, id, &reason);
            }
        }
    }

    fn add_connection(
        &mut self,
        id: ConnectionId,
        mut established: Established,
        is_dialled: bool,
    ) -> Result<(), CloseReason> {
        if established.link.peer.hello.kind == ConnectionKind::Consensus {
            move_to_high_descriptor(&mut established.stream);
            shorten_retransmission_timeouts(&established.stream);
        }
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll
            .registry()
            .register(&mut established.stream, Token(id.index), interest)?;
        let (peer, now) = (established.link.peer, self.connections.now);
        if has_timestamps(&established.link) || !peer.hello.get_injected_delay().is_zero() {
            enable_arrival_times(&established.stream)?;
        }
        let role = match (peer.hello.kind.is_between_replicas(), is_dialled) {
            (true, _) => Role::Replica,
            (false, true) => Role::Client,
            (false, false) => Role::Server,
        };
        let jitter = self.connections.compute_jitter(id);
        let liveness = Liveness::new(role, peer.hello.get_injected_delay(), jitter, now);
        let entry = &mut self.connections.entries[id.index];
        entry.connection = Some(Box::new(Connection::new(established, liveness)));
        entry.connected_at = Some(now);
        self.handler
            .handle_connected(&mut self.connections, id, &peer);
        // The handshake may have decrypted frames that followed the answer to the hello.
        let result = self.deliver_records(id, &[], None);
        self.connections.finish_operation(id, result);
        Ok(())
    }

    fn flush_connections(&mut self) {
        let mut ids = std::mem::replace(
            &mut self.connections.flush_queue,
            std::mem::take(&mut self.spare_ids),
        );
        for id in ids.drain(..) {
            if let Some(connection) = self.connections.get_open_connection(id) {
                connection.is_flush_scheduled = false;
                let result = connection.flush_frames();
                self.connections.finish_operation(id, result);
            }
        }
        self.spare_ids = ids;
    }

    fn read_connections(&mut self) {
        let mut buffer = std::mem::take(&mut self.read_buffer);
        let (scheduled_count, mut read_count, mut input_size) =
            (self.connections.read_queue.len(), 0, 0);
        while read_count < scheduled_count && input_size < MAX_ITERATION_INPUT_SIZE {
            let id = self.connections.read_queue[read_count];
            read_count += 1;
            let result = self
                .read_connection(id, &mut buffer)
                .map(|size| input_size += size);
            self.connections.finish_operation(id, result);
        }
        self.connections.read_queue.drain(..read_count);
        self.read_buffer = buffer;
    }

    /// Reads once, and delivers or delays the input. Returns its size.
    fn read_connection(
        &mut self,
        id: ConnectionId,
        buffer: &mut [u8],
    ) -> Result<usize, CloseReason> {
        let now = self.connections.now;
        let Some(connection) = self.connections.get_open_connection(id) else {
            return Ok(0);
        };
        connection.is_read_scheduled = false;
        if !connection.needs_read() {
            return Ok(0);
        }
        let Some((size, due_at)) = connection.read_socket(buffer)? else {
            return Ok(0);
        };
        connection.liveness.record_input(now);
        self.last_input_at = now;
        let has_delay = !connection.link.peer.hello.get_injected_delay().is_zero();
        let delayed_until = due_at
            .filter(|_| has_delay)
            .map(|due_at| connection.delay_input(&buffer[..size], due_at));
        self.handler.handle_read(&mut self.connections, id, size);
        match delayed_until {
            None => self.deliver_input(id, &buffer[..size], due_at)?,
            Some(due_at) => {
                self.connections
                    .timers
                    .push(Reverse((due_at, TimerKind::DelayedInput, id)));
            }
        }
        Ok(size)
    }

    /// Delivers the result of one read, which is empty at the end of input.
    fn deliver_input(
        &mut self,
        id: ConnectionId,
        records: &[u8],
        due_at: Option<Instant>,
    ) -> Result<(), CloseReason> {
        if records.is_empty() {
            return Err(CloseReason::ClosedByRemote);
        }
        self.deliver_records(id, records, due_at)
    }

    fn deliver_records(
        &mut self,
        id: ConnectionId,
        records: &[u8],
        due_at: Option<Instant>,
    ) -> Result<(), CloseReason> {
        let Some(connection) = self.connections.get_open_connection(id) else {
            return Ok(());
        };
        self.plaintext.clear();
        let decrypt_result = connection.decrypt_records(records, &mut self.plaintext);
        let mut decoder = connection.decoder.take().expect("deliveries do not nest");
        let decode_result = decoder.decode_frames(&self.plaintext, |frame| {
            if self.connections.get_open_connection(id).is_some() {
                self.handler.handle_frame(&mut self.connections, id, frame);
            }
        });
        if let Some(connection) = self.connections.get_open_connection(id) {
            if let Some((timestamp, due_at)) = decoder.timestamp.zip(due_at) {
                connection.record_timestamp(timestamp, due_at);
            }
            connection.decoder = Some(decoder);
        }
        decode_result.and(decrypt_result)
    }

    fn fire_timers(&mut self) {
        if self.connections.timers.is_empty() {
            return;
        }
        let horizon = Instant::now() + DELAY_TOLERANCE;
        while let Some(&Reverse((deadline, kind, id))) = self.connections.timers.peek()
            && deadline <= horizon
        {
            self.connections.timers.pop();
            if kind == TimerKind::Redial {
                self.connections.submit_dial(id);
            } else if let Some(connection) = self.connections.get_open_connection(id)
                && let Some((due_at, records)) = connection.take_due_input(horizon)
            {
                self.last_input_at = self.connections.now;
                let result = self.deliver_input(id, &records, Some(due_at));
                self.connections.finish_operation(id, result);
            }
        }
    }

    fn check_liveness(&mut self) {
        let now = self.connections.now;
        if now < self.next_check_at {
            return;
        }
        // After a stall of this thread, input may be waiting that the poller has yet to report.
        let was_stalled = now > self.next_check_at + CHECK_INTERVAL;
        self.next_check_at = now + CHECK_INTERVAL;
        let mut pending_verdicts = Vec::new();
        for (_, entry) in &mut self.connections.entries {
            let Some(connection) = &mut entry.connection else {
                continue;
            };
            if connection.is_readable && connection.link.is_open() {
                // Input that the local end has not read yet is not silence.
                connection.liveness.record_input(now);
            }
            let verdict = connection
                .liveness
                .check_timeouts(now, || connection.measure_queueing_delay());
            if verdict != Verdict::Healthy || connection.link.gate.is_some() {
                pending_verdicts.push((entry.id, verdict));
            }
        }
        for (id, verdict) in pending_verdicts {
            match verdict {
                Verdict::Silent(timeout) if !was_stalled => {
                    self.connections
                        .finish_operation(id, Err(CloseReason::Silent(timeout)));
                }
                Verdict::HeartbeatDue => drop(self.connections.send_frame(id, &[])),
                // Resumes the traffic of a gate that has opened.
                _ => self.connections.schedule_io(id),
            }
        }
    }

    fn close_connections(&mut self) {
        while let Some(id) = self.connections.close_queue.pop() {
            let connection = self
                .connections
                .get_entry(id)
                .and_then(|entry| entry.connection.take());
            if let Some(reason) = connection.and_then(|connection| connection.close_reason) {
                self.connections.schedule_redial(id, &reason);
                self.handler
                    .handle_disconnected(&mut self.connections, id, &reason);
            }
        }
    }
}
