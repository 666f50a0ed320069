use heronfield_admission::ConnectionTable;

use super::channel::FRAME_HEADER_BYTES;
use super::*;

const DELAY: Duration = Duration::from_millis(10);

/// Connects node 0 to nodes 1 and 2 with state-transfer connections.
fn connect_nodes() -> Network {
    let mut network = Network::new(1, 3, ETHERNET_PACKET_BYTES, DialTiming::Immediate);
    (1..3).for_each(|node| network.add_link(0, node, Channel::Transfer, DELAY));
    (0..3).for_each(|node| network.start_node(node));
    run_until_idle(&mut network);
    network
}

fn send_bytes(network: &mut Network, receiver: NodeId, byte_count: usize) {
    network.send_frame(
        0,
        receiver,
        Frame::Transfer(vec![0; byte_count]),
        Duration::ZERO,
    );
}

/// Returns the receiver of each frame that is read, and the milliseconds until then.
fn run_until_idle(network: &mut Network) -> Vec<(NodeId, u128)> {
    let (start_time, mut arrivals) = (network.now, Vec::new());
    while network.get_next_time() < Duration::MAX {
        network.set_time(network.get_next_time());
        if let Some((route, Packet::Readable)) = network.run_next_event() {
            let elapsed_ms = (network.now - start_time).as_millis();
            let mut connections = network.get_connections(route.receiver, Channel::Transfer);
            while connections.read_frame(route.sender).is_some() {
                arrivals.push((route.receiver, elapsed_ms));
            }
        }
    }
    arrivals
}

/// With its headers, 1 MB takes 85.5 ms at 100 Mbit/s.
#[test]
fn share_an_uplink_equally_between_connections() {
    let mut network = connect_nodes();
    network.medium.set_bandwidth(0, Some(100.0));
    send_bytes(&mut network, 1, 3_000_000);
    send_bytes(&mut network, 1, 1);
    send_bytes(&mut network, 2, 1_000_000);
    assert_eq!(run_until_idle(&mut network), [(2, 182), (1, 352), (1, 352)]);
}

#[test]
fn limit_one_link_without_delaying_another() {
    let mut network = connect_nodes();
    let conditions = LinkConditions {
        megabits_per_second: Some(100.0),
        extra_delay: Duration::from_millis(60),
        ..LinkConditions::default()
    };
    network.medium.set_conditions((0, 1), conditions);
    (1..3).for_each(|node| send_bytes(&mut network, node, 1_000_000));
    assert_eq!(run_until_idle(&mut network), [(2, 10), (1, 155)]);
}

/// At 1% loss and a round trip of 20 ms, TCP carries 883 kB/s.
#[test]
fn slow_down_but_lose_no_frame_on_a_lossy_link() {
    let mut network = connect_nodes();
    let conditions = LinkConditions {
        loss_probability: 0.01,
        ..LinkConditions::default()
    };
    network.medium.set_conditions((0, 1), conditions);
    (0..883).for_each(|_| send_bytes(&mut network, 1, 1_000));
    let arrivals = run_until_idle(&mut network);
    assert_eq!(arrivals.len(), 883);
    assert!(
        (1_010..1_100).contains(&arrivals[882].1),
        "{:?}",
        arrivals[882]
    );
    let max_gap_ms = arrivals.windows(2).map(|pair| pair[1].1 - pair[0].1).max();
    assert!(max_gap_ms >= Some(25), "max_gap_ms={max_gap_ms:?}");
}

#[test]
fn queue_frames_for_a_paused_receiver_up_to_the_limit() {
    let mut network = connect_nodes();
    let set_paused = |network: &mut Network, is_paused| {
        network
            .get_connections(1, Channel::Transfer)
            .set_paused(0, is_paused);
    };
    set_paused(&mut network, true);
    (0..10).for_each(|_| send_bytes(&mut network, 1, (1 << 20) - FRAME_HEADER_BYTES));
    assert_eq!(run_until_idle(&mut network), []);
    assert_eq!(
        network.get_queued_size(0, 1, Channel::Transfer),
        Some(6 << 20)
    );
    set_paused(&mut network, false);
    assert_eq!(run_until_idle(&mut network).len(), 10);

    set_paused(&mut network, true);
    let connection_count = network.connection_count;
    (0..37).for_each(|_| send_bytes(&mut network, 1, 1 << 20));
    run_until_idle(&mut network);
    assert_eq!(network.connection_count, connection_count + 1);
}
