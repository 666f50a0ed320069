//! Sends [`RedatingTraffic`] through the SDK, beside the transfers of a chaos run.

use std::fmt::Write as _;
use std::fs::OpenOptions;
use std::io::Write as _;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use heronfield_checker::CallOperation;
use heronfield_client::{BankConfig, CallResult, Client};
use heronfield_ledger::OpeningAccount;
use heronfield_protocol::{
    AccountId, Amount, Command, Operation, OperationId, Reference, Timestamp, Transfer,
};
use heronfield_setup::cluster::ClusterDirectory;
use heronfield_workload::Random;
use heronfield_workload::redating::{Attempt, RedatingTraffic};

use crate::{ChaosCluster, LoadHandle};

const CALL_INTERVAL: Duration = Duration::from_millis(10);

/// One more client of a bank of the test network. Dropping it ends its thread.
pub struct RedatingLoad {
    stop_sender: mpsc::Sender<()>,
    /// Returns rows of `history.csv`.
    thread: JoinHandle<Result<String>>,
}

impl RedatingLoad {
    /// Starts transfers from `debit_account` to `credit_account`. If `transfer_load` verifies the
    /// balance of either, they must be equal, so that every transfer is recorded as a rejection.
    pub fn start_load(
        directory: &ClusterDirectory,
        transfer_load: &LoadHandle,
        (debit_account, credit_account): (OpeningAccount, AccountId),
        seed: u64,
    ) -> Result<Self> {
        let config =
            BankConfig::load_file(directory.get_bank_config_path(debit_account.bank_id.0))?;
        let mut sender = Sender {
            client: Client::connect_bank(&config)?,
            debit_account,
            start: transfer_load.get_start(),
            rows: String::new(),
        };
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::spawn(move || {
            let (mut traffic, mut random) = (RedatingTraffic::default(), Random::new(seed));
            while stop_receiver.recv_timeout(CALL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let now = Timestamp::read_clock();
                let transfer = CallOperation::Transfer {
                    id: random.draw_id(now),
                    debit_account: debit_account.account_id.0,
                    credit_account: credit_account.0,
                    amount: 1,
                };
                let resend = random
                    .draw_bool(0.9)
                    .then(|| traffic.draw_attempt(now, &mut random));
                let attempt = resend.flatten().unwrap_or(transfer.into());
                traffic.record_result(attempt, &sender.send_attempt(attempt, now)?);
            }
            Ok(sender.rows)
        });
        Ok(Self {
            stop_sender,
            thread,
        })
    }

    /// Ends this load and `transfer_load`, and appends the calls to the latter's `history_path`.
    pub fn finish_load(
        self,
        cluster: &mut ChaosCluster,
        transfer_load: &LoadHandle,
        history_path: &Path,
    ) -> Result<()> {
        drop(self.stop_sender);
        transfer_load.stop_load();
        cluster.wait_until(Duration::MAX, |_| {
            self.thread.is_finished() && transfer_load.is_finished()
        })?;
        let rows = self
            .thread
            .join()
            .unwrap_or_else(|payload| std::panic::resume_unwind(payload))?;
        Ok(OpenOptions::new()
            .append(true)
            .open(history_path)?
            .write_all(rows.as_bytes())?)
    }
}

struct Sender {
    client: Client,
    debit_account: OpeningAccount,
    /// Time 0 of `rows`.
    start: Instant,
    rows: String,
}

impl Sender {
    /// Executes `attempt` and adds its row. The first use of an id is dated `now`.
    fn send_attempt(&mut self, attempt: Attempt, now: Timestamp) -> Result<CallResult> {
        let CallOperation::Transfer {
            id,
            debit_account,
            credit_account,
            amount,
        } = attempt.call
        else {
            unreachable!("this load sends only transfers")
        };
        let (id, amount) = (OperationId::from_u128(id), Amount(amount));
        let command = Command::Transfer(Transfer {
            debit_account: AccountId(debit_account),
            credit_account: AccountId(credit_account),
            amount,
            currency: None,
            reference: Reference::default(),
        });
        let operations = attempt.build_operations(Operation::build_write(id, now, command));
        let (result_sender, result_receiver) = mpsc::channel();
        let invoke_us = self.start.elapsed().as_micros();
        self.client.submit_operations(&operations, move |results| {
            drop(result_sender.send(results[results.len() - 1].clone()));
        });
        let result = result_receiver.recv()?;
        let complete_us = self.start.elapsed().as_micros().to_string();
        let (complete_us, answer) = match result.as_ref().map_err(|error| error.get_result_code()) {
            Ok(outcome) => (
                complete_us,
                format!("{},{}", outcome.result, outcome.sequence),
            ),
            Err(Some(result)) => (complete_us, format!("{result},0")),
            Err(None) => (String::new(), ",".to_owned()),
        };
        let (bank_id, amount) = (
            self.debit_account.bank_id,
            amount.format_decimal(self.debit_account.currency),
        );
        writeln!(
            self.rows,
            "{invoke_us},{complete_us},{bank_id},transfer,{id},{debit_account},{credit_account},{amount},{answer},"
        )?;
        Ok(result)
    }
}
