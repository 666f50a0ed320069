//! `replica can-stop` for a replica whose keys have retired. Its disk may be erased once 2f+1 successors have all that it has.

use std::collections::BTreeSet;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use heronfield_admin::{ReplicaFiles, parse_details_name, parse_segment_name};
use heronfield_console::Output;
use heronfield_protocol::Genesis;
use heronfield_replica::{ArchivePolicy, ReplicaConfig};
use heronfield_storage::FileSystem;
use serde_json::json;

use super::ClusterMonitor;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the segments of which the replica of `config` has the records or the details.
fn list_local_segments(config: &ReplicaConfig) -> Result<BTreeSet<u64>> {
    let genesis = Genesis::read_file(&config.genesis_file)?;
    let files = ReplicaFiles::new(genesis, config.data_directory.clone());
    let file_system = files.build_timeout_file_system();
    let mut names = file_system.list_directory(&files.get_state_path())?;
    if config.archive == ArchivePolicy::Keep {
        names.extend(file_system.list_directory(&files.get_archive_path())?);
        files.verify_archive_mount()?;
    }
    let parse_number = |name: &String| parse_segment_name(name).or(parse_details_name(name));
    Ok(names.iter().filter_map(parse_number).collect())
}

pub(super) fn wait_for_handover(
    config: &ReplicaConfig,
    monitor: &ClusterMonitor,
    spare_count: usize,
    deadline: Instant,
    output: &Output,
) -> Result<()> {
    // This disk cannot close a gap that it has too, such as one that all replicas have pruned. One that cannot be
    // listed may have every segment.
    let local_numbers = list_local_segments(config).ok();
    let is_needed = |gap: Range<u64>| {
        local_numbers
            .as_ref()
            .is_none_or(|numbers| numbers.range(gap).next().is_some())
    };
    let (healthy_count, required_count) = loop {
        let counts = (
            monitor.list_successors(is_needed).len(),
            monitor.get_committee().get_quorum_size() + spare_count,
        );
        if counts.0 >= counts.1 || Instant::now() >= deadline {
            break counts;
        }
        thread::sleep(POLL_INTERVAL);
    };
    let (can_stop, epoch) = (
        healthy_count >= required_count,
        monitor.get_committee().get_epoch(),
    );
    let text = format!(
        "{healthy_count} replicas of epoch {epoch} are ready and have their whole archive, {required_count} are required"
    );
    output.print_result(
        &json!({ "can_stop": can_stop, "is_retired": true, "healthy_count": healthy_count, "required_count": required_count }),
        format!("{}: this replica has retired; {text}", if can_stop { "yes" } else { "no" }),
    )?;
    ensure!(
        can_stop,
        "keep the data directory of this retired replica: {text}"
    );
    Ok(())
}
