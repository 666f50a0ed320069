//! Defers the work that a block needs only if it misses its fast commit.
//!
//! While fast commits succeed, a follower syncs its prepare and its fast vote in one append, and no replica
//! builds a prepare certificate or casts a commit vote for a block that they commit in time. Every prepare
//! is still sent, so the slow path can start at any moment. Votes are only delayed or omitted, which the
//! network could do too, so the voting rules are unaffected.
//!
//! | The deferral ends when | Because |
//! |---|---|
//! | The block is uncommitted after its grace period, or lacks the replica's own fast vote | The fast commit is late |
//! | A peer has cast its commit vote | That peer lacks fast votes |
//! | The fast votes fill half of their limits, or no certificate was built for a heartbeat interval | Only a higher certificate makes room for more |

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::view_start::MAX_FAST_CHAIN_LENGTH;
use heronfield_protocol::{Height, Prepare};

use super::{Agreement, Context, MAX_FAST_CHAIN_BYTES};
use crate::Participation;
use crate::config::{HEARTBEAT_INTERVAL, compute_block_interval};
use crate::peers::Peers;

/// The slow path starts at most a round trip over this later than it would without fast votes.
const GRACE_DIVISOR: u32 = 16;

/// What an append can wait for, to share its sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum AppendWait {
    /// The leader syncs before it signs, so its prepare follows the proposal by one sync.
    LeaderPrepare,
    /// No uncommitted block depends on the append.
    NextBlock,
}

/// The deferred work of one view.
#[derive(Debug, Default)]
pub(super) struct SlowPath {
    /// The blocks with q prepares and no certificate, with the end of their grace period, in order of arrival.
    quorums: VecDeque<(Prepare, Duration)>,
    /// The highest block with a peer's commit vote. That peer lacks fast votes, and needs q commit votes.
    requested_height: Height,
    /// When all quorums are next due, so that the high certificate of a quiet cluster is its last block.
    refresh_at: Duration,
    /// Nothing is deferred before this time, because commit votes have lately been faster.
    resume_at: Duration,
    /// What the next append waits for, and until when.
    append_wait: Option<(AppendWait, Duration)>,
    /// When the first uncommitted block of `quorums` is late.
    commit_deadline: Option<Duration>,
}

impl SlowPath {
    pub(super) fn add_quorum(&mut self, prepare: Prepare, peers: &Peers, now: Duration) {
        let deadline = now + peers.get_round_trip() / GRACE_DIVISOR;
        // Each vote beyond q reports the quorum again.
        if self.quorums.iter().all(|(known, _)| *known != prepare) {
            self.quorums.push_back((prepare, deadline));
        }
    }

    pub(super) fn record_commit_vote(&mut self, height: Height) {
        self.requested_height = self.requested_height.max(height);
    }

    pub(super) fn record_slow_commit(&mut self, peers: &Peers, now: Duration) {
        self.resume_at = now + 2 * peers.get_vote_delay();
    }

    /// Stops the timer of the commit votes, while this replica cannot cast them.
    pub(super) fn suspend_commit_votes(&mut self) {
        self.commit_deadline = None;
    }

    pub(super) fn count_quorums(&self) -> usize {
        self.quorums.len()
    }
}

impl Agreement {
    /// Returns when deferred work is due even without an input.
    pub(crate) fn get_deadline(&self) -> Option<Duration> {
        let state = &self.view.slow_path;
        let deadlines = state.append_wait.iter().map(|wait| wait.1);
        deadlines.chain(state.commit_deadline).min()
    }

    /// Returns whether the newest commit was a fast one of this view, and the next can be too.
    pub(super) fn is_committing_fast(&self) -> bool {
        let certificate = self.fast_certificate.as_ref();
        self.can_commit_fast
            && certificate.is_some_and(|fast| fast.statement.0.view == self.get_view())
    }

    fn expects_fast_commit(&self, now: Duration) -> bool {
        self.is_committing_fast()
            && self.participation == Participation::Voting
            && self.view.prepared.is_some()
            && now >= self.view.slow_path.resume_at
    }

