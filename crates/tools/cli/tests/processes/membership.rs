//! A bank's accounts, holds, groups and keys, and the operators' governance.

use std::fs;

use serde_json::{Value, json};

use crate::support::{CommandResult, TestCluster, wait_until};

const HOLD_ID: &str = "--id 8a562c67-ca16-48ba-b074-65581be6f011 --created-at 2026-01-31T16:00:00Z";

#[track_caller]
fn run_as_bank(cluster: &TestCluster, bank_id: u32, arguments: &str) -> CommandResult {
    cluster.run_command(&format!("{arguments} --config bank-{bank_id}/bank.toml"))
}

/// Writes the proposal `name` and five operators' approvals, and returns the command that submits them.
pub fn approve_action(cluster: &TestCluster, name: &str, action: &str) -> String {
    cluster
        .run_command(&format!("governance propose {name}.json {action}"))
        .expect_success();
    (0..5).fold(
        format!("governance submit --config replica-6/operator.toml {name}.json"),
        |submit, index| {
            let options = format!("--config replica-{index}/operator.toml --output {name}.{index}");
            cluster
                .run_command(&format!("governance approve {name}.json {options}"))
                .expect_success();
            format!("{submit} {name}.{index}")
        },
    )
}

pub fn enact_action(cluster: &TestCluster, name: &str, action: &str) {
    cluster
        .run_command(&approve_action(cluster, name, action))
        .expect_success();
}

fn get_text(result: &Value, name: &str) -> String {
    result[name].as_str().unwrap().to_owned()
}

#[test]
fn open_block_and_close_account() {
    let cluster = TestCluster::start_cluster("");
    let (credit, debit) = (
        "transfer --from 1 --to 900 --amount 5",
        "transfer --from 900 --to 1 --amount 5",
    );
    for (arguments, expected_result) in [
        ("account open 900 --currency EUR", "ok"),
        ("account block 900 --only debits", "ok"),
        (credit, "ok"),
        (debit, "account_blocked"),
        ("account block 900", "ok"),
        (credit, "account_blocked"),
        ("account close 900", "account_not_empty"),
        ("account unblock 900", "ok"),
        (debit, "ok"),
        ("account close 900", "ok"),
        (credit, "account_closed"),
    ] {
        assert_eq!(
            run_as_bank(&cluster, 1, arguments).parse_json()["result"],
            expected_result,
            "{arguments}"
        );
    }
    assert_eq!(
        run_as_bank(&cluster, 1, "account position EUR").expect_success()["position"],
        "50000000000.00"
    );
}

#[test]
fn post_part_of_hold_once_and_void_another() {
    let cluster = TestCluster::start_cluster("");
    let create_hold = || {
        get_text(
            &run_as_bank(
                &cluster,
                1,
                "hold create --from 1 --to 2 --amount 100 --expires-in 600",
            )
            .expect_success(),
            "id",
        )
    };
    let (posted_id, voided_id) = (create_hold(), create_hold());
    assert_eq!(
        run_as_bank(&cluster, 1, &format!("hold get {posted_id}")).expect_success()["amount"],
        "100.00"
    );
    assert_eq!(
        run_as_bank(&cluster, 1, "account get 1").expect_success()["held"],
        "200.00"
    );

    let post = format!("hold post {posted_id} --amount 80.50 {HOLD_ID}");
    assert_eq!(
        run_as_bank(&cluster, 1, &post).expect_success(),
        run_as_bank(&cluster, 1, &post).expect_success()
    );
    run_as_bank(&cluster, 1, &format!("hold void {voided_id}")).expect_success();
    run_as_bank(&cluster, 1, &format!("hold post {voided_id}")).expect_failure("hold_voided");
    let account = run_as_bank(&cluster, 1, "account get 1").expect_success();
    assert_eq!(
        json!([&account["balance"], &account["held"]]),
        json!(["999999919.50", "0.00"])
    );
}

#[test]
fn settle_group_only_with_consent_of_debited_bank() {
    let cluster = TestCluster::start_cluster("");
    let legs = "debit_account,credit_account,amount,currency,hold_id\n1,2,10,EUR,\n6,5,3,EUR,8a562c67-ca16-48ba-b074-65581be6f011\n";
    fs::write(cluster.directory.get_root().join("legs.csv"), legs).unwrap();
    run_as_bank(&cluster, 1, "transfer-group legs.csv").expect_failure("consent_missing");
    assert_eq!(cluster.read_balance(2), "1000000000.00");
    run_as_bank(
        &cluster,
        2,
        &format!(
            "hold create --from 6 --to 5 --amount 3 --expires-in 600 --group legs.csv {HOLD_ID}"
        ),
    )
    .expect_success();
    run_as_bank(&cluster, 1, "transfer-group legs.csv").expect_success();
    assert_eq!(
        [2, 5].map(|account_id| cluster.read_balance(account_id)),
        ["1000000010.00", "1000000003.00"]
    );
}

