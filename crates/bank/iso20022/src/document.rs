//! Reads the messages of a document into transactions and actions.

use std::collections::HashMap;
use std::io::BufRead;
use std::sync::Arc;

use heronfield_formats::identity::{derive_end_to_end_id, derive_id};
use heronfield_protocol::{OperationId, Timestamp};
use heronfield_submission::MAX_TRANSFER_COUNT;

use super::actions::{Action, check_unique_actions, read_actions};
use super::conditions::{Condition, read_processing_time};
use super::envelope::{MessageReader, get_message_type};
use super::fields::Fields;
use super::initiation::read_initiation;
use super::payment::read_payments;
use super::status_request::read_status_requests;
use super::{BusinessTimeZone, IsoError, OriginalTerms, Payment, is_not_provided};

/// The transactions of all messages in a document, in order.
#[derive(Debug, Default)]
pub struct Document {
    /// The payments and status requests.
    pub transactions: Vec<Transaction>,
    /// The answers, returns and recalls. They are executed and reported after `transactions`.
    pub actions: Vec<Action>,
    /// Group totals that differ from their transactions. Such a document is never executed.
    pub inconsistencies: Vec<String>,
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
        match get_message_type(&message_name) {
            "pacs.008" | "pacs.009" => {
                read_payments(&mut reader, &message_name, time_zone, &mut document)?
            }
            "pain.001" => read_initiation(&mut reader, &message_name, time_zone, &mut document)?,
            "pacs.028" => read_status_requests(&mut reader, time_zone, &mut document)?,
            _ => read_actions(&mut reader, &message_name, time_zone, &mut document)?,
        }
    }
    if document.count_entries() == 0 {
        return Err(IsoError::NoMessage);
    }
    // Unlike a refusal of the document, that of a payment reports an earlier settlement.
    let condition = reader
        .describe_trailing_term()
        .map(Condition::from)
        .or(processing_time.map(|time| Condition::NotBefore("BizPrcgDt", time)));
    if let Some(condition) = condition {
        for action in &mut document.actions {
            action.conditions.push(condition.clone());
        }
        for transaction in &mut document.transactions {
            if let Instruction::Payment(payment) = &mut transaction.instruction {
                payment.conditions = [&payment.conditions[..], std::slice::from_ref(&condition)]
                    .concat()
                    .into();
            }
        }
    }
    check_unique_ids(&document.transactions)?;
    check_unique_actions(&document.actions)?;
    Ok(document)
}

impl Document {
    /// Returns the number of transactions and actions.
    pub fn count_entries(&self) -> usize {
        self.transactions.len() + self.actions.len()
    }

    /// Gives `fields` the number of the transaction that follows `pending_count` more.
    pub(super) fn start_transaction<'a>(
        &self,
        fields: Fields<'a>,
        pending_count: usize,
    ) -> Result<Fields<'a>, IsoError> {
        match self.count_entries() + pending_count {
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
    let mut first_payments = HashMap::with_capacity(transactions.len());
    let mut agent_numbers = HashMap::new();
    for (number, transaction) in (1_usize..).zip(transactions) {
        let Some(&Payment { origin, .. }) = transaction.get_payment() else {
            continue;
        };
        let (mut first_number, first_origin) = *first_payments
            .entry(transaction.id)
            .or_insert((number, origin));
        if transaction.references.uetr.is_none() && origin.has_other_id_space(first_origin) {
            first_number = *agent_numbers
                .entry((transaction.id, origin.debtor_agent))
                .or_insert(number);
        }
        if first_number != number {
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

    pub(super) fn get_message_id(&self) -> Option<&str> {
        Some(&self.references.message.as_ref()?.id)
    }

    /// Returns whether the id is the hash of a text, and not a UUID that the message states.
    pub(super) fn has_hashed_id(&self) -> bool {
        self.references.uetr.is_none()
            && uuid::Uuid::from(self.id).get_version() == Some(uuid::Version::Custom)
    }
}

/// Returns whether all digits of `id` are equal, apart from its version and variant, as in the nil UUID.
fn is_placeholder_uuid(id: OperationId) -> bool {
    const VALUE_MASK: u128 = 0xffffffff_ffff_0fff_0fff_ffffffffffff;
    let value = uuid::Uuid::from(id).as_u128();
    let repeated_digit = (value & 0xf) * (u128::MAX / 0xf);
    value & VALUE_MASK == repeated_digit & VALUE_MASK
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

    /// Like [`Self::derive_id`], for the transaction in `fields` that names an earlier payment.
    pub(super) fn require_id(&self, fields: Fields) -> Result<OperationId, IsoError> {
        self.derive_id().ok_or_else(|| {
            fields.create_error(
                "OrgnlUETR",
                "expected OrgnlUETR, OrgnlTxId, or OrgnlMsgId with OrgnlEndToEndId",
            )
        })
    }

    /// Returns the name and the value of each text from which [`Self::derive_id`] derives the id.
    fn list_id_texts(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let texts = match (self.uetr, self.transaction_id.as_deref()) {
            (Some(_), _) => [None, None],
            (None, Some(text)) => [Some(("TxId", text)), None],
            (None, None) => [
                self.message.as_ref().map(|message| ("MsgId", &*message.id)),
                self.end_to_end_id
                    .as_deref()
                    .map(|text| ("EndToEndId", text)),
            ],
        };
        texts.into_iter().flatten()
    }

    /// Returns the name of the source of [`Self::derive_id`] if it stands for a missing value. Its id
    /// then tells nothing about a payment.
    pub(super) fn find_placeholder(&self) -> Option<&'static str> {
        if let Some(uetr) = self.uetr {
            return is_placeholder_uuid(uetr).then_some("UETR");
        }
        let (name, _) = self.list_id_texts().next()?;
        self.list_id_texts()
            .all(|(_, text)| is_not_provided(text))
            .then_some(name)
    }

    /// Returns whether the sender may give this id to every payment, as it may any text without a digit from 1 to 9,
    /// such as `KEINE` or `000`. Equal terms in another message may then be another payment.
    pub(super) fn may_be_placeholder(&self) -> bool {
        let has_digit = |text: &str| text.contains(|character| matches!(character, '1'..='9'));
        match self.uetr {
            Some(uetr) => is_placeholder_uuid(uetr),
            None => !self.list_id_texts().any(|(_, text)| has_digit(text)),
        }
    }

    /// Describes why the source of [`Self::derive_id`] does not identify one payment. Programs convert text
    /// outside ASCII, often to `?`, and the converted id would be paid again.
    pub(super) fn find_ambiguous_id(&self) -> Option<String> {
        if let Some(name) = self.find_placeholder() {
            return Some(format!(
                "{name} is the placeholder of a missing value; expected a unique one"
            ));
        }
        self.list_id_texts().find_map(|(name, text)| {
            let character = text
                .chars()
                .find(|&character| character == '?' || !matches!(character, ' '..='~'))?;
            Some(format!(
                "{name} contains U+{:04X}; expected printable ASCII without \"?\", or a UETR",
                u32::from(character)
            ))
        })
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
