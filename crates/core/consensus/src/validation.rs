//! The checks that a block must pass before a replica votes for it or for a descendant.

use std::time::Duration;

use heronfield_protocol::block::{MAX_BLOCK_BYTES, MAX_BLOCK_OPERATIONS};
use heronfield_protocol::{
    Block, BlockContext, BlockRef, EpochConfig, Request, RulesVersion, Timestamp,
};

use crate::config::{IDLE_BLOCK_INTERVAL, TICK_INTERVAL};
use crate::{FullBlock, MAX_CLOCK_SKEW};

/// Why a block gets no vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum InvalidBlock {
    #[error("the epoch, view, height or parent digest does not follow the parent")]
    Parent,
    #[error("a new block has rules={0:?}, which are not those of the epoch")]
    Rules(RulesVersion),
    #[error("timestamp {0} is not after the parent's")]
    TimestampOrder(Timestamp),
    #[error("calendar_time {0} is before the parent's")]
    CalendarOrder(Timestamp),
    #[error("timestamp {0} is more than {MAX_CLOCK_SKEW:?} from the local clock")]
    ClockSkew(Timestamp),
    #[error("the block has {operation_count} operations in {byte_count} bytes")]
    Size {
        operation_count: usize,
        byte_count: usize,
    },
    #[error("a request has expires_at {0}, which the block's calendar_time does not allow")]
    Expiry(Timestamp),
}

/// Checks everything that does not depend on the local clock, except signatures.
pub fn validate_block(
    full: &FullBlock,
    parent: &BlockRef,
    parent_timestamp: Timestamp,
    epoch: &EpochConfig,
) -> Result<(), InvalidBlock> {
    let block = &full.block;
    if block.epoch != epoch.committee.get_epoch() || !block.is_child_of(parent) {
        return Err(InvalidBlock::Parent);
    }
    if block.timestamp <= parent_timestamp {
        return Err(InvalidBlock::TimestampOrder(block.timestamp));
    }
    let (operation_count, byte_count) = (full.count_operations(), full.count_request_bytes());
    if operation_count > MAX_BLOCK_OPERATIONS || byte_count > MAX_BLOCK_BYTES {
        return Err(InvalidBlock::Size {
            operation_count,
            byte_count,
        });
    }
    let max_request_lifetime = epoch.parameters.get_max_request_lifetime();
    let mut requests = full.requests.iter();
    match requests.find(|request| !is_valid_at(request, block.calendar_time, max_request_lifetime))
    {
        Some(request) => Err(InvalidBlock::Expiry(request.get_header().expires_at)),
        None => Ok(()),
    }
}

/// Returns the lowest calendar time of a child of `parent`, unless the clocks have stepped back. Rules
/// before version 3 had none.
pub fn find_min_calendar_time(parent: &BlockContext) -> Option<Timestamp> {
    let rules = parent.rules.get_switches();
    rules.orders_calendar_time.then_some(parent.calendar_time)
}

/// Checks that `block` revives no request that had expired at `parent`. Only a `clock` that has stepped back
/// since the vote for `parent` can be so far behind it that calendar time may decrease.
pub fn check_calendar_order(
    block: &Block,
    parent: &BlockContext,
    clock: Timestamp,
) -> Result<(), InvalidBlock> {
    let is_valid = find_min_calendar_time(parent).is_none_or(|min_time| {
        block.calendar_time >= min_time || min_time.duration_since(clock) > 2 * MAX_CLOCK_SKEW
    });
    is_valid
        .then_some(())
        .ok_or(InvalidBlock::CalendarOrder(block.calendar_time))
}

/// Returns whether `block` may have fast votes. A later view may have to keep such a block whatever the
/// clocks show then, so a whole chain of them must stay within seconds of its certified ancestor.
pub(crate) fn has_steady_times(block: &Block, parent: &BlockContext) -> bool {
    let is_short_step = |from: Timestamp, to| {
        (from..=from.saturating_add(IDLE_BLOCK_INTERVAL + TICK_INTERVAL)).contains(&to)
    };
    let offset = Duration::from_micros(block.calendar_time.0.abs_diff(block.timestamp.0));
    block.rules >= parent.rules
        && offset <= MAX_CLOCK_SKEW
        && is_short_step(parent.timestamp, block.timestamp)
        && find_min_calendar_time(parent)
            .is_none_or(|time| is_short_step(time, block.calendar_time))
}

/// Returns what stands in for the context of a block of which only the checkpoint is known. The oldest
/// rules constrain its child least. The signers of the checkpoint keep the block, and check the child.
pub fn build_checkpoint_context(timestamp: Timestamp) -> BlockContext {
    BlockContext {
        rules: RulesVersion::V1,
        ..timestamp.into()
    }
}

/// Returns the lowest timestamp of a block whose parent has `parent_timestamp`.
pub fn get_min_timestamp(parent_timestamp: Timestamp) -> Timestamp {
    parent_timestamp.saturating_add(Duration::from_micros(1))
}

/// Returns whether a block with the calendar time `time` may contain `request`.
pub(crate) fn is_valid_at(request: &Request, time: Timestamp, max_lifetime: Duration) -> bool {
    (time..=time.saturating_add(max_lifetime)).contains(&request.get_header().expires_at)
}
