//! What each stage gets of the settings and of the shared state.
//!
//! | Shared value | Writer | Readers |
//! |---|---|---|
//! | The certified state in [`StateStore`] | Recovery during a load, then history | Server, query, index |
//! | The id indexes in [`StateStore`] | Recovery during a load, then execution and ids | Server, recovery |
//! | [`ArchiveState`] | Recovery | Server, query |
//! | The verdicts in [`StateStore`] | Recovery, details, and any stage that finds details missing | Recovery, details |
//! | `images`, `stored_state` | Recovery | Server |
//! | [`PinnedImages`] | Server | Recovery |
//! | `committee`, `own_index` | Execution | Recovery, details, server, follower |
//! | [`RecentBlocks`] | Execution | Server |
//! | `has_queued_certificates` | History | Recovery |
//! | `served_bytes` | Server adds | Index takes |

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use heronfield_archive::ArchiveState;
use heronfield_ledger::HashSeed;
use heronfield_ledger::parallel::map_items;
use heronfield_protocol::{Checkpoint, Committee, Genesis, ImageRef, Parameters, ReplicaIndex};
use heronfield_query::{Indexer, QueryContext, QueryScheduler};
use heronfield_state_files::block_read_pool::BlockReadPool;
use heronfield_state_files::bulk_io::IoSize;
use heronfield_state_files::certified::CertifiedState;
use heronfield_state_files::directory::Directory;
use heronfield_state_files::history::{Geometry, HistoryStore};
use heronfield_state_files::image::ImageLayout;
use heronfield_state_files::spare_files::SpareFiles;
use heronfield_state_files::{StateStore, run_both};
use heronfield_storage::FileSystem;
use parking_lot::RwLock;

use crate::pinned_images::PinnedImages;
use crate::recent_blocks::RecentBlocks;
use crate::{StateConfig, StateStage, stages};

/// The base images that are verified and synced.
type StoredImages = RwLock<BTreeMap<ImageRef, Arc<ImageLayout>>>;

pub struct ExecutionContext {
    pub parameters: Parameters,
    pub committee: Arc<RwLock<Committee>>,
    pub own_index: Arc<RwLock<ReplicaIndex>>,
    pub recent_blocks: Arc<RecentBlocks>,
    pub opening: Checkpoint,
    pub geometry: Geometry,
    pub history: Arc<HistoryStore>,
    pub store: Arc<StateStore>,
    /// For the records and the pages of the id index that a block needs.
    pub block_read_pool: BlockReadPool,
    pub request_timeout: std::time::Duration,
}

pub struct CheckpointContext {
    pub parameters: Parameters,
    pub geometry: Geometry,
    pub hashing_thread_count: usize,
}

pub struct HistoryContext {
    pub store: Arc<StateStore>,
    pub history_cache_bytes: u64,
    pub has_queued_certificates: Arc<AtomicBool>,
}

pub struct ServerContext {
    pub store: Arc<StateStore>,
    pub archive: Arc<ArchiveState>,
    images: Arc<StoredImages>,
    pub pinned_images: Arc<PinnedImages>,
    pub low_disk_bytes: u64,
    pub stored_state: Arc<RwLock<Option<Arc<CertifiedState>>>>,
    pub committee: Arc<RwLock<Committee>>,
    pub recent_blocks: Arc<RecentBlocks>,
    pub serve_bytes_per_second: u64,
    pub observer_bytes_per_second: u64,
    /// The bytes served to peers since the index stage last took this count.
    pub served_bytes: Arc<AtomicUsize>,
}

impl ServerContext {
    /// Returns the layout of `image`, if it is on disk.
    pub fn get_image(&self, image: ImageRef) -> Option<Arc<ImageLayout>> {
        self.images.read().get(&image).cloned()
    }
}

