//! The plain text of a payment's details: one transaction of an ISO 20022 message, with every element.
//!
//! The bytes are [`FORMAT_NUMBER`] and three [encoded elements](encoding): `MsgNmId`, the message's header and
//! the transaction. The sending bank chooses them, so the ledger's record overrides what they state of it.

pub(super) mod encoding;
mod summary;

use std::sync::Arc;

use heronfield_client::payments::MAX_PLAINTEXT_BYTES;
use heronfield_formats::text::Quoted;

use self::encoding::{Encoder, decode_elements};
pub use self::summary::{DetailsSummary, PartySummary};
use super::NOT_PROVIDED;
use super::block::Block;
use super::element::Element;

const FORMAT_NUMBER: u8 = 1;
/// Each transaction repeats the header, so this bounds the memory of a document by its size.
const MAX_PREFIX_BYTES: usize = 2 << 10;
/// The blocks between a message's header and its transactions. Details carry them as children of the header.
pub(super) const MESSAGE_BLOCKS: [&str; 4] = ["OrgnlGrpInf", "Case", "RslvdCase", "Sts"];

/// What a payment, a return, a recall or its refusal carries from one bank to the other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PaymentDetails {
    /// Such as `pacs.008.001.08`.
    pub(super) message_name: String,
    pub(super) header: Element,
    pub(super) transaction: Element,
}

/// Why details cannot be built or read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DetailsError {
    /// The sender has used the SDK with a format of its own.
    #[error("the details are not in the format of ISO 20022 elements")]
    UnknownFormat,
    /// The schema of pacs.008 does not allow a value.
    #[error("pacs.008 does not allow {} as {path}", Quoted(value))]
    InvalidValue {
        /// The element.
        path: String,
        /// Its text.
        value: String,
    },
}

/// The details of a transaction that was read from a document.
#[derive(Clone, Debug)]
pub struct EncodedDetails {
    /// The transactions of a message share it.
    prefix: Arc<[u8]>,
    transaction: Box<[u8]>,
}

impl EncodedDetails {
    /// Returns the start of the details of each transaction under `header`. The totals of a batch concern other
    /// banks, so only their names remain, and `NbOfTxs` only if it is 1.
    pub(super) fn encode_prefix(message_name: &str, header: &Block) -> Arc<[u8]> {
        Self::encode_header(message_name, header.to_element())
    }

    pub(super) fn encode_header(message_name: &str, mut header: Element) -> Arc<[u8]> {
        header
            .children
            .retain(|child| child.name != "NbOfTxs" || child.text == "1");
        for child in &mut header.children {
            if child.name == "CtrlSum" || child.name.starts_with("Ttl") {
                *child = Element {
                    name: child.name.clone(),
                    ..Element::default()
                };
            }
        }
        start_encoding(message_name, &header).bytes.into()
    }

    pub(super) fn new(prefix: &Arc<[u8]>, transaction: &Block) -> Self {
        Self {
            prefix: prefix.clone(),
            transaction: transaction.encoder.bytes[..].into(),
        }
    }

    /// Describes why the details cannot be sent.
    pub(super) fn find_excess(&self) -> Option<String> {
        let byte_count = self.prefix.len() + self.transaction.len();
        match (self.prefix.len(), byte_count) {
            (header_bytes, _) if header_bytes > MAX_PREFIX_BYTES => Some(format!(
                "the message's header takes {header_bytes} bytes as details, the maximum is {MAX_PREFIX_BYTES}"
            )),
            _ if byte_count > MAX_PLAINTEXT_BYTES => Some(format!(
                "the transaction takes {byte_count} bytes as details, the maximum is {MAX_PLAINTEXT_BYTES}"
            )),
            _ => None,
        }
    }

    /// Returns the bytes that the SDK encrypts.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.prefix[..], &self.transaction].concat()
    }
}

fn start_encoding(message_name: &str, header: &Element) -> Encoder {
    let mut encoder = Encoder {
        bytes: vec![FORMAT_NUMBER],
    };
    encoder.push_leaf("MsgNmId", message_name);
    encoder.push_element(header);
    encoder
}

/// Returns a fallback for each child that the `CdtTrfTxInf` of a pacs.008, or else of a pacs.009, requires.
pub(super) fn list_required_children(is_customer_payment: bool) -> Vec<Element> {
    let build_agent = |name| {
        Element::from_children(
            name,
            [Element::from_text("FinInstnId/Othr/Id", NOT_PROVIDED)],
        )
    };
    let mut children = vec![Element::from_text("PmtId/EndToEndId", NOT_PROVIDED)];
    match is_customer_payment {
        true => children.extend([
            // The ledger deducts no charges.
            Element::from_text("ChrgBr", "SLEV"),
            Element::from_text("Dbtr/Nm", NOT_PROVIDED),
            build_agent("DbtrAgt"),
            build_agent("CdtrAgt"),
            Element::from_text("Cdtr/Nm", NOT_PROVIDED),
        ]),
        false => children.extend(["Dbtr", "Cdtr"].map(build_agent)),
    }
    children.into_iter().map(Element::into_fallback).collect()
}

