//! The ids of ISO 20022 messages and entries after a lossy reset, which reuses record indexes.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_client::payments::{NewPayment, PaymentError};
use heronfield_client::{WriteId, generate_undated_id};
use heronfield_protocol::*;
use pollster::block_on;
use serde_json::{Value, json};

use super::{create_backup, reset_stopped_cluster, reset_view, restore_backup};
use crate::gateway::Gateway;
use crate::submit::list_values;
use crate::support::{IsoPayment, TestCluster};

const PAYMENT_COUNT: usize = 6;

/// Returns what identifies bank 2's payments in the inbox, its files and both statements, each kind under its own prefix.
fn list_identifiers(cluster: &TestCluster) -> BTreeSet<String> {
    let run_command = |command: &str| {
        let result = cluster.run_command(&format!("{command} --config bank-2/bank.toml"));
        result.expect_success();
        result.stdout
    };
    run_command("statement 2 --format camt053 --output period.xml");
    run_command("day-statement --intraday --output day.xml");
    let (mut documents, mut identifiers) = (String::new(), BTreeSet::new());
    for line in run_command("inbox --output-directory inbox").lines() {
        let message: Value = serde_json::from_str(line).unwrap();
        if let Some(message_type) = message["message_type"].as_str() {
            let path = format!("inbox/{}.{message_type}.xml", message["record_id"]);
            documents += &cluster.read_file(&path);
            identifiers.insert(path);
        }
    }
    let [period, day] = ["period.xml", "day.xml"].map(|name| cluster.read_file(name));
    for (source, document, name) in [
        ("inbox", &documents, "MsgId"),
        ("inbox", &documents, "AcctSvcrRef"),
        ("period", &period, "NtryRef"),
        ("period", &period, "AcctSvcrRef"),
        ("day", &day, "NtryRef"),
    ] {
        let values = list_values(document, name);
        assert!(values.len() >= PAYMENT_COUNT, "{source}/{name}={values:?}");
        identifiers.extend(
            values
                .iter()
                .map(|value| format!("{source}/{name}/{value}")),
        );
    }
    identifiers
}

fn send_payments(cluster: &TestCluster) {
    for _ in 0..PAYMENT_COUNT {
        let options = "--from 1 --to 2 --to-bank 2 --amount 1.00 --remittance Rent";
        let result = cluster.run_command(&format!("transfer {options} --config bank-1/bank.toml"));
        result.expect_success();
    }
}

#[test]
fn reuse_no_message_id_or_entry_reference_of_a_dropped_record() {
    let mut cluster = TestCluster::start_cluster("");
    let set_up = "payment key setup --config bank-2/bank.toml";
    cluster.run_command(set_up).expect_success();
    send_payments(&cluster);
    let kept = list_identifiers(&cluster);
    create_backup(&mut cluster);
    send_payments(&cluster);
    let earlier = list_identifiers(&cluster);
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    send_payments(&cluster);
    let later = list_identifiers(&cluster);
    assert_eq!(&earlier & &later, kept);
    assert_eq!(later.len(), earlier.len());
}

#[test]
fn confirm_no_payment_by_the_message_id_of_another_history() {
    let mut cluster = TestCluster::start_cluster("");
    reset_view(&mut cluster);
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 0, &["ACSC"]);
    let inbox = cluster
        .run_command("inbox --config bank-2/bank.toml")
        .stdout;
    let message: Value = serde_json::from_str(inbox.lines().next().unwrap()).unwrap();
    // A dropped record with this index had its index as its id.
    for (field, expected) in [("record_id", true), ("record_index", false)] {
        let request = IsoPayment::FIRST
            .format_status_request(false)
            .replace("M-1", &format!("HF-{}-pacs.008", message[field]));
        let summary = cluster.submit_content("request.xml", &request).parse_json();
        let report = cluster.read_file(summary["result_file"].as_str().unwrap());
        assert_eq!(report.contains("ACSC"), expected, "field={field} {report}");
    }
}

/// An answer by key states nothing else of the offer.
#[test]
fn accept_by_key_no_offer_that_was_resent_with_other_terms() {
    check_acceptance_of_resent_offer(5);
}

#[test]
fn accept_by_key_no_offer_after_a_reset_under_rules_4() {
    check_acceptance_of_resent_offer(4);
}

fn check_acceptance_of_resent_offer(rules_version: u32) {
    let mut cluster = TestCluster::start_cluster(&format!("--rules-version {rules_version}"));
    let set_mode = "payment receiving answer --config bank-2/bank.toml";
    cluster.run_command(set_mode).expect_success();
    create_backup(&mut cluster);
    let write_id = WriteId::generate_unique();
    let send_offer = |cluster: &TestCluster, write_id, amount| {
        let transfer = Transfer {
            debit_account: AccountId(1),
            credit_account: AccountId(2),
            amount,
            currency: None,
            reference: Reference::default(),
        };
        let payment = NewPayment {
            timeout: Duration::from_secs(60),
            ..NewPayment::new(write_id, transfer, BankId(2))
        };
        block_on(cluster.connect_bank(1).send_payment(payment)).unwrap();
    };
    send_offer(&cluster, write_id, Amount(100_000));
    let key = PaymentKey {
        debit_bank_id: BankId(1),
        id: write_id.id,
    };
    let payee = cluster.connect_bank(2);
    let target = format!("{} --from-bank 1 --config bank-2/bank.toml", key.id);
    let read_expiry = |cluster: &TestCluster| {
        let offer = cluster.run_command(&format!("payment get {target}"));
        offer.expect_success()["expires_at"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let dropped_expiry = read_expiry(&cluster);
    block_on(payee.get_payment(key)).unwrap();
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    let gateway = Gateway::start_gateway(&cluster, 2, "");
    send_offer(&cluster, write_id, Amount(100));
    let result = block_on(payee.accept_payment(key));
    assert_eq!(result, Err(PaymentError::AmbiguousOffer));
    let path = format!("/v1/payments/1/{}/accept", key.id);
    for body in [json!({}), json!({ "expires_at": dropped_expiry })] {
        let (status, problem) = gateway.post_json(&path, &body);
        assert_eq!((status, &problem["code"]), (409, &json!("ambiguous_offer")));
    }
    let accept_offer =
        |options: &str| cluster.run_command(&format!("payment accept {target} {options}"));
    accept_offer("").expect_failure("a view reset has dropped");

    let option = format!("--expires-at {}", read_expiry(&cluster));
    assert_eq!(accept_offer(&option).expect_success()["state"], "settled");
    assert_eq!(gateway.post_json(&path, &json!({})).1["state"], "settled");
    assert_eq!(cluster.read_balance(2), "1000000001.00");

    // Only rules 5 can tell that a UUIDv7 is newer than the reset.
    let undated_id = WriteId {
        id: generate_undated_id(),
        created_at: Timestamp::read_clock(),
    };
    let postdated_id = WriteId {
        id: "7fffffff-0000-7000-8000-000000000000".parse().unwrap(),
        ..undated_id
    };
    for (write_id, is_accepted) in [
        (undated_id, false),
        (postdated_id, false),
        (WriteId::generate_unique(), rules_version == 5),
    ] {
        send_offer(&cluster, write_id, Amount(100));
        let path = format!("/v1/payments/1/{}", write_id.id);
        let body = json!({ "expires_at": gateway.get_json(&path).1["expires_at"] });
        let statuses =
            [json!({}), body].map(|body| gateway.post_json(&format!("{path}/accept"), &body).0);
        assert_eq!(statuses, [if is_accepted { 200 } else { 409 }, 200]);
    }
}
