//! Followers that obtain an honest suspect for slowness, and complete the evidence only later.
//!
//! Forged echoes make every leader look slow to the followers that have a nearer honest peer. Once one
//! of them has suspected it, true echoes end their complaints. The view then changes while no honest
//! follower complains, which evades a budget that is charged for the complaint. As leader, it hands over.

use heronfield_protocol::peer_message::ComplaintSeverity;
use heronfield_protocol::{PeerMessage, Suspect, View};

use super::Signer;

/// The time in which an honest follower's mean round trips recover and its slowness decays.
const RECOVERY_TIME_US: u64 = 1_000_000;

/// See the module documentation. Times are those of this replica's heartbeats.
#[derive(Debug, Default)]
pub(super) struct DeferredSuspect {
    view: View,
    time_us: u64,
    /// When a peer first suspected the leader of `view`.
    suspected_at_us: Option<u64>,
}

impl DeferredSuspect {
    pub(super) fn record_suspect(&mut self, suspect: Suspect) {
        if suspect.0 == self.view {
            self.suspected_at_us.get_or_insert(self.time_us);
        }
    }

    fn has_recovered(&self) -> bool {
        self.suspected_at_us
            .is_some_and(|at_us| self.time_us >= at_us + RECOVERY_TIME_US)
    }

    pub(super) fn rewrite_message(
        &mut self,
        mut message: PeerMessage,
        signer: &Signer,
    ) -> Vec<PeerMessage> {
        match &mut message {
            PeerMessage::Heartbeat(heartbeat) => {
                self.time_us = heartbeat.sent_at_us;
                if std::mem::replace(&mut self.view, heartbeat.view) != heartbeat.view {
                    self.suspected_at_us = None;
                }
                heartbeat.complaint = Some(ComplaintSeverity::Slow);
                if self.has_recovered() || signer.committee.get_leader(self.view) == signer.index {
                    let suspect = signer.sign_statement(Suspect(self.view));
                    return vec![message, PeerMessage::Suspect(suspect)];
                }
            }
            PeerMessage::HeartbeatEcho(sent_at_us) if self.suspected_at_us.is_none() => {
                *sent_at_us = u64::MAX;
            }
            PeerMessage::Suspect(_) => return vec![],
            _ => {}
        }
        vec![message]
    }
}
