//! Keys and tokens with roles.

use std::fs;
use std::io::Read;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{Gateway, build_transfer, generate_id, set_field};
use crate::support::{BackgroundCommand, CSV_HEADER, IsoPayment, TestCluster, wait_until};

/// Adds a key to bank 1, and writes its configuration to `NAME/bank.toml`.
pub fn add_key(cluster: &TestCluster, name: &str, options: &str) {
    for arguments in [
        format!("keys bank {name} --bank-id 1"),
        format!("bank add-key {name}/bank.key {options} --config bank-1/bank.toml"),
    ] {
        cluster.run_command(&arguments).expect_success();
    }
    let root = cluster.directory.get_root();
    fs::copy(
        root.join("bank-1/bank.toml"),
        root.join(name).join("bank.toml"),
    )
    .unwrap();
}

fn read_sequence(cluster: &TestCluster) -> u64 {
    let read = heronfield_protocol::Operation::GetPosition(heronfield_protocol::Currency::EUR);
    let outcome = pollster::block_on(cluster.connect_bank(1).execute_operation(read));
    outcome.unwrap().sequence
}

/// Returns the HTTP status and the body.
fn post_document(gateway: &Gateway, token: &str, document: &str) -> (u16, String) {
    let request = gateway.agent.post(format!("{}/v1/iso20022", gateway.url));
    let request = request.header("Authorization", format!("Bearer {token}"));
    let mut response = request.send(document).unwrap();
    (
        response.status().as_u16(),
        response.body_mut().read_to_string().unwrap(),
    )
}

#[test]
fn enforce_the_permissions_of_keys_through_a_restart() {
    let mut cluster = TestCluster::start_cluster("");
    add_key(&cluster, "reader", "--roles read");
    add_key(
        &cluster,
        "payer",
        "--roles pay --max-amount 100 --currency EUR",
    );
    cluster.kill_replicas(0..7);
    cluster.restart_replicas(0..7);
    let sequence = read_sequence(&cluster);
    let now = heronfield_formats::time::format_time(heronfield_protocol::Timestamp::read_clock());
    let rows = (0..600).map(|index| format!("row-{index:03},{now},1,2,1.00,\n"));
    let text = CSV_HEADER.to_owned() + &String::from_iter(rows);
    fs::write(cluster.directory.get_root().join("rows.csv"), text).unwrap();
    for arguments in [
        "transfer --from 1 --to 2 --amount 1",
        "hold create --from 1 --to 2 --amount 1 --expires-in 60",
        "account open 900 --currency EUR",
        "account block 1",
        "payment receiving offline",
        "bank add-key payer/bank.key",
        "submit rows.csv",
    ] {
        let result = cluster.run_command(&format!("{arguments} --config reader/bank.toml"));
        result.expect_failure("missing_role");
    }
    for arguments in ["account get 1", "account list", "feed --cursor 0"] {
        let result = cluster.run_command(&format!("{arguments} --config reader/bank.toml"));
        result.expect_success();
    }
    let gateway = Gateway::start_with_config(&cluster, "payer/bank.toml", "");
    let transfer = build_transfer("100.01");
    let (status, problem) = gateway.post_json("/v1/transfers", &transfer);
    assert_eq!(
        json!([status, problem["code"], problem["write"]["status"]]),
        json!([403, "limit_exceeded", "unknown"])
    );
    assert_eq!(read_sequence(&cluster), sequence);

    let payment = IsoPayment {
        amount: "100.01",
        ..IsoPayment::FIRST
    };
    let report = post_document(&gateway, &gateway.token, &payment.format_payment()).1;
    assert!(
        report.contains("PDNG") && report.contains("AM13"),
        "{report}"
    );
    assert_eq!(
        gateway.post_write("/v1/transfers", build_transfer("100")),
        "ok"
    );
    let unrestricted = Gateway::start_gateway(&cluster, 1, "--allow-key-changes");
    assert_eq!(unrestricted.post_write("/v1/transfers", transfer), "ok");
    let report = post_document(
        &unrestricted,
        &unrestricted.token,
        &payment.format_payment(),
    )
    .1;
    assert!(report.contains("ACSC"), "{report}");
    assert_eq!(cluster.read_balance(2), "1000000300.02");

    cluster
        .run_command("keys bank third --bank-id 1")
        .expect_success();
    let proven = cluster.run_command("bank prove-key third/bank.key --config bank-1/bank.toml");
    let (proven, limit) = (
        proven.expect_success(),
        json!({ "amount": "5.00", "currency": "USD" }),
    );
    let path = format!("/v1/keys/{}/add", proven["public_key"].as_str().unwrap());
    let request = json!({ "proof": proven["proof"], "roles": ["pay"], "max_amount": limit });
    assert_eq!(unrestricted.post_write(&path, request), "ok");
    let expected = json!({ "public_key": proven["public_key"], "roles": ["read", "pay"], "max_amount": limit });
    assert_eq!(gateway.get_json("/v1/keys").1["keys"][3], expected);
}

