//! Limits on bulk reads and writes. A WAL sync on the same disk waits for all that are in flight.

use parking_lot::{Condvar, FairMutex, Mutex};

/// This much keeps a disk nearly busy.
const MAX_IN_FLIGHT_BYTES: usize = IoSize::Large as usize;

static IN_FLIGHT_BYTES: Mutex<usize> = Mutex::new(0);
/// Admits waiters in order, so that neither size starves the other.
static WAITER_QUEUE: FairMutex<()> = FairMutex::new(());
static PERMIT_RELEASED: Condvar = Condvar::new();

/// The most bytes in one read or write call.
#[derive(Clone, Copy, Debug)]
pub enum IoSize {
    /// On one thread it delays a sync a third as long as [`Self::Large`], at 55 to 75% of its throughput.
    Small = 256 << 10,
    /// For a refill. With two in flight, the disk does not wait for a thread to wake up.
    Medium = 512 << 10,
    /// For offline work, and for loading a large state.
    Large = 1 << 20,
}

/// A share of the `MAX_IN_FLIGHT_BYTES` of this process, until it is dropped.
pub struct IoPermit {
    byte_count: usize,
}

impl IoPermit {
    /// Waits until `byte_count` more bytes may be in flight. Less than [`IoSize::Small`] needs no permit.
    pub fn acquire_bytes(byte_count: usize) -> Option<Self> {
        assert!(
            byte_count <= MAX_IN_FLIGHT_BYTES,
            "byte_count={byte_count} exceeds the limit"
        );
        if byte_count < IoSize::Small as usize {
            return None;
        }
        let _queue_guard = WAITER_QUEUE.lock();
        let mut in_flight_bytes = IN_FLIGHT_BYTES.lock();
        PERMIT_RELEASED.wait_while(&mut in_flight_bytes, |bytes| {
            *bytes + byte_count > MAX_IN_FLIGHT_BYTES
        });
        *in_flight_bytes += byte_count;
        Some(Self { byte_count })
    }
}

impl Drop for IoPermit {
    fn drop(&mut self) {
        *IN_FLIGHT_BYTES.lock() -= self.byte_count;
        PERMIT_RELEASED.notify_all();
    }
}
