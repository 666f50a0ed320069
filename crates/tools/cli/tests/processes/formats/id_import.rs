//! The ids that a release had expired are never paid again: they are refused until their import, and used after it.

use std::fs;

use heronfield_formats::time::format_time;
use heronfield_protocol::{AccountId, Operation, Timestamp};
use serde_json::Value;

use super::network::{CHECKPOINT_OPERATION_COUNT, assert_balances, copy_network};
use crate::support::{BackgroundCommand, CommandResult, TestCluster, list_entries, wait_until};

/// Replica 3 runs no command, so it fetches the index from the others.
const APPROVER_COUNT: usize = 3;

fn index_ids(cluster: &TestCluster, index: usize, options: &str) -> CommandResult {
    cluster.run_command(&format!(
        "archive index-ids --config replica-{index}/replica.toml {options}"
    ))
}

/// Writes the proposal `name`.json from the result of `archive index-ids`.
fn propose_import(cluster: &TestCluster, name: &str, import: &Value) {
    let propose = format!(
        "governance propose {name}.json import-ids --first-segment {} --end-segment {} --root {}",
        import["first_segment"],
        import["end_segment"],
        import["root"].as_str().unwrap()
    );
    cluster.run_command(&propose).expect_success();
}

fn approve_import(cluster: &TestCluster, name: &str, index: usize) -> CommandResult {
    cluster.run_command(&format!(
        "governance approve {name}.json --config replica-{index}/operator.toml --output {name}-{index}.json"
    ))
}

fn submit_import(cluster: &TestCluster, name: &str) -> CommandResult {
    for index in 0..APPROVER_COUNT {
        approve_import(cluster, name, index).expect_success();
    }
    cluster.run_command(&format!(
        "governance submit {name}.json {name}-0.json {name}-1.json {name}-2.json --config replica-0/operator.toml"
    ))
}

/// Takes the upgrade step of the changelog on a running network, with `options` for `archive index-ids`.
pub fn import_ids(cluster: &TestCluster, options: &str) {
    let client = cluster.connect_bank(4);
    let force_checkpoint = || {
        let reads = vec![Operation::GetAccount(AccountId(4)); CHECKPOINT_OPERATION_COUNT];
        pollster::block_on(client.execute_batch(&reads));
    };
    let mut attempt_count = 0;
    // A replica's stored state may still precede the last expiry in its log.
    wait_until("the import is enacted", || {
        force_checkpoint();
        attempt_count += 1;
        let name = format!("import-{attempt_count}");
        let imports =
            (0..APPROVER_COUNT).map(|index| index_ids(cluster, index, options).parse_json());
        let imports = Vec::from_iter(imports);
        imports
            .iter()
            .all(|import| import["root"].is_string() && *import == imports[0])
            && {
                propose_import(cluster, &name, &imports[0]);
                submit_import(cluster, &name).parse_json()["result"] == "ok"
            }
    });
    for index in 0..4 {
        wait_until("the replica has stored the import", || {
            force_checkpoint();
            // That number is refused before any file is written.
            let probe = index_ids(cluster, index, "--first-segment 1000");
            probe.stderr.contains("no import is needed")
        });
    }
}

/// Sends the second row of `expired.csv`, whose id is a UUIDv4, under the present date.
fn resend_expired_row(cluster: &TestCluster) -> CommandResult {
    let file = cluster.read_file("expired.csv");
    let (id, _) = file.lines().nth(2).unwrap().split_once(',').unwrap();
    let now = format_time(Timestamp::read_clock());
    cluster.run_command(&format!(
        "transfer --from 5 --to 6 --amount 12.25 --id {id} --created-at {now} --config bank-1/bank.toml"
    ))
}

