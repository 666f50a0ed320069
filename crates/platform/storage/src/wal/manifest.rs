//! The files of a WAL directory: `manifest` and `segment-000000`, `segment-000001`, ...

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChecksummedFile, FileSystem, IoError, SECTOR_SIZE, read_checksummed_file,
    replace_checksummed_file,
};

/// The version of the manifest and sector formats.
pub const FORMAT_VERSION: u32 = 1;
const MANIFEST_NAME: &str = "manifest";
const SEGMENT_PREFIX: &str = "segment-";

/// States which segment files must exist, so that a missing or truncated one is detected.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The number of sectors in each segment file.
    pub sectors_per_segment: u64,
    /// The number of segment files.
    pub file_count: u32,
}

impl Manifest {
    /// Reads the manifest in `directory`.
    pub fn read_from_directory(
        file_system: &dyn FileSystem,
        directory: &Path,
    ) -> Result<ChecksummedFile<Self>, IoError> {
        read_checksummed_file(file_system, &directory.join(MANIFEST_NAME), FORMAT_VERSION)
    }

    /// Durably replaces the manifest in `directory`.
    pub fn write_to_directory(
        &self,
        file_system: &dyn FileSystem,
        directory: &Path,
    ) -> Result<(), IoError> {
        // The entries of new segment files must be durable before a manifest that requires them.
        file_system.sync_directory(directory)?;
        let path = directory.join(MANIFEST_NAME);
        replace_checksummed_file(file_system, &path, FORMAT_VERSION, self)
    }

    /// Returns the length of each segment file in bytes.
    pub fn get_segment_size(&self) -> u64 {
        self.sectors_per_segment.saturating_mul(SECTOR_SIZE as u64)
    }
}

/// Returns the path of the segment file `file_index`.
pub fn get_segment_path(directory: &Path, file_index: u32) -> PathBuf {
    directory.join(format!("{SEGMENT_PREFIX}{file_index:06}"))
}

/// Returns whether a WAL creates files with `name`.
pub fn is_wal_file(name: &str) -> bool {
    name.trim_end_matches(".tmp") == MANIFEST_NAME
        || name
            .strip_prefix(SEGMENT_PREFIX)
            .is_some_and(|digits| digits.parse::<u32>().is_ok())
}

/// Durably removes the manifest, after which the WAL in `directory` opens as missing.
pub fn invalidate_wal(file_system: &dyn FileSystem, directory: &Path) -> Result<(), IoError> {
    let ignore_not_found = |result: Result<(), IoError>| match result {
        Err(error) if error.is_not_found() => Ok(()),
        result => result,
    };
    ignore_not_found(file_system.remove_file(&directory.join(MANIFEST_NAME)))?;
    ignore_not_found(file_system.sync_directory(directory))
}
