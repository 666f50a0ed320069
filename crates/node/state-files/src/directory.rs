//! The files of the state directory.
//!
//! | Name | Content |
//! |---|---|
//! | `checkpoint` | The newest stored certificate and its summary, checksummed |
//! | `checkpoint.expired` | The same for a state that an unfinished transfer has removed |
//! | `epochs` | The epoch proofs from genesis, once the replicas have changed |
//! | `fetched` | Empty. It marks a state that has come wholly from peers, which is replaced if a view reset has dropped it |
//! | `segment-roots` | The 32-byte root of every sealed segment since genesis |
//! | `segment-N.v1` | The records of segment N, one after the other. Other bytes may follow in the open one |
//! | `details-N.v1` | The payment details to which those records refer |
//! | `index-N.v1` | Derived from segment N, for statements; rebuilt when needed |
//! | `index-N.lL.v1` | Derived from the indexes of the Nth span of 16^L segments |
//! | `image-N.v1` | The chunks of the tables after N records |
//! | `ids-N.v1` | The manifest of the id index that ends before segment N |
//! | `ids-N.lL.v1` | The partition of level L that the expiry of segment N has added to the id index |
//! | `pruned-segments` | A format version, the ranges of segments that `archive export` has left to its store, and a CRC-64 |
//! | `verified-objects` | The objects of its store that `archive export` has verified; rebuilt when needed |
//! | `export-stores` | The id of the store at each location that `archive export` has used, in JSON |
//!
//! An unfinished file ends in `.partial`, and `spare-NAME.tmp` is an expired file that will be overwritten.
//!
//! A process modifies in place only files that it created itself, and expired segments that have no
//! other link: everything else is replaced by a rename. All files of a stopped replica can
//! therefore be shared through hard links.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::Span;
use heronfield_storage::{
    AlignedBuffer, File, FileSystem, IoError, IoOperation, OpenMode, SECTOR_SIZE,
    create_directory_durably,
};

use crate::StateError;
use crate::bulk_io::{IoPermit, IoSize};
use crate::ids::PartitionName;
use crate::sync_batch::UnsyncedFile;

/// The version in the names of segments, images and indexes.
const FORMAT_VERSION: u32 = 1;

/// Shorter reads go through the page cache.
const MIN_BULK_READ_BYTES: usize = 64 << 10;
/// [`Directory::prepare_directory`] removes the files with this extension.
pub const TEMPORARY_EXTENSION: &str = "tmp";

/// A file of the state directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StateFile {
    /// The stored certificate and summary.
    Checkpoint,
    /// The roots of the sealed segments.
    SegmentRoots,
    /// A segment, by its number.
    Segment(u64),
    /// In the archive: a segment that left the state before it was complete and verified.
    PartialSegment(u64),
    /// The payment details of a segment, by its number.
    Details(u64),
    /// The derived index of one or more sealed segments.
    Index(Span),
    /// A base image, by its record count.
    Image(u64),
    /// A base image that is being written or fetched.
    PartialImage(u64),
    /// The manifest of the id index, by its `end_segment`.
    IdManifest(u64),
    /// A partition of the id index.
    IdPartition(PartitionName),
}

impl StateFile {
    /// Returns the file name.
    pub fn get_name(self) -> String {
        match self {
            Self::Checkpoint => "checkpoint".into(),
            Self::SegmentRoots => "segment-roots".into(),
            Self::Segment(number) => format!("segment-{number:010}.v{FORMAT_VERSION}"),
            Self::PartialSegment(number) => Self::Segment(number).get_name() + ".partial",
            Self::Details(number) => format!("details-{number:010}.v{FORMAT_VERSION}"),
            Self::Index(Span { level: 0, number }) => {
                format!("index-{number:010}.v{FORMAT_VERSION}")
            }
            Self::Index(Span { level, number }) => {
                format!("index-{number:010}.l{level}.v{FORMAT_VERSION}")
            }
            Self::Image(count) => format!("image-{count:015}.v{FORMAT_VERSION}"),
            Self::PartialImage(count) => Self::Image(count).get_name() + ".partial",
            Self::IdManifest(end_segment) => format!("ids-{end_segment:010}.v{FORMAT_VERSION}"),
            Self::IdPartition(PartitionName { step, level }) => {
                format!("ids-{step:010}.l{level}.v{FORMAT_VERSION}")
            }
        }
    }

