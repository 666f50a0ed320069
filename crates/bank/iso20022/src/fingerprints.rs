//! The elements by which a later message identifies a payment, as the fingerprints that the ledger stores.
//!
//! The fingerprints are part of the format: after a change, no earlier payment would be confirmed.

use std::collections::BTreeSet;

use heronfield_formats::table::{is_digits, remove_trailing_zeros};
use heronfield_protocol::compact::BoundedList;
use heronfield_protocol::operation::{Fingerprint, MAX_FINGERPRINTS};
use heronfield_protocol::{Amount, Currency, Digest, StoredWrite, TermsDigest, Timestamp};
use heronfield_submission::duplicates::is_row_digest;

use super::block::Block;
use super::document::References;
use super::is_not_provided;
use super::origin::Origin;
use super::terms::{MICROSECONDS_PER_SECOND, is_master_data, normalize_leaf};

/// The children of both `CdtTrfTxInf` and `OrgnlTxRef` that have descendants.
pub(super) const COMPOSITE_ELEMENTS: [&str; 13] = [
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
    "RmtInf",
    "Purp",
    "MndtRltdInf",
];
/// The children of `OrgnlTxRef` that identify no payment, and the amount, which the ledger stores.
const SKIPPED_ELEMENTS: [&str; 4] = ["PmtTpInf", "PmtMtd", "ReqdExctnDt", "IntrBkSttlmAmt"];

/// The name of an element of a pacs.028, and the fingerprint of its value.
pub(super) type Element<'a> = (&'a str, Fingerprint);

/// One value below a composite element. Unlike the other fingerprints, these are never stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Leaf {
    pub(super) path: Fingerprint,
    pub(super) value: Fingerprint,
}

/// An element of an earlier payment that a message states, other than an identifier or the amount.
#[derive(Debug)]
pub(super) struct StatedElement {
    pub(super) name: Box<str>,
    pub(super) fingerprint: Fingerprint,
    pub(super) kind: ElementKind,
}

#[derive(Debug)]
pub(super) enum ElementKind {
    Composite(Box<[Leaf]>),
    SettlementDate,
    /// A numeric `ClrSysRef`.
    Sequence,
    InstructedAmount,
    /// The ledger knows no value that would contradict it.
    Other,
}

impl StatedElement {
    fn new((name, fingerprint): Element<'_>, kind: ElementKind) -> Self {
        Self {
            name: name.into(),
            fingerprint,
            kind,
        }
    }

    pub(super) fn get_leaves(&self) -> &[Leaf] {
        match &self.kind {
            ElementKind::Composite(leaves) => leaves,
            _ => &[],
        }
    }
}

/// Returns the digest of `write`, if that describes an ISO 20022 payment.
pub(super) fn get_message_digest(write: &StoredWrite) -> Option<&TermsDigest> {
    write
        .terms_digest
        .as_ref()
        .filter(|digest| !is_row_digest(digest))
}

/// Returns the fingerprints of the elements of the payment in `write`, if it has any.
pub(super) fn get_element_fingerprints(write: &StoredWrite) -> &[Fingerprint] {
    get_message_digest(write)
        .filter(|digest| !digest.has_call_nonce())
        .map_or(&[], |digest| Origin::split_fingerprints(digest).1)
}

fn hash_element<'a>(name: &'a str, leaves: &[(&str, &str)]) -> Element<'a> {
    let digest = Digest::compute_encoded("heronfield/fingerprint", &(name, leaves));
    (name, digest.0.as_chunks().0[0])
}

pub(super) fn hash_text<'a>(name: &'a str, text: &str) -> Element<'a> {
    hash_element(name, &[("", text)])
}

/// Ignores a time or an offset after the date in `text`.
pub(super) fn hash_settlement_date(text: &str) -> Element<'static> {
    hash_text(
        "IntrBkSttlmDt",
        text.get(.."YYYY-MM-DD".len()).unwrap_or(text),
    )
}

fn hash_instructed_amount(decimal: &str, currency: &str) -> Element<'static> {
    hash_element("Amt", &[(currency, remove_trailing_zeros(decimal))])
}

