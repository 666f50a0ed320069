//! The evidence that a founder's consensus key has never signed in a network.
//!
//! The first epoch has no earlier voters that could witness a first use. So `keys replica` writes this file with the key,
//! and `replica init` adds each network to it. That assumes that nobody puts back a copy from before `replica init`.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use heronfield_files::{Access, replace_file};
use heronfield_protocol::{ClusterId, PublicKey};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "consensus.uses";

/// See the module documentation.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FoundingMarker {
    consensus_key: PublicKey,
    /// The networks for which the key has been initialized. A genesis file may be assembled again before the first start.
    cluster_ids: Vec<String>,
}

fn get_path(directory: &Path) -> PathBuf {
    directory.join(FILE_NAME)
}

impl FoundingMarker {
    /// Writes the marker of the `consensus_key` that has just been generated in `directory`.
    pub fn create_file(directory: &Path, consensus_key: PublicKey) -> Result<()> {
        let marker = Self {
            consensus_key,
            cluster_ids: Vec::new(),
        };
        marker.write_file(directory)
    }

    /// Returns the marker in `directory` if it shows that `consensus_key` is unused in `cluster_id`.
    pub fn find_unused(
        directory: &Path,
        consensus_key: PublicKey,
        cluster_id: ClusterId,
    ) -> Result<Option<Self>> {
        let path = get_path(directory);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(serde_json::from_slice(&bytes).ok().filter(|marker: &Self| {
            marker.consensus_key == consensus_key
                && !marker.cluster_ids.contains(&cluster_id.to_string())
        }))
    }

    /// Durably records that the key may sign in `cluster_id` from now on.
    pub fn record_use(mut self, directory: &Path, cluster_id: ClusterId) -> Result<()> {
        self.cluster_ids.push(cluster_id.to_string());
        self.write_file(directory)
    }

    fn write_file(&self, directory: &Path) -> Result<()> {
        let path = get_path(directory);
        replace_file(&path, Access::Private, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
