//! Tells a missing mount from an emptied or replaced disk, which look the same from inside.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use heronfield_files::{Access, replace_file};

use crate::{IoError, IoOperation};

/// A file outside a directory that holds the mount point of the directory's volume.
///
/// Any volume may be mounted there, so a replaced disk needs no step.
#[derive(Clone, Debug)]
pub struct VolumeMarker {
    /// The marker file. It exists only if `directory` is on another volume.
    pub path: PathBuf,
    /// The directory, which may be a symbolic link or missing.
    pub directory: PathBuf,
}

impl VolumeMarker {
    /// Fails with [`ErrorKind::NotConnected`] if the directory leads below the recorded mount point, and nothing is mounted there.
    pub fn verify_mount(&self) -> Result<(), IoError> {
        let Some(mount_point) = self.read_mount_point()? else {
            return Ok(());
        };
        // The caller's own access reports a directory that cannot be resolved.
        let is_below =
            resolve_path(&self.directory).is_some_and(|path| path.starts_with(&mount_point));
        if !is_below || is_mount_point(&mount_point) {
            return Ok(());
        }
        let message = format!(
            "no volume is mounted at {}; mount it, or delete {} to use the disk beneath it",
            mount_point.display(),
            self.path.display()
        );
        let cause = io::Error::new(ErrorKind::NotConnected, message);
        Err(IoError::new(IoOperation::Open, &self.directory, cause))
    }

    /// Records the present mount point of the directory, unless [`Self::verify_mount`] fails.
    pub fn record_mount(&self) -> Result<(), IoError> {
        let Some((directory, path)) = resolve_path(&self.directory).zip(resolve_path(&self.path))
        else {
            return Ok(());
        };
        let mount_point = directory
            .ancestors()
            .take_while(|ancestor| !path.starts_with(ancestor))
            .find(|ancestor| is_mount_point(ancestor));
        // Follows the search, so that an unmount in between does not erase the marker.
        self.verify_mount()?;
        if mount_point == self.read_mount_point()?.as_deref() {
            return Ok(());
        }
        match mount_point {
            Some(mount_point) => replace_file(
                &self.path,
                Access::Public,
                mount_point.as_os_str().as_bytes(),
            ),
            None => std::fs::remove_file(&self.path),
        }
        .map_err(|cause| IoError::new(IoOperation::Write, &self.path, cause))
    }

    fn read_mount_point(&self) -> Result<Option<PathBuf>, IoError> {
        match std::fs::read(&self.path) {
            Ok(bytes) => Ok(
                Some(PathBuf::from(OsString::from_vec(bytes))).filter(|path| path.is_absolute())
            ),
            Err(cause) if cause.kind() == ErrorKind::NotFound || crate::is_media_error(&cause) => {
                Ok(None)
            }
            Err(cause) => Err(IoError::new(IoOperation::Read, &self.path, cause)),
        }
    }
}

/// Returns the canonical path that `path` has, or would have once it is created. Returns `None` if
/// it is inaccessible or passes through a dangling link.
fn resolve_path(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    let is_missing = |path: &Path| {
        path.symlink_metadata()
            .is_err_and(|error| error.kind() == ErrorKind::NotFound)
    };
    let existing = path.ancestors().find(|ancestor| !is_missing(ancestor))?;
    let mut resolved = existing.canonicalize().ok()?;
    resolved.extend(path.strip_prefix(existing).ok()?);
    Some(resolved)
}

/// A bind mount within one device does not count: systemd makes those only for the service.
fn is_mount_point(path: &Path) -> bool {
    let read_device = |path: &Path| Some(path.metadata().ok()?.dev());
    let devices = read_device(path).zip(path.parent().and_then(read_device));
    devices.is_some_and(|(device, parent_device)| device != parent_device)
}
