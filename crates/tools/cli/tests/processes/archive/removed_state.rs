//! The offline tools on a replica whose unfinished state transfer has removed the stored state.

use std::fs;

use heronfield_admin::parse_segment_name;

use super::{CONFIG, count_archived_segments, start_expiring_cluster};
use crate::support::{TestCluster, list_entries};

/// Returns a cluster whose stopped replica 0 has the files that a transfer on a full volume leaves.
fn build_removed_state() -> TestCluster {
    let (mut cluster, load) = start_expiring_cluster();
    load.stop_transfers();
    cluster.stop_replica(0);
    let audit = cluster.run_command(&format!("audit {CONFIG}"));
    let sealed_count = audit.expect_success()["record_count"].as_u64().unwrap() / 256;
    let data_path = cluster.directory.get_data_directory(0);
    let checkpoint_path = data_path.join("state/checkpoint");
    fs::rename(&checkpoint_path, checkpoint_path.with_extension("expired")).unwrap();
    for path in list_entries(&data_path.join("state")) {
        let name = path.file_name().unwrap().to_str().unwrap();
        if parse_segment_name(name).is_some_and(|number| number < sealed_count) {
            fs::rename(&path, data_path.join("archive").join(name)).unwrap();
        }
    }
    cluster
}

#[test]
fn export_and_prune_the_segments_of_a_removed_state() {
    let cluster = build_removed_state();
    let segment_count = count_archived_segments(&cluster);
    let export = format!("archive export store {CONFIG} --prune-above 0");
    let summary = cluster.run_command(&export).expect_success();
    assert_eq!(summary["pruned_count"], segment_count);
    let summary = cluster.run_command(&format!("archive fetch store {CONFIG}"));
    assert_eq!(summary.expect_success()["copied_count"], segment_count);
}

#[test]
fn name_the_transfer_that_has_removed_the_state_in_audit_and_backup() {
    let cluster = build_removed_state();
    for command in ["audit", "backup create saved"] {
        cluster
            .run_command(&format!("{command} {CONFIG}"))
            .expect_failure("an unfinished state transfer has removed");
    }
}
