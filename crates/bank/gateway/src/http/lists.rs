//! The lists of the bank's accounts, open holds and keys.

use axum::Json;
use axum::extract::{Query, State};
use heronfield_protocol::BankId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SharedGateway;
use super::accounts::Account;
use super::holds::Hold;
use super::permissions::{Limit, RoleName, list_role_names};
use super::problem::Problem;
use super::values::{Id, KeyText, Time};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct AccountListQuery {
    /// The number of accounts to skip: the `next_offset` of the previous page.
    #[param(nullable = false, maximum = 4_294_967_295_u32)]
    offset: Option<u32>,
    /// The member whose list it is. Only a supervisor or a controller may name another than its own.
    #[param(nullable = false, maximum = 4_294_967_295_u32)]
    bank_id: Option<u32>,
}

/// Up to 500 accounts.
#[derive(Serialize, ToSchema)]
pub(super) struct AccountList {
    accounts: Vec<Account>,
    /// Absent on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    next_offset: Option<u32>,
}

/// List the bank's accounts in the order of opening, closed ones included.
///
/// Each page has the balances of its own moment.
#[utoipa::path(get, path = "/v1/accounts", tag = "accounts", params(AccountListQuery),
    responses((status = OK, description = "One page.", body = AccountList)))]
pub(super) async fn list_accounts(
    State(gateway): SharedGateway,
    Query(query): Query<AccountListQuery>,
) -> Result<Json<AccountList>, Problem> {
    let bank_id = query.bank_id.map_or(gateway.client.get_bank_id(), BankId);
    let page = gateway
        .client
        .list_bank_accounts(bank_id, query.offset.unwrap_or(0))
        .await?;
    Ok(Json(AccountList {
        accounts: page
            .entries
            .into_iter()
            .map(|state| Account::new(state, None))
            .collect(),
        next_offset: page.next,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct HoldListQuery {
    /// The `next_after` of the previous page.
    #[param(nullable = false)]
    after: Option<Id>,
    /// The member whose list it is. Only a supervisor or a controller may name another than its own.
    #[param(nullable = false, maximum = 4_294_967_295_u32)]
    bank_id: Option<u32>,
}

/// Up to 500 holds.
#[derive(Serialize, ToSchema)]
pub(super) struct HoldList {
    holds: Vec<Hold>,
    /// Absent on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    next_after: Option<Id>,
}

/// List the open holds that the bank has created, in the order of their ids.
#[utoipa::path(get, path = "/v1/holds", tag = "holds", params(HoldListQuery),
    responses((status = OK, description = "One page.", body = HoldList)))]
pub(super) async fn list_holds(
    State(gateway): SharedGateway,
    Query(query): Query<HoldListQuery>,
) -> Result<Json<HoldList>, Problem> {
    let bank_id = query.bank_id.map_or(gateway.client.get_bank_id(), BankId);
    let page = gateway
        .client
        .list_bank_holds(bank_id, query.after.map(|id| id.0))
        .await?;
    Ok(Json(HoldList {
        holds: page.entries.iter().map(Hold::from).collect(),
        next_after: page.next.map(Id),
    }))
}

/// A key that signs the bank's requests.
#[derive(Serialize, ToSchema)]
struct BankKey {
    public_key: KeyText,
    roles: Vec<RoleName>,
    /// The most that one of its writes may move or reserve.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    max_amount: Option<Limit>,
    /// Set if the key is being retired.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    valid_until: Option<Time>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct KeyList {
    keys: Vec<BankKey>,
}

/// List the bank's valid keys.
#[utoipa::path(get, path = "/v1/keys", tag = "membership",
    responses((status = OK, description = "The keys.", body = KeyList)))]
pub(super) async fn list_keys(State(gateway): SharedGateway) -> Result<Json<KeyList>, Problem> {
    let keys = gateway.client.list_keys().await?;
    let keys = keys.into_iter().map(|key| BankKey {
        public_key: KeyText(key.public_key),
        roles: list_role_names(key.permissions.roles),
        max_amount: key.permissions.max_amount.map(Limit::from),
        valid_until: key.expires_at.map(Time),
    });
    Ok(Json(KeyList {
        keys: keys.collect(),
    }))
}
