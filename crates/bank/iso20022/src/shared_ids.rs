//! Separates the payments of several debtor agents that one bank sends under the same text id.
//!
//! The first agent keeps the id, so the ids of earlier releases stay valid. The payment of each other agent gets an
//! *agent id*, which also hashes that agent. While the ledger has the first agent's record, a payment is sent under the
//! plain id first, and the conflict leads to its agent id. That id outlives the record, so it is also
//! [looked up](find_used_agent_ids) before the plain id is used.

use heronfield_client::{CallResult, Client, ClientError};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::{
    Digest, Operation, OperationId, ResultCode, StoredWrite, TermsDigest, Timestamp, WriteKind,
};
use heronfield_submission::execution::{
    Marker, WriteStatus, get_result_code, get_stored_write, write_markers,
};

use super::decision::refuse_payment;
use super::directory::BankDirectory;
use super::fingerprints::get_element_fingerprints;
use super::origin::{AgentKey, Origin};
use super::passes::Attempt;
use super::refused_ids::find_min_payment_date;
use super::{Instruction, Payment, Transaction, TransactionStatus};

pub(super) fn derive_agent_id(id: OperationId, agent: AgentKey) -> OperationId {
    let fields = (id.0, agent.is_bic, agent.hash);
    convert_to_id(Digest::compute_encoded("heronfield/agent-id", &fields))
}

/// Returns the id of the marker which says that another agent has used `id`, in `message_id` or in any message.
fn derive_sharing_id(id: OperationId, message_id: Option<&str>) -> OperationId {
    let fields = (id.0, message_id);
    convert_to_id(Digest::compute_encoded("heronfield/sharing-id", &fields))
}

/// Returns the id of the marker which says that an agent with a BIC, or one without, has an agent id for `id`.
fn derive_naming_id(id: OperationId, is_bic: bool) -> OperationId {
    convert_to_id(Digest::compute_encoded(
        "heronfield/naming-id",
        &(id.0, is_bic),
    ))
}

/// Returns the id of the marker whose digest names the agent id of the bank's own payment under `id`.
fn derive_own_name_id(id: OperationId) -> OperationId {
    convert_to_id(Digest::compute_encoded("heronfield/own-name-id", &id.0))
}

fn hash_agent_id(agent_id: OperationId) -> TermsDigest {
    TermsDigest::hash_fields(&[&agent_id.to_string()])
}

fn build_lookup(id: OperationId) -> Operation<'static> {
    Operation::GetTransfer {
        id,
        created_at: Timestamp(u64::MAX),
    }
}

/// Returns whether the look-up `answer` shows a used id, even if its record has expired.
fn is_used(answer: &CallResult) -> Result<bool, ClientError> {
    match (get_result_code(answer), answer) {
        (Some(ResultCode::NotFound), _) => Ok(false),
        (Some(ResultCode::IdUsed | ResultCode::TooOld), _) | (_, Ok(_)) => Ok(true),
        (_, Err(error)) => Err(*error),
    }
}

/// Returns whether `agent` is the bank that submits `payment`, or one of its branches, by the present directory.
fn is_own_agent(agent: Option<AgentKey>, payment: &Payment, directory: &BankDirectory) -> bool {
    let entries = payment
        .payer
        .agent
        .list_names()
        .filter_map(|name| directory.find_entry(name, payment.currency));
    let mut keys = entries
        .filter_map(|entry| Some(AgentKey::hash_bic(entry.bic?)))
        .chain([AgentKey::hash_identifier(
            false,
            &directory.own_bank_id.0.to_string(),
        )])
        .chain(payment.payer.agent.key);
    keys.any(|key| Some(key) == agent)
}

/// Returns whether `write`, whose debtor agent has another name, may be `payment` from before or after a change of the
/// bank's own BIC. The directory does not keep earlier BICs, so only their content tells the two apart.
fn may_be_renamed(payment: &Payment, write: &StoredWrite, directory: &BankDirectory) -> bool {
    let stored_agent = Origin::from_write(write).and_then(|origin| origin.debtor_agent);
    let has_same_content = write.transfer.as_ref().is_none_or(|transfer| {
        transfer.amount == payment.amount
            && transfer
                .reference
                .as_str()
                .starts_with(payment.get_plain_reference().as_str())
    });
    let mut agents = [payment.origin.debtor_agent, stored_agent].into_iter();
    has_same_content && agents.any(|agent| is_own_agent(agent, payment, directory))
}

fn refuse_renamed_payment() -> TransactionStatus {
    refuse_payment(
        "AM05",
        "id used, maybe by this DbtrAgt under another name; a new payment needs a UETR",
    )
}

/// Returns the debtor agent that `transaction` states for its text id.
fn get_debtor_key(transaction: &Transaction) -> Option<AgentKey> {
    let key = match &transaction.instruction {
        Instruction::Payment(payment) => payment.origin.debtor_agent,
        Instruction::StatusRequest(terms) => terms.agents.get_debtor_key(),
    };
    key.filter(|_| transaction.references.uetr.is_none())
}

