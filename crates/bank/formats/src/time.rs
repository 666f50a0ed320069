//! Parses dates and times as standards and spreadsheets write them, and formats them as RFC 3339.

use std::time::Duration;

use heronfield_protocol::Timestamp;
use jiff::civil::{Date, DateTime, Time};
use jiff::fmt::strtime;
use jiff::fmt::temporal::{DateTimeParser, Pieces};
use jiff::tz::Offset;

/// The order of day and month in a date such as `03/04/2027`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    /// 3 April.
    DayFirst,
    /// March 4.
    MonthFirst,
}

/// Why a date was refused. The message continues a sentence that starts with the value.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeError {
    /// No supported format matches.
    #[error("is not a date and time; expected a value such as 2027-01-31T09:30:00Z")]
    Malformed,
    /// Day and month can be exchanged.
    #[error("is ambiguous: it may be {0} or {1}; write the date as YYYY-MM-DD")]
    Ambiguous(Date, Date),
}

/// A creation time that the ledger would answer with `too_new`.
#[derive(Debug, thiserror::Error)]
#[error("{} is in the future; a time without an offset is read as UTC, or in ISO 20022 in the time_zone of the genesis file or bank.toml", format_time(*.0))]
pub struct FutureTimeError(Timestamp);

/// A date and time as it was written.
#[derive(Clone, Copy, Debug)]
pub struct CivilTime {
    /// The date and the time of day.
    pub date_time: DateTime,
    /// The offset from UTC, if the text states one.
    pub offset: Option<Offset>,
}

/// A time without a date, as it was written.
#[derive(Clone, Copy, Debug)]
pub struct TimeOfDay {
    time: Time,
    /// The offset from UTC, if the text states one.
    pub offset: Option<Offset>,
}

impl TimeOfDay {
    /// Parses a time with an optional offset, such as `16:00:00+01:00`.
    pub fn parse_text(text: &str) -> Option<Self> {
        let (time, remainder) = parse_time_of_day(text);
        let offset = parse_offset(remainder.trim()).ok()?;
        (remainder.len() < text.len()).then_some(Self { time, offset })
    }

    /// Returns this time on `date`.
    pub fn add_date(self, date: Date) -> CivilTime {
        CivilTime {
            date_time: date.to_datetime(self.time),
            offset: self.offset,
        }
    }
}

/// How far the clock of the system that wrote the input may be ahead of this one.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(10);

const UNAMBIGUOUS_DATE_FORMATS: [&str; 12] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d.%m.%Y",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%b %d %Y",
    "%B %d %Y",
    "%a, %d %b %Y",
];
const DAY_FIRST_FORMATS: [&str; 2] = ["%d/%m/%Y", "%d-%m-%Y"];
const MONTH_FIRST_FORMATS: [&str; 2] = ["%m/%d/%Y", "%m-%d-%Y"];
const TIME_FORMATS: [&str; 4] = ["%I:%M:%S%.f %p", "%I:%M %p", "%H:%M:%S%.f", "%H:%M"];
const OFFSET_FORMATS: [&str; 3] = ["%:z", "%z", "%:::z"];
/// `%Y` also matches a two-digit year, whose century and position would be a guess.
const MIN_YEAR: i16 = 1970;

/// Parses an ISO 8601 or spreadsheet date with an optional time and offset.
///
/// A value without an offset is in UTC, never in the local time zone: the same file must yield the
/// same instants on every machine. A value without a time is at midnight.
pub fn parse_time(text: &str, date_order: Option<DateOrder>) -> Result<Timestamp, TimeError> {
    let CivilTime { date_time, offset } = parse_civil_time(text, date_order)?;
    let instant = offset.unwrap_or(Offset::UTC).to_timestamp(date_time).ok();
    let microseconds = instant.and_then(|instant| u64::try_from(instant.as_microsecond()).ok());
    microseconds.map(Timestamp).ok_or(TimeError::Malformed)
}

