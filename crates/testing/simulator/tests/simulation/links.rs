//! Banks overload links that drop, lose or delay packets.

use std::time::Duration;

use heronfield_simulator::LinkOverload;

use crate::scenario::{SECOND, Scenario};

/// Known issue: the links carry under 80% of their operations. A commit stall would be a second violation.
#[test]
#[should_panic(expected = "1 violations\n  P5 ThroughputCollapse")]
fn carry_a_burst_behind_policers_while_two_replicas_are_down() {
    let overload = LinkOverload {
        bank_count: 800,
        down_count: 2,
        policer_burst_time: Some(SECOND),
        ..LinkOverload::default()
    };
    (1..=2).for_each(|seed| overload.run_overload(seed).assert_no_violations());
}

#[test]
fn carry_a_burst_while_jitter_starts() {
    for jitter in [20, 60].map(Duration::from_millis) {
        let overload = LinkOverload {
            jitter,
            ..LinkOverload::default()
        };
        overload.run_overload(1).assert_no_violations();
    }
}

/// Known issue: a request that one replica gets late is also sent to it by a peer, and the copies fill the link.
#[test]
#[should_panic(expected = "loss_probability: 0.01")]
fn carry_a_burst_on_paths_that_lose_one_packet_in_a_hundred() {
    let overload = LinkOverload {
        loss_probability: 0.01,
        ..LinkOverload::default()
    };
    overload.run_overload(1).assert_no_violations();
}

/// Known issue: probably the policer's bucket lets sessions raise their allowances before any packet is lost.
#[test]
#[should_panic(expected = "CommitStall")]
fn keep_committing_when_four_times_a_policed_link_is_offered() {
    let overload = LinkOverload {
        bank_count: 800,
        down_count: 1,
        fast_count: 4,
        policer_burst_time: Some(SECOND),
        jitter: Duration::from_millis(60),
        has_reconnections: true,
        is_burst: false,
        ..LinkOverload::default()
    };
    overload.run_overload(14).assert_no_violations();
}
