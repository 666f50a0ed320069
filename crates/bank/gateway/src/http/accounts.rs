//! Accounts and positions.

use axum::Json;
use axum::extract::{Path, State};
use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::{AccountState, Command, Detail, Operation};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::SharedGateway;
use super::problem::Problem;
use super::values::{AccountNumber, CurrencyCode, Decimal, Id, Time};
use super::writes::{WriteIdentity, WriteResponse, WriteResult, execute_write, parse_write_id};

/// One of the bank's accounts.
#[derive(Serialize, ToSchema)]
pub(super) struct Account {
    account_id: AccountNumber,
    currency: CurrencyCode,
    balance: Decimal,
    /// The sum of the open holds.
    held: Decimal,
    /// How far below zero `balance - held` may go.
    credit_limit: Decimal,
    is_debit_blocked: bool,
    is_credit_blocked: bool,
    is_closed: bool,
    /// The position of the last write before this read. Absent in a list.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    sequence: Option<u64>,
}

impl Account {
    pub(super) fn new(state: AccountState, sequence: Option<u64>) -> Self {
        let format_amount = |amount| Decimal::from_amount(amount, state.currency);
        Self {
            account_id: AccountNumber(state.account_id),
            currency: CurrencyCode(state.currency),
            balance: format_amount(state.balance),
            held: format_amount(state.held),
            credit_limit: format_amount(state.credit_limit),
            is_debit_blocked: state.is_debit_blocked,
            is_credit_blocked: state.is_credit_blocked,
            is_closed: state.is_closed,
            sequence,
        }
    }
}

/// Read an account.
///
/// The answer reflects every write that was saved before the request.
#[utoipa::path(get, path = "/v1/accounts/{account_id}", tag = "accounts", params(("account_id" = AccountNumber, Path)),
    responses((status = OK, description = "The account.", body = Account)))]
pub(super) async fn get_account(
    State(gateway): SharedGateway,
    Path(AccountNumber(account_id)): Path<AccountNumber>,
) -> Result<Json<Account>, Problem> {
    let outcome = gateway
        .client
        .execute_operation(Operation::GetAccount(account_id))
        .await?;
    match outcome.detail {
        Detail::Account(state) => Ok(Json(Account::new(state, Some(outcome.sequence)))),
        _ => Err(Problem::from_failed_read(
            outcome.result,
            format_args!("account {account_id}"),
        )),
    }
}

/// A new account, with no balance and no credit limit.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct OpeningRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    account_id: AccountNumber,
    currency: CurrencyCode,
}

/// Open an account.
#[utoipa::path(post, path = "/v1/accounts", tag = "accounts",
    responses((status = OK, description = "The account was opened.", body = WriteResult)))]
pub(super) async fn open_account(
    State(gateway): SharedGateway,
    Json(request): Json<OpeningRequest>,
) -> WriteResponse {
    let command = Command::OpenAccount {
        account_id: request.account_id.0,
        currency: request.currency.0,
    };
    execute_write(
        &gateway.client,
        parse_write_id(&request.id, &request.created_at)?,
        command,
    )
    .await
}

/// Both block settings of an account.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct BlocksRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    is_debit_blocked: bool,
    is_credit_blocked: bool,
}

/// Block or unblock an account.
#[utoipa::path(post, path = "/v1/accounts/{account_id}/blocks", tag = "accounts", params(("account_id" = AccountNumber, Path)),
    responses((status = OK, description = "The settings were replaced.", body = WriteResult)))]
pub(super) async fn set_account_blocks(
    State(gateway): SharedGateway,
    Path(AccountNumber(account_id)): Path<AccountNumber>,
    Json(request): Json<BlocksRequest>,
) -> WriteResponse {
    let BlocksRequest {
        id,
        created_at,
        is_debit_blocked,
        is_credit_blocked,
    } = request;
    let command = Command::SetAccountBlocks {
        account_id,
        is_debit_blocked,
        is_credit_blocked,
    };
    execute_write(&gateway.client, parse_write_id(&id, &created_at)?, command).await
}

/// Close an account for good.
///
/// It must have no balance and no open hold.
#[utoipa::path(post, path = "/v1/accounts/{account_id}/close", tag = "accounts", params(("account_id" = AccountNumber, Path)),
    responses((status = OK, description = "The account is closed.", body = WriteResult)))]
pub(super) async fn close_account(
    State(gateway): SharedGateway,
    Path(AccountNumber(account_id)): Path<AccountNumber>,
    Json(request): Json<WriteIdentity>,
) -> WriteResponse {
    execute_write(
        &gateway.client,
        request.parse_write_id()?,
        Command::CloseAccount(account_id),
    )
    .await
}

/// The sum of the bank's balances in one currency.
#[derive(Serialize, ToSchema)]
pub(super) struct Position {
    currency: CurrencyCode,
    balance: Decimal,
    /// The position of the last write before this read.
    sequence: u64,
}

/// Read the bank's net position.
#[utoipa::path(get, path = "/v1/positions/{currency}", tag = "accounts", params(("currency" = CurrencyCode, Path)),
    responses((status = OK, description = "The position.", body = Position)))]
pub(super) async fn get_position(
    State(gateway): SharedGateway,
    Path(CurrencyCode(currency)): Path<CurrencyCode>,
) -> Result<Json<Position>, Problem> {
    let outcome = gateway
        .client
        .execute_operation(Operation::GetPosition(currency))
        .await?;
    let Detail::Position(minor_units) = outcome.detail else {
        return Err(Problem::from_failed_read(
            outcome.result,
            format_args!("position in {currency}"),
        ));
    };
    Ok(Json(Position {
        currency: CurrencyCode(currency),
        balance: Decimal(format_minor_units(minor_units, currency)),
        sequence: outcome.sequence,
    }))
}
