use std::time::{Duration, Instant};

use heronfield_transport::{CloseReason, ConnectionKind};

use crate::support::{BANK, LIMITS, Node, Server};

#[test]
fn deliver_frames_of_every_size_in_order_in_both_directions() {
    for injected_delay in [Duration::ZERO, Duration::from_millis(3)] {
        let server = Server::start_listener();
        let mut options = server.build_dial_options(BANK);
        options.hello = options.hello.with_injected_delay(injected_delay);
        let (client, client_id, server_id) = server.connect_client(options);
        let sizes = (1..300).chain([
            16_380,
            16_384,
            65_536,
            300_000,
            LIMITS.max_frame_size,
            1,
            LIMITS.max_frame_size,
        ]);
        let frames: Vec<Vec<u8>> = sizes
            .map(|size| (0..size).map(|index| (index % 251 + size) as u8).collect())
            .collect();
        for frame in &frames {
            assert!(client.send_frame(client_id, frame));
            assert!(server.node.send_frame(server_id, frame));
        }
        for frame in &frames {
            assert!(
                server.node.wait_for_frame() == *frame,
                "frame_size={}",
                frame.len()
            );
            assert!(
                client.wait_for_frame() == *frame,
                "frame_size={}",
                frame.len()
            );
        }
    }
}

#[test]
fn close_on_oversized_frame_and_reconnect_with_same_id() {
    let server = Server::start_listener();
    let (client, client_id, server_id) = server.connect_client(server.build_dial_options(BANK));
    client.send_frame(client_id, &vec![0; LIMITS.max_frame_size + 1]);
    assert!(matches!(
        server.node.wait_for_close(),
        CloseReason::FrameTooLarge { .. }
    ));
    assert!(matches!(
        client.wait_for_close(),
        CloseReason::ClosedByRemote
    ));
    assert_eq!(client.wait_for_connection().0, client_id);
    assert_ne!(server.node.wait_for_connection().0, server_id);
    assert!(
        !server
            .node
            .send_frame(server_id, b"for the closed connection")
    );
}

#[test]
fn disconnect_peer_that_stops_reading_and_serve_others() {
    let server = Server::start_listener();
    let (stalled_client, stalled_id, stalled_server_id) =
        server.connect_client(server.build_dial_options(BANK));
    let (client, _, server_id) = server.connect_client(server.build_dial_options(BANK));
    stalled_client.run_command(move |connections| connections.set_paused(stalled_id, true));
    while server.node.send_frame(stalled_server_id, &[0; 100_000]) {
        server.node.send_frame(server_id, b"still served");
        assert_eq!(client.wait_for_frame(), b"still served");
    }
    assert!(matches!(
        server.node.wait_for_close(),
        CloseReason::SendQueueFull { .. }
    ));
}

#[test]
fn keep_paused_and_idle_connections_past_silence_timeout() {
    let server = Server::start_listener();
    let (replica, ..) = server.connect_client(server.build_dial_options(ConnectionKind::Consensus));
    let (client, client_id, server_id) = server.connect_client(server.build_dial_options(BANK));
    server
        .node
        .run_command(move |connections| connections.set_paused(server_id, true));
    client.send_frame(client_id, b"held back");
    std::thread::sleep(Duration::from_millis(2500));
    for node in [&replica, &client, &server.node] {
        assert!(node.events.try_recv().is_err());
    }
    server
        .node
        .run_command(move |connections| connections.set_paused(server_id, false));
    assert_eq!(server.node.wait_for_frame(), b"held back");
}

#[test]
fn close_and_redial_silent_link_once_it_carries_traffic() {
    for kind in [ConnectionKind::Consensus, BANK] {
        let server = Server::start_listener();
        let (client, client_id, _) = server.connect_client(server.build_dial_options(kind));
        server.gate.set_blocked(true);
        client.send_frame(client_id, b"unanswered");
        // Between replicas both ends time out, and either may be first.
        assert!(matches!(
            client.wait_for_close(),
            CloseReason::Silent(_) | CloseReason::ClosedByRemote
        ));
        assert!(matches!(
            client.wait_for_close(),
            CloseReason::HandshakeTimeout(_) | CloseReason::ClosedByRemote
        ));
        server.gate.set_blocked(false);
        assert_eq!(client.wait_for_connection().0, client_id);
    }
}

