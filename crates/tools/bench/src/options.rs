//! The options of a run.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::Args;
use heronfield_console::parsers::{parse_seconds, parse_timestamp};
use heronfield_protocol::Timestamp;

use super::Profile;

const DEFAULT_RATE: NonZeroU64 = NonZeroU64::new(25_000).unwrap();
const DEFAULT_PROFILE_DURATION: Duration = Duration::from_secs(10);
/// Every account of a default test network.
const DEFAULT_SAMPLE_COUNT: usize = 2_000_000;
/// The limit on outstanding calls, which bounds memory under overload.
const HELD_CALLS_PER_TIMEOUT_MINUTE: f64 = 3e6;

/// The load of a run. `LoadOptions::default()` equals an empty command line.
#[derive(Clone, Debug, Args)]
pub struct LoadOptions {
    /// The traffic to generate
    #[arg(long, value_enum, default_value_t)]
    pub profile: Profile,
    /// Transfers per second of the whole network; reads and retries come on top
    #[arg(long, value_name = "N", default_value_t = DEFAULT_RATE)]
    pub rate: NonZeroU64,
    /// How long to send [default: 10, or the whole trace]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub duration: Option<Duration>,
    /// Fixes arrival times, banks, accounts and amounts; ids are new in every run
    #[arg(long, value_name = "N", default_value_t)]
    pub seed: u64,
    /// Send the rows of this CSV file instead of a profile
    #[arg(long, value_name = "FILE", conflicts_with_all = ["profile", "rate"])]
    pub trace: Option<PathBuf>,
    /// Record every call in this CSV file
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Write the latency distribution to this CSV file; those of concurrent processes add up
    #[arg(long, value_name = "FILE")]
    pub histogram: Option<PathBuf>,
    /// Draw rate and latency over time
    #[arg(long, value_name = "FILE.svg")]
    pub plot: Option<PathBuf>,
    /// Send only these banks' share of the load; give concurrent processes disjoint ranges
    #[arg(long, value_name = "FIRST-LAST")]
    pub bank_range: Option<BankRange>,
    /// Keep a live feed open for every bank, and measure how soon it reports a credit
    #[arg(long = "feeds")]
    pub has_feeds: bool,
    /// Start the load at this time, such as 2027-01-31T16:00:00Z; give concurrent processes the same
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    pub start_at: Option<Timestamp>,
    /// A call counts as never answered after this time
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = parse_seconds)]
    pub call_timeout: Duration,
    /// Verify this many random accounts, besides all that the profile's transfers name
    #[arg(long = "sample-accounts", value_name = "COUNT", default_value_t = DEFAULT_SAMPLE_COUNT)]
    pub sample_count: usize,
    /// Network threads of the SDK [default: one per three cores]
    #[arg(long, value_name = "N")]
    pub client_threads: Option<NonZeroUsize>,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            profile: Profile::default(),
            rate: DEFAULT_RATE,
            duration: None,
            seed: 0,
            trace: None,
            history: None,
            histogram: None,
            plot: None,
            bank_range: None,
            has_feeds: false,
            start_at: None,
            call_timeout: Duration::from_secs(20),
            sample_count: DEFAULT_SAMPLE_COUNT,
            client_threads: None,
        }
    }
}

impl LoadOptions {
    /// Returns how long the run sends, or `None` if that is until the end of the trace.
    pub fn get_duration(&self) -> Option<Duration> {
        self.duration
            .or(self.trace.is_none().then_some(DEFAULT_PROFILE_DURATION))
    }

    /// Returns how many calls may be outstanding. It grows with a `call_timeout` above a minute, so
    /// that the backlog of a long outage fits.
    pub(super) fn get_max_held_count(&self) -> usize {
        let timeout_minutes = self.call_timeout.as_secs_f64() / 60.0;
        (HELD_CALLS_PER_TIMEOUT_MINUTE * timeout_minutes.max(1.0)) as usize
    }
}

/// An inclusive range of bank ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BankRange {
    /// The lowest bank id.
    pub first: u32,
    /// The highest bank id.
    pub last: u32,
}

impl FromStr for BankRange {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.parse(), last.parse()) {
            (Ok(first), Ok(last)) if (1..=last).contains(&first) => Ok(Self { first, last }),
            _ => Err("expected bank ids as FIRST-LAST with 1 <= FIRST <= LAST, such as 1-450"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_more_calls_under_a_long_timeout() {
        let mut options = LoadOptions::default();
        assert_eq!(options.get_max_held_count(), 3_000_000);
        options.call_timeout = Duration::from_secs(300);
        assert_eq!(options.get_max_held_count(), 15_000_000);
    }
}
