//! `replica can-stop` for a replica whose keys have retired. Its disk may be erased once 2f+1 successors have everything.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use heronfield_console::Output;
use serde_json::json;

use super::ClusterMonitor;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) fn wait_for_handover(
    monitor: &ClusterMonitor,
    spare_count: usize,
    deadline: Instant,
    output: &Output,
) -> Result<()> {
    let (healthy_count, required_count) = loop {
        let counts = (
            monitor.list_successors().len(),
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
