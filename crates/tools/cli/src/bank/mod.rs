//! The commands with which a bank calls the ledger.

mod account;
mod connection;
mod day_statement;
mod details;
mod feed;
mod group;
mod hold;
mod inbox;
mod lists;
mod lookup;
mod membership;
mod payment;
mod payment_key;
mod queue;
mod receipt;
mod scheme;
mod statement;
mod transfer;
mod write;

pub use account::AccountCommand;
pub use connection::{BankConnection, ConnectionOptions};
pub use day_statement::{DayStatementArguments, run_day_statement};
pub use feed::{FeedArguments, run_feed};
pub use group::{GroupArguments, run_transfer_group};
pub use hold::HoldCommand;
pub use inbox::{InboxArguments, run_inbox};
pub use lookup::{LookupArguments, run_lookup};
pub use membership::BankCommand;
pub use payment::PaymentCommand;
pub use queue::QueueCommand;
pub use receipt::ReceiptCommand;
pub use scheme::SchemeCommand;
pub use statement::{StatementArguments, run_statement};
pub use transfer::{SendArguments, TransferArguments, run_transfer};
pub(crate) use write::execute_write;
