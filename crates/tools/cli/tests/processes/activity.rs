//! Statements, the feed and receipts.

use std::fs;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::{Either, join_all, select};
use heronfield_client::{BankConfig, Client, Limits, WriteId};
use heronfield_formats::identity::derive_id;
use heronfield_protocol::{
    AccountId, Amount, Command, Operation, Reference, ResultCode, Timestamp, Transfer,
};
use heronfield_setup::cluster::Signal;
use heronfield_submission::execution::get_result_code;
use serde_json::{Value, json};

use crate::exactly_once::expired_ids::expire_records;
use crate::support::{BackgroundCommand, CommandResult, TIMEOUT, TestCluster};

const TRANSFER: &str = "transfer --config bank-1/bank.toml --from 1 --to 2";

fn list_feed_amounts(result: &CommandResult) -> Value {
    let events = result
        .stdout
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    events
        .filter_map(|event| event.pointer("/transfer/amount").cloned())
        .collect()
}

#[test]
fn export_statement_of_period() {
    let cluster = TestCluster::start_cluster("");
    for options in [
        "--amount 1",
        "--amount 2 --reference =SUM(A1)",
        "--amount 4",
    ] {
        cluster
            .run_command(&format!("{TRANSFER} {options}"))
            .expect_success();
    }
    let statement = "statement 2 --config bank-2/bank.toml";
    let entries = cluster.run_command(statement).expect_success()["entries"].take();
    let [from, to] = [1, 2].map(|index| entries[index]["executed_at"].as_str().unwrap());
    let summary = cluster
        .run_command(&format!(
            "{statement} --from {from} --to {to} --output s.csv"
        ))
        .expect_success();
    assert_eq!(
        json!([&summary["opening_balance"], &summary["closing_balance"]]),
        json!(["1000000001.00", "1000000003.00"])
    );
    let read_file = |name| fs::read_to_string(cluster.directory.get_root().join(name)).unwrap();
    let text = read_file("s.csv");
    assert!(
        text.lines().count() == 2 && text.contains("\"'=SUM(A1)\""),
        "{text}"
    );
    cluster
        .run_command(&format!("{statement} --format camt053 --output s.xml"))
        .expect_success();
    assert_eq!(read_file("s.xml").matches("<Ntry>").count(), 3);
    cluster
        .run_command("statement 2 --config bank-3/bank.toml")
        .expect_failure("unauthorized");
}

#[test]
fn resume_feed_and_follow_it_across_restart() {
    let mut cluster = TestCluster::start_cluster("");
    let feed = "feed --config bank-2/bank.toml";
    cluster
        .run_command(&format!("{TRANSFER} --amount 1"))
        .expect_success();
    let first_run = cluster.run_command(feed);
    assert_eq!(list_feed_amounts(&first_run), json!(["1.00"]));
    cluster
        .run_command(&format!("{TRANSFER} --amount 2"))
        .expect_success();

    let arguments = format!(
        "{feed} --follow --cursor {}",
        first_run.expect_success()["cursor"]
    );
    let mut follower = BackgroundCommand::start_program(cluster.directory.get_root(), &arguments);
    follower.wait_for_message("\"2.00\"");
    cluster.processes.kill_all_replicas();
    cluster.restart_replicas(0..7);
    cluster
        .run_command(&format!("{TRANSFER} --amount 3"))
        .expect_success();
    follower.wait_for_message("\"3.00\"");
    follower.send_signal(Signal::INT);
    let second_run = follower.wait_for_exit();
    assert_eq!(list_feed_amounts(&second_run), json!(["2.00", "3.00"]));

    let third_run = cluster.run_command(&format!(
        "{feed} --cursor {}",
        second_run.expect_success()["cursor"]
    ));
    assert_eq!(list_feed_amounts(&third_run), json!([]));
    assert_eq!(
        list_feed_amounts(&cluster.run_command("feed --config bank-3/bank.toml")),
        json!([])
    );
}

