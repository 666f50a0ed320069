//! Holds: reserve money, then post or void it.

use axum::Json;
use axum::extract::{Path, State};
use heronfield_formats::time::format_time;
use heronfield_protocol::operation::MAX_HOLD_TIMEOUT_US;
use heronfield_protocol::{
    Command, Detail, Digest, HoldPosting, HoldState, Operation, OperationId, ResultCode, Timestamp,
    Transfer,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::SharedGateway;
use super::groups::{GroupLeg, parse_group};
use super::problem::Problem;
use super::transfers::TransferTerms;
use super::values::{AccountNumber, CurrencyCode, Decimal, FieldError, Id, Time, parse_reference};
use super::writes::{
    WriteIdentity, WriteResponse, WriteResult, build_response, execute_write, parse_write_id,
};

const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

/// A reservation for a later transfer. `id` becomes the id of the hold.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct HoldRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    transfer: TransferTerms,
    /// The time after which the hold expires, at most 31 days.
    #[schema(minimum = 1, maximum = 2_678_400)]
    timeout_seconds: u32,
    /// Consents that any bank posts the hold within a group of exactly these legs.
    #[schema(min_items = 1, max_items = 16)]
    group_legs: Option<Vec<GroupLeg>>,
}

/// Reserve money.
#[utoipa::path(post, path = "/v1/holds", tag = "holds",
    responses((status = OK, description = "The hold was created.", body = WriteResult)))]
pub(super) async fn create_hold(
    State(gateway): SharedGateway,
    Json(request): Json<HoldRequest>,
) -> WriteResponse {
    let write_id = parse_write_id(&request.id, &request.created_at)?;
    let timeout_us = u64::from(request.timeout_seconds) * MICROSECONDS_PER_SECOND;
    if !(1..=MAX_HOLD_TIMEOUT_US).contains(&timeout_us) {
        let reason = format!(
            "expected 1 to {}",
            MAX_HOLD_TIMEOUT_US / MICROSECONDS_PER_SECOND
        );
        return Err(Problem::from_field("timeout_seconds", reason));
    }
    let transfer = request.transfer.parse_transfer()?;
    let group_digest = request
        .group_legs
        .as_deref()
        .map(|legs| compute_consent(legs, write_id.id, &transfer))
        .transpose()?;
    let hold = heronfield_protocol::Hold {
        transfer,
        timeout_us,
        group_digest,
    };
    execute_write(
        &gateway.client,
        write_id,
        Command::CreateHold(Box::new(hold)),
    )
    .await
}

/// Refuses a group that could never post the hold, which would reserve money to no purpose.
fn compute_consent(
    legs: &[GroupLeg],
    hold_id: OperationId,
    transfer: &Transfer,
) -> Result<Digest, Problem> {
    let group = parse_group("group_legs", legs, "")?;
    let posts_hold = |leg: &heronfield_protocol::GroupLeg| {
        leg.hold_id == Some(hold_id) && leg.build_transfer(transfer.reference.clone()) == *transfer
    };
    match group.legs.iter().any(posts_hold) {
        true => Ok(group.compute_digest()),
        false => Err(Problem::from_field(
            "group_legs",
            "no leg has this hold's id as hold_id and the terms of transfer",
        )),
    }
}

/// A reservation.
#[derive(Serialize, ToSchema)]
pub(super) struct Hold {
    hold_id: Id,
    debit_account: AccountNumber,
    credit_account: AccountNumber,
    amount: Decimal,
    currency: CurrencyCode,
    expires_at: Time,
    /// Whether a group may post the hold.
    is_group_consent: bool,
}

impl Hold {
    /// Describes the hold that the write `hold_id` created at `timestamp`.
    pub(super) fn from_command(
        hold_id: OperationId,
        hold: &heronfield_protocol::Hold,
        timestamp: Timestamp,
    ) -> Option<Self> {
        let currency = hold.transfer.currency?;
        Some(Self {
            hold_id: Id(hold_id),
            debit_account: AccountNumber(hold.transfer.debit_account),
            credit_account: AccountNumber(hold.transfer.credit_account),
            amount: Decimal::from_amount(hold.transfer.amount, currency),
            currency: CurrencyCode(currency),
            expires_at: Time(Timestamp(timestamp.0.saturating_add(hold.timeout_us))),
            is_group_consent: hold.group_digest.is_some(),
        })
    }
}

