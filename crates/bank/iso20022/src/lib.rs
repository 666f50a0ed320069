//! ISO 20022: payments, status requests and [actions](Action) in; pacs.002, camt.053 and the [inbox](read_inbox) out.
//!
//! [`read_document`] refuses a malformed document whole. In a well-formed one, each transaction
//! gets its own status: `ACSC` (settled), `RJCT` (had no effect) or `PDNG` (not final).
//!
//! Whatever bears on whether, when, to whom or how much money moves is honoured or refused by name.

mod actions;
mod block;
mod clocks;
mod conditions;
mod day_statement;
mod decision;
mod details;
mod directory;
mod document;
mod earlier_releases;
mod element;
mod entry_details;
mod envelope;
mod expiry;
mod fields;
mod fingerprints;
mod grammar;
mod inbox;
mod incoming;
mod initiation;
mod offers;
mod origin;
mod outgoing;
mod party;
mod passes;
mod payment;
mod processing;
mod record_content;
mod refused_ids;
mod resolver;
mod reused_ids;
mod schema;
mod shared_ids;
mod statement;
mod status;
mod status_report;
mod status_request;
mod terms;
#[cfg(test)]
mod tests;
mod xml_reader;
mod xml_writer;

pub use actions::{Action, ActionKind};
pub use day_statement::{DayStatementWriter, EntryTotal, Turnover};
pub use details::{DetailsError, DetailsSummary, EncodedDetails, PartySummary, PaymentDetails};
pub use document::{Document, Instruction, Transaction, read_document};
use heronfield_client::Client;
pub use heronfield_formats::time_zone::{BusinessTimeZone, TimeZoneError};
pub use inbox::{InboxMessage, InboxPart, MessageType, read_inbox};
pub use party::Party;
pub use payment::Payment;
pub use processing::{LedgerCache, process_document};
pub use record_content::{
    DetailsResult, Original, RecordContent, RecordedPayment, decode_details, read_contents,
    read_statement_contents, split_batches,
};
pub use statement::StatementWriter;
pub use status::TransactionStatus;
pub use status_report::{read_status_report, write_status_report};
pub use terms::OriginalTerms;

const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
/// The proprietary scheme name that marks a ledger account number or a member id.
const SCHEME_NAME: &str = "HERONFIELD";
/// The code with which ISO 20022 messages fill a required element that has no value.
const NOT_PROVIDED: &str = "NOTPROVIDED";

/// Returns the time zone of the bank that `client` acts for.
pub fn get_time_zone(client: &Client) -> Result<BusinessTimeZone, TimeZoneError> {
    BusinessTimeZone::select_zone(
        client.get_genesis().time_zone.as_deref(),
        client.get_configured_time_zone(),
    )
}

fn is_not_provided(text: &str) -> bool {
    text.eq_ignore_ascii_case(NOT_PROVIDED)
}

/// Why a document was refused. None of its transactions was sent.
#[derive(Debug, thiserror::Error)]
#[allow(
    missing_docs,
    reason = "the messages document the variants and their fields"
)]
pub enum IsoError {
    #[error("invalid XML near byte {byte_offset}: {reason}")]
    Xml { byte_offset: u64, reason: String },
    #[error(
        "no pacs.008, pacs.009, pain.001, pacs.028, pacs.002, pacs.004, camt.056 or camt.029 message found"
    )]
    NoMessage,
    #[error(
        "message {0} is not supported; expected pacs.008, pacs.009, pain.001, pacs.028, pacs.002, pacs.004, camt.056 or camt.029"
    )]
    UnsupportedMessage(String),
    #[error("{location}, element {path}: {reason}")]
    Element {
        location: String,
        path: String,
        reason: String,
    },
    #[error("the document has more than {0} transactions; split it")]
    TooManyTransactions(usize),
    #[error("{0}")]
    Inconsistent(String),
}
