//! Finds when an offer or a queued transfer has ended. The ledger's answers have only the time of its write.

use heronfield_client::payments::PaymentError;
use heronfield_client::{Client, QueryError};
use heronfield_protocol::{OperationId, Outcome, Payment, PaymentKey, ResultCode, Timestamp};

/// The record that has settled a payment, or has ended it otherwise.
#[derive(Clone, Copy, Debug)]
pub struct EndRecord {
    /// Its position in the history.
    pub record_index: u64,
    /// Its block time.
    pub timestamp: Timestamp,
}

/// Returns the record that has ended `payment`, if there is one and the bank may read it.
pub(super) async fn read_end_record(
    client: &Client,
    payment: &Payment,
) -> Result<Option<EndRecord>, QueryError> {
    let Some(record_index) = payment.end_record_index else {
        return Ok(None);
    };
    let timestamp = if record_index == payment.record_index {
        Some(payment.timestamp)
    } else {
        let page = client
            .read_page(None, record_index..record_index + 1, 1)
            .await?;
        let record = page.entries.iterate_records().next();
        record.map(|(_, record)| record.timestamp)
    };
    Ok(timestamp.map(|timestamp| EndRecord {
        record_index,
        timestamp,
    }))
}

/// Returns the [present result](Client::read_current_result) of the bank's write `id`, which the look-up `outcome` has found,
/// and the record that has ended its payment since, if one has.
pub async fn read_write_end(
    client: &Client,
    id: OperationId,
    outcome: &Outcome,
) -> Result<(ResultCode, Option<EndRecord>), PaymentError> {
    let first_result = client.resolve_recorded_result(outcome).await?;
    let result = client.read_current_result(id, first_result).await?;
    if result == first_result {
        return Ok((result, None));
    }
    let debit_bank_id = client.get_bank_id();
    let payment = client
        .get_payment(PaymentKey { debit_bank_id, id })
        .await
        .map_err(PaymentError::mark_as_recorded)?;
    Ok((result, read_end_record(client, &payment).await?))
}
