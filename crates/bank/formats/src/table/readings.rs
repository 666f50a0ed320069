//! Refuses a row that has a second reading.
//!
//! A row may omit its last fields, so the field count does not reveal an unquoted separator inside a value, which
//! shifts the later values, nor a value that is cut or missing.

use std::io::BufRead;

use heronfield_protocol::{Currency, OperationId};

use super::column::ValueType;
use super::number::{DecimalSeparator, is_digits, normalize_decimal};
use super::record::RecordReader;
use super::{Cell, Column, TableError};
use crate::text::Quoted;

/// A requested column that is in the header and holds no free text.
#[derive(Clone, Copy)]
struct TypedField {
    field_index: usize,
    cell_index: usize,
    value_type: ValueType,
    is_required: bool,
}

/// Checks the rows of one table.
pub(super) struct ReadingChecker {
    /// In the order of the header.
    fields: Vec<TypedField>,
}

impl ReadingChecker {
    /// `field_indexes` has the field of each of `columns`.
    pub(super) fn new(columns: &[Column], field_indexes: &[Option<usize>]) -> Self {
        let build_field = |(cell_index, column): (usize, &Column)| {
            Some(TypedField {
                field_index: field_indexes[cell_index]?,
                cell_index,
                value_type: column.get_value_type(),
                is_required: column.is_required,
            })
        };
        let mut fields = Vec::from_iter(columns.iter().enumerate().filter_map(build_field));
        fields.retain(|field| field.value_type != ValueType::Text);
        fields.sort_by_key(|field| field.field_index);
        Self { fields }
    }

    /// Refuses a row that may be the start of another. `named_field_count` is that of a complete row.
    pub(super) fn check_end(
        &self,
        record: &RecordReader<impl BufRead>,
        cells: &[Cell],
        named_field_count: usize,
    ) -> Result<(), TableError> {
        let (field_count, has_terminator) = (record.get_field_count(), record.has_terminator());
        let is_short = field_count < named_field_count;
        if self.fields.is_empty() || (has_terminator && !is_short) {
            return Ok(());
        }
        if is_short && !has_terminator {
            return Err(TableError::TruncatedRow {
                row_number: record.get_row_number(),
                field_count,
                header_field_count: named_field_count,
            });
        }
        let is_last = |field: &&TypedField| field.field_index + 1 == field_count;
        let last_field = self.fields.iter().find(is_last);
        let Some(field) = last_field.filter(|_| !record.ends_with_quote()) else {
            return Ok(());
        };
        let cell = cells[field.cell_index];
        match field.value_type {
            // Without its credit account, `1,2,100,1001` pays 1001 to account 100.
            ValueType::Integer | ValueType::Amount if is_short && is_digits(cell.text) => {
                Err(cell.create_error(
                    "may be truncated or in the wrong column, because the row has fewer fields than \
                     the header; give it every field",
                ))
            }
            _ if has_terminator => Ok(()),
            ValueType::Currency if !cell.text.is_empty() => Ok(()),
            // A leg that has lost its hold moves the same money or none, and a cut UUID is invalid.
            ValueType::Id if !field.is_required => Ok(()),
            // A zero starts no credit limit of a major unit or more.
            ValueType::Amount if ["0", "0.0", "0.00", "0,00", "0.000"].contains(&cell.text) => {
                Ok(())
            }
            _ => Err(cell.create_error(
                "may be truncated; if the file is complete, end it with a line break",
            )),
        }
    }

