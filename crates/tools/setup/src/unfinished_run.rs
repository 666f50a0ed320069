//! Lets a command that creates several files be repeated after a failure or a kill.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use heronfield_files::{create_private_directories, create_private_file};

/// A locked directory with a marker file, which shows a later run that the command's files are its own.
pub struct UnfinishedRun {
    directory: File,
    marker_path: PathBuf,
}

impl UnfinishedRun {
    /// Starts or resumes the run `run_name` in `directory`, which is created if missing. Only a
    /// new run calls `verify_unused`, which must refuse every file that the command would claim.
    pub fn start_run(
        directory: &Path,
        run_name: &str,
        verify_unused: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        let marker_path = directory.join(format!("{run_name}.unfinished"));
        let handle = create_private_directories(directory)
            .and_then(|()| File::open(directory))
            .with_context(|| format!("cannot create directory {}", directory.display()))?;
        // Some network file systems cannot lock a directory.
        ensure!(
            !matches!(handle.try_lock(), Err(TryLockError::WouldBlock)),
            "another process is writing to {}",
            directory.display()
        );
        if !marker_path.exists() {
            verify_unused()?;
            create_private_file(&marker_path)
                .with_context(|| format!("cannot create {}", marker_path.display()))?;
        }
        handle.sync_all()?;
        Ok(Self {
            directory: handle,
            marker_path,
        })
    }

    pub fn get_marker_path(&self) -> &Path {
        &self.marker_path
    }

    /// Removes the marker. The command's files must be durable.
    pub fn finish_run(self) -> Result<()> {
        fs::remove_file(&self.marker_path)
            .and_then(|()| self.directory.sync_all())
            .with_context(|| format!("cannot remove {}", self.marker_path.display()))
    }
}
