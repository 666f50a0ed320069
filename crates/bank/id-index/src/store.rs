//! The database of an index, which the processes of one machine share, and its replacement after damage.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rusqlite::Connection;

use super::IndexError;
use super::connections::{
    Connections, LOCK_TIMEOUT, is_directory_trusted, lock_directory, read_inodes, remove_files,
    rename_files, report_damage,
};
use super::open_limit::{ConnectionSlot, register_slot};
use super::predecessor::{Predecessor, locate_retired, locate_version_1};
use super::tables::{self, Coverage, Update};

/// As the last of the directories, it keeps the index in memory if no other is writable.
pub const MEMORY_DIRECTORY: &str = ":memory:";
/// Ends the search on a file system whose locks always fail.
const MAX_FALLBACK_COUNT: u64 = 8;

/// Opens the database on first use. Every call may block.
pub struct Store {
    /// The first that is writable holds the database.
    directories: Vec<PathBuf>,
    file_name: String,
    /// Async threads take this lock, so it is never held while waiting for another process.
    database: Mutex<Option<Arc<Database>>>,
    /// Held while a database is opened or removed, and taken before `database`.
    file_lock: Mutex<()>,
    /// How many indexes this process has left because another one kept them locked.
    fallback_count: AtomicU64,
    /// How many of `directories` this process has left because a write failed.
    skipped_directory_count: AtomicUsize,
}

impl Store {
    /// Opens `file_name` on first use, in the first usable one of `directories`.
    pub fn new(directories: Vec<PathBuf>, file_name: String) -> Self {
        Self {
            directories,
            file_name,
            database: Mutex::default(),
            file_lock: Mutex::default(),
            fallback_count: AtomicU64::new(0),
            skipped_directory_count: AtomicUsize::new(0),
        }
    }

    /// Returns the coverage that the last read saw, without I/O.
    pub fn get_last_coverage(&self) -> Coverage {
        self.database
            .lock()
            .as_ref()
            .map_or_else(Coverage::default, |database| *database.last_coverage.lock())
    }

    /// Returns whether the open database was compared with the history within `max_age`, without I/O.
    pub fn is_verified(&self, max_age: Duration) -> bool {
        let verified_at = self
            .database
            .lock()
            .as_ref()
            .and_then(|database| *database.verified_at.lock());
        verified_at.is_some_and(|time| time.elapsed().is_ok_and(|age| age < max_age))
    }

    /// Returns whether the open database has no files.
    pub fn is_in_memory(&self) -> bool {
        self.database
            .lock()
            .as_ref()
            .is_some_and(|database| database.inode.is_none())
    }

    /// Returns where this user may have other indexes of the bank, the most reliable first.
    pub fn list_predecessor_paths(&self) -> Result<Vec<PathBuf>, IndexError> {
        let (database, user_id) = (self.get_database()?, rustix::process::geteuid().as_raw());
        let list_paths = |directory| {
            (0..=MAX_FALLBACK_COUNT).map(move |number| self.locate_file(directory, number))
        };
        let mut paths = Vec::from_iter(
            self.directories
                .iter()
                .flat_map(|path| list_paths(path))
                .filter(|path| is_directory_trusted(path, user_id).unwrap_or(false)),
        );
        let older_paths = paths
            .iter()
            .map(|path| locate_version_1(path))
            .chain(paths.iter().map(|path| locate_retired(path)));
        paths.extend(Vec::from_iter(older_paths));
        paths.retain(|path| *path != database.path);
        Ok(paths)
    }

    /// Removes the files that the database supersedes, now that it has read up to the retention.
    pub fn remove_predecessors(&self) -> Result<(), IndexError> {
        let (database, coverage) = self.read_coverage()?;
        if coverage.end == 0 {
            // The database has just been replaced.
            return Ok(());
        }
        if locate_retired(&database.path).exists() {
            database.change_files(|path| remove_files(&locate_retired(path)))?;
        }
        Predecessor::remove_version_1(&database.path, coverage.end)
    }

    /// Runs `read` on one snapshot.
    pub fn read_snapshot<T>(
        &self,
        read: impl Fn(&Connection, Coverage) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        self.access_database(|database| database.read_snapshot(&read))
    }

    /// Like [`Self::read_snapshot`], but returns `None` instead of opening or replacing any file.
    pub fn try_read_snapshot<T>(
        &self,
        read: impl Fn(&Connection, Coverage) -> Result<T, IndexError>,
    ) -> Option<T> {
        let database = self.database.lock().clone()?;
        let connections = database.connections.try_lock()?.clone()?;
        database.read_connections(&connections, read).ok()
    }

    /// Returns the coverage with the database that has it.
    pub fn read_coverage(&self) -> Result<(Arc<Database>, Coverage), IndexError> {
        self.access_database(|database| {
            database.read_snapshot(|_, coverage| Ok((database.clone(), coverage)))
        })
    }

