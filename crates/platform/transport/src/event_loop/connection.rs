//! One established connection: its socket, TLS session, send queue and delayed input.

use std::collections::VecDeque;
use std::io::{BufRead, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;

use super::delayed_ack::DelayedAck;
use super::liveness::Liveness;
use super::socket::{
    SocketWriter, count_out_of_order_packets, count_unacknowledged_bytes, measure_queueing_delay,
    read_with_arrival_time, restore_receive_buffer,
};
use crate::frame::{
    FrameDecoder, HEADER_SIZE, RETAINED_CAPACITY, compute_transit_time, encode_delay_report,
    encode_header, encode_timestamp,
};
use crate::handshake::Established;
use crate::link::Link;
use crate::{CloseReason, ConnectionKind, QueueingDelay};

/// The most plaintext that one connection writes per flush, so that bulk data delays no other.
const MAX_FLUSH_SIZE: usize = 512 * 1024;
/// The most bytes that one iteration reads from a client, whose small frames cost far more per byte
/// than a replica's.
pub const MAX_CLIENT_READ_SIZE: usize = 32 * 1024;
/// The first wire version with delay reports.
const MIN_DELAY_REPORT_VERSION: u16 = 5;
/// Reading stops while this much input waits for its injected delay.
const MAX_DELAYED_SIZE: usize = 8 * 1024 * 1024;
/// A bank chooses its own delay and has many connections, so its limit is smaller.
const MAX_CLIENT_DELAYED_SIZE: usize = 2 * 1024 * 1024;

pub(super) struct Connection {
    stream: TcpStream,
    session: rustls::Connection,
    pub link: Link,
    pub liveness: Liveness,
    delayed_ack: DelayedAck,
    /// The zero of this end's timestamps and arrival times.
    origin: Instant,
    /// Whether frames were queued after the last timestamp, on a connection that has timestamps.
    needs_timestamp: bool,
    out_of_order_count: u32,
    queueing_delay: QueueingDelay,
    /// The lowest result of [`Self::take_queueing_delay`] that the remote end has yet to be told.
    unreported_delay: Option<Duration>,
    /// Taken out while its frames are delivered, so that the handler can borrow the connection.
    pub decoder: Option<FrameDecoder>,
    /// Frames that are not encrypted yet.
    send_queue: BytesMut,
    /// TLS records that wait for the injected delay, with the time at which they are due.
    delayed_input: VecDeque<(Instant, Vec<u8>)>,
    delayed_size: usize,
    /// The size of the receive buffer before it was limited.
    unlimited_buffer_size: Option<usize>,
    /// The socket may have input. Readiness is edge-triggered, so this is remembered.
    pub is_readable: bool,
    /// The poller has reported the end of input, so a short read does not drain the socket.
    pub is_hung_up: bool,
    /// The last write would have blocked.
    pub is_write_blocked: bool,
    pub is_paused: bool,
    pub is_read_scheduled: bool,
    pub is_flush_scheduled: bool,
    /// Set once the connection is to be closed; nothing is read or written afterwards.
    pub close_reason: Option<CloseReason>,
}

/// Only consensus connections measure their queueing delay.
pub(super) fn has_timestamps(link: &Link) -> bool {
    link.peer.hello.kind == ConnectionKind::Consensus
}

impl Connection {
    pub fn new(established: Established, liveness: Liveness) -> Self {
        let Established {
            stream,
            session,
            link,
        } = established;
        let mut decoder = FrameDecoder::new(link.limits.max_frame_size);
        decoder.has_timestamps = has_timestamps(&link);
        Self {
            decoder: Some(decoder),
            origin: Instant::now(),
            needs_timestamp: false,
            queueing_delay: QueueingDelay::default(),
            out_of_order_count: 0,
            unreported_delay: None,
            stream,
            session,
            link,
            liveness,
            delayed_ack: DelayedAck::default(),
            send_queue: BytesMut::new(),
            delayed_input: VecDeque::new(),
            delayed_size: 0,
            unlimited_buffer_size: None,
            is_readable: false,
            is_hung_up: false,
            is_write_blocked: false,
            is_paused: false,
            is_read_scheduled: false,
            is_flush_scheduled: false,
            close_reason: None,
        }
    }

    pub fn get_queued_size(&self) -> usize {
        self.send_queue.len()
    }

    pub fn count_undelivered_bytes(&self) -> usize {
        self.send_queue.len() + count_unacknowledged_bytes(&self.stream)
    }

    pub fn get_remote_address(&self) -> Option<std::net::SocketAddr> {
        self.stream.peer_addr().ok()
    }

    pub fn take_input_loss(&mut self) -> bool {
        let count = count_out_of_order_packets(&self.stream);
        std::mem::replace(&mut self.out_of_order_count, count) != count
    }

    pub fn measure_queueing_delay(&self) -> Duration {
        measure_queueing_delay(&self.stream)
    }

    /// If that fails, the buffer keeps its size.
    pub fn limit_receive_buffer(&mut self, max_size: Option<usize>) {
        let socket = socket2::SockRef::from(&self.stream);
        if let Some(max_size) = max_size {
            let size = socket.recv_buffer_size().ok();
            self.unlimited_buffer_size = self.unlimited_buffer_size.or(size);
            let _ = socket.set_recv_buffer_size(max_size);
        } else if let Some(size) = self.unlimited_buffer_size.take() {
            restore_receive_buffer(&self.stream, size);
        }
    }

    /// Makes closing the socket discard its unsent bytes. If that fails, they are sent as usual.
    pub fn disable_linger(&self) {
        let _ = socket2::SockRef::from(&self.stream).set_linger(Some(Duration::ZERO));
    }

    pub fn queue_frame(&mut self, payload: &[u8], now: Instant) -> Result<(), CloseReason> {
        let max_queued_size = self.link.limits.max_queued_size;
        if self.send_queue.len() + HEADER_SIZE + payload.len() > max_queued_size {
            return Err(CloseReason::SendQueueFull { max_queued_size });
        }
        // The other headers are for a delay report and a timestamp.
        self.send_queue.reserve(3 * HEADER_SIZE + payload.len());
        self.send_queue.extend_from_slice(&encode_header(payload));
        self.send_queue.extend_from_slice(payload);
        self.liveness.record_send(now);
        self.needs_timestamp = has_timestamps(&self.link);
        Ok(())
    }

    /// Records that input which ends with `timestamp` has arrived at `arrived_at`.
    pub fn record_timestamp(&mut self, timestamp: u32, arrived_at: Instant) {
        // The first input may precede `origin`.
        if let Some(arrival_time) = arrived_at.checked_duration_since(self.origin) {
            let transit_time = compute_transit_time(timestamp, arrival_time);
            self.queueing_delay
                .record_transit(transit_time, arrival_time);
        }
    }

    pub fn take_queueing_delay(&mut self) -> Option<Duration> {
        let delay = self.queueing_delay.take_lowest()?;
        if self.link.peer.format_version >= MIN_DELAY_REPORT_VERSION {
            self.unreported_delay = Some(self.unreported_delay.unwrap_or(delay).min(delay));
        }
        Some(delay)
    }

    pub fn needs_flush(&self) -> bool {
        let has_output = !self.send_queue.is_empty() || self.session.wants_write();
        has_output && !self.is_write_blocked && self.close_reason.is_none() && self.link.is_open()
    }

    /// Encrypts and writes queued frames, in one system call if they are small.
    pub fn flush_frames(&mut self) -> Result<(), CloseReason> {
        if self.needs_flush() && std::mem::take(&mut self.needs_timestamp) {
            if let Some(delay) = self.unreported_delay.take() {
                self.send_queue
                    .extend_from_slice(&encode_delay_report(delay));
            }
            let timestamp = encode_timestamp(self.origin.elapsed());
            self.send_queue.extend_from_slice(&timestamp);
        }
        let mut flushed_size = 0;
        while flushed_size < MAX_FLUSH_SIZE && self.needs_flush() {
            let size = self.session.writer().write(&self.send_queue)?;
            flushed_size += size;
            if size < self.send_queue.len() {
                self.send_queue.advance(size);
            } else if self.send_queue.try_reclaim(RETAINED_CAPACITY) {
                self.send_queue = BytesMut::new();
            } else {
                self.send_queue.clear();
            }
            match self.session.write_tls(&mut SocketWriter(&self.stream)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_write_blocked = true,
                // The read side reports the close, after the input that precedes it.
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::BrokenPipe | ErrorKind::ConnectionReset
                    ) =>
                {
                    (self.is_write_blocked, self.is_paused) = (true, false);
                }
                result => drop(result?),
            }
        }
        Ok(())
    }

    pub fn needs_read(&self) -> bool {
        let max_delayed_size = match self.link.peer.hello.kind.is_between_replicas() {
            true => MAX_DELAYED_SIZE,
            false => MAX_CLIENT_DELAYED_SIZE,
        };
        let is_stopped = self.is_paused || self.delayed_size >= max_delayed_size;
        self.is_readable && !is_stopped && self.close_reason.is_none() && self.link.is_open()
    }

    /// Reads once. Returns the size read, which is zero at the end of input, and the time at which
    /// that input is due: its arrival plus any injected delay. Without timestamps or a delay there is no time.
    pub fn read_socket(
        &mut self,
        buffer: &mut [u8],
    ) -> Result<Option<(usize, Option<Instant>)>, CloseReason> {
        let hello = &self.link.peer.hello;
        let buffer = match hello.kind.is_between_replicas() {
            true => buffer,
            false => {
                self.delayed_ack
                    .prepare_read(&self.stream, Instant::now())?;
                &mut buffer[..MAX_CLIENT_READ_SIZE]
            }
        };
        let delay = Some(hello.get_injected_delay()).filter(|delay| !delay.is_zero());
        let result = match delay {
            None if !has_timestamps(&self.link) => {
                self.stream.read(buffer).map(|size| (size, None))
            }
            _ => read_with_arrival_time(&self.stream, buffer)
                .map(|(size, arrived_at)| (size, Some(arrived_at + delay.unwrap_or_default()))),
        };
        let input = match result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => None,
            Err(error) if error.kind() == ErrorKind::ConnectionReset => {
                Some((0, delay.map(|delay| Instant::now() + delay)))
            }
            result => Some(result?),
        };
        // A short read has drained a stream socket (see epoll(7)), which saves a second call.
        self.is_readable =
            input.is_some_and(|(size, _)| size == buffer.len() || (size > 0 && self.is_hung_up));
        Ok(input)
    }

    /// Stores `records` until `due_at`, or until earlier input is due if that is later, and returns
    /// that time. Empty `records` stand for the end of input.
    pub fn delay_input(&mut self, records: &[u8], due_at: Instant) -> Instant {
        let due_at = self
            .delayed_input
            .back()
            .map_or(due_at, |(previous, _)| due_at.max(*previous));
        self.delayed_size += records.len();
        self.delayed_input.push_back((due_at, records.to_vec()));
        due_at
    }

    pub fn take_due_input(&mut self, now: Instant) -> Option<(Instant, Vec<u8>)> {
        let (due_at, records) = self
            .delayed_input
            .pop_front_if(|(due_at, _)| *due_at <= now)?;
        self.delayed_size -= records.len();
        Some((due_at, records))
    }

    /// Decrypts `records` and appends all available plaintext to `plaintext`.
    pub fn decrypt_records(
        &mut self,
        mut records: &[u8],
        plaintext: &mut Vec<u8>,
    ) -> Result<(), CloseReason> {
        loop {
            let mut reader = self.session.reader();
            loop {
                let size = match reader.fill_buf() {
                    Ok([]) => return Err(CloseReason::ClosedByRemote),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    result => plaintext.write(result?)?,
                };
                reader.consume(size);
            }
            if records.is_empty() {
                return Ok(());
            }
            self.session.read_tls(&mut records)?;
            self.session.process_new_packets()?;
        }
    }
}

#[cfg(test)]
mod tests;
