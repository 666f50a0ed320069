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
/// A feed must read its gap faster than the history grows. So it may have that many pages for each such period
/// that a round waits for the ledger, which is no more per second than a fast ledger serves it.
const GAP_PERIOD: Duration = Duration::from_millis(500);
/// That many pages still fit into a replica's send queue and socket.
const MAX_GAP_PAGE_COUNT: usize = 40;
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
    is_for_gap: bool,
    max_page_count: usize,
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
            is_for_gap: false,
            max_page_count: MAX_PAGE_COUNT,
        }
    }

    /// A gap mostly follows an outage, while the ledger is slow, so each of its rounds has a probe.
    pub(super) fn new_for_gap() -> Self {
        Self {
            is_for_gap: true,
            ..Self::new()
        }
    }

    pub(super) fn get_max_page_count(&self) -> usize {
        self.max_page_count
    }

    pub(super) fn get_page_count(&self) -> usize {
        self.entry_count.div_ceil(MAX_PAGE_ENTRIES) as usize
    }

    pub(super) fn get_page_entry_count(&self) -> u32 {
        self.entry_count.min(MAX_PAGE_ENTRIES)
    }

    pub(super) fn needs_probe(&self) -> bool {
        self.needs_probe || self.is_for_gap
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
            let factor = match probe {
                Some(_) if page_duration < MAX_QUEUE_DELAY / 4 => {
                    MAX_QUEUE_DELAY.div_duration_f64(page_duration).min(16.0) as u32
                }
                _ => 2,
            };
            self.entry_count *= factor;
        }
        if let Some(probe) = probe.filter(|_| self.is_for_gap) {
            let page_count = MAX_PAGE_COUNT as f64 * probe.latency.div_duration_f64(GAP_PERIOD);
            self.max_page_count = (page_count as usize).clamp(MAX_PAGE_COUNT, MAX_GAP_PAGE_COUNT);
        }
        self.entry_count = self
            .entry_count
            .min(self.max_page_count as u32 * MAX_PAGE_ENTRIES);
    }
}
