//! Reads the bank's writes from the history into the index, and decides which of them it keeps.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use heronfield_id_index::{Anchor, Format, IndexEntry, Predecessor, Store, Update};
use heronfield_protocol::{Command, HistoryRange, Page, Timestamp};

use super::UpdateError;
use super::verifier::{AnchorStatus, Verification, Verifier};
use crate::background::run_blocking;
use crate::{Client, PageReader, QueryError};

/// The index holds every write of this much block time, or else answers for no new id.
pub(super) const REQUIRED_PERIOD: Duration = Duration::from_secs(7 * 24 * 3600);
/// It also covers this many of the ledger's expired records, whatever their age, if they are archived.
const KEPT_RECORD_COUNT: u64 = 100_000_000;
/// How often the index is pruned.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);
/// A transaction rewrites each bucket once, so large ones are cheaper per entry.
const ENTRIES_PER_TRANSACTION: usize = 1 << 17;
/// How many segments of a gap in the archives are probed at once.
const CONCURRENT_PROBE_COUNT: usize = 32;

pub(super) struct Updater {
    client: Client,
    store: Arc<Store>,
    verifier: Arc<Verifier>,
    query_archive_policy: Arc<dyn Fn() -> bool + Send + Sync>,
    is_archive_discarded: bool,
    first_kept_index: u64,
    maintained_at: Option<Instant>,
}

impl Updater {
    pub fn new(
        client: Client,
        store: Arc<Store>,
        verifier: Arc<Verifier>,
        query_archive_policy: Arc<dyn Fn() -> bool + Send + Sync>,
    ) -> Self {
        Self {
            client,
            store,
            verifier,
            query_archive_policy,
            is_archive_discarded: false,
            first_kept_index: 0,
            maintained_at: None,
        }
    }

    /// Extends the index to the block time `to`, or else to the present. If the future is dropped,
    /// the transactions so far stay.
    pub async fn read_history(&mut self, to: Option<Timestamp>) -> Result<(), UpdateError> {
        while !self.extend_index(to).await? {}
        Ok(())
    }

    /// One attempt of [`Self::read_history`]. Returns `false` if the index has lost what this attempt
    /// appended, because the attempt's range may then be from a history that a reset has dropped.
    async fn extend_index(&mut self, to: Option<Timestamp>) -> Result<bool, UpdateError> {
        // This precedes the verification, so a reset at any time invalidates the new anchor or the old one.
        let (range, lineage) = self.client.find_retained_range(to).await?;
        self.select_kept_records(&range).await?;
        let (mut skipped_indexes, mut source, mut appended_end) = (0..0, None, 0);
        loop {
            let Verification {
                coverage,
                is_anchor_lacking,
                has_reset,
            } = self.verifier.verify_index().await?;
            if coverage.end < appended_end {
                return Ok(false);
            }
            if coverage.end >= range.end_index {
                if has_reset && to.is_none() {
                    return Err(UpdateError::Gap(coverage.end));
                }
                let store = self.store.clone();
                run_blocking(move || store.remove_predecessors()).await?;
                return Ok(true);
            }
            if is_anchor_lacking && !self.is_archive_discarded().await {
                if self.find_required_index(&range).await? <= coverage.end {
                    return Err(UpdateError::Gap(coverage.end));
                }
                tracing::warn!("rebuilding the id index, which is older than the archives");
                let store = self.store.clone();
                run_blocking(move || store.retire_database(&store.read_coverage()?.0)).await?;
                continue;
            }
            // A database that has replaced the last one must handle the gap itself.
            let first_read_index = match skipped_indexes.contains(&coverage.end) {
                true => skipped_indexes.end.max(self.first_kept_index),
                false => self.first_kept_index,
            };
            let anchor = Anchor {
                timestamp: range.timestamp,
                record_count: range.record_count,
                reset_number: lineage.reset_number,
            };
            let mut cursor = Cursor {
                store: self.store.clone(),
                end_index: coverage.end,
                // Other records may have replaced those that a reset has dropped.
                has_omissions: has_reset
                    || (self.is_archive_discarded && first_read_index > coverage.end),
                unconfirmed_end: if has_reset { coverage.end } else { 0 },
                first_kept_index: self.first_kept_index,
                verified_anchor: coverage.anchor,
                anchor: anchor.max(coverage.anchor),
            };
            let start_index = coverage.end.max(first_read_index).min(range.end_index);
            match self
                .copy_writes(&mut cursor, start_index..range.end_index)
                .await
            {
                Err(UpdateError::Query(error)) if error.is_history_lacking() => {
                    let lacking_index = cursor.end_index.max(start_index);
                    skipped_indexes = self
                        .bridge_gap(&mut cursor, lacking_index, &range, &mut source)
                        .await?;
                }
                result => result?,
            }
            appended_end = cursor.end_index;
        }
    }

