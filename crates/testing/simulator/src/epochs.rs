//! Changes of the replicas: the operators' steps, and what the runtime and the SDK's driver do at a new epoch.
//!
//! A successor runs on the machine of its predecessor, with an empty disk or the same one.

use std::time::Duration;

use heronfield_checker::ViolationKind;
use heronfield_client::session::Input;
use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::{
    Committee, Epoch, GovernanceAction, NewMember, OperationId, ReplicaChange, ReplicaIndex,
    SigningKey,
};
use heronfield_workload::Random;
use heronfield_workload::settlement::{OperatorKeys, Sender};

use super::bank::{draw_id, read_bank_clocks};
use super::network::Channel;
use super::verification::RECOVERY_TIMEOUT;
use super::{Crash, NodeId, Simulation};

/// The time until a replica fetches the proofs from a peer in a later epoch.
const PROOF_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// The operators submit a proposal this often until its epoch has ended.
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(200);

impl Simulation {
    /// Returns the newest committee that a replica has stored.
    pub fn get_newest_committee(&self) -> &Committee {
        self.invariants.get_newest_committee()
    }

    /// Returns the epoch that `machine` has stored.
    pub fn get_epoch(&self, machine: NodeId) -> Epoch {
        self.machines[machine].committee.get_epoch()
    }

    /// Returns the present consensus key of `machine`.
    pub fn get_consensus_key(&self, machine: NodeId) -> SigningKey {
        self.machines[machine].consensus_key.clone()
    }

    /// Returns whether any replica has executed a block that ends an epoch.
    pub fn has_sealed_block(&self) -> bool {
        self.invariants.has_sealed_block()
    }

    /// Returns whether `machine` has stored a committee without its key.
    pub(super) fn is_retired(&self, machine: NodeId) -> bool {
        let machine = &self.machines[machine];
        machine.find_index(&machine.committee).is_none()
    }

    /// Proposes the next epoch, in which the replica on `machine` has `consensus_key`.
    pub fn propose_replacement(&mut self, machine: NodeId, consensus_key: &SigningKey) {
        let (epoch, index) = (
            self.get_newest_committee().get_epoch(),
            self.get_voter_index(machine),
        );
        let member = self
            .get_newest_committee()
            .get_member(index)
            .expect("no replica is removed");
        let new_member = NewMember {
            index,
            consensus_key: consensus_key.get_public_key(),
            tls_key: member.tls_key,
            operator_key: member.operator_key,
            address: format!("host-{epoch}:7400")
                .parse()
                .expect("the address is valid"),
        };
        let change = ReplicaChange {
            epoch: Some(epoch),
            members: [Some(new_member), None, None],
            ..ReplicaChange::default()
        };
        self.submit_change(epoch, change);
    }

    /// Each submission is a new proposal, so that it outlasts any step of the clocks.
    pub(super) fn submit_change(&mut self, epoch: Epoch, change: ReplicaChange) {
        if self.get_newest_committee().get_epoch() > epoch {
            return;
        }
        let operators = OperatorKeys {
            cluster_id: self.keys.committee.get_cluster_id(),
            keys: self.keys.operator_keys[..self.get_newest_committee().get_replica_count()]
                .to_vec(),
        };
        let id = (
            OperationId::from_u128(draw_id(self.now, &mut self.random)),
            read_bank_clocks(self.now).wall,
        );
        let operations =
            [operators.build_governance(id, GovernanceAction::ChangeReplicas(change), 0)];
        let request = self.settlement_bank.sign_request(
            &self.keys,
            Sender::Operator(0),
            &operations,
            self.now,
            &mut self.random,
        );
        self.broadcast_settlement_request(&request);
        self.schedule_action(SUBMISSION_INTERVAL, move |simulation| {
            simulation.submit_change(epoch, change)
        });
    }

