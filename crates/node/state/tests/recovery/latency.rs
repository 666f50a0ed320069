//! Recovery with long or uneven round trips and with slow syncs.

use std::time::Duration;

use heronfield_protocol::Parameters;
use heronfield_state::StateCounter;

use crate::cluster::Cluster;
use crate::offline::open_state;
use crate::replica::Behavior;
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_parameters};

const ALARM_KIND: &str = "catch_up_stalled";
/// The round trips between replica 6 and each of its peers, in milliseconds.
const ROUND_TRIPS: [[u64; 6]; 5] = [
    [20; 6],
    [150; 6],
    [380; 6],
    [2, 2, 380, 380, 380, 380],
    [2, 20, 80, 150, 250, 380],
];

fn set_round_trips(cluster: &mut Cluster, round_trips_ms: [u64; 6]) {
    for (replica, round_trip_ms) in cluster.replicas.iter_mut().zip(round_trips_ms) {
        replica.network_delay = Duration::from_millis(round_trip_ms / 2);
    }
}

/// Returns a loaded cluster whose history takes minutes to expire or to need a new image.
fn start_retaining_cluster(segment_record_count: u64, history_bytes: u64) -> Cluster {
    let parameters = Parameters {
        retention_bytes: 1 << 30,
        segment_record_count,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(7, parameters, history_bytes);
    cluster.run_blocks(50);
    cluster
}

fn remove_files(cluster: &Cluster, index: usize, directory: &str, prefix: &str) {
    let replica = &cluster.replicas[index];
    for (path, _) in replica.list_files(directory, prefix) {
        replica.disk.mount_file_system().remove_file(&path).unwrap();
    }
}

#[test]
fn end_a_transfer_under_load_at_any_round_trip_and_sync_duration() {
    let mut cluster = start_retaining_cluster(1024, 0);
    // Ordering holds the blocks of 8 s.
    cluster.log_length = 800;
    for round_trips_ms in ROUND_TRIPS {
        for sync_ms in [0, 100] {
            set_round_trips(&mut cluster, round_trips_ms);
            cluster.replicas[6].sync_duration = Duration::from_millis(sync_ms);
            cluster.replicas[6].replace_disk();
            cluster.start_replica(6);
            cluster.wait_until_caught_up(6);
            assert!(!cluster.replicas[6].alarms.contains_key(ALARM_KIND));
        }
    }
}

#[test]
fn outrun_the_load_with_small_segments_and_long_round_trips() {
    let mut cluster = start_retaining_cluster(16, 300_000);
    cluster.log_length = 300;
    set_round_trips(&mut cluster, [380; 6]);
    cluster.replicas[6].replace_disk();
    cluster.start_replica(6);
    cluster.wait_until_caught_up(6);
}

/// Starts replica 3 with an empty disk. Each operation of a block adds about 25 segments a second. Ordering holds 4 s of blocks.
fn start_refill(round_trip_ms: u64, operations_per_block: usize, retention_bytes: u64) -> Cluster {
    let parameters = Parameters {
        retention_bytes,
        segment_record_count: 4,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, retention_bytes);
    (cluster.chain.operations_per_block, cluster.log_length) = (operations_per_block, 400);
    set_round_trips(&mut cluster, [round_trip_ms; 6]);
    cluster.replicas[3].replace_disk();
    for index in 0..4 {
        cluster.replicas[index].config.archive_directory = None;
        cluster.replicas[index].config.removal_delay = Duration::from_secs(2);
        cluster.start_replica(index);
    }
    cluster
}

/// The retention holds 3 s of segments.
#[test]
fn outrun_hundreds_of_segments_a_second_without_archives() {
    for round_trip_ms in [70, 380] {
        start_refill(round_trip_ms, 10, 150_000).wait_until_caught_up(3);
    }
}

/// The fixed round trips of each transfer take half of the 4 s that the retention holds.
#[test]
fn outrun_500_segments_a_second_at_380_ms() {
    let mut cluster = start_refill(380, 20, 400_000);
    cluster.run_with_timeout(Duration::from_secs(12), |cluster| {
        let next_height = cluster.replicas[3].feed.map(|(_, height)| height);
        next_height == Some(cluster.chain.blocks.len() as u64 + 1)
    });
}

#[test]
fn keep_several_requests_in_flight_to_a_distant_peer() {
    let mut cluster = start_retaining_cluster(16_384, 40_000_000);
    cluster.has_load = false;
    set_round_trips(&mut cluster, [380; 6]);
    (0..4).for_each(|index| cluster.replicas[index].behavior = Behavior::Silent);
    cluster.replicas[6].replace_disk();
    cluster.start_replica(6);
    // The 30 segments take 90 requests, which is 17 s with one in flight per peer.
    cluster.run_with_timeout(Duration::from_secs(12), |cluster| {
        cluster.replicas[6].feed.is_some()
    });
}

#[test]
fn fetch_few_pieces_twice_over_a_slow_link() {
    const HISTORY_BYTES: usize = 60_000_000;
    let mut cluster = start_retaining_cluster(32_768, HISTORY_BYTES as u64);
    cluster.has_load = false;
    for (round_trip_ms, rate) in [(20, 4_000_000), (20, 1_500_000), (380, 4_000_000)] {
        set_round_trips(&mut cluster, [round_trip_ms; 6]);
        cluster.replicas[6].downlink_bytes_per_second = Some(rate);
        cluster.replicas[6].replace_disk();
        cluster.start_replica(6);
        cluster.run_with_timeout(Duration::from_secs(200), |cluster| {
            cluster.replicas[6].feed.is_some()
        });
        let received_bytes = cluster.replicas[6].received_bytes;
        assert!(
            received_bytes < HISTORY_BYTES * 6 / 5,
            "rate={rate}: {received_bytes}"
        );
        cluster.run_blocks(1_000);
    }
}

#[test]
fn load_from_peers_whose_round_trip_exceeds_every_timeout() {
    let mut cluster = start_retaining_cluster(1024, 0);
    cluster.has_load = false;
    set_round_trips(&mut cluster, [2_400; 6]);
    cluster.replicas[6].replace_disk();
    cluster.start_replica(6);
    cluster.run_with_timeout(Duration::from_secs(30), |cluster| {
        cluster.replicas[6].feed.is_some()
    });
}

/// Returns an idle cluster without archives, whose replica 6 has stopped before the retained history.
fn start_cluster_after_outage() -> Cluster {
    let mut cluster = Cluster::start_replicas(7);
    for index in 0..7 {
        cluster.replicas[index].config.archive_directory = None;
        cluster.start_replica(index);
    }
    cluster.run_blocks(150);
    cluster.replicas[6].kill_process();
    cluster.run_blocks(200);
    cluster.has_load = false;
    cluster.run_blocks(20);
    cluster
}

#[test]
fn retarget_while_two_peers_are_down_at_any_round_trip() {
    for round_trips_ms in ROUND_TRIPS {
        for lost_prefix in ["segment-0", "image-"] {
            let mut cluster = start_cluster_after_outage();
            set_round_trips(&mut cluster, round_trips_ms);
            remove_files(&cluster, 6, STATE_PATH, lost_prefix);
            cluster.replicas[2].kill_process();
            cluster.replicas[4].kill_process();
            cluster.start_replica(6);
            cluster.wait_until_caught_up(6);
            assert_eq!(cluster.replicas[6].get_count(StateCounter::Retargeted), 1);
        }
    }
}

#[test]
fn skip_the_outdated_checkpoint_of_the_nearest_peer() {
    let mut cluster = start_retaining_cluster(1024, 0);
    set_round_trips(&mut cluster, [2, 150, 150, 150, 150, 150]);
    cluster.replicas[0].behavior = Behavior::Outdated;
    cluster.log_length = 10_000;
    for _ in 0..2 {
        cluster.run_blocks(200);
        let min_number = cluster.stable.statement.number;
        cluster.replicas[6].replace_disk();
        cluster.start_replica(6);
        cluster.run_until(|cluster| cluster.replicas[6].feed.is_some());
        assert!(cluster.replicas[6].durable_number >= Some(min_number));
    }
}

#[test]
fn refill_the_archive_from_the_only_holder_at_any_round_trip() {
    for round_trips_ms in ROUND_TRIPS {
        let mut cluster = Cluster::start_replicas(7);
        cluster.run_blocks(200);
        cluster.has_load = false;
        cluster.run_blocks(20);
        set_round_trips(&mut cluster, round_trips_ms);
        for index in [0, 1, 2, 3, 4, 6] {
            remove_files(&cluster, index, ARCHIVE_PATH, "segment-0000000003");
            // Without free space, the peers do not become holders.
            cluster.replicas[index].config.low_disk_bytes = if index == 6 { 0 } else { 1 << 62 };
            cluster.replicas[index].kill_process();
            cluster.start_replica(index);
        }
        cluster
            .run_until(|cluster| cluster.replicas[6].get_count(StateCounter::ArchiveRefilled) == 1);
    }
}

#[test]
fn raise_an_alarm_while_a_transfer_makes_no_progress() {
    let has_alarm = |cluster: &Cluster| cluster.replicas[6].alarms.contains_key(ALARM_KIND);
    for is_wiped in [false, true] {
        let mut cluster = start_cluster_after_outage();
        remove_files(
            &cluster,
            6,
            STATE_PATH,
            if is_wiped { "" } else { "segment-0" },
        );
        (0..6).for_each(|index| cluster.replicas[index].behavior = Behavior::Refusing);
        cluster.start_replica(6);
        cluster.run_blocks(500);
        assert!(!has_alarm(&cluster));
        cluster.run_until(has_alarm);

        (0..6).for_each(|index| cluster.replicas[index].behavior = Behavior::Honest);
        cluster.wait_until_caught_up(6);
        assert!(!has_alarm(&cluster));
    }
}

#[test]
fn load_six_empty_disks_from_one_slow_holder() {
    for (round_trip_ms, sync_ms) in [(20, 0), (380, 0), (380, 300), (1_200, 0), (1_200, 300)] {
        let mut cluster = start_retaining_cluster(1024, 0);
        cluster.has_load = false;
        cluster.run_blocks(10);
        set_round_trips(&mut cluster, [2, 2, round_trip_ms, 2, 2, 2]);
        for index in [0, 1, 3, 4, 5, 6] {
            cluster.replicas[index].sync_duration = Duration::from_millis(sync_ms);
            cluster.replicas[index].replace_disk();
            cluster.start_replica(index);
        }
        cluster.run_with_timeout(Duration::from_secs(30), |cluster| {
            cluster
                .replicas
                .iter()
                .all(|replica| replica.feed.is_some())
        });
    }
}

#[test]
fn converge_in_repeated_transfers_on_a_link_twice_as_fast_as_the_load() {
    let parameters = Parameters {
        retention_bytes: 1 << 30,
        segment_record_count: 1024,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 6_000_000);
    // About 400 kB/s, of which ordering holds 3 s. The first transfer takes longer.
    (cluster.chain.operations_per_block, cluster.log_length) = (100, 300);
    let replica = &mut cluster.replicas[3];
    replica.network_delay = Duration::from_millis(10);
    replica.downlink_bytes_per_second = Some(800_000);
    replica.replace_disk();
    cluster.run_blocks(50);
    cluster.start_replica(3);
    cluster.run_with_timeout(Duration::from_secs(30), |cluster| {
        let next_height = cluster.chain.blocks.len() as u64 + 1;
        cluster.replicas[3]
            .feed
            .is_some_and(|(_, height)| height == next_height)
    });

    let replica = &cluster.replicas[3];
    let repeat_count = replica.get_count(StateCounter::SynchronizedInMemory);
    assert!(repeat_count > 0);
    let history_bytes = open_state(&cluster, STATE_PATH, &[])
        .get_summary()
        .history_bytes;
    assert!(
        (replica.received_bytes as u64) < history_bytes * 11 / 10,
        "{} of {history_bytes}",
        replica.received_bytes
    );
}
