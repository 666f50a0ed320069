//! Recognizes dates in any notation and language, without deciding on one reading.
//!
//! [`parse_time`] accepts only what it can read for certain. This module serves the opposite need:
//! text that may be a date must not be ignored.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::sync::LazyLock;
use std::time::Duration;

use heronfield_protocol::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;

use super::{DateOrder, format_time, parse_time};
use crate::table::{has_subject, is_day_prefix, is_listed, is_scheduling_word, is_subject_word};
use crate::text::{Token, normalize_digits, split_tokens};

/// A local time without an offset is read as UTC, and can then be this far in the future.
const MAX_UTC_OFFSET: Duration = Duration::from_secs(14 * 3600);
/// A two-digit year further ahead is one of the last century, or no year.
const MAX_SHORT_YEAR_DISTANCE: i16 = 10;
/// Digits that spell a date further ahead are more likely to be a number.
const MAX_NUMERIC_YEAR_DISTANCE: i16 = 2;
/// The date whose serial number is zero in a spreadsheet.
const SERIAL_NUMBER_EPOCH: Date = jiff::civil::date(1899, 12, 30);
/// The year before the first of the Japanese era Reiwa.
const REIWA_BASE_YEAR: i16 = 2018;
/// Words inside a date, as in `1st of May`, `1 de mayo` and `5月1日`.
const FILLER_WORDS: [&str; 15] = [
    "st", "nd", "rd", "th", "er", "o", "of", "de", "del", "年", "月", "日", "년", "월", "일",
];
/// The names of each month. Three or more of their first letters abbreviate them.
const MONTH_NAMES: [&str; 12] = [
    "january januari jänner janvier enero janeiro gennaio styczeń stycznia ianuarie tammikuuta ocak январь января січень січня ιανουαρίου",
    "february februari février fevrier febrero fevereiro febbraio luty lutego helmikuuta şubat февраль февраля лютий лютого φεβρουαρίου",
    "march märz maerz mrz mars marts marzo março maart mrt marzec marca martie március maret maaliskuuta март марта березень березня μαρτίου",
    "april avril abril aprile kwiecień kwietnia aprilie április huhtikuuta nisan апрель апреля квітень квітня απριλίου",
    "may mayo maio maggio mei maja május toukokuuta mayıs май мая травень травня μαΐου",
    "june juni juin junio junho giugno czerwiec czerwca iunie június kesäkuuta haziran июнь июня червень червня ιουνίου",
    "july juli juillet julio julho luglio lipiec lipca iulie július heinäkuuta temmuz июль июля липень липня ιουλίου",
    "augustus augusti août aout agosto sierpień sierpnia augusztus agustus elokuuta ağustos август августа серпень серпня αυγούστου",
    "september septembre septiembre setembro settembre wrzesień września szeptember syyskuuta eylül сентябрь сентября вересень вересня σεπτεμβρίου",
    "october oktober octobre octubre outubro ottobre październik października lokakuuta ekim октябрь октября жовтень жовтня οκτωβρίου",
    "november novembre noviembre novembro listopada noiembrie marraskuuta kasım ноябрь ноября листопада νοεμβρίου",
    "december dezember desember décembre decembre diciembre dezembro dicembre grudzień grudnia joulukuuta aralık декабрь декабря грудень грудня δεκεμβρίου",
];
/// The ASCII abbreviations of months in languages that have no entry in `MONTH_NAMES` and write `led.27`:
/// Czech, Croatian, Slovenian, Estonian, Lithuanian, Albanian, Azerbaijani, Uzbek, Turkmen, Basque,
/// Galician, Luxembourgish, Catalan, Latvian and Romansh.
const DOTTED_MONTH_ABBREVIATIONS: &str = "led dub srp pro sij velj vlj tra svi kol ruj stu avg jaan veeb juun juul dets \
    sau saus vas kov bal geg bir lie liep rgp rugp rgs rugs spa spl spal lap lapk grd gru \
    shk pri qer kor korr gsh gush sht tet dhj yan iyn iyl iyun iyul avq sen noy dek few awg \
    urt ots api eka uzt abu ira urr aza abe xan xul mee gruod lapkr juuli juuni veebr maijs ag favr";
