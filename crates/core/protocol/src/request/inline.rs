//! The encoding of the requests that a leader sends to one follower ahead of a proposal.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Request;
use crate::ReplicaIndex;
use crate::authenticator::AUTHENTICATOR_BYTES;
use crate::peer_message::MAX_PEER_MESSAGE_BYTES;

/// Requests that are encoded with no MAC but that of `receiver`; the others decode as zeros.
///
/// With all MACs, the leader's traffic would grow with the square of the replica count. A replica
/// that later fetches such a request from `receiver` verifies its signature instead.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InlineRequests {
    /// The follower whose MACs are kept.
    pub receiver: ReplicaIndex,
    /// The requests.
    pub requests: Vec<Request>,
}

/// Each request is a byte string that ends with the signature, and the receiver's MAC if it has one.
impl BorshSerialize for InlineRequests {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.receiver, self.requests.len() as u32).serialize(writer)?;
        for request in &self.requests {
            let (bytes, authenticators) = (request.as_bytes(), request.split_trailer().1);
            bytes[..bytes.len() - size_of_val(authenticators)].serialize(writer)?;
            if let Some(authenticator) = authenticators.get(usize::from(self.receiver)) {
                writer.write_all(authenticator)?;
            }
        }
        Ok(())
    }
}

impl BorshDeserialize for InlineRequests {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (receiver, request_count) = <(ReplicaIndex, u32)>::deserialize_reader(reader)?;
        let (mut requests, mut total_bytes) = (Vec::new(), 0);
        for _ in 0..request_count {
            let mut bytes = Vec::<u8>::deserialize_reader(reader)?;
            let header = Request::decode_header(&bytes).map_err(io::Error::other)?;
            let signature_end = bytes.len();
            let authenticator_bytes = header.route.get_authenticator_count() * AUTHENTICATOR_BYTES;
            bytes.reserve_exact(authenticator_bytes);
            bytes.resize(signature_end + authenticator_bytes, 0);
            let (authenticators, _) = bytes[signature_end..].as_chunks_mut::<AUTHENTICATOR_BYTES>();
            if let Some(authenticator) = authenticators.get_mut(usize::from(receiver)) {
                reader.read_exact(authenticator)?;
            }
            total_bytes += bytes.len();
            if total_bytes > MAX_PEER_MESSAGE_BYTES {
                return Err(io::Error::other(format!(
                    "inline requests exceed {MAX_PEER_MESSAGE_BYTES} bytes with their MACs"
                )));
            }
            requests.push(Request::parse_bytes(bytes).map_err(io::Error::other)?);
        }
        Ok(Self { receiver, requests })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::authenticator::SessionKey;
    use crate::{
        BankId, ClusterId, RequestHeader, Route, SessionId, SigningKey, Timestamp, decode_value,
        encode_value,
    };

    fn sign_request(route: Route) -> Request {
        let key = SigningKey::from_seed([1; 32]);
        let header = RequestHeader {
            bank_id: BankId(1),
            public_key: key.get_public_key(),
            session_id: SessionId(2),
            route,
            nonce: 3,
            expires_at: Timestamp(4),
            operation_count: 1,
        };
        let session_keys = [1, 2, 3, 4].map(|byte| SessionKey([byte; 32]));
        let cluster_id = ClusterId::default();
        Request::sign_and_authenticate(header, b"payload", cluster_id, &key, &session_keys).unwrap()
    }

    fn encode_for_replica_2(requests: &[Request]) -> Vec<u8> {
        encode_value(&InlineRequests {
            receiver: ReplicaIndex(2),
            requests: requests.to_vec(),
        })
    }

    #[test]
    fn keep_digest_signature_and_only_the_authenticator_of_the_receiver() {
        let routes = [4, 0, 2].map(|replica_count| Route::build_direct([], replica_count));
        let requests = routes.map(sign_request);
        let decoded: InlineRequests = decode_value(&encode_for_replica_2(&requests)).unwrap();
        assert_eq!(decoded.requests.len(), requests.len());
        for (decoded, original) in decoded.requests.iter().zip(&requests) {
            let (signature, authenticators) = original.split_trailer();
            let mut expected = vec![[0; AUTHENTICATOR_BYTES]; authenticators.len()];
            if let Some(authenticator) = authenticators.get(2) {
                expected[2] = *authenticator;
            }
            assert_eq!(decoded.get_digest(), original.get_digest());
            assert_eq!(decoded.split_trailer(), (signature, &expected[..]));
        }
    }

    #[test]
    fn keep_size_independent_of_replica_count() {
        let [small, large] = [4, 31].map(|replica_count| {
            encode_for_replica_2(&[sign_request(Route::build_direct([], replica_count))]).len()
        });
        assert_eq!(small, large);
    }

    #[test]
    fn refuse_truncated_or_oversized_input() {
        let request = sign_request(Route::build_direct([], 255));
        let max_count = MAX_PEER_MESSAGE_BYTES / request.as_bytes().len();
        let requests = vec![request; max_count + 1];
        assert!(decode_value::<InlineRequests>(&encode_for_replica_2(&requests)).is_err());
        assert!(decode_value::<InlineRequests>(&encode_for_replica_2(&requests[1..])).is_ok());
        let bytes = encode_for_replica_2(&requests[..1]);
        assert!(
            (0..bytes.len()).all(|size| decode_value::<InlineRequests>(&bytes[..size]).is_err())
        );
    }
}
