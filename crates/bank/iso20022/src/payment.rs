//! Reads the transactions of pacs.008 and pacs.009.

use std::io::BufRead;
use std::sync::Arc;

use heronfield_formats::table::remove_trailing_zeros;
use heronfield_protocol::operation::Fingerprint;
use heronfield_protocol::{Amount, Currency, Reference, TermsDigest, Timestamp};

use super::block::Block;
use super::conditions::{
    Condition, find_refusal, read_message_conditions, read_payment_conditions,
};
use super::document::{MessageIdentity, References};
use super::envelope::MessageReader;
use super::fields::Fields;
use super::fingerprints::{hash_debtor_agent, hash_payment};
use super::origin::Origin;
use super::party::{PAYEE_ELEMENTS, PAYER_ELEMENTS, find_foreign_member_id};
use super::schema::PAYMENT_MESSAGE;
use super::terms::{join_reference, list_digest_fields, truncate_reference};
use super::{
    BusinessTimeZone, Document, EncodedDetails, Instruction, IsoError, Party, Transaction,
};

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
    /// `EndToEndId` and the unstructured remittance information, as statements show them.
    pub reference: Reference<'static>,
    /// Whether the transaction has `RmtInf`, which only details may carry.
    pub(super) has_remittance_information: bool,
    end_to_end_length: usize,
    /// The digest of the end-to-end id, the parties, their accounts and the remittance information,
    /// with the fingerprint of each element that a pacs.028 can state.
    pub terms_digest: TermsDigest,
    /// The whole transaction, for the credited bank.
    pub details: EncodedDetails,
    pub(super) origin: Origin,
    pub(super) debtor_agent_fingerprint: Option<Fingerprint>,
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
        find_refusal(&self.conditions)
    }

    /// Returns `EndToEndId`, the only text that the replicas see of a payment with details.
    pub(super) fn get_plain_reference(&self) -> Reference<'_> {
        Reference::new(&self.reference.as_str()[..self.end_to_end_length])
            .expect("a part of a reference fits")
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
    check_header_size(&header_block)?;
    let header =
        PaymentHeader::read_fields(reader, Fields::new(&header_block, time_zone), message_name)?;
    let first_index = document.transactions.len();
    let mut block = Block::default();
    while reader.read_block(PAYMENT_MESSAGE, &mut block)? {
        if block.name == "CdtTrfTxInf" {
            let fields = document.start_transaction(Fields::new(&block, time_zone), 0)?;
            document
                .transactions
                .push(header.parse_payment(fields, None)?);
        } else if let Some(violation) = block.violation {
            return Err(IsoError::Inconsistent(violation));
        }
    }
    header.check_totals(document, first_index)
}

/// What the headers of a message state for each of its payments.
pub(super) struct PaymentHeader<'a> {
    fields: Fields<'a>,
    message: Arc<MessageIdentity>,
    conditions: Vec<Condition>,
    details_prefix: Arc<[u8]>,
}

impl<'a> PaymentHeader<'a> {
    /// `fields` are those of `GrpHdr`.
    pub(super) fn read_fields(
        reader: &MessageReader<impl BufRead>,
        fields: Fields<'a>,
        message_name: &str,
    ) -> Result<Self, IsoError> {
        Ok(Self {
            fields,
            message: Arc::new(MessageIdentity {
                id: fields.require_element("MsgId", fields.find_owned_text("MsgId")?)?,
                name: message_name.into(),
                created_at: Some(
                    fields.require_element("CreDtTm", fields.find_creation_time("CreDtTm")?)?,
                ),
            }),
            conditions: read_message_conditions(&reader.list_headers(), fields, message_name)?,
            details_prefix: EncodedDetails::encode_prefix(message_name, fields.block),
        })
    }

    /// Reads the `CdtTrfTxInf` in `fields`, to which `condition` applies too.
    pub(super) fn parse_payment(
        &self,
        fields: Fields,
        condition: Option<Condition>,
    ) -> Result<Transaction, IsoError> {
        let conditions = self.conditions.iter().cloned().chain(condition).collect();
        parse_payment(
            fields,
            self.fields,
            &self.message,
            &self.details_prefix,
            conditions,
        )
    }

