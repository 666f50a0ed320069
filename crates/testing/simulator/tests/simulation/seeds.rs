//! The fixed set of random seeds.

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::command::Summary;
use heronfield_simulator::{Crash, Hardware, Profile, Settings, Simulation, run_seed};

use crate::scenario::{SECOND, Scenario};

const SEED_COUNT: u64 = 1_000;
const VIEW_RESET_SEED_COUNT: u64 = 100;
const DEFAULT_LIMITS_SEED_COUNT: u64 = 150;
/// The WALs of one such seed take up to two gigabytes of memory.
const DEFAULT_LIMITS_THREAD_COUNT: usize = 4;

#[test]
fn keep_promises_and_reach_every_recovery_path() {
    let summary = Summary::run_seeds(Profile::SmallLimits, 0, SEED_COUNT, || {});
    assert!(summary.failed_seeds.is_empty(), "{summary}");
    let missing_paths = summary.coverage.list_missing_paths();
    assert!(
        missing_paths.is_empty(),
        "no seed reached {missing_paths:?}"
    );
}

#[test]
fn keep_promises_across_view_resets() {
    let summary = Summary::run_seeds(Profile::ViewReset, 0, VIEW_RESET_SEED_COUNT, || {});
    assert!(summary.failed_seeds.is_empty(), "{summary}");
    let reset_count = summary.coverage.get_count("view_reset");
    assert!(reset_count > VIEW_RESET_SEED_COUNT / 2, "{summary}");
}

#[test]
fn keep_promises_with_default_limits() {
    let summary = Summary::run_on_threads(
        Profile::DefaultLimits,
        0,
        DEFAULT_LIMITS_SEED_COUNT,
        DEFAULT_LIMITS_THREAD_COUNT,
        || {},
    );
    assert!(summary.failed_seeds.is_empty(), "{summary}");
}

#[test]
fn resume_within_5_s_after_a_power_loss_and_two_faulty_leaders_with_syncs_of_300_ms() {
    let hardware = Hardware {
        sync_time: 3 * SECOND / 10,
        ..Hardware::default()
    };
    let mut cluster = Simulation::start_cluster(Settings::new_for_load(2, hardware), 1);
    cluster.check_commits_resume();
    cluster.check_replicas_recover();
    for distance in [1, 2] {
        cluster.set_behavior(
            cluster.get_follower(distance),
            Some(ByzantineBehavior::WithholdProposals),
        );
    }
    cluster.restart_replicas(cluster.list_machines(), Crash::PowerLoss);
    let resume_time = cluster.check_commits_resume();
    cluster.verify_promises();
    assert!(
        resume_time <= 5 * SECOND,
        "commits resumed after {resume_time:?}"
    );
}

/// A restart needs three syncs, the handover two and the commit up to four.
#[test]
fn resume_within_ten_syncs_after_a_power_loss() {
    let sync_time = 3 * SECOND / 10;
    let hardware = Hardware {
        sync_time,
        ..Hardware::default()
    };
    let mut cluster = Simulation::start_cluster(Settings::new_for_load(2, hardware), 1);
    cluster.set_total_rate(10.0, 0.0);
    cluster.wait_for_path("wal_truncation", 14);
    cluster.restart_replicas(cluster.list_machines(), Crash::PowerLoss);
    let resume_time = cluster.check_commits_resume();
    cluster.verify_promises();
    assert!(resume_time <= 10 * sync_time, "resume_time={resume_time:?}");
}

#[test]
fn keep_a_leader_that_has_just_restarted() {
    let violations = run_seed(Profile::SmallLimits, 120_009_694).violations;
    assert!(violations.is_empty(), "{violations}");
}

#[test]
fn replay_a_seed_exactly() {
    let mut trace_hashes = Vec::new();
    for seed in 0..8 {
        let (first, second) = (
            run_seed(Profile::SmallLimits, seed),
            run_seed(Profile::SmallLimits, seed),
        );
        assert_eq!(first.trace_hash, second.trace_hash, "seed={seed}");
        assert_eq!(first.coverage, second.coverage, "seed={seed}");
        assert!(!trace_hashes.contains(&first.trace_hash), "seed={seed}");
        trace_hashes.push(first.trace_hash);
    }
}
