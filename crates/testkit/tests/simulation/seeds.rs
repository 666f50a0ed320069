//! The fixed set of random seeds.

use heronfield_testkit::simulation::command::Summary;
use heronfield_testkit::simulation::run_seed;

const SEED_COUNT: u64 = 1_000;

#[test]
fn keep_promises_and_reach_every_recovery_path() {
    let summary = Summary::run_seeds(0, SEED_COUNT, || {});
    assert!(summary.failed_seeds.is_empty(), "{summary}");
    let missing_paths = summary.coverage.list_missing_paths();
    assert!(
        missing_paths.is_empty(),
        "no seed reached {missing_paths:?}"
    );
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
