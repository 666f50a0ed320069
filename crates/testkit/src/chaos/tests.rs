use std::collections::HashSet;
use std::fs;
use std::mem::discriminant;
use std::time::Duration;

use super::random_schedule::draw_schedule;
use super::schedule::{Fault, read_schedule};

const HEADER: &str = "offset_ms,action,target,argument\n";

fn parse_schedule(text: &str, is_shipped_binary: bool) -> anyhow::Result<Vec<Fault>> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, text)?;
    read_schedule(file.path(), 7, is_shipped_binary)
}

#[test]
fn draw_valid_and_repeatable_schedules() {
    let duration = Duration::from_secs(3600);
    for (is_shipped_binary, expected_action_count) in [(false, 16), (true, 13)] {
        let text = draw_schedule(1, duration, 7, is_shipped_binary);
        assert_eq!(text, draw_schedule(1, duration, 7, is_shipped_binary));
        let faults = parse_schedule(&text, is_shipped_binary).unwrap();
        let actions: HashSet<_> = faults
            .iter()
            .map(|fault| discriminant(&fault.action))
            .collect();
        assert_eq!(actions.len(), expected_action_count);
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
        ("0,lie,1,often", "unknown lie \"often\""),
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
        "/../../benchmarks/faults"
    ))
    .unwrap()
    {
        read_schedule(&entry.unwrap().path(), 7, false).unwrap();
    }
}
