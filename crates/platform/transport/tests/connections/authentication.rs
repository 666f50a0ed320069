use std::io::{Read, Write};
use std::net::TcpStream;

use heronfield_transport::{
    CloseReason, ConnectionKind, DialOptions, Hello, QueryError, Refusal, TransportError,
    query_each, raise_file_limit,
};

use crate::support::{
    BANK, CLUSTER_ID, MAX_HANDSHAKE_COUNT, Node, Server, TIMEOUT, build_identity,
};

fn get_dial_failure(server: &Server, options: DialOptions) -> CloseReason {
    let answer = query_each(vec![options], b"question", TIMEOUT)
        .unwrap()
        .remove(0);
    assert!(
        server.node.events.try_recv().is_err(),
        "the server's handler saw the connection"
    );
    match answer {
        Err(QueryError::Closed(reason)) => reason,
        answer => panic!("expected a failure, got {answer:?}"),
    }
}

#[test]
fn exchange_keys_and_hello_through_host_name() {
    let (server, client) = (Server::start_listener(), Node::start_loop());
    let address = format!("localhost:{}", server.listener.get_local_address().port());
    let options = DialOptions {
        address,
        ..server.build_dial_options(BANK)
    };
    client.dial_destination(options.clone());
    let (client_id, server_peer) = client.wait_for_connection();
    let (server_id, client_peer) = server.node.wait_for_connection();
    assert_eq!((client_id.get_tag(), server_id.get_tag()), (3, 7));
    assert_eq!(server_peer.public_key, options.remote_key);
    assert_eq!(client_peer.public_key, options.identity.get_public_key());
    assert_eq!(client_peer.hello, options.hello);
}

#[test]
fn answer_no_hello_of_unknown_key() {
    let server = Server::start_listener();
    let options = DialOptions {
        identity: build_identity(99),
        hello: Hello::new([0; 32], BANK),
        ..server.build_dial_options(BANK)
    };
    assert!(matches!(
        get_dial_failure(&server, options),
        CloseReason::UnknownLocalKey
    ));
}

#[test]
fn reject_listener_with_other_key() {
    let server = Server::start_listener();
    let options = DialOptions {
        remote_key: build_identity(99).get_public_key(),
        ..server.build_dial_options(BANK)
    };
    let reason = get_dial_failure(&server, options);
    assert!(
        reason.to_string().contains("expected_key="),
        "reason={reason}"
    );
}

#[test]
fn send_refusal_reason_to_known_key() {
    let server = Server::start_listener();
    let forbidden_kind = ConnectionKind::StateTransfer;
    for (hello, expected) in [
        (Hello::new([0; 32], BANK), Refusal::WrongCluster(CLUSTER_ID)),
        (
            Hello::new(CLUSTER_ID, forbidden_kind),
            Refusal::Forbidden(forbidden_kind),
        ),
    ] {
        let reason = get_dial_failure(
            &server,
            DialOptions {
                hello,
                ..server.build_dial_options(BANK)
            },
        );
        assert!(
            matches!(&reason, CloseReason::Refused(actual) if *actual == expected),
            "reason={reason}"
        );
    }
}

#[test]
fn send_no_bytes_to_plaintext_client() {
    let server = Server::start_listener();
    let mut stream = TcpStream::connect(server.listener.get_local_address()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(stream.read(&mut [0; 16]).unwrap(), 0);
}

#[test]
fn close_half_open_connections_and_admit_others() {
    let server = Server::start_listener();
    let address = server.listener.get_local_address();
    let streams: Vec<_> = (0..3 * MAX_HANDSHAKE_COUNT)
        .map(|_| TcpStream::connect(address).unwrap())
        .collect();
    server.connect_client(server.build_dial_options(BANK));
    for mut stream in streams {
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(stream.read(&mut [0; 16]).unwrap(), 0);
    }
}

#[test]
fn connect_more_dialers_than_handshake_slots() {
    let (server, client) = (Server::start_listener(), Node::start_loop());
    let connection_count = 3 * MAX_HANDSHAKE_COUNT;
    for _ in 0..connection_count {
        client.dial_destination(server.build_dial_options(BANK));
    }
    let ids: std::collections::HashSet<_> = (0..connection_count)
        .map(|_| client.wait_for_connection().0)
        .collect();
    assert_eq!(ids.len(), connection_count);
}

#[test]
fn report_unreachable_file_limit_with_both_values() {
    let limit = raise_file_limit(64).unwrap();
    let error = raise_file_limit(1 << 40).unwrap_err();
    assert!(matches!(error, TransportError::FileLimit { limit: actual, .. } if actual == limit));
}

#[test]
fn end_a_query_when_it_is_cancelled() {
    let (server, silent_listener) = (
        Server::start_listener(),
        std::net::TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    let options = DialOptions {
        address: silent_listener.local_addr().unwrap().to_string(),
        ..server.build_dial_options(BANK)
    };
    let (cancellation, timeout) = (heronfield_transport::Cancellation::default(), 100 * TIMEOUT);
    // Without the cancellation, the handshake would fail with its own timeout.
    let expect_query_timeout = || {
        let answers = heronfield_transport::query_each_cancellable(
            vec![options.clone()],
            b"question",
            timeout,
            &cancellation,
        );
        let answers = answers.unwrap();
        assert!(
            matches!(answers[..], [Err(QueryError::Timeout(_))]),
            "{answers:?}"
        );
    };
    std::thread::scope(|scope| {
        let query = scope.spawn(expect_query_timeout);
        let _connection = silent_listener.accept().unwrap();
        cancellation.cancel_waits();
        query.join().unwrap();
    });
    expect_query_timeout();
}
