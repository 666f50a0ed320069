//! The steps that follow a batch of inputs or a deadline.

use std::time::Duration;

use heronfield_protocol::{Height, Now};

use super::Consensus;
use super::timers::Timer;
use crate::FullBlock;
use crate::agreement::Agreement;
use crate::block_store::get_parent_key;
use crate::block_sync::{BlockSync, VotingNeeds};
use crate::config::TICK_INTERVAL;
use crate::dissemination::Dissemination;
use crate::leader_monitor::LocalSample;

impl Consensus {
    /// Does everything that the inputs so far and the time allow.
    pub fn advance_protocol(&mut self, now: Now) {
        self.clock
            .observe_clocks(self.agreement.get_certified_timestamp(&self.store), now);
        self.monitor.advance_clock(now.monotonic);
        self.call_agreement(now, Agreement::certify_commits);
        self.commit_decided_blocks(now);
        self.observe_leader(now);
        self.run_view_change(now);
        self.call_agreement(now, Agreement::vote_on_proposals);
        self.call_agreement(now, Agreement::certify_prepares);
        if let Some(prepared) = self.agreement.get_uncommitted_certificate(&self.store) {
            self.monitor.record_certificate(prepared.statement.0.height);
        }
        self.propose_blocks(now);
        self.call_agreement(now, Agreement::cast_fast_votes);
        self.agreement.sign_checkpoint();
        self.relay_requests(now);
        self.scan_pool(now);
        self.dissemination.send_expiry_refusals(&mut self.outbox);
        self.run_fetches(now);
        self.send_periodic_messages(now);
    }

    /// Returns the time at which [`Self::advance_protocol`] must run even without an input.
    pub fn get_deadline(&self) -> Duration {
        let deadlines = self.timers.list_deadlines();
        deadlines
            .chain(self.agreement.get_deadline())
            .chain(self.block_sync.get_deadline())
            .fold(Duration::MAX, Duration::min)
    }

    /// Returns the least time between two blocks that are not full, at the present round trip.
    pub fn get_block_interval(&self) -> Duration {
        self.dissemination
            .compute_paced_interval(self.peers.get_round_trip())
    }

    fn commit_decided_blocks(&mut self, now: Now) {
        while let Some(full) = self.call_block_sync(now, BlockSync::commit_next_block) {
            self.dissemination.handle_commit(&full);
            self.monitor
                .record_committed_bytes(full.count_request_bytes());
            self.committed_operation_count += full.count_operations() as u64;
        }
        if let Some(stable) = self.agreement.get_stable_checkpoint()
            && self.call_block_sync(now, |sync, context| {
                sync.detect_unavailable_blocks(&stable, context)
            })
        {
            self.skip_to_checkpoint(&stable);
        }
        self.block_sync.record_lag(&self.store, now.monotonic);
        self.dissemination.resolve_announcements(&self.store);
    }

    fn observe_leader(&mut self, now: Now) {
        if !self
            .timers
            .restart_if_due(Timer::Observation, TICK_INTERVAL, now.monotonic)
        {
            return;
        }
        self.peers
            .update_delays(self.agreement.get_committee(), now.monotonic);
        let (sample, now) = (self.build_local_sample(now), now.monotonic);
        let voting_peer_count = self.peers.list_voters(sample.sync_time, now).count();
        self.agreement
            .update_fast_voting(voting_peer_count, &self.peers);
        let assessment = self.monitor.observe_leader(&sample, &self.peers, now);
        if let Some(deadline) = assessment.silence_deadline {
            self.timers.limit_deadline(Timer::Observation, deadline);
        }
        if assessment.has_complaint_changed {
            self.timers.limit_deadline(Timer::Heartbeat, now);
        }
    }

    fn build_local_sample(&mut self, now: Now) -> LocalSample {
        let (wal_limit, is_run_ahead_exhausted) = self.call_agreement(now, |agreement, context| {
            (
                agreement.find_wal_limit(context),
                agreement.is_run_ahead_exhausted(context),
            )
        });
        let monitor_time = self.monitor.get_time();
        let certified_block = self.agreement.get_certified_block(&self.store);
        LocalSample {
            role: self.agreement.get_role(),
            is_run_ahead_exhausted,
            is_proposal_early: self.is_proposal_early(now),
            sync_time: self.wal_queue.get_sync_time(now.monotonic),
            due_since: self
                .call_dissemination(now, |dissemination, context| {
                    dissemination.find_lane_due_time(
                        certified_block,
                        wal_limit,
                        monitor_time,
                        context,
                    )
                })
                .filter(|_| !self.store.is_behind()),
        }
    }