/// Like [`parse_time`], but assumes no offset.
pub fn parse_civil_time(text: &str, date_order: Option<DateOrder>) -> Result<CivilTime, TimeError> {
    let (date, time, offset) = match DateTimeParser::new().parse_pieces(text) {
        Ok(pieces) => split_iso_pieces(&pieces)?,
        Err(_) => {
            let (date, remainder) = parse_date(text, date_order)?;
            let (time, remainder) =
                parse_time_of_day(remainder.trim_start_matches([' ', ',', 'T']));
            (date, time, parse_offset(remainder.trim())?)
        }
    };
    Ok(TimeOfDay { time, offset }.add_date(date))
}

/// Returns a value that displays `timestamp` as RFC 3339 in UTC. Years past 9999 saturate.
pub fn format_time(timestamp: Timestamp) -> jiff::Timestamp {
    i64::try_from(timestamp.0)
        .ok()
        .and_then(|microseconds| jiff::Timestamp::from_microsecond(microseconds).ok())
        .unwrap_or(jiff::Timestamp::MAX)
}

/// Refuses a `created_at` that is later than `now` by more than a clock skew.
pub fn check_not_in_future(created_at: Timestamp, now: Timestamp) -> Result<(), FutureTimeError> {
    match created_at <= now.saturating_add(MAX_CLOCK_SKEW) {
        true => Ok(()),
        false => Err(FutureTimeError(created_at)),
    }
}

fn split_iso_pieces(pieces: &Pieces) -> Result<(Date, Time, Option<Offset>), TimeError> {
    let offset = match (pieces.to_numeric_offset(), pieces.time_zone_annotation()) {
        (None, Some(_)) => return Err(TimeError::Malformed),
        (offset, _) => offset,
    };
    Ok((
        pieces.date(),
        pieces.time().unwrap_or(Time::midnight()),
        offset,
    ))
}

fn parse_date(text: &str, date_order: Option<DateOrder>) -> Result<(Date, &str), TimeError> {
    let try_formats = |formats: &[&str]| {
        formats.iter().find_map(|format| {
            let (fields, length) = strtime::BrokenDownTime::parse_prefix(format, text).ok()?;
            let date = fields
                .to_date()
                .ok()
                .filter(|date| date.year() >= MIN_YEAR)?;
            Some((date, text.get(length..)?))
        })
    };
    if let Some(result) = try_formats(&UNAMBIGUOUS_DATE_FORMATS) {
        return Ok(result);
    }
    match (
        date_order,
        try_formats(&DAY_FIRST_FORMATS),
        try_formats(&MONTH_FIRST_FORMATS),
    ) {
        (Some(DateOrder::DayFirst), result, _) | (Some(DateOrder::MonthFirst), _, result) => result,
        (None, Some((first, _)), Some((second, _))) if first != second => {
            return Err(TimeError::Ambiguous(first, second));
        }
        (None, day_first, month_first) => day_first.or(month_first),
    }
    .ok_or(TimeError::Malformed)
}

/// Returns the time at the start of `text`, or midnight, and the remaining text.
fn parse_time_of_day(text: &str) -> (Time, &str) {
    let result = TIME_FORMATS.iter().find_map(|format| {
        let (fields, length) = strtime::BrokenDownTime::parse_prefix(format, text).ok()?;
        Some((fields.to_time().ok()?, text.get(length..)?))
    });
    result.unwrap_or((Time::midnight(), text))
}

fn parse_offset(text: &str) -> Result<Option<Offset>, TimeError> {
    if text.is_empty() {
        return Ok(None);
    }
    if ["Z", "UTC", "GMT"]
        .iter()
        .any(|name| text.eq_ignore_ascii_case(name))
    {
        return Ok(Some(Offset::UTC));
    }
    OFFSET_FORMATS
        .iter()
        .find_map(|format| strtime::parse(format, text).ok()?.offset())
        .map(Some)
        .ok_or(TimeError::Malformed)
}
