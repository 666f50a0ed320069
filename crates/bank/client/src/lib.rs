//! The SDK of a member bank.
//!
//! A [`Client`] batches and signs operations, sends them to the replicas and reports an outcome
//! once f+1 replicas agree on it. An outcome is final. An error is never a rejection: submit the
//! same operation again, with the same [`WriteId`], and it takes effect at most once.
//!
//! ```no_run
//! use heronfield_client::{BankConfig, Client, WriteId};
//! use heronfield_protocol::{AccountId, Amount, Command, Reference, Transfer};
//!
//! # async fn run_example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect_bank(&BankConfig::load_file("network/bank-1/bank.toml")?)?;
//! let operation = WriteId::generate_unique().build_write(Command::Transfer(Transfer {
//!     debit_account: AccountId(1),
//!     credit_account: AccountId(2),
//!     amount: Amount(1250),
//!     currency: None,
//!     reference: Reference::new("invoice 2291")?,
//! }));
//! match client.execute_operation(operation).await {
//!     Ok(outcome) => println!("{} at sequence {}", outcome.result, outcome.sequence),
//!     Err(error) => println!("retry with the same id: {error}"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! The replicas refuse a used id under any `created_at` for seven days. Once its record has left their state,
//! the client reads the first outcome from their archives.
//!
//! [`Client::open_statement`], [`Client::open_feed`] and [`Client::get_receipt`] read the history.
//! [`payments`] carries a customer's payment with its details, and the receiver's answer, return and recall.
//! [`ClientPool`] shares network threads among many banks. [`Session`] is the same logic without
//! I/O, for simulation or another runtime.

mod archive_policy;
mod background;
mod batch;
mod client;
mod config;
mod epoch_follower;
mod error;
mod governance;
mod in_order;
mod network_thread;
pub mod payments;
mod pool;
mod query;
mod retry;
pub mod session;
mod targets;
mod timeout;
mod used_ids;
mod write_id;

pub use client::Client;
pub use config::{BankConfig, ConfigError, CsvSettings, ReplicaEndpoint};
pub use error::{CallResult, ClientError, NotSent, OutcomeUnknown, get_result_code};
pub use governance::{EpochTimeout, ProposalRefusal};
pub use heronfield_membership::{ChangeRefusal, OutageAllowance};
pub use heronfield_signer::{Pkcs11Settings, RejectedPin, Signer, SigningDevice};
pub use pool::ClientPool;
pub use query::{
    Balances, Feed, Lineage, ListPage, PageReader, PolledPage, QueryError, Statement,
    StatementEntry, get_record_index,
};
pub use session::{Limits, Session};
pub use write_id::{MissingCreatedAt, WriteId, generate_undated_id};
