//! An honest bank: the SDK's session, a random workload and the history of its calls.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_checker::{Answer, Call, CallOperation};
use heronfield_client::session::Completion;
use heronfield_client::{ClientError, Limits, Session};
use heronfield_protocol::outcome::Detail;
use heronfield_protocol::{
    AccountId, Amount, BankId, Command, Details, Now, Operation, OperationId, Outcome, Reference,
    SessionId, Timestamp, Transfer,
};
use heronfield_workload::Random;
use heronfield_workload::redating::{Attempt, RedatingTraffic};

use super::cluster_keys::{ClusterKeys, GENESIS_TIME};
use super::settings::Settings;

/// Each simulated bank has one session.
pub const SESSION_ID: SessionId = SessionId(1);

pub fn get_bank_id(bank_index: usize) -> BankId {
    BankId(bank_index as u32 + 1)
}

/// Returns the clocks of a bank at the simulated time `now`.
pub fn read_bank_clocks(now: Duration) -> Now {
    Now {
        monotonic: now,
        wall: GENESIS_TIME.saturating_add(now),
    }
}

/// Returns the operation of a call. The upper half of an id is its `created_at`.
pub fn build_operation(call: CallOperation) -> Operation<'static> {
    let split_id = |id: u128| (OperationId::from_u128(id), Timestamp((id >> 64) as u64));
    match call {
        CallOperation::Transfer {
            id,
            debit_account,
            credit_account,
            amount,
        } => {
            let transfer = Transfer {
                debit_account: AccountId(debit_account),
                credit_account: AccountId(credit_account),
                amount: Amount(amount),
                currency: None,
                reference: Reference::new("x".repeat(id as u8 as usize % 176))
                    .expect("the length is within the limit"),
            };
            let (id, created_at) = split_id(id);
            Operation::build_write(id, created_at, Command::Transfer(transfer))
        }
        CallOperation::GetAccount { account_id } => Operation::GetAccount(AccountId(account_id)),
        CallOperation::GetTransfer { id } => {
            let (id, created_at) = split_id(id);
            Operation::GetTransfer { id, created_at }
        }
    }
}

/// Returns the details of the transfer `id`.
fn build_details(id: u128) -> Details<'static> {
    let bytes = id.to_le_bytes().into_iter().cycle();
    Details::new(Vec::from_iter(
        bytes.take(200 + (id >> 8) as u32 as usize % 285),
    ))
    .expect("the length is within the limits")
}

/// Returns a new id that was created at the simulated time `now`.
pub fn draw_id(now: Duration, random: &mut Random) -> u128 {
    random.draw_id(read_bank_clocks(now).wall)
}

pub struct Bank {
    index: usize,
    has_details: bool,
    /// The token of a submission is the index of its call, with its date.
    pub session: Session<(usize, Attempt)>,
    pub calls: Vec<Call>,
    pub pending_call_count: usize,
    /// When and how each call without an answer ended, by call index.
    pub failures: HashMap<usize, (Duration, ClientError)>,
    /// When the session refused a submission. Those are not in `calls`.
    pub refusal_times: Vec<Duration>,
    /// The first attempt of each transfer.
    transfers: Vec<CallOperation>,
    redating: RedatingTraffic,
    /// When the newest call that has been answered was submitted.
    pub last_answered_invoke_time: Option<Duration>,
    /// The time of the earliest scheduled tick.
    pub tick_time: Duration,
    /// See [`super::Simulation::ignore_credit`].
    pub ignores_credit: bool,
}

impl Bank {
    pub fn new(index: usize, settings: &Settings, keys: &ClusterKeys) -> Self {
        let limits = Limits {
            timeout: settings.call_timeout,
            max_queued_bytes: settings.max_queued_bytes,
        };
        let (cluster, key) = ((&keys.genesis).into(), keys.bank_keys[index].clone());
        Self {
            index,
            has_details: settings.has_details,
            session: Session::new(cluster, get_bank_id(index), SESSION_ID, key, limits),
            calls: Vec::new(),
            pending_call_count: 0,
            failures: HashMap::new(),
            refusal_times: Vec::new(),
            transfers: Vec::new(),
            redating: RedatingTraffic::default(),
            last_answered_invoke_time: None,
            tick_time: Duration::MAX,
            ignores_credit: false,
        }
    }

    pub fn submit_call(&mut self, operation: CallOperation, now: Duration) {
        self.submit_attempt(operation.into(), now);
    }

