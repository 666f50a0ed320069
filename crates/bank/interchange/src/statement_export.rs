//! Streams a statement as CSV or camt.053, one page of entries at a time.

use std::io;
use std::time::{Duration, Instant};

use heronfield_client::{Client, QueryError, Statement, StatementEntry};
use heronfield_protocol::{AccountId, ResultCode, Timestamp};

use crate::iso20022::StatementWriter;
use crate::text::escape_formula;
use crate::time::format_time;

const CSV_HEADER: &str = "executed_at,record_index,sequence,id,counterparty_account,\
    counterparty_bank_id,amount,currency,balance,reference\n";

/// Why a statement cannot be opened or exported.
#[derive(Debug, thiserror::Error)]
pub enum StatementError {
    /// The period starts at records that the replicas lack.
    #[error("too_old: the replicas no longer hold the start of the period; set `from` to {} or later", format_time(*.0))]
    StartUnavailable(Timestamp),
    /// An amount does not fit the schema of camt.053.
    #[error("{0}; export the statement as CSV")]
    AmountTooLarge(io::Error),
    /// The query failed for another reason.
    #[error(transparent)]
    Query(#[from] QueryError),
}

/// Opens the statement of the block times `from..to`. Without `from` it starts at the first record of
/// the ledger, not at the oldest retained one.
pub async fn open_statement(
    client: &Client,
    account_id: AccountId,
    from: Option<Timestamp>,
    to: Option<Timestamp>,
) -> Result<Statement, StatementError> {
    let (from, search_client) = (from.unwrap_or_default(), client.with_shared_timeout());
    match client.open_statement(account_id, Some(from), to).await {
        Err(QueryError::Refused(ResultCode::TooOld)) => Err(StatementError::StartUnavailable(
            find_earliest_start(&search_client, account_id, from).await?,
        )),
        result => Ok(result?),
    }
}

/// Returns the earliest time after `refused_start` from which the replicas open a statement, by binary
/// search. Only a query shows that: each operator prunes its own archive. At the timeout, returns the
/// earliest time that was served.
async fn find_earliest_start(
    client: &Client,
    account_id: AccountId,
    refused_start: Timestamp,
) -> Result<Timestamp, QueryError> {
    let retained_range = client.find_range(Some(account_id), None, None).await?;
    let served_start = Timestamp(retained_range.timestamp.0.saturating_add(1));
    let open_period = |from, to| async move {
        client
            .open_statement(account_id, Some(from), Some(to))
            .await
            .map(drop)
    };
    search_start(refused_start, served_start, open_period).await
}

async fn search_start<F: Future<Output = Result<(), QueryError>>>(
    mut refused_start: Timestamp,
    mut served_start: Timestamp,
    open_period: impl Fn(Timestamp, Timestamp) -> F,
) -> Result<Timestamp, QueryError> {
    let origin = served_start.0.saturating_add(1_000_000);
    let mut max_duration = Duration::ZERO;
    while served_start.0.saturating_sub(refused_start.0) > 1 {
        // The geometric mean of the ages finds the order of magnitude first.
        let [min_age, max_age] =
            [served_start, refused_start].map(|start| u128::from(origin - start.0));
        let middle = origin - (min_age * max_age).isqrt() as u64;
        let middle = Timestamp(middle.clamp(refused_start.0 + 1, served_start.0 - 1));
        let started_at = Instant::now();
        match open_period(middle, served_start).await {
            Ok(()) => served_start = middle,
            Err(QueryError::Refused(ResultCode::TooOld)) => refused_start = middle,
            Err(QueryError::Timeout(_)) => break,
            // The timeout has left this query too little time to show that a replica is silent.
            Err(error) if error.is_transient() && started_at.elapsed() < 2 * max_duration => break,
            Err(error) => return Err(error),
        }
        max_duration = max_duration.max(started_at.elapsed());
    }
    Ok(served_start)
}

/// The file format of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatementFormat {
    /// One row per entry, with the balance after it.
    Csv,
    /// camt.053.001.08, with the opening and the closing balance.
    Camt053,
}

/// The bytes of one statement file.
pub struct StatementExport {
    statement: Statement,
    period: [Option<Timestamp>; 2],
    format: StatementFormat,
    /// Exists from the first chunk of a camt.053.
    xml_writer: Option<StatementWriter>,
    is_started: bool,
    is_finished: bool,
}

