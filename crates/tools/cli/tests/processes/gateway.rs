//! `heronfield gateway`. `.ci/gateway-checks` adds checks with outside tools.

mod contract;
mod event_source;
mod large_integers;
mod lists;
mod monitoring;
mod payments;
mod pending;
mod postings;
mod proposals;
mod queue;
mod receipts;
pub mod roles;
mod scheme;
mod statements;

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};

use heronfield_client::WriteId;
use heronfield_protocol::{Genesis, Receipt};
use serde_json::{Value, json};

use crate::membership::approve_action;
use crate::support::{PROGRAM, TIMEOUT, TestCluster};

const FUNDING: &str = "fund --account 1 --amount 5 --currency EUR";

/// A running gateway, which is killed when dropped.
pub struct Gateway {
    process: Child,
    agent: ureq::Agent,
    url: String,
    token: String,
}

impl Gateway {
    pub fn start_gateway(cluster: &TestCluster, bank_id: u32, extra_options: &str) -> Self {
        Self::start_with_config(cluster, &format!("bank-{bank_id}/bank.toml"), extra_options)
    }

    pub fn start_with_config(
        cluster: &TestCluster,
        config_path: &str,
        extra_options: &str,
    ) -> Self {
        let arguments =
            format!("gateway --json --config {config_path} --listen 127.0.0.1:0 {extra_options}");
        let mut process = Command::new(PROGRAM)
            .current_dir(cluster.directory.get_root())
            .args(arguments.split_whitespace())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let line = BufReader::new(process.stdout.take().unwrap())
            .lines()
            .next();
        let started: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
        let token_path = cluster
            .directory
            .get_root()
            .join(started["token_file"].as_str().unwrap());
        assert_eq!(
            fs::metadata(&token_path).unwrap().permissions().mode() & 0o777,
            0o600
        );
        Self {
            process,
            agent: ureq::Agent::config_builder()
                .http_status_as_error(false)
                .proxy(None)
                .timeout_global(Some(TIMEOUT))
                .build()
                .into(),
            url: started["url"].as_str().unwrap().to_owned(),
            token: fs::read_to_string(token_path).unwrap().trim().to_owned(),
        }
    }

    fn send_get(&self, path: &str) -> ureq::http::Response<ureq::Body> {
        let request = self.agent.get(format!("{}{path}", self.url));
        request
            .header("Authorization", format!("Bearer {}", self.token))
            .call()
            .unwrap()
    }

    pub fn get_json(&self, path: &str) -> (u16, Value) {
        parse_response(self.send_get(path))
    }

    pub fn post_json(&self, path: &str, body: &Value) -> (u16, Value) {
        let request = self
            .agent
            .post(format!("{}{path}", self.url))
            .content_type("application/json");
        let request = request
            .header("Authorization", format!("Bearer {}", self.token))
            .header("Expect", "100-continue");
        parse_response(request.send(body.to_string()).unwrap())
    }

    /// Posts `body`, with a new id if it has none, and returns `ok` or the code of the problem.
    fn post_write(&self, path: &str, mut body: Value) -> String {
        body.as_object_mut()
            .unwrap()
            .entry("id")
            .or_insert_with(generate_id);
        let (status, response) = self.post_json(path, &body);
        response[if status == 200 { "result" } else { "code" }]
            .as_str()
            .unwrap()
            .to_owned()
    }

    fn stream_lines(&self, path: &str) -> impl Iterator<Item = String> + use<> {
        let response = self.send_get(path);
        assert_eq!(response.status(), 200);
        BufReader::new(response.into_body().into_reader())
            .lines()
            .map(Result::unwrap)
    }

    /// Returns the id and the data of each event other than a heartbeat.
    pub fn follow_feed(&self, query: &str) -> impl Iterator<Item = (String, Value)> + use<> {
        let mut cursor = String::new();
        self.stream_lines(&format!("/v1/feed{query}"))
            .filter_map(move |line| {
                if let Some(id) = line.strip_prefix("id: ") {
                    cursor = id.to_owned();
                }
                let data = line.strip_prefix("data: ").filter(|&data| data != "{}")?;
                Some((cursor.clone(), serde_json::from_str(data).unwrap()))
            })
    }

