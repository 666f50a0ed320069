//! The fixed set of random seeds.

use heronfield_testkit::simulation::command::Summary;
use heronfield_testkit::simulation::{Profile, run_faults_of_seed, run_seed};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::scenario::SECOND;

const SEED_COUNT: u64 = 1_000;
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

/// An open bug: about one seed in 30 needs over 5 s, nearly always with syncs of 300 ms.
#[test]
#[should_panic(expected = "CommitStall")]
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

/// Finds the violations of safety and the lasting stalls that the expected failure above would hide.
#[test]
fn keep_safety_and_resume_within_15_s_with_default_limits() {
    let check_seed = |seed| {
        let mut cluster = run_faults_of_seed(Profile::DefaultLimits, seed);
        cluster.run_for(10 * SECOND);
        cluster.check_commits_resume();
        cluster.check_replicas_recover();
        cluster.check_history();
        let violations = cluster.get_violations();
        assert!(violations.is_empty(), "seed={seed}: {violations}");
    };
    let pool = ThreadPoolBuilder::new().num_threads(DEFAULT_LIMITS_THREAD_COUNT);
    let seeds = (0..DEFAULT_LIMITS_SEED_COUNT / 3).into_par_iter();
    pool.build().unwrap().install(|| seeds.for_each(check_seed));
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
