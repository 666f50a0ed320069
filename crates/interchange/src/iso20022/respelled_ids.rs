//! Withholds the payments that may have been [submitted under another spelling](crate::respelled_ids) of their ids.

use heronfield_client::ClientError;
use heronfield_protocol::{OperationId, ResultCode, Timestamp};

use super::decision::{decide_payment, refuse_payment};
use super::directory::BankDirectory;
use super::passes::WithheldPayments;
use super::refused_ids::find_min_payment_date;
use super::{Transaction, TransactionStatus};
use crate::id_index::IndexedClient;
use crate::identity::{derive_end_to_end_id, derive_id};
use crate::respelled_ids::{
    Movement, TextIdPayment, find_respelled_payments, get_movement, write_spelling_markers,
};

/// Joins a `MsgId` and an `EndToEndId`. No accepted id has it, and no simplification changes it.
const ID_SEPARATOR: char = '\0';

struct Candidate {
    id: OperationId,
    text: String,
    created_at: Timestamp,
    movement: Movement,
    /// Whether this submission may send the payment.
    may_be_sent: bool,
}

impl Candidate {
    fn from_transaction(
        transaction: &Transaction,
        directory: &BankDirectory,
        now: Timestamp,
    ) -> Option<Self> {
        let (message_id, text) = transaction.references.get_id_texts()?;
        let (transfer, may_be_sent) =
            match decide_payment(transaction.get_payment()?, directory, now) {
                Ok(transfer) => (transfer, true),
                // A start time may pass before the payment is decided again.
                Err(denial) => (denial.transfer?, denial.status.reason_code == Some("DT01")),
            };
        Some(Self {
            id: transaction.id,
            text: message_id.map_or_else(|| text.into(), |id| format!("{id}{ID_SEPARATOR}{text}")),
            created_at: transaction.created_at,
            movement: get_movement(&transfer),
            may_be_sent,
        })
    }
}

impl TextIdPayment for Candidate {
    fn get_id_text(&self) -> &str {
        &self.text
    }

    fn get_created_at(&self) -> Timestamp {
        self.created_at
    }

    fn get_movement(&self) -> Option<Movement> {
        Some(self.movement)
    }

    fn derive_spelled_id(&self, spelling: &str) -> OperationId {
        match spelling.split_once(ID_SEPARATOR) {
            Some((message_id, text)) => derive_end_to_end_id(message_id.trim(), text.trim()),
            None => derive_id(spelling),
        }
    }

    fn get_id(&self) -> OperationId {
        self.id
    }
}

/// Adds the possible repetitions among `transactions` to `withheld`, and writes the markers of the other payments.
/// While the id index is behind, it adds every payment with a text id, so that only known ids get an outcome.
pub(super) async fn withhold_respelled_payments(
    client: &IndexedClient,
    directory: &BankDirectory,
    transactions: &[Transaction],
    withheld: &mut WithheldPayments,
) -> Result<(), ClientError> {
    let now = Timestamp::read_clock();
    let mut candidates = Vec::from_iter(
        (transactions.iter())
            .filter_map(|transaction| Candidate::from_transaction(transaction, directory, now)),
    );
    let check_candidates = async {
        for index in find_respelled_payments(client, &candidates).await? {
            let reason = "may repeat a payment whose id differs only in diacritics; a new payment needs another id";
            (withheld.entry(candidates[index].id))
                .or_insert_with(|| refuse_payment("AM05", reason));
        }
        candidates
            .retain(|candidate| candidate.may_be_sent && !withheld.contains_key(&candidate.id));
        write_spelling_markers(client, &candidates, find_min_payment_date(transactions)).await
    };
    match check_candidates.await {
        Err(error) if error.get_result_code() == Some(ResultCode::IndexBehind) => {
            let status = TransactionStatus {
                is_refused: true,
                ..TransactionStatus::from_answer(&Err(error))
            };
            for candidate in candidates {
                (withheld.entry(candidate.id)).or_insert_with(|| status.clone());
            }
            Ok(())
        }
        result => result,
    }
}
