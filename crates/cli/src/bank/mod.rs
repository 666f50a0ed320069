//! The commands with which a bank calls the ledger.

mod account;
mod connection;
mod lookup;
mod transfer;
mod write;

pub use account::AccountCommand;
pub use connection::{BankConnection, ConnectionOptions};
pub use lookup::{LookupArguments, run_lookup};
pub use transfer::{TransferArguments, run_transfer};
