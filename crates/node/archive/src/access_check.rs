//! Opens every archived segment after each listing, because a name does not show that the replica
//! can read the file, or that it still has the length at which it was verified.

use std::collections::BTreeMap;
use std::ops::Range;

use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_storage::{IoError, OpenMode};
use rangemap::RangeSet;

/// The most files that one step opens, which bounds the delay of the stage's other jobs.
const BATCH_FILE_COUNT: usize = 64;

/// See the module documentation.
#[derive(Default)]
pub struct AccessCheck {
    /// The segments that the current pass has yet to open.
    remaining_numbers: Range<u64>,
    /// The number of files that the next step opens.
    batch_size: usize,
    /// The segments that could not be opened, with the cause. That may say nothing about their data.
    pub failures: BTreeMap<u64, IoError>,
}

impl AccessCheck {
    /// Starts a pass over a new listing of the `archived` segments, unless one is in progress.
    pub fn start_pass(&mut self, archived: &RangeSet<u64>) {
        self.failures.retain(|number, _| archived.contains(number));
        if !self.is_in_progress() {
            self.remaining_numbers = 0..archived.last().map_or(0, |range| range.end);
        }
    }

    /// Must precede each step. Doubles the batch, or reduces it to one file if `is_step_slow`.
    pub fn adapt_batch_size(&mut self, is_step_slow: bool) {
        self.batch_size = match is_step_slow {
            true => 1,
            false => (2 * self.batch_size).clamp(1, BATCH_FILE_COUNT),
        };
    }

    /// Returns whether [`Self::open_next_files`] has work.
    pub fn is_in_progress(&self) -> bool {
        !self.remaining_numbers.is_empty()
    }

    /// Opens the next few of the `archived` segments. Returns the length of each, or the error that
    /// shows it to be absent or damaged.
    pub fn open_next_files(
        &mut self,
        archive: &Directory,
        archived: &RangeSet<u64>,
    ) -> Vec<(u64, Result<u64, IoError>)> {
        let numbers = Vec::from_iter(
            self.list_remaining(archived)
                .flatten()
                .take(self.batch_size),
        );
        self.remaining_numbers.start = match numbers.get(self.batch_size - 1) {
            Some(number) => number + 1,
            None => self.remaining_numbers.end,
        };
        let mut results = Vec::new();
        for number in numbers {
            self.failures.remove(&number);
            let path = archive.get_path(StateFile::Segment(number));
            let file = archive.file_system.open_file(&path, OpenMode::Read);
            match file.and_then(|file| file.get_length()) {
                Err(error) if !error.is_not_found() && !error.is_damage() => {
                    self.failures.insert(number, error);
                }
                result => results.push((number, result)),
            }
        }
        results
    }

    fn list_remaining(&self, archived: &RangeSet<u64>) -> impl Iterator<Item = Range<u64>> {
        let Range { start, end } = self.remaining_numbers;
        archived
            .iter()
            .map(move |range| range.start.max(start)..range.end.min(end))
            .filter(|range| !range.is_empty())
    }
}
