//! An honest leader that has more bodies to send than its uplink carries or its followers process.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::{InlineRequests, PeerMessage, ReplicaIndex, Route};
use heronfield_simulator::{Hardware, Settings};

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

/// The smallest uplink window alone takes 67 ms at this rate.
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

/// Each answer takes longer than the timeout of a fetch.
#[test]
fn serve_other_banks_while_followers_repeat_fetches() {
    let mut cluster = Cluster::start_replicas();
    cluster.restart_with_run_ahead(256 << 20);
    cluster.uplink_byte_time = Duration::from_nanos(32);
    cluster.set_link_filter(|_, _, message| {
        Some(Duration::from_millis(150) * u32::from(matches!(message, PeerMessage::Bodies { .. })))
    });
    let view = cluster.get_view();
    cluster.submit_sized(2, 1, 450 << 10, &[cluster.get_leader()]);
    assert_max_latency(&cluster.run_load(SECOND, &ALL), MAX_FLOOD_LATENCY_MS);
    assert_eq!(cluster.get_view(), view);
}

/// Returns a counter of the bodies that replicas send ahead of proposals or in answer to fetches.
fn count_relayed_bodies(cluster: &mut Cluster) -> Rc<Cell<usize>> {
    let body_count = Rc::new(Cell::new(0));
    let counter = body_count.clone();
    cluster.set_link_filter(move |_, _, message| {
        if let PeerMessage::InlineRequests(InlineRequests { requests, .. })
        | PeerMessage::Bodies { requests, .. } = message
        {
            counter.set(counter.get() + requests.len());
        }
        Some(Duration::ZERO)
    });
    body_count
}

#[test]
fn wait_for_large_requests_that_reach_the_followers_late() {
    let mut cluster = Cluster::start_replicas();
    cluster.restart_with_run_ahead(256 << 20);
    let (leader, body_count) = (cluster.get_leader(), count_relayed_bodies(&mut cluster));
    let (mut late_submissions, mut other_submissions) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let request = cluster.build_request(2, 1, 48 << 10, Route::BROADCAST);
        cluster.send_request(&request, &[leader]);
        for follower in list_all_except(leader) {
            let input = OrderingInput::Requests(vec![request.clone()]);
            cluster.schedule_input(Duration::from_millis(200), follower, input);
        }
        late_submissions.push((request.get_digest(), cluster.time));
        other_submissions.push((cluster.submit_request(1, &ALL), cluster.time));
        cluster.run_for(Duration::from_millis(80));
    }
    cluster.run_for(SECOND);
    assert_max_latency(&cluster.list_latencies(&late_submissions), 242);
    assert_max_latency(&cluster.list_latencies(&other_submissions[1..]), 42);
    // Each follower fetches the first large request, and then gets the small ones ahead.
    assert_eq!(body_count.get(), 6 * 20);
}

#[test]
fn relay_no_direct_request_that_the_followers_have_reported() {
    let mut cluster = Cluster::start_replicas();
    let (leader, body_count) = (cluster.get_leader(), count_relayed_bodies(&mut cluster));
    let route = Route::build_direct((0..3).map(ReplicaIndex), ALL.len());
    let request = cluster.build_request(1, 1, 100, route);
    cluster.send_request(&request, &list_all_except(leader));
    cluster.run_for(Duration::from_millis(40));
    cluster.send_request(&request, &[leader]);
    let submission = (request.get_digest(), cluster.time);
    cluster.run_for(SECOND);
    assert_max_latency(&cluster.list_latencies(&[submission]), 42);
    assert_eq!(body_count.get(), 0);
}

/// Heartbeats do not show this delay, so the view changes twice before the back-off, and once when that ends.
/// A request waits for three votes at most.
#[test]
fn serve_banks_while_only_prepare_votes_are_slow() {
    let mut cluster = Cluster::start_with_window(4);
    cluster.set_link_filter(|_, _, message| {
        let is_prepare = matches!(message, PeerMessage::Prepare(_));
        Some(Duration::from_millis(450) * u32::from(is_prepare))
    });
    let (view, mut submissions) = (cluster.get_view(), Vec::new());
    let (leader, mut height) = (cluster.get_leader(), None);
    let mut change_times = Vec::new();
    for _ in 0..2000 {
        change_times.resize((cluster.get_view().0 - view.0) as usize, cluster.time);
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
    change_times.resize((cluster.get_view().0 - view.0) as usize, cluster.time);
    let has_backed_off = match change_times[..] {
        [_, second, third] => third - second > Duration::from_millis(1_350),
        _ => change_times.len() <= 2,
    };
    assert!(has_backed_off, "change_times={change_times:?}");
}

#[test]
fn serve_at_most_125_mb_per_second_to_a_peer_that_repeats_a_fetch() {
    let mut cluster = Cluster::start_replicas();
    cluster.restart_with_run_ahead(256 << 20);
    let (leader, follower) = (cluster.get_leader(), get_follower(&cluster, 1));
    let (block_digest, served_bytes) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(0)));
    let (captured_digest, counter) = (block_digest.clone(), served_bytes.clone());
    cluster.set_link_filter(move |_, receiver, message| {
        match message {
            PeerMessage::Proposal(proposal) if !proposal.block.request_digests.is_empty() => {
                captured_digest.set(Some(proposal.block.get_digest()));
            }
            PeerMessage::Bodies { requests, .. } if receiver == follower => {
                let sizes = requests.iter().map(|request| request.as_bytes().len());
                counter.set(counter.get() + sizes.sum::<usize>());
                return None;
            }
            // The block stays uncommitted, so that the leader keeps it in memory.
            PeerMessage::Commit(_) | PeerMessage::FastVote(_) => return None,
            _ => {}
        }
        Some(Duration::ZERO)
    });
    cluster.submit_sized(2, 1, 450 << 10, &ALL);
    cluster.run_for(SECOND / 20);
    // The peer asks for 460 MB/s.
    for delay_ms in 0..200 {
        let input = OrderingInput::Peer {
            sender: ReplicaIndex(follower as u16),
            message: PeerMessage::GetBodies {
                block_digest: block_digest.get().unwrap(),
                indexes: vec![0],
            },
        };
        cluster.schedule_input(Duration::from_millis(delay_ms), leader, input);
    }
    cluster.run_for(SECOND / 5);
    // 25 MB in 200 ms, a burst of 8 MB, and the answer that exhausts the budget.
    let served_bytes = served_bytes.get();
    assert!(
        (450 << 10..33_500_000).contains(&served_bytes),
        "served_bytes={served_bytes}"
    );
}
