//! Decides whether the ordering loop polls for a while before it sleeps.
//!
//! A block wakes that loop five times on its way to the commit, for about 0.5 ms in all. Polling
//! saves that for up to half a core, so it is used only while blocks are frequent and commit so fast
//! that wake-ups matter: not across a wide-area network, when idle, or near saturation.

use std::time::{Duration, Instant};

use heronfield_protocol::Height;

const DEFAULT_DURATION_US: u16 = 300;
/// With fewer cores, the default duration is zero.
const MIN_CORE_COUNT: usize = 16;
/// Polling needs a smoothed time from the own prepare vote to the commit below this.
const MAX_COMMIT_LATENCY: Duration = Duration::from_micros(2500);
/// Polling needs a commit within this time.
const MAX_COMMIT_AGE: Duration = Duration::from_millis(5);
/// The inverse of the weight of a new sample.
const SMOOTHING_DIVISOR: u32 = 16;

pub(super) struct BusyPolling {
    duration: Duration,
    sampled_vote: Option<(Height, Instant)>,
    commit_latency: Duration,
    active_until: Option<Instant>,
}

impl BusyPolling {
    pub fn new(duration_us: Option<u16>, core_count: usize) -> Self {
        let default_us = (core_count >= MIN_CORE_COUNT).then_some(DEFAULT_DURATION_US);
        Self {
            duration: Duration::from_micros(duration_us.or(default_us).unwrap_or(0).into()),
            sampled_vote: None,
            commit_latency: MAX_COMMIT_LATENCY,
            active_until: None,
        }
    }

    pub fn record_prepare_vote(&mut self, height: Height, now: Instant) {
        self.sampled_vote.get_or_insert((height, now));
    }

    pub fn record_commit(&mut self, height: Height, now: Instant) {
        if let Some((_, voted_at)) = self.sampled_vote.take_if(|vote| vote.0 <= height) {
            let sample = (now - voted_at).min(2 * MAX_COMMIT_LATENCY);
            self.commit_latency =
                (self.commit_latency * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR;
        }
        self.active_until =
            (self.commit_latency < MAX_COMMIT_LATENCY).then(|| now + MAX_COMMIT_AGE);
    }

    pub fn get_duration(&self, now: Instant) -> Duration {
        match self.active_until > Some(now) {
            true => self.duration,
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration `idle_ms` after 50 commits with each of `latencies_ms`.
    fn compute_duration_us(core_count: usize, latencies_ms: &[u64], idle_ms: u64) -> u128 {
        let (mut polling, mut now) = (BusyPolling::new(None, core_count), Instant::now());
        let latencies_ms = latencies_ms.iter().flat_map(|&latency_ms| [latency_ms; 50]);
        for (height, latency_ms) in (1..).map(Height).zip(latencies_ms) {
            polling.record_prepare_vote(height, now);
            now += Duration::from_millis(latency_ms);
            polling.record_commit(height, now);
        }
        polling
            .get_duration(now + Duration::from_millis(idle_ms))
            .as_micros()
    }

    #[test]
    fn poll_only_while_commits_are_fast_and_recent() {
        assert_eq!(compute_duration_us(32, &[1], 1), 300);
        assert_eq!(compute_duration_us(32, &[20, 1], 1), 300);
        assert_eq!(compute_duration_us(32, &[1, 20], 1), 0);
        assert_eq!(compute_duration_us(32, &[1], 10), 0);
        assert_eq!(compute_duration_us(2, &[1], 1), 0);
    }
}
