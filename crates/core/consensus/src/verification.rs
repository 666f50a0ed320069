//! The signatures of requests from peers, which are verified off the ordering thread. The exception
//! is a reported chain, which is short.

use heronfield_protocol::{ClusterId, Committee, ReplicaIndex, Request, VerifiedRequest};

use crate::block_store::BlockKey;

/// Larger batches gain little per signature, and smaller ones spread over the threads.
const VERIFICATION_BATCH_SIZE: usize = 128;
/// The backlog per peer beyond which requests are dropped. An honest follower sends less, and a dropped
/// body is fetched.
const MAX_UNVERIFIED_BYTES: usize = 8 << 20;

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

/// The jobs for the runtime, and each peer's backlog in them.
#[derive(Debug)]
pub(crate) struct VerificationQueue {
    cluster_id: ClusterId,
    /// The memory of the requests without a result, by the index of their sender.
    unverified_bytes: Vec<usize>,
    jobs: Vec<VerificationJob>,
}

impl VerificationQueue {
    pub(crate) fn new(committee: &Committee) -> Self {
        Self {
            cluster_id: committee.get_cluster_id(),
            unverified_bytes: vec![0; committee.get_replica_count()],
            jobs: Vec::new(),
        }
    }

    /// Queues the verification of `requests`, which are for the pool unless they were fetched for
    /// `block_key`. Returns the number of jobs.
    pub(crate) fn queue_requests(
        &mut self,
        sender: ReplicaIndex,
        requests: &[Request],
        block_key: Option<BlockKey>,
    ) -> usize {
        let previous_count = self.jobs.len();
        let unverified_bytes = &mut self.unverified_bytes[usize::from(sender)];
        for requests in requests.chunks(VERIFICATION_BATCH_SIZE) {
            if *unverified_bytes > MAX_UNVERIFIED_BYTES {
                break;
            }
            *unverified_bytes += requests
                .iter()
                .map(Request::get_memory_bytes)
                .sum::<usize>();
            self.jobs.push(VerificationJob {
                sender,
                block_key,
                requests: requests.to_vec(),
                cluster_id: self.cluster_id,
            });
        }
        self.jobs.len() - previous_count
    }

    pub(crate) fn take_jobs(&mut self) -> Vec<VerificationJob> {
        std::mem::take(&mut self.jobs)
    }

    pub(crate) fn record_result(&mut self, result: &VerificationResult) {
        let valid = result.valid.iter().map(|request| &**request);
        let sizes = valid.chain(&result.invalid).map(Request::get_memory_bytes);
        self.unverified_bytes[usize::from(result.sender)] -= sizes.sum::<usize>();
    }

    pub(crate) fn has_requests_from(&self, sender: ReplicaIndex) -> bool {
        self.unverified_bytes[usize::from(sender)] > 0
    }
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
