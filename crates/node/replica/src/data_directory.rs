//! Creates and opens the data directory that a replica's configuration names.

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use heronfield_consensus_stage::{VotingRecord, create_voting_record, encode_first_append};
use heronfield_files::{create_private_directories, restrict_directory, transfer_empty_directory};
use heronfield_membership::FoundingMarker;
use heronfield_protocol::Committee;
use heronfield_storage::{
    DataDirectory, DataDirectoryError, FileSystem, Identity, IoError, OsFileSystem, VolumeMarker,
};

use crate::{ReplicaConfig, ReplicaError};

/// The longest that a start waits for the archive, which may be a network mount.
const RESTRICTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Creates the data directory of a founder. Its voting record is lost unless `is_key_unused`.
/// The directory stays locked until the result is dropped.
pub fn initialize_data_directory(
    config: &ReplicaConfig,
    committee: &Committee,
    is_key_unused: bool,
) -> Result<DataDirectory, ReplicaError> {
    let record = match is_key_unused {
        true => VotingRecord::new_unused(committee),
        false => VotingRecord::new_lost(committee),
    };
    let (file_system, identity) = (Arc::new(OsFileSystem), build_identity(config, committee));
    verify_required_mounts(config).map_err(DataDirectoryError::from)?;
    prepare_top_directory(config);
    let directory = DataDirectory::create_for_replica(
        &*file_system,
        &config.data_directory,
        identity,
        &encode_first_append(&record),
    )?;

    create_voting_record(
        file_system,
        &directory.get_wal_path(),
        config.wal.build_config(),
        &record,
    )
    .map_err(ReplicaError::WalCreation)?;
    build_volume_markers(config).iter().for_each(record_mount);
    Ok(directory)
}

/// Fails if `path` holds more than an interrupted [`initialize_data_directory`] leaves. Returns the `is_key_unused` of
/// that call, if it has written the voting record. Changes nothing.
pub fn verify_unused_directory(
    path: &Path,
    committee: &Committee,
) -> Result<Option<bool>, DataDirectoryError> {
    if !path.exists() {
        return Ok(None);
    }
    let records = [VotingRecord::new_unused, VotingRecord::new_lost];
    match records.map(|create_record| {
        DataDirectory::verify_unused(
            &OsFileSystem,
            path,
            &encode_first_append(&create_record(committee)),
        )
    }) {
        [Err(error), Err(_)] => Err(error),
        [Ok(()), Ok(())] => Ok(None),
        [unused_result, _] => Ok(Some(unused_result.is_ok())),
    }
}

/// Locks the data directory until the result is dropped. It never creates a voting record.
/// Everything that signs with the consensus key calls this first, so the key no longer counts as unused.
pub fn open_data_directory(
    file_system: &dyn FileSystem,
    config: &ReplicaConfig,
    committee: &Committee,
) -> Result<DataDirectory, ReplicaError> {
    let identity = build_identity(config, committee);
    verify_required_mounts(config).map_err(DataDirectoryError::from)?;
    prepare_top_directory(config);
    let directory = DataDirectory::open_for_replica(file_system, &config.data_directory, identity)?;
    FoundingMarker::delete_unused(&config.consensus_key_file, committee)
        .map_err(ReplicaError::FoundingMarker)?;
    for path in [directory.get_wal_path(), directory.get_state_path()] {
        warn_on_error(&path, restrict_directory(&path));
    }
    let [required_markers @ .., archive_marker] = build_volume_markers(config);
    required_markers.iter().for_each(record_mount);
    warn_on_error(
        &directory.get_archive_path(),
        prepare_archive(archive_marker),
    );
    Ok(directory)
}

/// Returns the markers of the data directory, the WAL, the state and the archive. The first lies beside
/// the consensus key, which outlives the data directory.
fn build_volume_markers(config: &ReplicaConfig) -> [VolumeMarker; 4] {
    let [wal, state, archive] = DataDirectory::build_volume_markers(&config.data_directory);
    let data = VolumeMarker {
        path: config.consensus_key_file.with_file_name("data.volume"),
        directory: config.data_directory.clone(),
    };
    [data, wal, state, archive]
}

/// Fails if a volume is not mounted, except that of the archive, without which a replica can run.
fn verify_required_mounts(config: &ReplicaConfig) -> Result<(), IoError> {
    let [required_markers @ .., _] = build_volume_markers(config);
    required_markers
        .iter()
        .try_for_each(VolumeMarker::verify_mount)
}

/// The directory of the keys may be read-only.
fn record_mount(marker: &VolumeMarker) {
    if let Err(error) = marker.record_mount() {
        tracing::warn!(%error, directory = %marker.directory.display(), "cannot record the mount point");
    }
}

/// Records the archive's mount point and makes it private. After [`RESTRICTION_TIMEOUT`] that goes on in the background.
fn prepare_archive(marker: VolumeMarker) -> io::Result<()> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().spawn(move || {
        record_mount(&marker);
        sender.send(restrict_directory(&marker.directory))
    })?;
    receiver
        .recv_timeout(RESTRICTION_TIMEOUT)
        .map_err(|_| io::ErrorKind::TimedOut)?
}

/// Makes the data directory private. If root creates it, it belongs to the owner of the replica's key.
fn prepare_top_directory(config: &ReplicaConfig) {
    let path = &config.data_directory;
    // The caller's next step reports a directory that cannot be created.
    if create_private_directories(path).is_ok() {
        warn_on_error(
            path,
            transfer_empty_directory(path, &config.consensus_key_file),
        );
        warn_on_error(path, restrict_directory(path));
    }
}

/// Only a directory's owner can change its mode, and a replica must also run on another's volume.
fn warn_on_error(path: &Path, result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, path = %path.display(), "cannot make the directory private to the replica's user");
    }
}

fn build_identity(config: &ReplicaConfig, committee: &Committee) -> Identity {
    Identity {
        cluster_id: committee.get_cluster_id().0.0,
        replica_index: config.index.0.into(),
    }
}
