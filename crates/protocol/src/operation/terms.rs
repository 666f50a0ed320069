//! The terms of a write: what a second write with its id must repeat to get the first outcome.

use std::fmt;
use std::num::NonZeroU64;

use super::{Command, Reference, Transfer};
use crate::Digest;
use crate::compact::{Compact, FormatError, Output};

/// Precedes a [`TermsDigest`] in front of a command. No command has this tag.
const PREFIX_TAG: u8 = 128;

/// A 64-bit digest of the terms of a payment that the ledger does not carry, such as its parties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TermsDigest(NonZeroU64);

impl TermsDigest {
    /// Hashes `fields`, each with its length. Pass an empty string for an absent field.
    pub fn hash_fields(fields: &[&str]) -> Self {
        let digest = Digest::compute_encoded("heronfield/terms", &fields);
        let value = u64::from_le_bytes(digest.0.as_chunks().0[0]);
        Self(NonZeroU64::new(value).unwrap_or(NonZeroU64::MIN))
    }

    /// Encodes the optional prefix of a command. An absent digest takes no bytes.
    #[inline(always)]
    pub(crate) fn encode_prefix(digest: Option<Self>, output: &mut impl Output) {
        if let Some(digest) = digest {
            PREFIX_TAG.encode_into(output);
            digest.encode_into(output);
        }
    }

    /// Decodes the output of [`Self::encode_prefix`].
    #[inline(always)]
    pub(crate) fn decode_prefix(input: &mut &[u8]) -> Result<Option<Self>, FormatError> {
        let [PREFIX_TAG, rest @ ..] = *input else {
            return Ok(None);
        };
        *input = rest;
        Self::decode_from(input).map(Some)
    }
}

impl Compact<'_> for TermsDigest {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        self.0.get().to_le_bytes().encode_into(output);
    }

    #[inline(always)]
    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        match NonZeroU64::new(u64::from_le_bytes(Compact::decode_from(input)?)) {
            Some(value) => Ok(Self(value)),
            None => FormatError::reject_value("terms_digest", 0),
        }
    }
}

impl fmt::Display for TermsDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0.get().to_le_bytes()))
    }
}

impl Command<'_> {
    /// Returns whether `other` repeats this command, rather than conflicting with it.
    ///
    /// Everything is a term, except the expiry and the approvals of a proposal, and a currency that
    /// only one of the commands names.
    pub fn has_same_terms(&self, other: &Command<'_>) -> bool {
        self.has_same_core_terms(other)
            && self.get_reference() == other.get_reference()
            && self.get_hold_timeout() == other.get_hold_timeout()
    }

    /// Like [`Self::has_same_terms`], but ignores references and timeouts, as rules version 1 does.
    pub fn has_same_core_terms(&self, other: &Command<'_>) -> bool {
        use Command::{CreateHold, Govern, PostHold, TransferGroup};
        match (self, other) {
            (Command::Transfer(first), Command::Transfer(second)) => {
                is_same_movement(first, second)
            }
            (CreateHold(first), CreateHold(second)) => {
                is_same_movement(&first.transfer, &second.transfer)
                    && first.group_digest == second.group_digest
            }
            (
                PostHold {
                    hold_id, amount, ..
                },
                PostHold {
                    hold_id: other_id,
                    amount: other_amount,
                    ..
                },
            ) => (hold_id, amount) == (other_id, other_amount),
            (TransferGroup(first), TransferGroup(second)) => first.legs == second.legs,
            (Govern(first), Govern(second)) => first.action == second.action,
            _ => self == other,
        }
    }

    fn get_reference(&self) -> Option<&Reference<'_>> {
        match self {
            Self::Transfer(transfer) => Some(&transfer.reference),
            Self::CreateHold(hold) => Some(&hold.transfer.reference),
            Self::PostHold { reference, .. } => Some(reference),
            Self::TransferGroup(group) => Some(&group.reference),
            _ => None,
        }
    }

    fn get_hold_timeout(&self) -> Option<u64> {
        match self {
            Self::CreateHold(hold) => Some(hold.timeout_us),
            _ => None,
        }
    }
}

fn is_same_movement(first: &Transfer<'_>, second: &Transfer<'_>) -> bool {
    (first.debit_account, first.credit_account, first.amount)
        == (second.debit_account, second.credit_account, second.amount)
        && is_equal_or_absent(first.currency, second.currency)
}

/// Compares an optional term, which conflicts only if both writes state it.
pub(crate) fn is_equal_or_absent<T: PartialEq>(first: Option<T>, second: Option<T>) -> bool {
    (first.zip(second)).is_none_or(|(first, second)| first == second)
}
