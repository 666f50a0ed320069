//! The bank's queued transfers. `POST /v1/transfers` with `queue_until` creates one.

use axum::Json;
use axum::extract::{Path, Query, State};
use heronfield_protocol::{BankId, Command, PaymentKey, QueueEntry};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SharedGateway;
use super::problem::Problem;
use super::values::{AccountNumber, CurrencyCode, Decimal, Id, Time};
use super::writes::{WriteIdentity, WriteResponse, WriteResult, execute_write, parse_write_id};

/// A transfer that waits for funds or for its date.
#[derive(Serialize, ToSchema)]
pub struct QueuedTransfer {
    debit_bank_id: u32,
    id: Id,
    debit_account: AccountNumber,
    credit_bank_id: u32,
    credit_account: AccountNumber,
    amount: Decimal,
    currency: CurrencyCode,
    is_urgent: bool,
    /// Set until the ledger has reached that time.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    not_before: Option<Time>,
    expires_at: Time,
}

impl From<&QueueEntry> for QueuedTransfer {
    fn from(
        &QueueEntry {
            terms,
            is_urgent,
            not_before,
        }: &QueueEntry,
    ) -> Self {
        Self {
            debit_bank_id: terms.bank_id.0,
            id: Id(terms.hold_id),
            debit_account: AccountNumber(terms.debit_account),
            credit_bank_id: terms.credit_bank_id.0,
            credit_account: AccountNumber(terms.credit_account),
            amount: Decimal::from_amount(terms.amount, terms.currency),
            currency: CurrencyCode(terms.currency),
            is_urgent,
            not_before: not_before.map(Time),
            expires_at: Time(terms.expires_at),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct QueueQuery {
    /// Whether to list the transfers to the bank instead of its own.
    #[serde(default)]
    is_incoming: bool,
    /// The `id` of the last transfer of the previous page.
    #[param(nullable = false)]
    after: Option<Id>,
    /// The `debit_bank_id` of that transfer. The default is the listed bank.
    #[param(nullable = false, maximum = 4_294_967_295_u32)]
    after_bank_id: Option<u32>,
    /// The member whose list it is. Only a supervisor or a controller may name another than its own.
    #[param(nullable = false, maximum = 4_294_967_295_u32)]
    bank_id: Option<u32>,
}

/// Up to 500 queued transfers, by paying bank and id.
#[derive(Serialize, ToSchema)]
pub(super) struct QueueList {
    transfers: Vec<QueuedTransfer>,
    /// Whether another page may follow.
    has_more: bool,
}

/// List the queued transfers from or to the bank.
#[utoipa::path(get, path = "/v1/queue", tag = "queue", params(QueueQuery),
    responses((status = OK, description = "One page.", body = QueueList)))]
pub(super) async fn list_queue(
    State(gateway): SharedGateway,
    Query(query): Query<QueueQuery>,
) -> Result<Json<QueueList>, Problem> {
    let bank_id = query.bank_id.map_or(gateway.client.get_bank_id(), BankId);
    let debit_bank_id = query.after_bank_id.map_or(bank_id, BankId);
    let after = query.after.map(|Id(id)| PaymentKey { debit_bank_id, id });
    let page = gateway
        .client
        .list_queue(bank_id, query.is_incoming, after)
        .await?;
    Ok(Json(QueueList {
        transfers: page.entries.iter().map(QueuedTransfer::from).collect(),
        has_more: page.next.is_some(),
    }))
}

/// Cancel a queued transfer of the bank.
///
/// If it has ended, the result says how, such as `already_settled`.
#[utoipa::path(post, path = "/v1/queue/{transfer_id}/cancel", tag = "queue", params(("transfer_id" = Id, Path)),
    responses((status = OK, description = "The transfer will never settle.", body = WriteResult)))]
pub(super) async fn cancel_queued_transfer(
    State(gateway): SharedGateway,
    Path(Id(id)): Path<Id>,
    Json(request): Json<WriteIdentity>,
) -> WriteResponse {
    execute_write(
        &gateway.client,
        request.parse_write_id()?,
        Command::CancelQueued(id),
    )
    .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PriorityRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    is_urgent: bool,
}

/// Change whether a queued transfer of the bank is urgent.
#[utoipa::path(post, path = "/v1/queue/{transfer_id}/priority", tag = "queue", params(("transfer_id" = Id, Path)),
    responses((status = OK, description = "The transfer has the priority.", body = WriteResult)))]
pub(super) async fn set_queue_priority(
    State(gateway): SharedGateway,
    Path(Id(id)): Path<Id>,
    Json(request): Json<PriorityRequest>,
) -> WriteResponse {
    let command = Command::SetUrgent {
        id,
        is_urgent: request.is_urgent,
    };
    execute_write(
        &gateway.client,
        parse_write_id(&request.id, &request.created_at)?,
        command,
    )
    .await
}
