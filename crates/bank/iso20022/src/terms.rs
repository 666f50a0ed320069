//! What distinguishes two payments with one id.
//!
//! The ledger stores the reference and the digest, so both are part of the format: after a change
//! to either, a resent payment would conflict with itself.

use std::sync::Arc;

use heronfield_protocol::operation::{MAX_REFERENCE_BYTES, MAX_V3_REFERENCE_BYTES};
use heronfield_protocol::{Amount, Currency, Reference, StoredWrite, Transfer};

use super::block::Block;
use super::document::MessageIdentity;
use super::fields::Fields;
use super::fingerprints::{StatedElement, get_element_fingerprints, hash_stated_elements};
use super::incoming::RequestAgents;
use super::{BusinessTimeZone, IsoError};

pub(super) const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

/// The children of `CdtTrfTxInf` that the digest covers, besides `EndToEndId`.
const DIGEST_ELEMENTS: [&str; 14] = [
    "UltmtDbtr",
    "Dbtr",
    "DbtrAcct",
    "DbtrAgt",
    "DbtrAgtAcct",
    "CdtrAgt",
    "CdtrAgtAcct",
    "Cdtr",
    "CdtrAcct",
    "UltmtCdtr",
    "RltdRmtInf",
    "RmtInf",
    "UndrlygCstmrCdtTrf",
    "UndrlygFICdtTrf",
];

/// A sender's master data can change between two renderings of one payment.
pub(super) fn is_master_data(path: &str) -> bool {
    path.split('/')
        .any(|name| matches!(name, "PstlAdr" | "CtctDtls" | "CtryOfRes"))
}

fn list_digest_leaves(block: &Block) -> impl Iterator<Item = (&str, &str)> {
    block
        .list_leaves()
        .filter(|(path, _)| {
            path.split('/')
                .next()
                .is_some_and(|name| DIGEST_ELEMENTS.contains(&name))
                && !is_master_data(path)
        })
        .map(normalize_leaf)
}

/// Lists the inputs of the terms digest: the end-to-end id, the parties, their accounts and the remittance information.
pub(super) fn list_digest_fields<'a>(
    block: &'a Block,
    end_to_end_id: Option<&'a str>,
) -> Vec<&'a str> {
    let mut leaves = Vec::from_iter(list_digest_leaves(block));
    // The sort is stable, so repeated elements keep their order.
    leaves.sort_by_key(|&(path, _)| path);
    let mut fields = vec![end_to_end_id.unwrap_or_default()];
    fields.extend(leaves.into_iter().flat_map(<[_; 2]>::from));
    fields
}

/// Maps the spellings of one BIC or member id to one leaf.
pub(super) fn normalize_leaf<'a>((path, value): (&'a str, &'a str)) -> (&'a str, &'a str) {
    if path.ends_with("/BICFI") || path.ends_with("/BIC") {
        let institution = value.strip_suffix("XXX").filter(|code| code.len() == 8);
        (path.trim_end_matches("FI"), institution.unwrap_or(value))
    } else if path.ends_with("/MmbId") {
        (path, value.trim_start_matches('0'))
    } else {
        (path, value)
    }
}

/// Joins `end_to_end_id` and each `Ustrd` of the element `remittance_path`.
pub(super) fn join_reference(
    block: &Block,
    end_to_end_id: Option<&str>,
    remittance_path: &str,
) -> String {
    let parts: Vec<_> = end_to_end_id
        .into_iter()
        .chain(block.list_values(remittance_path, "Ustrd"))
        .collect();
    parts.join(" ")
}

/// Returns whether `stored` is `reference`, or what an earlier release has stored of it.
pub(super) fn is_same_reference(reference: &Reference<'_>, stored: &Reference<'_>) -> bool {
    let text = reference.as_str();
    [
        text,
        &text[..text.floor_char_boundary(MAX_V3_REFERENCE_BYTES)],
    ]
    .contains(&stored.as_str())
}

/// A truncated reference is never sent. It is only compared with stored ones.
pub(super) fn truncate_reference(mut text: String) -> Reference<'static> {
    text.truncate(text.floor_char_boundary(MAX_REFERENCE_BYTES));
    Reference::new(text).expect("the text was shortened to the limit")
}

/// Returns whether the message `name` has the type `message_type`. Senders write `pacs.009.001.08`, `PACS.009` or `pacs009`.
pub(super) fn is_message_type(name: &str, message_type: &str) -> bool {
    let normalize = |text: &str| {
        text.replace(|character: char| !character.is_ascii_alphanumeric(), "")
            .to_lowercase()
    };
    normalize(name).contains(&normalize(message_type))
}

/// What a message states about an earlier payment, beside its identifiers.
#[derive(Debug)]
pub struct OriginalTerms {
    /// `OrgnlIntrBkSttlmAmt`, and the amount under `OrgnlTxRef`.
    amounts: [Option<(Amount, Currency)>; 2],
    /// The start of the payment's reference. A message may omit the remittance information.
    reference_prefix: Option<Reference<'static>>,
    /// The whole reference of a payment with details, whose remittance information has only a fingerprint.
    end_to_end_id: Option<Box<str>>,
    pub(super) elements: Box<[StatedElement]>,
    /// Set if a request lists several messages for all its transactions. The payment must be of one of them.
    pub(super) messages: Option<Arc<[Arc<MessageIdentity>]>>,
    /// Whether `OrgnlGrpInf` may name the recall that the message answers, instead of the payment's message.
    pub(super) may_name_recall: bool,
    pub(super) agents: Box<RequestAgents>,
    /// The zone of the stated dates.
    pub(super) time_zone: BusinessTimeZone,
}

