//! Standard output of a command: text for a terminal, or one JSON object as the last line.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use comfy_table::{Table, presets};
use serde::Serialize;
use serde_json::Value;

/// Prints the result of a command in the format that `--json` selects.
#[derive(Debug)]
pub struct Output {
    is_json: bool,
    has_result: AtomicBool,
}

impl Output {
    /// Creates an output that prints JSON if `is_json` is set and text otherwise.
    pub fn new(is_json: bool) -> Self {
        Self {
            is_json,
            has_result: AtomicBool::new(false),
        }
    }

    /// Returns whether `--json` was given.
    pub fn is_json(&self) -> bool {
        self.is_json
    }

    /// Prints `value` as one line of JSON with `--json`, and `text` without it.
    ///
    /// A command that has a result and fails, such as a rejected transfer, calls this and then
    /// returns an error: the result stays the last line of standard output.
    pub fn print_result(&self, value: &impl Serialize, text: impl Display) -> Result<()> {
        self.has_result.store(true, Ordering::Relaxed);
        if self.is_json {
            print_line(serde_json::to_string(value)?)
        } else {
            print_line(text)
        }
    }

    /// Prints the JSON object `fields` as the result; without `--json`, one field per line.
    pub fn print_fields(&self, fields: &Value) -> Result<()> {
        let mut rows = Vec::new();
        flatten_fields("", fields, &mut rows);
        let name_width = rows.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        let lines = Vec::from_iter(
            rows.iter()
                .map(|(name, text)| format!("{name:name_width$}  {text}")),
        );
        self.print_result(fields, lines.join("\n"))
    }

    /// Prints an intermediate step: to standard output, or to standard error with `--json`.
    pub fn print_message(&self, text: impl Display) {
        // A closed stream must not abort the work that the message describes.
        let _ = if self.is_json {
            writeln!(io::stderr(), "{text}")
        } else {
            writeln!(io::stdout(), "{text}")
        };
    }

    /// Prints `error` with its causes to standard error. With `--json` and no result, also prints
    /// `{"error": …}` to standard output.
    pub(crate) fn print_error(&self, error: &anyhow::Error) {
        let message = format_error(error);
        let _ = writeln!(io::stderr(), "error: {message}");
        if self.is_json && !self.has_result.load(Ordering::Relaxed) {
            let _ = print_line(serde_json::json!({ "error": message }));
        }
    }
}

/// Formats `rows` as left-aligned columns below `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table
        .load_preset(presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    table.trim_fmt()
}

/// Joins `error` and its causes, without a cause that the text before it already quotes.
fn format_error(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| {
        if text.ends_with(&cause) {
            text
        } else {
            format!("{text}: {cause}")
        }
    })
}

/// Appends the name and the text of each value in `value` that is not null. Nested names have dots.
fn flatten_fields(name: &str, value: &Value, rows: &mut Vec<(String, String)>) {
    match value {
        Value::Null => {}
        Value::Object(fields) => {
            for (key, field) in fields {
                flatten_fields(format!("{name}.{key}").trim_start_matches('.'), field, rows);
            }
        }
        // Text from another bank must not control the terminal.
        Value::String(text) if text.contains(char::is_control) => {
            rows.push((name.into(), format!("{text:?}")))
        }
        Value::String(text) => rows.push((name.into(), text.clone())),
        _ => rows.push((name.into(), value.to_string())),
    }
}

/// Writes one line to standard output. A reader that exits early, such as `head`, is no error.
fn print_line(line: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_each_cause_once() {
        let error = anyhow::anyhow!("disk full")
            .context("write failed: disk full")
            .context("cannot save");
        assert_eq!(format_error(&error), "cannot save: write failed: disk full");
    }

    #[test]
    fn escape_control_characters_in_nested_fields() {
        let mut rows = Vec::new();
        let fields =
            serde_json::json!({ "absent": null, "transfer": { "reference": "a\u{9b}31m" } });
        flatten_fields("", &fields, &mut rows);
        assert_eq!(
            rows,
            [("transfer.reference".into(), r#""a\u{9b}31m""#.into())]
        );
    }
}
