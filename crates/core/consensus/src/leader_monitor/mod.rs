//! Decides when a follower complains about its leader.
//!
//! Its deadlines are multiples of the *vote delay*: the round trip to, and a sync of, the slowest peer that
//! a quorum needs. No leader can make that shorter. Its clock runs only while this replica runs and hears
//! from a quorum, because no leader could do better otherwise.

mod complaint;
mod deadlines;
mod observation;
mod slowness;
mod suspicion;
mod timeout_extension;

use std::time::Duration;

use heronfield_protocol::{BankId, Committee, ReplicaIndex};

use self::complaint::{Complaint, ComplaintKind};
use self::deadlines::{CensorshipDetector, ProgressDetector};
pub(crate) use self::observation::LocalSample;
use self::observation::Observation;
use self::slowness::SlownessDetector;
use self::timeout_extension::TimeoutExtension;
use crate::FullBlock;
use crate::agreement::ViewEnd;
use crate::config::TICK_INTERVAL;
use crate::dissemination::compute_payload_weight;
use crate::peers::Peers;
use crate::view_change_budget::ViewChangeBudget;

/// The leader must commit a block within this time plus `COMMIT_VOTE_COUNT` vote delays.
const PROGRESS_MARGIN: Duration = Duration::from_millis(450);
/// A commit takes two votes. Each may wait for a sync in progress, and the proposal for the window.
const COMMIT_VOTE_COUNT: u32 = 5;
/// Multiplies the margins after over f failed views. Three such progress timeouts fit into the five seconds within which commits must resume.
const BACK_OFF_FACTOR: u32 = 3;
/// Each further failed view doubles how long the back-off lasts, this many times at most: to 43 s.
const MAX_BACK_OFF_DOUBLINGS: usize = 5;
/// A due announcement is late after this time plus `COMMIT_VOTE_COUNT` vote delays. It covers the queues
/// of an overloaded leader, which [`crate::dissemination`] bounds.
const LANE_MARGIN: Duration = Duration::from_millis(150);

/// Returns the longest time without a commit until f views have failed. Two such views must fit into five seconds
/// with their view changes and the next view's fetches, which take round trips. But a view must be able to commit: that takes a round
/// trip and a half, and up to four syncs, because each vote can wait for one in progress.
fn compute_max_commit_gap(round_trip: Duration, sync_time: Duration) -> Duration {
    let required_time = 3 * round_trip + 4 * sync_time;
    ((1 + BACK_OFF_FACTOR) * PROGRESS_MARGIN)
        .saturating_sub(2 * round_trip)
        .max(required_time)
}

/// Returns the longest time for which an announcement may be due until f views have failed, so that two censors
/// fit into five seconds too. A leader that lacks the requests commits them within two round trips.
fn compute_max_due_time(round_trip: Duration, sync_time: Duration) -> Duration {
    compute_max_commit_gap(round_trip, Duration::ZERO) + COMMIT_VOTE_COUNT * sync_time
}

/// The detectors of a faulty or slow leader, their clock, and the back-off of their limits.
#[derive(Debug)]
pub(crate) struct LeaderMonitor {
    committee: Committee,
    /// The result of the last observation in this view.
    complaint: Option<Complaint>,
    /// Limits how often faulty peers or banks can move the leadership by making it look slow.
    slowness_budget: ViewChangeBudget,
    /// The monitor's clock, and the monotonic time of that reading.
    time: Duration,
    monotonic: Duration,
    has_quorum: bool,
    observed_at: Duration,
    entered_at: Duration,
    first_commit_at: Option<Duration>,
    /// When the view started, or the leader last exceeded a limit without the back-off.
    exceeded_at: Duration,
    /// When the clock last stood still.
    interrupted_at: Duration,
    /// The view changes since a leader last met the limits. Beyond f of them, the cause is not the leader.
    failed_view_count: usize,
    /// Those of them that were requested, and so have used up none of the f faults.
    requested_view_count: usize,
    timeout_extension: TimeoutExtension,
    progress: ProgressDetector,
    censorship: CensorshipDetector,
    slowness: SlownessDetector,
}

