//! The markers that say which records a search for converted ids needs. Their ids are part of the format.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use heronfield_client::{Client, ClientError};
use heronfield_formats::identity::{convert_to_id, derive_id};
use heronfield_formats::table::is_digits;
use heronfield_protocol::{Digest, OperationId, ResultCode, Timestamp};
use heronfield_submission::execution::{
    get_result_code, look_up_ids, renew_markers, write_markers,
};

use super::id_form::{IdForm, may_be_day_number, may_be_rounded};
use crate::TransferRow;

/// How long after its payment a row is compared.
pub(super) const WINDOW: Duration = Duration::from_secs(7 * 24 * 3600);
const HOUR_US: u64 = 3_600_000_000;
/// Earlier releases left no marker for a week. Their rows are searched among this many of the ledger's newest records.
const MAX_UNMARKED_RECORD_COUNT: u64 = 1 << 24;
/// A search for those rows is recorded up to a multiple of this record index.
const SEARCH_STEP: u64 = 1 << 16;
const PADDED_WIDTHS: RangeInclusive<u64> = 2..=20;

type MarkedKinds = BTreeMap<IdKind, Vec<u64>>;

/// A kind of ids that programs convert. Each has its own marker for a week.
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

    fn derive_week_id(self, week: u64) -> OperationId {
        convert_to_id(match self {
            Self::Padded(width) => Digest::compute_encoded("heronfield/padded-ids", &(week, width)),
            Self::Other => Digest::compute_encoded("heronfield/convertible-ids", &week),
        })
    }
}

fn get_week(time: Timestamp) -> u64 {
    time.0 / WINDOW.as_micros() as u64
}

/// Returns the id of the marker which says that the accounts and the amount of `row` were submitted in `week` under an id
/// of `form`.
fn derive_row_id(week: u64, form: IdForm, row: &TransferRow) -> OperationId {
    let (debit_account, credit_account, amount) = row.get_movement();
    let fields = (
        week,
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

/// Returns whether the bank has used each of `ids`, even if its record has expired.
async fn check_used_ids(client: &Client, ids: Vec<OperationId>) -> Result<Vec<bool>, ClientError> {
    let lookups = Vec::from_iter(ids.into_iter().map(|id| (id, Timestamp(u64::MAX))));
    let answers = look_up_ids(client, lookups).await?;
    Ok(answers
        .iter()
        .map(|answer| get_result_code(answer) != Some(ResultCode::NotFound))
        .collect())
}

/// Writes or renews the markers of the present week for those of `rows` whose ids programs convert.
pub(crate) async fn record_convertible_ids(
    client: &Client,
    rows: &[TransferRow],
) -> Result<(), ClientError> {
    let now = Timestamp::read_clock();
    let (week, mut kinds, mut row_ids) = (get_week(now), BTreeSet::new(), BTreeSet::new());
    for row in rows {
        let kind = IdKind::classify_row(row);
        if kind == Some(IdKind::Other) {
            row_ids.insert(derive_row_id(
                week,
                IdForm::classify_id(&row.source_id),
                row,
            ));
        }
        kinds.extend(kind);
    }
    let week_ids = kinds.into_iter().map(|kind| kind.derive_week_id(week));
    // One microsecond per hour of the week. The id index counts its window from a record that is at least an hour old, so
    // one renewal per hour suffices.
    let hour = now.0 % WINDOW.as_micros() as u64 / HOUR_US;
    let ids = Vec::from_iter(week_ids.chain(row_ids));
    renew_markers(client, &ids, Duration::from_micros(hour)).await
}

/// Returns the kinds of ids that the bank may have paid within [`WINDOW`], each with the weeks of its markers.
pub(super) async fn read_marked_kinds(client: &Client) -> Result<MarkedKinds, ClientError> {
    let week = get_week(Timestamp::read_clock());
    let kinds = PADDED_WIDTHS.map(IdKind::Padded).chain([IdKind::Other]);
    // A submission may outlast the week of its marker, and the clock of another machine may be ahead.
    let (kinds, ids): (Vec<_>, Vec<_>) = kinds
        .flat_map(|kind| {
            (week.saturating_sub(2)..=week + 1)
                .map(move |week| ((kind, week), kind.derive_week_id(week)))
        })
        .unzip();
    let flags = check_used_ids(client, ids).await?;
    let mut marked_kinds = MarkedKinds::new();
    for ((kind, week), _) in kinds.into_iter().zip(flags).filter(|entry| entry.1) {
        marked_kinds.entry(kind).or_default().push(week);
    }
    Ok(marked_kinds)
}

/// Returns whether one of `rows` may repeat an id of `kinds`, without reading any record.
pub(super) async fn may_repeat_marked_id(
    client: &Client,
    kinds: &MarkedKinds,
    rows: &[&TransferRow],
) -> Result<bool, ClientError> {
    let mut ids = Vec::new();
    for (kind, weeks) in kinds {
        let &IdKind::Padded(width) = kind else {
            for row in rows {
                let hash = match IdForm::classify_id(&row.source_id) {
                    IdForm::Plain(hash) if !may_be_day_number(&row.source_id) => hash,
                    // The original may be a plain id, which has no marker, or have other digits.
                    _ => return Ok(true),
                };
                for form in [IdForm::Convertible(hash), IdForm::Unstable] {
                    ids.extend(weeks.iter().map(|&week| derive_row_id(week, form, row)));
                }
            }
            continue;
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

pub(super) fn get_min_searched_index(end_index: u64) -> u64 {
    end_index.saturating_sub(MAX_UNMARKED_RECORD_COUNT)
}

/// Returns the index from which the records before `end_index` must be searched for rows of earlier releases.
pub(super) async fn find_unsearched_index(
    client: &Client,
    end_index: u64,
) -> Result<u64, ClientError> {
    let min_index = get_min_searched_index(end_index);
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
