//! Reads pacs.008, pacs.009 and pacs.028 messages into transactions.

use std::collections::HashMap;
use std::io::BufRead;
use std::sync::Arc;

use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::operation::MAX_REFERENCE_BYTES;
use heronfield_protocol::{AccountId, Amount, Currency, OperationId, Reference, Timestamp};

use super::IsoError;
use super::directory::Agent;
use super::fields::Fields;
use super::xml_reader::{Block, XmlReader};
use crate::identity::{derive_end_to_end_id, derive_id};
use crate::transfer_file::MAX_TRANSFER_COUNT;

/// The transactions of all messages in a document, in order.
#[derive(Debug, Default)]
pub struct Document {
    /// The transactions.
    pub transactions: Vec<Transaction>,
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
    StatusRequest,
}

/// The settlement terms of a credit transfer.
#[derive(Debug)]
pub struct Payment {
    /// `IntrBkSttlmAmt`.
    pub amount: Amount,
    /// Its `Ccy`.
    pub currency: Currency,
    /// `EndToEndId` and the unstructured remittance information, shortened to fit.
    pub reference: Reference<'static>,
    /// The start of `IntrBkSttlmDt`.
    pub(super) settlement_date: Option<Timestamp>,
    /// The debited side.
    pub payer: Party,
    /// The credited side.
    pub payee: Party,
}

/// One side of a payment.
#[derive(Debug)]
pub struct Party {
    pub(super) agent: Option<Agent>,
    /// The account that the message names instead of the bank's settlement account.
    pub ledger_account: Option<AccountId>,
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

/// Reads and validates every message in `input`, which is UTF-8.
pub fn read_document(input: impl BufRead) -> Result<Document, IsoError> {
    let mut reader = XmlReader::new(input);
    let mut document = Document::default();
    while let Some(message_name) = reader.find_message()? {
        match message_name.starts_with("pacs.028") {
            true => read_status_requests(&mut reader, &mut document)?,
            false => read_payments(&mut reader, &message_name, &mut document)?,
        }
    }
    if document.transactions.is_empty() {
        return Err(IsoError::NoMessage);
    }
    check_unique_ids(&document.transactions)?;
    Ok(document)
}

fn read_payments(
    reader: &mut XmlReader<impl BufRead>,
    message_name: &str,
    document: &mut Document,
) -> Result<(), IsoError> {
    let mut header_block = Block::default();
    if !reader.read_block(&mut header_block)? || header_block.name != "GrpHdr" {
        return Err(IsoError::Inconsistent(format!(
            "{message_name} does not start with GrpHdr"
        )));
    }
    let header = Fields {
        block: &header_block,
        transaction_number: None,
    };
    let message = Arc::new(MessageIdentity {
        id: header.require_element("MsgId", header.find_owned_text("MsgId")?)?,
        name: message_name.into(),
        created_at: Some(header.require_element("CreDtTm", header.find_time("CreDtTm")?)?),
    });
    let first_index = document.transactions.len();
    let mut block = Block::default();
    while reader.read_block(&mut block)? {
        if block.name == "CdtTrfTxInf" {
            let fields = start_transaction(&block, document)?;
            document
                .transactions
                .push(parse_payment(fields, header, &message)?);
        }
    }
    let inconsistency = find_inconsistency(header, &document.transactions[first_index..])?;
    document.inconsistencies.extend(inconsistency);
    Ok(())
}

fn start_transaction<'a>(block: &'a Block, document: &Document) -> Result<Fields<'a>, IsoError> {
    match document.transactions.len() {
        MAX_TRANSFER_COUNT => Err(IsoError::TooManyTransactions(MAX_TRANSFER_COUNT)),
        count => Ok(Fields {
            block,
            transaction_number: Some(count + 1),
        }),
    }
}

fn parse_payment(
    fields: Fields,
    header: Fields,
    message: &Arc<MessageIdentity>,
) -> Result<Transaction, IsoError> {
    let references = References {
        message: Some(message.clone()),
        instruction_id: fields.find_owned_text("PmtId/InstrId")?,
        end_to_end_id: fields.find_owned_text("PmtId/EndToEndId")?,
        transaction_id: fields.find_owned_text("PmtId/TxId")?,
        uetr: fields.find_uetr("PmtId/UETR")?,
    };
    let (amount, currency) =
        fields.require_element("IntrBkSttlmAmt", fields.find_amount("IntrBkSttlmAmt")?)?;
    // The banks that settle are the two adjacent ones in the payment chain.
    let find_agent = |adjacent: &str, others: &[&str]| -> Result<_, IsoError> {
        let agent = fields
            .find_agent(&[adjacent])?
            .or(header.find_agent(&[adjacent])?);
        Ok(agent.or(fields.find_agent(others)?))
    };
    let payment = Payment {
        amount,
        currency,
        reference: build_reference(fields.block, references.end_to_end_id.as_deref()),
        settlement_date: fields
            .find_time("IntrBkSttlmDt")?
            .or(header.find_time("IntrBkSttlmDt")?),
        payer: Party {
            agent: find_agent("InstgAgt", &["DbtrAgt", "Dbtr"])?,
            ledger_account: fields.find_ledger_account(&["DbtrAgtAcct", "DbtrAcct"])?,
        },
        payee: Party {
            agent: find_agent("InstdAgt", &["IntrmyAgt1", "CdtrAgt", "Cdtr"])?,
            ledger_account: fields.find_ledger_account(&["CdtrAgtAcct", "CdtrAcct"])?,
        },
    };
    let id = fields.require_element("PmtId/EndToEndId", references.derive_id())?;
    Ok(references.into_transaction(id, Instruction::Payment(payment)))
}

