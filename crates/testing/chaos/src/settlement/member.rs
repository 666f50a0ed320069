//! An SDK client that repeats each call until the ledger answers, and records the answer.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use heronfield_client::{BankConfig, CallResult, Client, Limits};
use heronfield_protocol::{
    AccountId, BankId, Command, Currency, Operation, Outcome, PublicKey, ResultCode, SigningKey,
    Write,
};
use pollster::block_on;

/// Shorter than a view change, so that callers repeat writes whose outcome is unknown.
const SDK_TIMEOUT: Duration = Duration::from_millis(700);
/// The limit on all attempts of one call.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(90);

/// One operation with the ledger's answer.
pub struct AnsweredCall {
    pub bank_id: BankId,
    pub public_key: PublicKey,
    pub invoked_at: Instant,
    pub completed_at: Instant,
    pub operation: Operation<'static>,
    /// An error is an indeterminate result, which the SDK reports without a sequence.
    pub answer: Result<Outcome, ResultCode>,
}

impl AnsweredCall {
    pub fn get_write(&self) -> Option<&Write<'static>> {
        match &self.operation {
            Operation::Write(write) => Some(write),
            _ => None,
        }
    }

    /// Returns the write and its outcome, if the ledger has recorded it.
    pub fn get_recorded_write(&self) -> Option<(&Write<'static>, &Outcome)> {
        let outcome = self.answer.as_ref().ok();
        self.get_write()
            .zip(outcome.filter(|outcome| outcome.result.is_recorded()))
    }

    /// Returns the owner, the id and the currency of the account that this call has opened.
    pub fn get_opened_account(&self) -> Option<(BankId, AccountId, Currency)> {
        let (write, outcome) = self.get_recorded_write()?;
        match write.command {
            Command::OpenAccount {
                account_id,
                currency,
            } if outcome.result == ResultCode::Ok => Some((self.bank_id, account_id, currency)),
            _ => None,
        }
    }
}

/// A bank, or one operator.
#[derive(Clone)]
pub struct Member {
    pub client: Client,
    /// Has the default timeout. With the short one alone, a cluster whose every answer takes longer would seem to give none.
    pub retry_client: Client,
    pub public_key: PublicKey,
}

impl Member {
    pub fn connect_client(config: &BankConfig) -> Result<Self> {
        let limits = Limits {
            timeout: SDK_TIMEOUT,
            ..Limits::default()
        };
        Ok(Self {
            // The model checks the ledger's answers to exactly these operations.
            client: Client::connect_with_limits(config, limits)?,
            retry_client: Client::connect_bank(config)?,
            public_key: SigningKey::read_file(&config.key_file)?.get_public_key(),
        })
    }

    /// Executes `operations`, and then looks up each write, which yields its block time.
    pub fn execute_with_lookups(
        &self,
        operations: Vec<Operation<'static>>,
    ) -> Result<Vec<AnsweredCall>> {
        let mut calls = self.execute_until_answered(operations, |client, pending| {
            block_on(client.execute_batch_verbatim(pending))
        })?;
        let writes = calls.iter().filter_map(AnsweredCall::get_write);
        let lookups =
            writes.map(|&Write { id, created_at, .. }| Operation::GetTransfer { id, created_at });
        // `execute_batch` would need three round trips within the timeout for the look-up of each refused write.
        calls.extend(
            self.execute_until_answered(lookups.collect(), |client, pending| {
                block_on(client.execute_submission(pending, None))
            })?,
        );
        Ok(calls)
    }

    fn execute_until_answered(
        &self,
        mut pending: Vec<Operation<'static>>,
        send_operations: impl Fn(&Client, &[Operation<'static>]) -> Vec<CallResult>,
    ) -> Result<Vec<AnsweredCall>> {
        let (bank_id, invoked_at) = (self.client.get_bank_id(), Instant::now());
        let mut calls = Vec::new();
        while !pending.is_empty() {
            ensure!(
                invoked_at.elapsed() < CALL_TIMEOUT,
                "bank {bank_id} got no answer to {pending:?} within {CALL_TIMEOUT:?}"
            );
            let client = match invoked_at.elapsed() < 2 * SDK_TIMEOUT {
                true => &self.client,
                false => &self.retry_client,
            };
            let results = send_operations(client, &pending);
            for (operation, result) in std::mem::take(&mut pending).into_iter().zip(results) {
                match extract_answer(result) {
                    None => pending.push(operation),
                    Some(answer) => calls.push(AnsweredCall {
                        bank_id,
                        public_key: self.public_key,
                        invoked_at,
                        completed_at: Instant::now(),
                        operation,
                        answer,
                    }),
                }
            }
        }
        Ok(calls)
    }
}

/// Returns `None` if the operation must be sent again.
fn extract_answer(result: CallResult) -> Option<Result<Outcome, ResultCode>> {
    match result.map_err(|error| error.get_result_code()) {
        Ok(outcome) => Some(Ok(outcome)),
        Err(None | Some(ResultCode::Throttled)) => None,
        Err(Some(result)) => Some(Err(result)),
    }
}
