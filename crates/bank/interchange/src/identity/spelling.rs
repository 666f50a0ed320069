//! Recognizes text ids that a spreadsheet, an editor or a wrong encoding has rewritten.
//!
//! Such a text hashes to another id than its original, and would pay a second time. It is refused
//! and not normalized, because an earlier file may have been paid under either spelling.

use heronfield_protocol::OperationId;
use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::props::{BinaryProperty, Dash, EnumeratedProperty, QuotationMark, Script};

use crate::table::{is_digits, is_leading_group};
use crate::text::{CODE_PAGES, is_invisible};
use crate::time::shapes::is_spreadsheet_date;

/// What programs and people write for a missing value or a failed formula, without punctuation.
const PLACEHOLDERS: &str = "na nan nil null none undefined unknown empty blank default string tbd todo \
    placeholder notprovided notavailable notapplicable notspecified notset notused noref nonref \
    noreference objectobject";
/// What editors put before a line to disable it. `#17` is an ordinary id.
const COMMENT_MARKERS: [&str; 3] = ["# ", "//", "-- "];
/// Typed as such in `Nº 7`, although Unicode maps them to ASCII letters.
const ORDINAL_SIGNS: [char; 3] = ['º', 'ª', '№'];

/// Why a text may not be the id that its author wrote. The message follows the text.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SpellingError {
    #[error("contains an invisible character, U+{:04X}", u32::from(*.0))]
    Invisible(char),
    #[error("contains U+{:04X}, which looks like an ASCII character", u32::from(*.0))]
    Confusable(char),
    #[error("mixes Latin, Greek or Cyrillic letters in one word")]
    MixedScripts,
    #[error("has only letters that look like Latin ones, but U+{:04X} is not Latin", u32::from(*.0))]
    LatinHomoglyphs(char),
    #[error("is not in Unicode normalization form C, as when an accent is a separate character")]
    Decomposed,
    #[error("contains bytes that are invalid in the file's encoding, or were decoded with another")]
    Undecodable,
    #[error(
        "contains \"?\", which replaces a character when a file is saved in an encoding that lacks it"
    )]
    QuestionMark,
    #[error("is in scientific notation, which may have lost digits; format the column as text")]
    Scientific,
    #[error("is an integer with decimals or thousands separators; format the column as text")]
    FormattedNumber,
    #[error(
        "is a date or time, into which a spreadsheet may have converted it; format the column as text"
    )]
    Date,
    #[error("includes the quote that marks it as text")]
    Quoted,
    #[error("is the placeholder of a missing value")]
    Placeholder,
    #[error("starts with a comment marker, but CSV has no comments; delete the row")]
    CommentMarker,
}

/// Refuses characters with which two ids look equal but differ.
pub fn check_id_characters(text: &str) -> Result<(), SpellingError> {
    if text.bytes().all(|byte| matches!(byte, b' '..=b'~')) {
        return Ok(());
    }
    let mut words = text.split(|character: char| !character.is_alphabetic());
    if let Some(character) = text.chars().find(|&character| is_invisible(character)) {
        Err(SpellingError::Invisible(character))
    } else if text.contains(char::REPLACEMENT_CHARACTER) || is_misdecoded_utf8(text) {
        Err(SpellingError::Undecodable)
    } else if let Some(character) = find_confusable(text) {
        Err(SpellingError::Confusable(character))
    } else if !ComposingNormalizerBorrowed::new_nfc().is_normalized(text) {
        Err(SpellingError::Decomposed)
    } else if words.any(has_mixed_scripts) {
        Err(SpellingError::MixedScripts)
    } else if let Some(character) = find_latin_homoglyph(text) {
        Err(SpellingError::LatinHomoglyphs(character))
    } else {
        Ok(())
    }
}

/// Like [`check_id_characters`], and also refuses the forms in which a spreadsheet exports a cell
/// that it did not treat as text.
pub fn check_spreadsheet_id(text: &str) -> Result<(), SpellingError> {
    if is_scientific(text) {
        Err(SpellingError::Scientific)
    } else if is_formatted_integer(text.strip_prefix('-').unwrap_or(text)) {
        Err(SpellingError::FormattedNumber)
    } else if is_spreadsheet_date(text) {
        Err(SpellingError::Date)
    } else if text.starts_with(['\'', '"']) || text.starts_with("=\"") {
        Err(SpellingError::Quoted)
    } else if is_placeholder(text) {
        Err(SpellingError::Placeholder)
    } else if COMMENT_MARKERS
        .iter()
        .any(|marker| text.starts_with(marker))
    {
        Err(SpellingError::CommentMarker)
    } else if text.contains('?') {
        Err(SpellingError::QuestionMark)
    } else {
        check_id_characters(text)
    }
}

/// Recognizes `Ã©` and `Ă©`, which are the UTF-8 of `é` decoded with a code page.
fn is_misdecoded_utf8(text: &str) -> bool {
    CODE_PAGES.into_iter().any(|encoding| {
        let (bytes, _, has_unmappable_character) = encoding.encode(text);
        !has_unmappable_character
            && str::from_utf8(&bytes).is_ok_and(|original| {
                encoding == encoding_rs::WINDOWS_1252 || is_plausible_original(original)
            })
    })
}

