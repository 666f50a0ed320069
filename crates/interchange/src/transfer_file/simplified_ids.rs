//! Finds the rows that were submitted before with a simpler or a richer spelling of their ids, such as
//! `Lodz-1` and `Łódź-1`.
//!
//! A simplified id does not determine its original. So before a row is sent, it leaves a marker for each
//! simplification of its id, derived from that and from its accounts and amount. Each row looks up at most three.

use std::collections::{BTreeMap, HashSet};

use heronfield_client::{CallResult, ClientError};
use heronfield_protocol::{Digest, Operation, OperationId, ResultCode, StoredWrite, TermsDigest};

use super::{RowAmount, TransferFile, TransferRow, submit_rows};
use crate::execution::{get_result_code, get_stored_write, write_markers};
use crate::id_index::IndexedClient;
use crate::identity::{
    convert_to_id, derive_id, list_lookup_spellings, list_simplified_spellings, may_be_simplified,
};
use crate::reencoded_ids::look_up_ids;
use crate::table::TableError;
use crate::text::Quoted;

/// Bounds the memory of the look-ups and markers.
const CHUNK_ROW_COUNT: usize = 1 << 16;

impl TransferRow {
    /// The reference is omitted, since a conversion changes it too.
    fn derive_marker_id(&self, spelling: &str) -> Option<OperationId> {
        let RowAmount::Resolved(amount, _) = self.amount else {
            return None;
        };
        let fields = (
            spelling,
            self.debit_account.0,
            self.credit_account.0,
            amount.0,
        );
        may_be_simplified(spelling)
            .then(|| convert_to_id(Digest::compute_encoded("heronfield/simplified-id", &fields)))
    }

    /// Identifies the row that wrote a marker.
    fn hash_source_id(&self) -> TermsDigest {
        TermsDigest::hash_fields(&[&self.source_id])
    }

    /// Returns whether `write`, whose id is a simplification of this row's, may be the same payment.
    fn may_repeat_write(&self, write: &StoredWrite) -> bool {
        write.transfer.as_ref().is_some_and(|transfer| {
                (transfer.debit_account, transfer.credit_account) == (self.debit_account, self.credit_account)
                    && matches!(self.amount, RowAmount::Resolved(amount, _) if amount == transfer.amount)
            })
    }
}

/// Returns those of `rows` for which one of `list_ids` is a write that satisfies `is_match`.
async fn find_matching_rows<'a, Ids: IntoIterator<Item = OperationId>>(
    client: &IndexedClient,
    rows: impl IntoIterator<Item = &'a TransferRow>,
    list_ids: impl Fn(&TransferRow) -> Ids,
    is_match: impl Fn(&TransferRow, &StoredWrite) -> bool,
) -> Result<BTreeMap<u64, &'a TransferRow>, ClientError> {
    let mut lookups =
        (rows.into_iter()).flat_map(|row| list_ids(row).into_iter().map(move |id| (row, id)));
    let mut matching_rows = BTreeMap::new();
    loop {
        let chunk = Vec::from_iter(lookups.by_ref().take(CHUNK_ROW_COUNT));
        if chunk.is_empty() {
            return Ok(matching_rows);
        }
        let ids = Vec::from_iter(chunk.iter().map(|(row, id)| (*id, row.created_at)));
        for ((row, _), answer) in chunk.into_iter().zip(look_up_ids(client, ids).await?) {
            if get_stored_write(&answer).is_some_and(|write| is_match(row, write)) {
                matching_rows.insert(row.row_number, row);
            }
        }
    }
}

impl TransferFile {
    /// Refuses the file if a new row may repeat a payment under another spelling of its id. If the file is not
    /// refused, writes the markers of its rows, so this must be the last check.
    pub async fn check_simplified_ids(
        &mut self,
        client: &IndexedClient,
    ) -> Result<(), ClientError> {
        let result = match self.refuse_respelled_ids(client).await {
            Ok(()) if self.get_errors().is_none() => self.write_row_markers(client).await,
            result => result,
        };
        match result {
            // Known ids still get their outcomes.
            Err(error) if error.get_result_code() == Some(ResultCode::IndexBehind) => {
                self.new_id_error = Some(error);
                Ok(())
            }
            result => result,
        }
    }

