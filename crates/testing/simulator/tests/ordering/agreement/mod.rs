//! Votes, certificates, view changes and view resets.

mod byzantine_leaders;
mod byzantine_reports;
mod conflicting_proposals;
mod deferred_votes;
mod dropped_history;
mod expired_requests;
pub mod false_ancestors;
pub mod false_reports;
mod fast_commit;
mod invalid_signatures;
mod long_reported_chains;
mod run_ahead;
mod selective_votes;
mod storage_lag;
mod uncertified_commits;
pub mod view_reset;

use std::time::Duration;

use heronfield_protocol::status::Phase;
use heronfield_protocol::{PeerMessage, RefusalReason};

use crate::cluster::{Cluster, REPLICA_COUNT};
use crate::{ALL, SECOND, assert_max_latency, get_follower, list_all_except};

#[test]
fn commit_in_four_message_delays() {
    let mut cluster = Cluster::start_replicas();
    let view = cluster.get_view();
    assert_max_latency(&cluster.run_load(2 * SECOND, &ALL), 42);
    assert_eq!(cluster.get_view(), view);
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
    let [lagging_follower, first, second] =
        [2, 3, 4].map(|distance| get_follower(&cluster, distance));
    for drops_proposals in [true, false] {
        cluster.set_link_filter(move |sender, receiver, message| {
            let is_dropped = sender == first
                || sender == second
                || drops_proposals && matches!(message, PeerMessage::Proposal(_));
            (receiver != lagging_follower || !is_dropped).then_some(Duration::ZERO)
        });
        cluster.run_for(SECOND);
    }
    cluster.cut_power(first);
    cluster.cut_power(second);
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_view(), view);
}