/// Beside these labels, `Jan-27` and `Dec 21-27` are nothing but periods.
const PERIOD_LABELS: &str =
    "period month week statement report zeitraum monat période mois periodo período mes";
/// Like the subject of a title, these label a month unless the text is an instruction.
const PERIODIC_PAYMENTS: &str = "fees commission commissions lohn miete paie loyer";
/// A date at most this many days from today is a likely reading.
const MAX_NEAR_DAY_COUNT: i64 = 62;
/// Only after one of these is a second date the end of a period.
const RANGE_CONJUNCTIONS: &str = "to till til until thru through and bis und au à et a al hasta até tot en \
    do až ile y e la по до έως ως până ate tom tm iki kuni līdz đến upto";
/// The words between a label and the first date of a range.
const RANGE_PREPOSITIONS: &str =
    "from between vom von zwischen du entre desde dal van od från fra с от з від από từ";
/// Like the subject of a title, these label a range of dates as the period that is paid for.
const RANGE_LABELS: &str = "range dates pay valid cover covering coverage billing insurance term cycle fortnight \
    dated worked rendered incurred fy kw periode woche okres období wynagrodzenia период період";
/// The heads of German compounds that do so too.
const RANGE_LABEL_SUFFIXES: [&str; 2] = ["abrechnung", "zeitraum"];
/// A text with one of these has neither a period nor a creation date, wherever the word stands.
const RESCHEDULING_WORDS: &str = "postpone postponed postponement defer deferred deferral reschedule rescheduled \
    move moved delay delayed verschoben verlegt reporté reportée reportés reportées";
/// Only the words this near to a date bear on its meaning.
const MAX_WORD_DISTANCE: usize = 8;

static MONTHS_BY_PREFIX: LazyLock<HashMap<&str, i8>> = LazyLock::new(|| {
    let mut months = HashMap::new();
    for (month, names) in (1..).zip(MONTH_NAMES) {
        for name in names.split(' ') {
            for (index, letter) in name.char_indices().skip(2) {
                months
                    .entry(&name[..index + letter.len_utf8()])
                    .or_insert(month);
            }
        }
    }
    months
});

/// How much of a text's context suggests that it is a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DateContext {
    /// An identifier: only a date with a four-digit year, or such as `09-Mar-27`, counts.
    Identifier,
    /// Any value. As the whole value, `20270201` and `1 Feb` count too.
    Value,
    /// A note that has no other subject than its date: `Due 1 Feb` counts too.
    Note,
    /// A title, in which a date without a year counts anywhere.
    Title,
    /// A value that is named as a date: serial numbers, Unix times and `01/02` count too.
    Date,
}

/// Finds dates that lie in the future in every time zone.
#[derive(Clone, Copy)]
pub(crate) struct FutureDateFinder {
    max_time: Timestamp,
    max_date: Date,
    date_order: Option<DateOrder>,
}

impl FutureDateFinder {
    pub(crate) fn new(now: Timestamp, date_order: Option<DateOrder>) -> Self {
        let max_time = now.saturating_add(MAX_UTC_OFFSET);
        Self {
            max_time,
            max_date: Offset::UTC.to_datetime(format_time(max_time)).date(),
            date_order,
        }
    }

