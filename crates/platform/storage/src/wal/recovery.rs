//! Reads a WAL at start and distinguishes a torn tail from the loss of synced data.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::manifest::{Manifest, get_segment_path};
use super::sector::{AppendHeader, SectorHeader, decode_sector};
use super::{BULK_TRANSFER_SIZE, RetainedAppend, Wal, WalError, write_zeros};
use crate::{AlignedBuffer, ChecksummedFile, File, FileSystem, IoError, OpenMode, SECTOR_SIZE};

/// The result of [`Wal::open_log`].
#[derive(Debug)]
pub enum WalRecovery {
    /// Every append that is known to have been synced is present.
    Intact {
        /// The log, ready for the next append.
        wal: Box<Wal>,
        /// The retained appends, oldest first. There is at least one.
        appends: Vec<WalAppend>,
        /// Whether an incomplete append followed them and was erased.
        had_torn_tail: bool,
    },
    /// Synced data is gone. The directory stays as it is until [`Wal::create_log`] replaces it.
    Lost(WalLoss),
}

/// One recovered append.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalAppend {
    /// The height that was passed to [`Wal::append_parts`].
    pub height: u64,
    /// The concatenation of the parts.
    pub bytes: Vec<u8>,
}

/// How synced data of a WAL was lost.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum WalLoss {
    #[error("the WAL manifest is missing")]
    Missing,
    #[error("the WAL manifest is damaged")]
    DamagedManifest,
    #[error("WAL segment {} is missing", path.display())]
    MissingSegment { path: PathBuf },
    #[error("WAL segment {} has {actual_length} bytes, expected {expected_length}", path.display())]
    TruncatedSegment {
        path: PathBuf,
        expected_length: u64,
        actual_length: u64,
    },
    #[error("the synced WAL sector at position {position} is damaged")]
    DamagedSector { position: u64 },
    #[error("a WAL segment is unreadable: {reason}")]
    UnreadableSegment { reason: String },
}

