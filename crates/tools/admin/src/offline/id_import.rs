//! Builds the id index of the segments that expired under earlier rules, for the proposal `import-ids`.
//!
//! It is the index that the replicas would have if they had indexed every expired segment, so operators with
//! the same segments get the same root. Its files go into the state directory, where no replica reads or removes
//! them before the import. A later run continues from them, so the long one can precede the upgrade.

use std::io::ErrorKind;

use anyhow::{Context, Result, bail, ensure};
use heronfield_protocol::record::{RecordHeader, take_record};
use heronfield_protocol::{IdImport, Parameters, Timestamp};
use heronfield_state_files::certified::read_certified_state;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::Segment;
use heronfield_state_files::ids::{
    BuildError, IdGeometry, IdIndex, IdManifest, PartitionError, SegmentIds,
};
use indicatif::ProgressBar;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::StoredState;
use super::ids::list_damaged_partitions;

/// This many segments are read at once, and their steps are written together.
const BATCH_SEGMENT_COUNT: u64 = 16;

const NO_IMPORT_MESSAGE: &str = "no import is needed: the id index covers every expired record";

/// The choices of [`StoredState::index_expired_ids`].
#[derive(Clone, Copy, Debug)]
pub struct ImportOptions {
    /// By default, the index starts with the oldest span that it would keep, as far as the archive has that.
    pub first_segment: Option<u64>,
    /// Whether the index may lack ids that are younger than `id_retention_us`.
    pub accepts_gap: bool,
}

impl StoredState {
    /// Writes the index that ends at the oldest retained segment, and returns its description.
    pub fn index_expired_ids(
        &self,
        parameters: &Parameters,
        options: ImportOptions,
        start_progress: impl FnOnce(&'static str, u64) -> ProgressBar,
    ) -> Result<IdImport> {
        let (summary, geometry) = (self.get_summary(), IdGeometry::new(parameters));
        let end_segment = self
            .geometry
            .get_segment_number(summary.first_retained_index);
        ensure!(
            end_segment > 0 && summary.ids_root.is_none(),
            NO_IMPORT_MESSAGE
        );
        let first_segment = match options.first_segment {
            Some(number) if number > end_segment => {
                bail!("first_segment={number} is after end_segment={end_segment}")
            }
            Some(number) => number,
            None => self.select_first_segment(geometry, end_segment)?,
        };
        let can_resume = |manifest: &IdManifest| match options.first_segment {
            Some(number) => manifest.first_segment == number,
            None => {
                manifest.first_segment <= first_segment && first_segment <= manifest.end_segment
            }
        };
        let earlier_index = self.open_earlier_import(geometry, end_segment, can_resume)?;
        let mut is_stored = earlier_index.is_some();
        let mut index =
            earlier_index.unwrap_or_else(|| IdIndex::from_no_segment(geometry, first_segment));
        if !options.accepts_gap && index.manifest.first_segment == first_segment {
            self.check_no_gap(parameters, first_segment)?;
        }
        let progress = start_progress(
            "Indexing segments",
            end_segment - index.manifest.end_segment,
        );
        // The replica fetches the same files if the import is enacted during this run.
        let directory = self.directory.with_separate_temporary_names();
        let first_start = index.manifest.end_segment;
        // A complete index is not written again, because the replica may be importing it.
        while !is_stored || index.manifest.end_segment < end_segment {
            let start = index.manifest.end_segment;
            let numbers = start..end_segment.min(start + BATCH_SEGMENT_COUNT);
            let segments = numbers
                .into_par_iter()
                .map(|number| self.read_segment_ids(number));
            let segments = segments.collect::<Result<Vec<_>>>()?;
            if start == first_start {
                let batch_bytes: u64 = segments.iter().map(SegmentIds::estimate_file_bytes).sum();
                let segment_bytes = batch_bytes / segments.len().max(1) as u64;
                self.directory
                    .check_free_space(segment_bytes * (end_segment - start))?;
            }
            let result = segments.iter().try_fold(index, |index, segment| {
                progress.inc(1);
                index.add_segment(&directory, segment)
            });
            // After the import, the files are the replica's, which removes those that it merges.
            let current = read_certified_state(&self.directory, &self.committee, &self.opening)?;
            ensure!(
                current.is_none_or(|state| state.summary.ids_root.is_none()),
                NO_IMPORT_MESSAGE
            );
            index = match result {
                Err(error @ PartitionError::Damaged(_)) => {
                    bail!("{error}; delete that one file, and run the command again")
                }
                result => result?,
            };
            store_import(&directory, &index)?;
            is_stored = true;
        }
        // An earlier run may have been killed before this.
        self.directory.sync_entries()?;
        Ok(IdImport {
            first_segment: index.manifest.first_segment,
            end_segment,
            root: index.manifest.compute_root(),
        })
    }

    /// Fails unless the state directory has every page of the index of `import`.
    pub fn check_import(&self, import: IdImport) -> Result<()> {
        let manifest = IdManifest::read_file(&self.directory, import.end_segment, import.root)?;
        let segments = manifest
            .as_ref()
            .map(|manifest| manifest.first_segment..manifest.end_segment);
        ensure!(
            segments == Some(import.first_segment..import.end_segment),
            "{} lacks the index with root={} and end_segment={}; run `archive index-ids --first-segment {}` \
             and compare its result with the proposal",
            self.directory.path.display(),
            import.root,
            import.end_segment,
            import.first_segment
        );
        let partitions = manifest.iter().flat_map(IdManifest::iterate_partitions);
        if let Some(partition) = list_damaged_partitions(&self.directory, partitions)?.first() {
            bail!(
                "{} is missing or damaged; delete it, and run `archive index-ids --first-segment {}`",
                self.directory.get_path(partition.get_file()).display(),
                import.first_segment
            );
        }
        Ok(())
    }

    /// Gives the files of the index to the replica's user, or fails. Release 0.4 may have left them to root.
    pub fn transfer_import_files(&self) -> Result<()> {
        for file in self.directory.list_files()? {
            if matches!(file, StateFile::IdManifest(_) | StateFile::IdPartition(_)) {
                let path = self.directory.get_path(file);
                match heronfield_files::transfer_file(&path) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    result => result.with_context(|| path.display().to_string())?,
                }
            }
        }
        Ok(())
    }

