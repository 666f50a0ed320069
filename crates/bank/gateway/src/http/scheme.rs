//! The scheme's operations, on the gateway of a delegate. A supervisor's feed is `/v1/feed`.

use axum::Json;
use axum::extract::{Query, State};
use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::scheme::MAX_POSITION_COUNT;
use heronfield_protocol::{
    AccountAmount, BankId, BankRestriction, BankStatus, Command, Currency, DelegateState, Funding,
    PositionList, Timestamp,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SharedGateway;
use super::permissions::Limit;
use super::problem::Problem;
use super::values::{AccountNumber, CurrencyCode, Decimal, Id, KeyText, Time, parse_reference};
use super::writes::{WriteResponse, WriteResult, execute_write, parse_write_id};

/// Whether money can move on a member's accounts.
#[derive(Serialize, ToSchema)]
pub struct MemberStatus {
    is_suspended: bool,
    is_debit_restricted: bool,
    is_credit_restricted: bool,
    /// Set while the operators have not confirmed a controller's restriction of debits.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    debit_restriction_lapses_at: Option<Time>,
    /// The same for credits.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    credit_restriction_lapses_at: Option<Time>,
}

impl From<BankStatus> for MemberStatus {
    fn from(status: BankStatus) -> Self {
        let get_lapse =
            |end: Option<Timestamp>| end.filter(|&end| end != BankStatus::CONFIRMED).map(Time);
        Self {
            is_suspended: status.is_suspended,
            is_debit_restricted: status.debits_restricted_until.is_some(),
            is_credit_restricted: status.credits_restricted_until.is_some(),
            debit_restriction_lapses_at: get_lapse(status.debits_restricted_until),
            credit_restriction_lapses_at: get_lapse(status.credits_restricted_until),
        }
    }
}

/// The sums of one member's accounts.
#[derive(Serialize, ToSchema)]
struct MemberPosition {
    bank_id: u32,
    balance: Decimal,
    /// Its open holds and pending payments.
    held: Decimal,
    credit_limit: Decimal,
    /// Its queued and scheduled transfers.
    queued: Decimal,
    status: MemberStatus,
}

/// The positions of the members after one write.
#[derive(Serialize, ToSchema)]
pub struct SchemePositions {
    currency: CurrencyCode,
    /// The position of that write in the ledger's order.
    sequence: u64,
    /// The positions include exactly the events with a lower `record_index`.
    record_count: u64,
    /// Minus the sum of all members' balances.
    issuance_balance: Decimal,
    positions: Vec<MemberPosition>,
    /// Set only if the page has 5,000 members. The next page has its own `sequence`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    next_offset: Option<u32>,
}

impl SchemePositions {
    /// Describes `list`, which was read for `currency` from `offset`.
    pub fn new(list: &PositionList, currency: Currency, offset: u32) -> Self {
        let format_sum = |minor_units| Decimal(format_minor_units(minor_units, currency));
        let positions = list.positions.iter().map(|position| MemberPosition {
            bank_id: position.bank_id.0,
            balance: format_sum(position.balance),
            held: format_sum(position.held),
            credit_limit: format_sum(position.credit_limit),
            queued: format_sum(position.queued),
            status: position.status.into(),
        });
        Self {
            currency: CurrencyCode(currency),
            sequence: list.sequence,
            record_count: list.record_count,
            issuance_balance: format_sum(list.issuance_balance),
            next_offset: (positions.len() == MAX_POSITION_COUNT)
                .then(|| offset.saturating_add(MAX_POSITION_COUNT as u32)),
            positions: positions.collect(),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct PositionQuery {
    currency: CurrencyCode,
    /// The `next_offset` of the previous page.
    #[param(nullable = false, maximum = 4_294_967_295_u32)]
    offset: Option<u32>,
}

/// Read the positions of all members at one sequence.
///
/// The gateway must be that of a supervisor, a controller or an operator.
#[utoipa::path(get, path = "/v1/scheme/positions", tag = "scheme", params(PositionQuery),
    responses((status = OK, description = "The positions.", body = SchemePositions)))]
pub(super) async fn list_positions(
    State(gateway): SharedGateway,
    Query(query): Query<PositionQuery>,
) -> Result<Json<SchemePositions>, Problem> {
    let (currency, offset) = (query.currency.0, query.offset.unwrap_or(0));
    let list = gateway.client.list_positions(currency, offset).await?;
    Ok(Json(SchemePositions::new(&list, currency, offset)))
}

/// A key that has a role of the scheme.
#[derive(Serialize, ToSchema)]
pub struct Delegate {
    delegate_id: u32,
    public_key: KeyText,
    /// `supervisor`, `controller` or `funder`.
    role: &'static str,
    valid_until: Time,
    /// The most that a funder moves in both directions per UTC day.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    daily_limit: Option<Limit>,
    /// What it has moved today.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    daily_total: Option<Decimal>,
}

impl From<&DelegateState> for Delegate {
    fn from(
        &DelegateState {
            delegation,
            daily_total,
        }: &DelegateState,
    ) -> Self {
        let limit = delegation.role.get_daily_limit();
        Self {
            delegate_id: delegation.delegate_id.0,
            public_key: KeyText(delegation.public_key),
            role: delegation.role.as_str(),
            valid_until: Time(delegation.expires_at),
            daily_limit: limit.map(Limit::from),
            daily_total: limit.map(|limit| Decimal::from_amount(daily_total, limit.currency)),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct DelegateList {
    delegates: Vec<Delegate>,
}

/// List the valid delegations.
///
/// The gateway must be that of a delegate or an operator.
#[utoipa::path(get, path = "/v1/scheme/delegates", tag = "scheme",
    responses((status = OK, description = "The delegations.", body = DelegateList)))]
pub(super) async fn list_delegates(
    State(gateway): SharedGateway,
) -> Result<Json<DelegateList>, Problem> {
    let states = gateway.client.list_delegates().await?;
    let delegates = states.iter().map(Delegate::from).collect();
    Ok(Json(DelegateList { delegates }))
}

/// Which movements on a bank's accounts stop.
#[derive(Clone, Copy, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum RestrictedMovements {
    Debits,
    Credits,
    All,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct RestrictionRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    #[schema(maximum = 4_294_967_295_u32)]
    bank_id: u32,
    movements: RestrictedMovements,
}

/// Stop the debits or credits of a member for 24 hours.
///
/// The gateway must be a controller's. Only the operators can lift the restriction or make it last longer.
#[utoipa::path(post, path = "/v1/scheme/restrictions", tag = "scheme",
    responses((status = OK, description = "The restriction applies to every later write.", body = WriteResult)))]
