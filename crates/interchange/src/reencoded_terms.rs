//! Recognizes an `id_conflict` whose only cause may be another decoding of the payment's text.
//!
//! A rejection would tell the bank to pay again under a new id. But two texts can be each other's decoding by
//! chance, so the outcome is unknown.

use heronfield_protocol::{StoredWrite, Timestamp, Transfer};

/// Returns the transfer of `write` if it is dated `created_at` and has `reference`, or may have another decoding of it.
pub(crate) fn find_reencoded_transfer<'a>(
    write: &'a StoredWrite,
    created_at: Timestamp,
    reference: &str,
) -> Option<&'a Transfer<'static>> {
    write.transfer.as_ref().filter(|transfer| {
        let stored = transfer.reference.as_str();
        let has_same_words = !reference.is_ascii()
            && !stored.is_ascii()
            && list_ascii_words(reference).eq(list_ascii_words(stored));
        write.created_at == created_at && (reference == stored || has_same_words)
    })
}

/// Lists the words that every code page decodes alike.
fn list_ascii_words(text: &str) -> impl Iterator<Item = &str> {
    text.split_ascii_whitespace().filter(|word| word.is_ascii())
}
