//! Tells a missing mount from an emptied or replaced disk, which look the same from inside.

use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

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

/// The content of a marker file.
#[derive(Debug, PartialEq, Eq)]
enum RecordedMount {
    /// There is no file.
    Absent,
    /// The file is damaged, so it only shows that the directory was on another volume.
    Unknown,
    Path(PathBuf),
}

impl VolumeMarker {
    /// Fails with [`ErrorKind::NotConnected`] if the directory leads below the recorded mount point, and nothing is mounted there.
    /// With a damaged marker it fails unless the directory is on another volume than the marker.
    pub fn verify_mount(&self) -> Result<(), IoError> {
        let recorded_mount = self.read_mount_point()?;
        if recorded_mount == RecordedMount::Absent {
            return Ok(());
        }
        // The caller's own access reports a directory that cannot be resolved.
        let Some(directory) = resolve_path(&self.directory) else {
            return Ok(());
        };
        let location = match recorded_mount {
            RecordedMount::Path(path) if directory.starts_with(&path) && !is_mount_point(&path) => {
                path.display().to_string()
            }
            RecordedMount::Unknown if self.find_mount_point().is_none() => {
                format!("{} or above it", directory.display())
            }
            _ => return Ok(()),
        };
        let message = format!(
            "no volume is mounted at {location}; mount it, or delete {} to use the disk beneath it",
            self.path.display()
        );
        let cause = io::Error::new(ErrorKind::NotConnected, message);
        Err(IoError::new(IoOperation::Open, &self.directory, cause))
    }

    /// Returns the present mount point of the directory, unless the marker lies below that too.
    pub fn find_mount_point(&self) -> Option<PathBuf> {
        let (directory, path) = (resolve_path(&self.directory)?, resolve_path(&self.path)?);
        directory
            .ancestors()
            .take_while(|ancestor| !path.starts_with(ancestor))
            .find(|ancestor| is_mount_point(ancestor))
            .map(Path::to_owned)
    }

    /// Records the present mount point of the directory, unless [`Self::verify_mount`] fails.
    pub fn record_mount(&self) -> Result<(), IoError> {
        if resolve_path(&self.directory).is_none() {
            return Ok(());
        }
        let mount_point = self.find_mount_point();
        // Follows the search, so that an unmount in between does not erase the marker.
        self.verify_mount()?;
        match (mount_point, self.read_mount_point()?) {
            (None, RecordedMount::Absent) => Ok(()),
            (Some(path), RecordedMount::Path(recorded_path)) if path == recorded_path => Ok(()),
            (Some(path), _) => {
                replace_file(&self.path, Access::Public, path.as_os_str().as_bytes())
            }
            (None, _) => std::fs::remove_file(&self.path),
        }
        .map_err(|cause| IoError::new(IoOperation::Write, &self.path, cause))
    }

    /// An operator may write the marker, so any spelling of an absolute path counts.
    fn read_mount_point(&self) -> Result<RecordedMount, IoError> {
        match std::fs::read(&self.path) {
            Ok(bytes) => Ok(Some(Path::new(OsStr::from_bytes(bytes.trim_ascii())))
                .filter(|path| path.is_absolute())
                .and_then(resolve_path)
                .map_or(RecordedMount::Unknown, RecordedMount::Path)),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(RecordedMount::Absent),
            Err(cause) if crate::is_media_error(&cause) => Ok(RecordedMount::Unknown),
            Err(cause) => Err(IoError::new(IoOperation::Read, &self.path, cause)),
        }
    }
}

/// Returns the canonical path that `path` has, or would have once it is created. Returns `None` if
/// it is inaccessible or passes through a dangling link.
fn resolve_path(path: &Path) -> Option<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(path).ok()?.components() {
        if component == Component::ParentDir {
            resolved.pop();
            continue;
        }
        resolved.push(component);
        match resolved.symlink_metadata() {
            Ok(metadata) if metadata.is_symlink() => resolved = resolved.canonicalize().ok()?,
            Err(error) if error.kind() != ErrorKind::NotFound => return None,
            _ => {}
        }
    }
    Some(resolved)
}

/// A bind mount within one device does not count: systemd makes those only for the service.
fn is_mount_point(path: &Path) -> bool {
    let read_device = |path: &Path| Some(path.metadata().ok()?.dev());
    path.parent().is_none_or(|parent| {
        let devices = read_device(path).zip(read_device(parent));
        devices.is_some_and(|(device, parent_device)| device != parent_device)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Verifies a marker with `content`, for a directory below `parent`.
    fn verify_marker(content: &str, parent: &Path) -> Result<(), IoError> {
        let root = tempfile::tempdir().unwrap();
        let marker = VolumeMarker {
            path: root.path().join("data.volume"),
            directory: parent.join("data"),
        };
        std::fs::write(&marker.path, content).unwrap();
        marker.verify_mount()
    }

    #[test]
    fn refuse_a_missing_mount_however_the_marker_was_edited() {
        let mount_point = tempfile::tempdir().unwrap();
        let path = mount_point.path().display();
        for content in [
            format!("{path}\n"),
            format!(" {path}/\r\n"),
            format!("{path}/missing/.."),
            format!("\u{feff}{path}"),
            "mnt/data".into(),
            String::new(),
        ] {
            let error = verify_marker(&content, mount_point.path()).unwrap_err();
            assert_eq!(error.cause.kind(), ErrorKind::NotConnected, "{content:?}");
        }
    }

    #[test]
    fn accept_a_mounted_volume_however_the_marker_was_edited() {
        for content in ["/", "/\n", "/dev/shm\n", "/dev/shm/", "dev/shm", ""] {
            verify_marker(content, Path::new("/dev/shm")).unwrap();
        }
    }
}
