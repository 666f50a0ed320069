//! Queued and scheduled transfers, through the gateway and the commands.

use std::time::Duration;

use heronfield_formats::time::format_time;
use heronfield_protocol::Timestamp;
use serde_json::{Value, json};

use super::{Gateway, build_terms, generate_id, set_field};
use crate::support::{TestCluster, wait_until};

/// One and a half times the balance of an account.
pub(super) const UNFUNDED_AMOUNT: &str = "1500000000";

fn format_future_time(seconds: u64) -> String {
    format_time(Timestamp::read_clock().saturating_add(Duration::from_secs(seconds))).to_string()
}

pub(super) fn build_queued(debit_account: u64, credit_account: u64, amount: &str) -> Value {
    let transfer = set_field(
        build_terms(debit_account, credit_account, amount),
        "id",
        generate_id(),
    );
    set_field(
        set_field(transfer, "queue_until", format_future_time(3600)),
        "reference",
        "invoice 7",
    )
}

#[test]
fn settle_a_cycle_and_a_scheduled_transfer_through_a_restart() {
    let mut cluster = TestCluster::start_cluster("");
    let gateways = [1, 2].map(|bank_id| Gateway::start_gateway(&cluster, bank_id, ""));
    let transfers = [1, 2].map(|account| build_queued(account, account + 1, UNFUNDED_AMOUNT));
    for (gateway, transfer) in gateways.iter().zip(&transfers) {
        let (status, write) = gateway.post_json("/v1/transfers", transfer);
        assert_eq!(
            json!([status, write["status"], write["result"]]),
            json!([202, "unknown", "queued"])
        );
    }
    let [first, second] = &gateways;
    assert_eq!(
        second.get_json("/v1/queue?is_incoming=true").1["transfers"][0]["id"],
        transfers[0]["id"]
    );
    let undated = set_field(
        set_field(build_terms(1, 2, "1"), "id", generate_id()),
        "is_urgent",
        true,
    );
    assert_eq!(
        first.post_write("/v1/transfers", undated),
        "invalid_request"
    );

    let cancelled = json!({ "transfers": [build_queued(5, 6, UNFUNDED_AMOUNT)] });
    let submit_batch =
        || first.post_json("/v1/transfer-batches", &cancelled).1["results"][0]["result"].take();
    assert_eq!(submit_batch(), "queued");
    let id = cancelled["transfers"][0]["id"].as_str().unwrap();
    let run_command =
        |arguments: String| cluster.run_command(&format!("{arguments} --config bank-1/bank.toml"));
    run_command(format!("queue set-urgent {id} true")).expect_success();
    assert_eq!(
        run_command("queue list".into()).expect_success()["transfers"][1]["is_urgent"],
        true
    );
    assert_eq!(
        first.post_write(&format!("/v1/queue/{id}/cancel"), json!({})),
        "ok"
    );
    run_command(format!("queue cancel {id}")).expect_failure("payment_cancelled");
    assert_eq!(submit_batch(), "payment_cancelled");

    let scheduled = set_field(
        build_queued(9, 10, "7"),
        "not_before",
        format_future_time(2),
    );
    assert!(matches!(
        first.post_json("/v1/transfers", &scheduled).0,
        200 | 202
    ));
    cluster.kill_replicas(0..7);
    cluster.restart_replicas(0..7);
    let closing = format!(
        "transfer --from 3 --to 1 --amount {UNFUNDED_AMOUNT} --queue-until {} --config bank-3/bank.toml",
        format_future_time(3600)
    );
    assert_eq!(
        cluster.run_command(&closing).expect_pending()["result"],
        "queued"
    );
    for transfer in [&transfers[0], &scheduled] {
        wait_until("the transfer settles", || {
            first.post_json("/v1/transfers", transfer).0 == 200
        });
    }
    assert_eq!(
        [1, 2, 3].map(|account_id| cluster.read_balance(account_id)),
        ["1000000000.00"; 3]
    );
    assert_eq!(cluster.read_balance(10), "1000000007.00");

    let page = second.get_json("/v1/feed-pages?cursor=0").1;
    let events = page["events"].as_array().unwrap().iter();
    let events = events.filter(|event| event["id"] == transfers[0]["id"]);
    let summaries = events.map(|event| {
        json!([
            event["type"],
            event["payment"]["state"],
            event["transfer"]["reference"]
        ])
    });
    assert_eq!(
        json!(Vec::from_iter(summaries)),
        json!([
            ["payment_queued", "queued", null],
            ["transfer", "settled", "invoice 7"]
        ])
    );
    let inbox = second.get_json("/v1/inbox?cursor=0").1.to_string();
    assert!(
        inbox.contains("camt.054") && !inbox.contains("pacs.00"),
        "{inbox}"
    );
}

#[test]
fn report_the_end_of_a_queued_transfer_in_repeats_and_lookups() {
    let cluster = TestCluster::start_cluster("");
    let run_command =
        |arguments: &str| cluster.run_command(&format!("{arguments} --config bank-1/bank.toml"));
    let expires_at = format_future_time(3600);
    let [cancelled, settled] = [1, 5].map(|account| {
        let transfer = format!(
            "transfer --from {account} --to 2 --amount {UNFUNDED_AMOUNT} --queue-until {expires_at}"
        );
        let report = run_command(&transfer).expect_pending();
        let id = report["id"].as_str().unwrap().to_owned();
        let repeat = format!("{transfer} --id {id}");
        assert_eq!(run_command(&repeat).expect_pending()["result"], "queued");
        (id, repeat)
    });
    let look_up = |id: &str| run_command(&format!("lookup {id}")).expect_success()["result"].take();
    assert_eq!(look_up(&settled.0), "queued");

    run_command(&format!("queue cancel {}", cancelled.0)).expect_success();
    run_command(&cancelled.1).expect_failure("payment_cancelled");
    assert_eq!(look_up(&cancelled.0), "payment_cancelled");
    let receipt = run_command(&format!(
        "receipt get {} --output receipt.json",
        cancelled.0
    ));
    assert_eq!(receipt.expect_success()["result"], "queued");

    run_command("transfer --from 9 --to 5 --amount 500000000").expect_success();
    assert_eq!(run_command(&settled.1).expect_success()["result"], "ok");
    assert_eq!(look_up(&settled.0), "ok");
    assert_eq!(cluster.read_balance(5), "0.00");
}
