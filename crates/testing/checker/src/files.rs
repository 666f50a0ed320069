//! Reads `accounts.csv`, `history.csv` and `outages.csv`. Columns are found by name.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use hashbrown::HashMap;
use iso_currency::Currency;
use rayon::prelude::*;
use serde::Deserialize;
use uuid::Uuid;

use super::{Answer, Call, CallOperation, CallResult, HistoryChecker, OpeningAccount};

/// Decimal places of an amount whose accounts do not exist: the most that any currency has.
const MAX_EXPONENT: u32 = 4;
/// Number of records that are read before they are parsed in parallel.
const BATCH_RECORD_COUNT: usize = 16 << 10;

#[derive(Deserialize)]
struct AccountRecord<'a> {
    account_id: u64,
    bank_id: u32,
    currency: &'a str,
    balance: &'a str,
    credit_limit: &'a str,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OperationName {
    Transfer,
    GetAccount,
    GetTransfer,
    /// An operators' write that changes no account.
    Govern,
}

#[derive(Deserialize)]
struct HistoryRecord<'a> {
    invoke_us: u64,
    complete_us: Option<u64>,
    bank_id: u32,
    operation: OperationName,
    id: &'a str,
    debit_account: Option<u64>,
    credit_account: Option<u64>,
    amount: &'a str,
    result: Option<CallResult>,
    sequence: Option<u64>,
    balance: &'a str,
}

enum HistoryRow {
    Call(Call),
    OperatorWrite {
        id: u128,
        invoke_us: u64,
        answer: Option<Answer>,
    },
}

/// Returns a checker that holds the accounts and the calls of the two files.
pub fn read_history(accounts_path: &Path, history_path: &Path) -> Result<HistoryChecker> {
    let (mut accounts, mut exponents) = (Vec::new(), HashMap::new());
    read_records(accounts_path, |record, header| {
        let (account, exponent) = parse_account(&record.deserialize(Some(header))?)?;
        let is_new = exponents.insert(account.account_id, exponent).is_none();
        ensure!(is_new, "account_id={} appears twice", account.account_id);
        accounts.push(account);
        Ok(())
    })?;
    let mut checker = HistoryChecker::new(accounts);
    read_batches(history_path, |records, header| {
        let parse_record = |record: &csv::StringRecord| {
            let fields = record
                .deserialize(Some(header))
                .map_err(anyhow::Error::from);
            let call = fields.and_then(|fields| parse_call(&fields, &exponents));
            call.with_context(|| describe_line(history_path, record))
        };
        let calls: Vec<_> = records.par_iter().map(parse_record).collect();
        for call in calls {
            match call? {
                HistoryRow::Call(call) => checker.add_call(&call),
                HistoryRow::OperatorWrite {
                    id,
                    invoke_us,
                    answer,
                } => checker.add_operator_write(id, invoke_us, answer),
            }
        }
        Ok(())
    })?;
    Ok(checker)
}

/// Reads a file with the columns `start_us,end_us`, and returns its rows sorted by start.
pub fn read_outages(path: &Path) -> Result<Vec<Range<u64>>> {
    #[derive(Deserialize)]
    struct OutageRecord {
        start_us: u64,
        end_us: u64,
    }
    let mut outages = Vec::new();
    read_records(path, |record, header| {
        let OutageRecord { start_us, end_us } = record.deserialize(Some(header))?;
        outages.push(start_us..end_us);
        Ok(())
    })?;
    outages.sort_by_key(|outage| outage.start);
    Ok(outages)
}

/// Calls `visit` with each record of a CSV file and its header, and adds the line to any error.
pub fn read_records(
    path: &Path,
    mut visit: impl FnMut(&csv::StringRecord, &csv::StringRecord) -> Result<()>,
) -> Result<()> {
    read_batches(path, |records, header| {
        records.iter().try_for_each(|record| {
            visit(record, header).with_context(|| describe_line(path, record))
        })
    })
}

fn read_batches(
    path: &Path,
    mut visit: impl FnMut(&[csv::StringRecord], &csv::StringRecord) -> Result<()>,
) -> Result<()> {
    let describe_file = || format!("cannot read {}", path.display());
    let mut reader = csv::Reader::from_path(path).with_context(describe_file)?;
    let header = reader.headers().with_context(describe_file)?.clone();
    let mut records = vec![csv::StringRecord::new(); BATCH_RECORD_COUNT];
    while !reader.is_done() {
        let mut count = 0;
        while count < records.len()
            && reader
                .read_record(&mut records[count])
                .with_context(describe_file)?
        {
            count += 1;
        }
        visit(&records[..count], &header)?;
    }
    Ok(())
}

