//! Tools that read a state directory from outside its replica: backup and audit.
//!
//! They trust nothing in it but what hashes to its certificate.
//! They may run beside the replica. If it removes a file meanwhile, they fail and can be run again.

mod audit;
mod backup;
mod details;
mod id_import;
mod ids;
mod installation;
mod inventory;
mod partial_copy;
mod restore_space;
mod segment_stream;
mod unarchived;
mod verification;

use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use audit::AuditReport;
use heronfield_protocol::{
    Checkpoint, Committee, Digest, Genesis, StableCertificate, StateSummary,
};
use heronfield_state_files::StateError;
use heronfield_state_files::certified::{
    CertifiedState, get_expired_checkpoint_path, get_withdrawn_checkpoint_path,
    read_certificate_file, read_segment_roots, remove_expired_checkpoint,
};
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::epochs::read_committee;
use heronfield_state_files::history::{Geometry, Segment, SegmentIndex, SegmentTarget};
use heronfield_state_files::ids::IdManifest;
use heronfield_storage::{FileSystem, IoError, OpenMode};
pub use id_import::ImportOptions;
pub use installation::MissingFiles;
pub use inventory::{SplitState, StateInventory};
pub use partial_copy::copy_unverified_files;

/// Why a stored state cannot be copied or audited.
#[derive(Debug, thiserror::Error)]
pub enum OfflineError {
    /// The state is foreign or inconsistent, or a file operation failed.
    #[error(transparent)]
    State(#[from] StateError),
    /// The state may hold records that this program would misread.
    #[error(transparent)]
    Rules(#[from] heronfield_protocol::UnsupportedRules),
    /// A file that the certificate covers is missing or does not match it.
    #[error("{0} is missing or does not match the certificate")]
    BadFile(PathBuf),
    /// A replay from genesis needs this expired segment.
    #[error(
        "segment {0} has expired and is in no archive; run `archive export` after `backup create`, \
         or add the replica's archive with --archive"
    )]
    UnarchivedSegment(u64),
    /// The checkpoint file has been renamed, because a transfer needed the space of its state.
    #[error(
        "an unfinished state transfer has removed the stored state from {0}, because free space was \
         short; repeat the command when the replica is ready, or use another replica or a backup"
    )]
    RemovedState(PathBuf),
    /// The copy is complete but for this many payment details, which the source lacks.
    #[error(
        "the backup lacks {0} payment details, which the replica has yet to refill; repeat the command once \
         `archive status` succeeds, or use another replica"
    )]
    MissingDetails(usize),
    /// The destination holds a state that this one does not continue.
    #[error(
        "{0} already holds a newer state or one of another cluster, or records that a view reset may have dropped"
    )]
    UnrelatedBackup(PathBuf),
    /// A restore would fill the volume, even without the expired state.
    #[error(
        "the restore needs {required_bytes} bytes in {path}, but can have only {available_bytes}"
    )]
    InsufficientSpace {
        /// The state directory.
        path: PathBuf,
        /// What the copy would add.
        required_bytes: u64,
        /// The free space, with that of the expired files.
        available_bytes: u64,
    },
    /// The replayed tables are not the certified ones.
    #[error("replaying the history gives tables_root {actual}, but {expected} is certified")]
    TablesRoot {
        /// The computed root.
        actual: Digest,
        /// The certified root.
        expected: Digest,
    },
}

impl OfflineError {
    /// Returns whether only another release can read the state.
    pub fn needs_other_release(&self) -> bool {
        matches!(
            self,
            Self::Rules(_) | Self::State(StateError::FormatVersion { .. })
        )
    }
}

impl From<IoError> for OfflineError {
    fn from(error: IoError) -> Self {
        Self::State(error.into())
    }
}

/// The certified checkpoint of a state directory, with the root of every segment since genesis.
#[derive(Debug)]
pub struct StoredState {
    committee: Committee,
    /// Checkpoint 0, from the genesis file.
    opening: Checkpoint,
    geometry: Geometry,
    directory: Directory,
    archives: Vec<Directory>,
    certified: CertifiedState,
    sealed_roots: Vec<Digest>,
    /// That of a [`SplitState`], whose file the directory may lack.
    reported_id_manifest: Option<IdManifest>,
    /// Whether a transfer has given up this state, and moves its segments to the archive.
    is_removed: bool,
    /// The free space that a copy or an index leaves on its volume.
    reserved_bytes: u64,
}

