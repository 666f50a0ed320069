//! An archive on a mount that answers every call, but slowly.

use std::time::Duration;

use heronfield_protocol::Parameters;

use crate::cluster::Cluster;
use crate::workload::{ARCHIVE_PATH, build_parameters};

/// Returns a loaded cluster whose replica 1 needs `open_duration` to open a file of its archive.
fn start_cluster_with_slow_archive(open_duration: Duration) -> Cluster {
    let parameters = Parameters {
        retention_bytes: 100_000,
        ..build_parameters()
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
    let mut cluster = start_cluster_with_slow_archive(Duration::from_millis(50));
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
    let mut cluster = start_cluster_with_slow_archive(Duration::from_millis(200));
    let has_alarm = |cluster: &Cluster| {
        (cluster.replicas[1].alarms.get("archive_incomplete"))
            .is_some_and(|text| text.contains("too slow"))
    };
    cluster.run_with_timeout(Duration::from_secs(60), has_alarm);
    cluster.replicas[1].archive_open_duration = Duration::ZERO;
    cluster.run_until(|cluster| cluster.replicas[1].alarms.is_empty());
}
