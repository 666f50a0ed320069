//! Statements and receipts.

use std::str::FromStr;

use axum::Extension;
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, TryStreamExt};
use heronfield_client::{Client, QueryError, get_record_index};
use heronfield_iso20022::{DetailsSummary, PaymentDetails};
use heronfield_protocol::{AccountId, Amount, Currency, Receipt, Timestamp};
use heronfield_statement_export::{
    DetailedEntry, DetailedPage, StatementError, StatementExport, StatementFormat, open_statement,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::problem::Problem;
use super::shared_limit::SharedPermit;
use super::tokens::Caller;
use super::values::{AccountNumber, CurrencyCode, Decimal, Id, Time};
use super::{Gateway, SharedGateway};

impl From<StatementError> for Problem {
    fn from(error: StatementError) -> Self {
        match error {
            StatementError::StartUnavailable { result, .. }
            | StatementError::StartUnknown { result, .. } => Self::from_result(result, error),
            StatementError::Day(_) | StatementError::OpenDay(_) => Self::from_field("day", error),
            StatementError::Inconsistent
            | StatementError::TemporaryFile(_)
            | StatementError::TimeZone(_) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "no_reply", error)
            }
            StatementError::AmountTooLarge(_) | StatementError::NoAccount => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_request", error)
            }
            StatementError::Query(error) => error.into(),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct PeriodQuery {
    /// The first time included. The default is the start of the ledger. A time that the ledger does not reach
    /// within the timeout is refused.
    #[param(nullable = false)]
    from: Option<Time>,
    /// The first time excluded. The default is now. A time that the ledger does not reach within the
    /// timeout is refused.
    #[param(nullable = false)]
    to: Option<Time>,
}

impl PeriodQuery {
    fn to_timestamps(&self) -> Result<[Option<Timestamp>; 2], Problem> {
        match [&self.from, &self.to].map(|time| time.as_ref().map(|time| time.0)) {
            [Some(from), Some(to)] if from > to => Err(Problem::from_field(
                "from",
                "expected a time no later than `to`",
            )),
            period => Ok(period),
        }
    }
}

/// One movement of an account.
#[derive(Serialize, ToSchema)]
pub struct StatementEntry {
    /// The key of the entry: its position in the history, by which a receipt is requested.
    record_index: u64,
    sequence: u64,
    executed_at: Time,
    /// The id that the sender gave its write. It is no key: other senders may use it too, and the legs of a group
    /// share it and `sequence`.
    id: Id,
    /// Absent for funding by the operators.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    counterparty_account: Option<AccountNumber>,
    counterparty_bank_id: u32,
    /// Negative for a debit.
    amount: Decimal,
    /// The balance after this entry.
    balance: Decimal,
    /// The plain reference, followed by the remittance information of the details.
    reference: String,
    /// The details of the payment; for a return, those of its original.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    details: Option<DetailsSummary>,
    /// Why details are missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    details_error: Option<String>,
}

impl StatementEntry {
    /// Builds the JSON form of `entry`, whose account is in `currency`.
    pub fn new((entry, content): DetailedEntry, currency: Currency) -> Self {
        let details = match content.original {
            Some(_) => content
                .get_original()
                .and_then(|original| original.details.as_ref()?.as_ref().ok()),
            None => content.get_details(),
        };
        Self {
            record_index: entry.record_index,
            sequence: entry.sequence,
            executed_at: Time(entry.timestamp),
            id: Id(entry.id),
            counterparty_account: entry.counterparty_account.map(AccountNumber),
            counterparty_bank_id: entry.counterparty_bank_id.0,
            amount: Decimal::from_amount(entry.amount, currency),
            balance: Decimal::from_amount(entry.balance, currency),
            reference: entry.reference,
            details: details.map(PaymentDetails::to_summary),
            details_error: content.describe_error().map(str::to_owned),
        }
    }
}

async fn describe_page(
    client: &Client,
    mut page: DetailedPage,
    currency: Currency,
) -> Result<Vec<StatementEntry>, QueryError> {
    let mut entries = Vec::new();
    loop {
        let batch = page.read_entries(client).await?;
        if batch.is_empty() {
            return Ok(entries);
        }
        entries.extend(
            batch
                .into_iter()
                .map(|entry| StatementEntry::new(entry, currency)),
        );
    }
}

/// Up to 1,000 consecutive entries.
#[derive(Serialize, ToSchema)]
pub(super) struct StatementPage {
    entries: Vec<StatementEntry>,
    /// The token of the next page, which may be empty. Absent on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    next_page: Option<String>,
}

/// A statement: `opening_balance` plus the entries of all pages equals `closing_balance`.
#[derive(Serialize, ToSchema)]
pub(super) struct Statement {
    account_id: AccountNumber,
    currency: CurrencyCode,
    opening_balance: Decimal,
    closing_balance: Decimal,
    first_page: StatementPage,
}

/// All that is needed to continue a statement, so that any gateway can serve the next page.
struct PageToken {
    account_id: AccountId,
    currency: Currency,
    start_index: u64,
    /// A cursor, so that no page comes from another history than the balances.
    end_cursor: u64,
    balance: Amount,
}

impl PageToken {
    fn format_token(&self) -> String {
        let Self {
            account_id,
            currency,
            start_index,
            end_cursor,
            balance,
        } = self;
        format!(
            "{account_id}.{currency}.{start_index}.{end_cursor}.{}",
            balance.0
        )
    }

    fn parse_token(text: &str) -> Option<Self> {
        fn parse_next<T: FromStr>(parts: &mut std::str::SplitN<char>) -> Option<T> {
            parts.next()?.parse().ok()
        }
        let parts = &mut text.splitn(5, '.');
        Some(Self {
            account_id: parse_next(parts)?,
            currency: parse_next(parts)?,
            start_index: parse_next(parts)?,
            end_cursor: parse_next(parts)?,
            balance: Amount(parse_next(parts)?),
        })
    }

    async fn read_page(mut self, client: &Client) -> Result<StatementPage, Problem> {
        let (end_index, mut entries) = (get_record_index(self.end_cursor), Vec::new());
        // A page may be empty, so a long search for the next entry continues in the next request.
        let mut is_end_checked = false;
        let started_at = std::time::Instant::now();
        let max_duration = client.get_limits().timeout / 2;
        while entries.is_empty()
            && self.start_index < end_index
            && started_at.elapsed() <= max_duration
        {
            let page = client
                .read_page(
                    Some(self.account_id),
                    self.start_index..end_index,
                    heronfield_client::Statement::FIRST_PAGE_ENTRIES,
                )
                .await?;
            client
                .read_lineage()
                .await?
                .resolve_cursor(self.end_cursor)?;
            let mut plain_entries = Vec::new();
            for (index, record) in page.entries.iterate_records() {
                let entry = heronfield_client::StatementEntry::from_record(
                    index,
                    &record,
                    self.account_id,
                    self.balance,
                )
                .ok_or(QueryError::MalformedReply)?;
                self.balance = entry.balance;
                plain_entries.push(entry);
            }
            entries = describe_page(
                client,
                DetailedPage::new(plain_entries, page.entries),
                self.currency,
            )
            .await?;
            if entries.is_empty() && !std::mem::replace(&mut is_end_checked, true) {
                let record_count = client.find_range(None, None, None).await?.record_count;
                if end_index > record_count {
                    let reason =
                        format!("its end is beyond the history of record_count={record_count}");
                    return Err(Problem::from_field("next_page", reason));
                }
            }
            if page.end_index <= self.start_index {
                return Err(QueryError::Refused(heronfield_protocol::ResultCode::NotFound).into());
            }
            self.start_index = page.end_index;
        }
        Ok(self.build_page(entries, end_index))
    }

    /// Returns the page of `entries`, which end where this token starts.
    fn build_page(&self, entries: Vec<StatementEntry>, end_index: u64) -> StatementPage {
        StatementPage {
            entries,
            next_page: (self.start_index < end_index).then(|| self.format_token()),
        }
    }
}

/// Read the balances and the first entries of a statement.
#[utoipa::path(get, path = "/v1/accounts/{account_id}/statement", tag = "statements",
    params(("account_id" = AccountNumber, Path), PeriodQuery),
    responses((status = OK, description = "The statement.", body = Statement)))]
