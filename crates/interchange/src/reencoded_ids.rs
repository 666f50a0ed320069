//! Finds the payments that an earlier submission has applied under another decoding of their text ids.

use std::collections::{BTreeMap, HashSet};

use encoding_rs::{UTF_8, WINDOWS_1252};
use heronfield_client::{CallResult, ClientError};
use heronfield_protocol::{AccountId, Amount, Operation, OperationId, ResultCode, Timestamp};

use crate::execution::{get_result_code, get_stored_write};
use crate::id_index::IndexedClient;
use crate::identity::{derive_end_to_end_id, derive_id};
use crate::text::{CODE_PAGES, Encoding};

/// Bounds the memory of the look-ups.
const CHUNK_ID_COUNT: usize = 2048;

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
}

/// The text under which a payment was applied, and the encoding that gave it.
pub(crate) type Spelling = (String, &'static Encoding);

impl TextId<'_> {
    /// Returns the other ids that the text may have had. The file was decoded with `encoding`, and may
    /// have been converted from another one after its first submission. Without `has_all_pairs`, that
    /// submission is assumed to have used windows-1252.
    fn list_spellings(
        &self,
        encoding: &'static Encoding,
        has_all_pairs: bool,
    ) -> BTreeMap<OperationId, Spelling> {
        let encodings = || [UTF_8].into_iter().chain(CODE_PAGES);
        // The reader trims the bytes that are white space in `encoding`, such as the last of `à` in UTF-8.
        let spaces = [&b"\xa0"[..], b"\x85"]
            .into_iter()
            .filter(|bytes| (encoding.decode_without_bom_handling(bytes).0.trim()).is_empty());
        let paddings = spaces.flat_map(|space| [[&b""[..], space], [space, b""]]);
        let paddings = Vec::from_iter([[&b""[..]; 2]].into_iter().chain(paddings));
        let (mut spellings, mut encoded_texts) = (BTreeMap::new(), HashSet::new());
        for source in [encoding].into_iter().chain(encodings()) {
            let (message_bytes, _, is_message_lossy) = source.encode(self.message_id.unwrap_or(""));
            let (bytes, _, is_lossy) = source.encode(self.text);
            if is_lossy
                || is_message_lossy
                || !encoded_texts.insert((message_bytes.clone(), bytes.clone()))
            {
                continue;
            }
            let is_present = source == encoding;
            let targets =
                encodings().filter(|&target| is_present || has_all_pairs || target == WINDOWS_1252);
            for target in targets {
                let message_id = target.decode_without_bom_handling(&message_bytes).0;
                for &[prefix, suffix] in &paddings[..if is_present { paddings.len() } else { 1 }] {
                    let padded = [prefix, &bytes, suffix].concat();
                    let (text, has_errors) = target.decode_without_bom_handling(&padded);
                    if !has_errors || padded.len() == bytes.len() {
                        let id = self.derive_spelled_id(message_id.trim(), text.trim());
                        (spellings.entry(id)).or_insert_with(|| (text.trim().into(), target));
                    }
                }
            }
        }
        spellings
    }

    fn derive_spelled_id(&self, message_id: &str, text: &str) -> OperationId {
        match self.message_id {
            Some(_) => derive_end_to_end_id(message_id, text),
            None => derive_id(text),
        }
    }

    /// Two short ids can be each other's spelling by chance, so the terms must agree too.
    fn is_applied_as(&self, answer: &CallResult) -> bool {
        get_result_code(answer) == Some(ResultCode::Ok)
            && get_stored_write(answer).is_some_and(|write| {
                let has_same_date = write.created_at == self.created_at;
                (write.transfer.as_ref()).map_or(has_same_date, |transfer| {
                    let accounts = (transfer.debit_account, transfer.credit_account);
                    self.accounts.is_none_or(|expected| expected == accounts)
                        && (has_same_date || self.amount == Some(transfer.amount))
                })
            })
    }
}

/// Returns, by index, those of `payments` that were applied under another spelling. `encoding` is that
/// of the file, where `None` is UTF-8, and `file_ids` has the ids of all its payments.
pub(crate) async fn find_reencoded_ids(
    client: &IndexedClient,
    encoding: Option<&'static Encoding>,
    payments: Vec<TextId<'_>>,
    file_ids: impl Iterator<Item = OperationId>,
) -> Result<BTreeMap<usize, Spelling>, ClientError> {
    let mut applied = BTreeMap::new();
    if payments.is_empty() {
        return Ok(applied);
    }
    let (file_ids, mut characters) = (HashSet::<_>::from_iter(file_ids), HashSet::new());
    for chunk in payments.chunks(CHUNK_ID_COUNT) {
        let mut spellings = Vec::new();
        for payment in chunk {
            let character_count = characters.len();
            let text = (payment.text.chars()).chain(payment.message_id.unwrap_or("").chars());
            characters.extend(text.filter(|character| !character.is_ascii()));
            let has_new_character = characters.len() > character_count;
            let ids = payment.list_spellings(encoding.unwrap_or(UTF_8), has_new_character);
            let other_ids = ids.into_iter().filter(|(id, _)| !file_ids.contains(id));
            spellings.extend(other_ids.map(|(id, spelling)| (payment, id, spelling)));
        }
        let ids = (spellings.iter()).map(|&(payment, id, _)| (id, payment.created_at));
        let answers = look_up_ids(client, Vec::from_iter(ids)).await?;
        for ((payment, _, spelling), answer) in spellings.into_iter().zip(&answers) {
            if payment.is_applied_as(answer) {
                applied.insert(payment.index, spelling);
            }
        }
    }
    Ok(applied)
}

/// Fails unless each answer is an outcome, `not_found` or `too_old`.
pub(crate) async fn look_up_ids(
    client: &IndexedClient,
    ids: impl IntoIterator<Item = (OperationId, Timestamp)>,
) -> Result<Vec<CallResult>, ClientError> {
    let build_lookup = |(id, created_at)| Operation::GetTransfer { id, created_at };
    let lookups = Vec::from_iter(ids.into_iter().map(build_lookup));
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    let mut errors = answers.iter().filter_map(|answer| answer.as_ref().err());
    match errors.find(|error| error.get_result_code() != Some(ResultCode::TooOld)) {
        Some(error) => Err(*error),
        None => Ok(answers),
    }
}
