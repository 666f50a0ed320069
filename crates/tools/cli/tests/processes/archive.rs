//! Export, pruning and fetching of expired history, and the audit that reaches into it.

mod damaged_copies;
mod feed_gaps;
mod only_copy;
mod other_tools;
mod read_errors;
mod refill;
mod removed_state;
mod statement_start;
#[cfg(target_os = "linux")]
mod volumes;

use std::fs;

use heronfield_admin::parse_segment_name;
use heronfield_formats::time::parse_time;
use heronfield_protocol::{Command, Operation};
use heronfield_replica::ReplicaConfig;
use serde_json::json;

use crate::support::{BackgroundCommand, Load, TestCluster, flip_bit, list_entries, wait_until};

const CONFIG: &str = "--config replica-0/replica.toml";
const FIRST_SEGMENT_NAME: &str = "segment-0000000000.v1";
const EXPIRING_TRANSFER: &str = "transfer --config bank-1/bank.toml --from 1 --to 2 --amount 7.25 \
    --id 8a562c67-ca16-48ba-b074-65581be6f011 --created-at 2026-01-31T16:00:00Z";

fn count_archived_segments(cluster: &TestCluster) -> usize {
    let paths = list_entries(&cluster.directory.get_data_directory(0).join("archive"));
    paths
        .iter()
        .filter_map(|path| parse_segment_name(path.file_name()?.to_str()?))
        .count()
}

/// Starts a cluster and loads it until the first transfer and several segments have left the state.
pub fn start_expiring_cluster() -> (TestCluster, Load) {
    let cluster = TestCluster::start_cluster(
        "--parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0",
    );
    cluster.run_command(EXPIRING_TRANSFER).expect_success();
    let load = Load::start_load(&cluster);
    wait_until("four segments are archived", || {
        count_archived_segments(&cluster) >= 4
    });
    (cluster, load)
}

/// Exports with pruning, checks that the audit then lacks the segments, and fetches them back.
fn prune_and_fetch(cluster: &TestCluster, store: &str) {
    let segment_count = count_archived_segments(cluster);
    let export = format!("archive export {store} {CONFIG}");
    cluster.run_command(&export).expect_success();
    let summary = cluster
        .run_command(&format!("{export} --prune-above 0"))
        .expect_success();
    assert_eq!(
        summary,
        json!({ "copied_count": 0, "pruned_count": segment_count, "failed_segments": [] })
    );
    let audit = cluster
        .run_command(&format!("audit {CONFIG}"))
        .expect_success();
    assert_eq!(
        audit["missing_segments"],
        json!([{ "start": 0, "end": segment_count }])
    );

    let summary = cluster
        .run_command(&format!("archive fetch {store} {CONFIG}"))
        .expect_success();
    assert_eq!(summary["copied_count"], segment_count);
    let audit = format!(
        "audit {CONFIG} --accounts-file accounts.csv --find 8a562c67-ca16-48ba-b074-65581be6f011"
    );
    let audit = cluster.run_command(&audit).expect_success();
    assert_eq!(audit["verified_record_count"], audit["record_count"]);
    assert_eq!(
        json!([
            &audit["matches"][0]["sequence"],
            &audit["matches"][0]["transfer"]["amount"]
        ]),
        json!([1, "7.25"])
    );
}

#[test]
fn export_continuously_and_audit_expired_transfer() {
    let (mut cluster, load) = start_expiring_cluster();
    let root = cluster.directory.get_root().to_owned();
    let resend = cluster.run_command(EXPIRING_TRANSFER);
    let resend = resend.expect_success();
    assert_eq!(resend["sequence"], 1);
    let write = Operation::build_write(
        resend["id"].as_str().unwrap().parse().unwrap(),
        parse_time(resend["created_at"].as_str().unwrap(), None).unwrap(),
        Command::Marker,
    );
    let outcome = pollster::block_on(cluster.connect_bank(1).execute_operation(write));
    assert_eq!(outcome.unwrap().result.as_str(), "id_conflict");

    let exporter = BackgroundCommand::start_program(
        &root,
        &format!("archive export store {CONFIG} --follow 0.1"),
    );
    let later_segment = root.join(format!(
        "store/segment-{:010}.v1",
        count_archived_segments(&cluster) + 4
    ));
    wait_until("a later segment is exported", || later_segment.exists());
    drop((exporter, load));
    cluster.stop_replica(0);
    prune_and_fetch(&cluster, "store");
}

