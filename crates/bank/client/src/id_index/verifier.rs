//! Decides whether the index was read from the ledger's present history. It was not if the network has
//! since been reset with a loss, or restarted from its genesis file.

use std::sync::Arc;
use std::time::Duration;

use heronfield_id_index::{Anchor, Coverage, Store};
use heronfield_protocol::Timestamp;

use super::UpdateError;
use super::updater::REQUIRED_PERIOD;
use crate::background::run_blocking;
use crate::{Client, QueryError};

/// The state of the index after a comparison with the history.
#[derive(Clone, Copy)]
pub(super) struct Verification {
    pub coverage: Coverage,
    /// The archives lack the position of the anchor. The coverage then ends before the retention, so
    /// the ledger executes no id because of it, and it must not be extended.
    pub is_anchor_lacking: bool,
    /// In addition, a view reset since the anchor may have dropped writes that the index has. The
    /// index is kept, since it may be their only record, but it is not used.
    pub has_reset: bool,
}

/// The result of a search for an anchor in the history.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AnchorStatus {
    Present,
    /// The history differs although it has had no reset, so it has started again from the genesis file.
    Foreign,
    /// A reset has dropped it, or the archives lack it and it is too old to be trusted. The writes of the
    /// index may still be part of the history.
    Obsolete,
    /// The archives lack the records that tell.
    Lacking,
    LackingAfterReset,
}

pub(super) struct Verifier {
    client: Client,
    store: Arc<Store>,
    /// Concurrent calls share one comparison.
    lock: tokio::sync::Mutex<()>,
}

impl Verifier {
    pub fn new(client: Client, store: Arc<Store>) -> Self {
        Self {
            client,
            store,
            lock: tokio::sync::Mutex::default(),
        }
    }

    /// Like [`Self::verify_index`], unless that has succeeded within `max_age`.
    pub async fn refresh_verification(&self, max_age: Duration) -> Result<(), UpdateError> {
        let _guard = self.lock.lock().await;
        match self.store.is_verified(max_age) {
            true => Ok(()),
            // The box keeps this state out of every future that waits for the lock.
            false => Box::pin(self.verify_index()).await.map(drop),
        }
    }

    /// Starts a rebuild if the history does not confirm the index.
    pub async fn verify_index(&self) -> Result<Verification, UpdateError> {
        loop {
            let store = self.store.clone();
            let (database, coverage) = run_blocking(move || store.read_coverage()).await?;
            let status = match coverage.end {
                0 => AnchorStatus::Present,
                _ => self.find_anchor(coverage.anchor).await?,
            };
            if !matches!(status, AnchorStatus::Obsolete | AnchorStatus::Foreign) {
                let has_reset = status == AnchorStatus::LackingAfterReset;
                match has_reset {
                    true => database.clear_verification(),
                    false => database.mark_verified(),
                }
                return Ok(Verification {
                    coverage,
                    is_anchor_lacking: status != AnchorStatus::Present,
                    has_reset,
                });
            }
            tracing::warn!(
                "rebuilding the id index, which is from another history or older than the archives"
            );
            let store = self.store.clone();
            run_blocking(move || match status {
                AnchorStatus::Foreign => store.discard_database(&database),
                _ => store.retire_database(&database),
            })
            .await?;
        }
    }

    /// Returns the status of an index that contradicts the history.
    async fn classify_contradiction(&self) -> Result<AnchorStatus, QueryError> {
        Ok(match self.client.read_reset_number().await? {
            0 => AnchorStatus::Foreign,
            _ => AnchorStatus::Obsolete,
        })
    }

    pub async fn find_anchor(&self, anchor: Anchor) -> Result<AnchorStatus, QueryError> {
        let Anchor {
            timestamp,
            record_count,
            reset_number,
        } = anchor;
        let find_start = async |time| match self.client.find_range(None, Some(time), None).await {
            Err(error) if error.is_history_lacking() => Ok(None),
            result => result.map(Some),
        };
        let (block, next_block) = tokio::try_join!(
            find_start(timestamp),
            find_start(Timestamp(timestamp.0 + 1))
        )?;
        let lineage = self.client.read_lineage().await?;
        if lineage.check_kept(reset_number, record_count).is_err() {
            return Ok(AnchorStatus::Obsolete);
        }
        let Some(next_block) = next_block else {
            // The records of that block time have expired. If the anchor's have not, they are others.
            let retained = self.client.find_range(None, None, None).await?;
            if record_count > retained.start_index {
                return self.classify_contradiction().await;
            }
            if timestamp < retained.timestamp.saturating_sub(REQUIRED_PERIOD) {
                return Ok(AnchorStatus::Obsolete);
            }
            return Ok(
                match self.client.read_reset_number().await? > reset_number {
                    true => AnchorStatus::LackingAfterReset,
                    false => AnchorStatus::Lacking,
                },
            );
        };
        let first_index = block.map_or(0, |block| block.start_index);
        let is_present = timestamp <= next_block.timestamp
            && (first_index..=next_block.start_index).contains(&record_count);
        match is_present {
            true => Ok(AnchorStatus::Present),
            false => self.classify_contradiction().await,
        }
    }
}
