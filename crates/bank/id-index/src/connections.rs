//! The open SQLite files of one index.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rusqlite::{Connection, OpenFlags};
use tempfile::NamedTempFile;

use super::IndexError;
use super::guarded_connection::GuardedConnection;
use super::open_limit::OpenPermit;
use super::tables::{self, Coverage};

/// The size limit of an index in memory: 1 GiB, about seven million writes.
const MEMORY_SETTINGS: &str = "PRAGMA page_size = 4096; PRAGMA max_page_count = 262144";
/// How many searches of one index can run at the same time.
pub const READER_COUNT: usize = 4;
/// A process that holds a lock for this long counts as suspended.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(20);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A power loss may undo the last updates, which are then read from the history again.
const SETTINGS: &str = "PRAGMA synchronous = NORMAL; PRAGMA cell_size_check = ON; \
    PRAGMA cache_size = -131072; \
    PRAGMA wal_autocheckpoint = 16384; PRAGMA journal_size_limit = 268435456";

pub(crate) fn report_damage(path: &Path, error: &IndexError) {
    tracing::warn!(path = %path.display(), %error, "rebuilding the id index");
}

/// Connections that were opened together, and so to the same files.
pub(crate) struct Connections {
    pub inodes: [Option<u64>; 3],
    pub writer: GuardedConnection,
    readers: Vec<GuardedConnection>,
    /// Released after the connections have closed. A database in memory needs none.
    _permit: Option<Arc<OpenPermit>>,
}

impl Connections {
    pub fn create_in_memory(path: &Path) -> Result<Self, IndexError> {
        let connection = Connection::open_in_memory()?;
        connection.execute_batch(MEMORY_SETTINGS)?;
        tables::create_tables(&connection, get_owner(path))?;
        Ok(Self {
            inodes: [None; 3],
            writer: GuardedConnection::new(connection),
            readers: Vec::new(),
            _permit: None,
        })
    }

    pub fn open_or_create(path: &Path) -> Result<Self, IndexError> {
        let permit = Arc::new(OpenPermit::acquire_permit());
        let _lock = lock_directory(path)?;
        // The file has mode 600, which SQLite copies. Creating it proves that the directory is writable.
        let new_path = NamedTempFile::new_in(path.with_file_name(""))?.into_temp_path();
        if !is_directory_trusted(path, fs::metadata(&new_path)?.uid())? {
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
        let open_connection = || {
            // SQLite would silently open a file that is not writable as read-only.
            rustix::fs::access(path, rustix::fs::Access::WRITE_OK).map_err(io::Error::from)?;
            let connection = open_uri(path, "mode=rw")?;
            connection.run_access(|connection| {
                match connection.is_readonly(rusqlite::MAIN_DB)? {
                    true => Err(IndexError::Damaged("the header has an unknown version")),
                    false => tables::read_coverage(connection),
                }
            })?;
            Ok::<_, IndexError>(connection)
        };
        Ok(Self {
            writer: open_connection()?,
            readers: (0..READER_COUNT)
                .map(|_| open_connection())
                .collect::<Result<_, _>>()?,
            inodes: read_inodes(path),
            _permit: Some(permit.clone()),
        })
    }

    pub fn read_snapshot<T>(
        &self,
        read: impl Fn(&Connection, Coverage) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let idle_reader = self.readers.iter().find(|reader| reader.is_idle());
        let reader = idle_reader.or(self.readers.first()).unwrap_or(&self.writer);
        reader.run_access(|reader| {
            // `Connection::transaction` would compile both statements for every request.
            reader.prepare_cached("BEGIN")?.execute([])?;
            let result = tables::read_coverage(reader).and_then(|coverage| read(reader, coverage));
            let ended = reader
                .prepare_cached("ROLLBACK")
                .and_then(|mut statement| statement.execute([]));
            result.and_then(|value| Ok(ended.map(|_| value)?))
        })
    }
}

/// Opens an existing database with the URI `parameters`, and checks that it has its original file name.
fn open_uri(path: &Path, parameters: &str) -> Result<GuardedConnection, IndexError> {
    let path_bytes = path.as_os_str().as_encoded_bytes();
    let escaped_path = String::from_iter(path_bytes.iter().map(|byte| format!("%{byte:02x}")));
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
        | OpenFlags::SQLITE_OPEN_NO_MUTEX
        | OpenFlags::SQLITE_OPEN_URI;
    let uri = format!("file:{escaped_path}?{parameters}");
    let connection = GuardedConnection::new(Connection::open_with_flags(uri, flags)?);
    connection.run_access(|connection| {
        connection.busy_timeout(LOCK_TIMEOUT)?;
        connection.execute_batch(SETTINGS)?;
        tables::check_owner(connection, get_owner(&path.with_extension("sqlite")))
    })?;
    Ok(connection)
}

/// Opens an existing database, even on a volume that is full or read-only.
pub(crate) fn open_read_only(path: &Path) -> Result<GuardedConnection, IndexError> {
    let [_, log_path, _] = list_files(path);
    match open_uri(path, "mode=ro") {
        // The `-shm` file cannot be written, so no other process is using the database either.
        Err(error) if !error.is_damage() && !error.is_locked() => {
            match fs::metadata(log_path).is_ok_and(|log| log.len() > 0) {
                true => open_uri(path, "mode=ro&readonly_shm=1"),
                false => open_uri(path, "mode=ro&immutable=1"),
            }
        }
        result => result,
    }
}

/// Returns the file name, which identifies the network and the bank.
fn get_owner(path: &Path) -> &[u8] {
    path.file_name().unwrap_or_default().as_encoded_bytes()
}

/// Returns whether the directory of `path` belongs to `user_id` or root. Its owner could forge outcomes.
pub(crate) fn is_directory_trusted(path: &Path, user_id: u32) -> io::Result<bool> {
    Ok([0, user_id].contains(&fs::metadata(path.with_file_name(""))?.uid()))
}

/// Creates the directory of `path`, and keeps other processes from opening or removing its databases.
pub(crate) fn lock_directory(path: &Path) -> io::Result<File> {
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

pub(crate) fn read_inodes(path: &Path) -> [Option<u64>; 3] {
    list_files(path).map(|path| Some(fs::metadata(path).ok()?.ino()))
}

fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Removes the database `path` with its log.
pub(crate) fn remove_files(path: &Path) -> io::Result<()> {
    list_files(path)
        .iter()
        .try_for_each(|path| ignore_missing_file(fs::remove_file(path)))
}

/// Renames the database `path` with its log. The database is last, so an interrupted call can be repeated.
pub(crate) fn rename_files(path: &Path, new_path: &Path) -> io::Result<()> {
    list_files(path)
        .into_iter()
        .zip(list_files(new_path))
        .rev()
        .try_for_each(|(path, new_path)| ignore_missing_file(fs::rename(path, new_path)))
}
