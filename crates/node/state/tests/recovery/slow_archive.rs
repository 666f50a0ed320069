//! An archive on a mount that answers every call, but slowly.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_admin::format_segment_name;
use heronfield_protocol::Parameters;
use heronfield_state::StateCounter;

use crate::cluster::Cluster;
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_bounded_parameters, build_parameters};

/// Returns a loaded cluster whose replica 1 needs `open_duration` to open a file of its archive.
fn start_cluster_with_slow_archive(parameters: Parameters, open_duration: Duration) -> Cluster {
    let parameters = Parameters {
        retention_bytes: 100_000,
        ..parameters
    };
    let mut cluster = Cluster::start_with(4, parameters, 100_000);
    cluster.run_until(|cluster| {
        cluster.replicas[1]
            .list_files(ARCHIVE_PATH, "segment-")
            .len()
            > 100
    });
    let replica = &mut cluster.replicas[1];
    replica.disk.set_free_space(ARCHIVE_PATH.as_ref(), 1 << 40);
    replica.archive_open_duration = open_duration;
    cluster
}

#[test]
fn store_checkpoints_while_the_archive_is_slow() {
    let mut cluster =
        start_cluster_with_slow_archive(build_parameters(), Duration::from_millis(50));
    // The first batch of the access check still has its full size.
    cluster.run_blocks(500);
    for _ in 0..8 {
        let number = Some(cluster.stable.statement.number);
        cluster.run_with_timeout(Duration::from_secs(3), |cluster| {
            cluster.replicas[1].durable_number > number
        });
        cluster.run_blocks(50);
    }
}

#[test]
fn raise_an_alarm_while_the_archive_is_slower_than_the_expiry() {
    let mut cluster =
        start_cluster_with_slow_archive(build_parameters(), Duration::from_millis(200));
    let has_alarm = |cluster: &Cluster| {
        cluster.replicas[1]
            .alarms
            .get("archive_incomplete")
            .is_some_and(|text| text.contains("too slow"))
    };
    cluster.run_with_timeout(Duration::from_secs(60), has_alarm);
    cluster.replicas[1].archive_open_duration = Duration::ZERO;
    cluster.run_until(|cluster| cluster.replicas[1].alarms.is_empty());
}

/// Returns the size of the state directory of replica 1.
fn measure_state(cluster: &Cluster) -> u64 {
    let files = cluster.replicas[1].list_files(STATE_PATH, "");
    files.iter().map(|(_, length)| length).sum()
}

/// Runs with a state volume of `volume_bytes` on replica 1 until it stops, and returns its error.
fn run_until_stopped(cluster: &mut Cluster, volume_bytes: u64) -> String {
    for _ in 0..20_000 {
        let free_bytes = volume_bytes
            .checked_sub(measure_state(cluster))
            .expect("the state volume has overflowed");
        let replica = &cluster.replicas[1];
        if let Some(error) = &replica.error {
            return error.to_string();
        }
        replica.disk.set_free_space(STATE_PATH.as_ref(), free_bytes);
        cluster.run_blocks(1);
    }
    panic!("the replica has not stopped");
}

#[test]
fn stop_before_the_backlog_of_a_slow_archive_fills_the_state_volume() {
    let (cluster, volume_bytes) = fill_volume_and_recover(build_bounded_parameters());
    assert!(measure_state(&cluster) < volume_bytes / 4);
}

#[test]
fn stop_before_a_backlog_and_a_growing_id_index_fill_the_state_volume() {
    let (cluster, volume_bytes) = fill_volume_and_recover(build_parameters());
    let id_files = cluster.replicas[1].list_files(STATE_PATH, "ids-");
    let id_bytes: u64 = id_files.iter().map(|(_, length)| length).sum();
    let state_bytes = measure_state(&cluster);
    assert!(
        id_bytes > 0 && state_bytes < volume_bytes,
        "id_bytes={id_bytes}"
    );
    assert!(state_bytes - id_bytes < volume_bytes / 4);
}

/// Lets a slow archive stop replica 1, and restarts that with a fast one. Also returns the size of its state volume.
fn fill_volume_and_recover(parameters: Parameters) -> (Cluster, u64) {
    let mut cluster = start_cluster_with_slow_archive(parameters, Duration::ZERO);
    let replica = &mut cluster.replicas[1];
    replica.kill_process();
    replica.config.low_disk_bytes = 400_000;
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    cluster.replicas[1].archive_open_duration = Duration::from_millis(200);
    let volume_bytes = measure_state(&cluster) + 2_000_000;

    let message = run_until_stopped(&mut cluster, volume_bytes);
    assert!(
        message.contains(ARCHIVE_PATH) && message.contains("expired segments"),
        "{message}"
    );
    let replica = &mut cluster.replicas[1];
    assert!(replica.alarms.contains_key("disk_space"));
    let fetched_count = replica.get_count(StateCounter::ArchiveRefilled);
    assert_eq!(fetched_count, 0);
    let mut segments = replica.list_files(STATE_PATH, "segment-0");
    segments.extend(replica.list_files(ARCHIVE_PATH, "segment-0"));
    let names = BTreeSet::from_iter(segments.iter().map(|(path, _)| path.file_name().unwrap()));
    let last_name = format_segment_name(names.len() as u64 - 1);
    assert_eq!(*names.last().unwrap(), last_name.as_str());

    replica.archive_open_duration = Duration::ZERO;
    replica.kill_process();
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    (cluster, volume_bytes)
}

#[test]
fn charge_the_state_volume_with_the_growth_while_the_archive_is_too_slow() {
    let mut cluster =
        start_cluster_with_slow_archive(build_bounded_parameters(), Duration::from_millis(200));
    // A day of this load needs several times that.
    cluster.replicas[1]
        .disk
        .set_free_space(STATE_PATH.as_ref(), 10_000_000);
    let has_alarm = |cluster: &Cluster| cluster.replicas[1].alarms.contains_key("disk_space");
    cluster.run_with_timeout(Duration::from_secs(60), has_alarm);
    cluster.replicas[1].archive_open_duration = Duration::ZERO;
    cluster.run_until(|cluster| cluster.replicas[1].alarms.is_empty());
}
