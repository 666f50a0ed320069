//! Separates the payments of several debtor agents that one bank sends under the same text id.
//!
//! The first agent keeps the id, so the ids of earlier releases stay valid. The payment of each other agent gets an
//! *agent id*, which also hashes that agent. It is always sent under the plain id first: the ledger then answers
//! `id_conflict` or `too_old` to every resend, and so never applies it under both ids.

use heronfield_client::{CallResult, Client, ClientError};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::{Digest, Operation, OperationId, ResultCode, Timestamp, WriteKind};
use heronfield_submission::execution::{
    WriteStatus, get_result_code, get_stored_write, write_markers,
};

use super::fingerprints::get_element_fingerprints;
use super::origin::{AgentKey, Origin};
use super::passes::Attempt;
use super::refused_ids::find_min_payment_date;
use super::{Instruction, Transaction, TransactionStatus};

pub(super) fn derive_agent_id(id: OperationId, agent: AgentKey) -> OperationId {
    let fields = (id.0, agent.is_bic, agent.hash);
    convert_to_id(Digest::compute_encoded("heronfield/agent-id", &fields))
}

/// Returns the id of the marker which says that another agent has used `id`, in `message_id` or in any message.
fn derive_sharing_id(id: OperationId, message_id: Option<&str>) -> OperationId {
    let fields = (id.0, message_id);
    convert_to_id(Digest::compute_encoded("heronfield/sharing-id", &fields))
}

/// Returns the origin of the write with the text id of `transaction`, which `answer` has found.
fn find_stored_origin(transaction: &Transaction, answer: &CallResult) -> Option<Origin> {
    Origin::from_write(get_stored_write(answer)?).filter(|_| transaction.references.uetr.is_none())
}

/// Returns the agent id of `transaction` if `answer` has found a payment of another debtor agent under its id.
fn find_agent_id(transaction: &Transaction, answer: &CallResult) -> Option<OperationId> {
    let stored = find_stored_origin(transaction, answer)?;
    let agent = match &transaction.instruction {
        Instruction::Payment(payment) => payment
            .origin
            .debtor_agent
            .filter(|_| payment.origin.has_other_id_space(stored)),
        Instruction::StatusRequest(terms) => terms
            .agents
            .get_debtor_key()
            .filter(|&key| AgentKey::is_other_agent(Some(key), stored.debtor_agent)),
    };
    Some(derive_agent_id(transaction.id, agent?))
}

/// Returns whether the ledger cannot show if the payment in `transaction` and the one that `answer` has found under its id
/// are of one debtor agent. A BIC and a `MmbId` may name the same agent, and releases before 0.4 stored no [`AgentKey`].
pub(super) fn has_unknown_agent(transaction: &Transaction, answer: &CallResult) -> bool {
    let (Some(payment), Some(write)) = (transaction.get_payment(), get_stored_write(answer)) else {
        return false;
    };
    let (origin, stored) = (payment.origin, Origin::from_write(write));
    let has_comparable_keys = stored
        .and_then(|stored| stored.debtor_agent.zip(origin.debtor_agent))
        .is_some_and(|(first, second)| first.is_bic == second.is_bic);
    let has_same_element = payment
        .debtor_agent_fingerprint
        .is_some_and(|fingerprint| get_element_fingerprints(write).contains(&fingerprint));
    transaction.references.uetr.is_none()
        && matches!(
            write.kind,
            WriteKind::Transfer | WriteKind::OfferPayment | WriteKind::CancelId
        )
        && (origin.is_indirect || stored.is_some_and(|stored| stored.is_indirect))
        && !has_comparable_keys
        && !has_same_element
}

