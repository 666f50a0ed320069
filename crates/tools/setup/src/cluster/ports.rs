//! Reservation of consecutive loopback ports that stay free while a replica restarts.
//!
//! Binding port 0 and closing the socket is not safe: the kernel reuses that port for an outgoing
//! connection or for another test. Instead, the ports below the ephemeral range are divided into
//! blocks, and a process owns a block while it listens on the block's last port. The kernel
//! releases that lock when the process exits, however it exits.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};

/// The blocks end below 32768, where the default ephemeral range of Linux begins.
const FIRST_PORT: u16 = 12_032;
const BLOCK_COUNT: u16 = 80;
const BLOCK_SIZE: u16 = 256;

/// Exclusive use of [`Self::PORT_COUNT`] consecutive loopback ports, until dropped.
#[derive(Debug)]
pub struct PortReservation {
    base_port: u16,
    _lock: TcpListener,
}

impl PortReservation {
    /// The number of usable ports from [`Self::get_base_port`].
    pub const PORT_COUNT: u16 = BLOCK_SIZE - 1;

    /// Reserves a block in which no port is in use.
    pub fn reserve_ports() -> Result<Self> {
        // Concurrent processes start at different blocks.
        let first_block = (std::process::id() % u32::from(BLOCK_COUNT)) as u16;
        (0..BLOCK_COUNT)
            .map(|offset| FIRST_PORT + (first_block + offset) % BLOCK_COUNT * BLOCK_SIZE)
            .find_map(Self::try_reserve_block)
            .with_context(|| {
                format!("all {BLOCK_COUNT} blocks of loopback ports from {FIRST_PORT} are in use")
            })
    }

    /// Returns the first usable port.
    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }

    fn try_reserve_block(base_port: u16) -> Option<Self> {
        let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let lock_port = base_port + Self::PORT_COUNT;
        let lock = bind_port(lock_port)?;
        let is_free = (base_port..lock_port).all(|port| bind_port(port).is_some());
        is_free.then_some(Self {
            base_port,
            _lock: lock,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_disjoint_blocks() {
        let first = PortReservation::reserve_ports().unwrap();
        let second = PortReservation::reserve_ports().unwrap();
        assert!(
            first.get_base_port().abs_diff(second.get_base_port()) > PortReservation::PORT_COUNT
        );
    }
}
