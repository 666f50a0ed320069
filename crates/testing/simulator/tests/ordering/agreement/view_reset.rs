//! View resets. The simulator checks that no executed block is replaced.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_admin::view_reset::{Plan, PlanError, Report, ResetApproval};
use heronfield_consensus::FullBlock;
use heronfield_consensus_stage::OrderingInput;
use heronfield_pipeline::StateEvent;
use heronfield_protocol::peer_message::{Heartbeat, LatestCertificates};
use heronfield_protocol::{
    Block, BlockHeader, ClusterId, Epoch, Height, PeerMessage, ReplicaIndex, Request, RulesVersion,
    SigningKey, View,
};

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency};

/// Stops every replica, erases the disks of the first `lost_count`, and returns all reports.
pub fn lose_disks(cluster: &mut Cluster, lost_count: usize) -> Vec<Report> {
    ALL.into_iter().for_each(|index| cluster.cut_power(index));
    (0..lost_count).for_each(|index| cluster.simulation.wipe_disk(index));
    cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
    Vec::from_iter(ALL.map(|index| cluster.simulation.create_reset_report(index)))
}

pub fn approve_plan(cluster: &Cluster, plan: &Plan, indexes: &[usize]) -> Vec<ResetApproval> {
    let approve = |&index| {
        cluster
            .simulation
            .open_stopped_replica(index)
            .approve_plan(plan)
            .unwrap()
    };
    indexes.iter().map(approve).collect()
}

/// Completes the reset on `indexes`, starts them, and asserts that they commit.
#[track_caller]
pub fn complete_reset(cluster: &mut Cluster, plan: &Plan, indexes: &[usize]) {
    let approvals = approve_plan(cluster, plan, indexes);
    apply_reset(cluster, plan, &approvals, indexes);
}

#[track_caller]
fn apply_reset(cluster: &mut Cluster, plan: &Plan, approvals: &[ResetApproval], indexes: &[usize]) {
    for &index in indexes {
        let replica = cluster.simulation.open_stopped_replica(index);
        replica
            .apply_approvals(approvals.to_vec(), !plan.is_lossless)
            .unwrap();
        cluster.start_replica(index);
    }
    cluster.run_for(3 * SECOND);
    assert_max_latency(&cluster.run_load(SECOND / 5, &ALL), 42);
}

#[test]
fn keep_executed_blocks_at_any_phase_of_a_commit() {
    for (lost_count, delay_ms) in (3..7).flat_map(|count| [15, 25, 35, 45].map(|ms| (count, ms))) {
        let mut cluster = Cluster::start_replicas();
        cluster.run_load(SECOND / 5, &ALL);
        cluster.submit_request(1, &ALL);
        cluster.run_for(Duration::from_millis(delay_ms));
        let reports = lose_disks(&mut cluster, lost_count);
        let plan = cluster.derive_plan(&reports, None).unwrap();
        assert_eq!(plan.is_lossless, lost_count < 5, "lost_count={lost_count}");
        let approvals = approve_plan(&cluster, &plan, &ALL);
        // The replicas that start are mostly those that lost everything. One must have the state.
        if lost_count >= 5 {
            cluster.simulation.copy_state(6, 0).unwrap();
        }
        apply_reset(&mut cluster, &plan, &approvals, &ALL[..5]);
    }
}

#[test]
fn keep_committed_block_whose_certificates_are_all_lost() {
    let mut cluster = Cluster::start_replicas();
    cluster.set_link_filter(|_, receiver, message| {
        (receiver != 6 || matches!(message, PeerMessage::Proposal(_))).then_some(Duration::ZERO)
    });
    let digest = cluster.submit_request(1, &ALL);
    cluster.run_for(Duration::from_millis(60));
    assert!(cluster.commit_times.contains_key(&digest));
    let executed_height = cluster.get_status(0).executed_height;
    assert!(cluster.get_status(6).height < executed_height);
    let reports = lose_disks(&mut cluster, 6);
    let plan = cluster.derive_plan(&reports, None).unwrap();
    assert!(plan.last_block.height >= executed_height, "{plan:?}");
    complete_reset(&mut cluster, &plan, &ALL);
}

