//! How many entries a [`PageReader`](super::PageReader) requests per round.
//!
//! Every replica sends every page, on the connections that also carry the replies to payments. So a
//! round must not take much longer than the link's latency.

use std::time::Duration;

use heronfield_protocol::activity::MAX_PAGE_ENTRIES;

use super::INITIAL_RETRY_TIMEOUT;

/// The most pages that are requested or buffered at a time.
pub(super) const MAX_PAGE_COUNT: usize = 8;
/// About 0.7 MB from seven replicas.
const INITIAL_ENTRY_COUNT: u32 = 1000;
const MIN_ENTRY_COUNT: u32 = 250;
/// The window shrinks if a round takes this much longer than the fastest one, and grows below half of it.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(700);

pub(super) struct PageWindow {
    entry_count: u32,
    min_round_duration: Duration,
}

impl PageWindow {
    pub(super) fn new() -> Self {
        Self {
            entry_count: INITIAL_ENTRY_COUNT,
            min_round_duration: Duration::MAX,
        }
    }

    pub(super) fn get_page_count(&self) -> usize {
        self.entry_count.div_ceil(MAX_PAGE_ENTRIES) as usize
    }

    pub(super) fn get_page_entry_count(&self) -> u32 {
        self.entry_count.min(MAX_PAGE_ENTRIES)
    }

    pub(super) fn record_round(&mut self, duration: Duration) {
        self.min_round_duration = self.min_round_duration.min(duration);
        let queue_delay = duration - self.min_round_duration;
        // Smaller pages cost more of the read budget, so they serve only to avoid signing a query again.
        if duration >= INITIAL_RETRY_TIMEOUT
            || queue_delay > MAX_QUEUE_DELAY && self.get_page_count() > 1
        {
            self.entry_count = MIN_ENTRY_COUNT.max(self.entry_count / 2);
        } else if queue_delay < MAX_QUEUE_DELAY / 2 {
            self.entry_count = (2 * self.entry_count).min(MAX_PAGE_COUNT as u32 * MAX_PAGE_ENTRIES);
        }
    }
}
