//! What all writes share: their id, their result and their exit code.

use std::fmt;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use heronfield_client::WriteId;
use heronfield_console::Output;
use heronfield_console::UnknownOutcome;
use heronfield_console::parsers::parse_creation_time;
use heronfield_formats::time::format_time;
use heronfield_protocol::{
    Command, Detail, Operation, OperationId, Reference, ResultCode, Timestamp,
};
use serde::Serialize;

use super::connection::find_result_code;
use super::{BankConnection, ConnectionOptions};

/// The connection and the identity of a write. The same identity takes effect at most once.
#[derive(Debug, Args)]
pub struct WriteOptions {
    #[command(flatten)]
    pub(super) connection: ConnectionOptions,
    /// The id of this write; repeat it to retry safely [default: a new UUIDv7]
    #[arg(long, value_name = "UUID")]
    pub(super) id: Option<OperationId>,
    /// When the id was first used; required unless the id is a UUIDv7
    #[arg(long, value_name = "TIME", requires = "id", value_parser = parse_creation_time)]
    created_at: Option<Timestamp>,
}

impl WriteOptions {
    /// Executes the command that `build_command` returns, which may read from the ledger first.
    pub fn execute_after_reads<'a>(
        &self,
        build_command: impl FnOnce(&BankConnection) -> Result<Command<'a>>,
        output: &Output,
    ) -> Result<()> {
        let build_write = |connection: &BankConnection, write_id: WriteId| {
            Ok(write_id.build_write(build_command(connection)?))
        };
        self.execute_write_after_reads(build_write, output)
    }

    /// Like [`Self::execute_after_reads`], for a write that has more than a command.
    pub(super) fn execute_write_after_reads<'a>(
        &self,
        build_write: impl FnOnce(&BankConnection, WriteId) -> Result<Operation<'a>>,
        output: &Output,
    ) -> Result<()> {
        let write_id = match self.id {
            Some(id) => WriteId::from_parts(id, self.created_at).context("missing --created-at")?,
            None => WriteId::generate_unique(),
        };
        let connection = self.connection.open_connection()?;
        let write =
            build_write(&connection, write_id).map_err(|error| match error.downcast_ref() {
                // Nothing was sent now, but an earlier run with the given id may have been applied.
                Some(&FailedRead(result)) if self.id.is_some() => {
                    report_unknown(write_id, result, error, output)
                }
                Some(&FailedRead(result @ Some(_))) => {
                    let printed =
                        WriteReport::from_unresolved(write_id, result).print_report(output);
                    printed.err().unwrap_or(error)
                }
                None if error.is::<MissingCurrency>() => self.explain_refusal(error),
                _ => error,
            })?;
        run_write(&connection, write_id, write, self.id.is_some(), output)
    }

    /// Adds to the refusal of an input what the ledger knows about `--id`. An earlier release may
    /// have accepted that input.
    pub(super) fn explain_refusal(&self, error: anyhow::Error) -> anyhow::Error {
        let Some(Ok(write_id)) = self.id.map(|id| WriteId::from_parts(id, self.created_at)) else {
            return error;
        };
        let answer = self.connection.open_connection().and_then(|connection| {
            let outcome = connection.execute_operation(write_id.build_lookup())?;
            connection.read_current_result(write_id.id, outcome.result)
        });
        match answer {
            Ok(ResultCode::NotFound) => error,
            Ok(result) => error.context(format!(
                "nothing was sent, but an earlier write with this id has the result {result}"
            )),
            Err(_) => error.context(describe_retry(write_id)),
        }
    }

    /// Executes a command that needs no earlier read.
    pub fn execute_command(&self, command: Command<'_>, output: &Output) -> Result<()> {
        self.execute_after_reads(|_| Ok(command), output)
    }
}

/// The context of the error of a read that a write depends on, with the ledger's result if there is one.
#[derive(Debug)]
pub(super) struct FailedRead(pub Option<ResultCode>);

impl fmt::Display for FailedRead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("this attempt was not sent")
    }
}

/// The refusal of an amount without `--currency`, if the account or hold that would give one is unknown. A guess would
/// record other minor units than the same write has through another interface.
#[derive(Debug)]
pub(super) struct MissingCurrency {
    pub result: ResultCode,
    /// The id of the account or the hold.
    pub subject_id: String,
}

impl fmt::Display for MissingCurrency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { result, subject_id } = self;
        write!(
            formatter,
            "{subject_id} is an {result}, so --amount has no currency and this attempt was not sent; \
             pass --currency for a final result"
        )
    }
}