impl LeaderMonitor {
    pub(crate) fn new(committee: Committee, leader: ReplicaIndex) -> Self {
        let mut slowness = SlownessDetector::default();
        slowness.enter_view(leader);
        Self {
            committee,
            complaint: None,
            slowness_budget: ViewChangeBudget::default(),
            time: Duration::ZERO,
            monotonic: Duration::ZERO,
            has_quorum: false,
            observed_at: Duration::ZERO,
            entered_at: Duration::ZERO,
            first_commit_at: None,
            exceeded_at: Duration::ZERO,
            interrupted_at: Duration::ZERO,
            failed_view_count: 0,
            requested_view_count: 0,
            timeout_extension: TimeoutExtension::default(),
            progress: ProgressDetector::default(),
            censorship: CensorshipDetector::default(),
            slowness,
        }
    }

    pub(crate) fn advance_clock(&mut self, monotonic: Duration) {
        let elapsed = monotonic - std::mem::replace(&mut self.monotonic, monotonic);
        let running_time = elapsed.min(4 * TICK_INTERVAL) * u32::from(self.has_quorum);
        self.time += running_time;
        if running_time < elapsed {
            self.interrupted_at = self.time;
        }
    }

    pub(crate) fn get_time(&self) -> Duration {
        self.time
    }

    /// Returns whether the connections have had time to recover from an interruption. Until then, the
    /// leader's may only be the last to open.
    fn have_connections_recovered(&self) -> bool {
        self.time >= self.interrupted_at + PROGRESS_MARGIN
    }

    pub(crate) fn record_commit(&mut self) {
        self.progress.record_sample(self.time);
        self.first_commit_at.get_or_insert(self.time);
        self.timeout_extension = TimeoutExtension::default();
        self.slowness.record_commit();
    }

    /// Returns whether the views are lengthened for fetches. See [`timeout_extension`].
    pub(crate) fn are_timeouts_extended(&self) -> bool {
        let fault_limit = self.committee.get_fault_limit();
        !self.timeout_extension.compute_limit(fault_limit).is_zero()
    }

    pub(crate) fn record_block(&mut self, full: &FullBlock) {
        self.slowness
            .record_block(full.requests.iter().map(compute_payload_weight).sum());
    }

    /// Returns the payload weight per second that a leader owes a full lane: what last committed without
    /// a backlog, and at least `window_size` per deadline.
    pub(crate) fn compute_lane_rate(&self, window_size: usize, vote_delay: Duration) -> f64 {
        let deadline = LANE_MARGIN + COMMIT_VOTE_COUNT * vote_delay;
        self.slowness
            .steady_load
            .max(window_size as f64 / deadline.as_secs_f64())
    }

    /// Records that no block names an overdue request of `bank_id`, which has connected.
    pub(crate) fn record_delayed_bank(&mut self, bank_id: BankId) {
        self.slowness.record_delayed_bank(bank_id, self.time);
    }

    fn restart_timers(&mut self) {
        self.progress.record_sample(self.time);
        self.censorship.restart_timer(self.time);
    }

    pub(crate) fn enter_view(
        &mut self,
        leader: ReplicaIndex,
        view_end: ViewEnd,
        peers: &Peers,
        now: Duration,
    ) {
        self.charge_slowness_budget(peers, now);
        self.complaint = None;
        self.slowness.enter_view(leader);
        self.timeout_extension
            .enter_view(view_end == ViewEnd::Failure);
        self.failed_view_count += 1;
        self.requested_view_count += usize::from(view_end == ViewEnd::Request);
        (self.entered_at, self.exceeded_at) = (self.time, self.time);
        self.first_commit_at = None;
        self.restart_timers();
    }

    /// The back-off lasts at least until the view commits. It must end, or it would keep a slow leader.
    fn is_backed_off(&self) -> bool {
        let doubling_count = self
            .failed_view_count
            .checked_sub(self.committee.get_weak_quorum_size());
        doubling_count.is_some_and(|count| {
            let factor = BACK_OFF_FACTOR << count.min(MAX_BACK_OFF_DOUBLINGS);
            self.progress.get_progress_time() <= self.entered_at + factor * PROGRESS_MARGIN
        })
    }

    fn get_margin_factor(&self) -> u32 {
        match self.is_backed_off() {
            true => BACK_OFF_FACTOR,
            false => 1,
        }
    }

