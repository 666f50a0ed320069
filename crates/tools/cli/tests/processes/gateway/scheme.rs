//! The scheme's delegates, through the commands, the gateway and the SDK.

use std::collections::BTreeMap;
use std::thread;

use heronfield_client::{BankConfig, Client, QueryError, WriteId};
use heronfield_protocol::{
    AccountId, Amount, BankId, Command, Currency, PositionList, Reference, ResultCode, Transfer,
};
use pollster::block_on;
use serde_json::{Value, json};

use super::{Gateway, build_terms, set_field};
use crate::membership::enact_action;
use crate::support::{ACCOUNT_COUNT, BANK_COUNT, Load, OPENING_BALANCE, TestCluster, wait_until};

/// Sets the delegate `role` up in the directory of that name, as the documentation does.
fn delegate_role(cluster: &TestCluster, delegate_id: u32, role: &str, options: &str) {
    let run_command = |arguments: String| cluster.run_command(&arguments).expect_success();
    run_command(format!("keys bank {role} --bank-id {delegate_id}"));
    let shown = run_command(format!("keys show {role}/bank.key"));
    let action = format!(
        "delegate --delegate-id {delegate_id} --public-key {} --role {role} --expires-at 2100-01-01T00:00:00Z {options}",
        shown["public_key"].as_str().unwrap()
    );
    enact_action(cluster, role, &action);
    let fingerprint = cluster.connect_bank(1).get_genesis().compute_cluster_id();
    run_command(format!(
        "bank init {role} --bank-id {delegate_id} --genesis genesis.json --fingerprint {fingerprint} --addresses {}",
        cluster.fetch_addresses()
    ));
}

fn start_delegated_cluster() -> TestCluster {
    let cluster = TestCluster::start_cluster("");
    delegate_role(&cluster, 9001, "supervisor", "");
    delegate_role(&cluster, 9002, "controller", "");
    delegate_role(
        &cluster,
        9003,
        "funder",
        "--daily-limit 1000 --currency EUR",
    );
    cluster
}

fn read_positions(supervisor: &Client) -> PositionList {
    let mut list = None;
    wait_until("the positions are read", || {
        list = block_on(supervisor.list_positions(Currency::EUR, 0)).ok();
        list.is_some()
    });
    let list = list.unwrap();
    let sum: i128 = list.positions.iter().map(|position| position.balance).sum();
    assert_eq!(
        (list.positions.len(), sum),
        (BANK_COUNT as usize, -list.issuance_balance)
    );
    list
}

/// Replays the supervisor's feed, and compares the balances with each of `lists` at its position.
/// Returns the sequence of the last debit of bank 1.
fn verify_feed(supervisor: &Client, lists: &[PositionList]) -> u64 {
    let opening_balance =
        i128::from(OPENING_BALANCE) * i128::from(ACCOUNT_COUNT / u64::from(BANK_COUNT));
    let (mut changes, mut last_debit) = (BTreeMap::<BankId, i128>::new(), 0);
    let (mut feed, mut lists) = (supervisor.open_feed(Some(0)), lists.iter().peekable());
    while lists.peek().is_some() {
        let page = match block_on(feed.read_page()) {
            Err(error) if QueryError::is_transient(error) => continue,
            result => result.unwrap(),
        };
        for (record_index, record) in page.entries.iterate_records() {
            while let Some(list) = lists.next_if(|list| list.record_count <= record_index) {
                for position in list.positions.iter() {
                    let change = changes.get(&position.bank_id).unwrap_or(&0);
                    assert_eq!(
                        position.balance,
                        opening_balance + change,
                        "sequence={}",
                        list.sequence
                    );
                }
            }
            if let Some(movement) = record.get_movement() {
                *changes.entry(movement.debit_bank_id).or_default() -=
                    i128::from(movement.amount.0);
                *changes.entry(movement.credit_bank_id).or_default() +=
                    i128::from(movement.amount.0);
                if movement.debit_bank_id == BankId(1) {
                    last_debit = record.sequence;
                }
            }
        }
    }
    last_debit
}