#[test]
fn reconnect_soon_after_outage_that_leaves_handshake_unanswered() {
    let server = Server::start_listener();
    let (client, client_id, _) = server.connect_client(server.build_dial_options(BANK));
    server.gate.set_blocked(true);
    client.send_frame(client_id, b"unanswered");
    client.wait_for_close();
    // The next attempt has sent its hello by then.
    std::thread::sleep(Duration::from_millis(300));
    server.gate.set_blocked(false);
    let healed_at = Instant::now();
    assert!(matches!(
        client.wait_for_close(),
        CloseReason::HandshakeTimeout(_)
    ));
    client.wait_for_connection();
    let elapsed = healed_at.elapsed();
    assert!(elapsed < Duration::from_secs(2), "elapsed={elapsed:?}");
}

#[test]
fn delay_both_directions_and_the_close() {
    let injected_delay = Duration::from_millis(40);
    let min_delay = injected_delay - Duration::from_micros(100);
    let server = Server::start_listener();
    let mut options = server.build_dial_options(BANK);
    options.hello = options.hello.with_injected_delay(injected_delay);
    let (client, client_id, server_id) = server.connect_client(options);
    for (sender, id, receiver) in [
        (&client, client_id, &server.node),
        (&server.node, server_id, &client),
    ] {
        let sent_at = Instant::now();
        sender.send_frame(id, b"delayed");
        assert_eq!(receiver.wait_for_frame(), b"delayed");
        assert!(
            sent_at.elapsed() >= min_delay,
            "elapsed={:?}",
            sent_at.elapsed()
        );
    }
    client.send_frame(client_id, b"last");
    let closed_at = Instant::now();
    drop(client);
    assert_eq!(server.node.wait_for_frame(), b"last");
    assert!(matches!(
        server.node.wait_for_close(),
        CloseReason::ClosedByRemote
    ));
    assert!(
        closed_at.elapsed() >= min_delay,
        "elapsed={:?}",
        closed_at.elapsed()
    );
}

#[test]
fn space_reads_by_input_interval_without_loss() {
    let (input_interval, frame_count) = (Duration::from_millis(50), 5);
    let (server, client) = (
        Server::start_listener(),
        Node::start_with_input_interval(input_interval),
    );
    let client_id = client.dial_destination(server.build_dial_options(BANK));
    client.wait_for_connection();
    let (server_id, started_at) = (server.node.wait_for_connection().0, Instant::now());
    for frame in (0..frame_count).map(|index| [index]) {
        client.send_frame(client_id, &frame);
        assert_eq!(server.node.wait_for_frame(), frame);
        server.node.send_frame(server_id, &frame);
        assert_eq!(client.wait_for_frame(), frame);
    }
    assert!(started_at.elapsed() >= input_interval * u32::from(frame_count - 1));
}

#[test]
fn read_a_backlog_without_waiting_for_the_input_interval() {
    let (server, input_interval) = (Server::start_listener(), Duration::from_secs(2));
    let client = Node::start_with_input_interval(input_interval);
    client.dial_destination(server.build_dial_options(BANK));
    client.wait_for_connection();
    let server_id = server.node.wait_for_connection().0;
    server.node.send_frame(server_id, b"starts an interval");
    client.wait_for_frame();
    // The first read ends inside the second frame.
    let frame = vec![7; heronfield_transport::MAX_CLIENT_READ_SIZE / 2];
    for _ in 0..2 {
        server.node.send_frame(server_id, &frame);
    }
    let [first_read_at, second_read_at] = [(); 2].map(|()| {
        assert_eq!(client.wait_for_frame(), frame);
        Instant::now()
    });
    assert!(second_read_at - first_read_at < input_interval * 3 / 4);
}
