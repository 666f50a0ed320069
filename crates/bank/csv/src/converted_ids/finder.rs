//! Compares new rows with paid ones, whose ids the ledger has only as hashes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::LazyLock;

use heronfield_formats::identity::derive_id;
use heronfield_formats::table::is_digits;
use heronfield_protocol::operation::Fingerprint;
use heronfield_protocol::{Digest, OperationId, TermsDigest};
use heronfield_submission::duplicates::{MAX_EXACT_DIGIT_COUNT, hash_digit_mask, is_row_digest};

use super::id_form::{
    IdForm, IdLetters, has_serial_suffix, lacks_month, may_be_day_number, may_be_rounded,
    may_name_day, may_name_month,
};
use crate::TransferRow;
use crate::duplicate_check::Movement;

/// The most digits of a serial number, with its leading zeros.
const MAX_SERIAL_DIGIT_COUNT: usize = 24;
/// The most digits of a rounded number whose originals are listed.
const MAX_LISTED_DIGIT_COUNT: usize = MAX_EXACT_DIGIT_COUNT + 2;
/// The most ids before a new one in its series that are recognized by their hashes. It covers the days of a month.
const MAX_PREDECESSOR_COUNT: u32 = 31;
const SEPARATORS: [&str; 3] = ["-", "/", "."];

/// The ids such as `2027-01` and `1/3`, for which earlier releases stored no digest, each with its digit mask.
static SHORT_DATE_MASKS: LazyLock<HashMap<OperationId, Fingerprint>> = LazyLock::new(|| {
    let numbers = (1..100).chain(2000..2100).map(|number| number.to_string());
    let numbers = Vec::from_iter(numbers.chain((0..10).map(|number| format!("0{number}"))));
    let mut masks = HashMap::new();
    for (first, separator) in numbers
        .iter()
        .flat_map(|first| SEPARATORS.map(|separator| (first, separator)))
    {
        for second in numbers
            .iter()
            .filter(|second| first.len().min(second.len()) <= 2)
        {
            let text = format!("{first}{separator}{second}");
            masks.insert(derive_id(&text), hash_digit_mask(&text));
        }
    }
    masks
});

/// A set of paid transfers that a new id may repeat.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Group {
    /// Those whose form the ledger has.
    All,
    Form(IdForm),
    /// Those whose id has the shape of `JAN27` or `5-Jan-27`.
    Month,
    /// Those of this form whose id has an exponent.
    Exponent(IdForm),
    /// Those of release 0.4 that have only a digit mask.
    Masked(ReferenceFilter),
    /// Those of release 0.4 whose digit mask is that of a new plain id with a letter, which shows that theirs is plain too.
    MaskedPlain(ReferenceFilter),
    /// Those without a digest.
    Unknown(ReferenceFilter),
}

/// Earlier releases stored too little of an id, so the references tell most of their payments apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ReferenceFilter {
    Any,
    /// The result of [`hash_reference`].
    Equal(Option<u64>),
}

/// Hashes the letters and digits of `reference`, unless it has no letter or programs convert it.
fn hash_reference(reference: &str) -> Option<u64> {
    let is_stable = reference.contains(char::is_alphabetic)
        && IdForm::classify_id(reference).is_plain()
        && !may_name_day(reference);
    is_stable.then(|| {
        let text = reference.replace(|next: char| !next.is_ascii_alphanumeric(), "");
        let digest =
            Digest::hash_bytes("heronfield/reference", text.to_ascii_lowercase().as_bytes());
        u64::from_le_bytes(digest.0.as_chunks().0[0])
    })
}

/// Returns whether `text` has a letter and more than one run of digits, as `5-Jan-27` and `9:30 AM` do.
fn may_spell_time(text: &str) -> bool {
    let parts = text.split(|next: char| !next.is_ascii_digit());
    text.contains(char::is_alphabetic) && parts.filter(|part| !part.is_empty()).nth(1).is_some()
}

