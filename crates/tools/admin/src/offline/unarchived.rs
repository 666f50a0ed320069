//! The directory `unarchived` of a backup, with which the backup and the replica's archive hold the whole history.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use heronfield_archive::ArchiveInventory;
use heronfield_state_files::details::DetailsFile;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_storage::{IoError, TimeoutFileSystem};

use super::details::has_intact_details;
use super::{OfflineError, StoredState};
use crate::replica_files::ARCHIVE_TIMEOUT;

impl StoredState {
    /// Gives the directory `path` the intact expired segments and details that the replica has not yet moved to
    /// its archive at `archive_path`. It keeps those of earlier runs until the archive has verified copies or has
    /// pruned them. Without `archive_path` the replica discards expired segments, and so does this.
    pub fn copy_unarchived_segments(
        &self,
        path: &Path,
        archive_path: Option<&Path>,
    ) -> Result<(), OfflineError> {
        let destination = self.build_directory(path);
        destination.prepare_directory()?;
        let (mut copied_numbers, mut missing_count) = (BTreeSet::new(), 0);
        for number in self.list_expired_numbers(&self.directory)? {
            let (file, mut lacked_count) = (StateFile::Segment(number), 0);
            if let Some(segment) = self.read_exact_segment(&self.directory, number)? {
                // A segment never lies there without its details.
                lacked_count = self.copy_details(number, &segment.bytes, &destination)?;
                if self.read_exact_segment(&destination, number)?.is_none() {
                    destination.replace_file(file, &segment.bytes)?;
                }
            } else if destination.open_file(StateFile::Details(number))?.is_none() {
                // The segment has moved, and its details have yet to follow.
                let [source, copy] = [&self.directory, &destination]
                    .map(|directory| DetailsFile { directory, number });
                copy.replace_with_copy(source)?;
            }
            // The replica may have archived or discarded both meanwhile.
            if lacked_count == 0 || self.directory.open_file(file)?.is_some() {
                missing_count += lacked_count;
                copied_numbers.insert(number);
            }
        }
        let earlier_numbers = &self.list_expired_numbers(&destination)? - &copied_numbers;
        // A backup must not wait for an archive that hangs.
        let archive = archive_path.map(|path| {
            let file_system = Arc::clone(&self.directory.file_system);
            Directory::new(
                Arc::new(TimeoutFileSystem::new(
                    file_system,
                    path.to_owned(),
                    ARCHIVE_TIMEOUT,
                )),
                path,
            )
        });
        for number in self.select_secured_segments(earlier_numbers, archive.as_ref()) {
            destination.remove_file(StateFile::Segment(number))?;
            destination.remove_file(StateFile::Details(number))?;
        }
        destination.sync_entries()?;
        match missing_count {
            0 => Ok(()),
            _ => Err(OfflineError::MissingDetails(missing_count)),
        }
    }

    /// Gives the replica's archive at `archive_path` the segments and details in `path`, the `unarchived` of this
    /// backup, that it lacks.
    pub fn restore_unarchived_segments(
        &self,
        path: &Path,
        archive_path: &Path,
    ) -> Result<(), OfflineError> {
        let (source, archive) = (
            self.build_directory(path),
            self.build_directory(archive_path),
        );
        let numbers = match self.list_expired_numbers(&source) {
            Err(error) if error.is_not_found() => return Ok(()),
            result => result?,
        };
        if numbers.is_empty() {
            return Ok(());
        }
        archive.prepare_directory()?;
        for number in numbers {
            let archived = self.read_exact_segment(&archive, number)?;
            let is_archived = archived.is_some();
            let Some(segment) = archived.map_or_else(
                || self.read_exact_segment(&source, number),
                |segment| Ok(Some(segment)),
            )?
            else {
                tracing::warn!(
                    number,
                    "neither the backup nor the archive has this expired segment intact"
                );
                continue;
            };
            self.copy_details(number, &segment.bytes, &archive)?;
            if !is_archived {
                archive.replace_file(StateFile::Segment(number), &segment.bytes)?;
            }
        }
        Ok(archive.sync_entries()?)
    }

    /// Returns those of `numbers` that need no copy: `archive` has them with their details or has pruned them, or
    /// there is none. An archive that cannot be read has nothing.
    fn select_secured_segments(
        &self,
        mut numbers: BTreeSet<u64>,
        archive: Option<&Directory>,
    ) -> BTreeSet<u64> {
        let Some(archive) = archive.filter(|_| !numbers.is_empty()) else {
            return numbers;
        };
        let file_system = &archive.file_system;
        let expired_count = self.get_first_stored_segment();
        let Ok(inventory) = ArchiveInventory::read_directories(
            file_system,
            &self.directory.path,
            &archive.path,
            expired_count,
        ) else {
            return BTreeSet::new();
        };
        let pruned = inventory.find_pruned_segments();
        numbers.retain(|&number| {
            let is_intact = || {
                let segment = self.read_exact_segment(archive, number).ok()??;
                has_intact_details(archive, number, &segment.bytes).ok()
            };
            pruned.contains(&number) || is_intact() == Some(true)
        });
        numbers
    }

    /// Returns the expired segments of which `directory` has the records or the details.
    fn list_expired_numbers(&self, directory: &Directory) -> Result<BTreeSet<u64>, IoError> {
        let numbers = directory
            .list_files()?
            .into_iter()
            .filter_map(|file| match file {
                StateFile::Segment(number) | StateFile::Details(number) => Some(number),
                _ => None,
            });
        Ok(numbers
            .filter(|&number| number < self.get_first_stored_segment())
            .collect())
    }

    fn build_directory(&self, path: &Path) -> Directory {
        Directory::new(Arc::clone(&self.directory.file_system), path)
            .with_reserved_bytes(self.reserved_bytes)
    }
}
