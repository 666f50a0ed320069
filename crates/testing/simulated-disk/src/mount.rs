//! The file-system traits as one process sees the disk.

use std::fmt::{self, Debug};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use heronfield_storage::{
    File, FileLock, FileSystem, IoError, IoOperation, MAX_CONCURRENT_SYNC_COUNT, OpenMode,
};
use parking_lot::Mutex;

use crate::contents::FileContents;
use crate::tree::FileId;
use crate::{DiskState, PowerLoss, ReadFault};

/// The free space reported by a disk without a capacity limit.
const UNLIMITED_FREE_SPACE: u64 = 1 << 50;
/// The same on every Unix.
const EIO: i32 = 5;
const EMFILE: i32 = 24;

impl DiskState {
    /// Counts an operation that changes or syncs the disk, and fails if the crash is due.
    fn begin_operation(&mut self) -> io::Result<()> {
        if let Some(operation_count) = self.operations_until_crash {
            self.operations_until_crash = operation_count.checked_sub(1);
            self.has_crashed = operation_count == 0;
        }
        if self.has_crashed {
            return Err(io::Error::other("simulated crash"));
        }
        self.statistics.operation_count += 1;
        Ok(())
    }

    /// Removes the scheduled directory if `operation` on `path` is the call that it waits for.
    fn run_due_removal(&mut self, operation: IoOperation, path: &Path) -> io::Result<()> {
        let removal = self.scheduled_removal.take_if(|removal| {
            let is_matching =
                removal.operation == operation && path.starts_with(&removal.directory);
            let is_due = is_matching && removal.skipped_count == 0;
            removal.skipped_count = removal.skipped_count.saturating_sub(is_matching.into());
            is_due
        });
        removal.map_or(Ok(()), |removal| self.tree.remove_entry(&removal.directory))
    }

    /// Counts a sync, and fails if a sync failure is scheduled.
    fn begin_sync(&mut self) -> io::Result<()> {
        self.statistics.sync_count += 1;
        match std::mem::take(&mut self.fails_next_sync) {
            true => Err(io::Error::other("simulated sync failure")),
            false => Ok(()),
        }
    }

    fn get_free_space(&self) -> u64 {
        self.capacity.map_or(UNLIMITED_FREE_SPACE, |capacity| {
            capacity.saturating_sub(self.tree.get_used_space())
        })
    }
}

#[derive(Clone)]
pub struct Mount {
    state: Arc<Mutex<DiskState>>,
    process_number: u64,
}

impl Debug for Mount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Mount(process_number={})", self.process_number)
    }
}

impl Mount {
    pub fn new(state: Arc<Mutex<DiskState>>) -> Self {
        let process_number = state.lock().process_number;
        Self {
            state,
            process_number,
        }
    }

    /// Runs `call` unless the process of this mount has ended.
    fn access_disk<T>(
        &self,
        operation: IoOperation,
        path: &Path,
        call: impl FnOnce(&mut DiskState) -> io::Result<T>,
    ) -> Result<T, IoError> {
        let mut state = self.state.lock();
        let result = match state.process_number == self.process_number && !state.has_crashed {
            true => state
                .run_due_removal(operation, path)
                .and_then(|()| call(&mut state)),
            false => Err(io::Error::other("simulated crash")),
        };
        result.map_err(|cause| IoError::new(operation, path, cause))
    }

    /// Like [`Self::access_disk`], for a call that is a possible crash point.
    fn change_disk<T>(
        &self,
        operation: IoOperation,
        path: &Path,
        call: impl FnOnce(&mut DiskState) -> io::Result<T>,
    ) -> Result<T, IoError> {
        self.access_disk(operation, path, |state| {
            state.begin_operation()?;
            call(state)
        })
    }

    /// Locks `path` once `open_path` has succeeded.
    fn acquire_lock(
        &self,
        path: &Path,
        open_path: impl FnOnce(&mut DiskState) -> io::Result<()>,
    ) -> Result<Box<dyn FileLock>, IoError> {
        self.access_disk(IoOperation::Lock, path, |state| {
            open_path(state)?;
            match state.locked_paths.insert(path.to_owned()) {
                true => Ok(()),
                false => Err(ErrorKind::WouldBlock.into()),
            }
        })?;
        Ok(Box::new(HeldLock {
            mount: self.clone(),
            path: path.to_owned(),
        }))
    }

