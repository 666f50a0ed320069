//! The markers that say which records a search for converted ids needs. Their ids are part of the format.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use heronfield_client::{Client, ClientError};
use heronfield_formats::identity::{convert_to_id, derive_id};
use heronfield_formats::table::is_digits;
use heronfield_protocol::{Digest, OperationId, ResultCode, Timestamp};
use heronfield_submission::execution::{get_result_code, look_up_ids, write_markers};

use super::id_form::{IdForm, may_be_rounded};
use crate::TransferRow;

/// How long after its payment a row is compared.
pub(super) const WINDOW: Duration = Duration::from_secs(7 * 24 * 3600);
/// Earlier releases left no marker for a week. Their rows are searched among this many of the ledger's newest records.
const MAX_UNMARKED_RECORD_COUNT: u64 = 1 << 24;
/// A search for those rows is recorded up to a multiple of this record index.
const SEARCH_STEP: u64 = 1 << 16;
const PADDED_WIDTHS: RangeInclusive<u64> = 2..=20;

/// A kind of ids that programs convert. Each has its own marker for a week.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum IdKind {
    /// An integer with leading zeros, of this width. A copy shows the original, which the id index then finds.
    Padded(u64),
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

    /// Returns the id of the marker of the week that is `offset` weeks after the present one.
    fn derive_week_id(self, offset: i64) -> OperationId {
        let week =
            (Timestamp::read_clock().0 / WINDOW.as_micros() as u64).saturating_add_signed(offset);
        convert_to_id(match self {
            Self::Padded(width) => Digest::compute_encoded("heronfield/padded-ids", &(week, width)),
            Self::Other => Digest::compute_encoded("heronfield/convertible-ids", &week),
        })
    }
}

/// Returns whether the bank has used each of `ids`, even if its record has expired.
async fn check_used_ids(client: &Client, ids: Vec<OperationId>) -> Result<Vec<bool>, ClientError> {
    let lookups = Vec::from_iter(ids.into_iter().map(|id| (id, Timestamp(u64::MAX))));
    let answers = look_up_ids(client, lookups).await?;
    Ok(answers
        .iter()
        .map(|answer| get_result_code(answer) != Some(ResultCode::NotFound))
        .collect())
}

/// Writes the markers of the present week for those of `rows` whose ids programs convert.
pub(crate) async fn record_convertible_ids(
    client: &Client,
    rows: &[TransferRow],
) -> Result<(), ClientError> {
    let kinds = BTreeSet::from_iter(rows.iter().filter_map(IdKind::classify_row));
    if kinds.is_empty() {
        return Ok(());
    }
    let markers = Vec::from_iter(kinds.into_iter().map(|kind| (kind.derive_week_id(0), None)));
    let min_created_at = rows
        .iter()
        .map(|row| row.created_at)
        .min()
        .unwrap_or_default();
    let answers = write_markers(client, &markers, min_created_at).await;
    answers
        .into_iter()
        .try_for_each(|answer| match get_result_code(&answer) {
            Some(ResultCode::IdUsed | ResultCode::TooOld) => Ok(()),
            _ => answer.map(drop),
        })
}

/// Returns the kinds of ids that the bank may have paid within [`WINDOW`].
pub(super) async fn read_marked_kinds(client: &Client) -> Result<BTreeSet<IdKind>, ClientError> {
    let kinds = PADDED_WIDTHS.map(IdKind::Padded).chain([IdKind::Other]);
    // A submission may outlast the week of its marker, and the clock of another machine may be ahead.
    let (kinds, ids): (Vec<_>, Vec<_>) = kinds
        .flat_map(|kind| (-2..=1).map(move |offset| (kind, kind.derive_week_id(offset))))
        .unzip();
    let flags = check_used_ids(client, ids).await?;
    Ok(kinds
        .into_iter()
        .zip(flags)
        .filter_map(|(kind, is_used)| is_used.then_some(kind))
        .collect())
}

/// Returns whether one of `rows` may repeat an id of `kinds`, without reading any record.
pub(super) async fn may_repeat_marked_id(
    client: &Client,
    kinds: &BTreeSet<IdKind>,
    rows: &[&TransferRow],
) -> Result<bool, ClientError> {
    let mut ids = Vec::new();
    for kind in kinds {
        let &IdKind::Padded(width) = kind else {
            return Ok(true);
        };
        for text in rows
            .iter()
            .map(|row| &*row.source_id)
            .filter(|text| !text.contains(char::is_alphabetic))
        {
            if may_be_rounded(text) && text.len() < width as usize {
                return Ok(true);
            }
            let digits = text.replace(|next: char| !next.is_ascii_digit(), "");
            let original = format!("{:0>1$}", digits.trim_start_matches('0'), width as usize);
            ids.extend(
                (original != text && original.starts_with('0')).then(|| derive_id(&original)),
            );
        }
    }
    Ok(check_used_ids(client, ids).await?.contains(&true))
}

/// Returns the id of the marker which says that no row of an earlier release is to be found before `step` times
/// [`SEARCH_STEP`].
fn derive_search_id(step: u64) -> OperationId {
    convert_to_id(Digest::compute_encoded(
        "heronfield/searched-records",
        &step,
    ))
}

/// Returns the index from which the records before `end_index` must be searched for rows of earlier releases.
pub(super) async fn find_unsearched_index(
    client: &Client,
    end_index: u64,
) -> Result<u64, ClientError> {
    let min_index = end_index.saturating_sub(MAX_UNMARKED_RECORD_COUNT);
    let steps = min_index / SEARCH_STEP + 1..=end_index / SEARCH_STEP;
    let flags = check_used_ids(client, steps.clone().map(derive_search_id).collect()).await?;
    let last_step = steps.zip(flags).filter(|&(_, is_used)| is_used).last();
    Ok(last_step.map_or(min_index, |(step, _)| step * SEARCH_STEP))
}

/// Records that the search of `indexes` for `rows` has found no row of an earlier release. After a failure, the next search
/// only reads more.
pub(super) async fn record_search(client: &Client, indexes: Range<u64>, rows: &[&TransferRow]) {
    let step = indexes.end / SEARCH_STEP;
    if step * SEARCH_STEP > indexes.start {
        let min_created_at = rows
            .iter()
            .map(|row| row.created_at)
            .min()
            .unwrap_or_default();
        write_markers(client, &[(derive_search_id(step), None)], min_created_at).await;
    }
}
