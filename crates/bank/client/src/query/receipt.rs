//! Receipts. Each replica uses its own newest certificate, so their replies differ, but one that
//! verifies needs no quorum, unless it is from before a view reset, which may have dropped its record.

use heronfield_protocol::{ActivityQuery, Detail, Epoch, Receipt};

use super::{QueryError, decode_detail};
use crate::Client;

impl Client {
    /// Returns a verified receipt for the record at `record_index`, which a look-up, a statement or
    /// the feed provides. A new record has one after the next stable checkpoint, within about a second.
    pub async fn get_receipt(&self, record_index: u64) -> Result<Receipt, QueryError> {
        let parameters = &self.get_genesis().parameters;
        let is_valid = |receipt: &Receipt| {
            receipt.record_index == record_index
                && receipt
                    .verify_proof(&self.get_current_committee(), parameters)
                    .is_ok()
        };
        let client = self.with_shared_timeout();
        let reset_number = client.read_reset_number().await?;
        let is_current = |receipt: &Receipt| {
            let (checkpoint, committee) =
                (receipt.certificate.statement, self.get_current_committee());
            // Retired keys may have leaked, so of an earlier epoch only the state with the proven seal counts.
            checkpoint.block.view.get_reset_number() >= reset_number
                && committee.trusts_checkpoint(&checkpoint)
        };
        let verify_payload = |payload: &[u8]| {
            decode_detail(payload).ok().filter(|detail| {
                decode_receipt(detail)
                    .is_some_and(|receipt| is_current(&receipt) && is_valid(&receipt))
            })
        };
        let detail = loop {
            let detail = client
                .run_query(ActivityQuery::GetReceipt { record_index }, verify_payload)
                .await?;
            // f+1 replicas may agree on a receipt while the client still fetches the proofs of its epoch.
            let epoch =
                decode_receipt(&detail).map(|receipt| receipt.certificate.statement.get_epoch());
            if epoch <= Some(self.get_current_committee().get_epoch()) {
                break detail;
            }
        };
        let mut receipt = decode_receipt(&detail)
            .filter(is_valid)
            .ok_or(QueryError::MalformedReply)?;
        let (committee, epoch) = (
            self.get_current_committee(),
            receipt.certificate.statement.get_epoch(),
        );
        let signers = committee.find_committee(epoch).unwrap_or(&committee);
        receipt.epoch_proofs = signers.list_proofs_since(Epoch(0));
        Ok(receipt)
    }
}

fn decode_receipt(detail: &Detail) -> Option<Receipt> {
    match detail {
        Detail::Receipt(encoded) => encoded.try_into().ok(),
        _ => None,
    }
}
