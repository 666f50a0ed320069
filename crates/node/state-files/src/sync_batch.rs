//! Makes many small files durable in the time of one sync.

use std::path::PathBuf;
use std::sync::Arc;

use heronfield_storage::{File, IoError, MAX_CONCURRENT_SYNC_COUNT};

use crate::directory::Directory;

/// A file whose contents are written but not yet durable.
#[derive(Debug)]
#[must_use]
pub struct UnsyncedFile {
    pub(crate) handle: Arc<dyn File>,
    /// Its temporary path and its final one, if it replaces a file.
    pub(crate) rename: Option<(PathBuf, PathBuf)>,
}

impl UnsyncedFile {
    /// For a file that was written under its final name.
    pub fn new_in_place(handle: Arc<dyn File>) -> Self {
        Self {
            handle,
            rename: None,
        }
    }
}

impl Directory {
    /// Syncs `files` of this directory together, and then gives each replacement its final name. It takes only as
    /// many from the iterator at a time as one call can overlap, which bounds the open descriptors.
    ///
    /// New directory entries are durable after [`Self::sync_entries`].
    pub fn commit_files(
        &self,
        files: impl IntoIterator<Item = Result<UnsyncedFile, IoError>>,
    ) -> Result<(), IoError> {
        let mut files = files.into_iter().fuse();
        loop {
            let batch = files.by_ref().take(MAX_CONCURRENT_SYNC_COUNT);
            let (handles, renames): (Vec<_>, Vec<_>) = batch
                .map(|file| file.map(|file| (file.handle, file.rename)))
                .collect::<Result<_, _>>()?;
            if handles.is_empty() {
                return Ok(());
            }
            self.file_system.sync_files(&handles)?;
            for (temporary_path, path) in renames.into_iter().flatten() {
                self.file_system.rename_file(&temporary_path, &path)?;
            }
        }
    }
}
