//! How many entries a [`PageReader`](super::PageReader) requests per round.
//!
//! Every replica sends every page, on the connections that also carry the replies to payments. So a
//! round must not add much to the link's latency.
//!
//! A round also waits for the ledger, for seconds while that drains the backlog of an outage, and
//! smaller rounds would only make the reader fall behind. After a slow round a probe, which is a
//! query with an empty page, therefore measures that wait.

use std::time::Duration;

use heronfield_protocol::activity::MAX_PAGE_ENTRIES;

use super::INITIAL_RETRY_TIMEOUT;

/// The most pages that are requested or buffered at a time.
pub(super) const MAX_PAGE_COUNT: usize = 8;
/// About 0.7 MB from seven replicas.
pub(super) const INITIAL_ENTRY_COUNT: u32 = 1000;
const MIN_ENTRY_COUNT: u32 = 250;
/// The window shrinks if a round takes this much longer than the fastest one, and grows below half of it.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(700);

pub(super) struct PageWindow {
    entry_count: u32,
    min_round_duration: Duration,
    /// Whether the last round would not have let the window grow without a probe.
    needs_probe: bool,
}

/// The result of a probe that was answered before every page of its round.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub latency: Duration,
    /// The client's rounds in flight. The probe has also waited for the pages of the others.
    pub round_count: u32,
}

impl PageWindow {
    pub(super) fn new() -> Self {
        Self {
            entry_count: INITIAL_ENTRY_COUNT,
            min_round_duration: Duration::MAX,
            needs_probe: false,
        }
    }

    pub(super) fn get_page_count(&self) -> usize {
        self.entry_count.div_ceil(MAX_PAGE_ENTRIES) as usize
    }

    pub(super) fn get_page_entry_count(&self) -> u32 {
        self.entry_count.min(MAX_PAGE_ENTRIES)
    }

    /// Makes the next round have a probe.
    pub(super) fn request_probe(&mut self) {
        self.needs_probe = true;
    }

    pub(super) fn needs_probe(&self) -> bool {
        self.needs_probe
    }

    pub(super) fn record_round(&mut self, duration: Duration, probe: Option<Probe>) {
        self.min_round_duration = self.min_round_duration.min(duration);
        let excess_duration = duration - self.min_round_duration;
        self.needs_probe =
            duration >= INITIAL_RETRY_TIMEOUT || excess_duration >= MAX_QUEUE_DELAY / 2;
        // The most time that the client's pages have taken.
        let page_duration = probe.map_or(duration, |probe| {
            duration.min(duration.saturating_sub(probe.latency) * probe.round_count)
        });
        let queue_delay = excess_duration.min(page_duration);
        // Smaller pages cost more of the read budget, so they serve only to avoid signing a query again.
        if page_duration >= INITIAL_RETRY_TIMEOUT
            || queue_delay > MAX_QUEUE_DELAY && self.get_page_count() > 1
        {
            self.entry_count = MIN_ENTRY_COUNT.max(self.entry_count / 2);
        } else if queue_delay < MAX_QUEUE_DELAY / 2 {
            let is_far_below_limit = probe.is_some() && page_duration < MAX_QUEUE_DELAY / 4;
            let factor = if is_far_below_limit { 4 } else { 2 };
            self.entry_count =
                (factor * self.entry_count).min(MAX_PAGE_COUNT as u32 * MAX_PAGE_ENTRIES);
        }
    }
}
