//! Reads the transactions of pacs.008 and pacs.009.

use std::io::BufRead;
use std::sync::Arc;

use heronfield_protocol::{Amount, Currency, Reference, TermsDigest, Timestamp};

use super::block::Block;
use super::conditions::{Condition, read_message_conditions, read_payment_conditions};
use super::document::{MessageIdentity, References};
use super::envelope::MessageReader;
use super::fields::Fields;
use super::fingerprints::hash_payment;
use super::party::{PAYEE_ELEMENTS, PAYER_ELEMENTS, find_foreign_member_id};
use super::schema::PAYMENT_MESSAGE;
use super::terms::{build_reference, list_digest_fields};
use super::{BusinessTimeZone, Document, Instruction, IsoError, Party, Transaction};
use crate::table::remove_trailing_zeros;

/// Each transaction searches `GrpHdr`, so an unbounded one would make reading quadratic.
const MAX_HEADER_VALUE_COUNT: usize = 500;
/// The most decimal places of an ISO 20022 amount.
const TOTAL_DECIMAL_PLACES: usize = 5;

/// The settlement terms of a credit transfer.
#[derive(Debug)]
pub struct Payment {
    /// `IntrBkSttlmAmt`.
    pub amount: Amount,
    /// Its `Ccy`.
    pub currency: Currency,
    /// `EndToEndId` and the unstructured remittance information, shortened to fit.
    pub reference: Reference<'static>,
    /// The digest of the end-to-end id, the parties, their accounts and the remittance information,
    /// with the fingerprint of each element that a pacs.028 can state.
    pub terms_digest: TermsDigest,
    /// Whether the id may depend on the encoding. A trimmed space may be a letter in another.
    pub(super) has_non_ascii_id: bool,
    /// The inputs of `terms_digest`, if `has_non_ascii_id` holds and they determine their bytes.
    pub(super) digest_fields: Option<Box<[Box<str>]>>,
    /// Whether `terms_digest` may depend on the encoding.
    pub(super) has_non_ascii_terms: bool,
    pub(super) conditions: Box<[Condition]>,
    /// The debited side.
    pub payer: Party,
    /// The credited side.
    pub payee: Party,
}

impl Payment {
    /// Returns the time after which the payment must not settle.
    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        let deadlines = self
            .conditions
            .iter()
            .filter_map(|condition| match *condition {
                Condition::RejectAfter(_, time) | Condition::NotAfter(_, time) => Some(time),
                _ => None,
            });
        deadlines.min()
    }

    /// Returns why this message never settles, whatever the time and the directory are.
    pub fn get_refusal(&self) -> Option<&str> {
        self.conditions
            .iter()
            .find_map(|condition| match condition {
                Condition::Unsupported(reason) => Some(&**reason),
                _ => None,
            })
    }
}

/// Appends the transactions of the current message to `document`.
pub(super) fn read_payments(
    reader: &mut MessageReader<impl BufRead>,
    message_name: &str,
    time_zone: &BusinessTimeZone,
    document: &mut Document,
) -> Result<(), IsoError> {
    let mut header_block = Block::default();
    if !reader.read_block(PAYMENT_MESSAGE, &mut header_block)? || header_block.name != "GrpHdr" {
        return Err(IsoError::Inconsistent(format!(
            "{message_name} does not start with GrpHdr"
        )));
    }
    if header_block.list_leaves().count() > MAX_HEADER_VALUE_COUNT {
        return Err(IsoError::Inconsistent(format!(
            "GrpHdr has more than {MAX_HEADER_VALUE_COUNT} values"
        )));
    }
    let header = Fields::new(&header_block, time_zone);
    let message = Arc::new(MessageIdentity {
        id: header.require_element("MsgId", header.find_owned_text("MsgId")?)?,
        name: message_name.into(),
        created_at: Some(header.require_element("CreDtTm", header.find_creation_time("CreDtTm")?)?),
    });
    let conditions = read_message_conditions(&reader.list_headers(), header, message_name)?;
    let first_index = document.transactions.len();
    let mut block = Block::default();
    while reader.read_block(PAYMENT_MESSAGE, &mut block)? {
        if block.name == "CdtTrfTxInf" {
            let fields = document.start_transaction(Fields::new(&block, time_zone), 0)?;
            let transaction = parse_payment(fields, header, &message, conditions.clone())?;
            document.transactions.push(transaction);
        } else if let Some(violation) = block.violation {
            return Err(IsoError::Inconsistent(violation));
        }
    }
    let inconsistency = find_inconsistency(header, &document.transactions[first_index..])?;
    document.inconsistencies.extend(inconsistency);
    Ok(())
}

