//! A replica's data directory.
//!
//! ```text
//! lock       held while a process uses the directory
//! identity   format version, cluster id and replica index
//! unfinished empty; from the start of an initialization until its end or the first use
//! *.volume   the mount point of a subdirectory that is on another volume
//! wal/       the write-ahead log
//! state/     base images and history
//! archive/   history that has left the state
//! ```

use std::fmt::{self, Display};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChecksummedFile, FileLock, FileSystem, IoError, VolumeMarker, Wal, create_directory_durably,
    read_checksummed_file, replace_checksummed_file, replace_file, wal,
};

/// Every version has the layout of version 1, and may hold blocks and records of the rules up to the same
/// version. Opening a directory raises its version, so that an older program refuses it before reading those.
const FORMAT_VERSION: u32 = 4;
const LOCK_NAME: &str = "lock";
const IDENTITY_NAME: &str = "identity";
const UNFINISHED_NAME: &str = "unfinished";
const WAL_NAME: &str = "wal";
const STATE_NAME: &str = "state";
const ARCHIVE_NAME: &str = "archive";

/// The replica that a data directory belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    /// The id of the cluster.
    pub cluster_id: [u8; 32],
    /// The index of the replica in the cluster.
    pub replica_index: u32,
}

impl Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cluster_id = hex::encode(self.cluster_id);
        let replica_index = self.replica_index;
        write!(formatter, "replica {replica_index} of cluster {cluster_id}")
    }
}

/// Why a data directory cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum DataDirectoryError {
    #[error("data directory {} is in use by another process", path.display())]
    Locked { path: PathBuf },
    #[error("data directory {} belongs to {actual}, not to {expected}", path.display())]
    ForeignIdentity {
        path: PathBuf,
        expected: Identity,
        actual: Identity,
    },
    #[error(
        "data directory {} has format version {version}, but this program supports 1 to {FORMAT_VERSION}",
        path.display()
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error(
        "cannot initialize data directory {}: it already contains {entry_name:?}",
        path.display()
    )]
    NotEmpty { path: PathBuf, entry_name: String },
    #[error(
        "cannot initialize data directory {}: its WAL holds a voting record that has been used, or is of another genesis file",
        path.display()
    )]
    UsedWal { path: PathBuf },
    #[error(transparent)]
    Io(#[from] IoError),
}

/// An open data directory. It stays locked until this value is dropped.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    was_adopted: bool,
    _lock: Box<dyn FileLock>,
}

impl DataDirectory {
    /// Initializes the directory `path` for a new replica. The caller then creates the WAL, and
    /// may repeat both until it calls [`Self::finish_creation`].
    ///
    /// Refuses a directory that has an identity file or a WAL, since creating a WAL there would
    /// erase a voting record. `first_append` is that of the new WAL.
    pub fn create_for_replica(
        file_system: &dyn FileSystem,
        path: &Path,
        identity: Identity,
        first_append: &[u8],
    ) -> Result<Self, DataDirectoryError> {
        let directory = Self::lock_directory(file_system, path)?;
        Self::verify_unused(file_system, path, first_append)?;
        replace_file(file_system, &path.join(UNFINISHED_NAME), &[])?;
        directory.write_identity(file_system, identity)?;
        directory.create_subdirectories(file_system)?;
        Ok(directory)
    }

    /// Prevents another [`Self::create_for_replica`]. Opening the directory does so too, before any vote.
    pub fn finish_creation(&self, file_system: &dyn FileSystem) -> Result<(), IoError> {
        if file_system
            .list_directory(&self.path)?
            .iter()
            .any(|name| name == UNFINISHED_NAME)
        {
            file_system.remove_file(&self.path.join(UNFINISHED_NAME))?;
            file_system.sync_directory(&self.path)?;
        }
        Ok(())
    }

    /// Fails if the existing directory `path` has an identity or a WAL, unless its creation is unfinished
    /// and the WAL holds nothing but `first_append`.
    pub fn verify_unused(
        file_system: &dyn FileSystem,
        path: &Path,
        first_append: &[u8],
    ) -> Result<(), DataDirectoryError> {
        let entry_names = file_system.list_directory(path)?;
        if entry_names.iter().any(|name| name == UNFINISHED_NAME) {
            return match Wal::is_unused(file_system, &path.join(WAL_NAME), first_append)? {
                true => Ok(()),
                false => Err(DataDirectoryError::UsedWal { path: path.into() }),
            };
        }
        match entry_names
            .into_iter()
            .find(|name| name == IDENTITY_NAME || name == WAL_NAME)
        {
            Some(entry_name) => Err(DataDirectoryError::NotEmpty {
                path: path.into(),
                entry_name,
            }),
            None => Ok(()),
        }
    }

