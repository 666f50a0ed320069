//! The text of a table outside its requested columns: titles and other columns.
//!
//! Such text may say `do not pay` or `in thousands`, in any language. It is never interpreted. Instead it refuses the
//! table until the user has seen or named it.

use std::collections::HashSet;
use std::fmt;
use std::io::BufRead;

use serde::Serialize;

use super::TableError;
use super::header::Header;
use super::record::RecordReader;
use crate::text::{Escaped, Quoted};

/// The most distinct values of one column that a person can be asked to read.
pub const MAX_SHOWN_VALUE_COUNT: usize = 200;
/// The most titles, and the most columns, that a refusal quotes.
const MAX_QUOTED_COUNT: usize = 50;
const MAX_QUOTED_VALUE_COUNT: usize = 3;

/// The text that the user has declared to have no effect on the rows.
#[derive(Clone, Debug, Default)]
pub struct IgnoredText {
    /// Whether every title is ignored.
    pub has_all_titles: bool,
    /// Exact titles.
    pub titles: Vec<String>,
    /// Names of columns, in either letter case.
    pub column_names: Vec<String>,
}

/// A row above the header, or the label of a total row.
#[derive(Clone, Debug, Serialize)]
struct Title {
    row: u64,
    text: String,
    is_ignored: bool,
}

/// A value and the first row that has it.
#[derive(Clone, Debug, Serialize)]
struct Value {
    row: u64,
    text: String,
}

/// A column that the caller has not requested.
#[derive(Clone, Debug, Default, Serialize)]
struct OtherColumn {
    /// `column-6` if the sixth field of the header is empty.
    name: String,
    is_ignored: bool,
    values: Vec<Value>,
    /// Whether the column has over [`MAX_SHOWN_VALUE_COUNT`] distinct values.
    has_more_values: bool,
    #[serde(skip)]
    field_index: usize,
    #[serde(skip)]
    known_values: HashSet<Box<[u8]>>,
}

/// The titles and the other columns of a table. It displays them in full, with invisible characters escaped.
#[derive(Clone, Debug, Default, Serialize)]
pub struct OtherText {
    titles: Vec<Title>,
    other_columns: Vec<OtherColumn>,
}

impl OtherText {
    pub(super) fn new<const N: usize>(header: &Header<N>, ignored: &IgnoredText) -> Self {
        let build_column = |field_index: usize| {
            let name = match header.names[field_index].text.trim() {
                "" => format!("column-{}", field_index + 1),
                name => name.to_owned(),
            };
            let mut ignored_names = ignored.column_names.iter();
            OtherColumn {
                is_ignored: ignored_names
                    .any(|other| is_named_by(&name.to_lowercase(), &other.to_lowercase())),
                name,
                field_index,
                ..OtherColumn::default()
            }
        };
        let indexes =
            (0..header.names.len()).filter(|&index| !header.field_indexes.contains(&Some(index)));
        Self {
            titles: Vec::new(),
            other_columns: indexes.map(build_column).collect(),
        }
    }

    pub(super) fn add_title(&mut self, row: u64, text: &str, ignored: &IgnoredText) {
        if !text.is_empty() {
            self.titles.push(Title {
                row,
                text: text.to_owned(),
                is_ignored: ignored.has_all_titles
                    || ignored.titles.iter().any(|other| is_named_by(text, other)),
            });
        }
    }

    /// Adds the values of `record`. Returns whether one is in a column that is not ignored.
    pub(super) fn add_values(&mut self, record: &RecordReader<impl BufRead>) -> bool {
        let mut has_unconfirmed_value = false;
        for column in &mut self.other_columns {
            if column.field_index >= record.get_field_count() {
                break;
            }
            let bytes = record.get_field(column.field_index).trim_ascii();
            has_unconfirmed_value |= !bytes.is_empty() && !column.is_ignored;
            if bytes.is_empty() || column.has_more_values || column.known_values.contains(bytes) {
                continue;
            }
            column.has_more_values = column.values.len() == MAX_SHOWN_VALUE_COUNT;
            if !column.has_more_values {
                column.known_values.insert(bytes.into());
                column.values.push(Value {
                    row: record.get_row_number(),
                    text: String::from_utf8_lossy(bytes).into_owned(),
                });
            }
        }
        has_unconfirmed_value
    }

