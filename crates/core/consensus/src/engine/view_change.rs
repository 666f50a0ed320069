//! Suspects, timeouts and entering a view.

use std::time::Duration;

use heronfield_protocol::view_change::check_high_slot;
use heronfield_protocol::{
    Evidence, Now, PeerMessage, ReplicaIndex, Suspect, TimeoutCertificate, TimeoutMessage, View,
};
use heronfield_safety::Verified;

use super::{Consensus, ViewState};
use crate::leader_monitor::ViewEnd;
use crate::peers::VIEW_CHANGE_COST;

/// A replica that has lost its record can end a view only after the view has committed this long.
const MIN_VIEW_DURATION: Duration = Duration::from_secs(5);

impl Consensus {
    /// Returns the highest view in which any replica can be, as far as this one knows.
    pub fn compute_fence(&self) -> View {
        match self.view.evidence {
            Some(_) => self.get_view().get_next(),
            None => self.get_view(),
        }
    }

    /// Returns whether the leader of `view` has disconnected or handed over, which its banks see too.
    pub fn has_leader_left(&self, view: View, now: Now) -> bool {
        matches!(self.view.evidence.as_deref(), Some(Evidence::Handover(_)))
            || !self.peers[self.committee.get_leader(view)].is_live(now.monotonic)
    }

    pub(super) fn handle_view_proof(
        &mut self,
        sender: ReplicaIndex,
        proof: TimeoutCertificate,
        now: Now,
    ) {
        if proof.get_opened_view() > self.get_view()
            && let Some(proof) = self.verify_from(sender, proof, now)
        {
            self.enter_view(&proof, now);
        }
    }

    pub(super) fn handle_evidence(&mut self, sender: ReplicaIndex, evidence: Evidence, now: Now) {
        if evidence.get_view() == self.get_view() && self.view.evidence.is_none() {
            self.view.evidence = self.verify_from(sender, evidence, now);
        }
    }

    pub(super) fn handle_timeout(&mut self, message: TimeoutMessage, now: Now) {
        let TimeoutMessage {
            timeout,
            evidence,
            high_certificate,
            view_proof,
        } = message;
        let sender = timeout.signer;
        if self
            .record_vote(|consensus| &mut consensus.timeouts, timeout, now)
            .is_err()
        {
            return;
        }
        if let Some(proof) = view_proof {
            self.handle_view_proof(sender, proof, now);
        }
        if timeout.statement.view != self.get_view() || self.view.timeouts.contains_key(&sender) {
            return;
        }
        self.handle_evidence(sender, evidence, now);
        if check_high_slot(&timeout.statement, &high_certificate).is_err()
            || !timeout.verify_signature(&self.committee)
        {
            return self.mute_peer(sender, now);
        }
        // Only the highest certificate enters the timeout certificate, so only it needs verifying.
        let highest = self.view.timeout_high_certificate.as_ref();
        if highest.is_none_or(|highest| high_certificate.get_slot() > highest.get_slot()) {
            let Some(certificate) = self.verify_from(sender, high_certificate, now) else {
                return;
            };
            self.view.timeout_high_certificate = Some(certificate);
        }
        self.view.timeouts.insert(sender, timeout);
        if let Some(proof) = self.build_timeout_certificate() {
            self.enter_view(&proof, now);
        }
    }

    fn build_timeout_certificate(&self) -> Option<Verified<TimeoutCertificate>> {
        if self.view.timeouts.len() < self.committee.get_quorum_size() {
            return None;
        }
        let timeouts = self.view.timeouts.values();
        let certificate = TimeoutCertificate {
            view: self.get_view(),
            timeouts: timeouts
                .map(|timeout| {
                    (
                        timeout.signer,
                        timeout.statement.high_slot,
                        timeout.signature,
                    )
                })
                .collect(),
            high_certificate: self.view.timeout_high_certificate.as_deref()?.clone(),
        };
        Verified::new(certificate, &self.committee).ok()
    }

