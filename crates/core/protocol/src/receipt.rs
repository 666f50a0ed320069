//! Transferable proof that a record is in the ledger.
//!
//! A receipt holds one record and otherwise only hashes and counts, so it reveals no balance and
//! nothing about another record.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::compact::{Compact, FormatError};
use crate::merkle::{MerklePath, compute_height, hash_leaf};
use crate::{
    CertificateError, Committee, DecodeError, EncodedReceipt, Epoch, EpochProof, EpochProofError,
    Parameters, Record, StableCertificate, StateSummary, SupportedVersion, decode_value,
    encode_value,
};

/// Why a receipt proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    /// A quorum of this cluster did not sign the checkpoint.
    #[error("the receipt's certificate is not valid for this genesis file: {0}")]
    Certificate(#[from] CertificateError),
    /// The receipt's proofs do not lead to a committee of this cluster.
    #[error("the receipt's epoch_proofs are not valid for this genesis file: {0}")]
    EpochProof(#[from] EpochProofError),
    /// Neither the verifier nor the receipt has the proof of the certificate's committee.
    #[error("the receipt's certificate is of epoch {0}, which its epoch_proofs do not reach")]
    UnknownEpoch(Epoch),
    /// The summary is not the certified one.
    #[error("the receipt's summary does not hash to the certified state_root")]
    Summary,
    /// The record is not in the certified history at its index.
    #[error("the receipt's record is not at record_index {0} of the certified history")]
    Path(u64),
    /// The record cannot be decoded.
    #[error("the receipt's record is malformed: {0}")]
    Record(#[from] FormatError),
}

/// A record, its Merkle path and a stable certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// Present in JSON only: on the wire, the connection has a version.
    #[borsh(skip)]
    pub format_version: SupportedVersion,
    /// The position of the record in the history.
    pub record_index: u64,
    /// The encoded record.
    #[serde(with = "hex")]
    pub record: Vec<u8>,
    /// From the record to the summary's `sealed_root` or `open_root`.
    pub path: MerklePath,
    /// The preimage of the certified state root.
    pub summary: StateSummary,
    /// The certificate.
    pub certificate: StableCertificate,
    /// The proofs that lead from the genesis file to the certificate's epoch. On the wire the SDK adds its own.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epoch_proofs: Vec<EpochProof>,
}

impl Receipt {
    /// Checks the proof against the parameters of a genesis file and any committee of its network, and returns the record.
    pub fn verify_proof(
        &self,
        committee: &Committee,
        parameters: &Parameters,
    ) -> Result<Record<'_>, ReceiptError> {
        let epoch = self.certificate.statement.get_epoch();
        let newest = committee.follow_proofs(&self.epoch_proofs)?;
        let signers = newest
            .find_committee(epoch)
            .ok_or(ReceiptError::UnknownEpoch(epoch))?;
        self.certificate.verify_signatures(signers)?;
        let summary = &self.summary;
        if summary.compute_root() != self.certificate.statement.state_root {
            return Err(ReceiptError::Summary);
        }
        let segment_size = parameters.segment_record_count;
        let sealed_count = summary.record_count / segment_size;
        let (root, upper_height) = if self.record_index / segment_size < sealed_count {
            (summary.sealed_root, compute_height(sealed_count))
        } else {
            (summary.open_root, 0)
        };
        if self.record_index >= summary.record_count
            || self.path.siblings.len() != compute_height(segment_size) + upper_height
            || self
                .path
                .compute_ancestor(hash_leaf(&self.record), self.record_index)
                != root
        {
            return Err(ReceiptError::Path(self.record_index));
        }
        Ok(Record::decode_exact(&self.record)?)
    }
}

impl From<Receipt> for EncodedReceipt {
    fn from(receipt: Receipt) -> Self {
        Self(encode_value(&receipt).into())
    }
}

impl TryFrom<&EncodedReceipt> for Receipt {
    type Error = DecodeError;

    fn try_from(encoded: &EncodedReceipt) -> Result<Self, DecodeError> {
        decode_value(&encoded.0)
    }
}