#[test]
fn pay_no_redated_id_of_a_release_before_or_after_the_import() {
    for version in 1..=3 {
        let (mut cluster, expected) = copy_network(&format!("format-{version}-network"));
        // The long run precedes the upgrade.
        index_ids(&cluster, 0, "").expect_success();
        cluster.restart_replicas(0..4);
        let refusal = resend_expired_row(&cluster);
        assert_eq!(refusal.expect_failure("import-ids").exit_code, Some(3));
        // The time in a UUIDv7 does not prove that it is unused.
        let transfer = "transfer --from 1 --to 5 --amount 1 --config bank-1/bank.toml";
        cluster.run_command(transfer).expect_failure("index_behind");
        import_ids(&cluster, "");
        cluster.kill_replicas(0..4);
        cluster.restart_replicas(1..4);
        let results = cluster.read_file("expired.csv.results.csv");
        let (_, sequence) = results.lines().nth(2).unwrap().rsplit_once(',').unwrap();
        assert_eq!(
            resend_expired_row(&cluster).expect_success()["sequence"].to_string(),
            sequence
        );
        assert_balances(&cluster, &expected);
    }
}

#[test]
fn approve_no_import_that_the_replica_lacks_and_enact_no_outdated_one() {
    let (mut cluster, _) = copy_network("format-3-network");
    propose_import(
        &cluster,
        "early",
        &index_ids(&cluster, 0, "").expect_success(),
    );
    approve_import(&cluster, "early", 1).expect_failure("lacks the index");
    for index in 1..APPROVER_COUNT {
        index_ids(&cluster, index, "").expect_success();
    }
    // The blocks in the logs expire another segment.
    cluster.restart_replicas(0..4);
    submit_import(&cluster, "early").expect_failure("wrong_import");
    resend_expired_row(&cluster).expect_failure("index_behind");
}

#[test]
fn import_no_archive_with_a_gap_unless_a_test_network_discards_it() {
    let (mut cluster, expected) = copy_network("format-2-network");
    for index in 0..4 {
        let archive = cluster.directory.get_data_directory(index).join("archive");
        fs::remove_file(archive.join("segment-0000000000.v1")).unwrap();
    }
    index_ids(&cluster, 0, "").expect_failure("would lack segment 0");
    index_ids(&cluster, 0, "--first-segment 5").expect_failure("would lack segment 4");
    index_ids(&cluster, 0, "--first-segment 0").expect_failure("lacks an intact segment 0");
    index_ids(&cluster, 0, "--accept-gap").expect_failure("discard");
    for index in 0..4 {
        let path = cluster.directory.get_replica_config_path(index);
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, config.replace("\"keep\"", "\"discard\"")).unwrap();
    }
    cluster.restart_replicas(0..4);
    resend_expired_row(&cluster).expect_failure("index_behind");
    assert_balances(&cluster, &expected);
    // The replicas are discarding the expired segments, so the index has none.
    let retained =
        pollster::block_on(cluster.connect_bank(4).find_range(None, None, None)).unwrap();
    let first_segment = retained.start_index / 64;
    import_ids(
        &cluster,
        &format!("--accept-gap --first-segment {first_segment}"),
    );
    let id = uuid::Uuid::new_v4();
    let now = format_time(Timestamp::read_clock());
    let transfer = format!(
        "transfer --from 1 --to 2 --amount 1 --id {id} --created-at {now} --config bank-1/bank.toml"
    );
    cluster.run_command(&transfer).expect_success();
}

#[test]
fn approve_only_a_whole_index_or_offline() {
    let (cluster, _) = copy_network("format-3-network");
    let import = index_ids(&cluster, 0, "").expect_success();
    propose_import(&cluster, "import", &import);
    let mut paths = list_entries(&cluster.directory.get_data_directory(0).join("state"));
    paths.retain(|path| path.to_str().unwrap().contains("/ids-"));
    let path = paths
        .iter()
        .find(|path| path.to_str().unwrap().ends_with(".l1.v1"))
        .unwrap();
    fs::remove_file(path).unwrap();
    approve_import(&cluster, "import", 0).expect_failure("is missing or damaged");
    assert_eq!(index_ids(&cluster, 0, "").expect_success(), import);
    approve_import(&cluster, "import", 0).expect_success();

    fs::remove_file(cluster.directory.get_replica_config_path(1)).unwrap();
    approve_import(&cluster, "import", 1).expect_failure("pass --offline");
    let approve = "governance approve import.json --config replica-1/operator.toml --output import-1.json --offline";
    cluster.run_command(approve).expect_success();
}