#[test]
fn drop_forged_request_that_a_report_appends() {
    let mut cluster = Cluster::start_replicas();
    let digest = cluster.submit_request(1, &ALL);
    cluster.run_for(Duration::from_millis(60));
    let mut reports = lose_disks(&mut cluster, 3);
    let expected_plan = cluster.derive_plan(&reports, None).unwrap();
    let mut blocks = reports[6].blocks.iter();
    let genuine = blocks
        .find(|full| full.block.request_digests == [digest])
        .unwrap()
        .requests[0]
        .clone();
    let other_key = SigningKey::from_seed([1; 32]);
    let forged =
        Request::build_signed(*genuine.get_header(), &[], ClusterId::default(), &other_key)
            .unwrap();
    for (request, expected_extra_count) in [(forged, 0), (genuine, 1)] {
        let parent = expected_plan.last_block;
        let block = Block::new(BlockHeader {
            rules: RulesVersion::CURRENT,
            epoch: Epoch(0),
            view: parent.view,
            height: parent.height.get_next(),
            parent_digest: parent.digest,
            timestamp: expected_plan.last_timestamp.saturating_add(SECOND),
            calendar_time: expected_plan.last_timestamp.saturating_add(SECOND),
            request_digests: vec![request.get_digest()],
        });
        let requests = [request].into();
        reports[0].blocks = vec![FullBlock { block, requests }];
        let plan = cluster.derive_plan(&reports, None).unwrap();
        assert_eq!(
            plan.last_block.height.0,
            parent.height.0 + expected_extra_count
        );
    }
}

#[test]
fn admit_replicas_that_took_no_part() {
    let mut cluster = Cluster::start_replicas();
    let reports = lose_disks(&mut cluster, 3);
    let plan = cluster.derive_plan(&reports[1..6], None).unwrap();
    complete_reset(&mut cluster, &plan, &ALL[1..6]);
    // Replica 0 has lost its record and replica 6 has not.
    cluster.start_replica(0);
    cluster.start_replica(6);
    cluster.run_load(6 * SECOND, &ALL);
    (3..5).for_each(|index| cluster.cut_power(index));
    cluster.run_for(SECOND);
    assert_max_latency(&cluster.run_load(SECOND / 5, &ALL), 42);
}

/// Runs a reset that drops over 100 blocks, and returns the last certificates from before it.
fn run_lossy_reset(
    schedule_inputs: fn(&mut Cluster, &LatestCertificates),
) -> (Cluster, LatestCertificates) {
    let mut cluster = Cluster::start_replicas();
    cluster.cut_power(6);
    cluster.run_load(3 * SECOND, &ALL);
    let certificates = Rc::new(RefCell::new(LatestCertificates::default()));
    // A heartbeat carries either a fast certificate or a commit certificate.
    for has_fast_votes in [true, false] {
        let captured = certificates.clone();
        cluster.set_link_filter(move |_, _, message| {
            if let PeerMessage::Heartbeat(heartbeat) = message {
                let mut latest = heartbeat.certificates.clone();
                latest.fast = latest.fast.or(captured.take().fast);
                captured.replace(latest);
            }
            (has_fast_votes || !matches!(message, PeerMessage::FastVote(_)))
                .then_some(Duration::ZERO)
        });
        cluster.run_for(SECOND / 5);
    }
    let reports = lose_disks(&mut cluster, 6);
    let plan = cluster.derive_plan(&reports, None).unwrap();
    let certificates = certificates.take();
    let dropped = certificates.stable.as_ref().unwrap().statement;
    assert!(!plan.is_lossless && dropped.block.height.0 > plan.last_block.height.0 + 100);
    cluster
        .simulation
        .forget_blocks_above(plan.last_block.height);
    schedule_inputs(&mut cluster, &certificates);
    complete_reset(&mut cluster, &plan, &ALL);
    let heights = ALL.map(|index| cluster.get_status(index).executed_height.0);
    assert!(
        heights
            .iter()
            .all(|height| height.abs_diff(heights[0]) <= 1),
        "{heights:?}"
    );
    (cluster, certificates)
}

