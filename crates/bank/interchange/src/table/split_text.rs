//! Recognizes text with an unquoted separator, such as `Rent January 1, 2027`.
//!
//! The separator shifts the later values to the right, so `2027` may be read as the amount. If the row
//! omits its last fields, the field count does not reveal that.

use std::io::BufRead;

use super::currency_labels::{find_amount_label, split_affixes};
use super::number::{NumberError, is_digits, normalize_decimal};
use super::other_columns::OtherColumns;
use super::record::RecordReader;
use super::vocabulary::AMOUNT_COLUMNS;
use super::{Cell, TableError};
use crate::text::Quoted;
use crate::time::parse_time;

/// The most separators in one text that are considered. Each needs an omitted column.
const MAX_SEPARATOR_COUNT: usize = 32;

/// Checks the rows of one table. A short row shows that the file omits fields, also in the rows before it.
#[derive(Default)]
pub(super) struct SplitTextChecker {
    /// The field count and the refusal of the first row that a shorter one would make ambiguous.
    deferred_error: Option<(usize, TableError)>,
}

impl SplitTextChecker {
    /// Like [`check_texts`], but the error may be that of an earlier row.
    pub(super) fn check_row(
        &mut self,
        record: &RecordReader<impl BufRead>,
        cells: &[Cell],
        field_indexes: &[Option<usize>],
        other_columns: &OtherColumns,
        min_field_count: usize,
    ) -> Result<(), TableError> {
        let check_with = |count| check_texts(record, cells, field_indexes, other_columns, count);
        let field_count = record.get_field_count();
        match self.deferred_error.take() {
            Some((count, error)) if min_field_count < count => return Err(error),
            None => {
                let Err(error) = check_with(min_field_count.min(field_count - 1)) else {
                    return Ok(());
                };
                check_with(min_field_count)?;
                self.deferred_error = Some((field_count, error));
                return Ok(());
            }
            deferred_error => self.deferred_error = deferred_error,
        }
        check_with(min_field_count)
    }
}

/// Refuses a row that is also valid, and plausible, with adjacent fields joined into one text.
///
/// `field_indexes` has the field of each of `cells`, and `min_field_count` is that of the shortest row so far.
fn check_texts(
    record: &RecordReader<impl BufRead>,
    cells: &[Cell],
    field_indexes: &[Option<usize>],
    other_columns: &OtherColumns,
    min_field_count: usize,
) -> Result<(), TableError> {
    let terms = cells
        .iter()
        .zip(field_indexes)
        .filter_map(|(cell, &index)| Some((cell, index?)))
        .filter(|&(cell, index)| {
            cell.column_name != "reference" && !record.get_field(index).trim_ascii().is_empty()
        });
    let Some((last_cell, last_index)) = terms.clone().max_by_key(|&(_, index)| index) else {
        return Ok(());
    };
    if !cells.iter().any(is_amount_cell) {
        return Ok(());
    }
    let (separator, field_count) = (last_cell.separator, record.get_field_count());
    let get_text = |index| String::from_utf8_lossy(record.get_field(index));
    let reference_index = cells
        .iter()
        .zip(field_indexes)
        .find_map(|(cell, &index)| index.filter(|_| cell.column_name == "reference"));
    let is_padded =
        (1..field_count).all(|index| matches!(record.get_field(index), [] | [b' ', ..]));
    for shift in 1..=MAX_SEPARATOR_COUNT.min(field_count - 1 - last_index) {
        // Each column after the text must still have a valid value.
        let min_index = terms
            .clone()
            .filter(|&(cell, index)| !is_valid_value(cell, get_text(index + shift).trim()))
            .map(|(_, index)| index)
            .max();
        let mut quoted_indexes = None;
        for index in min_index.unwrap_or(0)..last_index {
            let term = terms.clone().find(|&(_, term_index)| term_index == index);
            if term.is_some_and(|(cell, _)| cell.column_name != "id") {
                continue;
            }
            let later_terms = terms
                .clone()
                .filter(|&(_, later_index)| later_index > index);
            let (first, second) = (get_text(index), get_text(index + 1));
            let is_punctuation = !is_padded
                && separator != b'\t'
                && second
                    .strip_prefix(' ')
                    .is_some_and(|rest| !rest.is_empty() && rest == rest.trim());
            let is_free_text = reference_index == Some(index) || other_columns.is_note(index);
            let displaces_amount = separator == b','
                && later_terms.clone().any(|(cell, amount_index)| {
                    // A bare number is an unlikely note, but ids and dates end in a digit and have no comma.
                    let may_omit_fields = min_field_count + shift <= field_count
                        || (is_free_text && other_columns.is_note(amount_index + shift));
                    is_amount_cell(cell)
                        && may_displace_amount(
                            [&first, &second],
                            [cell.text, &get_text(amount_index + shift)],
                            may_omit_fields,
                        )
                });
            if first.trim().is_empty() || !(is_punctuation || displaces_amount) {
                continue;
            }
            let quoted_indexes =
                quoted_indexes.get_or_insert_with(|| record.list_quoted_fields(separator));
            let text_indexes = index..=index + shift;
            if text_indexes
                .clone()
                .any(|index| quoted_indexes.binary_search(&index).is_ok())
            {
                continue;
            }
            let text =
                Vec::from_iter(text_indexes.map(get_text)).join(&char::from(separator).to_string());
            return Err(last_cell.create_error(format_args!(
                "may be in the wrong column: if {} is one text, the value is {}; quote the text, \
                 or each of its parts if they are separate values",
                Quoted(&text),
                Quoted(get_text(last_index + shift).trim()),
            )));
        }
    }
    Ok(())
}