    pub(super) fn enter_view(&mut self, proof: &Verified<TimeoutCertificate>, now: Now) {
        let view = proof.get_opened_view();
        if view <= self.get_view() {
            return;
        }
        self.charge_complaint(now);
        let view_end = match self.view.evidence.as_deref() {
            Some(Evidence::Handover(_)) => ViewEnd::Request,
            _ if self.view.is_end_requested => ViewEnd::Request,
            _ if !self.is_leader() && self.has_leader_left(self.get_view(), now) => {
                ViewEnd::Disconnection
            }
            _ => ViewEnd::Failure,
        };
        self.monitor
            .enter_view(self.committee.get_leader(view), view_end);
        let is_new_reset = view.get_reset_number() > self.get_view().get_reset_number();
        self.signer.enter_view(proof);
        if is_new_reset {
            self.enter_reset();
        }
        tracing::info!(%view, leader = %self.get_leader(), "entered a view");
        self.view = ViewState {
            wal_offset: self.wal_queue.get_end_offset(),
            ..ViewState::default()
        };
        self.pool.reschedule_all();
        self.tree.drop_abandoned(proof.view);
        self.cancel_undecided_fetches();
        if self.is_leader() {
            return self.lane.clear_announcements();
        }
        // The leader may have missed a timeout that a faulty replica sent only to some.
        let message = PeerMessage::NewView(Box::new((**proof).clone()));
        for message in [message].into_iter().chain(self.lane.enter_view()) {
            self.outbox.send_message(self.get_leader(), message);
        }
    }

    pub(super) fn handle_view_change_request(
        &mut self,
        sender: ReplicaIndex,
        view: View,
        now: Now,
    ) {
        let has_lasted = self
            .view
            .first_commit_at
            .is_some_and(|at| now.monotonic >= at + MIN_VIEW_DURATION);
        if view == self.get_view()
            && has_lasted
            && self.is_participating()
            && self.peers[sender]
                .view_change_budget
                .has_capacity(now.monotonic)
            && self.signer.suspect_leader().is_ok()
        {
            self.view.is_end_requested = true;
            tracing::info!(%view, peer = %sender, "ending the view for a peer that lost its record");
            self.peers[sender]
                .view_change_budget
                .charge_cost(VIEW_CHANGE_COST, now.monotonic);
        }
    }

    pub(super) fn run_view_change(&mut self, now: Now) {
        if self.view.evidence.is_none() {
            self.view.evidence = self.build_evidence(now);
        }
        if !self.is_participating() {
            return;
        }
        if let Some(evidence) = &self.view.evidence {
            // The signer refuses a second timeout in the view.
            let _ = self.signer.time_out(evidence);
        } else if let Some(reason) = self.find_reason_to_suspect(now) {
            self.suspect_leader(reason);
        }
    }

    fn suspect_leader(&mut self, reason: &'static str) {
        if self.signer.suspect_leader().is_ok() {
            let (view, leader) = (self.get_view(), self.get_leader());
            tracing::info!(%view, %leader, reason, vote_delay = ?self.vote_delay, "suspecting the leader");
        }
    }

    fn build_evidence(&mut self, now: Now) -> Option<Verified<Evidence>> {
        let (suspect, leader) = (Suspect(self.get_view()), self.get_leader());
        let handover = self
            .suspects
            .list_matching(suspect)
            .find(|signed| signed.signer == leader);
        if let Some(handover) = handover {
            self.suspects.remove_vote(&handover);
            return self.verify_from(leader, Evidence::Handover(handover), now);
        }
        let signature_count = self.committee.get_fault_limit() + 1;
        self.build_proof(
            |consensus| &mut consensus.suspects,
            suspect,
            signature_count,
            now,
            |signatures| Evidence::Suspects(suspect.0, signatures),
        )
    }
}
