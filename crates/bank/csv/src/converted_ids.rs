//! Finds the rows that were paid under another id and another date, as after a second export of one file.
//!
//! Without its time, the content of a row also equals that of many other payments. So rows are compared only if one of
//! their ids has a [form](IdForm) that programs convert. A file with such ids leaves a marker for its week, without which
//! a file with plain ids needs no read of that week.

mod finder;
mod id_form;

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_client::{Client, ClientError, QueryError};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::record::RecordedWrite;
use heronfield_protocol::{Digest, OperationId, ResultCode, Timestamp};
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{NewPayment, read_paid_range};
use heronfield_submission::execution::{get_result_code, look_up_ids, write_markers};
use heronfield_submission::spelling_markers::has_earlier_releases;

use self::finder::ConversionFinder;
use self::id_form::IdForm;
pub(super) use self::id_form::hash_text_id;
use super::duplicate_check::RowIndex;
use super::{SubmissionError, TransferRow};

/// How long after its payment a row is compared. It is part of the format of the markers.
const WINDOW: Duration = Duration::from_secs(7 * 24 * 3600);
/// Earlier releases left no marker for a week. Their rows are searched among this many of the ledger's newest records.
const MAX_UNMARKED_RECORD_COUNT: u64 = 1 << 24;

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
            if finder.has_movement(movement) && !row_index.contains_payment(write.id, movement) {
                finder.add_paid_transfer(
                    write.id,
                    write.terms_digest.as_ref(),
                    movement,
                    write
                        .command
                        .get_payment_transfer()
                        .map_or("", |transfer| transfer.reference.as_str()),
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
