//! A bank's signed request: `header ‖ payload ‖ signature ‖ authenticators`.
//!
//! The digest covers the header and the payload but not the signature, so a second valid
//! signature does not make a second request. Ordering never reads the payload.

mod inline;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use subtle::ConstantTimeEq as _;

pub use self::inline::InlineRequests;
use crate::authenticator::{AUTHENTICATOR_BYTES, SessionCredential, SessionKey};
use crate::keys::{self, Message, SignatureClaim};
use crate::{
    BankId, ClusterId, Delivery, Digest, PublicKey, ReplicaIndex, Route, SessionId, Signature,
    SigningKey, Timestamp,
};

/// The largest number of operations in one request.
pub const MAX_REQUEST_OPERATIONS: usize = 4096;
/// The largest size of one request, header and signature included.
pub const MAX_REQUEST_BYTES: usize = 512 << 10;
/// A larger payload should be broadcast, which keeps bulk traffic off the leader's uplink.
pub const MAX_DIRECT_PAYLOAD_BYTES: usize = 4 << 10;
/// The size of the header and the signature.
pub const REQUEST_OVERHEAD_BYTES: usize = HEADER_BYTES + SIGNATURE_BYTES;
/// The most bytes of unanswered requests that a replica holds for one bank.
pub const BANK_WINDOW_BYTES: usize = 8 << 20;

/// The most sessions of one [`Principal`](crate::Principal) at a replica. A further one displaces the oldest.
pub const MAX_BANK_SESSION_COUNT: usize = 16;

const HEADER_BYTES: usize = 67;
const SIGNATURE_BYTES: usize = 64;
const DOMAIN: &str = "heronfield/request";
/// The low bits of a nonce, which count the requests of a session.
const REQUEST_COUNT_BITS: u32 = 24;

/// The part of a request that ordering reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestHeader {
    /// The sending bank.
    pub bank_id: BankId,
    /// The key that signed the request. Execution checks that it belongs to `bank_id`.
    pub public_key: PublicKey,
    /// The client that receives the replies.
    pub session_id: SessionId,
    /// Which replicas receive the request from the bank, and which reply.
    pub route: Route,
    /// Distinguishes requests of one session that have equal payloads. Its high 32 bits are
    /// [`Self::get_step_count`], and the next 8 are [`Self::get_delivery`].
    pub nonce: u64,
    /// No block with a later calendar time may contain the request, nor may any of its descendants.
    pub expires_at: Timestamp,
    /// The number of operations in the payload.
    pub operation_count: u16,
}

impl RequestHeader {
    /// Returns the [step count](crate::ConfirmedTime::step_count) that the sender knew when it signed.
    pub fn get_step_count(&self) -> u32 {
        (self.nonce >> u32::BITS) as u32
    }

    /// Returns who brings the request to the replicas.
    pub fn get_delivery(&self) -> Delivery {
        Delivery::decode_byte((self.nonce >> REQUEST_COUNT_BITS) as u8, self.route)
    }

    /// Returns the nonce that states `step_count` and `delivery`. It repeats after 2^24 values of
    /// `request_count`, when the earlier request has long expired.
    pub fn build_nonce(step_count: u32, delivery: Delivery, request_count: u64) -> u64 {
        (u64::from(step_count) << u32::BITS)
            | (u64::from(delivery.encode_byte()) << REQUEST_COUNT_BITS)
            | (request_count % (1 << REQUEST_COUNT_BITS))
    }

    /// Returns the size of the signature and the MACs.
    fn get_trailer_bytes(&self) -> usize {
        SIGNATURE_BYTES + self.route.get_authenticator_count() * AUTHENTICATOR_BYTES
    }
}

/// Why bytes are not a request.
#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// The size is out of range.
    #[error("request size {0} is outside {REQUEST_OVERHEAD_BYTES}..={MAX_REQUEST_BYTES} bytes")]
    Size(usize),
    /// The operation count is out of range.
    #[error("operation_count {0} is outside 1..={MAX_REQUEST_OPERATIONS}")]
    OperationCount(u16),
    /// The MACs do not fit in the request.
    #[error("the request is too short for authenticator_count {0}")]
    AuthenticatorCount(usize),
}

