//! Which of the ledger's replies this replica sends, and the view that they name.

use bytes::Bytes;
use heronfield_ledger::{FeedBlock, HashSeed, LedgerReply, RequestContent, Subscriptions};
use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{BankMessage, ReplicaIndex, Reply, Request, View};

/// Returns the contents of `requests`. Only those whose route names `replier` get a reply.
pub(crate) fn list_request_contents(
    requests: &[Request],
    replier: Option<ReplicaIndex>,
) -> Vec<RequestContent<'_>> {
    Vec::from_iter(requests.iter().map(|request| {
        let header = request.get_header();
        RequestContent {
            header,
            digest: request.get_digest(),
            payload: request.get_payload(),
            should_reply: replier.is_some_and(|index| header.route.has_replier(index)),
        }
    }))
}

/// Returns the messages for `replies`, with `view` as their hint of the leader.
pub(crate) fn build_messages(
    replies: impl IntoIterator<Item = LedgerReply>,
    view: View,
) -> Vec<AddressedMessage> {
    Vec::from_iter(replies.into_iter().map(|reply| AddressedMessage {
        bank_id: reply.bank_id,
        session_id: reply.session_id,
        message: BankMessage::Reply(Reply {
            request_digest: reply.request_digest,
            view,
            payload: reply.payload,
        }),
    }))
}

/// An executed block in which a subscription may be live.
#[derive(Debug)]
pub struct FeedInput {
    block: FeedBlock,
    records: Bytes,
    replier: Option<ReplicaIndex>,
    view: View,
}

impl FeedInput {
    pub(crate) fn new(committed: &CommittedBlock, block: FeedBlock, records: Bytes) -> Self {
        Self {
            block,
            records,
            replier: committed.replier,
            view: committed.block.view,
        }
    }
}

/// Sends the pages of the live feeds. It needs its own thread, off the latency path of a transfer.
pub struct FeedStage(Subscriptions);

impl FeedStage {
    /// Starts without subscriptions. `hash_seed` is random.
    pub fn new(hash_seed: [u8; 16]) -> Self {
        Self(Subscriptions::new(HashSeed(hash_seed)))
    }

    /// Returns the pages to send after the block of `input`.
    pub fn publish_block(&mut self, input: FeedInput) -> Vec<AddressedMessage> {
        let pages = self
            .0
            .publish_block(input.block, &input.records, input.replier);
        build_messages(pages, input.view)
    }
}
