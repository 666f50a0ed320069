//! The WAL stays bounded, and is discarded only behind a checkpoint with five signatures.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use heronfield_protocol::{PeerMessage, decode};
use heronfield_replica::{Endpoint, Environment, Replica, ReplicaConfig, TrafficFilter};

use crate::support::{Load, TestCluster, list_entries, wait_until};

const MEBIBYTE: u64 = 1 << 20;

fn read_wal_files(cluster: &TestCluster, index: usize) -> impl Iterator<Item = Vec<u8>> {
    let paths = list_entries(&cluster.directory.get_data_directory(index).join("wal"));
    // A temporary file may be renamed after it was listed.
    paths.into_iter().filter_map(|path| fs::read(path).ok())
}

fn measure_wal(cluster: &TestCluster, index: usize) -> u64 {
    read_wal_files(cluster, index)
        .map(|content| content.len() as u64)
        .sum()
}

/// Returns whether the WAL files of replica `index` contain `reference`, 32 bytes of which are
/// enough: a sector boundary may split the rest.
fn is_in_wal(cluster: &TestCluster, index: usize, reference: &str) -> bool {
    read_wal_files(cluster, index)
        .any(|content| memchr::memmem::find(&content, &reference.as_bytes()[..32]).is_some())
}

/// Saves a transfer with a recognizable reference, and returns that reference.
fn write_marker(cluster: &TestCluster) -> String {
    let reference = "MARKER..".repeat(20);
    // A rejection is recorded like any transfer, and changes no balance.
    let options =
        format!("--config bank-1/bank.toml --from 1 --to 1 --amount 1 --reference {reference}");
    cluster
        .run_command(&format!("transfer {options}"))
        .expect_failure("same_account");
    reference
}

#[test]
fn keep_wal_bounded() {
    const MAX_WAL_BYTES: u64 = 16 * MEBIBYTE;
    /// Every block takes at least one 4 KiB sector, so these take twice the bound or more.
    const BLOCK_COUNT: u64 = 2 * MAX_WAL_BYTES / 4096;
    let mut cluster = TestCluster::start_cluster(
        "--replica-setting consensus.run_ahead_bytes=4194304 --replica-setting consensus.tail_bytes=1048576",
    );
    let load = Load::start_load(&cluster);
    while cluster.wait_for_leader().height < Some(BLOCK_COUNT) {
        load.wait_for_transfers(2000);
        let wal_sizes = Vec::from_iter((0..7).map(|index| measure_wal(&cluster, index)));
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
                (endpoint, decode(frame)),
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
        Replica::start(&config, environment).unwrap()
    });
    cluster.restart_replicas(0..4);
    cluster.wait_for_new_checkpoint();

    filter.is_active.store(true, Ordering::SeqCst);
    let reference = write_marker(&cluster);
    let load = Load::start_load(&cluster);
    load.wait_for_transfers(1000);
    let get_checkpoint =
        |cluster: &TestCluster| cluster.fetch_report().replicas[0].stable_checkpoint;
    let (last_checkpoint, initial_size) = (get_checkpoint(&cluster), measure_wal(&cluster, 0));
    wait_until("the WAL grows by 16 segments", || {
        measure_wal(&cluster, 0) >= initial_size + 16 * MEBIBYTE
    });
    assert_eq!(get_checkpoint(&cluster), last_checkpoint);
    assert!((0..4).all(|index| is_in_wal(&cluster, index, &reference)));

    filter.is_active.store(false, Ordering::SeqCst);
    cluster.wait_for_new_checkpoint();
    wait_until("the old segments are recycled", || {
        (0..4).all(|index| !is_in_wal(&cluster, index, &reference))
    });
}
