//! The write-ahead log: atomic, durable appends of opaque bytes.
//!
//! # Format
//!
//! The log is an unbounded sequence of 4 KiB sectors, numbered by *position*. An append occupies
//! whole consecutive sectors. Every sector starts with a checksum and a header that holds its own
//! position, the start position of its append and the truncation point. Segment `n` is the `n`-th
//! run of `sectors_per_segment` positions, and is stored in any one of a pool of equally long
//! files. The manifest holds only the size and the number of those files, so in steady state
//! neither an append nor a truncation changes any file-system metadata.
//!
//! # Invariants
//!
//! - An append begins only after the previous one is synced. One valid sector therefore proves that
//!   everything before its append was durable: an invalid sector there is damage, and only the
//!   newest append can be a torn tail.
//! - No write touches a sector of a retained, synced append.
//! - A file is recycled only after a synced append has recorded a truncation point beyond it.
//! - Stale sectors are never valid: those of a recycled file have other positions, and those of a
//!   torn tail are zeroed and synced before the next append.
//! - Payload bytes never lie where a header is read, so no payload can imitate a record.

mod inspection;
mod invariants;
mod manifest;
mod recovery;
mod sector;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(crate) use manifest::invalidate_wal;
use manifest::{FORMAT_VERSION, Manifest, get_segment_path};
pub use recovery::{WalAppend, WalLoss, WalRecovery};
use sector::{AppendHeader, encode_append};

use crate::{
    AlignedBuffer, File, FileSystem, IoError, OpenMode, SECTOR_SIZE, create_directory_durably,
};

/// The size of the reads of recovery and of the writes that zero a file.
const BULK_TRANSFER_SIZE: u64 = 1 << 20;

/// The parameters of a new WAL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalConfig {
    /// The length of a segment file in bytes, rounded up to a multiple of [`SECTOR_SIZE`].
    pub segment_size: u64,
    /// The number of files that [`Wal::create_log`] fills with zeros. Files added later are sparse
    /// until their first use, since filling one would stall an append.
    pub prewritten_segment_count: u32,
}

impl Default for WalConfig {
    fn default() -> Self {
        Self {
            segment_size: 32 << 20,
            prewritten_segment_count: 2,
        }
    }
}

/// Why a WAL operation failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum WalError {
    #[error(
        "WAL {} has format version {version}, but this program supports {FORMAT_VERSION}",
        directory.display()
    )]
    UnsupportedVersion { directory: PathBuf, version: u32 },
    #[error("WAL {} accepts no append after a failed write or sync", directory.display())]
    Failed { directory: PathBuf },
    #[error(transparent)]
    Io(#[from] IoError),
}

/// An append that has not been truncated.
#[derive(Debug)]
struct RetainedAppend {
    start_position: u64,
    height: u64,
}

/// An open write-ahead log.
#[derive(Debug)]
pub struct Wal {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    manifest: Manifest,
    /// The files of consecutive segments, starting with `first_segment_number`.
    segment_files: VecDeque<Arc<dyn File>>,
    first_segment_number: u64,
    free_files: Vec<Arc<dyn File>>,
    retained_appends: VecDeque<RetainedAppend>,
    end_position: u64,
    buffer: AlignedBuffer,
    has_failed: bool,
}

impl Wal {
    /// Replaces whatever is in `directory` with a WAL that holds only `first_append`, at height 0.
    ///
    /// Call this only to initialize a replica or after [`WalRecovery::Lost`]. After a crash in this
    /// call the WAL is unchanged, lost or complete, but never empty, so `first_append` can record
    /// the loss.
    pub fn create_log(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        config: WalConfig,
        first_append: &[u8],
    ) -> Result<Self, WalError> {
        create_directory_durably(&*file_system, directory)?;
        invalidate_wal(&*file_system, directory)?;
        for name in file_system.list_directory(directory)? {
            // The directory may be the root of a file system, with `lost+found`.
            if manifest::is_wal_file(&name) {
                file_system.remove_file(&directory.join(name))?;
            }
        }
        let manifest = Manifest {
            sectors_per_segment: config.segment_size.div_ceil(SECTOR_SIZE as u64).max(1),
            file_count: 0,
        };
        let mut wal = Self::new(file_system, directory, manifest);
        for _ in 0..config.prewritten_segment_count {
            let file = wal.create_segment_file()?;
            write_zeros(&*file, 0, manifest.get_segment_size())?;
            file.sync_data()?;
            wal.free_files.push(file);
        }
        let header = wal.encode_append(&[first_append], 0);
        wal.reserve_segments(header.get_end_position())?;
        wal.write_append(header)?;
        wal.write_manifest()?;
        Ok(wal)
    }

    /// Opens the WAL in `directory`. Everything that it returns has been synced.
    pub fn open_log(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
    ) -> Result<WalRecovery, WalError> {
        recovery::recover_wal(file_system, directory)
    }

    /// Appends the concatenation of `parts` atomically, and returns when it is durable.
    ///
    /// `height` is the highest block height for which the append is needed; see [`Wal::truncate_through`].
    /// The append costs one write and one sync for each segment that it touches. After an error
    /// every later call fails.
    pub fn append_parts(&mut self, parts: &[&[u8]], height: u64) -> Result<(), WalError> {
        if self.has_failed {
            let directory = self.directory.clone();
            return Err(WalError::Failed { directory });
        }
        self.has_failed = true;
        let header = self.encode_append(parts, height);
        let previous_file_count = self.manifest.file_count;
        self.reserve_segments(header.get_end_position())?;
        if self.manifest.file_count != previous_file_count {
            self.write_manifest()?;
        }
        self.write_append(header)?;
        self.has_failed = false;
        Ok(())
    }

