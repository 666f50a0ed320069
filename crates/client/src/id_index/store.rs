//! The SQLite files of an index, which the processes of one machine share, and their replacement
//! after damage.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags};
use tempfile::NamedTempFile;

use super::IndexError;
use super::tables::{self, Coverage, Update};

pub(super) const READER_COUNT: usize = 4;
/// A process that holds a lock for this long counts as suspended.
const LOCK_TIMEOUT: Duration = Duration::from_secs(20);
/// Ends the search on a file system whose locks always fail.
const MAX_FALLBACK_COUNT: u64 = 8;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// More than any process has mapped of a `-shm` file. It indexes a write-ahead log of 32 GB.
const MAX_SHARED_MEMORY_BYTES: u64 = 64 << 20;
/// A power loss may undo the last updates, which are then read from the history again.
const SETTINGS: &str = "PRAGMA synchronous = NORMAL; PRAGMA cell_size_check = ON; \
    PRAGMA cache_size = -131072; \
    PRAGMA wal_autocheckpoint = 16384; PRAGMA journal_size_limit = 268435456";

/// Opens the database on first use. Every call may block.
pub(super) struct Store {
    /// The first that is writable holds the database.
    directories: Vec<PathBuf>,
    file_name: String,
    database: Mutex<Option<Arc<Database>>>,
    /// How many indexes this process has left because another one kept them locked.
    fallback_count: AtomicU64,
}

impl Store {
    pub fn new(directories: Vec<PathBuf>, file_name: String) -> Self {
        Self {
            directories,
            file_name,
            database: Mutex::default(),
            fallback_count: AtomicU64::new(0),
        }
    }

    /// Returns the coverage that the last read saw, without I/O.
    pub fn get_last_coverage(&self) -> Coverage {
        (self.database.lock().as_ref())
            .map_or_else(Coverage::default, |database| *database.last_coverage.lock())
    }

    /// Returns whether the open database was compared with the history within `max_age`, without I/O.
    pub fn is_verified(&self, max_age: Duration) -> bool {
        let verified_at =
            (self.database.lock().as_ref()).and_then(|database| *database.verified_at.lock());
        verified_at.is_some_and(|time| time.elapsed().is_ok_and(|age| age < max_age))
    }

    /// Runs `read` on one snapshot.
    pub fn read_snapshot<T>(
        &self,
        read: impl Fn(&Connection, Coverage) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        self.access_database(|database| database.read_snapshot(&read))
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
        if let Some(database) = (self.database.lock()).take_if(|database| database.is_unlinked()) {
            database.remove_files()?;
        }
        self.access_database(|database| tables::apply_update(&mut database.writer.lock(), update))?;
        self.read_snapshot(|_, coverage| Ok(coverage.end))
    }

