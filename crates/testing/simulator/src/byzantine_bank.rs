//! A bank that signs whatever it likes. The caller sends each request to only some replicas.

use std::time::Duration;

use heronfield_checker::{Call, CallOperation};
use heronfield_protocol::authenticator::{SessionCredential, SessionKey};
use heronfield_protocol::block::{MAX_BLOCK_BYTES, MAX_BLOCK_OPERATIONS};
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::request::{MAX_REQUEST_BYTES, MAX_REQUEST_OPERATIONS};
use heronfield_protocol::{
    BankId, ClusterId, ReplicaIndex, Request, RequestHeader, Route, SigningKey,
};
use heronfield_workload::Random;

use super::bank::{SESSION_ID, build_operation, draw_id, get_bank_id, read_bank_clocks};
use super::cluster_keys::ClusterKeys;
use super::settings::Settings;

pub struct ByzantineBank {
    bank_id: BankId,
    cluster_id: ClusterId,
    key: SigningKey,
    /// A key that is not a member's.
    foreign_key: SigningKey,
    replica_count: usize,
    first_account_id: u64,
    max_request_lifetime: Duration,
    requests: Vec<Request>,
    /// The transfers that may take effect. None of them involves an honest bank's account.
    pub calls: Vec<Call>,
}

impl ByzantineBank {
    pub fn new(settings: &Settings, keys: &ClusterKeys) -> Self {
        let bank_index = settings.bank_count;
        Self {
            bank_id: get_bank_id(bank_index),
            cluster_id: keys.committee.get_cluster_id(),
            key: keys.bank_keys[bank_index].clone(),
            foreign_key: SigningKey::from_seed([0xF0; 32]),
            replica_count: settings.replica_count,
            first_account_id: settings.get_account_id(bank_index, 0),
            max_request_lifetime: settings.parameters.get_max_request_lifetime(),
            requests: Vec::new(),
            calls: Vec::new(),
        }
    }

    pub fn get_credential(&self, replica: ReplicaIndex) -> SessionCredential {
        SessionCredential {
            bank_id: self.bank_id,
            session_id: SESSION_ID,
            public_key: self.key.get_public_key(),
            session_key: SessionKey::derive_from_bank_key(
                &self.key,
                self.cluster_id,
                SESSION_ID,
                replica,
            ),
        }
    }

    pub fn draw_request(&mut self, now: Duration, random: &mut Random) -> Request {
        if !self.requests.is_empty() && random.draw_bool(0.15) {
            return random.draw_item(&self.requests);
        }
        let kind = random.draw_index(12);
        // These kinds must be refused, so they try to take an honest bank's money.
        let debit_account = if kind < 4 { 1 } else { self.first_account_id };
        let operation = CallOperation::Transfer {
            id: draw_id(now, random),
            debit_account,
            credit_account: self.first_account_id + 1,
            amount: 1,
        };
        if kind >= 4 {
            self.calls.push(Call {
                invoke_us: now.as_micros() as u64,
                bank_id: self.bank_id.0,
                operation,
                answer: None,
            });
        }
        let request = self.sign_request(kind, operation, now, random);
        self.requests.push(request.clone());
        request
    }

    /// Returns malformed requests that together fill three blocks, by their size or by their operations.
    pub fn draw_burst(&self, now: Duration, random: &mut Random) -> Vec<Request> {
        let (payload_bytes, operation_count, requests_per_block) = random.draw_item(&[
            (
                MAX_REQUEST_BYTES - 1_024,
                1,
                MAX_BLOCK_BYTES / MAX_REQUEST_BYTES,
            ),
            (
                64 << 10,
                MAX_REQUEST_OPERATIONS,
                MAX_BLOCK_OPERATIONS / MAX_REQUEST_OPERATIONS,
            ),
        ]);
        let payload = vec![0xFF; payload_bytes];
        let build_request = |_| {
            let header = RequestHeader {
                route: Route::BROADCAST,
                operation_count: operation_count as u16,
                ..self.draw_header(now, random)
            };
            Request::build_signed(header, &payload, self.cluster_id, &self.key)
                .expect("the request is within the limits")
        };
        (0..3 * requests_per_block).map(build_request).collect()
    }

    fn draw_header(&self, now: Duration, random: &mut Random) -> RequestHeader {
        RequestHeader {
            bank_id: self.bank_id,
            public_key: self.key.get_public_key(),
            session_id: SESSION_ID,
            route: random.draw_item(&[
                Route::BROADCAST,
                Route::build_direct([], self.replica_count),
            ]),
            nonce: random.draw_seed(),
            expires_at: read_bank_clocks(now)
                .wall
                .saturating_add(self.max_request_lifetime / 2),
            operation_count: 1,
        }
    }

    fn sign_request(
        &self,
        kind: usize,
        operation: CallOperation,
        now: Duration,
        random: &mut Random,
    ) -> Request {
        let clock = read_bank_clocks(now).wall;
        let mut header = self.draw_header(now, random);
        let mut payload = encode_operations(&[build_operation(operation)]);
        let mut key = &self.key;
        let margin = random.draw_skewed_duration(Duration::from_secs(2));
        match kind {
            0 => header.bank_id = get_bank_id(0),
            1 => key = &self.foreign_key,
            2 => (header.public_key, key) = (self.foreign_key.get_public_key(), &self.foreign_key),
            4 => payload.truncate(random.draw_index(payload.len())),
            5 => header.operation_count = random.draw_item(&[2, 4096]),
            6 => header.expires_at = clock.saturating_add(margin),
            7 => header.expires_at = clock.saturating_add(self.max_request_lifetime + margin),
            _ => {}
        }
        // Only some replicas get a valid MAC.
        let replicas = (0..).map(ReplicaIndex).take(self.replica_count);
        let session_keys = replicas.map(|replica| match random.draw_bool(0.7) {
            true => self.get_credential(replica).session_key,
            false => SessionKey([0; 32]),
        });
        let session_keys = Vec::from_iter(session_keys);
        Request::sign_and_authenticate(header, &payload, self.cluster_id, key, &session_keys)
            .expect("the request is well formed")
    }
}
