//! Wall clocks that step, and a genesis file that is dated in the future.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::status::Phase;
use heronfield_protocol::{Block, BlockHeader, PeerMessage, ReplicaIndex};
use heronfield_simulator::{Crash, Settings, Simulation};

use crate::scenario::{SECOND, Scenario, start_cluster, start_cluster_with};

const DAY_S: i64 = 86_400;

fn set_clocks(cluster: &mut Simulation, machines: Range<usize>, offset_s: i64) {
    machines.for_each(|machine| cluster.set_clock_offset(machine, offset_s * 1_000_000));
}

fn get_block_time_offset_s(cluster: &Simulation) -> i64 {
    cluster.get_block_time_offset_us().unwrap() / 1_000_000
}

fn has_alarm(cluster: &Simulation, machine: usize, kind: &str) -> bool {
    cluster.require_status(machine).alarms.contains_key(kind)
}

fn get_phase(cluster: &Simulation, machine: usize) -> Phase {
    cluster.require_status(machine).progress.phase
}

#[test]
fn keep_block_time_and_resume_after_a_short_step_of_any_number_of_clocks() {
    for (machine_count, offset_s) in [3, 4, 5, 7]
        .into_iter()
        .flat_map(|count| [(count, DAY_S), (count, -DAY_S)])
    {
        let mut cluster = start_cluster(1);
        set_clocks(&mut cluster, 0..machine_count, offset_s);
        // Up to f replicas may start during the step.
        cluster.restart_replicas([0, 2], Crash::Kill);
        cluster.run_for(3 * SECOND);
        assert_eq!(has_alarm(&cluster, 1, "clock_step"), offset_s > 0);
        set_clocks(&mut cluster, 0..machine_count, 0);
        cluster.verify_promises();
        cluster.run_for(6 * SECOND);
        let actual_offset_s = get_block_time_offset_s(&cluster);
        assert!(
            (-1..=10).contains(&actual_offset_s),
            "{machine_count} clocks stepped by {offset_s} s, block time by {actual_offset_s} s"
        );
    }
}

/// Steps the clocks of `machines` for 300 ms, while follower 3 of four makes the timeout 5 s long. Leader 1 then has
/// its window full. Returns the time from the correction to the first answer.
fn measure_resume_time(machines: Range<usize>, offset_s: i64) -> Duration {
    let mut cluster = start_cluster_with(Settings::new(4), 1);
    assert_eq!(cluster.get_leader(), 1);
    cluster.set_behavior(3, Some(ByzantineBehavior::OverstateDelays));
    cluster.run_for(2 * SECOND);
    set_clocks(&mut cluster, machines.clone(), offset_s);
    cluster.run_for(3 * SECOND / 10);
    set_clocks(&mut cluster, machines, 0);
    let resume_time = cluster.check_commits_resume();
    cluster.verify_promises();
    resume_time
}

#[test]
fn hand_over_after_proposing_with_a_stepped_clock() {
    for offset_s in [20, 45, DAY_S, -DAY_S] {
        let resume_time = measure_resume_time(0..2, offset_s);
        assert!(resume_time < SECOND, "offset_s={offset_s}: {resume_time:?}");
    }
}

#[test]
fn vote_for_a_refused_proposal_after_the_clock_is_corrected() {
    for offset_s in [DAY_S, -DAY_S] {
        let resume_time = measure_resume_time(2..4, offset_s);
        assert!(resume_time < SECOND, "offset_s={offset_s}: {resume_time:?}");
    }
}

#[test]
fn keep_block_time_under_a_leader_that_has_started_with_a_wrong_clock() {
    for offset_s in [-3_600, -8, 3_600] {
        let mut cluster = start_cluster(1);
        let leader = cluster.get_leader();
        let successor = (leader + 1) % 7;
        cluster.set_clock_offset(successor, offset_s * 1_000_000);
        cluster.restart_replicas([successor], Crash::Kill);
        cluster.run_for(3 * SECOND);
        cluster.restart_replicas([leader], Crash::Kill);
        cluster.run_for(12 * SECOND);
        assert_eq!(cluster.get_leader(), successor, "offset_s={offset_s}");
        let actual_offset_s = get_block_time_offset_s(&cluster);
        assert!(
            (-1..=0).contains(&actual_offset_s),
            "the leader's clock is off by {offset_s} s, block time by {actual_offset_s} s"
        );
        cluster.assert_no_violations();
    }
}

#[test]
fn keep_block_time_while_the_leader_and_a_follower_have_slightly_fast_clocks() {
    for offset_us in [400_000, 3_000_000, 9_000_000] {
        let mut cluster = start_cluster(1);
        let (leader, view) = (cluster.get_leader(), cluster.get_view());
        for machine in [leader, (leader + 1) % 7] {
            cluster.set_clock_offset(machine, offset_us);
        }
        for _ in 0..400 {
            cluster.run_for(SECOND / 100);
            let lead_us = cluster.get_block_time_offset_us().unwrap();
            assert!(lead_us <= 0, "offset_us={offset_us}, lead_us={lead_us}");
        }
        assert!(get_block_time_offset_s(&cluster) >= -1);
        assert_eq!(cluster.get_view(), view);
        cluster.verify_promises();
    }
}

