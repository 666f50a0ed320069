//! `view-reset report`: what survives on a voter, an observer or a retired replica.
//!
//! No voter fetches state from the last two, so their report comes with a backup, which `approve` restores.
//! If their state is damaged, it comes with a copy of their files, with which `approve` completes a split state.
//! So does that of a voter whose damaged state is of an earlier epoch.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_admin::view_reset::{Plan, Report, RestrictingWrite};
use heronfield_admin::{OfflineError, ReplicaFiles, StateInventory, copy_unverified_files};
use heronfield_console::progress::start_spinner;
use heronfield_files::{Access, create_file, create_private_directories, create_private_file};
use heronfield_protocol::{Checkpoint, Timestamp};
use heronfield_replica::{ReplicaConfig, open_data_directory};
use heronfield_storage::{FileSystem, OsFileSystem};
use serde_json::{Value, json};

use super::{LockedReplica, last_reset, saved_approvals};
use crate::backup::create_backup;
use crate::replica::locate_replica_files;

/// Marks an unverified copy of the state until its report exists.
const UNFINISHED_NAME: &str = "unfinished";
/// The most stored records with a restriction that a report includes.
const MAX_REPORTED_WRITE_COUNT: usize = 100_000;

/// The arguments of `view-reset report`.
#[derive(Debug, Args)]
pub struct ReportArguments {
    /// The replica's replica.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The file to create
    #[arg(long = "output", value_name = "FILE")]
    report_file: PathBuf,
    /// A copy of the directory `restrictions` beside the operator's operator.toml, or an empty one if
    /// there is none [default: that directory, if operator.toml is beside replica.toml]
    #[arg(long = "restrictions", value_name = "DIR")]
    restriction_directory: Option<PathBuf>,
    /// Another directory of archived segments to search for restrictions; repeatable
    #[arg(long = "archive", value_name = "DIR")]
    archives: Vec<PathBuf>,
}

pub(super) fn write_report(arguments: ReportArguments) -> Result<Value> {
    let (config_path, report_path) = (&arguments.config, &arguments.report_file);
    // Checked first, because a new report makes the earlier one unusable.
    ensure!(!report_path.exists(), "{} exists", report_path.display());
    for path in &arguments.archives {
        ensure!(
            path.is_dir(),
            "--archive {} is not a directory",
            path.display()
        );
    }
    let files = locate_replica_files(config_path)?;
    let approvals = saved_approvals::read_approvals(arguments.restriction_directory, config_path)?;
    let last_reset_number = last_reset::read_number(config_path, &files.committee)?;
    let config = ReplicaConfig::read_file(config_path)?;
    let keys = config.load_keys(&files.genesis)?;
    let key_epoch = keys.committee.get_epoch();
    let is_voter = key_epoch == files.committee.get_epoch() && !keys.index.is_observer();
    let (voter, _directory) = match is_voter {
        true => (Some(LockedReplica::open_replica(config_path)?), None),
        false => (
            None,
            Some(open_data_directory(
                &OsFileSystem,
                &config,
                &files.committee,
            )?),
        ),
    };
    let (inventory, loadable) = read_inventory(&files)?;
    let stored = loadable.and(inventory.get_certificate().cloned());
    // Every plan keeps the loadable state, so only later segments can be dropped.
    let first_number = loadable.map_or(0, |_| inventory.get_open_segment_number());
    let mut writes = read_restricting_writes(&files, &arguments.archives, first_number)?;
    let is_earlier_state_damaged = stored.is_none()
        && (inventory.get_certificate())
            .is_some_and(|stored| stored.statement.get_epoch() < files.committee.get_epoch());
    let backup = (!is_voter && files.get_state_path().exists() || is_earlier_state_damaged)
        .then(|| locate_source_backup(report_path, &files));
    backup.iter().try_for_each(remove_unfinished_copy)?;
    match &backup {
        Some(backup) if stored.is_some() => write_source_backup(&files, backup, config_path)?,
        Some(backup) => write_unverified_copy(&files, backup)?,
        None => {}
    }
    let mut report = match voter {
        Some(locked) => locked.replica.create_report(stored, rand::random())?,
        None => {
            let mut report = Report::from_source(&files.committee, keys.index, key_epoch);
            report.stored = stored;
            report
        }
    };
    if loadable.is_some() {
        let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
        report.last_sequence =
            inventory.read_last_sequence(&file_system, &files.genesis, &files.get_state_path())?;
    }
    report.reported_at = Timestamp::read_clock();
    report.last_reset_number = last_reset_number;
    report.has_saved_approvals = approvals.is_some();
    writes.extend(approvals.into_iter().flatten());
    (report.restricting_writes, report.inventory) = (writes, inventory);
    let contents = report.sign_report(&files.committee, &keys.tls_key);
    create_file(report_path, Access::Private, contents)
        .with_context(|| format!("cannot create {}", report_path.display()))?;
    let mut fields = json!({
        "index": report.index,
        "is_record_intact": report.is_record_intact,
        "checkpoint": report.stored.map(|stored| stored.statement.number),
        "block_count": report.blocks.len(),
    });
    if let Some(backup) = backup {
        remove_unfinished_marker(&backup)?;
        fields["state_directory"] = json!(backup.directory.display().to_string());
    }
    Ok(fields)
}

pub(super) fn locate_source_backup(report_path: &Path, files: &ReplicaFiles) -> ReplicaFiles {
    ReplicaFiles {
        directory: report_path.with_added_extension("state"),
        ..files.clone()
    }
}

