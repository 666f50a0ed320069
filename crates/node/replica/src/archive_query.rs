//! The client side of an archive connection, which reads a peer's sealed segments in chunks.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_admission::ARCHIVE_CHUNK_SIZE;
use heronfield_protocol::{
    Committee, DecodeError, Digest, ReplicaIndex, SigningKey, decode_value, encode_value,
};
use heronfield_transport::{
    ConnectionKind, ConnectionLimits, DialOptions, Hello, Identity, QueryConnection, QueryError,
    TransportError,
};

use crate::ReplicaAddress;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const LIMITS: ConnectionLimits = ConnectionLimits {
    max_frame_size: ARCHIVE_CHUNK_SIZE + 16,
    max_queued_size: 1 << 10,
};

/// A question about segment `number`. The answer is empty if the peer lacks that segment.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum ArchiveRequest {
    /// The answer is a `Vec<Digest>`.
    PageHashes { number: u64 },
    /// The answer is a `Vec<u8>`.
    Chunk { number: u64, offset: u64 },
    /// Like `Chunk`, for the segment's payment details. A peer of wire version 4 closes the connection.
    DetailsChunk { number: u64, offset: u64 },
}

/// Calls `read_chunk` with consecutive byte offsets, up to the first short chunk or error.
pub(crate) fn iterate_chunks<E>(
    mut read_chunk: impl FnMut(u64) -> Result<Vec<u8>, E>,
) -> impl Iterator<Item = Result<Vec<u8>, E>> {
    let mut next_offset = Some(0);
    std::iter::from_fn(move || {
        let offset = next_offset.take()?;
        Some(read_chunk(offset).inspect(|chunk| {
            next_offset =
                (chunk.len() == ARCHIVE_CHUNK_SIZE).then_some(offset + ARCHIVE_CHUNK_SIZE as u64);
        }))
    })
}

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
}

/// A connection to one peer's archive. It must be dropped after an error.
pub struct PeerArchive(QueryConnection);

impl PeerArchive {
    /// Connects to replica `index` at `address`, with the TLS key of another replica.
    pub fn connect_peer(
        committee: &Committee,
        index: ReplicaIndex,
        address: impl Into<ReplicaAddress>,
        tls_key: &SigningKey,
    ) -> Result<Self, ArchiveQueryError> {
        let replica: ReplicaAddress = address.into();
        Ok(Self(QueryConnection::start_dial(DialOptions {
            address: replica.address.clone(),
            identity: Identity::from_seed(&tls_key.expose_seed())?,
            remote_key: committee.get_members()[usize::from(index)].tls_key.0,
            hello: Hello::new(committee.get_cluster_id().0.0, ConnectionKind::Archive)
                .with_injected_delay(replica.get_injected_delay()),
            limits: LIMITS,
            tag: 0,
            rank: 0,
            gate: None,
        })?))
    }

    /// Returns the unverified page hashes of segment `number`, or none if the peer lacks it.
    pub fn read_page_hashes(&self, number: u64) -> Result<Vec<Digest>, ArchiveQueryError> {
        self.send_request(ArchiveRequest::PageHashes { number })
    }

    /// Requests the unverified chunks of segment `number`, each when it is consumed. Those of a
    /// faulty peer may never end.
    pub fn read_chunks(
        &self,
        number: u64,
    ) -> impl Iterator<Item = Result<Vec<u8>, ArchiveQueryError>> {
        iterate_chunks(move |offset| self.send_request(ArchiveRequest::Chunk { number, offset }))
    }

    /// Returns up to `length` unverified bytes of the payment details of segment `number`.
    pub fn read_details(&self, number: u64, length: usize) -> Result<Vec<u8>, ArchiveQueryError> {
        let chunks = iterate_chunks(|offset| {
            self.send_request(ArchiveRequest::DetailsChunk { number, offset })
        });
        let mut contents = Vec::new();
        for chunk in chunks.take(length.div_ceil(ARCHIVE_CHUNK_SIZE)) {
            contents.extend(chunk?);
        }
        contents.truncate(length);
        Ok(contents)
    }

    fn send_request<T: BorshDeserialize>(
        &self,
        request: ArchiveRequest,
    ) -> Result<T, ArchiveQueryError> {
        let answer = self
            .0
            .send_question(encode_value(&request), ANSWER_TIMEOUT)?;
        Ok(decode_value(&answer)?)
    }
}
