//! Executes the actions of a document. Each is safe to repeat, and those about one payment keep their order.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use heronfield_client::payments::{NewNotice, PaymentError, ReturnOptions};
use heronfield_client::{Client, ClientError};
use heronfield_protocol::{NoticeKind, Outcome, Payment, PaymentKey, PaymentState};
use heronfield_submission::execution::WriteStatus;

use super::repeats::{find_repeated_notice, find_repeated_return};
use super::resolution::{Failure, find_stated_key, resolve_actions};
use super::{Action, ActionKind};
use crate::TransactionStatus;
use crate::clocks::{ClockReadings, read_clocks};
use crate::decision::{check_conditions, refuse_payment};
use crate::directory::BankDirectory;
use crate::expiry::read_expiry_causes;
use crate::incoming::find_member;
use crate::status::Acknowledgement;

/// The actions in flight. Each takes a few round trips, and a few look-ups of the read budget.
const CHUNK_LENGTH: usize = 512;

type ActionResult = Result<TransactionStatus, Failure>;

/// The payments of which an action has no outcome, each with that failure. Their later actions share it.
struct DeferredPayments<'a> {
    directory: &'a BankDirectory,
    failures: BTreeMap<PaymentKey, Failure>,
}

impl DeferredPayments<'_> {
    /// Returns `result` of `action`, unless an earlier action of its payment has no outcome.
    fn record_result<T>(
        &mut self,
        action: &Action,
        result: Result<T, Failure>,
    ) -> Result<T, Failure> {
        let Some(key) = find_stated_key(action, self.directory) else {
            return result;
        };
        if let Some(failure) = self.failures.get(&key) {
            return Err(failure.clone());
        }
        if let Err(failure) = &result
            && failure.is_outcome_unknown()
        {
            self.failures.insert(key, failure.clone());
        }
        result
    }
}

/// If a payment of the document may still execute, each return fails with `skip_error`, so that it cannot take its funds.
pub(crate) async fn execute_actions(
    client: &Client,
    directory: &BankDirectory,
    actions: &[Action],
    skip_error: Option<ClientError>,
    report_progress: impl Fn(usize),
) -> Vec<TransactionStatus> {
    let mut statuses = Vec::with_capacity(actions.len());
    let mut deferred = DeferredPayments {
        directory,
        failures: BTreeMap::new(),
    };
    for chunk in actions.chunks(CHUNK_LENGTH) {
        let results = execute_chunk(client, directory, chunk, skip_error, &mut deferred).await;
        for (action, result) in chunk.iter().zip(&results) {
            if let Err(failure) = result {
                _ = deferred.record_result::<()>(action, Err(failure.clone()));
            }
        }
        let has_failed = results
            .iter()
            .all(|result| matches!(result, Err(Failure::Error(PaymentError::Call(_)))));
        statuses.extend(results.into_iter().map(|result| match result {
            Ok(status) => status,
            Err(Failure::Refused(status)) => *status,
            Err(Failure::Error(error)) => describe_error(error),
        }));
        // Without a quorum, each further chunk would take another timeout.
        if has_failed {
            statuses.resize(actions.len(), statuses[statuses.len() - 1].clone());
            break;
        }
        report_progress(statuses.len());
    }
    statuses
}

async fn execute_chunk(
    client: &Client,
    directory: &BankDirectory,
    actions: &[Action],
    skip_error: Option<ClientError>,
    deferred: &mut DeferredPayments<'_>,
) -> Vec<ActionResult> {
    let mut conditions = Vec::new();
    for action in actions {
        conditions.extend(&action.conditions);
    }
    let now = match read_clocks(client, conditions.into_iter()).await {
        Ok(now) => now,
        Err(error) => return vec![Err(Failure::Error(error.mark_as_sent().into())); actions.len()],
    };
    let (mut results, mut indexes) = (BTreeMap::new(), Vec::new());
    for (index, action) in actions.iter().enumerate() {
        match (
            check_action(directory, action, now),
            skip_error,
            action.kind,
        ) {
            (Ok(()), Some(error), ActionKind::Return(..)) => {
                drop(results.insert(index, Ok(TransactionStatus::from_answer(&Err(error)))))
            }
            (Ok(()), ..) => indexes.push(index),
            (Err(status), ..) => drop(results.insert(index, Ok(status))),
        }
    }
    let checked_actions = Vec::from_iter(indexes.iter().map(|&index| &actions[index]));
    let resolutions = resolve_actions(client, directory, &checked_actions).await;
    let mut groups = BTreeMap::<_, (Payment, Vec<usize>)>::new();
    for (index, resolution) in indexes.into_iter().zip(resolutions) {
        match deferred.record_result(&actions[index], resolution) {
            Ok(payment) => groups
                .entry(payment.key)
                .or_insert((payment, Vec::new()))
                .1
                .push(index),
            Err(failure) => drop(results.insert(index, Err(failure))),
        }
    }
    let (keys, mut executions) = (Vec::from_iter(groups.keys().copied()), Vec::new());
    for (payment, indexes) in groups.into_values() {
        executions.push(execute_group(client, actions, indexes, payment));
    }
    let (mut group_results, mut statuses) = (join_all(executions).await, Vec::new());
    for (key, group) in keys.into_iter().zip(&mut group_results) {
        for (_, result) in group {
            statuses.extend(result.as_mut().ok().map(|status| (key, status)));
        }
    }
    read_expiry_causes(client, statuses).await;
    results.extend(group_results.into_iter().flatten());
    results.into_values().collect()
}

