//! `statement`: the movements of one account, with the balances at both ends.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use heronfield_client::{Client, Statement};
use heronfield_console::Output;
use heronfield_console::parsers::parse_local_time;
use heronfield_console::progress::start_spinner;
use heronfield_files::{Access, OutputFile};
use heronfield_formats::time::CivilTime;
use heronfield_gateway::http::StatementEntry;
use heronfield_protocol::AccountId;
use heronfield_statement_export::{DetailedPage, StatementExport, StatementFormat, open_statement};
use serde_json::{Value, json};

use super::ConnectionOptions;

/// The arguments of `statement`.
#[derive(Debug, Args)]
pub struct StatementArguments {
    /// The account, which must be the bank's
    #[arg(value_name = "ACCOUNT")]
    account_id: AccountId,
    /// The start of the period, which may lie in the archive; without an offset, in the business time zone [default: the start of the ledger]
    #[arg(long, value_name = "TIME", value_parser = parse_local_time)]
    from: Option<CivilTime>,
    /// The end of the period, exclusive [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_local_time)]
    to: Option<CivilTime>,
    /// The format of the entries; with --json and no --output they are part of the JSON result
    #[arg(long, default_value = "csv")]
    format: Format,
    /// Write the entries to this file, which appears only when it is complete [default: standard output]
    #[arg(long = "output", value_name = "FILE")]
    output_file: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Format {
    Csv,
    Camt053,
}

/// Streams a statement to a file or to standard output.
pub async fn run_statement(arguments: &StatementArguments, output: &Output) -> Result<()> {
    let &StatementArguments {
        account_id,
        from,
        to,
        ..
    } = arguments;
    let client = arguments.connection.open_connection()?.client;
    let time_zone = heronfield_iso20022::get_time_zone(&client)?;
    let [from, to] = [from, to].map(|time| time.map(|time| time_zone.resolve_period_bound(time)));
    anyhow::ensure!(
        from.zip(to).is_none_or(|(from, to)| from <= to),
        "--from is later than --to"
    );
    let spinner = start_spinner("Reading the statement");
    let statement = open_statement(&client, account_id, from, to)
        .await
        .with_context(|| format!("statement of account {account_id}"))?;
    let currency = statement.currency;
    let summary = json!({
        "account_id": account_id,
        "currency": currency,
        "opening_balance": statement.opening_balance.format_decimal(currency),
        "closing_balance": statement.closing_balance.format_decimal(currency),
    });
    let format = match arguments.format {
        Format::Csv => StatementFormat::Csv,
        Format::Camt053 => StatementFormat::Camt053,
    };
    match &arguments.output_file {
        Some(path) => write_file(
            StatementExport::new(&client, statement, from, to, format),
            path,
        )
        .await
        .with_context(|| format!("cannot write {}", path.display()))?,
        None if output.is_json() => {
            drop(spinner);
            return print_json(&client, statement, &summary).await;
        }
        None => {
            drop(spinner);
            return copy_chunks(
                StatementExport::new(&client, statement, from, to, format),
                io::stdout(),
            )
            .await;
        }
    }
    drop(spinner);
    output.print_fields(&summary)
}

async fn write_file(export: StatementExport, path: &Path) -> Result<()> {
    let mut file = OutputFile::start_file(path, Access::Private)?;
    copy_chunks(export, &mut file).await?;
    Ok(file.commit_replacement()?)
}

async fn copy_chunks(mut export: StatementExport, mut destination: impl Write) -> Result<()> {
    while let Some(chunk) = export
        .read_chunk()
        .await
        .context("the statement is incomplete")?
    {
        destination.write_all(&chunk)?;
    }
    Ok(destination.flush()?)
}

/// Prints `summary` with the `entries` as one line. A reader that exits early is no error.
async fn print_json(client: &Client, statement: Statement, summary: &Value) -> Result<()> {
    let mut stdout = BufWriter::new(io::stdout());
    let result = write_json(client, statement, summary, &mut stdout).await;
    // After a failure the object stays open, and the error follows on a line of its own.
    let line_result = writeln!(stdout).and_then(|()| stdout.flush());
    match line_result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        line_result => result.and(line_result.context("cannot write to standard output")),
    }
}

async fn write_json(
    client: &Client,
    mut statement: Statement,
    summary: &Value,
    mut destination: impl Write,
) -> Result<()> {
    let fields = summary.to_string();
    let fields = fields.strip_suffix('}').expect("the summary is an object");
    write!(destination, r#"{fields},"entries":["#)?;
    let (mut separator, mut page) = ("", DetailedPage::default());
    loop {
        let entries = page
            .read_statement_entries(client, &mut statement)
            .await
            .context("the statement is incomplete")?;
        if entries.is_empty() {
            break;
        }
        for entry in entries {
            destination.write_all(std::mem::replace(&mut separator, ",").as_bytes())?;
            serde_json::to_writer(
                &mut destination,
                &StatementEntry::new(entry, statement.currency),
            )?;
        }
    }
    Ok(write!(destination, "]}}")?)
}
