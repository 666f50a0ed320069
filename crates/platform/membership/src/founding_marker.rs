//! The evidence that a founder's consensus key has never signed in a network.
//!
//! The first epoch has no earlier voters that could witness a first use. So `keys replica` writes this file with the key,
//! and `replica init` adds each network to it. Whatever else lets the key sign deletes a file that lacks the network.
//! That assumes that nobody puts back an earlier copy.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use heronfield_files::{Access, replace_file};
use heronfield_protocol::{ClusterId, Committee, PublicKey};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "consensus.uses";

/// The file `consensus.uses`, which lists the networks in which a founder's consensus key may have signed.
#[derive(Debug, Serialize, Deserialize)]
pub struct FoundingMarker {
    consensus_key: PublicKey,
    /// The networks for which the key has been initialized. A genesis file may be assembled again before the first start.
    cluster_ids: Vec<String>,
}

fn get_path(directory: &Path) -> PathBuf {
    directory.join(FILE_NAME)
}

fn describe_error(operation: &str, path: &Path, cause: &io::Error) -> io::Error {
    io::Error::new(
        cause.kind(),
        format!("cannot {operation} {}: {cause}", path.display()),
    )
}

impl FoundingMarker {
    /// Writes the marker of the `consensus_key` that has just been generated in `directory`.
    pub fn create_file(directory: &Path, consensus_key: PublicKey) -> io::Result<()> {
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
    ) -> io::Result<Option<Self>> {
        Ok(Self::read_unused(directory, cluster_id)?
            .filter(|marker| marker.consensus_key == consensus_key))
    }

    /// Durably deletes the marker beside `key_file`, and beside the target of that link, unless it is known not to show
    /// a founder of `committee` as unused. A deletion leaves no file of another owner, whichever user runs it.
    pub fn delete_unused(key_file: &Path, committee: &Committee) -> io::Result<()> {
        let founders = committee.list_committees().last().unwrap_or(committee);
        let is_founder = |marker: Self| {
            let mut members = founders.get_members().iter();
            members.any(|member| member.consensus_key == marker.consensus_key)
        };
        for key_path in [std::path::absolute(key_file), fs::canonicalize(key_file)]
            .iter()
            .flatten()
        {
            let directory = key_path.parent().unwrap_or(key_path);
            let result = Self::read_unused(directory, committee.get_cluster_id());
            if result.map_or(true, |marker| marker.is_some_and(is_founder)) {
                let path = get_path(directory);
                fs::remove_file(&path)
                    .and_then(|()| File::open(directory)?.sync_all())
                    .map_err(|cause| describe_error("delete", &path, &cause))?;
            }
        }
        Ok(())
    }

    fn read_unused(directory: &Path, cluster_id: ClusterId) -> io::Result<Option<Self>> {
        let path = get_path(directory);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(|cause| describe_error("read", &path, &cause))?,
        };
        let marker = serde_json::from_slice::<Self>(&bytes).ok();
        Ok(marker.filter(|marker| !marker.cluster_ids.contains(&cluster_id.to_string())))
    }

    /// Durably records that the key may sign in `cluster_id` from now on.
    pub fn record_use(mut self, directory: &Path, cluster_id: ClusterId) -> io::Result<()> {
        self.cluster_ids.push(cluster_id.to_string());
        self.write_file(directory)
    }

    fn write_file(&self, directory: &Path) -> io::Result<()> {
        let path = get_path(directory);
        replace_file(&path, Access::Private, serde_json::to_vec(self)?)
            .map_err(|cause| describe_error("write", &path, &cause))
    }
}