pub(super) async fn restrict_bank(
    State(gateway): SharedGateway,
    Json(request): Json<RestrictionRequest>,
) -> WriteResponse {
    let command = Command::Restrict(BankRestriction {
        bank_id: BankId(request.bank_id),
        has_debits: request.movements != RestrictedMovements::Credits,
        has_credits: request.movements != RestrictedMovements::Debits,
    });
    let write_id = parse_write_id(&request.id, &request.created_at)?;
    execute_write(&gateway.client, write_id, command).await
}

/// `fund` credits the account from the issuance account, and `defund` debits it.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum FundingAction {
    Fund,
    Defund,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct FundingRequest {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
    action: FundingAction,
    account_id: AccountNumber,
    amount: Decimal,
    currency: CurrencyCode,
    /// Text for the account's statement, such as the id of the payment outside the ledger. At most 456 bytes.
    #[serde(default)]
    reference: String,
}

/// Fund or defund an account.
///
/// The gateway must be a funder's. Beyond its daily limit the answer is `limit_exceeded`.
#[utoipa::path(post, path = "/v1/scheme/fundings", tag = "scheme",
    responses((status = OK, description = "The money has moved.", body = WriteResult)))]
pub(super) async fn create_funding(
    State(gateway): SharedGateway,
    Json(request): Json<FundingRequest>,
) -> WriteResponse {
    let funding = Box::new(Funding {
        terms: AccountAmount {
            account_id: request.account_id.0,
            amount: request.amount.to_amount(&request.currency)?,
            currency: request.currency.0,
        },
        reference: parse_reference(&request.reference)?,
    });
    let command = match request.action {
        FundingAction::Fund => Command::Fund(funding),
        FundingAction::Defund => Command::Defund(funding),
    };
    let write_id = parse_write_id(&request.id, &request.created_at)?;
    execute_write(&gateway.client, write_id, command).await
}