    /// Returns the end of the coverage, which is 0 if damage was found.
    pub fn apply_update(&self, update: &Update) -> Result<u64, IndexError> {
        // Processes that no longer share all files must not write to one of them.
        let current = self.database.lock().clone();
        if let Some(database) = current.filter(|database| database.is_unlinked()) {
            self.retire_database(&database)?;
        }
        self.access_database(|database| database.apply_update(update))?;
        self.read_snapshot(|_, coverage| Ok(coverage.end))
    }

    /// Runs `access`, and again on another database if it finds damage, a suspended process or a full volume.
    fn access_database<T>(
        &self,
        access: impl Fn(&Arc<Database>) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let database = self.get_database()?;
        match access(&database) {
            Err(error) if error.is_damage() => {
                report_damage(&database.path, &error);
                self.retire_database(&database)?;
            }
            Err(error) if error.is_locked() => {
                let mut current = self.database.lock();
                if current
                    .take_if(|current| Arc::ptr_eq(current, &database))
                    .is_some()
                {
                    self.select_fallback(&database.path);
                }
            }
            Err(error) if error.is_write_failure() && database.inode.is_some() => {
                let mut current = self.database.lock();
                if current
                    .take_if(|current| Arc::ptr_eq(current, &database))
                    .is_some()
                {
                    // The files stay, since they may have ids that the archives lack.
                    self.skipped_directory_count
                        .store(database.directory_index + 1, Ordering::Relaxed);
                    tracing::warn!(path = %database.path.display(), %error, "cannot write the id index; continuing in the next directory");
                }
            }
            // The index exceeds the limit in memory, and a skipped directory may have space again.
            Err(error)
                if error.is_write_failure()
                    && self.skipped_directory_count.swap(0, Ordering::Relaxed) > 0 =>
            {
                tracing::warn!("the id index does not fit in memory; trying its directories again");
                self.discard_database(&database)?;
            }
            result => return result,
        }
        access(&self.get_database()?)
    }

    fn select_fallback(&self, locked_path: &Path) {
        let fallback_number = self.fallback_count.fetch_add(1, Ordering::Relaxed) + 1;
        tracing::warn!(
            path = %locked_path.display(),
            "another process has locked the id index for {LOCK_TIMEOUT:?}; continuing in fallback-{fallback_number}"
        );
    }

    fn locate_file(&self, directory: &Path, fallback_number: u64) -> PathBuf {
        match fallback_number {
            0 => directory.join(&self.file_name),
            number => directory
                .join(format!("fallback-{number}"))
                .join(&self.file_name),
        }
    }

    fn open_in_directory(&self, directory_index: usize) -> Result<Database, IndexError> {
        let directory = &self.directories[directory_index];
        if directory == Path::new(MEMORY_DIRECTORY) {
            tracing::warn!(
                "no directory is writable, so the id index is in memory and is rebuilt at every start"
            );
            let path = directory.join(&self.file_name);
            return Ok(Database::new(
                directory_index,
                path.clone(),
                Connections::create_in_memory(&path)?,
            ));
        }
        loop {
            let fallback_count = self.fallback_count.load(Ordering::Relaxed);
            let path = self.locate_file(directory, fallback_count);
            match Connections::open_or_create(&path) {
                Err(error) if error.is_locked() && fallback_count < MAX_FALLBACK_COUNT => {
                    self.select_fallback(&path)
                }
                result => return Ok(Database::new(directory_index, path, result?)),
            }
        }
    }

    /// Removes `database`, so that the next call opens another.
    pub fn discard_database(&self, database: &Arc<Database>) -> Result<(), IndexError> {
        self.close_database(database, remove_files)
    }

    /// Like [`Self::discard_database`], but the next database takes what the archives lack from this one,
    /// if its rows are intact.
    pub fn retire_database(&self, database: &Arc<Database>) -> Result<(), IndexError> {
        self.close_database(database, |path| match locate_retired(path) {
            // `database` is an unfinished rebuild of that one.
            retired_path if retired_path.exists() => remove_files(path),
            retired_path => rename_files(path, &retired_path),
        })
    }

