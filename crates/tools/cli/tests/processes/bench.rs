//! `bench` on a real cluster.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroU64;
use std::sync::mpsc;
use std::time::Duration;

use heronfield_bench::{LoadOptions, run_bench};

use crate::support::{ACCOUNT_COUNT, BackgroundCommand, TIMEOUT, TestCluster};

const TRACE: &str = "offset_us,operation,id,debit_account,credit_account,amount
0,transfer,00000000-0000-0000-0000-000000000001,1,2,12.50
1000,transfer,00000000-0000-0000-0000-000000000001,1,2,12.50
2000,transfer,00000000-0000-0000-0000-000000000002,2,999999,1
3000,transfer,00000000-0000-0000-0000-000000000001,1,2,99
4000,get_transfer,00000000-0000-0000-0000-000000000003,1,,
5000,get_account,,3,,
";

#[test]
fn verify_every_profile_in_turn_under_one_seed() {
    let cluster = TestCluster::start_cluster("");
    for profile in ["month-end", "uniform", "bulk", "national", "month-end"] {
        let options = format!(
            "--profile {profile} --rate 5000 --duration 1 --seed 1 --history history.csv --plot plot.svg"
        );
        let report = cluster
            .run_command(&format!("bench --cluster . {options}"))
            .expect_success();
        assert_eq!(
            (
                report["verified"].as_bool(),
                report["verified_account_count"].as_u64()
            ),
            (Some(true), Some(ACCOUNT_COUNT))
        );
        let [replicas, generator, total] = ["replicas", "generator", "total"]
            .map(|name| report["cpu_cores"][name].as_f64().unwrap());
        assert!(
            replicas > 0.0 && (replicas + generator - total).abs() < 0.02,
            "{report}"
        );
        let transfer_count = cluster
            .read_file("history.csv")
            .matches(",transfer,")
            .count() as u64;
        assert!(
            (1..=transfer_count).contains(&report["saved_count"].as_u64().unwrap()),
            "{report}"
        );
        assert!(cluster.read_file("plot.svg").contains(profile));
    }
}

#[test]
fn read_back_the_details_of_payments() {
    let cluster = TestCluster::start_cluster("");
    let report = cluster
        .run_command("bench --cluster . --profile payments --rate 200 --duration 1")
        .expect_success();
    assert!(
        report["verified_details_count"].as_u64() > Some(0),
        "{report}"
    );
}

#[test]
fn verify_each_account_of_the_load_beyond_the_sample() {
    let cluster = TestCluster::start_cluster("");
    let rate = ACCOUNT_COUNT / 4;
    let options = format!("--profile uniform --rate {rate} --duration 1 --sample-accounts 1");
    let report = cluster
        .run_command(&format!(
            "bench --cluster . {options} --history history.csv"
        ))
        .expect_success();
    let history = cluster.read_file("history.csv");
    let list_accounts = |operation: &str| {
        let rows = history.lines().map(|line| Vec::from_iter(line.split(',')));
        let cells = rows
            .filter(|row| row[3] == operation)
            .flat_map(|row| [row[5], row[6]]);
        BTreeSet::from_iter(cells.filter(|cell| !cell.is_empty()))
    };
    assert_eq!(list_accounts("get_account"), list_accounts("transfer"));
    let used_count = list_accounts("transfer").len() as u64;
    let verified_count = report["verified_account_count"].as_u64().unwrap();
    assert!(used_count > 0 && (used_count..ACCOUNT_COUNT).contains(&verified_count));
}

#[test]
fn report_every_applied_transfer_in_a_feed() {
    let cluster = TestCluster::start_cluster("");
    let report = cluster
        .run_command("bench --cluster . --rate 2000 --duration 1 --feeds --history history.csv")
        .expect_success();
    let history = cluster.read_file("history.csv");
    let rows = history
        .lines()
        .filter(|row| row.contains(",transfer,") && row.contains(",ok,"));
    let applied_ids = BTreeSet::from_iter(rows.map(|row| row.split(',').nth(4)));
    assert!(applied_ids.len() > 1000);
    assert_eq!(report["feeds"]["credit_count"], applied_ids.len());
}

