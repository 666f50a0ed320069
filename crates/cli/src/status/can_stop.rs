//! `replica can-stop`: whether the other replicas keep a quorum without this one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use heronfield_replica::ReplicaConfig;
use serde::Serialize;

use super::{ClusterMonitor, StatusReport};
use crate::Output;
use crate::parsers::parse_seconds;

/// The arguments of `replica can-stop`.
#[derive(Debug, Args)]
pub struct CanStopArguments {
    /// The replica.toml of the replica to stop
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// How many more replicas must be able to fail while this one is down
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    spare: u8,
    /// Wait up to this long for the answer to become yes
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = parse_seconds)]
    wait: Duration,
}

#[derive(Debug, PartialEq, Eq, Serialize)]
struct Verdict {
    can_stop: bool,
    /// The other replicas that are ready and connected to a quorum without this one.
    healthy_count: usize,
    required_count: usize,
}

/// Succeeds if the replica can stop now without costing the quorum.
pub fn run_can_stop(arguments: &CanStopArguments, output: &Output) -> Result<()> {
    let config = ReplicaConfig::read_file(&arguments.config)?;
    let index = config.index.into();
    let evaluate_report =
        |report: &StatusReport| compute_verdict(report, index, arguments.spare.into());
    let monitor = ClusterMonitor::open_replica(&config)?;
    let report = monitor.poll_until(arguments.wait, |report| evaluate_report(report).can_stop)?;
    let verdict @ Verdict {
        can_stop,
        healthy_count,
        required_count,
    } = evaluate_report(&report);
    let answer = if can_stop { "yes" } else { "no" };
    output.print_result(
        &verdict,
        format!("{answer}: {healthy_count} other replicas are ready and reach a quorum without this one, {required_count} are required"),
    )?;
    ensure!(
        can_stop,
        "replica {index} must keep running: {}",
        report.summarize_readiness()
    );
    Ok(())
}

fn compute_verdict(report: &StatusReport, own_index: usize, spare_count: usize) -> Verdict {
    let quorum_size = report.replicas.len() - report.replicas.len() / 3;
    let is_other_ready = |index: usize| {
        index != own_index
            && report
                .replicas
                .get(index)
                .is_some_and(|replica| replica.is_ready())
    };
    let healthy_count = (report.replicas.iter())
        .filter(|replica| is_other_ready(replica.index))
        .filter(|replica| {
            let peers = replica
                .peers
                .iter()
                .filter(|peer| peer.is_connected && is_other_ready(peer.index.into()));
            1 + peers.count() >= quorum_size
        })
        .count();
    let required_count = quorum_size + spare_count;
    Verdict {
        can_stop: healthy_count >= required_count,
        healthy_count,
        required_count,
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::ReplicaIndex;
    use heronfield_protocol::status::PeerStatus;

    use super::*;
    use crate::status::{ReplicaReport, ReplicaState};

    /// Builds seven ready replicas, of which the pairs with `is_connected` reach each other.
    fn build_report(is_connected: impl Fn(u16, u16) -> bool) -> StatusReport {
        let build_replica = |index: u16| ReplicaReport {
            index: index.into(),
            state: ReplicaState::Ready,
            peers: Vec::from_iter((0..7).filter(|&peer| peer != index).map(|peer| PeerStatus {
                index: ReplicaIndex(peer),
                is_connected: is_connected(index, peer),
                is_ready: true,
                round_trip_us: None,
            })),
            ..ReplicaReport::default()
        };
        StatusReport {
            replicas: (0..7).map(build_replica).collect(),
        }
    }

    #[test]
    fn require_quorum_and_spares_among_other_replicas() {
        let mut report = build_report(|_, _| true);
        assert!(compute_verdict(&report, 0, 1).can_stop);
        report.replicas[1].state = ReplicaState::NotReady;
        assert!(compute_verdict(&report, 0, 0).can_stop);
        assert!(!compute_verdict(&report, 0, 1).can_stop);
        report.replicas[2].state = ReplicaState::Unreachable;
        assert!(!compute_verdict(&report, 0, 0).can_stop);
        assert!(compute_verdict(&report, 1, 0).can_stop);
    }

    #[test]
    fn refuse_if_ready_replicas_are_partitioned() {
        let report = build_report(|first, second| (first < 5) == (second < 5));
        assert_eq!(compute_verdict(&report, 0, 0).healthy_count, 0);
        assert!(compute_verdict(&report, 6, 0).can_stop);
    }
}