#[test]
fn pay_nothing_ahead_of_a_row_above_the_limit_of_the_key() {
    /// Several requests follow the one with the refused row.
    const ROW_COUNT: usize = 9000;
    let cluster = TestCluster::start_cluster("");
    add_key(
        &cluster,
        "payer",
        "--roles pay --max-amount 100 --currency EUR",
    );
    let ids = Vec::from_iter((0..ROW_COUNT).map(|_| generate_id()));
    let submit_rows = |indexes: std::ops::Range<usize>, key_name: &str| {
        let rows = indexes.map(|index| {
            let amount = if index == 1 { "100.01" } else { "1.00" };
            format!("{},1,2,{amount}\n", ids[index].as_str().unwrap())
        });
        let text = "id,debit_account,credit_account,amount\n".to_owned() + &String::from_iter(rows);
        fs::write(cluster.directory.get_root().join("rows.csv"), text).unwrap();
        cluster.run_command(&format!("submit rows.csv --config {key_name}/bank.toml"))
    };
    // A row that was paid before keeps its outcome behind the refused one.
    submit_rows(ROW_COUNT - 1..ROW_COUNT, "payer").expect_success();
    let result = submit_rows(0..ROW_COUNT, "payer");
    assert_eq!(
        result.expect_failure("is unknown").parse_json()["results"],
        json!({ "ok": 2, "limit_exceeded": 1, "skipped": ROW_COUNT - 3 })
    );
    assert_eq!(cluster.read_balance(2), "1000000002.00");

    let gateway = Gateway::start_with_config(&cluster, "payer/bank.toml", "");
    let batch = json!({ "transfers": (["1", "100.01", "1"].map(build_transfer)) });
    let results = gateway.post_json("/v1/transfer-batches", &batch).1["results"].take();
    assert_eq!(
        [0, 1, 2].map(|index| results[index]["result"].clone()),
        ["ok", "limit_exceeded", "skipped"]
    );

    let summary = submit_rows(0..ROW_COUNT, "bank-1").expect_success();
    let text = cluster.read_file(summary["result_file"].as_str().unwrap());
    let lines = text.lines().skip(1).take(ROW_COUNT - 1);
    let parse_sequence = |line: &str| line.rsplit(',').next().unwrap().parse::<u64>().unwrap();
    assert!(lines.map(parse_sequence).is_sorted());
}

/// Returns each POST of the OpenAPI document, with example parameters.
fn list_write_paths(gateway: &Gateway) -> Vec<String> {
    let document = gateway.get_json("/openapi.json").1;
    let paths = document["paths"].as_object().unwrap().iter();
    let paths = paths.filter(|(path, item)| item.get("post").is_some() && *path != "/v1/iso20022");
    paths
        .map(|(path, _)| path.replace(['{', '}'], ""))
        .collect()
}