/// A well-formed request whose signature may be invalid. Cloning is cheap.
#[derive(Clone)]
pub struct Request(Arc<Content>);

struct Content {
    header: RequestHeader,
    digest: Digest,
    bytes: Box<[u8]>,
}

impl Request {
    /// Builds and signs a request whose route has no MACs.
    pub fn build_signed(
        header: RequestHeader,
        payload: &[u8],
        cluster_id: ClusterId,
        key: &SigningKey,
    ) -> Result<Self, RequestError> {
        Self::sign_and_authenticate(header, payload, cluster_id, key, &[])
    }

    /// Builds and signs a request, with as many MACs as its route declares. `session_keys` is in
    /// replica order; a MAC without a key is zero.
    pub fn sign_and_authenticate(
        header: RequestHeader,
        payload: &[u8],
        cluster_id: ClusterId,
        key: &SigningKey,
        session_keys: &[SessionKey],
    ) -> Result<Self, RequestError> {
        let mut bytes =
            Vec::with_capacity(HEADER_BYTES + payload.len() + header.get_trailer_bytes());
        crate::encoding::encode_into(&header, &mut bytes);
        bytes.extend_from_slice(payload);
        let digest = Digest::hash_bytes(DOMAIN, &bytes);
        bytes.extend_from_slice(
            &key.sign_message(&Message::new(DOMAIN, cluster_id, digest))
                .0,
        );
        for index in 0..header.route.get_authenticator_count() {
            let authenticator = session_keys
                .get(index)
                .map(|key| key.compute_authenticator(&digest));
            bytes.extend_from_slice(&authenticator.unwrap_or_default());
        }
        Ok(Self(Arc::new(Content {
            header: Self::parse_header(&bytes)?,
            digest,
            bytes: bytes.into(),
        })))
    }

    /// Checks the size limits of `bytes` and computes the digest.
    pub fn parse_bytes(bytes: impl Into<Box<[u8]>>) -> Result<Self, RequestError> {
        let bytes = bytes.into();
        let header = Self::parse_header(&bytes)?;
        Ok(Self(Arc::new(Content {
            header,
            digest: Digest::hash_bytes(DOMAIN, &bytes[..bytes.len() - header.get_trailer_bytes()]),
            bytes,
        })))
    }

    /// Checks all but the size of the MACs.
    fn decode_header(bytes: &[u8]) -> Result<RequestHeader, RequestError> {
        if !(REQUEST_OVERHEAD_BYTES..=MAX_REQUEST_BYTES).contains(&bytes.len()) {
            return Err(RequestError::Size(bytes.len()));
        }
        let header: RequestHeader =
            crate::decode_value(&bytes[..HEADER_BYTES]).expect("every bit pattern is a header");
        if !(1..=MAX_REQUEST_OPERATIONS).contains(&header.operation_count.into()) {
            return Err(RequestError::OperationCount(header.operation_count));
        }
        Ok(header)
    }

    fn parse_header(bytes: &[u8]) -> Result<RequestHeader, RequestError> {
        let header = Self::decode_header(bytes)?;
        if bytes.len() < HEADER_BYTES + header.get_trailer_bytes() {
            return Err(RequestError::AuthenticatorCount(
                header.route.get_authenticator_count(),
            ));
        }
        Ok(header)
    }

    /// Returns the header.
    pub fn get_header(&self) -> &RequestHeader {
        &self.0.header
    }

    /// Returns the digest that blocks and replies name.
    pub fn get_digest(&self) -> Digest {
        self.0.digest
    }

    /// Returns the encoded operations.
    pub fn get_payload(&self) -> &[u8] {
        &self.0.bytes[HEADER_BYTES..self.0.bytes.len() - self.0.header.get_trailer_bytes()]
    }

