//! An executor with its history in memory, and a second copy of the tables that follows its records.

use std::cell::Cell;
use std::sync::LazyLock;

use heronfield_ledger::*;
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::record::{MAX_RECORD_BYTES, split_records};
use heronfield_protocol::*;

pub const CLUSTER_ID: ClusterId = ClusterId(Digest([9; 32]));
pub const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);
pub const BANK_COUNT: u32 = 3;
/// Accounts 1 to 9 are in EUR and 10 to 12 in USD. Account k belongs to bank `(k - 1) % 3 + 1`.
pub const ACCOUNT_COUNT: u64 = 12;
pub const OPENING_BALANCE: i64 = 1000;
pub const CREDIT_LIMIT: i64 = 100;
/// Four operators, of whom three are a quorum.
pub static OPERATOR_KEYS: LazyLock<[SigningKey; 4]> =
    LazyLock::new(|| [1, 2, 3, 4].map(|seed| SigningKey::from_seed([seed; 32])));

/// Returns the first key of a bank.
pub fn get_bank_key(bank_id: u32) -> PublicKey {
    match bank_id {
        0 => OPERATOR_KEYS[0].get_public_key(),
        _ => build_bank_key(bank_id).get_public_key(),
    }
}

pub fn build_opening_account(number: u64) -> OpeningAccount {
    OpeningAccount {
        account_id: AccountId(number),
        bank_id: BankId((number - 1) as u32 % BANK_COUNT + 1),
        currency: if number <= 9 {
            Currency::EUR
        } else {
            Currency::USD
        },
        balance: Amount(OPENING_BALANCE),
        credit_limit: Amount(CREDIT_LIMIT),
    }
}

/// Returns the operators' keys and the banks of the opening state.
pub fn list_genesis_members() -> ([PublicKey; 4], Vec<GenesisBank>) {
    let build_bank = |bank_id| GenesisBank::new(BankId(bank_id), get_bank_key(bank_id));
    (
        OPERATOR_KEYS.each_ref().map(SigningKey::get_public_key),
        (1..=BANK_COUNT).map(build_bank).collect(),
    )
}

pub fn build_tables(
    parameters: &Parameters,
    accounts: impl IntoIterator<Item = OpeningAccount>,
) -> Result<Tables, OpeningError> {
    let (operator_keys, banks) = list_genesis_members();
    Tables::build_opening(
        parameters,
        &operator_keys,
        &banks,
        accounts,
        HashSeed([0; 16]),
    )
}

pub fn build_transfer(debit_account: u64, credit_account: u64, amount: i64) -> Transfer<'static> {
    Transfer {
        debit_account: AccountId(debit_account),
        credit_account: AccountId(credit_account),
        amount: Amount(amount),
        currency: None,
        reference: Reference::new("invoice 17").unwrap(),
    }
}

pub fn build_transfer_command(
    debit_account: u64,
    credit_account: u64,
    amount: i64,
) -> Command<'static> {
    Command::Transfer(build_transfer(debit_account, credit_account, amount))
}

/// Copies `snapshot` through its chunks, last chunk first.
pub fn import_snapshot(snapshot: &Snapshot, root: Digest, seed: HashSeed) -> Tables {
    let manifest: ImageManifest = decode_value(&encode_value(snapshot.get_manifest())).unwrap();
    let mut importer = ImageImporter::new(manifest, root).unwrap();
    for mut slot in Vec::from_iter(importer.iterate_slots()).into_iter().rev() {
        let mut chunk = Vec::new();
        snapshot.read_chunk(slot.chunk_index, &mut chunk);
        slot.add_chunk(&chunk).unwrap();
    }
    importer.finish_import(seed).unwrap()
}

pub struct MemoryHistory {
    pub id_window: heronfield_model::IdWindow,
    pub records: Vec<Vec<u8>>,
    pub is_failing: bool,
    pub read_count: Cell<usize>,
    first_retained_index: u64,
}

impl HistoryReader for MemoryHistory {
    type Error = &'static str;

    fn read_record(&self, record_index: u64, output: &mut Vec<u8>) -> Result<(), Self::Error> {
        assert!(
            record_index >= self.first_retained_index,
            "record {record_index} has expired"
        );
        self.read_count.set(self.read_count.get() + 1);
        output.extend(&self.records[record_index as usize]);
        if self.is_failing {
            Err("read failure")
        } else {
            Ok(())
        }
    }