/// Hashes `IntrBkSttlmAmt`, for a write that has no transfer.
pub(super) fn hash_amount(amount: Amount, currency: Currency) -> Fingerprint {
    hash_element(
        "IntrBkSttlmAmt",
        &[(currency.as_str(), &amount.0.to_string())],
    )
    .1
}

/// Hashes the second of `CreDtTm`, for a marker.
pub(super) fn hash_creation_time(created_at: Timestamp) -> Fingerprint {
    hash_text(
        "CreDtTm",
        &(created_at.0 / MICROSECONDS_PER_SECOND).to_string(),
    )
    .1
}

/// Gives `digest` the fingerprints of the payment in `source`, and at most two `others`.
pub(super) fn add_fingerprints(
    digest: TermsDigest,
    source: &TermsDigest,
    others: &[Fingerprint],
) -> TermsDigest {
    let fingerprints = [source.get_fingerprints(), others].concat();
    digest.with_fingerprints(
        fingerprints
            .try_into()
            .expect("a payment has at most 22 fingerprints"),
    )
}

fn find_instructed_amount(block: &Block, path: &str) -> Option<Element<'static>> {
    let decimal = block.list_values("", path).next()?;
    Some(hash_instructed_amount(
        decimal,
        block.list_values(path, "@Ccy").next()?,
    ))
}

/// Only a message about an earlier payment wraps a party in a choice.
fn normalize_party_leaf<'a>(leaf: (&'a str, &'a str)) -> (&'a str, &'a str) {
    let (path, value) = normalize_leaf(leaf);
    (
        path.trim_start_matches("Pty/").trim_start_matches("Agt/"),
        value,
    )
}

/// Hashes a `leaf` below the element `name`, unless it identifies nothing. Letter case and white space do not count.
pub(super) fn hash_leaf(name: &str, leaf: (&str, &str)) -> Option<Leaf> {
    let (path, value) = normalize_party_leaf(leaf);
    (!is_master_data(path) && !is_not_provided(value)).then(|| {
        let value = String::from_iter(value.split_whitespace()).to_lowercase();
        Leaf {
            path: hash_text(name, &path.replace("BICOrBEI", "AnyBIC")).1,
            value: hash_text("", &value).1,
        }
    })
}

/// Hashes the descendants of the element `name`, which is at `path`.
fn hash_composite<'a>(block: &Block, path: &str, name: &'a str) -> Option<Element<'a>> {
    let mut leaves = Vec::from_iter(
        block
            .list_descendants(path)
            .filter(|(path, _)| !is_master_data(path))
            .map(normalize_party_leaf),
    );
    leaves.sort_by_key(|&(path, _)| path);
    (!leaves.is_empty()).then(|| hash_element(name, &leaves))
}

/// Hashes the element that names the debtor agent of the `CdtTrfTxInf` in `block`.
pub(super) fn hash_debtor_agent(block: &Block) -> Option<Fingerprint> {
    ["DbtrAgt", "Dbtr"]
        .into_iter()
        .find_map(|name| Some(hash_composite(block, name, name)?.1))
}

/// Hashes the message `id`, whose type is `name`.
pub(super) fn hash_message_id(id: &str, name: &str) -> Fingerprint {
    // Senders write `pacs.009.001.08`, `PACS.009` or `pacs009`.
    let digits = name.chars().filter(char::is_ascii_digit);
    let message_type = String::from_iter(digits.take("009".len()));
    hash_element("OrgnlGrpInf", &[(&message_type, id)]).1
}

fn hash_references(references: &References) -> impl Iterator<Item = Element<'static>> {
    let message = references.message.as_ref();
    let message =
        message.map(|message| ("OrgnlGrpInf", hash_message_id(&message.id, &message.name)));
    let identifiers = [
        ("OrgnlInstrId", &references.instruction_id),
        ("OrgnlEndToEndId", &references.end_to_end_id),
        ("OrgnlTxId", &references.transaction_id),
    ];
    message.into_iter().chain(
        identifiers
            .into_iter()
            .filter_map(|(name, text)| Some(hash_text(name, text.as_ref()?))),
    )
}

