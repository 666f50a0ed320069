//! Recognizes the returns and notices that release 0.4 has sent. It stored their identifiers only among their details.

use heronfield_client::Client;
use heronfield_client::payments::{NewNotice, NoticeOutcome, PaymentError, ReturnOutcome};
use heronfield_protocol::Payment;
use heronfield_submission::spelling_markers::has_earlier_releases;

use super::{Action, ActionKind};
use crate::{PaymentDetails, is_not_provided};

/// Returns whether `action` repeats the transaction whose details are `first_bytes`, by the rule of its `message_id`.
fn is_repeat(action: &Action, first_bytes: &[u8]) -> bool {
    let (Ok(first), Ok(second)) = (
        PaymentDetails::decode_bytes(first_bytes),
        PaymentDetails::decode_bytes(&action.details.to_bytes()),
    ) else {
        return false;
    };
    let name = action.kind.get_id_element();
    let own_id = second
        .transaction
        .find_text(name)
        .filter(|text| !is_not_provided(text));
    let has_same_message = || {
        ["MsgId", "Id"]
            .iter()
            .all(|name| first.header.find_text(name) == second.header.find_text(name))
    };
    match (action.kind, own_id) {
        (ActionKind::Return(..), Some(_)) => first.transaction.find_text(name) == own_id,
        _ => first.transaction == second.transaction && (own_id.is_some() || has_same_message()),
    }
}

/// Returns the return of `payment` if `action`, which has its amount, repeats it.
pub(super) async fn find_repeated_return(
    client: &Client,
    action: &Action,
    payment: &Payment,
) -> Result<Option<ReturnOutcome>, PaymentError> {
    if !has_earlier_releases(client) {
        return Ok(None);
    }
    let Some(first) = client.find_return(payment).await? else {
        return Ok(None);
    };
    match client.get_payment_details(&first).await {
        Ok(Some(bytes)) if is_repeat(action, &bytes) => Ok(Some(ReturnOutcome {
            payment: first,
            is_repeat: true,
        })),
        Err(PaymentError::Query(error)) if error.is_transient() => Err(error.into()),
        _ => Ok(None),
    }
}

/// Returns the outcome of the notice that `action` repeats. A notice moves no money, so one whose details cannot be read
/// is delivered again.
pub(super) async fn find_repeated_notice(
    client: &Client,
    action: &Action,
    payment: &Payment,
    notice: NewNotice<'_>,
) -> Result<Option<NoticeOutcome>, PaymentError> {
    if !has_earlier_releases(client) {
        return Ok(None);
    }
    match client.find_unidentified_notice(payment, notice).await {
        Ok(Some((outcome, bytes))) if is_repeat(action, &bytes) => Ok(Some(outcome)),
        Err(PaymentError::Call(error)) if error.get_result_code().is_none() => Err(error.into()),
        _ => Ok(None),
    }
}
