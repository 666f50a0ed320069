//! State transfer under load, with peers that lie or stall.

use std::time::Duration;

use heronfield_ledger::{Span, build_activity_index};
use heronfield_protocol::{ImageRef, Parameters, ReplicaIndex, encode_value};
use heronfield_state::{StateCounter, TransferMessage, TransferRequest, route_peer_message};
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::history::{Geometry, SegmentIndex};

use crate::cluster::Cluster;
use crate::replica::{Behavior, read_synced_file};
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_parameters};

fn restart_with_empty_disk(cluster: &mut Cluster, index: usize) {
    cluster.replicas[index].replace_disk();
    cluster.start_replica(index);
}

#[test]
fn advance_the_state_in_memory_without_reading_it_again() {
    let parameters = Parameters {
        retention_bytes: 1 << 30,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 200_000);
    cluster.wait_until_caught_up(1);
    // A reload would find these files missing and fetch them.
    let replica = &cluster.replicas[1];
    for (path, _) in &replica.list_files(STATE_PATH, "segment-0")[..100] {
        replica.disk.mount_file_system().remove_file(path).unwrap();
    }
    for transfer_count in 1..=10 {
        cluster.replicas[1].is_connected = false;
        cluster.replicas[1].received_bytes = 0;
        cluster.run_blocks(40 + transfer_count);
        cluster.replicas[1].is_connected = true;
        cluster.run_blocks(1);
        cluster.wait_until_caught_up(1);
        let replica = &cluster.replicas[1];
        assert_eq!(
            replica.get_count(StateCounter::SynchronizedInMemory),
            transfer_count
        );
        assert!(
            replica.received_bytes < 40_000,
            "{}",
            replica.received_bytes
        );
    }
}

