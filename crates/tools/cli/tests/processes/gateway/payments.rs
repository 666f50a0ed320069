//! The life of a customer's payment in JSON.

use heronfield_client::WriteId;
use heronfield_client::payments::NewPayment;
use heronfield_iso20022::PaymentDetails;
use heronfield_protocol::{AccountId, Amount, BankId, ResultCode, Transfer};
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

/// Every three bytes of these details become about 250 in a message.
#[test]
fn deliver_details_of_the_largest_expansion_in_bounded_pages() {
    const PAYMENT_COUNT: usize = 80;
    let cluster = TestCluster::start_cluster("");
    let empty = PaymentDetails::from_summary(&Default::default())
        .unwrap()
        .encode_bytes();
    // The last two bytes are the empty transaction. It gets 60 nested `Dbtr` around many `Nm` of one letter.
    let (start, [name, _]) = empty.split_last_chunk().unwrap();
    let details = [
        start,
        &[name | 1],
        &[77; 60],
        &[88, 3, b'x'].repeat(2600),
        &[0; 61],
    ]
    .concat();
    PaymentDetails::decode_bytes(&details).unwrap();
    let client = cluster.connect_bank(1);
    let transfer = Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(1),
        currency: None,
        reference: Default::default(),
    };
    let payments = (0..PAYMENT_COUNT).map(|_| {
        client.send_payment(
            NewPayment::new(WriteId::generate_unique(), transfer.clone(), BankId(2))
                .with_details(&details),
        )
    });
    for result in pollster::block_on(futures_util::future::join_all(payments)) {
        assert_eq!(result.unwrap().result, ResultCode::Ok);
    }
    let gateway = Gateway::start_gateway(&cluster, 2, "");
    let (mut cursor, mut record_indexes) = (json!(0), Vec::new());
    loop {
        let mut response = gateway.send_get(&format!("/v1/inbox?cursor={cursor}&types=pacs.008"));
        let body = response
            .body_mut()
            .with_config()
            .limit(20 << 20)
            .read_to_vec()
            .unwrap();
        let page: Value = serde_json::from_slice(&body).unwrap();
        record_indexes.extend(
            page["messages"]
                .as_array()
                .unwrap()
                .iter()
                .map(|message| message["record_index"].as_u64().unwrap()),
        );
        cursor = page["next_cursor"].clone();
        if page["has_more"] == false {
            break;
        }
    }
    assert_eq!(record_indexes.len(), PAYMENT_COUNT);
    assert!(record_indexes.is_sorted_by(|first, second| first < second));
    let statement = cluster
        .run_command("statement 2 --config bank-2/bank.toml")
        .expect_success();
    for entries in [
        &statement["entries"],
        &gateway.get_json("/v1/accounts/2/statement").1["first_page"]["entries"],
        &gateway.get_json("/v1/feed-pages?cursor=0").1["events"],
    ] {
        let actual = entries
            .as_array()
            .unwrap()
            .iter()
            .map(|entry| entry["record_index"].as_u64().unwrap());
        assert_eq!(Vec::from_iter(actual), record_indexes);
    }
}

#[test]
fn move_money_1000_times_for_1000_returns_through_each_of_two_gateways() {
    const THREAD_COUNT: usize = 20;
    const PAYMENTS_PER_THREAD: usize = 50;
    let mut cluster = TestCluster::start_cluster("");
    let [payer, payee, second_payee, third_party] =
        [1, 2, 2, 3].map(|bank_id| Gateway::start_gateway(&cluster, bank_id, ""));
    let body = json!({ "reason": "AC04" });
    let pay_and_return = || {
        let (request, path) = build_payment(60);
        let response = payer.post_json("/v1/payments", &request);
        assert_eq!(describe_response(response), "200 settled");
        let path = format!("{path}/return");
        let [first, second] = std::thread::scope(|scope| {
            [&payee, &second_payee]
                .map(|gateway| scope.spawn(|| gateway.post_json(&path, &body)))
                .map(|thread| thread.join().unwrap())
        });
        assert_eq!((first.0, second.0), (200, 200), "{first:?} {second:?}");
        assert_eq!(first.1["payment"], second.1["payment"]);
        (path, first.1["payment"].clone())
    };
    let returns = std::thread::scope(|scope| {
        [(); THREAD_COUNT]
            .map(|()| scope.spawn(|| [(); PAYMENTS_PER_THREAD].map(|()| pay_and_return())))
            .map(|thread| thread.join().unwrap())
    });
    let expect_opening_balance = || {
        assert_eq!(
            payee.read_account(2, "balance"),
            third_party.read_account(3, "balance")
        )
    };
    expect_opening_balance();

    cluster.kill_replicas(0..7);
    cluster.restart_replicas(0..7);
    let repeat_return = |(path, expected): &(String, Value)| {
        let (status, response) = second_payee.post_json(path, &body);
        assert_eq!(
            (status, &response["payment"]),
            (200, expected),
            "{response}"
        );
    };
    std::thread::scope(|scope| {
        for thread_returns in &returns {
            scope.spawn(|| thread_returns.iter().for_each(repeat_return));
        }
    });
    expect_opening_balance();
}
