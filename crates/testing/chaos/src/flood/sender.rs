//! The thread that keeps the send queues of a flood full.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use heronfield_protocol::{AccountId, BankId, Genesis, OperationId, SigningKey};
use heronfield_replica::list_dial_options;
use heronfield_transport::{
    CloseReason, ConnectionId, ConnectionLimits, Connections, DialOptions, Dialer, EventLoop,
    Handler, Hello, Peer,
};

const LIMITS: ConnectionLimits = ConnectionLimits {
    max_frame_size: 8 << 20,
    max_queued_size: 64 << 20,
};
/// A stream waits while one of its connections has this much queued.
const MAX_QUEUED_SIZE: usize = 256 << 10;
const REFILL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Counters {
    pub sent_bytes: AtomicU64,
    pub close_count: AtomicU64,
}

/// A transfer from an account to itself, which the ledger rejects and records.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FloodWrite {
    pub bank_id: BankId,
    pub id: OperationId,
    pub account_id: AccountId,
}

/// A running flood. Dropping it closes its connections.
pub struct Flood {
    pub(super) counters: Arc<Counters>,
    pub(crate) writes: Vec<FloodWrite>,
    pub(super) _guard: Box<dyn Any>,
}

impl Flood {
    /// Returns the bytes queued so far, over all connections.
    pub fn get_sent_bytes(&self) -> u64 {
        self.counters.sent_bytes.load(Ordering::Relaxed)
    }

    /// Returns how many authenticated connections have closed.
    pub fn get_close_count(&self) -> u64 {
        self.counters.close_count.load(Ordering::Relaxed)
    }
}

/// Connections that all get the same frames.
pub(super) type Stream = Vec<DialOptions>;

/// Returns one connection with `hello` to each of `addresses`, which are in index order.
pub(super) fn build_stream(
    genesis: &Genesis,
    addresses: Vec<String>,
    key: &SigningKey,
    hello: Hello,
) -> Result<Stream> {
    Ok(list_dial_options(
        &genesis.build_committee(),
        addresses,
        key,
        hello,
        LIMITS,
    )?)
}

/// Sends each of `streams` the frames that `build_frame` returns for its index.
pub(super) fn send_frames(
    streams: Vec<Stream>,
    is_reading: bool,
    build_frame: impl FnMut(usize) -> Vec<u8> + Send + 'static,
) -> Result<Flood> {
    let counters = Arc::<Counters>::default();
    let sender = Sender {
        undialled_streams: streams,
        streams: Vec::new(),
        is_reading,
        build_frame,
        counters: counters.clone(),
    };
    let thread = EventLoop::new(&Dialer::start_threads(1)?)?.spawn_thread("flood", sender)?;
    Ok(Flood {
        counters,
        writes: Vec::new(),
        _guard: Box::new(thread),
    })
}

struct Sender<F> {
    undialled_streams: Vec<Stream>,
    streams: Vec<Vec<ConnectionId>>,
    is_reading: bool,
    build_frame: F,
    counters: Arc<Counters>,
}

impl<F: FnMut(usize) -> Vec<u8> + Send + 'static> Handler for Sender<F> {
    type Command = ();

    fn handle_command(&mut self, _: &mut Connections, (): ()) {}

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, _: &Peer) {
        connections.set_paused(id, !self.is_reading);
    }

    fn handle_frame(&mut self, _: &mut Connections, _: ConnectionId, _: &[u8]) {}

    fn handle_disconnected(&mut self, _: &mut Connections, _: ConnectionId, _: &CloseReason) {
        self.counters.close_count.fetch_add(1, Ordering::Relaxed);
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        for stream in self.undialled_streams.drain(..) {
            let ids = stream
                .into_iter()
                .map(|options| connections.dial_destination(options));
            self.streams.push(ids.collect());
        }
        for (index, ids) in self.streams.iter().enumerate() {
            let deadline = Instant::now() + REFILL_INTERVAL;
            while let Some(queued_size) = ids
                .iter()
                .filter_map(|&id| connections.get_queued_size(id))
                .max()
                && queued_size < MAX_QUEUED_SIZE
                && Instant::now() < deadline
            {
                let frame = (self.build_frame)(index);
                let sent_count = ids
                    .iter()
                    .filter(|&&id| connections.send_frame(id, &frame))
                    .count();
                self.counters
                    .sent_bytes
                    .fetch_add((sent_count * frame.len()) as u64, Ordering::Relaxed);
            }
        }
        Some(Instant::now() + REFILL_INTERVAL)
    }
}
