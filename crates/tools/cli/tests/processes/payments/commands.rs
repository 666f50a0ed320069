//! `transfer` with details, and `payment`.

use std::fs;

use serde_json::json;

use crate::support::{TestCluster, list_entries};

#[test]
fn carry_a_payment_to_the_payee_and_back_with_commands() {
    let cluster = TestCluster::start_cluster("");
    let run_as = |bank_id: u32, arguments: &str| {
        cluster.run_command(&format!("{arguments} --config bank-{bank_id}/bank.toml"))
    };
    let send = |options: &str| {
        run_as(
            1,
            &format!("transfer --from 1 --to 2 --amount 12.50 {options}"),
        )
    };
    let details = "--debtor-name Müller --creditor-iban fr1420041010050500013m02606 --remittance A --remittance B";
    send(details).expect_failure("--to-bank");
    send(&format!("--to-bank 3 {details}")).expect_failure("unknown_bank");
    send(&format!("--to-bank 2 --remittance {}", "x".repeat(141)))
        .expect_failure("invalid details");
    assert_eq!(
        run_as(2, "payment receiving answer").expect_success()["mode"],
        "answer"
    );

    let offer = send(&format!("--to-bank 2 --answer-timeout 60 {details}")).expect_pending();
    assert_eq!(offer["result"], "offered");
    let target = format!("{} --from-bank 1", offer["id"].as_str().unwrap());
    run_as(2, "payment key rotate").expect_success();
    let payment = run_as(2, &format!("payment get {target}")).expect_success();
    assert_eq!(
        json!([payment["state"], payment["amount"], payment["currency"]]),
        json!(["pending", "12.50", "EUR"])
    );
    let expected_details = json!({
        "debtor": { "name": "Müller" },
        "creditor": { "iban": "FR1420041010050500013M02606" },
        "remittance_information": ["A", "B"],
    });
    assert_eq!(payment["details"], expected_details);
    assert_eq!(
        run_as(1, &format!("payment get {target}")).expect_success(),
        payment
    );
    run_as(3, &format!("payment get {target}")).expect_failure("has no payment");
    run_as(2, &format!("payment return {target}")).expect_failure("is pending");
    for _ in 0..2 {
        assert_eq!(
            run_as(2, &format!("payment accept {target}")).expect_success()["state"],
            "settled"
        );
        run_as(1, &format!("payment recall {target} --reason dupl")).expect_success();
    }
    run_as(2, &format!("payment reject {target}")).expect_failure("has settled");
    let returns = [false, true].map(|is_repeat| {
        let result = run_as(
            2,
            &format!("payment return {target} --reason FOCR --amount 10"),
        )
        .expect_success();
        assert_eq!(result["is_repeat"], is_repeat);
        result
    });
    run_as(2, &format!("payment return {target}")).expect_failure("already been returned");
    assert_eq!(cluster.read_balance(2), "1000000002.50");
    let payment = run_as(
        1,
        &format!("payment get --record-index {}", payment["record_index"]),
    )
    .expect_success();
    assert_eq!(payment["return_id"], returns[0]["id"]);
    let entry = run_as(1, "statement 1").expect_success()["entries"][0].take();
    let lookup = run_as(1, &format!("lookup {}", offer["id"].as_str().unwrap())).expect_success();
    for answer in [&payment, &lookup] {
        assert_eq!(
            [&answer["end_record_index"], &answer["ended_at"]],
            [&entry["record_index"], &entry["executed_at"]]
        );
    }
    run_as(
        1,
        &format!(
            "receipt get --record-index {} --output end.json",
            payment["end_record_index"]
        ),
    )
    .expect_success();
    let proof = cluster
        .run_command("receipt verify end.json --genesis genesis.json")
        .expect_success();
    assert!(
        proof.to_string().contains(offer["id"].as_str().unwrap()),
        "{proof}"
    );

    fs::write(
        cluster.directory.get_root().join("details.json"),
        expected_details.to_string(),
    )
    .unwrap();
    let offer = send("--to-bank 2 --answer-timeout 60 --details details.json").expect_pending();
    let target = format!("{} --from-bank 1", offer["id"].as_str().unwrap());
    run_as(2, &format!("payment reject {target} --reason AC04")).expect_success();
    run_as(2, &format!("payment accept {target}")).expect_failure("it is refused");
    let payment = run_as(1, &format!("payment get {target}")).expect_success();
    assert_eq!(
        json!([payment["state"], payment["reason"], payment["details"]]),
        json!(["refused", "AC04", expected_details])
    );

    for path in list_entries(&cluster.directory.get_bank_directory(2)) {
        if path
            .file_name()
            .unwrap()
            .to_str()
            .unwrap()
            .starts_with("encryption-")
        {
            fs::remove_file(path).unwrap();
        }
    }
    run_as(2, "payment key setup").expect_failure("copy the encryption-*.key files");
    let payment = run_as(2, &format!("payment get {target}")).expect_success();
    assert!(
        payment["details_error"]
            .as_str()
            .unwrap()
            .contains("encryption-*.key"),
        "{payment}"
    );
}

/// Bank 1 pays from a machine that has missed the rotation of its encryption key.
#[test]
fn encrypt_the_copy_of_the_payer_to_its_listed_key() {
    let cluster = TestCluster::start_cluster("");
    let directory = cluster.directory.get_bank_directory(1);
    let stale_directory = directory.with_file_name("stale");
    fs::create_dir(&stale_directory).unwrap();
    for name in ["bank.key", "bank.toml"] {
        fs::copy(directory.join(name), stale_directory.join(name)).unwrap();
    }
    let run_in = |name: &str, arguments: &str| {
        let result = cluster.run_command(&format!("{arguments} --config {name}/bank.toml"));
        result.expect_success()
    };
    run_in("bank-1", "payment key rotate");
    let transfer = "transfer --from 1 --to 2 --to-bank 2 --amount 1 --remittance Rent";
    let id = run_in("stale", transfer)["id"].take();
    let lookup = format!("payment get {} --from-bank 1", id.as_str().unwrap());
    for (name, is_readable) in [("bank-1", true), ("bank-2", true), ("stale", false)] {
        let payment = run_in(name, &lookup);
        assert_eq!(payment["details"].is_object(), is_readable, "{payment}");
        run_in(
            name,
            &format!(
                "statement {} --output rows.csv",
                1 + u8::from(name == "bank-2")
            ),
        );
        let rows = cluster.read_file("rows.csv");
        let expected = if is_readable {
            "Rent"
        } else {
            "[details unavailable: "
        };
        assert!(rows.contains(expected), "{rows}");
    }
}
