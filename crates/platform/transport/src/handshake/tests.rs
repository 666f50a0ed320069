//! A dialer of wire version 1, which only a raw TLS connection can imitate.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustls::{ClientConnection, StreamOwned};

use super::*;
use crate::{Identity, Peer, RawPublicKey, Refusal};

const CLUSTER_ID: [u8; 32] = [9; 32];
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Knows every key, and forbids every hello that the listener accepts.
struct ForbiddingAuthorizer;

impl Authorizer for ForbiddingAuthorizer {
    fn is_known_key(&self, _: &RawPublicKey) -> bool {
        true
    }

    fn admit_peer(&self, peer: &Peer) -> Result<Admission, Refusal> {
        Err(Refusal::Forbidden(peer.hello.kind))
    }
}

#[test]
fn refuse_replica_and_client_of_wire_version_1() {
    let identity = Identity::from_seed(&[1; 32]).unwrap();
    let options = ListenerOptions {
        address: "127.0.0.1:0".into(),
        identity: identity.clone(),
        cluster_id: CLUSTER_ID,
        thread_count: 1,
        max_handshake_count: 4,
        descriptor_limit: u64::MAX,
        is_injected_delay_allowed: false,
        gate: None,
    };
    let listener = Listener::bind_address(options, Arc::new(ForbiddingAuthorizer)).unwrap();
    let config = Arc::new(
        identity
            .build_client_config(identity.get_public_key())
            .unwrap(),
    );
    let consensus_kind = vec![0];
    let bank_kind = borsh::to_vec(&(2_u8, 1_u32, 1_u64)).unwrap();
    for (server_name, kind) in [
        (REPLICA_SERVER_NAME, consensus_kind),
        (CLIENT_SERVER_NAME, bank_kind),
    ] {
        let socket = TcpStream::connect(listener.get_local_address()).unwrap();
        socket.set_read_timeout(Some(READ_TIMEOUT)).unwrap();
        let session = ClientConnection::new(config.clone(), server_name.try_into().unwrap());
        let mut stream = StreamOwned::new(session.unwrap(), socket);
        // Version 1, the cluster, the kind, no delay and no secret. A borsh `Vec` is a frame.
        let hello = [&[1, 0], &CLUSTER_ID[..], &kind, &[0; 5]].concat();
        stream.write_all(&borsh::to_vec(&hello).unwrap()).unwrap();

        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        let mut frame = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut frame).unwrap();
        let answer: Result<(), Refusal> = borsh::from_slice(&frame).unwrap();
        assert_eq!(
            answer.unwrap_err().to_string(),
            "unsupported format_version=1; the listener supports format_version=4"
        );
    }
}
