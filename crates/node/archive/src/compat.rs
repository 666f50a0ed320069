//! The archives of format versions 1 to 3.

use std::ops::Range;
use std::path::Path;

use heronfield_state_files::certified::has_checkpoint_up_to;
use heronfield_state_files::directory::Directory;
use heronfield_storage::{ChecksummedFile, IoError, read_checksummed_file};

use crate::EXPORT_STORES_NAME;

/// Formats 2 and 3 wrote this version of the list of pruned segments. Format 1 had no list.
const INFERRED_LIST_VERSION: u32 = 1;

/// The last format that reads only that version, and replaces any other list with an empty one.
const LAST_INFERRING_FORMAT: u32 = 3;

/// Returns the version of the list at `list_path` that the replica of `state_directory` can read, if that
/// has not been upgraded.
pub fn find_earlier_list_version(
    state_directory: &Directory,
    list_path: &Path,
) -> Result<Option<u32>, IoError> {
    let is_earlier = !matches!(
        read_inferred_list(state_directory, list_path)?,
        ChecksummedFile::UnsupportedVersion(_)
    ) && has_checkpoint_up_to(state_directory, LAST_INFERRING_FORMAT)?;
    Ok(is_earlier.then_some(INFERRED_LIST_VERSION))
}

fn read_inferred_list(
    state_directory: &Directory,
    list_path: &Path,
) -> Result<ChecksummedFile<Vec<Range<u64>>>, IoError> {
    read_checksummed_file(
        &*state_directory.file_system,
        list_path,
        INFERRED_LIST_VERSION,
    )
}

/// Returns whether the list at `list_path` may name segments that were lost, not pruned.
///
/// Formats 2 and 3 inferred their first list from the files that an archive of format 1 lacked. An
/// export compares the list with its store, and fails for each segment that is not there.
pub fn is_unconfirmed_list(state_directory: &Directory, list_path: &Path) -> Result<bool, IoError> {
    let file_system = &*state_directory.file_system;
    let list = read_inferred_list(state_directory, list_path)?;
    if !matches!(list, ChecksummedFile::Intact(_)) {
        return Ok(false);
    }
    let names = file_system.list_directory(&state_directory.path)?;
    Ok(!names.iter().any(|name| name == EXPORT_STORES_NAME))
}
