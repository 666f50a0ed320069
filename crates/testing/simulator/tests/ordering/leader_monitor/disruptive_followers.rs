//! What banks see under an honest leader while f followers overload it, provoke suspects or mislead the SDK.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{
    Hardware, LinkConditions, LoadReport, MONTH_END_EXPONENT, Settings, Simulation,
};

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::{
    build_load_settings, build_ring_settings, measure_behavior, start_load,
};

fn start_twenty_banks() -> Simulation {
    let settings = Settings {
        bank_count: 20,
        ..build_load_settings(7)
    };
    start_load(settings, 1_000.0)
}

/// Measures `behavior` on two of seven replicas. Asserts that the view stays and that banks keep their rates.
#[track_caller]
fn measure_followers(behavior: ByzantineBehavior, duration: Duration) -> LoadReport {
    let report = measure_behavior(&mut start_twenty_banks(), behavior, 2, duration);
    assert!(
        report.view_changes == 0 && report.min_bank_share >= 0.9,
        "{behavior:?}: {report}"
    );
    report
}

#[test]
fn keep_the_latency_while_followers_pad_the_load_or_claim_to_lead() {
    for behavior in [
        ByzantineBehavior::PadLoad,
        ByzantineBehavior::ClaimLeadership,
    ] {
        let report = measure_followers(behavior, 2 * SECOND);
        assert!(
            report.p50_ms < 60.0 && report.p99_ms < 100.0,
            "{behavior:?}: {report}"
        );
    }
}

#[test]
fn keep_the_leader_and_the_rates_while_followers_add_work_or_withhold_replies() {
    for behavior in [
        ByzantineBehavior::FloodFiller,
        ByzantineBehavior::ReplayRequests,
        ByzantineBehavior::RepeatFetches,
        ByzantineBehavior::WithholdDirectReplies,
    ] {
        let report = measure_followers(behavior, 2 * SECOND);
        assert!(report.max_bank_stall_ms < 250.0, "{behavior:?}: {report}");
    }
}

#[test]
fn stop_changing_views_while_followers_provoke_suspects_between_unequal_sites() {
    let mut simulation = start_load(build_ring_settings(), 20.0);
    simulation.run_for(2 * SECOND);
    let first = measure_behavior(
        &mut simulation,
        ByzantineBehavior::ProvokeSuspects,
        3,
        15 * SECOND,
    );
    let period = simulation.run_period(10 * SECOND);
    let second = simulation.measure_load(&period);
    assert!(
        first.max_bank_stall_ms < 250.0 && second.view_changes <= 1,
        "{first}\n{second}"
    );
}

#[test]
fn keep_the_latency_while_followers_replay_requests() {
    let report = measure_followers(ByzantineBehavior::ReplayRequests, 2 * SECOND);
    assert!(report.p99_ms < 70.0, "{report}");
}

#[test]
fn keep_the_latency_once_followers_that_repeat_fetches_have_used_their_quota() {
    let settings = Settings {
        bank_count: 20,
        has_details: true,
        ..build_load_settings(7)
    };
    let mut simulation = start_load(settings, 1_000.0);
    measure_behavior(&mut simulation, ByzantineBehavior::RepeatFetches, 2, SECOND);
    let period = simulation.run_period(2 * SECOND);
    simulation.run_for(SECOND);
    let report = simulation.measure_load(&period);
    assert!(
        report.p99_ms < 65.0,
        "the fetches delay the calls: {report}"
    );
}

#[test]
fn stop_relying_on_repliers_that_are_late_or_silent() {
    for behavior in [
        ByzantineBehavior::WithholdDirectReplies,
        ByzantineBehavior::RepeatFetches,
    ] {
        let mut simulation = start_twenty_banks();
        // The Byzantine replicas answer first, so that every bank soon names both as repliers.
        let byzantine_replicas = [2, 3].map(|distance| simulation.get_follower(distance));
        let first_bank = simulation.get_bank_node(0);
        simulation.set_link_conditions(
            |sender, receiver| receiver >= first_bank && !byzantine_replicas.contains(&sender),
            LinkConditions {
                extra_delay: Duration::from_millis(2),
                ..LinkConditions::default()
            },
        );
        measure_behavior(&mut simulation, behavior, 2, 2 * SECOND);
        let period = simulation.run_period(2 * SECOND);
        simulation.run_for(SECOND);
        let report = simulation.measure_load(&period);
        assert!(report.p99_ms < 100.0, "{behavior:?}: {report}");
    }
}

/// All links are equal, so each bank first names the Byzantine replicas as repliers at a random time.
#[test]
fn delay_each_bank_at_most_once_while_followers_withhold_replies() {
    for (behavior, duration_s) in [
        (ByzantineBehavior::WithholdDirectReplies, 10),
        (ByzantineBehavior::RepeatFetches, 4),
    ] {
        assert_at_most_one_delay(start_twenty_banks(), behavior, duration_s);
    }
}

/// A late reply must neither pass unnoticed nor make the session hold back its next call.
#[test]
fn delay_each_bank_at_most_once_while_followers_reply_late() {
    let settings = Settings {
        wal: Settings::new(7).wal,
        ..Settings::new_for_load(20, Hardware::default())
    };
    for seed in 10..20 {
        let mut simulation = Simulation::start_cluster(settings.clone(), seed);
        simulation.run_for(3 * SECOND);
        simulation.set_total_rate(1_000.0, MONTH_END_EXPONENT);
        simulation.run_for(SECOND);
        assert_at_most_one_delay(simulation, ByzantineBehavior::RepeatFetches, 4);
    }
}

/// Fetches delay a follower's replies only within its quota, so here its links to the banks do.
#[test]
fn delay_each_bank_at_most_once_while_the_replies_of_two_followers_are_delayed() {
    for delay_ms in [30, 60, 90, 150, 400] {
        let mut simulation = start_twenty_banks();
        let late_followers = [2, 3].map(|distance| simulation.get_follower(distance));
        let first_bank = simulation.get_bank_node(0);
        simulation.set_link_conditions(
            |sender, receiver| receiver >= first_bank && late_followers.contains(&sender),
            LinkConditions {
                extra_delay: Duration::from_millis(delay_ms),
                ..LinkConditions::default()
            },
        );
        assert_at_most_one_delay(simulation, ByzantineBehavior::RepeatFetches, 2);
    }
}

#[track_caller]
fn assert_at_most_one_delay(
    mut simulation: Simulation,
    behavior: ByzantineBehavior,
    duration_s: u32,
) {
    let report = measure_behavior(&mut simulation, behavior, 2, duration_s * SECOND);
    let count_delays = |bank_index| simulation.count_delay_periods(bank_index, SECOND / 10);
    let delay_counts = Vec::from_iter((0..20).map(count_delays));
    assert!(
        delay_counts.iter().all(|&count| count <= 1) && report.max_ms < 300.0,
        "{behavior:?}: delay_counts={delay_counts:?}, {report}"
    );
}

#[test]
fn limit_the_latency_while_followers_flood_the_leader_with_forged_requests() {
    let report = measure_followers(ByzantineBehavior::FloodFiller, 2 * SECOND);
    assert!(report.p50_ms < 80.0, "{report}");
}
