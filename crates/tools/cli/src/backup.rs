//! `backup`: a verified copy of one certified checkpoint, in `DIR/state`, and of the expired
//! segments that the archive still lacks, in `DIR/unarchived`.
//!
//! A backup holds no key and no voting record. A restored copy of a voting record would be out of
//! date, so a restored replica starts without one and takes its fence from its peers.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use heronfield_admin::archive::ensure_outside;
use heronfield_admin::{OfflineError, ReplicaFiles, StoredState};
use heronfield_console::Output;
use heronfield_console::progress::DeferredProgress;
use heronfield_files::restrict_directory;
use heronfield_formats::time::format_time;
use heronfield_protocol::Checkpoint;
use heronfield_replica::{ArchivePolicy, ReplicaConfig, open_data_directory};
use heronfield_storage::{FileSystem, OsFileSystem, create_directory_durably};
use serde_json::json;

use crate::archive::get_low_disk_bytes;
use crate::replica::locate_replica_files;

const LOCK_NAME: &str = "backup.lock";

/// The subcommands of `backup`.
#[derive(Debug, Subcommand)]
pub enum BackupCommand {
    /// Copy the newest certified checkpoint while the replica runs; over an earlier backup, only the changes
    ///
    /// `unarchived` in the backup has the expired segments that the archive has not received yet; a restore gives
    /// them to it. A newer checkpoint,
    /// another cluster's or a history that a view reset has dropped is never replaced. To replace a backup from
    /// before a reset, its last segment must be in the replica's state or archive.
    #[command(
        after_help = "Example:\n  heronfield backup create /mnt/backup --config replica.toml"
    )]
    Create(BackupArguments),
    /// Verify a backup and copy it into the data directory of a stopped replica
    ///
    /// It changes nothing if `state` lacks space, or has a newer checkpoint, another cluster's or a history that a
    /// view reset has dropped.
    #[command(
        after_help = "Example:\n  heronfield backup restore /mnt/backup --config replica.toml"
    )]
    Restore(BackupArguments),
}

/// The arguments of `backup create` and `backup restore`.
#[derive(Debug, Args)]
pub struct BackupArguments {
    /// The directory of the backup
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The replica's replica.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl BackupCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        let (Self::Create(arguments) | Self::Restore(arguments)) = &self;
        let replica = locate_replica_files(&arguments.config)?;
        let backup = ReplicaFiles {
            directory: arguments.directory.clone(),
            ..replica.clone()
        };
        let checkpoint = match self {
            Self::Create(arguments) => create_backup(&replica, &backup, &arguments.config)?,
            Self::Restore(arguments) => restore_backup(&backup, &replica, &arguments.config)?,
        };
        output.print_fields(&json!({
            "checkpoint": checkpoint.number,
            "timestamp": format_time(checkpoint.timestamp).to_string(),
            "state_root": checkpoint.state_root,
        }))
    }
}

/// Returns the path of the replica's archive, if `config` keeps one.
fn find_archive_path(replica: &ReplicaFiles, config: &ReplicaConfig) -> Option<PathBuf> {
    (config.archive == ArchivePolicy::Keep).then(|| replica.get_archive_path())
}

pub(crate) fn create_backup(
    replica: &ReplicaFiles,
    backup: &ReplicaFiles,
    config_path: &Path,
) -> Result<Checkpoint> {
    let config = ReplicaConfig::read_file(config_path)?;
    let archive_path = find_archive_path(replica, &config);
    let directory = &backup.directory;
    replica.verify_destination_mount(directory)?;
    create_directory_durably(&OsFileSystem, directory)?;
    let names = OsFileSystem.list_directory(directory)?;
    ensure!(
        names.iter().any(|name| name == LOCK_NAME) || names.iter().all(|name| name == "lost+found"),
        "{} is neither empty nor an earlier backup",
        directory.display()
    );
    ensure_separate_backup(backup, replica)?;
    let _lock = OsFileSystem
        .lock_file(&directory.join(LOCK_NAME))
        .with_context(|| {
            format!(
                "another process may be writing the backup {}",
                directory.display()
            )
        })?;
    restrict_backup(backup);
    let reserved_bytes = replica.select_reserved_bytes(directory, get_low_disk_bytes(&config));
    copy_state(replica, |state, report_progress| {
        let state = state.with_reserved_bytes(reserved_bytes);
        let result = state.write_backup(&backup.get_state_path(), report_progress);
        if matches!(result, Ok(()) | Err(OfflineError::MissingDetails(_))) {
            state
                .copy_unarchived_segments(&backup.get_unarchived_path(), archive_path.as_deref())?;
        }
        result
    })
}

/// Makes the files of `backup` private, if its directory is one that `backup create` has written.
pub(crate) fn restrict_backup(backup: &ReplicaFiles) {
    if !backup.directory.join(LOCK_NAME).exists() {
        return;
    }
    for path in [
        backup.directory.clone(),
        backup.get_state_path(),
        backup.get_unarchived_path(),
    ] {
        if path.exists()
            && let Err(error) = restrict_directory(&path)
        {
            tracing::warn!(%error, path = %path.display(), "cannot make the backup private");
        }
    }
}

/// A backup removes the segments that its checkpoint does not need, which may not be archived yet.
fn ensure_separate_backup(backup: &ReplicaFiles, replica: &ReplicaFiles) -> Result<()> {
    let paths = [backup.get_state_path(), backup.get_unarchived_path()];
    for path in paths.into_iter().filter(|path| path.exists()) {
        ensure_outside(&path, &replica.get_state_path())?;
        let archive_path = replica.get_archive_path();
        // The backup responds, so it is not inside an archive that does not.
        let probe = replica
            .build_timeout_file_system()
            .get_free_space(&archive_path);
        if !probe.is_err_and(|error| error.is_unreachable()) {
            ensure_outside(&path, &archive_path)?;
        }
    }
    Ok(())
}

pub(crate) fn restore_backup(
    backup: &ReplicaFiles,
    replica: &ReplicaFiles,
    config_path: &Path,
) -> Result<Checkpoint> {
    // Checked first, so that a wrong path leaves the data directory untouched.
    backup.read_state(&[], |_| Ok(()))?;
    ensure_separate_backup(backup, replica)?;
    restrict_backup(backup);
    let config = ReplicaConfig::read_file(config_path)?;
    let _lock = open_data_directory(&OsFileSystem, &config, &replica.committee)?;
    let archive_path = find_archive_path(replica, &config);
    if archive_path.is_some() {
        replica.verify_archive_mount()?;
    }
    copy_state(backup, |state, report_progress| {
        state.restore_state(
            &replica.get_state_path(),
            archive_path.as_deref(),
            report_progress,
        )?;
        archive_path.iter().try_for_each(|path| {
            state.restore_unarchived_segments(&backup.get_unarchived_path(), path)
        })
    })
}

/// Passes the state of `source` to `write_copy`, with a function that shows its progress.
fn copy_state(
    source: &ReplicaFiles,
    write_copy: impl Fn(StoredState, &dyn Fn(u64, u64)) -> Result<(), OfflineError>,
) -> Result<Checkpoint> {
    let progress = DeferredProgress::start_spinner("Copying the base image", "Copying segments");
    source.read_state(&[], |state| {
        let checkpoint = state.get_checkpoint();
        write_copy(state, &|copied_count, segment_count| {
            progress.set_counts(copied_count, segment_count)
        })?;
        Ok(checkpoint)
    })
}
