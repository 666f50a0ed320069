//! What protects a party against keys that have retired without its knowledge, and have then leaked.
//!
//! f+1 TLS keys of a committee can forge replies. So a bank trusts its newest committee for [`TRUSTING_PERIOD`] after it
//! has last known that to be the present one. Later it first needs 2f+1 of those voters to state that they know no
//! successor, and any honest one that does know a successor sends the proof instead.

use std::path::{Path, PathBuf};
use std::time::Duration;

use heronfield_files::{
    Access, defer_syncs, find_state_directory, list_state_directories, replace_file,
};
use heronfield_protocol::{
    Committee, Epoch, EpochConflict, EpochProof, Timestamp, decode_value, encode_value,
};
use heronfield_signer::TlsKey;
use serde_json::{from_slice, to_vec};

use crate::{Location, MAX_ANSWER_PROOF_COUNT, PROOFS_TAG, ask_for_proofs, ask_members};

const FILE_NAME: &str = "epoch-confirmed.json";
/// Operators must keep a retired key from leaking for this long, which erasing it does.
const TRUSTING_PERIOD: Duration = Duration::from_secs(14 * 86_400);
/// An older confirmation is renewed in the background, so that a bank in daily use never waits for one.
const RENEWAL_AGE: Duration = Duration::from_secs(86_400);

/// States that `epoch` was the present one at `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// The epoch.
    pub epoch: Epoch,
    /// The calendar time.
    pub time: Timestamp,
}

impl Confirmation {
    /// Returns what the start of the epoch of `committee` confirms. Epoch 0 starts at `genesis_time`.
    pub fn from_start(committee: &Committee, genesis_time: Timestamp) -> Self {
        let time = committee
            .get_opening_seal()
            .map_or(genesis_time, |seal| seal.calendar_time);
        Self {
            epoch: committee.get_epoch(),
            time,
        }
    }

    /// Reads the latest confirmation that the holder of `key_file` has saved. The replicas can give another, so a file
    /// that cannot be used is none.
    pub fn read_file(key_file: &Path) -> Option<Self> {
        let read_directory = |directory: PathBuf| {
            let (epoch, time) = from_slice(&std::fs::read(directory.join(FILE_NAME)).ok()?).ok()?;
            Some(Self { epoch, time })
        };
        let saved = list_state_directories(key_file)
            .into_iter()
            .filter_map(read_directory);
        let now = Timestamp::read_clock();
        saved.min_by_key(|confirmation| confirmation.get_age(now))
    }

    /// Saves it for the holder of `key_file`. Without the file that asks the replicas again, so a failure is only reported.
    pub fn save_file(self, key_file: &Path) {
        let text = to_vec(&(self.epoch, self.time)).unwrap_or_default();
        let result = find_state_directory(key_file).and_then(|directory| {
            defer_syncs(|| replace_file(&directory.join(FILE_NAME), Access::Public, text))
        });
        if let Err(error) = result {
            tracing::debug!(%error, key_file = %key_file.display(), "cannot save the confirmation of the epoch");
        }
    }

    /// Returns its age at `now`. One that is far ahead of `now` comes from a wrong clock, and may be of any age.
    pub fn get_age(self, now: Timestamp) -> Duration {
        match self.time.duration_since(now) > RENEWAL_AGE {
            true => Duration::MAX,
            false => now.duration_since(self.time),
        }
    }

    /// Returns whether replies of f+1 voters of this epoch, or of a later one, count at `now`.
    pub fn is_trusted(self, now: Timestamp) -> bool {
        self.get_age(now) < TRUSTING_PERIOD
    }

    /// Returns whether a new confirmation is due at `now`.
    pub fn needs_renewal(self, now: Timestamp) -> bool {
        self.get_age(now) >= RENEWAL_AGE
    }
}

/// Returns whether 2f+1 voters of `committee` prove their keys, and state that they know no later epoch.
pub fn confirm_committee(
    committee: &Committee,
    configured: &[Location],
    key: &impl TlsKey,
) -> bool {
    let (answers, no_proofs) = (
        ask_members(committee, configured, key, PROOFS_TAG),
        encode_value(&Vec::<EpochProof>::new()),
    );
    committee.is_quorum(
        answers
            .iter()
            .flatten()
            .filter(|answer| **answer == no_proofs)
            .count(),
    )
}

/// Compares the chain of `committee` with that of every listener at its addresses and at the `configured` ones.
pub fn search_conflict(
    committee: &Committee,
    configured: &[Location],
    key: &impl TlsKey,
) -> Option<EpochConflict> {
    let first_epochs = (0..committee.get_epoch().0).step_by(MAX_ANSWER_PROOF_COUNT);
    let mut answers = first_epochs.flat_map(|epoch| {
        ask_for_proofs(committee, Epoch(epoch), configured, key).unwrap_or_default()
    });
    answers.find_map(|answer| {
        let proofs: Vec<EpochProof> = decode_value(&answer).ok()?;
        proofs
            .iter()
            .take(MAX_ANSWER_PROOF_COUNT)
            .find_map(|proof| committee.find_conflict(proof))
    })
}
