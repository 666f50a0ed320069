//! Transfers, batches of transfers and look-ups.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use heronfield_client::{Client, WriteId};
use heronfield_protocol::{Command, Detail, OperationId, Outcome, QueuedTransfer, Transfer};
use heronfield_submission::execution::update_pending_answers;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SharedGateway;
use super::payment_end::read_write_end;
use super::problem::Problem;
use super::values::{AccountNumber, CurrencyCode, Decimal, FieldError, Id, Time, parse_reference};
use super::writes::{WriteResult, build_response, parse_write_id};

const MAX_BATCH_LENGTH: usize = 10_000;

/// A transfer from one of the bank's accounts to any account.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct TransferRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    debit_account: AccountNumber,
    credit_account: AccountNumber,
    amount: Decimal,
    currency: CurrencyCode,
    /// Text for the receiver, at most 456 bytes of UTF-8.
    #[serde(default)]
    #[schema(max_length = 456)]
    reference: String,
    /// Lets the transfer wait for funds until this time, at most 5 days ahead, instead of being rejected.
    queue_until: Option<Time>,
    /// With `queue_until`: the transfer settles at this time at the earliest.
    not_before: Option<Time>,
    /// With `queue_until`: the transfer precedes, and blocks, the account's other queued transfers.
    #[serde(default)]
    is_urgent: bool,
}

impl TransferRequest {
    fn parse_command(&self) -> Result<(WriteId, Command<'_>), FieldError> {
        let accounts = [&self.debit_account, &self.credit_account];
        let transfer = build_transfer(accounts, &self.amount, &self.currency, &self.reference)?;
        let (is_urgent, not_before) = (self.is_urgent, self.not_before.as_ref().map(|time| time.0));
        let command = match self.queue_until {
            Some(Time(expires_at)) if not_before >= Some(expires_at) => {
                return Err(FieldError::new(
                    "not_before",
                    "expected a time before queue_until",
                ));
            }
            Some(Time(expires_at)) => Command::QueueTransfer(Box::new(QueuedTransfer {
                transfer,
                is_urgent,
                not_before,
                expires_at,
            })),
            None if is_urgent || not_before.is_some() => {
                return Err(FieldError::new(
                    "queue_until",
                    "required with not_before or is_urgent",
                ));
            }
            None => Command::Transfer(transfer),
        };
        Ok((parse_write_id(&self.id, &self.created_at)?, command))
    }
}

pub(super) fn build_transfer<'a>(
    [debit_account, credit_account]: [&AccountNumber; 2],
    amount: &Decimal,
    currency: &CurrencyCode,
    reference: &'a str,
) -> Result<Transfer<'a>, FieldError> {
    Ok(Transfer {
        debit_account: debit_account.0,
        credit_account: credit_account.0,
        amount: amount.to_amount(currency)?,
        currency: Some(currency.0),
        reference: parse_reference(reference)?,
    })
}

/// Transfer money.
#[utoipa::path(post, path = "/v1/transfers", tag = "transfers",
    responses((status = OK, description = "The transfer is applied.", body = WriteResult),
        (status = ACCEPTED, description = "Only with `queue_until`: it is `queued`, and has moved no money yet. A repeat gives its current state.", body = WriteResult)))]
pub(super) async fn create_transfer(
    State(gateway): SharedGateway,
    Json(request): Json<TransferRequest>,
) -> Result<(StatusCode, Json<WriteResult>), Problem> {
    let (client, (write_id, command)) = (&gateway.client, request.parse_command()?);
    match client
        .execute_operation(write_id.build_write(command))
        .await
    {
        // The box keeps the look-up out of the future of every plain transfer.
        Ok(outcome) if outcome.result.is_pending() => {
            let mut answers = [Ok(outcome)];
            Box::pin(update_pending_answers(client, &mut answers, |_| {
                write_id.id
            }))
            .await;
            match answers {
                [answer @ Ok(_)] => WriteResult::from_answer(write_id.id, &answer).into_response(),
                [failure] => Ok((StatusCode::OK, build_response(write_id, failure)?)),
            }
        }
        answer => Ok((StatusCode::OK, build_response(write_id, answer)?)),
    }
}

