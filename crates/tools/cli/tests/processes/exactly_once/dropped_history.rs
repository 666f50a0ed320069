//! Ids and feeds after the replicas have dropped a part of their history.

use std::fs;
use std::path::Path;
use std::time::Instant;

use heronfield_client::{Feed, QueryError, WriteId};
use heronfield_formats::time::format_time;
use heronfield_protocol::{Command, Operation, OperationId, ResultCode, Timestamp};
use pollster::block_on;

use super::expired_ids::{
    FIRST_DATE, ID, LATER_DATE, OTHER_ID, delete_records, expire_records, format_transfer,
    start_cluster, wait_for_segment_removal,
};
use crate::sdk_queries::send_transfers;
use crate::support::{TIMEOUT, TestCluster, wait_until};
use crate::view_reset::reset_view;

/// Stops all replicas, replaces the directory `to` of each with a copy of `from`, and starts them.
fn copy_data_directories(cluster: &mut TestCluster, from: &str, to: &str) {
    cluster.kill_replicas(0..7);
    for index in 0..7 {
        let directory = cluster.directory.get_data_directory(index);
        let [source, destination] = [from, to].map(|name| directory.with_file_name(name));
        if destination.exists() {
            fs::remove_dir_all(&destination).unwrap();
        }
        let mut copy = std::process::Command::new("cp");
        let status = copy.arg("-a").args([source, destination]).status();
        assert!(status.unwrap().success());
    }
    cluster.restart_replicas(0..7);
}

#[test]
fn pay_once_after_the_id_index_has_indexed_a_dropped_history() {
    let mut cluster = start_cluster("keep");
    let pay_id = |cluster: &TestCluster, id: &str, date: &str| {
        cluster
            .run_command(&format_transfer(id, date))
            .expect_success()
    };
    pay_id(&cluster, OTHER_ID, FIRST_DATE);
    copy_data_directories(&mut cluster, "data", "saved");
    expire_records(&cluster);
    pay_id(&cluster, OTHER_ID, FIRST_DATE);
    copy_data_directories(&mut cluster, "saved", "data");
    let first = pay_id(&cluster, ID, FIRST_DATE);
    (0..3).for_each(|_| expire_records(&cluster));
    let repeat = pay_id(&cluster, ID, LATER_DATE);
    assert_eq!(repeat["sequence"], first["sequence"]);
    assert_eq!(cluster.read_balance(2), "1000000002.00");
}

#[test]
fn answer_no_dropped_write_in_running_client() {
    let mut cluster = start_cluster("keep");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = cluster.connect_bank(1);
    copy_data_directories(&mut cluster, "data", "saved");
    expire_records(&cluster);
    let write = WriteId::from_parts(OperationId([7; 16]), Some(Timestamp::read_clock()));
    let write = write.unwrap().build_write(Command::Marker);
    let execute_write = || {
        let mut answer = None;
        wait_until("the write is answered", || {
            answer = runtime
                .block_on(client.execute_operation(write.clone()))
                .ok();
            answer.is_some()
        });
        answer.unwrap().sequence
    };
    let dropped_sequence = execute_write();
    expire_records(&cluster);
    assert_eq!(execute_write(), dropped_sequence);
    assert_ne!(dropped_sequence, 1);
    copy_data_directories(&mut cluster, "saved", "data");
    assert_eq!(execute_write(), 1);
}

/// Four operators have pruned the segment of the bank's last write, and a fifth is down.
#[test]
fn pay_a_new_id_while_archive_is_unavailable() {
    const SEGMENT_PATH: &str = "archive/segment-0000000000.v1";
    let mut cluster = start_cluster("keep");
    let transfer = format_transfer(ID, FIRST_DATE);
    cluster.run_command(&transfer).expect_success();
    expire_records(&cluster);
    wait_for_segment_removal(&cluster, || {
        (0..4).all(|index| {
            Path::exists(
                &cluster
                    .directory
                    .get_data_directory(index)
                    .join(SEGMENT_PATH),
            )
        })
    });
    cluster.run_command(&transfer).expect_success();
    for index in 0..4 {
        let export = format!(
            "archive export store-{index} --prune-above 0 --config replica-{index}/replica.toml"
        );
        cluster.run_command(&export).expect_success();
    }
    cluster.kill_replicas(0..7);
    cluster.restart_replicas(0..6);
    let transfer = format_transfer(OTHER_ID, LATER_DATE);
    cluster.run_command(&transfer).expect_success();
}

