//! The bank's keys, and the directory of members.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use heronfield_client::WriteId;
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{Command, Detail, KeyGrant, NewKey, Operation};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::permissions::{Limit, RoleName, parse_permissions};
use super::problem::Problem;
use super::scheme::MemberStatus;
use super::values::{AccountNumber, CurrencyCode, Id, KeyText, MemberName, SignatureText, Time};
use super::writes::{WriteResponse, WriteResult, execute_write, parse_write_id};
use super::{Gateway, SharedGateway};

/// A member bank, as ISO 20022 payments find it.
#[derive(Serialize, ToSchema)]
pub(super) struct Member {
    bank_id: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    bic: Option<String>,
    /// Absent if the bank has none in this currency.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    settlement_account: Option<AccountNumber>,
    status: MemberStatus,
}

/// Find a member, its settlement account and its status.
#[utoipa::path(get, path = "/v1/banks/{name}/{currency}", tag = "membership",
    params(("name" = MemberName, Path), ("currency" = CurrencyCode, Path)),
    responses((status = OK, description = "The member.", body = Member)))]
pub(super) async fn find_bank(
    State(gateway): SharedGateway,
    Path(path): Path<(MemberName, CurrencyCode)>,
) -> Result<Json<Member>, Problem> {
    let (MemberName(name), CurrencyCode(currency)) = path;
    let outcome = gateway
        .client
        .execute_operation(Operation::FindBank { name, currency })
        .await?;
    match outcome.detail {
        Detail::Bank(entry) => Ok(Json(Member {
            bank_id: entry.bank_id.0,
            bic: entry.bic.map(String::from),
            settlement_account: entry.settlement_account.map(AccountNumber),
            status: gateway
                .client
                .get_bank_status(entry.bank_id)
                .await?
                .unwrap_or_default()
                .into(),
        })),
        _ => Err(Problem::from_failed_read(
            outcome.result,
            format_args!("bank {name}"),
        )),
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewKeyRequest {
    /// The proof of possession, as `heronfield bank prove-key` prints it.
    proof: SignatureText,
    /// What the key may send. By default it has all roles.
    roles: Option<Vec<RoleName>>,
    /// The most that one of its writes may move or reserve.
    max_amount: Option<Limit>,
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
}

/// Add a key to the bank.
///
/// The gateway must run with `--allow-key-changes`.
#[utoipa::path(post, path = "/v1/keys/{public_key}/add", tag = "membership", params(("public_key" = KeyText, Path)),
    responses((status = OK, description = "The key is valid from the next block.", body = WriteResult)))]
pub(super) async fn add_key(
    State(gateway): SharedGateway,
    Path(KeyText(public_key)): Path<KeyText>,
    Json(request): Json<NewKeyRequest>,
) -> WriteResponse {
    let SignatureText(proof) = request.proof;
    let grant = KeyGrant {
        new_key: NewKey { public_key, proof },
        permissions: parse_permissions(request.roles, request.max_amount)?,
    };
    change_keys(
        &gateway,
        parse_write_id(&request.id, &request.created_at)?,
        grant.into(),
    )
    .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct RetirementRequest {
    /// How long the key stays valid.
    overlap_seconds: u32,
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
}

/// End one of the bank's keys; one with all roles and no limit must remain.
///
/// The gateway must run with `--allow-key-changes`.
#[utoipa::path(post, path = "/v1/keys/{public_key}/retire", tag = "membership", params(("public_key" = KeyText, Path)),
    responses((status = OK, description = "The key ends after the overlap.", body = WriteResult)))]
pub(super) async fn retire_key(
    State(gateway): SharedGateway,
    Path(KeyText(public_key)): Path<KeyText>,
    Json(request): Json<RetirementRequest>,
) -> WriteResponse {
    let overlap_us = convert_to_microseconds(Duration::from_secs(request.overlap_seconds.into()));
    let write_id = parse_write_id(&request.id, &request.created_at)?;
    change_keys(
        &gateway,
        write_id,
        Command::RetireKey {
            public_key,
            overlap_us,
        },
    )
    .await
}

async fn change_keys(gateway: &Gateway, write_id: WriteId, command: Command<'_>) -> WriteResponse {
    if !gateway.can_change_keys {
        let detail = "this gateway runs without --allow-key-changes";
        return Err(Problem::new(
            StatusCode::FORBIDDEN,
            "key_changes_disabled",
            detail,
        ));
    }
    execute_write(&gateway.client, write_id, command).await
}
