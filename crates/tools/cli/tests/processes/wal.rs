//! The WAL stays bounded, and is discarded only behind a checkpoint with five signatures.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use heronfield_protocol::{PeerMessage, decode_value};
use heronfield_replica::{Endpoint, Environment, Replica, ReplicaConfig, TrafficFilter};

use crate::support::{Load, TestCluster, list_entries, wait_until};

const MEBIBYTE: u64 = 1 << 20;

/// Returns the size of the WAL files of replica `index`, the recycled ones included.
fn measure_wal_files(cluster: &TestCluster, index: usize) -> u64 {
    let paths = list_entries(&cluster.directory.get_data_directory(index).join("wal"));
    // A temporary file may be renamed after it was listed.
    paths
        .iter()
        .filter_map(|path| path.metadata().ok())
        .map(|metadata| metadata.len())
        .sum()
}

/// Returns the size of the appends that replica `index` has not truncated, from its metrics.
fn fetch_retained_size(cluster: &TestCluster, index: usize) -> u64 {
    let response = cluster.fetch_monitoring_path(index, "/metrics");
    let value = response
        .lines()
        .find_map(|line| line.strip_prefix("heronfield_wal_size_bytes "));
    value
        .unwrap_or_else(|| panic!("no WAL size in {response}"))
        .parse()
        .unwrap()
}

#[test]
fn keep_wal_bounded() {
    const MAX_WAL_BYTES: u64 = 8 * MEBIBYTE;
    /// Every block takes at least one 4 KiB sector, so these take twice the bound or more.
    const BLOCK_COUNT: u64 = 2 * MAX_WAL_BYTES / 4096;
    let mut cluster = TestCluster::start_cluster(
        "--replica-setting consensus.run_ahead_bytes=2097152 --replica-setting consensus.tail_bytes=1048576",
    );
    let load = Load::start_load(&cluster);
    while cluster.wait_for_leader().height < Some(BLOCK_COUNT) {
        load.wait_for_transfers(2000);
        let wal_sizes = Vec::from_iter((0..7).map(|index| measure_wal_files(&cluster, index)));
        assert!(
            wal_sizes.iter().all(|&size| size <= MAX_WAL_BYTES),
            "wal_sizes={wal_sizes:?}"
        );
    }
    load.verify_ledger();
}

/// Drops the checkpoint votes that a replica sends or receives, while it takes part in ordering.
#[derive(Default)]
struct CheckpointVoteFilter {
    is_active: AtomicBool,
}

impl CheckpointVoteFilter {
    fn is_dropped(&self, endpoint: Endpoint, frame: &[u8]) -> bool {
        self.is_active.load(Ordering::SeqCst)
            && matches!(
                (endpoint, decode_value(frame)),
                (Endpoint::Consensus(_), Ok(PeerMessage::Checkpoint(_)))
            )
    }
}

impl TrafficFilter for CheckpointVoteFilter {
    fn filter_inbound(&self, sender: Endpoint, frame: &[u8]) -> bool {
        !self.is_dropped(sender, frame)
    }

    fn filter_outbound(
        &self,
        receiver: Endpoint,
        _: u16,
        frame: Bytes,
        output: &mut Vec<(Duration, Bytes)>,
    ) {
        if !self.is_dropped(receiver, &frame) {
            output.push((Duration::ZERO, frame));
        }
    }

    fn is_link_blocked(&self, _: Endpoint) -> bool {
        false
    }
}

/// Replicas 0 to 3 are processes of the shipped binary, and are the ones observed. Replicas 4 to 6
/// run inside the test, where a filter can withhold their checkpoint votes.
#[test]
fn keep_wal_while_four_replicas_sign_checkpoints() {
    let mut cluster = TestCluster::init_cluster("--replica-setting consensus.tail_bytes=1048576");
    let filter = Arc::<CheckpointVoteFilter>::default();
    let _withholding_replicas = [4, 5, 6].map(|index| {
        let config =
            ReplicaConfig::read_file(&cluster.directory.get_replica_config_path(index)).unwrap();
        let environment = Environment {
            traffic_filter: Some(filter.clone()),
            ..Environment::default()
        };
        Replica::start_threads(&config, environment).unwrap()
    });
    cluster.restart_replicas(0..4);
    cluster.wait_for_new_checkpoint();

    filter.is_active.store(true, Ordering::SeqCst);
    // Checkpoints that were signed before the filter may still become stable and truncate.
    thread::sleep(Duration::from_secs(2));
    let list_checkpoints = |cluster: &TestCluster| {
        Vec::from_iter(
            cluster
                .fetch_report()
                .replicas
                .iter()
                .map(|replica| replica.stable_checkpoint),
        )
    };
    let last_checkpoint = list_checkpoints(&cluster).into_iter().max().unwrap();
    let load = Load::start_load(&cluster);
    let mut retained_sizes = [0; 4];
    wait_until("each WAL retains 8 segments", || {
        for (index, previous_size) in retained_sizes.iter_mut().enumerate() {
            let size = fetch_retained_size(&cluster, index);
            assert!(
                size >= *previous_size,
                "replica {index} truncated its WAL from {previous_size} to {size} bytes"
            );
            *previous_size = size;
        }
        retained_sizes.iter().all(|&size| size >= 8 * MEBIBYTE)
    });
    assert!((0..4).all(|index| measure_wal_files(&cluster, index) >= 8 * MEBIBYTE));
    assert!(
        list_checkpoints(&cluster)
            .into_iter()
            .all(|checkpoint| checkpoint <= last_checkpoint)
    );

    filter.is_active.store(false, Ordering::SeqCst);
    load.verify_ledger();
    wait_until("each WAL is truncated", || {
        (0..4).all(|index| fetch_retained_size(&cluster, index) < 2 * MEBIBYTE)
    });
}

#[test]
fn measure_the_free_space_of_each_directory() {
    let cluster = TestCluster::start_cluster("");
    let metrics = cluster.fetch_monitoring_path(0, "/metrics");
    for name in ["wal", "state", "archive"] {
        let series = format!("heronfield_directory_free_bytes{{directory=\"{name}\"}} ");
        assert!(metrics.contains(&series), "{metrics}");
    }
}
