//! Reads through replicas that are behind the others.

use std::fs;

use heronfield_chaos::Target;

use crate::harness::{FOLLOWERS, ScenarioSteps, check_scenario};

/// The f+1 replicas of the distant site commit 50 ms after the others. The banks beside them would
/// get a quorum of stale replies if reads were not ordered.
#[test]
fn reflect_saved_transfers_in_reads_at_distant_site() {
    let format_row = |row: usize| {
        let is_same_site = |column| FOLLOWERS.contains(&row) == FOLLOWERS.contains(&column);
        Vec::from_iter((0..7).map(|column| if is_same_site(column) { "0" } else { "100" }))
            .join(",")
    };
    let matrix = tempfile::NamedTempFile::new().unwrap();
    fs::write(&matrix, Vec::from_iter((0..7).map(format_row)).join("\n")).unwrap();
    check_scenario(
        &format!("--rtt-file {}", matrix.path().display()),
        |cluster, _| cluster.wait_for_checkpoints(20),
    );
}

#[test]
fn reflect_saved_transfers_in_reads_after_paused_leader_resumes() {
    check_scenario("", |cluster, _| {
        let view = cluster.get_view();
        cluster.inject_at("pause", Target::Leader)?;
        cluster.wait_for_condition("a view change", |cluster| cluster.get_view() > view)?;
        cluster.wait_for_checkpoints(3)?;
        cluster.inject_at("resume", Target::Previous)?;
        cluster.wait_for_checkpoints(3)
    });
}
