//! Which replicas' grants a session follows.
//!
//! A request commits only when a quorum has it, so the slowest link of the fastest quorum sets the rate. A
//! replica that is down is in no quorum, and so counts among the f whose grants are not awaited. One that ignores a
//! demand is not awaited either: an honest replica reports its allowance if a demand must wait.

use std::time::Duration;

use heronfield_protocol::credit::{Demand, Grant, MIN_GRANT_BYTES};
use heronfield_protocol::{ReplicaIndex, ReplicaMask};

use super::leaders::LeaderTracker;

/// How long a small grant, which may be a faulty replica's, waits for a larger one. It exceeds any round trip.
const SMALL_GRANT_TIMEOUT: Duration = Duration::from_millis(500);
/// The mean time after which [`MIN_GRANT_BYTES`] need only the grants of all but f connected replicas, because the
/// session may be cut off from honest ones while faulty ones claim a full link.
/// At that rate, 1,800 sessions take a third of 20 Mbit/s.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(8);
/// How long after the other replicas' grants one that has not responded to a demand is awaited. It exceeds the time
/// after which the transport closes a silent connection, so packet loss does not reach it.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1_500);

/// The connected replicas that have not responded to a demand.
#[derive(Clone, Copy)]
pub(super) struct SilentReplicas {
    pub replicas: ReplicaMask,
    /// Whether each has also exceeded [`RESPONSE_TIMEOUT`] for an earlier demand, and has not responded since.
    pub have_timed_out: bool,
}

/// What the grants of one demand allow.
pub(super) struct Release {
    pub due_at: Duration,
    pub byte_count: usize,
    /// The replicas that have exceeded [`RESPONSE_TIMEOUT`] at `due_at`.
    pub timed_out_replicas: ReplicaMask,
}

/// The grants of one demand, with their arrival times, in that order.
#[derive(Default)]
pub(super) struct Grants(Vec<(ReplicaIndex, Grant, Duration)>);

impl Grants {
    pub(super) fn record_grant(&mut self, replica: ReplicaIndex, grant: Grant, now: Duration) {
        if self.0.iter().all(|other| other.0 != replica) {
            self.0.push((replica, grant, now));
        }
    }

    /// Returns when all but f connected replicas had answered, and how long an honest one of those held the demand.
    pub(super) fn find_answer_time(&self, leaders: &LeaderTracker) -> Option<(Duration, Duration)> {
        let fault_limit = leaders.get_committee().get_fault_limit();
        let connected_count = leaders.get_connected().count_replicas();
        let grants = self
            .0
            .get(..connected_count.max(2 * fault_limit + 1) - fault_limit)?;
        let mut waits_us = Vec::from_iter(grants.iter().map(|(_, grant, _)| grant.wait_us));
        waits_us.sort_unstable();
        let wait = Duration::from_micros(waits_us[grants.len() - 1 - fault_limit].into());
        Some((grants.last()?.2, wait))
    }

    /// Returns whether most grants, without their waits at the replicas, have arrived after `deadline`.
    pub(super) fn are_late(&self, deadline: Duration) -> bool {
        let is_late = |(_, grant, arrived_at): &&(ReplicaIndex, Grant, Duration)| {
            *arrived_at > deadline + Duration::from_micros(grant.wait_us.into())
        };
        2 * self.0.iter().filter(is_late).count() > self.0.len()
    }

    /// Returns `None` if the grants of `demand` allow nothing. `phase` is random, from 0 to 1.
    pub(super) fn find_release(
        &self,
        demand: Demand,
        leaders: &LeaderTracker,
        silent: SilentReplicas,
        phase: f64,
    ) -> Option<Release> {
        let (answered_at, _) = self.find_answer_time(leaders)?;
        let fault_limit = leaders.get_committee().get_fault_limit();
        let connected_count = leaders.get_connected().count_replicas();
        let quorum_size = (leaders.get_committee().get_quorum_size())
            .min(connected_count)
            .max(fault_limit + 1);
        let mut sizes = Vec::from_iter(self.0.iter().map(|(_, grant, _)| grant.byte_count));
        sizes.sort_unstable_by(|first, second| second.cmp(first));
        // An honest replica has granted at least this.
        let honest_bytes = sizes[fault_limit] as usize;
        let min_bytes = honest_bytes.min(MIN_GRANT_BYTES);
        let mut timed_out_replicas = ReplicaMask::default();
        let (due_at, byte_count) = match sizes.get(quorum_size - 1) {
            _ if demand.max_bytes == 0 => (answered_at, 0),
            Some(&quorum_bytes) => {
                let byte_count = min_bytes.max(quorum_bytes as usize);
                let is_final = sizes.len() >= connected_count || 2 * byte_count >= honest_bytes;
                let timeout = SMALL_GRANT_TIMEOUT * u32::from(!is_final);
                (self.0[quorum_size - 1].2 + timeout, byte_count)
            }
            None if sizes.len() + silent.replicas.count_replicas() >= connected_count => {
                timed_out_replicas = silent.replicas;
                let timeout = RESPONSE_TIMEOUT * u32::from(!silent.have_timed_out);
                let byte_count = min_bytes.max(*sizes.last()? as usize);
                (answered_at + timeout, byte_count)
            }
            None => {
                let size_ratio = (f64::from(demand.min_bytes) / MIN_GRANT_BYTES as f64).max(1.0);
                let timeout = QUORUM_TIMEOUT.mul_f64(size_ratio * (0.5 + phase));
                (answered_at + timeout, min_bytes)
            }
        };
        Some(Release {
            due_at,
            byte_count,
            timed_out_replicas,
        })
    }
}
