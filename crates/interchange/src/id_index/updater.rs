//! Reads the bank's writes from the history into the index, and decides which of them it keeps.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use heronfield_client::{Client, PageReader, QueryError};
use heronfield_protocol::{Command, HistoryRange, Page, ResultCode, Timestamp};

use super::IndexError;
use super::store::Store;
use super::tables::{self, IndexEntry, Update};
use crate::execution::run_blocking;

/// The index holds every write of this much block time, or else answers for no new id.
const REQUIRED_PERIOD: Duration = Duration::from_secs(7 * 24 * 3600);
/// It also covers this many of the ledger's expired records, whatever their age, if they are archived.
const KEPT_RECORD_COUNT: u64 = 100_000_000;
/// How often the index is pruned and compared with the history.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);
/// A transaction rewrites each bucket once, so large ones are cheaper per entry.
const ENTRIES_PER_TRANSACTION: usize = 1 << 17;
const TOO_OLD: QueryError = QueryError::Refused(ResultCode::TooOld);

pub(super) struct Updater {
    client: Client,
    store: Arc<Store>,
    query_archive_policy: Arc<dyn Fn() -> bool + Send + Sync>,
    is_archive_discarded: bool,
    first_kept_index: u64,
    maintained_at: Option<Instant>,
    /// Set once records have expired and the index is known to be from this history.
    pub is_index_in_use: Arc<AtomicBool>,
}

impl Updater {
    pub fn new(
        client: Client,
        store: Arc<Store>,
        query_archive_policy: Arc<dyn Fn() -> bool + Send + Sync>,
    ) -> Self {
        Self {
            client,
            store,
            query_archive_policy,
            is_archive_discarded: false,
            first_kept_index: 0,
            maintained_at: None,
            is_index_in_use: Arc::default(),
        }
    }

    /// Returns the end of the index, and the retained records before the block time `to`. When that is
    /// due, first empties an index of another history and decides what to prune.
    pub async fn verify_index(
        &mut self,
        to: Option<Timestamp>,
    ) -> Result<(u64, HistoryRange), IndexError> {
        let store = self.store.clone();
        let (mut end_index, last_entry) = run_blocking(move || {
            store.read_snapshot(|connection, coverage| {
                Ok((coverage.end, tables::read_last_entry(connection)?))
            })
        })
        .await?;
        let range = self.client.find_range(None, None, to).await?;
        let is_due = (self.maintained_at).is_none_or(|time| time.elapsed() >= MAINTENANCE_INTERVAL);
        if end_index > range.record_count || is_due && self.differs_from_history(last_entry).await?
        {
            tracing::warn!("rebuilding the id index, which is from another history");
            let store = self.store.clone();
            run_blocking(move || store.clear_database()).await?;
            (end_index, self.first_kept_index) = (0, 0);
        }
        if is_due {
            self.first_kept_index = match range.start_index.saturating_sub(KEPT_RECORD_COUNT) {
                0 => 0,
                record_index => record_index.min(self.find_required_index(&range).await?),
            };
            (self.is_archive_discarded, self.maintained_at) = (false, Some(Instant::now()));
        }
        self.is_index_in_use
            .fetch_or(range.start_index > 0, Ordering::Release);
        Ok((end_index, range))
    }

    /// Extends the index to the block time `to`, or else to the present. If the future is dropped,
    /// the transactions so far stay.
    pub async fn read_history(&mut self, to: Option<Timestamp>) -> Result<(), IndexError> {
        let (mut end_index, range) = self.verify_index(to).await?;
        let mut first_read_index = self.first_kept_index;
        while end_index < range.end_index {
            let record_indexes =
                end_index.max(first_read_index).min(range.end_index)..range.end_index;
            let next_index = match self.copy_writes(&mut end_index, record_indexes).await {
                Ok(()) => continue,
                Err(IndexError::Query(TOO_OLD)) if self.is_archive_discarded().await => {
                    let start_index = self.client.find_range(None, None, None).await?.start_index;
                    tracing::warn!(
                        "the replicas keep no archive, so the id index omits records {end_index}..{start_index}"
                    );
                    start_index
                }
                Err(IndexError::Query(TOO_OLD)) => self.find_required_index(&range).await?,
                Err(error) => return Err(error),
            };
            if next_index <= end_index.max(first_read_index) {
                return Err(IndexError::Gap(end_index.max(first_read_index)));
            }
            first_read_index = next_index;
        }
        Ok(())
    }

    /// Remembers a positive answer until the next maintenance, since the query may take seconds.
    pub async fn is_archive_discarded(&mut self) -> bool {
        let query = self.query_archive_policy.clone();
        self.is_archive_discarded =
            self.is_archive_discarded || run_blocking(move || query()).await;
        self.is_archive_discarded
    }

    /// Returns the index of the first record of [`REQUIRED_PERIOD`], or 0 if the archives lack it.
    async fn find_required_index(&self, range: &HistoryRange) -> Result<u64, QueryError> {
        let from = range.timestamp.saturating_sub(REQUIRED_PERIOD);
        match self.client.find_range(None, Some(from), None).await {
            Err(TOO_OLD) => Ok(0),
            result => Ok(result?.start_index),
        }
    }

    /// Detects a network that was restarted from its genesis file or from an old backup.
    async fn differs_from_history(&self, entry: Option<IndexEntry>) -> Result<bool, QueryError> {
        let Some(entry) = entry else { return Ok(false) };
        let record_indexes = entry.record_index..entry.record_index + 1;
        match self.client.read_writes(record_indexes, 1).await {
            Err(TOO_OLD) => Ok(false),
            page => Ok(list_entries(&page?).next() != Some(entry)),
        }
    }

    /// Appends the writes in `record_indexes` to the index, which ends at `end_index`, and updates
    /// that. Stops early if the index was replaced or another process is ahead.
    async fn copy_writes(
        &self,
        end_index: &mut u64,
        record_indexes: Range<u64>,
    ) -> Result<(), IndexError> {
        let mut reader = self.client.open_write_reader(record_indexes.clone());
        let (mut entries, mut has_more) = read_entries(&mut reader).await;
        loop {
            let (store, next_index) = (self.store.clone(), reader.get_next_index());
            let update = Update {
                record_indexes: *end_index..next_index,
                entries,
                first_kept_index: self.first_kept_index,
            };
            let read_ahead = async {
                match has_more {
                    Ok(true) => read_entries(&mut reader).await,
                    end => (Vec::new(), end),
                }
            };
            let (applied, next) = tokio::join!(
                run_blocking(move || store.apply_update(&update)),
                read_ahead
            );
            *end_index = applied?;
            if *end_index != next_index || !has_more? {
                return Ok(());
            }
            (entries, has_more) = next;
            tracing::info!(
                "the id index has read {next_index} of {} records",
                record_indexes.end
            );
        }
    }
}

/// Reads the entries of one transaction. Also returns whether more follow, or the error that ended them.
async fn read_entries(reader: &mut PageReader) -> (Vec<IndexEntry>, Result<bool, QueryError>) {
    let mut entries = Vec::new();
    while entries.len() < ENTRIES_PER_TRANSACTION {
        match reader.read_page().await {
            Ok(Some(page)) => entries.extend(list_entries(&page)),
            end => return (entries, end.map(|_| false)),
        }
    }
    (entries, Ok(true))
}

fn list_entries(page: &Page) -> impl Iterator<Item = IndexEntry> {
    (page.entries.iterate_records()).filter_map(|(record_index, record)| {
        let first = record.into_recorded_write(record_index)?;
        (first.write.command != Command::Tombstone).then(|| IndexEntry::new(record_index, &first))
    })
}
