//! Customers' payments: sending one with its details, and answering, returning or recalling it.

use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use heronfield_client::payments::{NewNotice, NewPayment, PaymentError, ReturnOptions};
use heronfield_client::{Client, WriteId};
use heronfield_iso20022::{DetailsSummary, PaymentDetails};
use heronfield_protocol::payment::OFFER_TIMEOUTS_US;
use heronfield_protocol::{
    BankId, NoticeKind, PaymentKey, PaymentState, ReasonCode, ReceivingMode, ResultCode,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::SharedGateway;
use super::payment_view::{PaymentStatus, PaymentView};
use super::problem::Problem;
use super::transfers::build_transfer;
use super::values::{AccountNumber, CurrencyCode, Decimal, Id, Reason, Time};
use super::writes::{WriteResult, build_response, parse_write_id};

/// The time until a failed publication of the bank's encryption key is repeated.
const KEY_RETRY_DELAY: Duration = Duration::from_secs(5);

type KeyPath = Path<(u32, Id)>;

fn get_key(Path((debit_bank_id, Id(id))): KeyPath) -> PaymentKey {
    PaymentKey {
        debit_bank_id: BankId(debit_bank_id),
        id,
    }
}

/// Publishes the bank's first encryption key, unless the ledger lists one.
pub(super) async fn set_up_encryption(client: Client) {
    loop {
        match client.set_up_encryption().await {
            // The operators and the delegates are no members, and receive no payments.
            Ok(_) | Err(PaymentError::UnknownBank(_)) => return,
            Err(PaymentError::Call(error))
                if error.get_result_code() != Some(ResultCode::MissingRole) =>
            {
                tokio::time::sleep(KEY_RETRY_DELAY).await
            }
            Err(error) => {
                return tracing::warn!(%error, "this gateway cannot read the details of new payments");
            }
        }
    }
}

impl From<PaymentError> for Problem {
    fn from(error: PaymentError) -> Self {
        let (status, code) = match error {
            PaymentError::Call(error) => return error.into(),
            PaymentError::Query(error) => return error.into(),
            PaymentError::Rejected(result) => (StatusCode::CONFLICT, result.as_str()),
            PaymentError::UnknownPayment(_) | PaymentError::UnknownRecord(_) => {
                (StatusCode::NOT_FOUND, ResultCode::UnknownPayment.as_str())
            }
            PaymentError::WrongParty(_) => (StatusCode::CONFLICT, "wrong_party"),
            PaymentError::NotSettled(_) => (StatusCode::CONFLICT, "not_settled"),
            PaymentError::AmbiguousOffer => (StatusCode::CONFLICT, "ambiguous_offer"),
            PaymentError::IsReturn => (StatusCode::CONFLICT, "is_return"),
            PaymentError::AlreadyReturned(_) => (StatusCode::CONFLICT, "already_returned"),
            PaymentError::NoEncryptionKey(_) => {
                (StatusCode::UNPROCESSABLE_ENTITY, "no_encryption_key")
            }
            PaymentError::MissingSecret(_)
            | PaymentError::KeyFile(_)
            | PaymentError::Undecryptable => (StatusCode::SERVICE_UNAVAILABLE, "missing_key_file"),
            _ => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_request"),
        };
        Self::new(status, code, error)
    }
}

/// Describes a payment that has ended otherwise than the request asks.
fn describe_end(key: PaymentKey, state: PaymentState) -> Problem {
    let (result, detail) = match state {
        PaymentState::Refused(reason) => (
            ResultCode::AlreadyRefused,
            format!("the credited bank has refused it with {reason}"),
        ),
        PaymentState::Rejected(result) => (result, format!("the ledger has rejected it: {result}")),
        PaymentState::Cancelled => (
            ResultCode::PaymentCancelled,
            "the paying bank has cancelled it".into(),
        ),
        PaymentState::Expired => (
            ResultCode::PaymentExpired,
            "it was not answered in time".into(),
        ),
        _ => (
            ResultCode::AlreadySettled,
            "it has settled; only a return takes the money back".into(),
        ),
    };
    Problem::new(
        StatusCode::CONFLICT,
        result.as_str(),
        format_args!("payment {}: {detail}", key.id),
    )
}

/// A transfer with details for the credited bank, which may have to accept it.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PaymentRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    debit_account: AccountNumber,
    credit_account: AccountNumber,
    /// The bank of `credit_account`.
    #[schema(maximum = 4294967295_u32)]
    credit_bank_id: u32,
    amount: Decimal,
    currency: CurrencyCode,
    /// Text that the replicas can read too, at most 456 bytes of UTF-8.
    #[serde(default)]
    #[schema(max_length = 456)]
    reference: String,
    /// Only the two banks can read them.
    details: Option<DetailsSummary>,
    /// The time for the answer of a bank that gives one. The default is 20.
    #[schema(minimum = 1, maximum = 60)]
    timeout_seconds: Option<u32>,
}