/// Why recovery ends early.
#[derive(Debug, thiserror::Error)]
enum RecoveryFailure {
    #[error(transparent)]
    Lost(#[from] WalLoss),
    #[error(transparent)]
    Io(#[from] IoError),
}

pub(super) fn recover_wal(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
) -> Result<WalRecovery, WalError> {
    let manifest = match Manifest::read_from_directory(&*file_system, directory)? {
        ChecksummedFile::Intact(manifest) if manifest.sectors_per_segment > 0 => manifest,
        ChecksummedFile::Missing => return Ok(WalRecovery::Lost(WalLoss::Missing)),
        ChecksummedFile::Intact(_) | ChecksummedFile::Damaged => {
            return Ok(WalRecovery::Lost(WalLoss::DamagedManifest));
        }
        ChecksummedFile::UnsupportedVersion(version) => {
            let directory = directory.to_owned();
            return Err(WalError::UnsupportedVersion { directory, version });
        }
    };
    // A killed process may have renamed the manifest without syncing the directory.
    file_system.sync_directory(directory)?;
    match recover_appends(Wal::new(file_system, directory, manifest)) {
        Ok(recovery) => Ok(recovery),
        Err(RecoveryFailure::Lost(loss)) => Ok(WalRecovery::Lost(loss)),
        // Only its contents tell that a file is unused, and an unreadable append is no torn tail.
        Err(RecoveryFailure::Io(error)) if error.is_damage() => {
            let reason = error.to_string();
            Ok(WalRecovery::Lost(WalLoss::UnreadableSegment { reason }))
        }
        Err(RecoveryFailure::Io(error)) => Err(error.into()),
    }
}

fn recover_appends(mut wal: Wal) -> Result<WalRecovery, RecoveryFailure> {
    let mut reader = SectorReader::new(wal.manifest);
    let newest_sector = reader.scan_files(&mut wal)?;
    let (last_append, had_torn_tail) = reader.find_last_intact_append(newest_sector.append)?;

    let mut appends = Vec::new();
    wal.end_position = last_append.retained_position.get();
    wal.first_segment_number = wal.end_position / wal.manifest.sectors_per_segment;
    while wal.end_position < last_append.get_end_position() {
        let (header, bytes) = reader.read_append(wal.end_position)?;
        let height = header.height.get();
        appends.push(WalAppend { height, bytes });
        wal.retained_appends.push_back(RetainedAppend {
            start_position: wal.end_position,
            height,
        });
        wal.end_position = header.get_end_position();
    }
    if had_torn_tail {
        reader.erase_sectors(wal.end_position..newest_sector.position.get() + 1)?;
    }
    reader.erase_invalid_sectors()?;
    let had_torn_tail = had_torn_tail || !reader.invalid_sectors.is_empty();

    let end_segment_number = wal.end_position.div_ceil(wal.manifest.sectors_per_segment);
    for (segment_number, file) in reader.segment_files {
        if (wal.first_segment_number..end_segment_number).contains(&segment_number) {
            wal.segment_files.push_back(file);
        } else {
            wal.free_files.push(file);
        }
    }
    Ok(WalRecovery::Intact {
        wal: Box::new(wal),
        appends,
        had_torn_tail,
    })
}

/// Opens and syncs the segment file `file_index`.
fn open_segment_file(wal: &Wal, file_index: u32) -> Result<Arc<dyn File>, RecoveryFailure> {
    let path = get_segment_path(&wal.directory, file_index);
    let file = match wal.file_system.open_file(&path, OpenMode::ReadWrite) {
        Err(error) if error.is_not_found() => return Err(WalLoss::MissingSegment { path }.into()),
        result => result?,
    };
    let expected_length = wal.manifest.get_segment_size();
    let actual_length = file.get_length()?;
    if actual_length < expected_length {
        return Err(RecoveryFailure::Lost(WalLoss::TruncatedSegment {
            path,
            expected_length,
            actual_length,
        }));
    }
    file.sync_data()?;
    Ok(file)
}

/// Reads sectors by position, with read-ahead.
struct SectorReader {
    manifest: Manifest,
    /// The file of each segment, by segment number.
    segment_files: BTreeMap<u64, Arc<dyn File>>,
    /// The file and offset of each sector that is neither valid nor zero.
    invalid_sectors: Vec<(Arc<dyn File>, u64)>,
    buffer: AlignedBuffer,
    buffered_positions: Range<u64>,
}

impl SectorReader {
    fn new(manifest: Manifest) -> Self {
        Self {
            manifest,
            segment_files: BTreeMap::new(),
            invalid_sectors: Vec::new(),
            buffer: AlignedBuffer::default(),
            buffered_positions: 0..0,
        }
    }

    /// Finds the segment that each file holds, and returns the valid sector with the highest
    /// position. Files without a valid sector become free files of `wal`.
    fn scan_files(&mut self, wal: &mut Wal) -> Result<SectorHeader, RecoveryFailure> {
        let mut newest_sectors = Vec::new();
        for file_index in 0..self.manifest.file_count {
            let file = open_segment_file(wal, file_index)?;
            let Some(sector) = self.scan_file(&file)? else {
                wal.free_files.push(file);
                continue;
            };
            let position = sector.position.get();
            let segment_number = position / self.manifest.sectors_per_segment;
            if self.segment_files.insert(segment_number, file).is_some() {
                return Err(WalLoss::DamagedSector { position }.into());
            }
            newest_sectors.push(sector);
        }
        let newest_sector = newest_sectors.into_iter().max_by_key(|s| s.position.get());
        Ok(newest_sector.ok_or(WalLoss::DamagedSector { position: 0 })?)
    }

    /// Returns the newest valid sector of `file`, and records its invalid sectors.
    fn scan_file(&mut self, file: &Arc<dyn File>) -> Result<Option<SectorHeader>, IoError> {
        let segment_size = self.manifest.get_segment_size();
        let mut newest_sector: Option<SectorHeader> = None;
        for chunk_offset in (0..segment_size).step_by(BULK_TRANSFER_SIZE as usize) {
            self.fill_buffer(&**file, chunk_offset)?;
            let offsets = (chunk_offset..).step_by(SECTOR_SIZE);
            for (offset, sector) in offsets.zip(self.buffer.chunks_exact(SECTOR_SIZE)) {
                if sector == [0; SECTOR_SIZE] {
                    continue;
                }
                let Some((header, _)) = decode_sector(sector) else {
                    self.invalid_sectors.push((Arc::clone(file), offset));
                    continue;
                };
                if newest_sector.is_none_or(|newest| newest.position.get() < header.position.get())
                {
                    newest_sector = Some(header);
                }
            }
        }
        Ok(newest_sector)
    }

    /// Zeroes and syncs the partly written sectors. A later torn write could otherwise supply the
    /// missing bytes, for example padding, and make a dropped append valid.
    fn erase_invalid_sectors(&self) -> Result<(), IoError> {
        for sectors in self
            .invalid_sectors
            .chunk_by(|a, b| Arc::ptr_eq(&a.0, &b.0))
        {
            let file = &*sectors[0].0;
            for (_, offset) in sectors {
                write_zeros(file, *offset, offset + SECTOR_SIZE as u64)?;
            }
            file.sync_data()?;
        }
        Ok(())
    }

    /// Returns `newest_append` if it is complete, and otherwise its predecessor and `true`.
    fn find_last_intact_append(
        &mut self,
        newest_append: AppendHeader,
    ) -> Result<(AppendHeader, bool), RecoveryFailure> {
        let start_position = newest_append.start_position.get();
        match self.read_append(start_position) {
            Ok((header, _)) => Ok((header, false)),
            // The append at position 0 was synced before the manifest existed.
            Err(RecoveryFailure::Lost(_)) if start_position > 0 => {
                Ok((self.read_sector(start_position - 1)?.0, true))
            }
            Err(failure) => Err(failure),
        }
    }

    fn read_append(
        &mut self,
        start_position: u64,
    ) -> Result<(AppendHeader, Vec<u8>), RecoveryFailure> {
        let (header, _) = self.read_sector(start_position)?;
        let mut bytes = Vec::new();
        for position in start_position..header.get_end_position() {
            let (sector_append, fragment) = self.read_sector(position)?;
            if sector_append != header || header.start_position.get() != start_position {
                return Err(WalLoss::DamagedSector { position }.into());
            }
            bytes.extend_from_slice(fragment);
        }
        Ok((header, bytes))
    }

    fn read_sector(&mut self, position: u64) -> Result<(AppendHeader, &[u8]), RecoveryFailure> {
        let damage = WalLoss::DamagedSector { position };
        if !self.buffered_positions.contains(&position) {
            let sectors_per_segment = self.manifest.sectors_per_segment;
            let file = self.segment_files.get(&(position / sectors_per_segment));
            let file = Arc::clone(file.ok_or(damage.clone())?);
            self.fill_buffer(&*file, position % sectors_per_segment * SECTOR_SIZE as u64)?;
            let sector_count = (self.buffer.len() / SECTOR_SIZE) as u64;
            self.buffered_positions = position..position.saturating_add(sector_count);
        }
        let offset = (position - self.buffered_positions.start) as usize * SECTOR_SIZE;
        match decode_sector(&self.buffer[offset..][..SECTOR_SIZE]) {
            Some((header, fragment)) if header.position.get() == position => {
                Ok((header.append, fragment))
            }
            _ => Err(damage.into()),
        }
    }

    fn fill_buffer(&mut self, file: &dyn File, offset: u64) -> Result<(), IoError> {
        let length = (self.manifest.get_segment_size() - offset).min(BULK_TRANSFER_SIZE);
        self.buffer.set_length(length as usize);
        file.read_bulk_at(offset, &mut self.buffer)
    }

    /// Zeroes and syncs the sectors at `positions`.
    fn erase_sectors(&self, positions: Range<u64>) -> Result<(), IoError> {
        let sectors_per_segment = self.manifest.sectors_per_segment;
        let first_segment_number = positions.start / sectors_per_segment;
        for (segment_number, file) in self.segment_files.range(first_segment_number..) {
            let get_offset = |position: u64| {
                let sector_index = position.saturating_sub(segment_number * sectors_per_segment);
                sector_index.min(sectors_per_segment) * SECTOR_SIZE as u64
            };
            let (start_offset, end_offset) =
                (get_offset(positions.start), get_offset(positions.end));
            write_zeros(&**file, start_offset, end_offset)?;
            file.sync_data()?;
        }
        Ok(())
    }
}
