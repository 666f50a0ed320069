//! `replica can-stop`: whether the other replicas keep a quorum and the history without this one.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_console::parsers::parse_seconds;
use heronfield_protocol::Committee;
use heronfield_protocol::status::{Departure, find_endangered_segment};
use heronfield_replica::ReplicaConfig;
use serde::Serialize;

use super::handover::wait_for_handover;
use super::{ClusterMonitor, ReplicaReport, StatusReport};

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
    /// The size of the largest quorum of other replicas that are ready and all connected, or 0.
    healthy_count: usize,
    required_count: usize,
    /// The replicas whose archives have a gap.
    incomplete_archives: Vec<usize>,
    /// A segment that another replica has yet to fetch, and that too few hold besides this one.
    endangered_segment: Option<u64>,
}

/// Succeeds if the replica can stop now without costing the quorum or any history.
pub fn run_can_stop(arguments: &CanStopArguments, output: &Output) -> Result<()> {
    let config = ReplicaConfig::read_file(&arguments.config)?;
    let monitor = ClusterMonitor::open_replica(&config)?;
    let get_index = || monitor.find_own_index().unwrap_or(config.index);
    let evaluate_report = |report: &StatusReport| {
        compute_verdict(
            &monitor.get_committee(),
            report,
            get_index().into(),
            arguments.spare.into(),
        )
    };
    let evaluate_observer = |report: &StatusReport| {
        find_observer_segment(&monitor.get_committee(), report, arguments.spare.into())
    };
    let deadline = Instant::now() + arguments.wait;
    let report = monitor.poll_until(arguments.wait, |report| {
        monitor.is_key_retired()
            || match get_index().is_observer() {
                true => evaluate_observer(report).is_none(),
                false => evaluate_report(report).can_stop,
            }
    })?;
    if monitor.is_key_retired() {
        return wait_for_handover(&config, &monitor, arguments.spare.into(), deadline, output);
    }
    let index = get_index();
    if index.is_observer() {
        return print_observer_verdict(evaluate_observer(&report), &report, output);
    }
    let verdict = evaluate_report(&report);
    let Verdict {
        can_stop,
        healthy_count,
        required_count,
        ..
    } = verdict;
    let gap_text = match &verdict.incomplete_archives[..] {
        [] => String::new(),
        indexes => format!("; the archives of replicas {indexes:?} have gaps"),
    };
    let answer = if can_stop { "yes" } else { "no" };
    output.print_result(
        &verdict,
        format!("{answer}: {healthy_count} other replicas are ready and form a connected quorum, {required_count} are required{gap_text}"),
    )?;
    if let Some(number) = verdict.endangered_segment {
        bail!(
            "replica {index} must keep running: too few other replicas hold segment {number} with its payment details{gap_text}; {}",
            report.summarize_readiness()
        );
    }
    ensure!(
        can_stop,
        "replica {index} must keep running: {}",
        report.summarize_readiness()
    );
    Ok(())
}

/// Returns the oldest segment that the observer of `report` may have, and too few voters hold. After a view reset
/// from its state, that is all of its archive.
fn find_observer_segment(
    committee: &Committee,
    report: &StatusReport,
    spare_count: usize,
) -> Option<u64> {
    let own_holdings = report.observers.first().map(ReplicaReport::get_holdings);
    find_endangered_segment(
        &[own_holdings.unwrap_or_default()],
        &Vec::from_iter(report.replicas.iter().map(ReplicaReport::get_holdings)),
        Departure::ObserverStop,
        committee.get_weak_quorum_size() + spare_count,
    )
}