/// Returns the fingerprints of the `CdtTrfTxInf` in `block`, whose `GrpHdr` is `header`.
pub(super) fn hash_payment(
    block: &Block,
    header: &Block,
    references: &References,
    origin: Origin,
) -> BoundedList<Fingerprint, MAX_FINGERPRINTS> {
    let date = [block, header]
        .into_iter()
        .find_map(|block| block.list_values("", "IntrBkSttlmDt").next());
    let values = [
        date.map(hash_settlement_date),
        find_instructed_amount(block, "InstdAmt"),
        block
            .list_values("PmtId", "ClrSysRef")
            .next()
            .map(|text| hash_text("ClrSysRef", text)),
    ];
    let composites = COMPOSITE_ELEMENTS.map(|name| hash_composite(block, name, name));
    let elements = Vec::from_iter(
        hash_references(references).chain(values.into_iter().chain(composites).flatten()),
    );
    Vec::from_iter(
        origin
            .encode_fingerprints(elements.len())
            .chain(elements.into_iter().map(|(_, fingerprint)| fingerprint)),
    )
    .try_into()
    .expect("a payment has an origin, and at most 20 elements")
}

/// Hashes what the transaction in `block` states about an earlier payment, whose `ClrSysRef` is at `reference_path`.
pub(super) fn hash_stated_elements(block: &Block, reference_path: &str) -> Vec<StatedElement> {
    let find_text = |path: &str| {
        block
            .list_values("", path)
            .next()
            .filter(|text| !is_not_provided(text))
    };
    let names = block
        .list_descendants("OrgnlTxRef")
        .filter_map(|(path, _)| path.split('/').next())
        .filter(|name| !SKIPPED_ELEMENTS.contains(name));
    let hash_date = |path: &str| {
        let element = hash_settlement_date(find_text(path)?);
        Some(StatedElement::new(element, ElementKind::SettlementDate))
    };
    let hash_child = |name| {
        let path = format!("OrgnlTxRef/{name}");
        let element = match name {
            _ if COMPOSITE_ELEMENTS.contains(&name) => {
                let leaves = Box::from_iter(
                    block
                        .list_descendants(&path)
                        .filter_map(|leaf| hash_leaf(name, leaf)),
                );
                let element = hash_composite(block, &path, name).filter(|_| !leaves.is_empty())?;
                return Some(StatedElement::new(element, ElementKind::Composite(leaves)));
            }
            // Only this method settles.
            "SttlmInf" if block.list_values(&path, "SttlmMtd").eq(["CLRG"]) => return None,
            "IntrBkSttlmDt" => hash_date(&path),
            "Amt" => find_instructed_amount(block, "OrgnlTxRef/Amt/InstdAmt")
                .map(|element| StatedElement::new(element, ElementKind::InstructedAmount)),
            _ => None,
        };
        element.or_else(|| {
            Some(StatedElement::new(
                hash_element(name, &[]),
                ElementKind::Other,
            ))
        })
    };
    let reference = find_text(reference_path).map(|text| {
        let kind = if is_digits(text) {
            ElementKind::Sequence
        } else {
            ElementKind::Other
        };
        StatedElement::new(hash_text("ClrSysRef", text), kind)
    });
    let children = BTreeSet::from_iter(names)
        .into_iter()
        .filter_map(hash_child);
    children
        .chain(hash_date("OrgnlIntrBkSttlmDt"))
        .chain(reference)
        .collect()
}

/// Hashes the amount of `write` as an instructed one, which is true whether or not its message stated it.
pub(super) fn hash_settled_amount(write: &StoredWrite) -> Option<Fingerprint> {
    let transfer = write.transfer.as_ref()?;
    let currency = transfer.currency?;
    let decimal = transfer.amount.format_decimal(currency);
    Some(hash_instructed_amount(&decimal, currency.as_str()).1)
}

#[cfg(test)]
mod tests;
