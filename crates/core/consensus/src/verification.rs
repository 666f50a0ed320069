//! The signatures of requests from peers, which are verified off the ordering thread. The exception
//! is a reported chain, which is short.

use heronfield_protocol::{ClusterId, ReplicaIndex, Request, VerifiedRequest};

use crate::block_tree::BlockKey;

/// Larger batches gain little per signature, and smaller ones spread over the threads.
pub(crate) const VERIFICATION_BATCH_SIZE: usize = 128;

/// Returns the valid `requests` up to the first batch that has an invalid one. Such a batch is
/// verified one signature at a time, which is too slow for a whole message on the ordering thread.
pub(crate) fn verify_until_invalid(requests: &[Request], cluster_id: ClusterId) -> Vec<Request> {
    let mut verified = Vec::with_capacity(requests.len());
    for batch in requests.chunks(VERIFICATION_BATCH_SIZE) {
        let (valid, invalid) = VerifiedRequest::verify_batch(batch.to_vec(), cluster_id);
        verified.extend(valid.into_iter().map(VerifiedRequest::into_request));
        if !invalid.is_empty() {
            break;
        }
    }
    verified
}

/// One batch to verify. Jobs are independent, and may run on any thread and in any order.
#[derive(Debug)]
pub struct VerificationJob {
    pub(crate) sender: ReplicaIndex,
    /// The block for which the requests were fetched, if they are not for the pool.
    pub(crate) block_key: Option<BlockKey>,
    pub(crate) requests: Vec<Request>,
    pub(crate) cluster_id: ClusterId,
}

/// What [`VerificationJob::verify_signatures`] found.
#[derive(Debug)]
pub struct VerificationResult {
    pub(crate) sender: ReplicaIndex,
    pub(crate) block_key: Option<BlockKey>,
    pub(crate) valid: Vec<VerifiedRequest>,
    pub(crate) invalid: Vec<Request>,
}

impl VerificationJob {
    /// Returns the number of signatures to verify.
    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    /// Verifies the signatures.
    pub fn verify_signatures(self) -> VerificationResult {
        let (valid, invalid) = VerifiedRequest::verify_batch(self.requests, self.cluster_id);
        VerificationResult {
            sender: self.sender,
            block_key: self.block_key,
            valid,
            invalid,
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{BankId, RequestHeader, Route, SessionId, SigningKey, Timestamp};

    use super::*;

    #[test]
    fn stop_after_first_batch_with_invalid_signature() {
        let cluster_id = ClusterId::default();
        let [key, other_key] = [1, 2].map(|byte| SigningKey::from_seed([byte; 32]));
        let header = RequestHeader {
            bank_id: BankId(1),
            public_key: key.get_public_key(),
            session_id: SessionId(0),
            route: Route::BROADCAST,
            nonce: 0,
            expires_at: Timestamp(1),
            operation_count: 1,
        };
        let sign = |key| Request::build_signed(header, &[], cluster_id, key).unwrap();
        let mut requests = vec![sign(&key); 3 * VERIFICATION_BATCH_SIZE];
        assert_eq!(verify_until_invalid(&requests, cluster_id), requests);
        requests[VERIFICATION_BATCH_SIZE] = sign(&other_key);
        let expected = vec![sign(&key); 2 * VERIFICATION_BATCH_SIZE - 1];
        assert_eq!(verify_until_invalid(&requests, cluster_id), expected);
    }
}
