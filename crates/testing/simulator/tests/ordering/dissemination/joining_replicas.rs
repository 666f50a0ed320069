//! The bodies that a leader sends to joining replicas stay within what their links deliver.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use heronfield_protocol::PeerMessage;

use crate::agreement::false_ancestors::deliver_message;
use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower};

/// 1,800 banks broadcast 20 MB/s. Two copies of that are over three times what the leader's uplink carries.
#[test]
fn send_joining_replicas_no_more_than_the_uplink_delivers() {
    let mut cluster = Cluster::start_replicas();
    cluster.restart_with_run_ahead(64 << 20);
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    cluster.link_megabits_per_second[leader] = Some(100.0);
    let joining = [3, 4].map(|distance| get_follower(&cluster, distance));
    let heartbeats = Rc::new(RefCell::new(Vec::new()));
    let sent_bytes = Rc::new(Cell::new(0));
    let (captured, counter) = (Rc::clone(&heartbeats), Rc::clone(&sent_bytes));
    cluster.set_link_filter(move |sender, receiver, message| match message {
        PeerMessage::Heartbeat(heartbeat) if receiver == leader && joining.contains(&sender) => {
            captured.borrow_mut().push((sender, heartbeat.clone()));
            None
        }
        PeerMessage::InlineRequests(inline) if joining.contains(&receiver) => {
            let sizes = inline
                .requests
                .iter()
                .map(|request| request.as_bytes().len());
            counter.set(counter.get() + sizes.sum::<usize>());
            Some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    });
    let mut submissions = Vec::new();
    for bank_id in 1..=1_800 {
        submissions.push((cluster.submit_sized(bank_id, 1, 40_000, &ALL), cluster.time));
        cluster.run_for(Duration::from_millis(2));
        for (sender, mut heartbeat) in heartbeats.take() {
            (heartbeat.is_ready, heartbeat.is_joining) = (false, true);
            deliver_message(
                &mut cluster,
                sender,
                leader,
                PeerMessage::Heartbeat(heartbeat),
            );
        }
    }
    cluster.run_for(SECOND);
    let latencies = cluster.list_latencies(&submissions);
    // The uplink carries 45 MB in that time, and each window holds about 3 MB.
    let sent_bytes = sent_bytes.get();
    assert!(
        (30_000_000..55_000_000).contains(&sent_bytes),
        "sent_bytes={sent_bytes}"
    );
    assert_max_latency(&latencies, 400);
    assert_eq!(cluster.get_view(), view);
}
