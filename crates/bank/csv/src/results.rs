//! The result of each row, and the file that holds them.

use std::io::{self, BufRead, Write};

use heronfield_client::{CallResult, Client};
use heronfield_formats::table::remove_trailing_zeros;
use heronfield_formats::text::escape_formula;
use heronfield_formats::time::format_time;
use heronfield_protocol::{OperationId, ResultCode, StoredWrite, Timestamp, Transfer};
use heronfield_submission::duplicates::is_same_time;
use heronfield_submission::execution::{
    WriteStatus, get_first_created_at, get_result_code, get_result_name, get_sequence,
    get_stored_write, look_up_ids, update_pending_answers,
};
use serde::Serialize;

use super::text_id::has_serial_number;
use super::{RowAmount, TransferRow};

/// What the bank knows about one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowResult {
    /// Whether the row is paid.
    pub status: WriteStatus,
    /// The name of the ledger's result, or `no_reply`.
    pub result_name: &'static str,
    /// The position of the first write with the row's id.
    pub sequence: Option<u64>,
    /// The `created_at` of that write, if the row repeats it under another.
    pub repeat_of: Option<Timestamp>,
}

impl RowResult {
    /// Converts the answer to a write, or to a look-up of it.
    pub(super) fn from_answer(answer: &CallResult) -> Self {
        Self {
            status: WriteStatus::from_answer(answer),
            result_name: get_result_name(answer),
            sequence: get_sequence(answer),
            repeat_of: get_first_created_at(answer),
        }
    }

    /// Says that the first write with the id may or may not be this row's payment. A rejection would tell the bank
    /// to pay again under a new id.
    fn mark_as_ambiguous(self) -> Self {
        Self {
            status: WriteStatus::Unknown,
            result_name: ResultCode::IdConflict.as_str(),
            repeat_of: None,
            ..self
        }
    }
}

impl TransferRow {
    fn has_same_accounts(&self, transfer: &Transfer<'_>) -> bool {
        (self.debit_account, self.credit_account)
            == (transfer.debit_account, transfer.credit_account)
    }

    pub(super) fn has_same_movement(&self, transfer: &Transfer<'_>) -> bool {
        self.has_same_accounts(transfer)
            && matches!(self.amount, RowAmount::Resolved(amount, currency)
                if amount == transfer.amount && transfer.currency.is_none_or(|other| other == currency))
    }

    /// Returns whether `write` has paid this row's number in any currency, as it has if the row's currency column
    /// was ignored.
    fn has_paid_same_number(&self, write: &StoredWrite, transfer: &Transfer<'_>) -> bool {
        write.has_moved_money
            && self.has_same_accounts(transfer)
            && transfer.currency.is_some_and(|currency| {
                remove_trailing_zeros(&transfer.amount.format_decimal(currency))
                    == remove_trailing_zeros(&self.amount.format_decimal())
            })
    }

    /// The first write of an earlier release has other fingerprints, and so is a repeat under the row's own date too.
    pub(super) fn build_result(&self, answer: &CallResult) -> RowResult {
        let result = RowResult::from_answer(answer);
        RowResult {
            repeat_of: result.repeat_of.filter(|&first| first != self.created_at),
            ..result
        }
    }

    /// An id without a serial number, such as `rent` or `N/A`, may name another payment on another date.
    fn convert_answer(&self, answer: &CallResult) -> RowResult {
        let result = self.build_result(answer);
        let is_redated = result
            .repeat_of
            .is_some_and(|first| !is_same_time(first, self.created_at));
        match is_redated && !has_serial_number(&self.source_id) {
            true => result.mark_as_ambiguous(),
            false => result,
        }
    }

