//! Streams a statement as CSV or camt.053, one page of entries at a time: a period of one account, or a
//! [business day](DayExport) of all.

mod day;
mod detailed_page;

use std::io;

use futures_util::future::join_all;
use heronfield_client::{Client, Lineage, QueryError, Statement};
use heronfield_formats::business_day::{BusinessDay, DayError};
use heronfield_formats::text::escape_formula;
use heronfield_formats::time::format_time;
use heronfield_iso20022::{StatementWriter, TimeZoneError};
use heronfield_protocol::{AccountId, ResultCode, Timestamp};

pub use self::day::{AccountSummary, DayExport, DayFormat, DaySelection, DaySummary, Figures};
pub use self::detailed_page::{DetailedEntry, DetailedPage};

const CSV_HEADER: &str = "executed_at,record_index,sequence,id,counterparty_account,\
    counterparty_bank_id,amount,currency,balance,reference\n";
/// How many starts one round trip of the search tests. With 7, a search takes a third of the round trips of a binary
/// search, and at most about 130 queries of the bank's read budget.
const PROBE_COUNT: u32 = 7;

/// Why a statement cannot be opened or exported.
#[derive(Debug, thiserror::Error)]
pub enum StatementError {
    /// The period starts at records that the replicas lack.
    #[error("{result}: the replicas do not hold the start of the period; set `from` to {} or later", format_time(*.start))]
    StartUnavailable {
        /// `too_old`, or `history_unavailable` if the records may come back.
        result: ResultCode,
        /// The earliest start that the replicas serve.
        start: Timestamp,
    },
    /// Like [`Self::StartUnavailable`], but the search for the earliest start has not finished.
    #[error(
        "{result}: the replicas do not hold the start of the period; the earliest `from` is after {} and at most {}, \
         but the search for it has not finished: {cause}",
        format_time(*.refused_start),
        format_time(*.served_start)
    )]
    StartUnknown {
        /// As in [`Self::StartUnavailable`].
        result: ResultCode,
        /// The latest start that the replicas have refused.
        refused_start: Timestamp,
        /// The earliest start that they have served. A statement from there may omit available entries.
        served_start: Timestamp,
        /// Why the search has ended.
        cause: QueryError,
    },
    /// An amount does not fit the schema of camt.053.
    #[error("{0}; export the statement as CSV")]
    AmountTooLarge(io::Error),
    /// The date names no business day.
    #[error(transparent)]
    Day(#[from] DayError),
    /// The ledger's time does not reach the end of the day within the timeout.
    #[error("the business day {} ends only at {}; until then there is its intraday report", .0.date, format_time(.0.end))]
    OpenDay(BusinessDay),
    /// The bank's time zone cannot be used.
    #[error(transparent)]
    TimeZone(#[from] TimeZoneError),
    /// A day's statement needs an account.
    #[error("the bank has no account")]
    NoAccount,
    /// The parts of a day's statement are not from one history.
    #[error(
        "the entries do not match the balances, or a view reset has interrupted the export; repeat it"
    )]
    Inconsistent,
    /// The entries of a large day's statement cannot be stored until their account is written.
    #[error("cannot use a temporary file in TMPDIR: {0}")]
    TemporaryFile(io::Error),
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
        Err(error @ QueryError::Refused(result)) if error.is_history_lacking() => {
            let start = find_earliest_start(&search_client, account_id, result, from).await?;
            Err(StatementError::StartUnavailable { result, start })
        }
        result => Ok(result?),
    }
}

/// Returns the earliest time after `refused_start` from which the replicas open a statement, by
/// probing. Only a query shows that: each operator prunes its own archive.
async fn find_earliest_start(
    client: &Client,
    account_id: AccountId,
    refusal: ResultCode,
    refused_start: Timestamp,
) -> Result<Timestamp, StatementError> {
    let retained_range = client.find_range(Some(account_id), None, None).await?;
    let served_start = Timestamp(retained_range.timestamp.0.saturating_add(1));
    let open_period = |from, to| async move {
        client
            .open_statement(account_id, Some(from), Some(to))
            .await
            .map(drop)
    };
    search_start(refusal, refused_start, served_start, open_period).await
}

