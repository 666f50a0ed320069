//! Time as the stages see it. They read no clock: the runtime passes [`Now`] in.

use std::fmt;
use std::time::{Duration, Instant, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Reads the system clock.
    pub fn read_clock() -> Self {
        let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self(0).saturating_add(elapsed)
    }

    /// Returns the time `duration` later.
    pub fn saturating_add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(convert_to_microseconds(duration)))
    }

    /// Returns the time `duration` earlier.
    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(convert_to_microseconds(duration)))
    }

    /// Returns the time since `earlier`, or zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Returns `duration` in whole microseconds, saturating at `u64::MAX`.
pub fn convert_to_microseconds(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Time since an arbitrary origin. It never decreases, and all timers use it.
    pub monotonic: Duration,
    /// Calendar time, which may jump. Only block timestamps and request expiry use it.
    pub wall: Timestamp,
}

impl Now {
    /// Reads both clocks, with `origin` as the zero of the monotonic one.
    pub fn read_clocks(origin: Instant) -> Self {
        Self {
            monotonic: origin.elapsed(),
            wall: Timestamp::read_clock(),
        }
    }
}