    /// Returns whether a state that starts at `first_segment`, and whose older image has `first_image`
    /// records, has left this file behind.
    pub fn is_before(self, first_segment: u64, first_image: u64) -> bool {
        match self {
            Self::Segment(number) | Self::Details(number) => number < first_segment,
            Self::Index(span) => span.get_segment_numbers().end <= first_segment,
            Self::Image(count) | Self::PartialImage(count) => count < first_image,
            _ => false,
        }
    }

    /// Returns the file that has `name`.
    pub fn parse_name(name: &str) -> Option<Self> {
        let digits = name.split(['-', '.']).nth(1);
        let number = digits.and_then(|text| text.parse().ok()).unwrap_or(0);
        if name.starts_with("ids-") {
            let level = name
                .split(['.', 'l'])
                .nth(2)
                .and_then(|text| text.parse().ok());
            let build_partition = |level| {
                Self::IdPartition(PartitionName {
                    step: number,
                    level,
                })
            };
            let file = level.map_or(Self::IdManifest(number), build_partition);
            return (file.get_name() == name).then_some(file);
        }
        [
            Self::Checkpoint,
            Self::SegmentRoots,
            Self::Segment(number),
            Self::PartialSegment(number),
            Self::Details(number),
            Self::Image(number),
            Self::PartialImage(number),
        ]
        .into_iter()
        .chain((0..=Span::MAX_LEVEL).map(|level| Self::Index(Span { level, number })))
        .find(|file| file.get_name() == name)
    }
}

/// Returns the version in the name of a segment or image. Derived files are rebuilt, not refused.
fn parse_format_version(name: &str) -> Option<u32> {
    let suffix = name
        .strip_prefix("segment-")
        .or_else(|| name.strip_prefix("image-"))?;
    suffix.split_once(".v")?.1.parse().ok()
}

/// The file of the last read, which stays open for the next. Opening takes a third of a cached page's read.
#[derive(Default)]
pub struct LastFile(Option<(StateFile, Arc<dyn File>)>);

/// A directory of [`StateFile`]s: a replica's state or its archive.
#[derive(Clone, Debug)]
pub struct Directory {
    /// The file system that holds the directory.
    pub file_system: Arc<dyn FileSystem>,
    /// The path of the directory.
    pub path: PathBuf,
    io_size: IoSize,
    /// The free space that writes leave to a running replica.
    reserved_bytes: u64,
    /// What [`Self::write_replacement`] adds to a name. It ends in [`TEMPORARY_EXTENSION`].
    temporary_extension: &'static str,
}

impl Directory {
    /// Performs no I/O.
    pub fn new(file_system: Arc<dyn FileSystem>, path: &Path) -> Self {
        Self {
            file_system,
            path: path.to_owned(),
            io_size: IoSize::Large,
            reserved_bytes: 0,
            temporary_extension: TEMPORARY_EXTENSION,
        }
    }

    /// Returns the same directory with bulk reads and writes of `io_size`.
    pub fn with_io_size(&self, io_size: IoSize) -> Self {
        Self {
            io_size,
            ..self.clone()
        }
    }

    /// Returns the same directory for a command that writes on the volume of a running replica, which a full
    /// volume would stop. [`Self::replace_file`] then fails instead of leaving less than `reserved_bytes` free.
    pub fn with_reserved_bytes(&self, reserved_bytes: u64) -> Self {
        Self {
            reserved_bytes,
            ..self.clone()
        }
    }

    /// Returns the same directory for a command that replaces files which a running replica may write too. With one
    /// temporary name, each could rename the other's unfinished file.
    pub fn with_separate_temporary_names(&self) -> Self {
        Self {
            temporary_extension: "tmp.tmp",
            ..self.clone()
        }
    }