async fn search_start<F: Future<Output = Result<(), QueryError>>>(
    refusal: ResultCode,
    mut refused_start: Timestamp,
    mut served_start: Timestamp,
    open_period: impl Fn(Timestamp, Timestamp) -> F,
) -> Result<Timestamp, StatementError> {
    let origin = served_start.0.saturating_add(1_000_000);
    while served_start.0.saturating_sub(refused_start.0) > 1 {
        // Ages in geometric progression find the order of magnitude first.
        let [min_age, max_age] =
            [served_start, refused_start].map(|start| (origin - start.0) as f64);
        let mut starts = Vec::from_iter((1..=PROBE_COUNT).map(|step| {
            let exponent = ((max_age - min_age) / min_age).ln_1p() * f64::from(step)
                / f64::from(PROBE_COUNT + 1);
            let start = served_start
                .0
                .saturating_sub((min_age * exponent.exp_m1()) as u64);
            Timestamp(start.clamp(refused_start.0 + 1, served_start.0 - 1))
        }));
        starts.dedup();
        let results = join_all(starts.iter().map(|&start| open_period(start, served_start))).await;
        let mut failure = None;
        // The latest start comes first, so that the search ends after the last gap in the archives that it meets.
        for (start, result) in starts.into_iter().zip(results) {
            match result {
                Ok(()) => (served_start, failure) = (start, None),
                Err(error @ QueryError::Refused(_)) if error.is_history_lacking() => {
                    refused_start = start;
                    break;
                }
                Err(error) if error.is_transient() => failure = Some(error),
                Err(error) => return Err(error.into()),
            }
        }
        if let Some(cause) = failure {
            return Err(StatementError::StartUnknown {
                result: refusal,
                refused_start,
                served_start,
                cause,
            });
        }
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
    client: Client,
    page: DetailedPage,
    statement: Statement,
    /// That of `statement`, from the first chunk of a camt.053.
    lineage: Lineage,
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
        client: &Client,
        statement: Statement,
        from: Option<Timestamp>,
        to: Option<Timestamp>,
        format: StatementFormat,
    ) -> Self {
        Self {
            client: client.clone(),
            page: DetailedPage::default(),
            statement,
            lineage: Lineage::default(),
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
        if !self.is_started && self.format == StatementFormat::Camt053 {
            self.lineage = self.statement.read_lineage().await?;
        }
        let entries = self
            .page
            .read_statement_entries(&self.client, &mut self.statement)
            .await?;
        self.is_finished = entries.is_empty();
        let chunk = match self.format {
            StatementFormat::Csv => self.format_csv(&entries),
            StatementFormat::Camt053 => self.format_camt053(&entries),
        };
        self.is_started = true;
        // Writing to memory fails for no other reason.
        chunk.map(Some).map_err(StatementError::AmountTooLarge)
    }

    fn format_camt053(&mut self, entries: &[DetailedEntry]) -> io::Result<Vec<u8>> {
        let mut writer = match self.xml_writer.take() {
            Some(writer) => writer,
            None => StatementWriter::start_statement(
                &self.statement,
                self.lineage.clone(),
                self.period,
                entries.first().map(|(entry, _)| entry),
            )?,
        };
        if self.is_finished {
            return writer.finish_statement();
        }
        entries
            .iter()
            .try_for_each(|(entry, content)| writer.write_entry(entry, content))?;
        Ok(self.xml_writer.insert(writer).take_output())
    }

    fn format_csv(&self, entries: &[DetailedEntry]) -> io::Result<Vec<u8>> {
        let currency = self.statement.currency;
        let output = Vec::from(if self.is_started { "" } else { CSV_HEADER });
        let mut writer = build_csv_writer(output);
        for (entry, content) in entries {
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
                format_reference_cell(&entry.reference, content),
            ))?;
        }
        writer.into_inner().map_err(|error| error.into_error())
    }
}

/// Returns the CSV cell of `reference`, with the reason if the remittance information of `content` is missing from it.
fn format_reference_cell(reference: &str, content: &heronfield_iso20022::RecordContent) -> String {
    let reference = escape_formula(reference);
    let error = match &content.payment {
        Some(payment) => payment
            .details
            .as_ref()
            .and_then(|details| details.as_ref().err().map(String::as_str)),
        None => content.describe_error(),
    };
    match error {
        Some(reason) => format!("{reference} [details unavailable: {reason}]"),
        None => reference.to_string(),
    }
}

/// Text is quoted, or a spreadsheet that splits at `;` would start a cell inside a reference.
fn build_csv_writer<W: io::Write>(output: W) -> csv::Writer<W> {
    csv::WriterBuilder::new()
        .quote_style(csv::QuoteStyle::NonNumeric)
        .buffer_capacity(512)
        .from_writer(output)
}

#[cfg(test)]
mod search_tests {
    use std::cell::Cell;
    use std::future::ready;
    use std::time::Duration;

    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

    fn open_from(start: Timestamp, earliest_start: Timestamp) -> Result<(), QueryError> {
        (start >= earliest_start)
            .then_some(())
            .ok_or(QueryError::Refused(ResultCode::TooOld))
    }

    #[tokio::test]
    async fn find_the_exact_start_within_19_round_trips() {
        for expected in [1, NOW.0 / 2, NOW.0 - 86_400_000_000, NOW.0].map(Timestamp) {
            let query_count = Cell::new(0);
            let open_period = |from, _| {
                query_count.set(query_count.get() + 1);
                ready(open_from(from, expected))
            };
            let actual = search_start(ResultCode::TooOld, Timestamp(0), NOW, open_period)
                .await
                .unwrap();
            assert_eq!(actual, expected);
            assert!(
                query_count.get() <= 19 * PROBE_COUNT,
                "query_count={query_count:?}"
            );
        }
    }

    #[tokio::test]
    async fn name_only_bounds_if_queries_stay_unanswered() {
        let (earliest_start, timeout) =
            (Timestamp(NOW.0 - 86_400_000_000), Duration::from_secs(10));
        for error in [
            QueryError::Timeout(timeout),
            QueryError::HistoryUnavailable {
                lacking_count: 4,
                timeout,
            },
        ] {
            for answered_count in 0..60 {
                let query_count = Cell::new(0);
                let open_period = |from, _| {
                    ready(
                        match query_count.replace(query_count.get() + 1) < answered_count {
                            true => open_from(from, earliest_start),
                            false => Err(error),
                        },
                    )
                };
                let result = search_start(ResultCode::TooOld, Timestamp(0), NOW, open_period).await;
                assert!(
                    matches!(result, Err(StatementError::StartUnknown { result: ResultCode::TooOld, refused_start, served_start, cause })
                        if refused_start < earliest_start && earliest_start <= served_start && cause == error),
                    "answered_count={answered_count} result={result:?}"
                );
            }
        }
    }
}
