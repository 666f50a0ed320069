//! `heronfield submit`: a CSV or ISO 20022 file of transfers.

mod csv;
mod listing;
mod result_file;
mod summary;

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use heronfield_client::{BankConfig, Client};
use heronfield_console::UnknownOutcome;
use heronfield_console::progress::{start_byte_progress, start_item_progress};
use heronfield_console::system::run_async;
use heronfield_console::{Output, TextFormat};
use heronfield_csv::{ControlTotals, TransferFile};
use heronfield_formats::text::decode_text;
use heronfield_formats::time::DateOrder;
use heronfield_iso20022::{ActionKind, BusinessTimeZone, Document, LedgerCache};
use heronfield_submission::Progress;
use result_file::ResultFile;
use summary::Summary;

use crate::bank::ConnectionOptions;

const READ_BUFFER_BYTES: usize = 256 << 10;
const UNREAD_FILE_NOTE: &str = "earlier submissions were not looked up";

/// The arguments of `submit`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("config", |config| config.required(false).required_unless_present("dry_run")))]
pub struct SubmitArguments {
    /// A CSV file, or a pacs.008, pacs.009, pain.001, pacs.028, pacs.002, pacs.004, camt.056 or camt.029 document
    file: PathBuf,
    #[command(flatten)]
    connection: Option<ConnectionOptions>,
    /// Only parse the file and list its transfers
    #[arg(long)]
    dry_run: bool,
    /// Where to write the results [default: FILE.results.csv, or FILE.pacs.002.xml]
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    #[command(flatten)]
    format: TextFormat,
    /// The order of day and month in CSV dates [default: refuse ambiguous dates]
    #[arg(long, value_parser = PossibleValuesParser::new(["day-first", "month-first"])
        .map(|name| if name == "day-first" { DateOrder::DayFirst } else { DateOrder::MonthFirst }))]
    date_order: Option<DateOrder>,
    #[command(flatten)]
    control_totals: ControlTotals,
    /// Pay new text ids even if transfers with their accounts, amounts and times are already paid
    #[arg(long)]
    new_payments: bool,
}

/// The validated content of a file.
enum Content {
    Csv(TransferFile),
    Iso20022(Document),
}

/// Validates the whole file, then executes it in order and writes one result per transfer.
pub fn run_submit(arguments: SubmitArguments, output: &Output) -> Result<()> {
    let connection = arguments
        .connection
        .as_ref()
        .map(ConnectionOptions::open_connection)
        .transpose()?;
    let time_zone = match &connection {
        Some(connection) => heronfield_iso20022::get_time_zone(&connection.client)?,
        None => BusinessTimeZone::UTC,
    };
    let mut content = read_content(&arguments, &time_zone)
        .with_context(|| format!("{} ({UNREAD_FILE_NOTE})", describe_refusal(&arguments)))?;
    let Some(connection) = connection.filter(|_| !arguments.dry_run) else {
        if let Content::Csv(file) = &mut content {
            file.check_without_ledger(arguments.control_totals);
            if let Some(errors) = file.get_errors()
                && file.find_confirmable_text().is_none()
            {
                bail!("{}: {errors}", describe_refusal(&arguments));
            }
        }
        return listing::print_listing(&content, output);
    };
    let client = connection.client;
    let suffix = match content {
        Content::Csv(_) => "results.csv",
        Content::Iso20022(_) => "pacs.002.xml",
    };
    let default_path = || arguments.file.with_added_extension(suffix);
    let result_file = ResultFile::create_for_input(
        arguments.results.clone().unwrap_or_else(default_path),
        &arguments.file,
    )?;
    let summary = run_async(async {
        match content {
            Content::Csv(file) => {
                csv::submit_csv(&client, file, &arguments, result_file, output).await
            }
            Content::Iso20022(document) => submit_document(&client, &document, result_file).await,
        }
    })?;
    output
        .print_result(&summary, &summary)
        .context(UnknownOutcome("the file was submitted".into()))?;
    summary.require_all_applied()
}

fn describe_refusal(arguments: &SubmitArguments) -> String {
    format!(
        "{} was refused and nothing was sent",
        arguments.file.display()
    )
}

/// Starts a progress bar, and returns the function that updates it.
fn start_progress(transaction_count: usize) -> impl Fn(Progress) {
    let bar = start_item_progress("Submitting", transaction_count as u64);
    move |progress| {
        let (message, position, length) = match progress {
            Progress::CheckingDuplicates {
                read_count,
                record_count,
            } => ("Checking for duplicates", read_count, record_count),
            Progress::Submitting(count) => ("Submitting", count as u64, transaction_count as u64),
        };
        if bar.message() != message {
            bar.reset();
            bar.set_message(message);
        }
        bar.set_length(length);
        bar.set_position(position);
    }
}

fn read_content(arguments: &SubmitArguments, time_zone: &BusinessTimeZone) -> Result<Content> {
    let file = File::open(&arguments.file)?;
    let progress = start_byte_progress("Validating", file.metadata()?.len());
    let mut decoder = decode_text(progress.wrap_read(file), arguments.format.encoding);
    let mut prefix = Vec::new();
    decoder
        .by_ref()
        .take(READ_BUFFER_BYTES as u64)
        .read_to_end(&mut prefix)?;
    // The header of a CSV file must be within the prefix.
    let is_xml = prefix
        .trim_ascii_start()
        .first()
        .map_or(prefix.len() == READ_BUFFER_BYTES, |&byte| byte == b'<');
    let text = BufReader::with_capacity(READ_BUFFER_BYTES, prefix.as_slice().chain(decoder));
    if is_xml {
        let document = heronfield_iso20022::read_document(text, time_zone)?;
        let payments = document
            .transactions
            .iter()
            .filter_map(|transaction| transaction.get_payment());
        let returns = document
            .actions
            .iter()
            .filter_map(|action| match action.kind {
                ActionKind::Return(amount, currency) => Some((amount, currency)),
                _ => None,
            });
        let amounts = payments
            .map(|payment| (payment.amount, payment.currency))
            .chain(returns);
        arguments
            .control_totals
            .check_amounts(amounts, |(amount, currency)| {
                amount.format_decimal(currency)
            })?;
        return Ok(Content::Iso20022(document));
    }
    let mut options = arguments.format.to_table_options();
    // `text` is already decoded.
    (options.encoding, options.date_order) = (None, arguments.date_order);
    if let Some(connection) = &arguments.connection {
        let settings = BankConfig::load_file(&connection.config)?.csv;
        options.ignored_text.titles = settings.ignored_titles;
        options
            .ignored_text
            .column_names
            .extend(settings.ignored_columns);
    }
    Ok(Content::Csv(TransferFile::read_file(text, options)?))
}

async fn submit_document(
    client: &Client,
    document: &Document,
    result_file: ResultFile,
) -> Result<Summary> {
    let cache = LedgerCache::default();
    let report_progress = start_progress(document.count_entries());
    let statuses = heronfield_iso20022::process_document(client, &cache, document, report_progress)
        .await
        .with_context(|| {
            format!("the document was refused and nothing was sent ({UNREAD_FILE_NOTE})")
        })?;
    let path = result_file.write_content(
        |output| heronfield_iso20022::write_status_report(output, document, &statuses),
        heronfield_iso20022::read_status_report,
    )?;
    let results = statuses.iter().map(|status| {
        let (effect, result_name) = status.get_effect();
        (effect, result_name, status.repeat_of.is_some())
    });
    Ok(Summary::count_results(results, path).count_refusals(&statuses))
}