pub(super) async fn get_statement(
    State(gateway): SharedGateway,
    Path(AccountNumber(account_id)): Path<AccountNumber>,
    Query(period): Query<PeriodQuery>,
) -> Result<Json<Statement>, Problem> {
    let [from, to] = period.to_timestamps()?;
    let mut statement = open_statement(&gateway.client, account_id, from, to).await?;
    let currency = statement.currency;
    let (entries, records) = statement.read_records().await?.unwrap_or_default();
    let entries = describe_page(
        &gateway.client,
        DetailedPage::new(entries, records),
        currency,
    )
    .await?;
    let (start_index, balance) = statement.get_cursor();
    let token = PageToken {
        account_id,
        currency,
        start_index,
        end_cursor: statement.find_end_cursor().await?,
        balance,
    };
    Ok(Json(Statement {
        account_id: AccountNumber(account_id),
        currency: CurrencyCode(currency),
        opening_balance: Decimal::from_amount(statement.opening_balance, currency),
        closing_balance: Decimal::from_amount(statement.closing_balance, currency),
        first_page: token.build_page(entries, statement.range.end_index),
    }))
}

/// Read the next entries of a statement.
#[utoipa::path(get, path = "/v1/statement-pages/{next_page}", tag = "statements", params(("next_page" = String, Path)),
    responses((status = OK, description = "The page.", body = StatementPage)))]
