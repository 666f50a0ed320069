//! The alarm for a replica that matches checkpoints without storing them.

use heronfield_pipeline::StateEvent;

use crate::cluster::Cluster;
use crate::{Duration, SECOND};

const REPLICA_INDEX: usize = 6;

fn has_alarm(cluster: &Cluster, index: usize) -> bool {
    (cluster.get_status(index).alarms).contains_key("checkpoint_not_stored")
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
