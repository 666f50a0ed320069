//! The syntax of the column `id`.
//!
//! An id is exact text, and is never corrected: another spelling has another hash. The
//! [duplicate check](super::duplicate_check) finds an id that a program has rewritten into another valid one.

use heronfield_formats::table::{Cell, TableError, is_digits};
use heronfield_formats::text::is_invisible;
use icu_normalizer::ComposingNormalizerBorrowed;
use uuid::Uuid;

pub(super) fn check_id(cell: Cell) -> Result<(), TableError> {
    find_defect(cell.require_text()?).map_or(Ok(()), |defect| {
        Err(cell.create_error(format_args!(
            "{defect}. Another spelling is another id: look this one up before changing it"
        )))
    })
}

/// Returns why `text` is no id, as the predicate of a sentence.
fn find_defect(text: &str) -> Option<String> {
    if let Ok(uuid) = Uuid::try_parse(text) {
        return (uuid.is_nil() || uuid.is_max())
            .then(|| "is a reserved UUID; give the row an id of its own".into());
    }
    let is_hidden = |&character: &char| !character.is_ascii_graphic() && is_invisible(character);
    if let Some(character) = text.chars().find(is_hidden) {
        let code = u32::from(character);
        return Some(format!("contains an invisible character, U+{code:04X}"));
    }
    let defect = if text.contains(char::REPLACEMENT_CHARACTER) {
        "contains bytes that are invalid in the file's encoding; check --encoding"
    } else if text.contains('?') {
        "contains \"?\", which replaces a character when a file is saved in an encoding that lacks it"
    } else if !text.starts_with(char::is_alphanumeric) {
        "does not start with a letter or a digit; to withhold a row, delete it"
    } else if !ComposingNormalizerBorrowed::new_nfc().is_normalized(text) {
        "is not in Unicode normalization form C, as when an accent is a separate character"
    } else if is_floating_point(text) {
        "is a floating-point number, which may have lost digits; format the column as text"
    } else {
        return None;
    };
    Some(defect.into())
}

/// Recognizes `1001.0` and `1.2E+11`. A hexadecimal id such as `12e45` has no plus sign.
fn is_floating_point(text: &str) -> bool {
    if let Some((mantissa, exponent)) = text.split_once(['e', 'E']) {
        return mantissa.split(['.', ',']).all(is_digits)
            && exponent.strip_prefix('+').is_some_and(is_digits);
    }
    text.split_once(['.', ','])
        .is_some_and(|(integer, fraction)| {
            is_digits(integer) && is_digits(fraction) && fraction.bytes().all(|digit| digit == b'0')
        })
}

/// Returns whether `text` has a digit, and is more than zeros and punctuation.
pub(super) fn has_serial_number(text: &str) -> bool {
    text.contains(char::is_numeric)
        && text.contains(|next: char| next.is_alphanumeric() && next != '0')
}
