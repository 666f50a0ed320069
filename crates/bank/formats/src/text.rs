//! Decoding of users' files, and safe quoting of users' text.

use std::borrow::Cow;
use std::fmt;
use std::io::Read;

pub use encoding_rs::Encoding;
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use icu_properties::props::{
    BinaryProperty, DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory,
    GeneralCategoryGroup,
};

/// The number of characters of a value that an error message quotes.
const MAX_QUOTED_CHARACTERS: usize = 60;

/// Transcodes `input` to UTF-8 from the encoding of its byte-order mark, else from `encoding`.
/// With neither, the bytes pass unchanged, so that the parser refuses invalid UTF-8.
pub fn decode_text<R: Read>(
    input: R,
    encoding: Option<&'static Encoding>,
) -> DecodeReaderBytes<R, Vec<u8>> {
    DecodeReaderBytesBuilder::new()
        .encoding(encoding)
        .bom_override(true)
        .strip_bom(true)
        .utf8_passthru(true)
        .build(input)
}

/// Returns whether `character` has no glyph: a control, format, private or unassigned code point.
pub fn is_invisible(character: char) -> bool {
    const BLANK_BRAILLE_PATTERN: char = '\u{2800}';
    GeneralCategoryGroup::Other.contains(GeneralCategory::for_char(character))
        || DefaultIgnorableCodePoint::for_char(character)
        || character == BLANK_BRAILLE_PATTERN
}

/// Displays a whole value on one line, with an escape sequence for each invisible character.
pub struct Escaped<'a>(pub &'a str);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| {
            match is_invisible(character) || (character.is_whitespace() && character != ' ') {
                true => character.escape_default().fmt(formatter),
                false => character.fmt(formatter),
            }
        })
    }
}

/// Displays a value in an error message: in quotes, escaped and shortened.
pub struct Quoted<'a>(pub &'a str);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.char_indices().nth(MAX_QUOTED_CHARACTERS) {
            Some((end, _)) => write!(formatter, "{:?}...", &self.0[..end]),
            None => write!(formatter, "{:?}", self.0),
        }
    }
}

/// Prefixes an apostrophe to each part of `text` that a spreadsheet would evaluate as a formula.
///
/// A spreadsheet that splits at another separator than the file's ignores the quotes around a value, so
/// a cell may start after any separator or line break in `text`.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
    const CELL_SEPARATORS: [char; 6] = [',', ';', '\t', '|', '\r', '\n'];
    if !text.contains(FORMULA_PREFIXES) && !text.starts_with(['\t', '\r', '\n']) {
        return Cow::Borrowed(text);
    }
    let is_padding = |character: char| character.is_whitespace() || character == '"';
    let mut escaped = String::new();
    for (index, cell) in text.split_inclusive(CELL_SEPARATORS).enumerate() {
        if cell
            .trim_start_matches(is_padding)
            .starts_with(FORMULA_PREFIXES)
            || (index == 0 && cell.starts_with(['\t', '\r', '\n']))
        {
            escaped.push('\'');
        }
        escaped.push_str(cell);
    }
    Cow::Owned(escaped)
}
