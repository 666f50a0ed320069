//! The statement of a business day for all of the bank's accounts.

use axum::Extension;
use axum::extract::{Path, State};
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use heronfield_formats::business_day::parse_date;
use heronfield_statement_export::{
    AccountSummary, DayExport, DayFormat, DaySelection, DaySummary, StatementError,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::problem::Problem;
use super::statements::{acquire_export_permit, start_export_body};
use super::tokens::Caller;
use super::{Gateway, SharedGateway};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct DayPath {
    /// A day that has ended, as `YYYY-MM-DD` in the network's time zone; `previous` for the last of those;
    /// or `current` for today so far.
    #[param(example = "previous")]
    day: String,
}

/// The balances and totals of a business day.
#[derive(Serialize, ToSchema)]
struct DayBalances {
    accounts: Vec<AccountSummary>,
    #[serde(flatten)]
    summary: DaySummary,
}

/// Export a business day of all accounts as camt.053, or the current one as camt.052.
#[utoipa::path(get, path = "/v1/days/{day}/statement.xml", tag = "statements", params(DayPath),
    responses((status = OK, description = "A camt.053.001.08 or camt.052.001.08.", body = String, content_type = "application/xml")))]
pub(super) async fn export_xml_day(
    Extension(caller): Extension<Caller>,
    State(gateway): SharedGateway,
    Path(path): Path<DayPath>,
    version: Version,
) -> Result<Response, Problem> {
    stream_day(&gateway, &caller, version, path, DayFormat::Xml).await
}

/// Export a business day of all accounts as CSV.
#[utoipa::path(get, path = "/v1/days/{day}/statement.csv", tag = "statements", params(DayPath),
    responses((status = OK, description = "One row per entry.", body = String, content_type = "text/csv")))]
pub(super) async fn export_csv_day(
    Extension(caller): Extension<Caller>,
    State(gateway): SharedGateway,
    Path(path): Path<DayPath>,
    version: Version,
) -> Result<Response, Problem> {
    stream_day(&gateway, &caller, version, path, DayFormat::Csv).await
}

/// Read the balances and totals of a business day, for each account and each currency.
#[utoipa::path(get, path = "/v1/days/{day}/balances", tag = "statements", params(DayPath),
    responses((status = OK, description = "The balances.", body = DayBalances)))]
pub(super) async fn get_day_balances(
    Extension(caller): Extension<Caller>,
    State(gateway): SharedGateway,
    Path(path): Path<DayPath>,
    version: Version,
) -> Result<Response, Problem> {
    stream_day(&gateway, &caller, version, path, DayFormat::Json).await
}

async fn stream_day(
    gateway: &Gateway,
    caller: &Caller,
    version: Version,
    path: DayPath,
    format: DayFormat,
) -> Result<Response, Problem> {
    let selection = match &*path.day {
        "previous" => DaySelection::Previous,
        "current" => DaySelection::Current,
        text => {
            DaySelection::Date(parse_date(text).map_err(|error| Problem::from_field("day", error))?)
        }
    };
    let permit = acquire_export_permit(gateway, caller, version)?;
    let export = DayExport::open_day(&gateway.client, selection, format).await?;
    let chunks = futures_util::stream::try_unfold((export, permit), |(mut export, permit)| async {
        let chunk = export.read_chunk().await?;
        Ok::<_, StatementError>(chunk.map(|chunk| (chunk, (export, permit))))
    });
    let content_type = match format {
        DayFormat::Xml => "application/xml",
        DayFormat::Csv => "text/csv; charset=utf-8",
        DayFormat::Json => "application/json",
    };
    Ok((
        [(header::CONTENT_TYPE, content_type)],
        start_export_body(chunks).await?,
    )
        .into_response())
}