/// Lists the groups of the paid transfers that `row` may repeat.
fn list_groups(row: &TransferRow, form: IdForm) -> Vec<Group> {
    let text = &*row.source_id;
    let mut groups = match form {
        IdForm::Plain(hash) => {
            Vec::from([IdForm::Convertible(hash), IdForm::Unstable].map(Group::Form))
        }
        IdForm::Convertible(hash) => {
            Vec::from([form, IdForm::Plain(hash), IdForm::Unstable].map(Group::Form))
        }
        IdForm::Unstable => vec![Group::All],
    };
    groups.extend(may_be_day_number(text).then_some(Group::Month));
    groups.extend(is_digits(text).then_some(Group::Exponent(form)));
    let filters = match hash_reference(row.reference.as_str()) {
        None => vec![ReferenceFilter::Any],
        hash => Vec::from([hash, None].map(ReferenceFilter::Equal)),
    };
    groups.extend(filters.iter().copied().map(Group::Masked));
    // Such an integer may be the value of a plain id.
    if !form.is_plain() || may_be_day_number(text) || (is_digits(text) && text.ends_with('0')) {
        groups.extend(filters.iter().copied().map(Group::MaskedPlain));
    }
    // `list_spellings` has the originals of the other ids.
    if form == IdForm::Unstable
        || !text.is_ascii()
        || may_name_month(text)
        || may_spell_time(text)
        || may_be_day_number(text)
        || (may_be_rounded(text) && text.len() > MAX_LISTED_DIGIT_COUNT)
    {
        groups.extend(filters.into_iter().map(Group::Unknown));
    }
    groups
}

/// Lists the ids with the digits of `text`, if that is a number: with any leading zeros, with a separator, or unrounded.
fn list_spellings(text: &str) -> Vec<String> {
    let digits = text.replace(|next: char| !next.is_ascii_digit(), "");
    if text.contains(char::is_alphabetic) || !(1..=MAX_SERIAL_DIGIT_COUNT).contains(&digits.len()) {
        return Vec::new();
    }
    let number = digits.trim_start_matches('0');
    let padded =
        (number.len().max(1)..=MAX_SERIAL_DIGIT_COUNT).map(|width| format!("{number:0>width$}"));
    let separated = (1..digits.len()).flat_map(|index| {
        let (first, second) = digits.split_at(index);
        SEPARATORS
            .into_iter()
            .chain([",", " "])
            .map(move |separator| format!("{first}{separator}{second}"))
    });
    let mut spellings = Vec::from_iter(padded.chain(separated));
    if has_serial_suffix(text) || lacks_month(text) {
        spellings.extend(list_suffix_paddings(text));
    }
    if may_be_rounded(text) && text.len() <= MAX_LISTED_DIGIT_COUNT {
        let (prefix, width) = (
            &text[..MAX_EXACT_DIGIT_COUNT],
            text.len() - MAX_EXACT_DIGIT_COUNT,
        );
        spellings.extend(
            (1..10_u32.pow(width as u32)).map(|suffix| format!("{prefix}{suffix:0width$}")),
        );
    }
    spellings
}

/// Lists `text` with any leading zeros in its last number.
fn list_suffix_paddings(text: &str) -> impl Iterator<Item = String> {
    let prefix = text.trim_end_matches(|next: char| next.is_ascii_digit());
    let suffix = text[prefix.len()..].trim_start_matches('0');
    let widths = suffix.len().max(1)..=MAX_SERIAL_DIGIT_COUNT;
    widths.map(move |width| format!("{prefix}{suffix:0>width$}"))
}

/// Returns whether `mask` is that of `text` with any length of its last number, as `invoice-99` is for `invoice-100`.
fn is_same_series(text: &str, mask: Fingerprint) -> bool {
    let Some(last_index) = text.rfind(|next: char| next.is_ascii_digit()) else {
        return false;
    };
    let (start, suffix) = text.split_at(last_index + 1);
    let prefix = start.trim_end_matches(|next: char| next.is_ascii_digit());
    (1..=MAX_SERIAL_DIGIT_COUNT)
        .any(|length| hash_digit_mask(&[prefix, &"9".repeat(length), suffix].concat()) == mask)
}