pub(super) async fn get_statement_page(
    State(gateway): SharedGateway,
    Path(text): Path<String>,
) -> Result<Json<StatementPage>, Problem> {
    let token = PageToken::parse_token(&text).ok_or_else(|| {
        Problem::from_field("next_page", "expected the token from the previous page")
    })?;
    Ok(Json(token.read_page(&gateway.client).await?))
}

/// Export a whole statement as CSV.
#[utoipa::path(get, path = "/v1/accounts/{account_id}/statement.csv", tag = "statements",
    params(("account_id" = AccountNumber, Path), PeriodQuery),
    responses((status = OK, description = "One row per entry.", body = String, content_type = "text/csv")))]
pub(super) async fn export_csv_statement(
    Extension(caller): Extension<Caller>,
    State(gateway): SharedGateway,
    Path(account): Path<AccountNumber>,
    Query(period): Query<PeriodQuery>,
    version: Version,
) -> Result<Response, Problem> {
    let body = stream_statement(
        &gateway,
        &caller,
        version,
        account.0,
        period,
        StatementFormat::Csv,
    )
    .await?;
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], body).into_response())
}

/// Export a whole statement as camt.053.
#[utoipa::path(get, path = "/v1/accounts/{account_id}/statement.xml", tag = "statements",
    params(("account_id" = AccountNumber, Path), PeriodQuery),
    responses((status = OK, description = "A camt.053.001.08.", body = String, content_type = "application/xml")))]
pub(super) async fn export_camt053_statement(
    Extension(caller): Extension<Caller>,
    State(gateway): SharedGateway,
    Path(account): Path<AccountNumber>,
    Query(period): Query<PeriodQuery>,
    version: Version,
) -> Result<Response, Problem> {
    let body = stream_statement(
        &gateway,
        &caller,
        version,
        account.0,
        period,
        StatementFormat::Camt053,
    )
    .await?;
    Ok(([(header::CONTENT_TYPE, "application/xml")], body).into_response())
}

pub(super) fn acquire_export_permit(
    gateway: &Gateway,
    caller: &Caller,
    version: Version,
) -> Result<SharedPermit, Problem> {
    if version < Version::HTTP_11 {
        return Err(Problem::new(
            StatusCode::HTTP_VERSION_NOT_SUPPORTED,
            "invalid_request",
            "HTTP/1.0 cannot show that an export is incomplete; use HTTP/1.1, in nginx with `proxy_http_version 1.1`",
        ));
    }
    gateway.acquire_stream_permit(caller)
}

/// Reads the first of `chunks` before the response starts, so that its error is a problem document. A later error aborts
/// the response, so that a partial file never looks complete.
pub(super) async fn start_export_body(
    chunks: impl Stream<Item = Result<Vec<u8>, StatementError>> + Send + 'static,
) -> Result<Body, Problem> {
    let mut chunks = Box::pin(chunks.fuse());
    let first_chunk = chunks.try_next().await?;
    let later_chunks =
        chunks.inspect_err(|error| tracing::warn!(%error, "a statement export is aborted"));
    let chunks = futures_util::stream::iter(first_chunk.map(Ok)).chain(later_chunks);
    Ok(Body::from_stream(chunks))
}

async fn stream_statement(
    gateway: &Gateway,
    caller: &Caller,
    version: Version,
    account_id: AccountId,
    period: PeriodQuery,
    format: StatementFormat,
) -> Result<Body, Problem> {
    let permit = acquire_export_permit(gateway, caller, version)?;
    let [from, to] = period.to_timestamps()?;
    let export = StatementExport::new(
        &gateway.client,
        open_statement(&gateway.client, account_id, from, to).await?,
        from,
        to,
        format,
    );
    let chunks = futures_util::stream::try_unfold((export, permit), |(mut export, permit)| async {
        Ok::<_, StatementError>(
            export
                .read_chunk()
                .await?
                .map(|chunk| (chunk, (export, permit))),
        )
    });
    start_export_body(chunks).await
}

/// Get transferable proof of a record.
///
/// Anyone with the genesis file can check it with `heronfield receipt verify`.
#[utoipa::path(get, path = "/v1/receipts/{record_index}", tag = "statements", params(("record_index" = u64, Path)),
    responses((status = OK, description = "The verified receipt.", body = Object)))]
pub(super) async fn get_receipt(
    State(gateway): SharedGateway,
    Path(record_index): Path<u64>,
) -> Result<Json<Receipt>, Problem> {
    Ok(Json(gateway.client.get_receipt(record_index).await?))
}
