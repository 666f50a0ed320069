//! Decides whether the stored write with an id is the payment that a pacs.028 names.
//!
//! The write has the fingerprints of its own message. A later message that reuses or repeats the id
//! leaves markers, whose ids a request can derive.

use std::collections::BTreeSet;

use heronfield_client::{CallResult, Client};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::{
    Amount, Digest, Operation, OperationId, ResultCode, StoredWrite, Timestamp,
};
use heronfield_submission::execution::{
    WriteStatus, get_result_code, get_stored_write, write_markers,
};

use super::refused_ids::{
    SLOT_COUNT, derive_refusal_id, find_min_payment_date, matches_other_refusal,
};
use super::terms::MICROSECONDS_PER_SECOND;
use super::{Instruction, OriginalTerms, Transaction, TransactionStatus};

/// Returns the id of the marker which says that the message had another payment under a used id.
fn derive_conflict_id(transaction: &Transaction, end_to_end_id: Option<&str>) -> OperationId {
    let fields = (
        transaction.id.0,
        transaction.get_message_id(),
        end_to_end_id,
    );
    convert_to_id(Digest::compute_encoded("heronfield/conflict-id", &fields))
}

/// Like [`derive_conflict_id`], for a request that names no message.
fn derive_ambiguity_id(
    id: OperationId,
    end_to_end_id: Option<&str>,
    amount: Option<Amount>,
) -> OperationId {
    let fields = (id.0, end_to_end_id, amount.map(|amount| amount.0));
    convert_to_id(Digest::compute_encoded("heronfield/ambiguity-id", &fields))
}

/// Returns the id of the marker which says that the message repeated payments, and that all of its
/// conflicts have markers.
fn derive_repeat_id(transaction: &Transaction) -> OperationId {
    let fields = (
        transaction.get_message_id(),
        transaction.created_at.0 / MICROSECONDS_PER_SECOND,
    );
    convert_to_id(Digest::compute_encoded("heronfield/repeat-id", &fields))
}

/// Returns the id of the marker that has the fingerprints of a payment in a message that repeats it.
fn derive_fingerprints_id(transaction: &Transaction) -> OperationId {
    let fields = (transaction.id.0, transaction.get_message_id());
    convert_to_id(Digest::compute_encoded(
        "heronfield/fingerprints-id",
        &fields,
    ))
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
    let (mut markers, mut repeat_ids) = (Vec::new(), BTreeSet::new());
    for (index, (transaction, status)) in transactions.iter().zip(&*statuses).enumerate() {
        let Some(payment) = transaction.get_payment() else {
            continue;
        };
        if is_conflict(index, status) {
            let end_to_end_ids = [None, transaction.references.end_to_end_id.as_deref()];
            markers
                .extend(end_to_end_ids.map(|id| build_marker(derive_conflict_id(transaction, id))));
            // A refused announcement shares the UETR of its cover, and is not another payment.
            let is_refused = status.is_refused || payment.get_refusal().is_some();
            if !is_refused || transaction.references.uetr.is_none() {
                for amount in [None, Some(payment.amount)] {
                    let ids =
                        end_to_end_ids.map(|id| derive_ambiguity_id(transaction.id, id, amount));
                    markers.extend(ids.map(build_marker));
                }
            }
        } else if status.repeat_of.is_some() {
            let digest = Some(payment.terms_digest.clone());
            markers.push((derive_fingerprints_id(transaction), digest));
            repeat_ids.insert(derive_repeat_id(transaction));
        }
    }
    if statuses
        .iter()
        .all(|status| status.status != WriteStatus::Unknown || status.is_conflict)
    {
        markers.extend(repeat_ids.into_iter().map(build_marker));
    }
    let marker_answers = write_markers(client, &markers, find_min_payment_date(transactions)).await;
    if let Some(failure) = marker_answers.iter().find(|answer| answer.is_err()) {
        for (index, (transaction, status)) in transactions.iter().zip(statuses).enumerate() {
            if transaction.get_payment().is_some() && is_conflict(index, status) {
                *status = TransactionStatus::from_answer(failure);
            }
        }
    }
}

/// Corrects the status of each request whose look-up, in `answers`, may have found another payment.
pub(super) async fn verify_status_requests(
    client: &Client,
    transactions: &[Transaction],
    answers: &[CallResult],
    statuses: &mut [TransactionStatus],
) {
    /// Bounds the memory of the look-ups.
    const CHUNK_LENGTH: usize = 16_384;
    let chunks = transactions
        .chunks(CHUNK_LENGTH)
        .zip(answers.chunks(CHUNK_LENGTH));
    for ((transactions, answers), statuses) in chunks.zip(statuses.chunks_mut(CHUNK_LENGTH)) {
        verify_chunk(client, transactions, answers, statuses).await;
    }
}

