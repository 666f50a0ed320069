//! `accounts.csv`: the opening accounts, as `account_id,bank_id,currency,balance,credit_limit`.
//!
//! Amounts are in major units. The reader accepts the file as spreadsheets save it; the writer
//! produces the canonical form.

#[cfg(test)]
mod tests;

use std::fmt::Write as _;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use heronfield_console::progress::{start_byte_progress, start_item_progress};
use heronfield_files::{Access, OutputFile};
use heronfield_formats::table::{Cell, Column, TableError, TableOptions, TableReader};
pub use heronfield_ledger::OpeningAccount;
use heronfield_protocol::{AccountId, Amount, BankId, Currency};
use rayon::prelude::*;

const COLUMNS: [Column; 5] = [
    Column::new_required("account_id"),
    Column::new_required("bank_id"),
    Column::new_required("currency"),
    Column::new_required("balance"),
    Column::new_required("credit_limit"),
];
/// 1,000,000,000.00: a benchmark's busiest account does not run out of funds.
const GENERATED_BALANCE: Amount = Amount(100_000_000_000);
/// This many rows are formatted in parallel and then written.
const WRITE_BATCH_ROW_COUNT: usize = 1 << 18;

/// Generates funded euro accounts from 1. Account k belongs to bank `(k - 1) % bank_count + 1`.
pub fn generate_accounts(account_count: u64, bank_count: u32) -> Vec<OpeningAccount> {
    (1..=account_count)
        .zip((1..=bank_count).cycle())
        .map(|(account_id, bank_id)| OpeningAccount {
            account_id: AccountId(account_id),
            bank_id: BankId(bank_id),
            currency: Currency::EUR,
            balance: GENERATED_BALANCE,
            credit_limit: Amount(0),
        })
        .collect()
}

/// Reads and validates the file at `path`. The rows keep their order.
pub fn read_accounts(path: &Path, options: TableOptions) -> Result<Vec<OpeningAccount>> {
    let read_file = || {
        let file = File::open(path)?;
        let progress = start_byte_progress("Reading accounts", file.metadata()?.len());
        parse_accounts(progress.wrap_read(file), options)
    };
    read_file().with_context(|| format!("accounts file {}", path.display()))
}

/// Writes `accounts` to `path` in the canonical form.
pub fn write_accounts(path: &Path, accounts: &[OpeningAccount]) -> Result<()> {
    let progress = start_item_progress("Writing accounts", accounts.len() as u64);
    let write_file = || {
        let mut file = OutputFile::start_file(path, Access::Private)?;
        writeln!(file, "account_id,bank_id,currency,balance,credit_limit")?;
        accounts
            .chunks(WRITE_BATCH_ROW_COUNT)
            .try_for_each(|batch| {
                let text: String = batch.par_iter().fold(String::new, append_row).collect();
                progress.inc(batch.len() as u64);
                file.write_all(text.as_bytes())
            })?;
        file.commit_replacement()
    };
    write_file().with_context(|| format!("cannot write accounts file {}", path.display()))
}

fn append_row(mut text: String, account: &OpeningAccount) -> String {
    let &OpeningAccount {
        account_id,
        bank_id,
        currency,
        ..
    } = account;
    let [balance, credit_limit] =
        [account.balance, account.credit_limit].map(|amount| amount.format_decimal(currency));
    writeln!(
        text,
        "{account_id},{bank_id},{currency},{balance},{credit_limit}"
    )
    .expect("a String accepts every write");
    text
}

fn parse_accounts(input: impl Read, options: TableOptions) -> Result<Vec<OpeningAccount>> {
    let mut reader = TableReader::new(input, COLUMNS, options)?;
    let (mut accounts, mut numbered_ids) = (Vec::new(), Vec::new());
    while let Some(cells) = reader.read_row()? {
        let account = parse_row(cells)?;
        numbered_ids.push((account.account_id, cells[0].row_number));
        accounts.push(account);
    }
    ensure!(!accounts.is_empty(), "there is no row below the header");
    numbered_ids.par_sort_unstable();
    if let Some([(account_id, first_row), (_, second_row)]) = numbered_ids
        .array_windows()
        .find(|[first, second]| first.0 == second.0)
    {
        bail!("row {second_row}, column account_id: {account_id} is already in row {first_row}");
    }
    Ok(accounts)
}

fn parse_row(
    [account_id, bank_id, currency, balance, credit_limit]: [Cell<'_>; 5],
) -> Result<OpeningAccount, TableError> {
    let currency = currency.parse_currency()?;
    let account = OpeningAccount {
        account_id: AccountId(account_id.parse_u64()?),
        bank_id: match bank_id.parse_u64()?.try_into() {
            Ok(value @ 1..) => BankId(value),
            _ => return Err(bank_id.create_error(format_args!("is not from 1 to {}", u32::MAX))),
        },
        currency,
        balance: balance.parse_amount(currency)?,
        credit_limit: credit_limit.parse_amount(currency)?,
    };
    if account.credit_limit.0 < 0 {
        return Err(credit_limit.create_error("is negative; give the limit as a positive amount"));
    }
    Ok(account)
}
