//! Turns the records of a bank's feed into the ISO 20022 messages that it receives.
//!
//! The other bank has chosen the details. So amounts, ids, ledger accounts and the two settling banks come from the
//! ledger's record, and each message is [made valid](super::grammar) without losing any text.

pub(super) mod credit_transfer;
mod follow_up;
pub(super) mod identifiers;
mod members;

use std::str::FromStr;

use heronfield_client::payments::PaymentError;
use heronfield_client::{Client, Lineage, StatementEntry};
use heronfield_protocol::activity::PageEntries;
use heronfield_protocol::payment::OFFER_TIMEOUTS_US;
use heronfield_protocol::{
    Amount, BankId, Command, Event, NoticeKind, PaymentEnd, PaymentEndEvent, PaymentKey,
    PaymentState, Record, Timestamp,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::follow_up::FollowUp;
use self::members::Members;
use super::element::Element;
use super::grammar::conform_with_supplement;
use super::record_content::{
    Original, RecordContent, get_linked_payment, read_contents, split_batches,
};
use super::xml_writer::XmlWriter;
use super::{LedgerCache, statement};

/// No further record is added to an [`InboxPart`] of this size.
const MAX_PART_BYTES: usize = 16 << 20;

/// The type of a message in the inbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, ToSchema)]
pub enum MessageType {
    /// A customer's payment to this bank.
    #[serde(rename = "pacs.008")]
    CustomerPayment,
    /// An institution's payment to this bank.
    #[serde(rename = "pacs.009")]
    InstitutionPayment,
    /// The end of a payment that needed an answer.
    #[serde(rename = "pacs.002")]
    Status,
    /// The return of a payment of this bank.
    #[serde(rename = "pacs.004")]
    Return,
    /// A recall of a payment to this bank.
    #[serde(rename = "camt.056")]
    Recall,
    /// The refusal of a recall of this bank.
    #[serde(rename = "camt.029")]
    RecallRefusal,
    /// A debit or credit of one of the bank's accounts.
    #[serde(rename = "camt.054")]
    Notification,
}

impl MessageType {
    const ALL: [Self; 7] = [
        Self::CustomerPayment,
        Self::InstitutionPayment,
        Self::Status,
        Self::Return,
        Self::Recall,
        Self::RecallRefusal,
        Self::Notification,
    ];

    /// Returns the name with the version that the inbox writes, such as `pacs.008.001.08`.
    pub fn get_message_name(self) -> &'static str {
        self.get_definition().0
    }

    /// Returns the message name and the schema's type of its root.
    fn get_definition(self) -> (&'static str, &'static str) {
        match self {
            Self::CustomerPayment => ("pacs.008.001.08", "FIToFICustomerCreditTransferV08"),
            Self::InstitutionPayment => {
                ("pacs.009.001.08", "FinancialInstitutionCreditTransferV08")
            }
            Self::Status => ("pacs.002.001.10", "FIToFIPaymentStatusReportV10"),
            Self::Return => ("pacs.004.001.09", "PaymentReturnV09"),
            Self::Recall => ("camt.056.001.08", "FIToFIPaymentCancellationRequestV08"),
            Self::RecallRefusal => ("camt.029.001.09", "ResolutionOfInvestigationV09"),
            Self::Notification => (
                "camt.054.001.08",
                "BankToCustomerDebitCreditNotificationV08",
            ),
        }
    }

    /// Returns the name without a version, such as `pacs.008`.
    pub fn as_str(self) -> &'static str {
        super::envelope::get_message_type(self.get_message_name())
    }
}

impl FromStr for MessageType {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = Self::ALL
            .into_iter()
            .find(|message_type| message_type.as_str().eq_ignore_ascii_case(text));
        found.ok_or_else(|| format!("expected one of {}", Self::ALL.map(Self::as_str).join(", ")))
    }
}

/// One message. Its key is `record_id` with `message_type`.
#[derive(Clone, Debug)]
pub struct InboxMessage {
    /// The [id](Lineage::build_record_id) of its record, which no view reset reuses.
    pub record_id: u64,
    /// The record that has caused it.
    pub record_index: u64,
    /// Its type.
    pub message_type: MessageType,
    /// The payment that it is about. For a camt.054, the debited bank and the id of the write.
    pub key: PaymentKey,
    /// Set for a payment that has not settled: the time until which this bank can accept or reject it.
    pub answer_by: Option<Timestamp>,
    /// What the message lacks, or why there is no `xml`.
    pub error: Option<String>,
    /// The document, which is valid under its schema.
    pub xml: Option<String>,
}

