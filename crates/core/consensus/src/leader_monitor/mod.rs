//! Decides when a follower complains about its leader.
//!
//! The leader owes its followers a certificate every so often, and one for each request that they have
//! announced. Flow control bounds that work at any load, so one timeout covers it. All complaints use one
//! clock, which stops while no leader could do better. See [`clock`].

mod back_off;
mod clock;
mod complaint;
mod observation;
mod slowness;
mod suspicion;

use std::time::Duration;

use heronfield_protocol::{Committee, Height, ReplicaIndex};

use self::back_off::BackOff;
use self::clock::MonitorClock;
use self::complaint::{Complaint, ComplaintKind};
pub(crate) use self::observation::LocalSample;
use self::observation::Observation;
use self::slowness::{SlowTimer, SlownessDetector};
use crate::config::TIMEOUT_MARGIN;
use crate::peers::Peers;
use crate::view_change_budget::ViewChangeBudget;

/// One wait below this length causes no complaint, however short the timeout, because busy hosts stall that long.
const MIN_FAULTY_WAIT: Duration = Duration::from_millis(550);

/// The timers of one view, on the monitor's clock.
#[derive(Debug, Default)]
struct ViewTimers {
    started_at: Duration,
    /// When a block last got a certificate, and when one of this view last committed.
    certified_at: Duration,
    committed_at: Duration,
    /// The time for which the leader has exceeded the timeout, less the time for which it has not.
    lateness: Duration,
    /// For how long votes have waited for the clocks.
    early_proposals: SlowTimer,
}

impl ViewTimers {
    fn start_at(time: Duration) -> Self {
        Self {
            started_at: time,
            certified_at: time,
            committed_at: time,
            ..Self::default()
        }
    }

    /// Returns the longest wait. A commit takes two votes, so its wait counts half.
    fn measure_wait(&self, observation: &Observation, time: Duration) -> (Duration, ComplaintKind) {
        let commit_wait = (time - self.certified_at).max((time - self.committed_at) / 2);
        match time - observation.due_since.unwrap_or(time).max(self.started_at) {
            wait if wait > commit_wait => (wait, ComplaintKind::OverdueAnnouncement),
            _ => (commit_wait, ComplaintKind::NoCommit),
        }
    }
}

/// The detectors of a faulty or slow leader, and their clock.
#[derive(Debug)]
pub(crate) struct LeaderMonitor {
    committee: Committee,
    window_block_count: u64,
    /// The result of the last observation in this view.
    complaint: Option<Complaint>,
    /// Limits how often faulty peers can move the leadership by making it look slow.
    slowness_budget: ViewChangeBudget,
    clock: MonitorClock,
    observed_at: Duration,
    certified_height: Height,
    timers: ViewTimers,
    back_off: BackOff,
    slowness: SlownessDetector,
}

impl LeaderMonitor {
    pub(crate) fn new(committee: Committee, window_block_count: u64) -> Self {
        Self {
            back_off: BackOff::new(committee.get_fault_limit()),
            slowness: SlownessDetector::new(committee.get_fault_limit()),
            committee,
            window_block_count,
            complaint: None,
            slowness_budget: ViewChangeBudget::default(),
            clock: MonitorClock::default(),
            observed_at: Duration::ZERO,
            certified_height: Height::default(),
            timers: ViewTimers::default(),
        }
    }

    pub(crate) fn advance_clock(&mut self, monotonic: Duration) {
        self.clock.advance_to(monotonic);
    }

    pub(crate) fn get_time(&self) -> Duration {
        self.clock.get_time()
    }

    /// Records the `height` of the highest prepare certificate of the view.
    pub(crate) fn record_certificate(&mut self, height: Height) {
        if height > self.certified_height {
            (self.certified_height, self.timers.certified_at) = (height, self.get_time());
        }
    }

    /// Records that a block of the view has committed.
    pub(crate) fn record_commit(&mut self) {
        let time = self.get_time();
        (self.timers.certified_at, self.timers.committed_at) = (time, time);
        self.back_off.record_commit(time);
    }

    /// Records the size of the requests in a committed block.
    pub(crate) fn record_committed_bytes(&mut self, byte_count: usize) {
        self.slowness.record_committed_bytes(byte_count);
    }

    /// See [`BackOff::has_honest_view_failed`].
    pub(crate) fn has_honest_view_failed(&self) -> bool {
        self.back_off.has_honest_view_failed()
    }

    pub(crate) fn enter_view(
        &mut self,
        leader: ReplicaIndex,
        has_failed: bool,
        peers: &Peers,
        now: Duration,
    ) {
        self.charge_slowness_budget(peers, now);
        (self.complaint, self.certified_height) = (None, Height::default());
        self.timers = ViewTimers::start_at(self.get_time());
        self.back_off.enter_view(has_failed, self.get_time());
        self.slowness.enter_view(leader);
    }

