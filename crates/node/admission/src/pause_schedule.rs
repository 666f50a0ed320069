//! Connections that are not read for a while, because their remote end sends too much.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use heronfield_transport::ConnectionId;

use crate::ConnectionTable;

/// The paused connections of one event loop, and when each is read again.
pub struct PauseSchedule<Id = ConnectionId> {
    resume_times: BTreeMap<Id, Instant>,
    /// No later than the earliest of `resume_times`.
    next_resume_at: Option<Instant>,
    /// The connections that are paused until further notice.
    suspended_ids: BTreeSet<Id>,
}

impl<Id> Default for PauseSchedule<Id> {
    fn default() -> Self {
        Self {
            resume_times: BTreeMap::new(),
            next_resume_at: None,
            suspended_ids: BTreeSet::new(),
        }
    }
}

impl<Id: Copy + Ord> PauseSchedule<Id> {
    /// Stops reading `id` for at least `duration`.
    pub fn pause_connection(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        id: Id,
        duration: Duration,
    ) {
        let resume_at = connections.get_time() + duration;
        connections.set_paused(id, true);
        let scheduled_at = self.resume_times.entry(id).or_insert(resume_at);
        *scheduled_at = resume_at.max(*scheduled_at);
        self.next_resume_at = Some(
            self.next_resume_at
                .map_or(resume_at, |other| other.min(resume_at)),
        );
    }

    /// Starts or ends a pause of `id` that has no end time.
    pub(crate) fn set_suspended(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        id: Id,
        is_suspended: bool,
    ) {
        let has_changed = match is_suspended {
            true => self.suspended_ids.insert(id),
            false => self.suspended_ids.remove(&id),
        };
        if has_changed && !self.resume_times.contains_key(&id) {
            connections.set_paused(id, is_suspended);
        }
    }

    /// Forgets the closed connection `id`.
    pub(crate) fn remove_connection(&mut self, id: Id) {
        self.suspended_ids.remove(&id);
    }

    /// Resumes the connections whose pause has ended. Returns when the next one may end.
    pub fn resume_connections(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
    ) -> Option<Instant> {
        let now = connections.get_time();
        if self.next_resume_at? <= now {
            for (id, _) in self
                .resume_times
                .extract_if(.., |_, resume_at| *resume_at <= now)
            {
                connections.set_paused(id, self.suspended_ids.contains(&id));
            }
            self.next_resume_at = self.resume_times.values().copied().min();
        }
        self.next_resume_at
    }
}
