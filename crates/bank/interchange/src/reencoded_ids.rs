//! Finds the payments that an earlier submission may have applied or rejected under another decoding of their text ids.
//! A rejection is final, and the bank may have paid under a new id since.
//!
//! Two ids can be each other's decoding by chance, as `1-Д` and `1-Ф` are. A match therefore needs equal
//! terms, and is no proof even then.

use std::collections::{BTreeMap, HashSet};

use encoding_rs::UTF_8;
use heronfield_client::{CallResult, ClientError};
use heronfield_protocol::operation::MAX_REFERENCE_BYTES;
use heronfield_protocol::{
    AccountId, Amount, Operation, OperationId, ResultCode, TermsDigest, Timestamp,
};

use crate::execution::get_stored_write;
use crate::id_index::IndexedClient;
use crate::identity::{derive_end_to_end_id, derive_id};
use crate::text::{Encoding, list_encodings};

/// Bounds the memory of the look-ups.
const CHUNK_ID_COUNT: usize = 256;

/// The encoding of the submitted bytes, and that with which they were decoded.
type EncodingPair = (&'static Encoding, &'static Encoding);

/// A payment whose id is derived from text.
pub(crate) struct TextId<'a> {
    /// The caller's index of the payment.
    pub(crate) index: usize,
    /// Present if the id is derived from a `MsgId` and the `EndToEndId` in `text`.
    pub(crate) message_id: Option<&'a str>,
    pub(crate) text: &'a str,
    pub(crate) created_at: Timestamp,
    /// The debited and the credited account, if they are known.
    pub(crate) accounts: Option<(AccountId, AccountId)>,
    pub(crate) amount: Option<Amount>,
    pub(crate) reference: &'a str,
    /// The inputs of the terms digest. Absent if the payment has none, or if they do not determine their bytes.
    pub(crate) digest_fields: Option<&'a [Box<str>]>,
}

/// The text under which a payment was executed, and the encoding that gave it.
pub(crate) type Spelling = (String, &'static Encoding);

impl TextId<'_> {
    /// Returns the other ids that the text may have had. The file was decoded with `encoding`, and may
    /// have been converted from another one after its first submission.
    fn list_spellings(
        &self,
        encoding: &'static Encoding,
    ) -> BTreeMap<OperationId, (String, Vec<EncodingPair>)> {
        // The reader trims the bytes that are white space in `encoding`, such as the last of `à` in UTF-8.
        let spaces = [&b"\xa0"[..], b"\x85"].into_iter().filter(|bytes| {
            encoding
                .decode_without_bom_handling(bytes)
                .0
                .trim()
                .is_empty()
        });
        let paddings = spaces.flat_map(|space| [[&b""[..], space], [space, b""]]);
        let paddings = Vec::from_iter([[&b""[..]; 2]].into_iter().chain(paddings));
        let mut spellings = BTreeMap::<_, (_, Vec<_>)>::new();
        let mut add_spelling = |message_id: &str, text: &str, pair| {
            let id = self.derive_spelled_id(message_id.trim(), text.trim());
            let (_, pairs) = spellings
                .entry(id)
                .or_insert_with(|| (text.trim().into(), Vec::new()));
            pairs.push(pair);
        };
        for source in [encoding]
            .into_iter()
            .chain(list_encodings().filter(|&source| source != encoding))
        {
            let (message_bytes, _, is_message_lossy) = source.encode(self.message_id.unwrap_or(""));
            let (bytes, _, is_lossy) = source.encode(self.text);
            if is_lossy || is_message_lossy {
                // Earlier releases paid ids with `?`. x-user-defined lacks every letter that ASCII lacks.
                let [message_id, text] = [self.message_id.unwrap_or(""), self.text]
                    .map(|text| replace_unmappable(text, source));
                add_spelling(&message_id, &text, (source, source));
                continue;
            }
            let is_present = source == encoding;
            for target in list_encodings() {
                let message_id = target.decode_without_bom_handling(&message_bytes).0;
                for &[prefix, suffix] in &paddings[..if is_present { paddings.len() } else { 1 }] {
                    let padded = [prefix, &bytes, suffix].concat();
                    let (text, has_errors) = target.decode_without_bom_handling(&padded);
                    if !has_errors || padded.len() == bytes.len() {
                        add_spelling(&message_id, &text, (source, target));
                    }
                }
            }
        }
        spellings
    }

    /// Returns the terms digest that `source` and `target` give this payment, if that is certain.
    fn compute_digest(&self, (source, target): EncodingPair) -> Option<TermsDigest> {
        let decode_field = |field: &str| {
            let (bytes, _, is_lossy) = source.encode(field);
            let (text, has_errors) = target.decode_without_bom_handling(&bytes);
            // A multi-byte code page has several codes for some characters.
            let is_reversible = field.is_ascii() || source.is_single_byte() || source == UTF_8;
            (is_reversible && !is_lossy && !has_errors && text.trim() == text)
                .then(|| text.into_owned())
        };
        let fields = self.digest_fields?.iter().map(|field| decode_field(field));
        let fields: Vec<_> = fields.collect::<Option<_>>()?;
        let fields = Vec::from_iter(fields.iter().map(String::as_str));
        Some(TermsDigest::hash_fields(&fields))
    }

    fn derive_spelled_id(&self, message_id: &str, text: &str) -> OperationId {
        match self.message_id {
            Some(_) => derive_end_to_end_id(message_id, text),
            None => derive_id(text),
        }
    }

    /// Returns whether `answer` is a write, with any result, that has the terms that `pair` gives this payment.
    /// `encoding` is that of the file.
    fn is_executed_as(&self, answer: &CallResult, pair: EncodingPair, encoding: &Encoding) -> bool {
        get_stored_write(answer).is_some_and(|write| {
            let has_same_digest = self
                .compute_digest(pair)
                .zip(write.terms_digest.as_ref())
                .is_none_or(|(expected, stored)| stored.has_same_terms(&expected));
            let has_same_date = write.created_at == self.created_at;
            has_same_digest
                && write.transfer.as_ref().map_or(has_same_date, |transfer| {
                    let accounts = (transfer.debit_account, transfer.credit_account);
                    self.accounts.is_none_or(|expected| expected == accounts)
                        && self
                            .amount
                            .is_none_or(|expected| expected == transfer.amount)
                        && is_decoded_as(
                            self.reference,
                            transfer.reference.as_str(),
                            pair,
                            encoding,
                        )
                })
        })
    }
}

