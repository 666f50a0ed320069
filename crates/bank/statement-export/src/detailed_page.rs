//! Adds the details of their payments to the entries of a statement.

use heronfield_client::{Client, QueryError, Statement, StatementEntry};
use heronfield_iso20022::{RecordContent, read_statement_contents, split_batches};
use heronfield_protocol::activity::PageEntries;

/// An entry with the details of its payment. Its `reference` includes their remittance information.
pub type DetailedEntry = (StatementEntry, RecordContent);

/// The entries of one page whose details have not been read.
#[derive(Default)]
pub struct DetailedPage {
    entries: Vec<StatementEntry>,
    records: PageEntries,
}

impl DetailedPage {
    /// `entries` are those of `records`.
    pub fn new(entries: Vec<StatementEntry>, records: PageEntries) -> Self {
        Self { entries, records }
    }

    /// Returns the next entries, as many as fit in memory with their details, or none at the end of the page.
    pub async fn read_entries(
        &mut self,
        client: &Client,
    ) -> Result<Vec<DetailedEntry>, QueryError> {
        let start_index = self
            .entries
            .first()
            .map_or(u64::MAX, |entry| entry.record_index);
        let records = Vec::from_iter(
            self.records
                .iterate_records()
                .filter(|(index, _)| *index >= start_index),
        );
        let batch = split_batches(&records).next().unwrap_or_default();
        let contents = read_statement_contents(client, batch).await?;
        let combine = |(mut entry, content): DetailedEntry| {
            if let Some(reference) = content.join_reference() {
                entry.reference = reference;
            }
            (entry, content)
        };
        Ok(self
            .entries
            .drain(..contents.len())
            .zip(contents)
            .map(combine)
            .collect())
    }

    /// Like [`Self::read_entries`], but it continues with the next page of `statement`, and so ends with that.
    pub async fn read_statement_entries(
        &mut self,
        client: &Client,
        statement: &mut Statement,
    ) -> Result<Vec<DetailedEntry>, QueryError> {
        if self.entries.is_empty() {
            (self.entries, self.records) = statement.read_records().await?.unwrap_or_default();
        }
        self.read_entries(client).await
    }
}
