//! Faulty replicas cannot keep a timer suspended at the run-ahead bound.

use std::time::Duration;

use heronfield_protocol::PeerMessage;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower, list_all_except};

/// Checkpoints take 600 ms, in which the leader orders enough small blocks to stay near the bound.
#[test]
fn replace_censoring_leader_that_renews_its_run_ahead_with_small_blocks() {
    let mut cluster = Cluster::start_replicas();
    let leader = cluster.get_leader();
    cluster.set_link_filter(move |_, receiver, message| match message {
        PeerMessage::Checkpoint(_) => Some(Duration::from_millis(600)),
        PeerMessage::Requests(_) if receiver == leader => None,
        _ => Some(Duration::ZERO),
    });
    let order_small_blocks = |cluster: &mut Cluster, block_count| {
        for _ in 0..block_count {
            cluster.submit_request(2, &[leader]);
            cluster.run_for(Duration::from_millis(5));
        }
    };
    order_small_blocks(&mut cluster, 200);
    let digest = cluster.submit_request(1, &list_all_except(leader));
    let submission = (digest, cluster.time);
    order_small_blocks(&mut cluster, 1000);
    assert_max_latency(&cluster.list_latencies(&[submission]), 2000);
}

/// Makes the leader and one follower withhold their checkpoint votes and exclude two honest replicas,
/// whose fetches fail until the view ends. No checkpoint can become stable under that leader.
fn stop_checkpoints_until_view_change(cluster: &mut Cluster) {
    let faulty = [0, 6].map(|distance| get_follower(cluster, distance));
    let excluded = [4, 5].map(|distance| get_follower(cluster, distance));
    cluster.checkpoint_withholders = faulty.to_vec();
    let mut has_view_ended = false;
    cluster.set_link_filter(move |sender, receiver, message| {
        has_view_ended |= matches!(message, PeerMessage::NewView(_));
        let is_dropped = faulty.contains(&sender)
            || (matches!(message, PeerMessage::Blocks { .. }) && !has_view_ended);
        (!is_dropped || !excluded.contains(&receiver)).then_some(Duration::ZERO)
    });
}

#[test]
fn run_lane_timer_while_checkpoints_wait_for_excluded_replicas() {
    let mut cluster = Cluster::start_replicas();
    stop_checkpoints_until_view_change(&mut cluster);
    assert_max_latency(&cluster.run_load(7 * SECOND, &ALL), 2000);
}

#[test]
fn run_progress_timer_while_checkpoints_wait_for_excluded_replicas() {
    let mut cluster = Cluster::start_with_window(4);
    let view = cluster.get_view();
    stop_checkpoints_until_view_change(&mut cluster);
    // Empty blocks reach the bound after 8 s.
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_view(), view.get_next());
    assert_max_latency(&cluster.run_load(SECOND, &ALL), 42);
}

/// Checkpoints become stable 45 empty blocks late, and the bound holds 40. No leader could order a request.
#[test]
fn keep_the_leader_while_its_empty_blocks_exceed_the_run_ahead_bound() {
    for has_restart in [false, true] {
        let mut cluster = Cluster::start_with_window(4);
        let view = cluster.get_view();
        let [withholder, late @ ..] = [2, 3, 4].map(|distance| get_follower(&cluster, distance));
        cluster.checkpoint_withholders = vec![withholder];
        cluster.set_link_filter(move |sender, receiver, message| {
            let is_late = (late.contains(&sender) || late.contains(&receiver))
                && matches!(message, PeerMessage::Checkpoint(_));
            Some(u32::from(is_late) * 9 * SECOND / 2)
        });
        if has_restart {
            cluster.cut_power(withholder);
        }
        cluster.run_for(6 * SECOND);
        let digest = cluster.submit_request(1, &ALL);
        cluster.run_for(SECOND);
        cluster.start_replica(withholder);
        cluster.run_for(6 * SECOND);
        assert_eq!(cluster.get_view(), view, "has_restart={has_restart}");
        assert!(cluster.get_status(withholder).is_ready);
        assert!(!cluster.commit_times.contains_key(&digest));
        cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
        cluster.run_for(2 * SECOND);
        assert!(cluster.commit_times.contains_key(&digest));
    }
}