/// Maps the ids that precede the possible dates among `rows`, as `2027-001` precedes `2027-002`, to their digit masks.
fn build_predecessor_masks(rows: &[&TransferRow]) -> HashMap<OperationId, Fingerprint> {
    let mut masks = HashMap::new();
    for text in rows.iter().map(|row| &*row.source_id) {
        let prefix = text.trim_end_matches(|next: char| next.is_ascii_digit());
        if IdForm::classify_id(text) == IdForm::Unstable
            && let Ok(number) = text[prefix.len()..].parse::<u32>()
        {
            let (width, mask) = (text.len() - prefix.len(), hash_digit_mask(text));
            let numbers = number.saturating_sub(MAX_PREDECESSOR_COUNT)..number;
            for width in [width]
                .into_iter()
                .chain(has_serial_suffix(text).then_some(1))
            {
                let ids = numbers
                    .clone()
                    .map(|number| derive_id(&format!("{prefix}{number:0width$}")));
                masks.extend(ids.map(|id| (id, mask)));
            }
        }
    }
    masks
}

/// Returns the digit masks of the plain ids with a letter among `rows`. Any id with such a mask is plain.
fn build_plain_masks(rows: &[&TransferRow]) -> HashSet<Fingerprint> {
    let texts = rows.iter().map(|row| &*row.source_id);
    texts
        .filter(|text| text.contains(char::is_alphabetic) && IdForm::classify_id(text).is_plain())
        .map(hash_digit_mask)
        .collect()
}

/// Digit masks, each with the sequence number of a transfer. Of a full list, one is outside the series of any row.
type PaidMasks = Vec<(Option<Fingerprint>, u64)>;

/// The time for a row grows only with the number of paid sets of letters that have its movement and its digits.
pub(super) struct ConversionFinder<'a> {
    rows: &'a [&'a TransferRow],
    movements: HashSet<Movement>,
    paid_masks: HashMap<(Movement, Group), HashMap<IdLetters, PaidMasks>>,
    /// The sequence numbers of the transfers whose digits the ledger lacks, by their ids.
    earlier_ids: HashMap<Movement, HashMap<OperationId, u64>>,
    /// The same for the convertible ids without ASCII letters. The digits of `20270109-01` differ from those of `20270109-1`.
    convertible_ids: HashMap<Movement, HashMap<OperationId, u64>>,
    /// The result of [`build_predecessor_masks`], once a transfer without a digest needs it.
    predecessor_masks: Option<HashMap<OperationId, Fingerprint>>,
    /// The result of [`build_plain_masks`], once a transfer of release 0.4 needs it.
    plain_masks: Option<HashSet<Fingerprint>>,
}

