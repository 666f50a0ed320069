//! The epoch in which a replica starts, the storage of each new one, and the search for missed proofs.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use heronfield_files::find_state_directory;
use heronfield_membership::{fetch_committee, save_committee, search_conflict, update_committee};
use heronfield_protocol::status::Phase;
use heronfield_protocol::{Committee, Epoch, Genesis, SigningKey};
use heronfield_state_files::epochs::{read_committee, store_committee};
use heronfield_storage::FileSystem;

use super::ordering_loop::OrderingCommand;
use super::port_hints::send_hints;
use super::router::Router;
use super::startup::EXHAUSTION_TIMEOUT;
use crate::{ConfigError, ReplicaConfig, ReplicaError, ReplicaKeys};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The peers' proofs are compared with this replica's at the first poll, and then at one in this many.
const POLLS_PER_SEARCH: u64 = 300;
const POLLS_PER_HINT: u64 = 5;
/// A voter that has reached no peer in this many polls in a row logs the remedy.
const MAX_UNCONNECTED_POLL_COUNT: u64 = 10;
/// How long a start waits for a peer with the proofs that the voting record needs.
const MISSING_PROOF_TIMEOUT: Duration = Duration::from_secs(10);
const SAVE_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the keys and the newest known committee. Keys that none lists may belong to a later one, which is fetched.
pub(super) fn load_identity(
    config: &ReplicaConfig,
    genesis: &Genesis,
) -> Result<(ReplicaKeys, Committee), ReplicaError> {
    find_state_directory(&config.tls_key_file).map_err(ReplicaError::SavedProofs)?;
    let mut newest = config.read_committee(genesis);
    if let Err(ConfigError::KeyMismatch { .. } | ConfigError::Index { .. }) =
        config.load_keys_for(&newest)
        && let Ok(key) = SigningKey::read_file(&config.tls_key_file)
    {
        newest = update_committee(
            &newest,
            &config.list_locations(),
            &key,
            &config.tls_key_file,
        )
        .map_err(ReplicaError::SavedProofs)?;
    }
    Ok((config.load_keys_for(&newest)?, newest))
}

/// Fetches and saves the proofs up to `epoch`, of which both copies are lost. Returns whether a peer has supplied them.
pub(super) fn fetch_missing_proofs(
    config: &ReplicaConfig,
    epoch: Epoch,
) -> Result<bool, ReplicaError> {
    let (keys, mut newest) = load_identity(config, &Genesis::read_file(&config.genesis_file)?)?;
    let (locations, deadline) = (
        config.list_locations(),
        Instant::now() + MISSING_PROOF_TIMEOUT,
    );
    loop {
        newest = update_committee(&newest, &locations, &keys.tls_key, &config.tls_key_file)
            .map_err(ReplicaError::SavedProofs)?;
        if newest.get_epoch() >= epoch || Instant::now() >= deadline {
            return Ok(newest.get_epoch() >= epoch);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// The two copies of the proofs. That beside the keys outlives the data directory.
pub(super) struct EpochFiles {
    pub file_system: Arc<dyn FileSystem>,
    pub state_path: PathBuf,
    pub key_file: PathBuf,
    /// Ends the retries of a failed save, for which a stop would otherwise wait.
    pub is_stop_requested: Arc<AtomicBool>,
}

impl EpochFiles {
    /// Returns the committee in which ordering starts: the oldest with the replica's `keys` that is not before the data
    /// directory. The WAL of that epoch may be needed to reach its seal.
    pub fn choose_committee(
        &self,
        keys: &ReplicaKeys,
        record_epoch: Epoch,
    ) -> Result<Committee, ReplicaError> {
        let last = &keys.committee;
        let first = last.find_committee(Epoch(0)).unwrap_or(last);
        let stored = read_committee(&*self.file_system, &self.state_path, first)
            .map_err(ReplicaError::EpochFile)?;
        let min_epoch = record_epoch.max(stored.get_epoch());
        let is_usable = |committee: &&Committee| {
            committee.get_epoch() >= min_epoch && committee.shares_replica(last, keys.index)
        };
        Ok(last
            .list_committees()
            .take_while(is_usable)
            .last()
            .unwrap_or(last)
            .clone())
    }

    pub fn store_committee(&self, committee: &Committee) -> Result<(), ReplicaError> {
        store_committee(&*self.file_system, &self.state_path, committee)
            .map_err(ReplicaError::EpochFile)?;
        // That copy bypasses `file_system`, which waits out a shortage of descriptors, and its errors lack the error number.
        let deadline = Instant::now() + EXHAUSTION_TIMEOUT;
        let mut result = save_committee(&self.key_file, committee).inspect_err(
            |error| tracing::warn!(%error, timeout = ?EXHAUSTION_TIMEOUT, "repeating the call"),
        );
        while result.is_err()
            && Instant::now() < deadline
            && !self.is_stop_requested.load(Ordering::Relaxed)
        {
            std::thread::sleep(SAVE_RETRY_INTERVAL);
            result = save_committee(&self.key_file, committee);
        }
        result.map_err(ReplicaError::SavedProofs)
    }
}

/// Asks for later proofs while too few peers are in this replica's epoch. They may all have keys that it does not know.
/// It also raises the alarm `epoch_conflict`.
/// The thread ends after the replica, and is not awaited because a fetch blocks.
pub(super) fn start_proof_polling(
    router: Weak<Router>,
    tls_key: SigningKey,
) -> Result<(), ReplicaError> {
    let mut unconnected_poll_count = 0;
    let poll_once = move |poll_number: u64| {
        std::thread::sleep(POLL_INTERVAL);
        let (status, peers) = router
            .upgrade()
            .map(|router| (router.status.get_status(), router.peers.clone()))?;
        let (committee, phase) = (peers.get_committee(), status.progress.phase);
        let connected_count = status.peers.iter().filter(|peer| peer.is_connected).count();
        let is_isolated = match status.index.is_observer() {
            true => phase != Phase::Ready,
            false => connected_count < committee.get_quorum_peer_count(),
        };
        let is_unconnected =
            connected_count == 0 && !status.index.is_observer() && phase != Phase::Retired;
        unconnected_poll_count = (unconnected_poll_count + 1) * u64::from(is_unconnected);
        if unconnected_poll_count == MAX_UNCONNECTED_POLL_COUNT {
            tracing::warn!(
                epoch = %committee.get_epoch(),
                "no voter of this epoch is reachable; if all have been replaced or have moved, copy a present voter's \
                 epochs.json beside the keys, and restart this replica"
            );
        }
        if phase == Phase::NoCommits || phase != Phase::Retired && is_isolated {
            let newest = fetch_committee(&committee, &peers.list_proof_sources(), &tls_key);
            router
                .upgrade()?
                .ordering_loop
                .send_command(OrderingCommand::Committee(newest));
        }
        if !is_isolated && poll_number.is_multiple_of(POLLS_PER_HINT) {
            send_hints(&status, &peers, &tls_key);
        }
        let locations = peers.configured_locations.read().clone();
        if poll_number.is_multiple_of(POLLS_PER_SEARCH)
            && let Some(conflict) = search_conflict(&committee, &locations, &tls_key)
        {
            tracing::error!("{conflict}");
            router
                .upgrade()?
                .status
                .epoch_conflict
                .get_or_init(|| conflict);
        }
        Some(())
    };
    let thread = std::thread::Builder::new().name("epochs".into());
    thread
        .spawn(move || (0..).try_for_each(poll_once))
        .map(drop)
        .map_err(ReplicaError::System)
}
