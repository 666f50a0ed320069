//! Halves the TCP acknowledgements of a busy bank connection.
//!
//! Linux delays an acknowledgement only on a connection that has recently answered its input. Requests
//! and replies mostly travel on different connections, so each costs a second packet. Clearing
//! `TCP_QUICKACK` makes two of them share one. See `journal/decisions/steady-state-cost.md`.

use std::io;
use std::time::{Duration, Instant};

use mio::net::TcpStream;

/// Linux's shortest timeout of a delayed acknowledgement. Its expiry sets `TCP_QUICKACK` again.
const ACK_TIMEOUT: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct DelayedAck {
    last_read_at: Option<Instant>,
    is_enabled: bool,
}

impl DelayedAck {
    /// Must precede each read of `stream`, which would otherwise send the acknowledgement. A quiet
    /// connection is left alone: a delay would save no packet and only inflate its round-trip estimate.
    pub fn prepare_read(&mut self, stream: &TcpStream, now: Instant) -> io::Result<()> {
        let is_busy = self
            .last_read_at
            .replace(now)
            .is_some_and(|time| now < time + ACK_TIMEOUT);
        match std::mem::replace(&mut self.is_enabled, is_busy) {
            false if is_busy => clear_quick_ack(stream),
            _ => Ok(()),
        }
    }
}

#[cfg(target_os = "linux")]
fn clear_quick_ack(stream: &TcpStream) -> io::Result<()> {
    socket2::SockRef::from(stream).set_tcp_quickack(false)
}

#[cfg(not(target_os = "linux"))]
fn clear_quick_ack(_: &TcpStream) -> io::Result<()> {
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn delay_acknowledgements_from_second_read_of_each_burst() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stream = TcpStream::from_std(stream);
        let socket = socket2::SockRef::from(&stream);
        let (mut delayed_ack, start) = (DelayedAck::default(), Instant::now());
        let is_cleared = [0, 100, 110, 120, 200, 210].map(|offset_ms| {
            socket.set_tcp_quickack(true).unwrap();
            let now = start + Duration::from_millis(offset_ms);
            delayed_ack.prepare_read(&stream, now).unwrap();
            !socket.tcp_quickack().unwrap()
        });
        assert_eq!(is_cleared, [false, false, true, false, false, true]);
    }
}