    /// Fails with `StorageFull` if `byte_count` more bytes would take reserved space.
    pub fn check_free_space(&self, byte_count: u64) -> Result<(), IoError> {
        let reserved_bytes = self.reserved_bytes;
        if reserved_bytes == 0 {
            return Ok(());
        }
        let free_bytes = self.file_system.get_free_space(&self.path)?;
        if free_bytes >= reserved_bytes.saturating_add(byte_count) {
            return Ok(());
        }
        let text = format!(
            "the command needs {byte_count} more bytes and the replica state.low_disk_bytes={reserved_bytes}, \
             but the volume has {free_bytes} bytes free; add space"
        );
        let cause = std::io::Error::new(ErrorKind::StorageFull, text);
        Err(IoError::new(IoOperation::Write, &self.path, cause))
    }

    /// Creates the directory if it is missing, and removes temporary files that a crash left.
    pub fn prepare_directory(&self) -> Result<(), IoError> {
        create_directory_durably(&*self.file_system, &self.path)?;
        for name in self.file_system.list_directory(&self.path)? {
            // Ordering may be replacing that file now.
            let is_in_use = name.starts_with(crate::epochs::FILE_NAME);
            let path = self.path.join(name);
            if path.extension().is_some_and(|e| e == TEMPORARY_EXTENSION) && !is_in_use {
                match self.file_system.remove_file(&path) {
                    // An export removes its own files, and a replica creates no subdirectory.
                    Err(error)
                        if error.is_not_found()
                            || error.cause.kind() == ErrorKind::IsADirectory => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Returns whether `error` reports that this directory, or a file in it, does not exist or does
    /// not respond, or arose while the directory's file system is unavailable.
    pub fn is_removal(&self, error: &IoError) -> bool {
        // A link to a missing mount makes the creation of the directory fail.
        let is_link = error.path == self.path && error.cause.kind() == ErrorKind::AlreadyExists;
        let is_unavailable = || self.file_system.get_free_space(&self.path).is_err();
        error.path.starts_with(&self.path)
            && (error.is_not_found() || error.is_unreachable() || is_link || is_unavailable())
    }

    /// Refuses a segment or image whose name has another format version. A missing directory passes.
    pub fn check_format_versions(&self) -> Result<(), StateError> {
        let names = match self.file_system.list_directory(&self.path) {
            Err(error) if error.is_not_found() => return Ok(()),
            result => result?,
        };
        for name in names {
            if let Some(version) = parse_format_version(&name)
                && version != FORMAT_VERSION
            {
                let path = self.path.join(name);
                return Err(StateError::FormatVersion {
                    path,
                    version,
                    max_version: FORMAT_VERSION,
                });
            }
        }
        Ok(())
    }

    /// Returns the path of `file`.
    pub fn get_path(&self, file: StateFile) -> PathBuf {
        self.path.join(file.get_name())
    }

    /// Returns the files, in the order of their names.
    pub fn list_files(&self) -> Result<Vec<StateFile>, IoError> {
        let names = self.file_system.list_directory(&self.path)?;
        let files = names.iter().filter_map(|name| StateFile::parse_name(name));
        Ok(files.collect())
    }

    /// Opens `file` for reading. Returns `None` if it is missing or too damaged to open.
    pub fn open_file(&self, file: StateFile) -> Result<Option<Arc<dyn File>>, IoError> {
        let path = self.get_path(file);
        match self.file_system.open_file(&path, OpenMode::Read) {
            Err(error) if error.is_not_found() || error.is_damage() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the length of `file`, or 0 if it is missing or too damaged to open.
    pub fn get_file_length(&self, file: StateFile) -> Result<u64, IoError> {
        match self
            .open_file(file)?
            .map_or(Ok(0), |handle| handle.get_length())
        {
            Err(error) if error.is_damage() => Ok(0),
            result => result,
        }
    }

    /// Creates `file` empty, unlinking any file of that name.
    pub fn create_file(&self, file: StateFile) -> Result<Arc<dyn File>, IoError> {
        let path = self.get_path(file);
        self.file_system.open_file(&path, OpenMode::Create)
    }

    /// Reads the first `max_length` bytes of `file` into `buffer`. A missing or unreadable file
    /// reads as empty.
    pub fn read_file(
        &self,
        file: StateFile,
        max_length: u64,
        buffer: &mut AlignedBuffer,
    ) -> Result<(), IoError> {
        buffer.set_length(0);
        if let Some(handle) = self.open_file(file)? {
            let result = handle.get_length().and_then(|length| {
                buffer.set_length(length.min(max_length) as usize);
                self.read_aligned(&*handle, 0, buffer)
            });
            if let Err(error) = result {
                if error.is_transient() {
                    return Err(error);
                }
                tracing::warn!(%error, "treating an unreadable file as damaged");
                buffer.set_length(0);
            }
        }
        Ok(())
    }

    /// Returns whether `file` exists and this process may not open it.
    pub fn is_denied(&self, file: StateFile) -> bool {
        self.open_file(file)
            .is_err_and(|error| error.cause.kind() == ErrorKind::PermissionDenied)
    }

    /// Reads `range` of `file`.
    pub fn read_range(&self, file: StateFile, range: Range<usize>) -> Result<Bytes, IoError> {
        self.read_next_range(&mut LastFile::default(), file, range)
    }

    /// Like [`Self::read_range`], but reuses `last_file`, which must be of this directory.
    pub fn read_next_range(
        &self,
        last_file: &mut LastFile,
        file: StateFile,
        range: Range<usize>,
    ) -> Result<Bytes, IoError> {
        let handle = match last_file.0.take() {
            Some((name, handle)) if name == file => handle,
            _ => self
                .file_system
                .open_file(&self.get_path(file), OpenMode::Read)?,
        };
        self.read_open_range(&*last_file.0.insert((file, handle)).1, range)
    }

    /// Reads `range` of the open `file`. A large range bypasses the page cache.
    pub fn read_open_range(&self, file: &dyn File, range: Range<usize>) -> Result<Bytes, IoError> {
        if range.len() < MIN_BULK_READ_BYTES {
            return read_buffered_range(file, range);
        }
        let start = range.start - range.start % SECTOR_SIZE;
        let padded_end = range.end.next_multiple_of(SECTOR_SIZE);
        let end = (file.get_length()? as usize).clamp(range.end, padded_end);
        let mut buffer = AlignedBuffer::new(end - start);
        self.read_aligned(file, start as u64, &mut buffer)?;
        Ok(Bytes::from_owner(buffer).slice(range.start - start..range.end - start))
    }

    /// Fills `buffer` from the sector-aligned `offset`, bypassing the page cache for whole sectors.
    fn read_aligned(
        &self,
        file: &dyn File,
        offset: u64,
        buffer: &mut AlignedBuffer,
    ) -> Result<(), IoError> {
        let sectors_length = buffer.len() - buffer.len() % SECTOR_SIZE;
        let (sectors, rest) = buffer.split_at_mut(sectors_length);
        let piece_size = self.io_size as usize;
        for (piece, offset) in sectors
            .chunks_mut(piece_size)
            .zip((offset..).step_by(piece_size))
        {
            let _permit = IoPermit::acquire_bytes(piece.len());
            file.read_bulk_at(offset, piece)?;
        }
        file.read_at(offset + sectors_length as u64, rest)
    }

    /// Replaces `file` with synced `contents` and returns the new file, open for writing.
    ///
    /// The new directory entry is durable after [`Self::sync_entries`].
    pub fn replace_file(&self, file: StateFile, contents: &[u8]) -> Result<Arc<dyn File>, IoError> {
        self.commit_files([self.write_replacement(file, contents)])?;
        self.file_system
            .open_file(&self.get_path(file), OpenMode::ReadWrite)
    }

    /// Writes `contents` under a temporary name. They replace `file` in [`Self::commit_files`].
    pub fn write_replacement(
        &self,
        file: StateFile,
        contents: &[u8],
    ) -> Result<UnsyncedFile, IoError> {
        self.check_free_space(contents.len() as u64)?;
        let path = self.get_path(file);
        let temporary_path = path.with_added_extension(self.temporary_extension);
        let file_system = &self.file_system;
        let handle = file_system.open_file(&temporary_path, OpenMode::Create)?;
        let (sectors, rest) = contents.split_at(contents.len() - contents.len() % SECTOR_SIZE);
        let piece_size = self.io_size as usize;
        for (piece, offset) in sectors.chunks(piece_size).zip((0..).step_by(piece_size)) {
            let _permit = IoPermit::acquire_bytes(piece.len());
            handle.write_bulk_at(offset, piece)?;
        }
        handle.write_at(sectors.len() as u64, rest)?;
        Ok(UnsyncedFile {
            handle,
            rename: Some((temporary_path, path)),
        })
    }

    /// Renames `source` to `destination`.
    pub fn rename_file(&self, source: StateFile, destination: StateFile) -> Result<(), IoError> {
        self.file_system
            .rename_file(&self.get_path(source), &self.get_path(destination))
    }

    /// Removes `file` if it exists.
    pub fn remove_file(&self, file: StateFile) -> Result<(), IoError> {
        match self.file_system.remove_file(&self.get_path(file)) {
            Err(error) if error.is_not_found() => Ok(()),
            result => result,
        }
    }

    /// Hard-links `file` into `destination` as `name`, or copies it if that is on another device.
    ///
    /// The new directory entry is durable after [`Self::sync_entries`] on `destination`.
    pub fn share_file(
        &self,
        file: StateFile,
        destination: &Self,
        name: StateFile,
    ) -> Result<(), IoError> {
        destination.commit_files(self.link_or_copy_file(file, destination, name).transpose())
    }

    /// Like [`Self::share_file`], but leaves a copy to [`Self::commit_files`] on `destination`.
    pub fn link_or_copy_file(
        &self,
        file: StateFile,
        destination: &Self,
        name: StateFile,
    ) -> Result<Option<UnsyncedFile>, IoError> {
        destination.remove_file(name)?;
        let (source_path, destination_path) = (self.get_path(file), destination.get_path(name));
        let file_system = &self.file_system;
        match file_system.create_hard_link(&source_path, &destination_path) {
            Err(error) if error.cause.kind() == ErrorKind::CrossesDevices => {
                let source = file_system.open_file(&source_path, OpenMode::Read)?;
                let mut contents = AlignedBuffer::new(source.get_length()? as usize);
                self.read_aligned(&*source, 0, &mut contents)?;
                destination.write_replacement(name, &contents).map(Some)
            }
            result => result.map(|()| None),
        }
    }

    /// Returns whether `file` can be hard-linked into `destination`, and leaves no link there.
    pub fn can_link_file(&self, file: StateFile, destination: &Self) -> Result<bool, IoError> {
        let link_path = destination
            .path
            .join("link-probe")
            .with_extension(TEMPORARY_EXTENSION);
        match self
            .file_system
            .create_hard_link(&self.get_path(file), &link_path)
        {
            Err(error) if error.cause.kind() == ErrorKind::CrossesDevices => Ok(false),
            // An earlier probe has succeeded and was interrupted.
            Err(error) if error.cause.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.file_system.remove_file(&link_path).map(|()| true),
        }
    }

    /// Makes all earlier changes to the directory's entries durable.
    pub fn sync_entries(&self) -> Result<(), IoError> {
        self.file_system.sync_directory(&self.path)
    }
}

/// Reads `range` of `file` through the page cache.
pub fn read_buffered_range(file: &dyn File, range: Range<usize>) -> Result<Bytes, IoError> {
    let mut bytes = vec![0; range.len()];
    file.read_at(range.start as u64, &mut bytes)?;
    Ok(bytes.into())
}

#[cfg(test)]
mod tests {
    use heronfield_storage::OsFileSystem;

    use super::*;

    #[test]
    fn remove_temporary_files_but_skip_a_directory_of_such_a_name() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("a.tmp")).unwrap();
        std::fs::write(root.path().join("b.tmp"), "").unwrap();
        let directory = Directory::new(Arc::new(OsFileSystem), root.path());
        directory.prepare_directory().unwrap();
        assert_eq!(OsFileSystem.list_directory(root.path()).unwrap(), ["a.tmp"]);
    }
}
