//! A replica becomes ready on a link that is less than twice as fast as the load, or raises an alarm.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::{ConsensusConfig, OrderingAction, OrderingInput};
use heronfield_pipeline::StateCommand;
use heronfield_protocol::status::Phase;
use heronfield_protocol::*;
use heronfield_simulator::Settings;

use crate::SECOND;
use crate::cluster::{Cluster, REPLICA_COUNT, build_settings};

const SLOW_INDEX: usize = 6;
const ALARM_KIND: &str = "catch_up_stalled";
/// One request per interval makes a load of 20 Mbit/s.
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
const PAYLOAD_BYTES: usize = 125_000;

fn start_cluster(tail_bytes: usize) -> Cluster {
    let mut cluster = Cluster::start_with_settings(Settings {
        consensus: ConsensusConfig {
            tail_bytes,
            ..ConsensusConfig::default()
        },
        parameters: Parameters::default(),
        has_exhaustive_checks: false,
        ..build_settings(64)
    });
    cluster.run_ahead_bytes = ConsensusConfig::default().run_ahead_bytes;
    cluster
}

fn run_load_step(cluster: &mut Cluster, payload_bytes: usize) {
    let route = Route::build_direct([], REPLICA_COUNT);
    let request = cluster.build_request(1, 1, payload_bytes, route);
    cluster.send_request(&request, &[cluster.get_leader()]);
    cluster.run_for(REQUEST_INTERVAL);
}

/// Runs the load until `is_done` or `timeout`, and returns `is_done`.
fn run_load_until(
    cluster: &mut Cluster,
    timeout: Duration,
    is_done: impl Fn(&Cluster) -> bool,
) -> bool {
    let deadline = cluster.time + timeout;
    while !is_done(cluster) && cluster.time < deadline {
        run_load_step(cluster, PAYLOAD_BYTES);
    }
    is_done(cluster)
}

fn restart_after_outage(cluster: &mut Cluster, outage: Duration) {
    cluster.cut_power(SLOW_INDEX);
    run_load_until(cluster, outage, |_| false);
    cluster.start_replica(SLOW_INDEX);
}

fn is_ready(cluster: &Cluster) -> bool {
    cluster.get_status(SLOW_INDEX).is_ready
}

fn has_alarm(cluster: &Cluster) -> bool {
    cluster
        .get_status(SLOW_INDEX)
        .alarms
        .contains_key(ALARM_KIND)
}

/// Returns the count of the state transfers that start from now on.
fn count_transfers(cluster: &mut Cluster) -> Rc<Cell<usize>> {
    let transfer_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&transfer_count);
    cluster.simulation.hooks.action_observer = Some(Box::new(move |_, action| {
        if let OrderingAction::State(StateCommand::Synchronize { .. }) = action {
            counter.update(|count| count + 1);
        }
    }));
    transfer_count
}

/// Returns the count of the bytes of bodies that peers send to the slow replica from now on.
fn count_served_bytes(cluster: &mut Cluster) -> Rc<Cell<usize>> {
    let served_bytes = Rc::new(Cell::new(0));
    let counter = Rc::clone(&served_bytes);
    cluster.set_link_filter(move |_, receiver, message| {
        if let (SLOW_INDEX, PeerMessage::Bodies { .. } | PeerMessage::InlineRequests(_)) =
            (receiver, message)
        {
            counter.update(|count| count + encode_value(message).len());
        }
        Some(Duration::ZERO)
    });
    served_bytes
}