    /// Returns the text without its empty columns, and with only the parts for whose `is_ignored` flag
    /// `predicate` holds.
    pub(super) fn filter_text(&self, predicate: fn(bool) -> bool) -> Self {
        let (titles, columns) = (self.titles.iter(), self.other_columns.iter());
        Self {
            titles: titles
                .filter(|title| predicate(title.is_ignored))
                .cloned()
                .collect(),
            other_columns: columns
                .filter(|column| predicate(column.is_ignored) && !column.values.is_empty())
                .cloned()
                .collect(),
        }
    }

    /// Returns the part that is not ignored, if there is any.
    pub fn find_unconfirmed(&self) -> Option<Self> {
        Some(self.filter_text(|is_ignored| !is_ignored)).filter(|text| !text.is_empty())
    }

    /// Returns whether there is no title and no other column.
    pub fn is_empty(&self) -> bool {
        self.titles.is_empty() && self.other_columns.is_empty()
    }

    /// Returns whether the display of this text omits no value.
    pub fn is_complete(&self) -> bool {
        let mut columns = self.other_columns.iter();
        columns.all(|column| !column.has_more_values)
    }

    /// Refuses the part that is not ignored. The error quotes it, and names the options that ignore it.
    pub fn check_ignored(&self) -> Result<(), TableError> {
        let Some(text) = self.find_unconfirmed() else {
            return Ok(());
        };
        let (mut parts, mut options) = (Vec::new(), Vec::new());
        for Title { row, text, .. } in text.titles.iter().take(MAX_QUOTED_COUNT) {
            parts.push(format!("the title \"{}\" (row {row})", Escaped(text)));
        }
        options.extend((!text.titles.is_empty()).then(|| "--ignore-titles".to_owned()));
        for OtherColumn { name, values, .. } in text.other_columns.iter().take(MAX_QUOTED_COUNT) {
            let quoted_values = values
                .iter()
                .take(MAX_QUOTED_VALUE_COUNT)
                .map(|Value { row, text }| format!("row {row}: {}", Quoted(text)))
                .chain((values.len() > MAX_QUOTED_VALUE_COUNT).then(|| "and more".into()));
            let name = Escaped(name).to_string();
            parts.push(format!(
                "the column \"{name}\" ({})",
                Vec::from_iter(quoted_values).join(", ")
            ));
            let delimiter = if name.starts_with('-') { '=' } else { ' ' };
            let argument = shlex::try_quote(&name).expect("an escaped name has no NUL");
            options.push(format!("--ignore-column{delimiter}{argument}"));
        }
        Err(TableError::UnconfirmedText {
            text: parts.join(", "),
            options: options.join(" "),
        })
    }
}

/// A user may copy `name` from a message, in which invisible characters are escaped.
fn is_named_by(text: &str, name: &str) -> bool {
    text == name.trim() || Escaped(text).to_string() == name.trim()
}

impl fmt::Display for OtherText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("This text is not interpreted, and has no effect on the payments:")?;
        for Title { row, text, .. } in &self.titles {
            write!(formatter, "\n  Title in row {row}: {}", Escaped(text))?;
        }
        for column in &self.other_columns {
            write!(formatter, "\n  Column \"{}\":", Escaped(&column.name))?;
            for Value { row, text } in &column.values {
                write!(formatter, "\n    first in row {row}: {}", Escaped(text))?;
            }
            if column.has_more_values {
                formatter.write_str("\n    and more values")?;
            }
        }
        Ok(())
    }
}