/// Returns the index and the first attempt of each transaction that must not use its plain id, because the first agent's
/// record has expired before that of a later agent.
pub(super) async fn find_used_agent_ids<'a>(
    client: &Client,
    directory: &BankDirectory,
    transactions: &'a [Transaction],
) -> Result<Vec<(usize, Attempt<'a>)>, ClientError> {
    let candidates = transactions
        .iter()
        .enumerate()
        .filter_map(|(index, transaction)| {
            Some((index, transaction, get_debtor_key(transaction)?))
        });
    let lookups = Vec::from_iter(candidates.clone().flat_map(|(_, transaction, key)| {
        [
            derive_agent_id(transaction.id, key),
            derive_sharing_id(transaction.id, None),
        ]
        .map(build_lookup)
    }));
    let (mut attempts, mut shared) = (Vec::new(), Vec::new());
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    for ((index, transaction, key), [agent, sharing]) in candidates.zip(answers.as_chunks().0) {
        match (is_used(agent), is_used(sharing)) {
            (Ok(false), Ok(false)) => {}
            (Ok(has_agent_id), Ok(_)) => shared.push((index, transaction, key, has_agent_id)),
            // The operators may import the expired ids before the payment is sent.
            (Err(error), _) | (_, Err(error))
                if error.get_result_code() == Some(ResultCode::IndexBehind) =>
            {
                let mut attempt = Attempt::new(transaction);
                attempt.withhold_payment(TransactionStatus::from_answer(&Err(error)));
                attempts.push((index, attempt));
            }
            (Err(error), _) | (_, Err(error)) => return Err(error),
        }
    }
    let lookups = Vec::from_iter(shared.iter().flat_map(|&(_, transaction, key, _)| {
        let id = transaction.id;
        [
            id,
            derive_naming_id(id, !key.is_bic),
            derive_own_name_id(id),
        ]
        .map(build_lookup)
    }));
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    for ((index, transaction, key, has_agent_id), [plain, naming, own_name]) in
        shared.into_iter().zip(answers.as_chunks().0)
    {
        let mut attempt = Attempt::new(transaction);
        let is_own_payment = transaction
            .get_payment()
            .is_some_and(|payment| is_own_agent(Some(key), payment, directory));
        if has_agent_id && find_agent_id(transaction, plain).is_none() {
            attempt.id = derive_agent_id(transaction.id, key);
        } else if !is_used(plain)? && (is_used(naming)? || is_own_payment && is_used(own_name)?) {
            attempt.withhold_payment(refuse_renamed_payment());
        } else {
            continue;
        }
        attempts.push((index, attempt));
    }
    Ok(attempts)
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
    directory: &BankDirectory,
    transactions: &'a [Transaction],
    first_attempts: &[Attempt<'a>],
    answers: &mut [CallResult],
) -> (Vec<usize>, Vec<Attempt<'a>>) {
    let (mut indexes, mut attempts) = (Vec::new(), Vec::new());
    let (mut marked_indexes, mut markers) = (Vec::new(), Vec::<Marker>::new());
    // The index of the attempt and of the marker of each of the bank's own payments.
    let mut own_names = Vec::new();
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
        let Some(id) = agent_id else {
            continue;
        };
        let mut attempt = Attempt {
            id,
            withheld_status: first_attempts[index].withheld_status.clone(),
            ..Attempt::new(transaction)
        };
        if let Some(payment) = transaction.get_payment() {
            let key = payment.origin.debtor_agent;
            markers.extend(key.map(|key| (derive_naming_id(transaction.id, key.is_bic), None)));
            if get_stored_write(answer)
                .is_some_and(|write| may_be_renamed(payment, write, directory))
            {
                attempt.withhold_payment(refuse_renamed_payment());
            } else if is_own_agent(key, payment, directory) {
                own_names.push((attempts.len(), markers.len()));
                markers.push((derive_own_name_id(transaction.id), Some(hash_agent_id(id))));
            }
        }
        indexes.push(index);
        attempts.push(attempt);
    }
    let marker_answers = write_markers(client, &markers, find_min_payment_date(transactions)).await;
    if let Some(failure) = marker_answers.iter().find(|answer| answer.is_err()) {
        for index in marked_indexes {
            answers[index] = failure.clone();
        }
        return Default::default();
    }
    for (attempt_index, marker_index) in own_names {
        if get_result_code(&marker_answers[marker_index]) == Some(ResultCode::IdConflict) {
            attempts[attempt_index].withhold_payment(refuse_renamed_payment());
        }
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
    let agent_id = agent.map(|agent| derive_agent_id(id, agent));
    let ids = [id, derive_sharing_id(id, None)]
        .into_iter()
        .chain(agent_id);
    let answers = client
        .execute_in_order(&Vec::from_iter(ids.map(build_lookup)), |_| {})
        .await;
    if answers.get(2).map(is_used).transpose()? == Some(true) {
        return Ok(agent_id);
    }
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
