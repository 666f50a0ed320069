//! A blocking client for commands that make a few calls.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use heronfield_client::{BankConfig, Client, ClientError, ClientPool, ConfigError, Limits, Signer};
use heronfield_console::parsers::parse_seconds;
use heronfield_console::progress::start_spinner;
use heronfield_protocol::{
    AccountId, AccountState, Detail, Genesis, Operation, OperationId, Outcome, ResultCode,
};

/// How a command reaches the ledger.
#[derive(Debug, Args)]
pub struct ConnectionOptions {
    /// The bank's bank.toml
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// How long to wait for matching replies
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    timeout: Duration,
}

impl ConnectionOptions {
    /// Reads the configuration and starts to dial the replicas.
    pub fn open_connection(&self) -> Result<BankConnection> {
        let limits = self.build_limits();
        let connect_bank = |config: &BankConfig| -> Result<Client, ConfigError> {
            let pool = ClientPool::start_threads(Genesis::read_file(&config.genesis_file)?, 1)?;
            let key = Signer::open_with_timeout(&config.key_file, self.timeout)?;
            pool.connect_with_signer(config, limits, key)
        };
        let client = connect_bank(&BankConfig::load_file(&self.config)?)?;
        Ok(BankConnection { client })
    }

    /// Like [`Self::open_connection`], for a service, whose short timeout must not shorten the login to its HSM.
    pub fn connect_service(&self) -> Result<Client> {
        let config = BankConfig::load_file(&self.config)?;
        Ok(Client::connect_with_limits(&config, self.build_limits())?)
    }

    fn build_limits(&self) -> Limits {
        Limits {
            timeout: self.timeout,
            ..Limits::default()
        }
    }
}

/// One bank's connections to every replica.
pub struct BankConnection {
    /// The asynchronous client.
    pub client: Client,
}

impl BankConnection {
    /// Executes `operation`. An error wraps a [`ClientError`] and names the unreachable replicas.
    pub fn execute_operation(&self, operation: Operation<'_>) -> Result<Outcome> {
        let _spinner = start_spinner("Waiting for matching replies");
        pollster::block_on(self.client.execute_operation(operation))
            .map_err(|error| self.explain_error(error))
    }

    /// Executes a read. It has no effect, so an indeterminate result is an outcome like any other,
    /// and a timeout is not reported as an unknown outcome.
    pub fn execute_read(&self, operation: Operation<'_>) -> Result<Outcome> {
        self.execute_operation(operation)
            .or_else(|error| match find_result_code(&error) {
                Some(result) => Ok(Outcome::new(result, 0)),
                None => bail!("cannot read from the ledger: {error:#}"),
            })
    }

    /// Returns `first_result` of the write `id`, but replaces `offered` and `queued` with how the payment has ended, if it has.
    pub fn read_current_result(
        &self,
        id: OperationId,
        first_result: ResultCode,
    ) -> Result<ResultCode> {
        let _spinner = start_spinner("Waiting for matching replies");
        Ok(pollster::block_on(
            self.client.read_current_result(id, first_result),
        )?)
    }

    /// Reads one of the bank's accounts. Returns the ledger's result if it refuses the read.
    pub fn read_account(&self, account_id: AccountId) -> Result<Result<AccountState, ResultCode>> {
        Ok(
            match self.execute_read(Operation::GetAccount(account_id))? {
                Outcome {
                    detail: Detail::Account(account),
                    ..
                } => Ok(account),
                outcome => Err(outcome.result),
            },
        )
    }

    /// Like [`Self::read_account`], but a refused read is an error.
    pub fn require_account(&self, account_id: AccountId) -> Result<AccountState> {
        self.read_account(account_id)?
            .map_err(|result| self.describe_refused_read(account_id, result))
    }

    /// Builds the error for a read of `account_id` that the ledger answered with `result`.
    pub fn describe_refused_read(
        &self,
        account_id: AccountId,
        result: ResultCode,
    ) -> anyhow::Error {
        let bank_id = self.client.get_bank_id();
        match result {
            ResultCode::Unauthorized => anyhow::anyhow!(
                "unauthorized: account {account_id} does not belong to bank {bank_id}, or the key is not that bank's"
            ),
            result => anyhow::anyhow!("account {account_id}: {result}"),
        }
    }

    fn explain_error(&self, error: ClientError) -> anyhow::Error {
        let connection_errors = self.client.list_connection_errors();
        match (error.get_result_code(), connection_errors.first()) {
            (None, Some((index, reason))) => anyhow::Error::new(error).context(format!(
                "{} replicas are unreachable (replica {index}: {reason})",
                connection_errors.len()
            )),
            _ => error.into(),
        }
    }
}

/// Returns the indeterminate result, such as `too_old`, that caused `error`.
pub(super) fn find_result_code(error: &anyhow::Error) -> Option<ResultCode> {
    error.downcast_ref::<ClientError>()?.get_result_code()
}
