//! Reads pain.001, a customer's order, by rewriting each transaction as the `CdtTrfTxInf` of a pacs.008.
//!
//! A customer has written it, so it may have only the elements of pain.001 and cannot select the debited account. The result
//! also passes the checks of pacs.008, so an element without a counterpart there is refused.

use std::io::BufRead;

use super::block::Block;
use super::conditions::Condition;
use super::element::Element;
use super::envelope::MessageReader;
use super::fields::Fields;
use super::payment::{PaymentHeader, check_header_size, find_inconsistency, list_amounts};
use super::schema::Content::{Choice, Container, Informational, Money, Repeated, Sequence, Text};
use super::schema::{CREDIT_TRANSFER, Children, Content, GROUP_HEADER, SUPPLEMENTARY_DATA};
use super::{BusinessTimeZone, Document, Instruction, IsoError, Transaction};

/// Each transaction repeats what its `PmtInf` and `InitgPty` state.
const MAX_SHARED_BYTES: usize = 4 << 10;
const ANY: Content = Repeated(&Informational);
const TEXT: Content = Repeated(&Text);

/// Unlike a party of pacs.009, it names no bank.
const CUSTOMER: Content = Sequence(&[
    ("Nm", Text),
    ("PstlAdr", Informational),
    ("Id", Informational),
    ("CtryOfRes", Text),
    ("CtctDtls", Informational),
]);

/// The content of each `Informational` child is checked after the conversion.
const ORDER_TRANSACTION: Content = Sequence(&[
    (
        "PmtId",
        Sequence(&[("InstrId", Text), ("EndToEndId", Text), ("UETR", Text)]),
    ),
    ("PmtTpInf", Informational),
    // The other choice, `EqvtAmt`, needs an exchange rate.
    ("Amt", Choice(&[("InstdAmt", Money)])),
    ("ChrgBr", Text),
    ("MndtRltdInf", Informational),
    ("UltmtDbtr", CUSTOMER),
    ("IntrmyAgt1", Informational),
    ("IntrmyAgt1Acct", Informational),
    ("IntrmyAgt2", Informational),
    ("IntrmyAgt2Acct", Informational),
    ("IntrmyAgt3", Informational),
    ("IntrmyAgt3Acct", Informational),
    ("CdtrAgt", Informational),
    ("CdtrAgtAcct", Informational),
    ("Cdtr", CUSTOMER),
    ("CdtrAcct", Informational),
    ("UltmtCdtr", CUSTOMER),
    ("InstrForCdtrAgt", ANY),
    ("InstrForDbtrAgt", Informational),
    ("Purp", Informational),
    ("RgltryRptg", ANY),
    ("Tax", Informational),
    ("RltdRmtInf", ANY),
    ("RmtInf", Informational),
    ("SplmtryData", ANY),
]);

/// The children of the root and of `PmtInf`.
const INITIATION_MESSAGE: Children = &[
    (
        "GrpHdr",
        Sequence(&[
            ("MsgId", Text),
            ("CreDtTm", Text),
            ("NbOfTxs", Text),
            ("CtrlSum", Text),
            ("BtchBookg", Text),
            ("InitgPty", Informational),
            ("FwdgAgt", Informational),
            ("InitnSrc", Informational),
        ]),
    ),
    ("PmtInf", Container),
    ("PmtInfId", TEXT),
    ("PmtMtd", TEXT),
    ("NbOfTxs", TEXT),
    ("CtrlSum", TEXT),
    ("ReqdExctnDt", ANY),
    ("PmtTpInf", ANY),
    ("PoolgAdjstmntDt", ANY),
    ("ChrgBr", ANY),
    ("UltmtDbtr", Repeated(&CUSTOMER)),
    ("Dbtr", Repeated(&CUSTOMER)),
    ("DbtrAcct", ANY),
    ("DbtrAgt", ANY),
    ("DbtrAgtAcct", ANY),
    ("BtchBookg", TEXT),
    ("InstrForDbtrAgt", TEXT),
    ("ReqdAdvcTp", ANY),
    ("ChrgsAcct", ANY),
    ("ChrgsAcctAgt", ANY),
    ("CdtTrfTxInf", Repeated(&ORDER_TRANSACTION)),
    ("SplmtryData", SUPPLEMENTARY_DATA),
];

/// The children of `PmtInf` that concern only the customer and the submitting bank.
const LOCAL_NAMES: [&str; 9] = [
    "PmtInfId",
    "PmtMtd",
    "NbOfTxs",
    "CtrlSum",
    "BtchBookg",
    "InstrForDbtrAgt",
    "ReqdAdvcTp",
    "ChrgsAcct",
    "ChrgsAcctAgt",
];

