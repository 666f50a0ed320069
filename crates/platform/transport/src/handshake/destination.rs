//! The dial queue and the resolved socket addresses of one `host:port`.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::DialRequest;

/// The most concurrent handshakes from one dial thread to one destination. It paces a process
/// with many banks, and keeps an unresponsive destination from delaying the others.
const MAX_HANDSHAKE_COUNT: usize = 32;

/// The age at which a host name is resolved again. The old addresses stay in use meanwhile.
const RESOLUTION_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Destination {
    pub waiting_requests: VecDeque<DialRequest>,
    /// The address that last worked comes first.
    socket_addresses: VecDeque<SocketAddr>,
    resolved_at: Option<Instant>,
    is_resolving: bool,
    handshake_count: usize,
}

impl Destination {
    /// Queues `request` behind those of its own rank or a lower one.
    pub fn queue_request(&mut self, request: DialRequest) {
        let requests = &mut self.waiting_requests;
        let index = requests.partition_point(|other| other.options.rank <= request.options.rank);
        requests.insert(index, request);
    }

    /// Returns whether the caller must resolve the host name and call `finish_resolution`.
    pub fn start_resolution(&mut self, now: Instant) -> bool {
        let is_stale = self.socket_addresses.is_empty()
            || self
                .resolved_at
                .is_none_or(|resolved_at| now >= resolved_at + RESOLUTION_LIFETIME);
        is_stale && !std::mem::replace(&mut self.is_resolving, true)
    }

    /// Stores the result of a resolution. An empty result keeps the previous addresses.
    /// Returns whether any address is known.
    pub fn finish_resolution(&mut self, socket_addresses: Vec<SocketAddr>, now: Instant) -> bool {
        (self.is_resolving, self.resolved_at) = (false, Some(now));
        if !socket_addresses.is_empty() {
            let preferred_address = self.socket_addresses.front().copied();
            self.socket_addresses = socket_addresses.into();
            self.prefer_address(preferred_address);
        }
        !self.socket_addresses.is_empty()
    }

    /// Returns the next request that may start its handshake, and the addresses to try.
    pub fn start_handshake(&mut self) -> Option<(DialRequest, VecDeque<SocketAddr>)> {
        if self.socket_addresses.is_empty() || self.handshake_count >= MAX_HANDSHAKE_COUNT {
            return None;
        }
        let request = self.waiting_requests.pop_front()?;
        self.handshake_count += 1;
        Some((request, self.socket_addresses.clone()))
    }

    /// Records the end of a handshake, and the address at which it succeeded.
    pub fn finish_handshake(&mut self, working_address: Option<SocketAddr>) {
        self.handshake_count -= 1;
        self.prefer_address(working_address);
    }

    fn prefer_address(&mut self, preferred_address: Option<SocketAddr>) {
        let index = self
            .socket_addresses
            .iter()
            .position(|&address| Some(address) == preferred_address);
        self.socket_addresses.rotate_left(index.unwrap_or(0));
    }
}
