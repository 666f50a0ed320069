//! Future-dated payments whose messages are older than the ledger's memory.

use std::time::Duration;

use heronfield_formats::time::format_time;
use heronfield_protocol::Timestamp;

use super::format_balance;
use crate::exactly_once::expired_ids::{delete_records, expire_records, start_cluster};
use crate::support::{IsoPayment, TestCluster};

fn format_past_time(day_count: u64) -> String {
    let age = Duration::from_secs(86_400 * day_count);
    format_time(Timestamp::read_clock().saturating_sub(age)).to_string()
}

fn format_payment(id: &'static str, created_at: &str, settlement_time: &str) -> String {
    let payment = IsoPayment {
        identifier: ("TxId", id),
        ..IsoPayment::FIRST
    };
    let date = format!(
        "<IntrBkSttlmDt>{}</IntrBkSttlmDt><ChrgBr>",
        &settlement_time[.."YYYY-MM-DD".len()]
    );
    payment
        .format_payment()
        .replace("<ChrgBr>", &date)
        .replace(payment.created_at, created_at)
}

#[test]
fn settle_a_future_dated_payment_once_when_it_is_resent_as_advised() {
    let cluster = start_cluster("keep");
    let [now, yesterday, created_at] = [0, 1, 2].map(format_past_time);
    let tomorrow = format_time(Timestamp::read_clock().saturating_add(Duration::from_secs(90_000)));
    let early = format_payment("T-0", &now, &tomorrow.to_string());
    cluster.expect_status_report(&early, 1, &["DT01", "with a new CreDtTm"]);
    let paid = format_payment("T-1", &created_at, &yesterday);
    cluster.expect_status_report(&paid, 0, &["ACSC"]);
    for _ in 0..2 {
        expire_records(&cluster);
        cluster.expect_status_report(&paid, 0, &["ACSC"]);
        for id in ["T-1", "T-2"] {
            let regenerated = format_payment(id, &format_past_time(0), &yesterday);
            cluster.expect_status_report(&regenerated, 0, &["ACSC"]);
        }
    }
    assert_eq!(cluster.read_balance(2), format_balance(2 * 850));
}

/// The horizon is the only guard that outlasts the id index, so a message keeps its own date.
#[test]
fn settle_no_future_dated_payment_that_is_dated_behind_the_horizon() {
    let cluster = start_cluster("keep");
    let [yesterday, created_at] = [1, 2].map(format_past_time);
    let [first, second] = ["T-1", "T-2"].map(|id| format_payment(id, &created_at, &yesterday));
    cluster.expect_status_report(&first, 0, &["ACSC"]);
    expire_records(&cluster);
    cluster.expect_status_report(&second, 3, &["PDNG", "too_old"]);
    assert_eq!(cluster.read_balance(2), format_balance(850));
}

#[test]
fn settle_no_future_dated_payment_from_before_genesis() {
    let [genesis_time, due_at, created_at] = [1, 3, 4].map(format_past_time);
    let cluster = TestCluster::start_cluster(&format!("--genesis-time {genesis_time}"));
    let payment = format_payment("T-1", &created_at, &due_at);
    cluster.expect_status_report(&payment, 3, &["PDNG", "too_old"]);
    assert_eq!(cluster.read_balance(2), format_balance(0));
}

#[test]
fn redate_no_payment_whose_record_no_archive_has() {
    let mut cluster = start_cluster("discard");
    let payment = format_payment("T-1", &format_past_time(2), &format_past_time(1));
    cluster.expect_status_report(&payment, 0, &["ACSC"]);
    delete_records(&mut cluster);
    cluster.expect_status_report(&payment, 3, &["too_old"]);
    cluster.kill_replicas(0..7);
    for index in 0..7 {
        let path = cluster.directory.get_replica_config_path(index);
        let config = std::fs::read_to_string(&path).unwrap();
        assert!(config.contains("\"discard\""), "{config}");
        std::fs::write(path, config.replace("\"discard\"", "\"keep\"")).unwrap();
    }
    cluster.restart_replicas(0..7);
    // The record is now in a gap of the archives, which may yet be filled.
    cluster.expect_status_report(&payment, 3, &["id_used"]);
    assert_eq!(cluster.read_balance(2), format_balance(850));
}
