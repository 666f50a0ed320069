//! State transfers during which more blocks commit than `tail_bytes` holds.

use std::time::Duration;

use crate::cluster::Cluster;

const REPLICA_INDEX: usize = 6;
const ALARM_KIND: &str = "catch_up_stalled";

/// Commits 200 kB per 200 ms, which is more than three tails.
fn run_heavy_load(cluster: &mut Cluster, duration: Duration) {
    for _ in 0..duration.as_millis() / 20 {
        cluster.submit_sized(1, 1, 20_000, &cluster.list_running());
        cluster.run_for(Duration::from_millis(20));
    }
}

fn restart_under_load(cluster: &mut Cluster) {
    cluster.transfer_duration = Duration::from_millis(500);
    cluster.cut_power(REPLICA_INDEX);
    run_heavy_load(cluster, Duration::from_secs(1));
    cluster.start_replica(REPLICA_INDEX);
    run_heavy_load(cluster, Duration::from_secs(3));
}

#[test]
fn catch_up_although_a_transfer_outlasts_the_tail() {
    let mut cluster = Cluster::start_replicas();
    restart_under_load(&mut cluster);
    let status = cluster.get_status(REPLICA_INDEX);
    assert!(status.is_ready);
    assert!(!status.alarms.contains_key(ALARM_KIND));
}

#[test]
fn raise_an_alarm_while_transfers_outlast_catch_up_bytes() {
    let mut cluster = Cluster::start_replicas();
    cluster.catch_up_bytes = 0;
    restart_under_load(&mut cluster);
    let status = cluster.get_status(REPLICA_INDEX);
    assert!(!status.is_ready);
    assert!(status.alarms[ALARM_KIND].contains("consensus.catch_up_bytes"));

    cluster.run_for(Duration::from_secs(2));
    let status = cluster.get_status(REPLICA_INDEX);
    assert!(status.is_ready);
    assert!(!status.alarms.contains_key(ALARM_KIND));
}
