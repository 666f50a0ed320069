//! Remembers the payments that were refused under an unused id.
//!
//! Another payment may settle under that id later, and a message that fits both names neither.
//! Each refused payment leaves a marker with its fingerprints, in the first free *slot* of the id.

use heronfield_client::{CallResult, Client};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::{
    Amount, Currency, Digest, OperationId, ResultCode, StoredWrite, TermsDigest, Timestamp,
};
use heronfield_submission::execution::{Marker, get_result_code, get_stored_write, write_markers};

use super::fingerprints::{add_fingerprints, hash_amount};
use super::resolver::Rival;
use super::{Payment, Transaction, TransactionStatus};

/// Each status request reads this many markers.
pub(super) const SLOT_COUNT: usize = 3;

pub(super) fn derive_refusal_id(id: OperationId, slot_index: usize) -> OperationId {
    let fields = (id.0, slot_index as u64);
    convert_to_id(Digest::compute_encoded("heronfield/refusal-id", &fields))
}

/// Extends the digest of a payment by its amount.
fn hash_terms(digest: &TermsDigest, amount: Amount, currency: Currency) -> TermsDigest {
    TermsDigest::hash_fields(&[
        &digest.to_string(),
        &amount.0.to_string(),
        currency.as_str(),
    ])
}

fn build_marker(id: OperationId, payment: &Payment) -> Marker {
    let digest = add_fingerprints(
        hash_terms(&payment.terms_digest, payment.amount, payment.currency),
        &payment.terms_digest,
        &[hash_amount(payment.amount, payment.currency)],
    );
    (id, Some(digest))
}

/// Returns the earliest date of a payment among `transactions`.
pub(super) fn find_min_payment_date(transactions: &[Transaction]) -> Timestamp {
    let payments = transactions
        .iter()
        .filter(|transaction| transaction.get_payment().is_some());
    payments
        .map(|payment| payment.created_at)
        .min()
        .unwrap_or_default()
}

/// Writes the markers of the refused payments whose look-ups in `answers` found nothing. Returns the
/// indexes, in ascending order, of those that found no slot. A refusal whose marker may be missing becomes
/// unknown, so that the bank sends it again.
pub(super) async fn record_refusals(
    client: &Client,
    transactions: &[Transaction],
    answers: &[CallResult],
    statuses: &mut [TransactionStatus],
) -> Vec<usize> {
    // A UETR names one payment, and a placeholder never settles.
    let mut refusals = Vec::from_iter(transactions.iter().enumerate().filter_map(
        |(index, transaction)| {
            let references = &transaction.references;
            let needs_marker = statuses[index].is_refused
                && get_stored_write(&answers[index]).is_none()
                && references.uetr.is_none()
                && references.find_placeholder().is_none();
            Some((index, transaction.get_payment().filter(|_| needs_marker)?))
        },
    ));
    let min_payment_date = find_min_payment_date(transactions);
    for slot_index in 0..SLOT_COUNT {
        let markers = Vec::from_iter(refusals.iter().map(|&(index, payment)| {
            build_marker(
                derive_refusal_id(transactions[index].id, slot_index),
                payment,
            )
        }));
        let mut marker_answers = write_markers(client, &markers, min_payment_date)
            .await
            .into_iter();
        refusals.retain(|&(index, _)| {
            let answer = marker_answers.next().expect("each marker has an answer");
            if answer.is_err() {
                statuses[index] = TransactionStatus::from_answer(&answer);
            }
            get_result_code(&answer) == Some(ResultCode::IdConflict)
        });
    }
    refusals.into_iter().map(|(index, _)| index).collect()
}

/// Returns the refused payment of `marker`, unless that is the one in `write`.
pub(super) fn read_refused_rival(write: &StoredWrite, marker: &StoredWrite) -> Option<Rival> {
    let refused = marker.terms_digest.as_ref()?;
    let settled = write
        .terms_digest
        .as_ref()
        .zip(write.transfer.as_ref())
        .and_then(|(digest, transfer)| {
            Some(hash_terms(digest, transfer.amount, transfer.currency?))
        });
    settled
        .is_none_or(|settled| !settled.has_same_terms(refused))
        .then(|| Rival {
            fingerprints: Some(refused.get_fingerprints().to_vec()),
            is_rejected: false,
        })
}
