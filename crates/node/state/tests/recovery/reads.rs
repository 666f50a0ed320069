//! What duplicates make execution read from the disk, and when.

use heronfield_pipeline::{CommittedBlock, StateCommand};
use heronfield_protocol::Parameters;
use heronfield_state::{StageId, StateInput, route_command};

use crate::cluster::Cluster;
use crate::workload::{STATE_PATH, build_parameters};

/// The replicas have no cache of written records, like one that has just restarted.
#[test]
fn read_each_recent_record_from_the_disk_about_once() {
    let parameters = Parameters {
        segment_record_count: 4096,
        retention_bytes: 1 << 30,
        ..Parameters::default()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.chain.operations_per_block = 200;
    cluster.run_blocks(300);
    let replica = &cluster.replicas[0];
    let segments = replica.list_files(STATE_PATH, "segment-0");
    let history_bytes: u64 = segments.iter().map(|(_, length)| length).sum();
    let read_bytes = replica.disk.get_statistics().read_bytes;
    assert!(
        (1..2 * history_bytes).contains(&read_bytes),
        "read_bytes={read_bytes}, history_bytes={history_bytes}"
    );
}

fn build_hint(proposal: &CommittedBlock) -> (StageId, StateInput) {
    route_command(StateCommand::Prefetch {
        block: proposal.block.clone(),
        requests: proposal.requests[..].into(),
    })
}

/// The cluster compares the replies and the roots with those of replica 0, which gets no hint. Segments expire
/// between a hint and its block, and replica 2 gets hints with other requests.
#[test]
fn answer_alike_whatever_was_prefetched() {
    let parameters = Parameters {
        recent_record_count: 100,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    (cluster.has_load, cluster.chain.operations_per_block) = (false, 50);
    for _ in 0..12 {
        let start = cluster.chain.blocks.len();
        (0..10).for_each(|_| cluster.chain.append_block());
        for index in start..start + 10 {
            let proposal = cluster.chain.blocks[index].clone();
            cluster.replicas[1].queue_input(build_hint(&proposal));
            cluster.replicas[2].queue_input(build_hint(&cluster.chain.corrupt_block(proposal)));
        }
        (0..3).for_each(|index| cluster.wait_until_caught_up(index));
    }
    for replica in &cluster.replicas[1..3] {
        assert_eq!((replica.replies.len(), replica.received_bytes), (120, 0));
    }
}

#[test]
fn read_the_records_of_a_block_before_it_commits() {
    let mut cluster = Cluster::start_with(
        4,
        Parameters {
            recent_record_count: 1,
            ..build_parameters()
        },
        0,
    );
    cluster.replicas[1].config.is_parallel = true;
    cluster.start_replica(1);
    cluster.run_blocks(50);
    cluster.has_load = false;
    cluster.wait_until_caught_up(1);
    cluster.run_blocks(50);
    cluster.chain.append_redated_writes(10);
    let replica = &mut cluster.replicas[1];
    let read_bytes = replica.disk.get_statistics().read_bytes;
    replica.queue_input(build_hint(cluster.chain.blocks.last().unwrap()));
    replica.run_stages(cluster.now, &mut Vec::new());
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(20);
    while replica.disk.get_statistics().read_bytes == read_bytes {
        assert!(std::time::Instant::now() < deadline, "no read has started");
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}
