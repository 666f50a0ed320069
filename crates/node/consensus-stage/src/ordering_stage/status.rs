//! The stage's phase, progress and alarms, as operators see them.

use std::time::Duration;

use heronfield_protocol::status::{Phase, RecoveryProgress};
use heronfield_protocol::{Now, ReplicaStatus};

use super::OrderingStage;
use crate::execution_feed::ExecutionFeed;

/// The most block time between execution and the stable checkpoint in the phase `ready`.
const MAX_READY_BACKLOG: Duration = Duration::from_secs(2);

impl OrderingStage {
    /// Returns a snapshot for `status` and metrics.
    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        let mut status = self.consensus.get_status(now);
        status.is_ready = self.is_ready;
        status.rules_version = self.consensus.get_committee().get_rules_version();
        status.progress = self.get_progress(now);
        status.executed_height = self
            .feed
            .as_ref()
            .map(ExecutionFeed::get_executed_height)
            .unwrap_or_default();
        status.stable_checkpoint = self.feed.as_ref().and_then(ExecutionFeed::get_matched);
        let alarms = self.alarms.iter();
        status
            .alarms
            .extend(alarms.map(|(&kind, text)| (kind.to_owned(), text.clone())));
        let claim = self.first_uses.get_unanswered_claim(&self.consensus);
        if let Some(claim) = claim.filter(|claim| !claim.is_refused()) {
            let (answer_count, required_count) = claim.get_progress();
            let text = format!(
                "the consensus key is new in this epoch, and signs nothing until {required_count} voters of the previous \
                 epoch have answered whether it was used before; {answer_count} have answered"
            );
            status.alarms.insert("first_use_pending".to_owned(), text);
        } else if self.consensus.get_record().is_fenced() {
            status
                .alarms
                .insert("voting_record_lost".to_owned(), self.describe_lost_record());
        }
        if let Some(text) = self
            .feed
            .as_ref()
            .and(self.storage_lag.describe_lag(now.monotonic))
        {
            status
                .alarms
                .insert("checkpoint_not_stored".to_owned(), text);
        }
        if let Some(text) = self.catch_up.describe_stall(self.config.catch_up_bytes) {
            status.alarms.insert("catch_up_stalled".to_owned(), text);
        }
        status
    }

    fn describe_lost_record(&self) -> String {
        let committee = self.consensus.get_committee();
        let (fault_limit, quorum_size) = (committee.get_fault_limit(), committee.get_quorum_size());
        let lost_count = 1 + self.handshake.count_lost_records();
        let remedy = "commits resume only with the original disks or after a view reset (heronfield view-reset)";
        if lost_count > fault_limit {
            format!(
                "{lost_count} replicas report a lost voting record, and at most {fault_limit} can recover; {remedy}"
            )
        } else {
            format!(
                "the voting record was lost; the replica votes again only if {quorum_size} other replicas reach a new view. \
                 If more than {fault_limit} records are lost, {remedy}"
            )
        }
    }

    fn get_progress(&self, now: Now) -> RecoveryProgress {
        let Some(feed) = &self.feed else {
            return self.state_progress;
        };
        // The commits that a pause has held back arrive at once, so only their block times show that lag.
        let backlog = self
            .consensus
            .find_skippable_backlog(feed.get_executed_height(), 0);
        let has_old_backlog =
            backlog.is_some_and(|times| times.end.duration_since(times.start) > MAX_READY_BACKLOG);
        let stall_phase = (has_old_backlog || self.sync_stall.is_stalled(now.monotonic))
            .then_some(Phase::NotExecuting);
        let impairment = self.consensus.find_impairment(now).or(stall_phase);
        let ready_phase = self.is_ready.then_some(impairment.unwrap_or(Phase::Ready));
        let (phase, completed, total) = if self.stop_deadline.is_some() {
            (Phase::Stopping, 0, 0)
        } else if let Some(phase) = ready_phase.filter(|&phase| phase != Phase::CatchingUp) {
            (phase, 0, 0)
        } else if !self.handshake.is_complete() {
            let (answer_count, required_count) = self.handshake.get_progress();
            (Phase::Handshake, answer_count as u64, required_count as u64)
        } else if self.is_caught_up() {
            (Phase::Fenced, 0, 0)
        } else {
            let target_height = self.consensus.get_commit_target_height();
            let start_height = self.consensus.get_committee().get_start_block().height;
            (
                Phase::CatchingUp,
                feed.get_executed_height().count_since(start_height),
                target_height.count_since(start_height),
            )
        };
        RecoveryProgress {
            phase,
            completed,
            total,
            remaining_ms: None,
        }
    }
}
