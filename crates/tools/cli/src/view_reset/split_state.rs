//! The part of an approval that shows which files of a split state its replica holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use heronfield_admin::{ReplicaFiles, SplitState, StoredState, withdraw_checkpoint};
use heronfield_protocol::{decode_value, encode_value};
use heronfield_storage::{FileSystem, OsFileSystem};
use serde::{Deserialize, Serialize};

/// A [`SplitState`], and the files of it that one approver lacks.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatePart {
    /// The encoded state, in hexadecimal.
    state: String,
    lacks_image: bool,
    missing_segments: BTreeSet<u64>,
    #[serde(default)]
    missing_id_partitions: BTreeSet<String>,
}

impl StatePart {
    /// Compares the state directory of `files` with `state`.
    pub fn verify_files(state: &SplitState, files: &ReplicaFiles) -> Result<Self> {
        let missing = open_state(state, files)?.sync_intact_files()?;
        Ok(Self {
            state: hex::encode(encode_value(state)),
            lacks_image: missing.lacks_image,
            missing_segments: missing.segments,
            missing_id_partitions: missing.id_partitions,
        })
    }
}

/// Copies the intact files of `state` that `files` lack from `source`.
pub fn copy_missing_files(
    state: &SplitState,
    source: &ReplicaFiles,
    files: &ReplicaFiles,
) -> Result<()> {
    open_state(state, source)?
        .supply_missing_files(&files.get_state_path())
        .with_context(|| format!("cannot copy the state in {}", source.directory.display()))
}

/// Makes `state` the stored one and returns `true`, if the state directory of `files` has all its files.
pub fn install_complete_state(state: &SplitState, files: &ReplicaFiles) -> Result<bool> {
    let part = StatePart::verify_files(state, files)?;
    let Some(state) = find_complete_state(&[&part], files)? else {
        return Ok(false);
    };
    // The checkpoint file of a damaged state may be newer.
    withdraw_checkpoint(&OsFileSystem, &files.get_state_path())?;
    state.install_checkpoint()?;
    Ok(true)
}

/// Returns a state of which `parts` together have every file, in the state directory of `files`.
pub fn find_complete_state(
    parts: &[&StatePart],
    files: &ReplicaFiles,
) -> Result<Option<StoredState>> {
    let is_complete = |part: &&&StatePart| {
        let list_parts = || parts.iter().filter(|other| other.state == part.state);
        let is_held = |number| list_parts().any(|other| !other.missing_segments.contains(number));
        let is_partition_held =
            |name| list_parts().any(|other| !other.missing_id_partitions.contains(name));
        list_parts().any(|other| !other.lacks_image)
            && part.missing_segments.iter().all(is_held)
            && part.missing_id_partitions.iter().all(is_partition_held)
    };
    let Some(part) = parts.iter().find(is_complete) else {
        return Ok(None);
    };
    let state = hex::decode(&part.state)
        .ok()
        .and_then(|bytes| decode_value(&bytes).ok())
        .context("the state_part of an approval is malformed")?;
    open_state(&state, files).map(Some)
}

fn open_state(state: &SplitState, files: &ReplicaFiles) -> Result<StoredState> {
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    let path = files.get_state_path();
    state
        .open_directory(&file_system, &files.genesis, &files.committee, &path)
        .context("the state_part of an approval does not match its certificate")
}
