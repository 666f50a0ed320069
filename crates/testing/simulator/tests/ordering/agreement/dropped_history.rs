//! What survives of the history that a lossy view reset drops: WALs, states and certificates.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_admin::view_reset::Plan;
use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::peer_message::{Heartbeat, LatestCertificates};
use heronfield_protocol::{PeerMessage, ReplicaIndex};

use crate::agreement::view_reset::{approve_plan, complete_reset, lose_disks};
use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency};

/// The replica whose state is older than the dropped blocks.
const BACKUP_INDEX: usize = 6;

/// Commits several hundred blocks without [`BACKUP_INDEX`], stops all replicas, and returns the last
/// certificates.
fn commit_after_backup() -> (Cluster, LatestCertificates) {
    let mut cluster = Cluster::start_replicas();
    cluster.run_load(SECOND / 2, &ALL);
    cluster.cut_power(BACKUP_INDEX);
    let certificates = Rc::new(RefCell::new(LatestCertificates::default()));
    let captured = certificates.clone();
    cluster.set_link_filter(move |_, _, message| {
        if let PeerMessage::Heartbeat(heartbeat) = message {
            captured.replace(heartbeat.certificates.clone());
        }
        Some(Duration::ZERO)
    });
    cluster.run_load(12 * SECOND, &ALL);
    ALL.into_iter().for_each(|index| cluster.cut_power(index));
    (cluster, certificates.take())
}

/// Derives the plan of the reports of `indexes`, which must drop the checkpoint of `dropped`.
fn derive_lossy_plan(
    cluster: &mut Cluster,
    indexes: &[usize],
    dropped: &LatestCertificates,
) -> Plan {
    let reports = lose_disks(cluster, 0);
    let reports = Vec::from_iter(indexes.iter().map(|&index| reports[index].clone()));
    let plan = cluster.derive_plan(&reports, None).unwrap();
    let dropped_height = dropped.stable.as_ref().unwrap().statement.block.height;
    assert!(
        dropped_height.0 > plan.last_block.height.0 + 400,
        "{plan:?}"
    );
    cluster
        .simulation
        .forget_blocks_above(plan.last_block.height);
    plan
}

fn restore_backup(cluster: &mut Cluster, indexes: &[usize]) {
    for &index in indexes {
        cluster.simulation.copy_state(BACKUP_INDEX, index).unwrap();
    }
}

#[track_caller]
fn assert_executing(cluster: &mut Cluster, indexes: &[usize]) {
    let start_height = cluster.get_status(BACKUP_INDEX).height;
    assert_max_latency(&cluster.run_load(SECOND / 5, indexes), 42);
    let end_height = cluster.get_status(BACKUP_INDEX).height;
    for &index in indexes {
        let status = cluster.get_status(index);
        let heights = start_height.0 + 1..=end_height.0 + 1;
        assert!(
            status.is_ready
                && status.alarms.is_empty()
                && heights.contains(&status.executed_height.0),
            "{status:?}"
        );
    }
}

fn schedule_certificates(
    cluster: &mut Cluster,
    receiver: usize,
    certificates: &LatestCertificates,
) {
    let message = PeerMessage::Heartbeat(Box::new(Heartbeat {
        certificates: certificates.clone(),
        ..Heartbeat::default()
    }));
    let sender = ReplicaIndex(1);
    cluster.schedule_input(
        Duration::ZERO,
        receiver,
        OrderingInput::Peer { sender, message },
    );
}

#[test]
fn resume_with_wals_that_have_signed_a_dropped_checkpoint() {
    let (mut cluster, dropped) = commit_after_backup();
    restore_backup(&mut cluster, &ALL[..6]);
    let plan = derive_lossy_plan(&mut cluster, &ALL, &dropped);
    // Replicas that do not repeat their votes are not enough: any peer can have stored them.
    for vote in dropped.stable.as_ref().unwrap().list_votes() {
        for receiver in ALL {
            let (sender, message) = (vote.signer, PeerMessage::Checkpoint(vote));
            let input = OrderingInput::Peer { sender, message };
            cluster.schedule_input(Duration::from_millis(1), receiver, input);
        }
    }
    complete_reset(&mut cluster, &plan, &ALL);
    assert_executing(&mut cluster, &ALL);
}

/// Earlier versions adopted the dropped certificate after the reset, in place of the plan's.
#[test]
fn resume_from_wals_that_hold_a_dropped_certificate() {
    let (mut cluster, dropped) = commit_after_backup();
    restore_backup(&mut cluster, &ALL[..6]);
    let plan = derive_lossy_plan(&mut cluster, &ALL, &dropped);
    let approvals = approve_plan(&cluster, &plan, &ALL);
    for index in ALL {
        let replica = cluster.simulation.open_stopped_replica(index);
        replica.apply_approvals(approvals.clone(), true).unwrap();
        cluster.simulation.log_certificates(index, dropped.clone());
        cluster.start_replica(index);
    }
    cluster.run_for(3 * SECOND);
    assert_executing(&mut cluster, &ALL);
}