#[test]
fn send_no_waiting_write_of_a_revoked_token() {
    let mut cluster = TestCluster::init_cluster("");
    let tokens = ["stolen", "core"].map(|name| {
        let create = format!("token create {name} --roles pay --tokens tokens.toml");
        let token = &cluster.run_command(&create).expect_success()["token"];
        token.as_str().unwrap().to_owned()
    });
    let mut gateway = Gateway::start_gateway(&cluster, 2, "");
    let address = format!("127.0.0.1:{}", cluster.base_port + 14);
    let arguments = format!(
        "gateway --config bank-1/bank.toml --tokens tokens.toml --timeout 30 --listen {address}"
    );
    let mut process = BackgroundCommand::start_program(cluster.directory.get_root(), &arguments);
    process.wait_for_message("token_file");
    gateway.url = format!("http://{address}");
    gateway.token.clone_from(&tokens[0]);
    std::thread::scope(|scope| {
        let request = scope.spawn(|| gateway.post_json("/v1/transfers", &build_transfer("500")));
        process.wait_for_message(r#"token="stolen" path="/v1/transfers""#);
        let revoke = "token revoke stolen --tokens tokens.toml";
        cluster.run_command(revoke).expect_success();
        process.send_signal(Signal::HUP);
        assert_eq!(request.join().unwrap().0, 503);
    });
    cluster.restart_replicas(0..7);
    gateway.token.clone_from(&tokens[1]);
    assert_eq!(
        gateway.post_write("/v1/transfers", build_transfer("1")),
        "ok"
    );
    assert_eq!(cluster.read_balance(2), "1000000001.00");
}

#[test]
fn enforce_log_and_reload_named_tokens() {
    let cluster = TestCluster::start_cluster("");
    let run_token_command =
        |arguments: &str| cluster.run_command(&format!("token {arguments} --tokens tokens.toml"));
    let create_token = |name: &str, roles: &str| {
        let result = run_token_command(&format!("create {name} --roles {roles}"));
        result.expect_success()["token"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let roles = ["read", "answer", "pay", "administer"];
    let tokens = roles.map(|role| create_token(role, role));
    run_token_command("create pay --roles read").expect_failure("revoke it first");
    assert!(!cluster.read_file("tokens.toml").contains(&tokens[0]));
    let mut gateway = Gateway::start_gateway(&cluster, 1, "--tokens tokens.toml");
    let address = format!("127.0.0.1:{}", cluster.base_port + 14);
    let arguments =
        format!("gateway --config bank-1/bank.toml --tokens tokens.toml --listen {address}");
    let mut process = BackgroundCommand::start_program(cluster.directory.get_root(), &arguments);
    process.wait_for_message("token_file");
    gateway.url = format!("http://{address}");

    let expected_endings: [&[&str]; 4] = [
        &[],
        &["accept", "receiving", "refuse-recall", "reject"],
        &[
            "cancel",
            "fundings",
            "groups",
            "holds",
            "payments",
            "post",
            "priority",
            "recall",
            "resolve",
            "return",
            "transfer-batches",
            "transfers",
            "void",
        ],
        &["accounts", "blocks", "close", "governance", "restrictions"],
    ];
    for (token, expected) in tokens.iter().zip(expected_endings) {
        gateway.token.clone_from(token);
        let mut paths = list_write_paths(&gateway);
        paths.retain(|path| gateway.post_json(path, &json!({})).1["code"] != "missing_role");
        let mut endings = Vec::from_iter(paths.iter().filter_map(|path| path.rsplit('/').next()));
        endings.sort_unstable();
        assert_eq!(endings, expected);
    }
    // The token is `administer`, which must not take the id of a payment.
    let uetr = json!({ "id": "8a562c67-ca16-48ba-b074-65581be6f011", "created_at": "2027-01-01T00:00:00Z" });
    assert_eq!(
        gateway.post_json("/v1/accounts/1/close", &uetr).1["code"],
        "missing_role"
    );
    let payment = IsoPayment::FIRST;
    assert_eq!(
        post_document(&gateway, &tokens[1], &payment.format_payment()).0,
        403
    );
    assert_eq!(
        post_document(&gateway, &tokens[0], &payment.format_status_request(true)).0,
        200
    );
    assert_eq!(read_sequence(&cluster), 0);
    assert_eq!(
        post_document(&gateway, &tokens[2], &payment.format_payment()).0,
        200
    );

    gateway.token.clone_from(&tokens[2]);
    let id: Value = generate_id();
    assert_eq!(
        gateway.post_write(
            "/v1/transfers",
            set_field(build_transfer("1"), "id", id.clone())
        ),
        "ok"
    );
    process.wait_for_message(&format!(r#"token="pay" path="/v1/transfers" ids={id}"#));

    let mut feed = gateway.send_get("/v1/feed").into_body().into_reader();
    run_token_command("revoke pay").expect_success();
    let new_token = create_token("engine", "pay");
    process.send_signal(Signal::HUP);
    wait_until("the token is refused", || {
        gateway.get_json("/v1/keys").0 == 401
    });
    let error = feed.read_to_end(&mut Vec::new()).unwrap_err();
    assert!(!error.to_string().contains("timeout"), "{error}");
    fs::write(cluster.directory.get_root().join("tokens.toml"), "[tokens").unwrap();
    process.send_signal(Signal::HUP);
    process.wait_for_message("cannot reload the tokens");
    gateway.token = new_token;
    assert_eq!(
        gateway.post_write("/v1/transfers", build_transfer("1")),
        "ok"
    );
}

/// The budget pays for 10 polls a second, so the limit of the flood's polls leaves 5 s for a slow machine.
#[test]
fn share_the_queries_equally_between_a_flooding_token_and_another() {
    /// More than the 128 queries in flight.
    const FLOOD_THREAD_COUNT: usize = 220;
    let cluster = TestCluster::start_cluster("--parameter old_read_cost_us=4000");
    let [flooding_token, other_token] = ["flooding", "other"].map(|name| {
        let create = format!("token create {name} --roles read --tokens tokens.toml");
        let token = &cluster.run_command(&create).expect_success()["token"];
        token.as_str().unwrap().to_owned()
    });
    let gateway = Gateway::start_gateway(&cluster, 2, "");
    let address = format!("127.0.0.1:{}", cluster.base_port + 14);
    let arguments = format!(
        "gateway --config bank-1/bank.toml --tokens tokens.toml --timeout 25 --listen {address}"
    );
    let mut process = BackgroundCommand::start_program(cluster.directory.get_root(), &arguments);
    process.wait_for_message("token_file");
    let transfer = "transfer --from 1 --to 2 --amount 1 --config bank-1/bank.toml";
    cluster.run_command(transfer).expect_success();
    let poll_feed = |token: &str| {
        let request = gateway
            .agent
            .get(format!("http://{address}/v1/feed-pages?cursor=0"));
        let response = request
            .header("Authorization", format!("Bearer {token}"))
            .call();
        response.is_ok_and(|response| response.status() == 200)
    };
    let (flood_count, is_stopping) = (AtomicUsize::new(0), AtomicBool::new(false));
    let (results, counts) = std::thread::scope(|scope| {
        for _ in 0..FLOOD_THREAD_COUNT {
            scope.spawn(|| {
                while !is_stopping.load(Ordering::Relaxed) {
                    flood_count.fetch_add(poll_feed(&flooding_token).into(), Ordering::Relaxed);
                }
            });
        }
        wait_until("the flood is answered", || {
            flood_count.load(Ordering::Relaxed) >= 10
        });
        let start_count = flood_count.load(Ordering::Relaxed);
        let results = [(); 4].map(|()| poll_feed(&other_token));
        let counts = start_count..flood_count.load(Ordering::Relaxed);
        is_stopping.store(true, Ordering::Relaxed);
        process.send_signal(Signal::KILL);
        (results, counts)
    });
    assert!(
        results == [true; 4] && counts.len() < 50,
        "results={results:?} flood_counts={counts:?}"
    );
}
