//! The floods of a bank that bypasses the SDK's flow control.

use std::time::Duration;

use anyhow::{Context, Result};
use heronfield_checker::files::read_records;
use heronfield_client::BankConfig;
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::request::{
    MAX_BANK_SESSION_COUNT, MAX_REQUEST_BYTES, MAX_REQUEST_OPERATIONS, REQUEST_OVERHEAD_BYTES,
};
use heronfield_protocol::{
    AccountId, Amount, BankId, ClusterId, Command, Genesis, Operation, OperationId, Reference,
    Request, RequestHeader, Route, SessionId, SigningKey, Timestamp, Transfer,
};
use heronfield_setup::cluster::ClusterDirectory;
use heronfield_transport::{ConnectionKind, Hello, MAX_INJECTED_DELAY};

use super::sender::{Flood, FloodWrite, build_stream, send_frames};

const REQUEST_LIFETIME: Duration = Duration::from_secs(30);
const WRITE_REQUEST_COUNT: usize = 8;

/// Signs requests in the name of one bank.
pub(super) struct RequestSigner {
    pub cluster_id: ClusterId,
    pub bank_id: BankId,
    pub key: SigningKey,
}

impl RequestSigner {
    pub fn sign_request(
        &self,
        session_index: usize,
        payload: &[u8],
        operation_count: usize,
    ) -> Request {
        let header = RequestHeader {
            bank_id: self.bank_id,
            public_key: self.key.get_public_key(),
            session_id: SessionId(session_index as u64),
            route: Route::BROADCAST,
            nonce: rand::random(),
            expires_at: Timestamp::read_clock().saturating_add(REQUEST_LIFETIME),
            operation_count: operation_count as u16,
        };
        Request::build_signed(header, payload, self.cluster_id, &self.key)
            .expect("the payload fits")
    }
}

pub(super) struct FloodingBank {
    config: BankConfig,
    genesis: Genesis,
    account_id: AccountId,
    session_count: usize,
    is_reading: bool,
    /// Replaces the injected delay of the configuration.
    claimed_delay: Option<Duration>,
}

impl FloodingBank {
    pub fn load_identity(directory: &ClusterDirectory, bank_id: u32) -> Result<Self> {
        #[derive(serde::Deserialize)]
        struct Owner {
            account_id: u64,
            bank_id: u32,
        }
        let mut account_id = None;
        read_records(&directory.get_accounts_path(), |record, header| {
            let owner: Owner = record.deserialize(Some(header))?;
            account_id = account_id.or((owner.bank_id == bank_id).then_some(owner.account_id));
            Ok(())
        })?;
        Ok(Self {
            config: BankConfig::load_file(directory.get_bank_config_path(bank_id))?,
            genesis: Genesis::read_file(&directory.get_genesis_path())?,
            account_id: AccountId(
                account_id.with_context(|| format!("bank_id={bank_id} has no account"))?,
            ),
            session_count: 1,
            is_reading: true,
            claimed_delay: None,
        })
    }

    pub fn list_addresses(&self) -> Vec<String> {
        Vec::from_iter(
            self.config
                .replicas
                .iter()
                .map(|replica| replica.address.clone()),
        )
    }

    pub fn send_lookups(self) -> Result<Flood> {
        let (created_at, first_id) = (
            Timestamp::read_clock(),
            u128::from(rand::random::<u64>()) << 64,
        );
        let get_id = move |index: usize| OperationId::from_u128(first_id + index as u128);
        let command = Command::Transfer(Transfer {
            debit_account: self.account_id,
            credit_account: self.account_id,
            amount: Amount(1),
            currency: None,
            reference: Reference::default(),
        });
        let write_count = WRITE_REQUEST_COUNT * MAX_REQUEST_OPERATIONS;
        let writes = (0..write_count)
            .map(move |index| Operation::build_write(get_id(index), created_at, command.clone()));
        let mut operations = writes.chain(std::iter::repeat_with(move || Operation::GetTransfer {
            id: get_id(rand::random_range(0..write_count)),
            created_at,
        }));
        let (bank_id, account_id) = (self.config.bank_id, self.account_id);
        let mut flood = self.send_requests(MAX_REQUEST_OPERATIONS, move || {
            encode_operations(&Vec::from_iter(
                operations.by_ref().take(MAX_REQUEST_OPERATIONS),
            ))
        })?;
        flood.writes = Vec::from_iter((0..write_count).map(|index| FloodWrite {
            bank_id,
            id: get_id(index),
            account_id,
        }));
        Ok(flood)
    }

    pub fn send_reads(self) -> Result<Flood> {
        self.send_account_reads(MAX_REQUEST_OPERATIONS)
    }

    pub fn leave_replies_unread(mut self) -> Result<Flood> {
        (self.session_count, self.is_reading) = (MAX_BANK_SESSION_COUNT, false);
        self.send_reads()
    }

    pub fn send_small_requests(mut self) -> Result<Flood> {
        self.session_count = MAX_BANK_SESSION_COUNT;
        self.send_account_reads(1)
    }

    pub fn send_large_requests(mut self) -> Result<Flood> {
        (self.session_count, self.claimed_delay) =
            (MAX_BANK_SESSION_COUNT, Some(MAX_INJECTED_DELAY));
        self.send_requests(1, || vec![0; MAX_REQUEST_BYTES - REQUEST_OVERHEAD_BYTES])
    }

    pub fn send_oversized_frames(mut self) -> Result<Flood> {
        self.session_count = MAX_BANK_SESSION_COUNT;
        self.send_signed_frames(|_, _| vec![0; MAX_REQUEST_BYTES + 1])
    }

    fn send_account_reads(self, operation_count: usize) -> Result<Flood> {
        let payload = encode_operations(&vec![
            Operation::GetAccount(self.account_id);
            operation_count
        ]);
        self.send_requests(operation_count, move || payload.clone())
    }

    fn send_requests(
        self,
        operation_count: usize,
        mut build_payload: impl FnMut() -> Vec<u8> + Send + 'static,
    ) -> Result<Flood> {
        self.send_signed_frames(move |signer, session_index| {
            signer
                .sign_request(session_index, &build_payload(), operation_count)
                .as_bytes()
                .to_vec()
        })
    }

    fn send_signed_frames(
        self,
        mut build_frame: impl FnMut(&RequestSigner, usize) -> Vec<u8> + Send + 'static,
    ) -> Result<Flood> {
        let signer = RequestSigner {
            cluster_id: self.genesis.compute_cluster_id(),
            bank_id: self.config.bank_id,
            key: SigningKey::read_file(&self.config.key_file)?,
        };
        let delay = self
            .claimed_delay
            .unwrap_or(Duration::from_micros(self.config.replicas[0].delay_us));
        let build_session = |session_id| {
            let kind = ConnectionKind::Bank {
                bank_id: signer.bank_id.0,
                session_id,
            };
            let hello = Hello::new(signer.cluster_id.0.0, kind).with_injected_delay(delay);
            build_stream(&self.genesis, self.list_addresses(), &signer.key, hello)
        };
        let streams = (0..self.session_count as u64)
            .map(build_session)
            .collect::<Result<_>>()?;
        send_frames(streams, self.is_reading, move |index| {
            build_frame(&signer, index)
        })
    }
}
