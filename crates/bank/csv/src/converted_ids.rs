//! Finds the rows that were paid under another id and another date, as after a second export of one file.
//!
//! Without its time, the content of a row also equals that of many other payments. So rows are compared only if one of
//! their ids has a [form](IdForm) that programs convert. A file with such ids leaves a marker for its week, without which
//! a file with plain ids needs no read of that week.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::LazyLock;
use std::time::Duration;

use heronfield_client::{Client, ClientError, QueryError};
use heronfield_formats::identity::{convert_to_id, derive_id};
use heronfield_formats::table::is_digits;
use heronfield_protocol::operation::Fingerprint;
use heronfield_protocol::record::RecordedWrite;
use heronfield_protocol::{Digest, OperationId, ResultCode, TermsDigest, Timestamp};
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{
    NewPayment, build_row_digest, hash_digit_mask, is_row_digest, read_paid_range,
};
use heronfield_submission::execution::{get_result_code, look_up_ids, write_markers};
use heronfield_submission::spelling_markers::has_earlier_releases;

use super::duplicate_check::{Movement, RowIndex};
use super::{SubmissionError, TransferRow};

/// How long after its payment a row is compared. It is part of the format of the markers.
const WINDOW: Duration = Duration::from_secs(7 * 24 * 3600);
/// Earlier releases left no marker for a week. Their rows are searched among this many of the ledger's newest records.
const MAX_UNMARKED_RECORD_COUNT: u64 = 1 << 24;
/// The digits of a date with a four-digit year.
const MAX_DATE_DIGIT_COUNT: usize = 8;

/// The ids such as `2027-01` and `1/3`, for which earlier releases stored no digest, each with its digit mask.
static SHORT_DATE_MASKS: LazyLock<HashMap<OperationId, Fingerprint>> = LazyLock::new(|| {
    let numbers = (1..100).chain(2000..2100).map(|number| number.to_string());
    let numbers = Vec::from_iter(numbers.chain((0..10).map(|number| format!("0{number}"))));
    let mut masks = HashMap::new();
    for (first, separator) in numbers
        .iter()
        .flat_map(|first| ["-", "/", "."].map(|separator| (first, separator)))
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

/// The hash of the digits of an id, without leading zeros.
type DigitHash = [u8; 3];

/// What a conversion to or from an id preserves. The ledger stores it, so its encoding is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum IdForm {
    /// ASCII text with a letter, or an integer without leading zeros.
    Plain(DigitHash),
    /// Text outside ASCII, another number, or a number beside what may be a month. A conversion preserves its digits.
    Convertible(DigitHash),
    /// Possibly a date, or text with digits outside ASCII. A conversion preserves nothing.
    Unstable,
    /// That of a transfer without a digest.
    Unknown,
}

impl IdForm {
    fn classify_id(text: &str) -> Self {
        let digits = String::from_iter(text.chars().filter(|next| next.is_numeric()));
        let has_letter = text.contains(char::is_alphabetic);
        let may_be_date = !has_letter && !is_digits(text) && digits.len() <= MAX_DATE_DIGIT_COUNT;
        if may_be_date || !digits.is_ascii() {
            return Self::Unstable;
        }
        let number = digits.trim_start_matches('0');
        let digest = Digest::hash_bytes("heronfield/id-digits", number.as_bytes());
        match text.is_ascii()
            && !may_name_month(text)
            && (has_letter || text == number || text == "0")
        {
            true => Self::Plain(digest.0.as_chunks().0[0]),
            false => Self::Convertible(digest.0.as_chunks().0[0]),
        }
    }

    fn is_plain(self) -> bool {
        matches!(self, Self::Plain(_))
    }

    fn to_fingerprint(self) -> Fingerprint {
        match self {
            Self::Plain([first, second, third]) => [0, first, second, third],
            Self::Convertible([first, second, third]) => [1, first, second, third],
            Self::Unstable | Self::Unknown => [2, 0, 0, 0],
        }
    }

    fn from_fingerprint([tag, hash @ ..]: Fingerprint) -> Self {
        match tag {
            0 => Self::Plain(hash),
            1 => Self::Convertible(hash),
            _ => Self::Unstable,
        }
    }

    /// Lists the forms of the paid ids that a new id of this form may repeat. `None` stands for every form.
    fn list_sources(self) -> Vec<Option<Self>> {
        let forms = match self {
            Self::Plain(hash) => vec![Self::Convertible(hash), Self::Unstable],
            Self::Convertible(hash) => vec![self, Self::Plain(hash), Self::Unstable, Self::Unknown],
            Self::Unstable | Self::Unknown => return vec![None],
        };
        forms.into_iter().map(Some).collect()
    }
}

/// Returns whether `text` has the shape of `2-Sep` or `Jan-27`, into which a spreadsheet turns `SEPT2` and `JAN27`.
fn may_name_month(text: &str) -> bool {
    let is_number = |part: &str| is_digits(part) && part.len() <= 2;
    let is_word = |part: &str| {
        (3..=4).contains(&part.len()) && part.bytes().all(|byte| byte.is_ascii_alphabetic())
    };
    let is_capitalized = |part: &str| {
        part.as_bytes()[0].is_ascii_uppercase() && part.as_bytes()[1].is_ascii_lowercase()
    };
    text.split_once(|next: char| !next.is_ascii_alphanumeric())
        .is_some_and(|(first, second)| {
            let second = second.trim_matches([' ', '.']);
            is_number(first) && is_word(second)
                || is_word(first) && is_capitalized(first) && is_number(second)
        })
}

/// Builds the digest with which the ledger stores the digit mask and the form of the text id `text`.
pub(super) fn hash_text_id(text: &str) -> TermsDigest {
    build_row_digest([
        hash_digit_mask(text),
        IdForm::classify_id(text).to_fingerprint(),
    ])
}

/// Compares new rows with paid ones, in constant time for each.
struct ConversionFinder<'a> {
    rows: &'a [&'a TransferRow],
    movements: HashSet<Movement>,
    /// Up to two digit masks, each with the sequence number of a transfer. Of two, one differs from that of any row.
    paid_masks: HashMap<(Movement, Option<IdForm>), PaidMasks>,
}