    fn get_first_id_index(&self) -> Option<u64> {
        self.id_window.get_first_index()
    }

    fn find_expired_id(&self, id: (BankId, OperationId)) -> Result<Option<u64>, Self::Error> {
        match self.is_failing {
            true => Err("read failure"),
            false => Ok(self.id_window.find_record_index(id)),
        }
    }
}

/// All records, without an index.
struct RecordSource<'a>(&'a [Vec<u8>]);

impl IndexSource for RecordSource<'_> {
    fn read_activity_index(&self, _: Span, _: std::ops::Range<usize>) -> Option<bytes::Bytes> {
        None
    }

    fn discard_activity_index(&self, _: Span) {}
}

impl PageSource for RecordSource<'_> {
    type Error = std::convert::Infallible;

    fn read_records(
        &self,
        indexes: std::ops::Range<u64>,
    ) -> Result<Option<bytes::Bytes>, Self::Error> {
        let records = &self.0[indexes.start as usize..indexes.end as usize];
        Ok(Some(records.concat().into()))
    }
}

#[derive(Clone)]
pub struct TestRequest {
    pub header: RequestHeader,
    pub payload: Vec<u8>,
}

pub struct TestLedger {
    pub parameters: Parameters,
    pub executor: Executor,
    pub subscriptions: heronfield_ledger::Subscriptions,
    pub follower: Tables,
    /// Follows the executor by its changed rows.
    mirror: heronfield_ledger::Mirror,
    pub history: MemoryHistory,
    /// The timestamp of the next block.
    pub now: Timestamp,
    /// The rules of the next block.
    pub rules: RulesVersion,
    /// How far the calendar time of the next block is behind `now`.
    pub calendar_lag_us: u64,
    /// Makes the next block that of this view reset.
    pub reset_number: Option<u32>,
    /// Takes effect at the next restart.
    pub genesis_time: Timestamp,
    last_id: u128,
}

impl Default for TestLedger {
    fn default() -> Self {
        Self::new(Parameters {
            retention_bytes: 1 << 20,
            ..Parameters::default()
        })
    }
}

impl TestLedger {
    pub fn new(parameters: Parameters) -> Self {
        Self::with_accounts(parameters, (1..=ACCOUNT_COUNT).map(build_opening_account))
    }

    pub fn with_accounts(
        parameters: Parameters,
        accounts: impl IntoIterator<Item = OpeningAccount>,
    ) -> Self {
        let mut follower = build_tables(&parameters, accounts).unwrap();
        let index = HistoryIndex::new(&parameters, HashSeed([0; 16]), 0..0);
        let mut tables = follower.fork_tables();
        Self {
            parameters,
            mirror: tables.split_mirror(),
            executor: Executor::new(tables, index, parameters, CLUSTER_ID).unwrap(),
            subscriptions: heronfield_ledger::Subscriptions::new(HashSeed([0; 16])),
            follower,
            history: MemoryHistory {
                id_window: heronfield_model::IdWindow::new(parameters),
                records: Vec::new(),
                is_failing: false,
                read_count: Cell::new(0),
                first_retained_index: 0,
            },
            now: START_TIME,
            rules: RulesVersion::CURRENT,
            calendar_lag_us: 0,
            reset_number: None,
            genesis_time: Timestamp(0),
            last_id: 1 << 64,
        }
    }

    /// Rebuilds everything from an image and the retained records, under another hash seed.
    pub fn restart_executor(&mut self, seed: u8) {
        let (seed, root) = (HashSeed([seed; 16]), self.follower.compute_root());
        self.follower = import_snapshot(&self.follower.take_snapshot(1), root, seed);
        assert_eq!(self.follower.compute_root(), root);
        let start = self.follower.get_first_retained_index();
        let mut index = HistoryIndex::new(&self.parameters, seed, start..start);
        let piece_size = 1 + usize::from(seed.0[0]) % 50;
        let pieces = self.history.records[start as usize..].chunks(piece_size);
        for (piece_index, piece) in pieces.enumerate().rev() {
            index
                .add_records(
                    &[(start + (piece_index * piece_size) as u64, &piece.concat())],
                    false,
                )
                .unwrap();
        }
        let mut tables = self.follower.fork_tables();
        self.mirror = tables.split_mirror();
        self.executor = Executor::new(tables, index, self.parameters, CLUSTER_ID)
            .unwrap()
            .with_genesis_time(self.genesis_time);
    }