impl PaymentDetails {
    /// Returns the bytes that the SDK encrypts.
    pub fn encode_bytes(&self) -> Vec<u8> {
        let mut encoder = start_encoding(&self.message_name, &self.header);
        encoder.push_element(&self.transaction);
        encoder.bytes
    }

    pub(super) fn list_remittance_lines(&self) -> impl Iterator<Item = &str> {
        let parents = self.transaction.list_children("RmtInf");
        parents
            .flat_map(|parent| parent.list_children("Ustrd"))
            .map(|line| &*line.text)
    }

    /// Reads the result of [`Self::encode_bytes`].
    pub fn decode_bytes(bytes: &[u8]) -> Result<Self, DetailsError> {
        let elements = bytes
            .strip_prefix(&[FORMAT_NUMBER])
            .and_then(decode_elements);
        let [name, header, transaction] = elements
            .and_then(|elements| <[Element; 3]>::try_from(elements).ok())
            .ok_or(DetailsError::UnknownFormat)?;
        Ok(Self {
            message_name: name.text,
            header,
            transaction,
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{BusinessTimeZone, read_document};

    #[test]
    fn carry_a_summary_through_the_encoding() {
        let party = json!({
            "name": "Zoë <&>", "bic": "AAAADEFF", "iban": "DE89370400440532013000", "agent_bic": "BBBBDEFFXXX",
            "agent_member_id": "7", "town": "Köln", "country": "DE", "address_lines": ["Ring 1", "50667"],
        });
        let expected = serde_json::from_value(json!({
            "end_to_end_id": "E-1", "debtor": party, "creditor": { "account": "42" }, "purpose": "SALA",
            "ultimate_creditor": { "name": "U" }, "remittance_information": ["a", "b"], "creditor_references": ["RF18"],
        }))
        .unwrap();
        let bytes = PaymentDetails::from_summary(&expected)
            .unwrap()
            .encode_bytes();
        assert_eq!(
            PaymentDetails::decode_bytes(&bytes).unwrap().to_summary(),
            expected
        );
    }

    #[test]
    fn refuse_a_summary_that_pacs_008_cannot_carry() {
        for (summary, expected_path) in [
            (
                json!({ "end_to_end_id": "x".repeat(36) }),
                "PmtId/EndToEndId",
            ),
            (
                json!({ "debtor": { "iban": "DE89 3704" } }),
                "DbtrAcct/Id/IBAN",
            ),
            (
                json!({ "debtor": { "iban": "DE893704", "account": "1" } }),
                "DbtrAcct/Id/Othr/Id",
            ),
            (
                json!({ "ultimate_debtor": { "account": "1" } }),
                "UltmtDbtrAcct/Id/Othr/Id",
            ),
            (
                json!({ "remittance_information": ["a\u{1}"] }),
                "RmtInf/Ustrd",
            ),
        ] {
            let error = PaymentDetails::from_summary(&serde_json::from_value(summary).unwrap())
                .unwrap_err();
            assert!(error.to_string().ends_with(expected_path), "{error}");
        }
    }

    #[test]
    fn keep_each_element_of_a_transaction_and_no_total_of_its_batch() {
        let text = include_str!("../../tests/fixtures/pacs.008.xml").replacen(
            "</RmtInf>",
            "</RmtInf><SplmtryData><Envlp><x:A xmlns:x='urn:x' kind='k'><x:B>1</x:B></x:A></Envlp></SplmtryData>",
            1,
        );
        let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap();
        let bytes = document.transactions[0]
            .get_payment()
            .unwrap()
            .details
            .to_bytes();
        let details = PaymentDetails::decode_bytes(&bytes).unwrap();
        assert_eq!(details.encode_bytes().len(), bytes.len());
        for (path, expected) in [
            ("PmtId/InstrId", "I-1"),
            ("IntrBkSttlmAmt/@Ccy", "EUR"),
            ("SplmtryData/Envlp/A/@xmlns", "urn:x"),
            ("SplmtryData/Envlp/A/@kind", "k"),
            ("SplmtryData/Envlp/A/B", "1"),
        ] {
            assert_eq!(
                details.transaction.find_text(path),
                Some(expected),
                "path={path}"
            );
        }
        assert_eq!(details.header.find_text("MsgId"), Some("BATCH-1"));
        for name in ["NbOfTxs", "CtrlSum", "TtlIntrBkSttlmAmt"] {
            assert_eq!(details.header.find_text(name), None);
        }
    }
}
