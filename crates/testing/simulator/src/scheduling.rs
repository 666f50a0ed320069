//! Runs each stage as if it had its own thread.
//!
//! A step takes all queued input at once. Its outputs take effect after a random latency, which
//! grows with the syncs that it made, and the stage takes no input meanwhile. On a machine with
//! [`super::Hardware`] the step first computes, on an equal share of the cores, and waits for its disk.

use std::time::Duration;

use heronfield_checker::ViolationKind;
use heronfield_consensus_stage::{OrderingAction, OrderingInput};
use heronfield_state::StageId;

use super::hardware::Work;
use super::machine::WAL_PATH;
use super::process::{Process, Stage, StageOutput, ThreadState};
use super::steady_leader::MIN_STALL_DURATION;
use super::{Crash, Event, NodeId, Simulation, StageAddress};

/// Keeps time moving when a stage is always due.
const MIN_STEP_LATENCY: Duration = Duration::from_micros(5);
/// The probability that a thread is descheduled, during a step or between two of its outputs.
const PREEMPTION_PROBABILITY: f64 = 0.02;
/// The latency of a descheduled step, relative to a normal one.
const PREEMPTION_FACTOR: u32 = 10;
/// A computing thread's share of the cores is recalculated after this much processor time.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// A step with at least this latency is logged.
const LONG_STEP_LATENCY: Duration = Duration::from_millis(200);

impl Simulation {
    /// Starts the replica on `machine`, unless it is running.
    pub fn start_replica(&mut self, machine: NodeId) {
        // The program refuses to start with a retired key.
        if self.is_running(machine) || self.is_retired(machine) {
            return;
        }
        let _span = self.enter_span(machine);
        tracing::info!("starting");
        let result = Process::open_data_directory(
            &self.machines[machine],
            &self.settings,
            &self.keys,
            (self.now, self.network.get_instant()),
            &mut self.random,
            &mut self.coverage,
        );
        let started = &mut self.machines[machine];
        started.process_number += 1;
        started.max_start_clock_offset_us = started
            .max_start_clock_offset_us
            .max(started.clock_offset_us);
        match result {
            Ok((process, record)) => {
                self.machines[machine].process = Some(process);
                self.invariants.record_start(machine, record);
                self.restart_behavior(machine);
            }
            Err(error) => return self.handle_fatal_error(machine, &error),
        }
        self.network.start_node(machine);
        self.schedule_stage(machine, Stage::Ordering);
        for stage_id in StageId::ALL {
            self.schedule_stage(machine, Stage::State(stage_id));
        }
    }

    /// Lets `push_input` add to the queue of `stage`, if the replica on `machine` is running.
    pub(super) fn queue_input(
        &mut self,
        machine: NodeId,
        stage: Stage,
        push_input: impl FnOnce(&mut Process),
    ) {
        if let Some(process) = &mut self.machines[machine].process {
            push_input(process);
            self.schedule_stage(machine, stage);
        }
    }

    pub(super) fn queue_ordering_input(&mut self, machine: NodeId, input: OrderingInput) {
        self.queue_input(machine, Stage::Ordering, |process| {
            process.ordering_inputs.push(input);
        });
    }

    pub(super) fn start_stage(&mut self, address: StageAddress) {
        let StageAddress { machine, stage, .. } = address;
        let now = self.now;
        let is_paused = self.machines[machine].paused_until > now;
        let Some(thread) = self.find_thread(address) else {
            return;
        };
        if *thread != ThreadState::WaitingUntil(now) {
            return;
        }
        if is_paused {
            *thread = ThreadState::WaitingUntil(Duration::MAX);
            return self.schedule_stage(machine, stage);
        }
        *thread = ThreadState::Busy;
        if stage == Stage::State(StageId::Query) {
            self.invariants.record_query_step(machine);
        }
        let _span = self.enter_span(machine);
        let statistics_before = self.machines[machine].disk.get_statistics();
        let mut work = Work::new(self.settings.replica_count);
        match self.run_step(machine, stage, &mut work) {
            Ok(outputs) => {
                let statistics = self.machines[machine].disk.get_statistics();
                let sync_count = statistics.sync_count - statistics_before.sync_count;
                self.check_step(machine, &outputs, sync_count);
                let latency = self.draw_latency(machine, stage, sync_count);
                if let Some(hardware) = self.machines[machine].hardware {
                    outputs.iter().for_each(|output| work.add_output(output));
                    let wait_time =
                        latency + hardware.compute_disk_time(statistics_before, statistics);
                    return self.run_time_slice(address, outputs, work.get_cpu_time(), wait_time);
                }
                if latency >= LONG_STEP_LATENCY {
                    tracing::debug!(?stage, sync_count, ?latency, "starting a long step");
                }
                self.schedule_step_end(address, outputs, latency);
            }
            Err(error) => self.handle_fatal_error(machine, &error),
        }
    }