/// Checks that banks are served while block time is a day ahead, and that the clocks catch up.
fn verify_half_speed(cluster: &mut Simulation) {
    cluster.check_commits_resume();
    cluster.check_replicas_recover();
    assert!(has_alarm(cluster, 0, "block_time_ahead"));
    cluster.restart_replicas(cluster.list_machines(), Crash::PowerLoss);
    cluster.check_commits_resume();
    cluster.check_replicas_recover();
    cluster.run_for(SECOND);
    let (first_offset_s, view) = (get_block_time_offset_s(cluster), cluster.get_view());
    assert!(first_offset_s > DAY_S - 60);
    cluster.run_for(20 * SECOND);
    assert!((9..=11).contains(&(first_offset_s - get_block_time_offset_s(cluster))));
    assert_eq!(cluster.get_view(), view);
    cluster.verify_promises();
}

#[test]
fn resume_after_all_replicas_have_started_with_fast_clocks() {
    let mut cluster = start_cluster(1);
    set_clocks(&mut cluster, 0..7, DAY_S);
    cluster
        .list_machines()
        .for_each(|machine| cluster.crash_replica(machine, Crash::Kill));
    cluster.end_faults();
    cluster.run_for(5 * SECOND);
    set_clocks(&mut cluster, 0..7, 0);
    verify_half_speed(&mut cluster);
}

#[test]
fn serve_banks_although_genesis_is_dated_in_the_future() {
    let settings = Settings {
        genesis_time_lead: DAY_S as u32 * SECOND,
        ..Settings::new(7)
    };
    verify_half_speed(&mut start_cluster_with(settings, 1));
}

/// A suspended machine sees a forward step. The machines that restarted vouch for it.
#[test]
fn follow_a_step_at_once_when_more_than_f_replicas_have_settled_on_it() {
    let mut cluster = start_cluster(1);
    set_clocks(&mut cluster, 0..7, DAY_S);
    cluster.restart_replicas(4..7, Crash::Kill);
    cluster.run_for(5 * SECOND);
    assert!(get_block_time_offset_s(&cluster) > DAY_S - 5);
    assert!(!has_alarm(&cluster, 0, "clock_step"));
    cluster.assert_no_violations();
}

#[test]
fn refuse_a_leader_that_moves_block_time_with_a_short_step() {
    let mut cluster = start_cluster(1);
    let (leader, view) = (cluster.get_leader(), cluster.get_view());
    set_clocks(&mut cluster, 0..7, DAY_S);
    let proposals = Rc::new(RefCell::new(Vec::new()));
    let intercepted = Rc::clone(&proposals);
    cluster.drop_messages(move |sender, receiver, message| match message {
        PeerMessage::Proposal(proposal) if sender == leader => {
            intercepted.borrow_mut().push((receiver, proposal.clone()));
            true
        }
        PeerMessage::Prepare(_) => sender == leader,
        _ => false,
    });
    for _ in 0..500 {
        cluster.run_for(SECOND / 100);
        for (receiver, mut proposal) in proposals.take() {
            proposal.block = Block::new(BlockHeader {
                timestamp: proposal.block.calendar_time,
                ..(*proposal.block).clone()
            });
            let (sender, message) = (ReplicaIndex(leader as u16), PeerMessage::Proposal(proposal));
            cluster.schedule_input(
                Duration::ZERO,
                receiver,
                OrderingInput::Peer { sender, message },
            );
        }
    }
    assert!(cluster.get_view() > view);
    assert!(get_block_time_offset_s(&cluster) <= 0);
    cluster.assert_no_violations();
}

#[test]
fn report_followers_with_fast_clocks() {
    let mut cluster = start_cluster(1);
    set_clocks(&mut cluster, 5..7, 30);
    cluster.run_for(SECOND);
    assert_eq!(get_phase(&cluster, 5), Phase::ClockSkewed);
    assert_eq!(cluster.require_status(5).clock_offset_us / 1_000_000, 30);
    assert!(has_alarm(&cluster, 5, "clock_offset") && !has_alarm(&cluster, 0, "clock_offset"));
    let peers = cluster.require_status(0).peers;
    assert_eq!(peers.iter().filter(|peer| peer.is_ready).count(), 4);
    set_clocks(&mut cluster, 5..7, 0);
    cluster.run_for(SECOND);
    assert_eq!(get_phase(&cluster, 5), Phase::Ready);
    cluster.verify_promises();
}

#[test]
fn report_a_follower_that_executes_but_does_not_vote() {
    let mut cluster = start_cluster(1);
    cluster.drop_messages(|_, receiver, message| {
        receiver == 5 && matches!(message, PeerMessage::Proposal(_))
    });
    cluster.run_for(3 * SECOND);
    assert_eq!(
        [4, 5].map(|machine| get_phase(&cluster, machine)),
        [Phase::Ready, Phase::NotVoting]
    );
    cluster.end_faults();
    cluster.run_for(SECOND);
    assert_eq!(get_phase(&cluster, 5), Phase::Ready);
}

/// Otherwise a calendar time that 2f clocks accept could expire requests, and the other clocks revive them.
#[test]
fn commit_no_calendar_time_that_less_than_a_quorum_of_clocks_shows() {
    let mut cluster = start_cluster(1);
    let leader = cluster.get_leader();
    for distance in 1..=4 {
        cluster.set_clock_offset((leader + distance) % 7, DAY_S * 1_000_000);
    }
    cluster.run_for(SECOND);
    let get_height = |cluster: &Simulation| cluster.require_status(leader).executed_height;
    let height = get_height(&cluster);
    cluster.run_for(10 * SECOND);
    assert_eq!(get_height(&cluster), height);
    set_clocks(&mut cluster, 0..7, 0);
    cluster.verify_promises();
}
