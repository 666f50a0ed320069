//! ISO 20022 messages over HTTP.

use std::io::BufReader;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use heronfield_formats::text::decode_text;
use heronfield_iso20022::{IsoError, process_document, read_document, write_status_report};
use heronfield_submission::execution::run_blocking;

use super::SharedGateway;
use super::problem::Problem;
use super::tokens::Caller;

pub(super) const PATH: &str = "/v1/iso20022";

/// The memory of one transaction with its operation, answer and status, however short its text is.
const TRANSACTION_BYTES: u32 = 1 << 10;
/// Over half of the gateway's budget, so that a larger document is admitted, but no second one beside it.
const MAX_RESERVED_BYTES: u32 = 160 << 20;

/// Returns what the transactions in `body` count for, before any of them is parsed.
pub(super) fn estimate_transaction_bytes(body: &[u8]) -> u32 {
    // The names `TxInf` and `CdtTrfTxInf` end so, in a start tag and an end tag. UTF-16 adds zero bytes.
    const NAME_SUFFIX: u64 = u64::from_be_bytes(*b"\0\0\0TxInf");
    let (mut window, mut tag_count) = (0, 0_u32);
    for &byte in body.iter().filter(|&&byte| byte != 0) {
        window = (window << 8 | u64::from(byte)) & 0xff_ffff_ffff;
        tag_count += u32::from(window == NAME_SUFFIX);
    }
    tag_count
        .div_ceil(2)
        .saturating_mul(TRANSACTION_BYTES)
        .min(MAX_RESERVED_BYTES)
}

impl From<IsoError> for Problem {
    fn from(error: IsoError) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_request", error)
    }
}

/// Submit pacs.008, pacs.009, pain.001, pacs.028, pacs.002, pacs.004, camt.056 or camt.029.
///
/// The document may be bare or in any envelope. If it is malformed, nothing is sent.
///
/// The token needs the role `answer` for pacs.002 and camt.029, `read` for pacs.028, and `pay` for the others.
#[utoipa::path(post, path = PATH, tag = "iso20022",
    request_body(content = String, content_type = "application/xml"),
    responses((status = OK, description = "A pacs.002.001.10 with one status per transaction.",
        body = String, content_type = "application/xml")))]
pub(super) async fn submit_iso20022(
    State(gateway): SharedGateway,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Response, Problem> {
    let time_zone = heronfield_iso20022::get_time_zone(&gateway.client)
        .expect("serve_api checked the time zone");
    let document = run_blocking(move || {
        read_document(BufReader::new(decode_text(&body[..], None)), &time_zone)
    })
    .await?;
    caller.authorize_document(&document)?;
    let statuses =
        process_document(&gateway.client, &gateway.ledger_cache, &document, |_| {}).await?;
    let report = run_blocking(move || {
        let mut report = Vec::new();
        write_status_report(&mut report, &document, &statuses).expect("writing to memory succeeds");
        report
    });
    Ok(([(header::CONTENT_TYPE, "application/xml")], report.await).into_response())
}
