//! `--rtt-file`: a matrix of round trips in milliseconds, typed or saved by a spreadsheet.
//!
//! Lines without a number above the matrix are its title and header, a row may begin with a name,
//! and `#` starts a comment.

use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use heronfield_formats::text::decode_text;
use heronfield_transport::MAX_INJECTED_DELAY;

/// The first of these that divides a line is its separator. The comma may be a decimal comma.
const SEPARATORS: [u8; 5] = *b";\t|, ";

/// Returns the one-way delays in microseconds, by replica and replica.
pub(super) fn read_delay_matrix(path: &Path, replica_count: usize) -> Result<Vec<Vec<u64>>> {
    let text = io::read_to_string(decode_text(File::open(path)?, None))?;
    parse_delay_matrix(&text, replica_count)
}

/// Converts a round trip in milliseconds to a one-way delay in microseconds.
pub(super) fn parse_one_way_delay(text: &str) -> Result<u64> {
    let max_round_trip_ms = 2000.0 * MAX_INJECTED_DELAY.as_secs_f64();
    let round_trip_ms = parse_milliseconds(text)
        .filter(|value| (0.0..=max_round_trip_ms).contains(value))
        .with_context(|| {
            format!(
                "round trip {text:?} is not a number of milliseconds from 0 to {max_round_trip_ms}"
            )
        })?;
    refuse_thousands_separator(text, ',')?;
    Ok((round_trip_ms * 500.0).round() as u64)
}

/// Refuses a value such as `1,250`, which is a valid round trip in both readings of `separator`.
fn refuse_thousands_separator(text: &str, separator: char) -> Result<()> {
    let is_ambiguous =
        remove_unit(text)
            .split_once(separator)
            .is_some_and(|(integer, fraction)| {
                matches!(integer.parse(), Ok(1_u32..))
                    && fraction.len() == 3
                    && parse_one_way_delay(&[integer, fraction].concat()).is_ok()
            });
    ensure!(
        !is_ambiguous,
        "round trip {text:?} is ambiguous: {separator:?} may separate thousands or decimals; remove it or append a zero"
    );
    Ok(())
}

fn parse_milliseconds(text: &str) -> Option<f64> {
    remove_unit(text).replace(',', ".").parse().ok()
}

fn remove_unit(text: &str) -> &str {
    text.strip_suffix("ms").map_or(text, str::trim_end)
}

fn parse_delay_matrix(text: &str, replica_count: usize) -> Result<Vec<Vec<u64>>> {
    let is_number = |cell: &String| parse_milliseconds(cell).is_some();
    let mut rows = Vec::new();
    for (line_number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        let cells = split_cells(line.split('#').next().unwrap_or_default());
        if cells.is_empty() || (rows.is_empty() && !cells.iter().any(is_number)) {
            continue;
        }
        let has_name = cells.len() > replica_count && !is_number(&cells[0]);
        let values = cells.iter().skip(has_name.into());
        let parse_value = |value: &String| {
            // Spreadsheets that separate cells with semicolons group thousands with a point.
            if line.contains(';') {
                refuse_thousands_separator(value, '.')?;
            }
            parse_one_way_delay(value)
        };
        let row = Result::<Vec<_>>::from_iter(values.map(parse_value))
            .with_context(|| format!("line {line_number}"))?;
        ensure!(
            row.len() == replica_count,
            "line {line_number} has {} values, expected {replica_count}",
            row.len()
        );
        rows.push(row);
    }
    ensure!(
        rows.len() == replica_count,
        "the matrix has {} rows, expected {replica_count}",
        rows.len()
    );
    for (first, second) in
        (0..replica_count).flat_map(|second| (0..second).map(move |first| (first, second)))
    {
        ensure!(
            rows[first][second] == rows[second][first],
            "the round trip between replicas {first} and {second} differs between their rows"
        );
    }
    Ok(rows)
}

/// Returns the non-empty cells of `line`.
fn split_cells(line: &str) -> Vec<String> {
    let line = line.trim().as_bytes();
    let separator = SEPARATORS.into_iter().find(|byte| line.contains(byte));
    let mut reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .delimiter(separator.unwrap_or(b','))
        .trim(csv::Trim::All)
        .from_reader(line);
    let mut cells: Vec<String> = reader.deserialize().flatten().next().unwrap_or_default();
    cells.retain(|cell| !cell.is_empty());
    cells
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn convert_round_trips_to_one_way_delays() {
        for text in [
            "# two sites\r\n0.2, 20\r\n\r\n20\t1\r\n",
            "  0.2   20\r 20    1",
            "Round trips;;\n;Paris;New York\nParis;0,2;20\nNew York;20;1,0\n;;\n",
            "\"0,2\",\"20 ms\"\n20ms,1,\n",
        ] {
            let matrix = parse_delay_matrix(text, 2).unwrap();
            assert_eq!(matrix, [[100, 10_000], [10_000, 500]], "text={text:?}");
        }
    }

    #[test]
    fn name_cause_of_invalid_matrix() {
        for (text, expected_message) in [
            ("0,1\n2,0\n", "between replicas 0 and 1 differs"),
            ("0,1,5\n1,5,0\n", "line 1 has 3 values, expected 2"),
            ("0;1,250\n1,250;0\n", "\"1,250\" is ambiguous"),
            ("0;1.250\n1.250;0\n", "\"1.250\" is ambiguous"),
            ("0,1\n", "has 1 rows, expected 2"),
            ("0,1\n-1,0\n", "line 2: round trip \"-1\""),
        ] {
            let message = format!("{:#}", parse_delay_matrix(text, 2).unwrap_err());
            assert!(
                message.contains(expected_message),
                "text={text:?}, message={message:?}"
            );
        }
    }
}
