//! What a running replica knows about its archive.

use std::ops::Range;

use heronfield_ledger::Absence;
use heronfield_protocol::status::ArchiveStatus;
use heronfield_state_files::directory::Directory;
use heronfield_storage::IoError;
use parking_lot::RwLock;
use rangemap::RangeSet;

/// Only the recovery stage changes it. The query and server stages read it.
#[derive(Debug, Default)]
pub struct ArchiveState {
    /// `None` if the replica discards expired segments.
    pub directory: Option<Directory>,
    pub(crate) status: RwLock<Option<ArchiveStatus>>,
    /// The expired segments that the archive is known to lack and not to get from a peer.
    pub(crate) unobtainable_segments: RwLock<RangeSet<u64>>,
    /// The part of `unobtainable_segments` that an export has pruned.
    pub(crate) pruned_segments: RwLock<RangeSet<u64>>,
}

impl ArchiveState {
    /// Performs no I/O.
    pub fn new(directory: Option<Directory>) -> Self {
        Self {
            directory,
            ..Self::default()
        }
    }

    /// Returns what the archive holds, once it has been listed.
    pub fn get_status(&self) -> Option<ArchiveStatus> {
        self.status.read().clone()
    }

    /// Returns whether the archive lacks one of the segments `numbers`, and expects it from no peer.
    pub fn has_unobtainable_segment(&self, numbers: &Range<u64>) -> bool {
        self.unobtainable_segments.read().overlaps(numbers)
    }

    /// Returns why the expired segment `number` cannot be read.
    pub fn classify_absence(&self, number: u64) -> Absence {
        if self.directory.is_none() {
            Absence::Discarded
        } else if !self.unobtainable_segments.read().contains(&number) {
            Absence::Refilling
        } else if self.pruned_segments.read().contains(&number) {
            Absence::Pruned
        } else {
            Absence::Unavailable
        }
    }

    /// Returns `None` for an error that a removal or a hang of the archive has caused. An operator may
    /// remove it at any time, and the next step of recovery creates it again.
    pub fn tolerate_removal<T>(&self, result: Result<T, IoError>) -> Result<Option<T>, IoError> {
        match (result, &self.directory) {
            (Err(error), Some(archive)) if archive.is_removal(&error) => {
                tracing::warn!(%error, "the archive was removed or has stopped responding while in use");
                Ok(None)
            }
            (result, _) => result.map(Some),
        }
    }

    /// Prepares the archive's directory, if there is one and its file system is available.
    pub fn prepare_directory(&self) -> Result<(), IoError> {
        let result = self
            .directory
            .as_ref()
            .map_or(Ok(()), Directory::prepare_directory);
        self.tolerate_removal(result).map(drop)
    }
}