fn build_reference(block: &Block, end_to_end_id: Option<&str>) -> Reference<'static> {
    let parts: Vec<_> = end_to_end_id
        .into_iter()
        .chain(block.list_values("RmtInf", "Ustrd"))
        .collect();
    let mut text = parts.join(" ");
    text.truncate(text.floor_char_boundary(MAX_REFERENCE_BYTES));
    Reference::new(text).expect("the text was shortened to the limit")
}

/// Compares `NbOfTxs`, `TtlIntrBkSttlmAmt` and `CtrlSum` with the transactions.
fn find_inconsistency(
    header: Fields,
    transactions: &[Transaction],
) -> Result<Option<String>, IsoError> {
    let describe = |path, declared, actual| {
        Some(format!(
            "GrpHdr, element {path}: the value is {declared}, but the transactions give {actual}"
        ))
    };
    if let Some(declared) = header.find_text("NbOfTxs")?
        && declared.parse() != Ok(transactions.len())
    {
        return Ok(describe(
            "NbOfTxs",
            declared,
            transactions.len().to_string(),
        ));
    }
    let payments = || transactions.iter().filter_map(Transaction::get_payment);
    let Some(currency) = payments().next().map(|payment| payment.currency) else {
        return Err(header.create_error("NbOfTxs", "the message has no CdtTrfTxInf"));
    };
    if payments().all(|payment| payment.currency == currency) {
        let total = format_minor_units(
            payments().map(|payment| i128::from(payment.amount.0)).sum(),
            currency,
        );
        for path in ["TtlIntrBkSttlmAmt", "CtrlSum"] {
            if let Some(declared) = header.find_text(path)?
                && normalize_total(declared) != normalize_total(&total)
            {
                return Ok(describe(path, declared, total));
            }
        }
    }
    Ok(None)
}

fn normalize_total(decimal: &str) -> &str {
    crate::table::remove_trailing_zeros(decimal).trim_start_matches(['+', '0'])
}

fn read_status_requests(
    reader: &mut XmlReader<impl BufRead>,
    document: &mut Document,
) -> Result<(), IsoError> {
    let first_index = document.transactions.len();
    let mut groups = Vec::new();
    let mut block = Block::default();
    while reader.read_block(&mut block)? {
        if block.name == "OrgnlGrpInf" {
            groups.extend(parse_original_message(
                Fields {
                    block: &block,
                    transaction_number: None,
                },
                "",
            )?);
        } else if block.name == "TxInf" {
            let default_message = groups.first().filter(|_| groups.len() == 1);
            let transaction =
                parse_status_request(start_transaction(&block, document)?, default_message)?;
            document.transactions.push(transaction);
        }
    }
    match document.transactions.len() > first_index {
        true => Ok(()),
        false => Err(IsoError::Inconsistent(
            "pacs.028 has no TxInf; the ledger stores transactions, not messages".into(),
        )),
    }
}

fn parse_original_message(
    fields: Fields,
    prefix: &str,
) -> Result<Option<Arc<MessageIdentity>>, IsoError> {
    let Some(id) = fields.find_owned_text(&format!("{prefix}OrgnlMsgId"))? else {
        return Ok(None);
    };
    let name_path = format!("{prefix}OrgnlMsgNmId");
    Ok(Some(Arc::new(MessageIdentity {
        id,
        name: fields.require_element(&name_path, fields.find_owned_text(&name_path)?)?,
        created_at: fields.find_time(&format!("{prefix}OrgnlCreDtTm"))?,
    })))
}

fn parse_status_request(
    fields: Fields,
    default_message: Option<&Arc<MessageIdentity>>,
) -> Result<Transaction, IsoError> {
    let references = References {
        message: parse_original_message(fields, "OrgnlGrpInf/")?.or(default_message.cloned()),
        instruction_id: fields.find_owned_text("OrgnlInstrId")?,
        end_to_end_id: fields.find_owned_text("OrgnlEndToEndId")?,
        transaction_id: fields.find_owned_text("OrgnlTxId")?,
        uetr: fields.find_uetr("OrgnlUETR")?,
    };
    let id = references.derive_id().ok_or_else(|| {
        fields.create_error(
            "OrgnlUETR",
            "expected OrgnlUETR, OrgnlTxId, or OrgnlMsgId with OrgnlEndToEndId",
        )
    })?;
    Ok(references.into_transaction(id, Instruction::StatusRequest))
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
            Instruction::StatusRequest => None,
        }
    }
}

impl References {
    fn derive_id(&self) -> Option<OperationId> {
        (self.uetr)
            .or_else(|| self.transaction_id.as_deref().map(derive_id))
            .or_else(|| {
                Some(derive_end_to_end_id(
                    &self.message.as_ref()?.id,
                    self.end_to_end_id.as_ref()?,
                ))
            })
    }

    fn into_transaction(self, id: OperationId, instruction: Instruction) -> Transaction {
        let created_at = self.message.as_ref().and_then(|message| message.created_at);
        Transaction {
            id,
            created_at: created_at.unwrap_or_default(),
            instruction,
            references: self,
        }
    }
}
