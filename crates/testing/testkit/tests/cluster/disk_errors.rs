//! Failed calls, and data directories that a process must refuse.

use std::fs;
use std::path::Path;
use std::process::Command;

use heronfield_chaos::copy_directory;
use heronfield_setup::cluster::{InitOptions, init_cluster};

use crate::harness::{FOLLOWERS, PROGRAM, SMALL_NETWORK, ScenarioSteps, check_scenario};

const INDEX: usize = FOLLOWERS[0];

#[test]
fn stop_with_cause_after_disk_error_and_recover() {
    check_scenario("", |cluster, _| {
        for (fault, expected_cause) in [
            ("fail_sync sync:wal", "Input/output error"),
            ("fail_sync sync:state/segment", "Input/output error"),
            ("fail_sync sync:state/image", "Input/output error"),
            ("fail_sync sync_directory:state", "Input/output error"),
            ("fill_disk", "No space left on device"),
        ] {
            cluster.inject_steps(&[fault], &[INDEX])?;
            cluster.wait_for_condition("an exit", |cluster| cluster.is_down(INDEX))?;
            let log = cluster.read_log(INDEX);
            let last_line = log.lines().next_back().unwrap_or_default();
            assert!(
                last_line.contains(expected_cause) && last_line.contains("/data/"),
                "fault={fault:?}: {last_line}"
            );
            // What the failed sync left in the page cache is lost only after the next start.
            cluster.inject_steps(&["repair_disk", "start", "wait_ready"], &[INDEX])?;
            cluster.inject_steps(&["power_loss drop", "start", "wait_ready"], &[INDEX])?;
        }
        Ok(())
    });
}

/// Runs a replica that must refuse to start, and returns its standard error.
fn run_refused_replica(config_path: &Path) -> String {
    let output = Command::new(PROGRAM)
        .args(["replica", "run", "--config"])
        .arg(config_path)
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn refuse_second_process_and_foreign_data_directory() {
    check_scenario("", |cluster, _| {
        let directory = cluster.get_directory().clone();
        let config_path = directory.get_replica_config_path(INDEX);
        let error = run_refused_replica(&config_path);
        assert!(error.contains("in use by another process"), "{error}");
        let pid_text = fs::read_to_string(config_path.with_file_name("replica.pid"))?;
        assert_eq!(pid_text.trim().parse().ok(), cluster.get_process_id(INDEX));

        let options = InitOptions::parse_options(SMALL_NETWORK.split_whitespace())?;
        let other_cluster = init_cluster(&directory.get_root().join("other"), &options)?;
        cluster.inject_steps(&["kill", "save_disk"], &FOLLOWERS[..2])?;
        for (source, expected) in [
            (
                directory.get_data_directory(FOLLOWERS[1]),
                "belongs to replica 5 of cluster",
            ),
            (
                other_cluster.get_data_directory(INDEX),
                "belongs to replica 6 of cluster",
            ),
        ] {
            copy_directory(&source, &directory.get_data_directory(INDEX))?;
            let error = run_refused_replica(&config_path);
            assert!(error.contains(expected), "{error}");
        }
        cluster.inject_steps(&["restore_disk"], &[INDEX])
    });
}