/// Replaces the heartbeats of replicas 4 and 5 to the slow replica with ones that report `tail_start`,
/// and drops the answers to its fetches from each sender for which `is_withheld`.
fn run_with_two_byzantine_replicas(
    cluster: &mut Cluster,
    tail_start: Height,
    is_withheld: impl Fn(usize) -> bool + Copy + 'static,
    timeout: Duration,
) {
    let (sender, heartbeats) = std::sync::mpsc::channel();
    cluster.set_link_filter(move |index, receiver, message| match (receiver, message) {
        (SLOW_INDEX, PeerMessage::Heartbeat(heartbeat)) if index >= 4 => {
            sender.send((index, heartbeat.clone())).ok().and(None)
        }
        (SLOW_INDEX, PeerMessage::Bodies { .. } | PeerMessage::Blocks { .. })
            if is_withheld(index) =>
        {
            None
        }
        _ => Some(Duration::ZERO),
    });
    let deadline = cluster.time + timeout;
    while !is_ready(cluster) && cluster.time < deadline {
        run_load_until(cluster, REQUEST_INTERVAL, |_| false);
        for (index, mut heartbeat) in heartbeats.try_iter() {
            heartbeat.tail_start = tail_start;
            let input = OrderingInput::Peer {
                sender: ReplicaIndex(index as u16),
                message: PeerMessage::Heartbeat(heartbeat),
            };
            cluster.schedule_input(Duration::ZERO, SLOW_INDEX, input);
        }
    }
}

/// The peers' tails hold 16 s of the load, so they evict the backlog unless it is fetched first.
#[test]
fn catch_up_without_a_transfer_while_the_load_takes_two_thirds_of_the_link() {
    let mut cluster = start_cluster(40 << 20);
    let transfer_count = count_transfers(&mut cluster);
    cluster.link_megabits_per_second[SLOW_INDEX] = Some(31.0);
    restart_after_outage(&mut cluster, 12 * SECOND);
    assert!(run_load_until(&mut cluster, 40 * SECOND, |cluster| {
        assert!(!has_alarm(cluster));
        is_ready(cluster)
    }));
    assert_eq!(transfer_count.get(), 0);
}

#[test]
fn catch_up_under_a_load_of_4_mbit_over_a_link_of_7_mbit() {
    let mut cluster = start_cluster(96 << 20);
    let run_steps = |cluster: &mut Cluster, step_count| {
        (0..step_count).for_each(|_| run_load_step(cluster, PAYLOAD_BYTES / 5));
    };
    cluster.link_megabits_per_second[SLOW_INDEX] = Some(7.0);
    cluster.cut_power(SLOW_INDEX);
    run_steps(&mut cluster, 240);
    cluster.start_replica(SLOW_INDEX);
    run_steps(&mut cluster, 800);
    assert!(is_ready(&cluster), "the replica is not ready");
}

#[test]
fn wait_for_slow_answers_although_two_peers_deny_having_the_blocks() {
    let mut cluster = start_cluster(96 << 20);
    let transfer_count = count_transfers(&mut cluster);
    restart_after_outage(&mut cluster, 5 * SECOND);
    run_with_two_byzantine_replicas(&mut cluster, Height(1 << 40), |_| true, 4 * SECOND);
    run_with_two_byzantine_replicas(&mut cluster, Height(1 << 40), |index| index >= 4, SECOND);
    assert_eq!(transfer_count.get(), 0);
    assert!(is_ready(&cluster));
}

/// Only three peers report the eviction, because a fourth is down.
#[test]
fn skip_evicted_blocks_although_two_peers_claim_to_have_them() {
    let mut cluster = start_cluster(64 << 10);
    let transfer_count = count_transfers(&mut cluster);
    restart_after_outage(&mut cluster, 5 * SECOND);
    cluster.cut_power(3);
    run_with_two_byzantine_replicas(&mut cluster, Height(1), |index| index >= 4, 2 * SECOND);
    assert!(transfer_count.get() > 0);
}

/// In the 6 s of a transfer, more commits than the replica or its peers keep. Bodies would only take
/// the link from the next transfer.
#[test]
fn fetch_no_bodies_during_the_repeat_of_a_long_transfer() {
    let mut cluster = start_cluster(2 << 20);
    let transfer_count = count_transfers(&mut cluster);
    (cluster.catch_up_bytes, cluster.transfer_duration) = (0, 6 * SECOND);
    restart_after_outage(&mut cluster, 5 * SECOND);
    let is_repeating = |_: &Cluster| transfer_count.get() == 2;
    assert!(run_load_until(&mut cluster, 20 * SECOND, is_repeating));
    run_load_until(&mut cluster, SECOND / 2, |_| false);
    let served_bytes = count_served_bytes(&mut cluster);
    run_load_until(&mut cluster, 4 * SECOND, |_| false);
    assert_eq!(served_bytes.get(), 0);

    cluster.transfer_duration = Duration::ZERO;
    assert!(run_load_until(&mut cluster, 5 * SECOND, is_ready));
}