    /// Returns whether `text` has a date that is in the future in any reading. The end of a period,
    /// as in `2027-01-01 to 2027-12-31`, does not count.
    pub(crate) fn contains_future_date(&self, text: &str, context: DateContext) -> bool {
        if !text.contains(char::is_numeric) {
            return false;
        }
        let text = normalize_digits(text);
        let tokens = split_date_tokens(&text);
        let is_future = |dates: &[Date]| dates.iter().any(|&date| date > self.max_date);
        if is_future(&self.read_bare_number(&tokens, context))
            || (0..tokens.len())
                .any(|index| is_future(&self.read_short_date(&text, &tokens, index, context)))
        {
            return true;
        }
        let is_rescheduled = LazyCell::new(|| {
            tokens
                .iter()
                .any(|token| is_listed(RESCHEDULING_WORDS, &token.text.to_lowercase()))
        });
        let (mut index, mut period_end_limit) = (0, 0);
        let (mut start_index, mut start_dates) = (0, Vec::new());
        while index + 1 < tokens.len() {
            let Some((length, dates)) = self.read_date(&tokens, index, context) else {
                index += 1;
                continue;
            };
            let is_period_end = (index < period_end_limit
                && !tokens[index].gap.contains([':', ','])
                && (!matches!(context, DateContext::Note | DateContext::Title)
                    || is_period_range(&tokens, [start_index, index], [&start_dates, &dates])))
                || follows_period_start(&tokens, index);
            // A title such as `Export of 08/01/2027` has the day on which the file was made.
            let is_today =
                |&date: &Date| (0..=24).contains(&date.duration_until(self.max_date).as_hours());
            let is_creation_date = context == DateContext::Title
                && dates.iter().any(is_today)
                && !has_scheduling_label(&tokens, index);
            if is_future(&dates) && (!(is_period_end || is_creation_date) || *is_rescheduled) {
                return true;
            }
            if dates.contains(&self.max_date)
                && parse_time(&text, self.date_order).is_ok_and(|time| time > self.max_time)
            {
                return true;
            }
            (start_index, start_dates) = (index, dates);
            index += length;
            let has_conjunction = tokens
                .get(index)
                .is_some_and(|token| is_listed(RANGE_CONJUNCTIONS, token.text) && token.gap == " ");
            period_end_limit = index + 1 + usize::from(has_conjunction);
        }
        false
    }

