//! What banks see under an honest leader while f followers overload it, provoke suspects or mislead the SDK.

use std::time::Duration;

use heronfield_byzantine::Lie;
use heronfield_simulator::{LinkConditions, LoadReport, Settings, Simulation};

use crate::SECOND;
use crate::monitor_lies::{build_load_settings, build_ring_settings, measure_lie, start_load};

fn start_twenty_banks() -> Simulation {
    let settings = Settings {
        bank_count: 20,
        ..build_load_settings(7)
    };
    start_load(settings, 1_000.0)
}

/// Measures `lie` on two of seven replicas. Asserts that the view stays and that banks keep their rates.
#[track_caller]
fn measure_followers(lie: Lie, duration: Duration) -> LoadReport {
    let report = measure_lie(&mut start_twenty_banks(), lie, 2, duration);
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
        let mut simulation = start_twenty_banks();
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

/// All links are equal, so each bank first names the liars as repliers at a random time.
#[test]
fn delay_each_bank_at_most_once_while_followers_withhold_replies() {
    for (lie, duration_s) in [(Lie::WithholdDirectReplies, 10), (Lie::RepeatFetches, 4)] {
        let mut simulation = start_twenty_banks();
        let report = measure_lie(&mut simulation, lie, 2, duration_s * SECOND);
        let count_delays = |bank_index| simulation.count_delay_periods(bank_index, SECOND / 10);
        let delay_counts = Vec::from_iter((0..20).map(count_delays));
        assert!(
            delay_counts.iter().all(|&count| count <= 1) && report.max_ms < 300.0,
            "{lie:?}: delay_counts={delay_counts:?}, {report}"
        );
    }
}

#[test]
fn limit_the_latency_while_followers_flood_the_leader_with_forged_requests() {
    let report = measure_followers(Lie::FloodFiller, 2 * SECOND);
    assert!(report.p50_ms < 80.0, "{report}");
}
