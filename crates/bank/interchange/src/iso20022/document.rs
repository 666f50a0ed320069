//! Reads pacs.008, pacs.009 and pacs.028 messages into transactions.

use std::collections::HashMap;
use std::io::BufRead;
use std::sync::Arc;

use heronfield_protocol::{OperationId, Timestamp};

use super::conditions::{Condition, read_processing_time};
use super::envelope::MessageReader;
use super::fields::Fields;
use super::payment::read_payments;
use super::status_request::read_status_requests;
use super::{BusinessTimeZone, IsoError, OriginalTerms, Payment};
use crate::identity::{
    check_id_characters, derive_end_to_end_id, derive_id, is_placeholder, is_placeholder_uuid,
};
use crate::text::{Encoding, Quoted};
use crate::transfer_file::MAX_TRANSFER_COUNT;

/// The transactions of all messages in a document, in order.
#[derive(Debug, Default)]
pub struct Document {
    /// The transactions.
    pub transactions: Vec<Transaction>,
    /// Group totals that differ from their transactions. Such a document is never executed.
    pub inconsistencies: Vec<String>,
    /// The encoding from which the caller has converted the text. `None` is UTF-8.
    pub encoding: Option<&'static Encoding>,
}

/// One `CdtTrfTxInf` or `TxInf`.
#[derive(Debug)]
pub struct Transaction {
    /// The UETR, else the hash of `TxId`, else the hash of `MsgId` and `EndToEndId`.
    pub id: OperationId,
    /// `CreDtTm` of the payment's message. Zero in a status request that omits it.
    pub created_at: Timestamp,
    /// What to do.
    pub instruction: Instruction,
    pub(super) references: References,
}

/// What a transaction asks for.
#[derive(Debug)]
pub enum Instruction {
    /// pacs.008 or pacs.009.
    Payment(Payment),
    /// pacs.028.
    StatusRequest(OriginalTerms),
}

/// The identifiers that a status report repeats.
#[derive(Debug)]
pub(super) struct References {
    pub(super) message: Option<Arc<MessageIdentity>>,
    pub(super) instruction_id: Option<Box<str>>,
    pub(super) end_to_end_id: Option<Box<str>>,
    pub(super) transaction_id: Option<Box<str>>,
    pub(super) uetr: Option<OperationId>,
}

#[derive(Debug)]
pub(super) struct MessageIdentity {
    pub(super) id: Box<str>,
    pub(super) name: Box<str>,
    pub(super) created_at: Option<Timestamp>,
}

/// Reads and validates every message in `input`, which is UTF-8. A date or time without an offset
/// is in `time_zone`.
pub fn read_document(
    input: impl BufRead,
    time_zone: &BusinessTimeZone,
) -> Result<Document, IsoError> {
    let mut reader = MessageReader::new(input);
    let mut document = Document::default();
    let mut processing_time = None;
    while let Some(message_name) = reader.find_message()? {
        for header in &reader.ambiguous_headers {
            processing_time = processing_time.max(read_processing_time(header, time_zone)?);
        }
        match message_name.starts_with("pacs.028") {
            true => read_status_requests(&mut reader, time_zone, &mut document)?,
            false => read_payments(&mut reader, &message_name, time_zone, &mut document)?,
        }
    }
    if document.transactions.is_empty() {
        return Err(IsoError::NoMessage);
    }
    // Unlike a refusal of the document, that of a payment reports an earlier settlement.
    let condition = reader
        .describe_trailing_term()
        .map(Condition::from)
        .or(processing_time.map(|time| Condition::NotBefore("BizPrcgDt", time)));
    if let Some(condition) = condition {
        for transaction in &mut document.transactions {
            if let Instruction::Payment(payment) = &mut transaction.instruction {
                payment.conditions = [&payment.conditions[..], std::slice::from_ref(&condition)]
                    .concat()
                    .into();
            }
        }
    }
    check_unique_ids(&document.transactions)?;
    Ok(document)
}

impl Document {
    /// Gives `fields` the number of the transaction that follows `pending_count` more.
    pub(super) fn start_transaction<'a>(
        &self,
        fields: Fields<'a>,
        pending_count: usize,
    ) -> Result<Fields<'a>, IsoError> {
        match self.transactions.len() + pending_count {
            MAX_TRANSFER_COUNT => Err(IsoError::TooManyTransactions(MAX_TRANSFER_COUNT)),
            count => Ok(Fields {
                transaction_number: Some(count + 1),
                ..fields
            }),
        }
    }
}

