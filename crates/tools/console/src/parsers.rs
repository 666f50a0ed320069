//! Value parsers for command-line options.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
pub use heronfield_formats::identity::{parse_bank_id, parse_public_key};
use heronfield_protocol::{OperationId, Timestamp};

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
    Ok(heronfield_formats::time::parse_time(text, None)?)
}

/// Parses a UUID, or hashes any other text as `submit` does.
pub fn parse_id(text: &str) -> Result<OperationId> {
    ensure!(!text.trim().is_empty(), "expected a UUID or other text");
    Ok(heronfield_formats::identity::derive_id(text.trim()))
}

/// Builds an options struct from command-line `arguments`, with the same defaults and checks.
pub fn parse_arguments<'a, T: Args>(arguments: impl IntoIterator<Item = &'a str>) -> Result<T> {
    let command = T::augment_args(clap::Command::new("heronfield").no_binary_name(true));
    Ok(T::from_arg_matches(
        &command.try_get_matches_from(arguments)?,
    )?)
}