/// One `PmtInf`.
struct PaymentGroup {
    /// The value of [`MessageReader::container_boundary_count`] within it.
    number: usize,
    /// Its children apart from the transactions.
    terms: Element,
    /// Describes the first content of `terms` that the schema does not allow.
    violation: Option<String>,
    byte_count: usize,
    /// The index of its first transaction in the document.
    first_index: usize,
}

/// Appends the transactions of the current message to `document`.
pub(super) fn read_initiation(
    reader: &mut MessageReader<impl BufRead>,
    message_name: &str,
    time_zone: &BusinessTimeZone,
    document: &mut Document,
) -> Result<(), IsoError> {
    let refuse_message = |reason: &str| Err(IsoError::Inconsistent(format!("pain.001 {reason}")));
    let mut block = Block::default();
    if !reader.read_block(INITIATION_MESSAGE, &mut block)? || block.name != "GrpHdr" {
        return refuse_message("does not start with GrpHdr");
    }
    check_header_size(&block)?;
    let (mut header_element, header_bytes) = (block.to_element(), block.encoder.bytes.len());
    let initiating_party = header_element.take_child("InitgPty");
    header_element
        .children
        .retain(|child| child.name != "FwdgAgt" && child.name != "InitnSrc");
    let mut header_block = Block::from_element(&header_element, GROUP_HEADER)?;
    header_block.violation = block.violation.take().or(header_block.violation);
    let header =
        PaymentHeader::read_fields(reader, Fields::new(&header_block, time_zone), message_name)?;
    let first_index = document.transactions.len();
    let mut current_group = None::<PaymentGroup>;
    while reader.read_block(INITIATION_MESSAGE, &mut block)? {
        let number = reader.container_boundary_count;
        if let Some(group) = current_group.take_if(|group| group.number != number) {
            group.check_totals(time_zone, document)?;
        }
        if block.name == "SplmtryData" && block.violation.is_none() {
            continue;
        }
        let group = current_group.get_or_insert_with(|| PaymentGroup {
            number,
            terms: Element::from_children("PmtInf", []),
            violation: None,
            byte_count: header_bytes,
            first_index: document.transactions.len(),
        });
        if block.name == "CdtTrfTxInf" {
            let converted = Block::from_element(
                &group.convert_transaction(block.to_element(), &initiating_party),
                CREDIT_TRANSFER,
            )?;
            let refusal = block
                .violation
                .take()
                .or(group.find_refusal(Fields::new(&converted, time_zone))?)
                .map(Condition::from);
            let fields = document.start_transaction(Fields::new(&converted, time_zone), 0)?;
            let transaction = restore_names(header.parse_payment(fields, refusal))?;
            document.transactions.push(transaction);
        } else if let Some(violation) = block.violation.take_if(|_| block.name == "SplmtryData") {
            return Err(IsoError::Inconsistent(violation));
        } else if group.first_index < document.transactions.len()
            || group.terms.find_element(&block.name).is_some()
        {
            return refuse_message(&format!(
                "has a second or late {} in one PmtInf",
                block.name
            ));
        } else {
            group.violation = group.violation.take().or(block.violation.take());
            group.terms.children.push(block.to_element());
            group.byte_count += block.encoder.bytes.len();
            if group.byte_count > MAX_SHARED_BYTES {
                return refuse_message(&format!(
                    "has over {MAX_SHARED_BYTES} bytes of text in GrpHdr and PmtInf, beside the transactions"
                ));
            }
        }
    }
    current_group.map_or(Ok(()), |group| group.check_totals(time_zone, document))?;
    header.check_totals(document, first_index)
}

/// Replaces the names of pacs.008 in the conditions or the error of a converted transaction with those of pain.001.
fn restore_names(result: Result<Transaction, IsoError>) -> Result<Transaction, IsoError> {
    let mut transaction = result.map_err(|mut error| {
        if let IsoError::Element { path, .. } = &mut error {
            *path = path
                .replace("IntrBkSttlmAmt", "Amt/InstdAmt")
                .replace("IntrBkSttlmDt", "ReqdExctnDt");
        }
        error
    })?;
    if let Instruction::Payment(payment) = &mut transaction.instruction {
        for condition in &mut payment.conditions {
            if let Condition::NotBefore(name @ "IntrBkSttlmDt", _) = condition {
                *name = "ReqdExctnDt";
            }
        }
    }
    Ok(transaction)
}

