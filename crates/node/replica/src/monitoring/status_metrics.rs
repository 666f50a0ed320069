//! The metrics that are derived from the status at the time of a scrape.

use std::sync::atomic::AtomicU64;

use heronfield_protocol::ReplicaStatus;
use heronfield_protocol::status::{PeerStatus, RecoveryProgress};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

pub(super) fn register_status(
    registry: &mut Registry,
    status: &ReplicaStatus,
    free_space: &[(&str, u64)],
) {
    register_progress(registry, status);
    register_recovery(registry, &status.progress);
    let mut register = |name, help, value| register_gauge(registry, name, help, value);
    let help = "Whether the replica votes and answers banks, and blocks commit";
    register("ready", help, Some(status.is_ready.into()));
    let help = "Whether the replica is an observer, which is ready while it is current";
    register("observer", help, Some(status.index.is_observer().into()));
    let help = "Whether the replica is ready and leads its view";
    let is_leader = status.is_ready && status.is_leader;
    register("leader", help, Some(is_leader.into()));
    let help = "The rules of the replica's epoch";
    register("rules_version", help, Some(status.rules_version.0.into()));
    let help = "The newest rules that the program has";
    register(
        "max_rules_version",
        help,
        Some(status.max_rules_version.0.into()),
    );
    let help = "Memory in requests that wait to be ordered";
    register("pool_bytes", help, Some(status.pool_bytes));
    let help = "Replicas proven to have signed conflicting messages";
    let equivocation_count = status.equivocations.len() as u64;
    register("equivocating_replicas", help, Some(equivocation_count));
    let help = "The least free space among the WAL, the state and the archive";
    register(
        "disk_free_bytes",
        help,
        free_space.iter().map(|&(_, bytes)| bytes).min(),
    );
    let help = "Expired segments that are damaged, or absent without having been pruned";
    let missing_count = status.archive.as_ref().map(|archive| archive.missing_count);
    register("archive_missing_segments", help, missing_count);
    let help = "The wall clock minus the median of all replicas";
    let clock_offset = ConstGauge::new(status.clock_offset_us as f64 / 1e6);
    registry.register("clock_offset_seconds", help, clock_offset);
    let values = free_space
        .iter()
        .map(|&(name, bytes)| (name.to_owned(), bytes as f64));
    let help = "Free space for each subdirectory of the data directory";
    registry.register(
        "directory_free_bytes",
        help,
        build_family("directory", values),
    );
    let alarms = status.alarms.keys().map(|kind| (kind.clone(), 1.0));
    let help = "1 for each raised alarm";
    registry.register("alarm", help, build_family("kind", alarms));
    let version = build_family("version", [(status.version.clone(), 1.0)]);
    registry.register("build_info", "1 for the version of the program", version);
    register_peers(registry, &status.peers);
}

fn register_progress(registry: &mut Registry, status: &ReplicaStatus) {
    let mut register = |name, help, value| register_gauge(registry, name, help, value);
    register("view", "The current view", Some(status.view.0));
    let help = "The highest committed block";
    register("committed_height", help, Some(status.height.0));
    let help = "The highest executed block";
    register("executed_height", help, Some(status.executed_height.0));
    if let Some(checkpoint) = status.stable_checkpoint {
        let help = "The number of the newest matched stable checkpoint";
        register("stable_checkpoint", help, Some(checkpoint.number));
        let help = "Committed blocks after the stable checkpoint";
        let lag = status.height.count_since(checkpoint.block.height);
        register("checkpoint_lag_blocks", help, Some(lag));
    }
    let operation_count = ConstCounter::new(status.committed_operation_count);
    let help = "Operations in committed blocks";
    registry.register("committed_operations", help, operation_count);
}

fn register_recovery(registry: &mut Registry, progress: &RecoveryProgress) {
    let phase = build_family("phase", [(progress.phase.get_name().into(), 1.0)]);
    registry.register("phase", "1 for the current phase", phase);
    let mut register = |name, help, value| register_gauge(registry, name, help, value);
    let help = "Bytes or blocks done in this phase";
    register("recovery_completed_units", help, Some(progress.completed));
    let help = "Bytes or blocks in this phase, or 0 if unknown";
    register("recovery_expected_units", help, Some(progress.total));
    let help = "Estimated time left in this phase";
    let remaining_seconds = progress.remaining_ms.map(|ms| ms.div_ceil(1000));
    register("recovery_remaining_seconds", help, remaining_seconds);
}

/// Registers nothing for an unknown `value`.
fn register_gauge(registry: &mut Registry, name: &str, help: &str, value: Option<u64>) {
    if let Some(value) = value {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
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
        "Whether the peer reports that it has recovered and can vote",
        |peer| Some(peer.is_ready.into()),
    );
    register(
        "peer_round_trip_seconds",
        "The smoothed round trip to the peer, while it is connected",
        |peer| Some(peer.round_trip_us.filter(|_| peer.is_connected)? as f64 / 1e6),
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
