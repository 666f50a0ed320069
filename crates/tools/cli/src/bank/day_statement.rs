//! `day-statement`: one business day of all of the bank's accounts.

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use heronfield_console::Output;
use heronfield_console::progress::DeferredProgress;
use heronfield_files::{Access, OutputFile};
use heronfield_formats::business_day::{Date, parse_date};
use heronfield_statement_export::{DayExport, DayFormat, DaySelection};
use serde_json::json;

use super::ConnectionOptions;

/// The arguments of `day-statement`.
#[derive(Debug, Args)]
pub struct DayStatementArguments {
    /// The business day, in the network's time zone [default: the last that has ended]
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date)]
    date: Option<Date>,
    /// Report the current day so far
    #[arg(long, conflicts_with = "date")]
    intraday: bool,
    /// The format [default: xml, or json with --json and no --output]
    #[arg(long)]
    format: Option<Format>,
    /// Write to this file, which appears only when it is complete, and print the totals [default: standard output]
    #[arg(long = "output", value_name = "FILE")]
    output_file: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Format {
    /// camt.053, or camt.052 with --intraday
    Xml,
    /// One row per entry
    Csv,
    /// The balances and totals of each account, without entries
    Json,
}

/// Streams a day's statement to a file or to standard output.
pub async fn run_day_statement(arguments: &DayStatementArguments, output: &Output) -> Result<()> {
    let selection = match (arguments.date, arguments.intraday) {
        (Some(date), _) => DaySelection::Date(date),
        (None, true) => DaySelection::Current,
        (None, false) => DaySelection::Previous,
    };
    let format = match arguments.format {
        Some(Format::Csv) => DayFormat::Csv,
        Some(Format::Json) => DayFormat::Json,
        None if output.is_json() && arguments.output_file.is_none() => DayFormat::Json,
        Some(Format::Xml) | None => DayFormat::Xml,
    };
    let client = arguments.connection.open_connection()?.client;
    let mut export = DayExport::open_day(&client, selection, format).await?;
    match &arguments.output_file {
        Some(path) => {
            let progress =
                DeferredProgress::start_spinner("Reading the entries", "Writing the accounts");
            let write_file = async {
                let mut file = OutputFile::start_file(path, Access::Private)?;
                copy_chunks(&mut export, &mut file, Some(&progress)).await?;
                anyhow::Ok(file.commit_replacement()?)
            };
            let result = write_file.await;
            result.with_context(|| format!("cannot write {}", path.display()))?;
        }
        None => {
            let result = copy_chunks(&mut export, io::stdout(), None).await;
            // The error then has a line of its own.
            result.inspect_err(|_| _ = writeln!(io::stdout()))?;
            if format == DayFormat::Json || !output.is_json() {
                return Ok(());
            }
        }
    }
    output.print_fields(&json!(export.get_summary()))
}

async fn copy_chunks(
    export: &mut DayExport,
    destination: impl Write,
    progress: Option<&DeferredProgress>,
) -> Result<()> {
    let mut destination = BufWriter::new(destination);
    while let Some(chunk) = export
        .read_chunk()
        .await
        .context("the statement is incomplete")?
    {
        destination.write_all(&chunk)?;
        if let (Some(progress), (written_count @ 1.., account_count)) =
            (progress, export.count_accounts())
        {
            progress.set_counts(written_count as u64, account_count as u64);
        }
    }
    Ok(destination.flush()?)
}
