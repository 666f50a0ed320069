//! How a replica, a bank or a command finds the present replicas from the unchanged genesis file.
//!
//! Epoch proofs verify themselves, so they may come from any listener. Each party saves those that it has verified
//! beside its key or in `$STATE_DIRECTORY`, and so never again trusts the keys that they retire.

mod first_votes;
mod founding_marker;
mod history;
mod readiness;
mod trust;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use heronfield_files::{Access, find_state_directory, list_state_directories, replace_file};
use heronfield_protocol::status::Holdings;
use heronfield_protocol::{
    Committee, Epoch, EpochProof, Member, ReplicaIndex, ReplicaStatus, decode_value, encode_value,
};
use heronfield_signer::TlsKey;
use heronfield_transport::{
    ANY_REMOTE_KEY, Cancellation, ConnectionKind, ConnectionLimits, DialOptions, Hello,
    RawPublicKey, query_each_cancellable,
};

pub use self::founding_marker::FoundingMarker;
pub use self::readiness::{ChangeRefusal, OutageAllowance, check_next_voters};
pub use self::trust::{Confirmation, confirm_committee, search_conflict};

const SAVED_FILE_NAME: &str = "epochs.json";
/// On a status connection, this byte starts no question of this crate, so the answer is the replica's status.
const STATUS_TAG: u8 = 0;
/// This byte and an epoch ask for the proofs from that epoch on.
const PROOFS_TAG: u8 = 1;
/// This byte and an epoch ask whether the replica is ready in that epoch and has its whole archive, with payment details.
const COMPLETENESS_TAG: u8 = 2;
/// This byte and an epoch ask whether the replica is ready in that epoch, and for the newest rules that its program has.
const READINESS_TAG: u8 = 10;
/// This byte and an epoch ask whether the replica is ready in that epoch, and for its [`Holdings`]. Release 0.4 lacks it.
const HOLDINGS_TAG: u8 = 20;
/// This byte and an epoch ask for the voters of which the replica holds a vote of that epoch. Release 0.4 lacks it.
const SEEN_VOTERS_TAG: u8 = 21;
/// This many proofs of the largest committee fit in a frame.
const MAX_ANSWER_PROOF_COUNT: usize = 64;
const LIMITS: ConnectionLimits = ConnectionLimits {
    max_frame_size: 1 << 20,
    max_queued_size: 1 << 10,
};
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// Where to reach one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Location {
    /// `host:port`.
    pub address: String,
    /// The injected one-way delay of a test network.
    pub delay: Duration,
}

/// Returns the location of each replica of `committee`. An address that governance has set replaces the `configured`
/// one, of which there is one for each replica of the genesis file.
pub fn resolve_locations(committee: &Committee, configured: &[Location]) -> Vec<Location> {
    resolve_member_locations(committee.get_members(), configured)
}

fn resolve_member_locations(members: &[Member], configured: &[Location]) -> Vec<Location> {
    Vec::from_iter(members.iter().enumerate().map(|(index, member)| {
        let mut location = configured
            .get(index)
            .or(configured.last())
            .cloned()
            .unwrap_or_default();
        if let Some(address) = member.address {
            location.address = address.into();
        }
        location
    }))
}

/// Follows the proofs in the JSON file `path` from `committee`.
pub fn read_proof_file(path: &Path, committee: &Committee) -> io::Result<Committee> {
    let proofs: Vec<EpochProof> = serde_json::from_slice(&std::fs::read(path)?)?;
    Ok(committee.follow_proofs(&proofs)?)
}

/// Returns the newest committee that `committee` and the proofs that the holder of `key_file` has saved show. The replicas
/// can supply the proofs again, so a file that cannot be used is only reported.
pub fn read_saved_committee(key_file: &Path, committee: &Committee) -> Committee {
    let directories = list_state_directories(key_file).into_iter();
    directories.fold(committee.clone(), |committee, directory| {
        let path = directory.join(SAVED_FILE_NAME);
        read_proof_file(&path, &committee).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, path = %path.display(), "ignoring the saved epoch proofs");
            }
            committee
        })
    })
}

/// Saves the proofs of `committee` in the [state directory](find_state_directory) of `key_file`, unless they or later ones
/// are saved there. It fails without such a directory, even in epoch 0.
pub fn save_committee(key_file: &Path, committee: &Committee) -> io::Result<()> {
    let path = find_state_directory(key_file)?.join(SAVED_FILE_NAME);
    let proofs = committee.list_proofs_since(Epoch(0));
    let is_saved = |bytes: Vec<u8>| {
        serde_json::from_slice::<Vec<EpochProof>>(&bytes).is_ok_and(|saved| {
            let newest = committee.follow_proofs(&saved);
            saved == proofs || newest.is_ok_and(|newest| newest.get_epoch() > committee.get_epoch())
        })
    };
    if proofs.is_empty() || std::fs::read(&path).is_ok_and(is_saved) {
        return Ok(());
    }
    replace_file(&path, Access::Public, serde_json::to_vec_pretty(&proofs)?).map_err(|error| {
        let message = format!(
            "cannot save the epoch proofs in {}: {error}",
            path.display()
        );
        io::Error::new(error.kind(), message)
    })
}

/// Returns the newest committee that any replica proves to follow `committee`. It asks those of each committee and
/// the `configured` ones with the key of a bank, an operator or a replica, and blocks for a few seconds at most per round.
pub fn fetch_committee(
    committee: &Committee,
    configured: &[Location],
    key: &impl TlsKey,
) -> Committee {
    let mut newest = committee.clone();
    loop {
        let answers =
            ask_for_proofs(&newest, newest.get_epoch(), configured, key).unwrap_or_default();
        let follow_answer = |answer: &Vec<u8>| {
            newest
                .follow_proofs(&decode_value::<Vec<EpochProof>>(answer).ok()?)
                .ok()
        };
        match answers
            .iter()
            .filter_map(follow_answer)
            .max_by_key(Committee::get_epoch)
        {
            Some(later) if later.get_epoch() > newest.get_epoch() => newest = later,
            _ => return newest,
        }
    }
}

