//! A genesis file with tiny sizes, and a chain of blocks with fresh and repeated transfers.

use std::ops::Range;
use std::path::Path;

use heronfield_ledger::{HashSeed, OpeningAccount, Tables};
use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::*;
use heronfield_simulated_disk::SimulatedDisk;
use heronfield_state::{OpeningWriter, PrefillSize};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

pub const STATE_PATH: &str = "/state";
pub const ARCHIVE_PATH: &str = "/archive";
pub const ACCOUNT_COUNT: u64 = 40;
const GENESIS_TIME: Timestamp = Timestamp(1_000_000_000_000);

pub fn build_key(role: u8, index: usize) -> SigningKey {
    let mut seed = [role; 32];
    seed[0] = index as u8;
    SigningKey::from_seed(seed)
}

/// Segments of 16 records, about 600 retained records and an image every 160.
pub fn build_parameters() -> Parameters {
    Parameters {
        checkpoint_operation_count: 12,
        retention_bytes: 30_000,
        min_retention_us: 0,
        segment_record_count: 16,
        ..Parameters::default()
    }
}

/// Like [`build_parameters`], with an id index of one segment, so that the state does not grow.
pub fn build_bounded_parameters() -> Parameters {
    Parameters {
        id_retention_us: 0,
        id_span_segment_count: 1,
        ..build_parameters()
    }
}

fn build_banks() -> Vec<GenesisBank> {
    vec![GenesisBank::new(
        BankId(1),
        build_key(4, 0).get_public_key(),
    )]
}

pub fn build_opening_tables(parameters: &Parameters) -> Tables {
    let accounts = (1..=ACCOUNT_COUNT).map(|number| OpeningAccount {
        account_id: AccountId(number),
        bank_id: BankId(1),
        currency: Currency::EUR,
        balance: Amount(500),
        credit_limit: Amount(0),
    });
    let operator_keys = [build_key(3, 0).get_public_key()];
    Tables::build_opening(
        parameters,
        &operator_keys,
        &build_banks(),
        accounts,
        HashSeed([0; 16]),
    )
    .unwrap()
}

/// Writes an opening state with `history_bytes` of history to `disk`.
pub fn write_opening_state(
    disk: &SimulatedDisk,
    replica_count: usize,
    parameters: Parameters,
    history_bytes: u64,
) -> Genesis {
    let path = Path::new(STATE_PATH);
    let mut writer = OpeningWriter::new(
        disk.mount_file_system(),
        path,
        &parameters,
        build_opening_tables(&parameters),
    )
    .unwrap();
    if history_bytes > 0 {
        writer
            .prefill_history(PrefillSize::Bytes(history_bytes), GENESIS_TIME, 1, drop)
            .unwrap();
    }
    let build_replica = |index| GenesisReplica {
        consensus_key: build_key(1, index).get_public_key(),
        tls_key: build_key(2, index).get_public_key(),
        operator_key: build_key(3, index).get_public_key(),
    };
    Genesis {
        format_version: 3,
        time_zone: None,
        rules_version: Some(heronfield_protocol::RulesVersion::CURRENT),
        timestamp: GENESIS_TIME,
        state_root: writer.finish_state().unwrap().state_root,
        parameters,
        replicas: (0..replica_count).map(build_replica).collect(),
        banks: build_banks(),
    }
}

pub struct Chain {
    /// The block at height h is at index h - 1.
    pub blocks: Vec<CommittedBlock>,
    pub operations_per_block: usize,
    pub reference_lengths: Range<usize>,
    /// Whether two thirds of the new transfers have details.
    pub has_details: bool,
    /// The view of the next blocks, and the route of their requests.
    pub view: View,
    pub route: Route,
    pub rules: RulesVersion,
    committee: Committee,
    bank_key: SigningKey,
    random: Xoshiro256PlusPlus,
    /// Every write, in the order of first use.
    pub writes: Vec<Operation<'static>>,
}