    /// Discards the oldest appends up to the first whose height is above `height`, but never the
    /// newest append.
    ///
    /// Performs no I/O. The next append records the truncation and frees the unused segments; after
    /// a crash before that, [`Wal::open_log`] returns the discarded appends again.
    pub fn truncate_through(&mut self, height: u64) {
        self.truncate_while(|append_height| append_height <= height);
    }

    /// Like [`Self::truncate_through`], up to the first append whose height fails `is_obsolete`. That
    /// is called once per append, oldest first.
    pub fn truncate_while(&mut self, mut is_obsolete: impl FnMut(u64) -> bool) {
        while self.retained_appends.len() > 1 && is_obsolete(self.retained_appends[0].height) {
            self.retained_appends.pop_front();
        }
    }

    /// Returns the size in bytes of the appends that have not been truncated, with their padding.
    pub fn get_retained_size(&self) -> u64 {
        (self.end_position - self.get_retained_position()) * SECTOR_SIZE as u64
    }

    /// Returns the total size in bytes of the segment files, including those that are free.
    pub fn get_total_size(&self) -> u64 {
        u64::from(self.manifest.file_count) * self.manifest.get_segment_size()
    }

    fn new(file_system: Arc<dyn FileSystem>, directory: &Path, manifest: Manifest) -> Self {
        Self {
            file_system,
            directory: directory.to_owned(),
            manifest,
            segment_files: VecDeque::new(),
            first_segment_number: 0,
            free_files: Vec::new(),
            retained_appends: VecDeque::new(),
            end_position: 0,
            buffer: AlignedBuffer::default(),
            has_failed: false,
        }
    }

    fn get_retained_position(&self) -> u64 {
        let oldest_append = self.retained_appends.front();
        oldest_append.map_or(self.end_position, |append| append.start_position)
    }

    /// Encodes the next append into `self.buffer`.
    fn encode_append(&mut self, parts: &[&[u8]], height: u64) -> AppendHeader {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let header = AppendHeader {
            start_position: self.end_position.into(),
            length: (length as u64).into(),
            height: height.into(),
            retained_position: self.get_retained_position().into(),
        };
        let sector_count = header.get_sector_count() as usize;
        self.buffer.set_length(sector_count * SECTOR_SIZE);
        encode_append(header, parts, &mut self.buffer);
        header
    }

    /// Assigns a file to every segment below `end_position`, creating files if none is free.
    fn reserve_segments(&mut self, end_position: u64) -> Result<(), IoError> {
        let end_segment_number = end_position.div_ceil(self.manifest.sectors_per_segment);
        while self.first_segment_number + (self.segment_files.len() as u64) < end_segment_number {
            if self.free_files.is_empty() {
                let file = self.create_segment_file()?;
                file.sync_data()?;
                self.free_files.push(file);
            }
            self.segment_files.extend(self.free_files.pop());
        }
        Ok(())
    }

    fn create_segment_file(&mut self) -> Result<Arc<dyn File>, IoError> {
        let path = get_segment_path(&self.directory, self.manifest.file_count);
        let file = self.file_system.open_file(&path, OpenMode::Create)?;
        file.set_length(self.manifest.get_segment_size())?;
        self.manifest.file_count += 1;
        Ok(file)
    }

    fn write_manifest(&self) -> Result<(), IoError> {
        self.manifest
            .write_to_directory(&*self.file_system, &self.directory)
    }

    /// Writes and syncs `self.buffer`, then frees the segments that `header` records as truncated.
    fn write_append(&mut self, header: AppendHeader) -> Result<(), IoError> {
        let sectors_per_segment = self.manifest.sectors_per_segment;
        let mut unwritten = &self.buffer[..];
        while !unwritten.is_empty() {
            let segment_index = self.end_position / sectors_per_segment - self.first_segment_number;
            let offset = self.end_position % sectors_per_segment * SECTOR_SIZE as u64;
            let capacity = (self.manifest.get_segment_size() - offset) as usize;
            let (chunk, rest) = unwritten.split_at(capacity.min(unwritten.len()));
            let file = &self.segment_files[segment_index as usize];
            file.write_bulk_at(offset, chunk)?;
            file.sync_data()?;
            self.end_position += (chunk.len() / SECTOR_SIZE) as u64;
            unwritten = rest;
        }
        self.retained_appends.push_back(RetainedAppend {
            start_position: header.start_position.get(),
            height: header.height.get(),
        });
        while self.first_segment_number < header.retained_position.get() / sectors_per_segment {
            self.free_files.extend(self.segment_files.pop_front());
            self.first_segment_number += 1;
        }
        Ok(())
    }
}

/// Overwrites the bytes of `file` from `start_offset` to `end_offset` with zeros.
fn write_zeros(file: &dyn File, start_offset: u64, end_offset: u64) -> Result<(), IoError> {
    let zeros = AlignedBuffer::new((end_offset - start_offset).min(BULK_TRANSFER_SIZE) as usize);
    for offset in (start_offset..end_offset).step_by(BULK_TRANSFER_SIZE as usize) {
        let length = (end_offset - offset).min(BULK_TRANSFER_SIZE) as usize;
        file.write_bulk_at(offset, &zeros[..length])?;
    }
    Ok(())
}