/// A reset keeps `ID`, which then gets `expected_result` for lack of its record, and drops `OTHER_ID`.
fn check_ids_after_reset(archive_policy: &str, expected_result: &str) {
    let mut cluster = start_cluster(archive_policy);
    let pay_id = |cluster: &TestCluster, id, date| cluster.run_command(&format_transfer(id, date));
    pay_id(&cluster, ID, FIRST_DATE).expect_success();
    expire_records(&cluster);
    copy_data_directories(&mut cluster, "data", "saved");
    pay_id(&cluster, OTHER_ID, LATER_DATE).expect_success();
    expire_records(&cluster);
    pay_id(&cluster, OTHER_ID, LATER_DATE).expect_success();
    copy_data_directories(&mut cluster, "saved", "data");
    reset_view(&mut cluster);
    delete_records(&mut cluster);
    let now = format_time(Timestamp::read_clock()).to_string();
    let result = pay_id(&cluster, ID, &now);
    assert_eq!(result.expect_failure(expected_result).exit_code, Some(3));
    assert_eq!(cluster.read_balance(2), "1000000001.00");
    pay_id(&cluster, OTHER_ID, &now).expect_success();
    assert_eq!(cluster.read_balance(2), "1000000002.00");
}

#[test]
fn pay_only_the_dropped_id_after_a_reset_while_archives_have_gap() {
    check_ids_after_reset("keep", "id_used");
}

#[test]
fn pay_only_the_dropped_id_after_a_reset_on_network_without_archive() {
    check_ids_after_reset("discard", "too_old");
}

/// Makes `transfer_count` transfers to `credit_account`, and returns the size of the history.
fn extend_history(cluster: &TestCluster, credit_account: u64, transfer_count: usize) -> u64 {
    let client = cluster.connect_bank(1);
    send_transfers(&client, credit_account, transfer_count);
    block_on(client.find_feed_range(None)).unwrap().end
}

/// Copies a history of two transfers to the directories `saved`, and returns its size.
fn save_history(cluster: &mut TestCluster) -> u64 {
    let record_count = extend_history(cluster, 3, 2);
    cluster.wait_for_new_checkpoint();
    cluster.wait_for_new_checkpoint();
    copy_data_directories(cluster, "data", "saved");
    record_count
}

/// Reads `feed` up to `end_index`, or to an error that is not transient.
fn read_feed(feed: &mut Feed, end_index: u64) -> Result<(), QueryError> {
    let mut result = Ok(());
    wait_until("the feed has reached end_index or has failed", || {
        result = block_on(feed.read_page()).map(drop);
        feed.get_cursor() >= Some(end_index) || result.is_err_and(|error| !error.is_transient())
    });
    result
}

/// Both feeds stay open, and only bank 2 has records that the reset drops. The second history is longer than
/// the first before they are read again.
#[test]
fn end_only_the_feed_whose_records_a_reset_has_replaced() {
    let mut cluster = TestCluster::start_cluster("");
    let [mut intact, mut replaced] =
        [3, 2].map(|bank_id| cluster.connect_bank(bank_id).open_feed(Some(0)));
    read_feed(&mut intact, extend_history(&cluster, 3, 2)).unwrap();
    // The reset keeps only what the stored checkpoint or the WAL proves.
    cluster.wait_for_new_checkpoint();
    cluster.wait_for_new_checkpoint();
    copy_data_directories(&mut cluster, "data", "saved");
    read_feed(&mut replaced, extend_history(&cluster, 2, 3)).unwrap();
    copy_data_directories(&mut cluster, "saved", "data");
    reset_view(&mut cluster);
    read_feed(&mut intact, extend_history(&cluster, 2, 20)).unwrap();
    let error = read_feed(&mut replaced, u64::MAX).unwrap_err();
    assert!(
        error.to_string().contains("a view reset has replaced"),
        "error={error}"
    );
    for _ in 0..2 {
        read_feed(&mut intact, extend_history(&cluster, 3, 1)).unwrap();
    }
}

