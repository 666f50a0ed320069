//! A plain model of the rules in `docs/ledger.md`, which checks the outcome of every operation.
//!
//! It shares only the message types with the `ledger` crate: it has maps instead of tables, no
//! index and no records, and undoes a rejected command by discarding a copy. Two things depend on
//! the size of records and are therefore inputs: a `throttled` outcome is accepted, with no effect,
//! and the caller reports which writes have left the retention.

mod accounts;
mod books;
mod governance;
mod holds;
mod keys;
mod reads;
mod terms;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use heronfield_protocol::operation::decode_operations;
use heronfield_protocol::{
    AccountState, BankId, ClusterId, Command, Detail, GenesisBank, Operation, OperationId, Outcome,
    Parameters, PublicKey, RequestHeader, ResultCode, Timestamp, Write,
};

use self::books::{Books, Verdict, require_condition};
use self::reads::Movements;
use self::terms::Terms;

/// An outcome that the rules do not allow.
#[derive(Debug, thiserror::Error)]
#[error("bank {bank_id} got {actual:?} for {operation}, expected {expected}")]
pub struct Mismatch {
    bank_id: BankId,
    operation: String,
    actual: Option<Box<Outcome>>,
    expected: String,
}

/// The first execution of an id.
#[derive(Clone)]
struct RecordedWrite {
    terms: Terms,
    created_at: Timestamp,
    result: ResultCode,
    sequence: u64,
}

/// The state of the ledger after the requests that have been checked.
#[derive(Clone)]
pub struct Model {
    cluster_id: ClusterId,
    books: Books,
    movements: Movements,
    /// The keys that were valid when the block began.
    block_keys: BTreeSet<(BankId, PublicKey)>,
    sequence: u64,
    /// How many of the request's next operations require a write that has no outcome.
    skipped_count: u32,
    writes: BTreeMap<(BankId, OperationId), RecordedWrite>,
    /// The keys of `writes`, oldest first.
    write_order: VecDeque<(BankId, OperationId)>,
    horizons: BTreeMap<BankId, Timestamp>,
}

impl Model {
    /// Returns the model of an opening state.
    pub fn new(
        cluster_id: ClusterId,
        parameters: Parameters,
        operator_keys: &[PublicKey],
        banks: &[GenesisBank],
        accounts: impl IntoIterator<Item = (BankId, AccountState)>,
    ) -> Self {
        Self {
            cluster_id,
            books: Books::new(parameters, operator_keys, banks, accounts),
            movements: Movements::default(),
            block_keys: BTreeSet::new(),
            sequence: 0,
            skipped_count: 0,
            writes: BTreeMap::new(),
            write_order: VecDeque::new(),
            horizons: BTreeMap::new(),
        }
    }

    /// Returns every account with its bank, by ascending id.
    pub fn iterate_accounts(&self) -> impl Iterator<Item = (BankId, AccountState)> {
        self.books.accounts.values().copied()
    }

    /// Starts the block at `now`, which ends the holds and keys whose time has passed.
    pub fn start_block(&mut self, now: Timestamp) {
        self.books.now = now;
        self.books.expire_holds();
        self.books.expire_keys();
        self.block_keys = self.books.list_usable_keys().collect();
    }

    /// Sets the sequence of the last write, for a caller that omits the writes of unrelated accounts.
    pub fn set_sequence(&mut self, sequence: u64) {
        self.sequence = sequence;
    }

    /// Forgets the writes up to `sequence`, as retention does.
    pub fn expire_writes(&mut self, sequence: u64) {
        let writes = &mut self.writes;
        while let Some(key) =
            (self.write_order).pop_front_if(|key| writes[key].sequence <= sequence)
        {
            let created_at = writes
                .remove(&key)
                .expect("the key is listed once")
                .created_at;
            let horizon = self.horizons.entry(key.0).or_default();
            *horizon = created_at.max(*horizon);
        }
    }

    /// Executes the next request of the block, and checks that `outcomes` are its outcomes.
    pub fn check_request(
        &mut self,
        header: &RequestHeader,
        payload: &[u8],
        outcomes: &[Outcome],
    ) -> Result<(), Mismatch> {
        let operations = self.admit_request(header, payload);
        self.skipped_count = 0;
        for index in 0..usize::from(header.operation_count) {
            let operation = operations.as_ref().map(|operations| &operations[index]);
            let actual = outcomes.get(index);
            let verdict = match (operation, actual) {
                (_, None) => Err("an outcome".to_owned()),
                (Ok(operation), Some(actual)) => self.check_operation(header, operation, actual),
                (Err(&result), Some(actual)) => require_equal(actual, &Outcome::new(result, 0)),
            };
            verdict.map_err(|expected| Mismatch {
                bank_id: header.bank_id,
                operation: format!("{operation:?}"),
                actual: actual.cloned().map(Box::new),
                expected,
            })?;
        }
        Ok(())
    }