    /// Reads `20270201` in a title, and `15/02` or `15.02.` in a title or as a whole value. In `01/27` the
    /// current year is no day.
    fn read_short_date(
        &self,
        text: &str,
        tokens: &[Token],
        index: usize,
        context: DateContext,
    ) -> Vec<Date> {
        let is_title = context == DateContext::Title;
        let is_value = matches!(context, DateContext::Value | DateContext::Note);
        let is_part = |token: &Token| token.is_number() && token.text.len() == 2;
        let is_year = |token: &Token| token.text.parse() == Ok(self.max_date.year() % 100);
        // As in `31/12/26` and `Page 01/02`.
        let follows_number = index > 0
            && (tokens[index - 1].is_number()
                || tokens[index - 1].text.eq_ignore_ascii_case("page"));
        match &tokens[index..] {
            [token, ..] if is_title && token.text.len() == 8 => {
                self.read_bare_number(&[Token { gap: "", ..*token }], DateContext::Value)
            }
            [first, second] if is_part(first) && is_part(second) && !follows_number => {
                let is_date = (is_title || (is_value && index == 0))
                    && ((second.gap == "/" && !is_year(second))
                        || (second.gap == "." && text.ends_with('.')));
                let dates =
                    is_date.then(|| self.read_day_and_month(&tokens[index..], DateContext::Date));
                dates.unwrap_or_default()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the token count and the readings of the date that starts at `index`.
    fn read_date(
        &self,
        tokens: &[Token],
        index: usize,
        context: DateContext,
    ) -> Option<(usize, Vec<Date>)> {
        let previous = index.checked_sub(1).map(|index| tokens[index]);
        // As in `INV-2027-02-01` or `10.1.2.27`.
        let is_inside_code = previous.is_some_and(|previous| {
            matches!(tokens[index].gap, "-" | "." | "/" | "_")
                && !previous.text.contains(char::is_lowercase)
                && (context != DateContext::Title || previous.is_number())
        });
        if is_inside_code {
            return None;
        }
        let is_reiwa = previous.is_some_and(|token| matches!(token.text, "令和" | "R"));
        let base_year = if is_reiwa { REIWA_BASE_YEAR } else { 2000 };
        // A range of days with a four-digit year is read as its first day.
        let is_range = starts_with_day_range(&tokens[index..]);
        let year_offset = if is_range { 3 } else { 2 };
        let year = tokens
            .get(index + year_offset)
            .filter(|year| !is_range || year.text.len() == 4);
        if let Some(&year) = year {
            let range_start = [tokens[index], tokens[index + 1], year];
            let date_tokens = if is_range {
                &range_start
            } else {
                &tokens[index..]
            };
            let dates = self.read_full_date(date_tokens, base_year, context);
            if !dates.is_empty() {
                return Some((year_offset + 1, dates));
            }
        }
        let mut dates = self.read_day_and_month(&tokens[index..], context);
        let is_month = self.is_started_month(tokens[index], tokens[index + 1]);
        let is_period = match context {
            DateContext::Identifier | DateContext::Value => true,
            DateContext::Note | DateContext::Title => {
                (is_range || is_month) && self.is_period(tokens, index, &dates)
            }
            DateContext::Date => false,
        };
        let is_date_expected = match context {
            DateContext::Identifier => false,
            _ if is_period && is_month => false,
            DateContext::Value => tokens.len() == year_offset,
            DateContext::Note | DateContext::Title | DateContext::Date => true,
        };
        if is_range && !is_period {
            // `Sep 5-27` is also a day and its year.
            let days = self.read_full_date(&tokens[index..index + 3], base_year, context);
            let max_year = self.max_date.year() + MAX_NUMERIC_YEAR_DISTANCE;
            dates.extend(days.into_iter().filter(|date| date.year() <= max_year));
        }
        (is_date_expected && !dates.is_empty()).then_some((year_offset, dates))
    }

    /// Recognizes a month of this or the previous year that has begun, as spreadsheets write it: `Jan-27`.
    fn is_started_month(&self, month: Token, year: Token) -> bool {
        let age = year
            .text
            .parse()
            .map(|year: i16| self.max_date.year() % 100 - year);
        !month.is_number()
            && matches!(year.gap, "-" | ".-")
            && parse_month(month.text).is_some_and(|month| {
                age == Ok(1) || (age == Ok(0) && month <= self.max_date.month())
            })
    }

    /// Returns whether the range of days or the started month at `index` is nothing but a period. `days` are
    /// the readings of its first two tokens.
    fn is_period(&self, tokens: &[Token], index: usize, days: &[Date]) -> bool {
        let label = find_label(tokens, index);
        if is_listed(PERIOD_LABELS, &label) {
            return true;
        }
        if is_day_prefix(&label) || has_scheduling_word(tokens, index) {
            return false;
        }
        let is_near = days.iter().any(|day| {
            day.duration_until(self.max_date).as_hours().abs() <= 24 * MAX_NEAR_DAY_COUNT
        });
        let month = parse_month(tokens[index].text);
        if starts_with_day_range(&tokens[index..]) {
            let [start, end] = [1, 2].map(|offset| parse_day(tokens[index + offset].text));
            return is_near
                || (start == Some(1) && end >= Some(if month == Some(2) { 28 } else { 30 }));
        }
        let is_current = month == Some(self.max_date.month())
            && tokens[index + 1].text.parse() == Ok(self.max_date.year() % 100);
        (is_current || !is_near)
            && (label.is_empty() || is_subject_word(&label) || is_listed(PERIODIC_PAYMENTS, &label))
    }

    fn read_full_date(&self, tokens: &[Token], base_year: i16, context: DateContext) -> Vec<Date> {
        let [first, second, third, rest @ ..] = tokens else {
            return Vec::new();
        };
        let is_numeric = [first, second, third].iter().all(|token| token.is_number());
        let has_long_year = first.text.len() == 4 && first.is_number() || third.text.len() == 4;
        let continues = rest
            .first()
            .is_some_and(|next| next.is_number() && matches!(next.gap, "-" | "." | "/" | ":"));
        let has_date_gaps =
            !is_numeric || (second.gap == third.gap && (second.gap != " " || has_long_year));
        let may_be_code =
            context == DateContext::Identifier && (second.is_number() || second.gap.is_empty());
        if !(has_date_gaps && is_date_gap(second.gap) && is_date_gap(third.gap))
            || (is_numeric && second.gap.contains(','))
            || (!has_long_year && (continues || may_be_code))
        {
            return Vec::new();
        }
        let build_date = |year: &Token, month: &Token, day: &Token, max_distance: i16| {
            let number = year.text.parse::<i16>().ok()?;
            let year = match year.text.len() {
                4 => Some(number).filter(|year| (1900..3000).contains(year))?,
                length if length == 2 || base_year == REIWA_BASE_YEAR => match base_year + number {
                    year if year <= self.max_date.year() + max_distance => year,
                    year => year - 100,
                },
                _ => return None,
            };
            // A word in an unknown language may name the last month.
            let is_unknown_month = || {
                let is_foreign = context == DateContext::Date || !month.text.is_ascii();
                has_long_year && is_foreign && !month.is_number() && month.gap.ends_with(' ')
            };
            let month = parse_month(month.text).or_else(|| is_unknown_month().then_some(12))?;
            Date::new(year, month, parse_day(day.text)?).ok()
        };
        let day_first = build_date(third, second, first, MAX_SHORT_YEAR_DISTANCE);
        let month_first = build_date(third, first, second, MAX_SHORT_YEAR_DISTANCE)
            .filter(|_| parse_month(first.text).is_some());
        let year_first = build_date(first, second, third, 0);
        let is_dotted = second.gap.starts_with('.');
        let date_order = self.date_order.or(is_dotted.then_some(DateOrder::DayFirst));
        let mut dates = select_readings(day_first, month_first, date_order);
        if dates.is_empty() || (is_numeric && self.date_order.is_none() && !is_dotted) {
            dates.extend(year_first);
        }
        if base_year == REIWA_BASE_YEAR {
            dates.extend(build_date(first, second, third, MAX_SHORT_YEAR_DISTANCE));
        }
        dates
    }

    /// Reads `1 Feb`, `Feb 1` or `2月1日` as the nearest such day.
    fn read_day_and_month(&self, tokens: &[Token], context: DateContext) -> Vec<Date> {
        let [first, second, ..] = tokens else {
            return Vec::new();
        };
        let is_numeric = first.is_number() && second.is_number();
        let is_named = second.gap == "月";
        let is_word =
            |token: &Token| token.text.len() == 3 && token.text.starts_with(char::is_lowercase);
        if !is_date_gap(second.gap)
            || second.gap.contains(',')
            || (is_numeric && !is_named && (context != DateContext::Date || tokens.len() > 2))
            || (context == DateContext::Title
                && ((is_word(first) && second.gap != "-") || (is_word(second) && tokens.len() > 2)))
        {
            return Vec::new();
        }
        let build_date = |month: &Token, day: &Token| {
            let (month, day) = (parse_month(month.text)?, parse_day(day.text)?);
            (-1..=1)
                .filter_map(|offset| Date::new(self.max_date.year() + offset, month, day).ok())
                .min_by_key(|&date| self.max_date.duration_until(date).abs())
        };
        let date_order = is_named
            .then_some(DateOrder::MonthFirst)
            .or(self.date_order);
        select_readings(
            build_date(second, first),
            build_date(first, second),
            date_order,
        )
    }

    /// Reads `20270201`, `01022027`, `270201`, the serial number of a spreadsheet or a Unix time.
    fn read_bare_number(&self, tokens: &[Token], context: DateContext) -> Vec<Date> {
        let Some(first) = tokens.first().filter(|token| token.is_number()) else {
            return Vec::new();
        };
        let (digits, is_named) = (first.text, context == DateContext::Date);
        let is_whole = matches!(tokens.get(1), None | Some(Token { text: "T", .. }));
        let parse_digits = |format| Date::strptime(format, &digits[..digits.len().min(8)]).ok();
        let number = digits.parse::<i64>().unwrap_or(0);
        let mut dates = match digits.len() {
            _ if context == DateContext::Identifier || !first.gap.is_empty() => Vec::new(),
            8 | 12 | 14 if is_named || is_whole => {
                let mut dates = Vec::from_iter(parse_digits("%Y%m%d"));
                if is_named && dates.is_empty() {
                    let (day_first, month_first) = (parse_digits("%d%m%Y"), parse_digits("%m%d%Y"));
                    dates = select_readings(day_first, month_first, self.date_order);
                }
                dates
            }
            6 if is_named => {
                let (day_first, month_first) = (parse_digits("%d%m%y"), parse_digits("%m%d%y"));
                let mut dates = select_readings(day_first, month_first, self.date_order);
                dates.extend(parse_digits("%y%m%d"));
                dates
            }
            5 if is_named => Vec::from_iter(
                SERIAL_NUMBER_EPOCH
                    .checked_add(jiff::Span::new().days(number))
                    .ok(),
            ),
            length @ (10 | 13) if is_named => {
                let seconds = if length == 13 { number / 1000 } else { number };
                let instant = jiff::Timestamp::from_second(seconds).ok();
                Vec::from_iter(instant.map(|instant| Offset::UTC.to_datetime(instant).date()))
            }
            _ => Vec::new(),
        };
        dates.retain(|date| date.year() <= self.max_date.year() + MAX_NUMERIC_YEAR_DISTANCE);
        dates
    }
}

/// Returns whether `text` is a date or a time in a form that spreadsheets write, as they save the
/// cells `2027-01`, `3/4` and `12:30`.
pub(crate) fn is_spreadsheet_date(text: &str) -> bool {
    const MAX_DATE_BYTES: usize = 48;
    if text.len() > MAX_DATE_BYTES || text.contains('_') || text.parse::<u128>().is_ok() {
        return false;
    }
    let tokens = split_date_tokens(text);
    let is_month_name = |token: &Token| {
        !token.is_number()
            && token.text.contains(char::is_lowercase)
            && parse_month(token.text).is_some()
            // Spreadsheets abbreviate `listopad` as `lis`.
            && !token.text.eq_ignore_ascii_case("list")
    };
    let has_date_gaps = |tokens: &[Token]| tokens[1..].iter().all(|token| is_date_gap(token.gap));
    match &tokens[..] {
        [first, ..] if !first.gap.is_empty() => false,
        [first, second] if second.gap == "月" => first.is_number() && second.is_number(),
        [first, second] if has_date_gaps(&tokens) && !second.gap.is_empty() => {
            // A short word may be a month in any language if it has other letters than ASCII, as in
            // `úno.27`.
            let is_abbreviation = first.text.chars().all(char::is_lowercase)
                && matches!(second.gap, "." | ".-")
                && (is_listed(DOTTED_MONTH_ABBREVIATIONS, first.text)
                    || (!first.text.is_ascii() && (3..=4).contains(&first.text.chars().count())));
            let has_long_year =
                second.gap == " " && second.text.len() == 4 && second.text.starts_with("20");
            ((is_month_name(first) || is_abbreviation)
                && second.is_number()
                && second.text.len() == 2)
                || (is_month_name(first) && has_long_year)
                || (parse_day(first.text).is_some() && is_month_name(second))
        }
        [year, month, _] if year.is_number() && year.text.len() == 4 && month.gap.is_empty() => {
            false
        }
        [_, _, _, time @ ..] if time.is_empty() || is_time_of_day(time) => {
            let finder = FutureDateFinder::new(Timestamp(0), None);
            !finder
                .read_full_date(&tokens[..3], 2000, DateContext::Value)
                .is_empty()
                || is_time_of_day(&tokens)
        }
        _ => is_time_of_day(&tokens),
    }
}

/// Returns whether `text` names dates or months and nothing else, as `January to March 2027` does.
pub(crate) fn is_period_text(text: &str) -> bool {
    let tokens = split_date_tokens(text);
    tokens.iter().enumerate().all(|(index, token)| {
        token.is_number()
            || parse_month(token.text).is_some()
            || (index + 1 < tokens.len() && (token.text.len() == 1 || is_conjunction(token.text)))
    })
}

/// Returns the words of `text` that are no part of a date, separated by spaces.
pub(crate) fn remove_date_tokens(text: &str) -> String {
    let tokens = split_date_tokens(text).into_iter();
    let words = tokens.filter(|token| !token.is_number() && !is_month_word(token.text));
    Vec::from_iter(words.map(|token| token.text)).join(" ")
}

/// Returns whether `word` is the name of a month, or abbreviates one.
pub(crate) fn is_month_word(word: &str) -> bool {
    MONTHS_BY_PREFIX.contains_key(word.to_lowercase().as_str())
}

/// Returns the lower-case word that labels the date at `index`, as in `Payroll for Jan-27` and `Jan-27 payroll`.
fn find_label(tokens: &[Token], index: usize) -> String {
    let mut words = tokens[..index]
        .iter()
        .rev()
        .take(2)
        .map(|token| token.text.to_lowercase());
    let next_word = || {
        tokens[index..]
            .iter()
            .skip(1)
            .take(3)
            .find(|token| !token.is_number())
    };
    let label = match index {
        0 => next_word().map(|token| token.text.to_lowercase()),
        _ => words.find(|word| word != "for"),
    };
    label.unwrap_or_default()
}

/// Returns whether a word near `index` says when to pay. `Payment` and `pay run` only name the subject.
fn has_scheduling_word(tokens: &[Token], index: usize) -> bool {
    let end_index = tokens.len().min(index + MAX_WORD_DISTANCE);
    (index.saturating_sub(MAX_WORD_DISTANCE)..end_index).any(|index| {
        let word = tokens[index].text.to_lowercase();
        let is_pay_run = word == "pay"
            && tokens
                .get(index + 1)
                .is_some_and(|next| next.text.eq_ignore_ascii_case("run"));
        is_scheduling_word(&word) && !is_subject_word(&word) && !is_pay_run
    })
}

/// Returns whether two consecutive dates, with these token indexes and readings, are labeled as a period.
/// After an unknown label, as in `Payroll slipped from A to B`, the second may be the day of the payments.
fn is_period_range(
    tokens: &[Token],
    [start_index, end_index]: [usize; 2],
    [start_dates, end_dates]: [&[Date]; 2],
) -> bool {
    let is_any = |token: &Token, terms| is_listed(terms, &token.text.to_lowercase());
    let is_known = |token: &Token| {
        let word = token.text.to_lowercase();
        is_listed(RANGE_LABELS, &word)
            || RANGE_LABEL_SUFFIXES
                .iter()
                .any(|suffix| word.ends_with(suffix))
            || is_any(token, PERIODIC_PAYMENTS)
            || has_subject(token.text)
            || token.text.strip_suffix('s').is_some_and(has_subject)
    };
    let prefix = &tokens[start_index.saturating_sub(MAX_WORD_DISTANCE)..start_index];
    let mut words = prefix.iter().rev().filter(|token| {
        !token.is_number()
            && token.text.len() > 1
            && !is_any(token, RANGE_PREPOSITIONS)
            && !is_any(token, "for the in and all für")
    });
    let label = words.next();
    let gap = tokens[end_index].gap;
    if label.is_some_and(|label| is_any(label, PERIOD_LABELS)) {
        return true;
    }
    // An arrow states a change.
    if gap.contains(|next| matches!(next, '>' | '\u{2190}'..='\u{21ff}' | '\u{2794}'..='\u{27ff}'))
    {
        return false;
    }
    // Other punctuation, such as a dash, states a range.
    let Some(label) = label.filter(|_| gap.trim().is_empty()) else {
        return true;
    };
    let has_whole_months = start_dates.iter().any(|date| date.day() == 1)
        && end_dates.iter().any(|&date| date == date.last_of_month());
    if prefix
        .last()
        .is_some_and(|token| is_any(token, RANGE_PREPOSITIONS))
    {
        // An unknown word before the label, in the same clause, is a name or a verb.
        let mut next_gap = label.gap;
        let mut words =
            words.take_while(|word| std::mem::replace(&mut next_gap, word.gap).trim().is_empty());
        is_known(label) && (has_whole_months || words.all(is_known))
    } else {
        is_known(label) || (has_whole_months && label.text.starts_with(char::is_uppercase))
    }
}

/// Returns whether the label of the date at `index` says when to pay, as `Execute on` and `Release date` do.
fn has_scheduling_label(tokens: &[Token], index: usize) -> bool {
    let mut words = tokens[..index]
        .iter()
        .rev()
        .take(MAX_WORD_DISTANCE)
        .map(|token| token.text.to_lowercase());
    let label = words.find(|word| !is_day_prefix(word) && !is_listed("for datum", word));
    label.is_some_and(|label| {
        let mut stems = ["", "d", "ed"]
            .into_iter()
            .filter_map(|suffix| label.strip_suffix(suffix));
        stems.any(is_scheduling_word) && !is_subject_word(&label)
    })
}

/// Recognizes `December 1-31`. The date `Dec-01-31` has equal gaps.
fn starts_with_day_range(tokens: &[Token]) -> bool {
    matches!(tokens, [month, start, end, ..]
        if start.gap.ends_with(' ')
            && matches!(end.gap.trim(), "-" | "\u{2013}")
            && is_month_word(month.text)
            && are_ascending_days(start, end))
}

fn are_ascending_days(start: &Token, end: &Token) -> bool {
    parse_day(start.text)
        .zip(parse_day(end.text))
        .is_some_and(|(start, end)| start < end)
}

/// Recognizes the end of a period in `1.-31. Januar` and `period ending 31 January`.
fn follows_period_start(tokens: &[Token], index: usize) -> bool {
    match &tokens[..index] {
        [.., _, last] if last.text.eq_ignore_ascii_case("ending") => true,
        [.., last] => {
            tokens[index].gap.contains(['-', '\u{2013}'])
                && matches!(last.gap, "" | " " | ": ")
                && are_ascending_days(last, &tokens[index])
                && tokens[index].gap != " - "
        }
        [] => false,
    }
}

/// Recognizes `9:30`, `09:30:00` and `9:30:00 AM`.
fn is_time_of_day(tokens: &[Token]) -> bool {
    let numbers = match tokens {
        [numbers @ .., last] if matches!(last.text, "AM" | "PM") => numbers,
        numbers => numbers,
    };
    let is_part = |token: &Token| token.gap == ":" && token.is_number() && token.text.len() == 2;
    matches!(numbers, [hour, parts @ ..]
        if hour.is_number() && hour.text.len() <= 2 && (1..=2).contains(&parts.len()) && parts.iter().all(is_part))
}

/// Returns the reading in `date_order` if it is valid, and else each valid one.
fn select_readings(
    day_first: Option<Date>,
    month_first: Option<Date>,
    date_order: Option<DateOrder>,
) -> Vec<Date> {
    match (date_order, day_first, month_first) {
        (Some(DateOrder::DayFirst), Some(date), _)
        | (Some(DateOrder::MonthFirst), _, Some(date)) => vec![date],
        _ => day_first.into_iter().chain(month_first).collect(),
    }
}

/// Splits `text` into tokens. A filler word becomes part of the gap before the next token.
fn split_date_tokens(text: &str) -> Vec<Token<'_>> {
    let (mut tokens, mut filler) = (Vec::<Token>::new(), None);
    for token in split_tokens(text) {
        if !tokens.is_empty() && FILLER_WORDS.contains(&token.text) {
            filler = Some(token.text);
            continue;
        }
        let gap = match filler.take() {
            Some(word) if word.is_ascii() => " ",
            // Both gaps of `2027年2月1日` must be equal.
            Some(_) => "月",
            None => token.gap,
        };
        tokens.push(Token { gap, ..token });
    }
    tokens
}

fn is_date_gap(gap: &str) -> bool {
    matches!(
        gap,
        "" | " " | "-" | "/" | "." | "_" | ". " | ".-" | ", " | "," | " / " | "\u{2013}" | "月"
    )
}

/// Recognizes `to`, `bis` or `until` between two dates by its length.
fn is_conjunction(word: &str) -> bool {
    word == "through"
        || (word.chars().count() <= 5
            && word.chars().all(char::is_lowercase)
            && word != "pay"
            && word != "due")
}

fn parse_day(text: &str) -> Option<i8> {
    text.parse()
        .ok()
        .filter(|day| text.len() <= 2 && (1..=31).contains(day))
}

fn parse_month(text: &str) -> Option<i8> {
    if text.starts_with(|character: char| character.is_ascii_digit()) {
        return parse_day(text).filter(|&month| month <= 12);
    }
    MONTHS_BY_PREFIX.get(text.to_lowercase().as_str()).copied()
}
