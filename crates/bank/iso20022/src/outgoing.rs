//! Answers a pacs.028 for a payment that this bank has sent.

use heronfield_client::{CallResult, Client};
use heronfield_protocol::{PaymentKey, WriteKind};
use heronfield_submission::execution::{WriteStatus, get_stored_write};

use super::directory::BankDirectory;
use super::resolver::{
    Candidate, Comparison, Naming, Requirement, Resolution, read_missing_evidence,
};
use super::reused_ids::read_markers;
use super::{Instruction, Transaction, TransactionStatus};

/// Corrects the status of each request whose look-up, in `answers`, may have found another payment.
pub(super) async fn verify_status_requests(
    client: &Client,
    directory: &BankDirectory,
    transactions: &[Transaction],
    answers: &[CallResult],
    statuses: &mut [TransactionStatus],
) {
    /// Bounds the memory of the look-ups and of the details.
    const CHUNK_LENGTH: usize = 16_384;
    let chunks = transactions
        .chunks(CHUNK_LENGTH)
        .zip(answers.chunks(CHUNK_LENGTH));
    for ((transactions, answers), statuses) in chunks.zip(statuses.chunks_mut(CHUNK_LENGTH)) {
        verify_chunk(client, directory, transactions, answers, statuses).await;
    }
}

async fn verify_chunk(
    client: &Client,
    directory: &BankDirectory,
    transactions: &[Transaction],
    answers: &[CallResult],
    statuses: &mut [TransactionStatus],
) {
    let mut requests = Vec::new();
    for ((transaction, answer), status) in transactions.iter().zip(answers).zip(statuses) {
        if let Instruction::StatusRequest(terms) = &transaction.instruction
            && let Some(write) = get_stored_write(answer)
        {
            let references = &transaction.references;
            let key = PaymentKey {
                debit_bank_id: directory.own_bank_id,
                id: transaction.id,
            };
            let mut candidate = Candidate::new(status.offer.unwrap_or(key), write.clone(), None);
            // Unlike a `TxId`, a UETR names one payment in any message.
            candidate.allows_other_date = references.uetr.is_some();
            requests.push((
                Naming {
                    references,
                    terms,
                    directory,
                },
                candidate,
                status,
            ));
        }
    }
    let mut entries = Vec::from_iter(
        requests
            .iter_mut()
            .map(|(naming, candidate, _)| (*naming, candidate)),
    );
    let marker_results = read_markers(client, &mut entries).await;
    // Without it, fewer requests are confirmed, and none wrongly.
    let evidence_result = read_missing_evidence(client, entries).await;
    for ((naming, candidate, status), result) in requests.into_iter().zip(marker_results) {
        *status = match (
            result,
            resolve_status(&naming, candidate, status),
            &evidence_result,
        ) {
            (Err(error), ..) => TransactionStatus::from_answer(&Err(error)),
            (_, status, Err(error)) if status.status == WriteStatus::Unknown => {
                TransactionStatus::from_unknown(format!("the payment was not compared: {error}"))
            }
            (_, status, _) => status,
        };
    }
}

/// Returns the answer to the request `naming`, whose id belongs to `candidate`. That write has `status`.
pub(super) fn resolve_status(
    naming: &Naming<'_>,
    candidate: Candidate,
    status: &TransactionStatus,
) -> TransactionStatus {
    let (write, is_settled) = (&candidate.write, status.status == WriteStatus::Applied);
    let is_payment = write.transfer.is_some() || write.kind == WriteKind::CancelId;
    let is_other_transfer = write
        .transfer
        .as_ref()
        .is_none_or(|transfer| !naming.terms.matches_transfer(transfer));
    let description = match naming.resolve_payment(std::slice::from_ref(&candidate), Requirement::Confirmation) {
        Resolution::One(_) if is_settled => {
            return TransactionStatus {
                repeat_of: (!naming.names_first_message(&candidate)).then_some(write.created_at),
                ..status.clone()
            };
        }
        // No rival can settle under the id of a rejected payment.
        Resolution::One(_) | Resolution::Ambiguous if is_payment && !is_settled => return status.clone(),
        Resolution::Ambiguous if is_settled => {
            "this id is settled, but possibly for another payment; send the original again for its outcome".into()
        }
        Resolution::None(Some(name)) if is_settled && (is_own_payment(naming) || !is_other_transfer) => format!(
            "this id is settled, but possibly with another {name:.20}; send the original again for its outcome"
        ),
        _ if is_own_payment(naming) => {
            if is_payment && matches!(naming.compare_payment(&candidate), Comparison::Unverifiable(_)) {
                return status.clone();
            }
            "this bank has used this id with other elements; send the original again for its outcome".into()
        }
        _ => "this bank has used this id with other elements; state DbtrAgt under OrgnlTxRef".to_owned(),
    };
    let is_contradicted = !is_payment
        || matches!(
            naming.compare_payment(&candidate),
            Comparison::Contradicted(_)
        );
    match (is_other_transfer || !is_settled)
        && is_contradicted
        && naming.names_rejected_rival(&candidate)
    {
        true => TransactionStatus::from_conflict(write.sequence),
        false => TransactionStatus::from_ambiguity(Some(write.sequence), description),
    }
}

/// Without a debtor agent, a text id may also be that of a payment which the bank has received.
fn is_own_payment(naming: &Naming<'_>) -> bool {
    naming.terms.agents.has_debtor() || naming.references.uetr.is_some()
}
