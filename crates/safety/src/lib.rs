//! The consensus key, the voting record and the voting rules.
//!
//! [`Signer`] is the only owner of the consensus key. It checks each statement against the rules,
//! updates the [`VotingRecord`] and *withholds* the statement. The signature does not exist yet: it
//! is computed inside [`PendingRecord::persist`], after the log has synced the record. No other
//! function returns a signature, so none can leave the process before its record is durable.
//!
//! Ed25519 is deterministic, so a statement that is signed again after a restart gives the same
//! bytes.

mod pending_record;
mod record;
mod signer;
mod verified;

#[cfg(test)]
mod tests;

pub use pending_record::{DurableLog, PendingRecord};
pub use record::VotingRecord;
pub use signer::{Anchor, RuleViolation, Signer};
pub use verified::{Proof, Verified};
