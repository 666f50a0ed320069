//! What converters and people make of a text id when they lack its letters.
//!
//! The ids of markers depend on the results.

use icu_normalizer::DecomposingNormalizerBorrowed;
use icu_properties::props::{EnumeratedProperty, Script};

/// The lower-case Latin letters without a canonical decomposition.
const BASE_LETTERS: [(char, &str); 12] = [
    ('ł', "l"),
    ('ø', "o"),
    ('đ', "d"),
    ('ð', "d"),
    ('ħ', "h"),
    ('ŧ', "t"),
    ('ŀ', "l"),
    ('ı', "i"),
    ('ß', "ss"),
    ('æ', "ae"),
    ('œ', "oe"),
    ('þ', "th"),
];
/// The German and Nordic transliterations.
const DIGRAPHS: [(char, &str); 5] = [
    ('ä', "ae"),
    ('ö', "oe"),
    ('ü', "ue"),
    ('å', "aa"),
    ('ø', "oe"),
];

/// Returns whether `character` is a letter of an alphabet whose diacritics are removed.
fn is_supported_letter(character: char) -> bool {
    character.is_ascii_alphabetic()
        || (!character.is_ascii()
            && [Script::Latin, Script::Greek, Script::Cyrillic]
                .contains(&Script::for_char(character)))
}

/// Removes the diacritics that Unicode decomposes.
fn decompose_letter(letter: char) -> char {
    let mut parts =
        DecomposingNormalizerBorrowed::new_nfd().normalize_iter(std::iter::once(letter));
    (parts.next().filter(|&base| is_supported_letter(base))).unwrap_or(letter)
}

/// Looks `letter` up in `replacements` in lower case. `Ü` becomes `UE` if `is_upper_case`, and else `Ue`.
fn find_replacement(
    letter: char,
    replacements: &[(char, &str)],
    is_upper_case: bool,
) -> Option<String> {
    let (_, text) = (replacements.iter()).find(|(key, _)| letter.to_lowercase().eq([*key]))?;
    let upper_case_length = match letter.is_uppercase() {
        true if is_upper_case => text.len(),
        is_capital => usize::from(is_capital),
    };
    Some(text[..upper_case_length].to_uppercase() + &text[upper_case_length..])
}

/// Applies `digraphs`, and removes all other diacritics.
fn remove_diacritics(text: &str, digraphs: &[(char, &str)], is_upper_case: bool) -> String {
    String::from_iter(text.chars().map(|letter| {
        let base = decompose_letter(letter);
        find_replacement(letter, digraphs, is_upper_case)
            .or_else(|| find_replacement(base, &BASE_LETTERS, is_upper_case))
            .unwrap_or_else(|| base.into())
    }))
}

/// Returns the spelling that `text` shares with its partial simplifications: `Lodz` for `Łódź` and `Lódz`.
pub(crate) fn simplify_spelling(text: &str) -> String {
    if text.is_ascii() {
        return text.into();
    }
    remove_diacritics(text, &[], true)
}

/// Returns whether `text` may be a simplification of another id. A number or a UUID is none.
pub(crate) fn may_be_simplified(text: &str) -> bool {
    text.contains(is_supported_letter) && text.parse::<uuid::Uuid>().is_err()
}

/// Lists the other spellings that `text` may be given, each once.
pub(crate) fn list_simplified_spellings(text: &str) -> Vec<String> {
    let is_retained =
        |letter: &char| letter.is_ascii() || Script::for_char(*letter) != Script::Latin;
    let mut spellings = vec![
        simplify_spelling(text),
        remove_diacritics(text, &DIGRAPHS, true),
        remove_diacritics(text, &DIGRAPHS, false),
        // An encoder that ignores errors, with and without a decomposition before it.
        String::from_iter(text.chars().map(decompose_letter).filter(is_retained)),
        String::from_iter(text.chars().filter(is_retained)),
    ];
    // The reader trims ids.
    spellings
        .iter_mut()
        .for_each(|spelling| *spelling = spelling.trim().into());
    spellings.retain(|spelling| spelling != text && may_be_simplified(spelling));
    spellings.sort_unstable();
    spellings.dedup();
    spellings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_spellings_of_converters() {
        for (text, expected) in [
            ("Łódź-1", "Lodz-1|d-1|odz-1"),
            ("Müller-1", "Mller-1|Mueller-1|Muller-1"),
            ("Öl-1", "OEl-1|Oel-1|Ol-1|l-1"),
            ("Größe", "Gre|Groe|Groesse|Grosse"),
            ("İş ı", "Is|Is i"),
            ("Hóa đơn 1", "Ha n 1|Hoa don 1|Hoa on 1"),
            ("Č1", "C1"),
            ("Счёт-1", "Счет-1"),
            ("Τιμολόγιο-1", "Τιμολογιο-1"),
            ("Заказ-が-한-№1", ""),
            ("invoice-1", ""),
        ] {
            assert_eq!(
                list_simplified_spellings(text).join("|"),
                expected,
                "text={text}"
            );
        }
    }
}
