//! `transfer`: one transfer.

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_protocol::{AccountId, Amount, Command, Currency, ResultCode, Transfer};

use super::BankConnection;
use super::write::{FailedRead, ReferenceOption, WriteOptions};

/// The arguments of `transfer` and `hold create`.
#[derive(Debug, Args)]
pub struct TransferArguments {
    /// The account to debit, which must be the bank's
    #[arg(long, value_name = "ID")]
    from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ID")]
    to: AccountId,
    /// The amount in major units, such as 12.50
    #[arg(long, allow_negative_numbers = true)]
    amount: String,
    /// The ISO 4217 code of the amount [default: that of the debit account]
    #[arg(long, value_name = "CODE")]
    currency: Option<Currency>,
    #[command(flatten)]
    reference: ReferenceOption,
    #[command(flatten)]
    pub(super) options: WriteOptions,
}

/// Sends one transfer and prints its outcome.
pub fn run_transfer(arguments: &TransferArguments, output: &Output) -> Result<()> {
    arguments.execute_command(Command::Transfer, output)
}

impl TransferArguments {
    /// Executes the command that `build_command` makes of the transfer.
    pub(super) fn execute_command<'a>(
        &'a self,
        build_command: impl FnOnce(Transfer<'a>) -> Command<'a>,
        output: &Output,
    ) -> Result<()> {
        let reference = self.reference.parse_reference()?;
        let build_command = |connection: &BankConnection| {
            let currency = match self.currency {
                Some(currency) => currency,
                None => read_currency(connection, self.from)?,
            };
            let amount = Amount::parse_decimal(&self.amount, currency)?;
            ensure!(amount.0 > 0, "amount {:?} is not positive", self.amount);
            let transfer = Transfer {
                debit_account: self.from,
                credit_account: self.to,
                amount,
                // The ledger checks this, so the amount is never applied with another number of decimals.
                currency: Some(currency),
                reference,
            };
            Ok(build_command(transfer))
        };
        self.options.execute_after_reads(build_command, output)
    }
}

fn read_currency(connection: &BankConnection, account_id: AccountId) -> Result<Currency> {
    match connection
        .read_account(account_id)
        .context(FailedRead(None))?
    {
        Ok(account) => Ok(account.currency),
        // Any currency will do: the transfer is sent so that its rejection is recorded and final.
        Err(ResultCode::UnknownAccount) => Ok(Currency::EUR),
        Err(result) => Err(connection
            .describe_refused_read(account_id, result)
            .context(FailedRead(Some(result)))),
    }
}
