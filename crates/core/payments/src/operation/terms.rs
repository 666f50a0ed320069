//! The terms of a write: what a second write with its id must repeat to get the first outcome.

use std::fmt;

use heronfield_primitives::Digest;
use heronfield_primitives::compact::{BoundedList, Compact, FormatError, Output};

use super::{Command, Reference, Transfer};

/// Precedes a [`TermsDigest`] without fingerprints. No command has this tag or the next.
const DIGEST_TAG: u8 = 128;
const FINGERPRINTS_TAG: u8 = 129;
/// The largest number of fingerprints in a [`TermsDigest`].
pub const MAX_FINGERPRINTS: usize = 24;

/// A 32-bit hash of one attribute of a payment, such as its message id or its creditor.
pub type Fingerprint = [u8; 4];

/// A 64-bit digest of the terms of a payment that the ledger does not carry, such as its parties.
///
/// It may have fingerprints, against which the bank can later check single attributes. Those are
/// not terms: a write that differs only in them is a repeat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TermsDigest(Box<DigestContent>);

/// Boxed, so that a write without a digest stays small.
#[derive(Clone, Debug, PartialEq, Eq)]
struct DigestContent {
    value: [u8; 8],
    fingerprints: Option<BoundedList<Fingerprint, MAX_FINGERPRINTS>>,
}

impl TermsDigest {
    /// Hashes `fields`, each with its length. Pass an empty string for an absent field.
    pub fn hash_fields(fields: &[&str]) -> Self {
        let digest = Digest::compute_encoded("heronfield/terms", &fields);
        Self::from_bytes(digest.0.as_chunks().0[0])
    }

    /// Returns the digest `value`, without fingerprints.
    pub fn from_bytes(value: [u8; 8]) -> Self {
        Self(Box::new(DigestContent {
            value,
            fingerprints: None,
        }))
    }

    /// Returns the digest without its fingerprints.
    pub fn to_bytes(&self) -> [u8; 8] {
        self.0.value
    }

    /// Replaces the fingerprints.
    pub fn with_fingerprints(
        mut self,
        fingerprints: BoundedList<Fingerprint, MAX_FINGERPRINTS>,
    ) -> Self {
        self.0.fingerprints = Some(fingerprints);
        self
    }

    /// Returns the fingerprints, if any.
    pub fn get_fingerprints(&self) -> &[Fingerprint] {
        self.0.fingerprints.as_deref().unwrap_or_default()
    }

    /// Compares the digests, but not their fingerprints.
    pub fn has_same_terms(&self, other: &Self) -> bool {
        self.0.value == other.0.value
    }

    /// Encodes the optional prefix of a command. An absent digest takes no bytes.
    #[inline(always)]
    pub(crate) fn encode_prefix(digest: Option<&Self>, output: &mut impl Output) {
        if let Some(digest) = digest {
            digest.encode_into(output);
        }
    }

    /// Decodes the output of [`Self::encode_prefix`].
    #[inline(always)]
    pub(crate) fn decode_prefix(input: &mut &[u8]) -> Result<Option<Self>, FormatError> {
        match input {
            [DIGEST_TAG | FINGERPRINTS_TAG, ..] => Self::decode_from(input).map(Some),
            _ => Ok(None),
        }
    }
}

impl Compact<'_> for TermsDigest {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        match &self.0.fingerprints {
            None => DIGEST_TAG.encode_into(output),
            Some(fingerprints) => {
                FINGERPRINTS_TAG.encode_into(output);
                fingerprints.encode_into(output);
            }
        }
        self.0.value.encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        Ok(Self(Box::new(DigestContent {
            fingerprints: match u8::decode_from(input)? {
                DIGEST_TAG => None,
                FINGERPRINTS_TAG => Some(Compact::decode_from(input)?),
                tag => return FormatError::reject_value("tag of terms_digest", tag.into()),
            },
            value: Compact::decode_from(input)?,
        })))
    }
}

impl fmt::Display for TermsDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0.value))
    }
}

impl Command<'_> {
    /// Returns whether `other` repeats this command, rather than conflicting with it.
    ///
    /// Everything is a term, except the expiry and the approvals of a proposal, and a currency that
    /// only one of the commands names. Of an offer, only the transfer is. An offer repeats a transfer,
    /// as which it may have been recorded. A transfer never repeats an offer, which may not have settled.
    /// The same holds for a queued transfer.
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
            (Command::Transfer(first), Command::OfferPayment(second)) => {
                is_same_movement(first, &second.transfer)
            }
            (Command::Transfer(first), Command::QueueTransfer(second)) => {
                is_same_movement(first, &second.transfer)
            }
            (Command::QueueTransfer(first), Command::QueueTransfer(second)) => {
                is_same_movement(&first.transfer, &second.transfer)
            }
            (Command::OfferPayment(first), Command::OfferPayment(second)) => {
                is_same_movement(&first.transfer, &second.transfer)
            }
            (Command::ReturnPayment(first), Command::ReturnPayment(second)) => {
                is_same_movement(&first.transfer, &second.transfer)
                    && (first.original, first.attempt, first.reason)
                        == (second.original, second.attempt, second.reason)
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
            (_, Command::PostHoldInCurrency(posting)) => {
                self.has_same_core_terms(&posting.to_recorded_command())
            }
            (Command::PostHoldInCurrency(_), _) => other.has_same_core_terms(self),
            (TransferGroup(first), TransferGroup(second)) => first.legs == second.legs,
            (Govern(first), Govern(second)) => first.action == second.action,
            _ => self == other,
        }
    }

    pub(super) fn get_reference(&self) -> Option<&Reference<'_>> {
        match self {
            Self::CreateHold(hold) => Some(&hold.transfer.reference),
            Self::PostHold { reference, .. } => Some(reference),
            Self::PostHoldInCurrency(posting) => Some(&posting.reference),
            Self::TransferGroup(group) => Some(&group.reference),
            _ => Some(&self.get_payment_transfer()?.reference),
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
        && first
            .currency
            .zip(second.currency)
            .is_none_or(|(first, second)| first == second)
}
