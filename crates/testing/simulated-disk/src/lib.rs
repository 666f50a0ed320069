//! An in-memory disk with seeded faults, for tests and the simulator.
//!
//! It guarantees the durability contract of [`heronfield_storage::FileSystem`] and nothing more.
//! Relative paths start at the root directory.
//!
//! ```
//! use std::path::Path;
//! use heronfield_simulated_disk::SimulatedDisk;
//! use heronfield_storage::{read_file, replace_file};
//!
//! let disk = SimulatedDisk::new(1);
//! replace_file(&*disk.mount_file_system(), Path::new("/file"), b"contents")?;
//! disk.lose_power();
//! assert_eq!(read_file(&*disk.mount_file_system(), Path::new("/file"))?.unwrap(), b"contents");
//! # Ok::<(), heronfield_storage::IoError>(())
//! ```

mod contents;
mod damage;
mod mount;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use heronfield_storage::{FileSystem, IoOperation};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

pub use contents::{PowerLoss, ReadFault};
pub use damage::Damage;
use tree::Tree;

/// A handle for injecting faults into a disk. Clones refer to the same disk.
#[derive(Clone, Debug)]
pub struct SimulatedDisk {
    state: Arc<Mutex<DiskState>>,
}

/// A copy of all files and directories of a disk.
#[derive(Clone, Debug)]
pub struct DiskSnapshot(Tree);

/// Counts of the operations since the disk was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskStatistics {
    /// Operations that change or sync a file or a directory.
    pub operation_count: u64,
    /// Syncs of files and directories. Those that `FileSystem::sync_files` overlaps count as one.
    pub sync_count: u64,
    /// Bytes read from files.
    pub read_bytes: u64,
    /// Bytes written to files.
    pub written_bytes: u64,
}

#[derive(Debug)]
struct DiskState {
    tree: Tree,
    random: Xoshiro256PlusPlus,
    /// Identifies the running process. Handles of an earlier one fail.
    process_number: u64,
    locked_paths: BTreeSet<PathBuf>,
    operations_until_crash: Option<u64>,
    has_crashed: bool,
    fails_next_sync: bool,
    scheduled_removal: Option<ScheduledRemoval>,
    capacity: Option<u64>,
    reported_free_space: BTreeMap<PathBuf, u64>,
    /// The number of times that a file was opened, by its directory.
    open_counts: std::collections::BTreeMap<PathBuf, u64>,
    statistics: DiskStatistics,
}

/// See [`SimulatedDisk::remove_directory_before`].
#[derive(Debug)]
struct ScheduledRemoval {
    directory: PathBuf,
    operation: IoOperation,
    skipped_count: u64,
}

impl SimulatedDisk {
    /// Returns an empty disk whose faults are determined by `seed`.
    pub fn new(seed: u64) -> Self {
        let state = DiskState {
            tree: Tree::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            process_number: 0,
            locked_paths: BTreeSet::new(),
            operations_until_crash: None,
            has_crashed: false,
            fails_next_sync: false,
            scheduled_removal: None,
            capacity: None,
            reported_free_space: BTreeMap::new(),
            open_counts: Default::default(),
            statistics: DiskStatistics::default(),
        };
        let state = Arc::new(Mutex::new(state));
        Self { state }
    }

    /// Returns a file system that works until the next crash, kill or power loss.
    pub fn mount_file_system(&self) -> Arc<dyn FileSystem> {
        Arc::new(mount::Mount::new(Arc::clone(&self.state)))
    }

    /// Invalidates all handles, releases all locks and cancels a scheduled crash. Unsynced changes
    /// stay visible, as in a page cache, and a later power loss can still drop them.
    pub fn kill_process(&self) {
        let mut state = self.state.lock();
        state.process_number += 1;
        state.locked_paths.clear();
        state.tree.close_handles();
        state.operations_until_crash = None;
        state.has_crashed = false;
    }

    /// Kills the process and drops, tears or keeps each unsynced sector and directory entry.
    pub fn lose_power(&self) {
        self.lose_power_with(PowerLoss::Random);
    }

    /// Kills the process and treats unsynced changes as `power_loss` specifies.
    pub fn lose_power_with(&self, power_loss: PowerLoss) {
        self.kill_process();
        let state = &mut *self.state.lock();
        state.tree.lose_power(power_loss, &mut state.random);
    }

    /// Lets `operation_count` more changes or syncs succeed. The next one and every call after it
    /// fail without effect, until [`Self::kill_process`] or [`Self::lose_power`].
    pub fn crash_after_operations(&self, operation_count: u64) {
        self.state.lock().operations_until_crash = Some(operation_count);
    }

