//! The number of the last reset that a replica has applied.
//!
//! It is saved beside the consensus key, which outlives the data directory. Otherwise a second reset from
//! one backup would reuse the number of the first, and accept the cursors of that history.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use heronfield_files::{Access, replace_file};
use heronfield_protocol::{ClusterId, Committee, View};
use heronfield_replica::ReplicaConfig;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct LastReset {
    cluster_id: ClusterId,
    reset_number: u32,
}

fn locate_file(config_path: &Path) -> Result<PathBuf> {
    let config = ReplicaConfig::read_file(config_path)?;
    Ok(config.consensus_key_file.with_file_name("last-reset"))
}

/// Returns 0 unless the replica with `config_path` has saved a number for the cluster of `committee`.
pub(super) fn read_number(config_path: &Path, committee: &Committee) -> Result<u32> {
    let path = locate_file(config_path)?;
    if !path.exists() {
        return Ok(0);
    }
    let read_file = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
    let last: LastReset = read_file().with_context(|| format!("cannot read {}", path.display()))?;
    Ok(match last.cluster_id == committee.get_cluster_id() {
        true => last.reset_number,
        false => 0,
    })
}

/// Raises the saved number to that of `reset_view`.
pub(super) fn save_number(
    config_path: &Path,
    committee: &Committee,
    reset_view: View,
) -> Result<()> {
    let reset_number = u32::try_from(reset_view.get_reset_number())?;
    let last = LastReset {
        cluster_id: committee.get_cluster_id(),
        reset_number: reset_number.max(read_number(config_path, committee)?),
    };
    let path = locate_file(config_path)?;
    replace_file(&path, Access::Public, serde_json::to_vec(&last)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
