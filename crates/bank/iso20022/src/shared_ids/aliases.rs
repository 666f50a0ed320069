//! Recognizes a debtor agent that may have sent the same payment under another name.

use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::{Digest, OperationId, StoredWrite, TermsDigest};
use heronfield_submission::execution::Marker;

use super::derive_agent_id;
use crate::decision::refuse_payment;
use crate::directory::BankDirectory;
use crate::origin::{AgentKey, Origin};
use crate::{Payment, TransactionStatus};

/// Returns the id of the marker which says that an agent with a BIC, or one without, has an agent id for `id`.
pub(super) fn derive_naming_id(id: OperationId, is_bic: bool) -> OperationId {
    convert_to_id(Digest::compute_encoded(
        "heronfield/naming-id",
        &(id.0, is_bic),
    ))
}

/// Builds the marker which says that the bank's own payment under `id` has the agent id of `name`.
pub(super) fn build_own_name_marker(id: OperationId, name: AgentKey) -> Marker {
    let marker_id = convert_to_id(Digest::compute_encoded("heronfield/own-name-id", &id.0));
    (
        marker_id,
        Some(TermsDigest::hash_fields(&[
            &derive_agent_id(id, name).to_string()
        ])),
    )
}

/// Builds the marker which says whether `agent` had a branch code when `payment` got a branch id for `id`. It conflicts
/// with the marker of an equal payment whose BIC has lost or gained that code.
pub(super) fn build_branch_marker(id: OperationId, agent: AgentKey, payment: &Payment) -> Marker {
    let end_to_end_id = payment.get_plain_reference();
    let fields = (id.0, agent.hash, payment.amount.0, end_to_end_id.as_str());
    (
        convert_to_id(Digest::compute_encoded(
            "heronfield/branch-code-id",
            &fields,
        )),
        Some(TermsDigest::hash_fields(&[&agent.has_branch().to_string()])),
    )
}

/// Returns whether `agent` is the bank that submits `payment`, by the present directory. A BIC without a branch code
/// includes its branches.
pub(super) fn is_own_agent(
    agent: Option<AgentKey>,
    payment: &Payment,
    directory: &BankDirectory,
) -> bool {
    let payer = &payment.payer.agent;
    let entries = payer
        .list_names()
        .filter_map(|name| directory.find_entry(name, payment.currency));
    let member_key = AgentKey::hash_identifier(false, &directory.own_bank_id.0.to_string());
    let mut keys = entries
        .filter_map(|entry| Some(AgentKey::hash_bic(entry.bic?)))
        .chain([member_key])
        .chain(payer.key);
    agent.is_some_and(|agent| keys.any(|key| may_be_alias(key, agent)))
}

/// Returns whether the keys are equal, apart from a branch code that one of them omits.
fn may_be_alias(first: AgentKey, second: AgentKey) -> bool {
    first == second
        || first.has_same_institution(second) && !(first.has_branch() && second.has_branch())
}

/// Returns whether `write`, whose debtor agent has another name, may be `payment` with or without a branch code, or from
/// before or after a change of the bank's own BIC. The directory keeps no earlier BICs, so only their content tells the two
/// apart.
pub(super) fn may_be_renamed(
    payment: &Payment,
    write: &StoredWrite,
    directory: &BankDirectory,
) -> bool {
    let (agent, stored) = (payment.origin.debtor_agent, Origin::from_write(write));
    let stored_agent = stored.and_then(|origin| origin.debtor_agent);
    let has_same_content = write.transfer.as_ref().is_none_or(|transfer| {
        let end_to_end_id = payment.get_plain_reference();
        transfer.amount == payment.amount
            && transfer
                .reference
                .as_str()
                .starts_with(end_to_end_id.as_str())
    });
    // `InstgAgt` then still has the name that the bank had in its own payment.
    let is_unchanged = stored.is_some_and(|stored| !stored.is_indirect)
        && AgentKey::is_same_agent(stored_agent, payment.payer.agent.key);
    has_same_content
        && (agent
            .zip(stored_agent)
            .is_some_and(|(first, second)| may_be_alias(first, second))
            || is_own_agent(agent, payment, directory)
            || !is_unchanged && is_own_agent(stored_agent, payment, directory))
}

pub(super) fn refuse_renamed_payment() -> TransactionStatus {
    refuse_payment(
        "AM05",
        "id used, maybe by this DbtrAgt under another name; a new payment needs a UETR",
    )
}
