//! `chaos`, `check` and `report` as a user runs them.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{PROGRAM, SMALL_NETWORK, TestSlot};

/// Runs the testkit in `directory`, and returns whether it succeeded and its last line.
fn run_testkit(directory: &Path, arguments: &str) -> (bool, Value) {
    let mut command = Command::new(PROGRAM);
    let output = command
        .current_dir(directory)
        .args(arguments.split_whitespace())
        .arg("--json")
        .output()
        .unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let stdout = String::from_utf8(output.stdout).unwrap();
    (
        output.status.success(),
        serde_json::from_str(stdout.lines().next_back().unwrap()).unwrap(),
    )
}

#[test]
fn run_schedule_from_file_and_check_its_records() {
    let slot = TestSlot::acquire_slot();
    let directory = slot.directory.path();
    let schedule =
        "offset_ms,action,target,argument\n1000,power_loss,leader,\n1500,start,previous,\n";
    fs::write(directory.join("faults.csv"), schedule).unwrap();
    let chaos = format!(
        "chaos {SMALL_NETWORK} --rate 1000 --duration 3 --directory run --faults faults.csv"
    );
    let (is_success, report) = run_testkit(directory, &chaos);
    assert!(is_success, "{report}");
    assert_eq!(
        (&report["violations"], &report["verified"]),
        (&json!([]), &json!(true))
    );
    assert!(
        report["view_changes"].as_u64() >= Some(1)
            && report["signed_messages_checked"].as_u64() > Some(0)
    );
    assert!(report["p99_ms"].is_number() && report["recoveries"][0]["ready_after_ms"].is_number());

    let check =
        "check --accounts-file run/accounts.csv --history run/history.csv --messages run/messages";
    assert!(run_testkit(directory, check).0);
    let history = fs::read_to_string(directory.join("run/history.csv")).unwrap();
    fs::write(
        directory.join("run/history.csv"),
        history.replacen(",insufficient_funds,", ",ok,", 1),
    )
    .unwrap();
    let (is_success, report) = run_testkit(directory, check);
    assert!(
        !is_success && report["violations"][0]["promise"].is_string(),
        "{report}"
    );
}

#[test]
fn report_the_latency_of_degraded_replicas() {
    let slot = TestSlot::acquire_slot();
    let directory = slot.directory.path();
    let schedule =
        "offset_ms,action,target,argument\n0,limit_cpu,follower,1\n0,delay_sends,all,50\n";
    fs::write(directory.join("faults.csv"), schedule).unwrap();
    let chaos = format!(
        "chaos {SMALL_NETWORK} --rate 500 --duration 3 --directory run --faults faults.csv"
    );
    let (is_success, report) = run_testkit(directory, &chaos);
    assert!(is_success, "{report}");

    let arguments =
        "report --history run/history.csv --commits run/commits.csv --period 1-2.5 --period 0-600";
    let (is_success, report) = run_testkit(directory, arguments);
    // A proposal, two rounds of votes and a reply are each delayed.
    assert!(
        is_success && report["periods"][0]["p50_ms"].as_f64() >= Some(200.0),
        "{report}"
    );
    assert!(
        report["periods"][1]["ordered_twice_ratio"].is_number(),
        "{report}"
    );
}

#[test]
fn run_random_schedule() {
    let slot = TestSlot::acquire_slot();
    let chaos = format!("chaos {SMALL_NETWORK} --rate 1000 --duration 20 --directory run --seed 1");
    let (is_success, report) = run_testkit(slot.directory.path(), &chaos);
    assert!(is_success, "{report}");
    assert!(report["recoveries"][0].is_object(), "{report}");
}
