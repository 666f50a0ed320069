//! The timers at long round trips and sync times.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_protocol::{Height, PeerMessage, Suspect, View};
use heronfield_simulator::{Hardware, Settings};

use crate::agreement::false_ancestors::deliver_message;
use crate::cluster::{Cluster, build_settings};
use crate::{ALL, SECOND, assert_max_latency, get_follower, list_all_except};

const STEP: Duration = Duration::from_millis(10);

pub fn start_cluster(round_trip_ms: u64) -> Cluster {
    let mut cluster = Cluster::start_with_settings(Settings {
        site_round_trips: vec![vec![Duration::from_millis(round_trip_ms)]],
        hardware: Some(Hardware::default()),
        consensus: Default::default(),
        wal: Default::default(),
        ..build_settings(64)
    });
    cluster.run_for(6 * SECOND);
    cluster
}

/// Followers cannot vote on the announced request until they have the one that is proposed just before it.
#[test]
fn keep_a_distant_leader_that_alone_has_received_a_broadcast() {
    let mut cluster = start_cluster(380);
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    cluster.submit_request(1, &crate::list_all_except(leader));
    cluster.run_for(SECOND);
    cluster.submit_request(2, &[leader]);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_view(), view);
}

/// The leader and four followers have each large request, but two of those withhold their votes.
#[test]
fn keep_a_distant_leader_whose_quorum_needs_the_followers_that_lack_a_broadcast() {
    let mut cluster = start_cluster(380);
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    let followers = list_all_except(leader);
    for &follower in &followers[..2] {
        let behavior = Some(ByzantineBehavior::WithholdVotes);
        cluster.simulation.set_behavior(follower, behavior);
    }
    cluster.submit_request(1, &followers);
    for _ in 0..20 {
        cluster.run_for(SECOND / 10);
        cluster.submit_sized(2, 1, 100_000, &[&followers[..4], &[leader]].concat());
    }
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_view(), view);
}

/// Banks broadcast 2.8 MB/s, and the leader's uplink carries 3.1 MB/s, so not two copies of each request.
#[test]
fn keep_a_distant_leader_while_two_followers_report_no_requests() {
    let mut cluster = start_cluster(200);
    let (view, followers) = (cluster.get_view(), list_all_except(cluster.get_leader()));
    cluster.uplink_byte_time = Duration::from_nanos(320);
    cluster.set_link_filter(move |sender, _, message| {
        let is_inventory = matches!(message, PeerMessage::Inventory { .. });
        (!is_inventory || !followers[..2].contains(&sender)).then_some(Duration::ZERO)
    });
    let mut submissions = Vec::new();
    for step in 0..220 {
        submissions.push((
            cluster.submit_sized(1 + step % 16, 1, 100_000, &ALL),
            cluster.time,
        ));
        cluster.run_for(Duration::from_millis(36));
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_view(), view);
    assert_max_latency(&cluster.list_latencies(&submissions), 600);
}

fn set_sync_time(cluster: &mut Cluster, replica: usize, sync_time_ms: u64) {
    cluster.simulation.change_hardware(replica, |hardware| {
        hardware.sync_time = Duration::from_millis(sync_time_ms)
    });
}

/// Runs for `duration`, and returns the longest time in which `replica` committed no block.
pub fn measure_commit_gap(cluster: &mut Cluster, replica: usize, duration: Duration) -> Duration {
    let (mut height, mut committed_at) = (cluster.get_status(replica).height, cluster.time);
    let (end_time, mut max_gap) = (cluster.time + duration, Duration::ZERO);
    while cluster.time < end_time {
        cluster.run_for(STEP);
        max_gap = max_gap.max(cluster.time - committed_at);
        if cluster.get_status(replica).height > height {
            (height, committed_at) = (cluster.get_status(replica).height, cluster.time);
        }
    }
    max_gap
}

fn withhold_all_but_heartbeats(cluster: &mut Cluster, senders: [usize; 2]) {
    cluster.set_link_filter(move |sender, _, message| {
        let is_heartbeat = matches!(
            message,
            PeerMessage::Heartbeat(_) | PeerMessage::HeartbeatEcho(_)
        );
        (is_heartbeat || !senders.contains(&sender)).then_some(Duration::ZERO)
    });
}

