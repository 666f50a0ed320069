//! Where the replies to one request go.

use bytes::Bytes;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::outcome::encode_outcomes;
use heronfield_protocol::{BankId, BankMessage, Digest, Outcome, Reply, SessionId, View};

use crate::RequestContent;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplyAddress {
    pub bank_id: BankId,
    pub session_id: SessionId,
    request_digest: Digest,
}

impl ReplyAddress {
    pub fn new(request: &RequestContent<'_>) -> Self {
        Self {
            bank_id: request.header.bank_id,
            session_id: request.header.session_id,
            request_digest: request.digest,
        }
    }

    pub fn build_reply(&self, payload: Bytes) -> AddressedMessage {
        let reply = Reply {
            request_digest: self.request_digest,
            view: View::default(),
            payload,
        };
        AddressedMessage {
            bank_id: self.bank_id,
            session_id: self.session_id,
            message: BankMessage::Reply(reply),
        }
    }

    /// Builds the reply to a request with one operation.
    pub fn build_single_reply(&self, outcome: Outcome) -> AddressedMessage {
        self.build_reply(encode_outcomes(&[outcome]).into())
    }
}
