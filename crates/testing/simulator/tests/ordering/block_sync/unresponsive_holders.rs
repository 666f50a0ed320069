//! Two faulty replicas that get blocks certified, and then answer neither fetches nor heartbeats.

use std::time::Duration;

use heronfield_protocol::{PeerMessage, Route};

use crate::cluster::{Cluster, REPLICA_COUNT};
use crate::leader_monitor::long_delays::{measure_commit_gap, start_cluster};
use crate::{ALL, SECOND, assert_max_latency, get_follower};

/// Makes the leader and the replica at `byzantine_replica_distance` from it faulty. Returns two honest replicas that
/// get no bodies or votes from them, and that every later quorum needs.
fn withhold_messages(
    cluster: &mut Cluster,
    byzantine_replica_distance: usize,
    is_committed: bool,
) -> [usize; 2] {
    let view = cluster.get_view();
    let faulty = [0, byzantine_replica_distance].map(|distance| get_follower(cluster, distance));
    let excluded = [5, 6].map(|distance| get_follower(cluster, distance));
    cluster.set_link_filter(move |sender, receiver, message| {
        let is_shown = |block_view| block_view == view && !excluded.contains(&receiver);
        let is_sent = match message {
            PeerMessage::Heartbeat(_) => true,
            PeerMessage::Proposal(proposal) if !is_committed => proposal.block.view == view,
            PeerMessage::Proposal(proposal) => is_shown(proposal.block.view),
            PeerMessage::Prepare(vote) => is_shown(vote.statement.0.view),
            PeerMessage::Commit(vote) => is_committed && is_shown(vote.statement.0.view),
            PeerMessage::InlineRequests(_) => is_shown(view),
            _ => faulty.contains(&receiver),
        };
        (is_sent || !faulty.contains(&sender)).then_some(Duration::ZERO)
    });
    excluded
}

#[test]
fn resume_within_5_s_while_faulty_signers_withhold_bodies_and_echoes() {
    let gaps = [(20, 3), (150, 4), (380, 3)].map(|(round_trip_ms, byzantine_replica_distance)| {
        let mut cluster = start_cluster(round_trip_ms);
        let [observer, _] = withhold_messages(&mut cluster, byzantine_replica_distance, false);
        let (leader, start_time) = (cluster.get_leader(), cluster.time);
        // Without earlier requests, a replica expects the largest size for each.
        for _ in 0..16 {
            for bank_id in 1..=8 {
                let route = Route::build_direct([], REPLICA_COUNT);
                let request = cluster.build_request(bank_id, 1, 100, route);
                cluster.send_request(&request, &[leader]);
            }
            cluster.run_for(Duration::from_millis(10));
        }
        cluster.time - start_time + measure_commit_gap(&mut cluster, observer, 8 * SECOND)
    });
    println!("gaps={gaps:?}");
    assert_max_latency(&gaps, 5_000);
}

#[test]
fn catch_up_within_5_s_while_faulty_peers_withhold_bodies_and_echoes() {
    let gaps = [(150, 4), (380, 3)].map(|(round_trip_ms, byzantine_replica_distance)| {
        let mut cluster = start_cluster(round_trip_ms);
        let excluded = withhold_messages(&mut cluster, byzantine_replica_distance, true);
        let receivers = Vec::from_iter(ALL.into_iter().filter(|index| !excluded.contains(index)));
        for bank_id in 1..=48 {
            cluster.submit_sized(bank_id, 1, 250_000, &receivers);
        }
        cluster.run_for(SECOND / 2);
        SECOND / 2 + measure_commit_gap(&mut cluster, excluded[0], 8 * SECOND)
    });
    println!("gaps={gaps:?}");
    assert_max_latency(&gaps, 5_000);
}
