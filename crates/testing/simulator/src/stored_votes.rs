//! Writes votes to the WAL of a stopped replica, as a release with other limits has left them.

use heronfield_consensus::{FullBlock, LogEntry};
use heronfield_protocol::{Prepare, View};
use heronfield_safety::{Anchor, Signer, Verified};

use super::{NodeId, Simulation};

impl Simulation {
    /// Logs `chain`, which extends the high certificate of the stopped follower on `machine`, with that
    /// replica's prepare and fast votes.
    pub fn store_fast_votes(&mut self, machine: NodeId, chain: Vec<FullBlock>) {
        let blocks = Vec::from_iter(chain.iter().map(|full| full.block.clone()));
        let last_block = blocks.last().expect("chain is not empty").get_ref();
        let committee = self.keys.committee.clone();
        let leader = usize::from(committee.get_leader(last_block.view));
        let leader_vote =
            Verified::new(self.sign_statement(leader, Prepare(last_block)), &committee)
                .expect("the leader has just signed");
        let (mut wal, log) = self.open_wal(machine);
        let index = self.machines[machine].index;
        let key = self.keys.consensus_keys[usize::from(index)].clone();
        let mut signer = Signer::new(index, committee, key, log.record);
        signer.complete_handshake(View(0));
        signer
            .vote_prepare(&blocks, Anchor::LastVote)
            .and_then(|_| signer.vote_fast(&blocks, blocks.len(), Some(&leader_vote)))
            .expect("chain extends the last vote and the high certificate");
        let entry = LogEntry {
            blocks: chain,
            ..log.entry
        };
        signer
            .take_pending_record()
            .persist_and_sign(wal.build_append(&entry))
            .expect("the disk has no faults");
    }
}
