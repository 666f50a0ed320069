use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use super::*;
use crate::event_loop::liveness::Role;
use crate::{ConnectionKind, ConnectionLimits, Hello, Identity, Peer};

/// Returns a readable connection whose socket is never used.
fn build_connection(kind: ConnectionKind, now: Instant) -> Connection {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let identity = Identity::from_seed(&[1; 32]).unwrap();
    let config = Arc::new(identity.build_server_config().unwrap());
    let established = Established {
        stream: TcpStream::connect(listener.local_addr().unwrap()).unwrap(),
        session: rustls::ServerConnection::new(config).unwrap().into(),
        link: Link {
            peer: Peer {
                format_version: crate::hello::get_format_versions().max,
                public_key: identity.get_public_key(),
                hello: Hello::new([0; 32], kind),
            },
            limits: ConnectionLimits {
                max_frame_size: 1,
                max_queued_size: 1,
            },
            gate: None,
        },
    };
    let liveness = Liveness::new(Role::Server, Duration::ZERO, 0.0, now);
    Connection {
        is_readable: true,
        ..Connection::new(established, liveness)
    }
}

#[test]
fn stop_reading_a_bank_sooner_than_a_replica_while_input_is_delayed() {
    let bank = ConnectionKind::Bank {
        bank_id: 1,
        session_id: 1,
    };
    for (kind, expected_size) in [
        (bank, 2 << 20),
        (ConnectionKind::Status, 2 << 20),
        (ConnectionKind::Consensus, 8 << 20),
    ] {
        let now = Instant::now();
        let mut connection = build_connection(kind, now);
        connection.delay_input(&vec![0; expected_size - 1], now);
        assert!(connection.needs_read(), "kind={kind:?}");
        connection.delay_input(&[0], now);
        assert!(!connection.needs_read(), "kind={kind:?}");
        connection.take_due_input(now).unwrap();
        assert!(connection.needs_read(), "kind={kind:?}");
    }
}