/// The messages of consecutive records.
#[derive(Clone, Debug, Default)]
pub struct InboxPart {
    /// The messages, in ledger order.
    pub messages: Vec<InboxMessage>,
    /// The index of the first record that did not fit, if there is one.
    pub next_index: Option<u64>,
}

/// Returns the messages that `entries` of the bank's feed cause from the record at `start_index` on, of `message_types`
/// or of all types if that is empty. `lineage` is that of their history.
pub async fn read_inbox(
    client: &Client,
    cache: &LedgerCache,
    lineage: &Lineage,
    entries: &PageEntries,
    start_index: u64,
    message_types: &[MessageType],
) -> Result<InboxPart, PaymentError> {
    let all_records = Vec::from_iter(
        entries
            .iterate_records()
            .filter(|(index, _)| *index >= start_index),
    );
    let records = split_batches(&all_records).next().unwrap_or_default();
    let contents = read_contents(client, records).await?;
    let members = Members::read_members(client, cache, records, &contents).await?;
    let (mut messages, mut byte_count, mut record_count) = (Vec::new(), 0, 0);
    for ((record_index, record), content) in records.iter().zip(&contents) {
        let source = Source {
            own_bank_id: client.get_bank_id(),
            lineage,
            record_index: *record_index,
            record,
            content,
            members: &members,
        };
        let candidates = source
            .select_message()
            .into_iter()
            .chain(source.select_notification());
        let selected = candidates.filter(|(message_type, _)| {
            message_types.is_empty() || message_types.contains(message_type)
        });
        for (message_type, key) in selected {
            let message = source.build_message(message_type, key);
            byte_count += message.xml.as_ref().map_or(0, String::len);
            messages.push(message);
        }
        record_count += 1;
        if byte_count >= MAX_PART_BYTES {
            break;
        }
        // A whole page takes tens of milliseconds, in which the thread's other requests would wait.
        tokio::task::coop::consume_budget().await;
    }
    Ok(InboxPart {
        messages,
        next_index: all_records.get(record_count).map(|(index, _)| *index),
    })
}

/// One record, with all that its messages need.
#[derive(Clone, Copy)]
struct Source<'a> {
    own_bank_id: BankId,
    lineage: &'a Lineage,
    record_index: u64,
    record: &'a Record<'a>,
    content: &'a RecordContent,
    members: &'a Members,
}

