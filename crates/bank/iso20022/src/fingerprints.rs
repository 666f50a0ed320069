//! The elements by which a pacs.028 identifies a payment, as the fingerprints that the ledger stores.
//!
//! The fingerprints are part of the format: after a change, no earlier payment would be confirmed.

use std::collections::BTreeSet;

use heronfield_formats::table::remove_trailing_zeros;
use heronfield_formats::time::format_time;
use heronfield_protocol::compact::BoundedList;
use heronfield_protocol::operation::{Fingerprint, MAX_FINGERPRINTS};
use heronfield_protocol::{Amount, Currency, Digest, StoredWrite, TermsDigest};
use heronfield_submission::duplicates::is_row_digest;

use super::block::Block;
use super::document::{MessageIdentity, References};
use super::origin::Origin;
use super::terms::{is_master_data, normalize_leaf};

/// The children of both `CdtTrfTxInf` and `OrgnlTxRef` that have descendants.
const COMPOSITE_ELEMENTS: [&str; 13] = [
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

/// Returns the digest of `write`, if that describes an ISO 20022 payment.
pub(super) fn get_message_digest(write: &StoredWrite) -> Option<&TermsDigest> {
    write
        .terms_digest
        .as_ref()
        .filter(|digest| !is_row_digest(digest))
}

/// Returns the fingerprints of the elements of the payment in `write`, if it has any.
pub(super) fn get_element_fingerprints(write: &StoredWrite) -> &[Fingerprint] {
    get_message_digest(write).map_or(&[], |digest| Origin::split_fingerprints(digest).1)
}

fn hash_element<'a>(name: &'a str, leaves: &[(&str, &str)]) -> Element<'a> {
    let digest = Digest::compute_encoded("heronfield/fingerprint", &(name, leaves));
    (name, digest.0.as_chunks().0[0])
}

fn hash_text<'a>(name: &'a str, text: &str) -> Element<'a> {
    hash_element(name, &[("", text)])
}

/// Ignores a time or an offset after the date in `text`.
fn hash_settlement_date(text: &str) -> Element<'static> {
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

/// Gives `digest` the fingerprints of the payment in `source`, and `fingerprint`.
pub(super) fn add_fingerprint(
    digest: TermsDigest,
    source: &TermsDigest,
    fingerprint: Fingerprint,
) -> TermsDigest {
    let fingerprints = [source.get_fingerprints(), &[fingerprint]].concat();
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

/// Hashes the descendants of the element `name`, which is at `path`.
fn hash_composite<'a>(block: &Block, path: &str, name: &'a str) -> Option<Element<'a>> {
    let mut leaves = Vec::from_iter(
        block
            .list_descendants(path)
            .filter(|(path, _)| !is_master_data(path))
            .map(normalize_leaf)
            // Only a pacs.028 wraps a party in this choice.
            .map(|(path, value)| {
                (
                    path.trim_start_matches("Pty/").trim_start_matches("Agt/"),
                    value,
                )
            }),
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

pub(super) fn hash_message(message: &MessageIdentity) -> Element<'static> {
    // Senders write `pacs.009.001.08`, `PACS.009` or `pacs009`.
    let digits = message.name.chars().filter(char::is_ascii_digit);
    let message_type = String::from_iter(digits.take("009".len()));
    hash_element("OrgnlGrpInf", &[(&message_type, &message.id)])
}

/// Hashes the identifiers of a payment, or those that a status request states.
pub(super) fn hash_references(references: &References) -> impl Iterator<Item = Element<'static>> {
    let message = references.message.as_deref().map(hash_message);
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
    let elements =
        hash_references(references).chain(values.into_iter().chain(composites).flatten());
    Vec::from_iter(
        origin
            .encode_fingerprints()
            .chain(elements.map(|(_, fingerprint)| fingerprint)),
    )
    .try_into()
    .expect("a payment has an origin, and at most 20 elements")
}

/// Hashes what the `TxInf` in `block` states beyond its references. An element that no payment has
/// gets a fingerprint too, so that it is never confirmed.
pub(super) fn hash_status_request(block: &Block) -> impl Iterator<Item = Element<'_>> {
    let find_text = |path: &str| block.list_values("", path).next();
    let names = block
        .list_descendants("OrgnlTxRef")
        .filter_map(|(path, _)| path.split('/').next())
        .filter(|name| !SKIPPED_ELEMENTS.contains(name));
    let hash_child = move |name| {
        let path = format!("OrgnlTxRef/{name}");
        let element = match name {
            _ if COMPOSITE_ELEMENTS.contains(&name) => return hash_composite(block, &path, name),
            // Only this method settles.
            "SttlmInf" if block.list_values(&path, "SttlmMtd").eq(["CLRG"]) => return None,
            "IntrBkSttlmDt" => find_text(&path).map(hash_settlement_date),
            "Amt" => find_instructed_amount(block, "OrgnlTxRef/Amt/InstdAmt"),
            _ => None,
        };
        element.or_else(|| Some(hash_element(name, &[])))
    };
    BTreeSet::from_iter(names)
        .into_iter()
        .filter_map(hash_child)
        .chain(find_text("ClrSysRef").map(|text| hash_text("ClrSysRef", text)))
}

/// Hashes what is true of the settled `write`, whether or not its message stated it.
pub(super) fn hash_settlement(write: &StoredWrite) -> impl Iterator<Item = Fingerprint> {
    let amount = write.transfer.as_ref().and_then(|transfer| {
        let currency = transfer.currency?;
        let decimal = transfer.amount.format_decimal(currency);
        Some(hash_instructed_amount(&decimal, &currency.to_string()))
    });
    let elements = [
        hash_text("ClrSysRef", &write.sequence.to_string()),
        hash_settlement_date(&format_time(write.timestamp).to_string()),
    ];
    elements
        .into_iter()
        .chain(amount)
        .map(|(_, fingerprint)| fingerprint)
}

#[cfg(test)]
mod tests;
