//! Clusters, commands and load for the tests.

mod cluster;
mod command;
mod load;
mod payments;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub use cluster::{
    ACCOUNT_COUNT, BANK_COUNT, ClusterPermit, OPENING_BALANCE, SMALL_SIZES, TestCluster,
};
pub use command::{BackgroundCommand, CommandResult, PROGRAM, run_command};
pub use load::Load;
pub use payments::{CSV_HEADER, IsoPayment};

/// Bounds every wait. It detects a stall and is far above any expected duration.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Polls until `is_done` holds, and panics with `description` after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the entries of `directory`, sorted by name.
pub fn list_entries(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(
        fs::read_dir(directory)
            .unwrap()
            .map(|entry| entry.unwrap().path()),
    );
    paths.sort();
    paths
}

/// Returns whether a process with `process_id` exists.
pub fn is_process_alive(process_id: i32) -> bool {
    rustix::process::test_kill_process(rustix::process::Pid::from_raw(process_id).unwrap()).is_ok()
}

/// Inverts one bit in the middle of the file at `path`.
pub fn flip_bit(path: &Path) {
    let mut contents = fs::read(path).unwrap();
    let index = contents.len() / 2;
    contents[index] ^= 1;
    fs::write(path, contents).unwrap();
}
