//! `receipt`: proof of one record that anyone with the genesis file can check.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use heronfield_console::parsers::parse_id;
use heronfield_console::progress::start_spinner;
use heronfield_console::{Output, UnknownOutcome};
use heronfield_files::{Access, replace_file};
use heronfield_protocol::{Detail, Genesis, Operation, OperationId, Receipt};
use serde_json::{Value, json};

use super::ConnectionOptions;
use super::lookup::{EARLIEST_CREATED_AT, describe_failed_lookup};
use crate::record_fields::describe_record;

/// The subcommands of `receipt`.
#[derive(Debug, Subcommand)]
pub enum ReceiptCommand {
    /// Fetch and verify the receipt of a write, or of any record in the bank's feed
    #[command(
        after_help = "Example:\n  heronfield receipt get 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --output receipt.json --config bank.toml"
    )]
    Get(GetArguments),
    /// Check a receipt offline, and show what it proves
    #[command(
        after_help = "Example:\n  heronfield receipt verify receipt.json --genesis genesis.json"
    )]
    Verify {
        /// The receipt
        #[arg(value_name = "FILE")]
        receipt_file: PathBuf,
        /// The genesis file
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
    },
}

/// The arguments of `receipt get`.
#[derive(Debug, Args)]
pub struct GetArguments {
    /// The id of one of the bank's writes
    #[arg(value_parser = parse_id, required_unless_present = "record_index")]
    id: Option<OperationId>,
    /// The record_index in a statement or the feed, for incoming money and writes older than the id index
    #[arg(long, value_name = "INDEX", conflicts_with = "id")]
    record_index: Option<u64>,
    /// The file to write [default: print the receipt]
    #[arg(long = "output", value_name = "FILE")]
    output_file: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl ReceiptCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Get(arguments) => fetch_receipt(&arguments, output),
            Self::Verify {
                receipt_file,
                genesis,
            } => output.print_fields(&verify_receipt(
                &read_receipt(&receipt_file)?,
                &Genesis::read_file(&genesis)?,
            )?),
        }
    }
}

fn fetch_receipt(arguments: &GetArguments, output: &Output) -> Result<()> {
    let connection = arguments.connection.open_connection()?;
    let record_index = match (arguments.record_index, arguments.id) {
        (Some(record_index), _) => record_index,
        (None, Some(id)) => {
            let created_at = id.get_created_at().unwrap_or(EARLIEST_CREATED_AT);
            let outcome = connection
                .execute_with_index(Operation::GetTransfer { id, created_at })
                .with_context(|| describe_failed_lookup(id))?;
            let Detail::StoredWrite(write) = outcome.detail else {
                bail!("id {id}: {}", outcome.result)
            };
            write.record_index
        }
        (None, None) => unreachable!("clap requires ID or --record-index"),
    };
    let spinner = start_spinner("Waiting for a stable checkpoint");
    let receipt =
        pollster::block_on(connection.client.get_receipt(record_index)).map_err(|error| {
            let description = format!("receipt of record_index {record_index}");
            match error.is_transient() {
                true => anyhow::Error::new(error).context(UnknownOutcome(description)),
                false => anyhow::Error::new(error).context(description),
            }
        })?;
    drop(spinner);
    let text = serde_json::to_string_pretty(&receipt)?;
    let Some(path) = &arguments.output_file else {
        return output.print_result(&receipt, text);
    };
    replace_file(path, Access::Private, text + "\n")
        .with_context(|| format!("cannot write {}", path.display()))?;
    output.print_fields(&verify_receipt(&receipt, connection.client.get_genesis())?)
}

fn read_receipt(path: &Path) -> Result<Receipt> {
    let parse_file = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    parse_file().with_context(|| format!("cannot read receipt {}", path.display()))
}

fn verify_receipt(receipt: &Receipt, genesis: &Genesis) -> Result<Value> {
    let committee = genesis.build_committee();
    let record = receipt.verify_proof(&committee, &genesis.parameters)?;
    let mut fields = describe_record(receipt.record_index, &record);
    fields["checkpoint"] = receipt.certificate.statement.number.into();
    fields["fingerprint"] = json!(committee.get_cluster_id());
    fields["is_valid"] = true.into();
    Ok(fields)
}
