//! Images that are due faster than the recovery stage writes them.

use std::path::PathBuf;
use std::time::Duration;

use heronfield_protocol::Parameters;
use heronfield_state::StateCounter;

use crate::cluster::Cluster;
use crate::replica::Behavior;
use crate::workload::{STATE_PATH, build_bounded_parameters};

const LOW_DISK_BYTES: u64 = 1 << 20;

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

/// Returns a cluster without load, whose replica 1 has cut several images. Its rate limit allows one per 10 s or longer.
fn start_cluster_with_paced_images(step_duration: Duration) -> Cluster {
    let mut cluster = start_cluster_with_slow_steps(Duration::ZERO);
    let replica = &mut cluster.replicas[1];
    replica.config.image_bytes_per_second = 200;
    replica.kill_process();
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    cluster.replicas[1].recovery_step_duration = step_duration;
    cluster.run_blocks(100);
    cluster.has_load = false;
    cluster
}

/// The next epoch waits for such a state, and no load can make another image due.
#[test]
fn write_the_first_image_of_the_last_certified_state_without_pacing() {
    let mut cluster = start_cluster_with_paced_images(Duration::from_millis(250));
    cluster.run_with_timeout(Duration::from_secs(3), |cluster| {
        cluster.replicas[1].durable_number == Some(cluster.stable.statement.number)
    });
}

#[test]
fn abandon_the_image_of_the_stored_state_after_a_restart_with_a_long_log() {
    let mut cluster = start_cluster_with_slow_steps(Duration::ZERO);
    cluster.log_length = u32::MAX.into();
    let replica = &mut cluster.replicas[1];
    replica.config.image_bytes_per_second = 200;
    replica.kill_process();
    cluster.start_replica(1);
    let count_partial_images = |cluster: &Cluster| {
        let files = cluster.replicas[1].list_files(STATE_PATH, "image-");
        let is_partial = |path: &PathBuf| path.extension().unwrap() == "partial";
        files.iter().filter(|(path, _)| is_partial(path)).count()
    };
    cluster.run_until(|cluster| count_partial_images(cluster) > 0);
    cluster.run_blocks(3);
    cluster.replicas[1].kill_process();
    cluster.run_blocks(100);
    cluster.has_load = false;

    // The log is executed during one step of the recovery stage, after the first chunk of the image.
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].feed.is_some());
    cluster.replicas[1].recovery_step_duration = Duration::from_millis(100);
    cluster.run_until(|cluster| {
        cluster.replicas[1].durable_number == Some(cluster.stable.statement.number)
    });
    assert_eq!(cluster.replicas[1].get_count(StateCounter::ImageWritten), 1);
    assert_eq!(count_partial_images(&cluster), 0);
}

#[test]
fn catch_up_from_stored_states_beside_a_faulty_peer() {
    for behavior in [Behavior::Silent, Behavior::Replaying, Behavior::Corrupting] {
        let mut cluster = start_cluster_with_slow_steps(Duration::from_millis(250));
        cluster.log_length = 300;
        cluster.replicas[2].behavior = behavior;
        cluster.replicas[1].replace_disk();
        cluster.replicas[1].recovery_step_duration = Duration::ZERO;
        cluster.start_replica(1);
        cluster.run_until(|cluster| cluster.replicas[1].feed.is_some());
        let number = Some(cluster.stable.statement.number);
        cluster.run_until(|cluster| cluster.replicas[1].durable_number > number);
    }
}

/// Returns a cluster whose replica 1 has started with an empty disk, and whose peers each serve 20 requests a second.
fn start_slow_image_fetch() -> Cluster {
    let mut cluster = start_cluster_with_slow_steps(Duration::ZERO);
    for index in [0, 2, 3] {
        let replica = &mut cluster.replicas[index];
        replica.config.serve_bytes_per_second = 20 * (16 << 10);
        replica.config.low_disk_bytes = LOW_DISK_BYTES;
        replica.kill_process();
        cluster.start_replica(index);
        cluster.wait_until_caught_up(index);
    }
    cluster.replicas[1].replace_disk();
    cluster.start_replica(1);
    cluster
}

#[test]
fn fetch_an_image_for_longer_than_peers_store_it() {
    let mut cluster = start_slow_image_fetch();
    cluster.run_with_timeout(Duration::from_secs(10), |cluster| {
        // Two images of the stored state, the previous one during `removal_delay`, and a partial one.
        assert!(cluster.replicas[0].list_files(STATE_PATH, "image-").len() <= 4);
        cluster.replicas[1].get_count(StateCounter::ImageFetched) > 0
    });
}

#[test]
fn pin_no_expired_image_while_free_space_is_low() {
    let mut cluster = start_slow_image_fetch();
    for index in [0, 2, 3] {
        let disk = &cluster.replicas[index].disk;
        disk.set_free_space(STATE_PATH.as_ref(), LOW_DISK_BYTES - 1);
    }
    cluster.run_blocks(1_000);
    assert_eq!(cluster.replicas[1].get_count(StateCounter::ImageFetched), 0);
}

#[test]
fn pace_the_requests_for_images_that_no_peer_has() {
    let mut cluster = start_cluster_with_slow_steps(Duration::from_secs(1));
    cluster.replicas[1].replace_disk();
    cluster.replicas[1].recovery_step_duration = Duration::ZERO;
    cluster.start_replica(1);
    cluster.replicas[0].received_bytes = 0;
    cluster.run_blocks(100);
    // In 1 s there are 10 rounds of two polls and at most two requests for a manifest, each of under 50 bytes.
    let received_bytes = cluster.replicas[0].received_bytes;
    assert!(received_bytes < 2_000, "received_bytes={received_bytes}");
}