/// Returns the index and the second attempt of each transaction that needs its agent id, once the markers of those
/// payments are written. If a marker may be missing, its error replaces their `answers` instead.
pub(super) async fn prepare_agent_attempts<'a>(
    client: &Client,
    transactions: &'a [Transaction],
    answers: &mut [CallResult],
) -> (Vec<usize>, Vec<Attempt<'a>>) {
    let (mut indexes, mut attempts) = (Vec::new(), Vec::new());
    let (mut marked_indexes, mut markers) = (Vec::new(), Vec::new());
    for (index, (transaction, answer)) in transactions.iter().zip(&*answers).enumerate() {
        let agent_id = find_agent_id(transaction, answer);
        // A payment with an unknown agent may get an agent id when it is resent under another name.
        if agent_id.is_none()
            && !(has_unknown_agent(transaction, answer)
                && find_stored_origin(transaction, answer).is_some())
        {
            continue;
        }
        if transaction.get_payment().is_some() {
            let message_ids = [None, transaction.get_message_id()];
            markers.extend(message_ids.map(|id| (derive_sharing_id(transaction.id, id), None)));
        }
        marked_indexes.push(index);
        if let Some(id) = agent_id {
            indexes.push(index);
            attempts.push(Attempt {
                id,
                ..Attempt::new(transaction)
            });
        }
    }
    let marker_answers = write_markers(client, &markers, find_min_payment_date(transactions)).await;
    if let Some(failure) = marker_answers.iter().find(|answer| answer.is_err()) {
        for index in marked_indexes {
            answers[index] = failure.clone();
        }
        return Default::default();
    }
    (indexes, attempts)
}

/// Returns the id of the payment that this bank has sent for `agent` under the text id `id`, or `None` if several
/// agents have used that id and `agent` selects none.
pub(super) async fn resolve_own_id(
    client: &Client,
    id: OperationId,
    agent: Option<AgentKey>,
) -> Result<Option<OperationId>, ClientError> {
    let lookups = [id, derive_sharing_id(id, None)].map(|id| Operation::GetTransfer {
        id,
        created_at: Timestamp(u64::MAX),
    });
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    let stored = get_stored_write(&answers[0])
        .and_then(Origin::from_write)
        .and_then(|origin| origin.debtor_agent);
    if let Some(Err(error)) = answers.iter().find(|answer| answer.is_err()) {
        return Err(*error);
    }
    Ok(match agent {
        Some(agent) if AgentKey::is_other_agent(Some(agent), stored) => {
            Some(derive_agent_id(id, agent))
        }
        _ => (agent == stored || get_stored_write(&answers[1]).is_none()).then_some(id),
    })
}

/// Withholds the final status of each request that does not state which of several debtor agents it means.
pub(super) async fn verify_debtor_agents(
    client: &Client,
    transactions: &[Transaction],
    answers: &[CallResult],
    statuses: &mut [TransactionStatus],
) {
    let (mut final_statuses, mut lookups) = (Vec::new(), Vec::new());
    for ((transaction, answer), status) in transactions.iter().zip(answers).zip(statuses) {
        if status.status != WriteStatus::Unknown
            && let Some(origin) = find_stored_origin(transaction, answer)
            && let Instruction::StatusRequest(terms) = &transaction.instruction
            && origin.debtor_agent != terms.agents.get_debtor_key()
        {
            // Only a confirmation has compared the message.
            let message_id = transaction
                .get_message_id()
                .filter(|_| status.status == WriteStatus::Applied);
            lookups.push(Operation::GetTransfer {
                id: derive_sharing_id(transaction.id, message_id),
                created_at: Timestamp(u64::MAX),
            });
            final_statuses.push(status);
        }
    }
    let markers = client.execute_in_order(&lookups, |_| {}).await;
    for (status, marker) in final_statuses.into_iter().zip(&markers) {
        if marker.is_err() {
            *status = TransactionStatus::from_answer(marker);
        } else if get_result_code(marker) != Some(ResultCode::NotFound) {
            *status = TransactionStatus::from_ambiguity(
                status.sequence,
                "several debtor agents have used this id; state DbtrAgt under OrgnlTxRef",
            );
        }
    }
}
