//! The newest committee that the clients of one pool have verified, and whether they may [trust](Confirmation) it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use heronfield_membership::{
    Confirmation, Location, confirm_committee, fetch_committee, read_saved_committee,
    save_committee, search_conflict,
};
use heronfield_protocol::{Committee, EpochConflict, EpochProof, Timestamp};
use heronfield_signer::{Signer, TlsKey};
use heronfield_transport::{Cancellation, Identity, LoopHandle, TransportError};
use parking_lot::{Mutex, RwLock};

use crate::network_thread::Command;
use crate::targets::ReplicaTargets;

/// The shortest time between the starts of two fetches.
const FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time between two searches for a conflicting proof, each of which reads every replica's whole chain.
const SEARCH_INTERVAL: Duration = Duration::from_secs(60);

/// The key of a fetch in the background, whose queries end when the pool is dropped.
struct FetchKey<'a> {
    signer: Signer,
    cancellation: &'a Cancellation,
}

impl TlsKey for FetchKey<'_> {
    fn build_identity(&self) -> Result<Identity, TransportError> {
        self.signer.build_identity()
    }

    fn get_cancellation(&self) -> Option<&Cancellation> {
        Some(self.cancellation)
    }
}

/// See the module documentation.
pub(crate) struct EpochFollower {
    committee: RwLock<Committee>,
    genesis_time: Timestamp,
    /// The latest for `committee` or an earlier one.
    confirmation: Mutex<Confirmation>,
    pub conflict: OnceLock<EpochConflict>,
    next_search_at: Mutex<Instant>,
    /// The key files beside which the proofs are saved.
    key_files: Mutex<BTreeSet<PathBuf>>,
    /// When the next fetch may start. `None` while one is running.
    next_fetch_at: Mutex<Option<Instant>>,
    /// A search for a conflict may outlast the start of the next fetch.
    fetch_threads: Mutex<Vec<JoinHandle<()>>>,
    cancellation: Cancellation,
    pub threads: OnceLock<Vec<LoopHandle<Command>>>,
}

impl EpochFollower {
    pub fn new(committee: Committee, genesis_time: Timestamp) -> Self {
        Self {
            genesis_time,
            confirmation: Confirmation::from_start(&committee, genesis_time).into(),
            conflict: OnceLock::new(),
            next_search_at: Instant::now().into(),
            committee: committee.into(),
            key_files: Mutex::default(),
            next_fetch_at: Some(Instant::now()).into(),
            fetch_threads: Mutex::default(),
            cancellation: Cancellation::default(),
            threads: OnceLock::new(),
        }
    }

    pub fn get_committee(&self) -> Committee {
        self.committee.read().clone()
    }

    /// Adopts the proofs and the confirmation that are saved beside `key_file`, and saves later ones there. A new test
    /// network has one confirmation for all banks, beside `genesis_file`.
    pub fn add_key_file(&self, key_file: &Path, genesis_file: &Path) {
        self.adopt_committee(read_saved_committee(key_file, &self.get_committee()));
        self.key_files.lock().insert(key_file.to_owned());
        let saved = [key_file, genesis_file]
            .into_iter()
            .filter_map(Confirmation::read_file);
        for saved in saved.filter(|saved| saved.epoch <= self.get_committee().get_epoch()) {
            self.add_confirmation(saved);
        }
    }

    fn add_confirmation(&self, confirmation: Confirmation) {
        let mut latest = self.confirmation.lock();
        *latest = std::cmp::max_by_key(*latest, confirmation, |confirmation| confirmation.time);
    }

    /// Returns whether a new connection may be used.
    pub fn is_trusted(&self) -> bool {
        self.confirmation.lock().is_trusted(Timestamp::read_clock())
    }

    pub fn needs_confirmation(&self) -> bool {
        self.confirmation
            .lock()
            .needs_renewal(Timestamp::read_clock())
    }

    /// Blocks while it asks the voters, if that is due. Returns whether they have confirmed the committee now.
    fn renew_confirmation(&self, locations: &[Location], key: &impl TlsKey) -> bool {
        let (committee, time) = (self.get_committee(), Timestamp::read_clock());
        if !self.needs_confirmation() || !confirm_committee(&committee, locations, key) {
            return false;
        }
        let confirmation = Confirmation {
            epoch: committee.get_epoch(),
            time,
        };
        // A command may exit as soon as it has an answer, so its one file is saved first.
        let mut key_files = self.key_files.lock().clone().into_iter();
        key_files
            .next()
            .inspect(|key_file| confirmation.save_file(key_file));
        self.add_confirmation(confirmation);
        key_files.for_each(|key_file| confirmation.save_file(&key_file));
        true
    }

