//! A replica whose execution is hardly faster than the load skips its backlog by a state transfer.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::OrderingAction;
use heronfield_pipeline::StateCommand;
use heronfield_protocol::status::Phase;

use crate::SECOND;
use crate::cluster::{Cluster, build_settings};

const SLOW_INDEX: usize = 6;
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
const PAYLOAD_BYTES: usize = 20_000;
/// Execution takes three requests at once, so it keeps up with a delay of three intervals.
const IN_FLIGHT_BYTES: usize = 55_000;
const BARELY_SUFFICIENT_DELAY: Duration = Duration::from_millis(135);

/// Returns the cluster, and the count of the state transfers that it starts.
fn start_cluster() -> (Cluster, Rc<Cell<usize>>) {
    let mut settings = build_settings(32);
    settings.consensus.in_flight_bytes = IN_FLIGHT_BYTES;
    settings.consensus.tail_bytes = 16 << 20;
    settings.has_exhaustive_checks = false;
    let mut cluster = Cluster::start_with_settings(settings);
    let transfer_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&transfer_count);
    cluster.simulation.hooks.action_observer = Some(Box::new(move |_, action| {
        if let OrderingAction::State(StateCommand::Synchronize { .. }) = action {
            counter.update(|count| count + 1);
        }
    }));
    (cluster, transfer_count)
}

fn run_load(cluster: &mut Cluster, duration: Duration) {
    for _ in 0..duration.as_millis() / REQUEST_INTERVAL.as_millis() {
        cluster.submit_sized(1, 1, PAYLOAD_BYTES, &cluster.list_running());
        cluster.run_for(REQUEST_INTERVAL);
    }
}

/// Restarts the slow replica with a load of 4 s, and runs until that ends. It then has every block in memory.
fn restart_with_backlog(cluster: &mut Cluster, execution_delay: Duration) {
    cluster.execution_delays[SLOW_INDEX] = execution_delay;
    cluster.transfer_duration = 4 * SECOND;
    cluster.cut_power(SLOW_INDEX);
    cluster.start_replica(SLOW_INDEX);
    run_load(cluster, SECOND);
    cluster.transfer_duration = Duration::ZERO;
    run_load(cluster, 3 * SECOND);
}

fn get_phase(cluster: &Cluster) -> Phase {
    cluster.get_status(SLOW_INDEX).progress.phase
}

#[test]
fn skip_a_backlog_on_which_execution_hardly_gains() {
    let (mut cluster, transfer_count) = start_cluster();
    restart_with_backlog(&mut cluster, BARELY_SUFFICIENT_DELAY);
    run_load(&mut cluster, 3 * SECOND);
    assert_eq!(get_phase(&cluster), Phase::Ready);
    assert_eq!(transfer_count.get(), 1);
}

#[test]
fn execute_a_backlog_that_shrinks_quickly() {
    let (mut cluster, transfer_count) = start_cluster();
    restart_with_backlog(&mut cluster, REQUEST_INTERVAL);
    run_load(&mut cluster, 3 * SECOND);
    assert_eq!(get_phase(&cluster), Phase::Ready);
    assert_eq!(transfer_count.get(), 0);
}

#[test]
fn skip_the_backlog_of_a_ready_replica() {
    let (mut cluster, transfer_count) = start_cluster();
    cluster.execution_delays[SLOW_INDEX] = 3 * SECOND / 4;
    run_load(&mut cluster, 3 * SECOND);
    cluster.execution_delays[SLOW_INDEX] = BARELY_SUFFICIENT_DELAY;
    run_load(&mut cluster, 4 * SECOND);
    assert_eq!(get_phase(&cluster), Phase::Ready);
    assert_eq!(transfer_count.get(), 1);
}

/// No stable checkpoint is ahead of them, so no peer could supply a state.
#[test]
fn keep_voting_while_the_execution_of_all_replicas_lags() {
    let (mut cluster, transfer_count) = start_cluster();
    cluster.execution_delays.fill(SECOND);
    run_load(&mut cluster, 6 * SECOND);
    assert_eq!(get_phase(&cluster), Phase::NotExecuting);
    assert_eq!(transfer_count.get(), 0);
}

/// The replica receives the missed commits at once, so their arrival times do not show the lag.
#[test]
fn report_not_executing_as_soon_as_a_resumed_replica_has_the_missed_blocks() {
    let (mut cluster, _) = start_cluster();
    cluster.execution_delays[SLOW_INDEX] = BARELY_SUFFICIENT_DELAY;
    cluster.simulation.pause_replica(SLOW_INDEX, 6 * SECOND);
    run_load(&mut cluster, 3 * SECOND);
    let min_height = cluster.get_status(0).executed_height;
    run_load(&mut cluster, 3 * SECOND);
    cluster.simulation.resume_replica(SLOW_INDEX);
    for _ in 0..100 {
        run_load(&mut cluster, REQUEST_INTERVAL);
        let status = cluster.get_status(SLOW_INDEX);
        assert!(
            status.progress.phase != Phase::Ready || status.executed_height >= min_height,
            "ready at executed_height={}, below min_height={min_height}",
            status.executed_height
        );
    }
    assert_eq!(get_phase(&cluster), Phase::Ready);
}