    /// Returns the start of the oldest span that the index would keep, or the segment after the last missing one.
    fn select_first_segment(&self, geometry: IdGeometry, end_segment: u64) -> Result<u64> {
        let (size, mut now) = (geometry.get_span_segment_count(), None);
        for number in (0..end_segment).rev() {
            if !self.has_segment_file(number)? {
                return Ok(number + 1);
            }
            if now.is_none() || (number + 1).is_multiple_of(size) {
                let last_timestamp = self.read_segment_ids(number)?.last_timestamp;
                let now = *now.get_or_insert(last_timestamp);
                if !geometry.keeps_span(number / size, last_timestamp, end_segment - 1, now) {
                    return Ok(number + 1);
                }
            }
        }
        Ok(0)
    }

    fn has_segment_file(&self, number: u64) -> Result<bool> {
        for directory in [&self.directory].into_iter().chain(&self.archives) {
            if directory.open_file(StateFile::Segment(number))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if a record before `first_segment` may be younger than `id_retention_us`.
    fn check_no_gap(&self, parameters: &Parameters, first_segment: u64) -> Result<()> {
        let Some(previous_segment) = first_segment.checked_sub(1) else {
            return Ok(());
        };
        let max_timestamp = match self.has_segment_file(previous_segment)? {
            true => self.read_segment_ids(previous_segment)?.last_timestamp,
            false => self.read_first_timestamp(first_segment)?,
        };
        let age_us = self
            .get_checkpoint()
            .timestamp
            .0
            .saturating_sub(max_timestamp.0);
        let remaining_us = parameters.id_retention_us.saturating_sub(age_us);
        ensure!(
            remaining_us == 0,
            "the index would lack segment {previous_segment}, whose ids could then be paid again; restore it and \
             the earlier ones with `archive fetch`, or run the command again in {} s, when they are older than id_retention_us",
            remaining_us.div_ceil(1_000_000)
        );
        Ok(())
    }

    fn read_first_timestamp(&self, number: u64) -> Result<Timestamp> {
        let segment = self.require_segment(number)?;
        let record = take_record(&mut &segment.bytes[..])?;
        Ok(RecordHeader::decode_prefix(record)?.timestamp)
    }

    fn read_segment_ids(&self, number: u64) -> Result<SegmentIds> {
        Ok(SegmentIds::from_records(
            &self.require_segment(number)?.bytes,
        )?)
    }

    fn require_segment(&self, number: u64) -> Result<Segment> {
        let advice = || {
            format!("the archive lacks an intact segment {number}; restore it with `archive fetch`")
        };
        self.read_segment(number)
            .with_context(advice)?
            .with_context(advice)
    }

    /// Returns the newest intact index of an earlier run that satisfies `can_resume`.
    fn open_earlier_import(
        &self,
        geometry: IdGeometry,
        end_segment: u64,
        can_resume: impl Fn(&IdManifest) -> bool,
    ) -> Result<Option<IdIndex>> {
        for file in self.directory.list_files()?.into_iter().rev() {
            if let StateFile::IdManifest(number) = file
                && let Some(manifest) = IdManifest::read_unverified_file(&self.directory, number)?
                && manifest.end_segment <= end_segment
                && can_resume(&manifest)
            {
                match IdIndex::open_files(geometry, &self.directory, &manifest) {
                    Ok(index) => return Ok(Some(index)),
                    Err(BuildError::Io(error)) => return Err(error.into()),
                    Err(error) => tracing::warn!(%error, "cannot continue from an earlier run"),
                }
            }
        }
        Ok(None)
    }
}

/// Makes `index` durable, and removes the files of earlier ones.
fn store_import(directory: &Directory, index: &IdIndex) -> Result<()> {
    index.write_files(directory)?;
    for file in directory.list_files()? {
        if index.manifest.has_dropped_file(file) {
            directory.remove_file(file)?;
        }
    }
    Ok(())
}
