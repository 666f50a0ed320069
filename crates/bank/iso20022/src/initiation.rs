//! Reads pain.001, a customer's order, by rewriting each transaction as the `CdtTrfTxInf` of a pacs.008.
//!
//! The result passes the checks of that message, so an element without a counterpart there is refused.

use std::io::BufRead;

use super::block::Block;
use super::conditions::Condition;
use super::element::Element;
use super::envelope::MessageReader;
use super::fields::Fields;
use super::payment::{PaymentHeader, check_header_size, find_inconsistency, list_amounts};
use super::schema::Content::{Container, Informational, Repeated, Sequence, Text};
use super::schema::{CREDIT_TRANSFER, Children, Content, GROUP_HEADER, SUPPLEMENTARY_DATA};
use super::{BusinessTimeZone, Document, IsoError};

/// Each transaction repeats what its `PmtInf` and `InitgPty` state.
const MAX_SHARED_BYTES: usize = 4 << 10;
const ANY: Content = Repeated(&Informational);
const TEXT: Content = Repeated(&Text);

/// The children of the root and of `PmtInf`.
const INITIATION_MESSAGE: Children = &[
    (
        "GrpHdr",
        Sequence(&[
            ("MsgId", Text),
            ("CreDtTm", Text),
            ("NbOfTxs", Text),
            ("CtrlSum", Text),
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
    ("UltmtDbtr", ANY),
    ("Dbtr", ANY),
    ("DbtrAcct", ANY),
    ("DbtrAgt", ANY),
    ("DbtrAgtAcct", ANY),
    ("BtchBookg", TEXT),
    ("InstrForDbtrAgt", TEXT),
    ("ReqdAdvcTp", ANY),
    ("ChrgsAcct", ANY),
    ("ChrgsAcctAgt", ANY),
    ("CdtTrfTxInf", ANY),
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
                .or(group.find_refusal())
                .map(Condition::from);
            let fields = document.start_transaction(Fields::new(&converted, time_zone), 0)?;
            document
                .transactions
                .push(header.parse_payment(fields, refusal)?);
        } else if let Some(violation) = block.violation {
            return Err(IsoError::Inconsistent(violation));
        } else if group.first_index < document.transactions.len()
            || group.terms.find_element(&block.name).is_some()
        {
            return refuse_message(&format!(
                "has a second or late {} in one PmtInf",
                block.name
            ));
        } else {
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

impl PaymentGroup {
    fn find_refusal(&self) -> Option<String> {
        (self.terms.find_text("PmtMtd") != Some("TRF"))
            .then(|| "PmtMtd is not TRF, a credit transfer".into())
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
            if let ("Amt", [amount]) = (&*child.name, &child.children[..])
                && amount.name == "InstdAmt"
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
                    ("ReqdExctnDt", [date]) if date.name == "Dt" || date.name == "DtTm" => {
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
                [Condition::NotBefore("IntrBkSttlmDt", _)]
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
            ("InstdAmt", "EqvtAmt", "IntrBkSttlmAmt: a value is required"),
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
