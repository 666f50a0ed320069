//! Banks and followers that use the lanes against an honest leader or against other banks.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_consensus_stage::{ConsensusConfig, OrderingInput};
use heronfield_protocol::{PeerMessage, ReplicaIndex, Route};
use heronfield_simulator::{Hardware, Settings};

use crate::cluster::{Cluster, REPLICA_COUNT, build_settings};
use crate::{ALL, SECOND, assert_max_latency, get_follower, list_all_except};

const STEP: Duration = Duration::from_millis(5);

fn build_default_limit_settings() -> Settings {
    Settings {
        consensus: ConsensusConfig::default(),
        has_exhaustive_checks: false,
        ..build_settings(64)
    }
}

/// Makes two followers suspect every leader, so that one honest follower's suspect ends the view.
fn start_accusers(cluster: &mut Cluster) -> [ReplicaIndex; 2] {
    [5, 6].map(|distance| {
        let follower = get_follower(cluster, distance);
        cluster
            .simulation
            .set_behavior(follower, Some(ByzantineBehavior::AccuseLeader));
        ReplicaIndex(follower as u16)
    })
}

/// Calls `run_step` every 5 ms for 3 s, while bank 1 sends all replicas 20 requests per second.
/// Asserts that the view stays and that those requests commit within `limit_ms`.
#[track_caller]
fn assert_bank_served(
    cluster: &mut Cluster,
    limit_ms: u64,
    mut run_step: impl FnMut(&mut Cluster, u32),
) {
    let (view, mut submissions) = (cluster.get_view(), Vec::new());
    for step in 0..600 {
        run_step(cluster, step);
        if step % 10 == 0 {
            submissions.push((cluster.submit_request(1, &ALL), cluster.time));
        }
        cluster.run_for(STEP);
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_view(), view);
    assert_max_latency(&cluster.list_latencies(&submissions), limit_ms);
}

/// The direct request commits before its predecessor in the announcement. Its second copy then waits
/// behind more than a window of other requests.
#[test]
fn keep_the_leader_when_a_bank_resends_a_committed_direct_request() {
    let mut cluster = Cluster::start_with_settings(build_default_limit_settings());
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    let followers = list_all_except(leader);
    let route = Route::build_direct((0..3).map(ReplicaIndex), REPLICA_COUNT);
    for leader_step in 8..18 {
        let direct = cluster.build_request(2, 1, 100, route);
        cluster.submit_request(2, &followers);
        for step in 0..40 {
            cluster.send_request(&direct, &followers);
            cluster.submit_sized(2, 4096, 100, &followers);
            if step == leader_step {
                cluster.send_request(&direct, &[leader]);
            }
            cluster.run_for(STEP);
        }
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_view(), view, "leader_step={leader_step}");
    }
}

/// Followers fetch the requests that only the leader got, so it sends those banks' bodies inline.
#[test]
fn keep_the_leader_when_banks_fill_both_its_uplink_and_the_lanes() {
    let mut cluster = Cluster::start_with_settings(build_default_limit_settings());
    cluster.uplink_byte_time = Duration::from_nanos(8);
    start_accusers(&mut cluster);
    assert_bank_served(&mut cluster, 500, |cluster, step| {
        for receiver in ALL {
            cluster.submit_sized(2 + step % 4, 1, 100_000, &[receiver]);
        }
    });
}

#[test]
fn keep_the_leader_when_followers_send_large_requests_only_to_it() {
    let mut cluster = Cluster::start_with_settings(build_default_limit_settings());
    cluster.uplink_byte_time = Duration::from_nanos(8);
    let accusers = start_accusers(&mut cluster);
    assert_bank_served(&mut cluster, 500, |cluster, step| {
        for sender in accusers.into_iter().filter(|_| step % 100 == 0) {
            let requests = (0..16).map(|index| {
                cluster
                    .build_request(2 + step + index, 1, 500_000, Route::BROADCAST)
                    .into_request()
            });
            let message = PeerMessage::Requests(requests.collect());
            cluster.schedule_input(
                STEP,
                cluster.get_leader(),
                OrderingInput::Peer { sender, message },
            );
        }
    });
}

