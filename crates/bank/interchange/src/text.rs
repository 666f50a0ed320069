//! Decoding of users' files, and safe quoting of users' text.

use std::borrow::Cow;
use std::fmt;
use std::io::Read;

pub use encoding_rs::Encoding;
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use icu_normalizer::ComposingNormalizerBorrowed;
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
pub(crate) fn is_invisible(character: char) -> bool {
    const BLANK_BRAILLE_PATTERN: char = '\u{2800}';
    GeneralCategoryGroup::Other.contains(GeneralCategory::for_char(character))
        || DefaultIgnorableCodePoint::for_char(character)
        || character == BLANK_BRAILLE_PATTERN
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

/// A run of digits, a run of letters, or a currency sign.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Token<'a> {
    /// The text between the previous token and this one.
    pub(crate) gap: &'a str,
    pub(crate) text: &'a str,
}

impl Token<'_> {
    pub(crate) fn is_number(&self) -> bool {
        self.text
            .starts_with(|character: char| character.is_ascii_digit())
    }
}

/// Returns the tokens of `text` in order.
pub(crate) fn split_tokens(mut text: &str) -> impl Iterator<Item = Token<'_>> {
    let is_letter = |character: char| character.is_alphabetic();
    let is_digit = |character: char| character.is_ascii_digit();
    std::iter::from_fn(move || {
        let start =
            text.find(|next| is_digit(next) || is_letter(next) || is_currency_sign(next))?;
        let (gap, rest) = text.split_at(start);
        text = match rest.chars().next()? {
            first if is_digit(first) => rest.trim_start_matches(is_digit),
            first if is_letter(first) => rest.trim_start_matches(is_letter),
            first => &rest[first.len_utf8()..],
        };
        Some(Token {
            gap,
            text: &rest[..rest.len() - text.len()],
        })
    })
}

pub(crate) fn is_currency_sign(character: char) -> bool {
    GeneralCategory::for_char(character) == GeneralCategory::CurrencySymbol
}

/// Returns `text` in normalization form KC, with ASCII digits for those of any script and without
/// invisible characters.
pub(crate) fn normalize_digits(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return Cow::Borrowed(text);
    }
    let is_digit = |code: &u32| {
        char::from_u32(*code).map(GeneralCategory::for_char) == Some(GeneralCategory::DecimalNumber)
    };
    // Unicode encodes the digits of each script consecutively from zero.
    let convert_digit = |character: char| {
        let digit_count = (0..=u32::from(character))
            .rev()
            .take_while(is_digit)
            .count();
        digit_count
            .checked_sub(1)
            .map_or(character, |value| char::from(b'0' + (value % 10) as u8))
    };
    let characters = text
        .chars()
        .filter(|&next| next.is_whitespace() || !is_invisible(next));
    let normalizer = ComposingNormalizerBorrowed::new_nfkc();
    Cow::Owned(
        normalizer
            .normalize_iter(characters)
            .map(convert_digit)
            .collect(),
    )
}

/// The legacy encodings in which spreadsheets save CSV files.
pub(crate) const CODE_PAGES: [&Encoding; 26] = {
    use encoding_rs::*;
    [
        WINDOWS_1252,
        WINDOWS_1250,
        WINDOWS_1251,
        WINDOWS_1253,
        WINDOWS_1254,
        WINDOWS_1255,
        WINDOWS_1256,
        WINDOWS_1257,
        WINDOWS_1258,
        WINDOWS_874,
        ISO_8859_2,
        ISO_8859_4,
        ISO_8859_5,
        ISO_8859_7,
        ISO_8859_13,
        ISO_8859_15,
        ISO_8859_16,
        KOI8_R,
        KOI8_U,
        IBM866,
        MACINTOSH,
        SHIFT_JIS,
        EUC_JP,
        EUC_KR,
        GBK,
        BIG5,
    ]
};

/// Lists every encoding that `--encoding` accepts and that decodes an ASCII header. ISO-8859-8-I has the
/// characters of ISO-8859-8.
pub(crate) fn list_encodings() -> impl Iterator<Item = &'static Encoding> {
    use encoding_rs::*;
    let rare_encodings = [
        X_MAC_CYRILLIC,
        ISO_8859_3,
        ISO_8859_6,
        ISO_8859_8,
        ISO_8859_10,
        ISO_8859_14,
        GB18030,
        ISO_2022_JP,
        X_USER_DEFINED,
    ];
    [UTF_8].into_iter().chain(CODE_PAGES).chain(rare_encodings)
}
