//! Sends the rows of a transfer file and writes their results.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, BufRead, Write};

use heronfield_client::{CallResult, Client, ClientError};
use heronfield_protocol::{
    AccountId, Command, Currency, Detail, Operation, OperationId, Reference, ResultCode, Timestamp,
    Transfer,
};
use serde::Serialize;

use super::{RowAmount, TransferFile, TransferRow};
use crate::execution::{
    WriteStatus, execute_in_order, get_first_created_at, get_result_name, get_sequence,
};
use crate::id_index::IndexedClient;
use crate::table::TableError;
use crate::text::escape_formula;
use crate::time::{check_not_in_future, format_time};

impl TransferFile {
    /// Completes the validation that needs the ledger or a clock, and resolves missing currencies.
    ///
    /// Every debit account must be one of the bank's: a file meant for another bank is refused whole.
    pub async fn prepare_rows(&mut self, client: &Client) -> Result<(), ClientError> {
        let account_ids: BTreeSet<_> = self.rows.iter().map(|row| row.debit_account).collect();
        let reads: Vec<_> = account_ids.into_iter().map(Operation::GetAccount).collect();
        let mut currencies = HashMap::new();
        for answer in execute_in_order(client, &reads, |_| {}).await {
            match answer.map(|outcome| outcome.detail) {
                Ok(Detail::Account(account)) => {
                    currencies.insert(account.account_id, account.currency);
                }
                Err(error) if error.get_result_code() != Some(ResultCode::Unauthorized) => {
                    return Err(error);
                }
                _ => {}
            }
        }
        let now = Timestamp::read_clock();
        for (index, row) in self.rows.iter_mut().enumerate() {
            let pair = row
                .amount
                .get_currency()
                .zip(currencies.get(&row.debit_account));
            if self.has_currency_synonym && pair.is_some_and(|(stated, &actual)| stated != actual) {
                self.foreign_currency_indexes.push(index);
            }
            if let Err((column_name, reason)) = prepare_row(row, &currencies, now) {
                self.errors.push_error(TableError::InvalidCell {
                    row_number: row.row_number,
                    column_name,
                    reason,
                });
            }
        }
        Ok(())
    }
}

/// An error holds the name of the column and the reason.
fn prepare_row(
    row: &mut TransferRow,
    currencies: &HashMap<AccountId, Currency>,
    now: Timestamp,
) -> Result<(), (&'static str, String)> {
    check_not_in_future(row.created_at, now).map_err(|error| ("created_at", error.to_string()))?;
    let Some(&currency) = currencies.get(&row.debit_account) else {
        return Err((
            "debit_account",
            format!("{} is not an account of this bank", row.debit_account),
        ));
    };
    if let RowAmount::Unresolved(amount) = &row.amount {
        let result = amount.resolve_amount(currency);
        if let Ok(amount) = amount.convert_amount(currency) {
            row.amount = RowAmount::Resolved(amount, currency);
        }
        result.map_err(|reason| ("amount", reason))?;
    }
    Ok(())
}

/// Executes `rows` in order.
///
/// # Panics
/// If [`TransferFile::prepare_rows`] has not accepted `rows`.
pub async fn submit_rows(
    client: &IndexedClient,
    rows: &[TransferRow],
    report_progress: impl Fn(usize),
) -> Vec<CallResult> {
    let operations: Vec<_> = rows.iter().map(build_operation).collect();
    client.execute_in_order(&operations, report_progress).await
}

fn build_operation(row: &TransferRow) -> Operation<'_> {
    let RowAmount::Resolved(amount, currency) = row.amount else {
        panic!(
            "row {} has no currency: prepare_rows was not called",
            row.row_number
        );
    };
    let transfer = Transfer {
        debit_account: row.debit_account,
        credit_account: row.credit_account,
        amount,
        currency: Some(currency),
        reference: Reference::new(row.reference.as_str()).expect("the length was checked"),
    };
    Operation::build_write(row.id, row.created_at, Command::Transfer(transfer))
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
    answers: &[CallResult],
) -> io::Result<()> {
    let mut writer = csv::Writer::from_writer(output);
    let has_repeats = answers.iter().find_map(get_first_created_at).is_some();
    for (row, answer) in rows.iter().zip(answers) {
        let repeat_of = get_first_created_at(answer).map(|time| format_time(time).to_string());
        writer.serialize(ResultRow {
            row: row.row_number,
            source_id: &escape_formula(&row.source_id),
            id: row.id,
            status: WriteStatus::from_answer(answer),
            result: get_result_name(answer),
            sequence: get_sequence(answer),
            repeat_of: has_repeats.then(|| repeat_of.unwrap_or_default()),
        })?;
    }
    writer.flush()
}

/// Reads a file of [`write_results`]. Passes the id of each row to `visit`, and whether its status is final.
pub fn read_results(input: &mut dyn BufRead, visit: &mut dyn FnMut(&str, bool)) -> io::Result<()> {
    let mut reader = csv::Reader::from_reader(input);
    if !reader
        .headers()?
        .iter()
        .take(4)
        .eq(["row", "source_id", "id", "status"])
    {
        return Err(io::Error::other("the header is not that of a result file"));
    }
    for record in reader.records() {
        let record = record?;
        let id: OperationId = record[2]
            .parse()
            .map_err(|_| io::Error::other("an id is no UUID"))?;
        visit(&id.to_string(), &record[3] != "unknown");
    }
    Ok(())
}
