//! The ISO 20022 messages that the bank receives.

use axum::Extension;
use axum::Json;
use axum::extract::{Query, State};
use heronfield_iso20022::{MessageType, read_inbox};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SharedGateway;
use super::feed_pages::PageQuery;
use super::problem::Problem;
use super::tokens::Caller;
use super::values::{Id, Time};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct InboxQuery {
    /// The `next_cursor` of the previous page, or 0 for the start of the ledger. Without it, the page starts now.
    #[param(nullable = false)]
    cursor: Option<u64>,
    /// The most records of the feed to read, each of which causes up to two messages. The default is 1,000.
    #[param(nullable = false, minimum = 1, maximum = 1000)]
    limit: Option<u32>,
    /// How many seconds to wait for a record if there is none yet. The default is 0.
    #[param(nullable = false, maximum = 25)]
    wait: Option<u32>,
    /// The message types to return, separated by commas. The default is all.
    #[param(nullable = false, example = "pacs.008,pacs.002")]
    types: Option<String>,
}

/// One message. Its key is `record_id` with `message_type`.
#[derive(Serialize, ToSchema)]
pub struct InboxMessage {
    /// Equals `record_index` up to the first view reset. Unlike that, it is not reused after a loss.
    record_id: u64,
    record_index: u64,
    message_type: MessageType,
    /// With `id`, the payment that the message is about. For a camt.054, the debited bank and the id of the write.
    debit_bank_id: u32,
    id: Id,
    /// Set for a pacs.008 or pacs.009 that has not settled: accept or reject it before this time, and credit nobody until then.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    answer_by: Option<Time>,
    /// Why the message lacks its details, or why there is no `xml`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    error: Option<String>,
    /// The document, which is valid under its schema.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    xml: Option<String>,
}

impl From<heronfield_iso20022::InboxMessage> for InboxMessage {
    fn from(message: heronfield_iso20022::InboxMessage) -> Self {
        Self {
            record_id: message.record_id,
            record_index: message.record_index,
            message_type: message.message_type,
            debit_bank_id: message.key.debit_bank_id.0,
            id: Id(message.key.id),
            answer_by: message.answer_by.map(Time),
            error: message.error,
            xml: message.xml,
        }
    }
}

/// Consecutive messages, in ledger order.
#[derive(Serialize, ToSchema)]
pub(super) struct InboxPage {
    messages: Vec<InboxMessage>,
    /// Store it together with the effects of `messages`, even if there are none.
    next_cursor: u64,
    /// Whether the ledger had later records.
    has_more: bool,
}

/// Read the next ISO 20022 messages for the bank.
///
/// The inbox is a view of the feed, and has its cursors. Reading removes nothing.
#[utoipa::path(get, path = "/v1/inbox", tag = "iso20022", params(InboxQuery),
    responses((status = OK, description = "One page, which may be empty.", body = InboxPage)))]
pub(super) async fn read_inbox_page(
    Extension(caller): Extension<Caller>,
    State(gateway): SharedGateway,
    Query(query): Query<InboxQuery>,
) -> Result<Json<InboxPage>, Problem> {
    let InboxQuery {
        cursor,
        limit,
        wait,
        types,
    } = query;
    let names = types.iter().flat_map(|text| text.split(','));
    let message_types: Vec<MessageType> = names
        .map(str::parse)
        .collect::<Result<_, String>>()
        .map_err(|reason| Problem::from_field("types", reason))?;
    let page = PageQuery {
        cursor,
        limit,
        wait,
    }
    .read_page(&gateway, &caller)
    .await?;
    let part = read_inbox(
        &gateway.client,
        &gateway.ledger_cache,
        &page.lineage,
        &page.entries,
        0,
        &message_types,
    )
    .await?;
    Ok(Json(InboxPage {
        messages: part.messages.into_iter().map(InboxMessage::from).collect(),
        next_cursor: part
            .next_index
            .map_or(page.next_cursor, |index| page.lineage.build_cursor(index)),
        has_more: page.has_more || part.next_index.is_some(),
    }))
}
