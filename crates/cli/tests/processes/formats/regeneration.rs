//! Writes the fixture from a running network.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use heronfield_protocol::Genesis;
use heronfield_replica::ReplicaConfig;
use heronfield_state::StoredState;
use heronfield_storage::{FileSystem, OsFileSystem};
use serde_json::json;

use super::fixture::{AUDIT, Fixture, VERIFY_RECEIPT, copy_path, get_fixture_path};
use crate::support::{TestCluster, run_command, wait_until};

const INIT_OPTIONS: &str = "--replicas 4 --banks 2 --accounts 8 \
    --parameter segment_record_count=16 --parameter checkpoint_operation_count=8 \
    --parameter retention_bytes=3000 --parameter min_retention_us=0 \
    --replica-setting wal.segment_size=32768 --replica-setting bank_thread_count=1";
const TRANSFER_COUNT: usize = 100;
const KEY_DIRECTORY: &str = "test-only-keys";

#[test]
#[ignore = "overwrites the committed fixture"]
fn regenerate_fixture() {
    let mut cluster = TestCluster::build_cluster(|directory, base_port| {
        let command = format!("cluster init . --base-port {base_port} {INIT_OPTIONS}");
        run_command(directory.get_root(), &command).expect_success();
    });
    cluster.restart_replicas(0..4);
    write_history(&cluster);
    let archive_path = cluster.directory.get_data_directory(0).join("archive");
    wait_until("a segment is archived", || {
        archive_path.join("segment-0000000001.v1").exists()
    });
    // Too few operations for another checkpoint, so these stay in the WAL.
    for _ in 0..3 {
        let transfer =
            "transfer --from 2 --to 1 --amount 1 --currency EUR --config bank-2/bank.toml";
        cluster.run_command(transfer).expect_success();
    }
    cluster.stop_replica(0);

    let destination = get_fixture_path();
    if destination.exists() {
        fs::remove_dir_all(&destination).unwrap();
    }
    copy_replica_files(cluster.directory.get_root(), &destination);
    write_expected_results(&destination);
}

/// Records transfers, a rejection, each step of a hold, account changes and a governance action.
fn write_history(cluster: &TestCluster) {
    let run_bank_command =
        |command: &str| cluster.run_command(&format!("{command} --config bank-1/bank.toml"));
    let get_id = |command: &str| {
        let result = run_bank_command(command).expect_success();
        result["id"].as_str().unwrap().to_owned()
    };
    for number in 1..=TRANSFER_COUNT {
        get_id(&format!(
            "transfer --from 1 --to 2 --amount {number}.25 --reference invoice-{number}"
        ));
    }
    run_bank_command("transfer --from 1 --to 2 --amount 9000000000")
        .expect_failure("insufficient_funds");
    let hold_ids =
        [(); 3].map(|()| get_id("hold create --from 3 --to 4 --amount 50 --expires-in 3600"));
    get_id(&format!("hold post {} --amount 20", hold_ids[0]));
    get_id(&format!("hold void {}", hold_ids[1]));
    get_id("account open 100 --currency EUR");
    get_id("account block 5");

    let propose = "governance propose proposal.json fund --account 100 --amount 5 --currency EUR";
    cluster.run_command(propose).expect_success();
    for index in 0..3 {
        let options = format!("--config replica-{index}/operator.toml --output {index}.json");
        cluster
            .run_command(&format!("governance approve proposal.json {options}"))
            .expect_success();
    }
    let submit = "governance submit proposal.json 0.json 1.json 2.json";
    cluster
        .run_command(&format!("{submit} --config replica-0/operator.toml"))
        .expect_success();

    let id = get_id("transfer --from 100 --to 2 --amount 4.75");
    run_bank_command(&format!("receipt get {id} --output receipt.json")).expect_success();
}

fn copy_replica_files(source: &Path, destination: &Path) {
    let (replica_path, key_path) = (source.join("replica-0"), Path::new(KEY_DIRECTORY));
    copy_path(&replica_path.join("data"), &destination.join("data"));
    fs::remove_file(destination.join("data/lock")).unwrap();
    for name in [
        "genesis.json",
        "accounts.csv",
        "receipt.json",
        "proposal.json",
    ] {
        copy_path(&source.join(name), &destination.join(name));
    }
    fs::create_dir(destination.join(key_path)).unwrap();
    for name in ["consensus.key", "tls.key"] {
        copy_path(
            &replica_path.join(name),
            &destination.join(key_path).join(name),
        );
    }
    let config = ReplicaConfig {
        genesis_file: "genesis.json".into(),
        consensus_key_file: key_path.join("consensus.key"),
        tls_key_file: key_path.join("tls.key"),
        data_directory: "data".into(),
        pid_file: "replica.pid".into(),
        monitoring_address: None,
        ..ReplicaConfig::read_file(&replica_path.join("replica.toml")).unwrap()
    };
    config
        .write_file(&destination.join("replica.toml"))
        .unwrap();
}

fn write_expected_results(destination: &Path) {
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    let genesis = Genesis::read_file(&destination.join("genesis.json")).unwrap();
    let state =
        StoredState::open_directory(&file_system, &genesis, &destination.join("data/state"), &[]);
    let checkpoint_height = state.unwrap().get_checkpoint().block.height.0;
    let status = Fixture::copy_files().load_replica();
    assert!(
        status.height > Some(checkpoint_height),
        "the WAL has no committed block beyond checkpoint_height={checkpoint_height}; run again"
    );
    let expected = json!({
        "height": status.height,
        "view": status.view,
        "audit": run_command(destination, AUDIT).expect_success(),
        "receipt": run_command(destination, VERIFY_RECEIPT).expect_success(),
    });
    fs::write(destination.join("expected.json"), format!("{expected:#}\n")).unwrap();
}
