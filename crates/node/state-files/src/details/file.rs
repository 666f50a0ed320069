//! Reads and writes one details file.

use std::io::ErrorKind;
use std::ops::Range;

use heronfield_protocol::DetailsRef;
use heronfield_storage::{File, IoError, OpenMode, SECTOR_SIZE, is_media_error};

use super::DetailsSpan;
use crate::directory::{Directory, StateFile};
use crate::sync_batch::UnsyncedFile;

/// The name of a copy until it is complete; later copies of a batch add their index. Reusing the names bounds what
/// crashes leave behind.
const PARTIAL_NAME: &str = "details.partial";
const COPY_CHUNK_BYTES: u64 = 1 << 20;

/// Whether a file still has the contents that it had before an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Integrity {
    /// No byte was lost.
    Preserved,
    /// It was replaced by a copy that has zeros in place of its unreadable sectors.
    SectorsLost,
}

/// The details of one segment in one directory. The file need not exist.
#[derive(Clone, Copy, Debug)]
pub struct DetailsFile<'a> {
    /// The directory.
    pub directory: &'a Directory,
    /// The number of the segment.
    pub number: u64,
}

impl DetailsFile<'_> {
    fn get_name(self) -> StateFile {
        StateFile::Details(self.number)
    }

    /// Returns the length of the file, or 0 if it is missing.
    pub fn get_length(self) -> Result<u64, IoError> {
        self.directory.get_file_length(self.get_name())
    }

    /// Returns the part of `range` that the file has, unverified. A missing file has none.
    pub fn read_range(self, range: Range<u64>) -> Result<Vec<u8>, IoError> {
        match self.directory.open_file(self.get_name())? {
            Some(file) => read_part(&*file, range),
            None => Ok(Vec::new()),
        }
    }

    /// Fills each empty result with the details of its reference, if they are intact in this file.
    pub(super) fn read_missing_details<'a>(
        self,
        reads: impl Iterator<Item = (&'a DetailsRef, &'a mut Option<Vec<u8>>)>,
    ) {
        let Ok(Some(file)) = self.directory.open_file(self.get_name()) else {
            return;
        };
        for (reference, result) in reads.filter(|read| read.1.is_none()) {
            let mut bytes = vec![0; reference.length as usize];
            let is_read = file.read_at(reference.offset.into(), &mut bytes).is_ok();
            *result = (is_read && reference.verify_bytes(&bytes)).then_some(bytes);
        }
    }

    /// Removes from `span` the details that are intact in this file, and passes them to `write_runs`.
    pub fn take_intact_details(
        self,
        span: &mut DetailsSpan,
        write_runs: impl FnOnce(&[(u64, &[u8])]) -> Result<(), IoError>,
    ) -> Result<(), IoError> {
        if span.is_empty() {
            return Ok(());
        }
        let bytes = match self.read_range(span.get_byte_range()) {
            Err(error) if error.is_damage() => Vec::new(),
            result => result?,
        };
        write_runs(&span.take_intact_runs(&bytes))
    }

    /// Writes each of `runs` at its offset, and creates the file if that is necessary. They are durable
    /// after [`Self::sync_file`]. Only one thread at a time may write to a directory.
    pub fn write_runs(self, runs: &[(u64, &[u8])]) -> Result<Integrity, IoError> {
        if runs.is_empty() {
            return Ok(Integrity::Preserved);
        }
        let integrity = match self.directory.open_file(self.get_name())? {
            None => {
                self.directory.create_file(self.get_name())?;
                Integrity::Preserved
            }
            // The other hard links must keep their contents.
            Some(file) if file.has_several_links()? => self.replace_with_copy(self)?,
            Some(_) => Integrity::Preserved,
        };
        match self.write_in_place(runs) {
            // A write of a part of a sector reads the rest. Any other failure is final.
            Err(error) if is_media_error(&error.cause) => match self.replace_with_copy(self)? {
                Integrity::Preserved => Err(error),
                integrity => self.write_in_place(runs).map(|()| integrity),
            },
            result => result.map(|()| integrity),
        }
    }

    fn write_in_place(self, runs: &[(u64, &[u8])]) -> Result<(), IoError> {
        let path = self.directory.get_path(self.get_name());
        let file_system = &self.directory.file_system;
        let file = file_system.open_file(&path, OpenMode::ReadWrite)?;
        runs.iter()
            .try_for_each(|&(offset, bytes)| file.write_at(offset, bytes))
    }

    /// Makes the contents durable, if the file exists. Its directory entry needs [`Directory::sync_entries`].
    pub fn sync_file(self) -> Result<(), IoError> {
        self.directory.commit_files(self.open_for_sync())
    }

    /// Returns the file for [`Directory::commit_files`], if it exists.
    pub fn open_for_sync(self) -> Option<Result<UnsyncedFile, IoError>> {
        let file = self.directory.open_file(self.get_name()).transpose()?;
        Some(file.map(UnsyncedFile::new_in_place))
    }

    /// Durably replaces this file with the readable sectors of `source`, which may be this file.
    pub fn replace_with_copy(self, source: DetailsFile<'_>) -> Result<Integrity, IoError> {
        let Some((copy, integrity)) = self.write_copy(source, 0)? else {
            return Ok(Integrity::Preserved);
        };
        self.directory.commit_files([Ok(copy)])?;
        self.directory.sync_entries().map(|()| integrity)
    }

    /// Returns `None` if `source` does not exist.
    fn write_copy(
        self,
        source: DetailsFile<'_>,
        batch_index: usize,
    ) -> Result<Option<(UnsyncedFile, Integrity)>, IoError> {
        let (file_system, mut path) = (
            &self.directory.file_system,
            self.directory.path.join(PARTIAL_NAME),
        );
        if batch_index > 0 {
            path.add_extension(batch_index.to_string());
        }
        let Some(source) = source.directory.open_file(source.get_name())? else {
            return Ok(None);
        };
        let copy = file_system.open_file(&path, OpenMode::Create)?;
        let (length, mut integrity) = (source.get_length()?, Integrity::Preserved);
        for start in (0..length).step_by(COPY_CHUNK_BYTES as usize) {
            let range = start..length.min(start + COPY_CHUNK_BYTES);
            let bytes = match read_part(&*source, range.clone()) {
                Err(error) if error.is_damage() => {
                    integrity = Integrity::SectorsLost;
                    read_intact_sectors(&*source, range)?
                }
                bytes => bytes?,
            };
            copy.write_bulk_at(start, &bytes)?;
        }
        let copy = UnsyncedFile {
            handle: copy,
            rename: Some((path, self.directory.get_path(self.get_name()))),
        };
        Ok(Some((copy, integrity)))
    }

    /// Does `share_details` for this file.
    pub fn share_with(self, archive: &Directory) -> Result<Option<Integrity>, IoError> {
        Ok(share_details(self.directory, &[self.number], archive)?[0])
    }
}