    /// Compares the header's totals with the transactions of `document` from `first_index`.
    pub(super) fn check_totals(
        &self,
        document: &mut Document,
        first_index: usize,
    ) -> Result<(), IsoError> {
        let amounts = list_amounts(&document.transactions[first_index..]);
        if amounts.is_empty() {
            return Err(self
                .fields
                .create_error("NbOfTxs", "the message has no CdtTrfTxInf"));
        }
        document.inconsistencies.extend(find_inconsistency(
            self.fields,
            "TtlIntrBkSttlmAmt",
            &amounts,
        )?);
        Ok(())
    }
}

pub(super) fn list_amounts(transactions: &[Transaction]) -> Vec<(Amount, Currency)> {
    let payments = transactions.iter().filter_map(Transaction::get_payment);
    payments
        .map(|payment| (payment.amount, payment.currency))
        .collect()
}

pub(super) fn check_header_size(header_block: &Block) -> Result<(), IsoError> {
    if header_block.list_leaves().count() > MAX_HEADER_VALUE_COUNT {
        return Err(IsoError::Inconsistent(format!(
            "GrpHdr has more than {MAX_HEADER_VALUE_COUNT} values"
        )));
    }
    Ok(())
}

fn parse_payment(
    fields: Fields,
    header: Fields,
    message: &Arc<MessageIdentity>,
    details_prefix: &Arc<[u8]>,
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
    let reference = join_reference(fields.block, end_to_end_id, "RmtInf");
    let details = EncodedDetails::new(details_prefix, fields.block);
    conditions.extend(details.find_excess().map(Condition::from));
    let origin = Origin::read_fields(fields, header, &message.name)?;
    let digest_fields = list_digest_fields(fields.block, end_to_end_id);
    let payment = Payment {
        amount,
        currency,
        has_remittance_information: fields
            .block
            .list_leaves()
            .any(|(path, _)| path.starts_with("RmtInf/")),
        end_to_end_length: end_to_end_id.map_or(0, str::len),
        reference: truncate_reference(reference),
        terms_digest: TermsDigest::hash_fields(&digest_fields).with_fingerprints(hash_payment(
            fields.block,
            header.block,
            &references,
            origin,
        )),
        details,
        origin,
        debtor_agent_fingerprint: hash_debtor_agent(fields.block),
        payer,
        payee,
        conditions: conditions.as_slice().into(),
    };
    Ok(references.into_transaction(id, Instruction::Payment(payment)))
}

/// Compares `NbOfTxs`, `CtrlSum` and the element `total_name` with the `amounts` of the transactions.
pub(super) fn find_inconsistency(
    header: Fields,
    total_name: &str,
    amounts: &[(Amount, Currency)],
) -> Result<Option<String>, IsoError> {
    let describe = |path: &str, declared, actual| {
        Ok(Some(format!(
            "{}, element {path}: the value is {declared}, but the transactions give {actual}",
            header.block.name
        )))
    };
    if let Some(declared) = header.find_text("NbOfTxs")?
        && declared.parse() != Ok(amounts.len())
    {
        return describe("NbOfTxs", declared, amounts.len().to_string());
    }
    let currency_path = format!("{total_name}/@Ccy");
    if let Some(declared) = header.find_text(&currency_path)?
        && let Some((_, currency)) = amounts
            .iter()
            .find(|(_, currency)| declared.parse().ok() != Some(*currency))
    {
        return describe(&currency_path, declared, currency.to_string());
    }
    let total = format_total(amounts);
    for path in [total_name, "CtrlSum"] {
        if let Some(declared) = header.find_text(path)?
            && normalize_total(declared) != normalize_total(&total)
        {
            return describe(path, declared, total);
        }
    }
    Ok(None)
}

/// Adds the amounts in major units irrespective of their currencies, as `CtrlSum` does.
fn format_total(amounts: &[(Amount, Currency)]) -> String {
    let scale = 10_i128.pow(TOTAL_DECIMAL_PLACES as u32);
    let scale_amount = |(amount, currency): &(Amount, Currency)| {
        i128::from(amount.0) * scale / 10_i128.pow(currency.get_decimal_places() as u32)
    };
    let total: i128 = amounts.iter().map(scale_amount).sum();
    let decimal = format!("{}.{:0TOTAL_DECIMAL_PLACES$}", total / scale, total % scale);
    remove_trailing_zeros(&decimal).to_owned()
}

fn normalize_total(decimal: &str) -> &str {
    remove_trailing_zeros(decimal).trim_start_matches(['+', '0'])
}
