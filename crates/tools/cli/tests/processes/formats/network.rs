//! A network that a release ran until SIGKILL starts again and keeps every answer that it gave.

use std::fs;

use serde_json::{Value, json};

use super::fixture::{copy_path, get_fixture_path};
use super::id_import::import_ids;
use crate::support::{TestCluster, list_entries, wait_until};

const STORED_BASE_PORT: u16 = 7400;
/// One listening port and one monitoring port per replica.
const PORT_COUNT: u16 = 8;
const AUDIT_OPTIONS: &str = "--genesis genesis.json --accounts-file accounts.csv";
/// The `checkpoint_operation_count` of the genesis file.
pub const CHECKPOINT_OPERATION_COUNT: usize = 400;

/// Copies the network to reserved ports, and returns it with the recorded answers.
pub fn copy_network(fixture_name: &str) -> (TestCluster, Value) {
    let cluster = TestCluster::build_cluster(|directory, base_port| {
        copy_path(&get_fixture_path(fixture_name), directory.get_root());
        let config_paths = list_entries(directory.get_root())
            .into_iter()
            .filter(|path| path.is_dir())
            .flat_map(|path| list_entries(&path))
            .filter(|path| path.extension() == Some("toml".as_ref()));
        for path in config_paths {
            let text = (0..PORT_COUNT).fold(fs::read_to_string(&path).unwrap(), |text, offset| {
                let stored_port = format!(":{}\"", STORED_BASE_PORT + offset);
                text.replace(&stored_port, &format!(":{}\"", base_port + offset))
            });
            fs::write(path, text).unwrap();
        }
    });
    let expected = serde_json::from_str(&cluster.read_file("expected.json")).unwrap();
    (cluster, expected)
}

/// The releases with payments have the id index, and so nothing to import.
fn import_earlier_ids(cluster: &TestCluster, expected: &Value) {
    if expected.get("payments").is_none() {
        import_ids(cluster, "");
    }
}

pub fn get_list<'a>(expected: &'a Value, name: &str) -> &'a [Value] {
    let list = expected[name].as_array().unwrap();
    assert!(!list.is_empty(), "name={name}");
    list
}

/// Returns whether `actual` has every field of `expected`. Later versions may add fields.
fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match expected.as_object() {
        Some(fields) => fields
            .iter()
            .all(|(name, value)| contains_fields(&actual[name], value)),
        None => actual == expected,
    }
}

#[track_caller]
fn assert_fields(actual: &Value, expected: &Value) {
    assert!(
        contains_fields(actual, expected),
        "actual={actual}\nexpected={expected}"
    );
}

/// Runs each recorded command again, and compares the answers.
#[track_caller]
pub fn repeat_commands(cluster: &TestCluster, calls: &[Value]) {
    for call in calls {
        let result = cluster.run_command(call["command"].as_str().unwrap());
        assert_fields(&result.expect_success(), &call["answer"]);
    }
}

#[track_caller]
pub fn assert_balances(cluster: &TestCluster, expected: &Value) {
    for (account_id, balance) in expected["balances"].as_object().unwrap() {
        let actual = cluster.read_balance(account_id.parse().unwrap());
        assert_eq!(actual, *balance, "account_id={account_id}");
    }
}

/// Checks the transfers that ran until the kill. An unanswered one may have either outcome.
fn assert_load(cluster: &TestCluster, expected: &Value) {
    let mut applied_count = 0;
    for answer in get_list(expected, "load") {
        let id = answer["id"].as_str().unwrap();
        let lookup = cluster.run_command(&format!("lookup {id} --config bank-3/bank.toml"));
        let lookup = lookup.parse_json();
        if answer["result"] == "ok" {
            assert_fields(
                &lookup,
                &json!({ "result": "ok", "sequence": answer["sequence"] }),
            );
        }
        applied_count += i64::from(lookup["result"] == "ok");
    }
    assert_eq!(
        [3, 7].map(|account_id| cluster.read_balance(account_id)),
        [-applied_count, applied_count].map(|change| format!("{}.00", 1_000_000_000 + change))
    );
}

