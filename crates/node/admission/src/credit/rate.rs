//! How many bytes per second a replica grants to all banks together.
//!
//! The rate is a multiple of the estimated capacity, which follows the bytes that arrive. A full link shows in the
//! queueing delay of the peers' connections, or else in the loss on the banks'. Both exclude the waits of threads, so
//! a busy host is not taken for a full link.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use heronfield_protocol::ReplicaIndex;

use super::jitter::{DelaySample, JitterProbe};
use super::loss::LossDetector;
use super::window::GrantWindow;

/// The interval between two updates of the estimates.
const UPDATE_INTERVAL: Duration = Duration::from_millis(10);
/// The first rate is twice this, and about carries the peak load. It overloads a thinner link until the first sample.
const INITIAL_CAPACITY: f64 = 3e6;
/// Other traffic that keeps a link full cannot stop the banks.
const MIN_CAPACITY: f64 = 2.5e5;
/// A queueing delay above this is congestion. A router's queue may hold as little as 10 ms.
const MAX_IDLE_DELAY: Duration = Duration::from_millis(5);
/// If this multiple of the delay that the paths have without a backlog is higher, it is the limit instead.
const JITTER_GAIN: f64 = 4.0;
const JITTER_PERIOD: Duration = Duration::from_secs(2);
const MAX_JITTER: Duration = Duration::from_millis(10);
/// During congestion, the rate is low enough to drain the queue in about this time.
const DRAIN_TIME: Duration = Duration::from_millis(60);
const MIN_GAIN: f64 = 0.25;
/// During congestion, the capacity counts as at most this multiple of the arrival rate.
const MAX_CAPACITY_RATIO: f64 = 1.5;
/// Without congestion, the rate over the capacity rises between these with the square of the time since the last
/// congestion, over [`GAIN_RISE_TIME`]. So a known capacity is exceeded by little, and an unknown one found soon.
const IDLE_GAINS: [f64; 2] = [1.1, 2.0];
const GAIN_RISE_TIME: Duration = Duration::from_millis(600);
/// The capacity grows by at most that gain in this time, because a large request counts only when it is complete.
const GROWTH_PERIOD: Duration = Duration::from_millis(35);
/// The time constants of the two averages of the arrival rate.
const SHORT_PERIOD: Duration = Duration::from_millis(25);
const LONG_PERIOD: Duration = Duration::from_millis(150);
/// Peers send at least every 50 ms. If most are silent for this long, their input may be queued.
const MAX_SILENCE: Duration = Duration::from_millis(70);
/// A peer that has sent nothing for this long no longer counts.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);

struct PeerDelay {
    delay: Duration,
    recorded_at: Instant,
}

pub(super) struct RateController {
    /// The lowest delay of each peer within its last update interval that had a sample.
    peer_delays: BTreeMap<ReplicaIndex, PeerDelay>,
    /// The median of `peer_delays`, which faulty peers can neither raise nor hide, less the jitter.
    queueing_delay: Duration,
    /// The average of that median without a backlog, in seconds.
    jitter_s: f64,
    jitter_probe: JitterProbe,
    /// Until then large replies may keep the uplinks full whatever the arrival rate, so a delay is not probed.
    pub probe_suspended_until: Instant,
    pub loss: LossDetector,
    pub window: GrantWindow,
    is_silent: bool,
    congested_at: Option<Instant>,
    /// In bytes per second, like the two averages.
    capacity: f64,
    short_average: f64,
    long_average: f64,
    arrived_bytes: usize,
    updated_at: Instant,
    /// When `capacity` was last checked against samples of the delay.
    confirmed_at: Instant,
}

impl RateController {
    pub fn new(now: Instant) -> Self {
        Self {
            peer_delays: BTreeMap::new(),
            queueing_delay: Duration::ZERO,
            is_silent: false,
            congested_at: None,
            jitter_s: 0.0,
            jitter_probe: JitterProbe::new(now),
            probe_suspended_until: now,
            loss: LossDetector::new(now),
            window: GrantWindow::new(now),
            capacity: INITIAL_CAPACITY,
            short_average: 0.0,
            long_average: 0.0,
            arrived_bytes: 0,
            updated_at: now,
            confirmed_at: now,
        }
    }

    pub fn record_peer_delay(&mut self, peer: ReplicaIndex, mut delay: Duration, now: Instant) {
        if let Some(previous) = self.peer_delays.get(&peer)
            && previous.recorded_at >= self.updated_at
        {
            delay = delay.min(previous.delay);
        }
        let recorded_at = now;
        self.peer_delays
            .insert(peer, PeerDelay { delay, recorded_at });
    }

    pub fn record_arrival(&mut self, byte_count: usize) {
        self.arrived_bytes += byte_count;
    }

