//! Access to a replica's stored state from outside its process.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use heronfield_protocol::{Committee, Digest, Genesis};
use heronfield_state_files::epochs::read_committee;
use heronfield_storage::{
    DataDirectory, FileSystem, OsFileSystem, TimeoutFileSystem, VolumeMarker,
};

use crate::{OfflineError, StoredState};

/// How often a read is attempted while a running replica replaces the files.
const ATTEMPT_COUNT: usize = 3;
pub(crate) const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// There is one marker for each volume that has held a backup or a store.
const DESTINATION_MARKER_PREFIX: &str = "destination-";

/// A data directory or a backup, with the genesis file that authenticates it.
#[derive(Clone)]
pub struct ReplicaFiles {
    /// The genesis file of the network.
    pub genesis: Genesis,
    /// Its replicas.
    pub committee: Committee,
    /// The data directory or the backup.
    pub directory: PathBuf,
}

impl ReplicaFiles {
    /// Performs no I/O.
    pub fn new(genesis: Genesis, directory: PathBuf) -> Self {
        Self {
            committee: genesis.build_committee(),
            genesis,
            directory,
        }
    }

    /// Returns the state directory.
    pub fn get_state_path(&self) -> PathBuf {
        self.directory.join("state")
    }

    /// Returns the newest committee that the state directory alone proves.
    pub fn read_stored_committee(&self) -> Result<Committee> {
        Ok(read_committee(
            &OsFileSystem,
            &self.get_state_path(),
            &self.genesis.build_committee(),
        )?)
    }

    /// Returns the directory of the archive.
    pub fn get_archive_path(&self) -> PathBuf {
        self.directory.join("archive")
    }

    /// Returns the directory in which a backup keeps the expired segments that the archive lacked.
    pub fn get_unarchived_path(&self) -> PathBuf {
        self.directory.join("unarchived")
    }

    /// Fails if the volume of the archive is not mounted.
    pub fn verify_archive_mount(&self) -> Result<()> {
        let [.., marker] = DataDirectory::build_volume_markers(&self.directory);
        Ok(marker.verify_mount()?)
    }

    /// Fails if `directory`, a backup or a store of this replica, lies below the mount point of an
    /// earlier one and nothing is mounted there. Otherwise records its present mount point.
    pub fn verify_destination_mount(&self, directory: &Path) -> Result<()> {
        let build_marker = |name: &str| VolumeMarker {
            path: self.directory.join(name),
            directory: directory.to_owned(),
        };
        let mount_point = build_marker(DESTINATION_MARKER_PREFIX).find_mount_point();
        for name in OsFileSystem.list_directory(&self.directory)? {
            if name.starts_with(DESTINATION_MARKER_PREFIX) && name.ends_with(".volume") {
                build_marker(&name).verify_mount()?;
            }
        }
        if let Some(mount_point) = mount_point {
            let bytes = mount_point.as_os_str().as_encoded_bytes();
            let hash = hex::encode(&Digest::hash_bytes("heronfield/destination", bytes).0[..8]);
            let marker = build_marker(&format!("{DESTINATION_MARKER_PREFIX}{hash}.volume"));
            // A full or read-only data directory must not prevent a backup or pruning.
            if let Err(error) = marker.record_mount() {
                tracing::warn!(%error, "cannot record the mount point of the destination");
            }
        }
        Ok(())
    }

    /// Returns the free space that a command must leave in `destination`: `low_disk_bytes` on the volume of the
    /// state or of the log, whose filling would stop the replica, and otherwise none.
    pub fn select_reserved_bytes(&self, destination: &Path, low_disk_bytes: u64) -> u64 {
        let get_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
        let devices =
            [self.get_state_path(), self.directory.join("wal")].map(|path| get_device(&path));
        match get_device(destination) {
            device @ Some(_) if devices.contains(&device) => low_disk_bytes,
            _ => 0,
        }
    }

    /// Returns a file system whose calls on the archive fail instead of hanging.
    pub fn build_timeout_file_system(&self) -> TimeoutFileSystem {
        TimeoutFileSystem::new(
            Arc::new(OsFileSystem),
            self.get_archive_path(),
            ARCHIVE_TIMEOUT,
        )
    }

    /// Returns a checkpoint that authenticates the archive, also while a transfer replaces the state.
    pub fn read_archive_state(&self) -> Result<StoredState> {
        let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
        let (state_path, archive_path) = (self.get_state_path(), self.get_archive_path());
        StoredState::open_for_archive(
            &file_system,
            &self.genesis,
            &self.committee,
            &state_path,
            &[&archive_path],
        )
        .with_context(|| format!("state in {}", self.directory.display()))
    }

    /// Verifies the stored checkpoint and passes it to `read`, with the archive and `extra_archives`.
    ///
    /// A running replica may remove a file of that checkpoint. `read` is then repeated on a newer one.
    pub fn read_state<T>(
        &self,
        extra_archives: &[PathBuf],
        mut read: impl FnMut(StoredState) -> Result<T, OfflineError>,
    ) -> Result<T> {
        let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
        let (state_path, archive_path) = (self.get_state_path(), self.get_archive_path());
        let unarchived_path = self.get_unarchived_path();
        let archives = Vec::from_iter(
            [&archive_path, &unarchived_path]
                .into_iter()
                .chain(extra_archives)
                .map(PathBuf::as_path),
        );
        let mut attempt = || {
            StoredState::open_directory(
                &file_system,
                &self.genesis,
                &self.committee,
                &state_path,
                &archives,
            )
            .and_then(&mut read)
        };
        let mut result = attempt();
        for _ in 1..ATTEMPT_COUNT {
            if matches!(result, Err(OfflineError::BadFile(_))) {
                result = attempt();
            }
        }
        result.with_context(|| format!("state in {}", self.directory.display()))
    }
}
