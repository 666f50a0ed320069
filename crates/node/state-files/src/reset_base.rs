//! The file `reset-base`, by which a view reset starts the present epoch on a state of an earlier one.

use std::path::{Path, PathBuf};

use heronfield_protocol::Digest;
use heronfield_storage::{FileSystem, IoError, read_file, replace_file};

/// A state that takes the place of the lost one with which the present epoch has started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResetBase {
    /// The root of that state. The file has no effect on another.
    pub state_root: Digest,
    /// The fingerprint of the epoch that starts on it.
    pub epoch_fingerprint: Digest,
    /// The digest of the reset's block, which is the first that is executed on it.
    pub reset_digest: Digest,
}

fn get_path(state_path: &Path) -> PathBuf {
    state_path.join("reset-base")
}

impl ResetBase {
    /// Returns `None` if the file in `state_path` is missing or has another length.
    pub fn read_file(
        file_system: &dyn FileSystem,
        state_path: &Path,
    ) -> Result<Option<Self>, IoError> {
        let bytes = read_file(file_system, &get_path(state_path))?.unwrap_or_default();
        Ok(match bytes.as_chunks() {
            (&[state_root, epoch_fingerprint, reset_digest], []) => Some(Self {
                state_root: Digest(state_root),
                epoch_fingerprint: Digest(epoch_fingerprint),
                reset_digest: Digest(reset_digest),
            }),
            _ => None,
        })
    }

    /// Durably writes the file in `state_path`.
    pub fn write_file(
        &self,
        file_system: &dyn FileSystem,
        state_path: &Path,
    ) -> Result<(), IoError> {
        let bytes = [
            self.state_root.0,
            self.epoch_fingerprint.0,
            self.reset_digest.0,
        ]
        .concat();
        replace_file(file_system, &get_path(state_path), &bytes).map(drop)
    }

    /// Durably removes the file in `state_path` if it is of another reset than that with `reset_digest`.
    pub fn remove_unless_applied(
        file_system: &dyn FileSystem,
        state_path: &Path,
        reset_digest: Digest,
    ) -> Result<(), IoError> {
        let base = Self::read_file(file_system, state_path)?;
        if base.is_some_and(|base| base.reset_digest != reset_digest) {
            file_system.remove_file(&get_path(state_path))?;
            file_system.sync_directory(state_path)?;
        }
        Ok(())
    }
}