    /// Decides what to prune, when that is due.
    async fn select_kept_records(&mut self, range: &HistoryRange) -> Result<(), QueryError> {
        let max_kept_index = range.start_index.saturating_sub(KEPT_RECORD_COUNT);
        let is_due = self
            .maintained_at
            .is_none_or(|time| time.elapsed() >= MAINTENANCE_INTERVAL);
        if is_due || self.first_kept_index > max_kept_index {
            self.first_kept_index = match max_kept_index {
                0 => 0,
                record_index => record_index.min(self.find_required_index(range).await?),
            };
            (self.is_archive_discarded, self.maintained_at) = (false, Some(Instant::now()));
        }
        Ok(())
    }

    /// Handles archives that lack `lacking_index`. Returns the records to skip.
    ///
    /// `source` keeps a predecessor open between calls.
    async fn bridge_gap(
        &mut self,
        cursor: &mut Cursor,
        lacking_index: u64,
        range: &HistoryRange,
        source: &mut Option<GapSource>,
    ) -> Result<Range<u64>, UpdateError> {
        // An index in memory would skip again at every start.
        let is_archive_discarded = !self.store.is_in_memory() && self.is_archive_discarded().await;
        let next_index = match is_archive_discarded {
            true => self.client.find_range(None, None, None).await?.start_index,
            false => {
                let required_index = self.find_required_index(range).await?;
                self.find_gap_end(lacking_index..required_index).await?
            }
        };
        let can_skip = next_index > lacking_index;
        if !source
            .as_ref()
            .is_some_and(|source| source.can_supply(lacking_index, can_skip))
        {
            *source = self.find_source(lacking_index, can_skip, range).await?;
        }
        if let Some(source) = source {
            // It replaces no required segment that the archives hold.
            let segment_record_count = self.client.get_genesis().parameters.segment_record_count;
            let end_index = match can_skip {
                true => next_index,
                false => (lacking_index + 1).next_multiple_of(segment_record_count),
            };
            cursor.has_omissions |= match source.predecessor.format {
                // Version 1 does not record what it has skipped.
                Format::Version1(_) => is_archive_discarded || !can_skip,
                Format::Version2(coverage) => coverage.omitted_at.is_some(),
            } || is_archive_discarded
                && source.unconfirmed_end > lacking_index;
            cursor
                .copy_predecessor(source, end_index.min(range.end_index))
                .await?;
            return Ok(0..0);
        }
        if is_archive_discarded {
            tracing::warn!(
                "the replicas keep no archive, so the id index omits records {lacking_index}..{next_index}"
            );
        }
        can_skip
            .then_some(cursor.end_index..next_index)
            .ok_or(UpdateError::Gap(lacking_index))
    }

    /// Returns another index that has read `lacking_index`. Fails if one cannot be read, because it may
    /// have the ids of the gap.
    async fn find_source(
        &self,
        lacking_index: u64,
        can_skip: bool,
        range: &HistoryRange,
    ) -> Result<Option<GapSource>, UpdateError> {
        let store = self.store.clone();
        for path in run_blocking(move || store.list_predecessor_paths()).await? {
            let predecessor = run_blocking(move || Predecessor::open_file(&path)).await?;
            if let Some(predecessor) = predecessor
                && predecessor.record_indexes.end > lacking_index
                && let Some(unconfirmed_end) =
                    self.find_unconfirmed_end(&predecessor, range).await?
            {
                let predecessor = Arc::new(predecessor);
                let source = GapSource {
                    predecessor: predecessor.clone(),
                    unconfirmed_end,
                };
                if source.can_supply(lacking_index, can_skip)
                    && run_blocking(move || predecessor.verify_slots()).await?
                {
                    return Ok(Some(source));
                }
            }
        }
        Ok(None)
    }

    /// Returns the record index below which the history may lack the entries of `predecessor`, or `None` if
    /// none of them is from this history.
    async fn find_unconfirmed_end(
        &self,
        predecessor: &Predecessor,
        range: &HistoryRange,
    ) -> Result<Option<u64>, QueryError> {
        let (status, unconfirmed_end) = match &predecessor.format {
            Format::Version2(coverage) => (
                self.verifier.find_anchor(coverage.anchor).await?,
                coverage.unconfirmed_end,
            ),
            // It has no anchor, so after any reset nothing tells whether it has seen dropped records.
            Format::Version1(_) if self.client.read_reset_number().await? > 0 => {
                (AnchorStatus::LackingAfterReset, 0)
            }
            Format::Version1(last_entry) => {
                let is_foreign = predecessor.record_indexes.end > range.record_count
                    || self.differs_from_history(last_entry.as_ref()).await?;
                return Ok((!is_foreign).then_some(0));
            }
        };
        Ok(match status {
            AnchorStatus::Present | AnchorStatus::Lacking => Some(unconfirmed_end),
            AnchorStatus::Obsolete | AnchorStatus::LackingAfterReset => Some(u64::MAX),
            AnchorStatus::Foreign => None,
        })
    }