    /// Like [`submit_rows`] for all rows, but executes no new id that [`Self::check_simplified_ids`] left unchecked.
    pub async fn submit_checked_rows(
        &self,
        client: &IndexedClient,
        report_progress: impl Fn(usize),
    ) -> Vec<CallResult> {
        let Some(error) = self.new_id_error else {
            return submit_rows(client, &self.rows, report_progress).await;
        };
        let lookups = Vec::from_iter(self.rows.iter().map(|row| Operation::GetTransfer {
            id: row.id,
            created_at: row.created_at,
        }));
        let answers = client.execute_in_order(&lookups, |_| {}).await;
        let known_rows = (self.rows.iter().zip(&answers))
            .filter_map(|(row, answer)| get_stored_write(answer).map(|_| row.clone()));
        let known_rows = Vec::from_iter(known_rows);
        let mut outcomes = submit_rows(client, &known_rows, report_progress)
            .await
            .into_iter();
        let select_answer = |answer: CallResult| match get_stored_write(&answer) {
            Some(_) => outcomes.next().expect("each known row has an answer"),
            None => answer.and(Err(error)),
        };
        Vec::from_iter(answers.into_iter().map(select_answer))
    }

    fn iterate_non_ascii_rows(&self) -> impl Iterator<Item = &TransferRow> {
        (self.non_ascii_id_indexes.iter()).map(|&index| &self.rows[index])
    }

    /// Two spellings in one file are two payments.
    async fn find_respelled_rows(
        &self,
        client: &IndexedClient,
    ) -> Result<BTreeMap<u64, &TransferRow>, ClientError> {
        let digests = self
            .iterate_non_ascii_rows()
            .map(|row| row.hash_source_id().to_string());
        let file_digests = HashSet::<_>::from_iter(digests);
        let list_marker_ids = |row: &TransferRow| {
            let spellings = list_lookup_spellings(&row.source_id).into_iter();
            Vec::from_iter(spellings.filter_map(|spelling| row.derive_marker_id(&spelling)))
        };
        let is_of_other_id = |_: &TransferRow, marker: &StoredWrite| {
            (marker.terms_digest.as_ref())
                .is_some_and(|digest| !file_digests.contains(&digest.to_string()))
        };
        let mut rows =
            find_matching_rows(client, &self.rows, list_marker_ids, is_of_other_id).await?;
        if !self.non_ascii_id_indexes.is_empty() {
            // A simplified id has left no marker.
            let file_ids = HashSet::<_>::from_iter(self.rows.iter().map(|row| row.id));
            let list_ids = |row: &TransferRow| {
                let spellings = list_simplified_spellings(&row.source_id).into_iter();
                (spellings.map(|spelling| derive_id(&spelling))).filter(|id| !file_ids.contains(id))
            };
            let candidates = self.iterate_non_ascii_rows();
            rows.extend(
                find_matching_rows(client, candidates, list_ids, TransferRow::may_repeat_write)
                    .await?,
            );
        }
        Ok(rows)
    }

    async fn refuse_respelled_ids(&mut self, client: &IndexedClient) -> Result<(), ClientError> {
        let rows = self.find_respelled_rows(client).await?;
        let used_rows =
            find_matching_rows(client, rows.values().copied(), |row| [row.id], |_, _| true).await?;
        let new_rows = (rows.into_values()).filter(|row| !used_rows.contains_key(&row.row_number));
        let errors = Vec::from_iter(new_rows.map(|row| TableError::InvalidCell {
            row_number: row.row_number,
            column_name: "id",
            reason: format!(
                "{} may repeat a payment whose id differs only in diacritics; \
                 if so, submit the original file to get its results; if it is another payment, give it another id",
                Quoted(&row.source_id)
            ),
        }));
        for error in errors {
            self.errors.push_error(error);
        }
        Ok(())
    }

    /// A marker is `id_conflict` if another spelling wrote it first, and stays `too_old` if only its id is known.
    async fn write_row_markers(&self, client: &IndexedClient) -> Result<(), ClientError> {
        let min_created_at = (self.rows.iter().map(|row| row.created_at).min()).unwrap_or_default();
        for rows in Vec::from_iter(self.iterate_non_ascii_rows()).chunks(CHUNK_ROW_COUNT) {
            let markers = Vec::from_iter(rows.iter().flat_map(|row| {
                (list_simplified_spellings(&row.source_id).into_iter()).filter_map(|spelling| {
                    Some((row.derive_marker_id(&spelling)?, Some(row.hash_source_id())))
                })
            }));
            for answer in write_markers(client, &markers, min_created_at).await {
                if get_result_code(&answer) != Some(ResultCode::TooOld) {
                    answer?;
                }
            }
        }
        Ok(())
    }
}
