//! The unit of a replica's limits on sessions, request rate and credit.

use crate::{BankId, PublicKey};

/// A bank with all its keys, or one operator. The operators share a bank id, but do not trust each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Principal {
    /// The bank, or [`BankId::OPERATORS`].
    pub bank_id: BankId,
    /// The first bytes of an operator's key, and zeros for a bank.
    key_prefix: [u8; 12],
}

impl Principal {
    /// Returns the principal of a connection of `bank_id` that has proven `public_key`.
    pub fn new(bank_id: BankId, public_key: &PublicKey) -> Self {
        let key_prefix = match bank_id {
            BankId::OPERATORS => std::array::from_fn(|index| public_key.0[index]),
            _ => [0; 12],
        };
        Self {
            bank_id,
            key_prefix,
        }
    }
}
