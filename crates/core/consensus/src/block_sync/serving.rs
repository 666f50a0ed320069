//! Answers peers' fetches, within a budget per peer, in every phase.

use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::{Digest, Height, PeerMessage, ReplicaIndex, Request};

use super::Context;
use crate::block_store::count_header_bytes;

/// A response stops growing at this size.
pub(super) const MAX_HEADER_RESPONSE_BYTES: usize = 1 << 20;

/// Sends `peer` the header with `digest` and its ancestors down to `min_height`.
pub(crate) fn serve_blocks(
    peer: ReplicaIndex,
    digest: Digest,
    min_height: Height,
    context: &mut Context<'_>,
) {
    if !context.peers[peer].can_be_served(context.now.monotonic) {
        return;
    }
    let mut blocks = Vec::new();
    let mut byte_count = 0;
    let mut next_digest = digest;
    while byte_count < MAX_HEADER_RESPONSE_BYTES
        && let Some(block) = context
            .store
            .find_header(next_digest)
            .filter(|block| block.height >= min_height)
    {
        byte_count += count_header_bytes(block);
        next_digest = block.parent_digest;
        blocks.push(block.clone());
    }
    context.peers[peer].charge_served_bytes(byte_count, context.now.monotonic);
    context
        .outbox
        .send_message(peer, PeerMessage::Blocks { digest, blocks });
}

/// Sends `peer` the requests at `indexes` of a block. Returns `false` if its budget is exhausted.
pub(crate) fn serve_bodies(
    peer: ReplicaIndex,
    block_digest: Digest,
    indexes: &[u16],
    context: &mut Context<'_>,
) -> bool {
    if !context.peers[peer].can_be_served(context.now.monotonic) {
        return false;
    }
    let committed = context.store.get_tail().find_block(&block_digest);
    let pending = context
        .store
        .get_tree()
        .find_key(block_digest)
        .and_then(|key| context.store.get_node(&key));
    let mut byte_count = 0;
    let requests: Vec<Request> = indexes
        .iter()
        .filter_map(|&index| match committed {
            Some(full) => full.requests.get(usize::from(index)),
            None => pending?.get_request(index.into()),
        })
        .take_while(|request| {
            byte_count += request.as_bytes().len();
            byte_count <= MAX_BLOCK_BYTES
        })
        .cloned()
        .collect();
    context.peers[peer].charge_served_bytes(byte_count + indexes.len(), context.now.monotonic);
    let response = PeerMessage::Bodies {
        block_digest,
        requests,
    };
    context.outbox.send_message(peer, response);
    true
}

/// Sends a new leader the complete block with `digest`.
pub(crate) fn serve_reported_block(peer: ReplicaIndex, digest: Digest, context: &mut Context<'_>) {
    let pending = || {
        context
            .store
            .get_node(&context.store.get_tree().find_key(digest)?)?
            .get_full_block()
    };
    if context.peers[peer].can_be_served(context.now.monotonic)
        && let Some(full) = context
            .store
            .get_tail()
            .find_block(&digest)
            .or_else(pending)
    {
        context.peers[peer].charge_served_bytes(full.get_memory_bytes(), context.now.monotonic);
        let (block, requests) = (full.block.clone(), full.requests.to_vec());
        context
            .outbox
            .send_message(peer, PeerMessage::ReportedBlock { block, requests });
    }
}
