//! `chaos`, `check` and `report` as a user runs them.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use serde::Deserialize;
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

/// Returns the sorted latencies of the calls that were invoked within `period_s`.
fn read_latencies_ms(directory: &Path, period_s: Range<f64>) -> Vec<f64> {
    #[derive(Deserialize)]
    struct HistoryRow {
        invoke_us: f64,
        complete_us: f64,
    }
    let mut reader = csv::Reader::from_path(directory.join("run/history.csv")).unwrap();
    let rows = reader.deserialize::<HistoryRow>().map(Result::unwrap);
    let mut latencies_ms = Vec::from_iter(
        rows.filter(|row| period_s.contains(&(row.invoke_us / 1e6)))
            .map(|row| (row.complete_us - row.invoke_us) / 1e3),
    );
    latencies_ms.sort_by(f64::total_cmp);
    latencies_ms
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
    assert!(is_success, "{report}");
    // Even in a fast commit, the proposal, one round of votes and the reply are each delayed.
    let shortest_ms = read_latencies_ms(directory, 2.0..f64::MAX)[0];
    assert!(shortest_ms >= 150.0, "shortest_ms={shortest_ms}");
    let latencies_ms = read_latencies_ms(directory, 1.0..2.5);
    let expected_ms = latencies_ms[latencies_ms.len() / 2];
    let p50_ms = report["periods"][0]["p50_ms"].as_f64().unwrap();
    assert!(
        p50_ms >= 150.0 && (p50_ms - expected_ms).abs() < 0.001,
        "expected_ms={expected_ms}: {report}"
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

/// No protocol carries 100 transfers per second over links of 10 kbit/s.
#[test]
fn fail_the_command_only_if_a_target_is_missed() {
    for (mbit, is_met) in [("1000", true), ("0.01", false)] {
        let output = Command::new(env!("CARGO_BIN_EXE_heronfield-testkit"))
            .args("simulate --json --seed 1 --cases steady --banks 4 --rate 100 --mbit".split(' '))
            .arg(mbit)
            .output()
            .unwrap();
        assert_eq!(output.status.success(), is_met, "{output:?}");
        let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let targets = summary["cases"][0]["targets"].as_array().unwrap();
        assert_eq!(
            targets.iter().all(|target| target["is_met"] == true),
            is_met,
            "{summary}"
        );
    }
}
