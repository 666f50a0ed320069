//! Lost, old and damaged disks, and corrupt memory.

use anyhow::Result;
use heronfield_chaos::{ChaosCluster, Target};

use crate::harness::{FOLLOWERS, ScenarioSteps, check_scenario};

const DAMAGES: [&str; 3] = ["flip_bit", "truncate_file", "remove_file"];

#[test]
fn recover_leader_and_follower_from_empty_disks() {
    check_scenario("", |cluster, _| {
        let indexes = [cluster.resolve_target(Target::Leader)?[0], FOLLOWERS[0]];
        cluster.inject_steps(&["kill", "wipe_disk", "start"], &indexes)
    });
}

/// Restarts replica `index` after `disk_step`, and asserts that it is ready only in a later view.
fn assert_view_is_fenced(cluster: &mut ChaosCluster, index: usize, disk_step: &str) -> Result<()> {
    let old_view = cluster.wait_for_status(index, "a status", |_| true)?.view;
    cluster.inject_steps(&["kill", disk_step, "start"], &[index])?;
    let view = cluster
        .wait_for_status(index, "readiness", |status| status.is_ready)?
        .view;
    assert!(
        view > old_view,
        "ready in view {view}, in which its forgotten votes may lie"
    );
    Ok(())
}

#[test]
fn vote_only_in_later_view_after_rollback() {
    check_scenario("", |cluster, _| {
        let index = FOLLOWERS[0];
        cluster.inject_steps(&["lie understate_handshake"], &[0])?;
        cluster.inject_steps(&["kill", "save_disk", "start", "wait_ready"], &[index])?;
        cluster.wait_for_checkpoints(3)?;
        assert_view_is_fenced(cluster, index, "restore_disk")
    });
}

#[test]
fn vote_only_in_later_view_after_disk_loss() {
    check_scenario("", |cluster, _| {
        assert_view_is_fenced(cluster, FOLLOWERS[0], "wipe_disk")
    });
}

#[test]
fn recover_from_damaged_wal() {
    check_scenario("", |cluster, _| {
        for damage in DAMAGES {
            cluster.inject_steps(&["kill"], &FOLLOWERS[..2])?;
            cluster.inject_steps(&[&format!("{damage} wal/segment")], &[FOLLOWERS[0]])?;
            cluster.inject_steps(&[&format!("{damage} wal/manifest")], &[FOLLOWERS[1]])?;
            cluster.restore_replicas()?;
        }
        Ok(())
    });
}

/// Ends with replica 6 needed for every quorum, so a wrong repair would stop the checkpoints.
#[test]
fn repair_damage_in_every_part_of_state() {
    check_scenario(
        "--history-size 1MB --parameter retention_bytes=2000000",
        |cluster, _| {
            for pattern in [
                "state/checkpoint",
                "state/segment-roots",
                "state/segment-0",
                "state/image",
            ] {
                for damage in DAMAGES {
                    let step = format!("{damage} {pattern}");
                    cluster
                        .inject_steps(&["kill", &step, "start", "wait_ready"], &FOLLOWERS[..2])?;
                }
            }
            cluster.inject_steps(&["kill"], &[2, 3])?;
            cluster.wait_for_checkpoints(3)
        },
    );
}

#[cfg(target_os = "linux")]
#[test]
fn stop_answering_and_repair_after_divergence() {
    check_scenario("", |cluster, _| {
        let index = FOLLOWERS[0];
        let process_id = cluster.get_process_id(index);
        let offset = cluster.read_log(index).len();
        cluster.inject_steps(&["diverge"], &[index])?;
        cluster.wait_for_log(index, offset, "the state has diverged")?;
        cluster.wait_for_log(index, offset, "is_ready=false")?;
        cluster.inject_steps(&["wait_ready"], &[index])?;
        assert_eq!(cluster.get_process_id(index), process_id);
        // Checkpoints now need the signature of the repaired replica.
        cluster.inject_steps(&["kill"], &FOLLOWERS[1..])?;
        cluster.wait_for_checkpoints(3)
    });
}

#[test]
fn start_with_read_errors_on_every_kind_of_file() {
    check_scenario(
        "--history-size 1MB --parameter retention_bytes=2000000",
        |cluster, _| {
            let index = FOLLOWERS[0];
            for pattern in [
                "wal/segment-000000",
                "wal/segment-000001",
                "wal/manifest",
                "identity",
            ] {
                assert_view_is_fenced(cluster, index, &format!("fail_read {pattern}"))?;
            }
            for pattern in ["checkpoint", "segment-roots", "segment-0", "image", "index"] {
                let step = format!("fail_read state/{pattern}");
                cluster.inject_steps(&["kill", &step, "start", "wait_ready"], &[index])?;
            }
            cluster.inject_steps(&["kill"], &FOLLOWERS[1..])?;
            cluster.wait_for_checkpoints(3)
        },
    );
}
