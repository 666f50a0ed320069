//! What a conversion preserves of a text id. The ledger stores it, so its encoding is part of the format.

use heronfield_formats::table::is_digits;
use heronfield_protocol::operation::Fingerprint;
use heronfield_protocol::{Digest, TermsDigest};
use heronfield_submission::duplicates::{MAX_EXACT_DIGIT_COUNT, build_row_digest, hash_digit_mask};

/// The numbers by which a spreadsheet stores the days from 2000 to 2099.
const SERIAL_DAYS: std::ops::RangeInclusive<u32> = 36_526..=73_050;
/// The same days as `YYYYMMDD`.
const COMPACT_DAYS: std::ops::RangeInclusive<u32> = 20_000_101..=20_991_231;

/// The most digits of a date.
const DATE_DIGIT_COUNT: usize = 8;

/// The hash of the digits of an id, without leading zeros. Of a long integer, only the exact ones count.
type DigitHash = [u8; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum IdForm {
    /// ASCII text with a letter, or an integer without leading zeros. The digits of `12E3` are those of its value.
    Plain(DigitHash),
    /// Text outside ASCII, another integer, [two numbers](lacks_month), or a number beside what may be a month. A conversion preserves its digits.
    Convertible(DigitHash),
    /// Any other id without a letter, as a date, a time or a fraction is, and text with digits outside ASCII. A conversion preserves nothing.
    Unstable,
}

impl IdForm {
    pub(super) fn classify_id(text: &str) -> Self {
        if let Some(Self::Plain(hash) | Self::Convertible(hash)) =
            expand_exponent(text).map(|value| Self::classify_id(&value))
        {
            return Self::Plain(hash);
        }
        let digits = String::from_iter(text.chars().filter(|next| next.is_numeric()));
        let has_letter = text.contains(char::is_alphabetic);
        if !digits.is_ascii() || !(has_letter || is_digits(text) || lacks_month(text)) {
            return Self::Unstable;
        }
        let number = digits.trim_start_matches('0');
        let exact_digits = number
            .get(..MAX_EXACT_DIGIT_COUNT)
            .filter(|_| !has_letter)
            .unwrap_or(number);
        let digest = Digest::hash_bytes("heronfield/id-digits", exact_digits.as_bytes());
        match text.is_ascii()
            && !may_name_month(text)
            && !may_be_rounded(text)
            && (has_letter || text == number || text == "0")
        {
            true => Self::Plain(digest.0.as_chunks().0[0]),
            false => Self::Convertible(digest.0.as_chunks().0[0]),
        }
    }

    pub(super) fn is_plain(self) -> bool {
        matches!(self, Self::Plain(_))
    }

    pub(super) fn to_fingerprint(self) -> Fingerprint {
        match self {
            Self::Plain([first, second, third]) => [0, first, second, third],
            Self::Convertible([first, second, third]) => [1, first, second, third],
            Self::Unstable => [2, 0, 0, 0],
        }
    }

    pub(super) fn from_fingerprint([tag, hash @ ..]: Fingerprint) -> Self {
        match tag {
            0 => Self::Plain(hash),
            1 => Self::Convertible(hash),
            _ => Self::Unstable,
        }
    }
}

/// The set of the ASCII letters of an id, in either case, whether it may name a month, and whether it [has an exponent](expand_exponent).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct IdLetters(u32);

impl IdLetters {
    const MONTH_FLAG: u32 = 1 << 31;
    const EXPONENT_FLAG: u32 = 1 << 30;

    pub(super) fn from_id(text: &str) -> Self {
        let letters = text.bytes().filter(u8::is_ascii_alphabetic);
        let flags =
            (u32::from(may_name_month(text) || may_spell_day(text) || may_spell_month(text))
                * Self::MONTH_FLAG)
                | (u32::from(expand_exponent(text).is_some()) * Self::EXPONENT_FLAG);
        Self(letters.fold(flags, |bits, letter| {
            bits | 1 << (letter.to_ascii_lowercase() - b'a')
        }))
    }

    pub(super) fn from_fingerprint(fingerprint: Fingerprint) -> Self {
        Self(u32::from_le_bytes(fingerprint))
    }

    pub(super) fn has_month(self) -> bool {
        self.0 & Self::MONTH_FLAG != 0
    }

    pub(super) fn has_exponent(self) -> bool {
        self.0 & Self::EXPONENT_FLAG != 0
    }

    /// A transliteration only adds ASCII letters, and the abbreviation of a month only removes them.
    pub(super) fn may_convert_to(self, other: Self) -> bool {
        let [first, second] =
            [self, other].map(|letters| letters.0 & !(Self::MONTH_FLAG | Self::EXPONENT_FLAG));
        [first, second].contains(&(first & second))
    }
}

/// Returns whether `text` is two numbers of which neither is a month, such as `2027-0017`, or one exceeds a year, such as `20270109-1`.
pub(super) fn lacks_month(text: &str) -> bool {
    text.split_once(['-', '/']).is_some_and(|(first, second)| {
        let numbers = [first, second].map(|part| part.parse::<u128>().ok().filter(|_| is_digits(part)));
        matches!(numbers, [Some(first), Some(second)] if first.min(second) > 12 || first.max(second) > 9999)
    })
}

/// Returns the integer that `text` states with an exponent, such as `12000` for `12E3`.
pub(super) fn expand_exponent(text: &str) -> Option<String> {
    let value = text
        .contains(['e', 'E'])
        .then(|| text.parse::<f64>().ok())??;
    // The fraction of an infinite value is not a number.
    (value.fract() == 0.0).then(|| value.to_string())
}

/// Returns whether `text` ends in a serial number that is no part of a date, a time or a fraction, as `2027-01-09-9` does.
pub(super) fn has_serial_suffix(text: &str) -> bool {
    let prefix = text.trim_end_matches(|next: char| next.is_ascii_digit());
    let separators = Vec::from_iter(prefix.chars().filter(|next| !next.is_ascii_digit()));
    // A fraction has a point that differs from its other separators.
    text.len() - separators.len() > DATE_DIGIT_COUNT
        && prefix.len() < text.len()
        && (separators.iter().all(|next| matches!(next, '-' | '/'))
            || (separators.len() > 1 && separators.iter().all(|&next| next == '.')))
}

/// Returns whether `text` is a long integer with only zeros after its exact digits.
pub(super) fn may_be_rounded(text: &str) -> bool {
    let excess = text.get(MAX_EXACT_DIGIT_COUNT..).unwrap_or_default();
    is_digits(text) && !excess.is_empty() && excess.bytes().all(|digit| digit == b'0')
}

/// Returns whether `text` may be a date as a number, such as `46447` or `20270301`.
pub(super) fn may_be_day_number(text: &str) -> bool {
    text.parse()
        .is_ok_and(|number| SERIAL_DAYS.contains(&number) || COMPACT_DAYS.contains(&number))
}

/// Returns whether `text` has the shape of `5-Jan-27` or `Jan 5, 2027`.
pub(super) fn may_name_day(text: &str) -> bool {
    let parts = Vec::from_iter(
        text.split(|next: char| !next.is_alphanumeric())
            .filter(|part| !part.is_empty()),
    );
    let &[first, second, year] = &parts[..] else {
        return false;
    };
    let is_day_and_month = |day: &str, month: &str| {
        is_digits(day) && day.len() <= 2 && month.chars().all(char::is_alphabetic)
    };
    is_digits(year)
        && matches!(year.len(), 2 | 4)
        && (is_day_and_month(first, second) || is_day_and_month(second, first))
}

/// Returns whether `text` is a word and two numbers that may be a day and a year, as `5-Jan-27` and `06JAN2027` are.
pub(super) fn may_spell_day(text: &str) -> bool {
    let is_day_and_year = |day: &str, year: &str| {
        day.len() <= 2 && matches!(day.parse(), Ok(1..=31)) && matches!(year.len(), 2 | 4)
    };
    matches!(list_numbers_beside_word(text), [Some(first), Some(second), None]
        if is_day_and_year(first, second) || is_day_and_year(second, first))
}

/// Returns whether `text` is a word and a number that may be a day or a year, as `MARCH1` and `JAN2027` are.
fn may_spell_month(text: &str) -> bool {
    matches!(list_numbers_beside_word(text), [Some(number), None, _]
        if number.len() <= 2 || matches!(number.parse(), Ok(2000..2100)))
}

/// Returns the first three runs of digits in `text`, if it has exactly one word, which is long enough for a month.
fn list_numbers_beside_word(text: &str) -> [Option<&str>; 3] {
    let list_runs = |is_member: fn(char) -> bool| {
        let runs = text.split(move |next: char| !is_member(next));
        runs.filter(|run| !run.is_empty())
    };
    let (mut words, mut numbers) = (list_runs(char::is_alphabetic), list_runs(char::is_numeric));
    match [words.next(), words.next()] {
        [Some(word), None] if word.len() >= 3 => std::array::from_fn(|_| numbers.next()),
        _ => [None; 3],
    }
}

/// Returns whether `text` has the shape of `2-Sep` or `Jan-27`, into which a spreadsheet turns `SEPT2` and `JAN27`.
pub(super) fn may_name_month(text: &str) -> bool {
    let is_number = |part: &str| is_digits(part) && part.len() <= 2;
    let is_word = |part: &str| {
        (3..=4).contains(&part.len()) && part.bytes().all(|byte| byte.is_ascii_alphabetic())
    };
    let is_capitalized = |part: &str| {
        part.as_bytes()[0].is_ascii_uppercase() && part.as_bytes()[1].is_ascii_lowercase()
    };
    text.split_once(|next: char| !next.is_ascii_alphanumeric())
        .is_some_and(|(first, second)| {
            let second = second.trim_matches([' ', '.']);
            is_number(first) && is_word(second)
                || is_word(first) && is_capitalized(first) && is_number(second)
        })
}

/// Builds the digest with which the ledger stores the digit mask, the form and the letters of the text id `text`.
pub(crate) fn hash_text_id(text: &str) -> TermsDigest {
    build_row_digest([
        hash_digit_mask(text),
        IdForm::classify_id(text).to_fingerprint(),
        IdLetters::from_id(text).0.to_le_bytes(),
    ])
}