impl StoredState {
    /// Verifies the checkpoint in `state_path`. Segments are also looked for in `archive_paths`.
    pub fn open_directory(
        file_system: &Arc<dyn FileSystem>,
        genesis: &Genesis,
        committee: &Committee,
        state_path: &Path,
        archive_paths: &[&Path],
    ) -> Result<Self, OfflineError> {
        let path = state_path.join(StateFile::Checkpoint.get_name());
        let result = Self::open_checkpoint(
            file_system,
            genesis,
            committee,
            state_path,
            archive_paths,
            &path,
        );
        let has_file = |path: &Path| file_system.open_file(path, OpenMode::Read).is_ok();
        if result.is_err() && !has_file(&path) && has_file(&get_expired_checkpoint_path(state_path))
        {
            return Err(OfflineError::RemovedState(state_path.to_owned()));
        }
        result
    }

    /// Like [`Self::open_directory`], but also accepts the checkpoint of a state that an unfinished
    /// transfer has removed. The result is only good for verifying archived segments.
    pub fn open_for_archive(
        file_system: &Arc<dyn FileSystem>,
        genesis: &Genesis,
        committee: &Committee,
        state_path: &Path,
        archive_paths: &[&Path],
    ) -> Result<Self, OfflineError> {
        for path in archive_paths {
            Directory::new(Arc::clone(file_system), path).check_format_versions()?;
        }
        let open_stored =
            || Self::open_directory(file_system, genesis, committee, state_path, archive_paths);
        match open_stored() {
            Err(OfflineError::BadFile(_) | OfflineError::RemovedState(_)) => {}
            result => return result,
        }
        let path = get_expired_checkpoint_path(state_path);
        // The transfer may have ended meanwhile.
        Self::open_checkpoint(
            file_system,
            genesis,
            committee,
            state_path,
            archive_paths,
            &path,
        )
        .or_else(|_| open_stored())
    }

    fn open_checkpoint(
        file_system: &Arc<dyn FileSystem>,
        genesis: &Genesis,
        committee: &Committee,
        state_path: &Path,
        archive_paths: &[&Path],
        checkpoint_path: &Path,
    ) -> Result<Self, OfflineError> {
        let open_directory = |path: &Path| Directory::new(Arc::clone(file_system), path);
        let directory = open_directory(state_path);
        let newest = read_committee(&**file_system, state_path, committee)?;
        newest.get_rules_version().require_support()?;
        let opening = genesis.build_checkpoint(committee);
        let certified = read_certificate_file(&directory, checkpoint_path, committee, &opening)?
            .ok_or_else(|| OfflineError::BadFile(checkpoint_path.to_owned()))?;
        let geometry = Geometry::new(&genesis.parameters);
        let sealed_count = geometry.get_segment_number(certified.summary.record_count);
        let sealed_roots =
            read_segment_roots(&directory, sealed_count, certified.summary.sealed_root)?
                .ok_or_else(|| {
                    OfflineError::BadFile(directory.get_path(StateFile::SegmentRoots))
                })?;
        let archives = Vec::from_iter(archive_paths.iter().map(|path| open_directory(path)));
        Ok(Self {
            committee: newest,
            opening,
            geometry,
            directory,
            archives,
            certified,
            sealed_roots,
            reported_id_manifest: None,
            reserved_bytes: 0,
            is_removed: checkpoint_path == get_expired_checkpoint_path(state_path),
        })
    }

    /// Makes a backup or an id index fail instead of leaving less than `reserved_bytes` free.
    pub fn with_reserved_bytes(self, reserved_bytes: u64) -> Self {
        Self {
            directory: self.directory.with_reserved_bytes(reserved_bytes),
            reserved_bytes,
            ..self
        }
    }

