//! No JSON has a number that JavaScript or jq would round.

use std::fs;

use serde_json::{Value, json};

use super::{Gateway, build_terms};
use crate::support::{TestCluster, run_command};

const FIRST_ACCOUNT: u64 = (1 << 53) + 1;
const SECOND_ACCOUNT: u64 = u64::MAX - 1;

fn has_inexact_number(value: &Value) -> bool {
    match value {
        Value::Number(number) => number.as_f64().unwrap().abs() >= 2_f64.powi(53),
        Value::Array(items) => items.iter().any(has_inexact_number),
        Value::Object(fields) => fields.values().any(has_inexact_number),
        _ => false,
    }
}

#[track_caller]
fn expect_exact_numbers(value: Value) -> Value {
    assert!(!has_inexact_number(&value), "{value}");
    value
}

#[test]
fn write_large_integers_as_strings_and_read_them_as_numbers_too() {
    let mut cluster = TestCluster::build_cluster(|directory, base_port| {
        let root = directory.get_root();
        let accounts = format!(
            "account_id,bank_id,currency,balance,credit_limit\n{FIRST_ACCOUNT},1,EUR,100,0\n{SECOND_ACCOUNT},2,EUR,100,0\n"
        );
        let accounts_file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&accounts_file, accounts).unwrap();
        let options = format!(
            "--banks 2 --accounts-file {} --parameter retention_bytes={FIRST_ACCOUNT}",
            accounts_file.path().display()
        );
        expect_exact_numbers(
            run_command(
                root,
                &format!("cluster init . --base-port {base_port} {options}"),
            )
            .expect_success(),
        );
        let text = fs::read_to_string(root.join("genesis.json")).unwrap();
        let mut genesis = expect_exact_numbers(serde_json::from_str(&text).unwrap());
        // As earlier releases wrote them.
        genesis["parameters"]["retention_bytes"] = json!(FIRST_ACCOUNT);
        genesis["banks"][1]["settlement_accounts"]["EUR"] = json!(SECOND_ACCOUNT);
        fs::write(root.join("genesis.json"), genesis.to_string()).unwrap();
    });
    cluster.restart_replicas(0..7);
    let check_command =
        |arguments: &str| expect_exact_numbers(cluster.run_command(arguments).expect_success());
    let check_file =
        |name: &str| expect_exact_numbers(serde_json::from_str(&cluster.read_file(name)).unwrap());

    check_command(&format!(
        "governance propose fund.json fund --account {FIRST_ACCOUNT} --amount 5 --currency EUR"
    ));
    let approvals = Vec::from_iter((0..5).map(|index| {
        check_command(&format!("governance approve fund.json --config replica-{index}/operator.toml --output {index}.json"));
        check_file(&format!("{index}.json"))
    }));
    let operator_gateway = Gateway::start_with_config(&cluster, "replica-0/operator.toml", "");
    let request = json!({ "proposal": check_file("fund.json"), "approvals": approvals });
    assert_eq!(
        operator_gateway.post_json("/v1/governance", &request).0,
        200
    );

    let check_bank_command =
        |arguments: String| check_command(&format!("{arguments} --config bank-1/bank.toml"));
    let account = check_bank_command(format!("account get {FIRST_ACCOUNT}"));
    assert_eq!(
        [&account["account_id"], &account["balance"]],
        [&json!(FIRST_ACCOUNT.to_string()), &json!("105.00")]
    );
    let transfer = check_bank_command(format!(
        "transfer --from {FIRST_ACCOUNT} --to {SECOND_ACCOUNT} --amount 1"
    ));
    let id = transfer["id"].as_str().unwrap();
    check_bank_command(format!("lookup {id}"));
    check_bank_command(format!("statement {FIRST_ACCOUNT}"));
    check_command("status --cluster .");
    check_command("archive status --config replica-0/replica.toml --wait 30");

    let gateway = Gateway::start_gateway(&cluster, 1, "");
    assert_eq!(
        gateway.post_write(
            "/v1/transfers",
            build_terms(FIRST_ACCOUNT, SECOND_ACCOUNT, "1")
        ),
        "ok"
    );
    let check_path = |path: &str| {
        let (status, body) = gateway.get_json(path);
        assert_eq!(status, 200, "path={path} body={body}");
        expect_exact_numbers(body)
    };
    let record = check_path(&format!("/v1/transfers/{id}"));
    check_path(&format!("/v1/receipts/{}", record["record_index"]));
    check_path(&format!("/v1/accounts/{FIRST_ACCOUNT}/statement"));
    check_path("/v1/banks/2/EUR");
    check_path("/openapi.json");
}
