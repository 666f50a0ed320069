//! Disk faults that take effect at a chosen file-system call.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use heronfield_storage::{IoError, IoOperation};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};

use crate::faulty_replica::settings::{POLL_INTERVAL, SharedSettings};

/// Precedes the name of a call site in a replica's log, the first time that the process reaches it
/// under each fault.
pub const SITE_LOG_PREFIX: &str = "reached call site ";
/// Precedes the name of a call site in a replica's log when a fault takes effect there.
pub const FAULT_LOG_PREFIX: &str = "injecting a disk fault at ";

/// A fault of the disk. A *site* is the name of a call and of its path within the data directory,
/// with each number replaced by `N`, such as `sync:wal/N.segment`. A pattern selects the sites that
/// contain it; a final `$` matches the end of the site.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskFault {
    /// The process is killed when it reaches a site that matches the pattern.
    Crash(String),
    /// A matching sync fails with `EIO`, once per process.
    FailSync(String),
    /// Matching syncs block while the fault is set.
    HoldSync(String),
    /// Every sync takes this much longer.
    SlowSync(Duration),
    /// Every call that could allocate space fails with `ENOSPC`.
    Full,
}

/// Decides the outcome of each mutating call.
#[derive(Debug)]
pub(super) struct FaultInjector {
    data_directory: PathBuf,
    settings: Arc<SharedSettings>,
    reached_sites: Mutex<HashSet<(String, Option<DiskFault>)>>,
    has_failed_sync: Mutex<bool>,
}

impl FaultInjector {
    pub fn new(data_directory: &Path, settings: Arc<SharedSettings>) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            settings,
            reached_sites: Mutex::default(),
            has_failed_sync: Mutex::default(),
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.settings.load().disk_fault == Some(DiskFault::Full)
    }

    /// Applies the current fault to a call that is about to be made.
    pub fn inject_fault(&self, operation: IoOperation, path: &Path) -> Result<(), IoError> {
        let site = self.get_site(operation, path);
        let fault = self.settings.load().disk_fault.clone();
        if self
            .reached_sites
            .lock()
            .insert((site.clone(), fault.clone()))
        {
            tracing::info!("{SITE_LOG_PREFIX}{site}");
        }
        let is_sync = matches!(operation, IoOperation::Sync | IoOperation::SyncDirectory);
        let is_allocation = !is_sync && operation != IoOperation::Remove;
        let log_fault = || tracing::warn!("{FAULT_LOG_PREFIX}{site}");
        let fail_call = |errno: Errno| {
            log_fault();
            Err(IoError::new(operation, path, io::Error::from(errno)))
        };
        let matches_pattern = |pattern: &str| format!("{site}$").contains(pattern);
        match &fault {
            Some(DiskFault::Crash(pattern)) if matches_pattern(pattern) => {
                log_fault();
                kill_process(getpid(), Signal::KILL).expect("a process can signal itself");
            }
            Some(DiskFault::FailSync(pattern))
                if is_sync
                    && matches_pattern(pattern)
                    && !std::mem::replace(&mut *self.has_failed_sync.lock(), true) =>
            {
                return fail_call(Errno::IO);
            }
            Some(DiskFault::HoldSync(pattern)) if is_sync && matches_pattern(pattern) => {
                log_fault();
                while self.settings.load().disk_fault == fault {
                    thread::sleep(POLL_INTERVAL);
                }
            }
            Some(DiskFault::SlowSync(delay)) if is_sync => thread::sleep(*delay),
            Some(DiskFault::Full) if is_allocation => return fail_call(Errno::NOSPC),
            _ => {}
        }
        Ok(())
    }

    fn get_site(&self, operation: IoOperation, path: &Path) -> String {
        let path = path
            .strip_prefix(&self.data_directory)
            .unwrap_or(Path::new(".."));
        let mut site = format!("{operation}:").replace(' ', "_");
        for character in path.to_string_lossy().chars() {
            match character {
                '0'..='9' if site.ends_with('N') => {}
                '0'..='9' => site.push('N'),
                _ => site.push(character),
            }
        }
        site
    }
}
