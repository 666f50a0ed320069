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
    ID_SEPARATOR, Movement, TextIdPayment, find_respelled_payments, get_movement,
    write_spelling_markers,
};

/// The number of text ids in the first part of a document. Each further part doubles the number checked.
const FIRST_PART_ID_COUNT: usize = 2048;

#[derive(Clone)]
struct Candidate {
    transaction_index: usize,
    id: OperationId,
    text: String,
    created_at: Timestamp,
    movement: Movement,
    /// Whether this submission may send the payment.
    may_be_sent: bool,
    /// The refusal of a payment that is too early. It has no markers, so it stays refused if its start time passes.
    early_refusal: Option<Box<TransactionStatus>>,
}

impl Candidate {
    fn from_transaction(
        transaction_index: usize,
        transaction: &Transaction,
        directory: &BankDirectory,
        now: Timestamp,
    ) -> Option<Self> {
        let (message_id, text) = transaction.references.get_id_texts()?;
        let (transfer, status) = match decide_payment(transaction.get_payment()?, directory, now) {
            Ok(transfer) => (transfer, None),
            Err(denial) => (denial.transfer?, Some(denial.status)),
        };
        Some(Self {
            transaction_index,
            id: transaction.id,
            text: message_id.map_or_else(|| text.into(), |id| format!("{id}{ID_SEPARATOR}{text}")),
            created_at: transaction.created_at,
            movement: get_movement(&transfer),
            may_be_sent: status.is_none(),
            early_refusal: status.filter(TransactionStatus::is_too_early).map(Box::new),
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

/// Checks a document in parts, so that its first payments do not wait for the look-ups of all others.
pub(super) struct SpellingChecker {
    candidates: Vec<Candidate>,
    checked_count: usize,
    transaction_count: usize,
    min_payment_date: Timestamp,
}

impl SpellingChecker {
    pub(super) fn new(directory: &BankDirectory, transactions: &[Transaction]) -> Self {
        let now = Timestamp::read_clock();
        let candidates = transactions
            .iter()
            .enumerate()
            .filter_map(|(index, transaction)| {
                Candidate::from_transaction(index, transaction, directory, now)
            });
        Self {
            candidates: candidates.collect(),
            checked_count: 0,
            transaction_count: transactions.len(),
            min_payment_date: find_min_payment_date(transactions),
        }
    }

    /// Adds the possible repetitions in the next part to `withheld`, writes the markers of its other payments, and
    /// returns the index after its last transaction. While the id index is behind, it adds every remaining payment
    /// with a text id, so that only known ids get an outcome.
    pub(super) async fn check_next_part(
        &mut self,
        client: &IndexedClient,
        withheld: &mut WithheldPayments,
    ) -> Result<usize, ClientError> {
        let (candidates, start) = (&self.candidates, self.checked_count);
        let end = (2 * start).max(FIRST_PART_ID_COUNT).min(candidates.len());
        let check_candidates = async {
            for index in find_respelled_payments(client, candidates, start..end).await? {
                let reason = "may repeat a payment whose id differs only in diacritics; a new payment needs another id";
                withheld
                    .entry(candidates[index].id)
                    .or_insert_with(|| refuse_payment("AM05", reason));
            }
            let mut accepted = Vec::new();
            for candidate in &candidates[start..end] {
                if let Some(status) = candidate.early_refusal.as_deref() {
                    withheld
                        .entry(candidate.id)
                        .or_insert_with(|| status.clone());
                } else if candidate.may_be_sent && !withheld.contains_key(&candidate.id) {
                    accepted.push(candidate.clone());
                }
            }
            write_spelling_markers(client, &accepted, self.min_payment_date).await
        };
        self.checked_count = match check_candidates.await {
            Err(error) if error.get_result_code() == Some(ResultCode::IndexBehind) => {
                let status = TransactionStatus {
                    is_refused: true,
                    ..TransactionStatus::from_answer(&Err(error))
                };
                for candidate in &candidates[start..] {
                    withheld
                        .entry(candidate.id)
                        .or_insert_with(|| status.clone());
                }
                candidates.len()
            }
            result => result.map(|()| end)?,
        };
        Ok(candidates
            .get(self.checked_count)
            .map_or(self.transaction_count, |next| next.transaction_index))
    }
}
