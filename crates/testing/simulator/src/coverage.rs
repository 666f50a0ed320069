//! Counts the recovery paths that a simulation reaches, to show that its faults still reach them.

use std::collections::BTreeMap;

use heronfield_protocol::{Committee, Evidence, PeerMessage};
use heronfield_state::StateCounter;
use serde::Serialize;

use super::invariants::Release;

/// The paths that a long enough run must reach, besides every [`StateCounter`].
const REQUIRED_PATHS: &[&str] = &[
    "account_blocked",
    "account_closed",
    "already_refused",
    "already_settled",
    "bank_restricted",
    "bank_suspended",
    "beyond_id_window",
    "bic_in_use",
    "block_body_fetch",
    "block_header_fetch",
    "consent_missing",
    "consented_group",
    "crash_at_disk_operation",
    "delegated_funding",
    "exit_on_disk_error",
    "fast_vote",
    "graceful_exit",
    "id_used",
    "hold_expired",
    "hold_posted",
    "limit_exceeded",
    "loss_reported_by_peer",
    "loss_reported_by_wal",
    "missing_role",
    "not_approved",
    "not_ready_refusal",
    "offer_expired",
    "offer_rejected",
    "payment_expired",
    "payment_returned",
    "proposal_enacted",
    "queue_offset",
    "queued",
    "quota_exceeded",
    "read_prefetch",
    "record_recovered",
    "redirect",
    "repeat_recorded",
    "reported_block_fetch",
    "lane_requests",
    "inline_requests",
    "state_synchronization",
    "state_unavailable",
    "steady_period",
    "timeout_on_equivocation",
    "timeout_on_handover",
    "timeout_on_suspects",
    "unknown_currency",
    "view_change_request",
    "view_proof_resend",
    "view_start_with_fast_votes",
    "vote_repeated_after_restart",
    "wal_torn_tail",
    "wal_truncation",
];

/// How often each named path was reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Coverage(BTreeMap<&'static str, u64>);

impl Coverage {
    /// Returns how often `path` was reached.
    pub fn get_count(&self, path: &str) -> u64 {
        self.0.get(path).copied().unwrap_or_default()
    }

    /// Adds the counts of `other`.
    pub fn add_counts(&mut self, other: &Self) {
        for (path, count) in &other.0 {
            *self.0.entry(path).or_default() += count;
        }
    }

    /// Returns the required paths that were never reached.
    pub fn list_missing_paths(&self) -> Vec<&'static str> {
        let state_paths = StateCounter::ALL.iter().map(|counter| counter.get_name());
        let paths = REQUIRED_PATHS.iter().copied().chain(state_paths);
        paths.filter(|path| self.get_count(path) == 0).collect()
    }

    /// Iterates over the paths that were reached, in alphabetical order.
    pub fn list_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(&path, &count)| (path, count))
    }

    pub(super) fn count_path(&mut self, path: &'static str) {
        *self.0.entry(path).or_default() += 1;
    }

    /// Counts the paths that lead to the release of the signature in `message`.
    pub(super) fn count_release(
        &mut self,
        release: Release,
        message: &PeerMessage,
        committee: &Committee,
    ) {
        match release {
            Release::Repeated => return self.count_path("vote_repeated_after_restart"),
            Release::AboveErased => self.count_path("record_recovered"),
            Release::FirstInView => self.count_path("first_vote_in_view"),
            Release::First => {}
        }
        match message {
            PeerMessage::Prepare(vote)
                if vote.signer == committee.get_leader(vote.statement.0.view) =>
            {
                self.count_path("proposal");
            }
            _ => self.count_message(message),
        }
    }

    /// Counts the path that an honest replica takes when it sends `message`.
    pub(super) fn count_message(&mut self, message: &PeerMessage) {
        self.count_path(match message {
            PeerMessage::Proposal(proposal)
                if proposal.view_start.iter().any(|start| {
                    let highest = start.high_certificate.statement.0;
                    start
                        .reports
                        .iter()
                        .any(|report| !report.list_supported(highest).is_empty())
                }) =>
            {
                "view_start_with_fast_votes"
            }
            PeerMessage::FastVote(_) => "fast_vote",
            PeerMessage::ReportedBlock { .. } => "reported_block_fetch",
            PeerMessage::Proposal(_) => "unsigned_proposal",
            PeerMessage::Prepare(_) => "prepare_vote",
            PeerMessage::Commit(_) => "commit_vote",
            PeerMessage::Checkpoint(_) => "checkpoint_vote",
            PeerMessage::Suspect(_) => "suspect",
            PeerMessage::Timeout(timeout) => match timeout.evidence {
                Evidence::Suspects(..) => "timeout_on_suspects",
                Evidence::Handover(_) => "timeout_on_handover",
                Evidence::Equivocation(_) => "timeout_on_equivocation",
            },
            PeerMessage::NewView(_) => "view_proof_resend",
            PeerMessage::Requests(_) => "lane_requests",
            PeerMessage::InlineRequests(_) => "inline_requests",
            PeerMessage::GetBlocks { .. } => "block_header_fetch",
            PeerMessage::GetBodies { .. } => "block_body_fetch",
            PeerMessage::ViewChangeRequest(_) => "view_change_request",
            _ => "other_message",
        });
    }
}