async fn verify_chunk(
    client: &Client,
    transactions: &[Transaction],
    answers: &[CallResult],
    statuses: &mut [TransactionStatus],
) {
    let (mut requests, mut lookups) = (Vec::new(), Vec::new());
    for ((transaction, answer), status) in transactions.iter().zip(answers).zip(statuses) {
        let (Instruction::StatusRequest(terms), Some(write)) =
            (&transaction.instruction, get_stored_write(answer))
        else {
            continue;
        };
        if write
            .transfer
            .as_ref()
            .is_some_and(|transfer| !terms.matches_transfer(transfer))
        {
            *status = TransactionStatus::from_conflict(write.sequence);
        }
        // Under an id that is used or rejected, every other payment of this bank is rejected.
        let is_own_payment = terms.agents.has_debtor() || transaction.references.uetr.is_some();
        if is_own_payment && status.status != WriteStatus::Applied {
            continue;
        }
        let end_to_end_id = transaction.references.end_to_end_id.as_deref();
        let amount = terms.amount.map(|(amount, _)| amount);
        let ids = [
            match transaction.get_message_id() {
                Some(_) => derive_conflict_id(transaction, end_to_end_id),
                None => derive_ambiguity_id(transaction.id, end_to_end_id, amount),
            },
            derive_repeat_id(transaction),
            derive_fingerprints_id(transaction),
        ];
        let refusal_ids = (0..SLOT_COUNT).map(|index| derive_refusal_id(transaction.id, index));
        let created_at = Timestamp(u64::MAX);
        lookups.extend(
            ids.into_iter()
                .chain(refusal_ids)
                .map(|id| Operation::GetTransfer { id, created_at }),
        );
        requests.push((transaction, terms, write, status));
    }
    let markers = client.execute_in_order(&lookups, |_| {}).await;
    for ((transaction, terms, write, status), markers) in
        requests.into_iter().zip(markers.as_chunks().0)
    {
        match status.status {
            WriteStatus::Applied => verify_settlement(transaction, terms, write, markers, status),
            WriteStatus::Rejected => {
                verify_rejection(transaction, terms, write, &markers[0], status)
            }
            WriteStatus::Unknown => {}
        }
    }
}

/// `request` names no debtor agent, so it may mean an incoming payment with the same text id. Withholds the rejection
/// in `status` unless this bank has sent a payment that fits: that of `write`, or one that left `conflict_marker`.
fn verify_rejection(
    request: &Transaction,
    terms: &OriginalTerms,
    write: &StoredWrite,
    conflict_marker: &CallResult,
    status: &mut TransactionStatus,
) {
    let matches_write = !status.is_conflict
        && !terms.has_other_date(request.created_at, write)
        && terms
            .find_unconfirmed_element(&request.references, write, write)
            .is_none();
    if !matches_write && get_stored_write(conflict_marker).is_none() {
        *status = TransactionStatus::from_ambiguity(
            status.sequence,
            "this bank has used this id with other elements; state DbtrAgt under OrgnlTxRef",
        );
    }
}

/// `write` is a settled transfer with the amount and the reference that `request` states.
fn verify_settlement(
    request: &Transaction,
    terms: &OriginalTerms,
    write: &StoredWrite,
    [
        conflict_marker,
        repeat_marker,
        fingerprints_marker,
        refusal_markers @ ..,
    ]: &[CallResult; 3 + SLOT_COUNT],
    status: &mut TransactionStatus,
) {
    let has_other_date = terms.has_other_date(request.created_at, write);
    // Unlike a `TxId`, a UETR names one payment in any message.
    let is_repeat = request.references.uetr.is_some() || get_stored_write(repeat_marker).is_some();
    let find_element = |source| terms.find_unconfirmed_element(&request.references, write, source);
    let other_element = find_element(write);
    let element = match get_stored_write(fingerprints_marker) {
        Some(marker) if other_element.is_some() => find_element(marker),
        _ => other_element,
    };
    if let Some(failure) = [conflict_marker]
        .into_iter()
        .chain(refusal_markers)
        .find(|answer| answer.is_err())
    {
        *status = TransactionStatus::from_answer(failure);
        return;
    }
    let may_be_refused = refusal_markers
        .iter()
        .filter_map(get_stored_write)
        .any(|marker| matches_other_refusal(request, terms, write, marker));
    // Earlier releases took each further payment under a placeholder for a repeat.
    let references = &request.references;
    let may_be_dropped = (references.may_be_placeholder()
        && (has_other_date || other_element.is_some()))
        || (references.find_placeholder().is_some() && request.get_message_id().is_none());
    let reason = match element.or((has_other_date && !is_repeat).then_some("OrgnlCreDtTm")) {
        Some(name) => format!("with another {name:.20}"),
        None if may_be_refused
            || may_be_dropped
            || get_result_code(conflict_marker) != Some(ResultCode::NotFound) =>
        {
            "for another payment".into()
        }
        None => {
            status.repeat_of =
                (has_other_date || other_element.is_some()).then_some(write.created_at);
            return;
        }
    };
    let description = format!(
        "this id is settled, but possibly {reason}; send the original again for its outcome"
    );
    *status = TransactionStatus::from_ambiguity(Some(write.sequence), description);
}
