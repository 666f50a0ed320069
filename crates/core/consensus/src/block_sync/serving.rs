//! Answers peers' fetches, within a budget per peer, in every phase.

use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::{Digest, Height, PeerMessage, ReplicaIndex, Request};

use super::Context;
use crate::block_store::count_header_bytes;

/// A response stops growing at this size.
pub(super) const MAX_HEADER_RESPONSE_BYTES: usize = 1 << 20;

fn can_serve_fetch(peer: ReplicaIndex, context: &mut Context<'_>) -> bool {
    let (peer, now) = (&mut context.peers[peer], context.now.monotonic);
    peer.can_be_served(now)
        && peer
            .fetch_quota
            .has_capacity(context.store.get_total_bytes(), now)
}

fn charge_fetch(peer: ReplicaIndex, byte_count: usize, context: &mut Context<'_>) {
    let peer = &mut context.peers[peer];
    peer.charge_served_bytes(byte_count, context.now.monotonic);
    peer.fetch_quota.charge_bytes(byte_count);
}

/// Sends `peer` the header with `digest` and its ancestors down to `min_height`.
pub(crate) fn serve_blocks(
    peer: ReplicaIndex,
    digest: Digest,
    min_height: Height,
    context: &mut Context<'_>,
) {
    if !can_serve_fetch(peer, context) {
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
    charge_fetch(peer, byte_count, context);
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
    if !can_serve_fetch(peer, context) {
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
    charge_fetch(peer, byte_count + indexes.len(), context);
    let response = PeerMessage::Bodies {
        block_digest,
        requests,
    };
    context.outbox.send_message(peer, response);
    true
}

/// Sends a new leader the complete block with `digest`.
pub(crate) fn serve_reported_block(peer: ReplicaIndex, digest: Digest, context: &mut Context<'_>) {
    if !can_serve_fetch(peer, context) {
        return;
    }
    let store = &*context.store;
    let pending = || {
        store
            .get_node(&store.get_tree().find_key(digest)?)?
            .get_full_block()
    };
    if let Some(full) = store.get_tail().find_block(&digest).or_else(pending) {
        let (block, requests) = (full.block.clone(), full.requests.to_vec());
        charge_fetch(peer, full.get_memory_bytes(), context);
        context
            .outbox
            .send_message(peer, PeerMessage::ReportedBlock { block, requests });
    }
}