    /// Restarts `machine` with `consensus_key`, which the newest committee must have introduced. Without `keeps_disk`
    /// it is a new, honest operator's.
    pub fn start_successor(
        &mut self,
        machine_id: NodeId,
        consensus_key: SigningKey,
        keeps_disk: bool,
    ) {
        self.crash_replica(machine_id, Crash::Kill);
        self.repair_disk(machine_id);
        let committee = self.get_newest_committee().clone();
        let machine = &mut self.machines[machine_id];
        (machine.consensus_key, machine.saved_disk) = (consensus_key, None);
        machine.set_committee(committee);
        if !keeps_disk {
            machine.directory_index = machine.index;
            machine.disk.wipe_contents();
            machine.has_lost_files = true;
            (
                machine.is_byzantine,
                machine.behavior,
                machine.byzantine_replica,
            ) = (false, None, None);
            // A voter counts as faulty until it has fetched a state.
            machine.state_damage_process_number =
                Some(machine.process_number).filter(|_| !machine.index.is_observer());
            self.invariants.record_new_operator(machine_id);
        }
        self.coverage.count_path(if keeps_disk {
            "key_rotation"
        } else {
            "replica_joined"
        });
        self.start_replica(machine_id);
    }

    /// Handles [`heronfield_consensus_stage::OrderingAction::EnterEpoch`].
    pub(super) fn store_committee(&mut self, machine_id: NodeId, committee: Committee) {
        self.coverage.count_path("epoch_entered");
        self.invariants.check_epoch_entry(machine_id, &committee);
        let old_index = self.machines[machine_id].index;
        let previous = self.machines[machine_id].set_committee(committee.clone());
        self.restart_behavior(machine_id);
        let is_promoted = self.machines[machine_id].index != old_index;
        let keeps_index = !is_promoted && !self.is_retired(machine_id);
        for other in (0..self.machines.len()).filter(|&other| other != machine_id) {
            let index = self.machines[other]
                .find_index(&previous)
                .unwrap_or(self.machines[other].index);
            if !committee.shares_replica(&previous, index) || !keeps_index {
                if let Some(process) = &mut self.machines[machine_id].process {
                    process.connections.retain(|_, &mut node| node != other);
                }
                self.network.reset_connections(machine_id, other);
            }
        }
        if is_promoted {
            self.coverage.count_path("observer_promoted");
            for node in self.get_bank_node(0)..=self.get_last_node() {
                self.network.reset_connections(machine_id, node);
            }
        }
    }

    /// Returns the index under which `machine` knows `peer`. They differ while only one has seen a promotion.
    pub(super) fn identify_peer(&self, machine: NodeId, peer: NodeId) -> ReplicaIndex {
        let peer = &self.machines[peer];
        // Only a spare machine changes its index, and the search is slow.
        let is_spare = peer.directory_index.is_observer();
        let index = is_spare.then(|| peer.find_index(&self.machines[machine].committee));
        index.flatten().unwrap_or(peer.index)
    }

    /// Returns whether `machine` accepts a new connection of `peer`. If not, the one in the earlier epoch will fetch proofs.
    pub(super) fn authenticate_peer(
        &mut self,
        machine: NodeId,
        peer: NodeId,
        channel: Channel,
    ) -> bool {
        let is_accepted = [(machine, peer), (peer, machine)]
            .into_iter()
            .all(|(first, second)| {
                let (first, second) = (&self.machines[first], &self.machines[second]);
                second
                    .find_index(&first.committee)
                    .is_some_and(|index| match channel {
                        Channel::Transfer => !(index.is_observer() && first.index.is_observer()),
                        _ => !index.is_observer() && !first.index.is_observer(),
                    })
            });
        if !is_accepted && self.get_epoch(peer) > self.get_epoch(machine) {
            self.schedule_proof_poll(machine, peer);
        }
        is_accepted
    }

    pub(super) fn schedule_proof_poll(&mut self, machine: NodeId, peer: NodeId) {
        self.schedule_action(PROOF_POLL_INTERVAL, move |simulation| {
            let committee = simulation.machines[peer].committee.clone();
            simulation.queue_ordering_input(machine, OrderingInput::Committee(committee));
        });
    }

