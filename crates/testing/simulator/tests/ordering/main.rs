//! The timing of ordering in the simulator, with 20 ms round trips and all of its checks at every step.

mod byzantine_leaders;
mod byzantine_monitoring;
mod byzantine_reports;
mod catch_up;
mod censorship;
mod cluster;
mod disruptive_followers;
mod distant_catch_up;
mod dropped_announcements;
mod dropped_history;
mod expired_requests;
mod false_ancestors;
mod false_reports;
mod fast_commit;
mod header_fetch;
mod invalid_signatures;
mod joining_replicas;
mod lane_abuse;
mod lane_saturation;
mod long_delays;
mod long_reported_chains;
mod message_sizes;
mod open_bugs;
mod rival_proposals;
mod saturated_bank_link;
mod saturated_uplink;
mod selective_votes;
mod single_stalls;
mod slow_link_catch_up;
mod storage_lag;
mod throttling_leaders;
mod timer_exemptions;
mod uncertified_commits;
mod unreachable_leaders;
mod view_reset;
mod withheld_echoes;

use std::time::Duration;

use cluster::{Cluster, REPLICA_COUNT};
use heronfield_protocol::status::Phase;
use heronfield_protocol::{PeerMessage, RefusalReason};

const ALL: [usize; REPLICA_COUNT] = [0, 1, 2, 3, 4, 5, 6];
const SECOND: Duration = Duration::from_secs(1);

#[track_caller]
fn assert_max_latency(latencies: &[Duration], limit_ms: u64) {
    let max_latency = *latencies.iter().max().unwrap();
    assert!(
        max_latency <= Duration::from_millis(limit_ms),
        "max_latency={max_latency:?}, limit_ms={limit_ms}"
    );
}

fn list_all_except(excluded: usize) -> Vec<usize> {
    ALL.into_iter().filter(|&index| index != excluded).collect()
}

fn get_follower(cluster: &Cluster, distance: usize) -> usize {
    (cluster.get_leader() + distance) % REPLICA_COUNT
}

