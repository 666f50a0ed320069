//! A state summary with the proof that a quorum agrees on it, and the files that store it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::merkle::compute_root;
use heronfield_protocol::{Checkpoint, Committee, Digest, StableCertificate, StateSummary};
use heronfield_storage::{
    AlignedBuffer, ChecksummedFile, File, FileSystem, IoError, read_checksummed_file,
    replace_checksummed_file,
};

use crate::StateError;
use crate::directory::{Directory, StateFile};
use crate::epochs::read_committee;

/// Every version has the layout of version 1, and marks a state that may hold records of the rules up
/// to the same version.
const FORMAT_VERSION: u32 = 4;

/// A [`CertifiedState`] as it is stored and sent, before verification.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ClaimedState {
    /// `None` for the opening state, whose root is in the genesis file.
    pub certificate: Option<StableCertificate>,
    /// The preimage of the state root.
    pub summary: StateSummary,
}

/// A summary that hashes to the root in a stable certificate or in the genesis file.
#[derive(Clone, Debug)]
pub struct CertifiedState {
    /// The certified checkpoint.
    pub checkpoint: Checkpoint,
    /// `None` for the opening state.
    pub certificate: Option<StableCertificate>,
    /// The preimage of `checkpoint.state_root`.
    pub summary: StateSummary,
}

impl ClaimedState {
    /// Verifies the certificate and that it covers the summary.
    pub fn verify_certificate(
        self,
        committee: &Committee,
        opening: &Checkpoint,
    ) -> Option<CertifiedState> {
        let checkpoint = match &self.certificate {
            Some(certificate) => {
                let signers = committee.find_committee(certificate.statement.get_epoch())?;
                certificate.verify_signatures(signers).ok()?;
                certificate.statement
            }
            None => *opening,
        };
        (self.summary.compute_root() == checkpoint.state_root).then_some(CertifiedState {
            checkpoint,
            certificate: self.certificate,
            summary: self.summary,
        })
    }

    /// Reads the checkpoint file `path`. Returns `None` if it is missing or damaged, and an error if it
    /// or a file beside it has another format version.
    fn read_file(directory: &Directory, path: PathBuf) -> Result<Option<Self>, StateError> {
        directory.check_format_versions()?;
        match read_checksummed_file(&*directory.file_system, &path, FORMAT_VERSION)? {
            ChecksummedFile::Intact(state) => Ok(Some(state)),
            ChecksummedFile::Missing | ChecksummedFile::Damaged => Ok(None),
            ChecksummedFile::UnsupportedVersion(version) => Err(StateError::FormatVersion {
                path,
                version,
                max_version: FORMAT_VERSION,
            }),
        }
    }
}

impl CertifiedState {
    /// Returns the number of the last view reset before the checkpoint.
    pub fn get_reset_number(&self) -> u64 {
        self.checkpoint.block.view.get_reset_number()
    }

    /// Returns the stored and sent form.
    pub fn to_claim(&self) -> ClaimedState {
        ClaimedState {
            certificate: self.certificate.clone(),
            summary: self.summary,
        }
    }
}

/// Reads and verifies the checkpoint file. Returns `None` if it is missing or damaged, and an error
/// if it is another cluster's.
pub fn read_certified_state(
    directory: &Directory,
    committee: &Committee,
    opening: &Checkpoint,
) -> Result<Option<CertifiedState>, StateError> {
    let path = directory.get_path(StateFile::Checkpoint);
    read_certificate_file(directory, &path, committee, opening)
}

/// Does [`read_certified_state`] for the checkpoint file at `path`.
pub fn read_certificate_file(
    directory: &Directory,
    path: &Path,
    committee: &Committee,
    opening: &Checkpoint,
) -> Result<Option<CertifiedState>, StateError> {
    let Some(claim) = ClaimedState::read_file(directory, path.to_owned())? else {
        return Ok(None);
    };
    let epoch = claim
        .certificate
        .as_ref()
        .map(|certificate| certificate.statement.get_epoch());
    let mut committee = committee.clone();
    if epoch > Some(committee.get_epoch()) {
        committee = read_committee(&*directory.file_system, &directory.path, &committee)?;
    }
    if epoch > Some(committee.get_epoch()) {
        // The file `epochs` is missing or damaged.
        return Ok(None);
    }
    let state = claim.verify_certificate(&committee, opening);
    state
        .map(Some)
        .ok_or_else(|| StateError::ForeignState(path.to_owned()))
}