fn is_amount_cell(cell: &Cell) -> bool {
    AMOUNT_COLUMNS.contains(&cell.column_name)
}

/// Returns whether a person may have written `value` in the column of `cell`.
fn is_valid_value(cell: &Cell, value: &str) -> bool {
    match cell.column_name {
        "id" | "hold_id" => !value.is_empty(),
        "currency" => value.parse::<heronfield_protocol::Currency>().is_ok(),
        "created_at" => parse_time(value, cell.options.date_order).is_ok(),
        _ if is_amount_cell(cell) => {
            is_decimal(trim_affixes(value))
                && (split_affixes(value) == ["", ""] || find_amount_label(value).is_some())
        }
        _ => is_digits(value),
    }
}

/// Returns whether the comma between `first` and `second` may be inside a text although no space
/// follows it. `displaced` would then be the amount. `Rent,250,4711` is an amount and a cost centre.
fn may_displace_amount(
    [first, second]: [&str; 2],
    [amount, displaced]: [&str; 2],
    may_omit_fields: bool,
) -> bool {
    let last_digits = first
        .rsplit(|next: char| !next.is_ascii_digit())
        .next()
        .unwrap_or_default();
    let is_between_digits =
        is_digits(last_digits) && second.starts_with(|next: char| next.is_ascii_digit());
    // A data frame writes the identifier 4711 as `4711.0`.
    let fraction = find_fraction(displaced).filter(|&fraction| fraction != "0");
    if find_fraction(amount).is_some() {
        // As in `Part of 1,200.00,12.50`.
        is_between_digits
            && fraction.is_some()
            && second.contains('.')
            && is_decimal(&format!("{last_digits},{second}"))
    } else {
        fraction.is_some_and(|fraction| fraction.len() == 2)
            || (is_between_digits && (fraction.is_some() || may_omit_fields))
    }
}

/// Returns the decimals of `amount`, if it has one or two.
fn find_fraction(amount: &str) -> Option<&str> {
    let (_, fraction) = trim_affixes(amount).rsplit_once(['.', ','])?;
    (fraction.len() <= 2).then_some(fraction)
}

fn trim_affixes(value: &str) -> &str {
    value.trim_matches(|next: char| !next.is_ascii_digit())
}

fn is_decimal(text: &str) -> bool {
    matches!(
        normalize_decimal(text, None),
        Ok(_) | Err(NumberError::Ambiguous(_))
    )
}
