//! Separates the payments of several debtor agents that one bank sends under the same text id.
//!
//! The first agent keeps the id, so the ids of earlier releases stay valid. The payment of each other agent gets an
//! *agent id*, which also hashes that agent. While the ledger has the first agent's record, a payment is sent under the
//! plain id first, and the conflict leads to its agent id. That id outlives the record, so it is also
//! [looked up](find_used_agent_ids) before the plain id is used.
//!
//! Agents whose BICs differ only in the branch code have one agent id. If another of them holds that or the plain id, a
//! payment gets a *branch id*.

mod aliases;
mod used_ids;

use heronfield_client::{CallResult, Client, ClientError};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::{
    Digest, Operation, OperationId, ResultCode, RulesVersion, StoredWrite, TermsDigest, Timestamp,
    WriteKind,
};
use heronfield_submission::execution::{
    Marker, WriteStatus, get_result_code, get_stored_write, write_markers,
};

use self::aliases::{
    build_branch_marker, build_own_name_marker, derive_naming_id, is_own_agent, may_be_renamed,
    refuse_renamed_payment,
};
pub(super) use self::used_ids::find_used_agent_ids;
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

fn derive_branch_id(id: OperationId, agent: AgentKey) -> Option<OperationId> {
    let fields = (id.0, agent.hash, agent.branch?);
    Some(convert_to_id(Digest::compute_encoded(
        "heronfield/branch-id",
        &fields,
    )))
}

/// Lists the ids other than `id` that a payment of `agent` may have, the most specific first.
pub(super) fn list_agent_ids(
    id: OperationId,
    agent: Option<AgentKey>,
) -> impl Iterator<Item = OperationId> {
    let ids = agent.map(|agent| {
        [
            derive_branch_id(id, agent),
            Some(derive_agent_id(id, agent)),
        ]
    });
    ids.into_iter().flatten().flatten()
}

