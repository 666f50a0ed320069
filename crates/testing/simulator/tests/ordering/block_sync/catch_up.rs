//! Readiness after state transfers that outlast `tail_bytes`, and after skipped roots.

use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::peer_message::{HandshakeResponse, WitnessedVotes};
use heronfield_protocol::{BlockRef, Digest, Height, PeerMessage, Prepare, ReplicaIndex};

use crate::cluster::Cluster;

const REPLICA_INDEX: usize = 6;
const ALARM_KIND: &str = "catch_up_stalled";

/// Commits 200 kB per 200 ms, which is more than three tails.
fn run_heavy_load(cluster: &mut Cluster, duration: Duration) {
    for _ in 0..duration.as_millis() / 20 {
        cluster.submit_sized(1, 1, 20_000, &cluster.list_running());
        cluster.run_for(Duration::from_millis(20));
    }
}

fn restart_under_load(cluster: &mut Cluster) {
    cluster.transfer_duration = Duration::from_millis(500);
    cluster.cut_power(REPLICA_INDEX);
    run_heavy_load(cluster, Duration::from_secs(1));
    cluster.start_replica(REPLICA_INDEX);
    run_heavy_load(cluster, Duration::from_secs(3));
}

#[test]
fn catch_up_although_a_transfer_outlasts_the_tail() {
    let mut cluster = Cluster::start_replicas();
    restart_under_load(&mut cluster);
    let status = cluster.get_status(REPLICA_INDEX);
    assert!(status.is_ready);
    assert!(!status.alarms.contains_key(ALARM_KIND));
}

#[test]
fn raise_an_alarm_while_transfers_outlast_catch_up_bytes() {
    let mut cluster = Cluster::start_replicas();
    cluster.catch_up_bytes = 0;
    restart_under_load(&mut cluster);
    let status = cluster.get_status(REPLICA_INDEX);
    assert!(!status.is_ready);
    assert!(status.alarms[ALARM_KIND].contains("consensus.catch_up_bytes"));

    cluster.run_for(Duration::from_secs(2));
    let status = cluster.get_status(REPLICA_INDEX);
    assert!(status.is_ready);
    assert!(!status.alarms.contains_key(ALARM_KIND));
}

/// The only peer that remembers a rolled-back signature answers the handshake late.
#[test]
fn become_ready_after_a_late_loss_without_matching_a_skipped_root() {
    let mut cluster = Cluster::start_replicas();
    cluster.root_skippers.push(REPLICA_INDEX);
    run_heavy_load(&mut cluster, Duration::from_secs(1));
    let forgotten_vote = Prepare(BlockRef {
        view: cluster.get_view(),
        height: Height(1 << 20),
        digest: Digest::default(),
    });
    let response = HandshakeResponse {
        nonce: 0,
        view_proof: None,
        evidence: None,
        witnessed: WitnessedVotes {
            prepare: Some(
                cluster
                    .simulation
                    .sign_statement(REPLICA_INDEX, forgotten_vote),
            ),
            ..WitnessedVotes::default()
        },
        is_record_lost: false,
        certificates: Default::default(),
    };
    let input = OrderingInput::Peer {
        sender: ReplicaIndex(0),
        message: PeerMessage::HandshakeResponse(Box::new(response)),
    };
    cluster.schedule_input(Duration::ZERO, REPLICA_INDEX, input);
    cluster.run_for(Duration::from_millis(10));
    assert!(!cluster.get_status(REPLICA_INDEX).is_ready);

    cluster.run_for(Duration::from_secs(6));
    let status = cluster.get_status(REPLICA_INDEX);
    assert!(status.is_ready, "{status:?}");
}