    /// Returns the start of the first archived segment after the start of `record_indexes`, or else
    /// their end. Each segment is probed, because the archives may have several gaps.
    async fn find_gap_end(&self, record_indexes: Range<u64>) -> Result<u64, QueryError> {
        let segment_record_count = self.client.get_genesis().parameters.segment_record_count;
        let first_index = (record_indexes.start + 1).next_multiple_of(segment_record_count);
        let probe_segment = |index| async move {
            match self.client.read_writes(index..index + 1, 1).await {
                Err(error) if error.is_history_lacking() => Ok(None),
                result => result.map(|_| Some(index)),
            }
        };
        let mut indexes = (first_index..record_indexes.end).step_by(segment_record_count as usize);
        loop {
            let probes = indexes.by_ref().take(CONCURRENT_PROBE_COUNT);
            let results = try_join_all(probes.map(probe_segment)).await?;
            if results.is_empty() {
                return Ok(record_indexes.end);
            }
            if let Some(index) = results.into_iter().flatten().next() {
                return Ok(index);
            }
        }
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
            Err(error) if error.is_history_lacking() => Ok(0),
            result => Ok(result?.start_index),
        }
    }

    /// Returns whether the history is known to lack `entry`.
    async fn differs_from_history(&self, entry: Option<&IndexEntry>) -> Result<bool, QueryError> {
        let Some(entry) = entry else { return Ok(false) };
        let record_indexes = entry.record_index..entry.record_index + 1;
        match self.client.read_writes(record_indexes, 1).await {
            Err(error) if error.is_history_lacking() => Ok(false),
            page => Ok(list_entries(&page?).next().as_ref() != Some(entry)),
        }
    }

    /// Appends the writes in `record_indexes`. Stops early if the index was replaced or another process is ahead.
    async fn copy_writes(
        &self,
        cursor: &mut Cursor,
        record_indexes: Range<u64>,
    ) -> Result<(), UpdateError> {
        let mut reader = self.client.open_write_reader(record_indexes.clone());
        let (mut entries, mut has_more) = read_entries(&mut reader).await;
        loop {
            let next_index = reader.get_next_index();
            let read_ahead = async {
                match has_more {
                    Ok(true) => read_entries(&mut reader).await,
                    end => (Vec::new(), end),
                }
            };
            let (is_applied, next) =
                tokio::join!(cursor.append_entries(entries, next_index), read_ahead);
            if !is_applied? || !has_more? {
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

/// A predecessor that was compared with the history.
struct GapSource {
    predecessor: Arc<Predecessor>,
    /// Its entries below this record index are not [confirmed](IndexEntry::is_confirmed).
    unconfirmed_end: u64,
}

impl GapSource {
    /// Other records may have replaced unconfirmed ones, so those supply only a gap that could be skipped.
    fn can_supply(&self, lacking_index: u64, can_skip: bool) -> bool {
        lacking_index < self.predecessor.record_indexes.end
            && (can_skip || self.unconfirmed_end <= lacking_index)
    }
}

/// The end of an index that is being extended.
struct Cursor {
    store: Arc<Store>,
    end_index: u64,
    has_omissions: bool,
    unconfirmed_end: u64,
    first_kept_index: u64,
    verified_anchor: Anchor,
    anchor: Anchor,
}

impl Cursor {
    /// Appends the `entries` of the records up to `next_index`. Returns whether the index now ends there.
    async fn append_entries(
        &mut self,
        entries: Vec<IndexEntry>,
        next_index: u64,
    ) -> Result<bool, UpdateError> {
        let update = Update {
            record_indexes: self.end_index..next_index,
            entries,
            has_omissions: self.has_omissions,
            unconfirmed_end: self.unconfirmed_end,
            first_kept_index: self.first_kept_index,
            verified_anchor: self.verified_anchor,
            anchor: self.anchor,
        };
        let store = self.store.clone();
        self.end_index = run_blocking(move || store.apply_update(&update)).await?;
        Ok(self.end_index == next_index)
    }

    /// Appends `source` up to `end_index`. Stops early like [`Updater::copy_writes`].
    async fn copy_predecessor(
        &mut self,
        source: &GapSource,
        end_index: u64,
    ) -> Result<(), UpdateError> {
        let predecessor = &source.predecessor;
        let end_index = end_index.min(predecessor.record_indexes.end);
        if source.unconfirmed_end > self.end_index {
            self.unconfirmed_end = source
                .unconfirmed_end
                .min(end_index)
                .max(self.unconfirmed_end);
        }
        while self.end_index < end_index {
            let (source, start_index) = (predecessor.clone(), self.end_index);
            let (entries, next_index) = run_blocking(move || {
                source.read_entries(start_index..end_index, ENTRIES_PER_TRANSACTION)
            })
            .await?;
            if !self.append_entries(entries, next_index).await? {
                break;
            }
        }
        Ok(())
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
    page.entries
        .iterate_records()
        .filter_map(|(record_index, record)| {
            let first = record.into_recorded_write(record_index)?;
            (first.write.command != Command::Tombstone)
                .then(|| IndexEntry::new(record_index, &first))
        })
}
