//! Detects a link that drops packets instead of queueing them, and limits the rate to what it delivers.
//!
//! Loss alone proves nothing, since a lossy path may be idle. Nor do late requests, since they also wait for threads
//! and for their banks' links. A link is full if both hold: several banks lose packets, and most of the recent
//! requests stall between their first and their last byte, as they do when retransmissions are lost too.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use heronfield_protocol::Principal;
use heronfield_transport::WindowedMinimum;

use super::SessionKey;

/// The input is lossy if this many banks have lost packets within [`LOSS_PERIOD`]. Fewer cannot displace the peers.
const MIN_LOSSY_BANK_COUNT: usize = 3;
const LOSS_PERIOD: Duration = Duration::from_millis(300);
/// A request is overdue this long after its first byte, plus twice the [`BaseLatency`] of requests.
const LATENCY_MARGIN: Duration = Duration::from_millis(120);
const BASE_WINDOW: Duration = Duration::from_secs(2);
/// The number of requests in a median, and in a verdict.
const SAMPLE_COUNT: usize = 7;
/// A request no longer counts this long after it has become overdue.
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(500);
/// While requests are overdue, the rate is this fraction of the delivered rate, so that the retransmissions drain.
const DRAIN_GAIN: f64 = 0.25;
/// It then restarts at this fraction, and grows with the cube of the time, to twice that in [`DOUBLING_TIME`]. A
/// policer passes any rate until its bucket is empty, so faster growth would overshoot by far.
const RESTART_GAIN: f64 = 0.9;
const DOUBLING_TIME: Duration = Duration::from_secs(3);
/// The shortest time over which the delivered rate is measured.
const MIN_MEASUREMENT_TIME: Duration = Duration::from_millis(100);

/// The lowest median of [`SAMPLE_COUNT`] consecutive latencies within one or two windows.
pub(super) struct BaseLatency {
    window: Duration,
    origin: Instant,
    latencies: Vec<Duration>,
    minimum: WindowedMinimum,
}

impl BaseLatency {
    pub fn new(window: Duration, now: Instant) -> Self {
        Self {
            window,
            origin: now,
            latencies: Vec::new(),
            minimum: WindowedMinimum::default(),
        }
    }

    pub fn record_sample(&mut self, latency: Duration, now: Instant) {
        self.latencies.push(latency);
        if self.latencies.len() == SAMPLE_COUNT {
            self.latencies.sort_unstable();
            let median = self.latencies[SAMPLE_COUNT / 2];
            self.minimum
                .record_sample(median, self.window, now - self.origin);
            self.latencies.clear();
        }
    }

    /// Returns zero before the first median.
    pub fn get_latency(&self) -> Duration {
        self.minimum.get_minimum().unwrap_or_default()
    }
}

struct Transfer {
    started_at: Instant,
    /// The time until its last byte, once that has arrived.
    latency: Option<Duration>,
}

/// The last period in which requests were overdue.
struct Overload {
    started_at: Instant,
    /// [`LossDetector::arrived_bytes`] and the timeout of a request at its start.
    start_bytes: u64,
    timeout: Duration,
    ended_at: Option<Instant>,
    /// The highest mean rate since a time at which the link was full, in bytes per second.
    delivered_rate: f64,
}

impl Overload {
    fn compute_mean_rate(&self, arrived_bytes: u64, now: Instant) -> f64 {
        let elapsed = MIN_MEASUREMENT_TIME.max(now - self.started_at);
        (arrived_bytes - self.start_bytes) as f64 / elapsed.as_secs_f64()
    }
}

pub(super) struct LossDetector {
    loss_times: HashMap<Principal, Instant>,
    /// The recent granted requests, oldest first, and the number of earlier ones.
    transfers: VecDeque<Transfer>,
    dropped_count: usize,
    /// The number of each session's incomplete transfer.
    transfer_numbers: HashMap<SessionKey, usize>,
    base_latency: BaseLatency,
    arrived_bytes: u64,
    overload: Option<Overload>,
}