    /// Refuses a row if joining adjacent unquoted fields into one amount or text gives a valid row with another id,
    /// account, amount or currency.
    pub(super) fn check_separators(
        &self,
        record: &RecordReader<impl BufRead>,
        cells: &[Cell],
    ) -> Result<(), TableError> {
        let separator = cells[0].separator;
        let last_index = record.iterate_fields().rposition(|field| !field.is_empty());
        let last_index = last_index.unwrap_or(0);
        let mut quoted_indexes = None;
        for shift in 1..=last_index {
            // The joined value may start at any field after which all values are valid when they are shifted.
            let (mut later_fields, mut changed_field) = (self.fields.as_slice(), None);
            let end_index = later_fields.last().map_or(0, |field| field.field_index + 1);
            for index in (0..end_index).rev() {
                let is_typed = later_fields.last().map(|field| field.field_index) == Some(index);
                let field = is_typed.then(|| later_fields.split_off_last()).flatten();
                let ambiguous_field = match field.map(|field| (field, field.value_type)) {
                    _ if index + shift > last_index => None,
                    None | Some((_, ValueType::Id)) => changed_field,
                    Some((field, ValueType::Amount)) => {
                        may_continue_amount(record, cells[field.cell_index], index).then_some(field)
                    }
                    Some(_) => None,
                };
                if let Some(field) = ambiguous_field {
                    let quoted_indexes: &Vec<_> =
                        quoted_indexes.get_or_insert_with(|| record.list_quoted_fields(separator));
                    let count_quoted = |end| quoted_indexes.partition_point(|&other| other < end);
                    if count_quoted(index) == count_quoted(index + shift + 1) {
                        let parts = (index..=index + shift).map(|index| record.get_field(index));
                        let joined = Vec::from_iter(parts).join(&separator);
                        let is_amount = field.field_index == index;
                        return Err(describe_reading(
                            cells[field.cell_index],
                            &joined,
                            is_amount,
                        ));
                    }
                }
                if let Some(field) = field {
                    let text = get_text(record, index + shift);
                    if !self.is_valid_value(record, cells, field, shift) {
                        break;
                    }
                    let is_changed = !text.is_empty() && text != cells[field.cell_index].text;
                    if is_changed && field.value_type != ValueType::Time {
                        changed_field = Some(field);
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns whether a person may have written the value that is `shift` fields after `field` in its column.
    fn is_valid_value(
        &self,
        record: &RecordReader<impl BufRead>,
        cells: &[Cell],
        field: &TypedField,
        shift: usize,
    ) -> bool {
        let text = get_text(record, field.field_index + shift);
        let cell = Cell {
            text,
            ..cells[field.cell_index]
        };
        let is_dated_id = |field: &TypedField| {
            let id = get_text(record, field.field_index).parse::<OperationId>();
            let id = id.or_else(|_| get_text(record, field.field_index + shift).parse());
            id.is_ok_and(|id| id.get_created_at().is_some())
        };
        match field.value_type {
            ValueType::Time if text.is_empty() => self.fields.iter().any(is_dated_id),
            _ if text.is_empty() => !field.is_required,
            ValueType::Id | ValueType::Text => true,
            ValueType::Time => cell.parse_time().is_ok(),
            ValueType::Currency => text.len() == 3 && text.parse::<Currency>().is_ok(),
            ValueType::Integer => cell.parse_u64().is_ok(),
            ValueType::Amount => cell.has_amount_syntax(),
        }
    }
}

/// Invalid UTF-8 is a valid value of no typed column.
fn get_text(record: &RecordReader<impl BufRead>, index: usize) -> &str {
    str::from_utf8(record.get_field(index)).map_or("\u{fffd}", str::trim)
}

/// Returns whether the comma after `amount`, which is the field `index`, may belong to it.
fn may_continue_amount(record: &RecordReader<impl BufRead>, amount: Cell, index: usize) -> bool {
    let count_digits = |index| {
        let bytes = record.get_field(index).trim_ascii().iter();
        bytes.take_while(|byte| byte.is_ascii_digit()).count()
    };
    if amount.separator != b',' || count_digits(index + 1) == 0 {
        return false;
    }
    let number = amount
        .text
        .trim_start_matches(|character: char| !character.is_ascii_digit());
    match amount.options.decimal_separator {
        // Only a group of digits can follow, as in `1,250` or `12,34,567`.
        Some(DecimalSeparator::Point) => {
            is_digits(number)
                && (index + 1..).map(count_digits).find(|&count| count != 2) == Some(3)
        }
        _ => normalize_decimal(number, Some(DecimalSeparator::Comma)).is_ok(),
    }
}

fn describe_reading(cell: Cell, joined: &[u8], is_amount: bool) -> TableError {
    let joined = String::from_utf8_lossy(joined);
    let joined = Quoted(joined.trim());
    match is_amount {
        true => cell.create_error(format_args!(
            "may continue after the comma, as {joined}, so the row has two readings; quote the \
             amount, or write it with a decimal point and no comma"
        )),
        false => cell.create_error(format_args!(
            "is in the wrong column if {joined} is one text, so the row has two readings; quote the \
             text, or each of its parts if they are separate values, or move the columns of text to the end"
        )),
    }
}
