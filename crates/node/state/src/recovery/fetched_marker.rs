//! The empty file `fetched`, which marks a state that has come wholly from peers.
//!
//! It exists from a start without a stored state until execution first matches a certificate. The peers have had all
//! of such a state, so it is replaced, and not kept as a record, if a view reset turns out to have dropped it.

use std::path::PathBuf;

use heronfield_state_files::directory::Directory;
use heronfield_storage::{IoError, read_file, replace_file};

/// Whether the file exists.
#[derive(Debug, Default)]
pub struct FetchedMarker(bool);

fn get_path(directory: &Directory) -> PathBuf {
    directory.path.join("fetched")
}

impl FetchedMarker {
    /// Reads the marker, or creates it unless `has_stored_state`.
    pub fn open_marker(directory: &Directory, has_stored_state: bool) -> Result<Self, IoError> {
        let (file_system, path) = (&*directory.file_system, get_path(directory));
        let exists = read_file(file_system, &path).is_ok_and(|content| content.is_some());
        if !exists && !has_stored_state {
            replace_file(file_system, &path, &[])?;
        }
        Ok(Self(exists || !has_stored_state))
    }

    pub fn is_present(&self) -> bool {
        self.0
    }

    /// Durably removes the marker, if it is present.
    pub fn remove_marker(&mut self, directory: &Directory) -> Result<(), IoError> {
        if !std::mem::take(&mut self.0) {
            return Ok(());
        }
        match directory.file_system.remove_file(&get_path(directory)) {
            Err(error) if !error.is_not_found() => Err(error),
            _ => directory.sync_entries(),
        }
    }
}