fn assert_feed(cluster: &TestCluster, cursor: u64, expected_events: &[Value]) {
    let feed = cluster.run_command(&format!("feed --cursor {cursor} --config bank-1/bank.toml"));
    feed.expect_success();
    let mut lines = feed.stdout.lines();
    for event in expected_events {
        assert_fields(&serde_json::from_str(lines.next().unwrap()).unwrap(), event);
    }
}

/// Sends enough new transfers for a checkpoint. They change no balance.
fn extend_history(cluster: &TestCluster) {
    let rows = (0..CHECKPOINT_OPERATION_COUNT)
        .map(|index| format!("{},{},1\n", uuid::Uuid::now_v7(), ["4,8", "8,4"][index % 2]));
    let text = format!(
        "id,debit_account,credit_account,amount\n{}",
        String::from_iter(rows)
    );
    fs::write(cluster.directory.get_root().join("new.csv"), text).unwrap();
    let submit = "submit new.csv --config bank-4/bank.toml";
    cluster.run_command(submit).expect_success();
}

fn verify_data_directories_backup_and_receipt(fixture_name: &str) {
    let (cluster, expected) = copy_network(fixture_name);
    repeat_commands(&cluster, get_list(&expected, "offline"));
}

fn keep_answers_from_blocks_beyond_stored_checkpoint(fixture_name: &str) {
    let (mut cluster, expected) = copy_network(fixture_name);
    // The second start replays a log with blocks of both versions.
    for start_count in 0..2 {
        cluster.restart_replicas(0..4);
        if start_count == 0 {
            import_earlier_ids(&cluster, &expected);
        }
        repeat_commands(&cluster, get_list(&expected, "reads"));
        assert_balances(&cluster, &expected);
        cluster.kill_replicas(0..4);
    }
    cluster.restart_replicas(0..4);
    assert_load(&cluster, &expected);
    assert_feed(&cluster, 0, get_list(&expected, "feed"));
    if let Some(cursor) = expected.get("stored_cursor") {
        let expected_events = get_list(&expected, "resumed_feed");
        assert_feed(&cluster, cursor.as_u64().unwrap(), expected_events);
    }

    let stored_record_count = expected["offline"][1]["answer"]["record_count"].as_u64();
    let minimum = stored_record_count.unwrap() + CHECKPOINT_OPERATION_COUNT as u64;
    extend_history(&cluster);
    for index in 0..4 {
        wait_until("the audit covers the new transfers", || {
            let audit = format!("audit replica-{index}/data {AUDIT_OPTIONS}");
            let audit = cluster.run_command(&audit).expect_success();
            audit["verified_record_count"].as_u64() >= Some(minimum)
        });
    }
}

fn expire_hold_and_key_from_blocks_beyond_stored_checkpoint(fixture_name: &str) {
    let (mut cluster, expected) = copy_network(fixture_name);
    cluster.restart_replicas(0..4);
    let hold_id = expected["open_hold_id"].as_str().unwrap();
    wait_until("the hold is released", || {
        let hold = cluster.run_command(&format!("hold get {hold_id} --config bank-1/bank.toml"));
        hold.stderr.contains("hold_expired")
    });
    wait_until("the key with the short overlap is refused", || {
        let read = "account get 2 --timeout 2 --config short-overlap/bank.toml";
        cluster.run_command(read).exit_code != Some(0)
    });
    let read = "account get 2 --config long-overlap/bank.toml";
    cluster.run_command(read).expect_success();
    assert_balances(&cluster, &expected);
}

