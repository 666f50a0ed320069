//! The signatures of requests from peers, which are verified off the ordering thread.

use heronfield_protocol::{ClusterId, ReplicaIndex, Request, VerifiedRequest};

/// One batch to verify. Jobs are independent, and may run on any thread and in any order.
#[derive(Debug)]
pub struct VerificationJob {
    pub(crate) sender: ReplicaIndex,
    pub(crate) requests: Vec<Request>,
    pub(crate) cluster_id: ClusterId,
}

/// What [`VerificationJob::run`] found.
#[derive(Debug)]
pub struct VerificationResult {
    pub(crate) sender: ReplicaIndex,
    pub(crate) valid: Vec<VerifiedRequest>,
    pub(crate) invalid: Vec<Request>,
}

impl VerificationJob {
    /// Verifies the signatures.
    pub fn run(self) -> VerificationResult {
        let (valid, invalid) = VerifiedRequest::verify_batch(self.requests, self.cluster_id);
        VerificationResult {
            sender: self.sender,
            valid,
            invalid,
        }
    }
}