fn print_observer_verdict(
    endangered_segment: Option<u64>,
    report: &StatusReport,
    output: &Output,
) -> Result<()> {
    let verdict = serde_json::json!({
        "can_stop": endangered_segment.is_none(),
        "role": "observer",
        "endangered_segment": endangered_segment,
    });
    let Some(number) = endangered_segment else {
        return output.print_result(&verdict, "yes: no gap of a voter depends on this observer");
    };
    output.print_result(
        &verdict,
        format!("no: too few voters hold segment {number}"),
    )?;
    bail!(
        "keep the data directory of this observer: too few voters are known to hold segment {number} with its payment \
         details. They refill nothing from an observer: pass its `archive export` to their `archive fetch`; {}",
        report.summarize_readiness()
    )
}

fn compute_verdict(
    committee: &Committee,
    report: &StatusReport,
    own_index: usize,
    spare_count: usize,
) -> Verdict {
    let quorum_size = committee.get_quorum_size();
    let others = report
        .replicas
        .iter()
        .filter(|replica| replica.index != own_index);
    let ready_replicas = Vec::from_iter(others.clone().filter(|replica| replica.is_ready()));
    let healthy_count = find_largest_clique(&ready_replicas, quorum_size).unwrap_or(0);
    let required_count = quorum_size + spare_count;
    // Statements need f+1 holders with a verified copy.
    let endangered_segment = find_endangered_segment(
        &[report.replicas[own_index].get_holdings()],
        &Vec::from_iter(others.map(ReplicaReport::get_holdings)),
        Departure::Stop,
        committee.get_weak_quorum_size() + spare_count,
    );
    let has_gap = |replica: &&ReplicaReport| {
        let status = replica.get_holdings().merge_statuses();
        status
            .iter()
            .chain(&replica.archive)
            .any(|archive| archive.missing_count > 0)
    };
    Verdict {
        can_stop: healthy_count >= required_count && endangered_segment.is_none(),
        incomplete_archives: report
            .replicas
            .iter()
            .filter(has_gap)
            .map(|replica| replica.index)
            .collect(),
        endangered_segment,
        healthy_count,
        required_count,
    }
}