/// Short legacy text is often valid UTF-8 by chance, as `SPÓŁKA` is in windows-1250. It then decodes to
/// isolated letters of unrelated scripts.
fn is_plausible_original(text: &str) -> bool {
    const MIN_LETTER_COUNT: usize = 3;
    let is_plausible_word = |word: &str| {
        let mut scripts = word.chars().map(Script::for_char);
        let first_script = scripts.next();
        let is_latin = first_script == Some(Script::Latin)
            && word
                .chars()
                .all(|letter| !('\u{180}'..'\u{1e00}').contains(&letter));
        scripts.all(|script| Some(script) == first_script)
            && match is_latin {
                true => word.contains(|letter: char| letter.is_ascii()),
                false => {
                    first_script != Some(Script::Latin) && word.chars().count() >= MIN_LETTER_COUNT
                }
            }
    };
    // Three bytes rarely form a sign such as `€`, or two characters, by chance.
    let is_sign = |character: char| matches!(character, '\u{2010}'..='\u{214f}');
    let long_character_count = text.chars().filter(|next| next.len_utf8() >= 3).count();
    let mut words = text.split(|character: char| !character.is_alphabetic());
    !text.chars().any(is_invisible)
        && (text.contains(is_sign)
            || long_character_count >= 2
            || words.any(|word| !word.is_ascii() && is_plausible_word(word)))
}

/// Returns the first letter of another alphabet if `text` as a whole looks like ASCII, as the Cyrillic
/// `РАС-1` does.
fn find_latin_homoglyph(text: &str) -> Option<char> {
    let is_homoglyph = |letter: char| {
        Script::for_char(letter) != Script::Latin
            && (letter.is_uppercase() || letter.is_lowercase())
            && unicode_security::skeleton(letter.encode_utf8(&mut [0; 4]))
                .all(|prototype| prototype.is_ascii_alphabetic())
    };
    let mut characters = text.chars().filter(|character| !character.is_ascii());
    characters
        .clone()
        .all(is_homoglyph)
        .then(|| characters.next())?
}

/// Finds a character that resembles ASCII and is not how the script of `text` is normally typed.
fn find_confusable(text: &str) -> Option<char> {
    const HEBREW_MAQAF: char = '\u{5be}';
    let cjk_scripts = [
        Script::Han,
        Script::Hiragana,
        Script::Katakana,
        Script::Hangul,
    ];
    let is_cjk = text
        .chars()
        .any(|letter| cjk_scripts.contains(&Script::for_char(letter)));
    text.chars().find(|&character| match character {
        HEBREW_MAQAF => false,
        // CJK punctuation and full-width forms.
        '\u{3000}'..='\u{30ff}' | '\u{ff00}'..='\u{ffef}' if is_cjk => false,
        _ => resembles_ascii(character),
    })
}

fn resembles_ascii(character: char) -> bool {
    if character.is_ascii() || ORDINAL_SIGNS.contains(&character) {
        return false;
    }
    let normalizer = ComposingNormalizerBorrowed::new_nfkc();
    character.is_whitespace()
        || Dash::for_char(character)
        || QuotationMark::for_char(character)
        || matches!(character, '\u{2044}' | '\u{2215}')
        || normalizer
            .normalize_iter(std::iter::once(character))
            .all(|mapped| mapped.is_ascii())
}

fn has_mixed_scripts(word: &str) -> bool {
    let is_used = |script: &Script| {
        word.chars()
            .any(|letter| Script::for_char(letter) == *script)
    };
    let scripts = [Script::Latin, Script::Greek, Script::Cyrillic];
    scripts.into_iter().filter(is_used).count() > 1
}

/// A hexadecimal id such as `12e45` has neither a decimal separator nor a plus sign.
fn is_scientific(text: &str) -> bool {
    text.bytes().all(|byte| b"0123456789eE.,+-".contains(&byte))
        && text.contains(['e', 'E'])
        && text.contains(['.', ',', '+'])
        && text.replace(',', ".").parse::<f64>().is_ok()
}

/// Recognizes `1001.0`, `1,001` and `1 001,00`.
fn is_formatted_integer(text: &str) -> bool {
    let is_grouped = |integer: &str| {
        let mut groups = integer.split([',', '.', ' ', '\'']);
        integer.len() > 3
            && groups.next().is_some_and(is_leading_group)
            && groups.all(|group| group.len() == 3 && is_digits(group))
    };
    is_grouped(text)
        || text
            .rsplit_once(['.', ','])
            .is_some_and(|(integer, fraction)| {
                fraction.bytes().all(|digit| digit == b'0')
                    && (is_digits(integer) || is_grouped(integer))
            })
}

/// Returns whether `text` stands for a missing id, which many payments may then share.
pub(crate) fn is_placeholder(text: &str) -> bool {
    if let Ok(id) = text.parse() {
        return is_placeholder_uuid(id);
    }
    // As in `#REF!`, `${id}` and `{{id}}`.
    let is_unevaluated = text.eq_ignore_ascii_case("\\N")
        || (text.starts_with('#') && text.ends_with(['!', '?']))
        || (["${", "{{"].iter().any(|start| text.starts_with(start)) && text.ends_with('}'));
    if is_unevaluated || text.contains(|next: char| next.is_ascii_digit()) {
        return is_unevaluated;
    }
    let word = text
        .replace(
            |next: char| next.is_ascii() && !next.is_ascii_alphabetic(),
            "",
        )
        .to_lowercase();
    word.is_empty()
        || (word.len() >= 3 && word.bytes().all(|letter| letter == b'x'))
        || PLACEHOLDERS
            .split_whitespace()
            .any(|placeholder| placeholder == word)
}

/// Recognizes a UUID that repeats one digit apart from its version and variant.
pub(crate) fn is_placeholder_uuid(id: OperationId) -> bool {
    const VALUE_MASK: u128 = 0xffffffff_ffff_0fff_0fff_ffffffffffff;
    let value = uuid::Uuid::from(id).as_u128();
    let repeated_digit = (value & 0xf) * (u128::MAX / 0xf);
    value & VALUE_MASK == repeated_digit & VALUE_MASK
}
