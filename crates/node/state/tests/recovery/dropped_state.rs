//! A replica that starts on a state that a view reset has dropped, or that a peer offers one.

use heronfield_pipeline::StateCommand;
use heronfield_protocol::record::split_records;
use heronfield_protocol::{Compact, Parameters, Record, View};
use heronfield_state::{StateCounter, route_command};
use heronfield_storage::read_file;

use crate::cluster::Cluster;
use crate::replica::Behavior;
use crate::workload::{STATE_PATH, build_parameters};

const KEPT_BLOCK_COUNT: u64 = 10;

/// Returns a cluster whose chain has passed the height of the dropped state of replica 1, which is stopped.
fn build_reset_cluster(
    replica_count: usize,
    parameters: Parameters,
    operations_per_block: usize,
) -> Cluster {
    build_reset_cluster_with(replica_count, parameters, operations_per_block, false)
}

/// With `records_reset`, the history has the record of the reset, which those before rules 4 lack.
fn build_reset_cluster_with(
    replica_count: usize,
    parameters: Parameters,
    operations_per_block: usize,
    records_reset: bool,
) -> Cluster {
    let mut dropped_cluster = Cluster::start_with(replica_count, parameters, 0);
    dropped_cluster.run_blocks(KEPT_BLOCK_COUNT + 40);
    dropped_cluster.replicas[1].kill_process();
    let mut cluster = Cluster::start_with(replica_count, parameters, 0);
    cluster.replicas[1].replace_disk();
    cluster.replicas[1]
        .disk
        .restore_snapshot(&dropped_cluster.replicas[1].disk.take_snapshot());
    cluster.run_blocks(KEPT_BLOCK_COUNT);
    if records_reset {
        cluster.chain.view = View::for_reset(1);
        cluster.chain.append_block();
    }
    cluster.chain.view = View::for_reset(1).get_next();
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
        let mut cluster = build_reset_cluster(4, build_parameters(), operations_per_block);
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
    let mut cluster = build_reset_cluster(4, build_parameters(), 1);
    remove_last_segments(&cluster);
    assert_fork_after_start(&mut cluster);
}

/// Returns the records in the segment files of replica 1.
fn read_segments(cluster: &Cluster) -> Vec<Vec<u8>> {
    let replica = &cluster.replicas[1];
    let file_system = replica.disk.mount_file_system();
    let files = replica.list_files(STATE_PATH, "segment-0");
    let contents = files
        .iter()
        .map(|(path, _)| read_file(&*file_system, path).unwrap().unwrap());
    let records = contents.flat_map(|bytes| {
        Vec::from_iter(
            split_records(&bytes)
                .map_while(Result::ok)
                .map(<[u8]>::to_vec),
        )
    });
    records
        .filter(|record| Record::decode_exact(record).is_ok())
        .collect()
}

#[test]
fn keep_dropped_records_that_are_all_in_the_open_segment() {
    let parameters = Parameters {
        segment_record_count: 1024,
        ..build_parameters()
    };
    // The target has fewer records, more of them, has sealed that segment, or has expired it.
    let counts = [1, 4, 12, 60].into_iter();
    for (operations_per_block, is_damaged) in
        counts.flat_map(|count| [(count, false), (count, true)])
    {
        let has_expired = operations_per_block == 60;
        let mut cluster =
            build_reset_cluster_with(4, parameters, operations_per_block, has_expired);
        if is_damaged {
            remove_last_segments(&cluster);
        }
        let segments = read_segments(&cluster);
        assert_fork_after_start(&mut cluster);
        assert!(read_segments(&cluster) == segments, "a segment has changed");
    }
}

fn set_approver_behavior(cluster: &mut Cluster, behavior: Behavior) {
    for index in [0, 3, 4, 5, 6] {
        cluster.replicas[index].behavior = behavior;
    }
}

/// Starts replica 1 on its dropped state, and replica 2 on an empty disk. Ordering reaches neither,
/// and the other replicas answer with `behavior`.
fn start_emptied_replica(cluster: &mut Cluster, behavior: Behavior) {
    cluster.replicas[2].replace_disk();
    set_approver_behavior(cluster, behavior);
    for index in [1, 2] {
        cluster.replicas[index].is_connected = false;
    }
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].feed.is_some());
    cluster.start_replica(2);
}