    pub(super) fn end_stage(&mut self, address: StageAddress, mut outputs: Vec<StageOutput>) {
        let StageAddress { machine, stage, .. } = address;
        let Some(&mut thread) = self.find_thread(address) else {
            return;
        };
        let paused_until = self.machines[machine].paused_until;
        if paused_until > self.now {
            let event = Event::StageEnd(address, outputs);
            return self.events.push_event(paused_until, event);
        }
        if let ThreadState::Computing {
            cpu_time,
            wait_time,
        } = thread
        {
            return self.run_time_slice(address, outputs, cpu_time, wait_time);
        }
        let mut later_outputs = Vec::new();
        if outputs.len() > 1 && self.random.draw_bool(PREEMPTION_PROBABILITY) {
            later_outputs = outputs.split_off(self.random.draw_index(outputs.len()));
        }
        let _span = self.enter_span(machine);
        for output in outputs {
            self.route_output(machine, output);
        }
        if !later_outputs.is_empty() {
            let latency = self.draw_latency(machine, stage, 0) * PREEMPTION_FACTOR;
            self.schedule_step_end(address, later_outputs, latency);
        } else if let Some(thread) = self.find_thread(address) {
            *thread = ThreadState::WaitingUntil(Duration::MAX);
            self.schedule_stage(machine, stage);
        }
    }

    /// Prefixes log lines with the simulated time and `machine`.
    pub(super) fn enter_span(&self, machine: NodeId) -> tracing::span::EnteredSpan {
        tracing::error_span!("simulation", time = ?self.now, machine).entered()
    }

    /// Continues a step that needs `cpu_time` more and then waits for `wait_time`.
    fn run_time_slice(
        &mut self,
        address: StageAddress,
        outputs: Vec<StageOutput>,
        cpu_time: Duration,
        wait_time: Duration,
    ) {
        let machine = &mut self.machines[address.machine];
        let (Some(process), Some(hardware)) = (&mut machine.process, machine.hardware) else {
            return;
        };
        let thread = &mut process.threads[address.stage.get_thread_index()];
        if cpu_time.is_zero() {
            *thread = ThreadState::Busy;
            return self.schedule_step_end(address, outputs, wait_time);
        }
        let slice = cpu_time.min(TIME_SLICE);
        *thread = ThreadState::Computing {
            cpu_time: cpu_time - slice,
            wait_time,
        };
        let is_computing = |thread: &&ThreadState| matches!(thread, ThreadState::Computing { .. });
        let thread_count = process.threads.iter().filter(is_computing).count();
        let slowdown = (thread_count as f64 / hardware.core_count).max(1.0);
        self.schedule_step_end(address, outputs, slice.mul_f64(slowdown));
    }

    fn schedule_step_end(
        &mut self,
        address: StageAddress,
        outputs: Vec<StageOutput>,
        latency: Duration,
    ) {
        let end_time = self.now + latency;
        if matches!(address.stage, Stage::Ordering) && latency >= MIN_STALL_DURATION {
            self.machines[address.machine].stalled_until = end_time;
        }
        if let Some(process) = &mut self.machines[address.machine].process {
            process.busy_until = process.busy_until.max(end_time);
        }
        self.events
            .push_event(end_time, Event::StageEnd(address, outputs));
    }

