//! Finds the agent ids that have outlived the record of the first agent.

use std::collections::BTreeMap;

use futures_util::future::join;
use heronfield_client::{Client, ClientError};
use heronfield_protocol::{ResultCode, RulesVersion};
use heronfield_submission::execution::get_stored_write;

use super::aliases::{
    build_own_name_marker, derive_naming_id, is_own_agent, refuse_renamed_payment,
};
use super::{
    build_lookup, derive_agent_id, derive_sharing_id, find_agent_id, find_branch_aliases,
    get_debtor_key, is_used, list_agent_ids,
};
use crate::directory::BankDirectory;
use crate::passes::Attempt;
use crate::{Transaction, TransactionStatus};

/// Maps the index of each transaction that must not start with its plain id to its first attempt.
pub(crate) async fn find_used_agent_ids<'a>(
    client: &Client,
    directory: &BankDirectory,
    transactions: &'a [Transaction],
) -> Result<BTreeMap<usize, Attempt<'a>>, ClientError> {
    // A branch id can outlive the ids whose conflicts lead to it. Only these networks have branch ids.
    let has_branch_ids = client.get_genesis().get_rules_version() >= RulesVersion::V5;
    let candidates = Vec::from_iter(transactions.iter().filter(|_| has_branch_ids));
    let (attempts, aliases) = join(
        look_up_agent_ids(client, directory, transactions),
        find_branch_aliases(client, &candidates),
    )
    .await;
    let mut attempts = BTreeMap::from_iter(attempts?);
    for (index, (transaction, has_alias)) in transactions.iter().zip(aliases).enumerate() {
        let status = match has_alias {
            Ok(false) => continue,
            Ok(true) => refuse_renamed_payment(),
            Err(error) => build_postponed_status(error)?,
        };
        // A withheld payment is still looked up, so one that has settled gets its outcome.
        let attempt = attempts
            .entry(index)
            .or_insert_with(|| Attempt::new(transaction));
        attempt.withhold_payment(status);
    }
    Ok(attempts)
}

/// Fails unless `error` is `index_behind`: the operators may import the expired ids before the payment is sent.
fn build_postponed_status(error: ClientError) -> Result<TransactionStatus, ClientError> {
    match error.get_result_code() {
        Some(ResultCode::IndexBehind) => Ok(TransactionStatus::from_answer(&Err(error))),
        _ => Err(error),
    }
}

async fn look_up_agent_ids<'a>(
    client: &Client,
    directory: &BankDirectory,
    transactions: &'a [Transaction],
) -> Result<Vec<(usize, Attempt<'a>)>, ClientError> {
    let candidates = transactions
        .iter()
        .enumerate()
        .filter_map(|(index, transaction)| {
            let (id, key) = (transaction.id, get_debtor_key(transaction)?);
            let ids = list_agent_ids(id, Some(key)).chain([derive_sharing_id(id, None)]);
            Some((index, transaction, key, Vec::from_iter(ids)))
        });
    let lookups = Vec::from_iter(
        candidates
            .clone()
            .flat_map(|(.., ids)| ids)
            .map(build_lookup),
    );
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    let (mut attempts, mut shared, mut answers) = (Vec::new(), Vec::new(), &answers[..]);
    for (index, transaction, key, ids) in candidates {
        let own_answers = answers
            .split_off(..ids.len())
            .expect("each look-up has an answer");
        let mut results = ids.into_iter().zip(own_answers.iter().map(is_used));
        match results.find(|(_, result)| *result != Ok(false)) {
            None => {}
            Some((used_id, Ok(_))) => shared.push((index, transaction, key, used_id)),
            Some((_, Err(error))) => {
                let mut attempt = Attempt::new(transaction);
                attempt.withhold_payment(build_postponed_status(error)?);
                attempts.push((index, attempt));
            }
        }
    }
    let lookups = Vec::from_iter(shared.iter().flat_map(|&(_, transaction, key, _)| {
        let id = transaction.id;
        [
            id,
            derive_naming_id(id, !key.is_bic),
            build_own_name_marker(id, key).0,
            derive_sharing_id(id, None),
        ]
        .map(build_lookup)
    }));
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    for ((index, transaction, key, used_id), [plain, naming, own_name, sharing]) in
        shared.into_iter().zip(answers.as_chunks().0)
    {
        let mut attempt = Attempt::new(transaction);
        let is_own_payment = transaction
            .get_payment()
            .is_some_and(|payment| is_own_agent(Some(key), payment, directory));
        if used_id != derive_sharing_id(transaction.id, None) {
            // The conflict with the plain id leads there too, and keeps release 0.4 from using that id under a later date.
            if used_id == derive_agent_id(transaction.id, key)
                && find_agent_id(transaction, plain) == Some(used_id)
            {
                continue;
            }
            attempt.id = used_id;
        } else if !is_used(plain)? && (is_used(naming)? || is_own_payment && is_used(own_name)?) {
            attempt.withhold_payment(refuse_renamed_payment());
        } else if is_own_payment
            && key.is_bic
            && get_stored_write(sharing).is_some_and(|marker| marker.terms_digest.is_none())
            && (!is_used(plain)? || find_agent_id(transaction, plain).is_some())
        {
            // Release 0.4 has paid under some agent id, which may be that of the bank's earlier BIC.
            attempt.withhold_payment(refuse_renamed_payment());
        } else {
            continue;
        }
        attempts.push((index, attempt));
    }
    Ok(attempts)
}