    /// Returns the whole request, as a bank sends it.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// Returns the number of operations that the header declares.
    pub fn get_operation_count(&self) -> usize {
        self.0.header.operation_count.into()
    }

    /// Returns the approximate heap memory that the request and its index entries occupy.
    pub fn get_memory_bytes(&self) -> usize {
        self.0.bytes.len() + 2 * size_of::<Content>()
    }

    /// Returns what the signature covers.
    pub fn build_message(&self, cluster_id: ClusterId) -> Message {
        Message::new(DOMAIN, cluster_id, self.0.digest)
    }

    /// Returns the whole request with another signature.
    pub fn replace_signature(&self, signature: &Signature) -> Vec<u8> {
        let mut bytes = self.0.bytes.to_vec();
        let start = bytes.len() - self.0.header.get_trailer_bytes();
        bytes[start..][..SIGNATURE_BYTES].copy_from_slice(&signature.0);
        bytes
    }

    fn split_trailer(&self) -> (&[u8; SIGNATURE_BYTES], &[[u8; AUTHENTICATOR_BYTES]]) {
        let trailer = &self.0.bytes[self.0.bytes.len() - self.0.header.get_trailer_bytes()..];
        let (signature, authenticators) =
            trailer.split_first_chunk().expect("the size was checked");
        (signature, authenticators.as_chunks().0)
    }

    fn get_claim(&self, cluster_id: ClusterId) -> SignatureClaim {
        let (signature, _) = self.split_trailer();
        SignatureClaim {
            public_key: self.0.header.public_key,
            message: self.build_message(cluster_id),
            signature: Signature(*signature),
        }
    }
}

/// A request whose signature is valid for the key in its header.
#[derive(Clone, Debug)]
pub struct VerifiedRequest(Request);

impl VerifiedRequest {
    /// Verifies `requests` as one batch. Returns the valid and the invalid ones, each in order.
    pub fn verify_batch(
        requests: Vec<Request>,
        cluster_id: ClusterId,
    ) -> (Vec<Self>, Vec<Request>) {
        let claims: Vec<_> = requests
            .iter()
            .map(|request| request.get_claim(cluster_id))
            .collect();
        let mut valid = Vec::with_capacity(requests.len());
        let mut invalid = Vec::new();
        for (request, is_valid) in requests.into_iter().zip(keys::verify_each(&claims)) {
            if is_valid {
                valid.push(Self(request));
            } else {
                invalid.push(request);
            }
        }
        (valid, invalid)
    }

    /// Discards the proof of verification.
    pub fn into_request(self) -> Request {
        self.0
    }
}

impl std::ops::Deref for VerifiedRequest {
    type Target = Request;

    fn deref(&self) -> &Request {
        &self.0
    }
}

/// A request whose MAC proves to this replica that the key in its header made it. Its signature may
/// be invalid, so other replicas cannot rely on it.
#[derive(Clone, Debug)]
pub struct AuthenticatedRequest(Request);

impl AuthenticatedRequest {
    /// Checks the MAC for `own_index` with a `credential` that the replica received itself.
    pub fn verify_authenticator(
        request: &Request,
        credential: &SessionCredential,
        own_index: ReplicaIndex,
    ) -> Option<Self> {
        let authenticator = request.split_trailer().1.get(usize::from(own_index))?;
        let expected = credential
            .session_key
            .compute_authenticator(&request.get_digest());
        let is_valid = credential.public_key == request.get_header().public_key
            && bool::from(authenticator.ct_eq(&expected));
        is_valid.then(|| Self(request.clone()))
    }

    /// Discards the proof of authentication.
    pub fn into_request(self) -> Request {
        self.0
    }
}

impl PartialEq for Request {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl Eq for Request {}

impl std::fmt::Debug for Request {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let bank_id = self.0.header.bank_id;
        write!(formatter, "Request({:?}, bank {bank_id})", self.0.digest)
    }
}

impl BorshSerialize for Request {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.as_bytes().serialize(writer)
    }
}

impl BorshDeserialize for Request {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::parse_bytes(Vec::<u8>::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}
