//! `NAME=VALUE` options that change any field of a configuration.

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use toml::{Table, Value};

/// Parses one TOML assignment, such as `wal.segment_size=1048576`.
pub fn parse_override(text: &str) -> Result<Table> {
    text.parse()
        .ok()
        .context("expected NAME=VALUE, with a TOML value such as 4096 or \"text\"")
}

/// Returns `value` with the fields that `overrides` name replaced.
pub fn apply_overrides<T: Serialize + DeserializeOwned>(
    value: &T,
    overrides: &[Table],
) -> Result<T> {
    let mut table = Table::try_from(value)?;
    overrides
        .iter()
        .for_each(|source| merge_tables(&mut table, source));
    Ok(table.try_into()?)
}

fn merge_tables(destination: &mut Table, source: &Table) {
    for (name, value) in source {
        match (destination.get_mut(name), value) {
            (Some(Value::Table(destination)), Value::Table(source)) => {
                merge_tables(destination, source)
            }
            _ => drop(destination.insert(name.clone(), value.clone())),
        }
    }
}