#[test]
fn keep_segment_until_its_copy_is_verified() {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.stop_replica(0);
    let root = cluster.directory.get_root();
    let (local_path, stored_path) = (
        root.join("replica-0/data/archive").join(FIRST_SEGMENT_NAME),
        root.join("store").join(FIRST_SEGMENT_NAME),
    );
    let original = fs::read(&local_path).unwrap();
    let prune = format!("archive export store {CONFIG} --prune-above 0");
    cluster
        .run_command(&prune.replace("store", "replica-0/data/archive"))
        .expect_failure("inside the data directory");
    cluster
        .run_command(&format!("archive export store {CONFIG}"))
        .expect_success();

    // Both copies are damaged: the segment is reported and stays, and the others are pruned.
    flip_bit(&local_path);
    flip_bit(&stored_path);
    cluster
        .run_command(&prune)
        .expect_failure(FIRST_SEGMENT_NAME);
    assert_eq!(count_archived_segments(&cluster), 1);
    cluster
        .run_command(&format!("audit {CONFIG}"))
        .expect_failure(FIRST_SEGMENT_NAME);
    fs::remove_file(&local_path).unwrap();
    cluster
        .run_command(&format!("archive fetch store {CONFIG}"))
        .expect_failure(FIRST_SEGMENT_NAME);
    assert!(!local_path.exists());

    // A peer's archive fills the gap, and the next export repairs the store before it prunes.
    wait_until("the peer has archived the segment", || {
        root.join("replica-1/data/archive")
            .join(FIRST_SEGMENT_NAME)
            .exists()
    });
    assert_eq!(
        cluster
            .run_command(&format!("archive fetch replica-1/data/archive {CONFIG}"))
            .expect_success()["copied_count"],
        1
    );
    assert_eq!(
        cluster.run_command(&prune).expect_success()["copied_count"],
        1
    );
    assert_eq!(fs::read(&stored_path).unwrap(), original);

    cluster.init_other_cluster();
    cluster
        .run_command("archive export store --config other/replica-0/replica.toml")
        .expect_failure("belongs to another cluster");
}

#[test]
fn fetch_from_peers_despite_damaged_and_stopped_ones() {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.wait_for_new_checkpoint();
    let paths = Vec::from_iter((0..7).map(|index| {
        let directory = cluster.directory.get_data_directory(index);
        directory.join("archive").join(FIRST_SEGMENT_NAME)
    }));
    wait_until("every replica has archived the segment", || {
        cluster.is_segment_only_in_archives(0)
    });
    let original = fs::read(&paths[0]).unwrap();
    cluster
        .run_command(&format!("archive export store {CONFIG} --prune-above 0"))
        .expect_success();
    cluster.kill_replicas([1]);
    fs::remove_file(&paths[2]).unwrap();
    paths[3..].iter().for_each(|path| flip_bit(path));
    let fetch = format!("archive fetch --peers {CONFIG}");
    let result = cluster.run_command(&fetch);
    let summary = result.expect_failure(FIRST_SEGMENT_NAME).parse_json();
    assert_eq!(summary["failed_segments"], json!([0]));
    assert!(summary["copied_count"].as_u64() >= Some(3) && !paths[0].exists());

    flip_bit(&paths[6]);
    assert_eq!(
        cluster.run_command(&fetch).expect_success()["copied_count"],
        1
    );
    assert_eq!(fs::read(&paths[0]).unwrap(), original);
    cluster
        .run_command(&format!("audit {CONFIG} --accounts-file accounts.csv"))
        .expect_success();
    cluster
        .run_command(&format!("archive fetch {CONFIG}"))
        .expect_failure("<STORE>");
}

