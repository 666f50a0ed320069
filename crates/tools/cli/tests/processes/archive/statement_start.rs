//! The start that a refused statement names.

use std::fs;
use std::time::{Duration, Instant};

use heronfield_client::{BankConfig, Client, Limits};
use heronfield_protocol::{AccountId, Timestamp};
use heronfield_statement_export::{StatementError, open_statement};
use pollster::block_on;

use super::{FIRST_SEGMENT_NAME, start_expiring_cluster};
use crate::support::{TestCluster, wait_until};

/// Connects to a cluster without its first segment, over links that delay each message by `delay_us`.
fn connect_to_pruned_cluster(timeout: Duration, delay_us: u64) -> (TestCluster, Client) {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.wait_for_new_checkpoint();
    let paths = Vec::from_iter((0..7).map(|index| {
        let directory = cluster.directory.get_data_directory(index);
        directory.join("archive").join(FIRST_SEGMENT_NAME)
    }));
    wait_until("every replica has archived the segment", || {
        cluster.is_segment_only_in_archives(0)
    });
    cluster.kill_replicas(0..7);
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.restart_replicas(0..7);

    let mut config = BankConfig::load_file(cluster.directory.get_bank_config_path(1)).unwrap();
    config
        .replicas
        .iter_mut()
        .for_each(|replica| replica.delay_us = delay_us);
    let limits = Limits {
        timeout,
        ..Limits::default()
    };
    let client = Client::connect_with_limits(&config, limits).unwrap();
    wait_until("the cluster answers", || {
        block_on(client.find_feed_range(None)).is_ok()
    });
    (cluster, client)
}

#[test]
fn end_the_search_for_a_start_at_the_timeout() {
    let timeout = Duration::from_secs(10);
    let (_cluster, client) = connect_to_pruned_cluster(timeout, 300_000);
    let started_at = Instant::now();
    let error = block_on(open_statement(&client, AccountId(1), None, None)).err();
    assert!(
        matches!(
            error,
            Some(StatementError::StartUnavailable { .. } | StatementError::StartUnknown { .. })
        ),
        "error={error:?}"
    );
    assert!(
        started_at.elapsed() < timeout * 3 / 2,
        "elapsed={:?}",
        started_at.elapsed()
    );
}

#[test]
fn name_no_earliest_start_after_a_timeout() {
    let (_cluster, client) = connect_to_pruned_cluster(Duration::from_secs(4), 300_000);
    let error = block_on(open_statement(&client, AccountId(1), None, None)).err();
    assert!(
        matches!(error, Some(StatementError::StartUnknown { .. })),
        "error={error:?}"
    );
}

#[test]
fn name_earliest_start_that_archives_serve() {
    let (_cluster, client) = connect_to_pruned_cluster(Duration::from_secs(10), 0);
    let open_from = |from| block_on(open_statement(&client, AccountId(1), from, None));
    let get_named_start = |from| match open_from(from).err() {
        Some(StatementError::StartUnavailable { start, .. }) => start,
        error => panic!("expected StartUnavailable for from={from:?}, got error={error:?}"),
    };
    let start = get_named_start(None);
    assert_eq!(get_named_start(Some(Timestamp(start.0 - 1))), start);
    let mut statement = open_from(Some(start)).unwrap();
    while block_on(statement.read_entries()).unwrap().is_some() {}
}
