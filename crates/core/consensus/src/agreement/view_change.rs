//! Suspects, timeouts and entering a view.

use std::time::Duration;

use heronfield_protocol::view_change::check_high_slot;
use heronfield_protocol::{
    Evidence, Now, PeerMessage, ReplicaIndex, Signed, Suspect, TimeoutCertificate, TimeoutMessage,
    View,
};
use heronfield_safety::Verified;

use super::{Agreement, Context, Event, ViewState};
use crate::peers::Peers;
use crate::view_change_budget::ViewChangeBudget;
use crate::{Outbox, Participation};

/// A replica that has lost its record can end a view only after the view has committed this long.
const MIN_VIEW_DURATION: Duration = Duration::from_secs(5);

impl Agreement {
    /// Returns the highest view in which any replica can be, as far as this one knows.
    pub(crate) fn compute_fence(&self) -> View {
        match self.view.evidence {
            Some(_) => self.get_view().get_next(),
            None => self.get_view(),
        }
    }

    /// Returns whether the leader of `view` has disconnected or handed over.
    pub(crate) fn has_leader_left(&self, view: View, peers: &Peers, now: Now) -> bool {
        matches!(self.view.evidence.as_deref(), Some(Evidence::Handover(_)))
            || !peers[self.epoch.committee.get_leader(view)].is_live(now.monotonic)
    }

    pub(crate) fn handle_view_proof(
        &mut self,
        sender: ReplicaIndex,
        proof: TimeoutCertificate,
        context: &mut Context<'_>,
    ) {
        if proof.get_opened_view() > self.get_view()
            && let Some(proof) = self.verify_from(sender, proof)
        {
            self.enter_view(&proof, context);
        }
    }

    pub(crate) fn handle_evidence(&mut self, sender: ReplicaIndex, evidence: Evidence) {
        if evidence.get_view() == self.get_view() && self.view.evidence.is_none() {
            self.view.evidence = self.verify_from(sender, evidence);
        }
    }

    pub(crate) fn handle_suspect(&mut self, suspect: Signed<Suspect>) {
        self.suspects.insert_vote(suspect);
    }

    pub(crate) fn handle_timeout(&mut self, message: TimeoutMessage, context: &mut Context<'_>) {
        let TimeoutMessage {
            timeout,
            evidence,
            high_certificate,
            view_proof,
        } = message;
        let sender = timeout.signer;
        if self
            .record_vote(|agreement| &mut agreement.timeouts, timeout)
            .is_err()
        {
            return;
        }
        if let Some(proof) = view_proof {
            self.handle_view_proof(sender, proof, context);
        }
        if sender == self.index && timeout.statement.view.get_next() == self.get_view() {
            // The view began during the sync of this timeout, which is all that its leader has to wait for.
            self.view.wal_offset = None;
        }
        if timeout.statement.view != self.get_view() || self.view.timeouts.contains_key(&sender) {
            return;
        }
        self.handle_evidence(sender, evidence);
        if check_high_slot(&timeout.statement, &high_certificate).is_err()
            || !timeout.verify_signature(&self.epoch.committee)
        {
            return self.report_invalid_message(sender);
        }
        // Only the highest certificate enters the timeout certificate, so only it needs verifying.
        let highest = self.view.timeout_high_certificate.as_ref();
        if highest.is_none_or(|highest| high_certificate.get_slot() > highest.get_slot()) {
            let Some(certificate) = self.verify_from(sender, high_certificate) else {
                return;
            };
            self.view.timeout_high_certificate = Some(certificate);
        }
        self.view.timeouts.insert(sender, timeout);
        if let Some(proof) = self.build_timeout_certificate() {
            self.enter_view(&proof, context);
        }
    }

