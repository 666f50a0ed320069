//! Decodes what earlier releases stored in the WAL.

use std::io;

use heronfield_protocol::peer_message::{LatestCertificates, WitnessedVotes};

use crate::LogEntry;

impl LogEntry {
    /// Decodes an entry of format version 1, which has no fast votes.
    pub fn decode_version_1(bytes: &[u8]) -> io::Result<Self> {
        let (blocks, commit, stable, witnessed): (_, _, _, Vec<_>) = borsh::from_slice(bytes)?;
        let convert_votes = |(prepare, commit, timeout)| WitnessedVotes {
            prepare,
            commit,
            fast_vote: None,
            timeout,
        };
        Ok(Self {
            blocks,
            certificates: LatestCertificates {
                commit,
                fast: None,
                stable,
            },
            witnessed: witnessed.into_iter().map(convert_votes).collect(),
        })
    }
}