#[test]
fn apply_a_trace_once_however_often_it_runs() {
    let cluster = TestCluster::start_cluster("");
    fs::write(cluster.directory.get_root().join("trace.csv"), TRACE).unwrap();
    for _ in 0..2 {
        cluster
            .run_command("bench --cluster . --trace trace.csv --history history.csv")
            .expect_success();
        assert_eq!(cluster.read_balance(2), "1000000012.50");
        let history = cluster.read_file("history.csv");
        for (text, expected_count) in [
            (",1,2,12.50,ok,", 2),
            (",unknown_account,", 1),
            (",1,2,99.00,id_conflict,", 1),
            (",not_found,", 1),
        ] {
            assert_eq!(
                history.matches(text).count(),
                expected_count,
                "text={text}, history={history}"
            );
        }
    }
    fs::write(
        cluster.directory.get_root().join("trace.csv"),
        format!("{TRACE}6000,transfer,x,1,2,1\n"),
    )
    .unwrap();
    cluster
        .run_command("bench --cluster . --trace trace.csv")
        .expect_failure("row 8");
}

#[test]
fn verify_disjoint_bank_ranges_concurrently() {
    let cluster = TestCluster::start_cluster("");
    let start_range = |range| {
        BackgroundCommand::start_program(
            cluster.directory.get_root(),
            &format!("bench --cluster . --rate 3000 --duration 2 --bank-range {range}"),
        )
    };
    for command in ["1-2", "3-4"].map(start_range) {
        assert_eq!(
            command.wait_for_exit().expect_success()["verified_account_count"],
            ACCOUNT_COUNT / 2
        );
    }
    cluster
        .run_command("bench --cluster . --bank-range 5-9")
        .expect_failure("no bank with an id from 5 to 9");
}

#[test]
fn refuse_a_start_time_in_the_past() {
    TestCluster::start_cluster("")
        .run_command("bench --cluster . --start-at 2020-01-01T00:00:00Z")
        .expect_failure("--start-at passed");
}

#[test]
fn fail_verification_after_a_transfer_that_bench_did_not_send() {
    let cluster = TestCluster::start_cluster("");
    let options = LoadOptions {
        rate: NonZeroU64::new(100).unwrap(),
        duration: Some(TIMEOUT),
        ..LoadOptions::default()
    };
    let (root, (sender, receiver)) = (cluster.directory.get_root(), mpsc::channel());
    let report = std::thread::scope(|scope| {
        let bench =
            scope.spawn(move || run_bench(root, &options, |control| sender.send(control).unwrap()));
        let control = receiver.recv().unwrap();
        cluster
            .run_command("transfer --config bank-1/bank.toml --from 1 --to 2 --amount 0.01")
            .expect_success();
        control.stop_load();
        bench.join().unwrap().unwrap()
    });
    assert!(
        !report.verified && report.to_string().contains("2 of 200 balances differ"),
        "{report}"
    );
}

#[test]
fn resend_transfers_that_timed_out_during_an_outage() {
    let mut cluster = TestCluster::start_cluster("");
    let (root, (sender, receiver)) = (cluster.directory.get_root().to_owned(), mpsc::channel());
    let options = LoadOptions {
        rate: NonZeroU64::new(500).unwrap(),
        duration: Some(TIMEOUT),
        call_timeout: Duration::from_millis(500),
        ..LoadOptions::default()
    };
    let bench = std::thread::spawn(move || {
        run_bench(&root, &options, |control| sender.send(control).unwrap())
    });
    let control = receiver.recv().unwrap();
    cluster.kill_replicas(0..3);
    std::thread::sleep(Duration::from_secs(2));
    control.stop_load();
    cluster.restart_replicas(0..3);
    let report = bench.join().unwrap().unwrap();
    assert!(
        report.verified
            && report.unanswered > 0
            && report.max_ms.is_none()
            && report.max_commit_gap_ms >= 1000,
        "{report}"
    );
}
