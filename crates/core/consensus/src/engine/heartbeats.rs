//! Heartbeats and retransmission: how replicas that missed messages come back into step.

use std::time::Duration;

use heronfield_protocol::peer_message::{HandshakeResponse, Heartbeat, LatestCertificates};
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{Now, PeerMessage, ReplicaIndex};

use super::{Consensus, Participation};
use crate::config::{HEARTBEAT_INTERVAL, RESEND_INTERVAL};
use crate::peers::PeerReport;

impl Consensus {
    /// Notes that the connection to `peer` has opened, and repeats what it may have missed.
    pub fn handle_connection(&mut self, peer: ReplicaIndex, now: Now) {
        self.peers[peer].set_connected(true, now.monotonic);
        self.send_view_proof(peer);
        let heartbeat = self.build_heartbeat(now);
        self.outbox.send_message(peer, heartbeat);
        let announcements = self.lane.repeat_announcements(peer);
        for message in self
            .list_repeated_messages()
            .into_iter()
            .chain(announcements)
        {
            self.outbox.send_message(peer, message);
        }
    }

    /// Notes that the connection to `peer` has closed.
    pub fn handle_disconnection(&mut self, peer: ReplicaIndex, now: Now) {
        self.peers[peer].set_connected(false, now.monotonic);
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        sender: ReplicaIndex,
        heartbeat: Heartbeat,
        now: Now,
    ) {
        let was_unready = self.peers[sender]
            .report
            .is_some_and(|report| !report.is_ready);
        if was_unready && heartbeat.is_ready {
            // It has emptied its pool meanwhile, and may lead this view or the next.
            for message in self.lane.repeat_announcements(sender) {
                self.outbox.send_message(sender, message);
            }
        }
        if self.peers[sender]
            .report
            .is_none_or(|report| !report.is_ready)
        {
            self.unready_times.insert(sender, now.monotonic);
        }
        self.clock.record_report(sender, heartbeat.clocks, now);
        // The connection is FIFO, so `sender` built this heartbeat after it received the last one that it has echoed.
        let max_delay = now.monotonic.saturating_sub(self.peers[sender].echoed_at);
        self.clock.record_max_report_delay(sender, max_delay);
        self.peers[sender].report = Some(PeerReport {
            is_ready: heartbeat.is_ready,
            is_joining: heartbeat.is_joining && !heartbeat.is_ready,
            is_clock_skewed: self.clock.is_far_from_median(heartbeat.clocks.wall, now),
            is_impaired: heartbeat.is_impaired,
            is_fetching: heartbeat.is_fetching,
            tail_start: heartbeat.tail_start,
            view: heartbeat.view,
            complaint: heartbeat.complaint,
            sync_time: Duration::from_micros(heartbeat.sync_time_us),
            last_sync_time: Duration::from_micros(heartbeat.last_sync_time_us),
            connected_bank_count: heartbeat.connected_bank_count as usize,
        });
        self.handle_certificates(sender, heartbeat.certificates, now);
        if self.reserve_small_response(sender, now) {
            self.outbox
                .send_message(sender, PeerMessage::HeartbeatEcho(heartbeat.sent_at_us));
            if heartbeat.view < self.get_view() {
                self.send_view_proof(sender);
            }
        }
    }

    pub(super) fn handle_echo(&mut self, sender: ReplicaIndex, sent_at_us: u64, now: Now) {
        let sent_at = Duration::from_micros(sent_at_us).min(now.monotonic);
        let sample = now.monotonic - sent_at;
        self.peers[sender].echoed_at = sent_at;
        self.peers[sender]
            .joining_window
            .record_echo(sent_at, now.monotonic);
        self.peers[sender].record_round_trip(sample);
        tracing::trace!(%sender, ?sample, "measured a round trip");
    }

