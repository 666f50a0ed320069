//! The replies to one request, and where they go.

use bytes::Bytes;
use heronfield_protocol::outcome::encode_outcomes;
use heronfield_protocol::{BankId, Digest, Outcome, SessionId};

use crate::RequestContent;

/// The outcomes of one request, or one page of its subscription.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerReply {
    /// The bank that sent the request.
    pub bank_id: BankId,
    /// The client of that bank.
    pub session_id: SessionId,
    /// The digest of the request.
    pub request_digest: Digest,
    /// The encoded outcomes.
    pub payload: Bytes,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplyAddress {
    pub bank_id: BankId,
    pub session_id: SessionId,
    pub request_digest: Digest,
}

impl ReplyAddress {
    pub fn new(request: &RequestContent<'_>) -> Self {
        Self {
            bank_id: request.header.bank_id,
            session_id: request.header.session_id,
            request_digest: request.digest,
        }
    }

    pub fn build_reply(&self, payload: Bytes) -> LedgerReply {
        LedgerReply {
            bank_id: self.bank_id,
            session_id: self.session_id,
            request_digest: self.request_digest,
            payload,
        }
    }

    /// Builds the reply to a request with one operation.
    pub fn build_single_reply(&self, outcome: Outcome) -> LedgerReply {
        self.build_reply(encode_outcomes(&[outcome]).into())
    }
}
