//! Bounds the bytes that were granted and have not arrived.
//!
//! A rate alone lets them pile up while banks pause or a link drops their packets, and a policer passes a short
//! burst at any rate. So the bound follows the bytes that have recently arrived, not the capacity.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use heronfield_protocol::Principal;

use super::loss::BaseLatency;

/// The window without any arrivals: 0.4 s of a link of 20 Mbit/s.
const MIN_WINDOW_BYTES: f64 = 1e6;
/// It also has the mean arrival rate of [`RATE_PERIOD`] for this time and two latencies of a grant.
const WINDOW_DURATION: Duration = Duration::from_millis(200);
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// A grant counts for at most this time and two latencies, because its bank may wait for other replicas.
const GRANT_TIMEOUT: Duration = Duration::from_millis(500);
/// Fewer banks than this cannot fill the window.
const MIN_BANK_COUNT: f64 = 24.0;
const MAX_LATENCY: Duration = Duration::from_millis(400);
const LATENCY_WINDOW: Duration = Duration::from_secs(10);

pub(super) struct GrantWindow {
    /// The time and the counted bytes of each bank's oldest grant that has neither arrived nor timed out.
    grants: HashMap<Principal, (Instant, usize)>,
    grant_times: VecDeque<(Instant, Principal)>,
    outstanding_bytes: usize,
    /// The banks whose last grant has timed out. Theirs do not count, so unused grants block no other bank.
    late_banks: HashSet<Principal>,
    latency: BaseLatency,
    /// In bytes per second.
    mean_rate: f64,
}

impl GrantWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            grants: HashMap::new(),
            grant_times: VecDeque::new(),
            outstanding_bytes: 0,
            late_banks: HashSet::new(),
            latency: BaseLatency::new(LATENCY_WINDOW, now),
            mean_rate: 0.0,
        }
    }

    fn add_latencies(&self, duration: Duration) -> Duration {
        duration + 2 * self.latency.get_latency().min(MAX_LATENCY)
    }

    fn compute_window_bytes(&self) -> f64 {
        MIN_WINDOW_BYTES + self.mean_rate * self.add_latencies(WINDOW_DURATION).as_secs_f64()
    }

    pub fn is_open(&self) -> bool {
        (self.outstanding_bytes as f64) < self.compute_window_bytes()
    }

    pub fn record_grant(&mut self, principal: Principal, byte_count: usize, now: Instant) {
        if self.grants.contains_key(&principal) {
            return;
        }
        let byte_count = match self.late_banks.contains(&principal) {
            true => 0,
            false => byte_count.min((self.compute_window_bytes() / MIN_BANK_COUNT) as usize),
        };
        self.outstanding_bytes += byte_count;
        self.grants.insert(principal, (now, byte_count));
        self.grant_times.push_back((now, principal));
    }

    /// Records a complete request of `principal`.
    pub fn record_request(&mut self, principal: Principal, now: Instant) {
        if let Some((granted_at, byte_count)) = self.grants.remove(&principal) {
            self.outstanding_bytes -= byte_count;
            self.late_banks.remove(&principal);
            self.latency.record_sample(now - granted_at, now);
        }
    }

    /// Takes the `byte_count` bytes that have arrived in the time `elapsed`, and ends the grants that have timed out.
    pub fn update_window(&mut self, byte_count: usize, elapsed: Duration, now: Instant) {
        self.mean_rate += byte_count as f64 / RATE_PERIOD.as_secs_f64();
        self.mean_rate *= (-elapsed.div_duration_f64(RATE_PERIOD)).exp();
        let timeout = self.add_latencies(GRANT_TIMEOUT);
        while let Some((time, principal)) = self
            .grant_times
            .pop_front_if(|(time, _)| *time + timeout <= now)
        {
            if let Some(&(granted_at, byte_count)) = self.grants.get(&principal)
                && granted_at == time
            {
                self.grants.remove(&principal);
                self.outstanding_bytes -= byte_count;
                self.late_banks.insert(principal);
            }
        }
    }
}