type PaidMasks = Vec<(Option<Fingerprint>, u64)>;

impl<'a> ConversionFinder<'a> {
    fn new(rows: &'a [&'a TransferRow]) -> Self {
        Self {
            rows,
            movements: rows.iter().map(|row| row.get_movement()).collect(),
            paid_masks: HashMap::new(),
        }
    }

    fn add_paid_transfer(
        &mut self,
        id: OperationId,
        digest: Option<&TermsDigest>,
        movement: Movement,
        sequence: u64,
    ) {
        if !self.movements.contains(&movement)
            || digest.is_some_and(|digest| !is_row_digest(digest))
        {
            return;
        }
        let (mask, form) = match digest.map_or(&[][..], TermsDigest::get_fingerprints) {
            &[mask, form, ..] => (Some(mask), IdForm::from_fingerprint(form)),
            // Release 0.4 stored only the mask.
            &[mask] => (Some(mask), IdForm::Unstable),
            [] => match SHORT_DATE_MASKS.get(&id) {
                Some(&mask) => (Some(mask), IdForm::Unstable),
                None => (None, IdForm::Unknown),
            },
        };
        for form in [Some(form), None] {
            let masks = self.paid_masks.entry((movement, form)).or_default();
            if masks.len() < 2 && masks.iter().all(|entry| entry.0 != mask) {
                masks.push((mask, sequence));
            }
        }
    }

    /// Maps the index of each row that may repeat a paid transfer to the sequence number of that transfer.
    fn list_duplicates(&self) -> BTreeMap<usize, u64> {
        let find_sequence = |row: &TransferRow| {
            let (movement, mask) = (row.get_movement(), hash_digit_mask(&row.source_id));
            let sources = IdForm::classify_id(&row.source_id).list_sources();
            let mut paid = sources
                .into_iter()
                .filter_map(|form| self.paid_masks.get(&(movement, form)))
                .flatten();
            paid.find(|entry| entry.0 != Some(mask))
                .map(|entry| entry.1)
        };
        let rows = self.rows.iter().enumerate();
        rows.filter_map(|(index, row)| Some((index, find_sequence(row)?)))
            .collect()
    }
}

