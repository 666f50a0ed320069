//! The real file system, wrapped so that calls can fail and unsynced changes can be undone.
//!
//! Every change is journaled before it is made and forgotten when a sync that began after it
//! returns. [`apply_power_loss`] needs nothing from the process, so power can be lost at any
//! instruction, while the process is paused, or long after it was killed.

mod faults;
mod journal;
mod power_loss;
#[cfg(test)]
mod tests;
mod undo_log;
mod unreadable_file;

use std::io;
use std::path::Path;
use std::sync::Arc;

use heronfield_storage::{
    File, FileLock, FileSystem, IoError, IoOperation, OpenMode, OsFileSystem,
};

use self::faults::FaultInjector;
pub use self::faults::{DiskFault, FAULT_LOG_PREFIX, SITE_LOG_PREFIX};
use self::journal::{FileJournal, Journal, Node};
pub use self::power_loss::apply_power_loss;
use super::settings::SharedSettings;

/// [`OsFileSystem`] with a journal of unsynced changes and injected faults.
#[derive(Debug)]
pub(super) struct FaultyFileSystem {
    journal: Arc<Journal>,
    injector: Arc<FaultInjector>,
}

/// Reports a failure of the journal as one of the call that it records.
fn convert_error<T>(
    operation: IoOperation,
    path: &Path,
    result: io::Result<T>,
) -> Result<T, IoError> {
    result.map_err(|cause| IoError::new(operation, path, cause))
}

impl FaultyFileSystem {
    pub fn new(
        data_directory: &Path,
        journal_directory: &Path,
        settings: Arc<SharedSettings>,
    ) -> io::Result<Self> {
        Ok(Self {
            journal: Journal::open_journal(journal_directory)?,
            injector: Arc::new(FaultInjector::new(data_directory, settings)),
        })
    }

    /// Injects any fault and then calls `record`, ahead of a change to a directory.
    fn prepare_change(
        &self,
        operation: IoOperation,
        path: &Path,
        record: impl FnOnce(&Journal) -> io::Result<()>,
    ) -> Result<(), IoError> {
        self.injector.inject_fault(operation, path)?;
        convert_error(operation, path, record(&self.journal))
    }
}

/// Unlinks any file at `path` and creates an empty one, as two changes.
fn create_file(journal: &Journal, path: &Path) -> io::Result<()> {
    if path.exists() {
        journal.record_entries([(path, Node::Missing)])?;
        std::fs::remove_file(path)?;
    }
    let unnamed_path = journal.create_unnamed_file()?;
    journal.record_entries([(path, journal.pin_node(&unnamed_path)?)])?;
    std::fs::hard_link(&unnamed_path, path)
}

impl FileSystem for FaultyFileSystem {
    fn open_file(&self, path: &Path, mut mode: OpenMode) -> Result<Arc<dyn File>, IoError> {
        if mode == OpenMode::Create {
            self.prepare_change(IoOperation::Open, path, |journal| {
                create_file(journal, path)
            })?;
            mode = OpenMode::ReadWrite;
        }
        let inner = unreadable_file::wrap_if_marked(OsFileSystem.open_file(path, mode)?, path);
        let journal = self.journal.open_file(path, mode != OpenMode::Read);
        let Some(journal) = convert_error(IoOperation::Open, path, journal)? else {
            return Ok(inner);
        };
        Ok(Arc::new(FaultyFile {
            inner,
            path: path.into(),
            journal,
            injector: self.injector.clone(),
        }))
    }

    fn create_directory(&self, path: &Path) -> Result<(), IoError> {
        if !path.exists() {
            self.prepare_change(IoOperation::CreateDirectory, path, |journal| {
                journal.record_entries([(path, Node::Directory)])
            })?;
        }
        OsFileSystem.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> Result<Vec<String>, IoError> {
        OsFileSystem.list_directory(path)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        if source.exists() {
            self.prepare_change(IoOperation::Rename, destination, |journal| {
                let (removed, added) = (
                    (source, Node::Missing),
                    (destination, journal.pin_node(source)?),
                );
                if source.parent() == destination.parent() {
                    return journal.record_entries([removed, added]);
                }
                journal.record_entries([added])?;
                journal.record_entries([removed])
            })?;
        }
        OsFileSystem.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> Result<(), IoError> {
        if path.exists() {
            self.prepare_change(IoOperation::Remove, path, |journal| {
                journal.record_entries([(path, Node::Missing)])
            })?;
        }
        OsFileSystem.remove_file(path)
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        if source.exists() && !destination.exists() {
            self.prepare_change(IoOperation::CreateHardLink, destination, |journal| {
                journal.record_entries([(destination, journal.pin_node(source)?)])
            })?;
        }
        OsFileSystem.create_hard_link(source, destination)
    }

    fn sync_directory(&self, path: &Path) -> Result<(), IoError> {
        let operation = IoOperation::SyncDirectory;
        let mark = convert_error(operation, path, self.journal.mark_entries(path))?;
        self.injector.inject_fault(operation, path)?;
        OsFileSystem.sync_directory(path)?;
        convert_error(operation, path, self.journal.commit_entries(path, mark))
    }

    fn lock_file(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        OsFileSystem.lock_file(path)
    }

    fn lock_directory(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        OsFileSystem.lock_directory(path)
    }

    fn get_free_space(&self, path: &Path) -> Result<u64, IoError> {
        let free_size = OsFileSystem.get_free_space(path)?;
        Ok(if self.injector.is_disk_full() {
            0
        } else {
            free_size
        })
    }
}

#[derive(Debug)]
struct FaultyFile {
    inner: Arc<dyn File>,
    path: Box<Path>,
    journal: Arc<FileJournal>,
    injector: Arc<FaultInjector>,
}

impl FaultyFile {
    fn prepare_write(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        self.injector.inject_fault(IoOperation::Write, &self.path)?;
        convert_error(
            IoOperation::Write,
            &self.path,
            self.journal.record_write(offset, data.len()),
        )
    }
}

impl File for FaultyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), IoError> {
        self.inner.read_at(offset, buffer)
    }

    fn read_bulk_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), IoError> {
        self.inner.read_bulk_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        self.prepare_write(offset, data)?;
        self.inner.write_at(offset, data)
    }

    fn write_bulk_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        self.prepare_write(offset, data)?;
        self.inner.write_bulk_at(offset, data)
    }

    fn sync_data(&self) -> Result<(), IoError> {
        let mark = self.journal.mark_changes();
        self.injector.inject_fault(IoOperation::Sync, &self.path)?;
        self.inner.sync_data()?;
        convert_error(
            IoOperation::Sync,
            &self.path,
            self.journal.commit_changes(mark),
        )
    }

    fn get_length(&self) -> Result<u64, IoError> {
        self.inner.get_length()
    }

    fn has_several_links(&self) -> Result<bool, IoError> {
        self.inner.has_several_links()
    }

    fn set_length(&self, length: u64) -> Result<(), IoError> {
        self.injector
            .inject_fault(IoOperation::SetLength, &self.path)?;
        convert_error(
            IoOperation::SetLength,
            &self.path,
            self.journal.record_resize(length),
        )?;
        self.inner.set_length(length)
    }
}
