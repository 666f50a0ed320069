//! A replica lets more than a few banks send at once only as other banks finish.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::bank_message::Credit;

use crate::NodeId;

/// The slots of an idle replica, and room for demands that arrive out of order.
const MAX_UNEARNED_COUNT: usize = 3 * heronfield_admission::MIN_SLOT_COUNT;
/// Below the time after which a replica gives up on a grant.
const GRANT_LIFETIME: Duration = Duration::from_millis(200);
/// Above the time that the end of a grant takes to reach the replica and counts there.
const COMPLETION_LIFETIME: Duration = Duration::from_secs(5);

/// The grants of one replica.
#[derive(Default)]
pub struct CreditChecker {
    /// The time of each bank's unfinished grant.
    grant_times: BTreeMap<NodeId, Duration>,
    /// When each bank last finished a grant.
    completion_times: BTreeMap<NodeId, Duration>,
}

impl CreditChecker {
    /// Records that `bank` has replaced a demand, or lost its connection.
    pub fn record_completion(&mut self, bank: NodeId, now: Duration) {
        self.grant_times.remove(&bank);
        self.completion_times.insert(bank, now);
    }

    /// Returns what is wrong if the replica must not send `credit` now.
    pub fn check_credit(
        &mut self,
        bank: NodeId,
        credit: Credit,
        now: Duration,
    ) -> Result<(), String> {
        if credit.byte_count == 0 {
            return Ok(());
        }
        self.grant_times.insert(bank, now);
        self.grant_times
            .retain(|_, time| now < *time + GRANT_LIFETIME);
        let required_count = self.grant_times.len().saturating_sub(MAX_UNEARNED_COUNT);
        let completions = self
            .completion_times
            .values()
            .filter(|&&time| now < time + COMPLETION_LIFETIME);
        // A bank may have finished on other replicas' grants, which frees one slot and earns another.
        match 2 * completions.take(required_count).count() >= required_count {
            true => Ok(()),
            false => Err(format!(
                "grant_count={} exceeds the earned slots",
                self.grant_times.len()
            )),
        }
    }
}