/// Transfers that are executed in order.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct BatchRequest {
    #[schema(max_items = 10_000)]
    transfers: Vec<TransferRequest>,
}

/// One result per transfer, in the order of the request.
#[derive(Serialize, ToSchema)]
pub(super) struct BatchResult {
    results: Vec<WriteResult>,
}

/// Execute many transfers.
///
/// If one transfer is invalid, none is sent. Otherwise each has its own result. After one that is refused
/// but may be sent again, such as `limit_exceeded`, the new ones are `skipped`.
#[utoipa::path(post, path = "/v1/transfer-batches", tag = "transfers",
    responses((status = OK, description = "The batch was valid. Check each status.", body = BatchResult)))]
pub(super) async fn create_transfer_batch(
    State(gateway): SharedGateway,
    Json(request): Json<BatchRequest>,
) -> Result<Json<BatchResult>, Problem> {
    if request.transfers.len() > MAX_BATCH_LENGTH {
        return Err(Problem::from_field(
            "transfers",
            format_args!("at most {MAX_BATCH_LENGTH} are allowed"),
        ));
    }
    let mut operations = Vec::with_capacity(request.transfers.len());
    for (index, request) in request.transfers.iter().enumerate() {
        let (write_id, command) = request
            .parse_command()
            .map_err(|error| error.into_element_problem("transfers", index))?;
        operations.push(write_id.build_write(command));
    }
    let mut answers = gateway.client.execute_in_order(&operations, |_| {}).await;
    let client = gateway.client.with_shared_timeout();
    update_pending_answers(&client, &mut answers, |index| request.transfers[index].id.0).await;
    let results = request
        .transfers
        .iter()
        .zip(&answers)
        .map(|(request, answer)| WriteResult::from_answer(request.id.0, answer));
    let results = Vec::from_iter(results);
    Ok(Json(BatchResult { results }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct LookupQuery {
    /// The `created_at` of the write. Without it, an unknown id that is not a recent UUIDv7 may be
    /// answered `too_old` instead of `not_found`.
    #[param(nullable = false)]
    created_at: Option<Time>,
}

/// The terms of a transfer.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct TransferTerms {
    debit_account: AccountNumber,
    credit_account: AccountNumber,
    amount: Decimal,
    currency: CurrencyCode,
    /// Text for the receiver, at most 456 bytes of UTF-8.
    #[serde(default)]
    #[schema(max_length = 456)]
    reference: String,
}

impl TransferTerms {
    pub(super) fn parse_transfer(&self) -> Result<Transfer<'_>, FieldError> {
        build_transfer(
            [&self.debit_account, &self.credit_account],
            &self.amount,
            &self.currency,
            &self.reference,
        )
    }

    /// Returns `None` for a transfer that named no currency and no existing debit account.
    pub(super) fn from_transfer(transfer: &Transfer) -> Option<Self> {
        let currency = transfer.currency?;
        Some(Self {
            debit_account: AccountNumber(transfer.debit_account),
            credit_account: AccountNumber(transfer.credit_account),
            amount: Decimal::from_amount(transfer.amount, currency),
            currency: CurrencyCode(currency),
            reference: transfer.reference.as_str().to_owned(),
        })
    }
}

/// The record of an earlier write.
#[derive(Serialize, ToSchema)]
pub(super) struct RecordedWrite {
    write: WriteResult,
    /// The position of the write in the history, by which a receipt is requested.
    record_index: u64,
    /// When the write was executed. An offer or a queued transfer moves money only at `ended_at`.
    executed_at: Time,
    /// Set once an offer or a queued transfer has ended: the position of the record that settles or ends it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    end_record_index: Option<u64>,
    /// The time of that record, under which statements book a settlement.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    ended_at: Option<Time>,
    /// The `created_at` of the write.
    created_at: Time,
    /// The command of the write. Not every kind moves money.
    #[schema(examples("transfer", "create_hold"))]
    kind: &'static str,
    /// The terms, if the write is a transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    transfer: Option<TransferTerms>,
}

/// Look up the outcome of an earlier write.
///
/// `not_found` holds as of this read: an attempt that is still in flight, as in a proxy, may yet be applied.
/// `POST /v1/transfers/{id}/resolve` excludes that.
#[utoipa::path(get, path = "/v1/transfers/{id}", tag = "transfers", params(("id" = Id, Path), LookupQuery),
    responses((status = OK, description = "The write is recorded, as applied or rejected.", body = RecordedWrite)))]
