//! `archive export`: copies the archive to a store, and prunes what the store holds.

mod span_indexes;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use heronfield_archive::ArchiveInventory;
use heronfield_files::transfer_file;
use heronfield_protocol::ReplicaIndex;
use heronfield_state_files::directory::Directory;
use heronfield_storage::{FileSystem, OsFileSystem};

use super::details::{compute_details_length, export_details};
use super::overlap::ensure_separate_storage;
use super::store::{DirectoryStore, Store, StoreLocation, compute_version};
use super::store_identity::StoreIdentity;
use super::verified_objects::VerifiedObjects;
use super::{
    CLUSTER_ID_NAME, StartProgress, Summary, lock_archive, read_intact_segment, write_segment,
};
use crate::replica_files::ReplicaFiles;
use crate::{StoredState, format_details_name, format_index_name, format_segment_name};

/// After this much reading of listed objects an export records its progress. With `is_repeated` it also
/// leaves the rest to the next pass, so that a large store delays no upload and no pruning.
const MAX_VERIFICATION_TIME: Duration = Duration::from_secs(60);

/// An object may decay without a change of its metadata, so it is read again after this many days.
const REREAD_DAY_COUNT: u64 = 90;

/// The settings of [`export_segments`].
#[derive(Debug)]
pub struct ExportOptions {
    /// The destination.
    pub store: StoreLocation,
    /// The replica that exports.
    pub replica_index: ReplicaIndex,
    /// Whether it keeps expired segments, and so refills its gaps.
    pub has_archive: bool,
    /// The size in bytes beyond which the oldest local segments are pruned.
    pub prune_above: Option<u64>,
    /// Whether another pass follows, to which verification may be left.
    pub is_repeated: bool,
    /// The free space that a store on a volume of the replica leaves.
    pub low_disk_bytes: u64,
}

impl ExportOptions {
    /// Opens the store for an export of `files`. A pruning export creates none where a volume may be unmounted.
    pub fn open_store(&self, files: &ReplicaFiles) -> Result<Box<dyn Store>> {
        self.store.verify_mount(files)?;
        if self.prune_above.is_some() {
            let identity = self.read_identity(files)?;
            if !identity.is_recorded() {
                self.store.verify_new_directory(&files.directory)?;
            }
            // After an export to another location, this one may be mistyped and must not become a store.
            if !identity.has_any_location() {
                self.store
                    .create_directory(|store| claim_store(store, files))?;
            }
        }
        self.store.open_for_export(&files.directory)
    }

    fn read_identity(&self, files: &ReplicaFiles) -> Result<StoreIdentity> {
        let location = self.store.normalize_location()?;
        StoreIdentity::read_ids(&files.get_state_path(), self.replica_index, location)
    }
}