impl PaymentGroup {
    /// `fields` are those of a converted transaction of this group.
    fn find_refusal(&self, fields: Fields) -> Result<Option<String>, IsoError> {
        if self.terms.find_text("PmtMtd") != Some("TRF") {
            return Ok(Some("PmtMtd is not TRF, a credit transfer".into()));
        }
        for name in ["DbtrAgtAcct", "DbtrAcct"] {
            if fields.find_ledger_account(name)?.is_some() {
                return Ok(Some(format!(
                    "{name} names a ledger account, but the settlement account pays a pain.001"
                )));
            }
        }
        Ok(self.violation.clone())
    }

    fn convert_transaction(
        &self,
        mut transaction: Element,
        initiating_party: &Option<Element>,
    ) -> Element {
        transaction
            .children
            .retain(|child| child.name != "InstrForDbtrAgt" || !child.children.is_empty());
        for child in &mut transaction.children {
            // `CtrlSum` also counts the amount of a transaction that is refused for its `EqvtAmt`.
            if child.name == "Amt"
                && let Some(amount) = child
                    .find_element("InstdAmt")
                    .or(child.find_element("EqvtAmt/Amt"))
            {
                *child = amount.clone().with_name("IntrBkSttlmAmt");
            }
        }
        let shared = self
            .terms
            .children
            .iter()
            .filter(|child| !LOCAL_NAMES.contains(&&*child.name));
        transaction
            .children
            .extend(shared.chain(initiating_party).map(|child| {
                match (&*child.name, &child.children[..]) {
                    ("ReqdExctnDt", []) => child.clone().with_name("IntrBkSttlmDt"),
                    ("ReqdExctnDt", [date])
                        if child.text.is_empty() && (date.name == "Dt" || date.name == "DtTm") =>
                    {
                        date.clone().with_name("IntrBkSttlmDt")
                    }
                    _ => child.clone(),
                }
            }));
        transaction
    }