/// Returns the commit gap while two faulty leaders in a row get blocks certified that the replicas at
/// `distances` lack, and serve none of them. Only the first `proposer_count` of the two propose, each
/// `block_count` blocks. Those commit all the same, so a leader that goes on proposing stays.
fn measure_withholding_gap(
    round_trip_ms: u64,
    distances: [usize; 2],
    proposer_count: usize,
    block_count: usize,
) -> Duration {
    let mut cluster = start_cluster(round_trip_ms);
    let view = cluster.get_view();
    let faulty = [0, 1].map(|distance| get_follower(&cluster, distance));
    let excluded = distances.map(|distance| get_follower(&cluster, distance));
    let mut blocks = BTreeSet::new();
    cluster.set_link_filter(move |sender, receiver, message| {
        let is_shown = |block_view: View| {
            block_view.0 < view.0 + proposer_count as u64 && !excluded.contains(&receiver)
        };
        let is_sent = match message {
            PeerMessage::Heartbeat(_) | PeerMessage::HeartbeatEcho(_) => true,
            PeerMessage::Proposal(proposal) => {
                let (view, height) = (proposal.block.view, proposal.block.height);
                blocks.insert((view, height));
                is_shown(view)
                    && blocks.range((view, Height(0))..(view, height)).count() < block_count
            }
            PeerMessage::Prepare(vote) => is_shown(vote.statement.0.view),
            _ => false,
        };
        (is_sent || !faulty.contains(&sender)).then_some(Duration::ZERO)
    });
    let receivers = Vec::from_iter(ALL.into_iter().filter(|index| !excluded.contains(index)));
    for bank_id in 1..=8 {
        cluster.submit_request(bank_id, &receivers);
    }
    let gap = measure_commit_gap(&mut cluster, excluded[0], 8 * SECOND);
    println!("round_trip_ms={round_trip_ms}, distances={distances:?}, gap={gap:?}");
    let expected_count = if block_count == usize::MAX { 0 } else { 2 };
    assert_eq!(cluster.get_view().0 - view.0, expected_count, "gap={gap:?}");
    gap
}

#[test]
fn resume_within_5_s_after_two_leaders_that_withhold_certified_blocks() {
    for (round_trip_ms, distances) in [(395, [2, 3]), (380, [2, 6]), (350, [4, 5])] {
        assert_max_latency(
            &[2, usize::MAX]
                .map(|count| measure_withholding_gap(round_trip_ms, distances, 1, count)),
            5_000,
        );
    }
}

#[test]
fn resume_within_5_s_after_two_leaders_that_both_add_withheld_blocks() {
    for (round_trip_ms, distances) in [(395, [2, 3]), (395, [4, 5])] {
        assert_max_latency(
            &[2, usize::MAX]
                .map(|count| measure_withholding_gap(round_trip_ms, distances, 2, count)),
            5_000,
        );
    }
}

/// Three handovers precede the faulty ones.
#[test]
fn resume_within_5_s_after_handovers_and_two_leaders_that_commit_nothing() {
    let mut cluster = start_cluster(380);
    let [first, second, observer] = [3, 4, 6].map(|distance| get_follower(&cluster, distance));
    for _ in 0..3 {
        let (view, leader) = (cluster.get_view(), cluster.get_leader());
        let handover = cluster.simulation.sign_statement(leader, Suspect(view));
        for receiver in ALL {
            deliver_message(
                &mut cluster,
                leader,
                receiver,
                PeerMessage::Suspect(handover),
            );
        }
        cluster.run_for(SECOND);
    }
    assert_eq!(cluster.get_leader(), first);
    withhold_all_but_heartbeats(&mut cluster, [first, second]);
    let gap = measure_commit_gap(&mut cluster, observer, 10 * SECOND);
    assert_max_latency(&[gap], 5_000);
}