fn is_convertible(row: &TransferRow) -> bool {
    row.has_text_id() && !IdForm::classify_id(&row.source_id).is_plain()
}

/// Returns the id of the marker of the week that is `offset` weeks after the present one.
fn derive_week_id(offset: i64) -> OperationId {
    let week =
        (Timestamp::read_clock().0 / WINDOW.as_micros() as u64).saturating_add_signed(offset);
    convert_to_id(Digest::compute_encoded("heronfield/convertible-ids", &week))
}

/// Writes the marker of the present week, if one of `rows` has an id that programs convert.
pub(super) async fn record_convertible_ids(
    client: &Client,
    rows: &[TransferRow],
) -> Result<(), ClientError> {
    if !rows.iter().any(is_convertible) {
        return Ok(());
    }
    let min_created_at = rows
        .iter()
        .map(|row| row.created_at)
        .min()
        .unwrap_or_default();
    let answer = write_markers(client, &[(derive_week_id(0), None)], min_created_at)
        .await
        .remove(0);
    match get_result_code(&answer) {
        Some(ResultCode::IdUsed | ResultCode::TooOld) => Ok(()),
        _ => answer.map(drop),
    }
}

/// Maps the index of each of `new_rows` that may repeat a payment of the last seven days to its sequence number.
/// Fails with `too_old` if an id that programs convert may be among records that the replicas no longer have.
pub(super) async fn find_converted_rows(
    client: &Client,
    new_rows: &[&TransferRow],
    row_index: &RowIndex<'_>,
    report_progress: impl Fn(Progress),
) -> Result<BTreeMap<usize, u64>, SubmissionError> {
    // A submission may outlast the week of its marker, and the clock of another machine may be ahead.
    let week_ids = (-2..=1).map(|offset| (derive_week_id(offset), Timestamp(u64::MAX)));
    let is_marked = look_up_ids(client, week_ids)
        .await?
        .iter()
        .any(|answer| get_result_code(answer) != Some(ResultCode::NotFound));
    let needs_window = is_marked || new_rows.iter().any(|row| is_convertible(row));
    if !needs_window && !has_earlier_releases(client) {
        return Ok(BTreeMap::new());
    }
    let mut finder = ConversionFinder::new(new_rows);
    let mut read_records = async |from: Option<Timestamp>| {
        let range = client.find_range(None, from, None).await?;
        let min_index = match needs_window {
            true => 0,
            false => range.end_index.saturating_sub(MAX_UNMARKED_RECORD_COUNT),
        };
        let indexes = range.start_index.max(min_index)..range.end_index;
        let compare_transfer = |recorded: &RecordedWrite<'_>, paid: &NewPayment| {
            let (write, movement) = (
                &recorded.write,
                (paid.debit_account, paid.credit_account, paid.amount),
            );
            if finder.movements.contains(&movement)
                && !row_index.contains_payment(write.id, movement)
            {
                finder.add_paid_transfer(
                    write.id,
                    write.terms_digest.as_ref(),
                    movement,
                    recorded.sequence,
                );
            }
        };
        read_paid_range(client, indexes, compare_transfer, &report_progress).await
    };
    let mut result: Result<(), QueryError> =
        read_records(Some(Timestamp::read_clock().saturating_sub(WINDOW))).await;
    if !is_marked && result.is_err_and(|error| error.is_history_lacking()) {
        result = match read_records(None).await {
            // The oldest records have expired during the read, like those before them.
            Err(error) if error.is_history_lacking() => read_records(None).await,
            result => result,
        };
    }
    result?;
    Ok(finder.list_duplicates())
}

#[cfg(test)]
mod tests;
