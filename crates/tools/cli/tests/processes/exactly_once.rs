//! A resent transfer applies once, and every result reaches the user.

mod dropped_history;
mod expired_duplicates;
pub mod expired_ids;
pub mod redated_writes;
mod reused_ids;

use serde_json::json;

use crate::support::TestCluster;

const TRANSFER: &str = "transfer --config bank-1/bank.toml";

#[test]
fn apply_resent_transfer_once_across_restart() {
    let mut cluster = TestCluster::start_cluster("");
    let first = cluster
        .run_command(&format!(
            "{TRANSFER} --from 1 --to 2 --amount 12.50 --reference invoice-7"
        ))
        .expect_success();
    assert_eq!(
        (&first["result"], &first["sequence"]),
        (&json!("ok"), &json!(1))
    );
    let id = first["id"].as_str().unwrap();
    let resend =
        format!("{TRANSFER} --from 1 --to 2 --amount 12.5 --reference invoice-7 --id {id}");
    assert_eq!(cluster.run_command(&resend).expect_success(), first);

    cluster.processes.kill_all_replicas();
    cluster.restart_replicas(0..7);
    assert_eq!(cluster.run_command(&resend).expect_success(), first);
    cluster
        .run_command(&resend.replace("--amount 12.5", "--amount 99"))
        .expect_failure("id_conflict");
    assert_eq!(
        [1, 2].map(|account_id| cluster.read_balance(account_id)),
        ["999999987.50", "1000000012.50"]
    );

    let stored = cluster
        .run_command(&format!("lookup {id} --config bank-1/bank.toml"))
        .expect_success();
    let fields = ["result", "sequence", "amount", "reference"].map(|name| &stored[name]);
    assert_eq!(json!(fields), json!(["ok", 1, "12.50", "invoice-7"]));
    cluster
        .run_command(&format!("lookup {id} --config bank-3/bank.toml"))
        .expect_failure("not_found");
}

#[test]
fn report_unknown_outcome_without_quorum_and_apply_retry_once() {
    let mut cluster = TestCluster::start_cluster("");
    cluster.kill_replicas([4, 5, 6]);
    let transfer = format!(
        "{TRANSFER} --from 1 --to 2 --amount 5 --currency EUR \
         --id 8a562c67-ca16-48ba-b074-65581be6f011 --created-at 2026-01-31T16:00:00Z"
    );
    let attempt = cluster.run_command(&format!("{transfer} --timeout 2"));
    assert_eq!(
        attempt.expect_failure("outcome unknown").parse_json()["result"],
        "unknown"
    );
    assert_eq!(attempt.exit_code, Some(3));

    cluster.restart_replicas([6]);
    assert_eq!(
        cluster.run_command(&transfer).expect_success()["sequence"],
        1
    );
    assert_eq!(cluster.read_balance(1), "999999995.00");
    let lookup = "lookup 8a562c67-ca16-48ba-b074-65581be6f011 --config bank-1/bank.toml";
    assert_eq!(cluster.run_command(lookup).expect_success()["sequence"], 1);
    cluster
        .run_command(&lookup.replace("f011", "f012"))
        .expect_failure("not_found");
}

#[test]
fn keep_rejection_final() {
    let cluster = TestCluster::start_cluster("");
    for (options, expected_result) in [
        ("--from 1 --to 1 --amount 1", "same_account"),
        ("--from 1 --to 9999 --amount 1", "unknown_account"),
        (
            "--from 9999 --to 1 --amount 1 --currency EUR",
            "unknown_account",
        ),
        (
            "--from 1 --to 2 --amount 1 --currency USD",
            "currency_mismatch",
        ),
    ] {
        let rejection = cluster.run_command(&format!("{TRANSFER} {options}"));
        assert_eq!(
            rejection.expect_failure(expected_result).parse_json()["result"],
            expected_result
        );
    }
    let overdraft = format!("{TRANSFER} --from 1 --to 2 --amount 1000000000.01");
    let rejection = cluster
        .run_command(&overdraft)
        .expect_failure("insufficient_funds")
        .parse_json();
    cluster
        .run_command(&format!("{TRANSFER} --from 5 --to 1 --amount 1"))
        .expect_success();
    let retry = cluster.run_command(&format!(
        "{overdraft} --id {}",
        rejection["id"].as_str().unwrap()
    ));
    assert_eq!(retry.parse_json(), rejection);
    assert_eq!(cluster.read_balance(1), "1000000001.00");
}
