//! The JSON form of a payment, in the feed and in look-ups.

use heronfield_client::payments::PaymentError;
use heronfield_client::{Client, QueryError};
use heronfield_iso20022::{DetailsSummary, PaymentDetails, decode_details};
use heronfield_protocol::{Payment, PaymentKey, PaymentState};
use serde::Serialize;
use utoipa::ToSchema;

use super::payment_end::read_end_record;
use super::values::{AccountNumber, CurrencyCode, Decimal, Id, Time};

/// Where a payment stands. Every state but `pending`, `scheduled` and `queued` is final.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum PaymentStateName {
    Pending,
    Settled,
    Refused,
    Expired,
    Scheduled,
    Queued,
    Cancelled,
}

/// A payment's key and state.
#[derive(Serialize, ToSchema)]
pub struct PaymentStatus {
    /// The paying bank. With `id`, it names the payment for both banks.
    debit_bank_id: u32,
    id: Id,
    state: PaymentStateName,
    /// Set for `refused`: the credited bank's ISO 20022 code, such as `AC04`, or the ledger's result.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reason: Option<String>,
    /// Set for `pending`: the credited bank can accept or reject the payment before this time.
    /// Set for `scheduled` and `queued`: the transfer settles before this time, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    expires_at: Option<Time>,
}

impl PaymentStatus {
    /// Describes the payment `key` in `state`.
    pub fn new(key: PaymentKey, state: PaymentState) -> Self {
        let (state, reason, expires_at) = match state {
            PaymentState::Pending { expires_at } => {
                (PaymentStateName::Pending, None, Some(Time(expires_at)))
            }
            PaymentState::Settled => (PaymentStateName::Settled, None, None),
            PaymentState::Refused(reason) => {
                (PaymentStateName::Refused, Some(reason.to_string()), None)
            }
            PaymentState::Rejected(result) => {
                (PaymentStateName::Refused, Some(result.to_string()), None)
            }
            PaymentState::Queued {
                not_before,
                expires_at,
            } => {
                let name =
                    not_before.map_or(PaymentStateName::Queued, |_| PaymentStateName::Scheduled);
                (name, None, Some(Time(expires_at)))
            }
            PaymentState::Cancelled => (PaymentStateName::Cancelled, None, None),
            PaymentState::Expired => (PaymentStateName::Expired, None, None),
        };
        Self {
            debit_bank_id: key.debit_bank_id.0,
            id: Id(key.id),
            state,
            reason,
            expires_at,
        }
    }
}

/// A payment or a return, as both of its banks see it.
#[derive(Serialize, ToSchema)]
pub struct PaymentView {
    /// The paying bank. With `id`, it names the payment for both banks.
    debit_bank_id: u32,
    id: Id,
    state: PaymentStateName,
    /// As in `PaymentStatus`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reason: Option<String>,
    /// As in `PaymentStatus`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    expires_at: Option<Time>,
    /// The record of its write.
    record_index: u64,
    /// The record whose receipt proves a final `state`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    end_record_index: Option<u64>,
    /// Set in a look-up: the time of the record at `end_record_index`, under which statements book a settlement.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    ended_at: Option<Time>,
    /// Absent if the ledger has rejected the write.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    credit_bank_id: Option<u32>,
    debit_account: AccountNumber,
    credit_account: AccountNumber,
    /// Absent, like `currency`, only if a rejected write named no currency and no existing account.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    amount: Option<Decimal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    currency: Option<CurrencyCode>,
    /// The text that the replicas can read.
    reference: String,
    /// Absent if the payment has none, or with `details_error`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    details: Option<DetailsSummary>,
    /// Why the details are missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    details_error: Option<String>,
    /// Set for a return: its ISO 20022 code.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    return_reason: Option<String>,
    /// Set in a look-up of a payment that has been returned: the id of the return, whose paying bank is `credit_bank_id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    return_id: Option<Id>,
    /// Set in a look-up instead of `return_id` if the ledger may have forgotten a return: `beyond_id_window`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    return_error: Option<&'static str>,
}

impl PaymentView {
    /// Describes `payment` with its details and its return.
    pub async fn read_view(client: &Client, payment: &Payment) -> Result<Self, PaymentError> {
        let (details, end, payment_return) = tokio::join!(
            client.get_payment_details(payment),
            read_end_record(client, payment),
            client.find_return(payment)
        );
        // Unlike a feed, a look-up can be repeated for the details, and its state is of use without them.
        let details = decode_details(details).or_else(|error| match error {
            QueryError::UnreadableKeyFile(_) => Ok(Some(Err(error.to_string()))),
            _ if error.is_history_lacking() => {
                Ok(Some(Err(format!("{error}; read the payment again later"))))
            }
            _ => Err(error),
        })?;
        let (return_id, return_error) = match payment_return {
            Err(PaymentError::Rejected(result)) => (None, Some(result.as_str())),
            result => (result?.map(|payment| Id(payment.key.id)), None),
        };
        Ok(Self {
            ended_at: end?.map(|end| Time(end.timestamp)),
            return_id,
            return_error,
            ..Self::new(payment, details.as_ref())
        })
    }

    /// Describes `payment` with the given `details`.
    pub fn new(payment: &Payment, details: Option<&Result<PaymentDetails, String>>) -> Self {
        let PaymentStatus {
            debit_bank_id,
            id,
            state,
            reason,
            expires_at,
        } = PaymentStatus::new(payment.key, payment.state);
        let transfer = &payment.transfer;
        Self {
            debit_bank_id,
            id,
            state,
            reason,
            expires_at,
            record_index: payment.record_index,
            end_record_index: payment.end_record_index,
            ended_at: None,
            credit_bank_id: payment.credit_bank_id.map(|bank_id| bank_id.0),
            debit_account: AccountNumber(transfer.debit_account),
            credit_account: AccountNumber(transfer.credit_account),
            amount: transfer
                .currency
                .map(|currency| Decimal::from_amount(transfer.amount, currency)),
            currency: transfer.currency.map(CurrencyCode),
            reference: transfer.reference.as_str().to_owned(),
            details: details
                .filter(|_| payment.original.is_none())
                .and_then(|details| Some(details.as_ref().ok()?.to_summary())),
            details_error: details.and_then(|details| details.as_ref().err().cloned()),
            return_reason: payment.return_reason.map(|reason| reason.to_string()),
            return_id: None,
            return_error: None,
        }
    }
}