    /// Returns the time that an honest leader may need for a commit, without a margin.
    fn compute_commit_delay(&self, observation: &Observation) -> Duration {
        let fault_limit = self.committee.get_fault_limit();
        COMMIT_VOTE_COUNT * observation.vote_delay
            + self.timeout_extension.compute_extension(fault_limit)
    }

    /// Returns since when an announcement is due. One from an earlier view is due once this view's leader can propose.
    fn find_due_time(&self, observation: &Observation) -> Option<Duration> {
        let first_proposal_at = self
            .first_commit_at?
            .saturating_sub(2 * observation.vote_delay);
        Some(observation.due_since?.max(first_proposal_at))
    }

    /// Updates the back-off and the detectors for the time since the previous observation.
    fn record_observation(&mut self, observation: &Observation) {
        let elapsed = self.time - std::mem::replace(&mut self.observed_at, self.time);
        self.has_quorum = observation.has_quorum;
        // A commit that waits for three syncs of `max_sync_time` exceeds `BACK_OFF_FACTOR * PROGRESS_MARGIN`.
        let may_await_sync = observation.max_sync_time > observation.vote_delay + PROGRESS_MARGIN;
        if observation.is_awaiting_fetches || may_await_sync {
            self.timeout_extension.record_fetch_time(elapsed);
        }
        let commit_delay = self.compute_commit_delay(observation);
        let (progress_at, due_since) = (
            self.progress.get_progress_time(),
            self.find_due_time(observation),
        );
        let [commit_excess, lane_excess] = [Some(progress_at), due_since].map(|since| {
            self.time
                .saturating_sub(since.unwrap_or(self.time) + commit_delay)
        });
        if observation.silence.is_some()
            || commit_excess > PROGRESS_MARGIN
            || lane_excess > LANE_MARGIN
        {
            self.exceeded_at = self.time;
        } else if progress_at > self.exceeded_at + BACK_OFF_FACTOR * PROGRESS_MARGIN {
            (self.failed_view_count, self.requested_view_count) = (0, 0);
        }
        let factor = self.get_margin_factor();
        let delays_banks = self
            .slowness
            .update_delayed_banks(observation.known_bank_count, self.time);
        for &(peer, is_slow) in &observation.slow_round_trips {
            let is_leader = peer == self.slowness.leader;
            // While nothing commits, requests wait whichever replica is the cause. The progress timeout
            // covers that time, and its complaint ends with the next commit.
            if is_leader && !is_slow && commit_excess >= factor * PROGRESS_MARGIN {
                self.slowness.discard_commit_gap();
                continue;
            }
            let is_slow = is_slow || is_leader && !lane_excess.is_zero();
            match is_leader && delays_banks && !is_slow {
                true => self.slowness.record_unconfirmed_sample(elapsed),
                false => self.slowness.record_sample(peer, is_slow, elapsed),
            }
        }
        self.slowness
            .update_loads(observation.is_lane_full, elapsed);
        self.slowness.is_leader_unreachable = delays_banks && observation.is_leader_missing_banks;
        let (is_due, is_late) = (
            observation.due_since.is_some(),
            lane_excess > factor * LANE_MARGIN,
        );
        self.censorship
            .record_sample(is_due, is_late, elapsed, self.time);
    }

    /// Returns the most severe complaint about the leader, if there is one.
    fn find_complaint(&self, observation: &Observation) -> Option<Complaint> {
        // Faulty replicas can select the slowest honest vote delay. Their views must still end in time.
        // After f failed views, the leader is honest or the limits were too short.
        let is_capped =
            self.failed_view_count < self.requested_view_count + self.committee.get_fault_limit();
        let round_trip = observation.round_trip;
        let sync_time = observation.vote_delay.saturating_sub(round_trip);
        let mut commit_limit =
            self.compute_commit_delay(observation) + self.get_margin_factor() * PROGRESS_MARGIN;
        if is_capped {
            commit_limit = commit_limit.min(compute_max_commit_gap(round_trip, sync_time));
        }
        let due_since = self.find_due_time(observation);
        let max_due_time = is_capped.then(|| compute_max_due_time(round_trip, sync_time));
        let invalid_message = observation.is_leader_banned.then_some(Complaint {
            kind: ComplaintKind::InvalidMessage,
            elapsed: Duration::ZERO,
            limit: Duration::ZERO,
        });
        let silence = observation.silence.filter(|_| {
            self.have_connections_recovered()
                && !self.is_backed_off()
                && !self.slowness.may_be_overloaded()
        });
        self.progress
            .check_deadline(commit_limit, self.time)
            .or(invalid_message)
            .or_else(|| {
                self.censorship
                    .check_deadline(due_since, max_due_time, self.time)
            })
            .or(silence)
            .or_else(|| self.find_slowness_complaint(observation))
    }

