//! Flow control for the bodies that a leader sends to a joining replica.
//!
//! Such a replica reports no inventory. The connection is FIFO, so the echo of a later heartbeat shows
//! that bodies have arrived.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::DeliveryWindow;
use heronfield_protocol::block::MAX_BLOCK_BYTES;

/// The bodies in flight to one joining replica.
#[derive(Debug, Default)]
pub(crate) struct JoiningWindow {
    window: DeliveryWindow,
    /// The time and the size of each message in flight.
    in_flight: VecDeque<(Duration, usize)>,
}

impl JoiningWindow {
    /// Records a message of `byte_count` bytes if the window for `target_delay` has room, and returns
    /// whether it has.
    pub(crate) fn reserve_bytes(
        &mut self,
        byte_count: usize,
        target_delay: Duration,
        now: Duration,
    ) -> bool {
        let has_capacity = self.window.count_free_bytes(MAX_BLOCK_BYTES, target_delay) > 0;
        if has_capacity && byte_count > 0 {
            self.window.record_send(byte_count);
            self.in_flight.push_back((now, byte_count));
        }
        has_capacity
    }

    /// Releases the messages that precede the heartbeat of `sent_at`.
    pub(crate) fn record_echo(&mut self, sent_at: Duration, now: Duration) {
        while let Some((_, byte_count)) = self.in_flight.pop_front_if(|entry| entry.0 < sent_at) {
            self.window.record_delivery(byte_count, now);
        }
    }
}
