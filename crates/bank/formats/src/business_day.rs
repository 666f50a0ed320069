//! Business days: the calendar days of the network's time zone, numbered from its genesis.

use heronfield_protocol::Timestamp;
pub use jiff::civil::Date;

use crate::text::Quoted;
use crate::time::CivilTime;
use crate::time_zone::BusinessTimeZone;

/// One business day. Each block time belongs to exactly one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BusinessDay {
    /// The value date of its entries.
    pub date: Date,
    /// 1 for the day of the genesis, and consecutive from there.
    pub number: u32,
    /// Its first instant.
    pub start: Timestamp,
    /// The first instant of the next day.
    pub end: Timestamp,
}

/// Why a text or a date names no business day.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DayError {
    /// The text is no date.
    #[error("expected a date such as 2027-01-31, found {}", Quoted(.0))]
    Malformed(String),
    /// The network did not exist yet.
    #[error("date={date} is before the network's first business day, {first_date}")]
    BeforeGenesis {
        /// The requested date.
        date: Date,
        /// The date of the genesis.
        first_date: Date,
    },
}

/// Parses `YYYY-MM-DD`. A time of day is refused, because its offset could change the date.
pub fn parse_date(text: &str) -> Result<Date, DayError> {
    Date::strptime("%Y-%m-%d", text).map_err(|_| DayError::Malformed(text.into()))
}

impl BusinessTimeZone {
    /// Returns the day `date` of the network that began at `genesis_time`.
    pub fn build_business_day(
        &self,
        date: Date,
        genesis_time: Timestamp,
    ) -> Result<BusinessDay, DayError> {
        let first_date = self.get_business_date(genesis_time);
        let day_count = u32::try_from((date - first_date).get_days())
            .map_err(|_| DayError::BeforeGenesis { date, first_date })?;
        Ok(BusinessDay {
            date,
            number: day_count + 1,
            start: self.find_day_start(date),
            end: date
                .tomorrow()
                .map_or(Timestamp(u64::MAX), |next| self.find_day_start(next)),
        })
    }

    fn find_day_start(&self, date: Date) -> Timestamp {
        self.resolve_period_bound(CivilTime {
            date_time: date.into(),
            offset: None,
        })
    }

    /// Returns the first instant that `time` can mean on its date. A change of offset can skip midnight, or repeat it.
    pub fn resolve_period_bound(&self, time: CivilTime) -> Timestamp {
        Some(self.resolve_earliest(time))
            .filter(|&start| self.get_business_date(start) == time.date_time.date())
            .unwrap_or_else(|| self.resolve_latest(time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::parse_time;

    const HOUR_US: u64 = 3_600_000_000;

    #[test]
    fn cover_each_instant_once_across_changes_of_offset() {
        let genesis_time = parse_time("2023-01-01T12:00:00Z", None).unwrap();
        // Havana skips and repeats midnight itself.
        for name in ["Europe/Berlin", "America/Havana", "America/Santiago"] {
            let zone = BusinessTimeZone::select_zone(Some(name), None).unwrap();
            let dates = parse_date("2023-01-01")
                .unwrap()
                .series(jiff::Span::new().days(1));
            let build_day = |date| zone.build_business_day(date, genesis_time).unwrap();
            let days = Vec::from_iter(dates.take(365).map(build_day));
            for (number, day) in (1..).zip(&days) {
                assert_eq!(day.number, number);
                let instants = [day.start.0 - 1, day.start.0, day.end.0 - 1, day.end.0];
                let is_inside =
                    instants.map(|time| zone.get_business_date(Timestamp(time)) == day.date);
                assert_eq!(is_inside, [false, true, true, false], "{name} {day:?}");
            }
            let hours = days.iter().map(|day| (day.end.0 - day.start.0) / HOUR_US);
            let mut unusual_hours = Vec::from_iter(hours.filter(|&hour_count| hour_count != 24));
            unusual_hours.sort_unstable();
            assert_eq!(unusual_hours, [23, 25], "{name}");
        }
    }

    #[test]
    fn refuse_other_spellings_and_days_before_the_genesis() {
        for text in ["03/04/2027", "2027-02-30", "2027-01-31T23:00:00-05:00", ""] {
            assert_eq!(parse_date(text), Err(DayError::Malformed(text.into())));
        }
        let genesis_time = parse_time("2027-01-01T12:00:00Z", None).unwrap();
        let build_day = |text| {
            BusinessTimeZone::UTC.build_business_day(parse_date(text).unwrap(), genesis_time)
        };
        assert!(matches!(
            build_day("2026-12-31"),
            Err(DayError::BeforeGenesis { .. })
        ));
        assert_eq!(build_day("9999-12-31").unwrap().end, Timestamp(u64::MAX));
    }
}
