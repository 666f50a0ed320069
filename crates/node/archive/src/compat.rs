//! The archives of format versions 1 to 3.

use std::ops::Range;
use std::path::Path;

use heronfield_state_files::directory::Directory;
use heronfield_storage::{ChecksummedFile, IoError, read_checksummed_file};

use crate::EXPORT_STORES_NAME;

/// Formats 2 and 3 wrote this version of the list of pruned segments. Format 1 had no list.
const INFERRED_LIST_VERSION: u32 = 1;

/// Returns whether the list at `list_path` may name segments that were lost, not pruned.
///
/// Formats 2 and 3 inferred their first list from the files that an archive of format 1 lacked. An
/// export compares the list with its store, and fails for each segment that is not there.
pub fn is_unconfirmed_list(state_directory: &Directory, list_path: &Path) -> Result<bool, IoError> {
    let file_system = &*state_directory.file_system;
    let list =
        read_checksummed_file::<Vec<Range<u64>>>(file_system, list_path, INFERRED_LIST_VERSION)?;
    if !matches!(list, ChecksummedFile::Intact(_)) {
        return Ok(false);
    }
    let names = file_system.list_directory(&state_directory.path)?;
    Ok(!names.iter().any(|name| name == EXPORT_STORES_NAME))
}
