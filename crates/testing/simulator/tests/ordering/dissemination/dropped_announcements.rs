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

/// The second announcement is due and commits, while the first has no acknowledgement.
#[test]
fn keep_the_leader_while_an_earlier_announcement_is_not_due() {
    let mut cluster = Cluster::start_replicas();
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    let followers = list_all_except(leader);
    let first_digest = cluster.submit_request(1, &followers);
    let first_submission = (first_digest, cluster.time);
    cluster.set_link_filter(move |_, _, message| {
        let is_dropped = matches!(message, PeerMessage::Announcement { digests, .. } if digests.contains(&first_digest));
        (!is_dropped).then_some(Duration::ZERO)
    });
    cluster.run_for(SECOND / 5);
    let second_submission = (cluster.submit_request(2, &followers), cluster.time);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_view(), view);
    assert_max_latency(&cluster.list_latencies(&[second_submission]), 200);

    cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
    cluster.run_for(SECOND);
    assert_max_latency(&cluster.list_latencies(&[first_submission]), 1_500);
}