fn parse_payment(
    fields: Fields,
    header: Fields,
    message: &Arc<MessageIdentity>,
    mut conditions: Vec<Condition>,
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
    let id = fields.require_element("PmtId/EndToEndId", references.derive_id())?;
    read_payment_conditions(fields, header, &mut conditions)?;
    let payer = PAYER_ELEMENTS.read_party(fields, header, currency, &mut conditions)?;
    let payee = PAYEE_ELEMENTS.read_party(fields, header, currency, &mut conditions)?;
    conditions.extend(find_foreign_member_id(header, &payer, &payee)?.map(Condition::from));
    conditions.extend(references.find_ambiguous_id().map(Condition::from));
    let end_to_end_id = references.end_to_end_id.as_deref();
    let is_transformed = fields.block.has_transformed_text;
    let has_non_ascii_id = references.get_id_texts().is_some_and(|(message_id, text)| {
        is_transformed || !text.is_ascii() || !message_id.is_none_or(str::is_ascii)
    });
    let digest_fields = list_digest_fields(fields.block, end_to_end_id);
    let has_non_ascii_terms = is_transformed || !digest_fields.iter().all(|field| field.is_ascii());
    let payment = Payment {
        amount,
        currency,
        reference: build_reference(fields.block, end_to_end_id, "RmtInf"),
        terms_digest: TermsDigest::hash_fields(&digest_fields).with_fingerprints(hash_payment(
            fields.block,
            header.block,
            &references,
        )),
        has_non_ascii_id,
        has_non_ascii_terms,
        digest_fields: (has_non_ascii_id && !is_transformed)
            .then(|| digest_fields.into_iter().map(Box::from).collect()),
        payer,
        payee,
        conditions: conditions.as_slice().into(),
    };
    Ok(references.into_transaction(id, Instruction::Payment(payment)))
}

/// Compares `NbOfTxs`, `TtlIntrBkSttlmAmt` and `CtrlSum` with the transactions.
fn find_inconsistency(
    header: Fields,
    transactions: &[Transaction],
) -> Result<Option<String>, IsoError> {
    if transactions.is_empty() {
        return Err(header.create_error("NbOfTxs", "the message has no CdtTrfTxInf"));
    }
    let describe = |path, declared, actual| {
        Ok(Some(format!(
            "GrpHdr, element {path}: the value is {declared}, but the transactions give {actual}"
        )))
    };
    if let Some(declared) = header.find_text("NbOfTxs")?
        && declared.parse() != Ok(transactions.len())
    {
        return describe("NbOfTxs", declared, transactions.len().to_string());
    }
    let payments = || transactions.iter().filter_map(Transaction::get_payment);
    if let Some(declared) = header.find_text("TtlIntrBkSttlmAmt/@Ccy")?
        && let Some(payment) =
            payments().find(|payment| declared.parse().ok() != Some(payment.currency))
    {
        return describe(
            "TtlIntrBkSttlmAmt/@Ccy",
            declared,
            payment.currency.to_string(),
        );
    }
    let total = format_total(payments());
    for path in ["TtlIntrBkSttlmAmt", "CtrlSum"] {
        if let Some(declared) = header.find_text(path)?
            && normalize_total(declared) != normalize_total(&total)
        {
            return describe(path, declared, total);
        }
    }
    Ok(None)
}

/// Adds the amounts in major units irrespective of their currencies, as `CtrlSum` does.
fn format_total<'a>(payments: impl Iterator<Item = &'a Payment>) -> String {
    let scale = 10_i128.pow(TOTAL_DECIMAL_PLACES as u32);
    let scale_amount = |payment: &Payment| {
        i128::from(payment.amount.0) * scale
            / 10_i128.pow(payment.currency.get_decimal_places() as u32)
    };
    let total: i128 = payments.map(scale_amount).sum();
    let decimal = format!("{}.{:0TOTAL_DECIMAL_PLACES$}", total / scale, total % scale);
    remove_trailing_zeros(&decimal).to_owned()
}

fn normalize_total(decimal: &str) -> &str {
    remove_trailing_zeros(decimal).trim_start_matches(['+', '0'])
}
