//! The client side of an archive connection, which reads a peer's sealed segments in chunks.

use std::time::Duration;

use heronfield_protocol::{
    DecodeError, Genesis, ReplicaIndex, SigningKey, decode_value, encode_value,
};
use heronfield_transport::{
    ConnectionKind, ConnectionLimits, DialOptions, Hello, Identity, QueryConnection, QueryError,
    TransportError,
};

/// The size of every chunk but the last of a segment.
pub(crate) const CHUNK_SIZE: usize = 2 << 20;
/// The size of a segment of 2^18 records of the largest size.
pub const MAX_SEGMENT_BYTES: u64 = 2 << 30;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const LIMITS: ConnectionLimits = ConnectionLimits {
    max_frame_size: CHUNK_SIZE + 16,
    max_queued_size: 1 << 10,
};

/// A segment number and a byte offset. The answer is an `Option<Vec<u8>>`.
pub(crate) type ChunkRequest = (u64, u64);

/// Why an archive connection has failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ArchiveQueryError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Unreachable(#[from] QueryError),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("segment {0} exceeds {MAX_SEGMENT_BYTES} bytes")]
    Oversized(u64),
}

/// A connection to one peer's archive. It must be dropped after an error.
pub struct PeerArchive(QueryConnection);

impl PeerArchive {
    /// Connects to replica `index` at `address`, with the TLS key of another replica.
    pub fn connect_peer(
        genesis: &Genesis,
        index: ReplicaIndex,
        address: &str,
        tls_key: &SigningKey,
    ) -> Result<Self, ArchiveQueryError> {
        Ok(Self(QueryConnection::start_dial(DialOptions {
            address: address.to_owned(),
            identity: Identity::from_seed(&tls_key.expose_seed())?,
            remote_key: genesis.replicas[usize::from(index)].tls_key.0,
            hello: Hello::new(genesis.compute_cluster_id().0.0, ConnectionKind::Archive),
            limits: LIMITS,
            tag: 0,
            gate: None,
        })?))
    }

    /// Returns the unverified contents of segment `number`, or `None` if the peer lacks it.
    pub fn read_segment(&self, number: u64) -> Result<Option<Vec<u8>>, ArchiveQueryError> {
        let mut contents = Vec::new();
        while contents.len() as u64 <= MAX_SEGMENT_BYTES {
            let request: ChunkRequest = (number, contents.len() as u64);
            let answer = self
                .0
                .send_question(encode_value(&request), ANSWER_TIMEOUT)?;
            let Some(chunk): Option<Vec<u8>> = decode_value(&answer)? else {
                return Ok(None);
            };
            contents.extend_from_slice(&chunk);
            if chunk.len() < CHUNK_SIZE {
                return Ok(Some(contents));
            }
        }
        Err(ArchiveQueryError::Oversized(number))
    }
}