    fn read_account(&self, account_id: u64, field: &str) -> Value {
        self.get_json(&format!("/v1/accounts/{account_id}")).1[field].take()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn parse_response(mut response: ureq::http::Response<ureq::Body>) -> (u16, Value) {
    let expected_type = if response.status().is_success() {
        "application/json"
    } else {
        "application/problem+json"
    };
    assert_eq!(response.headers()["content-type"], expected_type);
    let body = response.body_mut().read_to_vec().unwrap();
    (
        response.status().as_u16(),
        serde_json::from_slice(&body).unwrap(),
    )
}

fn generate_id() -> Value {
    json!(WriteId::generate_unique().id)
}

fn build_terms(debit_account: u64, credit_account: u64, amount: &str) -> Value {
    json!({
        "debit_account": debit_account.to_string(), "credit_account": credit_account.to_string(),
        "amount": amount, "currency": "EUR",
    })
}

fn set_field(mut object: Value, name: &str, value: impl Into<Value>) -> Value {
    object[name] = value.into();
    object
}

fn build_transfer(amount: &str) -> Value {
    set_field(build_terms(1, 2, amount), "id", generate_id())
}

#[test]
fn apply_once_through_two_gateways() {
    let cluster = TestCluster::start_cluster("");
    let [first, second] = [1, 1].map(|bank_id| Gateway::start_gateway(&cluster, bank_id, ""));
    let transfer = build_transfer("12.50");
    let expected =
        json!({ "id": transfer["id"], "status": "applied", "result": "ok", "sequence": 1 });
    assert_eq!(
        first.post_json("/v1/transfers", &transfer),
        (200, expected.clone())
    );
    assert_eq!(
        second.post_json("/v1/transfers", &transfer),
        (200, expected.clone())
    );
    assert_eq!(second.read_account(1, "balance"), "999999987.50");

    let lookup_path = format!("/v1/transfers/{}", transfer["id"].as_str().unwrap());
    let (_, record) = first.get_json(&lookup_path);
    assert_eq!(
        (&record["write"], &record["transfer"]["amount"]),
        (&expected, &transfer["amount"])
    );
    let (status, problem) =
        first.post_json("/v1/transfers", &set_field(transfer.clone(), "amount", "1"));
    assert_eq!(
        (status, &problem["code"], &problem["write"]["status"]),
        (409, &json!("id_conflict"), &json!("rejected"))
    );
    assert_eq!(first.get_json("/v1/accounts/2").0, 403);

    let batch =
        json!({ "transfers": [build_transfer("1"), build_transfer("9000000000"), transfer] });
    let (_, response) = first.post_json("/v1/transfer-batches", &batch);
    let results = [0, 1, 2].map(|index| &response["results"][index]);
    assert_eq!(
        results.map(|result| result["result"].as_str().unwrap()),
        ["ok", "insufficient_funds", "ok"]
    );
    assert_eq!(
        results.map(|result| result["sequence"].as_u64().unwrap()),
        [2, 3, 1]
    );
    // The sequence is that of the write, not that of the last write before the look-up.
    assert_eq!(first.get_json(&lookup_path).1, record);
    assert_eq!(
        first.get_json("/v1/positions/EUR").1["balance"],
        "49999999986.50"
    );
}

#[test]
fn manage_accounts_and_holds() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    assert_eq!(
        gateway.post_write(
            "/v1/accounts",
            json!({ "account_id": "900", "currency": "EUR" })
        ),
        "ok"
    );
    for (is_blocked, expected) in [(true, "account_blocked"), (false, "ok")] {
        let blocks = json!({ "is_debit_blocked": false, "is_credit_blocked": is_blocked });
        assert_eq!(gateway.post_write("/v1/accounts/900/blocks", blocks), "ok");
        assert_eq!(
            gateway.post_write("/v1/transfers", build_terms(1, 900, "4")),
            expected
        );
    }
    let [voided_path, posted_path] = ["1", "3"].map(|amount| {
        let hold = json!({ "id": generate_id(), "transfer": build_terms(900, 2, amount), "timeout_seconds": 600 });
        assert_eq!(gateway.post_write("/v1/holds", hold.clone()), "ok");
        format!("/v1/holds/{}", hold["id"].as_str().unwrap())
    });
    assert_eq!(gateway.read_account(900, "held"), "4.00");
    assert_eq!(gateway.get_json(&posted_path).1["amount"], "3.00");
    assert_eq!(
        gateway.post_write(&format!("{voided_path}/void"), json!({})),
        "ok"
    );

    let posting = json!({ "id": generate_id(), "amount": "2", "currency": "JPY" });
    for (currency, expected) in [("JPY", "invalid_request"), ("EUR", "ok"), ("EUR", "ok")] {
        let posting = set_field(posting.clone(), "currency", currency);
        assert_eq!(
            gateway.post_write(&format!("{posted_path}/post"), posting),
            expected
        );
    }
    assert_eq!(gateway.get_json(&posted_path).0, 404);
    assert_eq!(
        gateway.post_write("/v1/transfers", build_terms(900, 1, "2")),
        "ok"
    );
    assert_eq!(
        gateway.post_write("/v1/accounts/900/close", json!({})),
        "ok"
    );
    assert_eq!(gateway.read_account(900, "is_closed"), true);
}

#[test]
fn settle_a_group_only_with_consent() {
    let cluster = TestCluster::start_cluster("");
    let [first, second] = [1, 2].map(|bank_id| Gateway::start_gateway(&cluster, bank_id, ""));
    let hold_id = generate_id();
    let legs = json!([
        build_terms(1, 2, "5"),
        set_field(build_terms(2, 5, "7"), "hold_id", hold_id.clone())
    ]);
    assert_eq!(
        first.post_write("/v1/groups", json!({ "legs": legs })),
        "consent_missing"
    );

    let hold = json!({ "id": hold_id, "timeout_seconds": 600, "group_legs": legs });
    for (amount, expected) in [("8", "invalid_request"), ("7", "ok")] {
        assert_eq!(
            second.post_write(
                "/v1/holds",
                set_field(hold.clone(), "transfer", build_terms(2, 5, amount))
            ),
            expected
        );
    }
    assert_eq!(
        first.post_write("/v1/groups", json!({ "legs": legs })),
        "ok"
    );
    assert_eq!(second.read_account(2, "balance"), "999999998.00");
}

#[test]
fn page_and_export_a_statement() {
    let cluster = TestCluster::start_cluster("");
    let [first, second] = [1, 1].map(|bank_id| Gateway::start_gateway(&cluster, bank_id, ""));
    let mut transfers = Vec::from_iter((0..2500).map(|_| build_transfer("1")));
    transfers[0]["reference"] = "=1+1 <a>\u{0}".into();
    assert_eq!(
        first
            .post_json("/v1/transfer-batches", &json!({ "transfers": transfers }))
            .0,
        200
    );

    let (_, mut statement) = first.get_json("/v1/accounts/1/statement");
    assert_eq!(
        [&statement["opening_balance"], &statement["closing_balance"]],
        ["1000000000.00", "999997500.00"]
    );
    assert_eq!(first.post_write("/v1/transfers", build_transfer("1")), "ok");
    let mut page = statement["first_page"].take();
    let mut entries = page["entries"].as_array().unwrap().clone();
    while let Some(token) = page["next_page"].as_str() {
        page = second.get_json(&format!("/v1/statement-pages/{token}")).1;
        entries.extend_from_slice(page["entries"].as_array().unwrap());
    }
    assert!(
        entries
            .iter()
            .map(|entry| &entry["id"])
            .eq(transfers.iter().map(|transfer| &transfer["id"]))
    );
    assert_eq!(entries[2499]["balance"], statement["closing_balance"]);

    let rows = Vec::from_iter(first.stream_lines("/v1/accounts/1/statement.csv"));
    assert_eq!(rows.len(), 1 + 2501);
    assert!(
        rows[1].ends_with(",-1.00,\"EUR\",999999999.00,\"'=1+1 <a>\0\""),
        "{}",
        rows[1]
    );
    let document = String::from_iter(first.stream_lines("/v1/accounts/1/statement.xml"));
    assert_eq!(document.matches("<Ntry>").count(), 2501);
    assert!(
        document.contains("<Ustrd>=1+1 &lt;a&gt; </Ustrd>") && document.ends_with("</Document>")
    );

    let (_, receipt) = first.get_json(&format!("/v1/receipts/{}", entries[7]["record_index"]));
    let receipt: Receipt = serde_json::from_value(receipt).unwrap();
    let genesis = Genesis::read_file(&cluster.directory.get_genesis_path()).unwrap();
    let record = receipt
        .verify_proof(&genesis.build_committee(), &genesis.parameters)
        .unwrap();
    assert_eq!(json!(record.get_movement().unwrap().id), transfers[7]["id"]);
    assert_eq!(first.get_json("/v1/accounts/2/statement").0, 403);
}

#[test]
fn resume_the_feed_without_a_gap() {
    let cluster = TestCluster::start_cluster("");
    let [payer, payee] = [1, 2].map(|bank_id| Gateway::start_gateway(&cluster, bank_id, ""));
    let mut live_events = payee.follow_feed("");
    assert_eq!(
        payer.post_write("/v1/transfers", build_terms(1, 3, "9")),
        "ok"
    );
    assert_eq!(
        payer.post_write("/v1/transfers", build_terms(1, 2, "1")),
        "ok"
    );
    let (cursor, event) = live_events.next().unwrap();
    assert_eq!(
        [&event["type"], &event["transfer"]["amount"]],
        ["transfer", "1.00"]
    );

    let hold =
        json!({ "id": generate_id(), "transfer": build_terms(1, 2, "2"), "timeout_seconds": 600 });
    assert_eq!(payer.post_write("/v1/holds", hold.clone()), "ok");
    assert_eq!(
        payer.post_write(
            &format!("/v1/holds/{}/post", hold["id"].as_str().unwrap()),
            json!({})
        ),
        "ok"
    );
    let expected = Vec::from_iter(live_events.take(3));
    assert!(expected.iter().map(|(_, event)| &event["type"]).eq([
        "hold_created",
        "hold_posted",
        "transfer"
    ]));
    assert_eq!(expected[0].1["hold"], expected[1].1["hold"]);

    let restarted = Gateway::start_gateway(&cluster, 2, "");
    assert_eq!(
        Vec::from_iter(restarted.follow_feed(&format!("?cursor={cursor}")).take(3)),
        expected
    );
}

#[test]
fn refuse_invalid_requests_without_the_ledger() {
    let cluster = TestCluster::init_cluster("");
    let mut gateway = Gateway::start_gateway(&cluster, 1, "");
    for (field, value, expected_detail) in [
        ("amount", json!(12.5), "amount: invalid type"),
        ("amount", json!("1,250"), "amount: invalid value"),
        ("amount", json!("0.001"), "decimal places of EUR"),
        (
            "id",
            json!("6d0f8a52-1c3e-4b7a-8e94-2f5a7c1d9b38"),
            "created_at is required",
        ),
        (
            "reference",
            json!("é".repeat(229)),
            "reference has 458 bytes",
        ),
        ("referense", json!(""), "unknown field"),
    ] {
        let batch = json!({ "transfers": [build_transfer("1"), set_field(build_transfer("1"), field, value)] });
        let (status, problem) = gateway.post_json("/v1/transfer-batches", &batch);
        let detail = problem["detail"].as_str().unwrap();
        assert!(
            status == 422 && detail.contains("transfers[1]") && detail.contains(expected_detail),
            "{problem}"
        );
    }
    assert_eq!(
        gateway
            .post_json("/v1/transfers", &json!("x".repeat(9 << 20)))
            .0,
        413
    );
    assert_eq!(gateway.get_json("/v1/unknown").0, 404);
    assert_eq!(gateway.get_json("/openapi.json").0, 200);
    gateway.token.push('0');
    assert_eq!(gateway.get_json("/openapi.json").0, 401);
}

#[test]
fn report_an_unknown_outcome_without_a_quorum() {
    let cluster = TestCluster::init_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "--timeout 0.2");
    let (status, problem) = gateway.post_json("/v1/transfers", &build_transfer("1"));
    assert_eq!(
        (status, &problem["write"]["status"]),
        (504, &json!("unknown"))
    );
}

