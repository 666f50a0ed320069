//! `transfer`: one transfer.

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_protocol::{AccountId, Amount, Command, Currency, Reference, ResultCode, Transfer};

use super::BankConnection;
use super::details::PaymentOptions;
use super::queue::QueueOptions;
use super::write::{FailedRead, MissingCurrency, ReferenceOption, WriteOptions};

/// What `transfer` and `hold create` share.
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

/// The arguments of `transfer`.
#[derive(Debug, Args)]
pub struct SendArguments {
    #[command(flatten)]
    transfer: TransferArguments,
    #[command(flatten)]
    payment: PaymentOptions,
    #[command(flatten)]
    queue: QueueOptions,
}

/// Sends one transfer and prints its outcome.
pub fn run_transfer(
    SendArguments {
        transfer,
        payment,
        queue,
    }: &SendArguments,
    output: &Output,
) -> Result<()> {
    let Some(name) = payment.to_bank else {
        queue.check_times()?;
        return transfer.execute_command(|transfer| queue.build_command(transfer), output);
    };
    let (reference, details) = (
        transfer.reference.parse_reference()?,
        payment.encode_details()?,
    );
    let build_write = |connection: &BankConnection, write_id| {
        let terms = (
            write_id,
            transfer.build_transfer(connection, reference)?,
            details.as_deref(),
        );
        payment.prepare_payment(connection, name, terms)
    };
    transfer
        .options
        .execute_write_after_reads(build_write, output)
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
            self.build_transfer(connection, reference)
                .map(build_command)
        };
        self.options.execute_after_reads(build_command, output)
    }

    fn build_transfer<'a>(
        &self,
        connection: &BankConnection,
        reference: Reference<'a>,
    ) -> Result<Transfer<'a>> {
        let currency = match self.currency {
            Some(currency) => currency,
            None => read_currency(connection, self.from)?,
        };
        let amount = Amount::parse_decimal(&self.amount, currency)?;
        ensure!(amount.0 > 0, "amount {:?} is not positive", self.amount);
        Ok(Transfer {
            debit_account: self.from,
            credit_account: self.to,
            amount,
            // The ledger checks this, so the amount is never applied with another number of decimals.
            currency: Some(currency),
            reference,
        })
    }
}

fn read_currency(connection: &BankConnection, account_id: AccountId) -> Result<Currency> {
    match connection
        .read_account(account_id)
        .context(FailedRead(None))?
    {
        Ok(account) => Ok(account.currency),
        Err(result @ ResultCode::UnknownAccount) => {
            let subject_id = account_id.to_string();
            Err(MissingCurrency { result, subject_id }.into())
        }
        Err(result) => Err(connection
            .describe_refused_read(account_id, result)
            .context(FailedRead(Some(result)))),
    }
}
