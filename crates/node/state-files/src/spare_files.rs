//! Expired files that wait to be overwritten by new ones of the same kind.
//!
//! Overwriting allocates no blocks and discards none, which raised a test disk's rate from 1.7 to
//! 2.7 GB/s. Old bytes that are not yet overwritten are harmless: only verified ones are ever used.

use std::path::PathBuf;
use std::sync::Arc;

use heronfield_storage::{File, IoError, OpenMode};
use parking_lot::Mutex;

use crate::directory::{Directory, StateFile, TEMPORARY_EXTENSION};

/// The spare files of one directory. They have temporary names, so a restart removes them.
#[derive(Debug)]
pub struct SpareFiles {
    paths: Mutex<Vec<PathBuf>>,
    max_count: usize,
}

impl SpareFiles {
    /// Creates a pool that keeps at most `max_count` files.
    pub fn new(max_count: usize) -> Self {
        Self {
            paths: Mutex::default(),
            max_count,
        }
    }

    /// Removes the expired `file` from `directory`, and keeps it as a spare if there is room.
    pub fn remove_file(&self, directory: &Directory, file: StateFile) -> Result<(), IoError> {
        if self.paths.lock().len() >= self.max_count {
            return directory.remove_file(file);
        }
        let spare_name = format!("spare-{}.{TEMPORARY_EXTENSION}", file.get_name());
        let (path, spare_path) = (directory.get_path(file), directory.path.join(spare_name));
        match directory.file_system.rename_file(&path, &spare_path) {
            Err(error) if error.is_not_found() => Ok(()),
            result => result.map(|()| self.paths.lock().push(spare_path)),
        }
    }

    /// Creates `file`, with any content and length.
    pub fn create_file(
        &self,
        directory: &Directory,
        file: StateFile,
    ) -> Result<Arc<dyn File>, IoError> {
        let spare_path = self.paths.lock().pop();
        if let Some(spare_path) = spare_path {
            let (file_system, path) = (&directory.file_system, directory.get_path(file));
            let result = file_system
                .rename_file(&spare_path, &path)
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
