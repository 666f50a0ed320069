//! The markers that say which records a search for converted ids needs. Their ids are part of the format.
//!
//! A repeated write of a used id may leave no record, and so does not prolong its time in the id index. So the id of a marker
//! contains the hour of its submission. The index counts its seven days from a record that is at least an hour old.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use heronfield_client::{Client, ClientError};
use heronfield_formats::identity::{convert_to_id, derive_id};
use heronfield_formats::table::is_digits;
use heronfield_protocol::{Digest, OperationId, ResultCode, Timestamp};
use heronfield_submission::execution::{get_result_code, look_up_ids, write_markers};

use super::id_form::{IdForm, expand_exponent, may_be_day_number, may_be_rounded, may_spell_day};
use crate::TransferRow;

/// How long after its payment a row is compared.
pub(super) const WINDOW: Duration = Duration::from_secs(7 * 24 * 3600);
const HOUR_US: u64 = 3_600_000_000;
/// How many past hours may have a marker of a row within [`WINDOW`]. A submission may outlast its hour by up to a day.
const MARKED_HOUR_COUNT: u64 = 8 * 24;
const PADDED_WIDTHS: RangeInclusive<u64> = 2..=20;

/// A kind of ids that programs convert. Each has its own marker for an hour.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum IdKind {
    /// An integer with leading zeros, of this width. A copy shows the original, which the id index then finds.
    Padded(u64),
    /// Each of these rows also has [a marker](derive_row_id), which the id index keeps even if no replica has the records.
    Other,
}

impl IdKind {
    /// Returns `None` for an id that programs do not convert.
    pub(super) fn classify_row(row: &TransferRow) -> Option<Self> {
        let (text, width) = (&*row.source_id, row.source_id.len() as u64);
        match text {
            _ if !row.has_text_id() || IdForm::classify_id(text).is_plain() => None,
            _ if is_digits(text) && text.starts_with('0') && PADDED_WIDTHS.contains(&width) => {
                Some(Self::Padded(width))
            }
            _ => Some(Self::Other),
        }
    }

    fn derive_marker_id(self, hour: u64) -> OperationId {
        convert_to_id(match self {
            Self::Padded(width) => Digest::compute_encoded("heronfield/padded-ids", &(hour, width)),
            Self::Other => Digest::compute_encoded("heronfield/convertible-ids", &hour),
        })
    }
}

/// Returns whether a marker may leave the id index within [`WINDOW`], so that its absence proves nothing.
pub(super) fn has_short_id_retention(client: &Client) -> bool {
    Duration::from_micros(client.get_genesis().parameters.id_retention_us) < WINDOW
}

fn get_hour(time: Timestamp) -> u64 {
    time.0 / HOUR_US
}

/// Returns the id of the marker which says that an id of any [`IdKind`] was submitted in `hour`.
fn derive_hour_id(hour: u64) -> OperationId {
    convert_to_id(Digest::compute_encoded("heronfield/marked-hour", &hour))
}

/// Returns the id of the marker which says that the accounts and the amount of `row` were submitted in `hour` under an id
/// of `form`.
fn derive_row_id(hour: u64, form: IdForm, row: &TransferRow) -> OperationId {
    let (debit_account, credit_account, amount) = row.get_movement();
    let fields = (
        hour,
        form.to_fingerprint(),
        debit_account.0,
        credit_account.0,
        amount.0,
    );
    convert_to_id(Digest::compute_encoded(
        "heronfield/convertible-row",
        &fields,
    ))
}

/// Returns the id of the marker which says that a plain id that a spreadsheet reads as a number was submitted in `hour`.
fn derive_numeric_hour_id(hour: u64) -> OperationId {
    convert_to_id(Digest::compute_encoded("heronfield/numeric-ids", &hour))
}

/// Like [`derive_row_id`], for such an id. `value_form` is the form of its value, or `None` for a day.
fn derive_numeric_row_id(hour: u64, value_form: Option<IdForm>, row: &TransferRow) -> OperationId {
    let row_id = derive_row_id(hour, value_form.unwrap_or(IdForm::Unstable), row);
    convert_to_id(Digest::compute_encoded(
        "heronfield/numeric-row",
        uuid::Uuid::from(row_id).as_bytes(),
    ))
}

