//! Full queues and exhausted budgets drop lane messages, which must not cost an honest leader its view.

use std::time::Duration;

use heronfield_protocol::PeerMessage;

use crate::cluster::Cluster;
use crate::{SECOND, assert_max_latency, list_all_except};

#[test]
fn keep_the_leader_that_has_missed_an_announcement_or_its_requests() {
    let filters: [fn(&PeerMessage) -> bool; 2] = [
        |message| matches!(message, PeerMessage::Announcement { .. }),
        |message| matches!(message, PeerMessage::Requests(_)),
    ];
    for is_dropped in filters {
        let mut cluster = Cluster::start_replicas();
        let (view, leader) = (cluster.get_view(), cluster.get_leader());
        cluster.set_link_filter(move |_, receiver, message| {
            (receiver != leader || !is_dropped(message)).then_some(Duration::ZERO)
        });
        let submission = (
            cluster.submit_request(1, &list_all_except(leader)),
            cluster.time,
        );
        cluster.run_for(SECOND / 5);
        cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.get_view(), view);
        assert_max_latency(&cluster.list_latencies(&[submission]), 500);
    }
}
