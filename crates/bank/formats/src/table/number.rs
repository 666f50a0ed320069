//! Rewrites numbers as spreadsheets format them into plain decimals.

use std::borrow::Cow;

/// The character between the integer part and the fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    /// `1,250.75`
    Point,
    /// `1.250,75`
    Comma,
}

impl DecimalSeparator {
    fn to_char(self) -> char {
        match self {
            Self::Point => '.',
            Self::Comma => ',',
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum NumberError {
    #[error("is not a decimal number (a currency symbol must be that of the row's currency)")]
    Malformed,
    #[error(
        "is ambiguous: {0:?} may separate thousands or decimals; \
         write thousands without it, as in 1250, and decimals as in 1.25 or 1.2500, \
         or pass --decimal-separator"
    )]
    Ambiguous(char),
    #[error("is in scientific notation, which may have lost digits; format the column as text")]
    Scientific,
    #[error(
        "is ambiguous: the mark after the currency may end an abbreviation or start the decimals; \
         write the value without the currency"
    )]
    MarkAfterLabel,
    #[error(
        "is ambiguous: the letter may be a currency symbol or a multiplier; \
         write the value in full without it"
    )]
    Multiplier,
}

/// Group separators that are never decimal separators.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '\u{2019}'];

/// Splits off a sign written as `+1`, `-1`, `−1`, `1-` or `(1)`. Returns whether it is negative.
pub(super) fn split_sign(text: &str) -> (bool, &str) {
    let magnitude = text
        .strip_prefix(['-', '\u{2212}'])
        .or_else(|| text.strip_suffix('-'))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    match magnitude {
        Some(magnitude) => (true, magnitude.trim()),
        None => (false, text.strip_prefix('+').unwrap_or(text)),
    }
}

/// Rewrites the unsigned number `text` as `digits[.digits]`.
pub(super) fn normalize_decimal(
    text: &str,
    separator: Option<DecimalSeparator>,
) -> Result<Cow<'_, str>, NumberError> {
    if is_digits(text) {
        return Ok(Cow::Borrowed(text));
    }
    if text.contains(['e', 'E']) && text.replace(',', ".").parse::<f64>().is_ok() {
        return Err(NumberError::Scientific);
    }
    let separator = match separator {
        Some(separator) => separator,
        None => infer_decimal_separator(text)?,
    };
    let (integer, fraction) = text.split_once(separator.to_char()).unwrap_or((text, "0"));
    if !is_digits(fraction) {
        return Err(NumberError::Malformed);
    }
    if is_digits(integer) && separator == DecimalSeparator::Point {
        return Ok(Cow::Borrowed(text));
    }
    let integer = match integer {
        "" if !text.is_empty() => "0".to_owned(),
        _ => remove_group_separators(integer)?,
    };
    Ok(Cow::Owned(match text.contains(separator.to_char()) {
        true => format!("{integer}.{fraction}"),
        false => integer,
    }))
}

fn infer_decimal_separator(text: &str) -> Result<DecimalSeparator, NumberError> {
    use DecimalSeparator::{Comma, Point};

    let Some(index) = text.rfind(['.', ',']) else {
        return Ok(Point);
    };
    let (before, after) = (&text[..index], &text[index + 1..]);
    let (last, other) = if text.as_bytes()[index] == b'.' {
        (Point, Comma)
    } else {
        (Comma, Point)
    };
    // Zero padding hides no grouping: `001,250` and `000,250` are as ambiguous as `1,250`.
    let may_be_group =
        is_digits(before) && before != "0" && before.trim_start_matches('0').len() <= 3;
    if before.contains(last.to_char()) {
        Ok(other)
    } else if may_be_group && is_digits(after) && after.len() == 3 {
        Err(NumberError::Ambiguous(last.to_char()))
    } else {
        Ok(last)
    }
}

/// Returns the mark of a number such as `1250,000`. Unless the currency has three decimals, it precedes either an excess
/// zero, or the only group that the writer has separated.
pub(super) fn find_partial_group_mark(text: &str) -> Option<char> {
    ['.', ','].into_iter().find(|&mark| {
        text.split_once(mark).is_some_and(|(before, after)| {
            is_digits(before)
                && before.len() > 3
                && is_digits(after)
                && after.len() == 3
                && after.ends_with('0')
        })
    })
}

/// Accepts groups of three digits, and the Indian grouping `12,34,567`, which never uses points.
fn remove_group_separators(integer: &str) -> Result<String, NumberError> {
    if is_digits(integer) {
        return Ok(integer.to_owned());
    }
    let separator = integer
        .chars()
        .find(|character| matches!(character, '.' | ',') || GROUP_SEPARATORS.contains(character))
        .ok_or(NumberError::Malformed)?;
    let groups: Vec<&str> = integer.split(separator).collect();
    let [first, middle @ .., last] = &groups[..] else {
        return Err(NumberError::Malformed);
    };
    let middle_lengths: &[usize] = if separator == '.' { &[3] } else { &[2, 3] };
    let is_valid = is_leading_group(first)
        && last.len() == 3
        && middle_lengths
            .iter()
            .any(|&length| middle.iter().all(|group| group.len() == length))
        && groups.iter().all(|group| is_digits(group));
    is_valid
        .then(|| groups.concat())
        .ok_or(NumberError::Malformed)
}

fn is_leading_group(text: &str) -> bool {
    is_digits(text) && text.len() <= 3 && !text.starts_with('0')
}

/// Returns whether `text` consists of one or more ASCII digits.
pub fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Rewrites `12.50` as `12.5` and `12.00` as `12`.
pub fn remove_trailing_zeros(decimal: &str) -> &str {
    match decimal.contains('.') {
        true => decimal.trim_end_matches('0').trim_end_matches('.'),
        false => decimal,
    }
}