    /// Blocks while it compares the replicas' proofs with its own, unless that has just been done.
    fn search_conflict(&self, locations: &[Location], key: &impl TlsKey) {
        let now = Instant::now();
        match self.next_search_at.lock() {
            mut due_at if *due_at <= now => *due_at = now + SEARCH_INTERVAL,
            _ => return,
        }
        if let Some(conflict) = search_conflict(&self.get_committee(), locations, key) {
            tracing::error!("{conflict}");
            self.conflict.get_or_init(|| conflict);
        }
    }

    /// Follows a replica's `proof`, after fetching those before it. Returns `false` if it is invalid.
    pub fn handle_proof(self: &Arc<Self>, proof: EpochProof, targets: &ReplicaTargets) -> bool {
        let committee = self.get_committee();
        if proof.get_epoch() == committee.get_epoch() {
            let next = committee
                .verify_successor(proof)
                .inspect_err(|_| self.start_fetch(targets));
            return next.map(|next| self.adopt_committee(next)).is_ok();
        }
        let known = committee
            .list_committees()
            .filter_map(Committee::get_opening_proof);
        if known
            .map(|known| &known.summary)
            .all(|summary| *summary != proof.summary)
        {
            self.start_fetch(targets);
        }
        true
    }

    /// Asks the replicas for later or conflicting proofs, and for a confirmation if one is due, in the background,
    /// unless that has just been done.
    pub fn start_fetch(self: &Arc<Self>, targets: &ReplicaTargets) {
        let Some(due_at) = self.next_fetch_at.lock().take() else {
            return;
        };
        let (follower, locations, signer) =
            (self.clone(), targets.locations.clone(), targets.key.clone());
        let fetch = move || {
            let cancellation = &follower.cancellation;
            cancellation.sleep_until(due_at);
            let key = FetchKey {
                signer,
                cancellation,
            };
            let next_fetch_at = Instant::now() + FETCH_INTERVAL;
            if !follower.renew_confirmation(&locations, &key) {
                follower.adopt_committee(fetch_committee(
                    &follower.get_committee(),
                    &locations,
                    &key,
                ));
                follower.renew_confirmation(&locations, &key);
            }
            *follower.next_fetch_at.lock() = Some(next_fetch_at);
            follower.search_conflict(&locations, &key);
        };
        let mut threads = self.fetch_threads.lock();
        if self.cancellation.is_cancelled() {
            return;
        }
        threads.retain(|thread| !thread.is_finished());
        match std::thread::Builder::new()
            .name("epochs".into())
            .spawn(fetch)
        {
            Ok(thread) => threads.push(thread),
            Err(_) => *self.next_fetch_at.lock() = Some(due_at),
        }
    }

    /// Cancels the fetches in the background and waits for their threads. No further one starts.
    pub fn stop_fetches(&self) {
        self.cancellation.cancel_waits();
        let threads = std::mem::take(&mut *self.fetch_threads.lock());
        // The panic hook has already reported a panic of a thread.
        threads.into_iter().for_each(|thread| _ = thread.join());
    }

    /// Blocks while it asks the replicas for later proofs.
    pub fn fetch_committee(&self, targets: &ReplicaTargets) {
        self.adopt_committee(fetch_committee(
            &self.get_committee(),
            &targets.locations,
            &targets.key,
        ));
    }

    /// Adopts the verified `committee` if it follows the present one.
    pub fn adopt_committee(&self, committee: Committee) {
        // This lock also orders concurrent adoptions.
        let key_files = self.key_files.lock();
        let current = self.get_committee();
        if committee.get_epoch() <= current.get_epoch() || !committee.descends_from(&current) {
            return;
        }
        let (paths, saved) = (key_files.clone(), committee.clone());
        let save_files = move || paths.iter().for_each(|path| save_committee(path, &saved));
        // A command may exit as soon as it has an answer, so its one file is saved before any thread uses the committee.
        match key_files.len() > 1 {
            true => drop(std::thread::Builder::new().spawn(save_files)),
            false => save_files(),
        }
        let confirmation = Confirmation::from_start(&committee, self.genesis_time);
        *self.committee.write() = committee;
        self.add_confirmation(confirmation);
        drop(key_files);
        for thread in self.threads.get().into_iter().flatten() {
            thread.send_command(Command::FollowCommittee);
        }
    }
}
