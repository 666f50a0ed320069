//! Files that appear whole and durable, or not at all.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::{PathPersistError, TempPath};

use crate::descriptor::open_descriptor;
use crate::get_parent;
use crate::permissions::{PRIVATE_FILE_MODE, initialize_entry};
use crate::sync::{sync_file, sync_parent};

const PUBLIC_FILE_MODE: u32 = 0o644;

/// Who may read a file. Only its owner may ever write it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// The owner alone: for keys and banks' data.
    Private,
    /// Whoever the umask allows.
    Public,
}

/// A file that is written under a temporary name. Dropping it leaves its path untouched.
#[derive(Debug)]
pub struct OutputFile {
    file: File,
    path: PathBuf,
    /// `None` for a device, a pipe or a descriptor such as `/dev/stdout`, which is written directly.
    temporary_path: Option<TempPath>,
}

impl OutputFile {
    /// Starts a file for `path`, or for the target of the symbolic link `path`.
    pub fn start_file(path: &Path, access: Access) -> io::Result<Self> {
        let direct_file = match open_descriptor(path)? {
            None if path.metadata().is_ok_and(|metadata| !metadata.is_file()) => {
                Some(File::options().write(true).open(path)?)
            }
            file => file,
        };
        if let Some(file) = direct_file {
            return Ok(Self {
                file,
                path: path.to_owned(),
                temporary_path: None,
            });
        }
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let mode = match access {
            Access::Private => PRIVATE_FILE_MODE,
            Access::Public => PUBLIC_FILE_MODE,
        };
        let (file, temporary_path) = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(get_parent(&path))?
            .into_parts();
        let masked_mode = file.metadata()?.permissions().mode() & mode;
        // Whoever has read a public file can read its replacement, whatever its owner.
        let replaced = path.metadata().ok().filter(|_| access == Access::Private);
        initialize_entry(
            &file,
            &path,
            masked_mode | PRIVATE_FILE_MODE,
            replaced.as_ref(),
        )?;
        Ok(Self {
            file,
            path,
            temporary_path: Some(temporary_path),
        })
    }

    /// Syncs the file, replaces any file at its path, and syncs the directory.
    pub fn commit_replacement(self) -> io::Result<()> {
        self.commit_with(|temporary_path, path| temporary_path.persist(path))
    }

    /// Like [`Self::commit_replacement`], but fails with `AlreadyExists` instead of replacing a file.
    pub fn commit_creation(self) -> io::Result<()> {
        self.commit_with(|temporary_path, path| temporary_path.persist_noclobber(path))
    }

    fn commit_with(
        self,
        rename_file: fn(TempPath, &Path) -> Result<(), PathPersistError>,
    ) -> io::Result<()> {
        if self.file.metadata()?.is_file() {
            sync_file(&self.file)?;
        }
        let Some(temporary_path) = self.temporary_path else {
            return Ok(());
        };
        rename_file(temporary_path, &self.path)?;
        sync_parent(&self.path)
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Durably creates the file `path`, which must not exist, with `contents`.
pub fn create_file(path: &Path, access: Access, contents: impl AsRef<[u8]>) -> io::Result<()> {
    write_contents(path, access, contents.as_ref())?.commit_creation()
}

/// Durably creates or replaces the file `path` with `contents`.
pub fn replace_file(path: &Path, access: Access, contents: impl AsRef<[u8]>) -> io::Result<()> {
    write_contents(path, access, contents.as_ref())?.commit_replacement()
}

fn write_contents(path: &Path, access: Access, contents: &[u8]) -> io::Result<OutputFile> {
    let mut file = OutputFile::start_file(path, access)?;
    file.write_all(contents)?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn keep_existing_file_until_replacement_is_committed() {
        let directory = tempfile::tempdir().unwrap();
        let (path, link) = (directory.path().join("a"), directory.path().join("b"));
        create_file(&path, Access::Private, "old").unwrap();
        let error = create_file(&path, Access::Private, "new").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::AlreadyExists);
        drop(write_contents(&path, Access::Private, b"new").unwrap());
        assert_eq!(fs::read_to_string(&path).unwrap(), "old");
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);

        std::os::unix::fs::symlink(&path, &link).unwrap();
        replace_file(&link, Access::Private, "new").unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "new");
    }
}
