//! Which expired segments a replica has, which it has pruned, and which it lacks.
//!
//! `pruned-segments` lists the segments that `archive export` has left to its store. It lies in the
//! state directory, so that it outlives a separate disk of the archive.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_storage::{
    ChecksummedFile, FileSystem, IoError, read_checksummed_file, replace_checksummed_file,
};
use rangemap::RangeSet;

use crate::compat::{find_earlier_list_version, is_unconfirmed_list};

const PRUNED_LIST_NAME: &str = "pruned-segments";
const PRUNED_LIST_VERSION: u32 = 4;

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
    /// The segments that have a details file in either directory.
    pub(crate) details_numbers: BTreeSet<u64>,
    pruned: RangeSet<u64>,
    /// The version with which `pruned` is written.
    list_version: u32,
    /// Whether `pruned` was read from an intact file.
    pub(crate) has_pruned_list: bool,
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
        let list_path = state_path.join(PRUNED_LIST_NAME);
        let pruned_list = match is_unconfirmed_list(&state_directory, &list_path)? {
            true => ChecksummedFile::Missing,
            false => read_checksummed_file::<Vec<Range<u64>>>(
                &**file_system,
                &list_path,
                PRUNED_LIST_VERSION,
            )?,
        };

        let get_expired_number = |file: &StateFile| match *file {
            StateFile::Segment(number) if number < expired_count => Some(number),
            _ => None,
        };
        let get_partial_number = |file: &StateFile| match *file {
            StateFile::PartialSegment(number) => Some(number),
            _ => None,
        };
        let get_details_number = |file: &StateFile| match *file {
            StateFile::Details(number) => Some(number),
            _ => None,
        };
        let all_files = state_files.iter().chain(&archive_files);
        Ok(Self {
            details_numbers: all_files.filter_map(get_details_number).collect(),
            state_directory,
            list_version: PRUNED_LIST_VERSION,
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
                _ => RangeSet::new(),
            },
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

    /// For a command, which may run beside a replica of an earlier release: records only what that can read.
    pub fn keep_list_version(&mut self) -> Result<(), IoError> {
        let version =
            find_earlier_list_version(&self.state_directory, &self.get_pruned_list_path())?;
        self.list_version = version.unwrap_or(PRUNED_LIST_VERSION);
        Ok(())
    }

    /// Durably adds `numbers` to the pruned segments. Only then may their files be removed.
    pub fn record_pruned_segments(&mut self, numbers: &[u64]) -> Result<(), IoError> {
        self.pruned
            .extend(numbers.iter().copied().map(build_unit_range));
        replace_checksummed_file(
            &*self.state_directory.file_system,
            &self.get_pruned_list_path(),
            self.list_version,
            &Vec::from_iter(self.pruned.iter()),
        )
    }
}

/// Returns the range that holds only `number`.
pub fn build_unit_range(number: u64) -> Range<u64> {
    number..number + 1
}
