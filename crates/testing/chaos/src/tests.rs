use std::collections::HashSet;
use std::fs;
use std::mem::discriminant;
use std::time::Duration;

use super::cluster::has_fault;
use super::random_schedule::draw_schedule;
use super::schedule::{Fault, read_schedule};
use crate::faulty_replica::{DiskFault, FaultSettings};

const HEADER: &str = "offset_ms,action,target,argument\n";

fn parse_schedule(text: &str, is_shipped_binary: bool) -> anyhow::Result<Vec<Fault>> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, text)?;
    read_schedule(file.path(), 7, is_shipped_binary)
}

#[test]
fn draw_valid_and_repeatable_schedules() {
    let duration = Duration::from_secs(3600);
    for (is_shipped_binary, expected_action_count) in [(false, 18), (true, 14)] {
        let text = draw_schedule(1, duration, 7, is_shipped_binary, false);
        assert_eq!(
            text,
            draw_schedule(1, duration, 7, is_shipped_binary, false)
        );
        let faults = parse_schedule(&text, is_shipped_binary).unwrap();
        let actions: HashSet<_> = faults
            .iter()
            .map(|fault| discriminant(&fault.action))
            .collect();
        assert_eq!(actions.len(), expected_action_count);
    }
}

#[test]
fn draw_one_flood_and_then_one_fault_fewer() {
    let text = draw_schedule(1, Duration::from_secs(3600), 7, false, false);
    let [earlier_rows, later_rows] = Vec::from_iter(text.split(",lie,0,flood\n"))[..] else {
        panic!("the schedule has no flood or several");
    };
    let find_max_behavior_count = |rows: &str| {
        let is_behavior = |row: &&str| row.contains(",lie,") && !row.ends_with(',');
        let episodes = rows.split("wait_ready");
        episodes
            .map(|rows| rows.lines().filter(is_behavior).count())
            .max()
    };
    assert_eq!(
        [earlier_rows, later_rows].map(find_max_behavior_count),
        [Some(2), Some(1)]
    );
}

#[test]
fn draw_no_delays_on_top_of_injected_ones() {
    let text = draw_schedule(1, Duration::from_secs(3600), 7, false, true);
    assert!(!text.contains("delay_sends"));
}

#[test]
fn count_only_delays_beyond_the_assumptions_as_faults() {
    for (send_ms, sync_ms, expected) in [(150, 100, false), (151, 0, true), (0, 101, true)] {
        let settings = FaultSettings {
            send_delay: Duration::from_millis(send_ms),
            disk_fault: Some(DiskFault::SlowSync(Duration::from_millis(sync_ms))),
            ..FaultSettings::default()
        };
        assert_eq!(has_fault(&settings), expected, "{settings:?}");
    }
}

#[test]
fn read_schedule_as_spreadsheets_save_it() {
    let expected = parse_schedule(
        &format!("{HEADER}10,power_loss,leader,tear\n20,start,2,"),
        false,
    );
    let text = "Faults\r\n\r\nAction;Offset ms;Target;Argument\r\nPower_loss; 10;Leader;TEAR\r\n;;;\r\nStart;20;2";
    assert_eq!(parse_schedule(text, false).unwrap(), expected.unwrap());
}

#[test]
fn name_cause_of_invalid_row() {
    for (row, expected) in [
        (
            "0,reboot,1,",
            "row 2, column action: there is no action=\"reboot\"",
        ),
        ("0,kill,7,", "target=7 is not below replica_count=7"),
        ("0,kill,primary,", "target=\"primary\" is not"),
        ("0,kill,previous,", "the first target cannot be previous"),
        ("0,lie,1,often", "unknown behavior \"often\""),
        ("0,isolate,1,", "not possible with --shipped-binary"),
    ] {
        let error = format!(
            "{:#}",
            parse_schedule(&format!("{HEADER}{row}"), true).unwrap_err()
        );
        assert!(error.contains(expected), "row={row:?}: {error}");
    }
}

#[test]
fn parse_benchmark_schedules() {
    for entry in fs::read_dir(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../../benchmarks/faults"
    ))
    .unwrap()
    {
        read_schedule(&entry.unwrap().path(), 7, false).unwrap();
    }
}
