//! Restarts with intact disks.

use std::time::Duration;

use heronfield_chaos::Target;

use crate::harness::{FOLLOWERS, ScenarioSteps, check_scenario};

#[test]
fn restart_all_replicas_in_turn() {
    let report = check_scenario("", |cluster, _| {
        (0..7)
            .try_for_each(|index| cluster.inject_steps(&["stop", "start", "wait_ready"], &[index]))
    });
    assert_eq!(report.recoveries.len(), 7);
    assert_eq!(report.bench.unanswered, 0);
}

#[test]
fn recover_from_crash_loop_during_start() {
    check_scenario("", |cluster, _| {
        let indexes = [cluster.resolve_target(Target::Leader)?[0], FOLLOWERS[0]];
        for (uptime_ms, crash) in (0..200)
            .step_by(12)
            .zip(["power_loss", "kill"].into_iter().cycle())
        {
            cluster.inject_steps(&[crash, "start"], &indexes)?;
            cluster.wait_for(Duration::from_millis(uptime_ms))?;
        }
        Ok(())
    });
}

#[test]
fn restart_while_ledger_is_idle() {
    check_scenario("", |cluster, load| {
        load.stop_load();
        cluster.wait_for_condition("the end of the load", |_| load.is_finished())?;
        for target in [Target::Follower, Target::Leader, Target::All] {
            cluster.inject_at("kill", target)?;
            cluster.restore_replicas()?;
        }
        Ok(())
    });
}

/// The harness measures P5 from the moment at which the third replica has verified its state.
#[test]
fn resume_commits_when_third_replica_restarts_with_two_down() {
    check_scenario("", |cluster, _| {
        cluster.inject_steps(&["kill"], &FOLLOWERS[..2])?;
        for target in [Target::Follower, Target::Leader] {
            cluster.wait_for_checkpoints(2)?;
            let indexes = cluster.inject_at("power_loss", target)?;
            // The other four time out and cannot form a certificate.
            cluster.wait_for(Duration::from_millis(1500))?;
            cluster.inject_steps(&["start", "wait_ready"], &indexes)?;
        }
        cluster.wait_for_checkpoints(2)
    });
}

#[test]
fn resume_commits_when_two_consecutive_leaders_fail() {
    let report = check_scenario("", |cluster, _| {
        for fault in ["kill", "pause", "isolate"] {
            cluster.inject_at(fault, Target::NextLeader)?;
            cluster.inject_at(fault, Target::Leader)?;
            cluster.wait_for_checkpoints(3)?;
            cluster.restore_replicas()?;
        }
        Ok(())
    });
    assert!(
        report.view_changes >= 6,
        "view_changes={}",
        report.view_changes
    );
}

#[test]
fn resume_commits_after_silent_partition_without_quorum() {
    check_scenario("", |cluster, _| {
        cluster.inject_steps(&["isolate"], &[0, 1, 2])?;
        cluster.wait_for(Duration::from_secs(8))?;
        // Replica 2 restarts behind the cut, and is needed for a quorum afterwards.
        cluster.inject_steps(&["power_loss", "start", "heal"], &[2])?;
        cluster.wait_for_checkpoints(3)
    });
}
