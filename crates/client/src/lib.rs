//! The SDK of a member bank.

mod config;
mod error;
pub mod session;

pub use config::{BankConfig, ConfigError, ReplicaEndpoint};
pub use error::{ClientError, NotSent, OutcomeUnknown};
pub use session::{Limits, Session};