/// A restore leaves the replica's earlier open segment in the state directory.
#[test]
fn fetch_an_expired_segment_that_is_incomplete_in_the_state_directory() {
    let (mut cluster, load) = start_expiring_cluster();
    load.stop_transfers();
    let [state_path, archive_path] = ["state", "archive"].map(|name| {
        cluster
            .directory
            .get_data_directory(0)
            .join(name)
            .join(FIRST_SEGMENT_NAME)
    });
    wait_until("the first segment has left the state", || {
        !state_path.exists()
    });
    cluster.stop_replica(0);
    let contents = fs::read(&archive_path).unwrap();
    cluster
        .run_command(&format!("archive export store {CONFIG} --prune-above 0"))
        .expect_success();
    fs::write(state_path, &contents[..contents.len() / 2]).unwrap();
    cluster
        .run_command(&format!("archive fetch store {CONFIG}"))
        .expect_success();
    assert!(fs::read(archive_path).ok() == Some(contents));
}

#[test]
fn fetch_no_segment_into_the_space_that_the_replica_needs() {
    let (cluster, load) = start_expiring_cluster();
    load.stop_transfers();
    cluster
        .run_command(&format!("archive export store {CONFIG} --prune-above 0"))
        .expect_success();
    let config_path = cluster.directory.get_replica_config_path(0);
    let mut config = ReplicaConfig::read_file(&config_path).unwrap();
    config.state.low_disk_bytes = Some(1 << 62);
    fs::write(
        config_path.with_file_name("full.toml"),
        toml::to_string(&config).unwrap(),
    )
    .unwrap();
    for source in ["store", "--peers"] {
        let result = cluster.run_command(&format!(
            "archive fetch {source} --config replica-0/full.toml"
        ));
        let summary = result
            .expect_failure("stopped before segment 0")
            .parse_json();
        assert_eq!(summary["copied_count"], 0);
    }
}

#[test]
#[ignore = "needs an S3 server; .ci/operator-checks starts one and runs this test"]
fn export_to_s3_server() {
    let bucket_url = std::env::var("HERONFIELD_TEST_BUCKET_URL").unwrap();
    let (mut cluster, _) = start_expiring_cluster();
    cluster.stop_replica(0);
    prune_and_fetch(
        &cluster,
        &format!("{bucket_url}/test/{}", rand::random::<u64>()),
    );
}

#[test]
fn serve_statement_from_fetched_archive() {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.wait_for_new_checkpoint();
    let statement = "statement 1 --from 2020-01-01T00:00:00Z --config bank-1/bank.toml";
    let expected_statement = cluster.run_command(statement).expect_success();
    assert_eq!(expected_statement["entries"][0]["amount"], "-7.25");

    let run_on_each_replica = |cluster: &TestCluster, action: &str| {
        for index in 0..7 {
            cluster
                .run_command(&format!(
                    "archive {action} store-{index} --config replica-{index}/replica.toml"
                ))
                .expect_success();
        }
    };
    run_on_each_replica(&cluster, "export --prune-above 0");
    // A running replica may still answer from memory, but never with a part of the statement.
    let result = cluster.run_command(statement);
    if result.exit_code == Some(0) {
        assert_eq!(result.parse_json(), expected_statement);
    } else {
        result.expect_failure("too_old");
    }
    cluster.processes.kill_all_replicas();
    cluster.restart_replicas(0..7);
    cluster.run_command(statement).expect_failure("too_old");
    run_on_each_replica(&cluster, "fetch");
    assert_eq!(
        cluster.run_command(statement).expect_success(),
        expected_statement
    );
}