/// Returns the id of the marker which says that another agent has used `id`, in `message_id` or in any message.
fn derive_sharing_id(id: OperationId, message_id: Option<&str>) -> OperationId {
    let fields = (id.0, message_id);
    convert_to_id(Digest::compute_encoded("heronfield/sharing-id", &fields))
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

/// Returns the origin of the write with the text id of `transaction`, which `answer` has found.
fn find_stored_origin(transaction: &Transaction, answer: &CallResult) -> Option<Origin> {
    Origin::from_write(get_stored_write(answer)?).filter(|_| transaction.references.uetr.is_none())
}

/// Returns whether `write` has the very element that names the debtor agent of `payment`.
fn has_same_element(payment: &Payment, write: &StoredWrite) -> bool {
    let fingerprint = payment.debtor_agent_fingerprint;
    fingerprint.is_some_and(|fingerprint| get_element_fingerprints(write).contains(&fingerprint))
}

/// Returns the next id of `transaction` if `answer` has found a payment of another debtor agent.
fn find_agent_id(transaction: &Transaction, answer: &CallResult) -> Option<OperationId> {
    let (stored, write) = (
        find_stored_origin(transaction, answer)?,
        get_stored_write(answer)?,
    );
    let (agent, stored_agent) = (get_debtor_key(transaction)?, stored.debtor_agent?);
    let is_other_agent = match transaction.get_payment() {
        Some(payment) => {
            // The bank's own payment stores no `XXX`.
            let follows_head_office = payment.origin.is_indirect
                && !stored.is_indirect
                && agent.has_branch()
                && stored_agent
                    == AgentKey {
                        branch: None,
                        ..agent
                    }
                && !has_same_element(payment, write);
            follows_head_office || payment.origin.has_other_id_space(stored)
        }
        None => AgentKey::is_other_agent(Some(agent), Some(stored_agent)),
    };
    match agent.has_same_institution(stored_agent) {
        _ if !is_other_agent => None,
        true => derive_branch_id(transaction.id, agent),
        false => Some(derive_agent_id(transaction.id, agent)),
    }
}

/// Returns the debtor agent that `transaction` states for its text id.
fn get_debtor_key(transaction: &Transaction) -> Option<AgentKey> {
    let key = match &transaction.instruction {
        Instruction::Payment(payment) => payment.origin.debtor_agent,
        Instruction::StatusRequest(terms) => terms.agents.get_debtor_key(),
    };
    key.filter(|_| transaction.references.uetr.is_none())
}

/// Returns whether the ledger cannot show if the payment in `transaction` and the one that `answer` has found under its id
/// are of one debtor agent. A BIC and a `MmbId` may name the same agent, releases before 0.4 stored no [`AgentKey`],
/// and 0.4 no branch code.
pub(super) fn has_unknown_agent(transaction: &Transaction, answer: &CallResult) -> bool {
    let (Some(payment), Some(write)) = (transaction.get_payment(), get_stored_write(answer)) else {
        return false;
    };
    let (origin, stored) = (payment.origin, Origin::from_write(write));
    let has_comparable_keys = stored
        .and_then(|stored| stored.debtor_agent.zip(origin.debtor_agent))
        .is_some_and(|(first, second)| {
            let lacks_branch = first.is_bic
                && first.branch.is_none()
                && stored.is_some_and(|stored| stored.is_indirect);
            first.is_bic == second.is_bic && !(lacks_branch && first.has_same_institution(second))
        });
    transaction.references.uetr.is_none()
        && matches!(
            write.kind,
            WriteKind::Transfer | WriteKind::OfferPayment | WriteKind::CancelId
        )
        && (origin.is_indirect || stored.is_some_and(|stored| stored.is_indirect))
        && !has_comparable_keys
        && !has_same_element(payment, write)
}

/// Returns the index and the next attempt of each transaction that needs its agent id, once the markers of those
/// payments are written. If a marker may be missing, its error replaces their `answers` instead.
pub(super) async fn prepare_agent_attempts<'a>(
    client: &Client,
    directory: &BankDirectory,
    transactions: &'a [Transaction],
    previous_attempts: &[Attempt<'a>],
    answers: &mut [CallResult],
) -> (Vec<usize>, Vec<Attempt<'a>>) {
    let (mut indexes, mut attempts) = (Vec::new(), Vec::new());
    let (mut marked_indexes, mut markers) = (Vec::new(), Vec::<Marker>::new());
    // The index of the attempt and of the marker that conflicts if its payment was sent under another name.
    let mut name_markers = Vec::new();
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
            // The digest tells these markers from those of release 0.4, which left none for a name.
            let digest = Some(TermsDigest::hash_fields(&[]));
            markers.extend(
                message_ids.map(|id| (derive_sharing_id(transaction.id, id), digest.clone())),
            );
        }
        marked_indexes.push(index);
        let Some(id) = agent_id else {
            continue;
        };
        let mut attempt = Attempt {
            id,
            withheld_status: previous_attempts[index].withheld_status.clone(),
            ..Attempt::new(transaction)
        };
        if let Some(payment) = transaction.get_payment() {
            let key = payment.origin.debtor_agent;
            markers.extend(key.map(|key| (derive_naming_id(transaction.id, key.is_bic), None)));
            if get_stored_write(answer)
                .is_some_and(|write| may_be_renamed(payment, write, directory))
            {
                attempt.withhold_payment(refuse_renamed_payment());
            } else if let Some(key) = key {
                let own_name = is_own_agent(Some(key), payment, directory)
                    .then(|| build_own_name_marker(transaction.id, key));
                let branch = (derive_branch_id(transaction.id, key) == Some(id))
                    .then(|| build_branch_marker(transaction.id, key, payment));
                for marker in own_name.into_iter().chain(branch) {
                    name_markers.push((attempts.len(), markers.len()));
                    markers.push(marker);
                }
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
    for (attempt_index, marker_index) in name_markers {
        if get_result_code(&marker_answers[marker_index]) == Some(ResultCode::IdConflict) {
            attempts[attempt_index].withhold_payment(refuse_renamed_payment());
        }
    }
    withhold_branch_payments(client, &mut attempts);
    (indexes, attempts)
}

/// Withholds each payment with a branch id in a network that release 0.4 can use. A gateway of that release rejects such
/// a payment finally, before or after its settlement, so the bank may pay it under another id.
fn withhold_branch_payments(client: &Client, attempts: &mut [Attempt<'_>]) {
    if client.get_genesis().get_rules_version() >= RulesVersion::V5 {
        return;
    }
    for attempt in attempts {
        let transaction = attempt.transaction;
        let agent = transaction
            .get_payment()
            .and_then(|payment| payment.origin.debtor_agent);
        if agent.and_then(|agent| derive_branch_id(transaction.id, agent)) == Some(attempt.id) {
            attempt.withhold_payment(refuse_payment(
                "AM05",
                "another branch of its debtor agent has used this id; a new payment needs a UETR",
            ));
        }
    }
}

/// Returns for each of `transactions` whether an equal payment may have a branch id under the same BIC with or without
/// a branch code.
async fn find_branch_aliases(
    client: &Client,
    transactions: &[&Transaction],
) -> Vec<Result<bool, ClientError>> {
    let markers = Vec::from_iter(transactions.iter().map(|transaction| {
        let key = get_debtor_key(transaction).filter(|key| key.is_bic)?;
        Some(build_branch_marker(
            transaction.id,
            key,
            transaction.get_payment()?,
        ))
    }));
    let lookups = Vec::from_iter(
        markers
            .iter()
            .flatten()
            .map(|marker| build_lookup(marker.0)),
    );
    let mut answers = client.execute_in_order(&lookups, |_| {}).await.into_iter();
    let has_alias = |marker: Option<Marker>| {
        let Some((_, digest)) = marker else {
            return Ok(false);
        };
        let answer = answers.next().expect("each look-up has an answer");
        Ok(is_used(&answer)?
            && get_stored_write(&answer).is_none_or(|write| write.terms_digest != digest))
    };
    markers.into_iter().map(has_alias).collect()
}

/// Withholds the rejection of each conflicting payment that has a [branch alias](find_branch_aliases).
pub(super) async fn verify_branch_conflicts(
    client: &Client,
    transactions: &[Transaction],
    statuses: &mut [TransactionStatus],
) {
    let (conflicts, rejections): (Vec<_>, Vec<_>) = (transactions.iter().zip(statuses))
        .filter(|(_, status)| status.status == WriteStatus::Rejected && status.is_conflict)
        .unzip();
    let aliases = find_branch_aliases(client, &conflicts).await;
    for (status, has_alias) in rejections.into_iter().zip(aliases) {
        match has_alias {
            Err(error) => *status = TransactionStatus::from_answer(&Err(error)),
            Ok(true) => {
                *status = TransactionStatus::from_ambiguity(
                    status.sequence,
                    refuse_renamed_payment().description,
                );
            }
            Ok(false) => {}
        }
    }
}

/// Returns the id of the payment that this bank has sent for `agent` under the text id `id`, or `None` if several
/// agents have used that id and `agent` selects none.
pub(super) async fn resolve_own_id(
    client: &Client,
    id: OperationId,
    agent: Option<AgentKey>,
) -> Result<Option<OperationId>, ClientError> {
    let ids = [id, derive_sharing_id(id, None)]
        .into_iter()
        .chain(list_agent_ids(id, agent));
    let answers = client
        .execute_in_order(&Vec::from_iter(ids.map(build_lookup)), |_| {})
        .await;
    for (agent_id, answer) in list_agent_ids(id, agent).zip(&answers[2..]) {
        if is_used(answer)? {
            return Ok(Some(agent_id));
        }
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
        _ => (AgentKey::is_same_agent(agent, stored) || get_stored_write(&answers[1]).is_none())
            .then_some(id),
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
            && !AgentKey::is_same_agent(origin.debtor_agent, terms.agents.get_debtor_key())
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
