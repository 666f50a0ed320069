//! Injects random faults within the assumptions of the promises.
//!
//! Any number of replicas may crash, pause, be cut off or have their clocks step.
//! At most f may be *faulty* at one time:
//! Byzantine, diverged, with a broken clock, or not yet recovered from a lost, rolled-back or damaged
//! disk. Each seed enables a random subset of the kinds of fault, so that rare combinations get
//! whole runs.

mod clocks;
mod injection;
mod links;
mod view_reset;

use std::time::Duration;

use clap::ValueEnum;
use heronfield_workload::Random;

use self::clocks::MAX_CLOCK_OFFSET_US;
pub use self::links::LinkOverload;
use super::event_queue::EventQueue;
use super::{Crash, NodeId, Simulation};

/// The longest time until a fault is undone or a replica is restarted.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(5);
/// How often stopped replicas are noticed.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Fault {
    Crash,
    CrashMany,
    CrashAtDiskOperation,
    Stop,
    Pause,
    Isolate,
    InterruptTransfer,
    CutDirections,
    Partition,
    ResetConnection,
    DropMessages,
    DelayPackets,
    SkewClock,
    BreakClock,
    StepClocks,
    SlowDisk,
    SlowStage,
    FailSync,
    FillDisk,
    WipeDisk,
    RollBackDisk,
    DamageWal,
    DamageState,
    DivergeState,
    ChangeBehavior,
}

/// Ends an earlier fault.
#[derive(Debug)]
enum Undo {
    Start(NodeId),
    Resume(NodeId),
    HealAllCuts,
    RemoveFilter,
    RestoreJitter,
    RestoreClocks(Vec<NodeId>),
    RestoreSyncLatency(NodeId, Duration),
    RestoreStageLatency(NodeId, usize),
    RestoreDisk(NodeId),
}

pub struct FaultSchedule {
    random: Random,
    faults: Vec<Fault>,
    max_fault_interval: Duration,
    undo_queue: EventQueue<Undo>,
    is_start_scheduled: Vec<bool>,
}

impl FaultSchedule {
    pub fn new(seed: u64, simulation: &Simulation) -> Self {
        let mut random = Random::new(seed);
        let probability = random.draw_item(&[0.15, 0.4, 1.0]);
        let mut faults = vec![random.draw_item(Fault::value_variants())];
        faults.extend(
            Fault::value_variants()
                .iter()
                .filter(|_| random.draw_bool(probability)),
        );
        Self {
            faults,
            max_fault_interval: Duration::from_millis(random.draw_item(&[300, 1_000, 2_500])),
            undo_queue: EventQueue::default(),
            is_start_scheduled: vec![false; simulation.machines.len()],
            random,
        }
    }

    /// Injects faults for `duration`, and then ends all of them except the Byzantine behaviors.
    pub fn run_faults(mut self, simulation: &mut Simulation, duration: Duration) {
        let end_time = simulation.now + duration;
        let mut fault_time = simulation.now + self.random.draw_duration(self.max_fault_interval);
        while simulation.now < end_time && simulation.get_violations().is_empty() {
            let next_time = self.undo_queue.get_next_time().min(fault_time);
            simulation.run_for(next_time.saturating_sub(simulation.now).min(POLL_INTERVAL));
            while self.undo_queue.get_next_time() <= simulation.now {
                self.undo_next_fault(simulation);
            }
            if fault_time <= simulation.now {
                self.wait_for_trigger(simulation);
                self.inject_fault(simulation);
                fault_time = simulation.now + self.random.draw_duration(self.max_fault_interval);
            }
            self.schedule_restarts(simulation);
        }
        while self.undo_queue.get_next_time() < Duration::MAX {
            self.undo_next_fault(simulation);
        }
        simulation.finish_planned_stops();
        simulation.end_faults();
    }

    /// Often delays the next fault until a moment at which it is likely to do harm.
    fn wait_for_trigger(&mut self, simulation: &mut Simulation) {
        if self.random.draw_bool(0.5) {
            return;
        }
        let path = self.random.draw_item(&[
            "unsigned_proposal",
            "proposal",
            "prepare_vote",
            "commit_vote",
            "checkpoint_vote",
            "timeout_on_suspects",
            "timeout_on_handover",
            "first_vote_in_view",
            "state_synchronization",
            "segment_fetched",
        ]);
        let count = simulation.coverage.get_count(path) + self.random.draw_item(&[0, 0, 1, 3]);
        simulation.run_until(Duration::from_millis(300), |simulation| {
            simulation.coverage.get_count(path) > count
        });
    }

