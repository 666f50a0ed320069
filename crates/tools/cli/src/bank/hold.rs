//! `hold`: money that is reserved now and transferred later.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use heronfield_client::WriteId;
use heronfield_console::parsers::parse_seconds;
use heronfield_console::{Output, TextFormat};
use heronfield_formats::time::format_time;
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{
    Amount, Command, Currency, Detail, Hold, HoldPosting, HoldState, Operation, OperationId,
    Reference, ResultCode, Timestamp,
};
use serde_json::json;

use super::group::read_group;
use super::write::{FailedRead, MissingCurrency, ReferenceOption, WriteOptions};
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
        /// How the group file is written.
        #[command(flatten)]
        format: TextFormat,
    },
    /// Show a hold; fails with hold_posted, hold_voided or hold_expired once it has ended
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
    /// List the open holds that the bank has created
    #[command(after_help = "Example:\n  heronfield hold list --config bank.toml")]
    List(super::lists::ListOptions),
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
        /// The ISO 4217 code of the amount [default: that of the hold]
        #[arg(long, value_name = "CODE", requires = "amount")]
        currency: Option<Currency>,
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
                format,
            } => {
                let group_digest = group_file
                    .map(|path| read_group(&path, &format, Reference::default()))
                    .transpose()
                    .map_err(|error| transfer.options.explain_refusal(error))?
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
                currency,
                reference,
                options,
            } => {
                let build_write = |connection: &BankConnection, write_id: WriteId| {
                    let reference = reference.parse_reference()?;
                    let Some(text) = amount else {
                        return Ok(write_id.build_write(Command::PostHold {
                            hold_id,
                            amount: None,
                            reference,
                        }));
                    };
                    let currency = match currency {
                        Some(currency) => currency,
                        None => read_hold_currency(connection, hold_id, options.id)
                            .context(FailedRead(None))?
                            .ok_or_else(|| MissingCurrency {
                                result: ResultCode::UnknownHold,
                                subject_id: hold_id.to_string(),
                            })?,
                    };
                    Ok(write_id.build_posting(HoldPosting {
                        hold_id,
                        amount: Some(Amount::parse_decimal(&text, currency)?),
                        currency,
                        reference,
                    }))
                };
                options.execute_write_after_reads(build_write, output)
            }
            Self::List(options) => super::lists::print_holds(&options, output),
            Self::Void { hold_id, options } => {
                options.execute_command(Command::VoidHold(hold_id), output)
            }
        }
    }
}

pub(super) fn describe_hold(hold: &HoldState) -> serde_json::Value {
    json!({
        "hold_id": hold.hold_id,
        "debit_account": hold.debit_account,
        "credit_account": hold.credit_account,
        "amount": hold.amount.format_decimal(hold.currency),
        "currency": hold.currency,
        "expires_at": format_time(hold.expires_at).to_string(),
        "group_digest": hold.group_digest,
    })
}

fn print_hold(connection: &BankConnection, hold_id: OperationId, output: &Output) -> Result<()> {
    let outcome = connection.execute_read(Operation::GetHold(hold_id))?;
    let (hold, end) = match outcome.detail {
        Detail::Hold(hold) => (*hold, None),
        Detail::EndedHold(end) => (end.hold, Some(*end)),
        _ => bail!("hold {hold_id}: {}", outcome.result),
    };
    let mut fields = describe_hold(&hold);
    if let Some(end) = end {
        fields["result"] = json!(outcome.result);
        fields["ended_at"] = format_time(end.ended_at).to_string().into();
        fields["record_index"] = end.record_index.into();
    }
    output.print_fields(&fields)?;
    ensure!(end.is_none(), "hold {hold_id}: {}", outcome.result);
    Ok(())
}

/// Reads the hold or, if its end has left the state, the write that created it or the
/// movement of the posting `posting_id`. Returns `None` if the ledger has none of them.
fn read_hold_currency(
    connection: &BankConnection,
    hold_id: OperationId,
    posting_id: Option<OperationId>,
) -> Result<Option<Currency>> {
    match connection.execute_read(Operation::GetHold(hold_id))?.detail {
        Detail::Hold(hold) => return Ok(Some(hold.currency)),
        Detail::EndedHold(end) => return Ok(Some(end.hold.currency)),
        _ => {}
    }
    let find_write = |id| {
        let created_at = Timestamp(u64::MAX);
        anyhow::Ok(
            match connection
                .execute_operation(Operation::GetTransfer { id, created_at })?
                .detail
            {
                Detail::StoredWrite(write) => Some(write),
                _ => None,
            },
        )
    };
    if let Some(currency) = find_write(hold_id)?.and_then(|write| write.held_transfer?.currency) {
        return Ok(Some(currency));
    }
    let posting = posting_id.map(find_write).transpose()?.flatten();
    let Some(posting) = posting.filter(|write| write.has_moved_money) else {
        return Ok(None);
    };
    // The write is followed by the release of the hold and by the movement.
    let record_indexes = posting.record_index..posting.record_index + 3;
    let page = pollster::block_on(connection.client.read_page(None, record_indexes, 3))?;
    let mut records = page.entries.iterate_records();
    records
        .find_map(|(_, record)| Some(record.get_movement()?.currency))
        .with_context(|| format!("no movement follows record_index {}", posting.record_index))
        .map(Some)
}