impl Source<'_> {
    fn get_record_id(self) -> u64 {
        self.lineage.build_record_id(self.record_index)
    }

    /// Returns whether the record writes or ends a queued transfer, or `None` if only its unread write would tell.
    fn is_queued_transfer(self) -> Option<bool> {
        match (&self.content.payment, &self.record.event) {
            (Some(recorded), _) => Some(matches!(
                recorded.payment.state,
                PaymentState::Queued { .. }
            )),
            (None, Event::PaymentEnded(ended)) => {
                is_end_of_queued_transfer(ended, self.record.timestamp)
            }
            (None, _) => Some(false),
        }
    }

    fn select_message(self) -> Option<(MessageType, PaymentKey)> {
        let write = match &self.record.event {
            // A supervisor's feed has the records of other banks.
            _ if !self.record.is_visible_to(self.own_bank_id) => return None,
            // A queued transfer is a plain one, whose only message is the notification of its movement.
            _ if self.is_queued_transfer() == Some(true) => return None,
            Event::PaymentEnded(ended) => {
                return Some((MessageType::Status, ended.get_payment_ref().key));
            }
            Event::Write(write) if write.counterparty_id == Some(self.own_bank_id) => write,
            _ => return None,
        };
        let message_type = match &write.command {
            _ if matches!(self.content.original, Some(Original::Contradicted)) => return None,
            Command::ReturnPayment(_) => MessageType::Return,
            Command::SendNotice(notice) if notice.kind == NoticeKind::Recall => MessageType::Recall,
            Command::SendNotice(_) => MessageType::RecallRefusal,
            Command::Transfer(_) if write.details.is_none() => return None,
            _ => {
                let recorded = self.content.payment.as_ref()?;
                return Some((
                    identifiers::get_payment_type(recorded),
                    recorded.payment.key,
                ));
            }
        };
        Some((message_type, get_linked_payment(self.record)?.key))
    }

    fn select_notification(self) -> Option<(MessageType, PaymentKey)> {
        let movement = self.record.get_movement()?;
        let is_own = |account: Option<_>, bank_id| account.is_some() && bank_id == self.own_bank_id;
        let key = PaymentKey {
            debit_bank_id: movement.debit_bank_id,
            id: movement.id,
        };
        (is_own(movement.debit_account, movement.debit_bank_id)
            || is_own(movement.credit_account, movement.credit_bank_id))
        .then_some((MessageType::Notification, key))
    }

    fn build_message(self, message_type: MessageType, key: PaymentKey) -> InboxMessage {
        let (mut answer_by, follow_up) = (None, FollowUp { source: self, key });
        let xml = match (message_type, &self.content.payment) {
            (MessageType::Notification, _) => self.write_notification(),
            // A receiver credits its customer after an `ACSC`, so no document rests on a guess.
            (MessageType::Status, _) if self.is_queued_transfer().is_none() => None,
            (MessageType::CustomerPayment | MessageType::InstitutionPayment, Some(recorded)) => {
                if let PaymentState::Pending { expires_at } = recorded.payment.state {
                    answer_by = Some(expires_at);
                }
                write_message(
                    message_type,
                    &credit_transfer::build_message(recorded, self.members, self.lineage),
                )
            }
            _ => follow_up
                .build_message()
                .and_then(|root| write_message(message_type, &root)),
        };
        let content_error = self.content.describe_error();
        let error = match (&xml, message_type, self.is_queued_transfer()) {
            (Some(_), ..) => content_error.map(str::to_owned),
            (None, MessageType::Status, None) => Some(format!(
                "{}; this record ends either a payment or a queued transfer, which has no pacs.002",
                content_error.unwrap_or_default()
            )),
            (None, ..) => {
                Some("the amount has more than the 18 digits that ISO 20022 allows".into())
            }
        };
        InboxMessage {
            record_id: self.get_record_id(),
            record_index: self.record_index,
            message_type,
            key,
            answer_by,
            error,
            xml,
        }
    }

    fn write_notification(self) -> Option<String> {
        let movement = self.record.get_movement()?;
        let sides = [
            (movement.debit_account, movement.debit_bank_id),
            (movement.credit_account, movement.credit_bank_id),
        ];
        let entries = sides.into_iter().filter_map(|(account_id, bank_id)| {
            let account_id = account_id.filter(|_| bank_id == self.own_bank_id)?;
            Some((
                account_id,
                StatementEntry::from_record(self.record_index, self.record, account_id, Amount(0))?,
            ))
        });
        let bytes = statement::write_notification(
            self.get_record_id(),
            movement.currency,
            &Vec::from_iter(entries),
            self.content,
        )
        .ok()?;
        String::from_utf8(bytes).ok()
    }
}

/// Tells from `ended` alone, whose block time is `timestamp`, whether it ends a queued transfer and not an offer.
/// Returns `None` if either can end so.
fn is_end_of_queued_transfer(ended: &PaymentEndEvent, timestamp: Timestamp) -> Option<bool> {
    let remaining_us = ended.offer.expires_at.0.saturating_sub(timestamp.0);
    match ended.end {
        PaymentEnd::Refused(_) => Some(false),
        PaymentEnd::Cancelled => Some(true),
        _ if ended.details.is_some() || ended.terms_digest.is_some() => Some(false),
        _ => (remaining_us > *OFFER_TIMEOUTS_US.end()).then_some(true),
    }
}

/// Returns `None` if an amount is too large for the schema.
fn write_message(message_type: MessageType, root: &Element) -> Option<String> {
    let (message_name, type_name) = message_type.get_definition();
    let root = conform_with_supplement(root, type_name)?;
    let has_transaction = ["CdtTrfTxInf", "TxInf", "TxInfAndSts", "Undrlyg", "CxlDtls"]
        .iter()
        .any(|name| root.find_element(name).is_some());
    let mut writer = XmlWriter::start_document(Vec::new(), message_name)
        .ok()
        .filter(|_| has_transaction)?;
    writer
        .write_element(&root)
        .and_then(|()| writer.finish_document())
        .ok()?;
    String::from_utf8(std::mem::take(writer.get_output())).ok()
}

#[cfg(test)]
mod tests;