/// The ledger would pay only the first of two payments with one id, even if both were intended.
fn check_unique_ids(transactions: &[Transaction]) -> Result<(), IsoError> {
    let mut numbers = HashMap::with_capacity(transactions.len());
    for (number, transaction) in (1_usize..).zip(transactions) {
        if transaction.get_payment().is_some()
            && let Some(first_number) = numbers.insert(transaction.id, number)
        {
            return Err(IsoError::Inconsistent(format!(
                "transaction {number} has the id of transaction {first_number}; give each its own UETR or TxId"
            )));
        }
    }
    Ok(())
}

impl Transaction {
    /// Returns the terms, unless this is a status request.
    pub fn get_payment(&self) -> Option<&Payment> {
        match &self.instruction {
            Instruction::Payment(payment) => Some(payment),
            Instruction::StatusRequest(_) => None,
        }
    }
}

/// Returns whether `text` may be a word or two, as `KEINE` and `notProvided` are. A random identifier has
/// a digit, or changes its letter case more often.
pub(super) fn is_word(text: &str) -> bool {
    let is_case_change =
        |(first, second): &(char, char)| first.is_lowercase() && second.is_uppercase();
    let pairs = text.chars().zip(text.chars().skip(1));
    !text.contains(char::is_numeric) && pairs.filter(is_case_change).count() <= 1
}

impl References {
    pub(super) fn derive_id(&self) -> Option<OperationId> {
        self.uetr
            .or_else(|| self.transaction_id.as_deref().map(derive_id))
            .or_else(|| {
                Some(derive_end_to_end_id(
                    &self.message.as_ref()?.id,
                    self.end_to_end_id.as_ref()?,
                ))
            })
    }

    /// Returns the `MsgId`, if it is a source of [`Self::derive_id`], and the `TxId` or `EndToEndId`.
    pub(super) fn get_id_texts(&self) -> Option<(Option<&str>, &str)> {
        match (self.uetr, &self.transaction_id) {
            (Some(_), _) => None,
            (None, Some(text)) => Some((None, text)),
            (None, None) => Some((
                Some(&self.message.as_ref()?.id),
                self.end_to_end_id.as_ref()?,
            )),
        }
    }

    /// Returns the name of the source of [`Self::derive_id`] if it stands for a missing value. Its id
    /// then tells nothing about a payment.
    pub(super) fn find_placeholder(&self) -> Option<&'static str> {
        let is_missing =
            |text: &str| is_placeholder(text) || text.bytes().all(|byte| b"0-".contains(&byte));
        match (self.uetr, &self.transaction_id) {
            (Some(uetr), _) => is_placeholder_uuid(uetr).then_some("UETR"),
            (None, Some(text)) => is_missing(text).then_some("TxId"),
            (None, None) => (is_missing(&self.message.as_ref()?.id)
                && is_missing(self.end_to_end_id.as_ref()?))
            .then_some("MsgId"),
        }
    }

    /// Returns whether the id comes from a bare word such as `KEINE`, and no other identifier has a
    /// number. Equal terms in another message may then be another payment.
    pub(super) fn has_only_words(&self) -> bool {
        self.uetr.is_none()
            && self.transaction_id.as_deref().is_some_and(is_word)
            && self.end_to_end_id.as_deref().is_none_or(is_word)
    }

    /// Describes why the source of [`Self::derive_id`] may be another payment's, or may stand for
    /// another text.
    pub(super) fn find_ambiguous_id(&self) -> Option<String> {
        if let Some(name) = self.find_placeholder() {
            return Some(format!(
                "{name} is the placeholder of a missing value; expected a unique one"
            ));
        }
        let check_text = |name, text: &str| {
            let error = check_id_characters(text).err()?;
            Some(format!("{name} {} {error}", Quoted(text)))
        };
        match (self.uetr, &self.transaction_id) {
            (Some(_), _) => None,
            (None, Some(text)) => check_text("TxId", text),
            (None, None) => check_text("MsgId", &self.message.as_ref()?.id)
                .or_else(|| check_text("EndToEndId", self.end_to_end_id.as_ref()?)),
        }
    }

    pub(super) fn into_transaction(self, id: OperationId, instruction: Instruction) -> Transaction {
        let created_at = self.message.as_ref().and_then(|message| message.created_at);
        Transaction {
            id,
            created_at: created_at.unwrap_or_default(),
            instruction,
            references: self,
        }
    }
}
