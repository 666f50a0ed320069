//! The seeded random source of a simulation.

use std::ops::Range;
use std::time::Duration;

use heronfield_protocol::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// A generator whose output is the same on every platform.
pub struct Random(pub Xoshiro256PlusPlus);

impl Random {
    /// Creates the generator for `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    /// Returns the seed of an independent generator.
    pub fn draw_seed(&mut self) -> u64 {
        self.0.random()
    }

    /// Returns a new id whose upper half is `created_at`.
    pub fn draw_id(&mut self, created_at: Timestamp) -> u128 {
        u128::from(created_at.0) << 64 | u128::from(self.draw_seed())
    }

    /// Returns 32 uniformly distributed bytes.
    pub fn draw_bytes(&mut self) -> [u8; 32] {
        self.0.random()
    }

    /// Returns `true` with `probability`.
    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    /// Returns a uniformly distributed number in `range`, which must not be empty.
    pub fn draw_number(&mut self, range: Range<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// Returns a number below `length`, which must be positive.
    pub fn draw_index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length)
    }

    /// Returns one of `items`, which must not be empty.
    pub fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        let item = items.choose(&mut self.0);
        item.expect("items is not empty").clone()
    }

    /// Returns a uniformly distributed duration of at most `limit`.
    pub fn draw_duration(&mut self, limit: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(0..=limit.as_micros() as u64))
    }

    /// Returns the time until the next event of a Poisson process with `events_per_second`.
    pub fn draw_poisson_interval(&mut self, events_per_second: f64) -> Duration {
        Duration::from_secs_f64((1.0 - self.0.random::<f64>()).ln().abs() / events_per_second)
    }

    /// Returns a duration of at most `limit`, spread over three orders of magnitude.
    pub fn draw_skewed_duration(&mut self, limit: Duration) -> Duration {
        let divisor = 1 << self.0.random_range(0..8);
        self.draw_duration(limit / divisor)
    }
}