/// Send a payment.
///
/// Repeat the request unchanged for its current state.
#[utoipa::path(post, path = "/v1/payments", tag = "payments",
    responses((status = OK, description = "The payment has settled.", body = PaymentStatus),
        (status = ACCEPTED, description = "The funds are reserved, and the credited bank has not answered yet.", body = PaymentStatus)))]
pub(super) async fn send_payment(
    State(gateway): SharedGateway,
    Json(request): Json<PaymentRequest>,
) -> Result<(StatusCode, Json<PaymentStatus>), Problem> {
    let (client, write_id) = (
        &gateway.client,
        parse_write_id(&request.id, &request.created_at)?,
    );
    let accounts = [&request.debit_account, &request.credit_account];
    let transfer = build_transfer(
        accounts,
        &request.amount,
        &request.currency,
        &request.reference,
    )?;
    let details = request
        .details
        .as_ref()
        .map(PaymentDetails::from_summary)
        .transpose();
    let details = details
        .map_err(|error| Problem::from_field("details", error))?
        .map(|details| details.encode_bytes());
    let mut payment = NewPayment {
        details: details.as_deref(),
        ..NewPayment::new(write_id, transfer, BankId(request.credit_bank_id))
    };
    payment.timeout = request.timeout_seconds.map_or(payment.timeout, |seconds| {
        Duration::from_secs(seconds.into())
    });
    if !OFFER_TIMEOUTS_US.contains(&(payment.timeout.as_micros() as u64)) {
        return Err(Problem::from_field("timeout_seconds", "expected 1 to 60"));
    }
    let key = PaymentKey {
        debit_bank_id: client.get_bank_id(),
        id: write_id.id,
    };
    // The response has the whole state, with the reason of a refusal, which `send_payment` reduces to a result.
    let send_write = async {
        let client = client.with_shared_timeout();
        let write = client.prepare_payment(payment).await?;
        Ok(client.execute_operation(write).await?)
    };
    let state = match send_write.await {
        Ok(outcome) if outcome.result.is_pending() => {
            client.get_payment_state(key).await.map_err(|error| {
                Problem::from(client.mark_as_sent(error.mark_as_recorded()))
                    .with_write(WriteResult::from_answer(key.id, &Ok(outcome)))
            })?
        }
        Ok(outcome) => build_response(write_id, Ok(outcome)).map(|_| PaymentState::Settled)?,
        Err(PaymentError::Call(error)) => {
            return Err(
                Problem::from(error).with_write(WriteResult::from_answer(key.id, &Err(error)))
            );
        }
        Err(error) => return Err(error.into()),
    };
    match state {
        PaymentState::Settled => Ok((StatusCode::OK, Json(PaymentStatus::new(key, state)))),
        PaymentState::Pending { .. } => {
            Ok((StatusCode::ACCEPTED, Json(PaymentStatus::new(key, state))))
        }
        _ => Err(describe_end(key, state)),
    }
}

/// Read a payment that the bank has sent or received, with its details.
#[utoipa::path(get, path = "/v1/payments/{debit_bank_id}/{id}", tag = "payments", params(("debit_bank_id" = u32, Path, maximum = 4294967295_u32), ("id" = Id, Path)),
    responses((status = OK, description = "The payment, in any state.", body = PaymentView)))]
