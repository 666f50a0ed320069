//! Keeps votes across restarts and lost messages: WAL appends, handshakes and retransmission.

use std::time::Duration;

use heronfield_protocol::peer_message::{HandshakeResponse, WitnessedVotes};
use heronfield_protocol::{PeerMessage, ReplicaIndex, View};
use heronfield_safety::{FirstUseClaim, PendingRecord, Verified};

use super::{Agreement, Context};
use crate::LogEntry;

/// While nothing commits, the last signed messages are repeated this often.
const RESEND_INTERVAL: Duration = Duration::from_millis(250);

impl Agreement {
    /// Implements [`crate::Consensus::take_append`].
    pub(crate) fn take_append(
        &mut self,
        is_forced: bool,
        context: &mut Context<'_>,
    ) -> Option<(PendingRecord, LogEntry, usize)> {
        // A follower's first vote records its view too, and would have to wait for an earlier sync.
        let can_await_vote = context.wal_queue.is_slow()
            && self.is_participating()
            && !self.is_leader()
            && !self.signer.has_withheld_statements();
        let has_changes = self.signer.has_unsaved_changes() && !can_await_vote
            || context.wal_queue.has_unlogged_blocks();
        let is_needed = is_forced || has_changes;
        if self.should_delay_append(is_needed, context)
            || !is_needed
            || context.wal_queue.should_defer_append()
        {
            return None;
        }
        self.record_suspect();
        let replicas = self.epoch.committee.list_replicas().filter(|_| is_forced);
        let (blocks, byte_count) = context.wal_queue.start_append(context.now.monotonic);
        let entry = LogEntry {
            blocks,
            certificates: self.get_latest_certificates(),
            witnessed: replicas
                .map(|signer| self.get_witnessed_votes(signer))
                .collect(),
        };
        Some((self.signer.take_pending_record(), entry, byte_count))
    }

    /// Keeps this replica's durable `message` for retransmission.
    pub(crate) fn record_sent_message(&mut self, message: PeerMessage) {
        if let Some(statement) = message.get_statement()
            && !self.get_record().is_fenced()
        {
            self.last_sent
                .insert(statement.get_kind_and_position().0, message);
        }
    }

    /// Restores the peers' votes from the WAL, and the evidence for this replica's last timeout.
    pub(crate) fn restore_votes(&mut self, witnessed: Vec<WitnessedVotes>) {
        for votes in witnessed {
            votes.prepare.map(|vote| self.prepares.insert_vote(vote));
            votes
                .fast_vote
                .map(|vote| self.fast_votes.insert_vote(vote));
            votes.commit.map(|vote| self.commits.insert_vote(vote));
            votes.timeout.map(|vote| self.timeouts.insert_vote(vote));
        }
        let evidence = self.get_record().get_timeout_evidence().cloned();
        self.view.evidence =
            evidence.and_then(|evidence| Verified::new(evidence, &self.epoch.committee).ok());
    }

    /// Lets the signer sign again: above `fence` if the voting record was lost.
    pub(crate) fn complete_handshake(&mut self, fence: View) {
        self.signer.complete_handshake(fence);
    }

    pub(crate) fn start_claim(&mut self, fresh_nonce: u64) -> Option<FirstUseClaim> {
        self.signer.start_claim(fresh_nonce)
    }

    pub(crate) fn accept_claim(&mut self, claim: &FirstUseClaim) -> bool {
        self.signer.accept_claim(claim)
    }

    pub(crate) fn witness_claim(&mut self, replica: ReplicaIndex, nonce: u64) {
        self.signer.witness_claim(replica, nonce);
    }

    /// Returns what `peer` may have forgotten.
    pub(crate) fn build_handshake_response(
        &self,
        peer: ReplicaIndex,
        nonce: u64,
    ) -> HandshakeResponse {
        HandshakeResponse {
            nonce,
            view_proof: self.get_record().get_view_proof().cloned(),
            evidence: self.view.evidence.as_deref().cloned(),
            witnessed: self.get_witnessed_votes(peer),
            is_record_lost: self.get_record().is_fenced(),
            certificates: self.get_latest_certificates(),
        }
    }

    /// Returns whether `message` holds a signature of this replica that the voting record lacks.
    /// Reports `sender` if that signature is forged.
    pub(crate) fn detect_loss(&mut self, sender: ReplicaIndex, message: &PeerMessage) -> bool {
        if !matches!(
            message,
            PeerMessage::HandshakeResponse(_) | PeerMessage::Heartbeat(_) | PeerMessage::NewView(_)
        ) {
            return false;
        }
        let mut statements = message.list_statements().into_iter();
        let Some(statement) = statements.find(|statement| self.signer.is_unrecorded(statement))
        else {
            return false;
        };
        let is_loss = self.signer.detect_loss(&statement);
        if is_loss {
            self.last_sent.clear();
        } else {
            self.report_invalid_message(sender);
        }
        is_loss
    }

    /// Broadcasts [`Self::list_repeated_messages`] once per [`RESEND_INTERVAL`] without a commit. A leader then
    /// also checks whether its proposals are the cause.
    pub(crate) fn resend_messages(&mut self, context: &mut Context<'_>) {
        let now = context.now.monotonic;
        let is_stalled = now >= self.view.last_commit_at.unwrap_or_default() + RESEND_INTERVAL;
        if is_stalled && now >= self.next_resend_at {
            self.next_resend_at = now + RESEND_INTERVAL;
            self.view.has_unacceptable_proposal =
                self.is_leader() && self.check_own_proposals(context).is_err();
            for message in self.list_repeated_messages() {
                context.outbox.broadcast_message(message);
            }
        }
    }

    /// Returns the last proposal and the last signed message of each kind.
    pub(crate) fn list_repeated_messages(&self) -> Vec<PeerMessage> {
        let messages = self.view.last_proposal.iter();
        messages.chain(self.last_sent.values()).cloned().collect()
    }

    /// Returns the voters of which this replica holds a vote or a timeout.
    pub(crate) fn list_seen_voters(&self) -> Vec<ReplicaIndex> {
        let replicas = self.epoch.committee.list_replicas();
        let has_voted = |&signer: &_| self.get_witnessed_votes(signer) != WitnessedVotes::default();
        replicas.filter(has_voted).collect()
    }

    fn get_witnessed_votes(&self, signer: ReplicaIndex) -> WitnessedVotes {
        WitnessedVotes {
            prepare: self.prepares.get_latest(signer),
            commit: self.commits.get_latest(signer),
            fast_vote: self.fast_votes.get_latest(signer),
            timeout: self.timeouts.get_latest(signer),
        }
    }
}
