//! Replicas that return after the peers have pruned what they missed.

use std::fs;

use anyhow::Result;
use heronfield_chaos::{ChaosCluster, list_files};

use crate::harness::{FOLLOWERS, SHORT_RETENTION, ScenarioSteps, check_scenario};

const LAGGING: usize = FOLLOWERS[0];
/// About 250 segments, all of them retained.
const LARGE_HISTORY: &str = "--history-size 20MB --parameter retention_bytes=1000000000";

fn list_segments(cluster: &ChaosCluster, index: usize) -> Vec<String> {
    let paths = list_files(
        &cluster
            .get_directory()
            .get_data_directory(index)
            .join("state"),
    );
    let names = paths.iter().map(|path| path.display().to_string());
    names
        .filter(|name| name.starts_with("segment-0") && !name.ends_with(".tmp"))
        .collect()
}

fn restart_and_require_transfer(cluster: &mut ChaosCluster) -> Result<()> {
    let offset = cluster.read_log(LAGGING).len();
    cluster.inject_steps(&["start", "wait_ready"], &[LAGGING])?;
    assert!(cluster.read_log(LAGGING)[offset..].contains("transferring state"));
    Ok(())
}

#[test]
fn catch_up_after_peers_have_pruned_their_log() {
    check_scenario("", |cluster, _| {
        cluster.inject_steps(&["kill"], &[LAGGING])?;
        cluster.wait_for_checkpoints(20)?;
        restart_and_require_transfer(cluster)
    });
}

#[test]
fn catch_up_after_longer_than_retention() {
    check_scenario(SHORT_RETENTION, |cluster, _| {
        cluster.inject_steps(&["kill"], &[LAGGING])?;
        let own_segments = list_segments(cluster, LAGGING);
        cluster.wait_for_condition(
            "the expiry of every segment of the lagging replica",
            |cluster| {
                (0..LAGGING)
                    .all(|index| list_segments(cluster, index).first() > own_segments.last())
            },
        )?;
        restart_and_require_transfer(cluster)
    });
}

#[test]
fn catch_up_while_two_peers_serve_bad_state() {
    check_scenario(LARGE_HISTORY, |cluster, _| {
        cluster.inject_steps(&["lie bad_state"], &[0, 1])?;
        cluster.inject_steps(&["kill", "wipe_disk", "start", "wait_ready"], &[LAGGING])?;
        let log = cluster.read_log(LAGGING);
        assert!(
            !log.contains("ERROR") && !log.contains("damaged and will be"),
            "wrong state got past the download:\n{log}"
        );
        for name in &list_segments(cluster, LAGGING)[..200] {
            let read_segment = |index| {
                fs::read(
                    cluster
                        .get_directory()
                        .get_data_directory(index)
                        .join("state")
                        .join(name),
                )
            };
            assert!(
                read_segment(LAGGING)? == read_segment(2)?,
                "wrong state got past the download into {name}"
            );
        }
        cluster.inject_steps(&["kill"], &[LAGGING])?;
        cluster.wait_for_checkpoints(20)?;
        restart_and_require_transfer(cluster)
    });
}

#[test]
fn resume_transfer_after_crash() {
    let options = format!("{LARGE_HISTORY} --replica-setting state.serve_bytes_per_second=500000");
    check_scenario(&options, |cluster, _| {
        cluster.inject_steps(&["kill", "wipe_disk", "start"], &[LAGGING])?;
        cluster.wait_for_condition("part of the history", |cluster| {
            list_segments(cluster, LAGGING).len() >= 40
        })?;
        cluster.inject_steps(&["power_loss"], &[LAGGING])?;
        let state_directory = cluster
            .get_directory()
            .get_data_directory(LAGGING)
            .join("state");
        let read_write_times = |names: &[String]| -> Result<Vec<_>> {
            names
                .iter()
                .map(|name| Ok(state_directory.join(name).metadata()?.modified()?))
                .collect()
        };
        let fetched = list_segments(cluster, LAGGING);
        assert!(
            fetched.len() < list_segments(cluster, 0).len() / 2,
            "the transfer ended too early"
        );
        let write_times = read_write_times(&fetched)?;
        cluster.inject_steps(&["start", "wait_ready"], &[LAGGING])?;
        let kept_count = read_write_times(&fetched)?
            .iter()
            .zip(&write_times)
            .filter(|(new, old)| new == old)
            .count();
        assert!(
            kept_count >= fetched.len() / 2,
            "kept_count={kept_count} of {}",
            fetched.len()
        );
        Ok(())
    });
}
