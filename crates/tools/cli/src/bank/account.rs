//! `account`: a bank's accounts.

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use heronfield_console::Output;
use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::{AccountId, AccountState, Command, Currency, Detail, Operation};
use serde_json::json;

use super::ConnectionOptions;
use super::write::WriteOptions;

/// The subcommands of `account`.
#[derive(Debug, Subcommand)]
pub enum AccountCommand {
    /// Show the balance of an account
    #[command(
        after_help = "Example:\n  heronfield account get 1 --config network/bank-1/bank.toml"
    )]
    Get {
        /// The account, which must be the bank's
        #[arg(value_name = "ID")]
        account_id: AccountId,
        /// The bank's connection.
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// List the bank's accounts in the order of opening, closed ones included
    #[command(after_help = "Example:\n  heronfield account list --config bank.toml")]
    List(super::lists::ListOptions),
    /// Show the sum of the bank's balances in a currency; for a delegate, the balance of the issuance account
    #[command(after_help = "Example:\n  heronfield account position EUR --config bank.toml")]
    Position {
        /// The ISO 4217 code
        currency: Currency,
        /// The bank's connection.
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Open an account, with no balance and no credit limit
    #[command(
        after_help = "Example:\n  heronfield account open 5001 --currency EUR --config bank.toml"
    )]
    Open {
        /// The account and the bank's connection.
        #[command(flatten)]
        target: AccountWrite,
        /// The ISO 4217 code
        #[arg(long, value_name = "CODE")]
        currency: Currency,
    },
    /// Refuse an account's debits and credits, or only one kind; replaces an earlier block
    #[command(
        after_help = "Example:\n  heronfield account block 5001 --only debits --config bank.toml"
    )]
    Block {
        /// The account and the bank's connection.
        #[command(flatten)]
        target: AccountWrite,
        /// Block only this kind, and allow the other
        #[arg(long, value_name = "KIND", value_parser = ["debits", "credits"])]
        only: Option<String>,
    },
    /// Allow an account's debits and credits again
    #[command(after_help = "Example:\n  heronfield account unblock 5001 --config bank.toml")]
    Unblock(AccountWrite),
    /// Close an account that has no balance and no open hold, permanently
    #[command(after_help = "Example:\n  heronfield account close 5001 --config bank.toml")]
    Close(AccountWrite),
}

/// A write that concerns one account.
#[derive(Debug, Args)]
pub struct AccountWrite {
    /// The account
    #[arg(value_name = "ID")]
    account_id: AccountId,
    #[command(flatten)]
    options: WriteOptions,
}

impl AccountCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Get {
                account_id,
                connection,
            } => {
                let account = connection.open_connection()?.require_account(account_id)?;
                output.print_fields(&describe_account(&account))
            }
            Self::List(options) => super::lists::print_accounts(&options, output),
            Self::Position {
                currency,
                connection,
            } => print_position(&connection, currency, output),
            Self::Open {
                target:
                    AccountWrite {
                        account_id,
                        options,
                    },
                currency,
            } => options.execute_command(
                Command::OpenAccount {
                    account_id,
                    currency,
                },
                output,
            ),
            Self::Block { target, only } => target.set_blocks(
                only.as_deref() != Some("credits"),
                only.as_deref() != Some("debits"),
                output,
            ),
            Self::Unblock(target) => target.set_blocks(false, false, output),
            Self::Close(target) => target
                .options
                .execute_command(Command::CloseAccount(target.account_id), output),
        }
    }
}

impl AccountWrite {
    fn set_blocks(
        &self,
        is_debit_blocked: bool,
        is_credit_blocked: bool,
        output: &Output,
    ) -> Result<()> {
        let command = Command::SetAccountBlocks {
            account_id: self.account_id,
            is_debit_blocked,
            is_credit_blocked,
        };
        self.options.execute_command(command, output)
    }
}

pub(super) fn describe_account(account: &AccountState) -> serde_json::Value {
    let currency = account.currency;
    json!({
        "account_id": account.account_id,
        "currency": currency,
        "balance": account.balance.format_decimal(currency),
        "credit_limit": account.credit_limit.format_decimal(currency),
        "held": account.held.format_decimal(currency),
        "is_debit_blocked": account.is_debit_blocked,
        "is_credit_blocked": account.is_credit_blocked,
        "is_closed": account.is_closed,
    })
}

fn print_position(
    connection: &ConnectionOptions,
    currency: Currency,
    output: &Output,
) -> Result<()> {
    let outcome = connection
        .open_connection()?
        .execute_read(Operation::GetPosition(currency))?;
    let Detail::Position(minor_units) = outcome.detail else {
        bail!("position in {currency}: {}", outcome.result)
    };
    output.print_fields(
        &json!({ "currency": currency, "position": format_minor_units(minor_units, currency) }),
    )
}