#[test]
fn raise_an_alarm_while_the_link_is_slower_than_the_load() {
    let mut cluster = start_cluster(96 << 20);
    cluster.link_megabits_per_second[SLOW_INDEX] = Some(18.0);
    restart_after_outage(&mut cluster, 5 * SECOND);
    assert!(run_load_until(&mut cluster, 25 * SECOND, has_alarm));

    cluster.link_megabits_per_second[SLOW_INDEX] = Some(1_000.0);
    assert!(run_load_until(&mut cluster, 10 * SECOND, is_ready));
    assert!(!has_alarm(&cluster));
}

#[test]
fn complete_blocks_from_refused_broadcasts() {
    let mut cluster = start_cluster(96 << 20);
    cluster.transfer_duration = 5 * SECOND;
    restart_after_outage(&mut cluster, Duration::ZERO);
    cluster.run_for(SECOND);
    let served_bytes = count_served_bytes(&mut cluster);
    cluster.submit_sized(1, 1, PAYLOAD_BYTES, &cluster.list_running());
    cluster.run_for(SECOND);
    assert!(cluster.refusals.contains(&RefusalReason::NotReady));
    assert!(
        served_bytes.get() < PAYLOAD_BYTES,
        "a refused broadcast was sent again"
    );
}

/// Commit votes overtake the leader's proposals, so each new block is briefly a gap in the headers.
#[test]
fn fetch_no_backlog_of_headers_again_for_a_late_proposal() {
    let mut cluster = start_cluster(96 << 20);
    let leader = cluster.get_leader();
    let header_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&header_count);
    cluster.set_link_filter(move |sender, receiver, message| match (receiver, message) {
        (SLOW_INDEX, PeerMessage::Bodies { .. }) => None,
        (SLOW_INDEX, _) if sender == leader => Some(Duration::from_millis(200)),
        (SLOW_INDEX, PeerMessage::Blocks { blocks, .. }) => {
            counter.update(|count| count + blocks.len() as u64);
            Some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    });
    restart_after_outage(&mut cluster, 5 * SECOND);
    run_load_until(&mut cluster, 3 * SECOND, |_| false);
    let (header_count, height) = (header_count.get(), cluster.get_status(leader).height);
    assert!(
        (1..2 * height.0).contains(&header_count),
        "header_count={header_count}, height={height}"
    );
}

/// The offset from a peer's clock includes the time that its heartbeat has waited for the link.
#[test]
fn raise_no_clock_alarm_for_heartbeats_that_are_6_s_late() {
    let mut cluster = start_cluster(96 << 20);
    cluster.set_link_filter(|_, receiver, _| match receiver {
        SLOW_INDEX => Some(6 * SECOND),
        _ => Some(Duration::ZERO),
    });
    cluster.run_for(8 * SECOND);
    assert!(
        !cluster
            .get_status(SLOW_INDEX)
            .alarms
            .contains_key("clock_offset"),
        "`clock_offset` is raised although all clocks agree"
    );
}

#[test]
fn raise_the_clock_alarm_for_a_wrong_clock_whether_or_not_heartbeats_are_late() {
    for (delay_s, offset_ms) in [
        (0, 5_200),
        (0, -5_200),
        (3, 5_200),
        (6, 5_200),
        (6, -12_000),
    ] {
        let mut cluster = start_cluster(96 << 20);
        cluster.set_link_filter(move |_, receiver, _| {
            Some(delay_s * SECOND * u32::from(receiver == SLOW_INDEX))
        });
        let lag = Duration::from_millis(i64::unsigned_abs(offset_ms));
        for (index, clock_lag) in cluster.clock_lags.iter_mut().enumerate() {
            *clock_lag = lag * u32::from((index == SLOW_INDEX) == (offset_ms < 0));
        }
        cluster.run_for(8 * SECOND);
        assert!(
            cluster
                .get_status(SLOW_INDEX)
                .alarms
                .contains_key("clock_offset"),
            "`clock_offset` is not raised with delay_s={delay_s}, offset_ms={offset_ms}"
        );
    }
}

