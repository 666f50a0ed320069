//! Refuses the rows that may have been [submitted under another spelling](crate::respelled_ids) of their ids.

use std::collections::BTreeSet;

use heronfield_client::{CallResult, ClientError};
use heronfield_protocol::{Operation, OperationId, ResultCode, Timestamp};

use super::month_ids::find_renamed_months;
use super::{RowAmount, TransferFile, TransferRow, submit_rows};
use crate::execution::get_stored_write;
use crate::id_index::IndexedClient;
use crate::identity::derive_id;
use crate::respelled_ids::{
    Movement, TextIdPayment, find_respelled_payments, write_spelling_markers,
};
use crate::table::TableError;
use crate::text::Quoted;

impl TextIdPayment for TransferRow {
    fn get_id_text(&self) -> &str {
        &self.source_id
    }

    fn get_created_at(&self) -> Timestamp {
        self.created_at
    }

    fn get_movement(&self) -> Option<Movement> {
        let RowAmount::Resolved(amount, _) = self.amount else {
            return None;
        };
        Some((self.debit_account, self.credit_account, amount))
    }

    fn derive_spelled_id(&self, spelling: &str) -> OperationId {
        derive_id(spelling)
    }

    fn get_id(&self) -> OperationId {
        self.id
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
        let known_rows = self
            .rows
            .iter()
            .zip(&answers)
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

    async fn refuse_respelled_ids(&mut self, client: &IndexedClient) -> Result<(), ClientError> {
        let indexes = find_respelled_payments(client, &self.rows, 0..self.rows.len()).await?;
        self.refuse_ids(
            indexes,
            "may repeat a payment whose id differs only in diacritics",
        );
        let indexes = find_renamed_months(client, &self.rows).await?;
        self.refuse_ids(indexes, "may be a spreadsheet's spelling of a used id, such as YYYY-MM, with these accounts and amount");
        Ok(())
    }

    fn refuse_ids(&mut self, indexes: BTreeSet<usize>, reason: &str) {
        for row in indexes.into_iter().map(|index| &self.rows[index]) {
            self.errors.push_error(TableError::InvalidCell {
                row_number: row.row_number,
                column_name: "id",
                reason: format!(
                    "{} {reason}; if so, submit the original file to get its results; \
                     if it is another payment, give it another id",
                    Quoted(&row.source_id)
                ),
            });
        }
    }

    async fn write_row_markers(&self, client: &IndexedClient) -> Result<(), ClientError> {
        let min_created_at = self
            .rows
            .iter()
            .map(|row| row.created_at)
            .min()
            .unwrap_or_default();
        write_spelling_markers(client, &self.rows, min_created_at).await
    }
}
