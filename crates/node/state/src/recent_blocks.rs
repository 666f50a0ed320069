//! The newest executed blocks, which observers fetch. Ordering has them too, but its thread serves no observer.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::{Digest, Height, Request, encode_value};
use parking_lot::Mutex;

use crate::message::FULL_ANSWER_BYTES;

/// An observer can use only whole checkpoint intervals. So the blocks of this many complete ones, and of the open one,
/// are kept even if they exceed the limit in bytes. Execution bounds the size of an interval.
pub const MIN_KEPT_INTERVAL_COUNT: u64 = 2;

/// See the module documentation. The requests share their memory with ordering.
pub struct RecentBlocks {
    max_bytes: usize,
    /// The blocks by ascending height, and the sum of their sizes.
    content: Mutex<(VecDeque<KeptBlock>, usize)>,
}

#[derive(Clone)]
struct KeptBlock {
    committed: Arc<CommittedBlock>,
    byte_count: usize,
    /// The number of the checkpoint that ends its interval, if it was executed.
    checkpoint_number: Option<u64>,
}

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
    pub fn record_block(
        &self,
        block: CommittedBlock,
        checkpoint_number: Option<u64>,
        has_observers: bool,
    ) {
        let (blocks, byte_count) = &mut *self.content.lock();
        if !has_observers {
            *byte_count -= blocks.pop_front().map_or(0, |kept| kept.byte_count);
            return;
        }
        // Heights repeat after a reload or a view reset.
        let is_replaced = |kept: &mut KeptBlock| kept.committed.block.height >= block.block.height;
        while let Some(kept) = blocks.pop_back_if(is_replaced) {
            *byte_count -= kept.byte_count;
        }
        let size = count_block_bytes(&block);
        *byte_count += size;
        blocks.push_back(KeptBlock {
            committed: Arc::new(block),
            byte_count: size,
            checkpoint_number,
        });
        let is_required = |kept: &KeptBlock| {
            let numbers = checkpoint_number.zip(kept.checkpoint_number);
            numbers.is_some_and(|(newest, own)| newest.abs_diff(own) <= MIN_KEPT_INTERVAL_COUNT)
        };
        while let Some(kept) =
            blocks.pop_front_if(|kept| *byte_count > self.max_bytes && !is_required(kept))
        {
            *byte_count -= kept.byte_count;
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
            let Some(kept) = self.find_block(Height(height), digest) else {
                break;
            };
            byte_count += kept.byte_count;
            if byte_count > FULL_ANSWER_BYTES && !found.is_empty() {
                break;
            }
            digest = kept.committed.block.parent_digest;
            found.push(kept.committed);
        }
        let answer = Vec::from_iter(found.iter().map(|kept| (&kept.block, &kept.requests)));
        (!answer.is_empty()).then(|| encode_value(&answer).into())
    }

    fn find_block(&self, height: Height, digest: Digest) -> Option<KeptBlock> {
        let (blocks, _) = &*self.content.lock();
        let index = blocks
            .binary_search_by_key(&height, |kept| kept.committed.block.height)
            .ok()?;
        Some(blocks[index].clone()).filter(|kept| kept.committed.block.get_digest() == digest)
    }
}
