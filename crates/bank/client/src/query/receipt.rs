//! Receipts. Each replica uses its own newest certificate, so their replies differ, but one that
//! verifies needs no quorum, unless it is from before a view reset, which may have dropped its record.

use heronfield_protocol::{ActivityQuery, Detail, Receipt};

use super::{QueryError, decode_detail};
use crate::Client;

impl Client {
    /// Returns a verified receipt for the record at `record_index`, which a look-up, a statement or
    /// the feed provides. A new record has one after the next stable checkpoint, within about a second.
    pub async fn get_receipt(&self, record_index: u64) -> Result<Receipt, QueryError> {
        let (committee, parameters) = (self.get_committee(), &self.get_genesis().parameters);
        let is_valid = |receipt: &Receipt| {
            receipt.record_index == record_index
                && receipt.verify_proof(committee, parameters).is_ok()
        };
        let client = self.with_shared_timeout();
        let reset_number = client.read_reset_number().await?;
        let is_current = |receipt: &Receipt| {
            receipt.certificate.statement.block.view.get_reset_number() >= reset_number
        };
        let verify_payload = |payload: &[u8]| {
            decode_detail(payload).ok().filter(|detail| {
                decode_receipt(detail)
                    .is_some_and(|receipt| is_current(&receipt) && is_valid(&receipt))
            })
        };
        let detail = client
            .run_query(ActivityQuery::GetReceipt { record_index }, verify_payload)
            .await?;
        decode_receipt(&detail)
            .filter(is_valid)
            .ok_or(QueryError::MalformedReply)
    }
}

fn decode_receipt(detail: &Detail) -> Option<Receipt> {
    match detail {
        Detail::Receipt(encoded) => encoded.try_into().ok(),
        _ => None,
    }
}
