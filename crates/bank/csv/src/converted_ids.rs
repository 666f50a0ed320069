//! Finds the rows that were paid under another id and another date, as after a second export of one file.
//!
//! Without its time, the content of a row also equals that of many other payments. So rows are compared only if one of
//! their ids has a [form](id_form::IdForm) that programs convert. A file with such ids leaves a marker for its week, without which
//! a file with plain ids needs no read of that week.

mod finder;
mod id_form;
mod markers;

use std::collections::BTreeMap;

use heronfield_client::Client;
use heronfield_protocol::Timestamp;
use heronfield_protocol::record::RecordedWrite;
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{NewPayment, is_row_digest, read_paid_range};
use heronfield_submission::spelling_markers::has_earlier_releases;

use self::finder::ConversionFinder;
pub(super) use self::id_form::hash_text_id;
pub(super) use self::markers::record_convertible_ids;
use self::markers::{
    IdKind, WINDOW, find_unsearched_index, may_repeat_marked_id, read_marked_kinds, record_search,
};
use super::duplicate_check::RowIndex;
use super::{SubmissionError, TransferRow};

/// Maps the index of each of `new_rows` that may repeat a payment of the last seven days to its sequence number.
/// Fails with `too_old` if an id that programs convert may be among records that the replicas no longer have.
pub(super) async fn find_converted_rows(
    client: &Client,
    new_rows: &[&TransferRow],
    row_index: &RowIndex<'_>,
    report_progress: impl Fn(Progress),
) -> Result<BTreeMap<usize, u64>, SubmissionError> {
    let marked_kinds = read_marked_kinds(client).await?;
    let needs_window = !marked_kinds.is_empty()
        || new_rows
            .iter()
            .any(|row| IdKind::classify_row(row).is_some());
    if !needs_window && !has_earlier_releases(client) {
        return Ok(BTreeMap::new());
    }
    let (min_index, end_index) = match needs_window {
        true => (0, 0),
        false => {
            let end_index = client.find_range(None, None, None).await?.end_index;
            (find_unsearched_index(client, end_index).await?, end_index)
        }
    };
    let (mut finder, mut has_earlier_row) = (ConversionFinder::new(new_rows), false);
    let mut read_records = async |from: Option<Timestamp>| {
        let range = client.find_range(None, from, None).await?;
        let indexes = range.start_index.max(min_index).min(range.end_index)..range.end_index;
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
        read_paid_range(client, indexes, compare_transfer, &report_progress).await
    };
    match read_records(Some(Timestamp::read_clock().saturating_sub(WINDOW))).await {
        Err(error)
            if error.is_history_lacking()
                && !may_repeat_marked_id(client, &marked_kinds, new_rows).await? =>
        {
            match read_records(None).await {
                // The oldest records have expired during the read, like those before them.
                Err(error) if error.is_history_lacking() => read_records(None).await?,
                result => result?,
            }
        }
        result => {
            result?;
            if !needs_window && !has_earlier_row {
                record_search(client, min_index..end_index, new_rows).await;
            }
        }
    }
    Ok(finder.list_duplicates())
}

#[cfg(test)]
mod tests;
