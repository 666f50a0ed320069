//! Executes the actions of a document. Each is safe to repeat, and none depends on another.

use futures_util::future::join_all;
use heronfield_client::Client;
use heronfield_client::payments::{PaymentError, ReturnOptions};
use heronfield_protocol::{Outcome, Payment, PaymentKey, PaymentState, ResultCode, Timestamp};
use heronfield_submission::execution::WriteStatus;

use super::{Action, ActionKind};
use crate::TransactionStatus;
use crate::decision::{check_conditions, refuse_payment};
use crate::directory::BankDirectory;
use crate::incoming::find_member;
use crate::shared_ids::resolve_own_id;
use crate::status::Acknowledgement;

/// The actions in flight. Each takes up to four round trips, and a few look-ups of the read budget.
const CHUNK_LENGTH: usize = 512;

pub(crate) async fn execute_actions(
    client: &Client,
    directory: &BankDirectory,
    actions: &[Action],
    report_progress: impl Fn(usize),
) -> Vec<TransactionStatus> {
    let mut statuses = Vec::with_capacity(actions.len());
    for chunk in actions.chunks(CHUNK_LENGTH) {
        let results = join_all(
            chunk
                .iter()
                .map(|action| execute_action(client, directory, action)),
        )
        .await;
        let failure = results
            .iter()
            .all(|result| matches!(result, Err(PaymentError::Call(_))))
            .then(|| results[0].clone());
        statuses.extend(
            results
                .into_iter()
                .map(|result| result.unwrap_or_else(describe_error)),
        );
        // Without a quorum, each further chunk would take another timeout.
        if let Some(Err(error)) = failure {
            statuses.resize(actions.len(), describe_error(error));
            break;
        }
        report_progress(statuses.len());
    }
    statuses
}

fn describe_error(error: PaymentError) -> TransactionStatus {
    match error {
        PaymentError::Call(_) | PaymentError::Query(_) => {
            TransactionStatus::from_unknown(error.to_string())
        }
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

async fn execute_action(
    client: &Client,
    directory: &BankDirectory,
    action: &Action,
) -> Result<TransactionStatus, PaymentError> {
    if let Err(status) = check_conditions(&action.conditions, Timestamp::read_clock()) {
        return Ok(status);
    }
    let own_bank_id = directory.own_bank_id;
    if action
        .sender
        .as_ref()
        .and_then(|agent| find_member(agent, directory))
        .is_some_and(|id| id != own_bank_id)
    {
        return Ok(refuse_payment(
            "DNOR",
            &format!("the sender of the message is not this bank (member id {own_bank_id})"),
        ));
    }
    let key = if action.kind == ActionKind::Recall {
        let id = match action.references.uetr {
            Some(uetr) => Some(uetr),
            None => resolve_own_id(client, action.id, action.debtor_agent).await?,
        };
        let Some(id) = id else {
            return Ok(refuse_payment(
                "AM05",
                "several debtor agents have used this id; state DbtrAgt under OrgnlTxRef",
            ));
        };
        PaymentKey {
            debit_bank_id: own_bank_id,
            id,
        }
    } else {
        let Some(debit_bank_id) = action
            .payers
            .iter()
            .find_map(|agent| find_member(agent, directory))
        else {
            return Ok(refuse_payment(
                "NARR",
                "neither InstdAgt, Assgne nor OrgnlTxRef/DbtrAgt names the paying member",
            ));
        };
        PaymentKey {
            debit_bank_id,
            id: action.id,
        }
    };
    if action.original_amount.is_some() || matches!(action.kind, ActionKind::Return(..)) {
        let payment = client.get_payment(key).await?;
        if let Some(refusal) = compare_amounts(action, &payment) {
            return Ok(refusal);
        }
    }
    let details = action.details.to_bytes();
    match send_action(client, action, key, Some(&details)).await {
        Err(PaymentError::NoEncryptionKey(_)) => {
            let status = send_action(client, action, key, None).await?;
            Ok(TransactionStatus {
                lacks_details: true,
                ..status
            })
        }
        result => result,
    }
}

fn compare_amounts(action: &Action, payment: &Payment) -> Option<TransactionStatus> {
    let (amount, currency) = (payment.transfer.amount, payment.transfer.currency?);
    let has_other_currency =
        matches!(action.kind, ActionKind::Return(_, returned) if returned != currency);
    (has_other_currency
        || action
            .original_amount
            .is_some_and(|stated| stated != (amount, currency)))
    .then(|| {
        refuse_payment(
            "AM09",
            &format!(
                "the payment with this id is of {} {currency}",
                amount.format_decimal(currency)
            ),
        )
    })
}

async fn send_action(
    client: &Client,
    action: &Action,
    key: PaymentKey,
    details: Option<&[u8]>,
) -> Result<TransactionStatus, PaymentError> {
    let (reason, settled) = (
        action.reason,
        TransactionStatus::from_state(PaymentState::Settled, None),
    );
    let confirm_notice = |outcome: Outcome| TransactionStatus {
        acknowledgement: Some(Acknowledgement::Delivered),
        ..TransactionStatus::from_answer(&Ok(Outcome::new(ResultCode::Ok, outcome.sequence)))
    };
    Ok(match action.kind {
        ActionKind::Accept => {
            TransactionStatus::from_state(client.accept_payment(key).await?, None)
        }
        ActionKind::Reject => {
            let status =
                TransactionStatus::from_state(client.reject_payment(key, reason).await?, None);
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
            let outcome = client
                .return_payment(
                    key,
                    ReturnOptions {
                        reason,
                        amount: Some(amount),
                        details,
                    },
                )
                .await?;
            TransactionStatus {
                repeat_of: outcome.is_repeat.then_some(outcome.payment.timestamp),
                ..settled
            }
        }
        ActionKind::Recall => confirm_notice(client.recall_payment(key, reason, details).await?),
        ActionKind::RefuseRecall => {
            confirm_notice(client.refuse_recall(key, reason, details).await?)
        }
    })
}