/// Returns whether the bank has used each of `ids`, even if its record has expired.
pub(super) async fn check_used_ids(
    client: &Client,
    ids: Vec<OperationId>,
) -> Result<Vec<bool>, ClientError> {
    let lookups = Vec::from_iter(ids.into_iter().map(|id| (id, Timestamp(u64::MAX))));
    let answers = look_up_ids(client, lookups).await?;
    Ok(answers
        .iter()
        .map(|answer| get_result_code(answer) != Some(ResultCode::NotFound))
        .collect())
}

/// Returns those of `keys` whose id, by `derive_id`, the bank has used.
pub(super) async fn filter_used_keys<Key: Copy>(
    client: &Client,
    keys: impl IntoIterator<Item = Key>,
    derive_id: impl Fn(Key) -> OperationId,
) -> Result<Vec<Key>, ClientError> {
    let keys = Vec::from_iter(keys);
    let flags = check_used_ids(client, keys.iter().copied().map(derive_id).collect()).await?;
    let entries = keys.into_iter().zip(flags);
    Ok(entries
        .filter_map(|(key, is_used)| is_used.then_some(key))
        .collect())
}

/// Returns the ids of the markers for those of `rows` whose ids programs convert, if they are submitted at `now`.
pub(super) fn list_marker_ids(rows: &[&TransferRow], now: Timestamp) -> BTreeSet<OperationId> {
    let (hour, mut kinds, mut ids) = (get_hour(now), BTreeSet::new(), BTreeSet::new());
    for row in rows {
        let kind = IdKind::classify_row(row);
        if kind == Some(IdKind::Other) {
            ids.insert(derive_row_id(
                hour,
                IdForm::classify_id(&row.source_id),
                row,
            ));
        }
        kinds.extend(kind);
        if kind.is_none() && row.has_text_id() {
            let value_form =
                expand_exponent(&row.source_id).map(|value| IdForm::classify_id(&value));
            if value_form.is_some() || may_spell_day(&row.source_id) {
                ids.extend([
                    derive_numeric_hour_id(hour),
                    derive_numeric_row_id(hour, value_form, row),
                ]);
            }
        }
    }
    ids.extend(kinds.first().map(|_| derive_hour_id(hour)));
    ids.extend(kinds.into_iter().map(|kind| kind.derive_marker_id(hour)));
    ids
}

/// Writes the markers of the present hour for `new_rows`, which are about to be paid.
pub(crate) async fn record_convertible_ids(
    client: &Client,
    new_rows: &[&TransferRow],
) -> Result<(), ClientError> {
    let ids = list_marker_ids(new_rows, Timestamp::read_clock());
    let markers = Vec::from_iter(ids.iter().map(|&id| (id, None)));
    let answers = write_markers(client, &markers, get_min_created_at(new_rows)).await;
    // The repeat of a marker fails if its record has expired and no archive has it.
    let failures = ids
        .into_iter()
        .zip(answers)
        .filter_map(|(id, answer)| Some((id, answer.err()?)));
    let (ids, errors): (Vec<_>, Vec<_>) = failures.unzip();
    let flags = check_used_ids(client, ids).await?;
    let mut entries = errors.into_iter().zip(flags);
    entries.try_for_each(|(error, is_used)| is_used.then_some(()).ok_or(error))
}

pub(super) fn get_min_created_at(rows: &[&TransferRow]) -> Timestamp {
    let times = rows.iter().map(|row| row.created_at);
    times.min().unwrap_or_default()
}

/// Returns the hours in which the bank may have paid an id of an [`IdKind`] that is still within [`WINDOW`].
pub(super) async fn read_marked_hours(client: &Client) -> Result<Vec<u64>, ClientError> {
    filter_used_keys(client, list_recent_hours(), derive_hour_id).await
}

fn list_recent_hours() -> RangeInclusive<u64> {
    let hour = get_hour(Timestamp::read_clock());
    // The clock of another machine may be ahead.
    hour.saturating_sub(MARKED_HOUR_COUNT)..=hour + 1
}