fn describe_line(path: &Path, record: &csv::StringRecord) -> String {
    format!(
        "{}, line {}",
        path.display(),
        record.position().map_or(0, csv::Position::line)
    )
}

fn parse_account(record: &AccountRecord) -> Result<(OpeningAccount, u32)> {
    let currency = Currency::from_code(record.currency)
        .with_context(|| format!("currency={:?} is not an ISO 4217 code", record.currency))?;
    let exponent = currency.exponent().map_or(0, u32::from);
    let account = OpeningAccount {
        account_id: record.account_id,
        bank_id: record.bank_id,
        currency: currency.numeric(),
        balance: parse_amount(record.balance, exponent).context("balance")?,
        credit_limit: parse_amount(record.credit_limit, exponent).context("credit_limit")?,
    };
    Ok((account, exponent))
}

fn parse_call(record: &HistoryRecord, exponents: &HashMap<u64, u32>) -> Result<HistoryRow> {
    let parse_id = || {
        Uuid::try_parse(record.id)
            .map(|id| id.as_u128())
            .context("id")
    };
    let get_debit_account = || record.debit_account.context("debit_account is empty");
    let exponent = record
        .debit_account
        .and_then(|account_id| exponents.get(&account_id));
    let exponent = exponent.copied().unwrap_or(MAX_EXPONENT);
    let operation = match record.operation {
        OperationName::Transfer => CallOperation::Transfer {
            id: parse_id()?,
            debit_account: get_debit_account()?,
            credit_account: record.credit_account.context("credit_account is empty")?,
            amount: parse_amount(record.amount, exponent).context("amount")?,
        },
        OperationName::GetAccount => CallOperation::GetAccount {
            account_id: get_debit_account()?,
        },
        OperationName::GetTransfer => CallOperation::GetTransfer { id: parse_id()? },
        OperationName::Govern => {
            return Ok(HistoryRow::OperatorWrite {
                id: parse_id()?,
                invoke_us: record.invoke_us,
                answer: parse_answer(record, exponent)?,
            });
        }
    };
    let answer = parse_answer(record, exponent)?;
    Ok(HistoryRow::Call(Call {
        invoke_us: record.invoke_us,
        bank_id: record.bank_id,
        operation,
        answer,
    }))
}

fn parse_answer(record: &HistoryRecord, exponent: u32) -> Result<Option<Answer>> {
    let (complete_us, result) = match (record.complete_us, record.result) {
        (Some(complete_us), Some(result)) => (complete_us, result),
        (None, None) => return Ok(None),
        _ => bail!("complete_us and result must both be set or both be empty"),
    };
    ensure!(
        record.invoke_us <= complete_us,
        "complete_us={complete_us} is before invoke_us"
    );
    ensure!(
        record.sequence.is_some() || !result.is_recorded(),
        "sequence is empty"
    );
    let balance = match (&record.operation, result) {
        (OperationName::GetAccount, CallResult::Ok) => {
            parse_amount(record.balance, exponent).context("balance")?
        }
        _ => 0,
    };
    Ok(Some(Answer {
        complete_us,
        result,
        sequence: record.sequence.unwrap_or(0),
        balance,
    }))
}

/// Converts a decimal string in major units to minor units. This is deliberately not the
/// product's parser, so that an error in that one shows.
pub(super) fn parse_amount(text: &str, exponent: u32) -> Result<i64> {
    let (sign, digits) = text
        .strip_prefix('-')
        .map_or((1, text), |digits| (-1, digits));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let fraction = fraction.trim_end_matches('0');
    let padding = exponent
        .checked_sub(fraction.len() as u32)
        .filter(|_| !whole.is_empty());
    let append_digit = |value: i64, digit: char| {
        value
            .checked_mul(10)?
            .checked_add(sign * i64::from(digit.to_digit(10)?))
    };
    let value = whole
        .chars()
        .chain(fraction.chars())
        .try_fold(0, append_digit);
    value
        .zip(padding)
        .and_then(|(value, padding)| value.checked_mul(10_i64.pow(padding)))
        .with_context(|| {
            format!("{text:?} is not an amount with at most {exponent} decimal places")
        })
}
