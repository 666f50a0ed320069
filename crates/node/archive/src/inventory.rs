//! Which expired segments a replica has, which it has pruned, and which it lacks.
//!
//! `pruned-segments` lists the segments that `archive export` has left to its store. It lies in the
//! state directory, so that it outlives a separate disk of the archive.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use heronfield_ledger::Span;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_storage::{
    ChecksummedFile, DataDirectory, FileSystem, IoError, read_checksummed_file,
    replace_checksummed_file,
};
use rangemap::RangeSet;

const PRUNED_LIST_NAME: &str = "pruned-segments";
const PRUNED_LIST_VERSION: u32 = 1;

/// A listing of the expired segments, by their numbers.
#[derive(Debug)]
pub struct ArchiveInventory {
    state_directory: Directory,
    /// The segments below this number have expired.
    pub(crate) expired_count: u64,
    /// The segments in the archive.
    pub(crate) archived: RangeSet<u64>,
    /// The expired segments that are still in the state directory.
    pub(crate) expiring: Vec<u64>,
    /// The segments that have a `.partial` file.
    pub(crate) partial: Vec<u64>,
    pruned: RangeSet<u64>,
    /// Whether `pruned` was read from an intact file.
    pub(crate) has_pruned_list: bool,
    /// Whether version 0.1.0, which kept no list, may have pruned this archive.
    is_upgrade_pending: bool,
    /// The number of files in both directories.
    pub(crate) file_count: usize,
}

impl ArchiveInventory {
    /// Lists the segments below `expired_count`. The replica and an export may run meanwhile.
    pub fn read_directories(
        file_system: &Arc<dyn FileSystem>,
        state_path: &Path,
        archive_path: &Path,
        expired_count: u64,
    ) -> Result<Self, IoError> {
        // A segment is added to each of these three before it leaves the previous one.
        let state_directory = Directory::new(Arc::clone(file_system), state_path);
        let state_files = state_directory.list_files()?;
        let archive_files = Directory::new(Arc::clone(file_system), archive_path).list_files()?;
        // The list is written before the upgrade is finished, so it is read second.
        let is_upgrade_pending =
            DataDirectory::is_version_1_upgrade_pending(&**file_system, get_data_path(state_path))?;
        let list_path = state_path.join(PRUNED_LIST_NAME);
        let pruned_list = read_checksummed_file::<Vec<Range<u64>>>(
            &**file_system,
            &list_path,
            PRUNED_LIST_VERSION,
        )?;

        let get_expired_number = |file: &StateFile| match *file {
            StateFile::Segment(number) if number < expired_count => Some(number),
            _ => None,
        };
        let get_partial_number = |file: &StateFile| match *file {
            StateFile::PartialSegment(number) => Some(number),
            _ => None,
        };
        Ok(Self {
            state_directory,
            expired_count,
            archived: archive_files
                .iter()
                .filter_map(get_expired_number)
                .map(build_unit_range)
                .collect(),
            expiring: state_files.iter().filter_map(get_expired_number).collect(),
            partial: archive_files
                .iter()
                .filter_map(get_partial_number)
                .collect(),
            has_pruned_list: matches!(pruned_list, ChecksummedFile::Intact(_)),
            pruned: match pruned_list {
                ChecksummedFile::Intact(ranges) => ranges
                    .into_iter()
                    .filter(|range| !range.is_empty())
                    .collect(),
                _ if is_upgrade_pending => infer_pruned_segments(&archive_files, expired_count),
                _ => RangeSet::new(),
            },
            is_upgrade_pending,
            file_count: state_files.len() + archive_files.len(),
        })
    }

    /// Returns the segments in the archive, in ascending order.
    pub fn list_archived_segments(&self) -> impl Iterator<Item = u64> {
        self.archived.iter().cloned().flatten()
    }

    /// Returns the segments that were pruned and have not been fetched back.
    pub fn find_pruned_segments(&self) -> RangeSet<u64> {
        &self.pruned & &self.find_absent_segments()
    }

    /// Returns the expired segments that have no file and were not pruned.
    pub fn find_gaps(&self) -> RangeSet<u64> {
        let mut gaps = self.find_absent_segments();
        self.pruned
            .iter()
            .for_each(|range| gaps.remove(range.clone()));
        gaps
    }

    fn find_absent_segments(&self) -> RangeSet<u64> {
        let mut present = self.archived.clone();
        present.extend(self.expiring.iter().copied().map(build_unit_range));
        present.gaps(&(0..self.expired_count)).collect()
    }

    /// Forgets the pruning of segments that have a file again, or that a restore or a view reset has
    /// returned to the state. Returns whether the list must be recorded again.
    pub fn forget_present_segments(&mut self) -> bool {
        let pruned = self.find_pruned_segments();
        std::mem::replace(&mut self.pruned, pruned) != self.pruned
    }

    /// Returns the path of the list of pruned segments.
    pub fn get_pruned_list_path(&self) -> PathBuf {
        self.state_directory.path.join(PRUNED_LIST_NAME)
    }

    /// Durably adds `numbers` to the pruned segments. Only then may their files be removed.
    pub fn record_pruned_segments(&mut self, numbers: &[u64]) -> Result<(), IoError> {
        self.pruned
            .extend(numbers.iter().copied().map(build_unit_range));
        replace_checksummed_file(
            &*self.state_directory.file_system,
            &self.get_pruned_list_path(),
            PRUNED_LIST_VERSION,
            &Vec::from_iter(self.pruned.iter()),
        )
    }

    /// Ends the inference of pruned segments. The list must have been recorded.
    pub(crate) fn finish_upgrade(&self) -> Result<(), IoError> {
        if !self.is_upgrade_pending {
            return Ok(());
        }
        let directory = &self.state_directory;
        DataDirectory::finish_version_1_upgrade(
            &*directory.file_system,
            get_data_path(&directory.path),
        )
    }
}

fn get_data_path(state_path: &Path) -> &Path {
    let parent = state_path
        .parent()
        .filter(|path| !path.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

/// Returns the range that holds only `number`.
pub fn build_unit_range(number: u64) -> Range<u64> {
    number..number + 1
}

/// Recognizes pruning by version 0.1.0. It removes a segment together with its index, but leaves
/// the index of its span. A lost disk or an outage leaves no such index. An incomplete copy does,
/// so this must not be applied to the data directory of a later version.
fn infer_pruned_segments(archive_files: &[StateFile], expired_count: u64) -> RangeSet<u64> {
    let files = BTreeSet::from_iter(archive_files);
    let has_index =
        |level, number| files.contains(&StateFile::Index(Span::from_segment(level, number)));
    let mut pruned = RangeSet::new();
    for number in 0..expired_count {
        // The index of the newest span is not archived yet.
        let is_in_newest_span =
            Span::from_segment(1, number) == Span::from_segment(1, expired_count);
        let was_archived = has_index(1, number)
            || (is_in_newest_span && pruned.contains(&number.saturating_sub(1)));
        if was_archived && !has_index(0, number) && !files.contains(&StateFile::Segment(number)) {
            pruned.insert(build_unit_range(number));
        }
    }
    pruned
}