    fn find_thread(&mut self, address: StageAddress) -> Option<&mut ThreadState> {
        let machine = &mut self.machines[address.machine];
        let process = machine.process.as_mut();
        let process = process.filter(|_| machine.process_number == address.process_number)?;
        Some(&mut process.threads[address.stage.get_thread_index()])
    }

    /// Wakes the thread of `stage` when it next has work, unless it is busy or wakes earlier.
    fn schedule_stage(&mut self, machine_id: NodeId, stage: Stage) {
        let machine = &mut self.machines[machine_id];
        let Some(process) = &mut machine.process else {
            return;
        };
        let start_time = process
            .get_due_time(stage)
            .max(self.now)
            .max(machine.paused_until);
        let thread = &mut process.threads[stage.get_thread_index()];
        if matches!(*thread, ThreadState::WaitingUntil(time) if start_time < time) {
            *thread = ThreadState::WaitingUntil(start_time);
            let address = StageAddress {
                machine: machine_id,
                process_number: machine.process_number,
                stage,
            };
            self.events
                .push_event(start_time, Event::StageStart(address));
        }
    }

    fn run_step(
        &mut self,
        machine_id: NodeId,
        stage: Stage,
        work: &mut Work,
    ) -> anyhow::Result<Vec<StageOutput>> {
        let machine = &mut self.machines[machine_id];
        let now = machine.read_clocks(self.now);
        let process = machine.process.as_mut().expect("its thread exists");
        let was_ready = process.ordering.is_ready();
        let outputs = process.run_step(stage, now, (&mut self.network, machine_id), work)?;
        if process.ordering.is_ready() != was_ready {
            let status = process.ordering.get_status(now);
            if status.is_ready && machine.state_damage_process_number < Some(machine.process_number)
            {
                machine.state_damage_process_number = None;
            }
            self.invariants.check_readiness(machine_id, &status);
        }
        Ok(outputs)
    }

    /// Checks what can be checked only before another step changes the disk.
    fn check_step(&mut self, machine: NodeId, outputs: &[StageOutput], sync_count: u64) {
        for output in outputs {
            match output {
                StageOutput::Wal(persisted) => {
                    let messages = [persisted.get_messages(), persisted.get_suspects()].concat();
                    if messages.is_empty() {
                        continue;
                    }
                    let disk = &self.machines[machine].disk;
                    if sync_count == 0 || disk.has_unsynced_writes(WAL_PATH.as_ref()) {
                        let message = "signatures were released with unsynced WAL writes";
                        let kind = ViolationKind::SignatureBeforeSync;
                        self.invariants.add_violation(kind, machine, message);
                    }
                    self.probe_voting_record(machine, &messages);
                }
                StageOutput::Ordering(OrderingAction::Wal(command)) => {
                    if let Some(height) = command.get_truncation_height() {
                        self.coverage.count_path("wal_truncation");
                        self.invariants.check_truncation(machine, height);
                    }
                }
                _ => {}
            }
        }
    }

    fn draw_latency(&mut self, machine: NodeId, stage: Stage, sync_count: u64) -> Duration {
        let machine = &self.machines[machine];
        let mut limit = machine.stage_latencies[stage.get_index()];
        limit += machine.sync_latency * sync_count as u32;
        if self.random.draw_bool(PREEMPTION_PROBABILITY) {
            limit *= PREEMPTION_FACTOR;
        }
        MIN_STEP_LATENCY + self.random.draw_duration(limit)
    }

    /// Ends the process on `machine`. That is a violation unless an injected fault explains `error`.
    fn handle_fatal_error(&mut self, machine: NodeId, error: &anyhow::Error) {
        tracing::info!(%error, "exiting");
        let mut crash = Crash::Kill;
        if self.machines[machine].disk.has_crashed() {
            self.coverage.count_path("crash_at_disk_operation");
            crash = self.machines[machine].scheduled_crash;
        } else if self.machines[machine].has_disk_error {
            self.coverage.count_path("exit_on_disk_error");
            self.repair_disk(machine);
        } else {
            let kind = ViolationKind::UnexpectedExit;
            self.invariants
                .add_violation(kind, machine, format_args!("{error:#}"));
        }
        self.crash_replica(machine, crash);
    }
}
