//! Recognizes an `id_conflict` whose only cause may be another decoding of the payment's text.
//!
//! A rejection would tell the bank to pay again under a new id. But two texts can be each other's decoding by
//! chance, so the outcome is unknown.

use std::collections::BTreeSet;

use heronfield_client::CallResult;
use heronfield_protocol::{StoredWrite, TermsDigest, Timestamp, Transfer};

use crate::execution::get_stored_write;
use crate::text::list_encodings;

/// Joins fields, so that they are decoded together. XML has no such character.
const FIELD_SEPARATOR: &str = "\0";

/// The terms of a payment that are no accounts or amounts.
pub(crate) struct TextTerms<'a> {
    pub(crate) created_at: Timestamp,
    pub(crate) reference: &'a str,
    /// The inputs of the terms digest, if they depend on the encoding.
    pub(crate) digest_fields: Option<&'a [Box<str>]>,
    /// Whether the text does not determine its bytes, so that no other decoding can be computed.
    pub(crate) is_transformed: bool,
}

impl TextTerms<'_> {
    /// Returns whether `lookup` may have found this payment under another decoding.
    pub(crate) fn is_reencoded_write(
        &self,
        lookup: &CallResult,
        has_same_movement: impl Fn(&Transfer<'_>) -> bool,
    ) -> bool {
        let Some(StoredWrite {
            created_at,
            terms_digest,
            transfer: Some(transfer),
            ..
        }) = get_stored_write(lookup)
        else {
            return false;
        };
        if *created_at != self.created_at || !has_same_movement(transfer) {
            return false;
        }
        let stored = transfer.reference.as_str();
        if let Some((fields, digest)) = self.digest_fields.zip(terms_digest.as_ref()) {
            let matches_digest = |text: &str| {
                let fields = Vec::from_iter(text.split(FIELD_SEPARATOR).map(str::trim));
                digest.has_same_terms(&TermsDigest::hash_fields(&fields))
            };
            let text = fields.join(FIELD_SEPARATOR);
            return !matches_digest(&text)
                && (self.is_transformed
                    || list_other_decodings(&text).any(|other| matches_digest(&other)));
        }
        // Either decoding may have trimmed a byte that the other reads as part of a letter.
        let pairs = [(self.reference, stored), (stored, self.reference)];
        self.reference != stored
            && (self.is_transformed
                || pairs.into_iter().any(|(text, expected)| {
                    list_other_decodings(text).any(|other| other.trim() == expected)
                }))
    }
}

/// Lists what `text` becomes if it is saved in one encoding and read in another.
fn list_other_decodings(text: &str) -> impl Iterator<Item = String> {
    let sources = list_encodings().filter(|_| !text.is_ascii());
    let encoded_texts = sources.filter_map(|source| {
        let (bytes, _, is_lossy) = source.encode(text);
        (!is_lossy).then_some(bytes)
    });
    (BTreeSet::from_iter(encoded_texts).into_iter())
        .flat_map(|bytes| {
            list_encodings()
                .map(move |target| target.decode_without_bom_handling(&bytes).0.into_owned())
        })
        .filter(move |other| other != text)
}