/// Sends transfers of bank 1 until one is `bank_restricted`.
fn pay_until_restricted(client: &Client) {
    wait_until("a transfer is restricted", || {
        let transfer = Command::Transfer(Transfer {
            debit_account: AccountId(1),
            credit_account: AccountId(2),
            amount: Amount(1),
            currency: None,
            reference: Reference::default(),
        });
        let writes = [(); 200].map(|()| WriteId::generate_unique().build_write(transfer.clone()));
        let answers = block_on(client.execute_batch(&writes));
        answers
            .iter()
            .flatten()
            .any(|outcome| outcome.result == ResultCode::BankRestricted)
    });
}

#[test]
fn supervise_and_restrict_under_load_through_restarts() {
    let mut cluster = start_delegated_cluster();
    let config = BankConfig::load_file(cluster.directory.get_root().join("supervisor/bank.toml"));
    let (supervisor, load) = (
        Client::connect_bank(&config.unwrap()).unwrap(),
        Load::start_load(&cluster),
    );
    let funding = "scheme fund --account 3 --amount 400 --currency EUR --config funder/bank.toml";
    let leader_index = cluster.wait_for_leader().index;
    let mut lists = Vec::new();
    for step in 0..60 {
        match step {
            10 => drop(cluster.run_command(funding).expect_success()),
            20 => cluster.kill_replicas([leader_index]),
            40 => cluster.restart_replicas([leader_index]),
            _ => load.wait_for_transfers(64),
        }
        lists.push(read_positions(&supervisor));
    }
    load.stop_transfers();
    let restriction = thread::scope(|scope| {
        scope.spawn(|| pay_until_restricted(&cluster.connect_bank(1)));
        cluster
            .run_command("scheme restrict 1 debits --config controller/bank.toml")
            .expect_success()
    });
    cluster.kill_replicas(0..7);
    cluster.restart_replicas(0..7);
    pay_until_restricted(&cluster.connect_bank(1));
    lists.push(read_positions(&supervisor));
    // This record follows the last list, and so ends the replay.
    cluster.run_command(funding).expect_success();
    assert!(verify_feed(&supervisor, &lists) < restriction["sequence"].as_u64().unwrap());
    assert_eq!(
        lists[60].issuance_balance,
        lists[0].issuance_balance - 40_000
    );
}

fn get_last_event(gateway: &Gateway) -> Value {
    let mut page = gateway.get_json("/v1/feed-pages?cursor=0").1;
    page["events"].as_array_mut().unwrap().pop().unwrap()
}

/// Known issue: `CancelId` needs the role `pay`.
#[test]
#[should_panic(expected = "status=403")]
fn resolve_the_id_of_a_funder() {
    let cluster = TestCluster::start_cluster("");
    delegate_role(
        &cluster,
        9003,
        "funder",
        "--daily-limit 1000 --currency EUR",
    );
    let funder = Gateway::start_with_config(&cluster, "funder/bank.toml", "");
    let path = format!("/v1/transfers/{}/resolve", WriteId::generate_unique().id);
    let (status, body) = funder.post_json(&path, &json!({}));
    assert!(status == 200, "status={status} body={body}");
}

