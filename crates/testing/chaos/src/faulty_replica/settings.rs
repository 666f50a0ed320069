//! The faults that the harness has set for one replica, passed in a file that the replica polls.
//!
//! The settings describe the replica's machine, so they also apply to a process started later.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use arc_swap::ArcSwap;
use heronfield_byzantine::ByzantineBehavior;
use serde::{Deserialize, Serialize};

use super::DiskFault;

/// How soon a replica notices new settings.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The settings in force, readable from every thread.
pub(super) type SharedSettings = ArcSwap<FaultSettings>;

/// The faults of one replica. The default is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct FaultSettings {
    /// Whether all traffic except status queries is blocked.
    pub is_isolated: bool,
    /// How the replica's messages are rewritten.
    #[serde(rename = "lie")] // The name of the action in `faults.csv`.
    pub behavior: Option<ByzantineBehavior>,
    /// How its disk misbehaves.
    pub disk_fault: Option<DiskFault>,
    /// When this becomes true, the running process corrupts balances in its memory.
    pub is_diverged: bool,
    /// The replica's wall clock minus the machine's.
    pub clock_offset_s: i32,
    /// The delay of every frame that it sends, except to status queries.
    pub send_delay: Duration,
    /// If set, the process runs on one core, beside this many busy threads.
    pub busy_thread_count: Option<u8>,
}

impl FaultSettings {
    /// Reads the file `path`. A missing file means no fault.
    pub fn read_file(path: &Path) -> io::Result<Self> {
        match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            contents => Ok(serde_json::from_slice(&contents?)?),
        }
    }

    /// Replaces the file `path` atomically.
    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(self)?)?;
        fs::rename(temporary_path, path)
    }
}