#[test]
fn commit_in_four_message_delays() {
    let mut cluster = Cluster::start_replicas();
    let view = cluster.get_view();
    assert_max_latency(&cluster.run_load(2 * SECOND, &ALL), 42);
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn skip_two_crashed_leaders_without_timeout() {
    let mut cluster = Cluster::start_replicas();
    let next_leader = get_follower(&cluster, 1);
    cluster.cut_power(cluster.get_leader());
    cluster.cut_power(next_leader);
    assert_max_latency(&cluster.run_load(SECOND, &ALL), 100);
}

#[test]
fn replace_two_leaders_that_withhold_proposals() {
    let mut cluster = Cluster::start_replicas();
    let faulty = [cluster.get_leader(), get_follower(&cluster, 1)];
    cluster.set_link_filter(move |sender, _, message| {
        (!faulty.contains(&sender) || !matches!(message, PeerMessage::Proposal(_)))
            .then_some(Duration::ZERO)
    });
    assert_max_latency(&cluster.run_load(2 * SECOND, &ALL), 1300);
}

#[test]
fn hand_over_before_planned_stop() {
    let mut cluster = Cluster::start_replicas();
    let leader = cluster.get_leader();
    cluster.simulation.stop_replica(leader);
    assert_max_latency(&cluster.run_load(SECOND, &ALL), 90);
    assert_eq!(cluster.list_running(), list_all_except(leader));
}

#[test]
fn keep_leader_when_bank_withholds_requests_from_it() {
    let mut cluster = Cluster::start_replicas();
    let view = cluster.get_view();
    let followers = list_all_except(cluster.get_leader());
    assert_max_latency(&cluster.run_load(4 * SECOND, &followers), 170);
    assert_max_latency(&cluster.run_load(2 * SECOND, &followers[..1]), 170);
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn send_bodies_inline_after_one_fetch() {
    let mut cluster = Cluster::start_replicas();
    let latencies = cluster.run_load(SECOND, &[cluster.get_leader()]);
    assert_max_latency(&latencies, 90);
    assert_max_latency(&latencies[5..], 42);
}

/// More blocks lack bodies than a follower fetches at one time.
#[test]
fn fetch_bodies_of_a_full_window_in_parallel() {
    let mut cluster = Cluster::start_with_window(64);
    cluster.set_link_filter(|_, _, message| match message {
        PeerMessage::InlineRequests(_) => None,
        PeerMessage::Bodies { .. } => Some(Duration::from_millis(90)),
        _ => Some(Duration::ZERO),
    });
    let (leader, started_at) = (cluster.get_leader(), cluster.time);
    let mut digest = None;
    for _ in 0..60 {
        digest = Some(cluster.submit_request(1, &[leader]));
        cluster.run_for(Duration::from_millis(2));
    }
    cluster.run_for(5 * SECOND);
    assert_max_latency(&[cluster.commit_times[&digest.unwrap()] - started_at], 450);
}

#[test]
fn replace_censoring_leader() {
    let mut cluster = Cluster::start_replicas();
    let leader = cluster.get_leader();
    cluster.set_link_filter(move |_, receiver, message| {
        (receiver != leader || !matches!(message, PeerMessage::Requests(_)))
            .then_some(Duration::ZERO)
    });
    assert_max_latency(
        &cluster.run_load(2 * SECOND, &list_all_except(leader)),
        1500,
    );
}

#[test]
fn replace_slow_leader() {
    let mut cluster = Cluster::start_replicas();
    let leader = cluster.get_leader();
    cluster.set_link_filter(move |sender, _, _| {
        Some(Duration::from_millis(if sender == leader {
            300
        } else {
            0
        }))
    });
    let latencies = cluster.run_load(3 * SECOND, &ALL);
    assert_max_latency(&latencies[100..], 42);
}

#[test]
fn follow_chain_without_proposals() {
    let mut cluster = Cluster::start_replicas();
    let follower = get_follower(&cluster, 3);
    cluster.set_link_filter(move |_, receiver, message| {
        (receiver != follower || !matches!(message, PeerMessage::Proposal(_)))
            .then_some(Duration::ZERO)
    });
    cluster.run_load(SECOND, &ALL);
    let lag = cluster
        .get_status(cluster.get_leader())
        .height
        .count_since(cluster.get_status(follower).executed_height);
    assert!(lag <= 1, "lag={lag}");
}

#[test]
fn rejoin_view_after_restart() {
    for downtime in [SECOND / 5, 6 * SECOND] {
        let mut cluster = Cluster::start_replicas();
        let view = cluster.get_view();
        let [restarted, second, third] = [2, 3, 4].map(|distance| get_follower(&cluster, distance));
        cluster.cut_power(restarted);
        cluster.run_load(downtime, &ALL);
        cluster.start_replica(restarted);
        cluster.run_load(SECOND, &ALL);
        assert!(cluster.refusals.contains(&RefusalReason::NotReady));
        cluster.cut_power(second);
        cluster.cut_power(third);
        assert_max_latency(&cluster.run_load(SECOND, &ALL), 42);
        assert_eq!(cluster.get_view(), view);
    }
}

#[test]
fn resume_with_five_after_power_loss_at_any_phase() {
    for delay_ms in (5..50).step_by(10) {
        let mut cluster = Cluster::start_replicas();
        cluster.submit_request(1, &ALL);
        cluster.run_for(Duration::from_millis(delay_ms));
        ALL.into_iter().for_each(|index| cluster.cut_power(index));
        (2..REPLICA_COUNT).for_each(|index| cluster.start_replica(index));
        cluster.run_for(SECOND);
        assert_max_latency(&cluster.run_load(SECOND / 5, &ALL), 42);
    }
}

#[test]
fn vote_only_in_later_view_after_wipe_or_rollback() {
    for is_rollback in [false, true] {
        let mut cluster = Cluster::start_replicas();
        let (view, follower) = (cluster.get_view(), get_follower(&cluster, 3));
        cluster.simulation.save_disk(follower);
        cluster.run_load(SECOND / 5, &ALL);
        cluster.cut_power(follower);
        if is_rollback {
            cluster.simulation.restore_disk(follower);
        } else {
            cluster.simulation.wipe_disk(follower);
        }
        cluster.start_replica(follower);
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.get_status(follower).progress.phase, Phase::Fenced);
        cluster.run_for(2 * SECOND);
        let status = cluster.get_status(follower);
        assert!(
            status.is_ready && status.voted_height >= status.height,
            "{status:?}"
        );
        assert_eq!(status.view, view.get_next());
    }
}

#[test]
fn bound_wal_without_truncation_while_checkpoints_lack_quorum() {
    let mut cluster = Cluster::start_replicas();
    let view = cluster.get_view();
    cluster.run_load(2 * SECOND, &ALL);
    assert!(cluster.get_wal_bytes(0) < 256 << 10);
    cluster.checkpoint_withholders = vec![4, 5, 6];
    cluster.run_load(30 * SECOND, &ALL);
    let (wal_bytes, height) = (cluster.get_wal_bytes(0), cluster.get_status(0).height);
    assert!(
        (2 << 20..8 << 20).contains(&wal_bytes),
        "wal_bytes={wal_bytes}"
    );
    cluster.run_for(5 * SECOND);
    assert_eq!(
        (cluster.get_wal_bytes(0), cluster.get_status(0).height),
        (wal_bytes, height)
    );
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn rejoin_view_while_two_replicas_withhold_votes() {
    let mut cluster = Cluster::start_replicas();
    let view = cluster.get_view();
    let [laggard, first, second] = [2, 3, 4].map(|distance| get_follower(&cluster, distance));
    for drops_proposals in [true, false] {
        cluster.set_link_filter(move |sender, receiver, message| {
            let is_dropped = sender == first
                || sender == second
                || drops_proposals && matches!(message, PeerMessage::Proposal(_));
            (receiver != laggard || !is_dropped).then_some(Duration::ZERO)
        });
        cluster.run_for(SECOND);
    }
    cluster.cut_power(first);
    cluster.cut_power(second);
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_view(), view);
}
