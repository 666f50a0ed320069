//! The metrics that are derived from the status at the time of a scrape.

use heronfield_protocol::ReplicaStatus;
use heronfield_protocol::status::PeerStatus;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use std::sync::atomic::AtomicU64;

pub(super) fn register_status(
    registry: &mut Registry,
    status: &ReplicaStatus,
    disk_free_bytes: Option<u64>,
) {
    let (progress, checkpoint) = (&status.progress, status.stable_checkpoint.as_ref());
    let checkpoint_lag =
        checkpoint.map(|checkpoint| status.height.count_since(checkpoint.block.height));
    for (name, help, value) in [
        (
            "ready",
            "Whether the replica votes and answers banks",
            Some(status.is_ready.into()),
        ),
        (
            "leader",
            "Whether the replica leads its view",
            Some(status.is_leader.into()),
        ),
        ("view", "The current view", Some(status.view.0)),
        (
            "committed_height",
            "The highest committed block",
            Some(status.height.0),
        ),
        (
            "executed_height",
            "The highest executed block",
            Some(status.executed_height.0),
        ),
        (
            "stable_checkpoint",
            "The number of the newest matched stable checkpoint",
            checkpoint.map(|checkpoint| checkpoint.number),
        ),
        (
            "checkpoint_lag_blocks",
            "Committed blocks after the stable checkpoint",
            checkpoint_lag,
        ),
        (
            "pool_bytes",
            "Memory in requests that wait to be ordered",
            Some(status.pool_bytes),
        ),
        (
            "recovery_completed_units",
            "Bytes or blocks done in this phase",
            Some(progress.completed),
        ),
        (
            "recovery_expected_units",
            "Bytes or blocks in this phase, or 0 if unknown",
            Some(progress.total),
        ),
        (
            "recovery_remaining_seconds",
            "Estimated time left in this phase",
            progress.remaining_ms.map(|ms| ms.div_ceil(1000)),
        ),
        (
            "equivocating_replicas",
            "Replicas proven to have signed conflicting messages",
            Some(status.equivocations.len() as u64),
        ),
        (
            "disk_free_bytes",
            "Free space for the data directory",
            disk_free_bytes,
        ),
    ] {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value as f64));
        }
    }
    let operation_count = ConstCounter::new(status.committed_operation_count);
    registry.register(
        "committed_operations",
        "Operations in committed blocks",
        operation_count,
    );
    registry.register(
        "phase",
        "1 for the current phase",
        build_family("phase", [(progress.phase.get_name().into(), 1.0)]),
    );
    let alarms = status.alarms.keys().map(|kind| (kind.clone(), 1.0));
    registry.register(
        "alarm",
        "1 for each raised alarm",
        build_family("kind", alarms),
    );
    register_peers(registry, &status.peers);
}

fn register_peers(registry: &mut Registry, peers: &[PeerStatus]) {
    let mut register = |name: &str, help: &str, get_value: fn(&PeerStatus) -> Option<f64>| {
        let values = peers
            .iter()
            .filter_map(|peer| Some((peer.index.to_string(), get_value(peer)?)));
        registry.register(name, help, build_family("peer", values));
    };
    register(
        "peer_connected",
        "Whether the peer's heartbeats arrive",
        |peer| Some(peer.is_connected.into()),
    );
    register(
        "peer_ready",
        "Whether the peer reports that it is ready",
        |peer| Some(peer.is_ready.into()),
    );
    register(
        "peer_round_trip_seconds",
        "The smoothed round trip to the peer",
        |peer| Some(peer.round_trip_us? as f64 / 1e6),
    );
}

type GaugeFamily = Family<[(&'static str, String); 1], Gauge<f64, AtomicU64>>;

fn build_family(
    label_name: &'static str,
    values: impl IntoIterator<Item = (String, f64)>,
) -> GaugeFamily {
    let family = GaugeFamily::default();
    for (label_value, value) in values {
        family
            .get_or_create(&[(label_name, label_value)])
            .set(value);
    }
    family
}
