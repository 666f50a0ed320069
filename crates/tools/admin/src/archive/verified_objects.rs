//! Which objects of its store an export has read and found intact.
//!
//! `verified-objects` in the state directory holds a segment number and a version per object, each
//! a little-endian `u64`. It needs no checksum: an entry that is lost or damaged matches no object,
//! which is then read again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use heronfield_files::{Access, replace_file};

const FILE_NAME: &str = "verified-objects";

/// The version at which each segment of the store was verified.
pub struct VerifiedObjects {
    path: PathBuf,
    versions: BTreeMap<u64, u64>,
    has_changed: bool,
}

impl VerifiedObjects {
    /// Reads the list in `state_path`, and keeps the entries that match `listed_versions`.
    pub fn read_list(state_path: &Path, listed_versions: &BTreeMap<u64, u64>) -> Self {
        let path = state_path.join(FILE_NAME);
        let bytes = std::fs::read(&path).unwrap_or_default();
        let versions = bytes
            .as_chunks()
            .0
            .as_chunks()
            .0
            .iter()
            .map(|entry: &[_; 2]| entry.map(u64::from_le_bytes).into())
            .filter(|(number, version)| listed_versions.get(number) == Some(version));
        Self {
            path,
            versions: versions.collect(),
            has_changed: false,
        }
    }

    /// Returns whether segment `number` is unchanged since it was verified.
    pub fn has_segment(&self, number: u64) -> bool {
        self.versions.contains_key(&number)
    }

    /// Adds segment `number`, which was read after it was listed with `version`.
    pub fn add_segment(&mut self, number: u64, version: u64) {
        self.has_changed |= self.versions.insert(number, version) != Some(version);
    }

    /// Writes the list if it has changed. A failure, as on a full disk, only causes more reads.
    pub fn write_list(&mut self) {
        if std::mem::take(&mut self.has_changed) {
            let values = self
                .versions
                .iter()
                .flat_map(|(&number, &version)| [number, version]);
            let bytes = Vec::from_iter(values.flat_map(u64::to_le_bytes));
            if let Err(error) = replace_file(&self.path, Access::Private, bytes) {
                tracing::warn!(%error, path = %self.path.display(), "cannot record the verified objects");
            }
        }
    }
}