fn pay_nothing_for_files_that_were_paid(fixture_name: &str) {
    let (mut cluster, expected) = copy_network(fixture_name);
    cluster.restart_replicas(0..4);
    import_earlier_ids(&cluster, &expected);
    let commands = get_list(&expected, "writes").iter();
    let commands = commands.map(|write| write["command"].as_str().unwrap());
    let submit_commands = Vec::from_iter(commands.filter(|command| command.starts_with("submit")));
    assert!(submit_commands.len() >= 6, "commands={submit_commands:?}");
    let submit_files = |retained_names: &[&str]| {
        for submit in &submit_commands {
            let summary = cluster.run_command(submit).parse_json();
            assert_fields(
                &summary,
                &json!({ "transfer_count": 3, "rejected_count": 0 }),
            );
            if retained_names.iter().any(|name| submit.contains(name)) {
                assert_fields(&summary, &json!({ "applied_count": 3 }));
            }
        }
        assert_balances(&cluster, &expected);
    };
    submit_files(&["retained", "logged"]);
    // More than the retention, so that every id of the files expires.
    (0..2).for_each(|_| extend_history(&cluster));
    submit_files(&[]);
}

/// Runs `template` for each replica, with its index in place of `INDEX`.
fn run_on_replicas(cluster: &TestCluster, template: &str) {
    for index in 0..4 {
        let command = format!("{template} --config replica-INDEX/replica.toml");
        let command = command.replace("INDEX", &index.to_string());
        cluster.run_command(&command).expect_success();
    }
}

#[test]
fn skip_pruned_segments_with_released_span_index_until_a_view_reset() {
    const STORED_RECORD_COUNT: u64 = 1351;
    const FEED: &str = "feed --cursor 0 --config bank-3/bank.toml";
    let (mut cluster, _) = copy_network("format-2-network");
    cluster.restart_replicas(0..4);
    let expected_feed = cluster.run_command(FEED);
    expected_feed.expect_success();
    drop(cluster);

    let (mut cluster, _) = copy_network("format-2-network");
    run_on_replicas(&cluster, "archive export store-INDEX --prune-above 0");
    cluster.restart_replicas(0..4);
    let feed = cluster.run_command(FEED);
    feed.expect_success();
    let [events, expected_events] = [&feed, &expected_feed].map(|result| {
        let (events, last_line) = result.stdout.trim_end().rsplit_once('\n').unwrap();
        // A query that executes before f+1 connections exist is sent again, and each copy adds a
        // `LookupsCharged` record. So the end of the history varies, but includes the first of those.
        let end: Value = serde_json::from_str(last_line).unwrap();
        assert_eq!(end, json!({ "cursor": end["cursor"] }));
        assert!(end["cursor"].as_u64() > Some(STORED_RECORD_COUNT), "{end}");
        events
    });
    assert_eq!(events, expected_events);

    // Nothing tells that index from one of a history that the reset has dropped.
    cluster.kill_replicas(0..4);
    for template in [
        "view-reset report --output report-INDEX",
        "view-reset approve report-0 report-1 report-2 report-3 --output approval-INDEX",
        "view-reset apply approval-0 approval-1 approval-2 approval-3",
    ] {
        run_on_replicas(&cluster, template);
    }
    cluster.restart_replicas(0..4);
    wait_until("a checkpoint after the reset is certified", || {
        cluster
            .run_command(FEED)
            .stderr
            .contains("history_unavailable")
    });
}

/// The end of a feed's page depends on the bank's rejections, which that index omits.
#[test]
fn report_unavailable_history_across_pruned_segments_of_format_1() {
    const FEED: &str = "feed --cursor 0 --config bank-3/bank.toml";
    let (mut cluster, _) = copy_network("format-1-network");
    run_on_replicas(&cluster, "archive export store-INDEX --prune-above 0");
    cluster.restart_replicas(0..4);
    let pruned_feed = cluster.run_command(FEED);
    run_on_replicas(&cluster, "archive fetch store-INDEX");
    cluster.run_command(FEED).expect_success();
    pruned_feed.expect_failure("history_unavailable");
}

/// Known issue, for the reason above.
#[test]
#[should_panic(expected = "history_unavailable")]
fn skip_pruned_segments_with_span_index_of_format_1() {
    let (mut cluster, _) = copy_network("format-1-network");
    run_on_replicas(&cluster, "archive export store-INDEX --prune-above 0");
    cluster.restart_replicas(0..4);
    let feed = cluster.run_command("feed --cursor 0 --config bank-3/bank.toml");
    assert_eq!(feed.exit_code, Some(0), "{}", feed.stderr);
}