#[test]
fn verify_receipt_offline_and_refuse_modified_one() {
    let mut cluster = TestCluster::start_cluster("");
    let transfer = cluster
        .run_command(&format!("{TRANSFER} --amount 12.50 --reference AAAA"))
        .expect_success();
    let rejection = cluster
        .run_command(&format!("{TRANSFER} --amount 2000000000"))
        .parse_json();
    for (write, name) in [(&transfer, "saved.json"), (&rejection, "rejected.json")] {
        let id = write["id"].as_str().unwrap();
        cluster
            .run_command(&format!(
                "receipt get {id} --output {name} --config bank-1/bank.toml"
            ))
            .expect_success();
    }
    cluster
        .run_command("receipt get --record-index 0 --config bank-2/bank.toml")
        .expect_success();
    cluster
        .run_command("receipt get --record-index 0 --config bank-3/bank.toml")
        .expect_failure("record_index 0");
    cluster.processes.kill_all_replicas();

    let verify = "receipt verify saved.json --genesis genesis.json";
    let proof = cluster.run_command(verify).expect_success();
    assert_eq!(
        json!([&proof["id"], &proof["result"], &proof["transfer"]["amount"]]),
        json!([&transfer["id"], "ok", "12.50"])
    );
    let proof = cluster
        .run_command(&verify.replace("saved", "rejected"))
        .expect_success();
    assert_eq!(
        json!([&proof["result"], &proof["transfer"]]),
        json!(["insufficient_funds", null])
    );

    cluster.init_other_cluster();
    cluster
        .run_command(&verify.replace("genesis.json", "other/genesis.json"))
        .expect_failure("certificate is not valid");
    let path = cluster.directory.get_root().join("saved.json");
    fs::write(
        &path,
        fs::read_to_string(&path)
            .unwrap()
            .replace("41414141", "41414142"),
    )
    .unwrap();
    cluster
        .run_command(verify)
        .expect_failure("is not at record_index 0");
}

/// The first outcome of an expired id needs such a query.
#[test]
fn answer_queries_while_another_client_resends_at_the_read_budget() {
    let cluster = TestCluster::start_cluster(
        "--parameter recent_read_cost_us=2000 --retention 1MB --replica-setting archive=\"keep\"",
    );
    let expired_write = WriteId::generate_unique().build_write(Command::Marker);
    let first_outcome = pollster::block_on(
        cluster
            .connect_bank(1)
            .execute_operation(expired_write.clone()),
    )
    .unwrap();
    expire_records(&cluster);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config = BankConfig::load_file(cluster.directory.get_bank_config_path(1)).unwrap();
    let limits = Limits {
        timeout: Duration::from_secs(40),
        ..Limits::default()
    };
    let reader = Client::connect_with_limits(&config, limits).unwrap();
    let markers = (0..32).map(|_| WriteId::generate_unique().build_write(Command::Marker));
    let mut writes = Vec::from_iter(markers);
    runtime.block_on(reader.execute_batch(&writes));
    // In this order, each one costs a whole read.
    writes.reverse();
    for is_ordered in [false, true] {
        let resender = cluster.connect_bank(1);
        let resend_writes = async |call_count: u32| {
            for _ in 0..call_count {
                match is_ordered {
                    true => resender.execute_in_order(&writes, |_| {}).await,
                    false => resender.execute_batch(&writes).await,
                };
            }
        };
        let resends = pin!(join_all((0..16).map(|_| resend_writes(u32::MAX))));
        let wait_until_throttled = async || {
            let deadline = Instant::now() + TIMEOUT;
            let is_throttled = |answer| get_result_code(&answer) == Some(ResultCode::Throttled);
            while !resender
                .execute_submission(&writes, None)
                .await
                .into_iter()
                .any(is_throttled)
            {
                assert!(Instant::now() < deadline, "no resend is throttled");
            }
        };
        let query = pin!(async {
            wait_until_throttled().await;
            let range = reader.find_range(None, None, None).await;
            let repeat = reader.execute_operation(expired_write.clone()).await;
            let name = format!("payment-{is_ordered}");
            let transfer = Command::Transfer(Transfer {
                debit_account: AccountId(1),
                credit_account: AccountId(2),
                amount: Amount(1),
                currency: None,
                reference: Reference::default(),
            });
            let payment =
                Operation::build_write(derive_id(&name), Timestamp::read_clock(), transfer);
            let answer = reader.execute_operation(payment).await;
            assert_eq!(
                get_result_code(&answer),
                Some(ResultCode::Ok),
                "answer={answer:?}"
            );
            wait_until_throttled().await;
            (range, repeat)
        });
        let Either::Left(((range, repeat), _)) = runtime.block_on(select(query, resends)) else {
            unreachable!("the resends do not end");
        };
        assert!(range.is_ok(), "is_ordered={is_ordered} range={range:?}");
        assert_eq!(
            repeat.as_ref(),
            Ok(&first_outcome),
            "is_ordered={is_ordered}"
        );
    }
}

#[test]
fn keep_following_the_feed_while_queries_are_throttled() {
    // One query exhausts the read budget for 100 s.
    let cluster = TestCluster::start_cluster("--parameter old_read_cost_us=4000000");
    pollster::block_on(cluster.connect_bank(1).find_feed_range(None)).unwrap();
    // A subscription costs no budget, but the records before it do.
    for (cursor_option, message) in [("", "Starting at cursor"), ("--cursor 0 ", "throttled")] {
        let arguments =
            format!("feed --follow {cursor_option}--timeout 2 --config bank-1/bank.toml");
        let mut follower =
            BackgroundCommand::start_program(cluster.directory.get_root(), &arguments);
        follower.wait_for_message(message);
        follower.send_signal(Signal::INT);
        follower.wait_for_exit().expect_success();
    }
}
