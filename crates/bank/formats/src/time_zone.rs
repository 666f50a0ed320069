//! The network's business time zone, in which a date or time without an offset is read.

use heronfield_protocol::Timestamp;
use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::{Disambiguation, Offset, TimeZone, TimeZoneDatabase};

use crate::text::Quoted;
use crate::time::{CivilTime, TimeOfDay, format_time};

/// The time zone of the business day. Its rules are compiled into the program, not read from the host.
#[derive(Clone, Debug)]
pub struct BusinessTimeZone {
    time_zone: TimeZone,
    /// Whether the network may already have executed messages whose `CreDtTm` was read as UTC.
    has_utc_history: bool,
}

/// The business day to which a time of day belongs.
#[derive(Clone, Copy)]
pub enum Day {
    /// A stated date, which may have its own offset.
    Stated(CivilTime),
    /// The day that contains this instant.
    Containing(Timestamp),
}

/// Why a time zone cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TimeZoneError {
    /// The name is not in the IANA database.
    #[error("time zone {} is unknown; expected an IANA name such as Europe/Berlin", Quoted(.0))]
    Unknown(String),
    /// A bank's setting contradicts the genesis file.
    #[error(
        "time_zone is {configured:?} in the bank configuration, but {expected:?} in the genesis file"
    )]
    Mismatch {
        /// The name in `bank.toml`.
        configured: String,
        /// The name in the genesis file.
        expected: String,
    },
}

impl BusinessTimeZone {
    /// The time zone of a network that names none.
    pub const UTC: Self = Self {
        time_zone: TimeZone::UTC,
        has_utc_history: false,
    };

    /// Returns the time zone that the genesis file names, else the one that the bank configured,
    /// else UTC.
    pub fn select_zone(
        genesis_name: Option<&str>,
        configured_name: Option<&str>,
    ) -> Result<Self, TimeZoneError> {
        let name = genesis_name.or(configured_name).unwrap_or("UTC");
        if let Some(configured) = configured_name.filter(|other| !other.eq_ignore_ascii_case(name))
        {
            return Err(TimeZoneError::Mismatch {
                configured: configured.into(),
                expected: name.into(),
            });
        }
        let time_zone = TimeZoneDatabase::bundled()
            .get(name)
            .ok()
            .filter(|time_zone| !time_zone.is_unknown())
            .ok_or_else(|| TimeZoneError::Unknown(name.into()))?;
        Ok(Self {
            time_zone,
            has_utc_history: genesis_name.is_none(),
        })
    }

    /// Returns the `created_at` of a message. A bank's setting never makes it later than in UTC:
    /// that would lift a payment whose id has expired above the bank's horizon, to be paid again.
    pub fn resolve_creation_time(&self, time: CivilTime) -> Timestamp {
        match self.has_utc_history {
            true => self
                .resolve_earliest(time)
                .min(Self::UTC.resolve_earliest(time)),
            false => self.resolve_earliest(time),
        }
    }

    /// Returns the first instant that `time` can mean. There are two around a change of offset.
    pub fn resolve_earliest(&self, time: CivilTime) -> Timestamp {
        self.resolve_time(time, Disambiguation::Earlier)
    }

    /// Returns the last instant that `time` can mean.
    pub fn resolve_latest(&self, time: CivilTime) -> Timestamp {
        self.resolve_time(time, Disambiguation::Later)
    }

    /// Returns the occurrence of `time` within `day`, and the one that has the day's date at the offset
    /// of `time`. In Sydney, `14:00Z` on 9 January is 01:00 on the 9th or, at its own offset, on the 10th.
    pub fn list_readings(&self, time: TimeOfDay, day: Day) -> [CivilTime; 2] {
        let (date, day_offset, literal_date) = match day {
            Day::Stated(date) => (date.date_time.date(), date.offset, date.date_time.date()),
            Day::Containing(instant) => (
                self.get_date(instant, None),
                None,
                self.get_date(instant, time.offset),
            ),
        };
        let literal = time.add_date(literal_date);
        let within_day = [0, -1, 1, -2, 2]
            .into_iter()
            .filter_map(|day_count| {
                Some(time.add_date(literal_date.checked_add(day_count.days()).ok()?))
            })
            .find(|&reading| self.get_date(self.resolve_earliest(reading), day_offset) == date);
        [
            within_day
                .filter(|_| time.offset.is_some())
                .unwrap_or(literal),
            literal,
        ]
    }

    /// Returns the instant from which a start time has passed in both `readings`.
    pub fn resolve_start(&self, [first, second]: [CivilTime; 2]) -> Timestamp {
        self.resolve_latest(first).max(self.resolve_latest(second))
    }

    /// Returns the date of the business day that contains `instant`.
    pub fn get_business_date(&self, instant: Timestamp) -> Date {
        self.get_date(instant, None)
    }

    /// Returns the date of `instant` at `offset`, or else in this time zone.
    fn get_date(&self, instant: Timestamp, offset: Option<Offset>) -> Date {
        self.apply_offset(offset)
            .to_datetime(format_time(instant))
            .date()
    }

    /// Saturates outside the range of [`Timestamp`].
    fn resolve_time(&self, time: CivilTime, disambiguation: Disambiguation) -> Timestamp {
        let candidates = self
            .apply_offset(time.offset)
            .to_ambiguous_timestamp(time.date_time);
        Timestamp(match candidates.disambiguate(disambiguation) {
            Ok(instant) => instant.as_microsecond().try_into().unwrap_or(0),
            Err(_) if time.date_time.year() < 0 => 0,
            Err(_) => u64::MAX,
        })
    }

    fn apply_offset(&self, offset: Option<Offset>) -> TimeZone {
        offset.map_or_else(|| self.time_zone.clone(), TimeZone::fixed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::parse_civil_time;

    #[test]
    fn never_date_a_message_later_by_a_bank_setting() {
        for (genesis_name, configured_name, text, expected) in [
            (None, None, "2026-12-01T12:00:00", "12:00"),
            (None, Some("Asia/Tokyo"), "2026-12-01T12:00:00", "03:00"),
            (None, Some("Asia/Tokyo"), "2026-12-01T12:00:00Z", "12:00"),
            (
                None,
                Some("America/New_York"),
                "2026-12-01T12:00:00",
                "12:00",
            ),
            (
                Some("America/New_York"),
                None,
                "2026-12-01T12:00:00",
                "17:00",
            ),
            (Some("Europe/Berlin"), None, "2026-10-25T02:30:00", "00:30"),
        ] {
            let time_zone = BusinessTimeZone::select_zone(genesis_name, configured_name).unwrap();
            let created_at = time_zone.resolve_creation_time(parse_civil_time(text, None).unwrap());
            assert_eq!(
                format_time(created_at).strftime("%R").to_string(),
                expected,
                "{time_zone:?}"
            );
        }
    }

    #[test]
    fn refuse_an_unknown_or_contradicting_name() {
        let select_zone = BusinessTimeZone::select_zone;
        assert!(matches!(
            select_zone(Some("Asia/Tokio"), None),
            Err(TimeZoneError::Unknown(_))
        ));
        assert!(matches!(
            select_zone(Some("UTC"), Some("Asia/Tokyo")),
            Err(TimeZoneError::Mismatch { .. })
        ));
    }
}