/// Executes the actions at `indexes`, which all name `payment`, one after the other.
async fn execute_group(
    client: &Client,
    actions: &[Action],
    indexes: Vec<usize>,
    mut payment: Payment,
) -> Vec<(usize, ActionResult)> {
    let mut results = Vec::<(usize, ActionResult)>::new();
    for index in indexes {
        let result = match results.last() {
            // That action may still take effect, and each further one would take another timeout.
            Some((_, Err(failure))) if failure.is_outcome_unknown() => Err(failure.clone()),
            _ => execute_action(client, &actions[index], &payment)
                .await
                .map_err(Into::into),
        };
        let is_answer = matches!(actions[index].kind, ActionKind::Accept | ActionKind::Reject);
        if is_answer
            && result
                .as_ref()
                .is_ok_and(|status| status.status == WriteStatus::Applied)
        {
            payment.state = PaymentState::Settled;
        }
        results.push((index, result));
    }
    results
}

fn describe_error(error: PaymentError) -> TransactionStatus {
    match error {
        error if error.is_outcome_unknown() => TransactionStatus::from_unknown(error.to_string()),
        // A later attempt may settle, so this is no `RJCT`.
        PaymentError::Rejected(result) => {
            let status = TransactionStatus::from_answer(&Ok(Outcome::new(result, 0)));
            refuse_payment(status.reason_code.unwrap_or("NARR"), result.as_str())
        }
        PaymentError::UnknownPayment(key) => refuse_payment(
            "AG09",
            &format!(
                "bank {} has no such payment within the id window; an older one cannot be returned",
                key.debit_bank_id
            ),
        ),
        PaymentError::AlreadyReturned(_) => refuse_payment("ARDT", &error.to_string()),
        PaymentError::ReturnAmount(_) => refuse_payment("AM09", &error.to_string()),
        error => refuse_payment("NARR", &error.to_string()),
    }
}

fn check_action(
    directory: &BankDirectory,
    action: &Action,
    now: ClockReadings,
) -> Result<(), TransactionStatus> {
    check_conditions(&action.conditions, now)?;
    let own_bank_id = directory.own_bank_id;
    match find_member(&action.sender, directory) {
        Some(sender_id) if sender_id != own_bank_id => Err(refuse_payment(
            "DNOR",
            &format!("the sender of the message is not this bank (member id {own_bank_id})"),
        )),
        _ => Ok(()),
    }
}

async fn execute_action(
    client: &Client,
    action: &Action,
    payment: &Payment,
) -> Result<TransactionStatus, PaymentError> {
    let details = action.details.to_bytes();
    match send_action(client, action, payment, Some(&details)).await {
        Err(PaymentError::NoEncryptionKey(_)) => {
            let status = send_action(client, action, payment, None).await?;
            Ok(TransactionStatus {
                lacks_details: true,
                ..status
            })
        }
        result => result,
    }
}

async fn send_action(
    client: &Client,
    action: &Action,
    payment: &Payment,
    details: Option<&[u8]>,
) -> Result<TransactionStatus, PaymentError> {
    let (key, message_id) = (payment.key, Some(&action.message_id.0[..]));
    let (reason, settled) = (
        action.reason,
        TransactionStatus::from_state(PaymentState::Settled, None),
    );
    let send_notice = async |kind| {
        let notice = NewNotice {
            kind,
            key,
            reason,
            details,
            message_id,
        };
        let outcome = match find_repeated_notice(client, action, payment, notice).await? {
            Some(outcome) => outcome,
            None => client.send_found_notice(payment, notice).await?,
        };
        Ok::<_, PaymentError>(TransactionStatus {
            acknowledgement: Some(Acknowledgement::Delivered),
            ..TransactionStatus::from_answer(&Ok(outcome.into()))
        })
    };
    Ok(match action.kind {
        ActionKind::Accept => {
            TransactionStatus::from_state(client.answer_found_payment(payment, None).await?, None)
        }
        ActionKind::Reject => {
            let status = TransactionStatus::from_state(
                client.answer_found_payment(payment, Some(reason)).await?,
                None,
            );
            let acknowledgement = match status.status {
                WriteStatus::Applied => Acknowledgement::TooLateToReject,
                _ => Acknowledgement::Rejected,
            };
            TransactionStatus {
                acknowledgement: Some(acknowledgement),
                ..status
            }
        }
        ActionKind::Return(amount, _) => {
            let options = ReturnOptions {
                reason,
                amount: Some(amount),
                details,
            };
            let outcome = match client
                .return_found_payment(payment, options, message_id)
                .await
            {
                Err(error) if error == PaymentError::AlreadyReturned(amount) => {
                    find_repeated_return(client, action, payment)
                        .await?
                        .ok_or(error)?
                }
                result => result?,
            };
            TransactionStatus {
                repeat_of: outcome.is_repeat.then_some(outcome.payment.timestamp),
                ..settled
            }
        }
        ActionKind::Recall => send_notice(NoticeKind::Recall).await?,
        ActionKind::RefuseRecall => send_notice(NoticeKind::RecallRefused).await?,
    })
}
