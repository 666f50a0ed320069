//! Remembers the later messages that reuse or repeat the id of a payment.
//!
//! The write has the fingerprints of its own message. Each later one leaves markers, whose ids can be derived from a
//! message that names it.

use std::collections::BTreeSet;

use heronfield_client::{CallResult, Client, ClientError};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::operation::Fingerprint;
use heronfield_protocol::{
    Amount, Digest, Operation, OperationId, ResultCode, TermsDigest, Timestamp,
};
use heronfield_submission::execution::{
    WriteStatus, get_result_code, get_stored_write, write_markers,
};

use super::fingerprints::{
    add_fingerprints, get_element_fingerprints, hash_amount, hash_creation_time,
};
use super::refused_ids::{
    SLOT_COUNT, derive_refusal_id, find_min_payment_date, read_refused_rival,
};
use super::resolver::{Candidate, Naming, Rival};
use super::terms::MICROSECONDS_PER_SECOND;
use super::{Payment, Transaction, TransactionStatus};

/// The look-ups for one message that names a payment.
const MARKER_COUNT: usize = 4 + SLOT_COUNT;

/// Returns the id of the marker which says that the message `message_id` had another payment under the used `id`.
fn derive_conflict_id(
    id: OperationId,
    message_id: Option<&str>,
    end_to_end_id: Option<&str>,
) -> OperationId {
    let fields = (id.0, message_id, end_to_end_id);
    convert_to_id(Digest::compute_encoded("heronfield/conflict-id", &fields))
}

/// Like [`derive_conflict_id`], for a request that names no message.
pub(super) fn derive_ambiguity_id(
    id: OperationId,
    end_to_end_id: Option<&str>,
    amount: Option<Amount>,
) -> OperationId {
    let fields = (id.0, end_to_end_id, amount.map(|amount| amount.0));
    convert_to_id(Digest::compute_encoded("heronfield/ambiguity-id", &fields))
}

/// Returns the id of the marker which says that the marker `conflict_id` stands for more payments than it describes.
fn derive_overflow_id(conflict_id: OperationId) -> OperationId {
    convert_to_id(Digest::compute_encoded(
        "heronfield/overflow-id",
        &conflict_id.0,
    ))
}

/// Returns the id of the marker which says that the message repeated payments, and that all of its
/// conflicts have markers.
fn derive_repeat_id(message_id: Option<&str>, created_at: Timestamp) -> OperationId {
    let fields = (message_id, created_at.0 / MICROSECONDS_PER_SECOND);
    convert_to_id(Digest::compute_encoded("heronfield/repeat-id", &fields))
}

/// Returns the id of the marker that has the fingerprints of a payment in a message that repeats it.
fn derive_fingerprints_id(id: OperationId, message_id: Option<&str>) -> OperationId {
    convert_to_id(Digest::compute_encoded(
        "heronfield/fingerprints-id",
        &(id.0, message_id),
    ))
}

/// Returns the value of a conflict marker's digest. Another payment under that marker's id gets `id_conflict`.
fn hash_conflict(fingerprints: &[Fingerprint], is_rejected: bool) -> TermsDigest {
    let status = if is_rejected { "RJCT" } else { "PDNG" };
    TermsDigest::hash_fields(&[status, &hex::encode(fingerprints.as_flattened())])
}

pub(super) fn build_conflict_digest(
    payment: &Payment,
    created_at: Timestamp,
    is_rejected: bool,
) -> TermsDigest {
    let source = &payment.terms_digest;
    let others = [
        hash_amount(payment.amount, payment.currency),
        hash_creation_time(created_at),
    ];
    let digest = hash_conflict(&[source.get_fingerprints(), &others].concat(), is_rejected);
    add_fingerprints(digest, source, &others)
}

pub(super) fn read_conflict_digest(digest: &TermsDigest) -> Rival {
    let fingerprints = digest.get_fingerprints();
    Rival {
        fingerprints: Some(fingerprints.to_vec()),
        is_rejected: digest.has_same_terms(&hash_conflict(fingerprints, true)),
    }
}

