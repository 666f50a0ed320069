//! Finds the rows that were paid under another id and another date, as after a second export of one file.
//!
//! Without its time, the content of a row also equals that of many other payments. So rows are compared only if one of
//! their ids has a [form](id_form::IdForm) that programs convert. A file with such ids leaves a marker for its hour. Without one in
//! the last week, a file with plain ids needs no read of that week.

mod finder;
mod id_form;
mod markers;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use heronfield_client::{Client, QueryError};
use heronfield_protocol::record::RecordedWrite;
use heronfield_protocol::{ResultCode, Timestamp};
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{NewPayment, WriteLimit, is_row_digest, read_paid_range};
use heronfield_submission::spelling_markers::has_earlier_releases;

use self::finder::ConversionFinder;
pub(super) use self::id_form::hash_text_id;
use self::id_form::may_be_day_number;
pub(super) use self::markers::record_convertible_ids;
use self::markers::{
    IdKind, WINDOW, find_unsearched_index, may_repeat_numeric_id, may_repeat_unread_row,
    read_marked_hours, record_search,
};
use super::duplicate_check::RowIndex;
use super::{SubmissionError, TransferRow};

const TOO_OLD: QueryError = QueryError::Refused(ResultCode::TooOld);
/// At 640,000 writes per second, a search is refused after 25 s if it would take over five minutes.
const WRITE_LIMIT: WriteLimit = WriteLimit {
    sample_count: 16_000_000,
    max_count: 200_000_000,
};

/// Maps the index of each of `new_rows` that may repeat a payment of the last seven days to its sequence number.
/// Fails with `too_old` or `history_unavailable` if the original of a row may be among records that cannot be read.
pub(super) async fn find_converted_rows(
    client: &Client,
    new_rows: &[&TransferRow],
    row_index: &RowIndex<'_>,
    report_progress: impl Fn(Progress),
) -> Result<BTreeMap<usize, u64>, SubmissionError> {
    let marked_hours = read_marked_hours(client).await?;
    let has_numeric_original = may_repeat_numeric_id(client, new_rows).await?;
    // The absence of a marker proves nothing about the time before `id_retention`.
    let id_retention = Duration::from_micros(client.get_genesis().parameters.id_retention_us);
    let needs_window = !marked_hours.is_empty()
        || has_numeric_original
        || id_retention < WINDOW
        || new_rows
            .iter()
            .any(|row| IdKind::classify_row(row).is_some() || may_be_day_number(&row.source_id));
    if !needs_window && !has_earlier_releases(client) {
        return Ok(BTreeMap::new());
    }
    let unsearched_index = match has_earlier_releases(client) {
        true => Some(find_unsearched_index(client).await?),
        false => None,
    };
    let min_index = unsearched_index.filter(|_| !needs_window).unwrap_or(0);
    let (mut finder, mut has_earlier_row) = (ConversionFinder::new(new_rows), false);
    let mut is_complete = true;
    let mut read_records = async |indexes: Range<u64>| {
        let indexes = indexes.start.max(min_index).min(indexes.end)..indexes.end;
        let compare_transfer = |recorded: &RecordedWrite<'_>, paid: &NewPayment| {
            let (write, movement) = (
                &recorded.write,
                (paid.debit_account, paid.credit_account, paid.amount),
            );
            let digest = write.terms_digest.as_ref();
            has_earlier_row |= digest
                .is_none_or(|digest| is_row_digest(digest) && digest.get_fingerprints().len() == 1);
            if finder.has_movement(movement) && !row_index.contains_payment(write.id, movement) {
                let transfer = write.command.get_payment_transfer();
                let reference = transfer.map_or("", |transfer| transfer.reference.as_str());
                finder.add_paid_transfer(write.id, digest, movement, reference, recorded.sequence);
            }
        };
        is_complete = is_complete
            && read_paid_range(
                client,
                indexes,
                Some(WRITE_LIMIT),
                compare_transfer,
                &report_progress,
            )
            .await?;
        Ok(())
    };
    let from = Timestamp::read_clock().saturating_sub(WINDOW);
    let end_index = match read_since(client, Some(from), &mut read_records).await {
        Err(cause)
            if cause.is_history_lacking()
                && !has_numeric_original
                && !may_repeat_unread_row(client, &marked_hours, new_rows).await? =>
        {
            let retained = match read_since(client, None, &mut read_records).await {
                // The oldest records have expired during the read, like those before them.
                Err(error) if error.is_history_lacking() => {
                    read_since(client, None, &mut read_records).await?
                }
                result => result?,
            };
            // The rows of earlier releases have no markers, so only their records show them.
            let archived = unsearched_index.unwrap_or(retained.start)..retained.start;
            read_unpruned_records(client, archived, &mut read_records).await?;
            retained.end
        }
        result => result?.end,
    };
    if !is_complete {
        return Err(SubmissionError::TooManyWrites {
            max_count: WRITE_LIMIT.max_count,
        });
    }
    if let Some(start_index) = unsearched_index.filter(|_| !has_earlier_row) {
        record_search(client, start_index..end_index, new_rows).await;
    }
    Ok(finder.list_duplicates())
}

/// Passes the records since the block time `from`, or else the retained ones, to `read_records`, and returns their indexes.
async fn read_since(
    client: &Client,
    from: Option<Timestamp>,
    read_records: &mut impl AsyncFnMut(Range<u64>) -> Result<(), QueryError>,
) -> Result<Range<u64>, QueryError> {
    let range = client.find_range(None, from, None).await?;
    let indexes = range.start_index..range.end_index;
    read_records(indexes.clone()).await.map(|()| indexes)
}

/// Passes `indexes` to `read_records` from their end, which is that of a segment, back to the newest pruned segment.
/// Any other segment that is unavailable is an error.
async fn read_unpruned_records(
    client: &Client,
    mut indexes: Range<u64>,
    read_records: &mut impl AsyncFnMut(Range<u64>) -> Result<(), QueryError>,
) -> Result<(), QueryError> {
    let segment_size = client.get_genesis().parameters.segment_record_count;
    let mut length = segment_size;
    while !indexes.is_empty() && length >= segment_size {
        let start = indexes.end.saturating_sub(length).max(indexes.start);
        match read_records(start..indexes.end).await {
            Ok(()) => (indexes.end, length) = (start, 2 * length),
            Err(TOO_OLD) => length /= 2,
            Err(QueryError::Refused(ResultCode::HistoryUnavailable))
                if length > segment_size || is_record_pruned(client, start).await =>
            {
                length /= 2
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// A page reports a pruned segment as unavailable until the index of its span is complete. A receipt reports it as `too_old`.
async fn is_record_pruned(client: &Client, record_index: u64) -> bool {
    client.get_receipt(record_index).await.err() == Some(TOO_OLD)
}

#[cfg(test)]
mod tests;
