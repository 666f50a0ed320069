//! Recognizes an amount with an unquoted comma, such as `1,250.50` or `12,50`.
//!
//! The comma shifts the later values to the right. If the row omits its last fields, the field count
//! does not reveal that, so the row is refused whenever both readings are valid.

use std::io::BufRead;

use heronfield_protocol::Currency;

use super::currency_labels::{CurrencyLabels, find_amount_label};
use super::number::{NumberError, normalize_decimal, remove_trailing_zeros};
use super::record::RecordReader;
use super::vocabulary::AMOUNT_COLUMNS;
use super::{Cell, TableError};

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
    let fields =
        (cells.iter().zip(field_indexes)).filter_map(|(cell, &index)| Some((cell, index?)));
    for (cell, index) in fields.clone() {
        if cell.separator != b',' || !AMOUNT_COLUMNS.contains(&cell.column_name) {
            continue;
        }
        let parts = (index + 1..=index + MAX_COMMA_COUNT)
            .map(|index| record.get_field(index))
            .take_while(|part| part.first().is_some_and(u8::is_ascii_digit));
        let mut text = String::new();
        for (comma_count, part) in (1..).zip(parts) {
            if text.is_empty() {
                text.push_str(cell.text);
            }
            text.push(',');
            text.push_str(String::from_utf8_lossy(part).trim_end());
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
            if can_shift && is_amount(cell, &text, currency) && record.contains_unquoted(&text) {
                return Err(cell.create_error(format_args!(
                    "may continue after the comma, as {text}; quote the amount, or write it with a \
                     decimal point and no comma"
                )));
            }
        }
    }
    Ok(())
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

fn is_amount(cell: &Cell, text: &str, currency: Option<Currency>) -> bool {
    let label_currency = find_amount_label(text).map(|(_, currencies)| currencies[0]);
    let labels = CurrencyLabels(label_currency.or(currency));
    let Ok((_, magnitude)) = labels.extract_magnitude(text) else {
        return false;
    };
    let decimal_places = currency.map_or(MAX_DECIMAL_PLACES, Currency::get_decimal_places);
    match normalize_decimal(magnitude, cell.options.decimal_separator) {
        Ok(decimal) => (remove_trailing_zeros(&decimal).split_once('.'))
            .is_none_or(|(_, fraction)| fraction.len() <= decimal_places),
        Err(error) => matches!(error, NumberError::Ambiguous(_)),
    }
}