/// Returns `text` with `?` for each character that `encoding` lacks, as Windows programs save it.
fn replace_unmappable(text: &str, encoding: &'static Encoding) -> String {
    text.replace(
        |character: char| encoding.encode(character.encode_utf8(&mut [0; 4])).2,
        "?",
    )
}

pub(crate) fn may_be_truncated(reference: &str) -> bool {
    reference.len() + size_of::<char>() > MAX_REFERENCE_BYTES
}

/// Returns whether `reference` may have been stored as `stored` under the encodings `source` and `target`.
fn is_decoded_as(
    reference: &str,
    stored: &str,
    (source, target): EncodingPair,
    encoding: &Encoding,
) -> bool {
    let (bytes, _, is_lossy) = source.encode(reference);
    let (decoded, has_errors) = target.decode_without_bom_handling(&bytes);
    // Only ASCII is comparable after a lossy conversion, and for another reading of the file's own
    // bytes: `reference` does not show which of them were trimmed or were character references.
    let is_ascii_only = is_lossy || has_errors || source == encoding;
    let list_characters = |text: &str| {
        let is_compared = |next: &char| {
            let may_replace_letter = is_lossy && *next == '?';
            !next.is_whitespace() && !may_replace_letter && (next.is_ascii() || !is_ascii_only)
        };
        String::from_iter(text.chars().filter(is_compared))
    };
    let [expected, actual] =
        [if is_lossy { reference } else { &decoded }, stored].map(list_characters);
    reference == stored
        || expected == actual
        || (may_be_truncated(reference) && actual.starts_with(&expected))
        || (may_be_truncated(stored) && expected.starts_with(&actual))
}