/// Makes one pass over the archive of `files` and `store`, which is the opened `options.store`.
pub fn export_segments(
    files: &ReplicaFiles,
    store: &dyn Store,
    options: &ExportOptions,
    start_progress: StartProgress,
) -> Result<Summary> {
    let _lock = lock_archive(files)?;
    options.store.verify_mount(files)?;
    let archive = DirectoryStore(files.get_archive_path());
    let mut identity = options.read_identity(files)?;
    if options.prune_above.is_some() {
        ensure_separate_storage(store, &archive)?;
    }
    let state = files.read_archive_state()?;
    let expired_count = state.count_expired_segments();
    let inventory = update_inventory(files, expired_count)?;
    let (gaps, pruned) = (inventory.find_gaps(), inventory.find_pruned_segments());
    // Once segments are pruned, a store that lacks them is told by that.
    let store_error = options.prune_above.and_then(|_| match pruned.is_empty() {
        true => identity
            .verify_store(store)
            .and_then(|()| identity.verify_location(store))
            .err(),
        false => identity.verify_store(store).err(),
    });
    if store_error.is_none() {
        claim_store(store, files)?;
    }
    let (mut versions, now) = (store.list_versions()?, SystemTime::now());
    // A lossy view reset changes the certified root of a segment whose object is unchanged.
    for (&number, version) in &mut versions {
        let root = state.get_sealed_root(number).unwrap_or_default();
        let period = compute_reread_period(number, now);
        *version = compute_version(&format!("{version} {root} {period}"));
    }
    let lost_numbers = pruned.iter().cloned().flatten();
    let initial_summary = Summary {
        failed_segments: Vec::from_iter(
            lost_numbers.filter(|number| !versions.contains_key(number)),
        ),
        store_error,
        ..Summary::default()
    };
    if initial_summary.store_error.is_some() {
        return Ok(initial_summary);
    }
    let mut numbers = BTreeSet::from_iter(inventory.list_archived_segments());
    if options.has_archive {
        numbers.extend(gaps.iter().cloned().flatten());
    }
    let summary = state.get_summary();
    let mean_segment_bytes = summary.history_bytes.div_ceil(summary.record_count.max(1))
        * files.genesis.parameters.segment_record_count;
    // Without a recorded id, only the oldest pruned segment tells the store from a later stand-in.
    let has_first_pruned = pruned
        .first()
        .is_none_or(|range| versions.contains_key(&range.start));
    if !identity.is_recorded() && has_first_pruned {
        identity.record_store(store)?;
    }
    let is_known_store = identity.is_recorded();
    let first_kept_number = match options.prune_above.filter(|_| is_known_store) {
        Some(limit) => find_first_kept_segment(&archive.0, &numbers, mean_segment_bytes, limit)?,
        None => 0,
    };
    let verified = VerifiedObjects::read_list(&files.get_state_path(), &versions);
    // The replica would fetch such a gap only for the next export to prune it.
    let is_exported_gap =
        |number: &u64| options.has_archive && gaps.contains(number) && *number < first_kept_number;
    let is_new_or_due = |number: &u64| {
        !versions.contains_key(number) || (*number < first_kept_number && !gaps.contains(number))
    };
    numbers.retain(is_new_or_due);
    let listed_numbers = versions
        .range(..expired_count)
        .rev()
        .map(|(&number, _)| number);
    let unverified_numbers = Vec::from_iter(listed_numbers.filter(|number| {
        !numbers.contains(number) && (is_exported_gap(number) || !verified.has_segment(*number))
    }));

    let progress = start_progress(
        "Exporting segments",
        (numbers.len() + unverified_numbers.len()) as u64,
    );
    // Pruning frees what each copy takes.
    let low_disk_bytes = options.prune_above.map_or(options.low_disk_bytes, |_| 0);
    let store_path = Path::new(&options.store.location);
    let mut export = Export {
        store_volume: Directory::new(Arc::new(OsFileSystem), store_path)
            .with_reserved_bytes(files.select_reserved_bytes(store_path, low_disk_bytes)),
        summary: initial_summary,
        files,
        state,
        archive,
        store,
        identity,
        inventory,
        versions,
        verified,
    };
    for number in progress.wrap_iter(numbers.into_iter()) {
        if export.copy_segment(number)? && number < first_kept_number {
            export.prune_segment(number)?;
        }
    }
    let (mut exported_gaps, mut read_time) = (Vec::new(), Duration::ZERO);
    for number in progress.wrap_iter(unverified_numbers.into_iter()) {
        let started_at = Instant::now();
        if export.copy_segment(number)? {
            exported_gaps.extend(Some(number).filter(is_exported_gap));
            read_time += started_at.elapsed();
        }
        if read_time >= MAX_VERIFICATION_TIME {
            if options.is_repeated {
                break;
            }
            export.record_progress(&std::mem::take(&mut exported_gaps))?;
            read_time = Duration::ZERO;
        }
    }
    export.record_progress(&exported_gaps)?;
    export.summary.failed_segments.sort_unstable();
    // The indexes are derived data, so their failure is not one of the export.
    if options.has_archive
        && let Err(error) = export.restore_span_indexes(options, start_progress)
    {
        tracing::warn!("cannot index the pruned segments: {error:#}");
    }
    Ok(export.summary)
}

/// Returns a number that changes every [`REREAD_DAY_COUNT`] days, on another day for the next segment.
fn compute_reread_period(number: u64, now: SystemTime) -> u64 {
    let elapsed = now
        .duration_since(SystemTime::UNIX_EPOCH)
        .unwrap_or_default();
    (elapsed.as_secs() / (24 * 3600) + number % REREAD_DAY_COUNT) / REREAD_DAY_COUNT
}

/// One pass over the archive and the store.
struct Export<'a> {
    files: &'a ReplicaFiles,
    state: StoredState,
    archive: DirectoryStore,
    store: &'a dyn Store,
    /// Only checks the free space, if the store is a directory.
    store_volume: Directory,
    identity: StoreIdentity,
    inventory: ArchiveInventory,
    /// The listing of the store at the start of the pass. Each version also covers the certified root.
    versions: BTreeMap<u64, u64>,
    verified: VerifiedObjects,
    summary: Summary,
}

