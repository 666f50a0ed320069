//! The admission stage: from a bank's frames to verified requests. It performs no I/O.

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::request::RequestError;
use heronfield_protocol::{BankId, ClusterId, RefusalReason, Request, SessionId, VerifiedRequest};

/// Collects requests, so that their signatures are verified as one batch.
///
/// It checks that a request names the bank of its connection and is signed by the key in its
/// header. Whether that key belongs to the bank is replicated state, which execution checks.
pub struct AdmissionStage {
    cluster_id: ClusterId,
    pending_requests: Vec<Request>,
    refusals: Vec<AddressedMessage>,
}

/// The result of one batch.
#[derive(Debug, Default)]
pub struct AdmissionOutput {
    /// For the ordering stage, in order of arrival.
    pub requests: Vec<VerifiedRequest>,
    /// For the banks.
    pub refusals: Vec<AddressedMessage>,
}

impl AdmissionStage {
    /// Creates a stage that accepts signatures made for `cluster_id`.
    pub fn new(cluster_id: ClusterId) -> Self {
        Self {
            cluster_id,
            pending_requests: Vec::new(),
            refusals: Vec::new(),
        }
    }

    /// Adds a frame from the authenticated connection (`bank_id`, `session_id`) to the batch, and returns
    /// its number of operations.
    ///
    /// # Errors
    /// The frame is not a request. No correct client sends one, so the caller disconnects.
    pub fn handle_frame(
        &mut self,
        bank_id: BankId,
        session_id: SessionId,
        frame: &[u8],
    ) -> Result<u16, RequestError> {
        let request = Request::parse_bytes(frame)?;
        let operation_count = request.get_header().operation_count;
        if request.get_header().bank_id == bank_id {
            self.pending_requests.push(request);
        } else {
            self.refuse_frame(bank_id, session_id, frame, RefusalReason::Unauthorized)?;
        }
        Ok(operation_count)
    }

    /// Refuses the request in `frame` with `reason`, without the cost of verifying it.
    ///
    /// # Errors
    /// See [`Self::handle_frame`].
    pub fn refuse_frame(
        &mut self,
        bank_id: BankId,
        session_id: SessionId,
        frame: &[u8],
        reason: RefusalReason,
    ) -> Result<(), RequestError> {
        let refusal = AddressedMessage::build_refusal(&Request::parse_bytes(frame)?, reason);
        self.refusals.push(AddressedMessage {
            bank_id,
            session_id,
            ..refusal
        });
        Ok(())
    }

    /// Verifies the batch.
    pub fn flush_batch(&mut self) -> AdmissionOutput {
        let pending_requests = std::mem::take(&mut self.pending_requests);
        let (requests, forged_requests) =
            VerifiedRequest::verify_batch(pending_requests, self.cluster_id);
        let refusals = self.take_refusals(&forged_requests, RefusalReason::Unauthorized);
        AdmissionOutput { requests, refusals }
    }

    /// Refuses the batch with `reason`, without the cost of verifying it.
    pub fn refuse_all(&mut self, reason: RefusalReason) -> AdmissionOutput {
        let pending_requests = std::mem::take(&mut self.pending_requests);
        AdmissionOutput {
            requests: Vec::new(),
            refusals: self.take_refusals(&pending_requests, reason),
        }
    }

    fn take_refusals(
        &mut self,
        requests: &[Request],
        reason: RefusalReason,
    ) -> Vec<AddressedMessage> {
        let mut refusals = std::mem::take(&mut self.refusals);
        refusals.extend(
            requests
                .iter()
                .map(|request| AddressedMessage::build_refusal(request, reason)),
        );
        refusals
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{Digest, RequestHeader, Route, SigningKey, Timestamp};

    use super::*;

    const CLUSTER_ID: ClusterId = ClusterId(Digest([7; 32]));

    fn build_request(bank_id: u32, nonce: u64, cluster_id: ClusterId) -> Request {
        let key = SigningKey::from_seed([1; 32]);
        let header = RequestHeader {
            bank_id: BankId(bank_id),
            public_key: key.get_public_key(),
            session_id: SessionId(5),
            route: Route::BROADCAST,
            nonce,
            expires_at: Timestamp(1),
            operation_count: 1,
        };
        Request::build_signed(header, b"payload", cluster_id, &key).unwrap()
    }

    #[test]
    fn keep_valid_requests_in_order_and_refuse_the_rest_to_their_connection() {
        let valid_requests: Vec<_> = (0..4)
            .map(|nonce| build_request(1, nonce, CLUSTER_ID))
            .collect();
        let foreign_bank_request = build_request(2, 0, CLUSTER_ID);
        let foreign_cluster_request = build_request(1, 9, ClusterId(Digest([8; 32])));
        let mut stage = AdmissionStage::new(CLUSTER_ID);
        for request in [&foreign_bank_request, &foreign_cluster_request]
            .into_iter()
            .chain(&valid_requests)
        {
            stage
                .handle_frame(BankId(1), SessionId(5), request.as_bytes())
                .unwrap();
        }
        assert!(
            stage
                .handle_frame(BankId(1), SessionId(5), b"short")
                .is_err()
        );

        let output = stage.flush_batch();
        let actual_requests: Vec<_> = output
            .requests
            .into_iter()
            .map(VerifiedRequest::into_request)
            .collect();
        assert_eq!(actual_requests, valid_requests);
        let expected_refusals =
            [foreign_bank_request, foreign_cluster_request].map(|request| AddressedMessage {
                bank_id: BankId(1),
                ..AddressedMessage::build_refusal(&request, RefusalReason::Unauthorized)
            });
        assert_eq!(output.refusals, expected_refusals);
    }
}
