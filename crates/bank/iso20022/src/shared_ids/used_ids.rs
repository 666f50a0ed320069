//! Finds the agent ids that have outlived the record of the first agent.

use heronfield_client::{Client, ClientError};
use heronfield_protocol::ResultCode;
use heronfield_submission::execution::get_stored_write;

use super::aliases::{
    build_own_name_marker, derive_naming_id, is_own_agent, refuse_renamed_payment,
};
use super::{
    build_lookup, derive_agent_id, derive_sharing_id, find_agent_id, get_debtor_key, is_used,
    list_agent_ids,
};
use crate::directory::BankDirectory;
use crate::passes::Attempt;
use crate::{Transaction, TransactionStatus};

/// Returns the index and the first attempt of each transaction that must not start with its plain id.
pub(crate) async fn find_used_agent_ids<'a>(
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
            // The operators may import the expired ids before the payment is sent.
            Some((_, Err(error))) if error.get_result_code() == Some(ResultCode::IndexBehind) => {
                let mut attempt = Attempt::new(transaction);
                attempt.withhold_payment(TransactionStatus::from_answer(&Err(error)));
                attempts.push((index, attempt));
            }
            Some((_, Err(error))) => return Err(error),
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
