//! `lookup`: the outcome of an earlier write.

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_client::ClientError;
use heronfield_client::payments::PaymentError;
use heronfield_console::Output;
use heronfield_console::UnknownOutcome;
use heronfield_console::parsers::{parse_id, parse_timestamp};
use heronfield_formats::time::format_time;
use heronfield_gateway::http::read_write_end;
use heronfield_protocol::{Detail, OperationId, ResultCode, StoredWrite, Timestamp};
use serde_json::{Value, json};

use super::ConnectionOptions;

/// The arguments of `lookup`.
#[derive(Debug, Args)]
pub struct LookupArguments {
    /// The id of the transfer: a UUID, or the text that a submitted file gave
    #[arg(value_parser = parse_id)]
    id: OperationId,
    /// When the id was first used, which tells not_found from too_old [default: the time in a recent UUIDv7]
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    created_at: Option<Timestamp>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// Prints the stored outcome of an id. Fails only if the ledger has none.
pub fn run_lookup(arguments: &LookupArguments, output: &Output) -> Result<()> {
    let id = arguments.id;
    let connection = arguments.connection.open_connection()?;
    let read_end = |outcome| {
        let result = pollster::block_on(read_write_end(&connection.client, id, &outcome));
        match result {
            Ok((result, end)) => Ok((outcome, result, end)),
            Err(PaymentError::Call(error)) => Err(error.into()),
            Err(error) => Err(error.into()),
        }
    };
    let (outcome, result, end) = connection
        .execute_operation(connection.client.build_lookup(id, arguments.created_at))
        .and_then(read_end)
        .or_else(|error| {
            let cause = error.downcast_ref::<ClientError>();
            if let Some(result) = cause.and_then(|cause| cause.get_result_name()) {
                output.print_fields(&json!({ "id": id, "result": result, "sequence": null }))?;
            }
            Err(error)
        })
        .with_context(|| describe_failed_lookup(id))?;
    let mut fields = json!({ "id": id, "result": result, "sequence": null });
    if let Detail::StoredWrite(write) = &outcome.detail {
        add_stored_fields(&mut fields, write);
    }
    if let Some(end) = end {
        fields["end_record_index"] = end.record_index.into();
        fields["ended_at"] = format_time(end.timestamp).to_string().into();
    }
    output.print_fields(&fields)?;
    ensure!(
        outcome.result != ResultCode::NotFound,
        "not_found: the bank has no write with id {id}"
    );
    Ok(())
}

pub(super) fn describe_failed_lookup(id: OperationId) -> UnknownOutcome {
    UnknownOutcome(format!("id {id} may have been applied"))
}

fn add_stored_fields(fields: &mut Value, write: &StoredWrite) {
    fields["sequence"] = write.sequence.into();
    fields["record_index"] = write.record_index.into();
    fields["executed_at"] = format_time(write.timestamp).to_string().into();
    fields["created_at"] = format_time(write.created_at).to_string().into();
    fields["kind"] = write.kind.as_str().into();
    if let Some(transfer) = &write.transfer {
        fields["debit_account"] = json!(transfer.debit_account);
        fields["credit_account"] = json!(transfer.credit_account);
        fields["amount"] = json!(
            transfer
                .currency
                .map(|currency| transfer.amount.format_decimal(currency))
        );
        fields["currency"] = json!(transfer.currency);
        fields["reference"] = transfer.reference.as_str().into();
    }
}
