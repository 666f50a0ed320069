//! Copies expired history segments to a store, and back from a store or the peers.
//!
//! A store is a directory or an S3 prefix with one object per segment, one for its payment details if it has any, a `cluster-id` object and
//! a `store-id-N` object per replica that exports to it.
//! No source is trusted: every segment that is read is verified against the replica's certified state.

mod details;
mod export;
mod overlap;
mod s3;
mod source;
mod store;
mod store_identity;
mod verified_objects;

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use heronfield_state_files::directory::Directory;
use heronfield_storage::{OsFileSystem, is_media_error};
use serde::Serialize;

use self::details::{compute_details_length, fetch_details};
use self::export::update_inventory;
pub use self::export::{ExportOptions, export_segments};
pub use self::overlap::ensure_outside;
pub use self::source::{SegmentSource, StoreSource};
use self::store::{DirectoryStore, read_prefix};
pub use self::store::{Store, StoreLocation, restrict_store};
use crate::{ReplicaFiles, StoredState, format_segment_name};

const CLUSTER_ID_NAME: &str = "cluster-id";
/// About three typical segments. A larger one is read twice.
const MAX_UNVERIFIED_BYTES: usize = 64 << 20;
const CHUNK_BYTES: usize = 1 << 20;

/// Starts a progress bar with a message and a number of items.
pub type StartProgress = fn(&'static str, u64) -> indicatif::ProgressBar;

/// The result of an export or a fetch.
#[derive(Default, Serialize)]
pub struct Summary {
    copied_count: u64,
    pruned_count: u64,
    /// The segments that have no intact source or whose copy has failed. They do not stop the others.
    failed_segments: Vec<u64>,
    /// The error of the first failed copy.
    #[serde(skip)]
    first_error: Option<anyhow::Error>,
    /// Why an export has not used the store at all, or a fetch has stopped early.
    #[serde(skip)]
    store_error: Option<anyhow::Error>,
}

impl Summary {
    /// Describes what was copied and pruned.
    pub fn format_counts(&self) -> String {
        let copied = format!("Copied {} segments", self.copied_count);
        match self.pruned_count {
            0 => format!("{copied}."),
            pruned_count => format!("{copied} and pruned {pruned_count}."),
        }
    }

    /// Records that the copy of segment `number` has failed with `error`. Fails instead unless the other side
    /// `is_responding`, because each further segment would then cost a timeout.
    fn record_error(
        &mut self,
        number: u64,
        error: anyhow::Error,
        is_responding: bool,
    ) -> Result<()> {
        if !is_responding {
            return Err(error);
        }
        self.failed_segments.push(number);
        self.first_error.get_or_insert(error);
        Ok(())
    }

    /// Fails unless every segment was copied from `source`.
    pub fn check_success(&self, source: &str) -> Result<()> {
        if let Some(error) = &self.store_error {
            anyhow::bail!("{error:#}");
        }
        if let [first_number, ..] = self.failed_segments[..] {
            let (failed_count, name) = (
                self.failed_segments.len(),
                format_segment_name(first_number),
            );
            if let Some(error) = &self.first_error {
                anyhow::bail!(
                    "{failed_count} segments were not copied, of which the first is {name}: {error:#}"
                );
            }
            anyhow::bail!(
                "{failed_count} segments are missing or damaged in {source}, of which the first is {name}"
            );
        }
        Ok(())
    }
}

/// Waits until no other export or fetch works on the replica of `files`, and holds that lock until
/// the result is dropped. The directory itself is locked, because a full disk must not prevent pruning.
pub fn lock_archive(files: &ReplicaFiles) -> Result<File> {
    files.verify_archive_mount()?;
    lock_directory(&files.get_state_path(), "export or fetch")
}

/// Like [`lock_archive`] for the runs of `archive index-ids`, which write and remove files of the same names. It is
/// another lock, because a run of hours must not delay pruning.
pub fn lock_id_import(files: &ReplicaFiles) -> Result<File> {
    lock_directory(&files.directory, "index-ids run")
}

fn lock_directory(path: &Path, holder_name: &str) -> Result<File> {
    let acquire_lock = || {
        let directory = File::open(path)?;
        match directory.try_lock() {
            Err(TryLockError::WouldBlock) => {
                tracing::warn!("waiting for another {holder_name} of this replica");
                directory.lock()?;
            }
            // A file system without locks on directories must not prevent every run.
            Err(error) => {
                tracing::warn!(%error, "cannot exclude another {holder_name} of this replica")
            }
            Ok(()) => {}
        }
        std::io::Result::Ok(directory)
    };
    acquire_lock().with_context(|| format!("cannot lock {}", path.display()))
}

/// Fills the gaps in the archive among `numbers` from `source`, and then those in their payment details.
/// Leaves `low_disk_bytes` free, because a full volume stops the replica.
pub fn fetch_segments(
    files: &ReplicaFiles,
    numbers: Range<u64>,
    low_disk_bytes: u64,
    start_progress: StartProgress,
    source: &mut dyn SegmentSource,
) -> Result<Summary> {
    let archive = DirectoryStore(files.get_archive_path());
    // An expired segment stays in the state directory for a moment, and then moves to the archive.
    // One that was open before a restore or a state transfer is incomplete.
    let (state, expiring) = (
        files.read_archive_state()?,
        DirectoryStore(files.get_state_path()),
    );
    let mut local_numbers = BTreeSet::new();
    for number in expiring.list_segments()? {
        if numbers.contains(&number) && read_intact_segment(&state, &expiring, number)?.is_some() {
            local_numbers.insert(number);
        }
    }
    local_numbers.extend(archive.list_segments()?);
    let absent_numbers = numbers
        .clone()
        .filter(|number| !local_numbers.contains(number));
    let progress = start_progress("Fetching segments", absent_numbers.clone().count() as u64);
    let (mut summary, mut details_bytes) = (Summary::default(), 0);
    for number in progress.wrap_iter(absent_numbers) {
        match source.read_segment(&state, number) {
            Err(error) => summary.record_error(number, error, source.is_responding())?,
            Ok(Some(contents)) => {
                // Each segment reserves the space of its details.
                details_bytes += compute_details_length(&contents);
                summary.store_error = check_free_space(
                    &archive,
                    number,
                    contents.len() + details_bytes,
                    low_disk_bytes,
                )?;
                if summary.store_error.is_some() {
                    break;
                }
                // The next fetch would skip a file that has failed its read-back.
                write_segment(&archive, number, &contents).inspect_err(|_| {
                    _ = archive.remove_object(&format_segment_name(number));
                })?;
                summary.copied_count += 1;
            }
            Ok(None) => summary.failed_segments.push(number),
        }
    }
    let archived_numbers = archive.list_segments_in(numbers)?;
    let progress = start_progress("Fetching payment details", archived_numbers.len() as u64);
    for number in progress.wrap_iter(archived_numbers.into_iter().rev()) {
        let Some(records) = read_intact_segment(&state, &archive, number)? else {
            continue;
        };
        let missing_count = state.count_missing_details(number, &records)?;
        if missing_count == 0 {
            continue;
        }
        let length = compute_details_length(&records);
        if let Some(shortage) = check_free_space(&archive, number, length, low_disk_bytes)? {
            summary.store_error.get_or_insert(shortage);
            break;
        }
        fetch_details(&state, &archive, source, (number, &records), missing_count)
            .or_else(|error| summary.record_error(number, error, source.is_responding()))?;
    }
    summary.failed_segments.sort_unstable();
    // A running replica may have expired more segments, and an export may have pruned them.
    update_inventory(files, files.read_archive_state()?.count_expired_segments())?;
    Ok(summary)
}

/// Returns why a fetch stops before segment `number`, if `byte_count` more bytes would leave too little space.
fn check_free_space(
    archive: &DirectoryStore,
    number: u64,
    byte_count: usize,
    low_disk_bytes: u64,
) -> Result<Option<anyhow::Error>> {
    let directory = Directory::new(Arc::new(OsFileSystem), &archive.0);
    match directory
        .with_reserved_bytes(low_disk_bytes)
        .check_free_space(byte_count as u64)
    {
        Err(error) if error.cause.kind() == ErrorKind::StorageFull => Ok(Some(anyhow::anyhow!(
            "stopped before segment {number}: {error} or raise --from-segment"
        ))),
        result => Ok(result.map(|()| None)?),
    }
}

/// Writes segment `number` and reads the copy back.
fn write_segment(destination: &dyn Store, number: u64, contents: &[u8]) -> Result<()> {
    write_verified_object(destination, &format_segment_name(number), contents)
}

fn write_verified_object(destination: &dyn Store, name: &str, contents: &[u8]) -> Result<()> {
    destination.write_object(name, contents)?;
    ensure!(
        destination.compare_object(name, contents)? == Some(true),
        "the copy of {name} differs when it is read back"
    );
    Ok(())
}

/// Returns `None` if the object is absent, unreadable or not the certified segment.
pub fn read_intact_segment(
    state: &StoredState,
    store: &dyn Store,
    number: u64,
) -> Result<Option<Vec<u8>>> {
    let name = &format_segment_name(number);
    let result: Result<_> = state.hash_and_collect_segment(number, MAX_UNVERIFIED_BYTES, || {
        let mut reader = store.open_object(name)?;
        Ok(std::iter::from_fn(move || {
            let chunk = read_prefix(reader.as_mut()?, name, CHUNK_BYTES);
            (!chunk.as_ref().is_ok_and(Vec::is_empty)).then_some(chunk)
        }))
    });
    match result {
        Err(error) if error.downcast_ref().is_some_and(is_media_error) => Ok(None),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mention_pruning_only_if_a_segment_was_pruned() {
        let texts = [0, 2].map(|pruned_count| {
            let summary = Summary {
                copied_count: 3,
                pruned_count,
                ..Summary::default()
            };
            summary.format_counts()
        });
        assert_eq!(
            texts,
            ["Copied 3 segments.", "Copied 3 segments and pruned 2."]
        );
    }
}
