//! The timing of ordering in the simulator, with 20 ms round trips and all of its checks at every step.

mod agreement;
mod block_sync;
mod cluster;
mod dissemination;
mod leader_monitor;
mod open_bugs;
mod reconnects;
mod slow_reads;

use std::time::Duration;

use cluster::{Cluster, REPLICA_COUNT};

const ALL: [usize; REPLICA_COUNT] = [0, 1, 2, 3, 4, 5, 6];
const SECOND: Duration = Duration::from_secs(1);

#[track_caller]
fn assert_max_latency(latencies: &[Duration], limit_ms: u64) {
    let max_latency = *latencies.iter().max().unwrap();
    assert!(
        max_latency <= Duration::from_millis(limit_ms),
        "max_latency={max_latency:?}, limit_ms={limit_ms}"
    );
}

fn list_all_except(excluded: usize) -> Vec<usize> {
    ALL.into_iter().filter(|&index| index != excluded).collect()
}

fn get_follower(cluster: &Cluster, distance: usize) -> usize {
    (cluster.get_leader() + distance) % REPLICA_COUNT
}
