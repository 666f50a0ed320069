//! The alarm for a replica that matches checkpoints without storing them.

use heronfield_pipeline::StateEvent;
use heronfield_protocol::status::Phase;

use crate::cluster::Cluster;
use crate::{Duration, SECOND};

const REPLICA_INDEX: usize = 6;

fn has_alarm(cluster: &Cluster, index: usize) -> bool {
    cluster
        .get_status(index)
        .alarms
        .contains_key("checkpoint_not_stored")
}

#[test]
fn raise_an_alarm_while_no_matched_checkpoint_is_stored() {
    let mut cluster = Cluster::start_replicas();
    cluster.simulation.hooks.state_event_delay = Some(Box::new(|index, event| {
        let is_dropped = index == REPLICA_INDEX && matches!(event, StateEvent::Durable(_));
        (!is_dropped).then_some(Duration::ZERO)
    }));
    cluster.simulation.run_for(25 * SECOND);
    assert!(!has_alarm(&cluster, REPLICA_INDEX));
    cluster.simulation.run_for(10 * SECOND);
    assert!(has_alarm(&cluster, REPLICA_INDEX) && !has_alarm(&cluster, 0));

    // This restores the events.
    cluster.run_for(3 * SECOND);
    assert!(!has_alarm(&cluster, REPLICA_INDEX));
    (0..5).for_each(|index| cluster.cut_power(index));
    cluster.run_for(40 * SECOND);
    assert!(!has_alarm(&cluster, REPLICA_INDEX));
}

#[test]
fn report_not_executing_while_the_state_syncs_no_checkpoint() {
    let mut cluster = Cluster::start_replicas();
    for (withholders, expected_phase) in [(vec![3], Phase::NotExecuting), (vec![], Phase::Ready)] {
        cluster.checkpoint_withholders = withholders;
        cluster.run_for(7 * SECOND);
        let phases = [3, 4].map(|index| cluster.get_status(index).progress.phase);
        assert_eq!(phases, [expected_phase, Phase::Ready]);
    }
}
