//! Value parsers for command-line options.

use std::time::Duration;

use anyhow::{Context, Result};
use heronfield_protocol::Timestamp;

/// Parses a non-negative decimal number of seconds.
pub fn parse_seconds(text: &str) -> Result<Duration> {
    /// Keeps `Instant + Duration` from overflowing.
    const MAX_SECONDS: f64 = 1e9;
    let seconds = text
        .parse()
        .ok()
        .filter(|seconds| (0.0..=MAX_SECONDS).contains(seconds));
    seconds
        .map(Duration::from_secs_f64)
        .with_context(|| format!("expected seconds from 0 to {MAX_SECONDS}"))
}

/// Parses a date and time, such as `2027-01-31T16:00:00Z`.
pub fn parse_timestamp(text: &str) -> Result<Timestamp> {
    let time = heronfield_gateway::table::parse_time(text, None)?;
    u64::try_from(time.as_microsecond())
        .map(Timestamp)
        .context("expected a time after 1970")
}

/// Formats `timestamp` as RFC 3339, which [`parse_timestamp`] reads back exactly.
pub fn format_timestamp(timestamp: Timestamp) -> String {
    let time = i64::try_from(timestamp.0)
        .ok()
        .and_then(|value| jiff::Timestamp::from_microsecond(value).ok());
    time.unwrap_or(jiff::Timestamp::MAX).to_string()
}
