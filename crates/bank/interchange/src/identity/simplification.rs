//! What converters and people make of a text id when they lack its letters.
//!
//! The ids of markers depend on the results.

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{EnumeratedProperty, Script};

use crate::respelled_ids::ID_SEPARATOR;
use crate::text::CODE_PAGES;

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
    parts
        .next()
        .filter(|&base| is_supported_letter(base))
        .unwrap_or(letter)
}

/// Looks `letter` up in `replacements` in lower case. `Ü` becomes `UE` if `is_upper_case`, and else `Ue`.
fn find_replacement(
    letter: char,
    replacements: &[(char, &str)],
    is_upper_case: bool,
) -> Option<String> {
    let (_, text) = replacements
        .iter()
        .find(|(key, _)| letter.to_lowercase().eq([*key]))?;
    let upper_case_length = match letter.is_uppercase() {
        true if is_upper_case => text.len(),
        is_capital => usize::from(is_capital),
    };
    Some(text[..upper_case_length].to_uppercase() + &text[upper_case_length..])
}

/// Applies `digraphs`, and removes all other diacritics. `is_upper_case` receives the text after a letter.
fn remove_diacritics(
    text: &str,
    digraphs: &[(char, &str)],
    is_upper_case: fn(&str) -> bool,
) -> String {
    let mut spelling = String::with_capacity(text.len());
    for (offset, letter) in text.char_indices() {
        if letter.is_ascii() {
            spelling.push(letter);
            continue;
        }
        let base = decompose_letter(letter);
        let is_upper_case = is_upper_case(&text[offset + letter.len_utf8()..]);
        spelling += &find_replacement(letter, digraphs, is_upper_case)
            .or_else(|| find_replacement(base, &BASE_LETTERS, is_upper_case))
            .unwrap_or_else(|| base.into());
    }
    spelling
}

/// Returns whether an id is still recognized without `character`. Words of other scripts distinguish ids.
fn is_droppable(character: char) -> bool {
    !character.is_ascii()
        && match Script::for_char(character) {
            Script::Common => !character.is_alphanumeric(),
            script => script == Script::Latin,
        }
}

/// Lists what encoders that ignore errors make of `text`, in ASCII, ISO 8859-1 and each code page.
fn list_lossy_encodings(text: &str) -> Vec<String> {
    let encode_text = |is_unmappable: &dyn Fn(char) -> bool| {
        text.replace(
            |character| is_droppable(character) && is_unmappable(character),
            "",
        )
    };
    let mut spellings = vec![
        encode_text(&|_| true),
        encode_text(&|character| character > '\u{ff}'),
    ];
    spellings.extend(CODE_PAGES.map(|encoding| {
        encode_text(&|character| encoding.encode(character.encode_utf8(&mut [0; 4])).2)
    }));
    spellings
}

/// Lists the spellings under which a richer or another partly simplified form of `text` has left a marker:
/// `text` itself, and `text` without diacritics, with and without digraphs.
pub(crate) fn list_lookup_spellings(text: &str) -> Vec<String> {
    let mut spellings = vec![text.into()];
    if !text.is_ascii() {
        spellings.extend(
            [&[][..], &DIGRAPHS].map(|digraphs| remove_diacritics(text, digraphs, |_| true)),
        );
        spellings.dedup();
    }
    spellings
}

/// Returns whether `text` may be a simplification of another id. A UUID is none.
pub(crate) fn may_be_simplified(text: &str) -> bool {
    !text.is_empty() && text.parse::<uuid::Uuid>().is_err()
}

/// Lists the other spellings that `text` may be given, each once.
pub(crate) fn list_simplified_spellings(text: &str) -> Vec<String> {
    if text.is_ascii() {
        return Vec::new();
    }
    let case_rules: [fn(&str) -> bool; 3] = [
        |_| true,
        |_| false,
        |rest| !rest.starts_with(char::is_lowercase),
    ];
    let mut spellings = list_lossy_encodings(text);
    let mut forms = vec![
        text.into(),
        ComposingNormalizerBorrowed::new_nfkc().normalize(text),
    ];
    forms.dedup();
    for form in forms {
        for digraphs in [&[][..], &DIGRAPHS] {
            spellings.extend(case_rules.map(|rule| remove_diacritics(&form, digraphs, rule)));
        }
        // A decomposition, followed by an ASCII encoder that ignores errors.
        let base_letters = form.chars().map(decompose_letter);
        spellings.push(
            base_letters
                .filter(|&letter| !is_droppable(letter))
                .collect(),
        );
    }
    // The reader trims each part of an id.
    for spelling in &mut spellings {
        *spelling = Vec::from_iter(spelling.split(ID_SEPARATOR).map(str::trim)).join(ID_SEPARATOR);
    }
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
            ("Łódź-1", "Lodz-1|d-1|odz-1|ód-1|Łd-1"),
            ("Müller-1", "Mller-1|Mueller-1|Muller-1"),
            ("Öl-1", "OEl-1|Oel-1|Ol-1|l-1"),
            ("Größe", "Gre|Groe|Groesse|Grosse|Grße"),
            ("İş ı", "Is|Is i|ı|ş"),
            (
                "Hóa đơn 1",
                "Ha n 1|Ha đn 1|Hoa don 1|Hoa on 1|Hóa n 1|Hóa đn 1",
            ),
            ("Č1", "1|C1"),
            ("Счёт-1", "Счет-1"),
            ("Τιμολόγιο-1", "Τιμολογιο-1"),
            ("Заказ-が-한-1", ""),
            ("Заказ-が-한-№1", "Заказ-が-한-1|Заказ-が-한-No1"),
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