/// Writes the markers of the payments among `transactions`. A conflict whose marker may be missing
/// becomes unknown, so that the bank sends it again. `answers` has the look-up of each refused payment,
/// and `unrecorded_indexes` the refusals that count as conflicts although their ids are unused.
pub(super) async fn record_reused_ids(
    client: &Client,
    transactions: &[Transaction],
    answers: &[CallResult],
    unrecorded_indexes: &[usize],
    statuses: &mut [TransactionStatus],
) {
    let is_conflict = |index: usize, status: &TransactionStatus| {
        status.is_conflict
            || (status.is_refused && get_stored_write(&answers[index]).is_some())
            || unrecorded_indexes.binary_search(&index).is_ok()
    };
    let build_marker = |id| (id, None);
    let (mut markers, mut conflict_indexes, mut repeat_ids) =
        (Vec::new(), Vec::new(), BTreeSet::new());
    for (index, (transaction, status)) in transactions.iter().zip(&*statuses).enumerate() {
        let Some(payment) = transaction.get_payment() else {
            continue;
        };
        let (id, message_id) = (transaction.id, transaction.get_message_id());
        if is_conflict(index, status) {
            let digest = build_conflict_digest(
                payment,
                transaction.created_at,
                status.status == WriteStatus::Rejected,
            );
            let mut add_marker = |id| {
                conflict_indexes.push(markers.len());
                markers.push((id, Some(digest.clone())));
            };
            // A refused announcement shares the UETR of its cover, and is not another payment.
            let is_refused = status.is_refused || payment.get_refusal().is_some();
            for end_to_end_id in [None, transaction.references.end_to_end_id.as_deref()] {
                add_marker(derive_conflict_id(id, message_id, end_to_end_id));
                if !is_refused || transaction.references.uetr.is_none() {
                    for amount in [None, Some(payment.amount)] {
                        add_marker(derive_ambiguity_id(id, end_to_end_id, amount));
                    }
                }
            }
        } else if status.repeat_of.is_some() {
            let digest = Some(payment.terms_digest.clone());
            markers.push((derive_fingerprints_id(id, message_id), digest));
            repeat_ids.insert(derive_repeat_id(message_id, transaction.created_at));
        }
    }
    if statuses
        .iter()
        .all(|status| status.status != WriteStatus::Unknown || status.is_conflict)
    {
        markers.extend(repeat_ids.into_iter().map(build_marker));
    }
    let min_payment_date = find_min_payment_date(transactions);
    let mut marker_answers = write_markers(client, &markers, min_payment_date).await;
    conflict_indexes
        .retain(|&index| get_result_code(&marker_answers[index]) == Some(ResultCode::IdConflict));
    let overflow_markers = conflict_indexes
        .into_iter()
        .map(|index| build_marker(derive_overflow_id(markers[index].0)));
    marker_answers
        .extend(write_markers(client, &Vec::from_iter(overflow_markers), min_payment_date).await);
    if let Some(failure) = marker_answers.iter().find(|answer| answer.is_err()) {
        for (index, (transaction, status)) in transactions.iter().zip(statuses).enumerate() {
            if transaction.get_payment().is_some() && is_conflict(index, status) {
                *status = TransactionStatus::from_answer(failure);
            }
        }
    }
}

fn list_marker_ids(naming: &Naming<'_>) -> impl Iterator<Item = OperationId> {
    let (references, message_id) = (naming.references, naming.get_message_id());
    let id = references.derive_id().expect("reading has required an id");
    let end_to_end_id = naming.get_end_to_end_id();
    let amount = naming.terms.list_amounts().next().map(|(amount, _)| amount);
    let conflict_id = match message_id {
        Some(_) => derive_conflict_id(id, message_id, end_to_end_id),
        None => derive_ambiguity_id(id, end_to_end_id, amount),
    };
    let created_at = references
        .message
        .as_ref()
        .and_then(|message| message.created_at);
    let ids = [
        conflict_id,
        derive_overflow_id(conflict_id),
        derive_repeat_id(message_id, created_at.unwrap_or_default()),
        derive_fingerprints_id(id, message_id),
    ];
    ids.into_iter()
        .chain((0..SLOT_COUNT).map(move |index| derive_refusal_id(id, index)))
}

/// Adds to each candidate, which this bank has sent, the rivals and the repeat that its message may mean.
pub(super) async fn read_markers(
    client: &Client,
    entries: &mut [(Naming<'_>, &mut Candidate)],
) -> Vec<Result<(), ClientError>> {
    let ids = entries
        .iter()
        .flat_map(|(naming, _)| list_marker_ids(naming));
    let created_at = Timestamp(u64::MAX);
    let lookups = Vec::from_iter(ids.map(|id| Operation::GetTransfer { id, created_at }));
    let markers = client.execute_in_order(&lookups, |_| {}).await;
    let entries = entries.iter_mut().zip(markers.as_chunks().0);
    entries
        .map(|((_, candidate), markers)| apply_markers(candidate, markers))
        .collect()
}

fn apply_markers(
    candidate: &mut Candidate,
    markers: &[CallResult; MARKER_COUNT],
) -> Result<(), ClientError> {
    if let Some(error) = markers.iter().find_map(|answer| answer.as_ref().err()) {
        return Err(*error);
    }
    let [conflict, overflow, repeat, fingerprints, refusals @ ..] = markers;
    let is_used = |marker| get_result_code(marker) != Some(ResultCode::NotFound);
    if is_used(conflict) {
        // The markers of release 0.4 have no digest.
        let digest = get_stored_write(conflict).and_then(|marker| marker.terms_digest.as_ref());
        candidate
            .rivals
            .push(digest.map_or_else(Rival::default, read_conflict_digest));
    }
    candidate
        .rivals
        .extend(is_used(overflow).then(Rival::default));
    let refusals = refusals.iter().filter_map(get_stored_write);
    candidate
        .rivals
        .extend(refusals.filter_map(|marker| read_refused_rival(&candidate.write, marker)));
    candidate.allows_other_date |= get_stored_write(repeat).is_some();
    candidate.repeat_fingerprints =
        get_stored_write(fingerprints).map(|marker| get_element_fingerprints(marker).to_vec());
    Ok(())
}
