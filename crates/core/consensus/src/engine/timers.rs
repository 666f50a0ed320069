//! The deadlines at which the engine must run without an input.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(super) enum Timer {
    /// Broadcasts a heartbeat, and the last signed messages while nothing commits.
    Heartbeat,
    /// Measures the peers' delays and feeds the leader monitor.
    Observation,
    /// Reports the inventory, drops stale requests and announces overdue ones.
    PoolScan,
    /// Relays a follower's next batch. It is stopped while no request waits for that.
    Relay,
    /// Selects the leader's next batch. It is stopped while this replica may not propose.
    Proposal,
}

/// The monotonic deadline of each [`Timer`], or `None` while it is stopped.
#[derive(Debug)]
pub(super) struct TimerTable([Option<Duration>; Timer::Proposal as usize + 1]);

impl TimerTable {
    /// Returns a table whose periodic timers are due at `now`.
    pub(super) fn new(now: Duration) -> Self {
        let mut table = Self([Some(now); _]);
        table.set_deadline(Timer::Proposal, None);
        table
    }

    pub(super) fn set_deadline(&mut self, timer: Timer, deadline: Option<Duration>) {
        self.0[timer as usize] = deadline;
    }

    /// Makes `timer` due at `deadline`, unless it is due earlier.
    pub(super) fn limit_deadline(&mut self, timer: Timer, deadline: Duration) {
        let entry = self.0[timer as usize].get_or_insert(deadline);
        *entry = deadline.min(*entry);
    }

    /// Returns whether `timer` is due at `now`, and if so makes it due again after `interval`.
    pub(super) fn restart_if_due(
        &mut self,
        timer: Timer,
        interval: Duration,
        now: Duration,
    ) -> bool {
        let is_due = self.0[timer as usize].is_some_and(|deadline| now >= deadline);
        if is_due {
            self.set_deadline(timer, Some(now + interval));
        }
        is_due
    }

    pub(super) fn list_deadlines(&self) -> impl Iterator<Item = Duration> {
        self.0.into_iter().flatten()
    }
}