#[test]
fn resume_within_5_s_after_two_leaders_that_commit_nothing() {
    for round_trip_ms in [20, 150, 310, 380, 400] {
        let mut cluster = start_cluster(round_trip_ms);
        let [first, second, observer] = [0, 1, 3].map(|distance| get_follower(&cluster, distance));
        withhold_all_but_heartbeats(&mut cluster, [first, second]);
        let gap = measure_commit_gap(&mut cluster, observer, 8 * SECOND);
        println!("round_trip_ms={round_trip_ms}, gap={gap:?}");
        assert!(
            gap < 5 * SECOND,
            "round_trip_ms={round_trip_ms}, gap={gap:?}"
        );
        assert_eq!(cluster.get_view(), View(first as u64 + 2));
    }
}

#[test]
fn keep_the_leader_while_two_replicas_are_down_and_a_third_syncs_slowly() {
    for (round_trip_ms, sync_time_ms) in [(20, 700), (20, 1_500), (150, 1_500), (380, 1_200)] {
        let mut cluster = start_cluster(round_trip_ms);
        let (view, leader) = (cluster.get_view(), cluster.get_leader());
        let [slow, first, second] = [2, 4, 5].map(|distance| get_follower(&cluster, distance));
        set_sync_time(&mut cluster, slow, sync_time_ms);
        cluster.run_for(4 * SECOND);
        [first, second]
            .into_iter()
            .for_each(|index| cluster.cut_power(index));
        let gap = measure_commit_gap(&mut cluster, leader, 20 * SECOND);
        let case =
            format!("round_trip_ms={round_trip_ms}, sync_time_ms={sync_time_ms}, gap={gap:?}");
        println!("{case}");
        assert!(gap < 5 * SECOND && cluster.get_view() == view, "{case}");
    }
}

#[test]
fn keep_a_leader_whose_syncs_take_a_tenth_longer_than_those_of_its_slow_followers() {
    let mut cluster = start_cluster(2);
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    for replica in ALL {
        set_sync_time(
            &mut cluster,
            replica,
            if replica == leader { 330 } else { 300 },
        );
    }
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_view(), view);
}

/// Returns the commit gap after the leader and a follower fail while a third replica syncs slowly.
/// Asserts that the next leader stays.
fn measure_failover_gap(sync_time_ms: u64) -> Duration {
    let mut cluster = start_cluster(20);
    let view = cluster.get_view();
    let [leader, slow, follower] = [0, 3, 5].map(|distance| get_follower(&cluster, distance));
    set_sync_time(&mut cluster, slow, sync_time_ms);
    cluster.run_for(4 * SECOND);
    [leader, follower]
        .into_iter()
        .for_each(|index| cluster.cut_power(index));
    let gap = measure_commit_gap(&mut cluster, slow, 30 * SECOND);
    println!("gap={gap:?}");
    assert_eq!(cluster.get_view(), view.get_next(), "gap={gap:?}");
    gap
}

/// The view change and the first commit each take up to two syncs of the slow replica.
#[test]
fn keep_the_next_leader_while_a_needed_replica_syncs_slowly() {
    let gap = measure_failover_gap(1_500);
    assert!(gap < 6 * SECOND, "gap={gap:?}");
}

#[test]
fn replace_the_leader_within_5_s_while_a_needed_sync_takes_900_ms() {
    assert_max_latency(&[measure_failover_gap(900)], 5_000);
}

/// An open bug: the slow replica syncs its timeout, its prepare and its commit vote one after another.
#[test]
#[should_panic(expected = "limit_ms=5000")]
fn replace_the_leader_within_5_s_while_a_needed_sync_takes_1500_ms() {
    assert_max_latency(&[measure_failover_gap(1_500)], 5_000);
}

/// Returns the commit gap and the number of view changes within `duration`, while two followers with fast disks
/// withhold their votes and `slow_count` others take `sync_time_ms` per sync.
fn measure_withheld_votes(
    slow_count: usize,
    sync_time_ms: u64,
    duration: Duration,
) -> (Duration, u64) {
    let mut cluster = start_cluster(10);
    let view = cluster.get_view();
    let followers = [2, 3, 4, 5].map(|distance| get_follower(&cluster, distance));
    followers[2..2 + slow_count]
        .iter()
        .for_each(|&index| set_sync_time(&mut cluster, index, sync_time_ms));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_view(), view);
    for &index in &followers[..2] {
        cluster
            .simulation
            .set_behavior(index, Some(ByzantineBehavior::WithholdVotes));
    }
    let gap = measure_commit_gap(&mut cluster, followers[2], duration);
    (gap, cluster.get_view().0 - view.0)
}

