//! Reads and writes one details file.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use heronfield_protocol::DetailsRef;
use heronfield_storage::{File, IoError, OpenMode};

use super::DetailsSpan;
use crate::directory::{Directory, StateFile};

/// The name of a copy until it is complete. One name bounds what crashes leave behind.
const PARTIAL_NAME: &str = "details.partial";
const COPY_CHUNK_BYTES: u64 = 1 << 20;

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
    pub fn write_runs(self, runs: &[(u64, &[u8])]) -> Result<(), IoError> {
        if runs.is_empty() {
            return Ok(());
        }
        let file = self.open_for_writing()?;
        runs.iter()
            .try_for_each(|&(offset, bytes)| file.write_at(offset, bytes))
    }

    /// A file that has other hard links is replaced by a copy first, so that they keep their contents.
    fn open_for_writing(self) -> Result<Arc<dyn File>, IoError> {
        match self.directory.open_file(self.get_name())? {
            None => return self.directory.create_file(self.get_name()),
            Some(file) if file.has_several_links()? => self.replace_with_copy(self)?,
            Some(_) => {}
        }
        let path = self.directory.get_path(self.get_name());
        self.directory
            .file_system
            .open_file(&path, OpenMode::ReadWrite)
    }

    /// Makes the contents durable, if the file exists. Its directory entry needs [`Directory::sync_entries`].
    pub fn sync_file(self) -> Result<(), IoError> {
        let file = self.directory.open_file(self.get_name())?;
        file.map_or(Ok(()), |file| file.sync_data())
    }

    /// Durably replaces this file with the readable parts of `source`, which may be this file.
    pub fn replace_with_copy(self, source: DetailsFile<'_>) -> Result<(), IoError> {
        let (file_system, path) = (
            &self.directory.file_system,
            self.directory.path.join(PARTIAL_NAME),
        );
        let Some(source) = source.directory.open_file(source.get_name())? else {
            return Ok(());
        };
        let copy = file_system.open_file(&path, OpenMode::Create)?;
        for offset in (0..source.get_length()?).step_by(COPY_CHUNK_BYTES as usize) {
            match read_part(&*source, offset..offset + COPY_CHUNK_BYTES) {
                Err(error) if error.is_damage() => {}
                bytes => copy.write_bulk_at(offset, &bytes?)?,
            }
        }
        copy.sync_data()?;
        file_system.rename_file(&path, &self.directory.get_path(self.get_name()))?;
        self.directory.sync_entries()
    }

    /// Durably gives `archive` this file, by a hard link or a copy. Returns false, and changes nothing, if
    /// it has a file of that name, which may hold details that this one lacks.
    pub fn share_with(self, archive: &Directory) -> Result<bool, IoError> {
        let [source_path, path] =
            [self.directory, archive].map(|directory| directory.get_path(self.get_name()));
        if archive.open_file(self.get_name())?.is_some() {
            return Ok(false);
        }
        self.sync_file()?;
        match archive.file_system.create_hard_link(&source_path, &path) {
            Err(error)
                if matches!(
                    error.cause.kind(),
                    ErrorKind::CrossesDevices | ErrorKind::AlreadyExists
                ) =>
            {
                DetailsFile {
                    directory: archive,
                    ..self
                }
                .replace_with_copy(self)?
            }
            result => result.and_then(|()| archive.sync_entries())?,
        }
        Ok(true)
    }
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