    fn find_slowness_complaint(&self, observation: &Observation) -> Option<Complaint> {
        let kind = match observation.is_leader_distant {
            true => ComplaintKind::Distant,
            false => ComplaintKind::Slow,
        };
        // The fetches fill the leader's links, and would fill those of its successor.
        let is_slow = self
            .slowness
            .is_leader_slow(self.committee.get_fault_limit())
            && !self.are_timeouts_extended();
        is_slow.then(|| self.slowness.build_complaint(kind))
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{ClusterId, PublicKey};

    use super::*;

    fn build_monitor() -> LeaderMonitor {
        let committee = Committee::new(ClusterId::default(), vec![PublicKey([0; 32]); 7]);
        LeaderMonitor::new(committee, ReplicaIndex(0))
    }

    #[test]
    fn report_the_time_without_a_commit_and_its_limit() {
        let mut monitor = build_monitor();
        let observation = Observation {
            has_quorum: true,
            vote_delay: Duration::from_millis(21),
            ..Observation::default()
        };
        let complaint = (0..100).find_map(|tick| {
            monitor.advance_clock(tick * TICK_INTERVAL);
            monitor.record_observation(&observation);
            monitor.find_complaint(&observation)
        });
        assert_eq!(
            complaint.unwrap().to_string(),
            "no commit: elapsed_ms=575, limit_ms=555"
        );
    }

    /// Returns the whole seconds until a leader that commits once a second is found faulty, with f = 2.
    fn measure_slow_leader_s(failed_view_count: usize) -> Option<u64> {
        let mut monitor = build_monitor();
        let peers = Peers::new(ReplicaIndex(1), &monitor.committee);
        for _ in 0..failed_view_count {
            monitor.enter_view(ReplicaIndex(0), ViewEnd::Failure, &peers, Duration::ZERO);
        }
        (1..10_000).find_map(|tick| {
            monitor.advance_clock(Duration::from_millis(10 * tick));
            if tick % 100 == 0 {
                monitor.record_commit();
            }
            let observation = Observation {
                has_quorum: true,
                ..Observation::default()
            };
            monitor.record_observation(&observation);
            monitor.find_complaint(&observation).map(|_| tick / 100)
        })
    }

    #[test]
    fn end_the_complaint_soon_after_a_long_lateness() {
        let mut monitor = build_monitor();
        let complaining_ticks = (1..1_000).filter(|&tick| {
            monitor.advance_clock(Duration::from_millis(10 * tick));
            monitor.record_commit();
            let observation = Observation {
                has_quorum: true,
                due_since: (tick <= 500).then_some(Duration::ZERO),
                ..Observation::default()
            };
            monitor.record_observation(&observation);
            monitor.find_complaint(&observation).is_some()
        });
        assert_eq!(complaining_ticks.last(), Some(510));
    }

    #[test]
    fn end_the_complaint_soon_after_one_commit_gap() {
        let mut monitor = build_monitor();
        let complaining_ticks = (1..1_000).filter(|&tick| {
            monitor.advance_clock(Duration::from_millis(10 * tick));
            let is_in_gap = (300..=400).contains(&tick);
            if !is_in_gap {
                monitor.record_commit();
            }
            let observation = Observation {
                has_quorum: true,
                due_since: is_in_gap.then_some(Duration::from_secs(3)),
                slow_round_trips: vec![(ReplicaIndex(0), (415..425).contains(&tick))],
                ..Observation::default()
            };
            monitor.record_observation(&observation);
            monitor.find_complaint(&observation).is_some()
        });
        assert_eq!(complaining_ticks.last(), Some(410));
    }

    #[test]
    fn end_the_back_off_under_a_slow_leader() {
        let durations_s = [2, 3, 4, 5, 8, 100].map(measure_slow_leader_s);
        assert_eq!(durations_s, [0, 2, 3, 6, 44, 44].map(Some));
    }
}