/// A faulty peer can serve the dropped state, and an operator can restore it from a backup.
#[test]
fn execute_no_block_on_a_dropped_state() {
    let (mut cluster, certificates) = run_lossy_reset(|_, _| {});
    let dropped = certificates.stable.unwrap();
    let dropped_height = dropped.statement.block.height;
    while cluster.get_status(0).height <= dropped_height {
        cluster.run_for(SECOND / 100);
    }
    let event = StateEvent::Loaded {
        generation: u64::MAX,
        checkpoint: dropped.statement,
        certificate: Some(dropped),
    };
    cluster.schedule_input(Duration::ZERO, 0, OrderingInput::State(event));
    cluster.run_for(SECOND / 2);
    let status = cluster.get_status(0);
    assert!(
        status.executed_height <= dropped_height && !status.is_ready,
        "{status:?}"
    );
    assert!(status.alarms.contains_key("fork"));
}

/// A surviving WAL holds the peers' last commit votes, and a replica repeats its own at start.
#[test]
fn ignore_commit_votes_for_dropped_blocks() {
    run_lossy_reset(|cluster, certificates| {
        for vote in certificates.commit.as_ref().unwrap().list_votes() {
            for receiver in ALL {
                let (sender, message) = (vote.signer, PeerMessage::Commit(vote));
                cluster.schedule_input(SECOND, receiver, OrderingInput::Peer { sender, message });
            }
        }
    });
}

#[test]
fn ignore_fast_votes_for_dropped_blocks() {
    run_lossy_reset(|cluster, certificates| {
        for vote in certificates.fast.as_ref().unwrap().list_votes() {
            for receiver in ALL {
                let (sender, message) = (vote.signer, PeerMessage::FastVote(vote));
                cluster.schedule_input(SECOND, receiver, OrderingInput::Peer { sender, message });
            }
        }
    });
}

#[test]
fn ignore_certificates_of_dropped_blocks() {
    let (mut cluster, certificates) = run_lossy_reset(|_, _| {});
    let dropped = certificates.stable.as_ref().unwrap().statement;
    assert!(cluster.get_status(0).height < dropped.block.height);
    for receiver in 1..7 {
        let message = PeerMessage::Heartbeat(Box::new(Heartbeat {
            sent_at_us: 0,
            view: View(0),
            is_ready: true,
            tail_start: Height(0),
            certificates: certificates.clone(),
            ..Heartbeat::default()
        }));
        let sender = ReplicaIndex(0);
        cluster.schedule_input(
            Duration::ZERO,
            receiver,
            OrderingInput::Peer { sender, message },
        );
    }
    // The new chain passes the dropped heights and signs their checkpoint numbers again.
    assert_max_latency(&cluster.run_load(4 * SECOND, &ALL), 42);
    assert!(cluster.get_status(0).stable_checkpoint.unwrap().number > dropped.number);
}

#[test]
fn name_committed_height_that_is_dropped() {
    let mut cluster = Cluster::start_replicas();
    cluster.submit_request(1, &ALL);
    cluster.run_for(SECOND / 5);
    let mut reports = lose_disks(&mut cluster, 3);
    reports.iter_mut().for_each(|report| report.blocks.clear());
    let plan = cluster.derive_plan(&reports, None).unwrap();
    assert!(plan.dropped_height > Some(plan.last_block.height) && !plan.is_lossless);
}

#[test]
fn claim_no_losslessness_without_the_highest_certified_block() {
    let mut cluster = Cluster::start_replicas();
    let digest = cluster.submit_request(1, &ALL);
    while !cluster.commit_times.contains_key(&digest) {
        cluster.run_for(Duration::from_millis(1));
    }
    // The commit certificate is built at the next heartbeat, so only prepare certificates exist.
    let mut reports = lose_disks(&mut cluster, 3);
    for report in &mut reports {
        report
            .blocks
            .retain(|full| full.block.request_digests != [digest]);
    }
    let plan = cluster.derive_plan(&reports, None).unwrap();
    assert_eq!((plan.dropped_height, plan.is_lossless), (None, false));
}

