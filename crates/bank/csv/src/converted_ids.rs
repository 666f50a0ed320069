//! Finds the rows that were paid under another id and another date, as after a second export of one file.
//!
//! Without its time, the content of a row also equals that of many other payments. So rows are compared only if one of
//! their ids has a [form](id_form::IdForm) that programs convert. A file with such ids leaves a marker for its hour. Without one in
//! the last week, a file with plain ids needs no read of that week.

mod earlier_rows;
mod finder;
mod id_form;
mod markers;

use std::collections::BTreeMap;
use std::ops::Range;

use heronfield_client::{Client, QueryError};
use heronfield_protocol::record::RecordedWrite;
use heronfield_protocol::{ResultCode, Timestamp};
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{NewPayment, WriteLimit, is_row_digest, read_paid_range};
use heronfield_submission::spelling_markers::has_earlier_releases;

use self::earlier_rows::EarlierRowIndex;
use self::finder::ConversionFinder;
pub(super) use self::id_form::hash_text_id;
use self::id_form::may_be_day_number;
pub(super) use self::markers::record_convertible_ids;
use self::markers::{
    IdKind, WINDOW, has_short_id_retention, may_repeat_numeric_id, may_repeat_unread_row,
    read_marked_hours,
};
use super::duplicate_check::RowIndex;
use super::{SubmissionError, TransferRow};

const TOO_OLD: QueryError = QueryError::Refused(ResultCode::TooOld);
/// At 640,000 writes per second, a search stops after 25 s if it would take over five minutes.
pub(super) const WRITE_LIMIT: WriteLimit = WriteLimit {
    sample_count: 16_000_000,
    max_count: 200_000_000,
};
/// A search without a limit records its progress this many times.
const CHECKPOINT_COUNT: u64 = 256;
/// The fewest records between two checkpoints.
const MIN_CHUNK_SIZE: u64 = 1 << 16;
const TOO_MANY_WRITES: SubmissionError = SubmissionError::TooManyWrites {
    max_count: WRITE_LIMIT.max_count,
};

/// Maps the index of each of `new_rows` that may repeat a payment of the last seven days to its sequence number.
/// Fails with `too_old` or `history_unavailable` if the original of a row may be among records that cannot be read.
pub(super) async fn find_converted_rows(
    client: &Client,
    new_rows: &[&TransferRow],
    row_index: &RowIndex<'_>,
    limit: WriteLimit,
    report_progress: impl Fn(Progress),
) -> Result<BTreeMap<usize, u64>, SubmissionError> {
    let search =
        RecordSearch::plan_search(client, new_rows, row_index, Some(limit), report_progress);
    let Some(mut search) = search.await? else {
        return Ok(BTreeMap::new());
    };
    let end_index = search.read_window().await?;
    if let Some(index) = &mut search.earlier_rows
        && index.is_faster_than_reading(search.write_count)
    {
        // After a failure, the next search only reads more.
        _ = index.record_search(client, end_index, new_rows).await;
    }
    Ok(search.finder.list_duplicates())
}

/// Searches any number of writes for rows of earlier releases, and records where those are. A repeated call resumes it.
/// Returns `false` if that does not shorten [`find_converted_rows`] for `new_rows`.
pub(super) async fn index_earlier_rows(
    client: &Client,
    new_rows: &[&TransferRow],
    row_index: &RowIndex<'_>,
    report_progress: impl Fn(Progress),
) -> Result<bool, SubmissionError> {
    let search = RecordSearch::plan_search(client, new_rows, row_index, None, report_progress);
    let Some(mut search) = search.await?.filter(|search| !search.needs_window) else {
        return Ok(false);
    };
    let result = match search.read_window().await {
        Ok(end_index) => search.write_checkpoint(end_index).await,
        Err(error) => Err(error),
    };
    match result {
        Err(SubmissionError::TooManyWrites { .. }) => Ok(false),
        result => result.map(|()| true),
    }
}