    /// Returns whether the newest proposal waits for the clocks to reach its block time. A block time after the calendar
    /// time stems from the parent, and not from the leader's clock.
    fn is_proposal_early(&self, now: Now) -> bool {
        let get_block = |key| Some(&self.store.get_node(&key)?.block);
        let newest = self
            .agreement
            .list_pending_proposals()
            .last()
            .and_then(get_block);
        newest.is_some_and(|block| {
            block.timestamp <= block.calendar_time
                && get_block(get_parent_key(block)).is_some_and(|parent| {
                    !self
                        .clock
                        .has_reached_timestamp(block, &parent.get_context(), now)
                })
        })
    }

    fn run_view_change(&mut self, now: Now) {
        let role = self.agreement.get_role();
        let find_suspicion = || {
            self.monitor
                .find_suspicion(role, &self.peers, now.monotonic)
        };
        self.agreement
            .run_view_change(find_suspicion, &mut self.outbox);
        self.apply_agreement_events(now);
    }

    fn propose_blocks(&mut self, now: Now) {
        let has_honest_view_failed = self.monitor.has_honest_view_failed();
        self.call_agreement(now, |agreement, context| {
            agreement.build_view_start(has_honest_view_failed, context)
        });
        self.timers.set_deadline(Timer::Proposal, None);
        while self.propose_block(now).is_some() {}
    }

    fn propose_block(&mut self, now: Now) -> Option<()> {
        let slot = self.call_agreement(now, Agreement::find_proposal_slot)?;
        let selection = self.call_dissemination(now, |dissemination, context| {
            dissemination.select_batch(&slot.parent.context, slot.can_hold_requests, context)
        });
        self.timers
            .set_deadline(Timer::Proposal, selection.retry_at);
        let batch = selection.batch?;
        let elapsed = self.dissemination.get_time_since_proposal(now.monotonic);
        let block = self.call_agreement(now, |agreement, context| {
            agreement.sign_proposal(&slot, &batch.requests, elapsed, context)
        })?;
        self.call_dissemination(now, |dissemination, context| {
            dissemination.relay_batch(&block, &batch, context)
        });
        let requests = batch.requests.into();
        self.call_agreement(now, |agreement, context| {
            agreement.publish_proposal(&slot, FullBlock { block, requests }, context)
        });
        Some(())
    }

    fn scan_pool(&mut self, now: Now) {
        let is_scan_due = self
            .timers
            .restart_if_due(Timer::PoolScan, TICK_INTERVAL, now.monotonic);
        if is_scan_due || self.dissemination.has_urgent_inventory() {
            // Near the head it needs the leader's bodies, or a distant follower would stay a round trip behind.
            let received_height = match self.is_far_behind() {
                true => Height(0),
                false => (self.store.get_tip().height).max(self.agreement.get_proposed_height()),
            };
            self.call_dissemination(now, |dissemination, context| {
                dissemination.report_inventory(received_height, context)
            });
        }
        if !is_scan_due {
            return;
        }
        self.call_dissemination(now, |dissemination, context| {
            dissemination.drop_stale_requests(context);
            dissemination.announce_overdue_requests(context);
            dissemination.enforce_relay_budget(context);
        });
    }

    fn relay_requests(&mut self, now: Now) {
        let retry_at = self.call_dissemination(now, Dissemination::relay_requests);
        self.timers.set_deadline(Timer::Relay, retry_at);
    }

    fn run_fetches(&mut self, now: Now) {
        let is_participating = self.agreement.get_role().is_participating();
        let proposals = self.agreement.list_pending_proposals();
        let needs = VotingNeeds::new(
            self.agreement.get_opening_block(&self.store),
            proposals.filter(|_| is_participating),
            self.agreement.get_start_holders(&self.store),
        );
        self.call_block_sync(now, |sync, context| sync.run_fetches(needs, context));
    }
}