#[test]
fn lengthen_the_views_while_withheld_votes_make_the_quorum_need_slow_disks() {
    let gaps = [1_000, 1_500].map(|ms| measure_withheld_votes(2, ms, 30 * SECOND));
    println!("gaps={gaps:?}");
    assert_max_latency(&gaps.map(|(gap, _)| gap), 8_000);
}

#[test]
fn keep_the_leader_while_withheld_votes_make_the_quorum_need_slow_disks() {
    assert_leader_stays_despite_withheld_votes(2);
}

/// An open bug: one slow follower may be the accomplice of a faulty leader, so it does not lengthen the timeout.
#[test]
#[should_panic(expected = "the leader was replaced")]
fn keep_the_leader_while_withheld_votes_make_the_quorum_need_one_slow_disk() {
    assert_leader_stays_despite_withheld_votes(1);
}

#[track_caller]
fn assert_leader_stays_despite_withheld_votes(slow_count: usize) {
    let (gap, view_count) = measure_withheld_votes(slow_count, 700, 15 * SECOND);
    assert!(gap < 5 * SECOND, "gap={gap:?}");
    assert!(
        view_count == 0,
        "the leader was replaced: view_count={view_count}, gap={gap:?}"
    );
}

#[test]
fn keep_the_leader_while_wrong_clocks_make_the_quorum_need_slow_disks() {
    let mut cluster = start_cluster(10);
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    let followers = [2, 3, 4, 5].map(|distance| get_follower(&cluster, distance));
    followers[2..]
        .iter()
        .for_each(|&index| set_sync_time(&mut cluster, index, 380));
    cluster.run_for(2 * SECOND);
    followers[..2]
        .iter()
        .for_each(|&index| cluster.clock_lags[index] = 60 * SECOND);
    let gap = measure_commit_gap(&mut cluster, leader, 15 * SECOND);
    assert_eq!(cluster.get_view(), view, "gap={gap:?}");
}

/// Returns the latency of a request that the next two leaders neither receive nor fetch.
fn measure_censored_latency(round_trip_ms: u64) -> Duration {
    let mut cluster = start_cluster(round_trip_ms);
    let censors = [0, 1].map(|distance| get_follower(&cluster, distance));
    cluster.set_link_filter(move |_, receiver, message| {
        (!censors.contains(&receiver) || !matches!(message, PeerMessage::Requests(_)))
            .then_some(Duration::ZERO)
    });
    let receivers = Vec::from_iter(ALL.into_iter().filter(|index| !censors.contains(index)));
    let submission = (cluster.submit_request(1, &receivers), cluster.time);
    cluster.run_for(15 * SECOND);
    let latency = cluster.list_latencies(&[submission])[0];
    println!("round_trip_ms={round_trip_ms}, latency={latency:?}");
    latency
}

#[test]
fn serve_a_bank_within_5_s_under_two_censors_at_100_ms() {
    assert_max_latency(&[measure_censored_latency(100)], 5_000);
}

#[test]
fn serve_a_bank_within_5_s_under_two_censors_at_180_ms() {
    assert_max_latency(&[measure_censored_latency(180)], 5_000);
}

#[test]
fn serve_a_bank_within_5_s_under_two_censors_at_380_ms() {
    assert_max_latency(
        &[150, 200, 250, 300, 380].map(measure_censored_latency),
        5_000,
    );
}

/// A bank sends 200 requests of 4 KB per second to the followers only.
#[test]
fn keep_the_leader_at_long_round_trips_while_a_bank_withholds_requests_from_it() {
    for round_trip_ms in [200, 300, 380] {
        let mut cluster = start_cluster(round_trip_ms);
        let (view, followers) = (cluster.get_view(), list_all_except(cluster.get_leader()));
        for step in 0..600 {
            let payload_bytes = if step % 100 == 0 { 450 << 10 } else { 4_000 };
            cluster.submit_sized(1, 1, payload_bytes, &followers);
            cluster.run_for(STEP / 2);
        }
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.get_view(), view, "round_trip_ms={round_trip_ms}");
        assert_eq!(cluster.commit_times.len(), 600);
    }
}