    fn inject_fault(&mut self, simulation: &mut Simulation) {
        let fault = self.random.draw_item(&self.faults);
        let machine = match self.random.draw_index(5) {
            0 => simulation.get_leader(),
            1 => simulation.last_signer,
            2 => self.draw_recovering_machine(simulation),
            _ => self.random.draw_index(simulation.machines.len()),
        };
        let duration = self.draw_fault_duration();
        tracing::info!(time = ?simulation.now, ?fault, machine, ?duration, "injecting");
        let undo = self
            .inject_process_fault(simulation, fault, machine, duration)
            .or_else(|| self.inject_network_fault(simulation, fault, machine))
            .or_else(|| self.inject_disk_fault(simulation, fault, machine));
        if let Some(undo) = undo {
            self.undo_queue.push_event(simulation.now + duration, undo);
        }
    }

    fn undo_next_fault(&mut self, simulation: &mut Simulation) {
        let Some(undo) = self.undo_queue.pop_event() else {
            return;
        };
        tracing::info!(time = ?simulation.now, ?undo);
        match undo {
            Undo::Start(machine) => {
                self.is_start_scheduled[machine] = false;
                if self.faults.contains(&Fault::CrashAtDiskOperation)
                    && !simulation.is_running(machine)
                    && self.random.draw_bool(0.3)
                {
                    let operation_count = self.random.draw_number(0..80);
                    simulation.schedule_crash(machine, operation_count, Crash::PowerLoss);
                }
                simulation.start_replica(machine);
            }
            Undo::Resume(machine) => simulation.resume_replica(machine),
            Undo::HealAllCuts => simulation.heal_cuts(|_, _| true),
            Undo::RestoreClocks(machines) => {
                for machine in machines {
                    simulation.set_clock_offset(machine, 0);
                }
            }
            Undo::RemoveFilter => simulation.set_message_filter(None),
            Undo::RestoreJitter => simulation.network.jitter = simulation.settings.jitter,
            Undo::RestoreSyncLatency(machine, latency) => {
                simulation.set_sync_latency(machine, latency);
            }
            Undo::RestoreStageLatency(machine, stage_index) => {
                let latency = self
                    .random
                    .draw_duration(simulation.settings.max_stage_latency);
                simulation.machines[machine].stage_latencies[stage_index] = latency;
            }
            Undo::RestoreDisk(machine) if simulation.can_become_faulty(machine) => {
                simulation.restore_disk(machine);
            }
            Undo::RestoreDisk(_) => {}
        }
    }

    fn schedule_restarts(&mut self, simulation: &Simulation) {
        for machine in 0..simulation.machines.len() {
            if !simulation.is_running(machine) && !self.is_start_scheduled[machine] {
                self.is_start_scheduled[machine] = true;
                let start_time = simulation.now + self.draw_fault_duration();
                self.undo_queue.push_event(start_time, Undo::Start(machine));
            }
        }
    }

    fn draw_fault_duration(&mut self) -> Duration {
        let limit = MAX_FAULT_DURATION / self.random.draw_item(&[1, 3, 20, 200]);
        self.random.draw_duration(limit)
    }

    /// Draws a machine that is running but not ready, or else any machine.
    fn draw_recovering_machine(&mut self, simulation: &Simulation) -> NodeId {
        let machine_count = simulation.machines.len();
        let first = self.random.draw_index(machine_count);
        let mut machines = (first..machine_count).chain(0..first);
        let is_recovering =
            |&machine: &NodeId| simulation.is_running(machine) && !simulation.is_ready(machine);
        machines.find(is_recovering).unwrap_or(first)
    }
}

impl Simulation {
    /// Returns whether at most f replicas are faulty if the one on `machine` is. That is the f of the genesis file, and
    /// observers count too, so that it holds whenever the cluster shrinks or promotes them.
    pub(crate) fn can_become_faulty(&self, machine: NodeId) -> bool {
        let index = self.get_voter_index(machine);
        let other_faulty_count = (0..self.list_spares().end)
            .filter(|&other| other != usize::from(index) && self.is_faulty(other))
            .count();
        let is_idle = self.list_spares().contains(&machine) && self.is_retired(machine);
        other_faulty_count < self.settings.get_fault_limit() && !is_idle
    }

    pub(crate) fn is_faulty(&self, machine_id: NodeId) -> bool {
        let machine = &self.machines[machine_id];
        machine.is_byzantine
            || machine.clock_offset_us.unsigned_abs() > MAX_CLOCK_OFFSET_US
            || machine.should_diverge
            || machine.state_damage_process_number.is_some()
            || self.invariants.is_recovering_from_fault(machine_id)
    }

    /// Kills the replicas that have been asked to stop, so that none exits after the faults end.
    fn finish_planned_stops(&mut self) {
        for machine in 0..self.machines.len() {
            let process = self.machines[machine].process.as_ref();
            if process.is_some_and(|process| process.is_stopping) {
                self.crash_replica(machine, Crash::Kill);
            }
        }
    }
}
