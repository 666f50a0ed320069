//! The slow path is deferred while fast commits succeed, and resumes when one is late.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_protocol::PeerMessage;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower};

/// Returns a cluster whose blocks commit fast, and are too frequent for each to be certified.
fn start_loaded_cluster() -> Cluster {
    let mut cluster = Cluster::start_replicas();
    submit_requests(&mut cluster, 20);
    cluster
}

/// Submits a request every 3 ms, and returns the latencies of those that have committed by the end.
fn submit_requests(cluster: &mut Cluster, request_count: usize) -> Vec<Duration> {
    let requests = Vec::from_iter((0..request_count).map(|_| {
        let request = (cluster.submit_request(1, &ALL), cluster.time);
        cluster.run_for(Duration::from_millis(3));
        request
    }));
    let get_latency = |(digest, sent_at)| Some(*cluster.commit_times.get(&digest)? - sent_at);
    Vec::from_iter(requests.into_iter().filter_map(get_latency))
}

#[test]
fn cast_few_commit_votes_while_at_most_one_replica_is_down() {
    for down_count in 0..=1 {
        let mut cluster = start_loaded_cluster();
        let [sender, receiver, other] = [1, 2, 3].map(|distance| get_follower(&cluster, distance));
        if down_count == 1 {
            cluster.cut_power(other);
        }
        let counts = Rc::new(Cell::new((0, 0)));
        let captured = Rc::clone(&counts);
        cluster.set_link_filter(move |from, to, message| {
            let (prepare_count, commit_count) = captured.get();
            match message {
                _ if (from, to) != (sender, receiver) => {}
                PeerMessage::Prepare(_) => captured.set((prepare_count + 1, commit_count)),
                PeerMessage::Commit(_) => captured.set((prepare_count, commit_count + 1)),
                _ => {}
            }
            Some(Duration::ZERO)
        });
        assert_max_latency(&submit_requests(&mut cluster, 200), 33);
        let (prepare_count, commit_count) = counts.get();
        assert!(
            prepare_count >= 190 && (10..=30).contains(&commit_count),
            "down_count={down_count}, prepare_count={prepare_count}, commit_count={commit_count}"
        );
    }
}

#[test]
fn commit_in_four_message_delays_from_the_moment_that_two_replicas_are_silent() {
    // The periodic certificate starts the slow path too, so the fault occurs at several times within its period.
    for request_count in [0, 4, 8, 12] {
        let mut cluster = start_loaded_cluster();
        submit_requests(&mut cluster, request_count);
        let silent = [3, 4].map(|distance| get_follower(&cluster, distance));
        // A silent replica that received votes would commit fast with its own.
        cluster.set_link_filter(move |sender, receiver, _| {
            (!silent.contains(&sender) && !silent.contains(&receiver)).then_some(Duration::ZERO)
        });
        let latencies = submit_requests(&mut cluster, 100);
        assert!(latencies.len() >= 85, "latencies={latencies:?}");
        assert_max_latency(&latencies, 43);
    }
}

/// Two faulty replicas send fast votes to only two honest ones, and no commit votes. The other three have no
/// quorum of commit votes without those two, and no heartbeat brings them a certificate.
#[test]
fn cast_the_commit_votes_that_a_peer_without_fast_votes_needs() {
    let mut cluster = start_loaded_cluster();
    let [leader, favored, victim, faulty @ ..] =
        [0, 1, 2, 5, 6].map(|distance| get_follower(&cluster, distance));
    cluster.set_link_filter(move |sender, receiver, message| match message {
        PeerMessage::Commit(_) if faulty.contains(&sender) => None,
        PeerMessage::FastVote(_)
            if faulty.contains(&sender) && ![leader, favored].contains(&receiver) =>
        {
            None
        }
        _ => Some(Duration::ZERO),
    });
    submit_requests(&mut cluster, 20);
    for _ in 0..SECOND.as_millis() / 10 {
        submit_requests(&mut cluster, 1);
        let [expected, actual] = [favored, victim].map(|index| cluster.get_status(index).height);
        // Two message delays and the grace period are 22 ms, or eight blocks.
        assert!(
            expected.count_since(actual) <= 8,
            "the victim has height {actual}, a favored replica {expected}"
        );
    }
}