    /// Runs `access`, and again on another database if it finds damage or a suspended process.
    fn access_database<T>(
        &self,
        access: impl Fn(&Arc<Database>) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let access_checked = |database: &Arc<Database>| {
            database.check_shared_memory()?;
            let value = access(database)?;
            database.check_shared_memory().map(|()| value)
        };
        let database = self.get_database()?;
        match access_checked(&database) {
            Err(error) if error.is_damage() => {
                report_damage(&database.path, &error);
                self.discard_database(&database)?;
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
            result => return result,
        }
        access_checked(&self.get_database()?)
    }

    fn select_fallback(&self, locked_path: &Path) {
        let fallback_number = self.fallback_count.fetch_add(1, Ordering::Relaxed) + 1;
        tracing::warn!(
            path = %locked_path.display(),
            "another process has locked the id index for {LOCK_TIMEOUT:?}; continuing in fallback-{fallback_number}"
        );
    }

    fn open_in_directory(&self, directory: &Path) -> Result<Database, IndexError> {
        loop {
            let fallback_count = self.fallback_count.load(Ordering::Relaxed);
            let path = match fallback_count {
                0 => directory.join(&self.file_name),
                number => directory
                    .join(format!("fallback-{number}"))
                    .join(&self.file_name),
            };
            match Database::open_or_create(&path) {
                Err(error) if error.is_locked() && fallback_count < MAX_FALLBACK_COUNT => {
                    self.select_fallback(&path)
                }
                result => return result,
            }
        }
    }

    /// Removes `database`, so that the next call opens another.
    pub fn discard_database(&self, database: &Arc<Database>) -> Result<(), IndexError> {
        let mut current = self.database.lock();
        current.take_if(|current| Arc::ptr_eq(current, database));
        Ok(database.remove_files()?)
    }

    fn get_database(&self) -> Result<Arc<Database>, IndexError> {
        let mut current = self.database.lock();
        if let Some(database) = &*current {
            return Ok(database.clone());
        }
        let mut causes = Vec::new();
        for directory in &self.directories {
            match self.open_in_directory(directory) {
                Ok(database) => return Ok(current.insert(Arc::new(database)).clone()),
                Err(error) => causes.push(format!("{}: {error}", directory.display())),
            }
        }
        Err(IndexError::NoDirectory(causes.join("; ")))
    }
}

pub(super) fn report_damage(path: &Path, error: &IndexError) {
    tracing::warn!(path = %path.display(), %error, "rebuilding the id index");
}

/// Connections that were opened together, and so to the same files.
pub(super) struct Database {
    pub path: PathBuf,
    inodes: [Option<u64>; 3],
    /// The largest size that the `-shm` file has had. SQLite may have mapped all of it.
    mapped_bytes: AtomicU64,
    writer: Mutex<Connection>,
    readers: Vec<Mutex<Connection>>,
    last_coverage: Mutex<Coverage>,
    /// By the wall clock, which also runs while the machine is suspended.
    verified_at: Mutex<Option<SystemTime>>,
}

impl Database {
    /// Notes that the database was just compared with the history.
    pub fn mark_verified(&self) {
        *self.verified_at.lock() = Some(SystemTime::now());
    }

    fn read_snapshot<T>(
        &self,
        read: impl Fn(&Connection, Coverage) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let idle_reader = self.readers.iter().find_map(Mutex::try_lock);
        let reader = idle_reader.unwrap_or_else(|| self.readers[0].lock());
        // `Connection::transaction` would compile both statements for every request.
        reader.prepare_cached("BEGIN")?.execute([])?;
        let result = tables::read_coverage(&reader).and_then(|coverage| {
            *self.last_coverage.lock() = coverage;
            read(&reader, coverage)
        });
        let ended = reader
            .prepare_cached("ROLLBACK")
            .and_then(|mut statement| statement.execute([]));
        result.and_then(|value| Ok(ended.map(|_| value)?))
    }

    fn open_or_create(path: &Path) -> Result<Self, IndexError> {
        let _lock = lock_directory(path)?;
        // The file has mode 600, which SQLite copies. Creating it proves that the directory is writable.
        let new_path = NamedTempFile::new_in(path.with_file_name(""))?.into_temp_path();
        // The owner of the directory could forge outcomes.
        let directory = fs::metadata(path.with_file_name(""))?;
        if ![0, fs::metadata(&new_path)?.uid()].contains(&directory.uid()) {
            return Err(io::Error::other("the directory belongs to another user").into());
        }
        if path.try_exists()? {
            match Self::open_connections(path) {
                Err(error) if error.is_damage() => report_damage(path, &error),
                result => return result,
            }
        }
        remove_files(path)?;
        let connection = Connection::open(&new_path)?;
        connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = WAL")?;
        tables::create_tables(&connection, get_owner(path))?;
        connection.close().map_err(|(_, error)| error)?;
        new_path.persist(path).map_err(io::Error::from)?;
        Self::open_connections(path)
    }

    fn open_connections(path: &Path) -> Result<Self, IndexError> {
        let open_locked = || {
            let connection = open_connection(path)?;
            tables::read_coverage(&connection).map(|_| Mutex::new(connection))
        };
        let database = Self {
            writer: open_locked()?,
            readers: (0..READER_COUNT)
                .map(|_| open_locked())
                .collect::<Result<_, _>>()?,
            inodes: read_inodes(path),
            path: path.to_owned(),
            last_coverage: Mutex::default(),
            verified_at: Mutex::default(),
            mapped_bytes: AtomicU64::new(0),
        };
        database.check_shared_memory().map(|()| database)
    }