    /// Returns the time in which an honest leader gets a certificate. It may have to fetch the request, which takes
    /// one message delay beyond the announcement. The proposal and the votes take two more, and a vote may wait for
    /// a sync in progress before its own.
    fn compute_timeout(&self, observation: &Observation) -> Duration {
        // It also waits for its next block. Flow control spreads 2 / (q + 2) of the window over the four syncs
        // of a commit.
        let window_share =
            2.0 * (self.committee.get_quorum_size() + 2) as f64 / self.window_block_count as f64;
        let sync_time = observation.sync_time.mul_f64(2.0 + window_share.min(1.0));
        TIMEOUT_MARGIN + observation.round_trip * 3 / 2 + sync_time
    }

    /// Updates the detectors for the time since the previous observation. Returns the most severe complaint.
    fn record_observation(&mut self, observation: &Observation) -> Option<Complaint> {
        let time = self.get_time();
        let elapsed = time - std::mem::replace(&mut self.observed_at, time);
        self.clock.record_observation(observation);
        let (wait, kind) = self.timers.measure_wait(observation, time);
        let plain_timeout = self.compute_timeout(observation);
        if wait >= plain_timeout || observation.silent_time >= observation.silence_timeout {
            self.back_off.record_excess(time);
        }
        for &voter in &observation.voters {
            self.back_off.record_voter(voter);
        }
        let extension = self.back_off.compute_extension();
        let timeout = plain_timeout + extension;
        let max_lateness = MIN_FAULTY_WAIT.saturating_sub(plain_timeout);
        self.timers.lateness = match wait.checked_sub(timeout) {
            Some(excess) => (self.timers.lateness + elapsed.min(excess)).min(max_lateness),
            None => self.timers.lateness.saturating_sub(elapsed),
        };
        let overdue = kind
            .check_limit(wait, timeout)
            .filter(|_| self.timers.lateness >= max_lateness);
        let invalid_message = observation.is_leader_banned.then_some(Complaint {
            kind: ComplaintKind::InvalidMessage,
            elapsed: Duration::ZERO,
            limit: Duration::ZERO,
        });
        let silence = ComplaintKind::Silence
            .check_limit(
                observation.silent_time,
                observation.silence_timeout + extension,
            )
            .filter(|_| self.clock.have_connections_recovered());
        let slowness = self.slowness.record_observation(observation, elapsed);
        let timer = &mut self.timers.early_proposals;
        timer.record_sample(observation.is_proposal_early, elapsed);
        let early_proposals = timer.find_complaint(ComplaintKind::EarlyProposals);
        overdue
            .or(invalid_message)
            .or(silence)
            .or(early_proposals)
            .or(slowness)
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{ClusterId, PublicKey};

    use super::*;

    const STEP_MS: u64 = 10;

    /// Returns each complaint within 10 s, with its time in milliseconds. `run_step` takes that time, and returns
    /// since when an announcement is due. The timeout is 230 ms.
    fn list_complaints(
        mut run_step: impl FnMut(&mut LeaderMonitor, u64) -> Option<u64>,
    ) -> Vec<(u64, Complaint)> {
        let committee = Committee::new(ClusterId::default(), vec![PublicKey([0; 32]); 7]);
        let mut monitor = LeaderMonitor::new(committee, 64);
        let times_ms = (0..1_000).map(|step| step * STEP_MS);
        Vec::from_iter(times_ms.filter_map(|time_ms| {
            monitor.advance_clock(Duration::from_millis(time_ms));
            let observation = Observation {
                has_quorum: true,
                is_leader_voting: true,
                round_trip: Duration::from_millis(20),
                silence_timeout: Duration::from_secs(1),
                due_since: run_step(&mut monitor, time_ms).map(Duration::from_millis),
                ..Observation::default()
            };
            Some((time_ms, monitor.record_observation(&observation)?))
        }))
    }

    #[test]
    fn report_the_time_without_a_commit_and_its_limit() {
        let complaint = list_complaints(|_, _| None)[0].1;
        assert_eq!(
            complaint.to_string(),
            "no commit: elapsed_ms=550, limit_ms=230"
        );
    }

    #[test]
    fn complain_about_certificates_that_never_commit() {
        let complaints = list_complaints(|monitor, time_ms| {
            monitor.record_certificate(Height(time_ms));
            None
        });
        assert!((780..=800).contains(&complaints[0].0), "{complaints:?}");
    }

    #[test]
    fn end_the_complaint_with_a_long_lateness() {
        let complaints = list_complaints(|monitor, time_ms| {
            monitor.record_commit();
            (time_ms <= 5_000).then_some(0)
        });
        assert_eq!(complaints.last().map(|last| last.0), Some(5_000));
    }

    #[test]
    fn end_the_complaint_with_one_commit_gap() {
        let complaints = list_complaints(|monitor, time_ms| {
            let is_in_gap = (3_000..=4_000).contains(&time_ms);
            if !is_in_gap {
                monitor.record_commit();
            }
            is_in_gap.then_some(3_000)
        });
        assert_eq!(complaints.last().map(|last| last.0), Some(4_000));
    }

    #[test]
    fn complain_about_a_leader_that_always_exceeds_the_timeout_by_a_little() {
        let complaints = list_complaints(|monitor, time_ms| {
            monitor.record_commit();
            time_ms.checked_sub(250)
        });
        let (time_ms, complaint) = complaints[0];
        assert_eq!(
            (time_ms, complaint.kind),
            (560, ComplaintKind::OverdueAnnouncement)
        );
    }
}