/// Builds the stages in the order of [`crate::StageId::ALL`]. Loading starts with the first timer.
pub fn build_stages(
    config: StateConfig,
    genesis: &Genesis,
    committee: &Committee,
    file_system: Arc<dyn FileSystem>,
) -> Vec<Box<dyn StateStage>> {
    let recovery = Arc::new(RecoveryContext::new(
        config,
        genesis,
        committee,
        file_system,
    ));
    let RecoveryContext {
        ref config,
        ref store,
        ref archive,
        parameters,
        geometry,
        opening,
        ..
    } = *recovery;
    let queries = Arc::new(QueryContext::new(Arc::clone(store), Arc::clone(archive)));
    let served_bytes = Arc::default();
    let recent_blocks = Arc::new(RecentBlocks::new(config.recent_block_bytes));
    vec![
        Box::new(stages::ExecutionStage::new(ExecutionContext {
            parameters,
            committee: Arc::clone(&recovery.committee),
            own_index: Arc::clone(&recovery.own_index),
            recent_blocks: Arc::clone(&recent_blocks),
            opening,
            geometry,
            history: Arc::clone(&store.history),
            store: Arc::clone(store),
            block_read_pool: BlockReadPool::new(config.is_parallel),
            request_timeout: config.request_timeout,
        })),
        Box::new(stages::CheckpointStage::new(CheckpointContext {
            parameters,
            geometry,
            hashing_thread_count: recovery.get_hashing_thread_count(),
        })),
        Box::new(stages::HistoryStage::new(HistoryContext {
            store: Arc::clone(store),
            history_cache_bytes: config.history_cache_bytes,
            has_queued_certificates: Arc::clone(&recovery.has_queued_certificates),
        })),
        Box::new(stages::RecoveryStage::new(Arc::clone(&recovery))),
        Box::new(stages::ServerStage::new(ServerContext {
            store: Arc::clone(store),
            archive: Arc::clone(archive),
            images: Arc::clone(&recovery.images),
            pinned_images: Arc::clone(&recovery.pinned_images),
            low_disk_bytes: config.low_disk_bytes,
            stored_state: Arc::clone(&recovery.stored_state),
            committee: Arc::clone(&recovery.committee),
            recent_blocks,
            serve_bytes_per_second: config.serve_bytes_per_second,
            observer_bytes_per_second: config.observer_bytes_per_second,
            served_bytes: Arc::clone(&served_bytes),
        })),
        Box::new(QueryScheduler::new(
            Arc::clone(&queries),
            config.is_parallel,
        )),
        Box::new(Indexer::new(
            queries,
            config.index_bytes_per_second,
            served_bytes,
        )),
        Box::new(crate::details::DetailsStage::new(Arc::clone(&recovery))),
        Box::new(stages::IdsStage::new(Arc::clone(store))),
        Box::new(crate::follower::FollowerStage::new(Arc::clone(&recovery))),
    ]
}

/// The settings, and the description of what is verified on disk.
#[derive(Debug)]
pub struct RecoveryContext {
    pub config: StateConfig,
    pub parameters: Parameters,
    pub geometry: Geometry,
    pub committee: Arc<RwLock<Committee>>,
    /// It changes when an observer is promoted.
    pub own_index: Arc<RwLock<ReplicaIndex>>,
    /// Checkpoint 0, from the genesis file.
    pub opening: Checkpoint,
    pub store: Arc<StateStore>,
    pub archive: Arc<ArchiveState>,
    pub images: Arc<StoredImages>,
    pub pinned_images: Arc<PinnedImages>,
    /// The state that the checkpoint file names, while one is loaded.
    pub stored_state: Arc<RwLock<Option<Arc<CertifiedState>>>>,
    /// The last expired image, which the next one overwrites.
    pub spare_images: SpareFiles,
    /// Whether certificates queue up during a load, which shows that the other replicas commit.
    pub has_queued_certificates: Arc<AtomicBool>,
}

impl RecoveryContext {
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
            committee: Arc::new(RwLock::new(committee.clone())),
            own_index: Arc::new(RwLock::new(config.replica_index)),
            opening: genesis.build_checkpoint(committee),
            store: Arc::new(StateStore::new(
                &genesis.parameters,
                directory,
                archive.clone(),
            )),
            archive: Arc::new(ArchiveState::new(archive)),
            images: Arc::default(),
            pinned_images: Arc::default(),
            stored_state: Arc::default(),
            spare_images: SpareFiles::new(1),
            has_queued_certificates: Arc::default(),
            config,
        }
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

    /// Returns the committee of the epoch that ordering has entered.
    pub fn get_committee(&self) -> Committee {
        self.committee.read().clone()
    }

    /// Returns the voters other than this replica.
    pub fn list_peers(&self) -> Vec<ReplicaIndex> {
        let (replicas, own_index) = (self.get_committee().list_replicas(), *self.own_index.read());
        replicas.filter(|&index| index != own_index).collect()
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
        map_items(self.config.is_parallel, items, function)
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