#[test]
fn keep_the_leader_when_followers_flood_its_signature_verification() {
    let mut cluster = Cluster::start_with_settings(Settings {
        hardware: Some(Hardware::default()),
        ..build_default_limit_settings()
    });
    cluster.run_for(SECOND);
    let accusers = start_accusers(&mut cluster);
    assert_bank_served(&mut cluster, 250, |cluster, step| {
        cluster.submit_request(3, &[get_follower(cluster, 1)]);
        for sender in accusers.into_iter().filter(|_| step % 100 == 0) {
            let request = cluster.build_request(2, 1, 0, Route::BROADCAST);
            let message = PeerMessage::Requests(vec![request.into_request(); 25_000]);
            cluster.schedule_input(
                STEP,
                cluster.get_leader(),
                OrderingInput::Peer { sender, message },
            );
        }
    });
}

/// With 1 ms round trips, the follower's window is free again at every tick.
#[test]
fn keep_the_leader_of_four_replicas_when_banks_send_a_follower_many_small_requests() {
    let mut cluster = Cluster::start_with_settings(Settings {
        replica_count: 4,
        site_round_trips: vec![vec![Duration::from_millis(1)]],
        ..build_default_limit_settings()
    });
    let (view, follower) = (cluster.get_view(), cluster.simulation.get_follower(1));
    let digests = Vec::from_iter(
        (0..80_000).map(|index| cluster.submit_sized(index % 16, 1, 0, &[follower])),
    );
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_view(), view);
    assert_eq!(cluster.commit_times.len(), digests.len());
}

#[test]
fn serve_a_small_bank_while_the_leader_throttles_lanes_full_of_large_requests() {
    let mut cluster = Cluster::start_with_settings(build_default_limit_settings());
    let leader = cluster.get_leader();
    let followers = list_all_except(leader);
    cluster.set_link_filter(move |_, receiver, message| {
        let is_delayed = receiver == leader && matches!(message, PeerMessage::Requests(_));
        Some(Duration::from_millis(200) * u32::from(is_delayed))
    });
    for bank_id in (2..202).cycle().take(400) {
        cluster.submit_sized(bank_id, 4096, 100, &followers);
    }
    let mut submissions = Vec::new();
    for _ in 0..50 {
        submissions.push((cluster.submit_request(1, &followers), cluster.time));
        cluster.run_for(SECOND / 10);
    }
    cluster.run_for(8 * SECOND);
    assert_max_latency(&cluster.list_latencies(&submissions), 1000);
}

#[test]
fn keep_the_leader_when_followers_flood_its_execution_backlog() {
    let mut cluster = Cluster::start_with_settings(Settings {
        hardware: Some(Hardware {
            core_count: 0.5,
            ..Hardware::default()
        }),
        ..build_default_limit_settings()
    });
    let accusers = start_accusers(&mut cluster);
    assert_bank_served(&mut cluster, 500, |cluster, step| {
        cluster.submit_sized(2, 4096, 0, &[get_follower(cluster, 1)]);
        for sender in accusers.into_iter().filter(|_| step == 0) {
            let requests = (0..3000).map(|_| {
                cluster
                    .build_request(3, 4096, 0, Route::BROADCAST)
                    .into_request()
            });
            let message = PeerMessage::Requests(requests.collect());
            cluster.schedule_input(
                STEP,
                cluster.get_leader(),
                OrderingInput::Peer { sender, message },
            );
        }
    });
}

#[test]
fn keep_the_latency_when_followers_pad_blocks_with_declared_operations() {
    let mut cluster = Cluster::start_with_settings(build_default_limit_settings());
    let (accusers, mut submissions) = (start_accusers(&mut cluster), Vec::new());
    for _ in 0..100 {
        for sender in accusers {
            let requests = (0..8).map(|_| {
                cluster
                    .build_request(3, 4096, 0, Route::BROADCAST)
                    .into_request()
            });
            let message = PeerMessage::Requests(requests.collect());
            let input = OrderingInput::Peer { sender, message };
            cluster.schedule_input(STEP, cluster.get_leader(), input);
        }
        submissions.push((cluster.submit_request(1, &ALL), cluster.time));
        cluster.run_for(STEP);
    }
    cluster.run_for(SECOND / 5);
    // The other followers fetch the first padding.
    assert_max_latency(&cluster.list_latencies(&submissions[30..]), 45);
}

#[test]
fn keep_the_leader_when_announced_requests_are_about_to_expire() {
    let mut cluster = Cluster::start_with_settings(build_default_limit_settings());
    start_accusers(&mut cluster);
    assert_bank_served(&mut cluster, 100, |cluster, step| {
        let lifetime = std::mem::replace(&mut cluster.request_lifetime, STEP * (step % 250));
        cluster.submit_request(2, &[get_follower(cluster, 1)]);
        cluster.request_lifetime = lifetime;
    });
}
