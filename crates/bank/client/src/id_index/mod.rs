//! The bank's index of its own ids, which answers for the writes that have left the ledger's state.
//!
//! The index is derived from the history that f+1 replicas confirm, so it can be deleted at any time.
//! Each request states how far the index reaches, and the ledger executes a new id only if its own
//! state covers the rest. That statement is true because every search is checked against one root
//! ([`heronfield_id_index`]), and the root against the ledger's history (`verifier`).

mod expired_ids;
mod guard;
#[cfg(test)]
mod history_tests;
mod updater;
mod verifier;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures_timer::Delay;
pub use heronfield_id_index::{
    IndexEntry, IndexSearch, install_truncation_handler, list_default_directories,
};
use heronfield_id_index::{
    IndexError, MEMORY_DIRECTORY, READER_COUNT, Store, search_inline, search_store,
};
use heronfield_protocol::{Operation, OperationId, Parameters, Timestamp};

pub(crate) use self::expired_ids::is_expired;
use self::updater::Updater;
use self::verifier::Verifier;
use crate::background::{run_blocking, run_in_background};
use crate::timeout::run_with_timeout;
use crate::{Client, QueryError};

/// How often in a row the retention may overtake the index before a call reports `index_behind`.
pub(crate) const MAX_UPDATE_COUNT: u32 = 32;
/// The shortest time between two background updates, and between a failed update and the next.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// Background updates per `min_retention_us`: by default, one in 15 s.
const UPDATES_PER_RETENTION: u32 = 240;
/// A verification is valid for this fraction of `min_retention_us`. A write after a later reset is
/// retained for longer, so the ledger itself recognizes it meanwhile.
const VERIFICATIONS_PER_RETENTION: u32 = 4;
/// The lower limit of that, for test networks. It is less than a view reset takes.
const MIN_VERIFICATION_LIFETIME: Duration = Duration::from_secs(2);

/// Why the index cannot be verified or updated.
#[derive(Debug, thiserror::Error)]
enum UpdateError {
    #[error("cannot read the history: {0}")]
    Query(#[from] QueryError),
    #[error(
        "the replicas' archives lack records from record_index={0}; the operators must restore them"
    )]
    Gap(u64),
    #[error(transparent)]
    Store(#[from] IndexError),
}

/// The id index of one bank. [`Client::get_id_index`] returns that of a client.
pub struct IdIndex {
    client: Client,
    store: Arc<Store>,
    updater: tokio::sync::Mutex<UpdateState>,
    verifier: Arc<Verifier>,
    verification_lifetime: Duration,
    /// Until this is set, requests state an empty index, which suffices while no record has expired.
    has_expired_records: AtomicBool,
    /// One permit per connection that reads, so that waiting searches occupy no thread.
    search_permits: tokio::sync::Semaphore,
    /// When the last background update ended, or `None` while one runs.
    followed_at: parking_lot::Mutex<Option<Instant>>,
    /// The memory of the unanswered submissions that use the index.
    waiting_bytes: AtomicUsize,
}

struct UpdateState {
    updater: Updater,
    failed_at: Option<Instant>,
}

impl UpdateState {
    /// Reads the history up to the block time `to`, or else all of it. Returns whether it succeeded.
    async fn update_index(&mut self, to: Option<Timestamp>) -> bool {
        if self
            .failed_at
            .is_none_or(|time| time.elapsed() >= MIN_UPDATE_INTERVAL)
        {
            // The box keeps this state out of every future that waits for the lock.
            let result = Box::pin(self.updater.read_history(to)).await;
            self.failed_at = result.err().map(|error| {
                tracing::warn!(%error, "cannot update the id index");
                Instant::now()
            });
        }
        self.failed_at.is_none()
    }
}

impl IdIndex {
    /// See [`Client::with_id_index`]. `client` must have no index itself.
    pub(crate) fn new(
        client: Client,
        mut directories: Vec<PathBuf>,
        is_archive_discarded: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let cluster_id = client.get_committee().get_cluster_id();
        let file_name = format!("{cluster_id}-bank-{}.v2.sqlite", client.get_bank_id());
        directories.push(MEMORY_DIRECTORY.into());
        let store = Arc::new(Store::new(directories, file_name));
        let verifier = Arc::new(Verifier::new(client.clone(), store.clone()));
        let retention = client.get_min_retention();
        let updater = Updater::new(
            client.clone(),
            store.clone(),
            verifier.clone(),
            Arc::new(is_archive_discarded),
        );
        Self {
            verifier,
            verification_lifetime: MIN_VERIFICATION_LIFETIME
                .max(retention / VERIFICATIONS_PER_RETENTION),
            has_expired_records: AtomicBool::new(false),
            updater: tokio::sync::Mutex::new(UpdateState {
                updater,
                failed_at: None,
            }),
            client,
            store,
            search_permits: tokio::sync::Semaphore::new(READER_COUNT),
            followed_at: Some(Instant::now()).into(),
            waiting_bytes: AtomicUsize::new(0),
        }
    }

    /// Keeps the index ahead of the retention, so that no call waits for it. Never returns.
    pub async fn follow_history(&self) {
        loop {
            self.read_expiring_records().await;
            Delay::new(self.get_update_interval()).await;
        }
    }

    /// Starts one step of [`Self::follow_history`], unless one has run within `min_interval`.
    fn start_background_update(self: &Arc<Self>, min_interval: Duration) {
        let is_due = |time: &mut Instant| time.elapsed() >= min_interval;
        if self.followed_at.lock().take_if(is_due).is_some() {
            let index = self.clone();
            run_in_background(async move {
                index.read_expiring_records().await;
                *index.followed_at.lock() = Some(Instant::now());
            });
        }
    }