impl From<&HoldState> for Hold {
    fn from(hold: &HoldState) -> Self {
        Self {
            hold_id: Id(hold.hold_id),
            debit_account: AccountNumber(hold.debit_account),
            credit_account: AccountNumber(hold.credit_account),
            amount: Decimal::from_amount(hold.amount, hold.currency),
            currency: CurrencyCode(hold.currency),
            expires_at: Time(hold.expires_at),
            is_group_consent: hold.group_digest.is_some(),
        }
    }
}

/// Read a hold.
///
/// A hold that has ended is a 404 whose `code` says how: `hold_posted`, `hold_voided` or `hold_expired`.
/// Posting or voiding it has the same result. Once its end may have left the state, the read is `too_old`.
#[utoipa::path(get, path = "/v1/holds/{hold_id}", tag = "holds", params(("hold_id" = Id, Path)),
    responses((status = OK, description = "The hold is open.", body = Hold)))]
pub(super) async fn get_hold(
    State(gateway): SharedGateway,
    Path(Id(hold_id)): Path<Id>,
) -> Result<Json<Hold>, Problem> {
    let outcome = gateway
        .client
        .execute_operation(Operation::GetHold(hold_id))
        .await?;
    match outcome.detail {
        Detail::Hold(hold) => Ok(Json(Hold::from(&*hold))),
        Detail::EndedHold(end) => Err(Problem::from_failed_read(
            outcome.result,
            format_args!("hold {hold_id} ended at {}", format_time(end.ended_at)),
        )),
        _ => Err(Problem::from_failed_read(
            outcome.result,
            format_args!("hold {hold_id}"),
        )),
    }
}

/// The posting of a hold. It is a write of its own, with its own `id`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PostingRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    /// The part to transfer. The default is all of it.
    amount: Option<Decimal>,
    /// The currency of the hold. Required with `amount`.
    currency: Option<CurrencyCode>,
    /// Text for the receiver, at most 456 bytes of UTF-8.
    #[serde(default)]
    #[schema(max_length = 456)]
    reference: String,
}

/// Transfer all or part of a hold, and release the rest.
#[utoipa::path(post, path = "/v1/holds/{hold_id}/post", tag = "holds", params(("hold_id" = Id, Path)),
    responses((status = OK, description = "The transfer is applied.", body = WriteResult)))]
pub(super) async fn post_hold(
    State(gateway): SharedGateway,
    Path(Id(hold_id)): Path<Id>,
    Json(request): Json<PostingRequest>,
) -> WriteResponse {
    let write_id = parse_write_id(&request.id, &request.created_at)?;
    let reference = parse_reference(&request.reference)?;
    let Some(currency) = &request.currency else {
        if request.amount.is_some() {
            return Err(FieldError::new("currency", "required with amount").into());
        }
        let command = Command::PostHold {
            hold_id,
            amount: None,
            reference,
        };
        return execute_write(&gateway.client, write_id, command).await;
    };
    let posting = HoldPosting {
        hold_id,
        amount: request
            .amount
            .map(|amount| amount.to_amount(currency))
            .transpose()?,
        currency: currency.0,
        reference,
    };
    // A wrong currency must not use up the id. The ledger checks a hold that is not open yet.
    match gateway
        .client
        .execute_operation(Operation::GetHold(hold_id))
        .await
        .map(|outcome| outcome.detail)
    {
        Ok(Detail::Hold(hold)) if hold.currency != posting.currency => {
            return Err(Problem::from_field(
                "currency",
                format_args!("the hold is in {}", hold.currency),
            ));
        }
        Ok(_) => {}
        // These results show that the hold is not open.
        Err(error)
            if matches!(
                error.get_result_code(),
                Some(ResultCode::TooOld | ResultCode::Throttled)
            ) => {}
        Err(error) => return build_response(write_id, Err(error)),
    }
    let operation = write_id.build_posting(posting);
    build_response(write_id, gateway.client.execute_operation(operation).await)
}

/// Release a hold without a transfer.
#[utoipa::path(post, path = "/v1/holds/{hold_id}/void", tag = "holds", params(("hold_id" = Id, Path)),
    responses((status = OK, description = "The hold is released.", body = WriteResult)))]
pub(super) async fn void_hold(
    State(gateway): SharedGateway,
    Path(Id(hold_id)): Path<Id>,
    Json(request): Json<WriteIdentity>,
) -> WriteResponse {
    execute_write(
        &gateway.client,
        request.parse_write_id()?,
        Command::VoidHold(hold_id),
    )
    .await
}
