//! Two leaders in a row corrupt what they send, at long round trips and with the banks' traffic.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{Hardware, MONTH_END_EXPONENT, Settings, Simulation};

use crate::{SECOND, assert_max_latency};

const STEP: Duration = Duration::from_millis(10);

fn build_settings(round_trip_ms: u64, bank_count: usize, hardware: Hardware) -> Settings {
    Settings {
        site_round_trips: vec![vec![Duration::from_millis(round_trip_ms)]],
        ..Settings::new_for_load(bank_count, hardware)
    }
}

/// Returns the longest time in which an honest replica commits no block.
fn measure_commit_gap(behavior: ByzantineBehavior, settings: Settings, seed: u64) -> Duration {
    let mut cluster = Simulation::start_cluster(settings, seed);
    cluster.run_for(5 * SECOND);
    cluster.set_total_rate(100.0, MONTH_END_EXPONENT);
    cluster.run_for(3 * SECOND);
    let [first, second, observer] = [0, 1, 3].map(|distance| cluster.get_follower(distance));
    let first_view = cluster.get_status(observer).unwrap().view;
    cluster.set_behavior(first, Some(behavior));
    cluster.set_behavior(second, Some(behavior));
    let (mut height, mut gap, mut max_gap) = (None, Duration::ZERO, Duration::ZERO);
    for _ in 0..1_000 {
        cluster.run_for(STEP);
        gap += STEP;
        max_gap = max_gap.max(gap);
        let new_height = cluster.get_status(observer).map(|status| status.height);
        if new_height > height {
            (height, gap) = (new_height, Duration::ZERO);
        }
    }
    let violations = cluster.get_violations();
    assert!(violations.is_empty(), "{violations}");
    let view = cluster.get_status(observer).unwrap().view;
    println!("{behavior:?}, seed={seed}: max_gap={max_gap:?}, view={view}");
    assert!(
        view.0 <= first_view.0 + 2,
        "an honest leader was replaced: view={view}"
    );
    max_gap
}

#[track_caller]
fn assert_commits_resume(
    behavior: ByzantineBehavior,
    round_trip_ms: u64,
    bank_count: usize,
    seed_count: u64,
) {
    let settings = build_settings(round_trip_ms, bank_count, Hardware::default());
    let gaps = (0..seed_count).map(|seed| measure_commit_gap(behavior, settings.clone(), seed));
    assert_max_latency(&Vec::from_iter(gaps), 5_000);
}

#[test]
fn resume_within_5_s_after_withheld_proposals_with_syncs_of_280_ms() {
    let hardware = Hardware {
        sync_time: Duration::from_millis(280),
        ..Hardware::default()
    };
    let gap = measure_commit_gap(
        ByzantineBehavior::WithholdProposals,
        build_settings(100, 6, hardware),
        0,
    );
    assert_max_latency(&[gap], 5_000);
}

#[test]
fn resume_within_5_s_after_corrupt_messages_at_350_ms() {
    assert_commits_resume(ByzantineBehavior::Corrupt, 350, 6, 6);
}

#[test]
fn resume_within_5_s_after_corrupt_messages_at_395_ms() {
    assert_commits_resume(ByzantineBehavior::Corrupt, 395, 6, 6);
}

#[test]
fn resume_within_5_s_after_corrupt_bodies_at_395_ms() {
    assert_commits_resume(ByzantineBehavior::BadState, 395, 6, 6);
}

#[test]
fn resume_within_5_s_after_corrupt_messages_with_1800_banks() {
    assert_commits_resume(ByzantineBehavior::Corrupt, 380, 1_800, 2);
}
