//! Each end delays its own input, so a round trip takes `ONE_WAY_DELAY` twice if the replica applies
//! the delay of the hello, and once if it does not.

use std::time::{Duration, Instant};

use heronfield_transport::{ConnectionKind, MAX_INJECTED_DELAY};

use crate::support::{INDEX, SingleReplica, build_bank_key};

const ONE_WAY_DELAY: Duration = MAX_INJECTED_DELAY;

fn measure_round_trip(single: &SingleReplica) -> Duration {
    let connection = single
        .connect_with_delay(&build_bank_key(1), ConnectionKind::Status, ONE_WAY_DELAY)
        .unwrap();
    // The first exchange excludes the end of the handshake from the measurement.
    let exchange_status = || {
        let sent_at = Instant::now();
        connection.send_frame(&[0]);
        connection.receive_frame().unwrap();
        sent_at.elapsed()
    };
    exchange_status();
    exchange_status()
}

#[test]
fn ignore_dialer_delay_without_configured_delay() {
    let round_trip = measure_round_trip(&SingleReplica::start_replica());
    assert!(
        round_trip < ONE_WAY_DELAY.mul_f64(1.9),
        "round_trip={round_trip:?}"
    );
}

#[test]
fn apply_dialer_delay_with_any_configured_delay() {
    // The replica's own entry is the delay of the banks at its site.
    let single = SingleReplica::start_with_config(|config| {
        config.replicas[usize::from(INDEX)].injected_delay_us = 1;
    });
    let round_trip = measure_round_trip(&single);
    assert!(
        round_trip > ONE_WAY_DELAY.mul_f64(1.9),
        "round_trip={round_trip:?}"
    );
}
