//! Copies the payment details to which verified records refer.

use std::sync::Arc;

use heronfield_state_files::details::{DetailsFile, DetailsSpan, Integrity};
use heronfield_state_files::directory::Directory;
use heronfield_storage::IoError;

use super::StoredState;

impl StoredState {
    /// Passes the details of `span` that this replica has intact to `write_runs`, and removes them from it.
    fn collect_span(
        &self,
        number: u64,
        span: &mut DetailsSpan,
        mut write_runs: impl FnMut(&[(u64, &[u8])]) -> Result<(), IoError>,
    ) -> Result<(), IoError> {
        let mut directories = [&self.directory].into_iter().chain(&self.archives);
        directories.try_for_each(|directory| {
            DetailsFile { directory, number }.take_intact_details(span, &mut write_runs)
        })
    }

    /// Returns how many details of `records`, the verified segment `number`, are intact in no directory.
    pub fn count_missing_details(&self, number: u64, records: &[u8]) -> Result<usize, IoError> {
        let spans = DetailsSpan::list_spans(records).into_iter();
        spans
            .map(|mut span| {
                self.collect_span(number, &mut span, |_| Ok(()))?;
                Ok(span.count_details())
            })
            .sum()
    }

    /// Durably adds the details of `records`, the verified segment `number`, that `destination` lacks.
    /// Returns how many are intact in neither.
    pub(super) fn copy_details(
        &self,
        number: u64,
        records: &[u8],
        destination: &Directory,
    ) -> Result<usize, IoError> {
        let file = DetailsFile {
            directory: destination,
            number,
        };
        let (mut missing_count, mut has_lost_sectors) = (0, false);
        for mut span in DetailsSpan::list_spans(records) {
            file.take_intact_details(&mut span, |_| Ok(()))?;
            self.collect_span(number, &mut span, |runs| {
                destination
                    .check_free_space(runs.iter().map(|(_, bytes)| bytes.len() as u64).sum())?;
                has_lost_sectors |= file.write_runs(runs)? == Integrity::SectorsLost;
                Ok(())
            })?;
            missing_count += span.count_details();
        }
        file.sync_file()?;
        match has_lost_sectors {
            true => self.copy_details(number, records, destination),
            false => Ok(missing_count),
        }
    }

    /// Completes `contents`, an untrusted copy of the details file of `records`, the verified segment
    /// `number`, from this replica's files. Returns how many details it lacked, and how many it still does.
    pub fn complete_details(
        &self,
        number: u64,
        records: &[u8],
        contents: &mut Vec<u8>,
    ) -> Result<(usize, usize), IoError> {
        let spans = DetailsSpan::list_spans(records);
        contents.resize(
            spans
                .last()
                .map_or(0, |span| span.get_byte_range().end as usize),
            0,
        );
        let (mut initial_count, mut missing_count) = (0, 0);
        for mut span in spans {
            span.take_intact_runs(&contents[span.get_byte_range().start as usize..]);
            initial_count += span.count_details();
            self.collect_span(number, &mut span, |runs| {
                for &(offset, bytes) in runs {
                    contents[offset as usize..][..bytes.len()].copy_from_slice(bytes);
                }
                Ok(())
            })?;
            missing_count += span.count_details();
        }
        Ok((initial_count, missing_count))
    }
}

/// Returns whether all details of `records`, the verified segment `number`, are intact in `directory`. If that is
/// a replica's `state` or `archive`, the other one counts too, because a segment and its details move one at a time.
pub(super) fn has_intact_details(
    directory: &Directory,
    number: u64,
    records: &[u8],
) -> Result<bool, IoError> {
    const PAIRED_NAMES: [&str; 2] = ["state", "archive"];
    let directories = match PAIRED_NAMES
        .iter()
        .any(|name| directory.path.ends_with(name))
    {
        true => Vec::from_iter(PAIRED_NAMES.map(|name| {
            Directory::new(
                Arc::clone(&directory.file_system),
                &directory.path.with_file_name(name),
            )
        })),
        false => vec![directory.clone()],
    };
    for mut span in DetailsSpan::list_spans(records) {
        for directory in &directories {
            DetailsFile { directory, number }.take_intact_details(&mut span, |_| Ok(()))?;
        }
        if !span.is_empty() {
            return Ok(false);
        }
    }
    Ok(true)
}
