//! Draws the parameters of each kind of fault. Each function ignores the kinds of the others, and
//! returns what ends its fault.

use std::time::Duration;

use clap::ValueEnum;
use heronfield_byzantine::ByzantineBehavior;
use heronfield_protocol::PeerMessage;
use heronfield_workload::Random;

use super::{Fault, FaultSchedule, MAX_CLOCK_OFFSET_US, Undo};
use crate::{Crash, Damage, DiskArea, NodeId, Simulation};

impl FaultSchedule {
    pub(super) fn inject_process_fault(
        &mut self,
        simulation: &mut Simulation,
        fault: Fault,
        machine: NodeId,
        duration: Duration,
    ) -> Option<Undo> {
        let crash = self.random.draw_item(&[Crash::Kill, Crash::PowerLoss]);
        match fault {
            Fault::Crash => simulation.crash_replica(machine, crash),
            Fault::CrashMany => {
                for machine in self.draw_machines(simulation, &[0.5, 1.0]) {
                    simulation.crash_replica(machine, crash);
                }
            }
            Fault::CrashAtDiskOperation => {
                let limit = self.random.draw_item(&[4, 30, 200]);
                for machine in self.draw_machines(simulation, &[0.3, 0.3, 1.0]) {
                    simulation.schedule_crash(machine, self.random.draw_number(0..limit), crash);
                }
            }
            Fault::Stop => simulation.stop_replica(machine),
            Fault::Pause => {
                simulation.pause_replica(machine, duration);
                return Some(Undo::Resume(machine));
            }
            Fault::SkewClock => {
                let offset_us = self.random.draw_number(0..2 * MAX_CLOCK_OFFSET_US);
                simulation.set_clock_offset(machine, offset_us as i64 - MAX_CLOCK_OFFSET_US as i64);
            }
            Fault::BreakClock if simulation.can_become_faulty(machine) => {
                let offset_us = self
                    .random
                    .draw_item(&[9_000_000, 20_000_000, 3_600_000_000]);
                simulation.set_clock_offset(machine, offset_us * self.random.draw_item(&[-1, 1]));
                return Some(Undo::RestoreClocks(vec![machine]));
            }
            Fault::StepClocks => {
                let offset_s = self.random.draw_item(&[45, -45, 86_400, 86_400, -86_400]);
                let machines = Vec::from_iter(self.draw_machines(simulation, &[0.5, 0.8, 1.0]));
                for &machine in &machines {
                    simulation.set_clock_offset(machine, offset_s * 1_000_000);
                }
                return Some(Undo::RestoreClocks(machines));
            }
            Fault::SlowStage => {
                let latencies = &mut simulation.machines[machine].stage_latencies;
                let stage_index = self.random.draw_index(latencies.len());
                latencies[stage_index] = self.random.draw_duration(Duration::from_millis(150));
                return Some(Undo::RestoreStageLatency(machine, stage_index));
            }
            Fault::DivergeState if simulation.can_become_faulty(machine) => {
                simulation.diverge_state(machine);
            }
            Fault::ChangeBehavior => {
                simulation.reassign_twins();
                if simulation.machines[machine].is_byzantine {
                    simulation.set_behavior(
                        machine,
                        Some(self.random.draw_item(ByzantineBehavior::value_variants())),
                    );
                }
            }
            _ => {}
        }
        None
    }

    pub(super) fn inject_network_fault(
        &mut self,
        simulation: &mut Simulation,
        fault: Fault,
        machine: NodeId,
    ) -> Option<Undo> {
        let node_count = simulation.get_last_node() + 1;
        match fault {
            Fault::Isolate => {
                simulation.isolate_machine(machine);
                Some(Undo::Resume(machine))
            }
            Fault::InterruptTransfer => {
                simulation.isolate_machine(machine);
                simulation.run_for(self.random.draw_duration(Duration::from_secs(3)));
                simulation.resume_replica(machine);
                self.interrupt_transfer(simulation, machine);
                Some(Undo::Resume(machine))
            }
            Fault::CutDirections => {
                let is_outbound = self.random.draw_bool(0.5);
                for other in (0..node_count).filter(|_| self.random.draw_bool(0.6)) {
                    match is_outbound {
                        true => simulation.cut_direction(machine, other),
                        false => simulation.cut_direction(other, machine),
                    }
                }
                Some(Undo::Resume(machine))
            }
            Fault::Partition => {
                let side = self.draw_machines(simulation, &[0.5]);
                simulation.partition_machines(&side);
                Some(Undo::HealAllCuts)
            }
            Fault::ResetConnection => {
                for other in (0..node_count).filter(|_| self.random.draw_bool(0.5)) {
                    simulation.network.reset_connections(machine, other);
                }
                None
            }
            Fault::DropMessages => {
                self.drop_messages(simulation);
                Some(Undo::RemoveFilter)
            }
            Fault::DelayPackets => {
                simulation.network.jitter = self.random.draw_duration(Duration::from_millis(800));
                Some(Undo::RestoreJitter)
            }
            _ => None,
        }
    }

