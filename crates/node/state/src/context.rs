//! What the stages of one replica share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use heronfield_ledger::{ActivityCollector, HashSeed};
use heronfield_protocol::merkle::{MerkleTree, compute_root};
use heronfield_protocol::status::ArchiveStatus;
use heronfield_protocol::{
    Checkpoint, Committee, Genesis, ImageRef, Parameters, ReplicaIndex, StateSummary,
};
use heronfield_state_files::bulk_io::IoSize;
use heronfield_state_files::certified::CertifiedState;
use heronfield_state_files::directory::Directory;
use heronfield_state_files::history::{Geometry, HistoryStore, SegmentTarget};
use heronfield_state_files::image::ImageLayout;
use heronfield_state_files::index_file::IndexFiles;
use heronfield_state_files::read_pool::ReadPool;
use heronfield_state_files::run_both;
use heronfield_state_files::spare_files::SpareFiles;
use heronfield_storage::{FileSystem, IoError};
use parking_lot::RwLock;
use rangemap::RangeSet;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::StateConfig;

/// The settings, and the description of what is verified on disk.
#[derive(Debug)]
pub struct Context {
    pub config: StateConfig,
    pub parameters: Parameters,
    pub geometry: Geometry,
    pub committee: Committee,
    /// Checkpoint 0, from the genesis file.
    pub opening: Checkpoint,
    pub directory: Directory,
    pub archive: Option<Directory>,
    /// What the archive holds, once it has been listed.
    pub archive_status: RwLock<Option<ArchiveStatus>>,
    /// The expired segments that the archive is known to lack and not to get from a peer.
    pub unobtainable_segments: RwLock<RangeSet<u64>>,
    /// The length of each archived segment that this process has verified or written, by its number.
    pub verified_archive_lengths: RwLock<BTreeMap<u64, u64>>,
    pub history: Arc<HistoryStore>,
    /// For the records that a block needs.
    pub block_read_pool: ReadPool,
    pub index_files: IndexFiles,
    /// The activity in the newest certified records, which no index file covers yet.
    pub activity_collector: RwLock<Option<ActivityCollector>>,
    /// The base images that are verified and synced.
    pub images: RwLock<BTreeMap<ImageRef, Arc<ImageLayout>>>,
    /// The last expired image, which the next one overwrites.
    pub spare_images: SpareFiles,
    /// The newest certified state whose sealed roots are in `history`.
    pub certified: RwLock<Option<Arc<CertifiedState>>>,
    /// The bytes served to peers since the index stage last reset this count.
    pub served_bytes: AtomicUsize,
    /// Whether certificates queue up during a load, which shows that the other replicas commit.
    pub has_queued_certificates: AtomicBool,
    /// The last certified result of [`Self::get_sealed_tree`].
    sealed_tree: RwLock<Arc<MerkleTree>>,
}

impl Context {
    /// Performs no I/O.
    pub fn new(
        config: StateConfig,
        genesis: &Genesis,
        committee: &Committee,
        file_system: Arc<dyn FileSystem>,
    ) -> Self {
        let geometry = Geometry::new(&genesis.parameters);
        let directory = Directory::new(Arc::clone(&file_system), &config.state_directory)
            .with_io_size(IoSize::Small);
        let archive_path = config.archive_directory.as_ref();
        let archive =
            archive_path.map(|path| Directory::new(file_system, path).with_io_size(IoSize::Small));
        let history = Arc::new(HistoryStore::new(geometry, directory.clone()));
        Self {
            parameters: genesis.parameters,
            geometry,
            committee: committee.clone(),
            opening: genesis.build_checkpoint(committee),
            index_files: IndexFiles::new(
                geometry,
                Arc::clone(&history),
                directory.clone(),
                archive.clone(),
            ),
            block_read_pool: ReadPool::new("block_read", config.is_parallel),
            activity_collector: RwLock::default(),
            archive,
            archive_status: RwLock::default(),
            unobtainable_segments: RwLock::default(),
            verified_archive_lengths: RwLock::default(),
            history,
            directory,
            images: RwLock::default(),
            spare_images: SpareFiles::new(1),
            certified: RwLock::default(),
            served_bytes: AtomicUsize::default(),
            has_queued_certificates: AtomicBool::default(),
            sealed_tree: RwLock::default(),
            config,
        }
    }

    /// Returns `None` for an error that a removal or a hang of the archive has caused. An operator may
    /// remove it at any time, and the next step of recovery creates it again.
    pub fn tolerate_archive_removal<T>(
        &self,
        result: Result<T, IoError>,
    ) -> Result<Option<T>, IoError> {
        match (result, &self.archive) {
            (Err(error), Some(archive)) if archive.is_removal(&error) => {
                tracing::warn!(%error, "the archive was removed or has stopped responding while in use");
                Ok(None)
            }
            (result, _) => result.map(Some),
        }
    }

    /// Prepares the archive's directory, if there is one and its file system is available.
    pub fn prepare_archive(&self) -> Result<(), IoError> {
        let result = self
            .archive
            .as_ref()
            .map_or(Ok(()), Directory::prepare_directory);
        self.tolerate_archive_removal(result).map(drop)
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
        self.verified_archive_lengths
            .write()
            .retain(|&number, _| number < sealed_count);
    }

    /// Returns the number of sealed segments in the newest certified state.
    pub fn get_certified_segment_count(&self) -> u64 {
        let record_count = self
            .get_certified()
            .map_or(0, |state| state.summary.record_count);
        self.geometry.get_segment_number(record_count)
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

    /// Returns the key of the in-memory hash tables.
    pub fn get_hash_seed(&self) -> HashSeed {
        HashSeed(self.config.hash_seed.as_chunks().0[0])
    }

    /// Returns the layout of `image`, if it is on disk.
    pub fn get_image(&self, image: ImageRef) -> Option<Arc<ImageLayout>> {
        self.images.read().get(&image).cloned()
    }

    /// Declares that the image of `layout` is verified and synced.
    pub fn publish_image(&self, layout: ImageLayout) {
        let mut images = self.images.write();
        // A diverged execution may have written another image under the same file name.
        images.retain(|image, _| image.record_count != layout.image.record_count);
        images.insert(layout.image, Arc::new(layout));
    }

    /// Returns the other replicas.
    pub fn list_peers(&self) -> Vec<ReplicaIndex> {
        let replicas = self.committee.list_replicas();
        replicas
            .filter(|&index| index != self.config.replica_index)
            .collect()
    }

    /// Returns whether one of `images` is on disk.
    pub fn has_any_image(&self, images: &[ImageRef]) -> bool {
        images.iter().any(|&image| self.get_image(image).is_some())
    }

    /// Returns the number of threads that compute one root of the tables.
    pub fn get_hashing_thread_count(&self) -> usize {
        if self.config.is_parallel {
            self.config.hashing_thread_count
        } else {
            1
        }
    }

    /// Maps `items` in order, on the thread pool if the configuration allows it.
    pub fn map_all<T: Send, R: Send>(
        &self,
        items: Vec<T>,
        function: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        if self.config.is_parallel {
            items.into_par_iter().map(function).collect()
        } else {
            items.into_iter().map(function).collect()
        }
    }

    /// Runs both functions, on the thread pool if the configuration allows it.
    pub fn run_both<A: Send, B: Send>(
        &self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        run_both(self.config.is_parallel, first, second)
    }
}
