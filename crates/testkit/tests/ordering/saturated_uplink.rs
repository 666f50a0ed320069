//! An honest leader that has more bodies to send than its uplink carries or its followers process.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_ordering::OrderingInput;
use heronfield_protocol::{PeerMessage, ReplicaIndex};
use heronfield_testkit::simulation::{Hardware, Settings};

use crate::cluster::{Cluster, build_settings};
use crate::{ALL, SECOND, assert_max_latency, get_follower, list_all_except};

/// Leaves 150 ms of the 500 ms goal during a flood to processing, which takes no virtual time.
const MAX_FLOOD_LATENCY_MS: u64 = 350;

/// Sends only the leader 1.5 times the bodies that `uplink_byte_time` lets it relay, while another bank
/// sends small requests to all replicas.
#[track_caller]
fn assert_served_during_saturation(uplink_byte_time: Duration) {
    let payload_bytes = 512_000 / uplink_byte_time.as_nanos() as usize;
    let mut cluster = Cluster::start_replicas();
    cluster.restart_with_run_ahead(256 << 20);
    cluster.uplink_byte_time = uplink_byte_time;
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    let (mut flood, mut probes) = (Vec::new(), Vec::new());
    for step in 0..2000 {
        flood.push(cluster.submit_sized(2 + step % 16, 1, payload_bytes, &[leader]));
        if step % 10 == 0 {
            probes.push((cluster.submit_request(1, &ALL), cluster.time));
        }
        cluster.run_for(Duration::from_millis(2));
    }
    flood.retain(|digest| cluster.commit_times.contains_key(digest));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_view(), view);
    assert_max_latency(&cluster.list_latencies(&probes), MAX_FLOOD_LATENCY_MS);
    // The uplink carries 1,302 of these requests in 4 s.
    assert!(
        flood.len() > 1302 * 85 / 100,
        "committed_count={}",
        flood.len()
    );
}

#[test]
fn keep_the_view_and_serve_other_banks_at_1_gbit_per_second() {
    assert_served_during_saturation(Duration::from_nanos(8));
}

/// The smallest link windows alone take 100 ms at this rate.
#[test]
fn keep_the_view_and_serve_other_banks_at_250_mbit_per_second() {
    assert_served_during_saturation(Duration::from_nanos(32));
}

/// The window of blocks is full most of the time, so forwards wait behind blocks with spare room.
#[test]
fn keep_the_leader_while_its_followers_vote_slowly() {
    // The two syncs of a commit take 450 ms. A request waits for two commits of up to four syncs.
    assert_served_with_slow_syncs(4, 225, 9);
}

#[test]
fn commit_within_seven_slow_syncs_with_the_default_window() {
    assert_served_with_slow_syncs(64, 450, 7);
}

#[track_caller]
fn assert_served_with_slow_syncs(window_block_count: u64, sync_time_ms: u64, max_sync_count: u64) {
    let mut cluster = Cluster::start_with_settings(Settings {
        hardware: Some(Hardware::default()),
        wal: Default::default(),
        ..build_settings(window_block_count)
    });
    cluster.restart_with_run_ahead(64 << 20);
    for follower in list_all_except(cluster.get_leader()) {
        cluster.simulation.change_hardware(follower, |hardware| {
            hardware.sync_time = Duration::from_millis(sync_time_ms);
        });
    }
    let (view, mut submissions, mut lane_submissions) =
        (cluster.get_view(), Vec::new(), Vec::new());
    let (leader, mut height) = (cluster.get_leader(), None);
    for _ in 0..2000 {
        submissions.push((cluster.submit_request(2, &[leader]), cluster.time));
        // The window has just been refilled, so this request waits for a whole commit.
        let new_height = cluster.get_status(leader).height;
        if height.replace(new_height) != Some(new_height) {
            lane_submissions.push((
                cluster.submit_request(1, &list_all_except(leader)),
                cluster.time,
            ));
        }
        cluster.run_for(Duration::from_millis(2));
    }
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_view(), view);
    assert_max_latency(
        &cluster.list_latencies(&submissions),
        max_sync_count * sync_time_ms,
    );
    // A follower announces a request after two vote delays.
    assert_max_latency(
        &cluster.list_latencies(&lane_submissions),
        (max_sync_count + 2) * sync_time_ms,
    );
}

#[test]
fn answer_a_repeated_fetch_only_after_the_first_answer_has_left() {
    let mut cluster = Cluster::start_replicas();
    let (block_digest, answer_count) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(0)));
    let (captured_digest, counter) = (block_digest.clone(), answer_count.clone());
    cluster.set_link_filter(move |_, _, message| {
        match message {
            PeerMessage::Proposal(proposal) => {
                captured_digest.set(Some(proposal.block.get_digest()))
            }
            PeerMessage::Bodies { .. } => counter.set(counter.get() + 1),
            _ => {}
        }
        Some(Duration::ZERO)
    });
    cluster.submit_request(1, &ALL);
    cluster.run_for(SECOND / 20);
    let sender = ReplicaIndex(get_follower(&cluster, 1) as u16);
    let fetch = PeerMessage::GetBodies {
        block_digest: block_digest.get().unwrap(),
        indexes: vec![0],
    };
    for delay_ms in [0, 5, 10, 200] {
        let input = OrderingInput::Peer {
            sender,
            message: fetch.clone(),
        };
        cluster.schedule_input(Duration::from_millis(delay_ms), cluster.get_leader(), input);
    }
    cluster.run_for(SECOND);
    assert_eq!(answer_count.get(), 2);
}

/// Heartbeats do not show this delay, so the view may change. A request waits for three votes at most.
#[test]
fn serve_banks_while_only_prepare_votes_are_slow() {
    let mut cluster = Cluster::start_with_window(4);
    cluster.set_link_filter(|_, _, message| {
        let is_prepare = matches!(message, PeerMessage::Prepare(_));
        Some(Duration::from_millis(450) * u32::from(is_prepare))
    });
    let mut submissions = Vec::new();
    let (leader, mut height) = (cluster.get_leader(), None);
    for _ in 0..2000 {
        cluster.submit_request(2, &[leader]);
        submissions.push((cluster.submit_request(3, &ALL), cluster.time));
        // The window has just been refilled, so this request waits for a whole commit.
        let new_height = cluster.get_status(leader).height;
        if height.replace(new_height) != Some(new_height) {
            submissions.push((
                cluster.submit_request(1, &list_all_except(leader)),
                cluster.time,
            ));
        }
        cluster.run_for(Duration::from_millis(2));
    }
    cluster.run_for(4 * SECOND);
    assert_max_latency(&cluster.list_latencies(&submissions), 3 * 450);
}
