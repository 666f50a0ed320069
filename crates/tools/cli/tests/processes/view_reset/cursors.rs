//! Cursors, page tokens and receipts from before a reset.

use std::fs;

use heronfield_client::QueryError;
use pollster::block_on;
use serde_json::Value;

use super::{
    create_backup, remove_reset_files, reset_stopped_cluster, reset_view, restore_backup, run_step,
    write_receipt, write_reports,
};
use crate::gateway::Gateway;
use crate::sdk_queries::send_transfers;
use crate::support::{TestCluster, wait_until};

const FEED: &str = "feed --config bank-2/bank.toml --cursor";

/// Returns the cursor of each event of bank 2 after `cursor`.
fn list_cursors(cluster: &TestCluster, cursor: u64) -> Vec<u64> {
    let result = cluster.run_command(&format!("{FEED} {cursor}"));
    result.expect_success();
    let lines = result
        .stdout
        .lines()
        .flat_map(serde_json::from_str::<Value>);
    let events = lines.filter(|line| line["type"] == "transfer");
    events
        .map(|event| event["cursor"].as_u64().unwrap())
        .collect()
}

/// Returns the path of the second page of a statement.
fn open_statement(gateway: &Gateway) -> String {
    let (_, statement) = gateway.get_json("/v1/accounts/2/statement");
    let token = statement["first_page"]["next_page"].as_str().unwrap();
    format!("/v1/statement-pages/{token}")
}

#[test]
fn refuse_every_position_of_a_dropped_history() {
    let mut cluster = TestCluster::start_cluster("");
    let (gateway, client) = (
        Gateway::start_gateway(&cluster, 2, ""),
        cluster.connect_bank(2),
    );
    write_receipt(&cluster, "kept.json");
    create_backup(&mut cluster);
    write_receipt(&cluster, "dropped.json");
    send_transfers(&cluster.connect_bank(1), 2, 1500);
    let (old_cursors, page_path) = (list_cursors(&cluster, 0), open_statement(&gateway));
    let mut reader = client.open_page_reader(None, 0..old_cursors[1501]);
    block_on(reader.read_page()).unwrap();
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    send_transfers(&cluster.connect_bank(1), 2, 2000);

    let dropped_cursor = old_cursors[1];
    let (status, problem) = gateway.get_json(&format!("/v1/feed?cursor={dropped_cursor}"));
    assert_eq!(status, 422);
    let resume_cursor = problem["resume_cursor"].as_u64().unwrap();
    for option in ["", "--follow"] {
        cluster
            .run_command(&format!("{FEED} {dropped_cursor} {option}"))
            .expect_failure(&format!("resume_cursor={resume_cursor},"));
    }
    let new_cursors = list_cursors(&cluster, resume_cursor);
    assert_eq!(new_cursors.len(), 2000);
    assert_eq!(list_cursors(&cluster, old_cursors[0]), new_cursors);
    assert_eq!(list_cursors(&cluster, new_cursors[0]), new_cursors[1..]);
    let mut events = gateway.follow_feed(&format!("?cursor={}", new_cursors[0]));
    assert_eq!(events.next().unwrap().0, new_cursors[1].to_string());

    assert_eq!(gateway.get_json(&page_path).0, 422);
    assert_eq!(gateway.get_json(&open_statement(&gateway)).0, 200);
    let result = block_on(reader.read_page());
    assert!(
        matches!(result, Err(QueryError::InvalidCursor { .. })),
        "result={result:?}"
    );
    let confirm_receipt =
        |name| cluster.run_command(&format!("receipt confirm {name} --config bank-2/bank.toml"));
    confirm_receipt("kept.json").expect_success();
    confirm_receipt("dropped.json").expect_failure("a view reset has dropped it");
}

#[test]
fn refuse_no_position_after_a_lossless_reset() {
    let mut cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 2, "");
    send_transfers(&cluster.connect_bank(1), 2, 1500);
    let page_path = open_statement(&gateway);
    let mut cursor = block_on(cluster.connect_bank(2).find_feed_range(None))
        .unwrap()
        .end;
    reset_view(&mut cluster);
    assert_eq!(gateway.get_json(&page_path).0, 200);
    for _ in 0..3 {
        send_transfers(&cluster.connect_bank(1), 2, 1);
        let (mut feed, mut entry_count) = (cluster.connect_bank(2).open_feed(Some(cursor)), 0);
        wait_until("the feed has an entry", || {
            let page = block_on(feed.read_page()).unwrap();
            (cursor, entry_count) = (page.end_index, page.entries.iterate_records().count());
            entry_count > 0
        });
        assert_eq!(entry_count, 1);
    }
}

#[test]
fn refuse_a_cursor_of_an_earlier_reset_from_the_same_backup() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    let [dropped_cursors, _] = [1, 500].map(|transfer_count| {
        restore_backup(&mut cluster, false);
        reset_stopped_cluster(&mut cluster);
        send_transfers(&cluster.connect_bank(1), 2, transfer_count);
        remove_reset_files(&cluster);
        list_cursors(&cluster, 0)
    });
    cluster
        .run_command(&format!("{FEED} {}", dropped_cursors[0]))
        .expect_failure("resume_cursor=0,");

    // A number that only f replicas state may be false, so the operators must choose one.
    restore_backup(&mut cluster, false);
    let root = cluster.directory.get_root();
    for index in 0..5 {
        fs::remove_file(root.join(format!("replica-{index}/last-reset"))).unwrap();
    }
    let plan = format!("plan {}", write_reports(&cluster));
    run_step(&cluster, 0, &plan).expect_failure("has applied reset_number=2");
    run_step(&cluster, 0, &format!("{plan} --reset-number 3")).expect_success();
}

/// Known issue: without `last-reset`, the second reset has the inputs of the first.
#[test]
#[should_panic(expected = "the cursor of the dropped history is accepted")]
fn refuse_a_cursor_of_an_earlier_reset_whose_number_is_on_no_disk() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    let [dropped_cursors, _] = [1, 500].map(|transfer_count| {
        restore_backup(&mut cluster, false);
        reset_stopped_cluster(&mut cluster);
        send_transfers(&cluster.connect_bank(1), 2, transfer_count);
        remove_reset_files(&cluster);
        for index in 0..7 {
            let root = cluster.directory.get_root();
            fs::remove_file(root.join(format!("replica-{index}/last-reset"))).unwrap();
        }
        list_cursors(&cluster, 0)
    });
    let result = cluster.run_command(&format!("{FEED} {}", dropped_cursors[0]));
    assert_ne!(
        result.exit_code,
        Some(0),
        "the cursor of the dropped history is accepted"
    );
}