    pub fn build_request(&self, bank_id: u32, operations: &[Operation<'_>]) -> TestRequest {
        let header = RequestHeader {
            bank_id: BankId(bank_id),
            public_key: get_bank_key(bank_id),
            session_id: SessionId(1),
            route: Route::BROADCAST,
            nonce: 0,
            expires_at: Timestamp(self.now.0 + 1_000_000),
            operation_count: operations.len() as u16,
        };
        TestRequest {
            header,
            payload: encode_operations(operations),
        }
    }

    /// Like [`Self::build_request`], under the key `key_number`.
    pub fn build_request_with_key(
        &self,
        bank_id: u32,
        key_number: u32,
        operations: &[Operation<'_>],
    ) -> TestRequest {
        let mut request = self.build_request(bank_id, operations);
        request.header.public_key = get_bank_key(key_number);
        request
    }

    fn generate_id(&mut self) -> OperationId {
        self.last_id += 1;
        OperationId::from_u128(self.last_id)
    }

    /// Wraps `command` in a write with a new id, dated now.
    pub fn build_write(&mut self, command: Command<'static>) -> Write<'static> {
        Write {
            id: self.generate_id(),
            created_at: self.now,
            terms_digest: None,
            details: None,
            command,
        }
    }

    /// Executes one block and advances the time by a millisecond.
    pub fn try_execute_block(
        &mut self,
        requests: &[TestRequest],
    ) -> Result<BlockOutput, ExecutionError<&'static str>> {
        let contents: Vec<_> = requests
            .iter()
            .map(|TestRequest { header, payload }| RequestContent {
                header,
                digest: Digest::compute_encoded("test", &(header, payload)),
                payload,
                should_reply: true,
            })
            .collect();
        let context = BlockContext {
            rules: self.rules,
            timestamp: self.now,
            calendar_time: Timestamp(self.now.0 - self.calendar_lag_us),
            reset_number: self.reset_number.take(),
        };
        let output = self
            .executor
            .execute_requests(context, &contents, &self.history)?;
        self.now.0 += 1000;
        assert_eq!(output.first_record_index, self.history.records.len() as u64);
        for record in split_records(&output.records).map(Result::unwrap) {
            assert!(record.len() <= MAX_RECORD_BYTES);
            self.history.records.push(record.to_vec());
        }
        let records = self.history.records[output.first_record_index as usize..].chunks(3);
        let pieces = Vec::from_iter(records.map(<[_]>::concat));
        let pieces = Vec::from_iter(pieces.iter().map(Vec::as_slice));
        self.follower.replay_records(&pieces, false).unwrap();
        self.mirror.apply_changes(&self.executor.take_changes());
        assert_eq!(self.mirror.compute_root(2), self.follower.compute_root());
        assert_eq!(
            self.mirror.compute_checksum(0),
            self.executor.get_tables().compute_checksum(0)
        );
        assert_eq!(
            self.follower.get_record_count(),
            output.first_record_index + output.record_count
        );
        self.history.first_retained_index = self.follower.get_first_retained_index();
        let expired_records = &self.history.records[..self.history.first_retained_index as usize];
        let id_window = &mut self.history.id_window;
        if let Some(import) = output.id_import {
            id_window.import_ids(import.first_segment);
        }
        id_window.expire_records(expired_records, self.rules);
        for (currency, totals) in self.follower.compute_currency_totals() {
            assert_eq!(
                totals.account_sum + totals.issuance_balance,
                0,
                "currency={currency}"
            );
        }
        Ok(output)
    }

    /// Executes one block in which every request is answered at once.
    pub fn execute_block(&mut self, requests: &[TestRequest]) -> Vec<Vec<Outcome>> {
        let replies = self.try_execute_block(requests).unwrap().replies;
        assert_eq!(replies.len(), requests.len());
        requests
            .iter()
            .zip(&replies)
            .map(|(request, reply)| decode_reply(reply, request.header.operation_count.into()))
            .collect()
    }

    /// Like [`Self::execute_block`], for distinct requests that may read pages of the history.
    pub fn execute_with_queries(&mut self, requests: &[TestRequest]) -> Vec<Vec<Outcome>> {
        let mut output = self.try_execute_block(requests).unwrap();
        for mut job in output.page_jobs {
            let mut steps = std::iter::repeat_with(|| {
                job.run_step(&RecordSource(&self.history.records)).unwrap()
            });
            output.replies.extend(steps.find_map(|reply| reply));
        }
        let find_outcomes = |TestRequest { header, payload }: &TestRequest| {
            let digest = Digest::compute_encoded("test", &(header, payload));
            let mut replies = output.replies.iter();
            let index = replies.position(|reply| reply.request_digest == digest);
            decode_reply(
                &output.replies.remove(index.unwrap()),
                header.operation_count.into(),
            )
        };
        requests.iter().map(find_outcomes).collect()
    }

    pub fn submit_operations(
        &mut self,
        bank_id: u32,
        operations: &[Operation<'_>],
    ) -> Vec<Outcome> {
        self.execute_block(&[self.build_request(bank_id, operations)])
            .remove(0)
    }

    pub fn submit_write(&mut self, bank_id: u32, write: &Write<'_>) -> Outcome {
        self.submit_operations(bank_id, &[Operation::Write(write.clone())])
            .remove(0)
    }

    pub fn submit_command(&mut self, bank_id: u32, command: Command<'static>) -> ResultCode {
        let write = self.build_write(command);
        self.submit_write(bank_id, &write).result
    }

    /// Submits each command as its bank in a block of its own, restarting before each.
    #[track_caller]
    pub fn expect_results(
        &mut self,
        cases: impl IntoIterator<Item = (u32, Command<'static>, ResultCode)>,
    ) {
        for (case_index, (bank_id, command, expected)) in cases.into_iter().enumerate() {
            self.restart_executor(case_index as u8);
            assert_eq!(
                self.submit_command(bank_id, command),
                expected,
                "case_index={case_index}"
            );
        }
    }

    /// Returns the import of every expired id.
    pub fn build_import(&self) -> IdImport {
        IdImport {
            first_segment: 0,
            end_segment: self.follower.get_first_retained_index()
                / self.parameters.segment_record_count,
            root: Digest::default(),
        }
    }

    pub fn build_proposal(&mut self, action: GovernanceAction) -> Proposal {
        let expires_at = Timestamp(self.now.0 + 1_000_000);
        Proposal {
            id: self.generate_id(),
            created_at: self.now,
            expires_at,
            action,
        }
    }

    #[track_caller]
    pub fn expect_governance(
        &mut self,
        cases: impl IntoIterator<Item = (GovernanceAction, ResultCode)>,
    ) {
        for (action, expected) in cases {
            let write = approve_proposal(&self.build_proposal(action));
            assert_eq!(
                self.submit_write(0, &write).result,
                expected,
                "action={action:?}"
            );
        }
    }

    pub fn get_account(&self, number: u64) -> AccountState {
        let account = self.executor.get_tables().get_account(AccountId(number));
        assert_eq!(account, self.follower.get_account(AccountId(number)));
        account.unwrap().1
    }

    pub fn get_balance(&self, number: u64) -> i64 {
        self.get_account(number).balance.0
    }
}

pub fn build_lookup(write: &Write<'_>) -> Operation<'static> {
    Operation::GetTransfer {
        id: write.id,
        created_at: write.created_at,
    }
}

pub fn list_results(outcomes: &[Outcome]) -> Vec<ResultCode> {
    outcomes.iter().map(|outcome| outcome.result).collect()
}

pub fn approve_proposal(proposal: &Proposal) -> Write<'static> {
    let approvals = OPERATOR_KEYS[1..]
        .iter()
        .map(|key| proposal.sign_approval(CLUSTER_ID, key));
    proposal.build_write(approvals.collect::<Vec<_>>().try_into().unwrap())
}

pub fn decode_reply(reply: &LedgerReply, operation_count: usize) -> Vec<Outcome> {
    decode_outcomes(&reply.payload, operation_count).unwrap()
}

pub fn build_bank_key(bank_id: u32) -> SigningKey {
    SigningKey::from_seed(Digest::hash_bytes("test/bank-key", &bank_id.to_le_bytes()).0)
}
