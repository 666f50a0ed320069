//! `account`: a bank's accounts.

use anyhow::Result;
use clap::Subcommand;
use heronfield_protocol::{AccountId, AccountState};
use serde_json::json;

use super::ConnectionOptions;
use crate::Output;

/// The subcommands of `account`.
#[derive(Debug, Subcommand)]
#[allow(
    missing_docs,
    reason = "a doc comment on a flattened field has no effect"
)]
pub enum AccountCommand {
    /// Show the balance of an account
    #[command(
        after_help = "Example:\n  heronfield account get 1 --config network/bank-1/bank.toml"
    )]
    Get {
        /// The account, which must be the bank's
        #[arg(value_name = "ID")]
        account_id: AccountId,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

impl AccountCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Get {
                account_id,
                connection,
            } => print_account(
                connection.open_connection()?.require_account(account_id)?,
                output,
            ),
        }
    }
}

fn print_account(account: AccountState, output: &Output) -> Result<()> {
    let currency = account.currency;
    output.print_fields(&json!({
        "account_id": account.account_id,
        "currency": currency,
        "balance": account.balance.format_decimal(currency),
        "credit_limit": account.credit_limit.format_decimal(currency),
        "held": account.held.format_decimal(currency),
        "is_debit_blocked": account.is_debit_blocked,
        "is_credit_blocked": account.is_credit_blocked,
        "is_closed": account.is_closed,
    }))
}
