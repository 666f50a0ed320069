//! Value parsers for command-line options.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
pub use heronfield_formats::identity::{parse_bank_id, parse_public_key};
use heronfield_formats::time::{CivilTime, parse_civil_time, parse_time};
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

/// Parses a date and time with its offset, such as `2027-01-31T16:00:00Z`.
pub fn parse_timestamp(text: &str) -> Result<Timestamp> {
    ensure!(
        parse_local_time(text)?.offset.is_some(),
        "expected a time with its offset from UTC, such as 2027-01-31T09:30:00Z or 2027-01-31T09:30:00-05:00"
    );
    Ok(parse_time(text, None)?)
}

/// Parses the `created_at` of a write as `submit` does in CSV: it only identifies the write, and is in UTC without an offset.
pub fn parse_creation_time(text: &str) -> Result<Timestamp> {
    Ok(parse_time(text, None)?)
}

/// Parses a date with an optional time and offset, for a caller that knows the business time zone.
pub fn parse_local_time(text: &str) -> Result<CivilTime> {
    Ok(parse_civil_time(text, None)?)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_a_time_without_an_offset() {
        for text in ["2027-01-31", "2027-01-31T16:00:00", "31.01.2027 16:00"] {
            let error = parse_timestamp(text).unwrap_err();
            assert!(error.to_string().contains("offset"), "text={text}");
        }
        assert_eq!(
            parse_timestamp("2027-01-31T11:00:00-05:00").unwrap(),
            parse_timestamp("2027-01-31 16:00Z").unwrap()
        );
    }
}