    /// Isolates `machine` at its first fetched segment. If peers keep no archive, it may instead isolate
    /// it once it has a target, for long enough that they delete the target's files.
    fn interrupt_transfer(&mut self, simulation: &mut Simulation, machine: NodeId) {
        let should_outlast = !simulation.settings.has_archive && self.random.draw_bool(0.7);
        let path = match should_outlast {
            true => "state_synchronization",
            false => "segment_fetched",
        };
        let count = simulation.coverage.get_count(path);
        let has_started = |simulation: &Simulation| simulation.coverage.get_count(path) > count;
        simulation.run_until(Duration::from_millis(1_500), has_started);
        if should_outlast && has_started(simulation) {
            let settings = &simulation.settings;
            let outage = settings.removal_delay + Duration::from_secs(3);
            // The target is known after one round trip, and complete after at least three.
            let delay = settings.max_link_delay + settings.jitter / 2 + settings.max_stage_latency;
            simulation.run_for(2 * delay + self.random.draw_duration(2 * delay));
            simulation.isolate_machine(machine);
            simulation.run_for(outage);
        } else {
            simulation.isolate_machine(machine);
        }
    }

    /// Drops one kind of message, or a share of all, on the way to some machines.
    fn drop_messages(&mut self, simulation: &mut Simulation) {
        let receivers = self.draw_machines(simulation, &[0.4, 0.7, 1.0]);
        let kind = self.random.draw_index(11);
        let replica_count = simulation.get_newest_committee().get_replica_count();
        let mut random = Random::new(self.random.draw_seed());
        simulation.set_message_filter(Some(Box::new(move |_, receiver, message| {
            let is_dropped = match (kind, message) {
                (0, PeerMessage::Proposal(_))
                | (1, PeerMessage::Prepare(_))
                | (
                    2,
                    PeerMessage::Commit(_) | PeerMessage::FastVote(_) | PeerMessage::Heartbeat(_),
                )
                | (3, PeerMessage::Timeout(_) | PeerMessage::NewView(_))
                | (4, PeerMessage::Checkpoint(_))
                | (
                    5,
                    PeerMessage::Blocks { .. }
                    | PeerMessage::Bodies { .. }
                    | PeerMessage::ReportedBlock { .. },
                )
                | (7, PeerMessage::FastVote(_))
                | (8, PeerMessage::Report(_)) => true,
                // Fast votes need only the leader's prepare vote, so blocks commit without a certificate.
                (9 | 10, PeerMessage::Prepare(vote)) => {
                    vote.signer != vote.statement.0.view.get_leader(replica_count)
                }
                _ => kind == 6 && random.draw_bool(0.3),
            };
            !is_dropped || !receivers.contains(&receiver)
        })));
    }

    pub(super) fn inject_disk_fault(
        &mut self,
        simulation: &mut Simulation,
        fault: Fault,
        machine: NodeId,
    ) -> Option<Undo> {
        let damage = [
            Damage::FlipBit,
            Damage::FlipBit,
            Damage::Truncate,
            Damage::Remove,
            Damage::FailRead,
        ];
        let damage = self.random.draw_item(&damage);
        match fault {
            Fault::SlowDisk => {
                let latency = self.random.draw_duration(Duration::from_millis(100));
                simulation.set_sync_latency(machine, latency);
                let normal_latency = self
                    .random
                    .draw_duration(simulation.settings.max_sync_latency);
                return Some(Undo::RestoreSyncLatency(machine, normal_latency));
            }
            Fault::FailSync => simulation.fail_next_sync(machine),
            Fault::FillDisk => simulation.fill_disk(machine, self.random.draw_number(0..20_000)),
            Fault::RollBackDisk => {
                simulation.save_disk(machine);
                return Some(Undo::RestoreDisk(machine));
            }
            _ if !simulation.can_become_faulty(machine) => {}
            Fault::WipeDisk => simulation.wipe_disk(machine),
            Fault::DamageWal => simulation.damage_file(machine, DiskArea::Wal, damage),
            Fault::DamageState => {
                for _ in 0..self.random.draw_item(&[1, 3, 8]) {
                    simulation.damage_file(machine, DiskArea::State, damage);
                }
            }
            _ => {}
        }
        None
    }

    /// Draws a subset of the machines, each with one of `probabilities`.
    fn draw_machines(&mut self, simulation: &Simulation, probabilities: &[f64]) -> Vec<NodeId> {
        let probability = self.random.draw_item(probabilities);
        let machines = 0..simulation.machines.len();
        machines
            .filter(|_| self.random.draw_bool(probability))
            .collect()
    }
}
