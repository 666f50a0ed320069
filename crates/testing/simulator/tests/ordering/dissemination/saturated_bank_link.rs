//! A bank whose own link suddenly carries far less than it submits.

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::{build_load_settings, start_load};

/// The link of the largest bank falls to 2 Mbit/s while its window is wide open.
#[test]
fn answer_a_bank_every_5_s_while_its_link_is_saturated() {
    let mut simulation = start_load(build_load_settings(7), 50.0);
    simulation.set_bank_rate(0, 17_500.0);
    simulation.run_for(SECOND);
    simulation.set_bandwidth(simulation.get_bank_node(0), Some(2.0));
    let period = simulation.run_period(20 * SECOND);
    let report = simulation.measure_load(&period);
    assert!(
        report.max_bank_stall_ms < 5_000.0,
        "the bank had no answer for 5 s: {report}"
    );
}