/// Returns the phase of the slow replica after its input has been `delay_s` late for 6 s, with a clock that is
/// `offset_s` ahead. No block body reaches it, so it also lacks committed blocks.
fn get_phase_with_late_input(delay_s: u32, offset_s: i32) -> Phase {
    let mut cluster = start_cluster(96 << 20);
    cluster.set_link_filter(move |_, receiver, message| match (receiver, message) {
        (SLOW_INDEX, PeerMessage::InlineRequests(_) | PeerMessage::Bodies { .. }) => None,
        (SLOW_INDEX, _) => Some(delay_s * SECOND),
        _ => Some(Duration::ZERO),
    });
    for (index, clock_lag) in cluster.clock_lags.iter_mut().enumerate() {
        let is_lagging = (index == SLOW_INDEX) == (offset_s < 0);
        *clock_lag = offset_s.unsigned_abs() * SECOND * u32::from(is_lagging);
    }
    (0..120).for_each(|_| run_load_step(&mut cluster, 1_000));
    cluster.run_for(delay_s * SECOND);
    cluster.get_status(SLOW_INDEX).progress.phase
}

#[test]
fn report_a_skewed_clock_only_if_late_heartbeats_cannot_explain_the_offset() {
    for (delay_s, offset_s, expected_phase) in [
        (12, 0, Phase::NotVoting),
        (6, 6, Phase::NotVoting),
        (0, 11, Phase::ClockSkewed),
        (0, -11, Phase::ClockSkewed),
        (12, 11, Phase::ClockSkewed),
        (12, -23, Phase::ClockSkewed),
    ] {
        assert_eq!(
            get_phase_with_late_input(delay_s, offset_s),
            expected_phase,
            "delay_s={delay_s}, offset_s={offset_s}"
        );
    }
}

/// A replica defers the banks' backlogs only in the phase `catching_up`.
#[test]
#[should_panic(expected = "delay_s=12")]
fn report_a_catch_up_while_heartbeats_are_12_s_late() {
    for delay_s in [6, 12] {
        let phase = get_phase_with_late_input(delay_s, 0);
        assert_eq!(phase, Phase::CatchingUp, "delay_s={delay_s}");
    }
}

/// The quorum needs the slow replica, so the new request stays uncommitted, is announced, and is proposed in each view.
#[test]
fn send_no_uncommitted_bodies_to_a_replica_that_is_catching_up() {
    let mut cluster = start_cluster(96 << 20);
    let request = cluster.build_request(2, 1, PAYLOAD_BYTES, Route::BROADCAST);
    let digest = request.get_digest();
    let copy_counts = Rc::new(Cell::new([0; 3]));
    let counter = Rc::clone(&copy_counts);
    cluster.set_link_filter(move |_, receiver, message| {
        let (kind_index, requests) = match (receiver, message) {
            (SLOW_INDEX, PeerMessage::Requests(requests)) => (0, requests),
            (SLOW_INDEX, PeerMessage::InlineRequests(inline)) => (1, &inline.requests),
            (SLOW_INDEX, PeerMessage::Bodies { requests, .. }) => (2, requests),
            _ => return Some(Duration::ZERO),
        };
        let mut counts = counter.get();
        counts[kind_index] += usize::from(requests.iter().any(|sent| sent.get_digest() == digest));
        counter.set(counts);
        None
    });
    (0..120).for_each(|_| run_load_step(&mut cluster, 1_000));
    let leader = cluster.get_leader();
    (1..=2).for_each(|offset| cluster.cut_power((leader + offset) % SLOW_INDEX));
    let mut receivers = cluster.list_running();
    receivers.retain(|&index| index != SLOW_INDEX);
    cluster.send_request(&request, &receivers);
    cluster.run_for(4 * SECOND);
    assert_eq!(
        copy_counts.get(),
        [0; 3],
        "copies from lanes, from leaders and from fetches"
    );

    cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
    cluster.run_for(5 * SECOND);
    assert!(cluster.commit_times.contains_key(&digest));
}
