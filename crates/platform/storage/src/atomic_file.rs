//! Small files that are read and replaced as a whole.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{FileSystem, IoError, IoOperation, OpenMode};

/// The largest file that [`read_checksummed_file`] reads. A longer one is damaged.
const MAX_CHECKSUMMED_FILE_SIZE: u64 = 16 << 20;

/// The result of [`read_checksummed_file`].
#[derive(Debug, PartialEq, Eq)]
pub enum ChecksummedFile<T> {
    /// The checksum matches and the contents decode.
    Intact(T),
    /// The file does not exist.
    Missing,
    /// The file is unreadable, the checksum does not match, or the contents do not decode.
    Damaged,
    /// The file is intact but has the given format version, which is not supported.
    UnsupportedVersion(u32),
}

/// Returns the CRC-64/NVME of `data`.
pub(crate) fn compute_checksum(data: &[u8]) -> [u8; 8] {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, data).to_le_bytes()
}

fn get_parent(path: &Path) -> &Path {
    match path.parent() {
        Some(parent) if parent.as_os_str().is_empty() => Path::new("."),
        Some(parent) => parent,
        None => path,
    }
}

/// Creates the directory `path` and any missing ancestors, and syncs their directory entries.
pub fn create_directory_durably(file_system: &dyn FileSystem, path: &Path) -> Result<(), IoError> {
    let parent = get_parent(path);
    match file_system.create_directory(path) {
        Err(error) if error.is_not_found() && parent != path => {
            create_directory_durably(file_system, parent)?;
            file_system.create_directory(path)?;
        }
        result => result?,
    }
    file_system.sync_directory(parent)
}

/// Returns the contents of the file `path`, or `None` if it does not exist.
pub fn read_file(file_system: &dyn FileSystem, path: &Path) -> Result<Option<Vec<u8>>, IoError> {
    read_file_prefix(file_system, path, u64::MAX)
}

fn read_file_prefix(
    file_system: &dyn FileSystem,
    path: &Path,
    max_length: u64,
) -> Result<Option<Vec<u8>>, IoError> {
    let file = match file_system.open_file(path, OpenMode::Read) {
        Err(error) if error.is_not_found() => return Ok(None),
        result => result?,
    };
    let mut contents = vec![0; file.get_length()?.min(max_length) as usize];
    file.read_at(0, &mut contents)?;
    Ok(Some(contents))
}

/// Durably replaces the file `path`. After a power loss it has the old or the new contents.
///
/// A crash can leave a file with the added extension `.tmp`, which the next call replaces.
pub fn replace_file(
    file_system: &dyn FileSystem,
    path: &Path,
    contents: &[u8],
) -> Result<(), IoError> {
    let temporary_path = path.with_added_extension("tmp");
    let file = file_system.open_file(&temporary_path, OpenMode::Create)?;
    file.write_at(0, contents)?;
    file.sync_data()?;
    file_system.rename_file(&temporary_path, path)?;
    file_system.sync_directory(get_parent(path))
}

/// Like [`replace_file`], with `version` (`u32`), `value` (borsh) and their CRC-64 as the contents.
pub fn replace_checksummed_file(
    file_system: &dyn FileSystem,
    path: &Path,
    version: u32,
    value: &impl BorshSerialize,
) -> Result<(), IoError> {
    let mut contents = borsh::to_vec(&(version, value))
        .map_err(|cause| IoError::new(IoOperation::Write, path, cause))?;
    contents.extend(compute_checksum(&contents));
    replace_file(file_system, path, &contents)
}

/// Reads a file of at most 16 MiB that [`replace_checksummed_file`] wrote. `T` must be the layout
/// of every version from 1 to `max_version`.
pub fn read_checksummed_file<T: BorshDeserialize>(
    file_system: &dyn FileSystem,
    path: &Path,
    max_version: u32,
) -> Result<ChecksummedFile<T>, IoError> {
    let contents = match read_file_prefix(file_system, path, MAX_CHECKSUMMED_FILE_SIZE) {
        Ok(Some(contents)) => contents,
        Ok(None) => return Ok(ChecksummedFile::Missing),
        Err(error) if error.is_damage() => return Ok(ChecksummedFile::Damaged),
        Err(error) => return Err(error),
    };
    Ok(decode_checksummed(&contents, max_version).unwrap_or(ChecksummedFile::Damaged))
}

fn decode_checksummed<T: BorshDeserialize>(
    contents: &[u8],
    max_version: u32,
) -> Option<ChecksummedFile<T>> {
    let (body, checksum) = contents.split_last_chunk()?;
    if compute_checksum(body) != *checksum {
        return None;
    }
    let (version, value) = body.split_first_chunk()?;
    match u32::from_le_bytes(*version) {
        version if !(1..=max_version).contains(&version) => {
            Some(ChecksummedFile::UnsupportedVersion(version))
        }
        _ => borsh::from_slice(value).ok().map(ChecksummedFile::Intact),
    }
}
