//! Postings of holds in another currency, and of holds that do not exist.

use serde_json::json;

use super::{Gateway, generate_id};
use crate::support::{TestCluster, wait_until};

#[test]
fn refuse_a_posting_in_another_currency_than_the_hold() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let (hold_id, posting_id) = (generate_id(), generate_id());
    let transfer = json!({ "debit_account": "1", "credit_account": "2", "amount": "50.00", "currency": "EUR" });
    let hold = json!({ "id": hold_id, "timeout_seconds": 600, "transfer": transfer });
    assert_eq!(gateway.post_write("/v1/holds", hold), "ok");
    let path = format!("/v1/holds/{}/post", hold_id.as_str().unwrap());
    let in_euros = json!({ "id": posting_id, "amount": "12.50", "currency": "EUR" });
    let in_yen = json!({ "id": posting_id, "amount": "1250", "currency": "JPY" });
    for (posting, expected) in [
        (&json!({ "currency": "JPY" }), "invalid_request"),
        (&in_yen, "invalid_request"),
        (&in_euros, "ok"),
        (&in_euros, "ok"),
        (&in_yen, "id_conflict"),
    ] {
        assert_eq!(
            gateway.post_write(&path, posting.clone()),
            expected,
            "{posting}"
        );
    }
}

#[test]
fn report_a_conflict_for_a_posting_id_in_another_currency() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let (in_euros, in_dollars, in_yen) = (("12.50", "EUR"), ("12.50", "USD"), ("1250", "JPY"));
    for (first_terms, first_result, other_terms) in [
        (in_euros, "ok", [in_dollars, in_yen]),
        (in_dollars, "currency_mismatch", [in_yen, in_euros]),
    ] {
        let [hold_id, id] = [(); 2].map(|()| heronfield_client::WriteId::generate_unique().id);
        let config = "--config bank-1/bank.toml";
        let creation = format!(
            "hold create --from 1 --to 2 --amount 50 --expires-in 600 --id {hold_id} {config}"
        );
        cluster.run_command(&creation).expect_success();
        let post_hold = |(amount, currency): (&str, &str)| {
            let command = format!(
                "hold post {hold_id} --amount {amount} --currency {currency} --id {id} {config}"
            );
            cluster.run_command(&command).parse_json()["result"].clone()
        };
        assert_eq!(post_hold(first_terms), first_result);
        for terms in other_terms {
            assert_eq!(post_hold(terms), "id_conflict", "terms={terms:?}");
        }
        assert_eq!(post_hold(first_terms), first_result);
        // The gateway has the same digest.
        let path = format!("/v1/holds/{hold_id}/post");
        let posting = json!({ "id": id, "amount": "12.50", "currency": "EUR" });
        let expected = if first_terms == in_euros {
            "ok"
        } else {
            "id_conflict"
        };
        assert_eq!(gateway.post_write(&path, posting), expected);
    }
}

#[test]
fn reject_a_partial_posting_of_an_unknown_hold_for_good() {
    let cluster = TestCluster::start_cluster("");
    let [hold_id, id] = [(); 2].map(|()| heronfield_client::WriteId::generate_unique().id);
    let config = "--config bank-1/bank.toml";
    let expect_rejection = || {
        let result = cluster.run_command(&format!(
            "hold post {hold_id} --amount 1 --currency EUR --id {id} {config}"
        ));
        assert_eq!(result.expect_failure("unknown_hold").exit_code, Some(1));
    };
    expect_rejection();
    expect_rejection();
    let creation =
        format!("hold create --from 1 --to 2 --amount 4 --expires-in 600 --id {hold_id} {config}");
    cluster.run_command(&creation).expect_success();
    expect_rejection();
}

#[test]
fn guess_no_currency_of_an_unknown_hold_or_account() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let hold_id = generate_id().as_str().unwrap().to_owned();
    for (command, path, mut body, expected_result) in [
        (
            format!("hold post {hold_id}"),
            format!("/v1/holds/{hold_id}/post"),
            json!({}),
            "unknown_hold",
        ),
        (
            "transfer --from 9999 --to 1".to_owned(),
            "/v1/transfers".to_owned(),
            json!({ "debit_account": "9999", "credit_account": "1" }),
            "unknown_account",
        ),
    ] {
        let id = heronfield_client::WriteId::generate_unique().id;
        let command = format!("{command} --amount 10 --id {id} --config bank-1/bank.toml");
        let refusal = cluster.run_command(&command);
        (body["id"], body["amount"], body["currency"]) = (json!(id), json!("10"), json!("JPY"));
        assert_eq!(gateway.post_write(&path, body), expected_result);
        assert_eq!(refusal.expect_failure("pass --currency").exit_code, Some(1));
        cluster.run_command(&command).expect_failure(&format!(
            "an earlier write with this id has the result {expected_result}"
        ));
        let repeat = cluster.run_command(&format!("{command} --currency JPY"));
        assert_eq!(repeat.parse_json()["result"], expected_result);
    }
}

#[test]
fn describe_the_write_of_a_partial_posting_during_an_outage() {
    let mut cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "--timeout 1");
    cluster.kill_replicas(0..3);
    let path = format!("/v1/holds/{}/post", generate_id().as_str().unwrap());
    let posting = json!({ "id": generate_id(), "amount": "1.00", "currency": "EUR" });
    let (_, problem) = gateway.post_json(&path, &posting);
    assert_eq!(problem["write"]["id"], posting["id"], "{problem}");
    assert_eq!(problem["write"]["status"], "unknown");
}

#[test]
fn show_the_reference_of_a_hold_to_its_receiver() {
    let cluster = TestCluster::start_cluster("");
    let creation =
        "hold create --from 1 --to 2 --amount 4 --expires-in 600 --reference invoice-2291";
    cluster
        .run_command(&format!("{creation} --config bank-1/bank.toml"))
        .expect_success();
    let gateway = Gateway::start_gateway(&cluster, 2, "");
    let (_, event) = gateway.follow_feed("?cursor=0").next().unwrap();
    assert_eq!(event["reference"], "invoice-2291", "{event}");
}

#[test]
fn report_how_a_hold_ended_through_the_gateway_and_the_commands() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let run_hold = |arguments: String| {
        cluster.run_command(&format!("hold {arguments} --config bank-1/bank.toml"))
    };
    for (timeout, ending, expected) in [
        ("600", Some("post"), "hold_posted"),
        ("600", Some("void"), "hold_voided"),
        ("0.001", None, "hold_expired"),
    ] {
        let hold_id = heronfield_client::WriteId::generate_unique().id;
        run_hold(format!(
            "create --from 1 --to 2 --amount 4 --expires-in {timeout} --id {hold_id}"
        ))
        .expect_success();
        if let Some(ending) = ending {
            run_hold(format!("{ending} {hold_id}")).expect_success();
        }
        wait_until("the hold has ended", || {
            run_hold(format!("get {hold_id}")).exit_code == Some(1)
        });
        for subcommand in ["get", "post", "void"] {
            run_hold(format!("{subcommand} {hold_id}")).expect_failure(expected);
        }
        let (status, problem) = gateway.get_json(&format!("/v1/holds/{hold_id}"));
        assert_eq!((status, problem["code"].as_str()), (404, Some(expected)));
        for action in ["post", "void"] {
            assert_eq!(
                gateway.post_write(&format!("/v1/holds/{hold_id}/{action}"), json!({})),
                expected
            );
        }
    }
}
