//! `account list`, `hold list` and `bank list-keys`.

use anyhow::{Context, Result};
use clap::Args;
use heronfield_client::{ListPage, QueryError};
use heronfield_console::Output;
use heronfield_console::parsers::parse_bank_id;
use heronfield_console::progress::start_spinner;
use heronfield_formats::time::format_time;
use heronfield_protocol::{BankId, QueueEntry};
use serde_json::{Value, json};

use super::ConnectionOptions;
use super::account::describe_account;
use super::hold::describe_hold;

/// Whose list to read.
#[derive(Debug, Args)]
pub struct ListOptions {
    /// Another member, for a supervisor or a controller [default: the bank of --config]
    #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
    bank_id: Option<BankId>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub(super) fn print_accounts(options: &ListOptions, output: &Output) -> Result<()> {
    let client = options.connection.open_connection()?.client;
    let bank_id = options.bank_id.unwrap_or(client.get_bank_id());
    let spinner = start_spinner("Reading the list");
    let report_progress = |count| spinner.set_message(format!("Read {count} entries"));
    let accounts = pollster::block_on(client.list_all_accounts(bank_id, report_progress))
        .context("cannot read the list")?;
    drop(spinner);
    let columns = [
        "account_id",
        "currency",
        "balance",
        "held",
        "credit_limit",
        "is_debit_blocked",
        "is_credit_blocked",
        "is_closed",
    ];
    print_list("accounts", &accounts, describe_account, columns, output)
}

pub(super) fn print_holds(options: &ListOptions, output: &Output) -> Result<()> {
    let client = options.connection.open_connection()?.client;
    let bank_id = options.bank_id.unwrap_or(client.get_bank_id());
    let holds = read_pages(|after| client.list_bank_holds(bank_id, after))?;
    let columns = [
        "hold_id",
        "debit_account",
        "credit_account",
        "amount",
        "currency",
        "expires_at",
    ];
    print_list("holds", &holds, describe_hold, columns, output)
}

pub(super) fn print_queue(options: &ListOptions, is_incoming: bool, output: &Output) -> Result<()> {
    let client = options.connection.open_connection()?.client;
    let bank_id = options.bank_id.unwrap_or(client.get_bank_id());
    let entries = read_pages(|after| client.list_queue(bank_id, is_incoming, after))?;
    let columns = [
        "id",
        "debit_account",
        "credit_account",
        "amount",
        "currency",
        "is_urgent",
        "not_before",
        "expires_at",
    ];
    let describe_entry =
        |entry: &QueueEntry| json!(heronfield_gateway::http::QueuedTransfer::from(entry));
    print_list("transfers", &entries, describe_entry, columns, output)
}

pub(super) fn print_keys(connection: &ConnectionOptions, output: &Output) -> Result<()> {
    let client = connection.open_connection()?.client;
    let keys = pollster::block_on(client.list_keys()).context("cannot read the list")?;
    let describe_key = |key: &heronfield_protocol::KeyState| {
        let limit = key.permissions.max_amount;
        json!({
            "public_key": key.public_key,
            "roles": key.permissions.roles,
            "max_amount": limit.map(|limit| limit.amount.format_decimal(limit.currency)),
            "currency": limit.map(|limit| limit.currency),
            "valid_until": key.expires_at.map(|time| format_time(time).to_string()),
        })
    };
    print_list(
        "keys",
        &keys,
        describe_key,
        [
            "public_key",
            "roles",
            "max_amount",
            "currency",
            "valid_until",
        ],
        output,
    )
}

fn read_pages<T, Position, F: Future<Output = Result<ListPage<T, Position>, QueryError>>>(
    read_page: impl Fn(Option<Position>) -> F,
) -> Result<Vec<T>> {
    let spinner = start_spinner("Reading the list");
    let (mut entries, mut position) = (Vec::new(), None);
    loop {
        let page = pollster::block_on(read_page(position)).context("cannot read the list")?;
        entries.extend(page.entries);
        spinner.set_message(format!("Read {} entries", entries.len()));
        position = page.next;
        if position.is_none() {
            return Ok(entries);
        }
    }
}

/// Serializes the entries one at a time, because a tree of JSON values is twenty times their size.
struct JsonList<'a, T>(&'a [T], fn(&T) -> Value);

impl<T> serde::Serialize for JsonList<'_, T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(self.1))
    }
}

fn print_list<T, const N: usize>(
    name: &str,
    entries: &[T],
    describe: fn(&T) -> Value,
    columns: [&str; N],
    output: &Output,
) -> Result<()> {
    let format_row = |fields: Value| {
        columns.map(|column| match &fields[column] {
            Value::String(text) => text.clone(),
            Value::Array(names) => Vec::from_iter(names.iter().filter_map(Value::as_str)).join(","),
            Value::Null => "-".into(),
            value => value.to_string(),
        })
    };
    let header = columns.map(|column| {
        column
            .trim_start_matches("is_")
            .replace('_', " ")
            .to_uppercase()
    });
    let iterate_rows = || {
        let rows = entries.iter().map(describe).map(format_row);
        [header.clone()].into_iter().chain(rows)
    };
    // Two passes, because the cells of millions of rows do not fit in memory. Every value is ASCII.
    let table = std::fmt::from_fn(|formatter| {
        let widths = iterate_rows().fold([0; N], |widths, row| {
            std::array::from_fn(|index| row[index].len().max(widths[index]))
        });
        iterate_rows().enumerate().try_for_each(|(index, row)| {
            let cells = row.iter().zip(widths);
            let line = String::from_iter(cells.map(|(cell, width)| format!("{cell:width$}  ")));
            let separator = if index == 0 { "" } else { "\n" };
            write!(formatter, "{separator}{}", line.trim_end())
        })
    });
    output.print_result(
        &std::collections::BTreeMap::from([(name, JsonList(entries, describe))]),
        table,
    )
}
