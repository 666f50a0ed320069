//! Verifies every stored and archived segment, and recomputes the certified tables.

use std::collections::BTreeSet;
use std::ops::Range;

use heronfield_ledger::{HashSeed, Tables};
use heronfield_state_files::StateError;
use heronfield_state_files::certified::read_certified_state;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::{Segment, skip_records};
use heronfield_state_files::image::{import_tables, open_image};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::details::has_intact_details;
use super::{OfflineError, StoredState};

/// The segments that are read and verified at once.
const BATCH_SEGMENT_COUNT: u64 = 8;

/// The result of a successful audit.
pub struct AuditReport {
    /// The recomputed tables, whose root equals the certified one.
    pub tables: Tables,
    /// The index of the first record that was applied: 0, or the position of a base image.
    pub first_replayed_index: u64,
    /// The number of records that were read and match the certificate.
    pub verified_record_count: u64,
    /// The numbers of the expired segments that no archive holds.
    pub missing_segments: Vec<Range<u64>>,
}

impl StoredState {
    /// Verifies the id index, the images and every copy of every segment with its payment details, and replays the segments onto `opening_tables`, which needs a
    /// complete archive, or else onto the oldest stored image.
    ///
    /// `inspect_records` gets each verified segment with the index of its first record.
    pub fn audit_history(
        &self,
        opening_tables: Option<Tables>,
        seed: HashSeed,
        mut inspect_records: impl FnMut(u64, &[u8]),
    ) -> Result<AuditReport, OfflineError> {
        self.archives
            .iter()
            .try_for_each(Directory::check_format_versions)?;
        let id_manifest = self.read_id_manifest()?;
        self.verify_images()?;
        let listings = self.archives.iter().map(list_existing_files);
        let listings = listings.collect::<Result<Vec<_>, _>>()?;
        let tables = opening_tables.map_or_else(|| self.load_oldest_image(seed), Ok)?;
        let mut report = AuditReport {
            first_replayed_index: tables.get_record_count(),
            tables,
            verified_record_count: 0,
            missing_segments: Vec::new(),
        };
        let segment_count = self.get_segment_count();
        for start in (0..segment_count).step_by(BATCH_SEGMENT_COUNT as usize) {
            let numbers = start..segment_count.min(start + BATCH_SEGMENT_COUNT);
            let read_segment = |number| self.verify_copies(number, &listings);
            let segments: Vec<_> = numbers.clone().into_par_iter().map(read_segment).collect();
            for (number, segment) in numbers.zip(segments) {
                let indexes = self
                    .geometry
                    .get_record_range(number, self.get_summary().record_count);
                if let Some(segment) = segment? {
                    inspect_records(indexes.start, &segment.bytes);
                    report.add_records(indexes, &segment.bytes)?;
                } else if number >= self.get_first_stored_segment() {
                    return Err(self.report_bad_file(StateFile::Segment(number)));
                } else if indexes.end <= report.first_replayed_index {
                    report.add_missing_segment(number);
                } else {
                    return Err(OfflineError::UnarchivedSegment(number));
                }
            }
        }
        self.verify_id_index(id_manifest)?;
        let (actual, summary) = (
            report
                .tables
                .compute_root_in_parallel(rayon::current_num_threads()),
            self.get_summary(),
        );
        if actual != summary.tables_root {
            return Err(OfflineError::TablesRoot {
                actual,
                expected: summary.tables_root,
            });
        }
        Ok(report)
    }

    /// Verifies segment `number` and its details in every directory, and returns it if one has it. `listings` has
    /// the files of each archive at the start of the audit.
    fn verify_copies(
        &self,
        number: u64,
        listings: &[BTreeSet<StateFile>],
    ) -> Result<Option<Segment>, OfflineError> {
        let file = StateFile::Segment(number);
        let mut segment = self.read_exact_segment(&self.directory, number)?;
        // An expired file in the state directory may be an earlier checkpoint's open segment.
        if segment.is_none() && self.is_retained(number)? {
            return Err(self.report_bad_file(file));
        }
        if let Some(segment) = &segment {
            verify_details(&self.directory, number, segment)?;
        }
        for (archive, listing) in self.archives.iter().zip(listings) {
            let could_open = archive.open_file(file)?.is_some();
            match self.read_exact_segment(archive, number)? {
                Some(copy) => verify_details(archive, number, segment.insert(copy))?,
                // A file that has left the directory meanwhile was pruned.
                None if (could_open || listing.contains(&file))
                    && list_existing_files(archive)?.contains(&file) =>
                {
                    return Err(OfflineError::BadFile(archive.get_path(file)));
                }
                None => {}
            }
        }
        Ok(segment)
    }

    /// Returns whether the state directory must hold segment `number`. A running replica may have
    /// stored a newer checkpoint, and archived the segment.
    fn is_retained(&self, number: u64) -> Result<bool, OfflineError> {
        if number < self.get_first_stored_segment() {
            return Ok(false);
        }
        let current = read_certified_state(&self.directory, &self.committee, &self.opening)?;
        Ok(current.is_none_or(|state| {
            number
                >= self
                    .geometry
                    .get_segment_number(state.summary.get_first_stored_index())
        }))
    }

    fn load_oldest_image(&self, seed: HashSeed) -> Result<Tables, OfflineError> {
        let images = self.get_summary().images;
        for image in images.into_iter().rev() {
            if let Some((layout, file)) = open_image(&self.directory, self.geometry, image)? {
                let name = StateFile::Image(image.record_count);
                let read_range = |range| self.directory.read_open_range(&*file, range);
                return import_tables(&layout, read_range, seed, true, false)
                    .ok_or_else(|| self.report_bad_file(name));
            }
        }
        Err(self.report_bad_file(StateFile::Image(images[0].record_count)))
    }
}

/// Fails unless the details of `segment`, which was read from `directory`, are intact beside it.
fn verify_details(
    directory: &Directory,
    number: u64,
    segment: &Segment,
) -> Result<(), OfflineError> {
    // A segment that has left the directory meanwhile was pruned or discarded.
    match has_intact_details(directory, number, &segment.bytes)?
        || directory.open_file(StateFile::Segment(number))?.is_none()
    {
        true => Ok(()),
        false => Err(OfflineError::BadFile(
            directory.get_path(StateFile::Details(number)),
        )),
    }
}

/// Returns no file for a missing `directory`: a backup has no archive.
fn list_existing_files(directory: &Directory) -> Result<BTreeSet<StateFile>, OfflineError> {
    match directory.list_files() {
        Err(error) if error.is_not_found() => Ok(BTreeSet::new()),
        result => Ok(result?.into_iter().collect()),
    }
}

impl AuditReport {
    fn add_records(&mut self, indexes: Range<u64>, bytes: &[u8]) -> Result<(), StateError> {
        self.verified_record_count += indexes.end - indexes.start;
        let next_index = self.tables.get_record_count();
        if indexes.contains(&next_index) {
            self.tables
                .apply_records(skip_records(bytes, next_index - indexes.start))?;
        }
        Ok(())
    }

    fn add_missing_segment(&mut self, number: u64) {
        match self.missing_segments.last_mut() {
            Some(range) if range.end == number => range.end += 1,
            _ => self.missing_segments.push(number..number + 1),
        }
    }
}
