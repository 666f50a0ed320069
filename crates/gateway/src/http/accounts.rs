//! Accounts.

use axum::Json;
use axum::extract::{Path, State};
use heronfield_protocol::{AccountState, Detail, Operation};
use serde::Serialize;
use utoipa::ToSchema;

use super::SharedGateway;
use super::problem::Problem;
use super::values::{AccountNumber, CurrencyCode, Decimal};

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
    /// The position of the last write before this read.
    sequence: u64,
}

impl Account {
    fn new(state: AccountState, sequence: u64) -> Self {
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
        .execute(Operation::GetAccount(account_id))
        .await?;
    match outcome.detail {
        Detail::Account(state) => Ok(Json(Account::new(state, outcome.sequence))),
        _ => Err(Problem::from_failed_read(
            outcome.result,
            format_args!("account {account_id}"),
        )),
    }
}
