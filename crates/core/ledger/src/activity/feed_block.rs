//! What execution passes to the thread of the live feeds.

use heronfield_protocol::{BankId, PublicKey, ReplicaIndex, Timestamp};

use super::subscriptions::Subscription;
use crate::Tables;

/// A point within a block, at which pages may end.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FeedPosition {
    pub record_count: u64,
    pub sequence: u64,
    pub timestamp: Timestamp,
    /// Whether block time is ahead of the clocks, and so runs at half speed.
    pub is_time_ahead: bool,
    /// This replica, if it answers the block.
    pub replier: Option<ReplicaIndex>,
}

/// Everything but the records that [`Subscriptions`](super::Subscriptions) needs of an executed block.
#[derive(Debug)]
pub struct FeedBlock {
    pub(crate) start: FeedPosition,
    /// Whether the previous block was not published, which ends all earlier subscriptions.
    pub(super) is_first: bool,
    /// In request order.
    pub(super) new_subscriptions: Vec<Subscription>,
    /// The valid keys after the block, if they have changed.
    pub(super) bank_keys: Option<Vec<(BankId, Vec<PublicKey>)>>,
}

/// Builds a [`FeedBlock`] for each block in which a subscription may be live.
#[derive(Default)]
pub(crate) struct FeedBlockBuilder {
    new_subscriptions: Vec<Subscription>,
    /// The latest end of the subscriptions of earlier blocks, until a block has reached it.
    last_end: Option<Timestamp>,
    key_version: u64,
}

impl FeedBlockBuilder {
    pub fn add_subscription(&mut self, subscription: Subscription) {
        self.new_subscriptions.push(subscription);
    }

    /// `tables` are those after the block.
    pub fn finish_block(&mut self, start: FeedPosition, tables: &Tables) -> Option<FeedBlock> {
        let previous_key_version =
            std::mem::replace(&mut self.key_version, tables.get_key_version());
        let mut new_subscriptions = std::mem::take(&mut self.new_subscriptions);
        new_subscriptions
            .retain(|subscription| subscription.is_authorized(tables, start.timestamp));
        let is_first = self.last_end.is_none();
        let ends = new_subscriptions
            .iter()
            .map(|subscription| subscription.ends_at);
        let last_end = ends.chain(self.last_end).max()?;
        self.last_end = (start.timestamp < last_end).then_some(last_end);
        Some(FeedBlock {
            start,
            is_first,
            new_subscriptions,
            bank_keys: (previous_key_version != self.key_version).then(|| tables.list_bank_keys()),
        })
    }
}
