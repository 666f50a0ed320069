//! Checks that a replica enforces credit: while its link is full, a bank without demands is read for about one share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfield_protocol::credit::Demand;
use heronfield_transport::MAX_CLIENT_READ_SIZE;

use crate::NodeId;

const PERIOD: Duration = Duration::from_secs(2);
/// A bank may send 1.25 shares without a debt, and the payment of its debts is one more.
const MAX_SHARE_COUNT: usize = 4;
/// The last read before a pause, and the tolerance.
const MAX_EXCESS_BYTES: usize = 2 * MAX_CLIENT_READ_SIZE;

/// A time in which the replica has been limiting without a break.
struct Period {
    started_at: Duration,
    /// The fewest banks that have waited for a grant at one time.
    min_waiting_count: usize,
    read_bytes: BTreeMap<NodeId, usize>,
    /// The banks with a demand, which other replicas may have granted.
    demanding_nodes: BTreeSet<NodeId>,
}

/// Observes the frames of one bank loop.
#[derive(Default)]
pub struct ReadShareChecker {
    waiting_nodes: BTreeSet<NodeId>,
    period: Option<Period>,
}

impl ReadShareChecker {
    pub fn record_frame(&mut self, node: NodeId, frame: &[u8]) {
        let demand = Demand::parse_frame(frame);
        self.waiting_nodes.extend(demand.map(|_| node));
        if let Some(period) = &mut self.period {
            *period.read_bytes.entry(node).or_default() += frame.len();
            period.demanding_nodes.extend(demand.map(|_| node));
        }
    }

    /// Notes that `node` has got a grant, or has lost its connection.
    pub fn end_wait(&mut self, node: NodeId) {
        self.waiting_nodes.remove(&node);
    }

    /// # Panics
    /// If a period ends at `now` in which a bank was read beyond its share.
    pub fn check_shares(&mut self, is_limiting: bool, now: Duration) {
        if !is_limiting {
            self.period = None;
            return;
        }
        let period = self.period.get_or_insert_with(|| Period {
            started_at: now,
            min_waiting_count: usize::MAX,
            read_bytes: BTreeMap::new(),
            demanding_nodes: self.waiting_nodes.clone(),
        });
        period.min_waiting_count = period.min_waiting_count.min(self.waiting_nodes.len());
        let Some(period) = self
            .period
            .take_if(|period| now >= period.started_at + PERIOD)
        else {
            return;
        };
        let share_bytes =
            period.read_bytes.values().sum::<usize>() / (period.min_waiting_count + 1);
        let max_bytes = MAX_SHARE_COUNT * share_bytes + MAX_EXCESS_BYTES;
        for (node, byte_count) in period.read_bytes {
            assert!(
                byte_count <= max_bytes || period.demanding_nodes.contains(&node),
                "a full link is read beyond the share of node={node}: byte_count={byte_count}, max_bytes={max_bytes}"
            );
        }
    }
}