impl StatementExport {
    /// Starts the export of `statement`, which was opened for the block times `from..to`.
    pub fn new(
        statement: Statement,
        from: Option<Timestamp>,
        to: Option<Timestamp>,
        format: StatementFormat,
    ) -> Self {
        Self {
            statement,
            period: [from, to],
            format,
            xml_writer: None,
            is_started: false,
            is_finished: false,
        }
    }

    /// Returns the next part of the file, or `None` after its end. A file whose export ends with an
    /// error is incomplete.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>, StatementError> {
        if self.is_finished {
            return Ok(None);
        }
        let entries = self.statement.read_entries().await?.unwrap_or_default();
        self.is_finished = entries.is_empty();
        let chunk = match self.format {
            StatementFormat::Csv => self.format_csv(&entries),
            StatementFormat::Camt053 => self.format_camt053(&entries),
        };
        self.is_started = true;
        // Writing to memory fails for no other reason.
        chunk.map(Some).map_err(StatementError::AmountTooLarge)
    }

    fn format_camt053(&mut self, entries: &[StatementEntry]) -> io::Result<Vec<u8>> {
        let mut writer = match self.xml_writer.take() {
            Some(writer) => writer,
            None => {
                StatementWriter::start_statement(&self.statement, self.period, entries.first())?
            }
        };
        if self.is_finished {
            return writer.finish_statement();
        }
        entries
            .iter()
            .try_for_each(|entry| writer.write_entry(entry))?;
        Ok(self.xml_writer.insert(writer).take_output())
    }

    fn format_csv(&self, entries: &[StatementEntry]) -> io::Result<Vec<u8>> {
        let currency = self.statement.currency;
        let output = Vec::from(if self.is_started { "" } else { CSV_HEADER });
        // Text is quoted, or a spreadsheet that splits at `;` would start a cell inside a reference.
        let mut writer = csv::WriterBuilder::new()
            .quote_style(csv::QuoteStyle::NonNumeric)
            .from_writer(output);
        for entry in entries {
            writer.serialize((
                format_time(entry.timestamp).to_string(),
                entry.record_index,
                entry.sequence,
                entry.id,
                entry.counterparty_account,
                entry.counterparty_bank_id,
                entry.amount.format_decimal(currency),
                currency,
                entry.balance.format_decimal(currency),
                escape_formula(&entry.reference),
            ))?;
        }
        writer.into_inner().map_err(|error| error.into_error())
    }
}

#[cfg(test)]
mod search_tests {
    use std::cell::Cell;
    use std::future::ready;

    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

    #[tokio::test]
    async fn find_the_exact_start_within_64_queries() {
        for expected in [1, NOW.0 / 2, NOW.0 - 86_400_000_000, NOW.0].map(Timestamp) {
            let query_count = Cell::new(0);
            let open_period = |from, _| {
                query_count.set(query_count.get() + 1);
                ready(
                    (from >= expected)
                        .then_some(())
                        .ok_or(QueryError::Refused(ResultCode::TooOld)),
                )
            };
            assert_eq!(
                search_start(Timestamp(0), NOW, open_period).await,
                Ok(expected)
            );
            assert!(query_count.get() <= 64, "query_count={query_count:?}");
        }
    }

    #[tokio::test]
    async fn name_a_start_if_the_timeout_falls_between_the_replies_to_a_query() {
        let error = QueryError::HistoryUnavailable {
            lacking_count: 4,
            timeout: Duration::from_secs(1),
        };
        let is_first = Cell::new(true);
        let open_period = |_, _| {
            if !is_first.replace(false) {
                return ready(Err(error));
            }
            std::thread::sleep(Duration::from_secs(1));
            ready(Err(QueryError::Refused(ResultCode::TooOld)))
        };
        assert_eq!(search_start(Timestamp(0), NOW, open_period).await, Ok(NOW));
    }

    #[tokio::test]
    async fn name_no_start_while_a_holder_of_the_archive_is_down() {
        let error = QueryError::HistoryUnavailable {
            lacking_count: 4,
            timeout: Duration::from_secs(10),
        };
        assert_eq!(
            search_start(Timestamp(0), NOW, |_, _| ready(Err(error))).await,
            Err(error)
        );
    }
}
