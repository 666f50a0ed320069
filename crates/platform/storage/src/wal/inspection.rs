//! Reads a WAL without recovering or changing it.

use std::path::Path;

use super::Wal;
use super::manifest::is_wal_file;
use super::sector::decode_sector;
use crate::{FileSystem, IoError, SECTOR_SIZE, read_file};

impl Wal {
    /// Returns whether `directory` holds at most what [`Wal::create_log`] writes for `first_append`,
    /// which must fit into one sector. The manifest is ignored, because votes outlast a damaged one.
    pub fn is_unused(
        file_system: &dyn FileSystem,
        directory: &Path,
        first_append: &[u8],
    ) -> Result<bool, IoError> {
        let names = match file_system.list_directory(directory) {
            Err(error) if error.is_not_found() => return Ok(true),
            result => result?,
        };
        for name in names.iter().filter(|name| is_wal_file(name)) {
            let contents = read_file(file_system, &directory.join(name))?.unwrap_or_default();
            let mut sectors = contents.chunks_exact(SECTOR_SIZE).filter_map(decode_sector);
            if sectors.any(|(header, bytes)| header.position.get() > 0 || bytes != first_append) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