#[test]
fn find_members_and_change_keys_only_if_allowed() {
    let cluster = TestCluster::start_cluster("");
    let restricted = Gateway::start_gateway(&cluster, 1, "");
    let status = json!({ "is_suspended": false, "is_debit_restricted": false, "is_credit_restricted": false });
    let expected = json!({ "bank_id": 2, "settlement_account": "2", "status": status });
    assert_eq!(restricted.get_json("/v1/banks/2/EUR"), (200, expected));
    assert_eq!(restricted.get_json("/v1/banks/NONEDEFF/EUR").0, 404);

    cluster
        .run_command("keys bank next --bank-id 1")
        .expect_success();
    let [new_key, foreign_key] = [1, 2].map(|bank_id| {
        let arguments = format!("bank prove-key next/bank.key --config bank-{bank_id}/bank.toml");
        cluster.run_command(&arguments).expect_success()
    });
    let key_path = format!("/v1/keys/{}", new_key["public_key"].as_str().unwrap());
    let post_proof = |gateway: &Gateway, key: &Value| {
        gateway.post_write(&format!("{key_path}/add"), json!({ "proof": key["proof"] }))
    };
    let add_key = |gateway: &Gateway| post_proof(gateway, &new_key);
    assert_eq!(add_key(&restricted), "key_changes_disabled");
    let gateway = Gateway::start_gateway(&cluster, 1, "--allow-key-changes");
    let retire_key = || {
        gateway.post_write(
            &format!("{key_path}/retire"),
            json!({ "overlap_seconds": 60 }),
        )
    };
    assert_eq!(post_proof(&gateway, &foreign_key), "invalid_proof");
    assert_eq!(retire_key(), "unknown_key");
    assert_eq!(
        [add_key(&gateway), add_key(&gateway), retire_key()],
        ["ok", "key_in_use", "ok"]
    );
}

