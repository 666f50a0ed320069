//! The life of a customer's payment in JSON.

use serde_json::{Value, json};

use super::{Gateway, build_transfer, set_field};
use crate::support::{TestCluster, wait_until};

fn build_details() -> Value {
    json!({
        "end_to_end_id": "E-1", "debtor": { "name": "Zoë" }, "remittance_information": ["Rent"],
        "creditor": { "name": "Shop <Two>", "iban": "DE89370400440532013000" },
    })
}

/// Returns a request of bank 1, and the path of its payment.
fn build_payment(timeout_seconds: u32) -> (Value, String) {
    let mut request = set_field(build_transfer("8.50"), "details", build_details());
    (request["credit_bank_id"], request["timeout_seconds"]) = (2.into(), timeout_seconds.into());
    request["reference"] = "plain".into();
    let path = format!("/v1/payments/1/{}", request["id"].as_str().unwrap());
    (request, path)
}

/// Returns the HTTP status with the state, or else with the code of the problem.
fn describe_response((status, body): (u16, Value)) -> String {
    let name = body.get("state").or(body.get("code"));
    format!("{status} {}", name.and_then(Value::as_str).unwrap_or("ok"))
}

#[test]
fn answer_recall_and_return_a_payment_once() {
    let cluster = TestCluster::start_cluster("");
    let [payer, payee, second_payee, stranger] =
        [1, 2, 2, 3].map(|bank_id| Gateway::start_gateway(&cluster, bank_id, ""));
    let post = |gateway: &Gateway, path: &str, body: Value| {
        describe_response(gateway.post_json(path, &body))
    };
    let send = |request: &Value| post(&payer, "/v1/payments", request.clone());
    let mode = json!({ "mode": "answer" });
    assert_eq!(payee.post_json("/v1/receiving", &mode), (200, mode.clone()));
    assert_eq!(second_payee.get_json("/v1/receiving"), (200, mode));
    let mut events = payee.follow_feed("");

    let (request, path) = build_payment(60);
    assert_eq!(send(&request), "202 pending");
    let lookup_path = format!("/v1/transfers/{}", request["id"].as_str().unwrap());
    assert_eq!(payer.get_json(&lookup_path).1["write"]["status"], "unknown");
    assert_eq!(
        post(&payee, &format!("{path}/accept"), json!({ "amount": "1" })),
        "422 invalid_request"
    );
    assert_eq!(
        post(&payee, &format!("{path}/return"), json!({})),
        "409 not_settled"
    );
    for (gateway, action, expected) in [
        (&payee, "accept", "200 settled"),
        (&second_payee, "accept", "200 settled"),
        (&payee, "reject", "409 already_settled"),
        (&stranger, "return", "404 unknown_payment"),
        (&payee, "recall", "409 wrong_party"),
        (&payer, "recall", "200 ok"),
        (&payee, "refuse-recall", "200 ok"),
    ] {
        assert_eq!(
            post(gateway, &format!("{path}/{action}"), json!({})),
            expected,
            "action={action}"
        );
    }
    assert_eq!(send(&request), "200 settled");
    assert_eq!(payer.get_json(&lookup_path).1["write"]["status"], "applied");
    let mut changed = request.clone();
    changed["details"]["debtor"]["name"] = "Other".into();
    assert_eq!(send(&changed), "409 id_conflict");
    changed["details"]["creditor"]["iban"] = "DE89 3704".into();
    assert_eq!(send(&changed), "422 invalid_request");

    let return_path = format!("{path}/return");
    let returns = std::thread::scope(|scope| {
        let threads = [&payee, &second_payee].map(|gateway| {
            scope.spawn(|| gateway.post_json(&return_path, &json!({ "reason": "FOCR" })))
        });
        threads.map(|thread| thread.join().unwrap())
    });
    assert_eq!(
        (returns[0].0, &returns[0].1["payment"]),
        (200, &returns[1].1["payment"])
    );
    assert_eq!(
        payee.read_account(2, "balance"),
        stranger.read_account(3, "balance")
    );
    for gateway in [&payer, &payee] {
        let payment = gateway.get_json(&path).1;
        assert_eq!(
            (&payment["details"], &payment["return_id"]),
            (&build_details(), &returns[0].1["payment"]["id"])
        );
    }

    let (rejected, rejected_path) = build_payment(60);
    assert_eq!(send(&rejected), "202 pending");
    assert_eq!(
        post(
            &payee,
            &format!("{rejected_path}/reject"),
            json!({ "reason": "AC04" })
        ),
        "200 refused"
    );
    assert_eq!(send(&rejected), "409 already_refused");
    let (unanswered, _) = build_payment(1);
    wait_until("the offer expires", || {
        send(&unanswered) == "409 payment_expired"
    });

    for (event_type, parent) in [
        ("payment_offered", "payment"),
        ("transfer", "payment"),
        ("recall", "original"),
        ("recall_refused", "original"),
        ("transfer", "original"),
        ("payment_offered", "payment"),
        ("payment_refused", "payment"),
        ("payment_offered", "payment"),
        ("payment_expired", "payment"),
    ] {
        let event = events.next().unwrap().1;
        assert_eq!(
            (&event["type"], &event[parent]["details"]),
            (&json!(event_type), &build_details()),
            "{event}"
        );
    }
    let statement = payee.get_json("/v1/accounts/2/statement").1;
    let entry = &statement["first_page"]["entries"][0];
    assert_eq!(
        (&entry["reference"], &entry["details"]),
        (&json!("plain Rent"), &build_details())
    );
    let inbox = payee
        .get_json("/v1/inbox?cursor=0&types=pacs.008,camt.056")
        .1;
    let messages = inbox["messages"].as_array().unwrap();
    assert_eq!(
        Vec::from_iter(messages.iter().map(|message| &message["message_type"])),
        ["pacs.008", "camt.056", "pacs.008", "pacs.008"]
    );
    assert!(
        messages[0]["xml"]
            .as_str()
            .unwrap()
            .contains("<Nm>Shop &lt;Two&gt;</Nm>"),
        "{inbox}"
    );
    assert_eq!(payee.get_json("/v1/inbox?types=pain.001").0, 422);
}
