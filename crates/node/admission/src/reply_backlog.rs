//! The limit on the replies that one loop holds for banks that do not read them.
//!
//! Each connection has its own limit, but a few banks with all their sessions would multiply it.

use std::collections::BTreeSet;

use crate::ConnectionTable;

const MAX_TOTAL_SIZE: usize = 32 << 20;
/// A shorter send queue is not counted.
const MIN_COUNTED_SIZE: usize = 64 << 10;

/// The connections with a long send queue.
pub(crate) struct ReplyBacklog<Id>(BTreeSet<Id>);

impl<Id> Default for ReplyBacklog<Id> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<Id: Copy + Ord> ReplyBacklog<Id> {
    /// Notes a send on `id`, and closes the connection with the longest queue if all are too long.
    pub fn record_send(&mut self, connections: &mut impl ConnectionTable<Id = Id>, id: Id) {
        let get_size = |id: &Id| connections.get_queued_size(*id).unwrap_or(0);
        if get_size(&id) < MIN_COUNTED_SIZE {
            return;
        }
        self.0.insert(id);
        self.0.retain(|id| get_size(id) >= MIN_COUNTED_SIZE);
        if self.0.iter().map(get_size).sum::<usize>() > MAX_TOTAL_SIZE
            && let Some(longest_id) = self.0.iter().copied().max_by_key(get_size)
        {
            connections.close_connection(longest_id);
        }
    }
}
