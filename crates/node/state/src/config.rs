//! The local settings of the state stages. None of them affects replicated state.

use std::path::PathBuf;
use std::time::Duration;

use heronfield_ledger::MAX_RECENT_BYTES;
use heronfield_protocol::ReplicaIndex;

/// The local settings of the state stages.
#[derive(Clone, Debug)]
pub struct StateConfig {
    /// This replica at its start.
    pub replica_index: ReplicaIndex,
    /// Holds the certificate, the base images and the retained segments. Created if missing.
    pub state_directory: PathBuf,
    /// Receives the segments that leave the state. With `None` they are deleted.
    pub archive_directory: Option<PathBuf>,
    /// Holds the WAL. The stages only watch its free space.
    pub wal_directory: Option<PathBuf>,
    /// The secret key of the in-memory hash tables. Draw it at random for each process.
    pub hash_seed: [u8; 32],
    /// Whether the stages use the rayon thread pool. With `false` a stage starts no thread.
    pub is_parallel: bool,
    /// The most threads that rehash the tables for one checkpoint, while others are queued.
    pub hashing_thread_count: usize,
    /// The limit on writing base images.
    pub image_bytes_per_second: u64,
    /// The limit on serving state transfer. Twice the commit rate applies if that is higher.
    pub serve_bytes_per_second: u64,
    /// The limit on serving all observers together.
    pub observer_bytes_per_second: u64,
    /// The memory of the executed blocks that are kept while there are observers. An observer buffers twice as much.
    /// Both may exceed it to hold whole checkpoint intervals.
    pub recent_block_bytes: usize,
    /// The limit on fetching the records that a loaded state has missed. A refill is not limited.
    pub catch_up_bytes_per_second: u64,
    /// The assumed time to execute the operations of one record. A transfer that is faster continues to a newer checkpoint.
    pub execution_time_per_record: Duration,
    /// The limit on fetching the segments that the archive lacks, and again on verifying those that
    /// this process has not written.
    pub archive_refill_bytes_per_second: u64,
    /// The limit on re-reading files to find damage, for the state and again for the archive.
    /// Zero disables scrubbing.
    pub scrub_bytes_per_second: u64,
    /// The limit on reading segments to index them for statements. Indexing pauses while the history
    /// grows faster than this. With zero, a query that needs the index of a segment builds it.
    pub index_bytes_per_second: u64,
    /// The size of the newest records that stay in memory after they are written. Execution also
    /// keeps those of the newest [`MAX_RECENT_BYTES`] that it has had to read.
    pub history_cache_bytes: u64,
    /// The shortest time between two writes of the certificate file.
    pub certificate_interval: Duration,
    /// How long files stay after they leave the state, so that peers can finish fetching them.
    pub removal_delay: Duration,
    /// How long a peer has to answer a transfer request before another one is asked.
    pub request_timeout: Duration,
    /// Free disk space below this size raises the `disk_space` alarm.
    pub low_disk_bytes: u64,
}

impl StateConfig {
    /// The default of [`Self::low_disk_bytes`].
    pub const DEFAULT_LOW_DISK_BYTES: u64 = 2_000_000_000;

    /// Returns the default settings.
    pub fn new(
        replica_index: ReplicaIndex,
        state_directory: PathBuf,
        archive_directory: Option<PathBuf>,
        hash_seed: [u8; 32],
    ) -> Self {
        Self {
            replica_index,
            state_directory,
            archive_directory,
            wal_directory: None,
            hash_seed,
            is_parallel: true,
            hashing_thread_count: 4,
            image_bytes_per_second: 40_000_000,
            serve_bytes_per_second: 200_000_000,
            observer_bytes_per_second: 16_000_000,
            recent_block_bytes: 96 << 20,
            catch_up_bytes_per_second: 350_000_000,
            execution_time_per_record: Duration::from_micros(2),
            archive_refill_bytes_per_second: 32_000_000,
            scrub_bytes_per_second: 4_000_000,
            index_bytes_per_second: 32_000_000,
            history_cache_bytes: MAX_RECENT_BYTES,
            certificate_interval: Duration::from_millis(250),
            removal_delay: Duration::from_secs(2),
            request_timeout: Duration::from_millis(500),
            low_disk_bytes: Self::DEFAULT_LOW_DISK_BYTES,
        }
    }
}