/// Compares the new rows of a file with the bank's writes of [`WINDOW`].
struct RecordSearch<'a, 'file, Report> {
    client: &'a Client,
    new_rows: &'a [&'a TransferRow],
    row_index: &'a RowIndex<'file>,
    /// Without one, the search writes checkpoints.
    limit: Option<WriteLimit>,
    report_progress: Report,
    marked_hours: Vec<u64>,
    has_numeric_original: bool,
    /// Whether any write may be an original, and not only a row of an earlier release.
    needs_window: bool,
    /// `None` if the network has had no earlier release.
    earlier_rows: Option<EarlierRowIndex>,
    finder: ConversionFinder<'a>,
    write_count: u64,
}

impl<'a, 'file, Report: Fn(Progress)> RecordSearch<'a, 'file, Report> {
    /// Returns `None` if no write can be an original of `new_rows`.
    async fn plan_search(
        client: &'a Client,
        new_rows: &'a [&'a TransferRow],
        row_index: &'a RowIndex<'file>,
        limit: Option<WriteLimit>,
        report_progress: Report,
    ) -> Result<Option<Self>, SubmissionError> {
        let marked_hours = read_marked_hours(client).await?;
        let has_numeric_original = may_repeat_numeric_id(client, new_rows).await?;
        let needs_window = !marked_hours.is_empty()
            || has_numeric_original
            || has_short_id_retention(client)
            || new_rows.iter().any(|row| {
                IdKind::classify_row(row).is_some() || may_be_day_number(&row.source_id)
            });
        let earlier_rows = match has_earlier_releases(client) {
            true => Some(EarlierRowIndex::read_markers(client).await?),
            false if needs_window => None,
            false => return Ok(None),
        };
        Ok(Some(Self {
            client,
            new_rows,
            row_index,
            limit,
            report_progress,
            marked_hours,
            has_numeric_original,
            needs_window,
            earlier_rows,
            finder: ConversionFinder::new(new_rows),
            write_count: 0,
        }))
    }

    /// Reads the records that may have an original, and returns the index after the last.
    async fn read_window(&mut self) -> Result<u64, SubmissionError> {
        let from = Timestamp::read_clock().saturating_sub(WINDOW);
        match self.read_since(Some(from)).await {
            Err(SubmissionError::Query(cause))
                if cause.is_history_lacking()
                    && !self.has_numeric_original
                    && !may_repeat_unread_row(self.client, &self.marked_hours, self.new_rows)
                        .await? =>
            {
                let retained = match self.read_since(None).await {
                    // The oldest records have expired during the read, like those before them.
                    Err(SubmissionError::Query(error)) if error.is_history_lacking() => {
                        self.read_since(None).await?
                    }
                    result => result?,
                };
                // The rows of earlier releases have no markers, so only their records show them.
                if let Some(index) = &self.earlier_rows
                    && let Some(first) = index.list_candidate_ranges(0..retained.start).first()
                {
                    self.read_unpruned_records(first.start..retained.start)
                        .await?;
                }
                Ok(retained.end)
            }
            result => Ok(result?.end),
        }
    }

    /// Reads the records since the block time `from`, or else the retained ones, and returns their indexes.
    async fn read_since(&mut self, from: Option<Timestamp>) -> Result<Range<u64>, SubmissionError> {
        let range = self.client.find_range(None, from, None).await?;
        let indexes = range.start_index..range.end_index;
        self.read_records(indexes.clone(), from.is_some()).await?;
        Ok(indexes)
    }

    /// Reads `indexes` from their end, which is that of a segment, back to the newest pruned segment.
    /// Any other segment that is unavailable is an error.
    async fn read_unpruned_records(
        &mut self,
        mut indexes: Range<u64>,
    ) -> Result<(), SubmissionError> {
        let segment_size = self.client.get_genesis().parameters.segment_record_count;
        let mut length = segment_size;
        while !indexes.is_empty() && length >= segment_size {
            let start = indexes.end.saturating_sub(length).max(indexes.start);
            match self.read_records(start..indexes.end, false).await {
                Ok(()) => (indexes.end, length) = (start, 2 * length),
                Err(SubmissionError::Query(TOO_OLD)) => length /= 2,
                Err(SubmissionError::Query(QueryError::Refused(
                    ResultCode::HistoryUnavailable,
                ))) if length > segment_size || is_record_pruned(self.client, start).await => {
                    length /= 2
                }
                Err(error) => return Err(error),
            }
        }
        if let Some(index) = &mut self.earlier_rows
            && !indexes.is_empty()
        {
            index.skip_pruned_records(indexes.end);
        }
        Ok(())
    }

    /// Reads those of `indexes` that may have an original. A checkpoint covers all records before it, so it requires
    /// that `indexes` start with the window, which `is_whole_window` states.
    async fn read_records(
        &mut self,
        indexes: Range<u64>,
        is_whole_window: bool,
    ) -> Result<(), SubmissionError> {
        let ranges = match &self.earlier_rows {
            Some(index) if !self.needs_window => index.list_candidate_ranges(indexes),
            _ => vec![indexes],
        };
        let record_count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let chunk_size = match self.limit {
            Some(_) => record_count,
            None => record_count.div_ceil(CHECKPOINT_COUNT).max(MIN_CHUNK_SIZE),
        };
        let mut read_count = 0;
        for mut range in ranges {
            while !range.is_empty() {
                let chunk = range.start..range.end.min(range.start + chunk_size);
                self.read_chunk(chunk.clone(), read_count, record_count)
                    .await?;
                (range.start, read_count) = (chunk.end, read_count + chunk.end - chunk.start);
                if self.limit.is_none() && is_whole_window {
                    self.write_checkpoint(chunk.end).await?;
                }
            }
        }
        Ok(())
    }

    /// Compares the transfers among `indexes`, which follow `earlier_count` of `record_count` records to be read.
    async fn read_chunk(
        &mut self,
        indexes: Range<u64>,
        earlier_count: u64,
        record_count: u64,
    ) -> Result<(), SubmissionError> {
        let compare_transfer = |recorded: &RecordedWrite<'_>, paid: &NewPayment| {
            let (write, movement) = (
                &recorded.write,
                (paid.debit_account, paid.credit_account, paid.amount),
            );
            let digest = write.terms_digest.as_ref();
            if let Some(index) = &mut self.earlier_rows
                && digest.is_none_or(|digest| {
                    is_row_digest(digest) && digest.get_fingerprints().len() == 1
                })
            {
                index.add_row(recorded.record_index);
            }
            if self.finder.has_movement(movement)
                && !self.row_index.contains_payment(write.id, movement)
            {
                let transfer = write.command.get_payment_transfer();
                let reference = transfer.map_or("", |transfer| transfer.reference.as_str());
                self.finder.add_paid_transfer(
                    write.id,
                    digest,
                    movement,
                    reference,
                    recorded.sequence,
                );
            }
        };
        let report_progress = |progress| {
            if let Progress::CheckingDuplicates { read_count, .. } = progress {
                (self.report_progress)(Progress::CheckingDuplicates {
                    read_count: earlier_count + read_count,
                    record_count,
                });
            }
        };
        let read = read_paid_range(
            self.client,
            indexes,
            self.limit,
            compare_transfer,
            report_progress,
        );
        self.write_count += read.await?.ok_or(TOO_MANY_WRITES)?;
        Ok(())
    }

    /// Records the search up to `end_index`. A search that cannot be recorded would be repeated for every file, so it fails.
    async fn write_checkpoint(&mut self, end_index: u64) -> Result<(), SubmissionError> {
        let is_recorded = match &mut self.earlier_rows {
            Some(index) => {
                index
                    .record_search(self.client, end_index, self.new_rows)
                    .await?
            }
            None => false,
        };
        is_recorded.then_some(()).ok_or(TOO_MANY_WRITES)
    }
}

/// A page reports a pruned segment as unavailable until the index of its span is complete. A receipt reports it as `too_old`.
async fn is_record_pruned(client: &Client, record_index: u64) -> bool {
    client.get_receipt(record_index).await.err() == Some(TOO_OLD)
}

#[cfg(test)]
mod tests;
