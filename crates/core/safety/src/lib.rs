//! The consensus key, the voting record and the voting rules.
//!
//! [`Signer`] owns the consensus key of a running replica. It checks each statement against the rules,
//! updates the [`VotingRecord`] and *withholds* the statement. The signature does not exist yet: it
//! is computed inside [`PendingRecord::persist_and_sign`], after the log has synced the record. No other
//! function returns a signature, so none can leave the process before its record is durable.
//!
//! Ed25519 is deterministic, so a statement that is signed again after a restart gives the same
//! bytes.
//!
//! While the replica is stopped, [`ResetSigner`] takes its place for a view reset, under the same
//! rule: it signs only after the sync.

mod compat;
mod epochs;
mod first_use;
mod pending_record;
mod record;
mod signer;
mod verified;
mod view_reset;
mod vote;

#[cfg(test)]
mod tests;

pub use epochs::EpochRefusal;
pub use first_use::FirstUseClaim;
pub use pending_record::{DurableLog, PendingRecord};
pub use record::VotingRecord;
pub use signer::{Anchor, RuleViolation, Signer};
pub use verified::{Proof, Verified};
pub use view_reset::{ResetApproval, ResetRefusal, ResetSigner};
pub use vote::Vote;