/// Returns whether the checkpoint file has at most format `version`, so that its replica may be of that release.
pub fn has_checkpoint_up_to(directory: &Directory, version: u32) -> Result<bool, IoError> {
    let path = directory.get_path(StateFile::Checkpoint);
    let file = read_checksummed_file::<ClaimedState>(&*directory.file_system, &path, version)?;
    Ok(matches!(file, ChecksummedFile::Intact(_)))
}

/// Returns the path that the checkpoint file has after a transfer has removed files of its state.
/// No start loads it, but it still authenticates the archive.
pub fn get_expired_checkpoint_path(state_path: &Path) -> PathBuf {
    state_path
        .join(StateFile::Checkpoint.get_name())
        .with_added_extension("expired")
}

/// Returns the path that the checkpoint file has after a view reset has given up its state.
pub fn get_withdrawn_checkpoint_path(state_path: &Path) -> PathBuf {
    state_path
        .join(StateFile::Checkpoint.get_name())
        .with_added_extension("withdrawn")
}

/// Removes the file at [`get_expired_checkpoint_path`] durably, if there is one.
pub fn remove_expired_checkpoint(
    file_system: &dyn FileSystem,
    state_path: &Path,
) -> Result<(), IoError> {
    match file_system.remove_file(&get_expired_checkpoint_path(state_path)) {
        Err(error) if error.is_not_found() => Ok(()),
        result => result.and_then(|()| file_system.sync_directory(state_path)),
    }
}

/// Reads the first `count` segment roots, if the file has them and their tree has `sealed_root`.
pub fn read_segment_roots(
    directory: &Directory,
    count: u64,
    sealed_root: Digest,
) -> Result<Option<Vec<Digest>>, IoError> {
    let roots = read_unverified_roots(directory, count)?;
    Ok((roots.len() as u64 == count && compute_root(&roots) == sealed_root).then_some(roots))
}

/// Reads up to `max_count` segment roots, which may be damaged.
pub fn read_unverified_roots(
    directory: &Directory,
    max_count: u64,
) -> Result<Vec<Digest>, IoError> {
    let max_length = max_count.saturating_mul(size_of::<Digest>() as u64);
    let mut bytes = AlignedBuffer::default();
    directory.read_file(StateFile::SegmentRoots, max_length, &mut bytes)?;
    Ok(bytes.as_chunks().0.iter().copied().map(Digest).collect())
}

/// Writes the checkpoint file and the segment roots that it depends on.
#[derive(Debug, Default)]
pub struct CheckpointWriter {
    /// Created by the first write, and appended to by later ones.
    roots_file: Option<Arc<dyn File>>,
    root_count: usize,
}

impl CheckpointWriter {
    /// Makes `state` the one that the next start loads. Its segments and an image must be synced.
    ///
    /// `get_roots(start)` returns the roots of the state's sealed segments from number `start`.
    pub fn write_state(
        &mut self,
        directory: &Directory,
        state: &ClaimedState,
        get_roots: impl FnOnce(usize) -> Vec<Digest>,
    ) -> Result<(), IoError> {
        let roots = get_roots(self.root_count);
        let bytes: Vec<u8> = roots.iter().flat_map(|root| root.0).collect();
        match &self.roots_file {
            Some(_) if roots.is_empty() => {}
            Some(file) => {
                file.write_at((self.root_count * size_of::<Digest>()) as u64, &bytes)?;
                file.sync_data()?;
            }
            None => {
                self.roots_file = Some(directory.replace_file(StateFile::SegmentRoots, &bytes)?);
                directory.sync_entries()?;
            }
        }
        self.root_count += roots.len();
        let path = directory.get_path(StateFile::Checkpoint);
        replace_checksummed_file(&*directory.file_system, &path, FORMAT_VERSION, state)
    }
}