    /// Moves the bank to the committee of `machine` if that is newer. Returns whether `machine` is a member of the bank's.
    pub(super) fn follow_epoch(&mut self, bank_index: usize, machine: NodeId) -> bool {
        let previous = self.banks[bank_index].session.get_committee().clone();
        let committee = self.machines[machine].committee.clone();
        if committee.get_epoch() <= previous.get_epoch() {
            return is_member(&previous, self, machine);
        }
        for other in 0..self.machines.len() {
            let index = self.machines[other].index;
            if committee.get_member(index) != previous.get_member(index) {
                if previous.get_member(index).is_some() {
                    self.run_session(bank_index, Input::Disconnected(index));
                }
                self.network
                    .reset_connections(self.get_bank_node(bank_index), other);
            }
        }
        let mut actions = Vec::new();
        self.banks[bank_index].session.enter_epoch(
            committee.clone(),
            read_bank_clocks(self.now),
            &mut actions,
        );
        self.route_session_actions(bank_index, actions);
        let index = self.machines[machine].index;
        is_member(&committee, self, machine)
            && committee.get_member(index) == previous.get_member(index)
    }

    /// Starts `change_count` changes, each some time after the last has ended. See [`Self::finish_epoch_changes`].
    pub(super) fn schedule_epoch_changes(&mut self, change_count: usize, mut random: Random) {
        self.pending_change_count = change_count;
        if change_count == 0 {
            return;
        }
        let max_delay = Duration::from_millis(random.draw_item(&[10, 500, 3_000]));
        self.schedule_action(random.draw_duration(max_delay), move |simulation| {
            if !simulation.try_count_unproven_voters() {
                return simulation.schedule_epoch_changes(change_count, random);
            }
            if simulation.settings.spare_count > 0 {
                simulation.schedule_power_losses(&mut random);
                if random.draw_bool(0.8) {
                    return simulation.change_spares(random);
                }
            }
            let machine = random.draw_index(simulation.get_newest_committee().get_replica_count());
            let has_twin = simulation
                .settings
                .twins
                .contains(&simulation.machines[machine].index);
            // With the same key only its address changes.
            let key = match has_twin || random.draw_bool(0.2) {
                true => simulation.machines[machine].consensus_key.clone(),
                false => SigningKey::from_seed(random.draw_bytes()),
            };
            let epoch = simulation.get_newest_committee().get_epoch().get_next();
            simulation.propose_replacement(machine, &key);
            simulation.complete_change(epoch, random, move |simulation, random| {
                if key.get_public_key()
                    != simulation.machines[machine].consensus_key.get_public_key()
                {
                    let keeps_disk =
                        !simulation.can_become_faulty(machine) || random.draw_bool(0.3);
                    simulation.start_successor(machine, key, keeps_disk);
                }
            });
        });
    }

    /// Calls `finish_change` some time after `epoch` has begun, and schedules the next change.
    pub(super) fn complete_change(
        &mut self,
        epoch: Epoch,
        mut random: Random,
        finish_change: impl FnOnce(&mut Self, &mut Random) + 'static,
    ) {
        let max_delay = Duration::from_millis(random.draw_item(&[20, 1_000]));
        self.schedule_action(random.draw_duration(max_delay), move |simulation| {
            if simulation.get_newest_committee().get_epoch() < epoch {
                return simulation.complete_change(epoch, random, finish_change);
            }
            finish_change(simulation, &mut random);
            simulation.schedule_repeated_set_ups();
            simulation.schedule_epoch_changes(simulation.pending_change_count - 1, random);
        });
    }

    /// Runs until the scheduled changes have ended.
    pub(super) fn finish_epoch_changes(&mut self) {
        let has_finished = self.run_until(RECOVERY_TIMEOUT, |cluster| {
            cluster.pending_change_count == 0 && cluster.pending_power_loss_count == 0
        });
        self.require_progress(
            has_finished,
            ViolationKind::CommitStall,
            "an epoch does not end",
        );
    }
}

/// Returns whether a voter of `committee` has the present key and index of `machine`.
fn is_member(committee: &Committee, simulation: &Simulation, machine: NodeId) -> bool {
    let machine = &simulation.machines[machine];
    committee.get_key(machine.index) == Some(machine.consensus_key.get_public_key())
}
