//! The input queue of every thread, and the little state that threads share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use crossbeam_channel::Sender;
use heronfield_admission::{
    Charge, KeyDirectory, OperationLimit, SharedCreditScheduler, get_bank_loop_index,
};
use heronfield_consensus_stage::WalCommand;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{BankId, BankMessage, ClusterId, Now, PublicKey, ReplicaIndex};
use heronfield_state::{BankKeys, FeedInput, StageId, StateInput};
use heronfield_transport::LoopHandle;
use parking_lot::RwLock;

use super::bank_loop::BankCommand;
use super::block_schedule::BlockSchedule;
use super::ordering_loop::OrderingCommand;
use super::transfer_loop::TransferCommand;
use super::verifier::VerifierQueue;
use super::worker::WorkerMessage;
use crate::monitoring::{Metrics, SharedStatus};
use crate::peer_table::PeerTable;
use crate::{ReplicaError, TrafficFilter};

/// The input of a state thread. The charge is released once the input is handled.
pub(super) type ChargedStateInput = (StateInput, Option<Charge>);

pub(super) struct Router {
    pub cluster_id: ClusterId,
    pub peers: Arc<PeerTable>,
    /// For each possible replica index, whether the configuration file lists it in `blocked_peers` now.
    pub blocked_flags: Vec<AtomicBool>,
    pub bank_keys: RwLock<KeyDirectory>,
    pub credit_scheduler: SharedCreditScheduler,
    /// Published by the ordering loop.
    pub status: Arc<SharedStatus>,
    pub block_schedule: BlockSchedule,
    pub metrics: Arc<Metrics>,
    pub traffic_filter: Option<Arc<dyn TrafficFilter>>,
    /// The zero of [`Now::monotonic`].
    pub origin: Instant,
    pub wall_clock: super::WallClock,

    pub ordering_loop: LoopHandle<OrderingCommand>,
    pub transfer_loop: LoopHandle<TransferCommand>,
    pub status_loop: LoopHandle<()>,
    pub archive_loop: LoopHandle<()>,
    pub bank_loops: Vec<LoopHandle<BankCommand>>,
    pub wal_queue: Sender<WorkerMessage<WalCommand>>,
    pub feed_queue: Sender<WorkerMessage<FeedInput>>,
    pub verifier_queues: Vec<VerifierQueue>,
    /// Indexed by `StageId`.
    pub state_queues: Vec<Sender<WorkerMessage<ChargedStateInput>>>,
    /// Receives `Ok` when the handover is complete, or a fatal error.
    pub outcome_queue: Sender<Result<(), ReplicaError>>,
}

// A send fails only when its receiver has stopped, and then the replica is stopping too.
impl Router {
    pub fn read_clocks(&self) -> Now {
        Now {
            monotonic: self.origin.elapsed(),
            wall: (self.wall_clock)(),
        }
    }

    pub fn find_replica(&self, tls_key: &PublicKey) -> Option<ReplicaIndex> {
        self.peers.find_replica(tls_key)
    }

    pub fn is_peer_blocked(&self, peer: ReplicaIndex) -> bool {
        self.blocked_flags[usize::from(peer)].load(Ordering::Relaxed)
    }

    pub fn set_blocked_peers(&self, blocked_peers: &BTreeSet<ReplicaIndex>) {
        for (peer, flag) in (0..).map(ReplicaIndex).zip(&self.blocked_flags) {
            let is_blocked = blocked_peers.contains(&peer);
            if flag.swap(is_blocked, Ordering::Relaxed) != is_blocked {
                tracing::warn!(%peer, is_blocked, "blocked_peers changed");
            }
        }
    }

    pub fn is_known_key(&self, key: &PublicKey) -> bool {
        self.find_replica(key).is_some() || self.bank_keys.read().contains_key(key)
    }

    pub fn get_bank_loop_index(&self, bank_id: BankId) -> usize {
        get_bank_loop_index(bank_id, self.bank_loops.len())
    }

    pub fn send_to_banks(&self, messages: Vec<AddressedMessage>) {
        self.distribute_messages(messages, BankCommand::Send);
    }

    pub fn send_live_pages(&self, pages: Vec<AddressedMessage>) {
        self.distribute_messages(pages, BankCommand::SendLivePages);
    }

    /// Sends each bank loop its share of `messages` as one command.
    fn distribute_messages(
        &self,
        messages: Vec<AddressedMessage>,
        build_command: fn(Vec<AddressedMessage>) -> BankCommand,
    ) {
        let mut batches: Vec<_> = self.bank_loops.iter().map(|_| Vec::new()).collect();
        for message in messages {
            batches[self.get_bank_loop_index(message.bank_id)].push(message);
        }
        for (bank_loop, batch) in self.bank_loops.iter().zip(batches) {
            if !batch.is_empty() {
                bank_loop.send_command(build_command(batch));
            }
        }
    }

    pub fn broadcast_to_banks(&self, message: &BankMessage) {
        for bank_loop in &self.bank_loops {
            bank_loop.send_command(BankCommand::Broadcast(message.clone()));
        }
    }

    /// Updates the directory and disconnects the revoked keys.
    pub fn update_bank_keys(&self, updates: Vec<BankKeys>) {
        for update in updates {
            let bank_id = update.bank_id;
            if self.bank_keys.write().replace_keys(update) {
                self.bank_loops[self.get_bank_loop_index(bank_id)]
                    .send_command(BankCommand::CheckKeys(bank_id));
            }
        }
    }

    pub fn limit_operation_rate(&self, bank_id: BankId, limit: OperationLimit) {
        self.bank_loops[self.get_bank_loop_index(bank_id)]
            .send_command(BankCommand::LimitOperations(bank_id, limit));
    }

    pub fn send_to_wal(&self, command: WalCommand) {
        let _ = self.wal_queue.send(WorkerMessage::Input(command));
    }

    pub fn send_to_state(&self, (stage_id, input): (StageId, StateInput), charge: Option<Charge>) {
        let _ = self.state_queues[stage_id as usize].send(WorkerMessage::Input((input, charge)));
    }

    pub fn report_outcome(&self, outcome: Result<(), ReplicaError>) {
        let _ = self.outcome_queue.try_send(outcome);
    }
}
