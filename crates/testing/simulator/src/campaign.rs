//! One whole run from a seed: start, random faults, recovery and the final checks.

use std::time::Duration;

use clap::ValueEnum;
use heronfield_byzantine::ByzantineBehavior;
use heronfield_checker::Violations;
use heronfield_protocol::ReplicaIndex;
use heronfield_workload::Random;
use rand::seq::SliceRandom;

use super::schedule::{FaultSchedule, LinkOverload};
use super::{Coverage, Profile, Settings, Simulation};

/// The result of one seed.
#[derive(Clone, Debug)]
pub struct SeedReport {
    /// The promises that were broken. The run ends at the first.
    pub violations: Violations,
    /// How often each path was reached.
    pub coverage: Coverage,
    /// The simulated duration of the run.
    pub simulated_time: Duration,
    /// The simulated time from the end of the faults to the first answer.
    pub resume_time: Duration,
    /// The number of calls that were answered.
    pub answered_call_count: usize,
    /// Equal for two runs only if they exchanged the same packets at the same times.
    pub trace_hash: u64,
}

/// Runs the simulation that `profile` and `seed` determine, up to the end of its faults.
fn run_faults_of_seed(profile: Profile, seed: u64) -> Simulation {
    let mut random = Random::new(seed);
    let mut settings = Settings::draw_settings(profile, &mut random);
    settings.has_details = seed % 5 < 2;
    settings.has_controls = settings.has_settlement_bank && seed % 7 >= 5;
    let byzantine_replicas = draw_byzantine_replicas(&mut settings, &mut random);
    tracing::info!(?settings, ?byzantine_replicas);
    let mut simulation = Simulation::start_cluster(settings, random.draw_seed());
    for (replica, behavior) in byzantine_replicas {
        simulation.set_behavior(replica.into(), Some(behavior));
    }
    let duration = Duration::from_secs(random.draw_item(&[2, 5, 10]));
    if matches!(profile, Profile::Epochs | Profile::Membership) {
        let min_count = if profile == Profile::Epochs { 1 } else { 3 };
        let change_count = min_count + random.draw_index(4);
        simulation.schedule_epoch_changes(change_count, Random::new(random.draw_seed()));
    }
    FaultSchedule::new(random.draw_seed(), &simulation).run_faults(&mut simulation, duration);
    simulation.finish_epoch_changes();
    if profile == Profile::ViewReset {
        simulation.inject_view_reset(&mut random);
        FaultSchedule::new(random.draw_seed(), &simulation)
            .run_faults(&mut simulation, duration / 2);
        simulation.wait_for_loaded_quorum();
    }
    simulation
}

/// Runs the simulation that `profile` and `seed` determine.
pub fn run_seed(profile: Profile, seed: u64) -> SeedReport {
    if profile == Profile::Links {
        let overload = LinkOverload::draw_overload(&mut Random::new(seed));
        return build_report(&overload.run_overload(seed), Duration::ZERO);
    }
    run_final_checks(run_faults_of_seed(profile, seed))
}

/// Checks the recovery and the history of a `simulation` whose faults have ended.
fn run_final_checks(mut simulation: Simulation) -> SeedReport {
    let resume_time = simulation.check_commits_resume();
    simulation.check_replicas_recover();
    simulation.check_leader_keeps_view();
    simulation.check_block_time();
    simulation.check_history();
    simulation.check_details_complete();
    build_report(&simulation, resume_time)
}

fn build_report(simulation: &Simulation, resume_time: Duration) -> SeedReport {
    SeedReport {
        violations: simulation.get_violations().clone(),
        coverage: simulation.get_coverage().clone(),
        simulated_time: simulation.get_time(),
        resume_time,
        answered_call_count: simulation.count_answered_calls(),
        trace_hash: simulation.get_trace_hash(),
    }
}

/// Draws up to f Byzantine replicas. Adds the twins to `settings` and returns the Byzantine replicas.
fn draw_byzantine_replicas(
    settings: &mut Settings,
    random: &mut Random,
) -> Vec<(ReplicaIndex, ByzantineBehavior)> {
    let mut replicas: Vec<_> = (0..)
        .map(ReplicaIndex)
        .take(settings.replica_count)
        .collect();
    // Without a shuffle the Byzantine replicas lead the first views that commit, one after the other.
    replicas.rotate_left(1);
    if random.draw_bool(0.5) {
        replicas.shuffle(&mut random.0);
    }
    replicas.truncate(random.draw_index(settings.get_fault_limit() + 1));
    let common_behavior = match settings.has_full_blocks && random.draw_bool(0.2) {
        true => ByzantineBehavior::PrivateChains,
        false => random.draw_item(ByzantineBehavior::value_variants()),
    };
    let mut byzantine_replicas = Vec::new();
    for replica in replicas {
        match random.draw_index(8) {
            0 => settings.twins.push(replica),
            1 => byzantine_replicas.push((replica, ByzantineBehavior::Equivocate)),
            2 => byzantine_replicas.push((replica, ByzantineBehavior::BadState)),
            3 => byzantine_replicas.push((
                replica,
                random.draw_item(ByzantineBehavior::value_variants()),
            )),
            _ => byzantine_replicas.push((replica, common_behavior)),
        }
    }
    byzantine_replicas
}
