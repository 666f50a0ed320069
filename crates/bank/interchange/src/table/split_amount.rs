//! Recognizes an amount with an unquoted comma, such as `1,250.50` or `12,50`.
//!
//! The comma shifts the later values to the right. If the row omits its last fields, the field count
//! does not reveal that, so the row is refused whenever both readings are valid.

use std::io::BufRead;

use heronfield_protocol::Currency;

use super::number::{DecimalSeparator, NumberError, normalize_decimal, remove_trailing_zeros};
use super::record::RecordReader;
use super::scale::states_scale;
use super::vocabulary::{AMOUNT_COLUMNS, Words};
use super::{Cell, CurrencyMention, TableError};
use crate::text::split_tokens;

/// The Indian grouping of the largest amount has this many commas.
const MAX_COMMA_COUNT: usize = 8;
/// The decimal places of an unknown currency are at most those of a dinar.
const MAX_DECIMAL_PLACES: usize = 3;

/// `field_indexes` has the field of each of `cells`, and `currency` is that of the row.
pub(super) fn check_amounts(
    record: &RecordReader<impl BufRead>,
    cells: &[Cell],
    field_indexes: &[Option<usize>],
    currency: Option<Currency>,
) -> Result<(), TableError> {
    let fields = cells
        .iter()
        .zip(field_indexes)
        .filter_map(|(cell, &index)| Some((cell, index?)));
    for (cell, index) in fields.clone() {
        let is_amount = AMOUNT_COLUMNS.contains(&cell.column_name);
        if cell.separator != b',' || !(is_amount || cell.column_name.ends_with("_account")) {
            continue;
        }
        let parts = (index + 1..=index + MAX_COMMA_COUNT)
            .map(|index| record.get_field(index))
            .take_while(|part| part.trim_ascii().first().is_some_and(u8::is_ascii_digit));
        let mut text = String::new();
        for (comma_count, part) in (1..).zip(parts) {
            // Each later column must still have a value of its kind.
            let mut later_fields = fields
                .clone()
                .filter(|&(_, later_index)| later_index > index);
            let can_shift = later_fields.all(|(later, later_index)| {
                can_replace(
                    later,
                    record.get_field(later_index + comma_count).trim_ascii(),
                )
            });
            if !can_shift {
                continue;
            }
            text.clear();
            text.push_str(cell.text);
            for index in index + 1..=index + comma_count {
                text.push(',');
                text.push_str(String::from_utf8_lossy(record.get_field(index)).trim_end());
            }
            let is_split = if is_amount {
                has_amount_shape(cell, &text.replace(", ", ","), currency)
            } else {
                // `2,400,50.00` is an account and an amount, or has a reference that looks like money.
                let mut amounts = fields.clone().filter(|&(later, later_index)| {
                    later_index > index && later.column_name == "amount"
                });
                part.len() == 3
                    && normalize_decimal(&text, Some(DecimalSeparator::Point)).is_ok()
                    && amounts
                        .any(|(_, index)| has_two_decimals(record.get_field(index + comma_count)))
            };
            if is_split && record.contains_unquoted(&text) {
                return Err(cell.create_error(format_args!(
                    "may continue after the comma, as {text}; quote the amount, or write it with a \
                     decimal point and no comma"
                )));
            }
        }
    }
    Ok(())
}

fn has_two_decimals(value: &[u8]) -> bool {
    matches!(value.trim_ascii(), [integer @ .., b'.', b'0'..=b'9', b'0'..=b'9']
        if integer.iter().all(u8::is_ascii_digit))
}

/// Returns whether `value` could stand in the column of `cell`.
fn can_replace(cell: &Cell, value: &[u8]) -> bool {
    match cell.column_name {
        "reference" => true,
        _ if cell.text.is_empty() => true,
        "id" => !value.is_empty(),
        "currency" => value.len() == 3 && value.iter().all(u8::is_ascii_alphabetic),
        _ => value.iter().any(u8::is_ascii_digit),
    }
}

/// Returns whether a person may have meant `text` as one amount, even if the reader would refuse it.
fn has_amount_shape(cell: &Cell, text: &str, currency: Option<Currency>) -> bool {
    let text = text.trim_start_matches(|next: char| !next.is_ascii_digit());
    let last_comma_index = text.rfind(',').unwrap_or(0);
    let rest =
        text[last_comma_index..].trim_start_matches(|next| matches!(next, '0'..='9' | '.' | ','));
    let number = text[..text.len() - rest.len()].trim_end_matches('.');
    let last_part = &number[last_comma_index..];
    let decimal_places = currency.map_or(MAX_DECIMAL_PLACES, Currency::get_decimal_places);
    let is_number = match normalize_decimal(number, cell.options.decimal_separator) {
        Ok(decimal) => remove_trailing_zeros(&decimal)
            .split_once('.')
            .is_none_or(|(_, fraction)| fraction.len() <= decimal_places || is_unrounded(fraction)),
        Err(error) => matches!(error, NumberError::Ambiguous(_)),
    };
    // No reference starts with `250.50` or `000`.
    is_number && (last_part.contains('.') || last_part == ",000" || is_unit(rest, number))
}

/// Recognizes the decimals of a quotient or a binary float, such as `666667`, among reference numbers.
fn is_unrounded(fraction: &str) -> bool {
    let digits = &fraction.as_bytes()[..fraction.len() - 1];
    let run = digits.chunk_by(u8::eq).next_back().unwrap_or_default();
    let is_rounded_third = ["3333", "6666", "6667"]
        .iter()
        .any(|end| fraction.ends_with(end));
    run.len() >= 6 || (is_rounded_third && digits.len() - run.len() <= MAX_DECIMAL_PLACES)
}

/// Returns whether `suffix` may be the unit of `number`: punctuation, a currency, a scale, or one word in
/// any language. After a single digit, as in `3 chairs`, that word must be short.
fn is_unit(suffix: &str, number: &str) -> bool {
    let (integer, last_part) = number.rsplit_once(',').unwrap_or_default();
    let has_several_digits = last_part.len() > 1;
    // References such as `24A` end so. `1,25B` may be billions, but `100,101B` is no payment.
    if suffix == "A" || (suffix == "B" && integer.len() > 2) {
        return false;
    }
    let tokens = Vec::from_iter(split_tokens(suffix));
    match &tokens[..] {
        [] => true,
        [first, ..] if first.is_number() || ["st", "nd", "rd", "th"].contains(&first.text) => false,
        [word] if has_several_digits || word.text.chars().count() <= 3 => true,
        _ => {
            let unit = &tokens[..tokens.len().min(2)];
            CurrencyMention::parse_token(&tokens[..1], 0).is_some()
                || CurrencyMention::parse_token(&tokens, unit.len() - 1).is_some()
                || states_scale(&tokens[..1], &Words::split_text(tokens[0].text))
        }
    }
}
