//! The newest status, which the ordering loop publishes and other threads read.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use heronfield_protocol::peer_message::FirstUse;
use heronfield_protocol::status::DetailsStatus;
use heronfield_protocol::status::{ArchiveStatus, Phase};
use heronfield_protocol::{EpochConflict, ReplicaIndex, ReplicaStatus, RulesVersion};
use parking_lot::Mutex;

use super::duplicate_peers::DuplicatePeers;
use super::timeline::{MIN_PAUSE_DURATION, Timeline};

const VERSION: &str = env!("CARGO_PKG_VERSION");

pub(crate) struct SharedStatus {
    published: Mutex<(Arc<ReplicaStatus>, Timeline)>,
    /// Why the configuration file cannot be used.
    config_error: Mutex<Option<String>>,
    archive: Mutex<Option<ArchiveStatus>>,
    details: Mutex<Option<DetailsStatus>>,
    pub duplicate_peers: Mutex<DuplicatePeers>,
    pub epoch_conflict: OnceLock<EpochConflict>,
    /// The last durable answer to each new voter's claim.
    pub first_uses: Mutex<BTreeMap<ReplicaIndex, FirstUse>>,
    pub is_archive_discarded: bool,
}

impl SharedStatus {
    /// Starts as not ready, in the first phase of recovery.
    pub fn new(index: ReplicaIndex) -> Self {
        let status = ReplicaStatus {
            index,
            version: VERSION.into(),
            max_rules_version: RulesVersion::get_max_supported(),
            ..ReplicaStatus::default()
        };
        Self {
            published: Mutex::new((Arc::new(status), Timeline::new(Instant::now()))),
            config_error: Mutex::default(),
            archive: Mutex::default(),
            details: Mutex::default(),
            duplicate_peers: Mutex::default(),
            epoch_conflict: OnceLock::new(),
            first_uses: Mutex::default(),
            is_archive_discarded: false,
        }
    }

    /// Publishes `status`, as ready only while blocks commit and the replica has no known fault. Ordering
    /// itself stays ready, so that it votes as soon as it can.
    pub fn publish_status(&self, mut status: ReplicaStatus) {
        let connected_count = status.peers.iter().filter(|peer| peer.is_connected).count();
        // There are 3f peers.
        if status.progress.phase == Phase::Ready && 3 * connected_count < 2 * status.peers.len() {
            status.progress.phase = Phase::NoQuorum;
        }
        let mut published = self.published.lock();
        published.1.record_status(&mut status, Instant::now());
        if let Some(text) = self.config_error.lock().clone() {
            status.alarms.insert("config_invalid".into(), text);
        }
        if let Some(text) = self
            .duplicate_peers
            .lock()
            .describe_duplicates(Instant::now())
        {
            status.alarms.insert("duplicate_peer".into(), text);
        }
        if let Some(conflict) = self.epoch_conflict.get() {
            status
                .alarms
                .insert("epoch_conflict".into(), conflict.to_string());
        }
        status.is_ready &= status.progress.phase == Phase::Ready;
        status.version = VERSION.into();
        status.max_rules_version = RulesVersion::get_max_supported();
        status.archive = self.archive.lock().clone();
        status.details = self.details.lock().clone();
        status.is_archive_discarded = self.is_archive_discarded;
        published.0 = Arc::new(status);
    }

    /// Raises or clears the `config_invalid` alarm in later publications. Returns whether it changed.
    pub fn set_config_error(&self, text: Option<String>) -> bool {
        std::mem::replace(&mut *self.config_error.lock(), text.clone()) != text
    }

    /// Returns how long the replica has been ready and has committed without a stall.
    pub fn get_steady_duration(&self) -> Duration {
        let published = self.published.lock();
        published.1.get_steady_duration(Instant::now())
    }

    /// Sets the `details` of later publications.
    pub fn set_details(&self, details: Option<DetailsStatus>) {
        *self.details.lock() = details;
    }

    /// Sets the `archive` of later publications.
    pub fn set_archive(&self, archive: Option<ArchiveStatus>) {
        *self.archive.lock() = archive;
    }

    /// Returns the last publication, as not ready if it is older than [`MIN_PAUSE_DURATION`].
    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        let published = self.published.lock();
        let (mut status, published_at) = (published.0.clone(), published.1.published_at);
        drop(published);
        if status.is_ready && published_at.elapsed() >= MIN_PAUSE_DURATION {
            let status = Arc::make_mut(&mut status);
            (status.is_ready, status.progress.phase) = (false, Phase::NotVoting);
        }
        status
    }

    /// Returns the time since the last publication.
    pub fn get_age(&self) -> Duration {
        self.published.lock().1.published_at.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_stopping_replica_as_not_ready() {
        let shared = SharedStatus::new(ReplicaIndex(0));
        let mut status = ReplicaStatus::default();
        (status.is_ready, status.progress.phase) = (true, Phase::Stopping);
        shared.publish_status(status);
        assert!(!shared.get_status().is_ready);
    }

    #[test]
    fn report_stuck_ordering_loop_as_not_ready() {
        let shared = SharedStatus::new(ReplicaIndex(0));
        let mut status = ReplicaStatus::default();
        (status.is_ready, status.progress.phase) = (true, Phase::Ready);
        shared.publish_status(status.clone());
        status.height.0 += 1;
        shared.publish_status(status);
        assert!(shared.get_status().is_ready);
        shared.published.lock().1.published_at -= MIN_PAUSE_DURATION;
        assert!(!shared.get_status().is_ready);
    }
}
