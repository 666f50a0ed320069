//! Syncs, one per file or one for many files.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::path::Path;

use crate::get_parent;

thread_local! {
    static IS_DEFERRED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `write_files` without this crate's syncs on the calling thread. The files are durable only
/// after [`sync_file_system`].
pub fn defer_syncs<T>(write_files: impl FnOnce() -> T) -> T {
    struct RestoreGuard(bool);
    impl Drop for RestoreGuard {
        fn drop(&mut self) {
            IS_DEFERRED.set(self.0);
        }
    }
    let _guard = RestoreGuard(IS_DEFERRED.replace(true));
    write_files()
}

/// Syncs the file system that holds `path`, including the writes of other processes.
pub fn sync_file_system(path: &Path) -> io::Result<()> {
    Ok(rustix::fs::syncfs(File::open(path)?)?)
}

pub(crate) fn sync_file(file: &File) -> io::Result<()> {
    if IS_DEFERRED.get() {
        return Ok(());
    }
    file.sync_all()
}

/// Makes the directory entry of `path` durable.
pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    sync_file(&File::open(get_parent(path))?)
}
