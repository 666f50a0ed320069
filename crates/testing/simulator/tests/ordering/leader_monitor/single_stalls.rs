//! One interruption of the banks' links to an honest leader must not make it count as slow.

use std::time::Duration;

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::{build_load_settings, start_load};

/// Returns the number of view changes until 2 s after no bank has reached the leader for `duration_ms`.
fn count_view_changes(replica_count: usize, duration_ms: u64) -> u64 {
    let mut simulation = start_load(build_load_settings(replica_count), 200.0);
    let start = simulation.take_snapshot();
    for bank_index in 0..simulation.get_settings().bank_count {
        simulation.cut_direction(
            simulation.get_bank_node(bank_index),
            simulation.get_leader(),
        );
    }
    simulation.run_for(Duration::from_millis(duration_ms));
    simulation.heal_cuts(|_, _| true);
    let end = simulation.run_period(2 * SECOND).end;
    simulation.check_history();
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    let report = simulation.measure_load(&(start..end));
    assert!(report.max_ms < 700.0, "{report}");
    report.view_changes
}

#[test]
fn keep_the_leader_through_a_cut_from_the_banks() {
    for replica_count in [4, 7] {
        let change_counts =
            [650, 690, 1_500].map(|duration_ms| count_view_changes(replica_count, duration_ms));
        assert_eq!(change_counts, [0, 0, 0], "replica_count={replica_count}");
    }
}
