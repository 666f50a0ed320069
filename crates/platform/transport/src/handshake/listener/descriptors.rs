//! Keeps accepted sockets from using up the process's file descriptors.
//!
//! The kernel assigns the lowest free number, and a process may use the numbers below its limit. So
//! if no accepted socket keeps one of the highest numbers, those stay available to everything else.

use std::os::fd::{AsFd, AsRawFd};

use mio::net::TcpStream;

use crate::ConnectionKind;

/// The numbers that only replicas and handshakes may have, and again those that banks may not have.
const HEADROOM: u64 = 32;

/// Returns the limit for an authenticated connection, given that of every accepted socket.
pub(super) fn get_descriptor_limit(kind: ConnectionKind, socket_limit: u64) -> u64 {
    socket_limit.saturating_sub(match kind {
        ConnectionKind::Consensus | ConnectionKind::StateTransfer => 0,
        ConnectionKind::Status | ConnectionKind::Archive => HEADROOM,
        ConnectionKind::Bank { .. } => 2 * HEADROOM,
    })
}

pub(super) fn is_below_limit(stream: &TcpStream, limit: u64) -> bool {
    (stream.as_raw_fd() as u64) < limit
}

/// Returns `stream`, which must not be registered, under a number below `limit`. While there is none,
/// `close_other` closes another socket and returns whether it could.
pub(super) fn move_below_limit(
    stream: TcpStream,
    limit: u64,
    mut close_other: impl FnMut() -> bool,
) -> Option<TcpStream> {
    if is_below_limit(&stream, limit) {
        return Some(stream);
    }
    loop {
        let copy = stream.as_fd().try_clone_to_owned().map(TcpStream::from);
        match copy {
            Ok(copy) if is_below_limit(&copy, limit) => return Some(copy),
            _ if close_other() => {}
            _ => return None,
        }
    }
}
