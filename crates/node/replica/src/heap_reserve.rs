//! Keeps page faults off the threads that requests pass through.
//!
//! In a virtual machine the first touch of a huge page can take 4 ms, and the heap grows for the
//! first minute under load. See `journal/decisions/latency.md`.

use std::io;
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender};

/// One size for each kind of the allocator's pages, which it keeps in separate regions.
const BLOCK_SIZES: [usize; 3] = [8 << 10, 64 << 10, 1 << 20];
/// The free memory that stays resident for each of [`BLOCK_SIZES`].
const RESERVE_SIZE: usize = 8 << 20;
const PAGE_SIZE: usize = 4096;
const REFILL_INTERVAL: Duration = Duration::from_millis(200);

/// A thread that touches free heap memory before it is needed. Dropping the value ends the thread.
pub struct HeapReserve {
    _stop_sender: Sender<()>,
}

impl HeapReserve {
    /// Starts the thread.
    pub fn start_thread() -> io::Result<Self> {
        let (stop_sender, stop_receiver) = crossbeam_channel::bounded(0);
        std::thread::Builder::new()
            .name("heap-reserve".into())
            .spawn(move || {
                while stop_receiver.recv_timeout(REFILL_INTERVAL) == Err(RecvTimeoutError::Timeout)
                {
                    BLOCK_SIZES.into_iter().for_each(touch_free_blocks);
                }
            })?;
        Ok(Self {
            _stop_sender: stop_sender,
        })
    }
}

fn touch_free_blocks(block_size: usize) {
    let allocate_block = |_| {
        let mut block = Box::<[u8]>::new_uninit_slice(block_size);
        for page in block.chunks_mut(PAGE_SIZE) {
            page[0].write(0);
        }
        block
    };
    std::hint::black_box(Vec::from_iter(
        (0..RESERVE_SIZE / block_size).map(allocate_block),
    ));
}