#[test]
fn resolve_a_failing_bank_through_gateways() {
    let cluster = start_delegated_cluster();
    let [supervisor, controller, funder, bank] = ["supervisor", "controller", "funder", "bank-1"]
        .map(|name| Gateway::start_with_config(&cluster, &format!("{name}/bank.toml"), ""));
    let payment = set_field(build_terms(1, 2, "5"), "credit_bank_id", 2);
    let payment = set_field(
        payment,
        "details",
        json!({ "remittance_information": ["secret"] }),
    );
    assert_eq!(
        bank.post_json(
            "/v1/payments",
            &set_field(payment, "id", super::generate_id())
        )
        .0,
        200
    );
    let event = get_last_event(&supervisor);
    assert_eq!(event["transfer"]["amount"], "5.00");
    assert!(!event.to_string().contains("secret"), "{event}");
    assert_eq!(
        supervisor
            .get_json(&format!("/v1/receipts/{}", event["record_index"]))
            .0,
        200
    );

    let build_funding = |action: &str, amount: &str| json!({ "action": action, "account_id": "1", "amount": amount, "currency": "EUR", "reference": "T2-4711" });
    let hold = json!({ "timeout_seconds": 3600, "transfer": build_terms(1, 2, "70") });
    let restriction = json!({ "bank_id": 1, "movements": "debits" });
    for (gateway, path, body, expected) in [
        (
            &funder,
            "/v1/scheme/fundings",
            build_funding("fund", "600"),
            "ok",
        ),
        (
            &funder,
            "/v1/scheme/fundings",
            build_funding("fund", "1000.01"),
            "limit_exceeded",
        ),
        (
            &bank,
            "/v1/scheme/fundings",
            build_funding("fund", "1"),
            "missing_role",
        ),
        (&bank, "/v1/holds", hold, "ok"),
        (
            &supervisor,
            "/v1/scheme/restrictions",
            restriction.clone(),
            "missing_role",
        ),
        (&controller, "/v1/scheme/restrictions", restriction, "ok"),
        (
            &bank,
            "/v1/transfers",
            build_terms(1, 2, "1"),
            "bank_restricted",
        ),
        (
            &funder,
            "/v1/scheme/fundings",
            build_funding("defund", "1"),
            "bank_restricted",
        ),
    ] {
        assert_eq!(gateway.post_write(path, body), expected, "path={path}");
    }
    assert_eq!(get_last_event(&bank)["subject"]["delegate_id"], 9002);
    let entries = &supervisor.get_json("/v1/accounts/1/statement").1["first_page"]["entries"];
    assert_eq!(entries[1]["reference"], "T2-4711", "{entries}");
    assert_eq!(
        supervisor.get_json("/v1/holds?bank_id=1").1["holds"][0]["amount"],
        "70.00"
    );
    for path in [
        "/v1/scheme/positions?currency=EUR",
        "/v1/accounts?bank_id=2",
        "/v1/accounts/2",
    ] {
        let statuses = [&supervisor, &funder, &bank].map(|gateway| gateway.get_json(path).0);
        assert_eq!(statuses, [200, 403, 403], "path={path}");
    }
    let position = &controller.get_json("/v1/scheme/positions?currency=EUR").1["positions"][0];
    assert_eq!(
        json!([position["balance"], position["held"]]),
        json!(["50000000595.00", "70.00"])
    );
    assert!(
        position["status"]["debit_restriction_lapses_at"].is_string(),
        "{position}"
    );

    enact_action(
        &cluster,
        "confirmation",
        "set-restriction --bank-id 1 --debits true --credits false",
    );
    assert_eq!(
        get_last_event(&bank)["approvers"].as_array().unwrap().len(),
        5
    );
    enact_action(&cluster, "release", "release-holds --bank-id 1");
    let listed = cluster.run_command("scheme positions EUR --config replica-0/operator.toml");
    let position = &listed.expect_success()["positions"][0];
    let status = json!({ "is_suspended": false, "is_debit_restricted": true, "is_credit_restricted": false });
    assert_eq!(
        (&position["held"], &position["status"]),
        (&json!("0.00"), &status)
    );
    assert_eq!(bank.get_json("/v1/banks/1/EUR").1["status"], status);
    enact_action(
        &cluster,
        "lifting",
        "set-restriction --bank-id 1 --debits false --credits false",
    );
    assert_eq!(
        bank.post_write("/v1/transfers", build_terms(1, 2, "1")),
        "ok"
    );
    let delegates = cluster
        .run_command("scheme delegates --config funder/bank.toml")
        .expect_success();
    assert_eq!(
        delegates["delegates"][2]["daily_limit"]["amount"],
        "1000.00"
    );
    assert_eq!(
        funder.get_json("/v1/scheme/delegates").1["delegates"][1],
        delegates["delegates"][1]
    );
}