impl OriginalTerms {
    /// `reference_path` is the element with the payment's `ClrSysRef`.
    pub(super) fn parse_fields(
        fields: Fields,
        header: Fields,
        reference_path: &str,
    ) -> Result<Self, IsoError> {
        let build_prefix =
            |id| truncate_reference(join_reference(fields.block, Some(id), "OrgnlTxRef/RmtInf"));
        Ok(Self {
            amounts: [
                fields.find_amount("OrgnlIntrBkSttlmAmt")?,
                fields.find_amount("OrgnlTxRef/IntrBkSttlmAmt")?,
            ],
            reference_prefix: fields.find_text("OrgnlEndToEndId")?.map(build_prefix),
            end_to_end_id: fields.find_owned_text("OrgnlEndToEndId")?,
            elements: hash_stated_elements(fields.block, reference_path).into(),
            messages: None,
            may_name_recall: false,
            agents: Box::new(RequestAgents::read_fields(fields, header)?),
            time_zone: fields.time_zone.clone(),
        })
    }

    /// Returns whether `write` has the first of the elements `names` that the request states.
    pub(super) fn has_stored_agent(&self, names: [&str; 2], write: &StoredWrite) -> bool {
        names
            .into_iter()
            .find_map(|name| self.elements.iter().find(|element| *element.name == *name))
            .is_some_and(|element| get_element_fingerprints(write).contains(&element.fingerprint))
    }

    pub(super) fn list_amounts(&self) -> impl Iterator<Item = (Amount, Currency)> {
        self.amounts.into_iter().flatten()
    }

    pub(super) fn has_amount(&self, transfer: &Transfer<'_>) -> bool {
        self.list_amounts().all(|(amount, currency)| {
            amount == transfer.amount && transfer.currency.is_none_or(|other| other == currency)
        })
    }

    pub(super) fn is_whole_reference(&self, transfer: &Transfer<'_>) -> bool {
        let prefix = self.reference_prefix.as_ref();
        prefix.is_some_and(|prefix| is_same_reference(prefix, &transfer.reference))
    }

    pub(super) fn matches_reference(&self, transfer: &Transfer<'_>) -> bool {
        let reference = transfer.reference.as_str();
        self.reference_prefix.as_ref().is_none_or(|prefix| {
            reference
                .strip_prefix(prefix.as_str())
                .is_some_and(|suffix| suffix.starts_with(' '))
                || self.is_whole_reference(transfer)
                || self.end_to_end_id.as_deref() == Some(reference)
        })
    }

    /// Returns whether `transfer` has the amount and the reference that the message states.
    pub fn matches_transfer(&self, transfer: &Transfer<'_>) -> bool {
        self.has_amount(transfer) && self.matches_reference(transfer)
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::AccountId;

    use super::*;
    use crate::{BusinessTimeZone, Instruction, Transaction, read_document};

    const MESSAGE: &str = include_str!("../tests/fixtures/pacs.008.xml");

    fn read_transaction(text: &str) -> Transaction {
        let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC);
        document.unwrap().transactions.remove(0)
    }

    #[test]
    fn keep_the_digest_stable_for_one_payment_only() {
        for (original, replacement, is_same_payment) in [
            ("BATCH-1", "BATCH-2", true),
            ("T10:30", "T11:45", true),
            ("I-1", "I-2", true),
            ("\n", "", true),
            ("BICFI", "BIC", true),
            ("DEFFXXX", "DEFF", true),
            ("<MmbId>2", "<MmbId>002", true),
            ("</Cdtr>", "<PstlAdr><Ctry>FR</Ctry></PstlAdr></Cdtr>", true),
            ("E-1", "E-9", false),
            ("Bleu", "Vert", false),
            ("Müller", "Maier", false),
            ("<Id>4", "<Id>04", false),
            (
                "</RmtInf>",
                "<Strd><CdtrRefInf><Ref>RF1</Ref></CdtrRefInf></Strd></RmtInf>",
                false,
            ),
        ] {
            assert!(MESSAGE.contains(original), "{original}");
            let transaction = read_transaction(&MESSAGE.replace(original, replacement));
            let digest = transaction.get_payment().unwrap().terms_digest.to_string();
            assert_eq!(
                digest == "f4ee6b55302471f6",
                is_same_payment,
                "{replacement}: {digest}"
            );
        }
    }

    #[test]
    fn compare_the_terms_that_a_status_request_states() {
        let transfer = Transfer {
            debit_account: AccountId(1),
            credit_account: AccountId(2),
            amount: Amount(850),
            currency: Some(Currency::EUR),
            reference: Reference::new("E-12 Rent").unwrap(),
        };
        for (end_to_end_id, details, expected) in [
            ("", "", true),
            (
                "E-12",
                "<IntrBkSttlmAmt Ccy='EUR'>8.5</IntrBkSttlmAmt>",
                true,
            ),
            ("E-12", "<RmtInf><Ustrd>Rent</Ustrd></RmtInf>", true),
            ("E-12", "<RmtInf><Ustrd>Tax</Ustrd></RmtInf>", false),
            ("E-1", "", false),
            ("", "<IntrBkSttlmAmt Ccy='EUR'>9</IntrBkSttlmAmt>", false),
            ("", "<IntrBkSttlmAmt Ccy='USD'>8.5</IntrBkSttlmAmt>", false),
        ] {
            let text = format!(
                "<FIToFIPmtStsReq><TxInf><OrgnlEndToEndId>{end_to_end_id}</OrgnlEndToEndId>\
                 <OrgnlTxId>T</OrgnlTxId><OrgnlTxRef>{details}</OrgnlTxRef></TxInf></FIToFIPmtStsReq>"
            );
            let Instruction::StatusRequest(terms) = read_transaction(&text).instruction else {
                panic!("expected a status request");
            };
            assert_eq!(terms.matches_transfer(&transfer), expected, "{text}");
        }
    }
}
