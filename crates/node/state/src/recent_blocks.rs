//! The newest executed blocks, which observers fetch. Ordering has them too, but its thread serves no observer.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::{Digest, Height, Request, encode_value};
use parking_lot::Mutex;

use crate::message::FULL_ANSWER_BYTES;

/// See the module documentation. The requests share their memory with ordering.
pub struct RecentBlocks {
    max_bytes: usize,
    /// The blocks by ascending height, each with its size, and the sum of those sizes.
    content: Mutex<(VecDeque<SizedBlock>, usize)>,
}

type SizedBlock = (Arc<CommittedBlock>, usize);

/// Returns the approximate memory of `block`, which exceeds its encoding.
pub fn count_block_bytes(block: &CommittedBlock) -> usize {
    let request_bytes = block.requests.iter().map(Request::get_memory_bytes);
    256 + request_bytes.sum::<usize>()
}

impl RecentBlocks {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            content: Mutex::default(),
        }
    }

    /// Keeps `block` if `has_observers`. Otherwise it drops only the oldest block, because an observer that was just
    /// promoted may still need the last ones.
    pub fn record_block(&self, block: CommittedBlock, has_observers: bool) {
        let (blocks, byte_count) = &mut *self.content.lock();
        if !has_observers {
            *byte_count -= blocks.pop_front().map_or(0, |(_, size)| size);
            return;
        }
        // Heights repeat after a reload or a view reset.
        let is_replaced = |(kept, _): &mut SizedBlock| kept.block.height >= block.block.height;
        while let Some((_, size)) = blocks.pop_back_if(is_replaced) {
            *byte_count -= size;
        }
        let size = count_block_bytes(&block);
        *byte_count += size;
        blocks.push_back((Arc::new(block), size));
        while let Some((_, size)) = blocks.pop_front_if(|_| *byte_count > self.max_bytes) {
            *byte_count -= size;
        }
    }

    /// Answers [`TransferRequest::Blocks`](crate::TransferRequest::Blocks). Execution waits for no more than one look-up.
    pub fn encode_blocks(
        &self,
        height: Height,
        mut digest: Digest,
        min_height: Height,
    ) -> Option<Bytes> {
        let (mut found, mut byte_count) = (Vec::new(), 0);
        for height in (min_height.0..=height.0).rev() {
            let Some((kept, size)) = self.find_block(Height(height), digest) else {
                break;
            };
            byte_count += size;
            if byte_count > FULL_ANSWER_BYTES && !found.is_empty() {
                break;
            }
            digest = kept.block.parent_digest;
            found.push(kept);
        }
        let answer = Vec::from_iter(found.iter().map(|kept| (&kept.block, &kept.requests)));
        (!answer.is_empty()).then(|| encode_value(&answer).into())
    }

    fn find_block(&self, height: Height, digest: Digest) -> Option<SizedBlock> {
        let (blocks, _) = &*self.content.lock();
        let index = blocks
            .binary_search_by_key(&height, |(kept, _)| kept.block.height)
            .ok()?;
        Some(blocks[index].clone()).filter(|(kept, _)| kept.block.get_digest() == digest)
    }
}