pub(super) async fn get_payment(
    State(gateway): SharedGateway,
    path: KeyPath,
) -> Result<Json<PaymentView>, Problem> {
    let client = &gateway.client;
    let payment = client.get_payment(get_key(path)).await?;
    Ok(Json(PaymentView::read_view(client, &payment).await?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct AcceptanceRequest {
    /// The `expires_at` of the offer that the bank has checked. Another pending offer with its id is `ambiguous_offer`.
    /// Without it, so is any whose id a view reset may have dropped.
    expires_at: Option<Time>,
}

/// Accept a pending payment to the bank.
///
/// The body is optional.
#[utoipa::path(post, path = "/v1/payments/{debit_bank_id}/{id}/accept", tag = "payments", params(("debit_bank_id" = u32, Path, maximum = 4294967295_u32), ("id" = Id, Path)),
    request_body = Option<AcceptanceRequest>,
    responses((status = OK, description = "The payment has settled.", body = PaymentStatus)))]
pub(super) async fn accept_payment(
    State(gateway): SharedGateway,
    path: KeyPath,
    body: RawBody,
) -> Result<Json<PaymentStatus>, Problem> {
    let request: Option<AcceptanceRequest> = match body.trim_ascii() {
        b"" => None,
        text => serde_json::from_slice(text).map_err(|error| Problem::from_field("body", error))?,
    };
    let (client, key) = (&gateway.client, get_key(path));
    let state = match request.and_then(|request| request.expires_at) {
        Some(Time(expires_at)) => client.accept_offer(key, expires_at).await?,
        None => client.accept_payment(key).await?,
    };
    match state {
        state @ PaymentState::Settled => Ok(Json(PaymentStatus::new(key, state))),
        state => Err(describe_end(key, state)),
    }
}

/// Under this name, the OpenAPI document does not infer a binary request body.
type RawBody = Bytes;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ReasonRequest {
    /// The default is `MS03`, no reason given.
    reason: Option<Reason>,
}

fn get_reason(reason: Option<Reason>) -> ReasonCode {
    reason.map_or(ReasonCode::NOT_SPECIFIED, |reason| reason.0)
}

/// Reject a pending payment to the bank.
#[utoipa::path(post, path = "/v1/payments/{debit_bank_id}/{id}/reject", tag = "payments", params(("debit_bank_id" = u32, Path, maximum = 4294967295_u32), ("id" = Id, Path)),
    responses((status = OK, description = "The payment is refused or has expired, and has moved no money.", body = PaymentStatus)))]
pub(super) async fn reject_payment(
    State(gateway): SharedGateway,
    path: KeyPath,
    Json(request): Json<ReasonRequest>,
) -> Result<Json<PaymentStatus>, Problem> {
    let key = get_key(path);
    match gateway
        .client
        .reject_payment(key, get_reason(request.reason))
        .await?
    {
        state @ PaymentState::Settled => Err(describe_end(key, state)),
        state => Ok(Json(PaymentStatus::new(key, state))),
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ReturnRequest {
    /// The default is `MS03`, no reason given.
    reason: Option<Reason>,
    /// The part to return, in the payment's currency. The default is all of it; the rest cannot be returned later.
    amount: Option<Decimal>,
    /// The bank's identifier of this return. With it, a return that another request has made is `already_returned`.
    /// Without it, any return of the same amount counts as a repeat.
    message_id: Option<String>,
}

/// The one return of a payment.
#[derive(Serialize, ToSchema)]
pub(super) struct ReturnResult {
    payment: PaymentView,
    /// Whether an earlier request had made it.
    is_repeat: bool,
}

/// Return a settled payment that the bank has received.
///
/// It is returned at most once, through any number of gateways. After a rejection such as `insufficient_funds`, a later
/// request tries again.
#[utoipa::path(post, path = "/v1/payments/{debit_bank_id}/{id}/return", tag = "payments", params(("debit_bank_id" = u32, Path, maximum = 4294967295_u32), ("id" = Id, Path)),
    responses((status = OK, description = "The payment is returned.", body = ReturnResult)))]
