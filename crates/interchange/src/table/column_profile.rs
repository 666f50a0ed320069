//! Judges by the rest of their column the values that have two meanings.
//!
//! `NO` is a flag beside `n/a`, and a country beside `DE`. Such a value passes only if the column has
//! other values of its shape.

/// Further distinct values of one shape change no judgment.
const MAX_VALUE_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ValueShape {
    Number,
    /// One or two letters.
    Code {
        letter_count: usize,
        is_lower_case: bool,
    },
    Other,
}

impl ValueShape {
    fn classify_value(value: &str) -> Self {
        let letter_count = value.chars().count();
        if value.contains(|next: char| next.is_ascii_digit()) {
            Self::Number
        } else if letter_count <= 2 && value.chars().all(char::is_alphabetic) {
            let is_lower_case = value.starts_with(char::is_lowercase);
            Self::Code {
                letter_count,
                is_lower_case,
            }
        } else {
            Self::Other
        }
    }
}

/// A value that bears on money unless its column shows otherwise.
pub(super) struct AmbiguousValue {
    pub(super) row_number: u64,
    pub(super) text: String,
    pub(super) topic: &'static str,
}

/// The first distinct values of each shape in a column.
#[derive(Default)]
pub(super) struct ColumnProfile {
    ambiguous_values: Vec<(ValueShape, AmbiguousValue)>,
    plain_values: Vec<(ValueShape, String)>,
}

impl ColumnProfile {
    /// `topic` is what an ambiguous value may state.
    pub(super) fn add_value(&mut self, row_number: u64, text: &str, topic: Option<&'static str>) {
        let shape = ValueShape::classify_value(text);
        let is_new = |values: Vec<&String>| {
            values.len() < MAX_VALUE_COUNT && values.iter().all(|value| *value != text)
        };
        if let Some(topic) = topic {
            let values = self
                .ambiguous_values
                .iter()
                .filter(|value| value.0 == shape);
            if is_new(values.map(|value| &value.1.text).collect()) {
                let value = AmbiguousValue {
                    row_number,
                    text: text.into(),
                    topic,
                };
                self.ambiguous_values.push((shape, value));
            }
        } else {
            let values = self.plain_values.iter().filter(|value| value.0 == shape);
            if is_new(values.map(|value| &value.1).collect()) {
                self.plain_values.push((shape, text.into()));
            }
        }
    }

    /// Returns the first ambiguous value that the plain ones do not explain.
    pub(super) fn find_unexplained_value(&self) -> Option<&AmbiguousValue> {
        let is_explained = |shape| {
            let plain_count = (self.plain_values.iter())
                .filter(|value| value.0 == shape || shape == ValueShape::Other)
                .count();
            let ambiguous_count = (self.ambiguous_values.iter())
                .filter(|value| value.0 == shape)
                .count();
            match shape {
                ValueShape::Number => plain_count > 0,
                // One `ok` among free text is no column of flags, but `Y` and `N` beside `P` are.
                _ if ambiguous_count == 1 => {
                    plain_count > 0 || self.plain_values.len() >= MAX_VALUE_COUNT
                }
                _ => plain_count > 1,
            }
        };
        let mut values = self.ambiguous_values.iter();
        values
            .find(|value| !is_explained(value.0))
            .map(|value| &value.1)
    }
}
