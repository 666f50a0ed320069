//! A replica that starts on a state that a view reset has dropped.

use heronfield_protocol::{Parameters, View};

use crate::cluster::Cluster;
use crate::workload::{STATE_PATH, build_parameters};

const KEPT_BLOCK_COUNT: u64 = 10;

/// Returns a cluster whose chain has passed the height of the dropped state of replica 1, which is stopped.
fn build_reset_cluster(parameters: Parameters, operations_per_block: usize) -> Cluster {
    let mut dropped_cluster = Cluster::start_with(4, parameters, 0);
    dropped_cluster.run_blocks(KEPT_BLOCK_COUNT + 40);
    dropped_cluster.replicas[1].kill_process();
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.replicas[1].replace_disk();
    (cluster.replicas[1].disk).restore_snapshot(&dropped_cluster.replicas[1].disk.take_snapshot());
    cluster.run_blocks(KEPT_BLOCK_COUNT);
    cluster.chain.view = View::for_reset(1);
    cluster.chain.operations_per_block = operations_per_block;
    cluster.run_blocks(100);
    cluster.has_load = false;
    cluster
}

fn assert_fork_after_start(cluster: &mut Cluster) {
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].alarms.contains_key("fork"));
    cluster.run_blocks(100);
    let replica = &cluster.replicas[1];
    assert!(replica.is_running(), "{:?}", replica.error);
    assert_eq!(replica.feed, None);
}

#[test]
fn report_a_fork_if_the_target_does_not_extend_the_sealed_segments() {
    // The target has fewer sealed segments, more of them, or has expired all of the dropped ones.
    for operations_per_block in [1, 4, 20] {
        let mut cluster = build_reset_cluster(build_parameters(), operations_per_block);
        assert_fork_after_start(&mut cluster);
        cluster.replicas[1].kill_process();
        assert_fork_after_start(&mut cluster);
    }
}

fn remove_last_segments(cluster: &Cluster) {
    let replica = &cluster.replicas[1];
    for (path, _) in replica
        .list_files(STATE_PATH, "segment-0")
        .iter()
        .rev()
        .take(5)
    {
        replica.disk.mount_file_system().remove_file(path).unwrap();
    }
}

#[test]
fn report_a_fork_on_a_damaged_dropped_state_with_a_higher_checkpoint_number() {
    let mut cluster = build_reset_cluster(build_parameters(), 1);
    remove_last_segments(&cluster);
    assert_fork_after_start(&mut cluster);
}

#[test]
fn replace_dropped_records_that_are_all_in_the_open_segment() {
    let parameters = Parameters {
        segment_record_count: 1024,
        ..build_parameters()
    };
    for (operations_per_block, is_damaged) in [(1, false), (1, true), (4, false), (4, true)] {
        let mut cluster = build_reset_cluster(parameters, operations_per_block);
        if is_damaged {
            remove_last_segments(&cluster);
        }
        cluster.start_replica(1);
        cluster.run_until(|cluster| cluster.replicas[1].durable_number.is_some());
        // The reset reuses the numbers of the dropped checkpoints.
        cluster.replicas[1].durable_number = None;
        cluster.run_blocks(1000);
        cluster.has_load = true;
        cluster.wait_until_caught_up(1);
    }
}