/// Returns a proposal of `action` with five approvals, as the command line writes them.
fn build_governance_request(cluster: &TestCluster, name: &str, action: &str) -> Value {
    approve_action(cluster, name, action);
    let read_file = |extension: &str| -> Value {
        let path = cluster
            .directory
            .get_root()
            .join(format!("{name}.{extension}"));
        serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
    };
    let approvals = ["0", "1", "2", "3", "4"].map(read_file);
    json!({ "proposal": read_file("json"), "approvals": approvals })
}

#[test]
fn enact_proposal_once_through_operator_gateway() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_with_config(&cluster, "replica-6/operator.toml", "");
    let request = build_governance_request(&cluster, "fund", FUNDING);
    let id = &request["proposal"]["content"]["id"];
    let expected = json!({ "id": id, "status": "applied", "result": "ok", "sequence": 1 });
    for _ in 0..2 {
        assert_eq!(
            gateway.post_json("/v1/governance", &request),
            (200, expected.clone())
        );
    }
    assert_eq!(cluster.read_balance(1), "1000000005.00");

    let request =
        build_governance_request(&cluster, "expired", &format!("--valid-for 0 {FUNDING}"));
    let (status, problem) = gateway.post_json("/v1/governance", &request);
    assert_eq!(
        (status, &problem["code"]),
        (409, &json!("proposal_expired"))
    );
    assert_eq!(
        gateway.post_write("/v1/transfers", build_transfer("1")),
        "unauthorized"
    );
}

