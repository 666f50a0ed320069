//! What the stages of one replica share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use heronfield_archive::ArchiveState;
use heronfield_ledger::{ActivityCollector, HashSeed};
use heronfield_protocol::{Checkpoint, Committee, Genesis, ImageRef, Parameters, ReplicaIndex};
use heronfield_state_files::bulk_io::IoSize;
use heronfield_state_files::certified::CertifiedState;
use heronfield_state_files::directory::Directory;
use heronfield_state_files::history::Geometry;
use heronfield_state_files::image::ImageLayout;
use heronfield_state_files::read_pool::ReadPool;
use heronfield_state_files::spare_files::SpareFiles;
use heronfield_state_files::{StateStore, run_both};
use heronfield_storage::FileSystem;
use parking_lot::RwLock;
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
    pub store: Arc<StateStore>,
    pub archive: Arc<ArchiveState>,
    /// For the records that a block needs.
    pub block_read_pool: ReadPool,
    /// The activity in the newest certified records, which no index file covers yet.
    pub activity_collector: RwLock<Option<ActivityCollector>>,
    /// The base images that are verified and synced.
    pub images: RwLock<BTreeMap<ImageRef, Arc<ImageLayout>>>,
    /// The last expired image, which the next one overwrites.
    pub spare_images: SpareFiles,
    /// The bytes served to peers since the index stage last reset this count.
    pub served_bytes: AtomicUsize,
    /// Whether certificates queue up during a load, which shows that the other replicas commit.
    pub has_queued_certificates: AtomicBool,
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
        Self {
            parameters: genesis.parameters,
            geometry,
            committee: committee.clone(),
            opening: genesis.build_checkpoint(committee),
            store: Arc::new(StateStore::new(geometry, directory, archive.clone())),
            archive: Arc::new(ArchiveState::new(archive)),
            block_read_pool: ReadPool::new("block_read", config.is_parallel),
            activity_collector: RwLock::default(),
            images: RwLock::default(),
            spare_images: SpareFiles::new(1),
            served_bytes: AtomicUsize::default(),
            has_queued_certificates: AtomicBool::default(),
            config,
        }
    }

    /// Does [`StateStore::restore_certified`], and forgets what the archive has verified against later roots.
    pub fn restore_certified(&self, state: Option<Arc<CertifiedState>>) {
        self.store.restore_certified(state);
        self.archive
            .truncate_verified_segments(self.store.get_certified_segment_count());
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