impl Chain {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            blocks: Vec::new(),
            operations_per_block: 7,
            reference_lengths: 0..20,
            has_details: false,
            view: View(0),
            route: Route::BROADCAST,
            rules: RulesVersion::CURRENT,
            committee: genesis.build_committee(),
            bank_key: build_key(4, 0),
            random: Xoshiro256PlusPlus::seed_from_u64(7),
            writes: Vec::new(),
        }
    }

    /// Appends a block in which a fifth of the operations repeat a write of any age.
    pub fn append_block(&mut self) {
        self.append_block_with(None);
    }

    /// Appends a block that ends with `query`, and returns the digest of its last request.
    pub fn append_block_with(&mut self, query: Option<ActivityQuery>) -> Digest {
        let timestamp = self.get_next_timestamp();
        let operations: Vec<_> = (0..self.operations_per_block)
            .map(|_| self.draw_operation(timestamp))
            .collect();
        let mut requests = vec![self.sign_request(&operations, timestamp)];
        requests
            .extend(query.map(|query| self.sign_request(&[Operation::Query(query)], timestamp)));
        self.append_requests(requests)
    }

    /// Appends a block that sends the first `write_count` writes again under its own date, and returns the
    /// digest of its request.
    pub fn append_redated_writes(&mut self, write_count: usize) -> Digest {
        let (timestamp, mut operations) = (
            self.get_next_timestamp(),
            self.writes[..write_count].to_vec(),
        );
        for operation in &mut operations {
            if let Operation::Write(write) = operation {
                write.created_at = timestamp;
            }
        }
        self.append_requests(vec![self.sign_request(&operations, timestamp)])
    }

    /// Appends a block in which the only operator enacts `action`.
    pub fn append_proposal(&mut self, action: GovernanceAction) {
        let (timestamp, key) = (self.get_next_timestamp(), build_key(3, 0));
        let proposal = Proposal {
            id: OperationId(self.random.random()),
            created_at: timestamp,
            expires_at: timestamp,
            action,
        };
        let approval = proposal.sign_approval(self.committee.get_cluster_id(), &key);
        let write = Operation::Write(proposal.build_write(vec![approval].try_into().unwrap()));
        self.append_requests(vec![self.sign_as_bank(
            BankId::OPERATORS,
            &key,
            &[write],
            timestamp,
        )]);
    }

    fn get_next_timestamp(&self) -> Timestamp {
        Timestamp(GENESIS_TIME.0 + (self.blocks.len() as u64 + 1) * 10_000)
    }

    /// Returns the digest of the last of `requests`.
    fn append_requests(&mut self, requests: Vec<Request>) -> Digest {
        let (height, timestamp) = (
            Height(self.blocks.len() as u64 + 1),
            self.get_next_timestamp(),
        );
        let request_digests: Vec<_> = requests.iter().map(Request::get_digest).collect();
        let last_digest = *request_digests.last().unwrap();
        let parent = self.blocks.last().map(|parent| parent.block.get_ref());
        let block = Block::new(BlockHeader {
            rules: self.rules,
            epoch: heronfield_protocol::Epoch(0),
            view: self.view,
            height,
            parent_digest: parent.unwrap_or(self.committee.get_start_block()).digest,
            timestamp,
            calendar_time: timestamp,
            request_digests,
        });
        self.blocks.push(CommittedBlock {
            block,
            requests,
            replier: Some(heronfield_protocol::ReplicaIndex(0)),
        });
        last_digest
    }

    /// Returns `block` with other transfers, as a faulty memory would execute it.
    pub fn corrupt_block(&mut self, mut block: CommittedBlock) -> CommittedBlock {
        let timestamp = block.block.timestamp;
        let operations: Vec<_> = (0..self.operations_per_block)
            .map(|_| self.draw_transfer(timestamp))
            .collect();
        block.requests = vec![self.sign_request(&operations, timestamp)];
        block.replier = None;
        block
    }

    fn sign_request(&self, operations: &[Operation<'_>], expires_at: Timestamp) -> Request {
        self.sign_as_bank(BankId(1), &self.bank_key, operations, expires_at)
    }

    fn sign_as_bank(
        &self,
        bank_id: BankId,
        key: &SigningKey,
        operations: &[Operation<'_>],
        expires_at: Timestamp,
    ) -> Request {
        let header = RequestHeader {
            bank_id,
            public_key: key.get_public_key(),
            session_id: SessionId(0),
            route: self.route,
            nonce: 0,
            expires_at,
            operation_count: operations.len() as u16,
        };
        let cluster_id = self.committee.get_cluster_id();
        Request::build_signed(header, &encode_operations(operations), cluster_id, key).unwrap()
    }

    fn draw_operation(&mut self, timestamp: Timestamp) -> Operation<'static> {
        if !self.writes.is_empty() && self.random.random_ratio(1, 5) {
            return self.writes[self.random.random_range(0..self.writes.len())].clone();
        }
        let write = self.draw_transfer(timestamp);
        self.writes.push(write.clone());
        write
    }

    fn draw_transfer(&mut self, timestamp: Timestamp) -> Operation<'static> {
        let random = &mut self.random;
        let transfer = Transfer {
            debit_account: AccountId(random.random_range(1..=ACCOUNT_COUNT)),
            credit_account: AccountId(random.random_range(1..=ACCOUNT_COUNT)),
            amount: Amount(random.random_range(1..200)),
            currency: None,
            reference: Reference::new(
                "r".repeat(random.random_range(self.reference_lengths.clone())),
            )
            .unwrap(),
        };
        let id = OperationId(random.random());
        let has_details = self.has_details && !id.0[1].is_multiple_of(3);
        let details = has_details.then(|| Details::new(build_details(id)).unwrap());
        Operation::build_write(id, timestamp, Command::Transfer(transfer)).with_details(details)
    }
}

/// Returns the details of the transfer `id`: up to 2 KiB.
pub fn build_details(id: OperationId) -> Vec<u8> {
    id.0.repeat(1 + usize::from(id.0[0] / 2))
}
