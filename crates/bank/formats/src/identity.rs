//! Parses bank ids and keys, and maps the identifiers of other systems to operation ids.
//!
//! The mapping is part of the format: after a change to it, an old file would pay a second time.

use std::num::NonZeroU32;

use heronfield_protocol::{BankId, Digest, OperationId, PublicKey};

/// Returns the UUID that `text` spells, or else the hash of `text`.
pub fn derive_id(text: &str) -> OperationId {
    text.parse().unwrap_or_else(|_| {
        convert_to_id(Digest::hash_bytes("heronfield/text-id", text.as_bytes()))
    })
}

/// Returns the id of an ISO 20022 transaction that has neither a UETR nor a `TxId`.
pub fn derive_end_to_end_id(message_id: &str, end_to_end_id: &str) -> OperationId {
    convert_to_id(Digest::compute_encoded(
        "heronfield/end-to-end-id",
        &(message_id, end_to_end_id),
    ))
}

/// Builds a UUIDv8, so that a hash is never mistaken for a UUIDv7 with a creation time.
pub fn convert_to_id(digest: Digest) -> OperationId {
    let bytes = digest.0.first_chunk().expect("a digest has 32 bytes");
    uuid::Builder::from_custom_bytes(*bytes).into_uuid().into()
}

/// Parses the id of a member bank.
pub fn parse_bank_id(text: &str) -> Result<BankId, &'static str> {
    let id: NonZeroU32 = text.parse().or(Err("expected a bank id from 1"))?;
    Ok(BankId(id.get()))
}

/// Parses a public key in hexadecimal.
pub fn parse_public_key(text: &str) -> Result<PublicKey, &'static str> {
    hex::FromHex::from_hex(text)
        .map(PublicKey)
        .or(Err("expected 64 hexadecimal digits"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_derived_ids_stable() {
        assert_eq!(
            derive_id("invoice-1").to_string(),
            "083f3618-cb13-8850-9ed3-a8de3936ed72"
        );
        assert_eq!(
            derive_end_to_end_id("M1", "E1").to_string(),
            "e9106cf1-f0bb-8aea-a9d9-bd175119ce01"
        );
        assert_ne!(
            derive_end_to_end_id("M1", "E1"),
            derive_end_to_end_id("M", "1E1")
        );
    }

    #[test]
    fn accept_every_uuid_spelling() {
        let expected = OperationId::from_u128(0x8a562c67_ca16_48ba_b074_65581be6f011);
        for text in [
            "{8A562C67-CA16-48BA-B074-65581BE6F011}",
            "8a562c67ca1648bab07465581be6f011",
        ] {
            assert_eq!(derive_id(text), expected, "{text}");
        }
    }
}
