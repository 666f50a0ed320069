//! Decodes what earlier releases stored in the WAL.

use std::io;

use borsh::BorshDeserialize;
use heronfield_protocol::view_start::FastChain;

use crate::VotingRecord;

impl VotingRecord {
    /// Decodes a record of format version 1, which ends before `last_fast_vote`.
    pub fn decode_version_1(bytes: &mut &[u8]) -> io::Result<Self> {
        Ok(Self {
            coverage: BorshDeserialize::deserialize(bytes)?,
            view_proof: BorshDeserialize::deserialize(bytes)?,
            high_certificate: BorshDeserialize::deserialize(bytes)?,
            last_prepare: BorshDeserialize::deserialize(bytes)?,
            last_commit: BorshDeserialize::deserialize(bytes)?,
            last_suspect: BorshDeserialize::deserialize(bytes)?,
            last_timeout: BorshDeserialize::deserialize(bytes)?,
            timeout_evidence: BorshDeserialize::deserialize(bytes)?,
            last_checkpoint: BorshDeserialize::deserialize(bytes)?,
            report_nonce: BorshDeserialize::deserialize(bytes)?,
            last_fast_vote: None,
            fast_chain: FastChain::default(),
        })
    }
}