    /// Updates the estimates, if that is due at `now`. Arrivals show the capacity only if the banks `have_backlog`.
    pub fn update_estimates(&mut self, have_backlog: bool, now: Instant) {
        let elapsed = now.saturating_duration_since(self.updated_at);
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.updated_at = now;
        let approach_value = |value: &mut f64, target: f64, period| {
            *value = target + (*value - target) * (-elapsed.div_duration_f64(period)).exp();
        };
        let arrived_bytes = std::mem::take(&mut self.arrived_bytes);
        self.loss.update_estimates(arrived_bytes, now);
        self.window.update_window(arrived_bytes, elapsed, now);
        let arrival_rate = arrived_bytes as f64 / elapsed.as_secs_f64();
        approach_value(&mut self.short_average, arrival_rate, SHORT_PERIOD);
        approach_value(&mut self.long_average, arrival_rate, LONG_PERIOD);

        self.peer_delays
            .retain(|_, peer| now < peer.recorded_at + MAX_SAMPLE_AGE);
        let mut delays = Vec::from_iter(self.peer_delays.values().map(|peer| peer.delay));
        delays.sort_unstable();
        let median = delays.get(delays.len().saturating_sub(1) / 2);
        let median = median.copied().unwrap_or_default();
        if !have_backlog {
            let sample = median.min(MAX_JITTER).as_secs_f64();
            approach_value(&mut self.jitter_s, sample, JITTER_PERIOD);
        }
        let sample = DelaySample {
            delay: median,
            is_congested: have_backlog
                && self.has_queue()
                && !self.loss.is_overloaded()
                && now >= self.probe_suspended_until,
            arrived_bytes,
            capacity: self.capacity,
        };
        if let Some(capacity) = self.jitter_probe.record_sample(sample, MIN_CAPACITY, now) {
            (self.capacity, self.congested_at) = (self.capacity.max(capacity), None);
        }
        let jitter = Duration::from_secs_f64(JITTER_GAIN * self.jitter_s)
            .max(self.jitter_probe.get_tolerance());
        self.queueing_delay = median.saturating_sub(jitter.saturating_sub(MAX_IDLE_DELAY));

        let peers = self.peer_delays.values();
        let silent_peers = peers.filter(|peer| now >= peer.recorded_at + MAX_SILENCE);
        self.is_silent = 2 * silent_peers.count() > self.peer_delays.len();

        if self.has_queue() {
            self.congested_at = Some(now);
            if have_backlog {
                self.capacity = self.limit_capacity();
                approach_value(&mut self.capacity, self.long_average, LONG_PERIOD);
                self.capacity = self.capacity.max(MIN_CAPACITY);
            }
            self.confirmed_at = now;
        } else if 2 * self.count_fresh_peers() >= self.peer_delays.len() {
            let elapsed = now - std::mem::replace(&mut self.confirmed_at, now);
            let max_growth = self
                .get_idle_gain()
                .powf(elapsed.div_duration_f64(GROWTH_PERIOD).min(1.0));
            self.capacity = self
                .short_average
                .clamp(self.capacity, self.capacity * max_growth);
        }
        if let Some((delivered_rate, gain)) = self.loss.get_limit(now) {
            let max_capacity = MIN_CAPACITY.max(delivered_rate * gain.max(1.0));
            self.capacity = self.capacity.min(max_capacity);
        }
    }

    /// A long queue delays the samples that would show it, so the capacity grows only with new ones.
    fn count_fresh_peers(&self) -> usize {
        let peers = self.peer_delays.values();
        peers
            .filter(|peer| peer.recorded_at >= self.confirmed_at)
            .count()
    }

    fn get_idle_gain(&self) -> f64 {
        let idle_time = self
            .congested_at
            .map_or(Duration::MAX, |time| self.updated_at - time);
        let progress = idle_time.div_duration_f64(GAIN_RISE_TIME).min(1.0);
        IDLE_GAINS[0] + (IDLE_GAINS[1] - IDLE_GAINS[0]) * progress * progress
    }

    /// Returns whether the peers' input shows no queue, and has shown none for [`GAIN_RISE_TIME`].
    pub fn is_idle(&self) -> bool {
        !self.is_silent
            && !self.loss.is_lossy()
            && !self.is_limited_by_loss()
            && self
                .congested_at
                .is_none_or(|time| self.updated_at >= time + GAIN_RISE_TIME)
    }

    pub fn is_congested(&self) -> bool {
        self.has_queue() || self.is_limited_by_loss()
    }

    /// Returns whether the arrivals exceed the lowest estimate of a link.
    pub fn has_substantial_traffic(&self) -> bool {
        self.long_average > MIN_CAPACITY
    }

    fn has_queue(&self) -> bool {
        self.queueing_delay > MAX_IDLE_DELAY
    }

    /// Returns the bytes per second that an earlier loss of packets allows.
    fn get_loss_limit(&self) -> Option<f64> {
        let (delivered_rate, gain) = self.loss.get_limit(self.updated_at)?;
        Some(delivered_rate.max(MIN_CAPACITY) * gain)
    }

    fn is_limited_by_loss(&self) -> bool {
        let limit = self.get_loss_limit();
        limit.is_some_and(|limit| limit < IDLE_GAINS[1] * self.capacity)
    }

    /// Returns the bytes per second that the link is known to carry for the banks.
    pub fn get_capacity(&self) -> f64 {
        self.capacity
    }

    /// A router's queue bounds the delay, so during congestion only the arrivals show a capacity that is far too high.
    fn limit_capacity(&self) -> f64 {
        match self.has_queue() {
            true => (MAX_CAPACITY_RATIO * self.short_average.max(self.long_average))
                .clamp(MIN_CAPACITY, self.capacity),
            false => self.capacity,
        }
    }

    /// Returns the bytes per second to grant.
    pub fn get_rate(&self) -> f64 {
        let gain = match self.has_queue() {
            _ if self.is_silent => MIN_GAIN,
            true => DRAIN_TIME.div_duration_f64(DRAIN_TIME + self.queueing_delay),
            false => self.get_idle_gain(),
        };
        // Requests become overdue only after a while, in which a capacity from a policer's burst would overshoot.
        let lossy_limit = (self.loss.is_lossy())
            .then(|| INITIAL_CAPACITY.max(MAX_CAPACITY_RATIO * self.short_average));
        [
            lossy_limit,
            self.get_loss_limit(),
            self.jitter_probe.get_limit(),
        ]
        .into_iter()
        .flatten()
        .fold(self.limit_capacity() * gain.max(MIN_GAIN), f64::min)
    }
}