impl<'a> ConversionFinder<'a> {
    pub(super) fn new(rows: &'a [&'a TransferRow]) -> Self {
        Self {
            rows,
            movements: rows.iter().map(|row| row.get_movement()).collect(),
            paid_masks: HashMap::new(),
            earlier_ids: HashMap::new(),
            convertible_ids: HashMap::new(),
            predecessor_masks: None,
            plain_masks: None,
        }
    }

    pub(super) fn has_movement(&self, movement: Movement) -> bool {
        self.movements.contains(&movement)
    }

    pub(super) fn add_paid_transfer(
        &mut self,
        id: OperationId,
        digest: Option<&TermsDigest>,
        movement: Movement,
        reference: &str,
        sequence: u64,
    ) {
        if !self.has_movement(movement) || digest.is_some_and(|digest| !is_row_digest(digest)) {
            return;
        }
        let fingerprints = digest.map_or(&[][..], TermsDigest::get_fingerprints);
        let mask = fingerprints
            .first()
            .or_else(|| SHORT_DATE_MASKS.get(&id))
            .copied();
        let no_letters = IdLetters::default();
        let groups = match *fingerprints {
            [_, form, letters, ..] => {
                let (form, letters) = (
                    IdForm::from_fingerprint(form),
                    IdLetters::from_fingerprint(letters),
                );
                let mut groups = vec![(Group::All, no_letters), (Group::Form(form), letters)];
                groups.extend(letters.has_month().then_some((Group::Month, no_letters)));
                groups.extend(
                    letters
                        .has_exponent()
                        .then_some((Group::Exponent(form), no_letters)),
                );
                if form == IdForm::Unstable {
                    self.earlier_ids
                        .entry(movement)
                        .or_default()
                        .insert(id, sequence);
                } else if !form.is_plain() && letters == no_letters {
                    let ids = self.convertible_ids.entry(movement).or_default();
                    ids.insert(id, sequence);
                }
                groups
            }
            _ => {
                self.earlier_ids
                    .entry(movement)
                    .or_default()
                    .insert(id, sequence);
                let plain_masks =
                    (self.plain_masks).get_or_insert_with(|| build_plain_masks(self.rows));
                let build_group = match mask {
                    None => Group::Unknown,
                    Some(mask) if plain_masks.contains(&mask) => Group::MaskedPlain,
                    Some(_) => Group::Masked,
                };
                let filters = [
                    ReferenceFilter::Any,
                    ReferenceFilter::Equal(hash_reference(reference)),
                ];
                Vec::from(filters.map(|filter| (build_group(filter), no_letters)))
            }
        };
        // The transfer stays in `Group::Unknown`, so its mask only exempts the rows of its series.
        let mask = mask.or_else(|| {
            let masks = self
                .predecessor_masks
                .get_or_insert_with(|| build_predecessor_masks(self.rows));
            masks.get(&id).copied()
        });
        for (group, letters) in groups {
            let masks = self
                .paid_masks
                .entry((movement, group))
                .or_default()
                .entry(letters)
                .or_default();
            if masks.len() <= MAX_SERIAL_DIGIT_COUNT + 1
                && masks.iter().all(|entry| entry.0 != mask)
            {
                masks.push((mask, sequence));
            }
        }
    }

    /// Returns the sequence number of a paid transfer that `row` may repeat.
    fn find_sequence(&self, row: &TransferRow) -> Option<u64> {
        let (text, movement) = (&*row.source_id, row.get_movement());
        let (form, letters) = (IdForm::classify_id(text), IdLetters::from_id(text));
        let own_mask = hash_digit_mask(text);
        let search_group = |group| {
            let is_other_payment = |mask| match group {
                _ if may_be_rounded(text) => false,
                _ if mask == own_mask => true,
                _ if form == IdForm::Unstable && has_serial_suffix(text) => {
                    is_same_series(text, mask)
                }
                Group::Masked(_) | Group::MaskedPlain(_) | Group::Form(IdForm::Unstable)
                    if form != IdForm::Unstable =>
                {
                    is_same_series(text, mask)
                }
                _ => false,
            };
            // The name of a month may be translated. `Okt-27` has the shape of everyday ids, but `1-Okt` does not.
            let may_be_translation = |paid: IdLetters| {
                matches!(group, Group::Form(IdForm::Plain(_)))
                    && paid.has_month()
                    && may_name_month(text)
                    && text.starts_with(|next: char| next.is_ascii_digit())
            };
            let entries = self.paid_masks.get(&(movement, group))?.iter();
            let masks = entries
                .filter(|entry| entry.0.may_convert_to(letters) || may_be_translation(*entry.0))
                .flat_map(|entry| entry.1);
            let repeated = masks.filter(|entry| !entry.0.is_some_and(is_other_payment));
            repeated.map(|entry| entry.1).min()
        };
        list_groups(row, form)
            .into_iter()
            .find_map(search_group)
            .or_else(|| {
                let ids = self.earlier_ids.get(&movement)?;
                list_spellings(text)
                    .iter()
                    .find_map(|text| ids.get(&derive_id(text)).copied())
            })
            .or_else(|| {
                let ids = self
                    .convertible_ids
                    .get(&movement)
                    .filter(|_| lacks_month(text))?;
                list_suffix_paddings(text).find_map(|text| ids.get(&derive_id(&text)).copied())
            })
    }

    /// Maps the index of each row that may repeat a paid transfer to the sequence number of that transfer.
    pub(super) fn list_duplicates(&self) -> BTreeMap<usize, u64> {
        let rows = self.rows.iter().enumerate();
        rows.filter_map(|(index, row)| Some((index, self.find_sequence(row)?)))
            .collect()
    }
}