pub(super) async fn return_payment(
    State(gateway): SharedGateway,
    path: KeyPath,
    Json(request): Json<ReturnRequest>,
) -> Result<Json<ReturnResult>, Problem> {
    let (client, key) = (gateway.client.with_shared_timeout(), get_key(path));
    let mut options = ReturnOptions::from(get_reason(request.reason));
    let message_id = request.message_id.as_deref().map(str::as_bytes);
    let original = client.get_payment(key).await?;
    if let Some(amount) = request.amount {
        let currency = original
            .transfer
            .currency
            .ok_or(PaymentError::NotSettled(original.state))?;
        options.amount = Some(amount.to_amount(&CurrencyCode(currency))?);
    }
    let outcome = client
        .return_found_payment(&original, options, message_id)
        .await?;
    Ok(Json(ReturnResult {
        payment: PaymentView::new(&outcome.payment, None),
        is_repeat: outcome.is_repeat,
    }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NoticeRequest {
    /// The default is `MS03`, no reason given.
    reason: Option<Reason>,
    /// The bank's identifier of this message. A request with the `reason` and the `message_id` of an earlier one is a
    /// repeat, and sends nothing.
    message_id: Option<String>,
}

/// A recall or its refusal, which is in the feeds of both banks.
#[derive(Serialize, ToSchema)]
pub(super) struct NoticeResult {
    /// Its position in the ledger's total order. A repeat has that of the first.
    sequence: u64,
    /// Whether an earlier request had sent it.
    is_repeat: bool,
}

async fn send_notice(
    client: &Client,
    kind: NoticeKind,
    path: KeyPath,
    request: NoticeRequest,
) -> Result<Json<NoticeResult>, Problem> {
    let notice = NewNotice {
        kind,
        key: get_key(path),
        reason: get_reason(request.reason),
        details: None,
        message_id: request.message_id.as_deref().map(str::as_bytes),
    };
    let outcome = client.send_notice(notice).await?;
    Ok(Json(NoticeResult {
        sequence: outcome.sequence,
        is_repeat: outcome.repeat_of.is_some(),
    }))
}

/// Ask the credited bank to return a settled payment. It moves no money.
#[utoipa::path(post, path = "/v1/payments/{debit_bank_id}/{id}/recall", tag = "payments", params(("debit_bank_id" = u32, Path, maximum = 4294967295_u32), ("id" = Id, Path)),
    responses((status = OK, description = "The credited bank has the recall.", body = NoticeResult)))]
pub(super) async fn recall_payment(
    State(gateway): SharedGateway,
    path: KeyPath,
    Json(request): Json<NoticeRequest>,
) -> Result<Json<NoticeResult>, Problem> {
    send_notice(&gateway.client, NoticeKind::Recall, path, request).await
}

/// Tell the paying bank that a payment will not be returned.
#[utoipa::path(post, path = "/v1/payments/{debit_bank_id}/{id}/refuse-recall", tag = "payments", params(("debit_bank_id" = u32, Path, maximum = 4294967295_u32), ("id" = Id, Path)),
    responses((status = OK, description = "The paying bank has the refusal.", body = NoticeResult)))]
pub(super) async fn refuse_recall(
    State(gateway): SharedGateway,
    path: KeyPath,
    Json(request): Json<NoticeRequest>,
) -> Result<Json<NoticeResult>, Problem> {
    send_notice(&gateway.client, NoticeKind::RecallRefused, path, request).await
}

/// What happens to a payment to the bank: it settles at once, waits for an answer, or is `receiver_offline`.
#[derive(Clone, Copy, Deserialize, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ModeName {
    Automatic,
    Answer,
    Offline,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ReceivingSetting {
    mode: ModeName,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ReceivingRequest {
    mode: ModeName,
    /// A UUIDv7. All requests with it together take effect at most once. Without it, wait for the response before a
    /// retry: a request cannot take effect after its response, even a 504.
    id: Option<Id>,
}

/// Read how the bank receives payments.
#[utoipa::path(get, path = "/v1/receiving", tag = "payments",
    responses((status = OK, description = "The setting.", body = ReceivingSetting)))]
pub(super) async fn get_receiving_mode(
    State(gateway): SharedGateway,
) -> Result<Json<ReceivingSetting>, Problem> {
    let name = heronfield_protocol::BankName::Id(gateway.client.get_bank_id());
    let mode = match gateway.client.get_receiver(name).await?.mode {
        ReceivingMode::Automatic => ModeName::Automatic,
        ReceivingMode::Answer => ModeName::Answer,
        ReceivingMode::Offline => ModeName::Offline,
    };
    Ok(Json(ReceivingSetting { mode }))
}

/// Select how the bank receives later payments. Pending ones can still be answered.
#[utoipa::path(post, path = "/v1/receiving", tag = "payments",
    responses((status = OK, description = "The setting is in effect.", body = ReceivingSetting)))]
pub(super) async fn set_receiving_mode(
    State(gateway): SharedGateway,
    Json(setting): Json<ReceivingRequest>,
) -> Result<Json<ReceivingSetting>, Problem> {
    let mode = match setting.mode {
        ModeName::Automatic => ReceivingMode::Automatic,
        ModeName::Answer => ReceivingMode::Answer,
        ModeName::Offline => ReceivingMode::Offline,
    };
    let write_id = setting.id.map_or(Ok(WriteId::generate_unique()), |Id(id)| {
        WriteId::from_parts(id, None)
    });
    let write_id = write_id.map_err(|_| Problem::from_field("id", "expected a UUIDv7"))?;
    gateway
        .client
        .set_receiving_mode_once(write_id, mode)
        .await?;
    Ok(Json(ReceivingSetting { mode: setting.mode }))
}
