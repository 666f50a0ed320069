//! A plain model of the rules in `docs/ledger.md`, which checks the outcome of every operation.
//!
//! It shares only the message types with the `ledger` crate: it has maps instead of tables, no
//! index and no records, and undoes a rejected command by discarding a copy. Two things depend on
//! the size of records and are therefore inputs: a `throttled` outcome is accepted, with no effect,
//! and the caller reports which records have left the retention.

mod accounts;
mod governance;
mod holds;
mod id_window;
mod keys;
mod ledger_state;
mod listing;
mod offsetting;
mod payments;
mod permissions;
mod queue;
mod reads;
mod replicas;
mod resets;
mod scheme;
mod terms;
mod timeline;
mod write_order;
mod writes;

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::operation::decode_versioned_operations;
use heronfield_protocol::{
    AccountState, BankId, BankName, BlockContext, ClusterId, Detail, GenesisBank, Operation,
    OperationId, Outcome, Parameters, PublicKey, RequestHeader, ResultCode, RulesVersion,
    Timestamp,
};

pub use self::id_window::IdWindow;
pub use self::ledger_state::SMALL_ORDER_KEYS;
use self::ledger_state::{LedgerState, Verdict, require_condition};
use self::reads::Movements;
use self::write_order::WriteOrder;
use self::writes::FirstWrite;

/// An outcome that the rules do not allow.
#[derive(Debug, thiserror::Error)]
#[error("bank {bank_id} got {actual:?} for {operation}, expected {expected}")]
pub struct Mismatch {
    bank_id: BankId,
    operation: String,
    actual: Option<Box<Outcome>>,
    expected: String,
}