/// Returns, by index, those of `payments` whose terms were executed under another spelling. `encoding` is that
/// of the file, where `None` is UTF-8, and `file_ids` has the ids of all its payments.
pub(crate) async fn find_reencoded_ids(
    client: &IndexedClient,
    encoding: Option<&'static Encoding>,
    payments: Vec<TextId<'_>>,
    file_ids: impl Iterator<Item = OperationId>,
) -> Result<BTreeMap<usize, Spelling>, ClientError> {
    let mut executed = BTreeMap::new();
    if payments.is_empty() {
        return Ok(executed);
    }
    let file_ids = HashSet::<_>::from_iter(file_ids);
    let encoding = encoding.unwrap_or(UTF_8);
    // No sample of the ids would do, since any of the payments may be new, edited or rejected.
    for chunk in payments.chunks(CHUNK_ID_COUNT) {
        let mut spellings = Vec::new();
        for payment in chunk {
            let ids = payment.list_spellings(encoding).into_iter();
            let other_ids = ids.filter(|(id, _)| !file_ids.contains(id));
            spellings.extend(other_ids.map(|(id, spelling)| (payment, id, spelling)));
        }
        let ids = spellings
            .iter()
            .map(|&(payment, id, _)| (id, payment.created_at));
        let answers = look_up_ids(client, Vec::from_iter(ids)).await?;
        for ((payment, _, (text, pairs)), answer) in spellings.into_iter().zip(&answers) {
            let is_match = |&pair: &EncodingPair| payment.is_executed_as(answer, pair, encoding);
            if let Some((_, target)) = pairs.into_iter().find(is_match) {
                executed.entry(payment.index).or_insert((text, target));
            }
        }
    }
    Ok(executed)
}

/// Fails unless each answer is an outcome, `not_found` or `too_old`.
pub(crate) async fn look_up_ids(
    client: &IndexedClient,
    ids: impl IntoIterator<Item = (OperationId, Timestamp)>,
) -> Result<Vec<CallResult>, ClientError> {
    let build_lookup = |(id, created_at)| Operation::GetTransfer { id, created_at };
    let lookups = Vec::from_iter(ids.into_iter().map(build_lookup));
    // Concurrent calls would each have their own request window, and together overload a slow link.
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    let check_answer = |answer: CallResult| match answer {
        Err(error) if error.get_result_code() != Some(ResultCode::TooOld) => Err(error),
        answer => Ok(answer),
    };
    answers.into_iter().map(check_answer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the encoding pairs under which the id `text` of a UTF-8 file is looked up as `spelling`.
    fn find_pairs(text: &str, spelling: &str) -> Vec<EncodingPair> {
        let payment = TextId {
            index: 0,
            message_id: None,
            text,
            created_at: Timestamp(0),
            accounts: None,
            amount: None,
            reference: "",
            digest_fields: None,
        };
        let entry = payment.list_spellings(UTF_8).remove(&derive_id(spelling));
        entry.map_or(Vec::new(), |(_, pairs)| pairs)
    }

    #[test]
    fn look_up_id_under_rare_encodings() {
        for (label, text) in [
            ("x-mac-cyrillic", "Аренда-1"),
            ("iso-8859-3", "Ħlas-1"),
            ("iso-8859-6", "فاتورة-1"),
            ("iso-8859-8-i", "חשבון‗1"),
            ("iso-8859-10", "Ŋuolla-1"),
            ("iso-8859-14", "Dŵr-1"),
            ("gb18030", "𠮷田-1"),
            ("iso-2022-jp", "請求書-1"),
        ] {
            let encoding = Encoding::for_label(label.as_bytes()).unwrap();
            let bytes = encoding.encode(text).0;
            let misdecoded = encoding_rs::WINDOWS_1252.decode(&bytes).0;
            assert!(!find_pairs(text, &misdecoded).is_empty(), "source={label}");
            assert!(!find_pairs(&misdecoded, text).is_empty(), "target={label}");
        }
    }

    #[test]
    fn look_up_id_with_question_marks_for_unmappable_letters() {
        for (text, spelling) in [
            ("Счет-1", "????-1"),
            ("Łódź-1", "?ód?-1"),
            ("Łódź-1", "??d?-1"),
        ] {
            let pairs = find_pairs(text, spelling);
            let is_match = |stored| {
                pairs
                    .iter()
                    .any(|&pair| is_decoded_as("Аренда 5", stored, pair, UTF_8))
            };
            assert!(is_match("?????? 5"), "spelling={spelling}");
            assert!(!is_match("?????? 6"), "spelling={spelling}");
        }
    }
}
