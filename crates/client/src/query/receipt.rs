//! Receipts. Each replica uses its own newest certificate, so their replies differ, but one that
//! verifies needs no quorum.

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
        let verify_payload = |payload: &[u8]| {
            decode_detail(payload)
                .ok()
                .filter(|detail| matches!(detail, Detail::Receipt(receipt) if is_valid(receipt)))
        };
        match self
            .run_query(ActivityQuery::GetReceipt { record_index }, verify_payload)
            .await?
        {
            Detail::Receipt(receipt) if is_valid(&receipt) => Ok(*receipt),
            _ => Err(QueryError::MalformedReply),
        }
    }
}