/// Like [`fetch_committee`], and saves a later committee for the holder of `key_file`.
pub fn update_committee(
    committee: &Committee,
    configured: &[Location],
    key: &impl TlsKey,
    key_file: &Path,
) -> io::Result<Committee> {
    let newest = fetch_committee(committee, configured, key);
    if newest.get_epoch() > committee.get_epoch() {
        save_committee(key_file, &newest)?;
    }
    Ok(newest)
}

/// Returns the replicas of `committee` that state that they are ready in its epoch, have verified their segments
/// with the payment details, and have no gap that `is_needed`.
pub fn list_complete_replicas(
    committee: &Committee,
    configured: &[Location],
    key: &impl TlsKey,
    is_needed: impl Fn(Range<u64>) -> bool,
) -> Vec<ReplicaIndex> {
    let answers = ask_members(committee, configured, key, COMPLETENESS_TAG);
    let holdings = match answers.contains(&Some(encode_value(&false))) {
        true => ask_members(committee, configured, key, HOLDINGS_TAG),
        false => vec![None; answers.len()],
    };
    let has_needed_segments = |answer: Vec<u8>| {
        decode_value::<(bool, Holdings)>(&answer)
            .is_ok_and(|(is_ready, holdings)| is_ready && holdings.is_complete_except(&is_needed))
    };
    let verdicts = answers.into_iter().zip(holdings).map(|(answer, holdings)| {
        answer == Some(encode_value(&true)) || holdings.is_some_and(has_needed_segments)
    });
    let replicas = committee.list_replicas().zip(verdicts);
    Vec::from_iter(replicas.filter_map(|(index, is_complete)| is_complete.then_some(index)))
}

/// Returns the answer of each replica of `committee`, which must prove its key.
fn ask_members(
    committee: &Committee,
    configured: &[Location],
    key: &impl TlsKey,
    tag: u8,
) -> Vec<Option<Vec<u8>>> {
    let replicas = resolve_locations(committee, configured)
        .into_iter()
        .zip(committee.get_members());
    let targets = replicas.map(|(location, member)| (location.address, member.tls_key.0));
    send_question(committee, targets, key, (tag, committee.get_epoch()))
        .unwrap_or_else(|| vec![None; committee.get_replica_count()])
}

fn ask_for_proofs(
    committee: &Committee,
    first_epoch: Epoch,
    configured: &[Location],
    key: &impl TlsKey,
) -> Option<Vec<Vec<u8>>> {
    let locations = resolve_locations(committee, configured);
    let addresses = BTreeSet::from_iter(
        locations
            .iter()
            .chain(configured)
            .map(|location| location.address.clone()),
    );
    let targets = addresses
        .into_iter()
        .map(|address| (address, ANY_REMOTE_KEY));
    Some(
        send_question(committee, targets, key, (PROOFS_TAG, first_epoch))?
            .into_iter()
            .flatten()
            .collect(),
    )
}

fn send_question(
    committee: &Committee,
    targets: impl Iterator<Item = (String, RawPublicKey)>,
    key: &impl TlsKey,
    question: (u8, Epoch),
) -> Option<Vec<Option<Vec<u8>>>> {
    let identity = key.build_identity().ok()?;
    let targets = targets.map(|(address, remote_key)| DialOptions {
        address,
        identity: identity.clone(),
        remote_key,
        hello: Hello::new(committee.get_cluster_id().0.0, ConnectionKind::Status),
        limits: LIMITS,
        tag: 0,
        rank: 0,
        gate: None,
    });
    let unused = Cancellation::default();
    let cancellation = key.get_cancellation().unwrap_or(&unused);
    let answers = query_each_cancellable(
        targets.collect(),
        &encode_value(&question),
        FETCH_TIMEOUT,
        cancellation,
    )
    .ok()?;
    Some(answers.into_iter().map(Result::ok).collect())
}

/// Returns the answer of a replica with `committee` and `status`, if `frame` is a question of this crate.
/// A retired key may ask those, and nothing else.
pub fn answer_question(
    frame: &[u8],
    committee: &Committee,
    status: &ReplicaStatus,
) -> Option<Vec<u8>> {
    let is_ready_in = |epoch| status.is_ready && status.height.get_epoch() == epoch;
    match decode_value(frame).ok()? {
        (PROOFS_TAG, epoch) => {
            let mut proofs = committee.list_proofs_since(epoch);
            proofs.truncate(MAX_ANSWER_PROOF_COUNT);
            Some(encode_value(&proofs))
        }
        (COMPLETENESS_TAG, epoch) => Some(encode_value(
            &(is_ready_in(epoch) && Holdings::from_status(status).is_complete()),
        )),
        (HOLDINGS_TAG, epoch) => Some(encode_value(&(
            is_ready_in(epoch),
            Holdings::from_status(status),
        ))),
        (SEEN_VOTERS_TAG, epoch) => Some(match status.height.get_epoch() == epoch {
            true => encode_value(&status.seen_voters),
            false => encode_value(&Vec::<ReplicaIndex>::new()),
        }),
        (READINESS_TAG, epoch) => Some(encode_value(&(
            is_ready_in(epoch),
            status.max_rules_version,
        ))),
        _ => None,
    }
}