/// Resets without replica 0, which keeps its dropped WAL and state.
fn reset_without_first_replica() -> (Cluster, Plan, LatestCertificates) {
    let (mut cluster, dropped) = commit_after_backup();
    (1..6).for_each(|index| cluster.simulation.wipe_disk(index));
    let plan = derive_lossy_plan(&mut cluster, &ALL[1..], &dropped);
    // The simulator forbids the replay of dropped blocks, so replica 0 must learn of the reset first.
    cluster.transfer_duration = SECOND / 10;
    (cluster, plan, dropped)
}

#[test]
fn report_a_fork_on_a_replica_that_missed_a_lossy_reset() {
    let (mut cluster, plan, _) = reset_without_first_replica();
    complete_reset(&mut cluster, &plan, &ALL[1..]);
    // The second start has the reset in its voting record.
    for _ in 0..2 {
        cluster.start_replica(0);
        for _ in 0..100 {
            cluster.run_for(SECOND / 100);
            assert!(!cluster.get_status(0).is_ready);
        }
        assert!(cluster.get_status(0).alarms.contains_key("fork"));
        cluster.cut_power(0);
    }
}

#[test]
fn transfer_no_dropped_state_from_a_replica_that_missed_the_reset() {
    let (mut cluster, plan, _) = reset_without_first_replica();
    cluster.start_replica(0);
    complete_reset(&mut cluster, &plan, &ALL[1..]);
    assert_executing(&mut cluster, &ALL[1..]);
}

#[test]
fn discard_dropped_certificates_that_arrive_before_the_reset() {
    let (mut cluster, plan, dropped) = reset_without_first_replica();
    complete_reset(&mut cluster, &plan, &ALL[1..]);
    cluster.simulation.wipe_disk(0);
    restore_backup(&mut cluster, &[0]);
    cluster.start_replica(0);
    schedule_certificates(&mut cluster, 0, &dropped);
    cluster.run_for(8 * SECOND);
    assert_executing(&mut cluster, &ALL);
}

/// Replica 0 learns of the dropped checkpoints in its handshake, and is still loading an older state
/// when it misses the reset.
#[test]
fn become_ready_after_a_reset_that_dropped_the_checkpoint_of_the_handshake() {
    let (mut cluster, _) = commit_after_backup();
    restore_backup(&mut cluster, &[0]);
    cluster.transfer_duration = 5 * SECOND;
    (0..BACKUP_INDEX).for_each(|index| cluster.start_replica(index));
    cluster.run_for(SECOND);
    cluster.transfer_duration = Duration::ZERO;
    for index in 1..BACKUP_INDEX {
        cluster.cut_power(index);
        cluster.simulation.wipe_disk(index);
    }
    cluster.set_link_filter(|sender, receiver, _| {
        (sender != 0 && receiver != 0).then_some(Duration::ZERO)
    });
    let reports = Vec::from_iter((1..7).map(|index| cluster.simulation.create_reset_report(index)));
    let plan = cluster.derive_plan(&reports, None).unwrap();
    cluster
        .simulation
        .forget_blocks_above(plan.last_block.height);
    complete_reset(&mut cluster, &plan, &ALL[1..]);
    cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
    cluster.run_for(3 * SECOND);
    assert_executing(&mut cluster, &ALL);
}

/// No certificate of the reset exists without its vote, and its peers have no blocks before their checkpoint.
#[test]
fn commit_after_a_reset_with_a_lagging_replica_that_did_not_approve() {
    let (mut cluster, _) = commit_after_backup();
    let reports = lose_disks(&mut cluster, 3);
    let plan = cluster.derive_plan(&reports[..BACKUP_INDEX], None).unwrap();
    let approvals = approve_plan(&cluster, &plan, &ALL[..BACKUP_INDEX]);
    for index in 2..BACKUP_INDEX {
        let replica = cluster.simulation.open_stopped_replica(index);
        replica.apply_approvals(approvals.clone(), false).unwrap();
        cluster.start_replica(index);
    }
    cluster.start_replica(BACKUP_INDEX);
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status(BACKUP_INDEX);
    assert!(
        status.executed_height > plan.last_block.height,
        "nothing has committed since the reset: {status:?}"
    );
    assert_executing(&mut cluster, &ALL[2..]);
}