#[test]
fn fund_once_with_five_approvals() {
    let cluster = TestCluster::start_cluster("");
    let submit = approve_action(
        &cluster,
        "fund",
        "fund --account 1 --amount 50 --currency EUR",
    );
    cluster
        .run_command(&submit.replace("fund.4", "fund.3"))
        .expect_failure("4 different operators have approved, 5 are required");
    cluster
        .run_command("governance approve fund.json --config bank-1/bank.toml --output x")
        .expect_failure("not an operator's key");
    let path = cluster.directory.get_root().join("fund.json");
    let proposal = fs::read_to_string(&path).unwrap();
    fs::write(&path, proposal.replace("\"50\"", "\"5000\"")).unwrap();
    cluster
        .run_command(&submit)
        .expect_failure("not an operator's approval of this proposal");

    fs::write(&path, proposal).unwrap();
    assert_eq!(
        cluster.run_command(&submit).expect_success(),
        cluster.run_command(&submit).expect_success()
    );
    assert_eq!(cluster.read_balance(1), "1000000050.00");
}

#[test]
fn admit_bank_that_then_rotates_its_key() {
    let cluster = TestCluster::start_cluster("");
    let [old_key, new_key] = ["bank-9", "next"].map(|directory| {
        cluster
            .run_command(&format!("keys bank {directory} --bank-id 9"))
            .expect_success();
        get_text(
            &cluster
                .run_command(&format!("keys show {directory}/bank.key"))
                .expect_success(),
            "public_key",
        )
    });
    enact_action(
        &cluster,
        "admit",
        &format!("admit-bank --bank-id 9 --public-key {old_key}"),
    );
    let fingerprint = get_text(
        &cluster
            .run_command("genesis show genesis.json")
            .expect_success(),
        "fingerprint",
    );
    let addresses = cluster.fetch_addresses();
    for directory in ["bank-9", "next"] {
        let options = format!(
            "--bank-id 9 --genesis genesis.json --fingerprint {fingerprint} --addresses {addresses}"
        );
        cluster
            .run_command(&format!("bank init {directory} {options}"))
            .expect_success();
    }
    run_as_bank(&cluster, 9, "account open 900 --currency EUR").expect_success();
    enact_action(
        &cluster,
        "limit",
        "set-credit-limit --account 900 --amount 20 --currency EUR",
    );

    let proof = run_as_bank(&cluster, 9, "bank prove-key next/bank.key").expect_success();
    assert_eq!(proof["public_key"], new_key);
    run_as_bank(&cluster, 9, "bank add-key next/bank.key").expect_success();
    cluster
        .run_command(&format!(
            "bank retire-key {old_key} --overlap 0 --config next/bank.toml"
        ))
        .expect_success();
    wait_until("the old key is refused", || {
        run_as_bank(&cluster, 9, "account get 900 --timeout 1").exit_code == Some(1)
    });
    let transfer = "transfer --from 900 --to 1 --amount 10 --config next/bank.toml";
    cluster.run_command(transfer).expect_success();
    enact_action(
        &cluster,
        "suspend",
        "set-suspended --bank-id 9 --suspended true",
    );
    cluster
        .run_command(transfer)
        .expect_failure("bank_suspended");
}

#[test]
fn name_the_action_and_subject_of_each_change_in_the_feed() {
    let cluster = TestCluster::start_cluster("");
    let cases = [
        (
            "set-suspended --bank-id 1 --suspended true",
            "suspend_bank",
            json!({ "bank_id": 1 }),
        ),
        (
            "set-suspended --bank-id 1 --suspended false",
            "reinstate_bank",
            json!({ "bank_id": 1 }),
        ),
        (
            "set-quotas --bank-id 1 --account-quota 7 --hold-quota 8",
            "set_quotas",
            json!({ "bank_id": 1, "account_quota": 7, "hold_quota": 8 }),
        ),
        (
            "set-credit-limit --account 1 --amount 20 --currency EUR",
            "set_credit_limit",
            json!({ "bank_id": 1, "account_id": "1", "amount": "20.00", "currency": "EUR" }),
        ),
    ];
    for (arguments, action, _) in &cases {
        enact_action(&cluster, action, arguments);
    }
    let feed = run_as_bank(&cluster, 1, "feed").stdout;
    let events = feed
        .lines()
        .map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let changes = events.filter_map(|event| Some(json!([event.get("action")?, event["subject"]])));
    assert_eq!(
        Vec::from_iter(changes),
        cases.map(|(_, action, subject)| json!([action, subject]))
    );
}
