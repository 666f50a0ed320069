//! `archive export`: copies the archive to a store, and prunes what the store holds.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use heronfield_console::Output;
use heronfield_console::progress::start_item_progress;
use heronfield_replica::{ArchivePolicy, ReplicaConfig};
use heronfield_state::{ArchiveInventory, StoredState, format_index_name, format_segment_name};
use heronfield_storage::{FileSystem, OsFileSystem};

use super::overlap::ensure_separate_storage;
use super::store::{DirectoryStore, Store};
use super::{CLUSTER_ID_NAME, ExportArguments, Summary, read_intact_segment, write_segment};
use crate::replica_files::ReplicaFiles;

pub fn run_export(arguments: &ExportArguments, output: &Output) -> Result<()> {
    if arguments.follow.is_some() {
        heronfield_console::system::ignore_reload_signals()?;
    }
    let files = ReplicaFiles::read_config(&arguments.config)?;
    let policy = ReplicaConfig::read_file(&arguments.config)?.archive;
    let store = arguments.store.open_for_export(&files.directory)?;
    let source = format!("{} and in the store", files.get_archive_path().display());
    loop {
        let result = export_segments(&files, policy, &*store, arguments.prune_above)
            .and_then(|summary| summary.print_summary(&source, output));
        let Some(interval) = arguments.follow else {
            return result;
        };
        if let Err(error) = result {
            tracing::error!("{error:#}");
        }
        std::thread::sleep(interval);
    }
}

fn export_segments(
    files: &ReplicaFiles,
    policy: ArchivePolicy,
    store: &dyn Store,
    size_limit: Option<ByteSize>,
) -> Result<Summary> {
    let archive = DirectoryStore(files.get_archive_path());
    if size_limit.is_some() {
        ensure_separate_storage(store, &archive)?;
    }
    let state = files.read_state(&[], Ok)?;
    let mut inventory = ArchiveInventory::read_directories(
        &(Arc::new(OsFileSystem) as Arc<dyn FileSystem>),
        &files.get_state_path(),
        &archive.0,
        state.get_first_stored_segment(),
    )?;
    claim_store(store, files)?;
    let stored_numbers = store.list_segments()?;
    let gaps = inventory.find_gaps();
    let lost_numbers = (inventory.find_pruned_segments().into_iter().flatten())
        .filter(|number| !stored_numbers.contains(number));
    let mut numbers = BTreeSet::from_iter(inventory.list_archived_segments());
    if policy == ArchivePolicy::Keep {
        numbers.extend(gaps.iter().cloned().flatten());
    }
    let summary = state.get_summary();
    let mean_segment_bytes = summary.history_bytes.div_ceil(summary.record_count.max(1))
        * files.genesis.parameters.segment_record_count;
    let first_kept_number = match size_limit {
        Some(limit) => find_first_kept_segment(&archive.0, &numbers, mean_segment_bytes, limit)?,
        None => 0,
    };
    numbers.retain(|number| *number < first_kept_number || !stored_numbers.contains(number));

    // The replica would fetch these only for the next export to prune them.
    let is_exported_gap = |number: &u64| gaps.contains(number) && stored_numbers.contains(number);
    let exported_gaps = Vec::from_iter(numbers.extract_if(.., is_exported_gap));
    if !exported_gaps.is_empty() {
        record_pruned_segments(&mut inventory, files, &exported_gaps)?;
    }

    let progress = start_item_progress("Exporting segments", numbers.len() as u64);
    let mut summary = Summary::default();
    for number in progress.wrap_iter(numbers.into_iter()) {
        if gaps.contains(&number) || !copy_segment(&state, &archive, store, number, &mut summary)? {
            summary.failed_segments.push(number);
        } else if number < first_kept_number {
            record_pruned_segments(&mut inventory, files, &[number])?;
            archive.remove_object(&format_segment_name(number))?;
            archive.remove_object(&format_index_name(number))?;
            summary.pruned_count += 1;
        }
    }
    summary.failed_segments.extend(lost_numbers);
    summary.failed_segments.sort_unstable();
    Ok(summary)
}

/// Gives `store` an intact copy of its own of segment `number`. Returns false if there is no source.
fn copy_segment(
    state: &StoredState,
    archive: &DirectoryStore,
    store: &dyn Store,
    number: u64,
    summary: &mut Summary,
) -> Result<bool> {
    let name = format_segment_name(number);
    let contents = match read_intact_segment(state, store, number)? {
        Some(_) if !store.is_link(&name, &archive.0.join(&name))? => return Ok(true),
        None => read_intact_segment(state, archive, number)?,
        contents => contents,
    };
    if let Some(contents) = &contents {
        write_segment(store, number, contents)?;
        summary.copied_count += 1;
    }
    Ok(contents.is_some())
}

fn record_pruned_segments(
    inventory: &mut ArchiveInventory,
    files: &ReplicaFiles,
    numbers: &[u64],
) -> Result<()> {
    match inventory.record_pruned_segments(numbers) {
        // Pruning is the remedy for a full disk. A later call or export records `numbers`.
        Err(error) if error.cause.kind() == ErrorKind::StorageFull => return Ok(()),
        result => result?,
    }
    // The replica must be able to read the list that root has written.
    let (path, owner_id) = (
        inventory.get_pruned_list_path(),
        files.get_state_path().metadata()?.uid(),
    );
    lchown(&path, Some(owner_id), None).with_context(|| {
        format!(
            "cannot give {} to user {owner_id}; run the export as that user",
            path.display()
        )
    })
}

/// Marks `store` as this cluster's. Another cluster's segments have the same names, and an export
/// would replace them as damaged.
fn claim_store(store: &dyn Store, files: &ReplicaFiles) -> Result<()> {
    let cluster_id = files.committee.get_cluster_id().to_string();
    let Some(is_same_cluster) = store.compare_object(CLUSTER_ID_NAME, cluster_id.as_bytes())?
    else {
        ensure!(
            store.list_segments()?.is_empty(),
            "the store has segments but no {CLUSTER_ID_NAME} object"
        );
        return store.write_object(CLUSTER_ID_NAME, cluster_id.as_bytes());
    };
    ensure!(
        is_same_cluster,
        "the store belongs to another cluster: its {CLUSTER_ID_NAME} is not {cluster_id}"
    );
    Ok(())
}

/// Returns the lowest number from which the segments `numbers` fit in `size_limit`. One that
/// `archive` lacks will be refilled, and counts as `mean_segment_bytes`.
fn find_first_kept_segment(
    archive: &Path,
    numbers: &BTreeSet<u64>,
    mean_segment_bytes: u64,
    size_limit: ByteSize,
) -> Result<u64> {
    let mut kept_bytes = 0;
    for &number in numbers.iter().rev() {
        let path = archive.join(format_segment_name(number));
        kept_bytes += match path.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => mean_segment_bytes,
            result => result
                .with_context(|| format!("cannot read {}", path.display()))?
                .len(),
        };
        if kept_bytes > size_limit.as_u64() {
            return Ok(number + 1);
        }
    }
    Ok(0)
}