impl std::error::Error for MissingCurrency {}

/// The `--reference` of a write that moves money.
#[derive(Debug, Args)]
pub struct ReferenceOption {
    /// Text for the receiver, at most 456 bytes
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
}

impl ReferenceOption {
    /// Returns the reference, which is empty by default.
    pub fn parse_reference(&self) -> Result<Reference<'_>> {
        Ok(Reference::new(
            self.reference.as_deref().unwrap_or_default(),
        )?)
    }
}

/// The JSON result of a write.
#[derive(Serialize)]
struct WriteReport {
    id: OperationId,
    created_at: String,
    /// `unknown` if no replies matched in time.
    result: &'static str,
    sequence: Option<u64>,
    /// The `created_at` of the first write with this id, if it is another.
    #[serde(skip_serializing_if = "Option::is_none")]
    repeat_of: Option<String>,
}

impl WriteReport {
    /// Describes a write that has no final outcome.
    fn from_unresolved(write_id: WriteId, result: Option<ResultCode>) -> Self {
        Self {
            id: write_id.id,
            created_at: format_time(write_id.created_at).to_string(),
            result: result.map_or("unknown", ResultCode::as_str),
            sequence: None,
            repeat_of: None,
        }
    }

    /// Prints the report as the result of the command.
    fn print_report(&self, output: &Output) -> Result<()> {
        let sequence = self
            .sequence
            .map(|sequence| format!(", sequence {sequence}"));
        let repeat_note = self
            .repeat_of
            .as_ref()
            .map(|time| format!("; a repeat of the write created at {time}, not executed again"));
        output.print_result(
            self,
            format!(
                "{}: id {}{}{}",
                self.result,
                self.id,
                sequence.unwrap_or_default(),
                repeat_note.unwrap_or_default()
            ),
        )
    }
}

/// Executes `command`, prints its result, and fails unless the result is `ok`. The outcome of `offered` and `queued` is unknown.
pub fn execute_write(
    connection: &BankConnection,
    write_id: WriteId,
    command: Command<'_>,
    output: &Output,
) -> Result<()> {
    run_write(
        connection,
        write_id,
        write_id.build_write(command),
        true,
        output,
    )
}

/// Like [`execute_write`], for a write that has more than a command. If `may_be_repeat`, an offer or
/// a queued transfer may have ended since its first result, so its state is read.
fn run_write(
    connection: &BankConnection,
    write_id: WriteId,
    write: Operation<'_>,
    may_be_repeat: bool,
    output: &Output,
) -> Result<()> {
    let id = write_id.id;
    // Whoever interrupts the command still has the id with which to retry.
    eprintln!("Sending id {id}");
    let mut outcome = connection
        .execute_operation(write)
        .map_err(|error| report_unknown(write_id, find_result_code(&error), error, output))?;
    if may_be_repeat {
        outcome.result = connection
            .read_current_result(id, outcome.result)
            .map_err(|error| report_unknown(write_id, None, error, output))?;
    }
    let report = WriteReport {
        sequence: Some(outcome.sequence),
        repeat_of: match outcome.detail {
            Detail::Repeat { first_created_at } => Some(format_time(first_created_at).to_string()),
            _ => None,
        },
        ..WriteReport::from_unresolved(write_id, Some(outcome.result))
    };
    report
        .print_report(output)
        .with_context(|| describe_retry(write_id))?;
    if outcome.result.is_pending() {
        let result = outcome.result;
        return Err(anyhow!("id {id} is {result}, and has moved no money yet"))
            .context(describe_retry(write_id));
    }
    ensure!(
        outcome.result == ResultCode::Ok,
        "the ledger rejected id {id}: {}",
        outcome.result
    );
    Ok(())
}

/// Prints that the write has no known outcome because of `error`, and returns the error of the command.
fn report_unknown(
    write_id: WriteId,
    result: Option<ResultCode>,
    error: anyhow::Error,
    output: &Output,
) -> anyhow::Error {
    let printed = WriteReport::from_unresolved(write_id, result).print_report(output);
    printed
        .err()
        .unwrap_or(error)
        .context(describe_retry(write_id))
}

fn describe_retry(WriteId { id, created_at }: WriteId) -> UnknownOutcome {
    let created_at = format_time(created_at);
    UnknownOutcome(format!(
        "a retry must repeat --id {id} --created-at {created_at}"
    ))
}