    /// Returns whether the crash scheduled by [`Self::crash_after_operations`] has happened.
    pub fn has_crashed(&self) -> bool {
        self.state.lock().has_crashed
    }

    /// Lets `skipped_count` more calls of `operation` on `directory` or its files succeed, and removes
    /// it with its contents just before the next one, as another process could.
    pub fn remove_directory_before(
        &self,
        directory: &Path,
        operation: IoOperation,
        skipped_count: u64,
    ) {
        self.state.lock().scheduled_removal = Some(ScheduledRemoval {
            directory: directory.to_owned(),
            operation,
            skipped_count,
        });
    }

    /// Returns whether the removal of [`Self::remove_directory_before`] has yet to happen.
    pub fn has_scheduled_removal(&self) -> bool {
        self.state.lock().scheduled_removal.is_some()
    }

    /// Makes the next sync fail, and loses a random part of that file's unsynced writes. Later
    /// syncs succeed.
    pub fn fail_next_sync(&self) {
        self.state.lock().fails_next_sync = true;
    }

    /// Cancels a scheduled crash or sync failure and removes the capacity limit.
    pub fn clear_faults(&self) {
        let mut state = self.state.lock();
        state.operations_until_crash = None;
        state.fails_next_sync = false;
        state.capacity = None;
    }

    /// Limits the total length of all files. Extending a file beyond the limit fails.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.state.lock().capacity = capacity;
    }

    /// Makes `directory` report `free_bytes`, and refuse hard links from or to other directories,
    /// as the mount point of another volume does.
    pub fn set_free_space(&self, directory: &Path, free_bytes: u64) {
        let mut state = self.state.lock();
        state
            .reported_free_space
            .insert(directory.to_owned(), free_bytes);
    }

    /// Returns the number of attempts to open a file in `directory`.
    pub fn get_open_count(&self, directory: &Path) -> u64 {
        let state = self.state.lock();
        state.open_counts.get(directory).copied().unwrap_or(0)
    }

    /// Returns the total length of all files.
    pub fn get_used_space(&self) -> u64 {
        self.state.lock().tree.get_used_space()
    }

    /// Returns the operation counts.
    pub fn get_statistics(&self) -> DiskStatistics {
        self.state.lock().statistics
    }

    /// Returns the path and length of every file below `directory`, in a deterministic order.
    pub fn list_files(&self, directory: &Path) -> Vec<(PathBuf, u64)> {
        self.state.lock().tree.list_files(directory)
    }

    /// Returns whether a power loss could change the contents of an open file below `directory`.
    pub fn has_unsynced_writes(&self, directory: &Path) -> bool {
        self.state.lock().tree.has_unsynced_writes(directory)
    }

    /// Returns a separate disk that holds only what has been synced on this one.
    pub fn copy_synced_state(&self) -> Self {
        let copy = Self::new(0);
        copy.state.lock().tree = self.state.lock().tree.clone();
        copy.lose_power_with(PowerLoss::DropAll);
        copy
    }

    /// Inverts the bit `bit_index` of the file `path`, in the cache and on the device.
    ///
    /// # Panics
    ///
    /// If the file does not exist.
    pub fn flip_bit(&self, path: &Path, bit_index: u64) {
        let tree = &mut self.state.lock().tree;
        match tree.find_file(path) {
            Ok(file_id) => tree.get_file(file_id).contents.flip_bit(bit_index),
            Err(error) => panic!("cannot flip a bit in {}: {error}", path.display()),
        }
    }

    /// Sets or clears the read fault of the file `path`.
    ///
    /// # Panics
    ///
    /// If the file does not exist.
    pub fn set_read_fault(&self, path: &Path, fault: Option<ReadFault>) {
        let tree = &mut self.state.lock().tree;
        match tree.find_file(path) {
            Ok(file_id) => tree.get_file(file_id).contents.read_fault = fault,
            Err(error) => panic!("cannot set a read fault of {}: {error}", path.display()),
        }
    }

    /// Returns a copy of everything that a reader sees now, as a backup tool would make it.
    pub fn take_snapshot(&self) -> DiskSnapshot {
        let state = &mut *self.state.lock();
        let mut tree = state.tree.clone();
        tree.close_handles();
        tree.lose_power(PowerLoss::KeepAll, &mut state.random);
        DiskSnapshot(tree)
    }

    /// Kills the process and replaces all files and directories with `snapshot`.
    pub fn restore_snapshot(&self, snapshot: &DiskSnapshot) {
        self.kill_process();
        self.state.lock().tree = snapshot.0.clone();
    }

    /// Kills the process and removes all files and directories.
    pub fn wipe_contents(&self) {
        self.restore_snapshot(&DiskSnapshot(Tree::new()));
    }
}
