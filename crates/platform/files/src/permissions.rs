//! Private files and directories.

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use rustix::fs::OFlags;
use tempfile::TempDir;

use crate::get_parent;
use crate::owner::{STICKY_BIT, assign_owner, copy_owner, is_root};
use crate::sync::sync_parent;

pub(crate) const PRIVATE_FILE_MODE: u32 = 0o600;
const PRIVATE_DIRECTORY_MODE: u32 = 0o700;
const GROUP_AND_OTHER_BITS: u32 = 0o077;

/// Returns options with which a created file has mode 0600.
pub fn build_private_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.mode(PRIVATE_FILE_MODE);
    options
}

/// Creates the file `path`, which must not exist, for reading and writing. It syncs nothing.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    let mut options = build_private_options();
    let file = options.read(true).write(true).create_new(true).open(path)?;
    initialize_entry(&file, path, PRIVATE_FILE_MODE, None)?;
    Ok(file)
}

/// Creates the directory `path` unless it exists. Its parent must exist. It syncs nothing.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(PRIVATE_DIRECTORY_MODE).create(path) {
        Err(_) if path.is_dir() => return Ok(()),
        result => result?,
    }
    initialize_entry(&open_entry(path)?, path, PRIVATE_DIRECTORY_MODE, None)?;
    Ok(())
}

/// Creates the directory `path` and its ancestors where they are missing, and syncs their entries.
pub fn create_private_directories(path: &Path) -> io::Result<()> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.is_dir();
    for path in Vec::from_iter(path.ancestors().take_while(is_missing))
        .iter()
        .rev()
    {
        create_private_directory(path)?;
        sync_parent(path)?;
    }
    Ok(())
}

/// Creates a private directory in `parent`, which is removed when the result is dropped.
pub fn create_temporary_directory(parent: &Path, prefix: &str) -> io::Result<TempDir> {
    let directory = tempfile::Builder::new()
        .prefix(prefix)
        .permissions(Permissions::from_mode(PRIVATE_DIRECTORY_MODE))
        .tempdir_in(parent)?;
    let path = directory.path();
    initialize_entry(&open_entry(path)?, path, PRIVATE_DIRECTORY_MODE, None)?;
    Ok(directory)
}

/// Makes the existing directory `path` and the regular files in it private.
///
/// It skips a directory that is private already, and one with the sticky bit, which users share.
pub fn restrict_directory(path: &Path) -> io::Result<()> {
    let mode = path.metadata()?.mode();
    if mode & GROUP_AND_OTHER_BITS == 0 || mode & STICKY_BIT != 0 {
        return Ok(());
    }
    fs::set_permissions(path, Permissions::from_mode(PRIVATE_DIRECTORY_MODE))?;
    set_private_file_modes(path, |_| true)
}

/// Makes the regular files in the directory `path` whose names satisfy `is_selected` private, unless
/// the directory is.
pub fn restrict_files(path: &Path, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
    match path.metadata()?.mode() & GROUP_AND_OTHER_BITS {
        0 => Ok(()),
        _ => set_private_file_modes(path, is_selected),
    }
}

/// Skips a file that is private already, because a change of mode also changes its `ctime`. For the
/// same reason it fails at the first file whose mode the file system does not change.
fn set_private_file_modes(path: &Path, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
    let is_private =
        |file: &File| io::Result::Ok(file.metadata()?.mode() & GROUP_AND_OTHER_BITS == 0);
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_type()?.is_file() && is_selected(&entry.file_name().to_string_lossy()) {
            let file = match open_entry(&entry.path()) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => result?,
            };
            if !is_private(&file)? {
                file.set_permissions(Permissions::from_mode(PRIVATE_FILE_MODE))?;
                if !is_private(&file)? {
                    return Err(io::Error::other("the file system ignores file modes"));
                }
            }
        }
    }
    Ok(())
}

/// As root, gives the empty directory `path` to the owner of the file `reference_path`, if it has the
/// owner that root's creation leaves.
pub fn transfer_empty_directory(path: &Path, reference_path: &Path) -> io::Result<()> {
    let metadata = path.symlink_metadata()?;
    let is_empty =
        fs::read_dir(path)?.all(|entry| entry.is_ok_and(|entry| entry.file_name() == "lost+found"));
    if is_root() && metadata.is_dir() && is_empty {
        let (reference, parent) = (reference_path.metadata()?, get_parent(path).metadata()?);
        if metadata.uid() == 0 || (metadata.uid() == parent.uid() && reference.uid() != 0) {
            copy_owner(&reference, &open_entry(path)?)?;
        }
    }
    Ok(())
}

/// Sets the exact `mode` and the owner of `entry`, which was just created for `path`, in place of the
/// private file `replaced`.
pub(crate) fn initialize_entry(
    entry: &File,
    path: &Path,
    mode: u32,
    replaced: Option<&Metadata>,
) -> io::Result<()> {
    let group_bits = assign_owner(entry, path, replaced)?;
    // This fails on a file system without modes, where it is not needed. The entry was created with at
    // most `mode`, so a failure exposes nothing.
    let _ = entry.set_permissions(Permissions::from_mode(mode | group_bits));
    Ok(())
}

/// Refuses a symbolic link, with which a directory's owner could redirect a change made by root.
pub(crate) fn open_entry(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, rustix::fs::Mode::empty())?.into())
}
