//! The newest committee that the clients of one pool have verified, and whether they may [trust](Confirmation) it.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use heronfield_files::find_state_directory;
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
/// The shortest time between two verifications of a received proof that differs from the known one.
const EXAMINATION_INTERVAL: Duration = Duration::from_millis(100);
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Saves the proofs of `committee` for each of `key_files`, and keeps only those for which that fails.
fn save_proofs(key_files: &mut BTreeSet<PathBuf>, committee: &Committee) {
    key_files.retain(|key_file| {
        save_committee(key_file, committee)
            .inspect_err(|error| {
                tracing::error!("{error}; until that succeeds, a restart trusts retired replicas")
            })
            .is_err()
    });
}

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
    /// When the next search may start. `None` while one waits for that time.
    next_search_at: Mutex<Option<Instant>>,
    next_examination_at: Mutex<Instant>,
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
            next_search_at: Some(Instant::now()).into(),
            next_examination_at: Instant::now().into(),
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
    /// network has one confirmation for all banks, beside `genesis_file`. Fails if the proofs could not be saved.
    pub fn add_key_file(self: &Arc<Self>, key_file: &Path, genesis_file: &Path) -> io::Result<()> {
        find_state_directory(key_file)?;
        self.adopt_committee(read_saved_committee(key_file, &self.get_committee()));
        self.key_files.lock().insert(key_file.to_owned());
        let saved = [key_file, genesis_file]
            .into_iter()
            .filter_map(Confirmation::read_file);
        for saved in saved.filter(|saved| saved.epoch <= self.get_committee().get_epoch()) {
            self.add_confirmation(saved);
        }
        Ok(())
    }

    fn add_confirmation(&self, confirmation: Confirmation) {
        let (mut latest, now) = (self.confirmation.lock(), Timestamp::read_clock());
        *latest = std::cmp::min_by_key(*latest, confirmation, |confirmation| {
            confirmation.get_age(now)
        });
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

    /// Blocks while it compares the replicas' proofs with its own. If that has just been done, it first waits, unless
    /// another call does so already.
    fn search_conflict(&self, locations: &[Location], key: &impl TlsKey) {
        let Some(due_at) = self.next_search_at.lock().take() else {
            return;
        };
        self.cancellation.sleep_until(due_at);
        *self.next_search_at.lock() = Some(Instant::now() + SEARCH_INTERVAL);
        self.report_conflict(search_conflict(&self.get_committee(), locations, key));
    }

    /// Verifies a received `proof` on the network thread. One that arrives too soon after another is left to the search.
    fn examine_proof(&self, proof: &EpochProof, committee: &Committee) {
        let now = Instant::now();
        match self.next_examination_at.lock() {
            mut due_at if *due_at <= now => *due_at = now + EXAMINATION_INTERVAL,
            _ => return,
        }
        self.report_conflict(committee.find_conflict(proof));
    }

    fn report_conflict(&self, conflict: Option<EpochConflict>) {
        if let Some(conflict) = conflict {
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
            self.examine_proof(&proof, &committee);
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
        if !self.spawn_thread(fetch) {
            *self.next_fetch_at.lock() = Some(due_at);
        }
    }

    /// Runs `task` on a thread that [`Self::stop_fetches`] awaits. Returns whether it has started.
    fn spawn_thread(&self, task: impl FnOnce() + Send + 'static) -> bool {
        let mut threads = self.fetch_threads.lock();
        if self.cancellation.is_cancelled() {
            return false;
        }
        threads.retain(|thread| !thread.is_finished());
        let thread = std::thread::Builder::new()
            .name("epochs".into())
            .spawn(task);
        thread.map(|thread| threads.push(thread)).is_ok()
    }

    /// Saves the proofs for `key_files`, and repeats that after a failure, such as a full disk, until the pool is dropped.
    fn save_until_done(&self, mut key_files: BTreeSet<PathBuf>) {
        loop {
            let is_last_attempt = self.cancellation.is_cancelled();
            save_proofs(&mut key_files, &self.get_committee());
            if key_files.is_empty() || is_last_attempt {
                return;
            }
            self.cancellation
                .sleep_until(Instant::now() + SAVE_RETRY_INTERVAL);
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
    pub fn fetch_committee(self: &Arc<Self>, targets: &ReplicaTargets) {
        self.adopt_committee(fetch_committee(
            &self.get_committee(),
            &targets.locations,
            &targets.key,
        ));
    }

    /// Adopts the verified `committee` if it follows the present one.
    pub fn adopt_committee(self: &Arc<Self>, committee: Committee) {
        // This lock also orders concurrent adoptions.
        let key_files = self.key_files.lock();
        let current = self.get_committee();
        if committee.get_epoch() <= current.get_epoch() || !committee.descends_from(&current) {
            return;
        }
        let mut unsaved_files = key_files.clone();
        // A command may exit as soon as it has an answer, so its one file is saved before any thread uses the committee.
        if unsaved_files.len() == 1 {
            save_proofs(&mut unsaved_files, &committee);
        }
        let confirmation = Confirmation::from_start(&committee, self.genesis_time);
        *self.committee.write() = committee;
        self.add_confirmation(confirmation);
        drop(key_files);
        if !unsaved_files.is_empty() {
            let follower = self.clone();
            self.spawn_thread(move || follower.save_until_done(unsaved_files));
        }
        for thread in self.threads.get().into_iter().flatten() {
            thread.send_command(Command::FollowCommittee);
        }
    }
}
