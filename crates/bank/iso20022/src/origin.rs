//! The *origin* of a payment: its message type and its debtor agent.
//!
//! The ledger stores it before the fingerprints of the payment's elements, so its encoding is part of the format.
//! Writes of releases before 0.4 have none.

use heronfield_protocol::operation::{Fingerprint, MAX_FINGERPRINTS};
use heronfield_protocol::{Bic, Digest, StoredWrite, TermsDigest};

use super::IsoError;
use super::fields::Fields;
use super::party::{Agent, find_agent};

/// The first three bytes of an encoded origin. The fourth has the flags.
const ORIGIN_PREFIX: [u8; 3] = *b"HF4";
/// It precedes the branch code of the debtor agent. Release 0.4 takes both for fingerprints of elements.
const BRANCH_PREFIX: Fingerprint = *b"HF5B";
/// The branch code of a BIC with eight characters.
const HEAD_OFFICE: [u8; 3] = *b"XXX";
/// The most fingerprints of a payment. Its markers add two.
const MAX_PAYMENT_FINGERPRINTS: usize = MAX_FINGERPRINTS - 2;
const CUSTOMER_FLAG: u8 = 1;
const INDIRECT_FLAG: u8 = 2;
const BIC_FLAG: u8 = 4;
const MEMBER_ID_FLAG: u8 = 8;

/// The hash of the BIC of an agent's institution, or else of its `MmbId`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct AgentKey {
    pub(super) is_bic: bool,
    pub(super) hash: Fingerprint,
    /// The last three characters of the BIC. A stored key may lack them.
    pub(super) branch: Option<[u8; 3]>,
}

impl AgentKey {
    pub(super) fn hash_identifier(is_bic: bool, identifier: &str) -> Self {
        let digest = Digest::hash_bytes("heronfield/agent-key", identifier.as_bytes());
        Self {
            is_bic,
            hash: digest.0.as_chunks().0[0],
            branch: None,
        }
    }

    pub(super) fn hash_bic(bic: Bic) -> Self {
        Self {
            branch: bic.to_string().as_bytes().last_chunk().copied(),
            ..Self::hash_identifier(true, &bic.to_institution().to_string())
        }
    }

    pub(super) fn has_same_institution(self, other: Self) -> bool {
        (self.is_bic, self.hash) == (other.is_bic, other.hash)
    }

    /// Returns whether the BIC is known to have a branch code other than `XXX`.
    pub(super) fn has_branch(self) -> bool {
        self.branch.is_some_and(|branch| branch != HEAD_OFFICE)
    }

    /// Returns whether the keys have one identifier, apart from a branch code that one of them lacks.
    pub(super) fn is_same_agent(first: Option<Self>, second: Option<Self>) -> bool {
        first.zip(second).is_some_and(|(first, second)| {
            first.has_same_institution(second)
                && first
                    .branch
                    .zip(second.branch)
                    .is_none_or(|(first, second)| first == second)
        })
    }