/// Two runs would share their temporary files, and with different values of `--first-segment` also their final names.
#[test]
fn wait_for_another_index_ids_run_but_for_no_export() {
    let (cluster, _) = copy_network("format-3-network");
    let data_directory = cluster.directory.get_data_directory(0);
    let [run_lock, _export_lock] = [&data_directory, &data_directory.join("state")].map(|path| {
        let directory = fs::File::open(path).unwrap();
        directory.lock().unwrap();
        directory
    });
    let arguments = "archive index-ids --config replica-0/replica.toml";
    let mut command = BackgroundCommand::start_program(cluster.directory.get_root(), arguments);
    command.wait_for_message("waiting for another index-ids");
    command.expect_running();
    assert_eq!(list_id_files(&cluster, 0), [""; 0]);
    run_lock.unlock().unwrap();
    command.wait_for_exit().expect_success();
}

/// The replica fetches the same files if the import is enacted during the run.
#[test]
fn index_ids_without_replacing_a_temporary_file_of_the_replica() {
    let (cluster, _) = copy_network("format-3-network");
    let import = index_ids(&cluster, 0, "").expect_success();
    let state_path = cluster.directory.get_data_directory(0).join("state");
    let mut temporary_paths = Vec::new();
    for name in list_id_files(&cluster, 0) {
        let temporary_path = state_path.join(format!("{name}.tmp"));
        fs::rename(state_path.join(name), &temporary_path).unwrap();
        temporary_paths.push(temporary_path);
    }
    assert!(!temporary_paths.is_empty());
    assert_eq!(index_ids(&cluster, 0, "").expect_success(), import);
    for path in temporary_paths {
        assert!(path.exists(), "path={path:?}");
    }
}

fn list_id_files(cluster: &TestCluster, index: usize) -> Vec<String> {
    let paths = list_entries(&cluster.directory.get_data_directory(index).join("state"));
    let names = paths
        .iter()
        .map(|path| path.file_name().unwrap().to_str().unwrap().to_owned());
    names.filter(|name| name.starts_with("ids-")).collect()
}

#[test]
fn keep_the_list_of_pruned_segments_readable_to_a_replica_of_format_3() {
    let (mut cluster, _) = copy_network("format-3-network");
    let list_path = cluster
        .directory
        .get_data_directory(0)
        .join("state/pruned-segments");
    let run_archive = |cluster: &TestCluster, arguments: &str| {
        let command = format!("archive {arguments} --config replica-0/replica.toml");
        cluster.run_command(&command).expect_success();
        fs::read(&list_path).unwrap()[0]
    };
    run_archive(&cluster, "export store");
    assert_eq!(run_archive(&cluster, "export store --prune-above 0"), 1);
    assert_eq!(run_archive(&cluster, "fetch store --from-segment 5"), 1);
    run_archive(&cluster, "fetch store");
    cluster.restart_replicas(0..4);
    import_ids(&cluster, "");
    assert_eq!(run_archive(&cluster, "export store --prune-above 0"), 4);
}

#[test]
fn leave_low_disk_bytes_on_the_volume_of_a_replica() {
    let (cluster, _) = copy_network("format-3-network");
    let path = cluster.directory.get_replica_config_path(0);
    let config = fs::read_to_string(&path).unwrap();
    fs::write(
        path,
        format!("{config}\n[state]\nlow_disk_bytes = {}\n", i64::MAX),
    )
    .unwrap();
    for arguments in [
        "archive index-ids",
        "archive export store",
        "backup create saved",
    ] {
        let command = format!("{arguments} --config replica-0/replica.toml");
        cluster
            .run_command(&command)
            .expect_failure("state.low_disk_bytes");
    }
}