    /// Removes and returns the prepare quorums whose certificates and commit votes are due, lowest first.
    pub(super) fn take_due_quorums(&mut self, context: &Context<'_>) -> Vec<Prepare> {
        if self.view.slow_path.quorums.is_empty() {
            return Vec::new();
        }
        let (now, committed_height) = (
            context.now.monotonic,
            context.store.get_commit_target().height,
        );
        let record = self.get_record();
        let high_block = record.get_high_certificate().statement.0;
        let chain_length = record.get_fast_chain().contents_digests.len();
        let fast_height = match self.expects_fast_commit(now) {
            true => Height(high_block.height.0 + chain_length as u64),
            false => Height(0),
        };
        // Only a higher certificate makes room for further fast votes.
        let is_chain_half_full = chain_length > MAX_FAST_CHAIN_LENGTH / 2
            || self
                .get_last_vote_in_view()
                .and_then(|block| self.count_fast_chain_bytes(&block, context))
                .is_none_or(|byte_count| byte_count > MAX_FAST_CHAIN_BYTES as u64 / 2);
        let state = &mut self.view.slow_path;
        state
            .quorums
            .retain(|(prepare, _)| prepare.0.get_slot() >= high_block.get_slot());
        let is_needed = |&(Prepare(block), deadline): &(Prepare, Duration)| {
            block.height > fast_height
                || block.height <= state.requested_height
                || block.height > committed_height && now >= deadline
        };
        let due_count = match is_chain_half_full || now >= state.refresh_at {
            true => state.quorums.len(),
            false => state
                .quorums
                .iter()
                .rposition(is_needed)
                .map_or(0, |index| index + 1),
        };
        let mut due = Vec::from_iter(state.quorums.drain(..due_count).map(|quorum| quorum.0));
        due.sort_by_key(|prepare| prepare.0.height);
        // The highest certificate serves the committed blocks below it too.
        let highest = due.last().copied();
        if highest.is_some() {
            state.refresh_at = now + HEARTBEAT_INTERVAL;
        }
        due.retain(|prepare| prepare.0.height > committed_height || Some(*prepare) == highest);
        let mut uncommitted = state.quorums.iter();
        state.commit_deadline = uncommitted
            .find(|(prepare, _)| prepare.0.height > committed_height)
            .map(|&(_, deadline)| deadline);
        due
    }

    /// Returns whether the next append, which `is_needed`, should wait to share its sync with a fast vote.
    pub(super) fn should_delay_append(&mut self, is_needed: bool, context: &Context<'_>) -> bool {
        let (now, round_trip) = (context.now.monotonic, context.peers.get_round_trip());
        let sync_time = context.peers.get_vote_delay().saturating_sub(round_trip);
        let wait = is_needed.then(|| self.find_append_wait(context)).flatten();
        let state = &mut self.view.slow_path;
        let add_deadline = |wait| match (state.append_wait, wait) {
            (Some((earlier, deadline)), _) if earlier == wait => (wait, deadline),
            (_, AppendWait::LeaderPrepare) => (wait, now + sync_time + round_trip / GRACE_DIVISOR),
            (_, AppendWait::NextBlock) => {
                (wait, now + sync_time + compute_block_interval(round_trip))
            }
        };
        state.append_wait = wait.map(add_deadline).filter(|wait| now < wait.1);
        state.append_wait.is_some()
    }

    fn find_append_wait(&self, context: &Context<'_>) -> Option<AppendWait> {
        let committed_height = context.store.get_commit_target().height;
        if !self.expects_fast_commit(context.now.monotonic)
            || self.signer.withholds_urgent_statement(committed_height)
        {
            return None;
        }
        if !self.signer.withholds_prepare() {
            return (!context.wal_queue.has_unlogged_blocks()).then_some(AppendWait::NextBlock);
        }
        let leader_vote = self.prepares.get_latest(self.get_leader());
        let lacks_leader_vote = leader_vote.map(|vote| vote.statement.0.get_slot())
            < self.get_last_vote_in_view().map(|block| block.get_slot());
        (lacks_leader_vote && !self.is_leader()).then_some(AppendWait::LeaderPrepare)
    }
}
