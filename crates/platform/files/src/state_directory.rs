//! Where the holder of a key saves what it must remember: beside the key, or if that is read-only in `$STATE_DIRECTORY`,
//! which systemd sets.

use std::path::{Path, PathBuf};
use std::{env, io};

use rustix::fs::{Access, AtFlags, CWD, accessat};

use crate::get_parent;

/// Returns the directories in which the holder of `key_file` may have saved files, the preferred one first.
pub fn list_state_directories(key_file: &Path) -> Vec<PathBuf> {
    let variable = env::var_os("STATE_DIRECTORY").filter(|value| !value.is_empty());
    let fallback = variable.and_then(|value| env::split_paths(&value).next());
    [get_parent(key_file).to_owned()]
        .into_iter()
        .chain(fallback)
        .collect()
}

/// Returns the first of [`list_state_directories`] in which this process may create files.
pub fn find_state_directory(key_file: &Path) -> io::Result<PathBuf> {
    let mut causes = Vec::new();
    for directory in list_state_directories(key_file) {
        match accessat(
            CWD,
            &directory,
            Access::WRITE_OK | Access::EXEC_OK,
            AtFlags::EACCESS,
        ) {
            Ok(()) => return Ok(directory),
            Err(error) => causes.push(format!("{}: {error}", directory.display())),
        }
    }
    let message = format!(
        "the holder of {} must save the epoch proofs, or it would trust retired replicas after a restart, but cannot \
         write to {}; make that directory writable, or set STATE_DIRECTORY to a persistent one",
        key_file.display(),
        causes.join(" or ")
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}
