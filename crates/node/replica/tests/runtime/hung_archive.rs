//! A replica on whose archive every call blocks, from before its start.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, unbounded};
use heronfield_replica::Environment;
use heronfield_storage::{File, FileLock, FileSystem, IoError, OpenMode, OsFileSystem};

use crate::operation::fetch_path;
use crate::support::{SingleReplica, TIMEOUT};

#[derive(Debug)]
struct HungArchive {
    /// Gets a message when a call blocks.
    blocked_calls: Sender<()>,
    /// The calls return when this is disconnected.
    release: Receiver<()>,
}

impl HungArchive {
    fn wait_for_mount(&self, path: &Path) -> OsFileSystem {
        if path.iter().any(|name| name == "archive") {
            let _ = self.blocked_calls.send(());
            let _ = self.release.recv_timeout(TIMEOUT);
        }
        OsFileSystem
    }
}

impl FileSystem for HungArchive {
    fn open_file(&self, path: &Path, mode: OpenMode) -> Result<Arc<dyn File>, IoError> {
        self.wait_for_mount(path).open_file(path, mode)
    }

    fn create_directory(&self, path: &Path) -> Result<(), IoError> {
        self.wait_for_mount(path).create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> Result<Vec<String>, IoError> {
        self.wait_for_mount(path).list_directory(path)
    }

    fn rename_file(&self, source: &Path, path: &Path) -> Result<(), IoError> {
        self.wait_for_mount(path).rename_file(source, path)
    }

    fn remove_file(&self, path: &Path) -> Result<(), IoError> {
        self.wait_for_mount(path).remove_file(path)
    }

    fn create_hard_link(&self, source: &Path, path: &Path) -> Result<(), IoError> {
        self.wait_for_mount(path).create_hard_link(source, path)
    }

    fn sync_directory(&self, path: &Path) -> Result<(), IoError> {
        self.wait_for_mount(path).sync_directory(path)
    }

    fn lock_file(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        self.wait_for_mount(path).lock_file(path)
    }

    fn lock_directory(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        self.wait_for_mount(path).lock_directory(path)
    }

    fn get_free_space(&self, path: &Path) -> Result<u64, IoError> {
        self.wait_for_mount(path).get_free_space(path)
    }
}

#[test]
fn start_serve_metrics_and_stop_without_waiting_for_the_archive() {
    let ((blocked_calls, blocked), (_hang, release)) = (unbounded(), unbounded());
    let environment = Environment {
        file_system: Arc::new(HungArchive {
            blocked_calls,
            release,
        }),
        ..Environment::default()
    };
    let single = SingleReplica::start_in_environment(environment, |_| ());
    blocked.recv_timeout(TIMEOUT).unwrap();
    let blocked_at = Instant::now();
    let metrics = fetch_path(&single, "GET", "/metrics");
    assert!(
        metrics.contains(r#"directory="state""#) && !metrics.contains(r#"directory="archive""#)
    );
    drop(single);
    // A call on the archive times out after 5 s.
    let duration = blocked_at.elapsed();
    assert!(
        duration < Duration::from_millis(4500),
        "duration={duration:?}"
    );
}
