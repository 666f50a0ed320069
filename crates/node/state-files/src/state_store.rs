//! The certified history of a running replica, with the files that hold it.

use std::sync::Arc;

use heronfield_protocol::merkle::{MerkleTree, compute_root};
use heronfield_protocol::{Parameters, StateSummary};
use parking_lot::{Mutex, RwLock};

use crate::certified::CertifiedState;
use crate::details::DetailsStore;
use crate::directory::Directory;
use crate::history::{Geometry, HistoryStore, SegmentTarget};
use crate::ids::{IdGeometry, IdStore};
use crate::index_file::IndexFiles;
use crate::verdicts::SegmentVerdicts;

/// Every stage may read it. Only the owner of the [`crate::history::HistoryWriter`] changes the certified
/// state: recovery during a load, and the history stage afterwards.
#[derive(Debug)]
pub struct StateStore {
    /// The sizes of pages and segments.
    pub geometry: Geometry,
    /// The state directory.
    pub directory: Directory,
    /// The retained records.
    pub history: Arc<HistoryStore>,
    /// The payment details of retained and archived segments.
    pub details: DetailsStore,
    /// Which segments are known to be intact, with their details. It is never locked during I/O.
    pub verdicts: Arc<Mutex<SegmentVerdicts>>,
    /// The ids of the expired records.
    pub ids: IdStore,
    /// The indexes of retained and archived segments.
    pub index_files: IndexFiles,
    /// The newest certified state whose sealed roots are in `history`.
    certified: RwLock<Option<Arc<CertifiedState>>>,
    /// The last certified result of [`Self::get_sealed_tree`].
    sealed_tree: RwLock<Arc<MerkleTree>>,
}

impl StateStore {
    /// Performs no I/O.
    pub fn new(parameters: &Parameters, directory: Directory, archive: Option<Directory>) -> Self {
        let geometry = Geometry::new(parameters);
        let history = Arc::new(HistoryStore::new(geometry, directory.clone()));
        let verdicts = Arc::default();
        Self {
            geometry,
            details: DetailsStore::new(
                geometry,
                directory.clone(),
                archive.clone(),
                Arc::clone(&verdicts),
            ),
            verdicts,
            ids: IdStore::new(IdGeometry::new(parameters), directory.clone()),
            index_files: IndexFiles::new(
                geometry,
                Arc::clone(&history),
                directory.clone(),
                archive,
            ),
            directory,
            history,
            certified: RwLock::default(),
            sealed_tree: RwLock::default(),
        }
    }

    /// Makes `state` the certified one. Its sealed roots must be in `history`.
    pub fn set_certified(&self, state: Arc<CertifiedState>) {
        *self.certified.write() = Some(state);
    }

    /// Returns the newest certified state that the replica can describe to peers.
    pub fn get_certified(&self) -> Option<Arc<CertifiedState>> {
        self.certified.read().clone()
    }

    /// Makes the earlier `state` the certified one again, or none if its sealed roots are not known,
    /// and forgets what was verified against later roots. The files stay.
    pub fn restore_certified(&self, state: Option<Arc<CertifiedState>>) {
        *self.certified.write() = state.filter(|state| {
            let count = self.geometry.get_segment_number(state.summary.record_count);
            self.history
                .get_sealed_roots(0..count as usize)
                .is_some_and(|roots| compute_root(&roots) == state.summary.sealed_root)
        });
        let sealed_count = self.get_certified_segment_count();
        self.history
            .remove_segments(|number| number >= sealed_count);
        self.history.set_sealed_roots(sealed_count as usize, &[]);
        *self.sealed_tree.write() = Arc::default();
        self.verdicts
            .lock()
            .forget_segments(|number| number >= sealed_count);
    }

    /// Returns the number of sealed segments in the newest certified state.
    pub fn get_certified_segment_count(&self) -> u64 {
        let record_count = self
            .get_certified()
            .map_or(0, |state| state.summary.record_count);
        self.geometry.get_segment_number(record_count)
    }

    /// Returns the number of the oldest segment in the newest certified state.
    pub fn get_first_stored_segment(&self) -> u64 {
        let first_index = self
            .get_certified()
            .map_or(0, |state| state.summary.get_first_stored_index());
        self.geometry.get_segment_number(first_index)
    }

    /// Returns the tree above the first `sealed_count` segments, if their roots are known.
    ///
    /// They need not be certified here: a peer can hold a certificate that this replica has signed
    /// but never seen, and then depends on its signers for the state.
    pub fn get_sealed_tree(&self, sealed_count: u64) -> Option<Arc<MerkleTree>> {
        let cached = Arc::clone(&self.sealed_tree.read());
        if cached.get_level(0).len() as u64 == sealed_count {
            return Some(cached);
        }
        let is_certified = sealed_count <= self.get_certified_segment_count();
        let roots = self.history.get_sealed_roots(0..sealed_count as usize)?;
        let tree = Arc::new(MerkleTree::new(roots));
        if is_certified {
            *self.sealed_tree.write() = Arc::clone(&tree);
        }
        Some(tree)
    }

    /// Returns segment `number` of the state with `summary`, whose sealed roots must be known.
    pub fn find_segment_target(
        &self,
        summary: &StateSummary,
        number: u64,
    ) -> Option<SegmentTarget> {
        let indexes = self.geometry.get_record_range(number, summary.record_count);
        let record_count = indexes.end - indexes.start;
        let root = match record_count {
            0 => return None,
            count if count < self.geometry.get_segment_size() => summary.open_root,
            _ => self
                .history
                .get_sealed_roots(number as usize..number as usize + 1)?[0],
        };
        Some(SegmentTarget {
            number,
            record_count,
            root,
        })
    }

    /// Returns segment `number`, if it is sealed in the newest certified state.
    pub fn find_sealed_target(&self, number: u64) -> Option<SegmentTarget> {
        let summary = self.get_certified()?.summary;
        let sealed_count = self.geometry.get_segment_number(summary.record_count);
        (number < sealed_count).then(|| self.find_segment_target(&summary, number))?
    }
}
