//! The open SQLite files of one index.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags};
use tempfile::NamedTempFile;

use super::IndexError;
use super::open_limit::OpenPermit;
use super::tables::{self, Coverage};

/// The size limit of an index in memory: 1 GiB, about seven million writes.
const MEMORY_SETTINGS: &str = "PRAGMA page_size = 4096; PRAGMA max_page_count = 262144";
pub(super) const READER_COUNT: usize = 4;
/// A process that holds a lock for this long counts as suspended.
pub(super) const LOCK_TIMEOUT: Duration = Duration::from_secs(20);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// More than any process has mapped of a `-shm` file. It indexes a write-ahead log of 32 GB.
const MAX_SHARED_MEMORY_BYTES: u64 = 64 << 20;
/// A power loss may undo the last updates, which are then read from the history again.
const SETTINGS: &str = "PRAGMA synchronous = NORMAL; PRAGMA cell_size_check = ON; \
    PRAGMA cache_size = -131072; \
    PRAGMA wal_autocheckpoint = 16384; PRAGMA journal_size_limit = 268435456";

pub(super) fn report_damage(path: &Path, error: &IndexError) {
    tracing::warn!(path = %path.display(), %error, "rebuilding the id index");
}

/// Connections that were opened together, and so to the same files.
pub(super) struct Connections {
    path: PathBuf,
    pub inodes: [Option<u64>; 3],
    /// The largest size that the `-shm` file has had. SQLite may have mapped all of it.
    mapped_bytes: AtomicU64,
    pub writer: Mutex<Connection>,
    readers: Vec<Mutex<Connection>>,
    /// Released after the connections have closed. A database in memory needs none.
    _permit: Option<Arc<OpenPermit>>,
}

impl Connections {
    pub fn create_in_memory(path: &Path) -> Result<Self, IndexError> {
        let connection = Connection::open_in_memory()?;
        connection.execute_batch(MEMORY_SETTINGS)?;
        tables::create_tables(&connection, get_owner(path))?;
        Ok(Self {
            path: path.to_owned(),
            inodes: [None; 3],
            mapped_bytes: AtomicU64::new(0),
            writer: Mutex::new(connection),
            readers: Vec::new(),
            _permit: None,
        })
    }

    pub fn open_or_create(path: &Path) -> Result<Self, IndexError> {
        let permit = Arc::new(OpenPermit::acquire_permit());
        let _lock = lock_directory(path)?;
        // The file has mode 600, which SQLite copies. Creating it proves that the directory is writable.
        let new_path = NamedTempFile::new_in(path.with_file_name(""))?.into_temp_path();
        // The owner of the directory could forge outcomes.
        let directory = fs::metadata(path.with_file_name(""))?;
        if ![0, fs::metadata(&new_path)?.uid()].contains(&directory.uid()) {
            return Err(io::Error::other("the directory belongs to another user").into());
        }
        if path.try_exists()? {
            match Self::open_connections(path, &permit) {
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
        Self::open_connections(path, &permit)
    }

    fn open_connections(path: &Path, permit: &Arc<OpenPermit>) -> Result<Self, IndexError> {
        let open_locked = || {
            let connection = open_connection(path)?;
            tables::read_coverage(&connection).map(|_| Mutex::new(connection))
        };
        let connections = Self {
            writer: open_locked()?,
            readers: (0..READER_COUNT)
                .map(|_| open_locked())
                .collect::<Result<_, _>>()?,
            inodes: read_inodes(path),
            path: path.to_owned(),
            mapped_bytes: AtomicU64::new(0),
            _permit: Some(permit.clone()),
        };
        connections.check_shared_memory().map(|()| connections)
    }

    pub fn read_snapshot<T>(
        &self,
        read: impl Fn(&Connection, Coverage) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let idle_reader = self.readers.iter().find_map(Mutex::try_lock);
        let reader =
            idle_reader.unwrap_or_else(|| self.readers.first().unwrap_or(&self.writer).lock());
        // `Connection::transaction` would compile both statements for every request.
        reader.prepare_cached("BEGIN")?.execute([])?;
        let result = tables::read_coverage(&reader).and_then(|coverage| read(&reader, coverage));
        let ended = reader
            .prepare_cached("ROLLBACK")
            .and_then(|mut statement| statement.execute([]));
        result.and_then(|value| Ok(ended.map(|_| value)?))
    }

    /// Fails if the `-shm` file has shrunk, since any use of a connection would then raise SIGBUS.
    pub fn check_shared_memory(&self) -> Result<(), IndexError> {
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
}

impl Drop for Connections {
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
pub(super) fn lock_directory(path: &Path) -> io::Result<File> {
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

pub(super) fn read_inodes(path: &Path) -> [Option<u64>; 3] {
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