/// Returns whether an integer among the ids of `rows` may be the value of a plain id, such as `5-Jan-27` or `12E3`.
pub(super) async fn may_repeat_numeric_id(
    client: &Client,
    rows: &[&TransferRow],
) -> Result<bool, ClientError> {
    let integer_rows = rows.iter().filter(|row| is_digits(&row.source_id));
    if integer_rows.clone().next().is_none() {
        return Ok(false);
    }
    for hour in filter_used_keys(client, list_recent_hours(), derive_numeric_hour_id).await? {
        let ids = integer_rows.clone().flat_map(|row| {
            let day_form = may_be_day_number(&row.source_id).then_some(None);
            let forms = [Some(IdForm::classify_id(&row.source_id))]
                .into_iter()
                .chain(day_form);
            forms.map(move |form| derive_numeric_row_id(hour, form, row))
        });
        let ids = Vec::from_iter(ids);
        if check_used_ids(client, ids).await?.contains(&true) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns `false` only if the id index shows that none of `rows` repeats a row of this release. `hours` are the marked ones.
pub(super) async fn may_repeat_unread_row(
    client: &Client,
    hours: &[u64],
    rows: &[&TransferRow],
) -> Result<bool, ClientError> {
    // A plain id leaves no marker, so it must be known from its conversion.
    let mut plain_ids = Vec::new();
    for row in rows {
        let number = row.source_id.trim_start_matches('0');
        match IdKind::classify_row(row) {
            None => {}
            Some(IdKind::Padded(_)) if !may_be_rounded(number) => {
                plain_ids.push(derive_id(&format!("{number:0>1}")))
            }
            Some(_) => return Ok(true),
        }
    }
    if check_used_ids(client, plain_ids).await?.contains(&true) {
        return Ok(true);
    }
    let kinds = PADDED_WIDTHS.map(IdKind::Padded).chain([IdKind::Other]);
    let keys = kinds.flat_map(|kind| hours.iter().map(move |&hour| (kind, hour)));
    let mut keys =
        filter_used_keys(client, keys, |(kind, hour)| kind.derive_marker_id(hour)).await?;
    // The originals of a padded id do not depend on the hour.
    keys.dedup_by(|first, second| first.0 == second.0 && first.0 != IdKind::Other);
    for (kind, hour) in keys {
        let ids = match kind {
            IdKind::Padded(width) => list_padded_originals(rows, width as usize),
            IdKind::Other => list_original_markers(rows, hour),
        };
        let Some(ids) = ids else {
            return Ok(true);
        };
        if check_used_ids(client, ids).await?.contains(&true) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the ids of the markers that an original of `rows` has left in `hour`, or `None` if one may have left none.
/// The ids of `rows` are plain or zero-padded.
fn list_original_markers(rows: &[&TransferRow], hour: u64) -> Option<Vec<OperationId>> {
    let mut ids = Vec::new();
    for row in rows {
        let hash = match IdForm::classify_id(&row.source_id) {
            IdForm::Plain(hash) | IdForm::Convertible(hash)
                if !may_be_day_number(&row.source_id) =>
            {
                hash
            }
            // The original may have other digits.
            _ => return None,
        };
        let forms = [IdForm::Convertible(hash), IdForm::Unstable];
        ids.extend(forms.map(|form| derive_row_id(hour, form, row)));
    }
    Some(ids)
}

/// Returns the ids of `rows` with leading zeros up to `width`, or `None` if one may have lost digits.
fn list_padded_originals(rows: &[&TransferRow], width: usize) -> Option<Vec<OperationId>> {
    let mut ids = Vec::new();
    let texts = rows.iter().map(|row| &*row.source_id);
    for text in texts.filter(|text| !text.contains(char::is_alphabetic)) {
        if may_be_rounded(text) && text.len() < width {
            return None;
        }
        let digits = text.replace(|next: char| !next.is_ascii_digit(), "");
        let original = format!("{:0>width$}", digits.trim_start_matches('0'));
        ids.extend((original != text && original.starts_with('0')).then(|| derive_id(&original)));
    }
    Some(ids)
}