    /// Fails if the `-shm` file has shrunk, since any use of a connection would then raise SIGBUS.
    fn check_shared_memory(&self) -> Result<(), IndexError> {
        let ([.., path], mapped_bytes) = (
            list_files(&self.path),
            self.mapped_bytes.load(Ordering::Acquire),
        );
        match fs::metadata(path)
            .ok()
            .filter(|file| Some(file.ino()) == self.inodes[2])
        {
            Some(file) if file.len() < mapped_bytes => {
                Err(IndexError::Damaged("a file was truncated"))
            }
            file => {
                self.mapped_bytes
                    .fetch_max(file.map_or(0, |file| file.len()), Ordering::Release);
                Ok(())
            }
        }
    }

    fn is_unlinked(&self) -> bool {
        read_inodes(&self.path) != self.inodes
    }

    /// Does nothing if another process has replaced the database.
    fn remove_files(&self) -> io::Result<()> {
        let _lock = lock_directory(&self.path)?;
        match read_inodes(&self.path)[0] == self.inodes[0] {
            true => remove_files(&self.path),
            false => Ok(()),
        }
    }
}

impl Drop for Database {
    /// Closing a connection uses the mapping too.
    fn drop(&mut self) {
        if self.check_shared_memory().is_err() {
            extend_shared_memory(&self.path);
        }
    }
}

/// Makes every process's mapping of a truncated `-shm` file valid again. The file stays sparse.
fn extend_shared_memory(path: &Path) {
    let ([.., path], mut options) = (list_files(path), File::options());
    let flags = rustix::fs::OFlags::NOFOLLOW | rustix::fs::OFlags::NONBLOCK;
    if let Ok(file) = options
        .write(true)
        .custom_flags(flags.bits() as i32)
        .open(path)
        && (file.metadata()).is_ok_and(|file| file.len() < MAX_SHARED_MEMORY_BYTES)
    {
        // A failure must not prevent the removal of the files.
        let _ = file.set_len(MAX_SHARED_MEMORY_BYTES);
    }
}

/// Opens an existing database, and checks that it has its original file name.
pub(super) fn open_connection(path: &Path) -> Result<Connection, IndexError> {
    // SQLite would silently open a file that is not writable as read-only.
    rustix::fs::access(path, rustix::fs::Access::WRITE_OK).map_err(io::Error::from)?;
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(path, flags)?;
    connection.busy_timeout(LOCK_TIMEOUT)?;
    connection.execute_batch(SETTINGS)?;
    tables::check_owner(&connection, get_owner(path))?;
    match connection.is_readonly(rusqlite::MAIN_DB)? {
        true => Err(IndexError::Damaged("the header has an unknown version")),
        false => Ok(connection),
    }
}

/// Returns the file name, which identifies the network and the bank.
fn get_owner(path: &Path) -> &[u8] {
    path.file_name().unwrap_or_default().as_encoded_bytes()
}

/// Creates the directory of `path`, and keeps other processes from opening or removing its databases.
fn lock_directory(path: &Path) -> io::Result<File> {
    let directory = path.with_file_name("");
    heronfield_files::create_private_directories(&directory)?;
    let (file, started_at) = (File::open(directory)?, Instant::now());
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if started_at.elapsed() < LOCK_TIMEOUT => {
                std::thread::sleep(LOCK_POLL_INTERVAL)
            }
            result => return result.map(|()| file).map_err(io::Error::from),
        }
    }
}

/// Returns the paths of the database, its write-ahead log and its shared memory.
fn list_files(path: &Path) -> [PathBuf; 3] {
    ["", "-wal", "-shm"].map(|suffix| {
        let mut path = path.to_owned();
        path.as_mut_os_string().push(suffix);
        path
    })
}

fn read_inodes(path: &Path) -> [Option<u64>; 3] {
    list_files(path).map(|path| Some(fs::metadata(path).ok()?.ino()))
}

/// Removes the database `path` with its log.
pub(super) fn remove_files(path: &Path) -> io::Result<()> {
    // Other processes cannot notice a truncation once the file has no name.
    extend_shared_memory(path);
    (list_files(path).iter()).try_for_each(|path| match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    })
}