impl LossDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            loss_times: HashMap::new(),
            transfers: VecDeque::new(),
            dropped_count: 0,
            transfer_numbers: HashMap::new(),
            base_latency: BaseLatency::new(BASE_WINDOW, now),
            arrived_bytes: 0,
            overload: None,
        }
    }

    pub fn record_loss(&mut self, principal: Principal, now: Instant) {
        self.loss_times.insert(principal, now);
    }

    /// Records bytes of the session that a grant covers.
    pub fn record_granted_input(&mut self, key: SessionKey, now: Instant) {
        self.transfer_numbers.entry(key).or_insert_with(|| {
            self.transfers.push_back(Transfer {
                started_at: now,
                latency: None,
            });
            self.dropped_count + self.transfers.len() - 1
        });
    }

    /// Records a complete frame of the session, or the end of its connection.
    pub fn record_frame(&mut self, key: SessionKey, now: Instant) {
        let number = self.transfer_numbers.remove(&key);
        let index = number.and_then(|number| number.checked_sub(self.dropped_count));
        if let Some(transfer) = index.and_then(|index| self.transfers.get_mut(index)) {
            let latency = *transfer.latency.insert(now - transfer.started_at);
            self.base_latency.record_sample(latency, now);
        }
    }

    pub fn is_lossy(&self) -> bool {
        self.loss_times.len() >= MIN_LOSSY_BANK_COUNT
    }

    pub fn is_overloaded(&self) -> bool {
        (self.overload.as_ref()).is_some_and(|overload| overload.ended_at.is_none())
    }

    /// Returns whether most of the newest transfers that are older than `timeout` have taken longer.
    fn are_transfers_overdue(&self, timeout: Duration, now: Instant) -> bool {
        let end = (self.transfers).partition_point(|transfer| transfer.started_at + timeout <= now);
        let transfers = self.transfers.range(end.saturating_sub(SAMPLE_COUNT)..end);
        let overdue_transfers =
            transfers.filter(|transfer| transfer.latency.is_none_or(|latency| latency > timeout));
        overdue_transfers.count() > SAMPLE_COUNT / 2
    }

    /// Takes the `byte_count` bytes that have arrived since the last call.
    pub fn update_estimates(&mut self, byte_count: usize, now: Instant) {
        self.arrived_bytes += byte_count as u64;
        self.loss_times.retain(|_, time| now < *time + LOSS_PERIOD);
        let timeout = LATENCY_MARGIN + 2 * self.base_latency.get_latency();
        let is_expired =
            |transfer: &mut Transfer| now > transfer.started_at + timeout + MAX_SAMPLE_AGE;
        while self.transfers.pop_front_if(is_expired).is_some() {
            self.dropped_count += 1;
        }
        let is_overloaded = self.is_lossy() && self.are_transfers_overdue(timeout, now);
        let mean_rate = (self.overload.as_ref())
            .map_or(0.0, |last| last.compute_mean_rate(self.arrived_bytes, now));
        match &mut self.overload {
            Some(overload) if overload.ended_at.is_none() => {
                overload.delivered_rate = overload.delivered_rate.max(mean_rate);
                if timeout > 2 * overload.timeout {
                    // The lower rate has not shortened the latency.
                    self.overload = None;
                } else if !is_overloaded && now >= overload.started_at + MIN_MEASUREMENT_TIME {
                    overload.ended_at = Some(now);
                }
            }
            overload if is_overloaded => {
                *overload = Some(Overload {
                    started_at: now,
                    start_bytes: self.arrived_bytes,
                    timeout,
                    ended_at: None,
                    delivered_rate: mean_rate,
                });
            }
            _ => {}
        }
    }

    /// Returns the bytes per second that the link has delivered while it was full, and the rate to grant over that.
    pub fn get_limit(&self, now: Instant) -> Option<(f64, f64)> {
        let overload = self.overload.as_ref()?;
        let gain = overload.ended_at.map_or(DRAIN_GAIN, |time| {
            RESTART_GAIN * (1.0 + (now - time).div_duration_f64(DOUBLING_TIME).powi(3))
        });
        Some((overload.delivered_rate, gain))
    }
}
