//! Tells whether an amount that ends the file without a line break is complete.
//!
//! By itself, `12.50` is also the start of `12.500.000` and of `12.50-`. Only the earlier rows can show
//! that the file writes neither.

/// The notation of the last field in the rows so far.
#[derive(Default)]
pub(super) struct AmountNotation {
    /// The text after the last digit in the first row, such as a currency symbol.
    suffix: Option<Vec<u8>>,
    has_other_suffix: bool,
    /// Each last mark, and whether three or more digits follow it.
    marks: Vec<(u8, bool)>,
}

impl AmountNotation {
    /// Adds `value`. Returns whether the earlier values establish its notation.
    pub(super) fn add_value(&mut self, value: &[u8]) -> bool {
        let value = value.trim_ascii();
        let digits_end = value
            .iter()
            .rposition(u8::is_ascii_digit)
            .map_or(0, |index| index + 1);
        let (number, suffix) = value.split_at(digits_end);
        self.has_other_suffix |= self.suffix.get_or_insert_with(|| suffix.to_vec()) != suffix;
        let mark_index = number.iter().rposition(|byte| matches!(byte, b'.' | b','));
        let mark = mark_index.map_or((0, false), |index| {
            (number[index], number.len() - index > 3)
        });
        let is_known = self.marks.contains(&mark);
        if !is_known {
            self.marks.push(mark);
        }
        is_known && !self.has_other_suffix
    }
}
