//! The serde form of a `u64` that may have any value, for `#[serde(with = "json_integer")]`.
//!
//! JavaScript and jq round numbers from 2^53 on, so those are written as decimal strings (RFC 7493,
//! section 2.2). Every value is read in both forms.

use std::fmt;

use serde::{Deserializer, Serializer, de};

const MAX_EXACT_NUMBER: u64 = (1 << 53) - 1;

/// Writes `value` as a number if every JSON parser keeps it exact, and otherwise as a string.
pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    match *value {
        ..=MAX_EXACT_NUMBER => serializer.serialize_u64(*value),
        _ => serializer.collect_str(value),
    }
}

/// Reads an integer or a string of digits.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    deserializer.deserialize_any(IntegerVisitor)
}

struct IntegerVisitor;

impl de::Visitor<'_> for IntegerVisitor {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an unsigned 64-bit integer, as a number or a string of digits")
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<u64, E> {
        Ok(value)
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<u64, E> {
        u64::try_from(value).map_err(|_| E::invalid_value(de::Unexpected::Signed(value), &self))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        let value = text.parse().ok().filter(|_| !text.starts_with('+'));
        value.ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}