    /// Adopts the view, the evidence and the certificates in a handshake response.
    pub(super) fn handle_handshake_response(
        &mut self,
        sender: ReplicaIndex,
        response: HandshakeResponse,
        now: Now,
    ) {
        if let Some(proof) = response.view_proof {
            self.handle_view_proof(sender, proof, now);
        }
        if let Some(evidence) = response.evidence {
            self.handle_evidence(sender, evidence, now);
        }
        self.handle_certificates(sender, response.certificates, now);
    }

    pub(super) fn handle_certificates(
        &mut self,
        sender: ReplicaIndex,
        mut certificates: LatestCertificates,
        now: Now,
    ) {
        self.extend_reset_chain();
        certificates.retain_blocks(|block| match sender == self.index {
            true => !self.is_dropped(block),
            false => !self.may_be_dropped(block),
        });
        if let Some(commit) = certificates
            .commit
            .filter(|commit| self.is_new_commit(&commit.statement.0))
            && let Some(commit) = self.verify_from(sender, commit, now)
        {
            self.adopt_commit_certificate(commit, now);
        }
        if let Some(fast) = certificates
            .fast
            .filter(|fast| self.is_new_commit(&fast.statement.0))
            && let Some(fast) = self.verify_from(sender, fast, now)
        {
            self.adopt_fast_certificate(fast, now);
        }
        if let Some(stable) = certificates
            .stable
            .filter(|stable| self.checkpoints.is_new(&stable.statement))
            && let Some(stable) = self.verify_from(sender, stable, now)
        {
            self.adopt_stable_certificate(stable, now);
        }
    }

    pub(super) fn send_periodic_messages(&mut self, now: Now) {
        if now.monotonic < self.next_heartbeat_at {
            return;
        }
        self.next_heartbeat_at = now.monotonic + HEARTBEAT_INTERVAL;
        self.wal_queue.decay_sync_time();
        let heartbeat = self.build_heartbeat(now);
        self.outbox.broadcast_message(heartbeat);
        let last_commit_at = self.view.last_commit_at.unwrap_or_default();
        let is_stalled = now.monotonic >= last_commit_at + RESEND_INTERVAL;
        if is_stalled && now.monotonic >= self.next_resend_at {
            self.next_resend_at = now.monotonic + RESEND_INTERVAL;
            for message in self.list_repeated_messages() {
                self.outbox.broadcast_message(message);
            }
        }
    }

    /// Returns the last proposal and the last signed message of each kind.
    fn list_repeated_messages(&self) -> Vec<PeerMessage> {
        let messages = self.view.last_proposal.iter();
        messages.chain(self.last_sent.values()).cloned().collect()
    }

    pub(super) fn get_latest_certificates(&self) -> LatestCertificates {
        LatestCertificates {
            commit: self.commit_certificate.as_deref().cloned(),
            fast: self.fast_certificate.as_deref().cloned(),
            stable: self.get_stable_certificate().cloned(),
        }
    }

    fn build_heartbeat(&self, now: Now) -> PeerMessage {
        PeerMessage::Heartbeat(Box::new(Heartbeat {
            sent_at_us: convert_to_microseconds(now.monotonic),
            view: self.get_view(),
            is_ready: self.is_participating(),
            is_joining: self.participation == Participation::Joining,
            is_impaired: self.find_impairment(now).is_some(),
            is_fetching: self.is_fetching_undecided(),
            complaint: self.view.complaint.map(|(complaint, _)| complaint),
            sync_time_us: convert_to_microseconds(self.get_sync_time(now)),
            last_sync_time_us: convert_to_microseconds(
                self.wal_queue.get_last_sync_time(now.monotonic),
            ),
            connected_bank_count: self.connected_banks.len() as u32,
            clocks: self.clock.build_report(now),
            tail_start: self.tail.get_start_height(),
            certificates: self.get_latest_certificates(),
        }))
    }

    fn send_view_proof(&mut self, peer: ReplicaIndex) {
        if let Some(proof) = self.get_record().get_view_proof() {
            self.outbox
                .send_message(peer, PeerMessage::NewView(Box::new(proof.clone())));
        }
    }
}
