//! Connections that start a TLS record and never finish it.

use std::collections::VecDeque;
use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;

use super::sender::{Counters, Flood};

/// Beyond this count, the oldest connection is closed.
const MAX_CONNECTION_COUNT: usize = 8000;
const ROUND_INTERVAL: Duration = Duration::from_micros(500);
/// The header of a TLS handshake record of 16,384 bytes.
const RECORD_HEADER: [u8; 5] = [22, 3, 1, 0x40, 0];

/// Keeps opening connections to `addresses`.
pub(super) fn open_connections(addresses: Vec<String>) -> Result<Flood> {
    heronfield_console::system::raise_file_limit(2 * MAX_CONNECTION_COUNT as u64)?;
    let (guard, stop_signal) = mpsc::channel::<()>();
    let counters = Arc::<Counters>::default();
    let flood = Flood {
        writes: Vec::new(),
        counters: counters.clone(),
        _guard: Box::new(guard),
    };
    let partial_record = [&RECORD_HEADER[..], &[0; 16_000]].concat();
    std::thread::spawn(move || {
        let mut streams = VecDeque::new();
        while stop_signal.recv_timeout(ROUND_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
            for mut stream in addresses.iter().flat_map(TcpStream::connect) {
                let byte_count = stream.write(&partial_record).unwrap_or(0);
                counters
                    .sent_bytes
                    .fetch_add(byte_count as u64, Ordering::Relaxed);
                streams.push_front(stream);
            }
            streams.truncate(MAX_CONNECTION_COUNT);
        }
    });
    Ok(flood)
}
