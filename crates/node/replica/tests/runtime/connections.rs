use heronfield_protocol::{
    BankMessage, PeerMessage, RefusalReason, ReplicaStatus, Request, SigningKey, decode_value,
    encode_value,
};
use heronfield_transport::{CloseReason, ConnectionKind, Refusal};

use crate::support::{INDEX, SingleReplica, build_bank_key, build_tls_key};

const BANK_1: ConnectionKind = ConnectionKind::Bank {
    bank_id: 1,
    session_id: 0,
};

fn build_refusal(request: &Request, reason: RefusalReason) -> BankMessage {
    BankMessage::Refusal {
        request_digest: request.get_digest(),
        reason,
    }
}

#[test]
fn admit_each_key_only_to_its_own_connection_kinds() {
    let single = SingleReplica::start_replica();
    for kind in [
        ConnectionKind::Consensus,
        ConnectionKind::StateTransfer,
        BANK_1,
        ConnectionKind::Status,
    ] {
        let result = single.connect_as(&SigningKey::generate_random(), kind);
        assert!(
            matches!(result, Err(CloseReason::UnknownLocalKey)),
            "kind={kind:?}"
        );
    }
    for (key, kind) in [
        (build_bank_key(2), BANK_1),
        (build_bank_key(1), ConnectionKind::Consensus),
        (build_bank_key(1), ConnectionKind::StateTransfer),
        (build_bank_key(1), ConnectionKind::Archive),
        (build_tls_key(0), BANK_1),
        (build_tls_key(INDEX), ConnectionKind::Consensus),
    ] {
        let result = single.connect_as(&key, kind);
        assert!(
            matches!(result, Err(CloseReason::Refused(Refusal::Forbidden(_)))),
            "kind={kind:?}"
        );
    }
}

#[test]
fn answer_status_to_banks_and_replicas_while_recovering() {
    let single = SingleReplica::start_replica();
    for key in [build_bank_key(1), build_tls_key(0), build_tls_key(INDEX)] {
        let connection = single.connect_as(&key, ConnectionKind::Status).unwrap();
        connection.send_frame(&[0]);
        let status: ReplicaStatus = decode_value(&connection.receive_frame().unwrap()).unwrap();
        assert_eq!(
            (status.index, status.is_ready),
            (single.config.index, false)
        );
    }
}

#[test]
fn route_answers_to_the_requesting_session() {
    let single = SingleReplica::start_replica();
    let sessions = [(1, 10), (1, 11), (2, 10)];
    let connections =
        sessions.map(|(bank_id, session_id)| single.connect_bank(bank_id, session_id));
    for ((bank_id, session_id), connection) in sessions.into_iter().zip(&connections) {
        let request = single.sign_request(bank_id, session_id, &build_bank_key(bank_id));
        assert_eq!(
            connection.submit_request(&request),
            build_refusal(&request, RefusalReason::NotReady)
        );
    }
}

#[test]
fn refuse_forged_and_foreign_requests_and_disconnect_on_malformed_one() {
    let single = SingleReplica::start_replica();
    let connection = single.connect_bank(1, 10);
    for bank_id in [1, 2] {
        let request = single.sign_request(bank_id, 10, &build_bank_key(2));
        assert_eq!(
            connection.submit_request(&request),
            build_refusal(&request, RefusalReason::Unauthorized)
        );
    }
    connection.send_frame(b"not a request");
    assert!(matches!(
        connection.wait_for_close(),
        CloseReason::ClosedByRemote
    ));
}

#[test]
fn replace_connection_of_same_session_or_oldest_of_sixteen() {
    let single = SingleReplica::start_replica();
    let connections: Vec<_> = (0..16)
        .map(|session_id| single.connect_bank(1, session_id))
        .collect();
    let replacement = single.connect_bank(1, 5);
    connections[5].wait_for_close();
    let _extra_connection = single.connect_bank(1, 16);
    connections[0].wait_for_close();
    for (session_id, connection) in [(5, &replacement), (1, &connections[1])] {
        let request = single.sign_request(1, session_id, &build_bank_key(1));
        assert_eq!(
            connection.submit_request(&request),
            build_refusal(&request, RefusalReason::NotReady)
        );
    }
}

#[test]
fn close_link_on_malformed_peer_frame_or_newer_connection() {
    let single = SingleReplica::start_replica();
    for kind in [ConnectionKind::Consensus, ConnectionKind::StateTransfer] {
        let old_connection = single.connect_as(&build_tls_key(0), kind).unwrap();
        let connection = single.connect_as(&build_tls_key(0), kind).unwrap();
        old_connection.wait_for_close();
        connection.send_frame(&[0xff; 3]);
        connection.wait_for_close();
    }
    single
        .replica
        .check_for_failure(std::time::Duration::ZERO)
        .unwrap();
}

#[test]
fn serve_others_while_a_bank_and_a_peer_flood() {
    let single = SingleReplica::start_replica();
    let flooding_bank = single.connect_bank(1, 10);
    let flooding_peer = single
        .connect_as(&build_tls_key(0), ConnectionKind::Consensus)
        .unwrap();
    let forged_request = single.sign_request(1, 10, &build_bank_key(2));
    for _ in 0..200_000 {
        flooding_bank.send_frame(forged_request.as_bytes());
        flooding_peer.send_frame(&encode_value(&PeerMessage::HandshakeRequest(1)));
    }

    let request = single.sign_request(2, 10, &build_bank_key(2));
    assert_eq!(
        single.connect_bank(2, 10).submit_request(&request),
        build_refusal(&request, RefusalReason::NotReady)
    );
    let peer = single
        .connect_as(&build_tls_key(1), ConnectionKind::Consensus)
        .unwrap();
    peer.send_frame(&encode_value(&PeerMessage::HandshakeRequest(2)));
    let response = std::iter::repeat_with(|| decode_value(&peer.receive_frame().unwrap()).unwrap())
        .take(300)
        .find_map(|message| match message {
            PeerMessage::HandshakeResponse(response) => Some(response),
            _ => None,
        });
    assert_eq!(response.map(|response| response.nonce), Some(2));
}
