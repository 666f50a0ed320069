//! Images that are due faster than the recovery stage writes them.

use std::time::Duration;

use heronfield_protocol::Parameters;

use crate::cluster::Cluster;
use crate::workload::build_bounded_parameters;

/// Returns a loaded cluster whose images have many small chunks, and in which each step of the recovery stage
/// takes `step_duration`.
fn start_cluster_with_slow_steps(step_duration: Duration) -> Cluster {
    let parameters = Parameters {
        segment_record_count: 4,
        image_record_count: 60,
        ..build_bounded_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.run_blocks(20);
    for replica in &mut cluster.replicas {
        replica.recovery_step_duration = step_duration;
    }
    cluster.run_blocks(200);
    cluster
}

fn transfer_to_an_empty_disk(step_duration: Duration) {
    let mut cluster = start_cluster_with_slow_steps(step_duration);
    cluster.replicas[1].replace_disk();
    cluster.replicas[1].recovery_step_duration = Duration::ZERO;
    cluster.start_replica(1);
    cluster.run_with_timeout(Duration::from_secs(3), |cluster| {
        cluster.replicas[1].feed.is_some()
    });
}

#[test]
fn transfer_from_peers_whose_images_have_many_small_chunks() {
    transfer_to_an_empty_disk(Duration::from_millis(15));
}

#[test]
#[should_panic(expected = "timeout")]
fn transfer_from_peers_whose_images_take_longer_than_two_intervals() {
    transfer_to_an_empty_disk(Duration::from_millis(250));
}

#[test]
fn store_checkpoints_while_images_take_longer_than_two_intervals() {
    let mut cluster = start_cluster_with_slow_steps(Duration::from_millis(250));
    for _ in 0..2 {
        let number = Some(cluster.stable.statement.number);
        cluster.run_with_timeout(Duration::from_secs(4), |cluster| {
            cluster.replicas[1].durable_number > number
        });
    }

    // The cluster checks that the load reaches the last durable checkpoint.
    let replica = &mut cluster.replicas[1];
    replica.lose_power();
    (replica.recovery_step_duration, replica.is_connected) = (Duration::ZERO, false);
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].feed.is_some());
    assert_eq!(cluster.replicas[1].received_bytes, 0);
}