    fn close_database(
        &self,
        database: &Arc<Database>,
        change: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<(), IndexError> {
        let _guard = self.file_lock.lock();
        self.database
            .lock()
            .take_if(|current| Arc::ptr_eq(current, database));
        Ok(database.change_files(change)?)
    }

    fn get_database(&self) -> Result<Arc<Database>, IndexError> {
        if let Some(database) = &*self.database.lock() {
            return Ok(database.clone());
        }
        let _guard = self.file_lock.lock();
        // Another thread may have opened it meanwhile.
        if let Some(database) = &*self.database.lock() {
            return Ok(database.clone());
        }
        let mut causes = Vec::new();
        let skipped_count = self.skipped_directory_count.load(Ordering::Relaxed);
        for (index, directory) in self.directories.iter().enumerate().skip(skipped_count) {
            match self.open_in_directory(index) {
                Ok(database) => return Ok(self.database.lock().insert(Arc::new(database)).clone()),
                Err(error) => causes.push(format!("{}: {error}", directory.display())),
            }
        }
        Err(IndexError::NoDirectory(causes.join("; ")))
    }
}

/// One database. Its files may be closed while it is idle, and are then opened again on use.
pub struct Database {
    directory_index: usize,
    /// The main file of the database.
    pub path: PathBuf,
    /// That of the main file, or `None` in memory.
    inode: Option<u64>,
    connections: Arc<ConnectionSlot>,
    last_coverage: Mutex<Coverage>,
    /// By the wall clock, which also runs while the machine is suspended.
    verified_at: Mutex<Option<SystemTime>>,
}

impl Database {
    fn new(directory_index: usize, path: PathBuf, connections: Connections) -> Self {
        let database = Self {
            directory_index,
            path,
            inode: connections.inodes[0],
            connections: Arc::new(Mutex::new(Some(Arc::new(connections)))),
            last_coverage: Mutex::default(),
            verified_at: Mutex::default(),
        };
        if database.inode.is_some() {
            register_slot(&database.connections);
        }
        database
    }

    /// Notes that the database was just compared with the history.
    pub fn mark_verified(&self) {
        *self.verified_at.lock() = Some(SystemTime::now());
    }

    /// Keeps the database from being used until the next [`Self::mark_verified`].
    pub fn clear_verification(&self) {
        *self.verified_at.lock() = None;
    }

    fn get_connections(&self) -> Result<Arc<Connections>, IndexError> {
        let mut slot = self.connections.lock();
        if let Some(connections) = &*slot {
            return Ok(connections.clone());
        }
        let connections = Connections::open_or_create(&self.path)?;
        if connections.inodes[0] != self.inode {
            return Err(IndexError::Damaged("the file was replaced"));
        }
        // A new file may have the inode of a deleted one.
        let anchor = connections.read_snapshot(|_, coverage| Ok(coverage.anchor))?;
        if anchor != self.last_coverage.lock().anchor {
            self.clear_verification();
        }
        register_slot(&self.connections);
        Ok(slot.insert(Arc::new(connections)).clone())
    }

    fn read_snapshot<T>(
        &self,
        read: impl Fn(&Connection, Coverage) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        self.read_connections(&*self.get_connections()?, read)
    }

    fn read_connections<T>(
        &self,
        connections: &Connections,
        read: impl Fn(&Connection, Coverage) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        connections.read_snapshot(|reader, coverage| {
            *self.last_coverage.lock() = coverage;
            read(reader, coverage)
        })
    }

    fn apply_update(&self, update: &Update) -> Result<(), IndexError> {
        self.get_connections()?.writer.run_access(|writer| {
            tables::apply_update(writer, update)?;
            *self.last_coverage.lock() = tables::read_coverage(writer)?;
            Ok(())
        })
    }

    fn is_unlinked(&self) -> bool {
        let connections = self.connections.try_lock().and_then(|slot| slot.clone());
        connections.is_some_and(|connections| read_inodes(&self.path) != connections.inodes)
    }

    /// Runs `change` on the path, unless another process has replaced the database.
    fn change_files(&self, change: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        if self.inode.is_none() {
            return Ok(());
        }
        let _lock = lock_directory(&self.path)?;
        match read_inodes(&self.path)[0] == self.inode {
            true => change(&self.path),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::fixtures::{build_entry, build_update};
    use super::*;

    #[test]
    fn continue_in_the_next_directory_if_the_volume_is_full() {
        let root = tempfile::tempdir().unwrap();
        let mut directories = Vec::from(["first", "second"].map(|name| root.path().join(name)));
        directories.push(MEMORY_DIRECTORY.into());
        let store = Store::new(directories.clone(), "index.sqlite".into());
        let append_entries = |record_indexes: std::ops::Range<u64>| {
            let entries = record_indexes.clone().map(build_entry).collect();
            store
                .apply_update(&build_update(record_indexes, entries, 0))
                .unwrap()
        };
        let fill_volume = |directory: &Path| {
            let database = store.get_database().unwrap();
            assert!(database.path.starts_with(directory));
            // SQLite reports this limit as it does a full volume.
            let connections = database.get_connections().unwrap();
            connections
                .writer
                .run_access(|writer| Ok(writer.execute_batch("PRAGMA max_page_count = 1")?))
                .unwrap();
        };
        for directory in &directories[..2] {
            assert_eq!(append_entries(0..10), 10);
            fill_volume(directory);
            assert_eq!(append_entries(10..3000), 0);
        }
        assert_eq!(append_entries(0..3000), 3000);
        assert!(store.is_in_memory());
        let reopened = Store::new(directories, "index.sqlite".into());
        assert_eq!(reopened.read_coverage().unwrap().1.end, 10);
        fill_volume(Path::new(MEMORY_DIRECTORY));
        assert_eq!(append_entries(3000..6000), 10);
        assert_eq!(append_entries(10..6000), 6000);
        assert!(!store.is_in_memory());
    }
}