    fn check_totals(
        &self,
        time_zone: &BusinessTimeZone,
        document: &mut Document,
    ) -> Result<(), IsoError> {
        let totals = Block::from_element(&self.terms, Informational)?;
        let amounts = list_amounts(&document.transactions[self.first_index..]);
        document.inconsistencies.extend(find_inconsistency(
            Fields::new(&totals, time_zone),
            "CtrlSum",
            &amounts,
        )?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use heronfield_formats::identity::derive_end_to_end_id;
    use heronfield_protocol::{Amount, BankId};

    use super::*;
    use crate::{PaymentDetails, read_document};

    const MESSAGE: &str = include_str!("../tests/fixtures/pain.001.xml");
    const MARKED_ACCOUNT: &str =
        "<Othr><Id>4</Id><SchmeNm><Prtry>HERONFIELD</Prtry></SchmeNm></Othr>";

    #[test]
    fn read_the_versions_whose_root_is_named_after_the_message() {
        let pacs008 = include_str!("../tests/fixtures/pacs.008.single.xml");
        for (message, root, name) in [
            (MESSAGE, "CstmrCdtTrfInitn", "pain.001.001.02"),
            (pacs008, "FIToFICstmrCdtTrf", "pacs.008.001.01"),
        ] {
            let early_message = message
                .replace(root, name)
                .replace(
                    "<InitgPty><Nm>Payroll",
                    "<Grpg>MIXD</Grpg><InitgPty><Nm>Payroll",
                )
                .replace("MmbId>1</MmbId", "Prtry>1</Prtry")
                .replace("<FinInstnId>", "<FinInstnId><CmbndId>")
                .replace("</FinInstnId>", "</CmbndId></FinInstnId>");
            let [expected, actual] = [message, &early_message].map(|text| {
                let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap();
                let payment = document.transactions[0].get_payment().unwrap();
                assert_eq!(payment.get_refusal(), None);
                (
                    document.transactions[0].id,
                    payment.terms_digest.clone(),
                    payment.payer.agent.member_id,
                )
            });
            assert_eq!(actual, expected, "name={name}");
        }
    }

    #[test]
    fn give_each_transaction_the_terms_of_its_own_group() {
        let document = read_document(MESSAGE.as_bytes(), &BusinessTimeZone::UTC).unwrap();
        assert_eq!(document.inconsistencies, [""; 0]);
        assert_eq!(
            document.transactions[0].id,
            derive_end_to_end_id("ORDER-1", "E-1")
        );
        let expected = [
            (1050, "Haus AG", "Erika"),
            (200, "Haus AG", "Max"),
            (300, "Bau KG", "Jean"),
        ];
        assert_eq!(document.transactions.len(), expected.len());
        for (transaction, (amount, debtor, creditor)) in document.transactions.iter().zip(expected)
        {
            let payment = transaction.get_payment().unwrap();
            assert_eq!(
                (
                    payment.amount,
                    payment.get_refusal(),
                    payment.origin.is_customer_payment
                ),
                (Amount(amount), None, true)
            );
            assert_eq!(
                [&payment.payer, &payment.payee].map(|side| side.agent.member_id),
                [1, 2].map(|id| Some(BankId(id)))
            );
            let summary = PaymentDetails::decode_bytes(&payment.details.to_bytes())
                .unwrap()
                .to_summary();
            assert_eq!(
                [summary.debtor, summary.creditor].map(|party| party.unwrap().name.unwrap()),
                [debtor, creditor]
            );
            assert!(matches!(
                payment.conditions[..],
                [Condition::NotBefore("ReqdExctnDt", _)]
            ));
        }
    }

    #[test]
    fn refuse_an_order_that_the_ledger_cannot_honour() {
        for (original, replacement, expected) in [
            ("TRF", "CHK", "PmtMtd is not TRF"),
            (
                "<Cdtr>",
                "<ChqInstr><ChqNb>1</ChqNb></ChqInstr><Cdtr>",
                "ChqInstr is not supported",
            ),
            (
                "<Cdtr>",
                "<InstrForDbtrAgt><Cd>HOLD</Cd></InstrForDbtrAgt><Cdtr>",
                "InstrForDbtrAgt is not supported",
            ),
            (
                "<InitgPty>",
                "<Authstn><Cd>FDET</Cd></Authstn><InitgPty>",
                "Authstn is not supported",
            ),
            ("InstdAmt", "Other", "Amt/InstdAmt: a value is required"),
            (
                r#"<InstdAmt Ccy="EUR">10.50</InstdAmt>"#,
                r#"<EqvtAmt><Amt Ccy="EUR">10.50</Amt><CcyOfTrf>CHF</CcyOfTrf></EqvtAmt>"#,
                r#"[] Some("CdtTrfTxInf/Amt/EqvtAmt is not supported")"#,
            ),
            (
                "</Amt>",
                "</Amt><InstdAgt><FinInstnId><BIC>AAAADEFF</BIC></FinInstnId></InstdAgt>",
                "InstdAgt is not supported",
            ),
            (
                "</Amt>",
                "</Amt><InstgAgt><FinInstnId><BIC>AAAADEFF</BIC></FinInstnId></InstgAgt>",
                "InstgAgt is not supported",
            ),
            (
                "E-1</EndToEndId>",
                "E-1</EndToEndId><TxId>T-1</TxId>",
                "TxId is not supported",
            ),
            (
                "<Dbtr>",
                "<Dbtr><FinInstnId><BIC>AAAADEFF</BIC></FinInstnId>",
                "Dbtr/FinInstnId is not supported",
            ),
            (
                "<IBAN>DE89370400440532013000</IBAN>",
                MARKED_ACCOUNT,
                "DbtrAcct names a ledger account",
            ),
            (
                "</DbtrAgt>",
                &format!("</DbtrAgt><DbtrAgtAcct><Id>{MARKED_ACCOUNT}</Id></DbtrAgtAcct>"),
                "DbtrAgtAcct names a ledger account",
            ),
            (
                "<PmtInf>",
                "<PmtInf hold='yes'>",
                "PmtInf has the unsupported attribute",
            ),
            (
                "<ReqdExctnDt>",
                "<ReqdExctnDt>2030-01-01",
                "ReqdExctnDt is not supported",
            ),
            (
                "<CtrlSum>12.50",
                "<CtrlSum>12.51",
                "PmtInf, element CtrlSum",
            ),
            ("<NbOfTxs>3", "<NbOfTxs>2", "GrpHdr, element NbOfTxs"),
            (
                "</PmtInf>",
                "<ChrgBr>DEBT</ChrgBr></PmtInf>",
                "second or late ChrgBr",
            ),
            (
                "<Dt>2026-12-01</Dt>",
                "<Mnth>12</Mnth>",
                "ReqdExctnDt is not supported",
            ),
        ] {
            let actual = match read_document(
                MESSAGE.replace(original, replacement).as_bytes(),
                &BusinessTimeZone::UTC,
            ) {
                Ok(document) => {
                    let refusal = document.transactions[0]
                        .get_payment()
                        .unwrap()
                        .get_refusal();
                    format!("{:?} {refusal:?}", document.inconsistencies)
                }
                Err(error) => error.to_string(),
            };
            assert!(
                actual.contains(expected),
                "expected {expected:?} in {actual:?}"
            );
        }
    }
}