impl Export<'_> {
    /// Gives the store an intact and durable copy of its own of segment `number` and its details. Returns false, and
    /// reports the segment, if there is no source or the copy fails.
    fn copy_segment(&mut self, number: u64) -> Result<bool> {
        self.try_copy_segment(number).or_else(|error| {
            self.summary
                .record_error(number, error, self.store.is_responding())
                .map(|()| false)
        })
    }

    fn try_copy_segment(&mut self, number: u64) -> Result<bool> {
        let name = format_segment_name(number);
        let version = self.versions.get(&number).copied();
        let stored_contents = match version {
            Some(_) => read_intact_segment(&self.state, self.store, number)?,
            None => None,
        };
        let contents = match stored_contents {
            Some(contents) if !self.store.is_link(&name, &self.archive.0.join(&name))? => {
                self.store.sync_object(&name)?;
                export_details(&self.state, &self.archive, self.store, number, &contents)?;
                version.inspect(|&version| self.verified.add_segment(number, version));
                return Ok(true);
            }
            None => read_intact_segment(&self.state, &self.archive, number)?,
            contents => contents,
        };
        match &contents {
            Some(contents) => {
                let byte_count = contents.len() + compute_details_length(contents);
                self.store_volume.check_free_space(byte_count as u64)?;
                // An audit of the store must not find the segment before its details.
                let result =
                    export_details(&self.state, &self.archive, self.store, number, contents);
                write_segment(self.store, number, contents)?;
                self.summary.copied_count += 1;
                result?;
            }
            None => self.summary.failed_segments.push(number),
        }
        Ok(contents.is_some())
    }

    fn prune_segment(&mut self, number: u64) -> Result<()> {
        // The store may have been unmounted during this pass.
        self.identity.verify_store(self.store)?;
        record_pruned_segments(&mut self.inventory, &[number])?;
        self.archive.remove_object(&format_segment_name(number))?;
        self.archive.remove_object(&format_index_name(number))?;
        DirectoryStore(self.files.get_state_path()).remove_object(&format_details_name(number))?;
        self.archive.remove_object(&format_details_name(number))?;
        self.summary.pruned_count += 1;
        Ok(())
    }

    /// Records the verified objects, and `exported_gaps` as pruned.
    fn record_progress(&mut self, exported_gaps: &[u64]) -> Result<()> {
        self.verified.write_list();
        match exported_gaps {
            [] => Ok(()),
            numbers => record_pruned_segments(&mut self.inventory, numbers),
        }
    }
}

/// Lists the expired segments, and removes those that have a file again from the pruned ones.
pub(super) fn update_inventory(
    files: &ReplicaFiles,
    expired_count: u64,
) -> Result<ArchiveInventory> {
    let mut inventory = ArchiveInventory::read_directories(
        &(Arc::new(OsFileSystem) as Arc<dyn FileSystem>),
        &files.get_state_path(),
        &files.get_archive_path(),
        expired_count,
    )?;
    if inventory.forget_present_segments() {
        record_pruned_segments(&mut inventory, &[])?;
    }
    Ok(inventory)
}

fn record_pruned_segments(inventory: &mut ArchiveInventory, numbers: &[u64]) -> Result<()> {
    inventory.keep_list_version()?;
    match inventory.record_pruned_segments(numbers) {
        // Pruning is the remedy for a full disk. A later call or export records `numbers`.
        Err(error) if error.cause.kind() == ErrorKind::StorageFull => return Ok(()),
        result => result?,
    }
    let path = inventory.get_pruned_list_path();
    transfer_file(&path).with_context(|| path.display().to_string())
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

/// Returns the lowest number from which the segments `numbers` and their details fit in `size_limit`. One that
/// `archive` lacks will be refilled, and counts as `mean_segment_bytes` with the details of the next newer one.
fn find_first_kept_segment(
    archive: &Path,
    numbers: &BTreeSet<u64>,
    mean_segment_bytes: u64,
    size_limit: u64,
) -> Result<u64> {
    let (mut kept_bytes, mut details_bytes) = (0, 0);
    for &number in numbers.iter().rev() {
        let path = archive.join(format_segment_name(number));
        kept_bytes += match path.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => mean_segment_bytes + details_bytes,
            result => result
                .with_context(|| format!("cannot read {}", path.display()))?
                .len(),
        };
        if let Ok(metadata) = archive.join(format_details_name(number)).metadata() {
            details_bytes = metadata.len();
            kept_bytes += details_bytes;
        }
        if kept_bytes > size_limit {
            return Ok(number + 1);
        }
    }
    Ok(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_each_object_again_once_per_period_and_an_equal_share_each_day() {
        let compute_period = |number, day: u64| {
            compute_reread_period(
                number,
                SystemTime::UNIX_EPOCH + Duration::from_hours(24 * day),
            )
        };
        let mut due_numbers = Vec::new();
        for day in 20_000..20_000 + REREAD_DAY_COUNT {
            let is_due =
                |&number: &u64| compute_period(number, day) != compute_period(number, day + 1);
            let numbers = Vec::from_iter((0..2 * REREAD_DAY_COUNT).filter(is_due));
            assert_eq!(numbers.len(), 2, "day={day}");
            due_numbers.extend(numbers);
        }
        due_numbers.sort_unstable();
        assert!(due_numbers.into_iter().eq(0..2 * REREAD_DAY_COUNT));
    }
}