/// Lets replica 2 reach the committed history, and asserts that it catches up without an alarm.
fn assert_emptied_replica_rejoins(cluster: &mut Cluster) {
    set_approver_behavior(cluster, Behavior::Honest);
    (cluster.replicas[2].is_connected, cluster.has_load) = (true, true);
    cluster.run_until(|cluster| {
        let replica = &cluster.replicas[2];
        assert_eq!(replica.alarms.get("fork"), None);
        replica.feed.is_some()
    });
    cluster.wait_until_caught_up(2);
    assert_eq!(cluster.replicas[2].alarms.get("state_diverged"), None);
}

/// Returns a cluster in which replica 2 has fetched a part of the dropped state of replica 1.
fn start_dropped_transfer(operations_per_block: usize) -> Cluster {
    let mut cluster = build_reset_cluster(7, build_parameters(), operations_per_block);
    start_emptied_replica(&mut cluster, Behavior::Refusing);
    cluster.run_until(|cluster| cluster.replicas[2].get_count(StateCounter::SegmentFetched) > 0);
    assert_eq!(cluster.replicas[2].feed, None);
    cluster
}

/// Tells replica 2 of the view reset, as its ordering stage would.
fn announce_reset(cluster: &mut Cluster) {
    let anchor = cluster.chain.blocks[KEPT_BLOCK_COUNT as usize]
        .block
        .get_ref();
    cluster.replicas[2].queue_input(route_command(StateCommand::Reset(anchor)));
}

#[test]
fn fetch_no_state_that_only_one_peer_has_offered() {
    let mut cluster = build_reset_cluster(7, build_parameters(), 4);
    start_emptied_replica(&mut cluster, Behavior::Silent);
    cluster.run_blocks(1000);
    assert_eq!(cluster.replicas[2].feed, None);
    assert_emptied_replica_rejoins(&mut cluster);
}

#[test]
fn replace_an_unfinished_target_by_a_state_of_a_later_reset() {
    for operations_per_block in [1, 4, 20] {
        let mut cluster = start_dropped_transfer(operations_per_block);
        cluster.replicas[1].behavior = Behavior::Refusing;
        assert_emptied_replica_rejoins(&mut cluster);
    }
}

#[test]
fn abandon_an_unfinished_target_that_a_reset_proves_dropped() {
    let mut cluster = start_dropped_transfer(4);
    announce_reset(&mut cluster);
    cluster.run_blocks(500);
    assert_eq!(cluster.replicas[2].feed, None);
    assert_emptied_replica_rejoins(&mut cluster);
}

#[test]
fn replace_a_dropped_state_whose_transfer_ended_before_the_reset_was_known() {
    let mut cluster = start_dropped_transfer(4);
    cluster.run_blocks(500);
    announce_reset(&mut cluster);
    set_approver_behavior(&mut cluster, Behavior::Honest);
    cluster.replicas[2].is_connected = true;
    cluster.run_blocks(100);
    assert!(
        !cluster.replicas[2].alarms.contains_key("fork"),
        "the emptied replica has raised `fork`"
    );
    assert_emptied_replica_rejoins(&mut cluster);
}

/// Neither the transfer nor a restart lets the replica take the state for its own.
#[test]
fn replace_a_fetched_dropped_state_that_ordering_or_the_next_transfer_reveals() {
    for (should_restart, is_revealed_by_ordering) in [(false, true), (true, true), (true, false)] {
        let mut cluster = start_dropped_transfer(4);
        cluster.run_until(|cluster| cluster.replicas[2].feed.is_some());
        if should_restart {
            cluster.replicas[2].kill_process();
            cluster.start_replica(2);
            cluster.run_until(|cluster| cluster.replicas[2].feed.is_some());
        }
        let (generation, _) = cluster.replicas[2].feed.take().unwrap();
        cluster.replicas[2].queue_input(route_command(match is_revealed_by_ordering {
            true => StateCommand::Refetch { generation },
            false => StateCommand::Synchronize { generation },
        }));
        assert_emptied_replica_rejoins(&mut cluster);
    }
}

#[test]
fn keep_a_dropped_state_that_the_replica_has_executed() {
    let mut cluster = start_dropped_transfer(4);
    set_approver_behavior(&mut cluster, Behavior::Honest);
    let feed = cluster.replicas[1].feed;
    let (generation, _) = feed.unwrap();
    cluster.replicas[1].queue_input(route_command(StateCommand::Refetch { generation }));
    cluster.run_blocks(500);
    assert_eq!(cluster.replicas[1].feed, feed);
}
