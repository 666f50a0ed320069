//! A forged or foreign transfer moves nothing, and a connection with an unknown key gets nothing.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::Duration;

use heronfield_client::WriteId;
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::{
    AccountId, Amount, BankId, BankMessage, Command, Genesis, Reference, RefusalReason, Request,
    RequestHeader, ResultCode, Route, SessionId, SigningKey, Timestamp, Transfer, decode_value,
};
use heronfield_replica::list_dial_options;
use heronfield_transport::{ConnectionKind, ConnectionLimits, Hello, query_each};

use crate::membership::enact_action;
use crate::support::{BackgroundCommand, TIMEOUT, TestCluster};

const SESSION_ID: SessionId = SessionId(77);
const UNTOUCHED_BALANCE: &str = "1000000000.00";

/// What one replica answers to one frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    Executed(ResultCode),
    Refused(RefusalReason),
    Disconnected,
}

/// Sends frames that the SDK would not build.
struct RawClient {
    genesis: Genesis,
    base_port: u16,
}

impl RawClient {
    fn new(cluster: &TestCluster) -> Self {
        Self {
            genesis: Genesis::read_file(&cluster.directory.get_genesis_path()).unwrap(),
            base_port: cluster.base_port,
        }
    }

    /// Builds a request of bank 1 that debits account 1, names `header_key` and is signed by `signing_key`.
    fn sign_request(&self, header_key: &SigningKey, signing_key: &SigningKey) -> Vec<u8> {
        let transfer = Transfer {
            debit_account: AccountId(1),
            credit_account: AccountId(2),
            amount: Amount(100),
            currency: None,
            reference: Reference::new("a").unwrap(),
        };
        let header = RequestHeader {
            bank_id: BankId(1),
            public_key: header_key.get_public_key(),
            session_id: SESSION_ID,
            route: Route::BROADCAST,
            nonce: rand::random(),
            expires_at: Timestamp::read_clock().saturating_add(Duration::from_secs(120)),
            operation_count: 1,
        };
        let payload = encode_operations(&[
            WriteId::generate_unique().build_write(Command::Transfer(transfer))
        ]);
        Request::build_signed(
            header,
            &payload,
            self.genesis.compute_cluster_id(),
            signing_key,
        )
        .unwrap()
        .as_bytes()
        .to_vec()
    }

    /// Sends `frame` to every replica, on connections of `kind` that are authenticated by `tls_key`.
    fn send_frame(&self, tls_key: &SigningKey, kind: ConnectionKind, frame: &[u8]) -> Vec<Answer> {
        let addresses = (self.base_port..).map(|port| format!("127.0.0.1:{port}"));
        let hello = Hello::new(self.genesis.compute_cluster_id().0.0, kind);
        let limits = ConnectionLimits {
            max_frame_size: 1 << 20,
            max_queued_size: 1 << 20,
        };
        let targets = list_dial_options(
            &self.genesis.build_committee(),
            addresses,
            tls_key,
            hello,
            limits,
        )
        .unwrap();
        let answers = query_each(targets, frame, Duration::from_secs(5)).unwrap();
        let answers = answers.into_iter().map(|answer| {
            Some(match answer.map(|bytes| decode_value(&bytes).unwrap()) {
                Ok(BankMessage::Reply(reply)) => {
                    Answer::Executed(decode_outcomes(&reply.payload, 1).unwrap()[0].result)
                }
                Ok(BankMessage::Refusal { reason, .. }) => Answer::Refused(reason),
                Ok(_) => return None,
                Err(_) => Answer::Disconnected,
            })
        });
        Option::from_iter(answers).unwrap_or_else(|| self.send_frame(tls_key, kind, frame))
    }
}

fn build_bank_kind(bank_id: u32) -> ConnectionKind {
    ConnectionKind::Bank {
        bank_id,
        session_id: SESSION_ID.0,
    }
}

fn read_bank_key(cluster: &TestCluster, bank_id: u32) -> SigningKey {
    SigningKey::read_file(
        &cluster
            .directory
            .get_bank_directory(bank_id)
            .join("bank.key"),
    )
    .unwrap()
}

#[test]
fn refuse_access_to_foreign_account() {
    let cluster = TestCluster::start_cluster("");
    // With --currency the command sends the transfer without reading the account first.
    for options in ["", "--currency EUR"] {
        let attempt = cluster.run_command(&format!(
            "transfer --config bank-2/bank.toml --from 1 --to 2 --amount 1 {options}"
        ));
        assert_eq!(
            attempt.expect_failure("unauthorized").parse_json()["result"],
            "unauthorized"
        );
    }
    cluster
        .run_command("account get 1 --config bank-2/bank.toml")
        .expect_failure("does not belong to bank 2");
    assert_eq!(
        [1, 2].map(|account_id| cluster.read_balance(account_id)),
        [UNTOUCHED_BALANCE; 2]
    );
}