/// Durably adds the details files of `numbers` in `directory` to `archive`, by hard links or copies, which share their
/// syncs. The result for a file is `None`, and nothing is changed, if `archive` has one of that name, which may hold
/// details that this one lacks.
pub(super) fn share_details(
    directory: &Directory,
    numbers: &[u64],
    archive: &Directory,
) -> Result<Vec<Option<Integrity>>, IoError> {
    let (mut results, mut sources) = (Vec::new(), Vec::new());
    for (index, &number) in numbers.iter().enumerate() {
        let name = StateFile::Details(number);
        let is_archived = archive.open_file(name)?.is_some();
        results.push((!is_archived).then_some(Integrity::SectorsLost));
        if !is_archived && directory.open_file(name)?.is_some() {
            sources.push((index, DetailsFile { directory, number }));
        }
    }
    if sources.is_empty() {
        return Ok(results);
    }
    directory.commit_files(
        sources
            .iter()
            .filter_map(|(_, source)| source.open_for_sync()),
    )?;
    let mut copies = Vec::new();
    for (index, source) in sources {
        let [source_path, path] =
            [directory, archive].map(|directory| directory.get_path(source.get_name()));
        results[index] = Some(Integrity::Preserved);
        match archive.file_system.create_hard_link(&source_path, &path) {
            Err(error)
                if matches!(
                    error.cause.kind(),
                    ErrorKind::CrossesDevices | ErrorKind::AlreadyExists
                ) =>
            {
                let destination = DetailsFile {
                    directory: archive,
                    ..source
                };
                if let Some((copy, integrity)) = destination.write_copy(source, copies.len())? {
                    copies.push(Ok(copy));
                    results[index] = Some(integrity);
                }
            }
            result => result?,
        }
    }
    archive.commit_files(copies)?;
    archive.sync_entries().map(|()| results)
}

/// Returns `range` of `file`, which starts at a sector, with zeros in place of the unreadable sectors.
fn read_intact_sectors(file: &dyn File, range: Range<u64>) -> Result<Vec<u8>, IoError> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    for (sector, offset) in bytes
        .chunks_mut(SECTOR_SIZE)
        .zip(range.step_by(SECTOR_SIZE))
    {
        match file.read_at(offset, sector) {
            Err(error) if error.is_damage() => sector.fill(0),
            result => result?,
        }
    }
    Ok(bytes)
}

fn read_part(file: &dyn File, range: Range<u64>) -> Result<Vec<u8>, IoError> {
    let length = range
        .end
        .min(file.get_length()?)
        .saturating_sub(range.start);
    let mut bytes = vec![0; length as usize];
    if length > 0 {
        file.read_at(range.start, &mut bytes)?;
    }
    Ok(bytes)
}