    fn build_timeout_certificate(&self) -> Option<Verified<TimeoutCertificate>> {
        if !self.epoch.committee.is_quorum(self.view.timeouts.len()) {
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
        Verified::new(certificate, &self.epoch.committee).ok()
    }

    fn enter_view(&mut self, proof: &Verified<TimeoutCertificate>, context: &mut Context<'_>) {
        let (previous_view, view) = (self.get_view(), proof.get_opened_view());
        if view <= previous_view {
            return;
        }
        let is_handover = matches!(self.view.evidence.as_deref(), Some(Evidence::Handover(_)));
        let has_failed = !is_handover && !self.view.is_end_requested;
        let has_durable_timeout =
            proof.view == previous_view && self.view.timeouts.contains_key(&self.index);
        self.signer.enter_view(proof);
        if previous_view.precedes_reset_of(view) {
            self.enter_reset(context);
        }
        let leader = self.get_leader();
        tracing::info!(%view, %leader, "entered a view");
        self.events.push(Event::ViewEntered { leader, has_failed });
        self.view = ViewState {
            wal_offset: (!has_durable_timeout).then(|| context.wal_queue.get_end_offset()),
            ..ViewState::default()
        };
        context.store.get_tree_mut().drop_abandoned(proof.view);
        if !self.is_leader() {
            // The leader may have missed a timeout that a faulty replica sent only to some.
            let message = PeerMessage::NewView(Box::new((**proof).clone()));
            context.outbox.send_message(leader, message);
        }
    }

    pub(crate) fn handle_view_change_request(
        &mut self,
        sender: ReplicaIndex,
        view: View,
        context: &mut Context<'_>,
    ) {
        let has_lasted = self
            .view
            .first_commit_at
            .is_some_and(|at| context.now.monotonic >= at + MIN_VIEW_DURATION);
        if view == self.get_view()
            && has_lasted
            && self.is_participating()
            && self
                .get_view_change_budget(sender)
                .has_capacity(context.now.monotonic)
            && !self.view.is_suspecting
        {
            (self.view.is_suspecting, self.view.is_end_requested) = (true, true);
            tracing::info!(%view, peer = %sender, "ending the view for a peer that lost its record");
            self.get_view_change_budget(sender)
                .charge_view_change(context.now.monotonic);
        }
    }

    fn get_view_change_budget(&mut self, peer: ReplicaIndex) -> &mut ViewChangeBudget {
        self.view_change_budgets.entry(peer).or_default()
    }

    /// Records the suspect of the current view once, or that of the next after a timeout. It names only the view,
    /// so it conflicts with nothing. It joins an earlier append, and so no view change waits for its sync.
    pub(crate) fn record_suspect(&mut self) {
        if self.is_participating() && self.signer.suspect_leader().is_err() {
            let _ = self.signer.suspect_next_leader();
        }
    }

    /// Keeps this replica's durable `suspect` until it has a reason to send it.
    pub(crate) fn hold_suspect(&mut self, suspect: Signed<Suspect>) {
        self.held_suspect = Some(suspect);
    }

    /// Sends a suspect, as a leader to hand over, or as a follower if `find_suspicion` returns a reason. Signs a
    /// timeout if there is evidence against the view.
    pub(crate) fn run_view_change<R: std::fmt::Display>(
        &mut self,
        find_suspicion: impl FnOnce() -> Option<R>,
        outbox: &mut Outbox,
    ) {
        if self.view.evidence.is_none() {
            if self.is_participating() {
                self.send_suspect(find_suspicion, outbox);
            }
            self.view.evidence = self.build_evidence();
        }
        if let Some(evidence) = &self.view.evidence
            && self.is_participating()
        {
            // The signer refuses a second timeout in the view.
            let _ = self.signer.time_out(evidence);
        }
    }

    fn send_suspect<R: std::fmt::Display>(
        &mut self,
        find_suspicion: impl FnOnce() -> Option<R>,
        outbox: &mut Outbox,
    ) {
        if !self.view.is_suspecting {
            let reason = match self.is_leader() {
                true => self.find_handover_reason().map(str::to_owned),
                false => find_suspicion().map(|reason| reason.to_string()),
            };
            let Some(reason) = reason else {
                return;
            };
            let (view, leader) = (self.get_view(), self.get_leader());
            tracing::info!(%view, %leader, reason, "suspecting the leader");
            self.view.is_suspecting = true;
        }
        self.record_suspect();
        let statement = Suspect(self.get_view());
        if let Some(suspect) = self
            .held_suspect
            .take_if(|held| held.statement == statement)
        {
            self.handle_suspect(suspect);
            self.record_sent_message(PeerMessage::Suspect(suspect));
            outbox.broadcast_message(PeerMessage::Suspect(suspect));
        }
    }

    fn find_handover_reason(&self) -> Option<&'static str> {
        // The votes that commit its last block then precede the followers' timeouts. Fast votes need only
        // the leader's prepare, and commit votes a certificate.
        let last_block = match self.is_committing_fast() {
            true => self
                .prepares
                .get_latest(self.index)
                .map(|vote| vote.statement.0),
            false => self
                .view
                .prepared
                .as_ref()
                .map(|prepared| prepared.statement.0),
        };
        let is_stopping = self.participation == Participation::Stopping
            && self.get_last_vote_in_view() == last_block;
        match self.signer.can_propose() {
            true if self.view.has_unacceptable_proposal => {
                Some("the times of this replica's proposals no longer match the clocks")
            }
            true => is_stopping.then_some("this replica is stopping"),
            false => Some("this replica has restarted in its own view"),
        }
    }

    fn build_evidence(&mut self) -> Option<Verified<Evidence>> {
        let (suspect, leader) = (Suspect(self.get_view()), self.get_leader());
        let handover = self
            .suspects
            .list_matching(suspect)
            .find(|signed| signed.signer == leader);
        if let Some(handover) = handover {
            self.suspects.remove_vote(&handover);
            return self.verify_from(leader, Evidence::Handover(handover));
        }
        let signature_count = self.epoch.committee.get_weak_quorum_size();
        self.build_proof(
            |agreement| &mut agreement.suspects,
            suspect,
            signature_count,
            |signatures| Evidence::Suspects(suspect.0, signatures),
        )
    }
}
