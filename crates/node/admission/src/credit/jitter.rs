//! Tells a queue that the banks cause from a delay that they do not, by halving their rate.
//!
//! A link with a standing queue delivers a constant rate. So a delay that outlasts changes of the arrival rate has
//! another cause. Those changes may go in either direction, since banks also send on the other replicas' grants.

use std::time::{Duration, Instant};

/// A delay has ended when it has been within its limit for this long.
const CLEAR_TIME: Duration = Duration::from_millis(100);
/// The arrival rate is compared between steps of this length.
const STEP_TIME: Duration = Duration::from_millis(200);
/// The arrival rate has changed if the lower of two is at most this fraction of the higher. A probe starts when it
/// has so fallen in a step that was congested for at least that fraction of its time.
const CHANGE_RATIO: f64 = 0.8;
/// Each step of a probe grants this fraction of the last step's arrivals.
const PROBE_GAIN: f64 = 0.5;
/// A link whose capacity falls explains one change during a probe, but not this many.
const REQUIRED_CHANGE_COUNT: u32 = 2;
/// The tolerance is this multiple of the highest delay during a probe, or during a later [`TOLERANCE_PERIOD`] if lower.
const TOLERANCE_GAIN: f64 = 1.5;
const TOLERANCE_PERIOD: Duration = Duration::from_secs(2);
/// Longer delays come from retransmissions, which a full link causes without delivering a constant rate.
const MAX_TOLERANCE: Duration = Duration::from_millis(150);

/// A period in which the delay has exceeded its limit.
struct Congestion {
    congested_at: Instant,
    /// The capacity at its start and the highest arrival rate of a step, in bytes per second.
    capacity: f64,
    peak_rate: f64,
    step_start: Instant,
    step_bytes: usize,
    /// The number of the step's samples that were congested, and of all.
    step_counts: [u32; 2],
    /// During a probe, the arrival rate of the last step.
    probed_rate: Option<f64>,
    change_count: u32,
}

/// What one update of the estimates has seen.
pub(super) struct DelaySample {
    pub delay: Duration,
    /// Whether `delay` has lowered the rate.
    pub is_congested: bool,
    pub arrived_bytes: usize,
    pub capacity: f64,
}

pub(super) struct JitterProbe {
    congestion: Option<Congestion>,
    tolerance: Duration,
    peak_delay: Duration,
    period_start: Instant,
}

impl JitterProbe {
    pub fn new(now: Instant) -> Self {
        Self {
            congestion: None,
            tolerance: Duration::ZERO,
            peak_delay: Duration::ZERO,
            period_start: now,
        }
    }

    /// Returns the delay that is known not to depend on the banks' rate.
    pub fn get_tolerance(&self) -> Duration {
        self.tolerance
    }

    /// Returns the most bytes per second to grant.
    pub fn get_limit(&self) -> Option<f64> {
        Some(PROBE_GAIN * self.congestion.as_ref()?.probed_rate?)
    }

    /// Returns the capacity to restore, if the delay has outlasted the probe. No rate below `min_rate` is probed.
    pub fn record_sample(
        &mut self,
        sample: DelaySample,
        min_rate: f64,
        now: Instant,
    ) -> Option<f64> {
        self.peak_delay = self.peak_delay.max(sample.delay);
        if now >= self.period_start + TOLERANCE_PERIOD && self.get_limit().is_none() {
            let tolerance = self.end_period(now);
            self.tolerance = self.tolerance.min(tolerance);
        }
        self.congestion
            .take_if(|congestion| now >= congestion.congested_at + CLEAR_TIME);
        if sample.is_congested {
            let congestion = self.congestion.get_or_insert(Congestion {
                congested_at: now,
                capacity: sample.capacity,
                peak_rate: 0.0,
                step_start: now,
                step_bytes: 0,
                step_counts: [0; 2],
                probed_rate: None,
                change_count: 0,
            });
            congestion.congested_at = now;
        }
        let congestion = self.congestion.as_mut()?;
        congestion.step_bytes += sample.arrived_bytes;
        congestion.step_counts[0] += u32::from(sample.is_congested);
        congestion.step_counts[1] += 1;
        if now < congestion.step_start + STEP_TIME {
            return None;
        }
        let elapsed = now - std::mem::replace(&mut congestion.step_start, now);
        let rate = std::mem::take(&mut congestion.step_bytes) as f64 / elapsed.as_secs_f64();
        congestion.peak_rate = congestion.peak_rate.max(rate);
        let [congested_count, sample_count] = std::mem::take(&mut congestion.step_counts);
        if let Some(last_rate) = congestion.probed_rate {
            let has_changed = rate.min(last_rate) <= CHANGE_RATIO * rate.max(last_rate);
            congestion.change_count += u32::from(has_changed);
        } else if rate <= min_rate.max(CHANGE_RATIO * congestion.peak_rate)
            && f64::from(congested_count) >= CHANGE_RATIO * f64::from(sample_count)
        {
            (self.peak_delay, self.period_start) = (sample.delay, now);
        } else {
            return None;
        }
        congestion.probed_rate = Some(rate.max(min_rate));
        let congestion = (self.congestion)
            .take_if(|congestion| congestion.change_count >= REQUIRED_CHANGE_COUNT)?;
        self.tolerance = self.end_period(now);
        Some(congestion.capacity)
    }

    /// Returns the tolerance that the delays since the last call need.
    fn end_period(&mut self, now: Instant) -> Duration {
        self.period_start = now;
        std::mem::take(&mut self.peak_delay)
            .mul_f64(TOLERANCE_GAIN)
            .min(MAX_TOLERANCE)
    }
}