    /// Returns whether the keys are known to name different agents. A BIC and a `MmbId` may name the same one.
    pub(super) fn is_other_agent(first: Option<Self>, second: Option<Self>) -> bool {
        first
            .zip(second)
            .is_some_and(|(first, second)| first.is_bic == second.is_bic)
            && !Self::is_same_agent(first, second)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Origin {
    /// Whether the message is a pacs.008 or pain.001, and not a pacs.009.
    pub(super) is_customer_payment: bool,
    /// Whether `InstgAgt` sends the payment for another debtor agent.
    pub(super) is_indirect: bool,
    pub(super) debtor_agent: Option<AgentKey>,
}

impl Origin {
    pub(super) fn read_fields(
        fields: Fields,
        header: Fields,
        message_name: &str,
    ) -> Result<Self, IsoError> {
        let get_key = |agent: Agent| agent.key;
        let instructing_agent = find_agent(&[fields, header], &["InstgAgt"])?.and_then(get_key);
        let debtor_agent = find_agent(&[fields], &["DbtrAgt", "Dbtr"])?.and_then(get_key);
        Ok(Self {
            is_customer_payment: !message_name.starts_with("pacs.009"),
            is_indirect: instructing_agent.is_some() && instructing_agent != debtor_agent,
            debtor_agent,
        })
    }

    /// Returns the fingerprints that precede those of `element_count` elements.
    pub(super) fn encode_fingerprints(
        self,
        element_count: usize,
    ) -> impl Iterator<Item = Fingerprint> {
        let agent_flag = self.debtor_agent.map_or(0, |key| match key.is_bic {
            true => BIC_FLAG,
            false => MEMBER_ID_FLAG,
        });
        let flags = (u8::from(self.is_customer_payment) * CUSTOMER_FLAG)
            | (u8::from(self.is_indirect) * INDIRECT_FLAG)
            | agent_flag;
        let [first, second, third] = ORIGIN_PREFIX;
        let branch = self
            .debtor_agent
            .filter(|key| {
                (self.is_indirect || key.has_branch())
                    && element_count + 4 <= MAX_PAYMENT_FINGERPRINTS
            })
            .and_then(|key| key.branch)
            .map(|[first, second, third]| [BRANCH_PREFIX, [first, second, third, 0]]);
        std::iter::once([first, second, third, flags])
            .chain(self.debtor_agent.map(|key| key.hash))
            .chain(branch.into_iter().flatten())
    }

    /// Splits the fingerprints of `digest` into its origin and those of the payment's elements.
    pub(super) fn split_fingerprints(digest: &TermsDigest) -> (Option<Self>, &[Fingerprint]) {
        let fingerprints = digest.get_fingerprints();
        let (flags, rest) = match fingerprints {
            [[prefix @ .., flags], rest @ ..] if *prefix == ORIGIN_PREFIX => (flags, rest),
            _ => return (None, fingerprints),
        };
        let (debtor_agent, elements) = match (flags & !(CUSTOMER_FLAG | INDIRECT_FLAG), rest) {
            (0, elements) => (None, elements),
            (flag @ (BIC_FLAG | MEMBER_ID_FLAG), &[hash, ref elements @ ..]) => {
                let is_bic = flag == BIC_FLAG;
                let (branch, elements) = match elements {
                    &[BRANCH_PREFIX, [branch @ .., _], ref elements @ ..] => {
                        (Some(branch), elements)
                    }
                    elements => (None, elements),
                };
                (
                    Some(AgentKey {
                        is_bic,
                        hash,
                        branch,
                    }),
                    elements,
                )
            }
            _ => return (None, fingerprints),
        };
        let origin = Self {
            is_customer_payment: flags & CUSTOMER_FLAG != 0,
            is_indirect: flags & INDIRECT_FLAG != 0,
            debtor_agent,
        };
        (Some(origin), elements)
    }

    pub(super) fn from_digest(digest: Option<&TermsDigest>) -> Option<Self> {
        Self::split_fingerprints(digest?).0
    }

    pub(super) fn from_write(write: &StoredWrite) -> Option<Self> {
        Self::from_digest(write.terms_digest.as_ref())
    }

    /// Returns whether different agents have assigned the ids of the two payments. The bank's own BIC may change
    /// between two renderings of one payment, so one of them must be indirect.
    pub(super) fn has_other_id_space(self, other: Self) -> bool {
        (self.is_indirect || other.is_indirect)
            && AgentKey::is_other_agent(self.debtor_agent, other.debtor_agent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_each_origin_and_keep_its_encoding_stable() {
        let keys = [true, false].map(|is_bic| Some(AgentKey::hash_identifier(is_bic, "7")));
        let branch_key = Some(AgentKey::hash_bic("AAAADEF1M01".parse().unwrap()));
        for (debtor_agent, flags) in [(None, 3), (branch_key, 7), (keys[0], 7), (keys[1], 11)] {
            let origin = Origin {
                is_customer_payment: true,
                is_indirect: true,
                debtor_agent,
            };
            let fingerprints = Vec::from_iter(origin.encode_fingerprints(1).chain([[9; 4]]));
            assert_eq!(fingerprints[0], [b'H', b'F', b'4', flags]);
            let digest =
                TermsDigest::hash_fields(&[]).with_fingerprints(fingerprints.try_into().unwrap());
            assert_eq!(
                Origin::split_fingerprints(&digest),
                (Some(origin), &[[9; 4]][..])
            );
        }
    }
}