#[test]
fn refuse_unusable_reports() {
    let mut cluster = Cluster::start_replicas();
    let old_reports = lose_disks(&mut cluster, 0);
    ALL.into_iter()
        .for_each(|index| cluster.start_replica(index));
    cluster.run_for(12 * SECOND);
    let reports = lose_disks(&mut cluster, 3);
    let report_count_error = PlanError::ReportCount {
        report_count: 4,
        quorum_size: 5,
    };
    let duplicate_error = PlanError::DuplicateReport(ReplicaIndex(3));
    let outdated_error = PlanError::OutdatedReport(ReplicaIndex(0));
    for (extra_reports, reset_number, expected_error) in [
        (&[][..], None, report_count_error),
        (&reports[3..4], None, duplicate_error),
        (&old_reports[..1], None, outdated_error),
        (&reports[..1], Some(0), PlanError::ResetNumber(0)),
    ] {
        let reports = [&reports[3..], extra_reports].concat();
        let error = cluster.derive_plan(&reports, reset_number).unwrap_err();
        assert_eq!(error, expected_error);
    }
}

#[test]
fn approve_one_plan_per_reset_number() {
    let mut cluster = Cluster::start_replicas();
    let mut reports = lose_disks(&mut cluster, 3);
    let plan = cluster.derive_plan(&reports, None).unwrap();
    let approvals = approve_plan(&cluster, &plan, &ALL[..4]);
    assert_eq!(approve_plan(&cluster, &plan, &[0]), approvals[..1]);
    let error = cluster
        .simulation
        .open_stopped_replica(0)
        .apply_approvals(approvals, false);
    assert!(error.unwrap_err().to_string().contains("5 are required"));

    let intact_reports = reports.clone();
    reports.iter_mut().for_each(|report| report.blocks.clear());
    let other_plan = cluster.derive_plan(&reports, None).unwrap();
    let error = cluster
        .simulation
        .open_stopped_replica(0)
        .approve_plan(&other_plan);
    assert!(error.unwrap_err().to_string().contains("reset_number=1"));

    let plan = cluster.derive_plan(&intact_reports, Some(2)).unwrap();
    complete_reset(&mut cluster, &plan, &ALL);
    assert_eq!(cluster.get_view().get_reset_number(), 2);
}

#[test]
fn refuse_repeated_approval_after_second_loss() {
    let mut cluster = Cluster::start_replicas();
    let reports = lose_disks(&mut cluster, 3);
    let plan = cluster.derive_plan(&reports, None).unwrap();
    complete_reset(&mut cluster, &plan, &ALL);
    let reports = lose_disks(&mut cluster, 3);
    let error = cluster
        .simulation
        .open_stopped_replica(0)
        .approve_plan(&plan)
        .unwrap_err();
    assert!(error.to_string().contains("since its report"), "{error}");

    let plan = cluster.derive_plan(&reports, None).unwrap();
    complete_reset(&mut cluster, &plan, &ALL);
    assert_eq!(cluster.get_view().get_reset_number(), 2);
}

/// Replicas 5 and 6 report, run again and commit. Their reports are then used after four lost disks.
#[test]
fn refuse_lossless_reset_from_replayed_reports() {
    let mut cluster = Cluster::start_replicas();
    let old_reports = lose_disks(&mut cluster, 0);
    [0, 1, 2, 3, 5, 6]
        .into_iter()
        .for_each(|index| cluster.start_replica(index));
    cluster.run_for(12 * SECOND);
    let executed_height = cluster.get_status(5).executed_height;
    let reports = lose_disks(&mut cluster, 4);
    let reports = [&reports[..5], &old_reports[5..]].concat();
    let plan = cluster.derive_plan(&reports, None).unwrap();
    assert!(plan.is_lossless && plan.last_block.height < executed_height);
    let approvals = approve_plan(&cluster, &plan, &ALL[..5]);
    let error = cluster
        .simulation
        .open_stopped_replica(0)
        .apply_approvals(approvals, false);
    assert!(
        error
            .unwrap_err()
            .to_string()
            .contains("1 of the approvals")
    );
}

/// Calendar time is then ahead of the clocks by which the reports are made.
#[test]
fn accept_reports_that_follow_a_corrected_clock_step() {
    let mut cluster = Cluster::start_replicas();
    for (offset_us, duration) in [(18_000_000, 3 * SECOND), (0, SECOND)] {
        for index in ALL {
            cluster.simulation.set_clock_offset(index, offset_us);
        }
        cluster.run_for(duration);
    }
    let reports = lose_disks(&mut cluster, 3);
    cluster.run_for(10 * SECOND);
    assert!(cluster.derive_plan(&reports, None).unwrap().is_lossless);
}
