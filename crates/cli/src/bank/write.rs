//! What all writes share: their id, their result and their exit code.

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_client::WriteId;
use heronfield_gateway::time::format_time;
use heronfield_protocol::{Command, OperationId, Reference, ResultCode, Timestamp};
use serde::Serialize;

use super::connection::find_result_code;
use super::{BankConnection, ConnectionOptions};
use crate::Output;
use crate::parsers::parse_timestamp;

/// The connection and the identity of a write. The same identity takes effect at most once.
#[derive(Debug, Args)]
pub struct WriteOptions {
    #[command(flatten)]
    pub(super) connection: ConnectionOptions,
    /// The id of this write; repeat it to retry safely [default: a new UUIDv7]
    #[arg(long, value_name = "UUID")]
    id: Option<OperationId>,
    /// When the id was first used; required unless the id is a UUIDv7
    #[arg(long, value_name = "TIME", requires = "id", value_parser = parse_timestamp)]
    created_at: Option<Timestamp>,
}

impl WriteOptions {
    /// Opens the connection, and returns it with the given identity or a new one.
    pub fn prepare_write(&self) -> Result<(BankConnection, WriteId)> {
        let write_id = match self.id {
            Some(id) => WriteId::from_parts(id, self.created_at).context("missing --created-at")?,
            None => WriteId::generate_unique(),
        };
        Ok((self.connection.open_connection()?, write_id))
    }

    /// Runs [`execute_write`] for a command that needs no earlier read.
    pub fn execute_command(&self, command: Command<'_>, output: &Output) -> Result<()> {
        let (connection, write_id) = self.prepare_write()?;
        execute_write(&connection, write_id, command, output)
    }
}

/// The `--reference` of a write that moves money.
#[derive(Debug, Args)]
pub struct ReferenceOption {
    /// Text for the receiver, at most 175 bytes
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
pub struct WriteReport {
    id: OperationId,
    created_at: String,
    /// `unknown` if no replies matched in time.
    result: &'static str,
    sequence: Option<u64>,
}

impl WriteReport {
    /// Describes a write that has no final outcome.
    pub fn from_unresolved(write_id: WriteId, result: Option<ResultCode>) -> Self {
        Self {
            id: write_id.id,
            created_at: format_time(write_id.created_at).to_string(),
            result: result.map_or("unknown", ResultCode::as_str),
            sequence: None,
        }
    }

    /// Prints the report as the result of the command.
    pub fn print_report(&self, output: &Output) -> Result<()> {
        let sequence = self
            .sequence
            .map(|sequence| format!(", sequence {sequence}"));
        output.print_result(
            self,
            format!(
                "{}: id {}{}",
                self.result,
                self.id,
                sequence.unwrap_or_default()
            ),
        )
    }
}

/// Executes `command`, prints its result, and fails unless the result is `ok`.
pub fn execute_write(
    connection: &BankConnection,
    write_id: WriteId,
    command: Command<'_>,
    output: &Output,
) -> Result<()> {
    let id = write_id.id;
    // Whoever interrupts the command still has the id with which to retry.
    eprintln!("Sending id {id}");
    let outcome = match connection.execute_operation(write_id.build_write(command)) {
        Ok(outcome) => outcome,
        Err(error) => {
            let report = WriteReport::from_unresolved(write_id, find_result_code(&error));
            report.print_report(output)?;
            return Err(error.context(format!(
                "a retry must repeat --id {id} --created-at {}",
                report.created_at
            )));
        }
    };
    let report = WriteReport {
        sequence: Some(outcome.sequence),
        ..WriteReport::from_unresolved(write_id, Some(outcome.result))
    };
    report.print_report(output)?;
    ensure!(
        outcome.result == ResultCode::Ok,
        "the ledger rejected id {id}: {}",
        outcome.result
    );
    Ok(())
}