    /// Runs `release` unless the end of the process has already released its resources.
    fn release_resource(&self, release: impl FnOnce(&mut DiskState)) {
        let mut state = self.state.lock();
        if state.process_number == self.process_number {
            release(&mut state);
        }
    }
}

impl FileSystem for Mount {
    fn open_file(&self, path: &Path, mode: OpenMode) -> Result<Arc<dyn File>, IoError> {
        let file_id = self.access_disk(IoOperation::Open, path, |state| {
            let directory = path.parent().unwrap_or(path);
            *state.open_counts.entry(directory.to_owned()).or_default() += 1;
            let file_id = if mode == OpenMode::Create {
                state.begin_operation()?;
                state.tree.create_file(path)?
            } else {
                state.tree.find_file(path)?
            };
            let inode = state.tree.get_file(file_id);
            match inode.contents.read_fault {
                Some(ReadFault::Inode) => return Err(io::Error::from_raw_os_error(EIO)),
                Some(ReadFault::Permission) => return Err(ErrorKind::PermissionDenied.into()),
                Some(ReadFault::Descriptors) => return Err(io::Error::from_raw_os_error(EMFILE)),
                _ => inode.handle_count += 1,
            }
            Ok(file_id)
        })?;
        Ok(Arc::new(OpenFile {
            mount: self.clone(),
            file_id,
            path: path.to_owned(),
            mode,
        }))
    }

    fn create_directory(&self, path: &Path) -> Result<(), IoError> {
        self.change_disk(IoOperation::CreateDirectory, path, |state| {
            state.tree.create_directory(path)
        })
    }

    fn list_directory(&self, path: &Path) -> Result<Vec<String>, IoError> {
        self.access_disk(IoOperation::ListDirectory, path, |state| {
            state.tree.list_directory(path)
        })
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        self.change_disk(IoOperation::Rename, source, |state| {
            state.tree.rename_file(source, destination)
        })
    }

    fn remove_file(&self, path: &Path) -> Result<(), IoError> {
        self.change_disk(IoOperation::Remove, path, |state| {
            state.tree.remove_file(path)
        })
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        self.change_disk(IoOperation::CreateHardLink, destination, |state| {
            let [source_volume, destination_volume] = [source, destination].map(|path| {
                path.parent()
                    .filter(|&parent| state.reported_free_space.contains_key(parent))
            });
            if source_volume != destination_volume {
                return Err(ErrorKind::CrossesDevices.into());
            }
            state.tree.create_hard_link(source, destination)
        })
    }

    fn sync_directory(&self, path: &Path) -> Result<(), IoError> {
        self.change_disk(IoOperation::SyncDirectory, path, |state| {
            state.begin_sync()?;
            state.tree.sync_directory(path)
        })
    }

    /// Each file's sync is a crash point. They start at a varying file, because overlapping syncs have no order.
    fn sync_files(&self, files: &[Arc<dyn File>]) -> Result<(), IoError> {
        for files in files.chunks(MAX_CONCURRENT_SYNC_COUNT) {
            let first_index = self.state.lock().statistics.operation_count as usize % files.len();
            let (earlier_files, later_files) = files.split_at(first_index);
            for file in later_files.iter().chain(earlier_files) {
                file.sync_data()?;
            }
            self.state.lock().statistics.sync_count -= files.len() as u64 - 1;
        }
        Ok(())
    }

    fn lock_file(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        self.acquire_lock(path, |state| match state.tree.find_file(path) {
            Ok(_) => Ok(()),
            Err(_) => state.tree.create_file(path).map(drop),
        })
    }

    fn lock_directory(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        self.acquire_lock(path, |state| state.tree.check_exists(path))
    }

    fn get_free_space(&self, path: &Path) -> Result<u64, IoError> {
        self.access_disk(IoOperation::GetFreeSpace, path, |state| {
            state.tree.check_exists(path)?;
            let reported = state.reported_free_space.get(path).copied();
            Ok(reported.unwrap_or_else(|| state.get_free_space()))
        })
    }
}

#[derive(Debug)]
struct HeldLock {
    mount: Mount,
    path: PathBuf,
}