    /// Returns the certified checkpoint.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.certified.checkpoint
    }

    /// Returns its certificate, or `None` for the opening state.
    pub fn get_certificate(&self) -> Option<&StableCertificate> {
        self.certified.certificate.as_ref()
    }

    /// Returns the preimage of its state root.
    pub fn get_summary(&self) -> &StateSummary {
        &self.certified.summary
    }

    /// Returns the number of the oldest segment in the state. All earlier ones belong in an archive.
    pub fn get_first_stored_segment(&self) -> u64 {
        self.geometry
            .get_segment_number(self.get_summary().get_first_stored_index())
    }

    /// Returns the number of segments that belong in an archive: all sealed ones of a removed state.
    pub fn count_expired_segments(&self) -> u64 {
        match self.is_removed {
            true => self.sealed_roots.len() as u64,
            false => self.get_first_stored_segment(),
        }
    }

    /// Returns the certified root of segment `number`, if it is sealed.
    pub fn get_sealed_root(&self, number: u64) -> Option<Digest> {
        self.sealed_roots.get(number as usize).copied()
    }

    /// Returns whether `contents` are exactly the sealed segment `number`.
    pub fn verify_segment(&self, number: u64, contents: &[u8]) -> bool {
        let size = self.geometry.get_segment_size();
        let index = SegmentIndex::scan_records(self.geometry, contents, size);
        index.get_byte_count() == contents.len()
            && self.get_sealed_root(number) == Some(index.compute_root())
    }

    /// Returns the number of segments, the open one included unless it is empty.
    fn get_segment_count(&self) -> u64 {
        self.get_summary()
            .record_count
            .div_ceil(self.geometry.get_segment_size())
    }

    fn get_segment_target(&self, number: u64) -> SegmentTarget {
        let summary = self.get_summary();
        let indexes = self.geometry.get_record_range(number, summary.record_count);
        SegmentTarget {
            number,
            record_count: indexes.end - indexes.start,
            root: *self
                .sealed_roots
                .get(number as usize)
                .unwrap_or(&summary.open_root),
        }
    }

    /// Reads segment `number` from the first directory that has it intact, or returns `None` if none
    /// has a file of that name.
    fn read_segment(&self, number: u64) -> Result<Option<Segment>, OfflineError> {
        let (target, file) = (self.get_segment_target(number), StateFile::Segment(number));
        let mut result = Ok(None);
        for directory in [&self.directory].into_iter().chain(&self.archives) {
            let segment = Segment::read_file(directory, self.geometry, target)?;
            if segment.matches_target(target) {
                return Ok(Some(segment));
            }
            if directory.open_file(file)?.is_some() {
                result = Err(OfflineError::BadFile(directory.get_path(file)));
            }
        }
        result
    }

    fn report_bad_file(&self, file: StateFile) -> OfflineError {
        OfflineError::BadFile(self.directory.get_path(file))
    }
}

/// Renames the checkpoint file in `state_path`, if there is one, so that the replica neither loads
/// its certificate nor offers it to peers.
pub fn withdraw_checkpoint(file_system: &dyn FileSystem, state_path: &Path) -> Result<(), IoError> {
    remove_expired_checkpoint(file_system, state_path)?;
    let path = state_path.join(StateFile::Checkpoint.get_name());
    match file_system.rename_file(&path, &get_withdrawn_checkpoint_path(state_path)) {
        Err(error) if error.is_not_found() => Ok(()),
        result => result.and_then(|()| file_system.sync_directory(state_path)),
    }
}

/// Returns the file name of segment `number`, in a state directory or an archive.
pub fn format_segment_name(number: u64) -> String {
    StateFile::Segment(number).get_name()
}

/// Returns the name of the file with the payment details of segment `number`.
pub fn format_details_name(number: u64) -> String {
    StateFile::Details(number).get_name()
}

/// Returns the number of the segment whose payment details are in the file `name`.
pub fn parse_details_name(name: &str) -> Option<u64> {
    match StateFile::parse_name(name)? {
        StateFile::Details(number) => Some(number),
        _ => None,
    }
}

/// Returns the name of the derived index file that may lie beside segment `number`.
pub fn format_index_name(number: u64) -> String {
    StateFile::Index(heronfield_ledger::Span::from_segment(0, number)).get_name()
}

/// Returns the number of the segment whose file has `name`, or `None` for any other file.
pub fn parse_segment_name(name: &str) -> Option<u64> {
    match StateFile::parse_name(name)? {
        StateFile::Segment(number) => Some(number),
        _ => None,
    }
}
