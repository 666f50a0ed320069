//! All-or-nothing groups of transfers.

use axum::Json;
use axum::extract::State;
use heronfield_protocol::{Command, Group};
use serde::Deserialize;
use utoipa::ToSchema;

use super::SharedGateway;
use super::problem::Problem;
use super::values::{AccountNumber, CurrencyCode, Decimal, Id, Time, parse_reference};
use super::writes::{WriteResponse, WriteResult, execute_write, parse_write_id};

/// One transfer of a group.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct GroupLeg {
    debit_account: AccountNumber,
    credit_account: AccountNumber,
    amount: Decimal,
    currency: CurrencyCode,
    /// The hold by which the debited bank consented. Required unless that bank submits the group.
    hold_id: Option<Id>,
}

/// Transfers that take effect together or not at all. They may differ in currency.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct GroupRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    #[schema(min_items = 1, max_items = 16)]
    legs: Vec<GroupLeg>,
    /// Text for the receivers, at most 456 bytes of UTF-8.
    #[serde(default)]
    #[schema(max_length = 456)]
    reference: String,
}

/// Converts the array in the field `list_name`.
pub(super) fn parse_group<'a>(
    list_name: &str,
    legs: &[GroupLeg],
    reference: &'a str,
) -> Result<Group<'a>, Problem> {
    let parse_leg = |(index, leg): (usize, &GroupLeg)| {
        Ok(heronfield_protocol::GroupLeg {
            debit_account: leg.debit_account.0,
            credit_account: leg.credit_account.0,
            amount: leg
                .amount
                .to_amount(&leg.currency)
                .map_err(|error| error.into_element_problem(list_name, index))?,
            currency: leg.currency.0,
            hold_id: leg.hold_id.as_ref().map(|id| id.0),
        })
    };
    let legs = legs
        .iter()
        .enumerate()
        .map(parse_leg)
        .collect::<Result<Vec<_>, Problem>>()?;
    let legs = legs
        .try_into()
        .map_err(|error| Problem::from_field(list_name, error))?;
    Ok(Group {
        legs,
        reference: parse_reference(reference)?,
    })
}

/// Execute several transfers atomically.
#[utoipa::path(post, path = "/v1/groups", tag = "transfers",
    responses((status = OK, description = "Every leg is applied.", body = WriteResult)))]
pub(super) async fn create_group(
    State(gateway): SharedGateway,
    Json(request): Json<GroupRequest>,
) -> WriteResponse {
    let write_id = parse_write_id(&request.id, &request.created_at)?;
    let group = parse_group("legs", &request.legs, &request.reference)?;
    execute_write(&gateway.client, write_id, Command::TransferGroup(group)).await
}