pub(super) async fn get_transfer(
    State(gateway): SharedGateway,
    Path(Id(id)): Path<Id>,
    Query(query): Query<LookupQuery>,
) -> Result<Json<RecordedWrite>, Problem> {
    let created_at = query.created_at.map(|time| time.0);
    let client = &gateway.client;
    let lookup = client.build_lookup(id, created_at);
    describe_recorded_write(client, id, client.execute_operation(lookup).await?).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ResolutionRequest {
    /// The `created_at` of the write. Required unless its id is a UUIDv7.
    created_at: Option<Time>,
}

/// Make the outcome of an earlier write final, and look it up.
///
/// If the ledger has no write with the id, the id is recorded as `rejected` with the result `cancelled`, so that
/// no attempt is applied later, however long it is delayed. A write that the ledger has is not changed.
#[utoipa::path(post, path = "/v1/transfers/{id}/resolve", tag = "transfers", params(("id" = Id, Path)),
    responses((status = OK, description = "The id is recorded. `write.status` says whether a write was applied.", body = RecordedWrite)))]
pub(super) async fn resolve_transfer(
    State(gateway): SharedGateway,
    Path(id): Path<Id>,
    Json(request): Json<ResolutionRequest>,
) -> Result<Json<RecordedWrite>, Problem> {
    let client = gateway.client.with_shared_timeout();
    let write_id = parse_write_id(&id, &request.created_at)?;
    if request.created_at.is_none() {
        // The write may have had a date before its id's, and be forgotten. This look-up then fails as `too_old`.
        let lookup = client.build_lookup(write_id.id, None);
        let outcome = client.execute_operation(lookup).await?;
        // A cancellation would be recorded if the id left the index meanwhile.
        if matches!(outcome.detail, Detail::StoredWrite(_)) {
            return describe_recorded_write(&client, write_id.id, outcome).await;
        }
    }
    client
        .execute_operation(write_id.build_write(Command::CancelId))
        .await?;
    let outcome = client.execute_operation(write_id.build_lookup()).await?;
    describe_recorded_write(&client, write_id.id, outcome).await
}

/// `outcome` is that of the look-up of `id`.
async fn describe_recorded_write(
    client: &Client,
    id: OperationId,
    mut outcome: Outcome,
) -> Result<Json<RecordedWrite>, Problem> {
    let end;
    (outcome.result, end) = read_write_end(client, id, &outcome).await?;
    let write = WriteResult::from_answer(id, &Ok(outcome.clone()));
    let Detail::StoredWrite(stored) = outcome.detail else {
        let result = outcome.result;
        let detail = format!(
            "write {id}: {result}; a delayed attempt may still be applied, so POST /v1/transfers/{id}/resolve before paying under another id; \
             a delegate, an operator or a key without the role pay repeats the write instead"
        );
        return Err(Problem::new(StatusCode::NOT_FOUND, result.as_str(), detail));
    };
    Ok(Json(RecordedWrite {
        write,
        record_index: stored.record_index,
        executed_at: Time(stored.timestamp),
        end_record_index: end.map(|end| end.record_index),
        ended_at: end.map(|end| Time(end.timestamp)),
        created_at: Time(stored.created_at),
        kind: stored.kind.as_str(),
        transfer: stored
            .transfer
            .as_ref()
            .and_then(TransferTerms::from_transfer),
    }))
}
