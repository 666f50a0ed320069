//! The file `epochs` of a state directory: the proofs that lead from the genesis file to the committee of its
//! certificate. It is absent in epoch 0.

use std::path::Path;

use heronfield_protocol::{Committee, Epoch, EpochProof};
use heronfield_storage::{
    ChecksummedFile, FileSystem, create_directory_durably, read_checksummed_file,
    replace_checksummed_file,
};

use crate::StateError;

pub(crate) const FILE_NAME: &str = "epochs";
const FORMAT_VERSION: u32 = 1;

/// Returns the newest committee that `committee` and the file in `state_path` prove. A damaged file proves nothing.
pub fn read_committee(
    file_system: &dyn FileSystem,
    state_path: &Path,
    committee: &Committee,
) -> Result<Committee, StateError> {
    let path = state_path.join(FILE_NAME);
    match read_checksummed_file::<Vec<EpochProof>>(file_system, &path, FORMAT_VERSION)? {
        ChecksummedFile::Intact(proofs) => committee
            .follow_proofs(&proofs)
            .or(Err(StateError::ForeignState(path))),
        ChecksummedFile::Missing | ChecksummedFile::Damaged => Ok(committee.clone()),
        ChecksummedFile::UnsupportedVersion(version) => Err(StateError::FormatVersion {
            path,
            version,
            max_version: FORMAT_VERSION,
        }),
    }
}

/// Durably stores the proofs of `committee` in `state_path`, unless the file there has as many.
pub fn store_committee(
    file_system: &dyn FileSystem,
    state_path: &Path,
    committee: &Committee,
) -> Result<(), StateError> {
    let (proofs, path) = (
        committee.list_proofs_since(Epoch(0)),
        state_path.join(FILE_NAME),
    );
    if proofs.is_empty() {
        return Ok(());
    }
    match read_checksummed_file::<Vec<EpochProof>>(file_system, &path, FORMAT_VERSION)? {
        // A killed process may have renamed the file without a sync.
        ChecksummedFile::Intact(stored) if stored.len() >= proofs.len() => {
            file_system.sync_directory(state_path)?
        }
        _ => {
            create_directory_durably(file_system, state_path)?;
            replace_checksummed_file(file_system, &path, FORMAT_VERSION, &proofs)?;
        }
    }
    Ok(())
}
