//! `receipt`: proof of one record that anyone with the genesis file can check.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use heronfield_client::{Client, QueryError};
use heronfield_console::parsers::parse_id;
use heronfield_console::progress::start_spinner;
use heronfield_console::{Output, UnknownOutcome};
use heronfield_files::{Access, replace_file};
use heronfield_protocol::{Detail, Genesis, OperationId, Receipt, ResultCode};
use serde_json::{Value, json};

use super::ConnectionOptions;
use super::lookup::describe_failed_lookup;
use crate::record_fields::describe_record;
use crate::trust::TrustOptions;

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
        /// The epoch that the verifier trusts.
        #[command(flatten)]
        trust: TrustOptions,
    },
    /// Check a receipt of the bank, and ask the ledger whether a view reset has dropped its record
    #[command(
        after_help = "Example:\n  heronfield receipt confirm receipt.json --config bank.toml"
    )]
    Confirm {
        /// The receipt
        #[arg(value_name = "FILE")]
        receipt_file: PathBuf,
        /// The connection of a bank that may see the record.
        #[command(flatten)]
        connection: ConnectionOptions,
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
            Self::Confirm {
                receipt_file,
                connection,
            } => output.print_fields(&confirm_receipt(
                &read_receipt(&receipt_file)?,
                &connection,
            )?),
            Self::Verify {
                receipt_file,
                genesis,
                trust,
            } => {
                let (receipt, genesis) =
                    (read_receipt(&receipt_file)?, Genesis::read_file(&genesis)?);
                let fields = verify_receipt(&receipt, &genesis)?;
                trust.check_certificate(
                    &genesis.build_committee(),
                    &receipt.epoch_proofs,
                    Some(&receipt.certificate),
                )?;
                output.print_fields(&fields)
            }
        }
    }
}

fn fetch_receipt(arguments: &GetArguments, output: &Output) -> Result<()> {
    let connection = arguments.connection.open_connection()?;
    let record_index = match (arguments.record_index, arguments.id) {
        (Some(record_index), _) => record_index,
        (None, Some(id)) => {
            let outcome = connection
                .execute_operation(connection.client.build_lookup(id, None))
                .with_context(|| describe_failed_lookup(id))?;
            let Detail::StoredWrite(write) = outcome.detail else {
                bail!("id {id}: {}", outcome.result)
            };
            write.record_index
        }
        (None, None) => unreachable!("clap requires ID or --record-index"),
    };
    let receipt = wait_for_receipt(&connection.client, record_index)?;
    let text = serde_json::to_string_pretty(&receipt)?;
    let Some(path) = &arguments.output_file else {
        return output.print_result(&receipt, text);
    };
    replace_file(path, Access::Private, text + "\n")
        .with_context(|| format!("cannot write {}", path.display()))?;
    output.print_fields(&verify_receipt(&receipt, connection.client.get_genesis())?)
}

fn confirm_receipt(receipt: &Receipt, connection: &ConnectionOptions) -> Result<Value> {
    let client = connection.open_connection()?.client;
    let mut fields = verify_receipt(receipt, client.get_genesis())?;
    let is_kept = match wait_for_receipt(&client, receipt.record_index) {
        Err(error) if error.downcast_ref() == Some(&QueryError::Refused(ResultCode::NotFound)) => {
            false
        }
        result => result?.record == receipt.record,
    };
    ensure!(
        is_kept,
        "the ledger has no such record of bank {} at record_index {}: a view reset has dropped it, or it is \
         another bank's",
        client.get_bank_id(),
        receipt.record_index
    );
    fields["is_kept"] = true.into();
    Ok(fields)
}

fn wait_for_receipt(client: &Client, record_index: u64) -> Result<Receipt> {
    let _spinner = start_spinner("Waiting for a stable checkpoint");
    pollster::block_on(client.get_receipt(record_index)).map_err(|error| {
        let description = format!("receipt of record_index {record_index}");
        match error.is_transient() {
            true => anyhow::Error::new(error).context(UnknownOutcome(description)),
            false => anyhow::Error::new(error).context(description),
        }
    })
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
    fields["epoch"] = json!(receipt.certificate.statement.get_epoch());
    fields["fingerprint"] = json!(committee.get_cluster_id());
    fields["is_valid"] = true.into();
    Ok(fields)
}
