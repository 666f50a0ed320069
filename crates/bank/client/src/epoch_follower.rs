//! The newest committee that the clients of one pool have verified.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use heronfield_membership::{fetch_committee, read_saved_committee, save_committee};
use heronfield_protocol::{Committee, EpochProof};
use heronfield_transport::LoopHandle;
use parking_lot::{Mutex, RwLock};

use crate::network_thread::Command;
use crate::targets::ReplicaTargets;

/// The shortest time between the starts of two fetches.
const FETCH_INTERVAL: Duration = Duration::from_secs(1);

/// See the module documentation.
pub(crate) struct EpochFollower {
    committee: RwLock<Committee>,
    /// The key files beside which the proofs are saved.
    key_files: Mutex<BTreeSet<PathBuf>>,
    /// When the next fetch may start. `None` while one is running.
    next_fetch_at: Mutex<Option<Instant>>,
    pub threads: OnceLock<Vec<LoopHandle<Command>>>,
}

impl EpochFollower {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee: committee.into(),
            key_files: Mutex::default(),
            next_fetch_at: Some(Instant::now()).into(),
            threads: OnceLock::new(),
        }
    }

    pub fn get_committee(&self) -> Committee {
        self.committee.read().clone()
    }

    /// Adopts the proofs that are saved beside `key_file`, and saves later ones there.
    pub fn add_key_file(&self, key_file: &Path) {
        self.adopt_committee(read_saved_committee(key_file, &self.get_committee()));
        self.key_files.lock().insert(key_file.to_owned());
    }

    /// Follows a replica's `proof`, after fetching those before it. Returns `false` if it is invalid.
    pub fn handle_proof(self: &Arc<Self>, proof: EpochProof, targets: &ReplicaTargets) -> bool {
        let committee = self.get_committee();
        if proof.get_epoch() == committee.get_epoch() {
            return committee
                .verify_successor(proof)
                .map(|next| self.adopt_committee(next))
                .is_ok();
        }
        if proof.get_epoch() > committee.get_epoch() {
            self.start_fetch(targets);
        }
        true
    }

    /// Asks the replicas for later proofs in the background, unless that has just been done.
    pub fn start_fetch(self: &Arc<Self>, targets: &ReplicaTargets) {
        let Some(due_at) = self.next_fetch_at.lock().take() else {
            return;
        };
        let (follower, locations, key) =
            (self.clone(), targets.locations.clone(), targets.key.clone());
        let fetch = move || {
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            let next_fetch_at = Instant::now() + FETCH_INTERVAL;
            follower.adopt_committee(fetch_committee(&follower.get_committee(), &locations, &key));
            *follower.next_fetch_at.lock() = Some(next_fetch_at);
        };
        if std::thread::Builder::new()
            .name("epochs".into())
            .spawn(fetch)
            .is_err()
        {
            *self.next_fetch_at.lock() = Some(due_at);
        }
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
        {
            let mut current = self.committee.write();
            if committee.get_epoch() <= current.get_epoch() || !committee.descends_from(&current) {
                return;
            }
            *current = committee.clone();
        }
        for thread in self.threads.get().into_iter().flatten() {
            thread.send_command(Command::FollowCommittee);
        }
        let key_files = self.key_files.lock().clone();
        let is_shared = key_files.len() > 1;
        let save_files = move || {
            key_files
                .iter()
                .for_each(|key_file| save_committee(key_file, &committee))
        };
        // A command may exit before a thread has saved its one file.
        match is_shared {
            true => drop(std::thread::Builder::new().spawn(save_files)),
            false => save_files(),
        }
    }
}
