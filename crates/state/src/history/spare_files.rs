//! Expired segment files that wait to be overwritten by new segments.
//!
//! Overwriting allocates no blocks and discards none, which raised a test disk's rate from 1.7 to
//! 2.7 GB/s. The old bytes that follow an open segment's records are harmless: only verified
//! records are ever read.

use std::path::PathBuf;
use std::sync::Arc;

use heronfield_storage::{File, IoError, OpenMode};
use parking_lot::Mutex;

use crate::directory::{Directory, StateFile, TEMPORARY_EXTENSION};

/// About two seconds of history at the highest rate.
const MAX_SPARE_COUNT: usize = 16;

/// The spare files of one directory. They have temporary names, so a restart removes them.
#[derive(Debug, Default)]
pub struct SpareFiles(Mutex<Vec<PathBuf>>);

impl SpareFiles {
    /// Removes the expired segment `number` from `directory`, and keeps its file if there is room.
    pub fn remove_segment(&self, directory: &Directory, number: u64) -> Result<(), IoError> {
        if self.0.lock().len() >= MAX_SPARE_COUNT {
            return directory.remove_file(StateFile::Segment(number));
        }
        let spare_path = (directory.path).join(format!("spare-{number}.{TEMPORARY_EXTENSION}"));
        let path = directory.get_path(StateFile::Segment(number));
        match directory.file_system.rename_file(&path, &spare_path) {
            Err(error) if error.is_not_found() => Ok(()),
            result => result.map(|()| self.0.lock().push(spare_path)),
        }
    }

    /// Returns a file for the new segment `number`, with any content.
    pub fn create_segment(
        &self,
        directory: &Directory,
        number: u64,
    ) -> Result<Arc<dyn File>, IoError> {
        let file = StateFile::Segment(number);
        let spare_path = self.0.lock().pop();
        if let Some(spare_path) = spare_path {
            let (file_system, path) = (&directory.file_system, directory.get_path(file));
            let result = (file_system.rename_file(&spare_path, &path))
                .and_then(|()| file_system.open_file(&path, OpenMode::ReadWrite));
            // Another link belongs to a backup or another replica. A file may also be read-only.
            if let Ok(handle) = result
                && !handle.has_several_links()?
            {
                return Ok(handle);
            }
        }
        directory.create_file(file)
    }
}