#[test]
fn refuse_proposal_without_quorum_or_operator_key() {
    let cluster = TestCluster::init_cluster("");
    let request = build_governance_request(&cluster, "fund", FUNDING);
    let (status, problem) =
        Gateway::start_gateway(&cluster, 1, "").post_json("/v1/governance", &request);
    assert_eq!((status, &problem["code"]), (403, &json!("not_an_operator")));

    let gateway = Gateway::start_with_config(&cluster, "replica-6/operator.toml", "");
    let first_approval = &request["approvals"][0];
    let other_approval = &build_governance_request(&cluster, "other", FUNDING)["approvals"][4];
    let amount_pointer = "/proposal/content/action/fund/amount";
    for (pointer, value, expected_code, expected_detail) in [
        (
            "/approvals/4",
            json!(first_approval),
            "not_approved",
            "4 different operators",
        ),
        (
            "/approvals/4",
            json!(other_approval),
            "not_approved",
            "approvals[4] is not",
        ),
        (
            amount_pointer,
            json!("6"),
            "not_approved",
            "approvals[0] is not",
        ),
        (
            amount_pointer,
            json!("5.001"),
            "invalid_request",
            "proposal: ",
        ),
        (
            "/approvals",
            json!(vec![first_approval; 101]),
            "invalid_request",
            "at most 100",
        ),
        (
            "/proposal/format_version",
            json!(99),
            "invalid_request",
            "format_version",
        ),
    ] {
        let mut request = request.clone();
        *request.pointer_mut(pointer).unwrap() = value;
        let (status, problem) = gateway.post_json("/v1/governance", &request);
        assert_eq!((status, &problem["code"]), (422, &json!(expected_code)));
        assert!(
            problem["detail"]
                .as_str()
                .unwrap()
                .contains(expected_detail),
            "{problem}"
        );
    }
}

#[test]
fn stay_ready_after_another_bank_opens_account_0() {
    let cluster = TestCluster::start_cluster("");
    let opening = "account open 0 --currency EUR --config bank-1/bank.toml";
    cluster.run_command(opening).expect_success();
    let gateway = Gateway::start_gateway(&cluster, 2, "");
    assert_eq!(gateway.send_get("/ready").status(), 200);
}

#[test]
fn refuse_a_statement_page_that_ends_beyond_the_history() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let (status, problem) = gateway.get_json("/v1/statement-pages/1.EUR.0.1000000000000.0");
    assert_eq!(status, 422, "{problem}");
}

#[test]
fn refuse_inverted_period_and_cursor_beyond_history() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let period = "from=2026-01-02T00:00:00Z&to=2026-01-01T00:00:00Z";
    for extension in ["", ".csv", ".xml"] {
        let path = format!("/v1/accounts/1/statement{extension}?{period}");
        assert_eq!(gateway.get_json(&path).0, 422);
    }
    assert_eq!(gateway.get_json("/v1/feed?cursor=999999").0, 422);
    for option in ["", "--follow"] {
        cluster
            .run_command(&format!(
                "feed --cursor 999999 --config bank-1/bank.toml {option}"
            ))
            .expect_failure("cursor=999999 is beyond the end");
    }
}