impl FileLock for HeldLock {}

impl Drop for HeldLock {
    fn drop(&mut self) {
        self.mount.release_resource(|state| {
            state.locked_paths.remove(&self.path);
        });
    }
}

#[derive(Debug)]
struct OpenFile {
    mount: Mount,
    file_id: FileId,
    path: PathBuf,
    mode: OpenMode,
}

impl OpenFile {
    fn get_contents<'a>(&self, state: &'a mut DiskState) -> &'a mut FileContents {
        &mut state.tree.get_file(self.file_id).contents
    }

    /// Applies `change`, which extends the file to at most `end_offset`, if there is space for it.
    fn change_contents(
        &self,
        operation: IoOperation,
        end_offset: u64,
        change: impl FnOnce(&mut FileContents),
    ) -> Result<(), IoError> {
        self.mount.change_disk(operation, &self.path, |state| {
            if self.mode == OpenMode::Read {
                return Err(ErrorKind::PermissionDenied.into());
            }
            let length = self.get_contents(state).get_cached_bytes().len() as u64;
            if end_offset > length && end_offset - length > state.get_free_space() {
                return Err(ErrorKind::StorageFull.into());
            }
            change(self.get_contents(state));
            Ok(())
        })
    }
}

impl File for OpenFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), IoError> {
        let read_bytes = |state: &mut DiskState| {
            state.statistics.read_bytes += buffer.len() as u64;
            let contents = self.get_contents(state);
            if let Some(ReadFault::Byte(fault_offset) | ReadFault::Sector(fault_offset)) =
                contents.read_fault
                && (offset..offset + buffer.len() as u64).contains(&fault_offset)
            {
                return Err(io::Error::from_raw_os_error(EIO));
            }
            let bytes = contents.get_cached_bytes();
            let rest = bytes.get(offset as usize..).unwrap_or_default();
            buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(ErrorKind::UnexpectedEof)?);
            Ok(())
        };
        self.mount
            .access_disk(IoOperation::Read, &self.path, read_bytes)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        self.mount.state.lock().statistics.written_bytes += data.len() as u64;
        let (end_offset, sector_size) = (
            offset + data.len() as u64,
            heronfield_storage::SECTOR_SIZE as u64,
        );
        let mut is_written = false;
        self.change_contents(IoOperation::Write, end_offset, |contents| {
            let needs_bad_sector = |bound: u64| {
                matches!(contents.read_fault, Some(ReadFault::Sector(fault_offset))
                    if !bound.is_multiple_of(sector_size) && bound / sector_size == fault_offset / sector_size)
            };
            is_written = !needs_bad_sector(offset) && !needs_bad_sector(end_offset);
            if is_written {
                contents.write_at(offset as usize, data);
            }
        })?;
        let build_error = || {
            IoError::new(
                IoOperation::Write,
                &self.path,
                io::Error::from_raw_os_error(EIO),
            )
        };
        is_written.then_some(()).ok_or_else(build_error)
    }

    fn sync_data(&self) -> Result<(), IoError> {
        let sync_file = |state: &mut DiskState| {
            let result = state.begin_sync();
            let contents = &mut state.tree.get_file(self.file_id).contents;
            match result {
                Ok(()) => contents.sync_changes(),
                Err(_) => contents.lose_power(PowerLoss::Random, &mut state.random),
            }
            result
        };
        self.mount
            .change_disk(IoOperation::Sync, &self.path, sync_file)
    }

    fn get_length(&self) -> Result<u64, IoError> {
        self.mount
            .access_disk(IoOperation::GetLength, &self.path, |state| {
                Ok(self.get_contents(state).get_cached_bytes().len() as u64)
            })
    }

    fn has_several_links(&self) -> Result<bool, IoError> {
        self.mount
            .access_disk(IoOperation::GetLength, &self.path, |state| {
                Ok(state.tree.count_links(self.file_id) > 1)
            })
    }

    fn set_length(&self, length: u64) -> Result<(), IoError> {
        self.change_contents(IoOperation::SetLength, length, |contents| {
            contents.set_length(length as usize);
        })
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.mount
            .release_resource(|state| state.tree.get_file(self.file_id).handle_count -= 1);
    }
}
