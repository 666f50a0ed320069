//! Executes the transactions of a document and gives each its status.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use futures_util::future::try_join;
use heronfield_client::{CallResult, Client, ClientError, get_result_code};
use heronfield_formats::time::check_not_in_future;
use heronfield_protocol::{PaymentKey, ResultCode, Timestamp};
use heronfield_submission::Progress;
use heronfield_submission::execution::{WriteStatus, get_stored_write};

use super::actions::execute_actions;
use super::directory::DirectoryCache;
use super::earlier_releases::{EarlierTransfers, find_respelled_payments};
use super::incoming::answer_incoming_requests;
use super::offers::{read_offer_states, treat_as_settled};
use super::outgoing::verify_status_requests;
use super::passes::{Attempt, SKIPPED, execute_attempts};
use super::refused_ids::record_refusals;
use super::reused_ids::record_reused_ids;
use super::shared_ids::{
    find_used_agent_ids, prepare_agent_attempts, verify_branch_conflicts, verify_debtor_agents,
};
use super::status::{build_payment_status, build_status, find_owner_claim};
use super::{Document, IsoError, Transaction, TransactionStatus};

/// What [`process_document`] keeps between the documents of one bank, to save round trips.
#[derive(Debug, Default)]
pub struct LedgerCache {
    pub(super) directory: DirectoryCache,
    earlier_transfers: EarlierTransfers,
}

/// Executes the transactions of `document` in order, then its actions, and returns one status each.
pub async fn process_document(
    client: &Client,
    cache: &LedgerCache,
    document: &Document,
    report_progress: impl Fn(Progress),
) -> Result<Vec<TransactionStatus>, IsoError> {
    check_document(document, Timestamp::read_clock())?;
    let transactions = &document.transactions;
    let mut attempts = Vec::from_iter(transactions.iter().map(Attempt::new));
    let prepare_attempts = async {
        let directory = cache.directory.read_directory(client, document).await?;
        let (agent_attempts, respelled_payments) = try_join(
            find_used_agent_ids(client, &directory, transactions),
            find_respelled_payments(client, &directory, transactions),
        )
        .await?;
        for (index, attempt) in agent_attempts {
            attempts[index] = attempt;
        }
        for (index, status) in respelled_payments {
            attempts[index].withhold_payment(status);
        }
        cache
            .earlier_transfers
            .withhold_duplicates(client, &directory, &mut attempts, &report_progress)
            .await
            .map(|()| directory)
    };
    let mut directory = match prepare_attempts.await {
        Ok(directory) => directory,
        Err(error) => {
            return Ok(vec![
                TransactionStatus::from_answer(&Err(error));
                document.count_entries()
            ]);
        }
    };
    let (mut answers, mut denials) = execute_attempts(client, &directory, &attempts, |count| {
        report_progress(Progress::Submitting(count))
    })
    .await;
    // A conflict under the plain id may lead to an agent id, and one under that to a branch id.
    for _ in 0..2 {
        let skip_error = find_skip_error(transactions, &answers);
        let (indexes, mut agent_attempts) =
            prepare_agent_attempts(client, &directory, transactions, &attempts, &mut answers).await;
        if indexes.is_empty() {
            break;
        }
        let check = cache.earlier_transfers.withhold_duplicates(
            client,
            &directory,
            &mut agent_attempts,
            &report_progress,
        );
        // These attempts are another ordered call, so the ledger cannot keep them behind the first.
        if let Some(error) = check.await.err().or(skip_error) {
            let status = TransactionStatus::from_answer(&Err(error));
            agent_attempts
                .iter_mut()
                .for_each(|attempt| attempt.withhold_payment(status.clone()));
        }
        let (agent_answers, agent_denials) =
            execute_attempts(client, &directory, &agent_attempts, |_| {}).await;
        let agent_results = agent_attempts
            .into_iter()
            .zip(agent_answers)
            .zip(agent_denials);
        for (index, result) in indexes.into_iter().zip(agent_results) {
            ((attempts[index], answers[index]), denials[index]) = result;
        }
    }
    let claims = transactions
        .iter()
        .zip(&answers)
        .filter_map(|(transaction, answer)| {
            find_owner_claim(
                transaction.get_payment()?,
                get_stored_write(answer)?,
                &directory,
            )
        });
    let claims = BTreeSet::from_iter(claims);
    // Without an answer, those payments stay `PDNG`.
    if let Ok(owners) = cache
        .directory
        .read_entries(client, BTreeSet::new(), claims)
        .await
    {
        directory.add_claims(owners);
    }
    let offer_flags = Vec::from_iter(answers.iter_mut().map(treat_as_settled));
    let mut statuses = Vec::from_iter(transactions.iter().zip(&answers).zip(denials).map(
        |((transaction, answer), denial)| match transaction.get_payment() {
            Some(payment) => build_payment_status(transaction, payment, answer, denial, &directory),
            None => build_status(answer, None),
        },
    ));
    verify_branch_conflicts(client, transactions, &mut statuses).await;
    let unrecorded = record_refusals(client, transactions, &answers, &mut statuses).await;
    record_reused_ids(client, transactions, &answers, &unrecorded, &mut statuses).await;
    for ((attempt, status), is_offer) in attempts.iter().zip(&mut statuses).zip(offer_flags) {
        status.offer = is_offer.then_some(PaymentKey {
            debit_bank_id: client.get_bank_id(),
            id: attempt.id,
        });
        status.lacks_details =
            status.status == WriteStatus::Applied && attempt.lacks_details.load(Ordering::Relaxed);
        // A withheld payment may be settled, although not under this id.
        status.is_refused &= attempt.withheld_status.is_none();
    }
    answer_incoming_requests(
        client,
        &directory,
        transactions,
        &mut answers,
        &mut statuses,
    )
    .await;
    verify_status_requests(client, &directory, transactions, &answers, &mut statuses).await;
    verify_debtor_agents(client, transactions, &answers, &mut statuses).await;
    read_offer_states(client, &mut statuses).await;
    let report_actions = |count| report_progress(Progress::Submitting(transactions.len() + count));
    let skip_error = find_skip_error(transactions, &answers);
    statuses.extend(
        execute_actions(
            client,
            &directory,
            &document.actions,
            skip_error,
            report_actions,
        )
        .await,
    );
    Ok(statuses)
}

/// Returns the answer of a new payment that follows `transactions`, if one of those may still execute.
fn find_skip_error(transactions: &[Transaction], answers: &[CallResult]) -> Option<ClientError> {
    let is_deferred = |(transaction, answer): (&Transaction, &CallResult)| {
        transaction.get_payment().is_some()
            && get_result_code(answer).is_none_or(ResultCode::is_deferral)
    };
    let has_deferral = transactions.iter().zip(answers).any(is_deferred);
    has_deferral.then_some(SKIPPED)
}

fn check_document(document: &Document, now: Timestamp) -> Result<(), IsoError> {
    if !document.inconsistencies.is_empty() {
        return Err(IsoError::Inconsistent(document.inconsistencies.join("; ")));
    }
    document
        .transactions
        .iter()
        .try_for_each(|transaction| check_not_in_future(transaction.created_at, now))
        .map_err(|error| IsoError::Inconsistent(format!("GrpHdr, element CreDtTm: {error}")))
}
