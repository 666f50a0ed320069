//! Recognizes an `id_conflict` whose only cause may be another decoding of the payment's text.
//!
//! A rejection would tell the bank to pay again under a new id. But two texts can be each other's decoding by
//! chance, so the outcome is unknown.

use heronfield_protocol::{StoredWrite, Timestamp, Transfer};

use crate::reencoded_ids::may_be_truncated;

/// Returns the transfer of `write` if it is dated `created_at` and has `reference`, or may have another decoding of it.
pub(crate) fn find_reencoded_transfer<'a>(
    write: &'a StoredWrite,
    created_at: Timestamp,
    reference: &str,
) -> Option<&'a Transfer<'static>> {
    write.transfer.as_ref().filter(|transfer| {
        let stored = transfer.reference.as_str();
        write.created_at == created_at
            && (reference == stored || has_same_ascii_words([reference, stored]))
    })
}

/// Compares the words that every code page decodes alike. Decodings differ in length, so each is truncated
/// at another word.
fn has_same_ascii_words(references: [&str; 2]) -> bool {
    let is_truncated = references.into_iter().any(may_be_truncated);
    let [first, second] = references.map(|reference| {
        let mut words = reference.split_ascii_whitespace();
        if is_truncated {
            words.next_back();
        }
        words.filter(|word| word.is_ascii())
    });
    match is_truncated {
        true => first.zip(second).all(|(word, other)| word == other),
        false => !references.into_iter().any(str::is_ascii) && first.eq(second),
    }
}