    fn admit_request<'a>(
        &self,
        header: &RequestHeader,
        payload: &'a [u8],
    ) -> Verdict<Vec<Operation<'a>>> {
        let (key, mut operations) = ((header.bank_id, header.public_key), Vec::new());
        require_condition(self.block_keys.contains(&key), ResultCode::Unauthorized)?;
        decode_operations(payload, header.operation_count.into(), &mut operations)
            .or(Err(ResultCode::Malformed))?;
        let is_usable = self.books.list_usable_keys().any(|other| other == key);
        require_condition(is_usable, ResultCode::Unauthorized).map(|()| operations)
    }

    /// An error describes what was expected.
    fn check_operation(
        &mut self,
        header: &RequestHeader,
        operation: &Operation<'_>,
        actual: &Outcome,
    ) -> Result<(), String> {
        let bank_id = header.bank_id;
        let throttled = Outcome::new(ResultCode::Throttled, self.sequence);
        if let Some(count) = self.skipped_count.checked_sub(1) {
            self.skipped_count = count;
            return require_equal(actual, &throttled);
        }
        let has_budget = matches!(
            operation,
            Operation::Write(_) | Operation::GetTransfer { .. } | Operation::Query(_)
        );
        if has_budget && *actual == throttled {
            return Ok(());
        }
        let answer = match *operation {
            Operation::Write(ref write) => {
                return require_equal(actual, &self.execute_write(header, write));
            }
            Operation::GetTransfer { id, created_at } => {
                return self.check_lookup(bank_id, id, created_at, actual);
            }
            Operation::RequireWrite {
                id,
                dependent_count,
            } => {
                let verdict = require_condition(*actual != throttled, ResultCode::Throttled).and(
                    require_condition(
                        self.writes.contains_key(&(bank_id, id)),
                        ResultCode::NotFound,
                    ),
                );
                self.skipped_count = verdict.map_or(dependent_count, |()| 0);
                verdict.map(|()| Detail::None)
            }
            Operation::Query(query) => return self.check_query(bank_id, query, actual),
            Operation::GetAccount(id) => {
                self.books.get_own_account(bank_id, id).map(Detail::Account)
            }
            Operation::GetHold(id) => self
                .books
                .get_hold(bank_id, id)
                .map(Box::new)
                .map(Detail::Hold),
            Operation::GetPosition(currency) => self
                .books
                .sum_position(bank_id, currency)
                .map(Detail::Position),
            Operation::FindBank { name, currency } => self
                .books
                .find_bank(name, currency)
                .map(Box::new)
                .map(Detail::Bank),
        };
        let (result, detail) = answer.map_or_else(
            |result| (result, Detail::None),
            |detail| (ResultCode::Ok, detail),
        );
        require_equal(
            actual,
            &Outcome {
                result,
                sequence: self.sequence,
                detail,
            },
        )
    }

    /// Returns the first execution of an id, or `too_old` if it may have been forgotten.
    fn find_write(
        &self,
        bank_id: BankId,
        id: OperationId,
        created_at: Timestamp,
    ) -> Verdict<Option<&RecordedWrite>> {
        let write = self.writes.get(&(bank_id, id));
        let is_new = (self.horizons.get(&bank_id)).is_none_or(|&horizon| created_at > horizon);
        require_condition(write.is_some() || is_new, ResultCode::TooOld).map(|()| write)
    }

    fn execute_write(&mut self, header: &RequestHeader, write: &Write<'_>) -> Outcome {
        let (bank_id, mut terms) = (header.bank_id, Terms::new(&write.command));
        match self.find_write(bank_id, write.id, write.created_at) {
            Ok(Some(first)) if first.terms.is_repeated_by(&terms) => {
                return Outcome::new(first.result, first.sequence);
            }
            Ok(Some(first)) => return Outcome::new(ResultCode::IdConflict, first.sequence),
            Err(result) => return Outcome::new(result, self.sequence),
            Ok(None) => {}
        }
        terms.infer_currency(|id| Some(self.books.get_own_account(bank_id, id).ok()?.currency));
        let result = self
            .execute_command(header, write)
            .err()
            .unwrap_or(ResultCode::Ok);
        self.movements
            .append_changes(self.books.now, self.books.changes.drain(..));
        if result.is_recorded() {
            self.sequence += 1;
            let recorded = RecordedWrite {
                terms,
                created_at: write.created_at,
                result,
                sequence: self.sequence,
            };
            self.writes.insert((bank_id, write.id), recorded);
            self.write_order.push_back((bank_id, write.id));
        }
        Outcome::new(result, self.sequence)
    }

    fn execute_command(&mut self, header: &RequestHeader, write: &Write<'_>) -> Verdict {
        let bank_id = header.bank_id;
        require_condition(write.created_at <= header.expires_at, ResultCode::TooNew)?;
        let is_governance = matches!(write.command, Command::Govern(_));
        require_condition(
            is_governance == (bank_id == BankId::OPERATORS),
            ResultCode::Unauthorized,
        )?;
        // A transfer changes nothing before its last check, and is too frequent to copy the books for.
        if let Command::Transfer(transfer) = &write.command {
            return self.books.execute_transfer(bank_id, transfer);
        }
        let mut books = self.books.clone();
        books.execute_command(self.cluster_id, bank_id, write)?;
        self.books = books;
        Ok(())
    }
}

fn require_equal<T: PartialEq + std::fmt::Debug>(actual: &T, expected: &T) -> Result<(), String> {
    (actual == expected)
        .then_some(())
        .ok_or_else(|| format!("{expected:?}"))
}
