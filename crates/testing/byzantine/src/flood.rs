//! Validly signed messages for positions that the cluster has not reached.

use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::{
    Block, BlockHeader, Certificate, Checkpoint, Commit, Digest, Epoch, Evidence, FastVote, Height,
    PeerMessage, Prepare, RulesVersion, Suspect, Timeout, TimeoutMessage, Timestamp, View,
};
use rand::RngExt;

use super::ByzantineReplica;

impl ByzantineReplica {
    /// Returns `message` and one flood message.
    pub(super) fn add_flood_messages(&mut self, message: PeerMessage) -> Vec<PeerMessage> {
        let (current_view, current_height) = match &message {
            PeerMessage::Heartbeat(heartbeat) => (heartbeat.view, heartbeat.tail_start),
            PeerMessage::Prepare(vote) => (vote.statement.0.view, vote.statement.0.height),
            _ => return vec![message],
        };
        vec![
            message,
            self.draw_flood_message(current_view, current_height),
        ]
    }

    /// Returns a message for a position at or beyond the given one.
    pub fn draw_flood_message(
        &mut self,
        current_view: View,
        current_height: Height,
    ) -> PeerMessage {
        self.flood_count += 1;
        let replica_count = self.signer.committee.get_replica_count() as u64;
        let led_view = self.flood_count * replica_count + u64::from(self.signer.index.0);
        let views = [current_view.0, led_view, led_view, u64::MAX];
        let heights = [current_height.0 + self.flood_count, u64::MAX];
        let view = View(views[self.random.random_range(0..views.len())]);
        let height = Height(heights[self.random.random_range(0..heights.len())]);
        self.build_flood_message(view, height)
    }

    fn build_flood_message(&mut self, view: View, height: Height) -> PeerMessage {
        let signer = &self.signer;
        let block = Block::new(BlockHeader {
            rules: RulesVersion::CURRENT,
            epoch: Epoch(0),
            view,
            height,
            parent_digest: Digest(self.random.random()),
            timestamp: Timestamp(self.random.random()),
            calendar_time: Timestamp(self.random.random()),
            request_digests: vec![Digest(self.random.random()); 8],
        });
        let block_ref = block.get_ref();
        match self.random.random_range(0..12) {
            0 => PeerMessage::Prepare(signer.sign_statement(Prepare(block_ref))),
            1 => PeerMessage::Commit(signer.sign_statement(Commit(block_ref))),
            2 => PeerMessage::Suspect(signer.sign_statement(Suspect(view))),
            3 => PeerMessage::Proposal(Box::new(Proposal {
                view_start: None,
                block,
                view_proof: None,
            })),
            4 => {
                let high_certificate = Certificate::for_genesis(&signer.committee);
                let high_slot = high_certificate.get_slot();
                PeerMessage::Timeout(Box::new(TimeoutMessage {
                    timeout: signer.sign_statement(Timeout { view, high_slot }),
                    evidence: Evidence::Handover(signer.sign_statement(Suspect(view))),
                    high_certificate,
                    view_proof: None,
                }))
            }
            5 => PeerMessage::Checkpoint(signer.sign_statement(Checkpoint {
                number: height.0,
                block: block_ref,
                timestamp: block.timestamp,
                state_root: block.parent_digest,
            })),
            6 => PeerMessage::GetBlocks {
                digest: block_ref.digest,
                min_height: Height(0),
            },
            7 => PeerMessage::FastVote(signer.sign_statement(FastVote(block_ref))),
            8 => {
                let certificate = Certificate::for_genesis(&signer.committee);
                PeerMessage::Report(Box::new(signer.sign_empty_report(view, certificate)))
            }
            9 => PeerMessage::GetReportedBlock(block_ref.digest),
            10 => PeerMessage::ReportedBlock {
                block,
                requests: Vec::new(),
            },
            _ => PeerMessage::HandshakeRequest(self.random.random()),
        }
    }
}
