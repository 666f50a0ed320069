//! What banks see under an honest leader while f followers overload it, provoke suspects or mislead the SDK.

use std::time::Duration;

use heronfield_testkit::lies::Lie;
use heronfield_testkit::simulation::{LinkConditions, LoadReport, Settings};

use crate::SECOND;
use crate::monitor_lies::{build_load_settings, build_ring_settings, measure_lie, start_load};

/// Measures `lie` on two of seven replicas. Asserts that the view stays and that banks keep their rates.
#[track_caller]
fn measure_followers(lie: Lie, duration: Duration) -> LoadReport {
    let settings = Settings {
        bank_count: 20,
        ..build_load_settings(7)
    };
    let report = measure_lie(&mut start_load(settings, 1_000.0), lie, 2, duration);
    assert!(
        report.view_changes == 0 && report.min_bank_share >= 0.9,
        "{lie:?}: {report}"
    );
    report
}

#[test]
fn keep_the_latency_while_followers_pad_the_load_or_claim_to_lead() {
    for lie in [Lie::PadLoad, Lie::ClaimLeadership] {
        let report = measure_followers(lie, 2 * SECOND);
        assert!(
            report.p50_ms < 60.0 && report.p99_ms < 100.0,
            "{lie:?}: {report}"
        );
    }
}

#[test]
fn keep_the_leader_and_the_rates_while_followers_add_work_or_withhold_replies() {
    for lie in [
        Lie::FloodFiller,
        Lie::ReplayRequests,
        Lie::RepeatFetches,
        Lie::WithholdDirectReplies,
    ] {
        let report = measure_followers(lie, 2 * SECOND);
        assert!(report.max_bank_stall_ms < 250.0, "{lie:?}: {report}");
    }
}

#[test]
fn stop_changing_views_while_followers_provoke_suspects_between_unequal_sites() {
    let mut simulation = start_load(build_ring_settings(), 20.0);
    simulation.run_for(2 * SECOND);
    let first = measure_lie(&mut simulation, Lie::ProvokeSuspects, 3, 15 * SECOND);
    let period = simulation.run_period(10 * SECOND);
    let second = simulation.measure_load(&period);
    assert!(
        first.max_bank_stall_ms < 250.0 && second.view_changes <= 1,
        "{first}\n{second}"
    );
}

#[test]
fn keep_the_latency_while_followers_replay_requests() {
    let report = measure_followers(Lie::ReplayRequests, 2 * SECOND);
    assert!(report.p99_ms < 70.0, "{report}");
}

#[test]
fn stop_relying_on_repliers_that_are_late_or_silent() {
    for lie in [Lie::WithholdDirectReplies, Lie::RepeatFetches] {
        let settings = Settings {
            bank_count: 20,
            ..build_load_settings(7)
        };
        let mut simulation = start_load(settings, 1_000.0);
        // The liars answer first, so that every bank soon names both as repliers.
        let liars = [2, 3].map(|distance| simulation.get_follower(distance));
        let first_bank = simulation.get_bank_node(0);
        simulation.set_link_conditions(
            |sender, receiver| receiver >= first_bank && !liars.contains(&sender),
            LinkConditions {
                extra_delay: Duration::from_millis(2),
                ..LinkConditions::default()
            },
        );
        measure_lie(&mut simulation, lie, 2, 2 * SECOND);
        let period = simulation.run_period(2 * SECOND);
        simulation.run_for(SECOND);
        let report = simulation.measure_load(&period);
        assert!(report.p99_ms < 100.0, "{lie:?}: {report}");
    }
}

#[test]
fn limit_the_latency_while_followers_flood_the_leader_with_forged_requests() {
    let report = measure_followers(Lie::FloodFiller, 2 * SECOND);
    assert!(report.p50_ms < 80.0, "{report}");
}