/// A backup that lacks payment details still holds every transfer.
fn write_source_backup(
    files: &ReplicaFiles,
    backup: &ReplicaFiles,
    config_path: &Path,
) -> Result<()> {
    match create_backup(files, backup, config_path) {
        Err(error) if matches!(error.downcast_ref(), Some(OfflineError::MissingDetails(_))) => {
            tracing::warn!("{error:#}");
            Ok(())
        }
        result => result.map(drop),
    }
}

/// Empties the directory of `copy` if a failed or killed `report` has left it. The marker is removed last.
fn remove_unfinished_copy(copy: &ReplicaFiles) -> Result<()> {
    let state_path = copy.get_state_path();
    if copy.directory.join(UNFINISHED_NAME).exists() && state_path.exists() {
        fs::remove_dir_all(&state_path)
            .with_context(|| format!("cannot remove {}", state_path.display()))?;
    }
    remove_unfinished_marker(copy)
}

fn remove_unfinished_marker(copy: &ReplicaFiles) -> Result<()> {
    match OsFileSystem.remove_file(&copy.directory.join(UNFINISHED_NAME)) {
        Err(error) if error.is_not_found() => Ok(()),
        result => Ok(result.and_then(|()| OsFileSystem.sync_directory(&copy.directory))?),
    }
}

fn write_unverified_copy(files: &ReplicaFiles, copy: &ReplicaFiles) -> Result<()> {
    let _spinner = start_spinner("Copying the state");
    let (file_system, path): (Arc<dyn FileSystem>, _) = (Arc::new(OsFileSystem), &copy.directory);
    // A finished copy or a backup may have files that this replica has lost since.
    ensure!(
        !path.exists() || file_system.list_directory(path)?.is_empty(),
        "{} has the files of an earlier report; keep them, and choose another --output",
        path.display()
    );
    create_private_directories(path)
        .and_then(|()| create_private_file(&path.join(UNFINISHED_NAME))?.sync_all())
        .with_context(|| format!("cannot create {}", path.display()))?;
    Ok(copy_unverified_files(
        &file_system,
        &files.get_state_path(),
        &copy.get_state_path(),
    )?)
}

/// Returns a backup of the state that `plan` keeps, if one is beside its report. `paths` are those of `reports`.
pub(super) fn find_source_backup(
    plan: &Plan,
    reports: &[Report],
    paths: &[PathBuf],
    files: &ReplicaFiles,
) -> Result<Option<ReplicaFiles>> {
    let kept_state = plan.get_kept_state();
    let Some(backup) = std::iter::zip(reports, paths)
        .filter(|(report, _)| report.has_state(&kept_state))
        .map(|(_, path)| locate_source_backup(path, files))
        .find(|backup| backup.directory.exists())
    else {
        return Ok(None);
    };
    let checkpoint = backup.read_state(&[], |state| Ok(state.get_checkpoint()))?;
    ensure!(
        checkpoint.state_root == kept_state.state_root
            && (checkpoint == kept_state || checkpoint.get_epoch() < kept_state.get_epoch()),
        "{} has checkpoint={}, which is not that of its report",
        backup.directory.display(),
        checkpoint.number
    );
    Ok(Some(backup))
}

/// Searches the state, the replica's archive and `archives` from segment `first_number` on.
fn read_restricting_writes(
    files: &ReplicaFiles,
    archives: &[PathBuf],
    first_number: u64,
) -> Result<Vec<RestrictingWrite>> {
    let _spinner = start_spinner("Searching the history for restrictions");
    let file_system: Arc<dyn FileSystem> = Arc::new(files.build_timeout_file_system());
    let select_writes = |path: &Path| {
        StateInventory::select_records(
            &file_system,
            &files.genesis,
            path,
            first_number,
            MAX_REPORTED_WRITE_COUNT,
            RestrictingWrite::from_record,
        )
        .with_context(|| format!("cannot search {} for restrictions", path.display()))
    };
    let mut writes = select_writes(&files.get_state_path())?;
    for path in archives {
        writes.extend(select_writes(path)?);
    }
    // A replica runs without its archive, so the loss of that volume must not prevent a reset.
    match files
        .verify_archive_mount()
        .and_then(|()| select_writes(&files.get_archive_path()))
    {
        Ok(archived_writes) => writes.extend(archived_writes),
        Err(error) => tracing::warn!("the report lacks the restrictions in the archive: {error:#}"),
    }
    writes.sort_by(|first, second| second.cmp(first));
    writes.dedup();
    writes.truncate(MAX_REPORTED_WRITE_COUNT);
    Ok(writes)
}

/// Returns the intact files, and the stored checkpoint, of any epoch, if the replica can load it without a peer.
pub(super) fn read_inventory(files: &ReplicaFiles) -> Result<(StateInventory, Option<Checkpoint>)> {
    let _spinner = start_spinner("Verifying the state");
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    let (genesis, committee, path) = (&files.genesis, &files.committee, files.get_state_path());
    let inventory = StateInventory::read_directory(&file_system, genesis, committee, &path)
        .with_context(|| format!("state in {}", files.directory.display()))?;
    let loadable = inventory
        .find_loadable_checkpoint(genesis, committee)
        .inspect_err(|name| {
            tracing::warn!(
                "{} is missing or does not match the certificate; the reset can start from this \
                 replica's state only if another report has that file",
                path.join(name).display()
            )
        });
    Ok((inventory, loadable.ok().flatten()))
}
