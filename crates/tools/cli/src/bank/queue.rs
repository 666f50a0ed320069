//! `queue`, and the options with which `transfer` waits for funds or for a date.

use anyhow::{Result, ensure};
use clap::{ArgAction, Args, Subcommand};
use heronfield_console::Output;
use heronfield_console::parsers::{parse_id, parse_timestamp};
use heronfield_protocol::{Command, OperationId, QueuedTransfer, Timestamp, Transfer};

use super::lists::{ListOptions, print_queue};
use super::write::WriteOptions;

/// Lets a transfer wait.
#[derive(Debug, Args)]
#[command(next_help_heading = "Queue")]
pub struct QueueOptions {
    /// Wait for funds until this time, at most 5 days ahead. The result is then `queued`, and `payment get` shows the state
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp, conflicts_with = "to_bank")]
    queue_until: Option<Timestamp>,
    /// Settle at this time at the earliest
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp, requires = "queue_until", conflicts_with = "to_bank")]
    not_before: Option<Timestamp>,
    /// Precede, and block, the account's other queued transfers
    #[arg(long = "urgent", requires = "queue_until", conflicts_with = "to_bank")]
    is_urgent: bool,
}

impl QueueOptions {
    pub(super) fn check_times(&self) -> Result<()> {
        ensure!(
            self.not_before.is_none() || self.not_before < self.queue_until,
            "--not-before must be earlier than --queue-until"
        );
        Ok(())
    }

    pub(super) fn build_command<'a>(&self, transfer: Transfer<'a>) -> Command<'a> {
        match self.queue_until {
            None => Command::Transfer(transfer),
            Some(expires_at) => Command::QueueTransfer(Box::new(QueuedTransfer {
                transfer,
                is_urgent: self.is_urgent,
                not_before: self.not_before,
                expires_at,
            })),
        }
    }
}

/// The subcommands of `queue`.
#[derive(Debug, Subcommand)]
pub enum QueueCommand {
    /// List the bank's queued and scheduled transfers
    #[command(after_help = "Example:\n  heronfield queue list --config bank.toml")]
    List {
        /// List those to the bank instead
        #[arg(long = "incoming")]
        is_incoming: bool,
        /// Whose list it is.
        #[command(flatten)]
        options: ListOptions,
    },
    /// End a queued transfer, unless it has settled
    #[command(
        after_help = "Example:\n  heronfield queue cancel 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --config bank.toml"
    )]
    Cancel {
        /// The id of the transfer
        #[arg(value_parser = parse_id)]
        transfer_id: OperationId,
        /// The identity of this write.
        #[command(flatten)]
        options: WriteOptions,
    },
    /// Change whether a queued transfer is urgent
    #[command(
        after_help = "Example:\n  heronfield queue set-urgent 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 true --config bank.toml"
    )]
    SetUrgent {
        /// The id of the transfer
        #[arg(value_parser = parse_id)]
        transfer_id: OperationId,
        /// Whether it is urgent from now on
        #[arg(value_name = "BOOL", action = ArgAction::Set, required = true)]
        is_urgent: bool,
        /// The identity of this write.
        #[command(flatten)]
        options: WriteOptions,
    },
}

impl QueueCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::List {
                is_incoming,
                options,
            } => print_queue(&options, is_incoming, output),
            Self::Cancel {
                transfer_id,
                options,
            } => options.execute_command(Command::CancelQueued(transfer_id), output),
            Self::SetUrgent {
                transfer_id: id,
                is_urgent,
                options,
            } => options.execute_command(Command::SetUrgent { id, is_urgent }, output),
        }
    }
}