/// Returns the size of the largest set of `replicas` in which each reports a connection to every
/// other, unless that is below `min_size`.
fn find_largest_clique(replicas: &[&ReplicaReport], min_size: usize) -> Option<usize> {
    let has_link = |from: &ReplicaReport, to: &ReplicaReport| {
        from.peers
            .iter()
            .any(|peer| peer.is_connected && usize::from(peer.index) == to.index)
    };
    let is_connected = |first: &ReplicaReport, second: &ReplicaReport| {
        first.index == second.index || (has_link(first, second) && has_link(second, first))
    };
    let list_neighbors = |replica: &&ReplicaReport| {
        Vec::from_iter(
            replicas
                .iter()
                .copied()
                .filter(|other| is_connected(replica, other)),
        )
    };
    if replicas.len() < min_size {
        return None;
    }
    let (index, neighbors) = replicas
        .iter()
        .map(list_neighbors)
        .enumerate()
        .min_by_key(|(_, neighbors)| neighbors.len())?;
    if neighbors.len() == replicas.len() {
        return Some(replicas.len());
    }
    // The set either lacks the least connected replica, or lies among its neighbors.
    let rest = [&replicas[..index], &replicas[index + 1..]].concat();
    let size = find_largest_clique(&rest, min_size);
    find_largest_clique(&neighbors, size.map_or(min_size, |size| size + 1)).or(size)
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::status::{ArchiveStatus, DetailsStatus, PeerStatus};
    use heronfield_protocol::{ClusterId, PublicKey, ReplicaIndex};

    use super::*;
    use crate::status::ReplicaState;

    fn compute_verdict(report: &StatusReport, own_index: usize, spare_count: usize) -> Verdict {
        let committee = Committee::new(ClusterId::default(), vec![PublicKey([0; 32]); 7]);
        super::compute_verdict(&committee, report, own_index, spare_count)
    }

    /// Builds seven ready replicas, of which the pairs with `is_connected` reach each other.
    fn build_report(is_connected: impl Fn(u16, u16) -> bool) -> StatusReport {
        let build_replica = |index: u16| ReplicaReport {
            index: index.into(),
            state: ReplicaState::Ready,
            details: Some(DetailsStatus::default()),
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
            ..StatusReport::default()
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
    fn refuse_while_too_few_others_hold_a_segment_that_is_being_refilled() {
        let build_holder_report = |holder_count: usize, is_pruned: bool| {
            let mut report = build_report(|_, _| true);
            for replica in &mut report.replicas {
                let first_number = if replica.index < holder_count { 0 } else { 5 };
                let missing_count = if is_pruned { 0 } else { first_number };
                replica.archive = Some(ArchiveStatus {
                    stored_segments: std::iter::once(first_number..u64::MAX).collect(),
                    verified_segments: std::iter::once(first_number..u64::MAX).collect(),
                    missing_segments: std::iter::once(0..missing_count).collect(),
                    missing_count,
                    unverified_count: 0,
                    expired_count: 5,
                    segment_count: 9,
                });
            }
            report
        };
        for (holder_count, is_pruned, own_index, spare_count, expected) in [
            (1, false, 0, 0, false),
            (3, false, 0, 0, false),
            (3, false, 6, 0, true),
            (3, true, 0, 0, true),
            (4, false, 0, 0, true),
            (4, false, 0, 1, false),
        ] {
            let verdict = compute_verdict(
                &build_holder_report(holder_count, is_pruned),
                own_index,
                spare_count,
            );
            assert_eq!(
                verdict.can_stop, expected,
                "holder_count={holder_count}: {verdict:?}"
            );
        }
        // One of four holders has yet to verify segment 2. Only its own verdict counts that copy.
        let mut report = build_holder_report(4, false);
        report.replicas[3]
            .archive
            .as_mut()
            .unwrap()
            .verified_segments = vec![0..2, 3..u64::MAX];
        for (own_index, spare_count, expected_segment) in [(0, 0, Some(2)), (3, 1, Some(0))] {
            let verdict = compute_verdict(&report, own_index, spare_count);
            assert_eq!(verdict.endangered_segment, expected_segment);
        }
    }

    #[test]
    fn refuse_while_too_few_others_hold_details_that_are_being_refilled() {
        for (holder_count, own_index, spare_count, expected_segment) in [
            (3, 0, 0, Some(2)),
            (3, 6, 0, None),
            (4, 0, 0, None),
            (4, 0, 1, Some(2)),
        ] {
            let mut report = build_report(|_, _| true);
            for replica in &mut report.replicas {
                let gaps = Vec::from_iter((replica.index >= holder_count).then_some(2..4));
                replica.details = Some(DetailsStatus {
                    missing_segments: gaps.clone(),
                    unverified_segments: gaps,
                });
            }
            let verdict = compute_verdict(&report, own_index, spare_count);
            assert_eq!(
                (verdict.can_stop, verdict.endangered_segment),
                (expected_segment.is_none(), expected_segment),
                "holder_count={holder_count} own_index={own_index}"
            );
        }
    }

    #[test]
    fn count_no_holder_of_details_that_has_pruned_their_segment() {
        // Only replica 0 keeps segments 0 to 4. Replica 6 has their records, and is refilling their details.
        let mut report = build_report(|_, _| true);
        for replica in &mut report.replicas {
            let first_number = if [0, 6].contains(&replica.index) {
                0
            } else {
                5
            };
            let stored = Vec::from_iter(std::iter::once(first_number..u64::MAX));
            replica.archive = Some(ArchiveStatus {
                stored_segments: stored.clone(),
                verified_segments: stored,
                expired_count: 5,
                segment_count: 9,
                ..ArchiveStatus::default()
            });
        }
        assert!(compute_verdict(&report, 0, 0).can_stop);
        let gaps = Vec::from_iter(std::iter::once(1..3));
        report.replicas[6].details = Some(DetailsStatus {
            missing_segments: gaps.clone(),
            unverified_segments: gaps,
        });
        assert_eq!(compute_verdict(&report, 0, 0).endangered_segment, Some(1));
        assert!(compute_verdict(&report, 1, 0).can_stop);
    }

    #[test]
    fn assume_that_a_replica_without_a_status_lacks_details_and_has_them() {
        let mut report = build_report(|_, _| true);
        for replica in &mut report.replicas[2..] {
            let details = replica.details.as_mut().unwrap();
            details.unverified_segments.push(3..4);
        }
        assert!(compute_verdict(&report, 0, 0).can_stop);
        (report.replicas[6].state, report.replicas[6].details) = (ReplicaState::Unreachable, None);
        assert_eq!(compute_verdict(&report, 0, 0).endangered_segment, Some(3));
        report.replicas[5]
            .details
            .as_mut()
            .unwrap()
            .missing_segments
            .push(3..4);
        assert_eq!(compute_verdict(&report, 6, 0).endangered_segment, Some(3));
    }

    #[test]
    fn refuse_if_ready_replicas_are_partitioned() {
        let report = build_report(|first, second| (first < 5) == (second < 5));
        assert_eq!(compute_verdict(&report, 0, 0).healthy_count, 0);
        assert!(compute_verdict(&report, 6, 0).can_stop);
    }

    #[test]
    fn require_one_set_of_mutually_connected_replicas() {
        let is_cut = |first, second| [(0, 2), (3, 4), (5, 6)].contains(&(first, second));
        for report in [
            build_report(|first, second| !is_cut(first, second) && !is_cut(second, first)),
            build_report(|first, second| !is_cut(first, second)),
        ] {
            assert!(!compute_verdict(&report, 1, 0).can_stop);
        }
        let report = build_report(|first, second| (first, second) != (0, 2));
        assert!(compute_verdict(&report, 1, 0).can_stop);
        assert!(!compute_verdict(&report, 1, 1).can_stop);
        assert!(compute_verdict(&report, 0, 1).can_stop);
    }

    #[test]
    fn assume_the_worst_of_an_archive_that_is_not_listed_or_not_ready() {
        // Replicas 0 to 2 hold segments 0 to 4. Replica 6 lacks them, and the rest have pruned them.
        let build_status = |first_number, missing_count| ArchiveStatus {
            stored_segments: std::iter::once(first_number..u64::MAX).collect(),
            verified_segments: std::iter::once(first_number..u64::MAX).collect(),
            missing_segments: std::iter::once(0..missing_count).collect(),
            missing_count,
            unverified_count: 0,
            expired_count: 5,
            segment_count: 9,
        };
        // That of a paused replica, which has yet to notice that it is behind.
        let outdated_status = ArchiveStatus {
            expired_count: 0,
            segment_count: 0,
            ..build_status(0, 0)
        };
        for (changed_index, state, archive) in [
            (3, ReplicaState::Ready, Some(outdated_status)),
            (3, ReplicaState::NotReady, Some(build_status(0, 0))),
            (6, ReplicaState::NotReady, Some(build_status(0, 0))),
            (6, ReplicaState::NotReady, None),
            (6, ReplicaState::Ready, None),
            (0, ReplicaState::NotReady, None),
            (0, ReplicaState::Unreachable, None),
            (6, ReplicaState::Unreachable, None),
        ] {
            let mut report = build_report(|_, _| true);
            for replica in &mut report.replicas {
                replica.archive = Some(match replica.index {
                    0..3 => build_status(0, 0),
                    3..6 => build_status(5, 0),
                    _ => build_status(5, 5),
                });
            }
            let replica = &mut report.replicas[changed_index];
            (replica.state, replica.archive) = (state, archive);
            let verdict = compute_verdict(&report, 0, 0);
            assert_eq!(
                verdict.endangered_segment,
                Some(0),
                "changed_index={changed_index}"
            );
        }
    }
}