    /// Opens the directory `path` of the replica `identity`.
    ///
    /// A directory that is missing, or whose identity file is missing or damaged, is adopted as a
    /// lost disk. A WAL in it may be another replica's, so [`Wal::open_log`] then
    /// reports a loss. The state is kept, because it is verified against a certificate before use.
    pub fn open_for_replica(
        file_system: &dyn FileSystem,
        path: &Path,
        identity: Identity,
    ) -> Result<Self, DataDirectoryError> {
        let mut directory = Self::lock_directory(file_system, path)?;
        let read_identity = |max_version| {
            read_checksummed_file::<Identity>(file_system, &path.join(IDENTITY_NAME), max_version)
        };
        match read_identity(FORMAT_VERSION)? {
            ChecksummedFile::Intact(actual) if actual == identity => {
                if read_identity(FORMAT_VERSION - 1)?
                    != ChecksummedFile::UnsupportedVersion(FORMAT_VERSION)
                {
                    directory.write_identity(file_system, identity)?;
                }
            }
            ChecksummedFile::Intact(actual) => {
                return Err(DataDirectoryError::ForeignIdentity {
                    path: directory.path,
                    expected: identity,
                    actual,
                });
            }
            ChecksummedFile::UnsupportedVersion(version) => {
                let path = directory.path;
                return Err(DataDirectoryError::UnsupportedVersion { path, version });
            }
            ChecksummedFile::Missing | ChecksummedFile::Damaged => {
                wal::invalidate_wal(file_system, &directory.get_wal_path())?;
                directory.write_identity(file_system, identity)?;
                directory.was_adopted = true;
            }
        }
        directory.finish_creation(file_system)?;
        directory.create_subdirectories(file_system)?;
        Ok(directory)
    }

    /// Returns whether [`DataDirectory::open_for_replica`] adopted the directory as a lost disk.
    pub fn was_adopted(&self) -> bool {
        self.was_adopted
    }

    /// Returns the markers of the WAL, the state and the archive of the data directory `path`.
    pub fn build_volume_markers(path: &Path) -> [VolumeMarker; 3] {
        [WAL_NAME, STATE_NAME, ARCHIVE_NAME].map(|name| VolumeMarker {
            path: path.join(name).with_extension("volume"),
            directory: path.join(name),
        })
    }

    /// Returns the state directory of the data directory `path`, which need not be open.
    pub fn locate_state(path: &Path) -> PathBuf {
        path.join(STATE_NAME)
    }

    /// Returns the directory of the write-ahead log.
    pub fn get_wal_path(&self) -> PathBuf {
        self.path.join(WAL_NAME)
    }

    /// Returns the directory of the base images and the history.
    pub fn get_state_path(&self) -> PathBuf {
        self.path.join(STATE_NAME)
    }

    /// Returns the directory of the history that has left the state.
    pub fn get_archive_path(&self) -> PathBuf {
        self.path.join(ARCHIVE_NAME)
    }

    fn lock_directory(
        file_system: &dyn FileSystem,
        path: &Path,
    ) -> Result<Self, DataDirectoryError> {
        create_directory_durably(file_system, path)?;
        let path = path.to_owned();
        match file_system.lock_file(&path.join(LOCK_NAME)) {
            Ok(lock) => Ok(Self {
                path,
                was_adopted: false,
                _lock: lock,
            }),
            Err(error) if error.cause.kind() == ErrorKind::WouldBlock => {
                Err(DataDirectoryError::Locked { path })
            }
            Err(error) => Err(error.into()),
        }
    }

    fn write_identity(
        &self,
        file_system: &dyn FileSystem,
        identity: Identity,
    ) -> Result<(), IoError> {
        let path = self.path.join(IDENTITY_NAME);
        replace_checksummed_file(file_system, &path, FORMAT_VERSION, &identity)
    }

    /// Also syncs an identity file that a killed process renamed but did not sync.
    fn create_subdirectories(&self, file_system: &dyn FileSystem) -> Result<(), IoError> {
        for name in [WAL_NAME, STATE_NAME] {
            file_system.create_directory(&self.path.join(name))?;
        }
        // An existing entry may be a mount that is missing or hangs, which a replica can run without.
        let entry_names = file_system.list_directory(&self.path)?;
        if !entry_names.iter().any(|name| name == ARCHIVE_NAME) {
            file_system.create_directory(&self.get_archive_path())?;
        }
        file_system.sync_directory(&self.path)
    }
}