    /// Refines the result `conflict` with the `lookup` of the first write.
    fn resolve_conflict(&self, conflict: RowResult, lookup: &CallResult) -> RowResult {
        let Some(write) = get_stored_write(lookup) else {
            return conflict.mark_as_ambiguous();
        };
        let Some(transfer) = &write.transfer else {
            return conflict;
        };
        let has_same_movement = self.has_same_movement(transfer);
        if has_same_movement && self.reference == transfer.reference {
            // Only the digests differ: an ISO 20022 message has made this payment.
            RowResult {
                repeat_of: Some(write.created_at).filter(|&first| first != self.created_at),
                ..RowResult::from_answer(lookup)
            }
        } else if is_same_time(write.created_at, self.created_at)
            && (has_same_movement || self.has_paid_same_number(write, transfer))
        {
            conflict.mark_as_ambiguous()
        } else {
            conflict
        }
    }
}

/// Converts the `answers` to `rows`. Looks up the first write of each id that has a conflict.
pub(super) async fn resolve_answers(
    client: &Client,
    rows: &[TransferRow],
    answers: &[CallResult],
) -> Vec<RowResult> {
    let pairs = rows.iter().zip(answers);
    let mut results = Vec::from_iter(pairs.map(|(row, answer)| row.convert_answer(answer)));
    let has_conflict =
        |&index: &usize| get_result_code(&answers[index]) == Some(ResultCode::IdConflict);
    let indexes = Vec::from_iter((0..rows.len()).filter(has_conflict));
    let ids = indexes
        .iter()
        .map(|&index| (rows[index].id, rows[index].created_at));
    let mut lookups = look_up_ids(client, Vec::from_iter(ids))
        .await
        .unwrap_or_else(|error| vec![Err(error); indexes.len()]);
    update_pending_answers(client, &mut lookups, |index| rows[indexes[index]].id).await;
    for (index, lookup) in indexes.into_iter().zip(lookups) {
        results[index] = rows[index].resolve_conflict(results[index], &lookup);
    }
    results
}

#[derive(Serialize)]
struct ResultRow<'a> {
    row: u64,
    source_id: &'a str,
    id: OperationId,
    status: WriteStatus,
    result: &'static str,
    sequence: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    repeat_of: Option<String>,
}

/// Writes one CSV row per transfer: `row,source_id,id,status,result,sequence`. If any row repeats a
/// write with another `created_at`, the column `repeat_of` follows with that time.
pub fn write_results(
    output: impl Write,
    rows: &[TransferRow],
    results: &[RowResult],
) -> io::Result<()> {
    let mut writer = csv::Writer::from_writer(output);
    let has_repeats = results.iter().any(|result| result.repeat_of.is_some());
    for (row, result) in rows.iter().zip(results) {
        let repeat_of = result.repeat_of.map(|time| format_time(time).to_string());
        writer.serialize(ResultRow {
            row: row.row_number,
            source_id: &escape_formula(&row.source_id),
            id: row.id,
            status: result.status,
            result: result.result_name,
            sequence: result.sequence,
            repeat_of: has_repeats.then(|| repeat_of.unwrap_or_default()),
        })?;
    }
    writer.flush()
}

/// Reads a file of [`write_results`]. Passes the id and the status of each row to `visit`.
pub fn read_results(
    input: &mut dyn BufRead,
    visit: &mut dyn FnMut(OperationId, WriteStatus),
) -> io::Result<()> {
    let mut reader = csv::Reader::from_reader(input);
    let names = reader.headers()?.iter().take(4);
    if !names.eq(["row", "source_id", "id", "status"]) {
        return Err(io::Error::other("the header is not that of a result file"));
    }
    let mut record = csv::StringRecord::new();
    while reader.read_record(&mut record)? {
        let id = record[2].parse();
        let id = id.map_err(|_| io::Error::other("an id is no UUID"))?;
        match &record[3] {
            "applied" => visit(id, WriteStatus::Applied),
            "rejected" => visit(id, WriteStatus::Rejected),
            "unknown" => visit(id, WriteStatus::Unknown),
            _ => return Err(io::Error::other("a status is invalid")),
        }
    }
    Ok(())
}