    fn get_update_interval(&self) -> Duration {
        MIN_UPDATE_INTERVAL.max(self.client.get_min_retention() / UPDATES_PER_RETENTION)
    }

    /// A record is read halfway through `min_retention_us`, before which it cannot expire.
    async fn read_expiring_records(&self) {
        let retention = self.client.get_min_retention();
        // Records expire by block time, which may be far ahead of the wall clock.
        if let Ok((range, _)) = self.client.find_retained_range(None).await {
            self.has_expired_records
                .fetch_or(range.start_index > 0, Ordering::Relaxed);
            let to = range.timestamp.saturating_sub(retention / 2);
            self.updater.lock().await.update_index(Some(to)).await;
        }
    }

    /// Updates the index if the replicas may discard the newest writes before another process reads
    /// them, as those of `cluster init --retention` do.
    pub async fn save_recent_writes(&self) {
        let mut state = self.updater.lock().await;
        if self.client.get_genesis().parameters.min_retention_us
            < Parameters::default().min_retention_us
            && state.updater.is_archive_discarded().await
        {
            state.update_index(None).await;
        }
    }

    /// Handles `index_behind` for a request that stated `end_index`. Returns whether to send it again.
    pub async fn advance_index(&self, end_index: u64, timeout: Duration) -> bool {
        self.has_expired_records.store(true, Ordering::Relaxed);
        let has_advanced =
            || self.is_index_in_use() && self.store.get_last_coverage().end > end_index;
        let update_index = async {
            // Another process or call may have updated the index.
            if self.verify_recently().await && has_advanced() {
                return true;
            }
            let mut state = self.updater.lock().await;
            has_advanced() || state.update_index(None).await || {
                drop(state);
                // The failure may have taken long, and the known ids are still to be answered.
                self.verify_recently().await;
                false
            }
        };
        has_advanced()
            || run_with_timeout(timeout, update_index).await == Some(true)
            || has_advanced()
    }

    /// Like [`Self::advance_index`], within the time that a call of `client` has for it.
    pub(crate) async fn wait_for_update(self: &Arc<Self>, client: &Client, end_index: u64) -> bool {
        let timeout = client
            .index_timeout
            .unwrap_or_else(|| client.get_remaining_time());
        let started_at = Instant::now();
        let has_advanced = self.advance_index(end_index, timeout).await;
        if started_at.elapsed() >= timeout {
            // A rebuild may take longer than any call.
            self.start_background_update(Duration::ZERO);
        }
        if client.index_timeout.is_some() {
            client.restart_shared_timeout();
        }
        has_advanced && !client.get_remaining_time().is_zero()
    }

    fn is_index_in_use(&self) -> bool {
        self.has_expired_records.load(Ordering::Relaxed)
            && self.store.is_verified(self.verification_lifetime)
    }

    /// Returns whether the index was just compared with the history.
    async fn verify_recently(&self) -> bool {
        let result = self
            .verifier
            .refresh_verification(MIN_UPDATE_INTERVAL)
            .await;
        result
            .inspect_err(|error| tracing::warn!(%error, "cannot verify the id index"))
            .is_ok()
    }

    /// Returns the entries that may serve as answers to `operations`. Unlike those of
    /// [`Self::search_index`], none is of a write that a reset has just dropped.
    ///
    /// Returns `None` if the index cannot be compared with the history in time, which says nothing about the ids.
    pub async fn find_current_entries(
        &self,
        operations: &[Operation<'_>],
        timeout: Duration,
    ) -> Option<Vec<Option<IndexEntry>>> {
        let started_at = Instant::now();
        if !self.has_expired_records.load(Ordering::Relaxed) {
            return Some(vec![None; operations.len()]);
        }
        let verification = self.verifier.refresh_verification(MIN_UPDATE_INTERVAL);
        match run_with_timeout(timeout, verification).await? {
            Ok(()) => {}
            Err(UpdateError::Query(QueryError::Timeout(_))) => return None,
            Err(error) => {
                tracing::warn!(%error, "cannot verify the id index");
                return Some(vec![None; operations.len()]);
            }
        }
        let timeout = timeout.saturating_sub(started_at.elapsed());
        Some(self.search_index(operations, timeout).await.entries)
    }

    /// Looks up the id of each write and look-up among `operations`. After `timeout`, the result is that of
    /// an empty index.
    pub async fn search_index(
        &self,
        operations: &[Operation<'_>],
        timeout: Duration,
    ) -> IndexSearch {
        if self.is_index_in_use() {
            let (store, ids) = (
                self.store.clone(),
                Vec::from_iter(operations.iter().map(get_id)),
            );
            let search = async {
                if let Some(search) = search_inline(&store, &ids) {
                    return Ok(search);
                }
                // Opening or replacing the files may wait for another process.
                let _permit = self.search_permits.acquire().await;
                run_blocking(move || search_store(&store, &ids)).await
            };
            match run_with_timeout(timeout, search).await {
                Some(Ok(search)) if self.is_index_in_use() => return search,
                // The search has opened another database.
                Some(Ok(_)) => {}
                Some(Err(error)) => tracing::warn!(%error, "cannot read the id index"),
                None => tracing::warn!("cannot read the id index within timeout={timeout:?}"),
            }
        }
        IndexSearch {
            end_index: 0,
            omitted_at: None,
            entries: vec![None; operations.len()],
        }
    }
}

fn get_id(operation: &Operation<'_>) -> Option<OperationId> {
    match operation {
        Operation::Write(write) => Some(write.id),
        Operation::GetTransfer { id, .. } => Some(*id),
        _ => None,
    }
}
