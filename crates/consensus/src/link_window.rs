//! Bounds the bytes that a leader has queued for one follower.
//!
//! Bodies share the connection with proposals, so a queue of them would make an honest leader look
//! slow. The echo of a heartbeat acknowledges everything sent before it and waits for no sync, so its
//! delay is that of the queue. The window shrinks above [`MAX_QUEUEING_DELAY`] and grows below it.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::Digest;
use heronfield_protocol::time::convert_to_microseconds;

/// The sum of all followers' smallest windows: 25 ms of a 1 Gbit/s uplink. Busy processors delay
/// echoes too, and a smaller window would then leave the uplink idle.
const MIN_UPLINK_WINDOW_BYTES: usize = 3 << 20;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(60);
/// A window holds this many probes, and at least this many blocks.
const WINDOW_PART_COUNT: usize = 4;
/// Older sends are merged, which bounds the memory for a peer that sends no echo.
const MAX_SEND_COUNT: usize = 1024;

/// What occupies a part of the window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SendKind {
    /// A header and its inline bodies.
    Proposal,
    /// Bodies that the follower is expected to fetch. They were not sent, so they prove no capacity.
    Reservation,
    /// The answer to a fetch of this block's bodies.
    FetchedBodies(Digest),
}

#[derive(Debug)]
struct UnacknowledgedSend {
    sent_at_us: u64,
    byte_count: usize,
    kind: SendKind,
}

/// The state of one connection.
#[derive(Debug)]
pub(crate) struct LinkWindow {
    sends: VecDeque<UnacknowledgedSend>,
    in_flight_bytes: usize,
    bytes_since_probe: usize,
    size_bytes: usize,
    min_size_bytes: usize,
    /// The lowest sample. A smoothed one includes the queue, and would let the window grow with it.
    min_round_trip: Duration,
}

impl LinkWindow {
    pub(crate) fn new(follower_count: usize) -> Self {
        Self::with_min_size(MIN_UPLINK_WINDOW_BYTES / follower_count.max(1))
    }

    fn with_min_size(min_size_bytes: usize) -> Self {
        Self {
            sends: VecDeque::new(),
            in_flight_bytes: 0,
            bytes_since_probe: 0,
            size_bytes: min_size_bytes,
            min_size_bytes,
            min_round_trip: Duration::MAX,
        }
    }

    pub(crate) fn reset_connection(&mut self) {
        *self = Self::with_min_size(self.min_size_bytes);
    }

    /// Returns whether an answer to a fetch of the block is unacknowledged.
    pub(crate) fn has_fetched_block(&self, digest: Digest) -> bool {
        self.sends
            .iter()
            .any(|send| send.kind == SendKind::FetchedBodies(digest))
    }

    pub(crate) fn record_send(&mut self, byte_count: usize, kind: SendKind, now: Duration) {
        self.sends.push_back(UnacknowledgedSend {
            sent_at_us: convert_to_microseconds(now),
            byte_count,
            kind,
        });
        if self.sends.len() > MAX_SEND_COUNT
            && let Some(oldest) = self.sends.pop_front()
        {
            self.sends[0].byte_count += oldest.byte_count;
        }
        self.in_flight_bytes += byte_count;
        self.bytes_since_probe += byte_count;
    }

    /// Returns whether the caller must send an extra heartbeat now.
    pub(crate) fn take_due_probe(&mut self) -> bool {
        let is_due = self.bytes_since_probe >= self.size_bytes / WINDOW_PART_COUNT;
        if is_due {
            self.bytes_since_probe = 0;
        }
        is_due
    }

    /// Releases the sends up to `sent_at_us`. A full window of them changes the size by up to half.
    pub(crate) fn record_echo(&mut self, sent_at_us: u64, round_trip: Duration) {
        self.min_round_trip = self.min_round_trip.min(round_trip);
        let target_round_trip = self.min_round_trip.saturating_add(MAX_QUEUEING_DELAY);
        let is_in_use = 2 * self.in_flight_bytes >= self.size_bytes;
        let mut byte_count = 0;
        while let Some(send) = self
            .sends
            .pop_front_if(|send| send.sent_at_us <= sent_at_us)
        {
            self.in_flight_bytes -= send.byte_count;
            if send.kind != SendKind::Reservation {
                byte_count += send.byte_count;
            }
        }
        if round_trip > target_round_trip {
            let excess_fraction = 1.0 - target_round_trip.div_duration_f64(round_trip);
            let excess_bytes = (byte_count as f64 * excess_fraction.min(0.5)) as usize;
            self.size_bytes = self
                .size_bytes
                .saturating_sub(excess_bytes)
                .max(self.min_size_bytes);
        } else if is_in_use {
            self.size_bytes += byte_count / 2;
        }
    }

    /// Returns the bytes of bodies that the next block may add, which is 0 if the window is full.
    pub(crate) fn get_available_bytes(&self) -> usize {
        match self.in_flight_bytes < self.size_bytes {
            true => self.size_bytes / WINDOW_PART_COUNT,
            false => 0,
        }
    }
}