/// Calls `open_feeds` on a history whose last 10 transfers a reset then drops. In their place, the second
/// history has four transfers to bank 2, and it grows beyond the first, to at least the returned size.
fn replace_history<T>(open_feeds: impl FnOnce(&TestCluster, u64) -> T) -> (TestCluster, T, u64) {
    let mut cluster = TestCluster::start_cluster("");
    let saved_count = save_history(&mut cluster);
    let feeds = open_feeds(&cluster, extend_history(&cluster, 2, 10));
    copy_data_directories(&mut cluster, "saved", "data");
    reset_view(&mut cluster);
    extend_history(&cluster, 2, 4);
    extend_history(&cluster, 3, 20);
    (cluster, feeds, saved_count + 24)
}

/// Asserts that `feed` ends with `InvalidCursor` before a page of the second history advances its cursor.
/// Such a page reaches `end_index`, since one block has all records from the cursor to there. A buffered page
/// of the first history may advance the cursor too, past the records that charge for the feed's own reads.
fn assert_feed_ends(feed: &mut Feed, end_index: u64) {
    let cursor = feed.get_cursor().unwrap();
    let mut result = Ok(());
    wait_until("the feed has advanced or has failed", || {
        // A pause between pages would hide an error that comes late.
        result = Ok(());
        let deadline = Instant::now() + TIMEOUT;
        while result.is_ok() && feed.get_cursor() < Some(end_index) {
            assert!(Instant::now() < deadline, "the feed has not advanced");
            result = block_on(feed.read_page()).map(|page| {
                assert!(page.entries.is_empty(), "page={page:?}");
            });
        }
        !result.is_err_and(QueryError::is_transient)
    });
    assert!(
        matches!(result, Err(QueryError::InvalidCursor { .. })),
        "the feed has skipped the transfers before cursor={cursor}: result={result:?}"
    );
}

fn check_open_feed(get_start_index: fn(u64) -> u64) {
    let (_cluster, mut feed, end_index) = replace_history(|cluster, end_index| {
        let mut feed = cluster
            .connect_bank(2)
            .open_feed(Some(get_start_index(end_index)));
        read_feed(&mut feed, end_index).unwrap();
        feed
    });
    assert_feed_ends(&mut feed, end_index);
}

#[test]
fn end_a_feed_before_its_first_page_of_a_replaced_history() {
    check_open_feed(|_| 0);
}

#[test]
fn end_a_feed_without_entries_whose_start_a_reset_has_dropped() {
    check_open_feed(|end_index| end_index);
}

#[test]
fn refuse_a_stored_cursor_of_a_dropped_history() {
    let (cluster, cursor, end_index) = replace_history(|_, end_index| end_index);
    assert_feed_ends(
        &mut cluster.connect_bank(2).open_feed(Some(cursor)),
        end_index,
    );
}

#[test]
fn end_a_feed_that_reads_a_gap_during_a_reset() {
    check_gap_during_reset(6000);
}

#[test]
fn end_a_feed_whose_gap_is_beyond_the_history_after_a_reset() {
    check_gap_during_reset(10);
}

/// The feed has returned one page of dropped transfers. It reads the rest of its gap from the second history,
/// which has `transfer_count` transfers in their place.
fn check_gap_during_reset(transfer_count: usize) {
    let mut cluster = TestCluster::start_cluster("");
    let start_index = save_history(&mut cluster);
    let gap_end_index = extend_history(&cluster, 2, 5000);
    let mut feed = cluster.connect_bank(2).open_feed(Some(start_index));
    read_feed(&mut feed, start_index + 100).unwrap();
    assert!(feed.get_cursor() < Some(gap_end_index));
    copy_data_directories(&mut cluster, "saved", "data");
    reset_view(&mut cluster);
    extend_history(&cluster, 2, transfer_count);
    let error = read_feed(&mut feed, u64::MAX).unwrap_err();
    assert!(
        matches!(error, QueryError::InvalidCursor { .. }),
        "error={error}"
    );
}

/// A requirement has no date, so the ledger cannot tell an expired id from an unused one.
#[test]
fn answer_no_not_found_to_the_requirement_of_an_expired_write() {
    let cluster = start_cluster("keep");
    cluster
        .run_command(&format_transfer(ID, FIRST_DATE))
        .expect_success();
    expire_records(&cluster);
    let requirement = Operation::RequireWrite {
        id: ID.parse().unwrap(),
        dependent_count: 0,
    };
    let result = block_on(cluster.connect_bank(1).execute_operation(requirement));
    assert_eq!(
        result.map_err(|error| error.get_result_code()),
        Err(Some(ResultCode::TooOld))
    );
}
