//! `heronfield demo`.

use std::path::Path;
use std::process::Command;

use heronfield_setup::cluster::Signal;
use tempfile::TempDir;

use crate::support::{BackgroundCommand, ClusterPermit, PROGRAM, list_entries};

/// Starts the demo with a hard limit of 1,024 open files and its temporary files in `directory`.
fn start_demo(directory: &Path) -> BackgroundCommand {
    let script = r#"ulimit -n 1024 && exec "$0" demo --json --step-duration 1"#;
    BackgroundCommand::start_command(
        Command::new("sh")
            .args(["-c", script, PROGRAM])
            .env("TMPDIR", directory),
    )
}

#[test]
fn survive_leader_kill_and_verify_every_balance() {
    let (_permit, directory) = (ClusterPermit::acquire_permit(), TempDir::new().unwrap());
    let report = start_demo(directory.path())
        .wait_for_exit()
        .expect_success();
    assert!(report["returned_payment_id"].is_string(), "{report}");
    assert_eq!(report["verified"], true);
    assert_eq!(report["verified_account_count"], 10_000);
    assert!(report["saved_count"].as_u64() > Some(0), "{report}");
    assert_ne!(report["killed_index"], report["new_leader_index"]);
    assert!(list_entries(directory.path()).is_empty());
}

#[test]
fn clean_up_after_interrupt() {
    let (_permit, directory) = (ClusterPermit::acquire_permit(), TempDir::new().unwrap());
    let mut demo = start_demo(directory.path());
    demo.wait_for_message("Sending");
    demo.send_signal(Signal::INT);
    demo.wait_for_exit().expect_failure("interrupted");
    assert!(list_entries(directory.path()).is_empty());
}