#[test]
fn refuse_forged_requests() {
    let cluster = TestCluster::start_cluster("");
    let client = RawClient::new(&cluster);
    let (own_key, other_key) = (read_bank_key(&cluster, 1), read_bank_key(&cluster, 2));
    let mut modified_request = client.sign_request(&own_key, &own_key);
    // The reference is the last byte before the 64-byte signature.
    *modified_request.iter_mut().nth_back(64).unwrap() ^= 2;

    let refusals = [Answer::Refused(RefusalReason::Unauthorized); 7];
    for (tls_key, bank_id, request) in [
        (&own_key, 1, modified_request),
        (&own_key, 1, client.sign_request(&own_key, &other_key)),
        (&other_key, 2, client.sign_request(&other_key, &other_key)),
    ] {
        assert_eq!(
            client.send_frame(tls_key, build_bank_kind(bank_id), &request),
            refusals
        );
    }
    // A valid signature by another bank's key passes admission, and execution refuses it.
    let answers = client.send_frame(
        &own_key,
        build_bank_kind(1),
        &client.sign_request(&other_key, &other_key),
    );
    assert!(
        answers.contains(&Answer::Executed(ResultCode::Unauthorized)),
        "{answers:?}"
    );
    assert_eq!(
        [1, 2].map(|account_id| cluster.read_balance(account_id)),
        [UNTOUCHED_BALANCE; 2]
    );

    // The same construction with the right key is applied, so the refusals were for the keys.
    let answers = client.send_frame(
        &own_key,
        build_bank_kind(1),
        &client.sign_request(&own_key, &own_key),
    );
    assert!(
        answers.contains(&Answer::Executed(ResultCode::Ok)),
        "{answers:?}"
    );
    assert_eq!(cluster.read_balance(1), "999999999.00");
}

#[test]
fn answer_nothing_to_unknown_key() {
    let mut cluster = TestCluster::start_cluster("");
    let client = RawClient::new(&cluster);
    let (own_key, other_key, unknown_key) = (
        read_bank_key(&cluster, 1),
        read_bank_key(&cluster, 2),
        SigningKey::generate_random(),
    );
    let valid_request = client.sign_request(&own_key, &own_key);
    for (tls_key, kind) in [
        (&unknown_key, build_bank_kind(1)),
        (&unknown_key, ConnectionKind::Status),
        (&unknown_key, ConnectionKind::Consensus),
        (&unknown_key, ConnectionKind::StateTransfer),
        (&other_key, build_bank_kind(1)),
        (&other_key, ConnectionKind::Consensus),
        (&other_key, ConnectionKind::StateTransfer),
    ] {
        assert_eq!(
            client.send_frame(tls_key, kind, &valid_request),
            [Answer::Disconnected; 7],
            "{kind:?}"
        );
    }

    let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, cluster.base_port)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let mut response = Vec::new();
    if let Err(error) = stream.read_to_end(&mut response) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
    assert!(
        matches!(response[..], [] | [0x15, _, _, 0, 2, _, _]),
        "expected at most a TLS alert: {response:?}"
    );

    let key_path = cluster.directory.get_bank_directory(3).join("bank.key");
    fs::remove_file(&key_path).unwrap();
    unknown_key.write_file(&key_path).unwrap();
    cluster
        .run_command("account get 3 --config bank-3/bank.toml --timeout 1")
        .expect_failure("7 replicas are unreachable");

    assert_eq!(cluster.read_balance(1), UNTOUCHED_BALANCE);
    cluster.wait_for_new_checkpoint();
}

#[test]
fn name_a_revoked_key_as_the_cause_of_a_timeout() {
    let cluster = TestCluster::start_cluster("");
    let bank = "--config bank-1/bank.toml";
    let mut feed = BackgroundCommand::start_program(
        cluster.directory.get_root(),
        &format!("feed --follow --timeout 2 {bank}"),
    );
    feed.wait_for_message("Starting at cursor");
    let public_key = read_bank_key(&cluster, 1).get_public_key();
    enact_action(
        &cluster,
        "revocation",
        &format!("revoke-key --public-key {public_key}"),
    );
    feed.wait_for_message("it is revoked");
    let payment = format!(
        "payment get {} --from-bank 2",
        WriteId::generate_unique().id
    );
    for arguments in ["scheme positions EUR", &payment] {
        cluster
            .run_command(&format!("{arguments} --timeout 5 {bank}"))
            .expect_failure("revoked");
    }
}
