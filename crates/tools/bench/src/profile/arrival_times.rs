//! The times of a Poisson process whose rate is constant or varies.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

/// The rate has one independent deviation per period of each length. The first divides the others.
const DEVIATION_PERIODS_US: [u64; 3] = [20_000, 200_000, 2_000_000];
/// Three uniform deviations within this bound have a sum whose standard deviation is a fifth.
const MAX_DEVIATION: f64 = 0.2;
/// The seconds of each minute in which the rate is multiplied by [`STEP_FACTOR`].
const STEP_SECONDS: std::ops::Range<u64> = 20..30;
const STEP_FACTOR: f64 = 1.5;

/// The increasing times of one stream's arrivals.
pub(super) struct ArrivalTimes {
    mean_gap_us: f64,
    /// Streams with an equal seed vary together. `None` keeps the rate constant.
    variation_seed: Option<u64>,
    time_us: f64,
    /// The rate until `period_end_us`, relative to `1 / mean_gap_us`.
    rate_factor: f64,
    period_end_us: u64,
}

impl ArrivalTimes {
    pub(super) fn new(arrivals_per_second: f64, variation_seed: Option<u64>) -> Self {
        Self {
            mean_gap_us: 1e6 / arrivals_per_second,
            variation_seed,
            time_us: 0.0,
            rate_factor: 1.0,
            period_end_us: 0,
        }
    }

    /// Returns the time of the next arrival, in microseconds from the start of the run.
    pub(super) fn draw_time(&mut self, rng: &mut SmallRng) -> u64 {
        self.time_us += self.mean_gap_us * rng.sample::<f64, _>(Exp1) / self.rate_factor;
        while let Some(seed) = self.variation_seed
            && self.time_us >= self.period_end_us as f64
        {
            let start_us = self.period_end_us as f64;
            let rate_factor = compute_rate_factor(seed, self.period_end_us);
            self.time_us = start_us + (self.time_us - start_us) * self.rate_factor / rate_factor;
            self.rate_factor = rate_factor;
            self.period_end_us += DEVIATION_PERIODS_US[0];
        }
        self.time_us as u64
    }
}

fn compute_rate_factor(seed: u64, time_us: u64) -> f64 {
    let mut seeds = SmallRng::seed_from_u64(seed);
    let deviations = DEVIATION_PERIODS_US.map(|period_us| {
        SmallRng::seed_from_u64(seeds.random::<u64>() ^ (time_us / period_us))
            .random_range(-MAX_DEVIATION..MAX_DEVIATION)
    });
    let is_in_step = STEP_SECONDS.contains(&(time_us / 1_000_000 % 60));
    (1.0 + deviations.iter().sum::<f64>()) * if is_in_step { STEP_FACTOR } else { 1.0 }
}