/// The state of the ledger after the requests that have been checked.
#[derive(Clone)]
pub struct Model {
    cluster_id: ClusterId,
    state: LedgerState,
    movements: Movements,
    /// The keys that were valid when the block began.
    block_keys: BTreeSet<(BankId, PublicKey)>,
    sequence: u64,
    /// How many of the request's next operations require a write that has no outcome.
    skipped_count: u32,
    /// Their result.
    skipped_result: ResultCode,
    /// How many of the request's next operations require an index that is behind.
    unindexed_count: u32,
    /// Whether the current operation does.
    is_unindexed: bool,
    /// The operations of the request that a `RequireOrder` covers.
    order: WriteOrder,
    writes: BTreeMap<(BankId, OperationId), FirstWrite>,
    first_retained_index: u64,
    id_window: IdWindow,
    horizons: BTreeMap<BankId, Timestamp>,
    genesis_time: Timestamp,
    /// Before the first backward step of calendar time and after each: the latest confirmed time.
    confirmed_times: Vec<Timestamp>,
    reset_numbers: Vec<u32>,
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
            state: LedgerState::new(parameters, operator_keys, banks, accounts),
            movements: Movements::default(),
            block_keys: BTreeSet::new(),
            sequence: 0,
            skipped_count: 0,
            skipped_result: ResultCode::Throttled,
            unindexed_count: 0,
            is_unindexed: false,
            order: WriteOrder::default(),
            writes: BTreeMap::new(),
            first_retained_index: 0,
            id_window: IdWindow::new(parameters),
            horizons: BTreeMap::new(),
            genesis_time: Timestamp(0),
            confirmed_times: vec![Timestamp(0)],
            reset_numbers: Vec::new(),
        }
    }

    /// Sets the timestamp of the genesis file.
    pub fn with_genesis_time(self, genesis_time: Timestamp) -> Self {
        Self {
            genesis_time,
            ..self
        }
    }

    /// Returns every account with its bank, by ascending id.
    pub fn iterate_accounts(&self) -> impl Iterator<Item = (BankId, AccountState)> {
        self.state.accounts.values().copied()
    }

    /// Starts a block, which ends the holds and keys whose time has passed.
    pub fn start_block(&mut self, context: impl Into<BlockContext>) {
        let context = context.into();
        (self.state.rules, self.state.now) = (context.rules, context.timestamp);
        self.state.calendar_time = context.calendar_time;
        if Some(&context.calendar_time) < self.confirmed_times.last() {
            self.confirmed_times.push(Timestamp(0));
        }
        let awaits_import = context.rules >= RulesVersion::V4
            && self.first_retained_index > 0
            && self.id_window.get_first_index().is_none();
        self.state.import_end_segment = awaits_import
            .then(|| self.first_retained_index / self.state.parameters.segment_record_count);
        self.state.replicas.start_block();
        self.state.expire_holds();
        self.state.expire_offers();
        self.state.expire_keys();
        self.state.advance_queue_time();
        self.state.expire_restrictions();
        self.block_keys = self.state.list_usable_keys().collect();
    }

    /// Sets the sequence of the last write, for a caller that omits the writes of unrelated accounts.
    pub fn set_sequence(&mut self, sequence: u64) {
        self.sequence = sequence;
    }

    /// Executes the next request of the block, and checks that `outcomes` are its outcomes.
    pub fn check_request(
        &mut self,
        header: &RequestHeader,
        payload: &[u8],
        outcomes: &[Outcome],
    ) -> Result<(), Mismatch> {
        let operations = self.admit_request(header, payload);
        self.state.signer = self.state.find_permissions(header.public_key);
        if operations.is_ok() && self.state.rules > RulesVersion::V1 && self.sequence == 0 {
            self.genesis_time = self.get_min_created_at();
        }
        (self.skipped_count, self.unindexed_count) = (0, 0);
        self.order = WriteOrder::default();
        let step_count = self.confirmed_times.len() as u32 - 1;
        let may_have_expired = header.get_step_count() != step_count
            && self
                .confirmed_times
                .iter()
                .any(|&time| header.expires_at < time)
            && operations
                .iter()
                .flatten()
                .any(|operation| matches!(operation, Operation::Write(_)));
        let step_refusal = Outcome {
            detail: Detail::StepCount(step_count),
            ..Outcome::new(ResultCode::ClockStepped, 0)
        };
        for index in 0..usize::from(header.operation_count) {
            let operation = operations.as_ref().map(|operations| &operations[index]);
            let actual = outcomes.get(index);
            let verdict = match (operation, actual) {
                (_, None) => Err("an outcome".to_owned()),
                (Ok(_), Some(actual)) if may_have_expired => require_equal(actual, &step_refusal),
                (Ok(operation), Some(actual)) => {
                    let is_ordered =
                        self.skipped_count == 0 || self.state.rules >= RulesVersion::V5;
                    let verdict = self.check_operation(header, operation, actual);
                    self.order
                        .finish_operation(is_ordered.then_some((operation, actual.result)));
                    verdict
                }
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
        decode_versioned_operations(
            self.state.rules,
            payload,
            header.operation_count.into(),
            &mut operations,
        )
        .or(Err(ResultCode::Malformed))?;
        let is_usable = self.state.list_usable_keys().any(|other| other == key);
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
        self.is_unindexed = self.unindexed_count > 0;
        self.unindexed_count = self.unindexed_count.saturating_sub(1);
        if let Some(count) = self.skipped_count.checked_sub(1) {
            self.skipped_count = match self.state.rules >= RulesVersion::V3 {
                true => count.max(operation.get_dependent_count() as u32),
                false => count,
            };
            return require_equal(actual, &Outcome::new(self.skipped_result, self.sequence));
        }
        self.skipped_result = ResultCode::Throttled;
        if !self.state.has_role_for(bank_id, operation) {
            self.skipped_count = operation.get_dependent_count() as u32;
            self.skipped_result = ResultCode::MissingRole;
            return require_equal(
                actual,
                &Outcome::new(ResultCode::MissingRole, self.sequence),
            );
        }
        let has_budget = matches!(
            operation,
            Operation::Write(_)
                | Operation::GetTransfer { .. }
                | Operation::GetPayment(_)
                | Operation::GetPaymentState(_)
                | Operation::FindLink(_)
                | Operation::Query(_)
                | Operation::CheckOwner { .. }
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
            Operation::RequireIndex {
                end_index,
                dependent_count,
            } => {
                // The model knows only a lower bound on the number of records.
                let is_beyond_history = end_index > self.sequence.max(self.first_retained_index)
                    && actual.result == ResultCode::IndexBehind;
                if end_index < self.first_retained_index || is_beyond_history {
                    self.unindexed_count = self.unindexed_count.max(dependent_count);
                    Err(ResultCode::IndexBehind)
                } else {
                    Ok(Detail::None)
                }
            }
            Operation::RequireHistory {
                reset_number,
                dependent_count,
            } => {
                let is_known = |&number: &u32| u64::from(number) <= reset_number;
                let verdict = require_condition(
                    self.reset_numbers.iter().all(is_known),
                    ResultCode::NotFound,
                );
                self.skipped_count = verdict.map_or(dependent_count, |()| 0);
                verdict.map(|()| Detail::None)
            }
            Operation::RequireNoLoss {
                since,
                dependent_count,
            } => {
                let verdict =
                    require_condition(since >= self.state.min_grant_time, ResultCode::NotFound);
                self.skipped_count = verdict.map_or(dependent_count, |()| 0);
                verdict.map(|()| Detail::None)
            }
            Operation::RequireOrder { .. } => Ok(Detail::None),
            Operation::Query(query) => return self.check_query(bank_id, query, actual),
            Operation::GetAccount(id) => self
                .state
                .get_readable_account(bank_id, id)
                .map(Detail::Account),
            Operation::GetStatus(bank_id) => self
                .state
                .get_status(bank_id)
                .map(Box::new)
                .map(Detail::Status),
            Operation::GetHold(id) => return self.check_hold_lookup(bank_id, id, actual),
            Operation::CheckOwner { account_id, owner } => self
                .state
                .check_stated_owner(account_id, owner)
                .map(|()| Detail::None),
            Operation::GetPaymentState(key) => self.state.get_progress(bank_id, key, actual),
            Operation::FindLink(link) => self.find_link(bank_id, link, actual),
            Operation::GetPayment(key) => return self.check_payment_lookup(bank_id, key, actual),
            Operation::FindBank {
                name: BankName::Account(id),
                ..
            }
            | Operation::GetReceiver(BankName::Account(id))
                if self.state.rules >= RulesVersion::V4
                    && self.state.get_own_account(bank_id, id).is_err() =>
            {
                Err(ResultCode::UnknownBank)
            }
            Operation::GetReceiver(name) => self
                .state
                .find_receiver(name)
                .map(Box::new)
                .map(Detail::Receiver),
            Operation::GetPosition(currency) => self
                .state
                .sum_position(bank_id, currency)
                .map(Detail::Position),
            Operation::CheckTime(time) => {
                if let Some(last_time) = self.confirmed_times.last_mut()
                    && self.state.rules >= RulesVersion::V4
                    && *last_time < time
                    && time <= self.state.calendar_time
                {
                    *last_time = self.state.calendar_time;
                }
                require_condition(time <= self.state.calendar_time, ResultCode::Throttled)
                    .map(|()| Detail::None)
            }
            Operation::FindBank { name, currency } => self
                .state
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
}

fn require_equal<T: PartialEq + std::fmt::Debug>(actual: &T, expected: &T) -> Result<(), String> {
    (actual == expected)
        .then_some(())
        .ok_or_else(|| format!("{expected:?}"))
}
