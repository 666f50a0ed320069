//! ISO 20022 messages over HTTP.

use std::io::BufReader;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use heronfield_interchange::execution::run_blocking;
use heronfield_interchange::iso20022::{
    BusinessTimeZone, IsoError, process_document, read_document, write_status_report,
};
use heronfield_interchange::text::decode_text;

use super::SharedGateway;
use super::problem::Problem;

pub(super) const PATH: &str = "/v1/iso20022";

impl From<IsoError> for Problem {
    fn from(error: IsoError) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_request", error)
    }
}

/// Submit pacs.008, pacs.009 or pacs.028.
///
/// The document may be bare or in any envelope. If it is malformed, nothing is sent.
#[utoipa::path(post, path = PATH, tag = "iso20022",
    request_body(content = String, content_type = "application/xml"),
    responses((status = OK, description = "A pacs.002.001.10 with one status per transaction.",
        body = String, content_type = "application/xml")))]
pub(super) async fn submit_iso20022(
    State(gateway): SharedGateway,
    body: Bytes,
) -> Result<Response, Problem> {
    let time_zone =
        BusinessTimeZone::from_client(&gateway.client).expect("serve_api checked the time zone");
    let document = run_blocking(move || {
        read_document(BufReader::new(decode_text(&body[..], None)), &time_zone)
    })
    .await?;
    let statuses = process_document(
        &gateway.indexed_client,
        &gateway.directory,
        &document,
        |_| {},
    )
    .await?;
    let report = run_blocking(move || {
        let mut report = Vec::new();
        write_status_report(&mut report, &document, &statuses).expect("writing to memory succeeds");
        report
    });
    Ok(([(header::CONTENT_TYPE, "application/xml")], report.await).into_response())
}
