//! What a feed event says of a payment.

use heronfield_iso20022::{DetailsSummary, Original, PaymentDetails, RecordContent};
use heronfield_protocol::{Command, Event, Payment, Record, ResultCode};
use serde::Serialize;
use utoipa::ToSchema;

use super::payment_view::PaymentView;
use super::values::Id;

/// The earlier payment that a return, a recall or its refusal concerns.
#[derive(Serialize, ToSchema)]
pub(super) struct OriginalPayment {
    debit_bank_id: u32,
    id: Id,
    /// The sender's ISO 20022 code for the return, the recall or its refusal.
    reason: String,
    /// The details of that payment, if they can be read.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    details: Option<DetailsSummary>,
    /// Whether that payment is known to exist and to fit. Otherwise this is only the sender's claim.
    is_verified: bool,
    /// Why the claim is not verified, or the details are missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    error: Option<String>,
}

/// Returns the payment of `record` in the state in which that leaves it, unless it is a transfer without details.
pub(super) fn describe_payment(
    record_index: u64,
    record: &Record<'_>,
    content: &RecordContent,
) -> Option<PaymentView> {
    let details = content
        .payment
        .as_ref()
        .and_then(|recorded| recorded.details.as_ref());
    let payment = match &record.event {
        Event::PaymentEnded(ended) => Payment {
            state: ended.end.into(),
            end_record_index: Some(record_index),
            ..content.payment.as_ref().map_or_else(
                || Payment {
                    key: ended.get_payment_ref().key,
                    record_index: ended.offer_record_index,
                    timestamp: record.timestamp,
                    credit_bank_id: Some(ended.offer.credit_bank_id),
                    transfer: ended.offer.build_transfer(),
                    details: None,
                    state: ended.end.into(),
                    end_record_index: None,
                    original: None,
                    return_reason: None,
                },
                |recorded| recorded.payment.clone(),
            )
        },
        Event::Write(write)
            if write.details.is_some() || !matches!(write.command, Command::Transfer(_)) =>
        {
            record
                .clone()
                .into_recorded_write(record_index)?
                .to_payment()?
        }
        _ => return None,
    };
    let error = content
        .describe_error()
        .map(|reason| Err(reason.to_owned()));
    Some(PaymentView::new(&payment, error.as_ref().or(details)))
}

/// Returns `None` too if the sender's claim is known to be false.
pub(super) fn describe_original(
    record: &Record<'_>,
    content: &RecordContent,
) -> Option<OriginalPayment> {
    let Event::Write(write) = &record.event else {
        return None;
    };
    let (key, reason) = match &write.command {
        _ if write.result != ResultCode::Ok
            || matches!(content.original, Some(Original::Contradicted)) =>
        {
            return None;
        }
        Command::ReturnPayment(payment_return) => {
            (payment_return.original.key, payment_return.reason)
        }
        Command::SendNotice(notice) => (notice.original.key, notice.reason),
        _ => return None,
    };
    let details = content
        .get_original()
        .and_then(|original| original.details.as_ref()?.as_ref().ok());
    Some(OriginalPayment {
        debit_bank_id: key.debit_bank_id.0,
        id: Id(key.id),
        reason: reason.to_string(),
        details: details.map(PaymentDetails::to_summary),
        is_verified: content.get_original().is_some(),
        error: content.describe_original_error().map(str::to_owned),
    })
}