#[test]
fn advise_the_oldest_available_start_of_a_statement() {
    const STATEMENT: &str = "statement 1 --config bank-1/bank.toml";
    let (mut cluster, _) = copy_network("format-2-network");
    cluster.restart_replicas(0..4);
    let full_statement = cluster.run_command(STATEMENT).expect_success();
    cluster.kill_replicas(0..4);
    for index in 0..4 {
        let archive = cluster.directory.get_data_directory(index).join("archive");
        fs::remove_file(archive.join("segment-0000000000.v1")).unwrap();
    }
    cluster.restart_replicas(0..4);
    let read_from = |time: &str| cluster.run_command(&format!("{STATEMENT} --from {time}"));
    let refusal = cluster.run_command(STATEMENT).stderr;
    let (_, advice) = refusal.split_once("set `from` to ").unwrap();
    let advised_statement = read_from(advice.split_once(' ').unwrap().0).expect_success();
    let advised_count = advised_statement["entries"].as_array().unwrap().len();
    let omitted_entry = get_list(&full_statement, "entries")
        .iter()
        .nth_back(advised_count)
        .unwrap();
    assert_ne!(
        read_from(omitted_entry["executed_at"].as_str().unwrap()).exit_code,
        Some(0),
        "the advised start omits an available entry: {omitted_entry}"
    );
}

fn rejoin_from_backup_and_exported_archive(fixture_name: &str) {
    const CONFIG: &str = "--config replica-3/replica.toml";
    let (mut cluster, expected) = copy_network(fixture_name);
    fs::remove_dir_all(cluster.directory.get_data_directory(3)).unwrap();
    for command in ["backup restore backup", "archive fetch exported-archive"] {
        let result = cluster.run_command(&format!("{command} {CONFIG}"));
        result.expect_success();
    }
    let audit = cluster.run_command(&format!("audit replica-3/data {AUDIT_OPTIONS}"));
    assert_fields(&audit.expect_success(), &expected["offline"][0]["answer"]);

    cluster.restart_replicas(0..4);
    import_earlier_ids(&cluster, &expected);
    // The quorum now needs the restored replica.
    cluster.kill_replicas([2]);
    repeat_commands(&cluster, get_list(&expected, "reads"));
    extend_history(&cluster);
    assert_balances(&cluster, &expected);
    // The current version continues the old backup and the old store.
    for command in ["backup create backup", "archive export exported-archive"] {
        let result = cluster.run_command(&format!("{command} {CONFIG}"));
        result.expect_success();
    }
}

/// Defines a module per function, with one test for the network of each release.
macro_rules! test_each_release {
    ($($function:ident),*) => {$(
        mod $function {
            #[test]
            fn open_format_1() {
                super::$function("format-1-network");
            }

            #[test]
            fn open_format_2() {
                super::$function("format-2-network");
            }

            #[test]
            fn open_format_3() {
                super::$function("format-3-network");
            }

            #[test]
            fn open_format_4() {
                super::$function("format-4-network");
            }
        }
    )*};
}

test_each_release!(
    verify_data_directories_backup_and_receipt,
    keep_answers_from_blocks_beyond_stored_checkpoint,
    expire_hold_and_key_from_blocks_beyond_stored_checkpoint,
    pay_nothing_for_files_that_were_paid,
    rejoin_from_backup_and_exported_archive
);

#[test]
fn pay_no_converted_copy_of_a_csv_file_that_an_earlier_release_paid() {
    for version in 1..=3 {
        let (mut cluster, expected) = copy_network(&format!("format-{version}-network"));
        cluster.restart_replicas(0..4);
        import_ids(&cluster, "");
        for name in ["logged.csv", "expired.csv"] {
            let result = cluster.submit_csv(cluster.read_file(name).replace("Nº 007", "No 7"), "");
            match result.exit_code {
                Some(1) => _ = result.expect_failure("already paid under another id"),
                _ => assert_eq!(result.parse_json()["results"]["too_old"], 1, "{result:#?}"),
            }
        }
        assert_balances(&cluster, &expected);
    }
}
