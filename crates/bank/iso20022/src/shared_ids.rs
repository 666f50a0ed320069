//! Separates the payments of several debtor agents that one bank sends under the same text id.
//!
//! The first agent keeps the id, so the ids of earlier releases stay valid. The payment of each other agent gets an
//! *agent id*, which also hashes that agent. It is always sent under the plain id first: the ledger then answers
//! `id_conflict` or `too_old` to every resend, and so never applies it under both ids.

use heronfield_client::{CallResult, Client};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::{Digest, Operation, OperationId, ResultCode, Timestamp};
use heronfield_submission::execution::{
    WriteStatus, get_result_code, get_stored_write, write_markers,
};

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

/// Returns the index and the second attempt of each transaction that needs its agent id, once the markers of those
/// payments are written. If a marker may be missing, its error replaces their `answers` instead.
pub(super) async fn prepare_agent_attempts<'a>(
    client: &Client,
    transactions: &'a [Transaction],
    answers: &mut [CallResult],
) -> (Vec<usize>, Vec<Attempt<'a>>) {
    let (mut indexes, mut attempts, mut markers) = (Vec::new(), Vec::new(), Vec::new());
    for (index, (transaction, answer)) in transactions.iter().zip(&*answers).enumerate() {
        let Some(id) = find_agent_id(transaction, answer) else {
            continue;
        };
        indexes.push(index);
        attempts.push(Attempt {
            id,
            ..Attempt::new(transaction)
        });
        if transaction.get_payment().is_some() {
            let message_ids = [None, transaction.get_message_id()];
            markers.extend(message_ids.map(|id| (derive_sharing_id(transaction.id, id), None)));
        }
    }
    let marker_answers = write_markers(client, &markers, find_min_payment_date(transactions)).await;
    if let Some(failure) = marker_answers.iter().find(|answer| answer.is_err()) {
        attempts.clear();
        for index in indexes.drain(..) {
            answers[index] = failure.clone();
        }
    }
    (indexes, attempts)
}

/// Describes why `transaction` does not select one of several debtor agents, the first of which `stored` names.
fn describe_ambiguous_agent(transaction: &Transaction, stored: Origin) -> Option<&'static str> {
    match &transaction.instruction {
        Instruction::StatusRequest(terms) => (stored.debtor_agent != terms.agents.get_debtor_key())
            .then_some("several debtor agents have used this id; state DbtrAgt under OrgnlTxRef"),
        Instruction::Payment(payment) => payment.origin.has_incomparable_agent(stored).then_some(
            "may be settled under another name of DbtrAgt; resend the original, or give a new payment a UETR",
        ),
    }
}

/// Under an id that several debtor agents have used, withholds the final status of each request that does not state
/// which one it means, and the rejection of each payment that may be settled under another name of its agent.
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
            && let Some(description) = describe_ambiguous_agent(transaction, origin)
        {
            // Only a confirmation has compared the message.
            let message_id = transaction
                .get_message_id()
                .filter(|_| status.status == WriteStatus::Applied);
            lookups.push(Operation::GetTransfer {
                id: derive_sharing_id(transaction.id, message_id),
                created_at: Timestamp(u64::MAX),
            });
            final_statuses.push((status, description));
        }
    }
    let markers = client.execute_in_order(&lookups, |_| {}).await;
    for ((status, description), marker) in final_statuses.into_iter().zip(&markers) {
        if marker.is_err() {
            *status = TransactionStatus::from_answer(marker);
        } else if get_result_code(marker) != Some(ResultCode::NotFound) {
            *status = TransactionStatus::from_ambiguity(status.sequence, description);
        }
    }
}
