//! `hold`: money that is reserved now and transferred later.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Subcommand;
use heronfield_console::Output;
use heronfield_console::parsers::parse_seconds;
use heronfield_interchange::time::format_time;
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{
    Amount, Command, Currency, Detail, Hold, Operation, OperationId, Reference, Timestamp,
};
use serde_json::json;

use super::group::read_group;
use super::write::{FailedRead, ReferenceOption, WriteOptions};
use super::{BankConnection, ConnectionOptions, TransferArguments};

/// The subcommands of `hold`.
#[derive(Debug, Subcommand)]
pub enum HoldCommand {
    /// Reserve money for a transfer; the id of this write is the id of the hold
    #[command(
        after_help = "Example:\n  heronfield hold create --from 1 --to 2 --amount 100 --expires-in 3600 --config bank.toml"
    )]
    Create {
        /// The transfer to reserve for.
        #[command(flatten)]
        transfer: TransferArguments,
        /// When the ledger releases the hold by itself, at most 31 days
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        expires_in: Duration,
        /// Consent that another bank posts the hold as a leg of exactly this group
        #[arg(long = "group", value_name = "FILE")]
        group_file: Option<PathBuf>,
    },
    /// Show an open hold
    #[command(
        after_help = "Example:\n  heronfield hold get 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --config bank.toml"
    )]
    Get {
        /// The hold
        hold_id: OperationId,
        /// The bank's connection.
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Transfer all or part of a hold, and release the rest
    #[command(
        after_help = "Example:\n  heronfield hold post 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --amount 80 --config bank.toml"
    )]
    Post {
        /// The hold
        hold_id: OperationId,
        /// The amount in major units [default: the whole hold]
        #[arg(long)]
        amount: Option<String>,
        /// The text for the receiver.
        #[command(flatten)]
        reference: ReferenceOption,
        /// The identity of this write.
        #[command(flatten)]
        options: WriteOptions,
    },
    /// Release a hold without a transfer
    #[command(
        after_help = "Example:\n  heronfield hold void 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --config bank.toml"
    )]
    Void {
        /// The hold
        hold_id: OperationId,
        /// The identity of this write.
        #[command(flatten)]
        options: WriteOptions,
    },
}

impl HoldCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Create {
                transfer,
                expires_in,
                group_file,
            } => {
                let group_digest = group_file
                    .map(|path| read_group(&path, Reference::default()))
                    .transpose()?
                    .map(|group| group.compute_digest());
                let timeout_us = convert_to_microseconds(expires_in);
                transfer.execute_command(
                    |transfer| {
                        Command::CreateHold(Box::new(Hold {
                            transfer,
                            timeout_us,
                            group_digest,
                        }))
                    },
                    output,
                )
            }
            Self::Get {
                hold_id,
                connection,
            } => print_hold(&connection.open_connection()?, hold_id, output),
            Self::Post {
                hold_id,
                amount,
                reference,
                options,
            } => {
                let build_command = |connection: &BankConnection| {
                    let parse_amount = |text: String| {
                        let currency =
                            read_hold_currency(connection, hold_id).context(FailedRead(None))?;
                        anyhow::Ok(Amount::parse_decimal(&text, currency)?)
                    };
                    Ok(Command::PostHold {
                        hold_id,
                        reference: reference.parse_reference()?,
                        amount: amount.map(parse_amount).transpose()?,
                    })
                };
                options.execute_after_reads(build_command, output)
            }
            Self::Void { hold_id, options } => {
                options.execute_command(Command::VoidHold(hold_id), output)
            }
        }
    }
}

fn print_hold(connection: &BankConnection, hold_id: OperationId, output: &Output) -> Result<()> {
    let outcome = connection.execute_read(Operation::GetHold(hold_id))?;
    let Detail::Hold(hold) = outcome.detail else {
        bail!("hold {hold_id}: {}", outcome.result)
    };
    output.print_fields(&json!({
        "hold_id": hold_id,
        "debit_account": hold.debit_account,
        "credit_account": hold.credit_account,
        "amount": hold.amount.format_decimal(hold.currency),
        "currency": hold.currency,
        "expires_at": format_time(hold.expires_at).to_string(),
        "group_digest": hold.group_digest,
    }))
}

/// Reads the hold or, since a retried posting finds it closed, the write that created it.
fn read_hold_currency(connection: &BankConnection, hold_id: OperationId) -> Result<Currency> {
    if let Detail::Hold(hold) = connection.execute_read(Operation::GetHold(hold_id))?.detail {
        return Ok(hold.currency);
    }
    let creation = connection.execute_with_index(Operation::GetTransfer {
        id: hold_id,
        created_at: Timestamp(u64::MAX),
    })?;
    if let Detail::StoredWrite(write) = creation.detail
        && let Some(currency) = write.held_transfer.and_then(|transfer| transfer.currency)
    {
        return Ok(currency);
    }
    bail!(
        "unknown_hold: the bank has no open or recent hold {hold_id}; `lookup` shows the outcome of an earlier posting"
    )
}
