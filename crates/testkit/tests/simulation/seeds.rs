//! The fixed set of random seeds.

use heronfield_testkit::simulation::command::{MIN_COVERAGE_SEED_COUNT, Summary};
use heronfield_testkit::simulation::{Coverage, run_seed};

const BATCH_SEED_COUNT: u64 = 200;

/// Runs the first batch of seeds, and further ones only while a rare path has not been reached.
#[test]
fn keep_promises_and_reach_every_recovery_path() {
    let mut coverage = Coverage::default();
    for first_seed in (0..MIN_COVERAGE_SEED_COUNT).step_by(BATCH_SEED_COUNT as usize) {
        let summary = Summary::run_seeds(first_seed, BATCH_SEED_COUNT, || {});
        assert!(summary.failed_seeds.is_empty(), "{summary}");
        coverage.add_counts(&summary.coverage);
        if coverage.list_missing_paths().is_empty() {
            return;
        }
    }
    panic!("no seed reached {:?}", coverage.list_missing_paths());
}

#[test]
fn replay_a_seed_exactly() {
    let mut trace_hashes = Vec::new();
    for seed in 0..8 {
        let (first, second) = (run_seed(seed), run_seed(seed));
        assert_eq!(first.trace_hash, second.trace_hash, "seed={seed}");
        assert_eq!(first.coverage, second.coverage, "seed={seed}");
        assert!(!trace_hashes.contains(&first.trace_hash), "seed={seed}");
        trace_hashes.push(first.trace_hash);
    }
}
