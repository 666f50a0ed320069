//! Connections, heartbeats and handshakes, by which a replica recovers from lost messages.

use std::time::Duration;

use heronfield_protocol::peer_message::{HandshakeResponse, Heartbeat, LatestCertificates};
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{Now, PeerMessage, ReplicaIndex};

use super::Consensus;
use super::timers::Timer;
use crate::Participation;
use crate::agreement::Agreement;
use crate::config::HEARTBEAT_INTERVAL;

impl Consensus {
    /// Notes that the connection to `peer` has opened, and repeats what it may have missed.
    pub fn handle_connection(&mut self, peer: ReplicaIndex, now: Now) {
        self.peers[peer].set_connected(true, now.monotonic);
        self.dissemination.reset_link(peer);
        self.send_view_proof(peer);
        self.outbox.send_message(peer, self.build_heartbeat(now));
        for message in self.agreement.list_repeated_messages() {
            self.outbox.send_message(peer, message);
        }
        self.dissemination
            .repeat_announcements(peer, &mut self.outbox);
    }

    /// Notes that the connection to `peer` has closed.
    pub fn handle_disconnection(&mut self, peer: ReplicaIndex, now: Now) {
        self.peers[peer].set_connected(false, now.monotonic);
        self.dissemination.reset_link(peer);
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        sender: ReplicaIndex,
        heartbeat: Heartbeat,
        now: Now,
    ) {
        let peer = &mut self.peers[sender];
        if heartbeat.is_ready && peer.get_report().is_some_and(|report| !report.is_ready) {
            // `sender` has emptied its pool while it was not ready, and may lead this view or the next.
            self.dissemination
                .repeat_announcements(sender, &mut self.outbox);
        }
        self.clock
            .record_max_report_delay(sender, peer.get_max_transit_time(now.monotonic));
        self.clock.record_report(sender, heartbeat.clocks, now);
        let is_clock_skewed = self.clock.is_far_from_median(heartbeat.clocks.wall, now);
        peer.record_heartbeat(&heartbeat, is_clock_skewed, now.monotonic);
        self.handle_certificates(sender, heartbeat.certificates, now);
        if let Some(prepared) = heartbeat.prepared {
            self.call_agreement(now, |agreement, context| {
                agreement.handle_prepare_certificate(sender, prepared, context)
            });
        }
        if self.peers[sender].reserve_small_response(now.monotonic) {
            self.outbox
                .send_message(sender, PeerMessage::HeartbeatEcho(heartbeat.sent_at_us));
            if heartbeat.view < self.get_view() {
                self.send_view_proof(sender);
            }
        }
    }

    pub(super) fn handle_echo(&mut self, sender: ReplicaIndex, sent_at_us: u64, now: Now) {
        let sent_at = Duration::from_micros(sent_at_us).min(now.monotonic);
        self.peers[sender].record_echo(sent_at, now.monotonic);
        self.dissemination
            .record_echo(sender, sent_at, now.monotonic);
        tracing::trace!(%sender, sample = ?now.monotonic - sent_at, "measured a round trip");
    }

    pub(super) fn serve_handshake(&mut self, peer: ReplicaIndex, nonce: u64, now: Now) {
        if self.peers[peer].reserve_small_response(now.monotonic) {
            let response = Box::new(self.agreement.build_handshake_response(peer, nonce));
            self.outbox
                .send_message(peer, PeerMessage::HandshakeResponse(response));
        }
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
            self.agreement.handle_evidence(sender, evidence);
        }
        self.handle_certificates(sender, response.certificates, now);
    }

    pub(super) fn handle_certificates(
        &mut self,
        sender: ReplicaIndex,
        certificates: LatestCertificates,
        now: Now,
    ) {
        self.call_agreement(now, |agreement, context| {
            agreement.handle_certificates(sender, certificates, context)
        });
    }

    pub(super) fn send_periodic_messages(&mut self, now: Now) {
        if self
            .timers
            .restart_if_due(Timer::Heartbeat, HEARTBEAT_INTERVAL, now.monotonic)
        {
            self.wal_queue.decay_sync_time();
            self.outbox.broadcast_message(self.build_heartbeat(now));
            self.call_agreement(now, Agreement::resend_messages);
        }
    }

    fn build_heartbeat(&self, now: Now) -> PeerMessage {
        let role = self.agreement.get_role();
        PeerMessage::Heartbeat(Box::new(Heartbeat {
            sent_at_us: convert_to_microseconds(now.monotonic),
            view: role.view,
            is_ready: role.is_participating(),
            is_joining: role.participation == Participation::Joining,
            is_impaired: self.find_impairment(now).is_some(),
            complaint: self.monitor.get_severity(),
            sync_time_us: convert_to_microseconds(self.wal_queue.get_sync_time(now.monotonic)),
            last_sync_time_us: convert_to_microseconds(
                self.wal_queue.get_last_sync_time(now.monotonic),
            ),
            clocks: self.clock.build_report(now),
            tail_start: self.store.get_tail().get_start_height(),
            certificates: self.agreement.get_latest_certificates(),
            prepared: self
                .agreement
                .get_uncommitted_certificate(&self.store)
                .cloned(),
        }))
    }

    fn send_view_proof(&mut self, peer: ReplicaIndex) {
        if let Some(proof) = self.get_record().get_view_proof() {
            self.outbox
                .send_message(peer, PeerMessage::NewView(Box::new(proof.clone())));
        }
    }
}