/// Returns the blocks that a replica lacks after missing 4 s of 400 kB/s, and how often its transfer has continued.
fn transfer_under_load(execution_time_per_record: Duration) -> (u64, u64) {
    let parameters = Parameters {
        retention_bytes: 1 << 30,
        segment_record_count: 1024,
        checkpoint_operation_count: 100,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.chain.operations_per_block = 100;
    cluster.wait_until_caught_up(3);
    let replica = &mut cluster.replicas[3];
    replica.kill_process();
    replica.config.execution_time_per_record = execution_time_per_record;
    replica.downlink_bytes_per_second = Some(1_600_000);
    cluster.run_blocks(400);
    cluster.start_replica(3);
    cluster.run_until(|cluster| {
        let replica = &cluster.replicas[3];
        replica.get_count(StateCounter::SynchronizedInMemory) > 0 && replica.feed.is_some()
    });
    let (_, next_height) = cluster.replicas[3].feed.unwrap();
    let missing_count = cluster.chain.blocks.len() as u64 + 1 - next_height;
    let continued_count = cluster.replicas[3].get_count(StateCounter::TransferContinued);
    cluster.log_length = 1000;
    cluster.wait_until_caught_up(3);
    (missing_count, continued_count)
}

#[test]
fn continue_a_transfer_while_it_is_faster_than_execution() {
    let (missing_count, continued_count) = transfer_under_load(Duration::from_micros(100));
    assert!(missing_count < 20, "missing_count={missing_count}");
    assert!(continued_count > 0);
}

#[test]
fn end_a_transfer_that_is_slower_than_execution() {
    let (missing_count, continued_count) = transfer_under_load(Duration::from_micros(15));
    assert!(missing_count > 80, "missing_count={missing_count}");
    assert_eq!(continued_count, 0);
}

#[test]
fn catch_up_from_any_distance() {
    let mut cluster = Cluster::start_replicas(4);
    for block_count in (30..200).step_by(9) {
        cluster.replicas[1].is_connected = false;
        cluster.replicas[2].lose_power();
        cluster.run_blocks(block_count);
        cluster.replicas[1].is_connected = true;
        cluster.start_replica(2);
        cluster.run_blocks(1);
        cluster.wait_until_caught_up(1);
        cluster.wait_until_caught_up(2);
    }
    cluster.run_blocks(10);
    assert!(cluster.replicas[1].get_count(StateCounter::ImageFetched) > 0);
    assert!(cluster.replicas[1].get_count(StateCounter::SynchronizedInMemory) > 0);
    // Replica 0 stores its certificates at other times, so it may archive the newest segment later.
    cluster.replicas[1].kill_process();
    cluster.run_blocks(10);
    for (path, _) in cluster.replicas[1].list_files(ARCHIVE_PATH, "segment-") {
        if path.extension().unwrap() != "partial" {
            let read = |index: usize| read_synced_file(&cluster.replicas[index].disk, &path);
            assert!(read(1) == read(0), "{path:?}");
        }
    }
    // An index can be rebuilt, so it need not be synced.
    let geometry = Geometry::new(&cluster.genesis.parameters);
    let index_files = cluster.replicas[1].list_files(ARCHIVE_PATH, "index-");
    assert!(!index_files.is_empty());
    for (path, _) in index_files {
        let name = path.file_name().unwrap().to_str().unwrap();
        let Some(StateFile::Index(Span { level: 0, number })) = StateFile::parse_name(name) else {
            panic!("{path:?} is not the index of a segment");
        };
        let segment_path = path.with_file_name(StateFile::Segment(number).get_name());
        let records = read_synced_file(&cluster.replicas[0].disk, &segment_path);
        let record_count = geometry.get_segment_size();
        let pages = SegmentIndex::scan_records(geometry, &records, record_count);
        let activity = build_activity_index(number, record_count, pages.compute_root(), &records);
        let expected = [pages.encode_page_table(), activity.unwrap()].concat();
        let file_system = cluster.replicas[1].disk.mount_file_system();
        let actual = heronfield_storage::read_file(&*file_system, &path)
            .unwrap()
            .unwrap();
        assert!(actual == expected, "{path:?}");
    }
}

#[test]
fn refill_an_empty_disk_despite_two_faulty_peers() {
    use Behavior::*;
    let behaviors = [Silent, Corrupting, Truncating, Replaying, Refusing, Slow];
    let mut cluster = Cluster::start_replicas(7);
    cluster.run_blocks(150);
    for first in behaviors {
        for second in behaviors {
            // These are the peers that a fresh replica asks first.
            (cluster.replicas[0].behavior, cluster.replicas[1].behavior) = (first, second);
            restart_with_empty_disk(&mut cluster, 6);
            let started_at = cluster.now.monotonic;
            cluster.wait_until_caught_up(6);
            let elapsed = cluster.now.monotonic - started_at;
            assert!(
                elapsed < Duration::from_secs(2),
                "{first:?}, {second:?}: {elapsed:?}"
            );
            let invalid_count = cluster.replicas[6].get_count(StateCounter::InvalidAnswer);
            assert!(invalid_count <= 8, "{first:?}, {second:?}: {invalid_count}");
        }
    }
}

/// With hundreds of downloads at a time, small segments are requested without their page hashes.
#[test]
fn store_no_whole_segment_that_a_peer_has_altered() {
    let parameters = Parameters {
        retention_bytes: 1 << 30,
        segment_record_count: 4,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 400_000);
    cluster.has_load = false;
    (0..3).for_each(|index| cluster.replicas[index].network_delay = Duration::from_millis(10));
    restart_with_empty_disk(&mut cluster, 3);
    cluster.run_until(|cluster| cluster.replicas[3].get_count(StateCounter::SegmentFetched) > 200);
    cluster.replicas[0].behavior = Behavior::Corrupting;
    cluster.wait_until_caught_up(3);
    assert!(cluster.replicas[3].get_count(StateCounter::InvalidAnswer) > 0);
    let mut files = cluster.replicas[3].list_files(STATE_PATH, "segment-0");
    // The last is the open segment.
    files.pop();
    let file_systems = [1, 3].map(|index| cluster.replicas[index].disk.mount_file_system());
    for (path, _) in files {
        let [expected, actual] = file_systems
            .each_ref()
            .map(|file_system| heronfield_storage::read_file(&**file_system, &path).unwrap());
        assert!(
            actual == expected,
            "altered records were stored in {path:?}"
        );
    }
}

#[test]
fn store_no_record_that_a_peer_has_altered() {
    let mut cluster = Cluster::start_replicas(7);
    cluster.run_blocks(150);
    cluster.has_load = false;
    for replica in &mut cluster.replicas[..2] {
        replica.behavior = Behavior::CorruptingRecords;
    }
    restart_with_empty_disk(&mut cluster, 6);
    cluster.run_until(|cluster| cluster.replicas[6].feed.is_some());
    let (receiver, honest) = (&cluster.replicas[6], &cluster.replicas[2]);
    let mut segments = receiver.list_files(STATE_PATH, "segment-0");
    // The open segment may have different lengths.
    segments.pop();
    assert!(!segments.is_empty());
    for (path, _) in segments {
        assert!(
            read_synced_file(&receiver.disk, &path) == read_synced_file(&honest.disk, &path),
            "altered records were stored in {path:?}"
        );
    }
    assert!(
        receiver.get_count(StateCounter::InvalidAnswer) > 0,
        "altered records were not reported"
    );
}

#[test]
fn refill_from_slow_peers_while_their_retention_moves() {
    let parameters = Parameters {
        retention_bytes: 150_000,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 150_000);
    cluster.chain.operations_per_block = 3;
    for index in [0, 2, 3] {
        // Every answer is charged 16 kB, so this allows 120 per second.
        cluster.replicas[index].config.serve_bytes_per_second = 2_000_000;
        cluster.replicas[index].kill_process();
        cluster.start_replica(index);
    }
    for _ in 0..5 {
        cluster.run_blocks(100);
        restart_with_empty_disk(&mut cluster, 1);
        cluster.wait_until_caught_up(1);
        assert!(
            cluster.replicas[1].received_bytes < 400_000,
            "{}",
            cluster.replicas[1].received_bytes
        );
    }
}

/// Returns whether an emptied replica loads `state_bytes` at 40 kB/s or more from peers without an archive.
/// Its link has twice the rate of the banks' requests, which it receives too if `has_broadcasts`.
fn is_refilled_over_loaded_link(state_bytes: u64, has_broadcasts: bool) -> bool {
    let parameters = Parameters {
        checkpoint_operation_count: 400,
        retention_bytes: state_bytes,
        segment_record_count: 256,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, state_bytes);
    cluster.chain.operations_per_block = 20;
    for index in [0, 2, 3] {
        cluster.replicas[index].config.archive_directory = None;
        cluster.replicas[index].kill_process();
        cluster.start_replica(index);
    }
    // These blocks take one second.
    cluster.run_blocks(100);
    let requests = cluster
        .chain
        .blocks
        .iter()
        .flat_map(|block| &block.requests);
    let load_rate: u32 = requests
        .map(|request| request.as_bytes().len() as u32)
        .sum();
    let broadcast_rate = if has_broadcasts { load_rate } else { 0 };
    cluster.replicas[1].downlink_bytes_per_second = Some(2 * load_rate - broadcast_rate);
    restart_with_empty_disk(&mut cluster, 1);
    let timeout = Duration::from_secs(state_bytes / 40_000);
    let deadline = cluster.now.monotonic + timeout;
    let is_loaded = |cluster: &Cluster| cluster.replicas[1].durable_number.is_some();
    cluster.run_with_timeout(timeout, |cluster| {
        is_loaded(cluster) || cluster.now.monotonic >= deadline
    });
    is_loaded(&cluster)
}

#[test]
fn refill_without_archives_over_a_link_without_broadcasts() {
    assert!(is_refilled_over_loaded_link(400_000, false));
    assert!(is_refilled_over_loaded_link(2_000_000, false));
}

/// The peers answer all requests before they discard a segment, and the answers queue on the link.
#[test]
fn refill_a_small_state_while_broadcasts_take_half_of_the_link() {
    assert!(is_refilled_over_loaded_link(400_000, true));
}

#[test]
#[should_panic(expected = "the transfer has not finished")]
fn refill_without_archives_while_broadcasts_take_half_of_the_link() {
    assert!(
        is_refilled_over_loaded_link(2_000_000, true),
        "the transfer has not finished"
    );
}

#[test]
fn transfer_segments_of_the_default_size() {
    let mut cluster = Cluster::start_with(4, Parameters::default(), 30_000_000);
    cluster.replicas[1].is_connected = false;
    cluster.run_blocks(50);
    cluster.replicas[1].is_connected = true;
    restart_with_empty_disk(&mut cluster, 2);
    cluster.run_blocks(1);
    cluster.wait_until_caught_up(1);
    cluster.wait_until_caught_up(2);
    assert!(
        cluster.replicas[1].received_bytes < 200_000,
        "{}",
        cluster.replicas[1].received_bytes
    );
    assert!(
        cluster.replicas[2].received_bytes < 31_000_000,
        "{}",
        cluster.replicas[2].received_bytes
    );
}

#[test]
fn complete_a_request_whose_records_exceed_one_answer() {
    let mut cluster = Cluster::start_with(4, Parameters::default(), 0);
    cluster.chain.operations_per_block = 2_000;
    cluster.chain.reference_lengths = 170..176;
    cluster.run_blocks(15);
    cluster.has_load = false;
    cluster.wait_until_caught_up(0);
    cluster.replicas[0].behavior = Behavior::Truncating;
    restart_with_empty_disk(&mut cluster, 1);
    cluster.wait_until_caught_up(1);
    let read_segment = |index: usize| {
        let replica = &cluster.replicas[index];
        read_synced_file(
            &replica.disk,
            &replica.list_files(STATE_PATH, "segment-0")[0].0,
        )
    };
    assert!(read_segment(1).len() > 4 << 20);
    assert!(read_segment(2).starts_with(&read_segment(1)));
}

#[test]
fn keep_fetched_segments_across_a_crash() {
    let mut cluster = Cluster::start_with(4, build_parameters(), 100_000);
    cluster.has_load = false;
    restart_with_empty_disk(&mut cluster, 1);
    cluster.wait_until_caught_up(1);
    let total_count = cluster.replicas[1].get_count(StateCounter::SegmentFetched);

    restart_with_empty_disk(&mut cluster, 1);
    cluster.run_until(|cluster| cluster.replicas[1].get_count(StateCounter::SegmentFetched) >= 12);
    cluster.replicas[1].lose_power();
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    let replica = &cluster.replicas[1];
    assert_eq!(replica.get_count(StateCounter::ImageFetched), 0);
    assert!(replica.get_count(StateCounter::SegmentFetched) <= total_count - 12);
}

#[test]
fn fetch_segments_after_the_image_alongside_the_oldest_ones() {
    let mut parameters = build_parameters();
    parameters.retention_bytes = 1 << 30;
    let mut cluster = Cluster::start_with(4, parameters, 100_000);
    let opening_files = cluster.replicas[0].list_files(STATE_PATH, "segment-0");
    let (last_opening_path, _) = opening_files.last().unwrap();
    cluster.run_blocks(100);
    restart_with_empty_disk(&mut cluster, 1);
    let list_segments = |cluster: &Cluster| cluster.replicas[1].list_files(STATE_PATH, "segment-0");
    cluster.run_until(|cluster| {
        list_segments(cluster)
            .iter()
            .any(|(path, _)| path > last_opening_path)
    });
    assert!(list_segments(&cluster).len() < opening_files.len() / 2);
    cluster.wait_until_caught_up(1);
}

#[test]
fn reload_when_asked_to_synchronize_at_the_head() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(21);
    cluster.has_load = false;
    cluster.wait_until_caught_up(1);
    let (generation, _) = cluster.replicas[1].feed.take().unwrap();
    let command = heronfield_pipeline::StateCommand::Synchronize { generation };
    cluster.replicas[1].queue_input(heronfield_state::route_command(command));
    cluster.wait_until_caught_up(1);
    cluster.has_load = true;
    cluster.wait_until_caught_up(1);
}

#[test]
fn survive_requests_with_extreme_values() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(100);
    let values = [
        0,
        1,
        3,
        16,
        17,
        500,
        u64::from(u32::MAX),
        u64::MAX / 16,
        u64::MAX - 1,
        u64::MAX,
    ];
    for first in values {
        for second in values {
            let (record_count, image) = (second as u32, ImageRef::default());
            for request in [
                TransferRequest::SegmentRoots {
                    sealed_count: first,
                    group: second,
                },
                TransferRequest::PageHashes {
                    number: first,
                    record_count,
                },
                TransferRequest::Records {
                    first_index: first,
                    record_count,
                },
                TransferRequest::ImageChunk(image, record_count),
            ] {
                let frame = encode_value(&TransferMessage::Request {
                    request_id: first,
                    request,
                });
                cluster.replicas[1]
                    .queue_input(route_peer_message(ReplicaIndex(2), &frame).unwrap());
                cluster.run_step();
            }
        }
    }
    cluster.wait_until_caught_up(1);
    assert!(cluster.replicas[1].alarms.is_empty());
    assert!(cluster.replicas[2].received_bytes > 0);
}