    pub fn submit_random_call(&mut self, settings: &Settings, now: Duration, random: &mut Random) {
        let resend = (settings.has_redated_resends && random.draw_bool(0.3)).then(|| {
            self.redating
                .draw_attempt(read_bank_clocks(now).wall, random)
        });
        let attempt = resend
            .flatten()
            .unwrap_or_else(|| self.draw_call(settings, now, random).into());
        self.submit_attempt(attempt, now);
    }

    fn submit_attempt(&mut self, attempt: Attempt, now: Duration) {
        let (call_index, operation) = (self.calls.len(), attempt.call);
        let details = match operation {
            CallOperation::Transfer { id, .. } if self.has_details => Some(build_details(id)),
            _ => None,
        };
        let operations = attempt.build_operations(build_operation(operation).with_details(details));
        if self
            .session
            .submit_operations(&operations, (call_index, attempt), now)
            .is_ok()
        {
            self.pending_call_count += 1;
            self.calls.push(Call {
                invoke_us: now.as_micros() as u64,
                bank_id: get_bank_id(self.index).0,
                operation,
                answer: None,
            });
        } else {
            self.refusal_times.push(now);
        }
    }

    pub fn record_completion(&mut self, completion: Completion<(usize, Attempt)>, now: Duration) {
        completion.deliver_results(|(call_index, attempt), results| {
            let call = &mut self.calls[call_index];
            self.pending_call_count -= 1;
            let result = &results[results.len() - 1];
            self.redating.record_result(attempt, result);
            let outcome = result.as_ref();
            call.answer = outcome.ok().map(|outcome| build_answer(outcome, now));
            self.failures
                .extend(outcome.err().map(|&error| (call_index, (now, error))));
            // `too_old` leaves the outcome unknown, but it too comes from a committed block.
            if outcome
                .err()
                .is_none_or(|error| error.get_result_code().is_some())
            {
                let invoke_time = Some(Duration::from_micros(call.invoke_us));
                self.last_answered_invoke_time = self.last_answered_invoke_time.max(invoke_time);
            }
        });
    }

    /// Draws a new transfer, a retry, a conflicting retry, a look-up or a balance read.
    pub fn draw_call(
        &mut self,
        settings: &Settings,
        now: Duration,
        random: &mut Random,
    ) -> CallOperation {
        let kind = random.draw_index(20);
        if kind < 3 {
            let account_id = draw_account(self.index, settings, random);
            return CallOperation::GetAccount { account_id };
        }
        if kind >= 6 || self.transfers.is_empty() {
            let transfer = self.draw_transfer(settings, now, random);
            self.transfers.push(transfer);
            return transfer;
        }
        let age_limit = random.draw_item(&[4, usize::MAX]).min(self.transfers.len());
        let mut call = self.transfers[self.transfers.len() - 1 - random.draw_index(age_limit)];
        match &mut call {
            CallOperation::Transfer { id, .. } if kind == 3 => {
                return CallOperation::GetTransfer { id: *id };
            }
            CallOperation::Transfer { amount, .. } if random.draw_bool(0.1) => *amount += 1,
            _ => {}
        }
        call
    }

    fn draw_transfer(
        &self,
        settings: &Settings,
        now: Duration,
        random: &mut Random,
    ) -> CallOperation {
        let credit_bank_index = random.draw_index(settings.bank_count);
        CallOperation::Transfer {
            id: draw_id(now, random),
            debit_account: draw_account(self.index, settings, random),
            credit_account: match random.draw_bool(0.02) {
                true => u64::MAX,
                false => draw_account(credit_bank_index, settings, random),
            },
            amount: random.draw_number(0..400) as i64,
        }
    }
}

/// Draws an account of the bank `bank_index`. Its first two accounts are the busiest.
fn draw_account(bank_index: usize, settings: &Settings, random: &mut Random) -> u64 {
    let account_count = random.draw_item(&[2, settings.accounts_per_bank]);
    settings.get_account_id(bank_index, random.draw_number(0..account_count))
}

fn build_answer(outcome: &Outcome, now: Duration) -> Answer {
    let result = outcome.result.as_str().parse();
    Answer {
        complete_us: now.as_micros() as u64,
        result: result.unwrap_or_else(|_| panic!("the model has no result {}", outcome.result)),
        sequence: outcome.sequence,
        balance: match &outcome.detail {
            Detail::Account(account) => account.balance.0,
            _ => 0,
        },
    }
}
