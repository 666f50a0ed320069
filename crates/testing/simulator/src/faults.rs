//! Faults of processes and networks, and Byzantine behaviour.

use std::time::Duration;

use heronfield_byzantine::{ByzantineBehavior, ByzantineReplica};
use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::Epoch;
use heronfield_state::StageId;

use super::process::Stage;
use super::{MessageFilter, NodeId, Simulation};

/// How a process ends without warning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The page cache survives, and peers see the connections close.
    Kill,
    /// Unsynced writes are dropped or torn, and peers only notice the silence.
    PowerLoss,
}

impl Simulation {
    /// Ends the process on `machine`. A power loss also affects a machine whose process has ended.
    pub fn crash_replica(&mut self, machine_id: NodeId, crash: Crash) {
        tracing::info!(time = ?self.now, machine_id, ?crash);
        let machine = &mut self.machines[machine_id];
        match crash {
            Crash::Kill => machine.disk.kill_process(),
            Crash::PowerLoss => machine.disk.lose_power(),
        }
        machine.process = None;
        machine.paused_until = Duration::ZERO;
        self.network
            .stop_node(machine_id, crash == Crash::PowerLoss);
    }

    /// Asks the replica on `machine` to hand over and exit, as SIGTERM does.
    pub fn stop_replica(&mut self, machine: NodeId) {
        self.queue_input(machine, Stage::Ordering, |process| {
            process.is_stopping = true;
            process.ordering_inputs.push(OrderingInput::Shutdown);
        });
    }

    /// Suspends the stages on `machine` and isolates it. [`Self::resume_replica`] follows once
    /// `duration` has passed.
    pub fn pause_replica(&mut self, machine: NodeId, duration: Duration) {
        let paused_until = &mut self.machines[machine].paused_until;
        *paused_until = (self.now + duration).max(*paused_until);
        self.isolate_machine(machine);
    }

    /// Ends the cuts to and from `machine`.
    pub fn resume_replica(&mut self, machine: NodeId) {
        self.heal_cuts(|sender, receiver| sender == machine || receiver == machine);
    }

    /// Silently cuts `machine` off from all machines and banks.
    pub fn isolate_machine(&mut self, machine: NodeId) {
        for other in 0..=self.get_last_node() {
            self.cut_direction(machine, other);
            self.cut_direction(other, machine);
        }
    }

    /// Silently stops the traffic from `sender` to `receiver`.
    pub fn cut_direction(&mut self, sender: NodeId, receiver: NodeId) {
        self.network.cut_direction(sender, receiver);
    }

    /// Silently cuts the machines in `side` off from all other machines.
    pub fn partition_machines(&mut self, side: &[NodeId]) {
        for other in (0..self.machines.len()).filter(|other| !side.contains(other)) {
            for &machine in side {
                self.cut_direction(machine, other);
                self.cut_direction(other, machine);
            }
        }
    }

    /// Ends the cuts of the (sender, receiver) pairs for which `should_heal` holds.
    pub fn heal_cuts(&mut self, should_heal: impl Fn(NodeId, NodeId) -> bool) {
        for (route, packet) in self.network.heal_cuts(should_heal) {
            self.deliver_packet(route, packet);
        }
    }

    /// Replaces the filter that drops messages between replicas on open connections.
    pub fn set_message_filter(&mut self, filter: Option<MessageFilter>) {
        self.message_filter = filter;
    }

    /// Sets the largest time that one step of the state stage `stage_id` on `machine` takes.
    pub fn set_stage_latency(&mut self, machine: NodeId, stage_id: StageId, latency: Duration) {
        self.machines[machine].stage_latencies[Stage::State(stage_id).get_index()] = latency;
    }

    /// Starts or ends a Byzantine behavior. The replica counts among the f from then on.
    pub fn set_behavior(&mut self, machine_id: NodeId, behavior: Option<ByzantineBehavior>) {
        self.machines[machine_id].behavior = behavior;
        self.create_behavior(machine_id);
        self.machines[machine_id].is_byzantine = true;
        self.invariants.record_behavior(machine_id);
    }

    fn create_behavior(&mut self, machine_id: NodeId) {
        let machine = &mut self.machines[machine_id];
        let (committee, key, seed) = (
            machine.committee.clone(),
            machine.consensus_key.clone(),
            self.random.draw_seed(),
        );
        machine.byzantine_replica = machine.behavior.map(|behavior| {
            ByzantineReplica::new(behavior, committee, machine.index, key, seed)
                .with_window(self.settings.consensus.window_block_count)
        });
    }

    /// Lets a Byzantine replica sign in the epoch that it has stored.
    pub(super) fn restart_behavior(&mut self, machine: NodeId) {
        if self.get_newest_committee().get_epoch() > Epoch(0) {
            self.create_behavior(machine);
        }
    }

    /// Connects every other node to one of the two machines of each twin, at random.
    pub fn reassign_twins(&mut self) {
        let replica_count = self.settings.replica_count;
        for replica in self.keys.committee.list_replicas() {
            let machines: Vec<_> = self.list_machines_of(replica).collect();
            if machines.len() == 1 {
                continue;
            }
            for node in 0..=self.get_last_node() {
                // Twins pair up with each other: first machine with first, second with second.
                let chosen_index = match self.machines.get(node) {
                    Some(other) if self.settings.twins.contains(&other.index) => {
                        usize::from(node >= replica_count)
                    }
                    _ => self.random.draw_index(2),
                };
                for (index, &machine) in machines.iter().enumerate() {
                    self.network
                        .set_pair_enabled(node, machine, index == chosen_index);
                }
            }
        }
    }
}
