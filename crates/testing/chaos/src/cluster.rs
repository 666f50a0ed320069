//! The replica processes of a chaos run, and what the harness observes of them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use heronfield_checker::{MessageLog, ViolationKind, Violations};
use heronfield_protocol::status::Phase;
use heronfield_protocol::{Committee, Genesis, PublicKey, ReplicaStatus, View};
use heronfield_setup::cluster::{ClusterDirectory, ReplicaProcesses, Signal};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::Serialize;

use super::changes::ChangeQueue;
use super::flood::{Flood, FloodWrite};
use super::monitor::Monitor;
use super::operators::ProposalOutcome;
use super::run::ChaosSetup;
use super::schedule::Target;
use crate::faulty_replica::{DiskFault, FaultSettings, HarnessPaths};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
const RECORD_LOST_ALARM: &str = "voting_record_lost";
/// P5 holds while a round trip plus a sync take up to 400 ms, so delays up to these are not faults.
pub(super) const MAX_HEALTHY_SEND_DELAY: Duration = Duration::from_millis(150);
pub(super) const MAX_HEALTHY_SYNC_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ProcessState {
    #[default]
    Down,
    Running,
    Paused,
    /// SIGTERM was sent.
    Stopping,
}

#[derive(Debug, Default)]
pub(super) struct ReplicaState {
    pub process: ProcessState,
    pub settings: FaultSettings,
    /// Whether this process has had a disk fault that may end it.
    pub may_exit: bool,
    /// Whether its synced data was changed, and no process started since has become ready.
    pub is_disk_damaged: bool,
    /// Whether this process started from a damaged disk.
    pub may_lose_record: bool,
    /// Whether this machine was told to sign Byzantine messages.
    pub is_byzantine: bool,
    /// Whether it has signed votes for far future views.
    pub has_flooded: bool,
    /// Whether it has started since then. Its peers show it those votes, so it may never vote again.
    pub is_key_unusable: bool,
    /// When the process started, until it is ready.
    pub started_at: Option<Instant>,
    /// The count of committed operations in its latest status.
    pub operation_count: Option<u64>,
}

/// One restart that ended with the replica ready.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Recovery {
    /// The replica.
    pub index: usize,
    /// The time from the start of the process to the first status that reported it ready.
    pub ready_after_ms: u64,
}

/// What the harness has observed since the load started.
#[derive(Debug, Default)]
pub(super) struct Observations {
    pub recoveries: Vec<Recovery>,
    /// The times in which more than f replicas were faulty.
    pub outages: Vec<Range<Instant>>,
    /// The time, the replica and the value of each new count of committed operations.
    pub operation_counts: Vec<(Instant, usize, u64)>,
    pub highest_view: u64,
    /// A view reset counts as one, however many view numbers it skips.
    pub view_change_count: u64,
    pub highest_height: u64,
    /// When a replica's clock was first set ahead.
    pub clock_advanced_at: Option<Instant>,
    /// The proposals that the ledger has answered, with the time of each submission.
    pub proposals: Vec<(Range<Instant>, ProposalOutcome)>,
    pub flood_writes: Vec<FloodWrite>,
    pub violations: Violations,
}

/// A running test network into which faults can be injected.
pub struct ChaosCluster {
    pub(super) directory: ClusterDirectory,
    pub(super) processes: ReplicaProcesses,
    pub(super) replicas: Vec<ReplicaState>,
    pub(super) random: StdRng,
    pub(super) byzantine_keys: BTreeSet<PublicKey>,
    /// The newest committee that a replica is known to have stored.
    pub(super) committee: Committee,
    pub(super) changes: ChangeQueue,
    pub(super) observations: Observations,
    pub(super) recovery_timeout: Duration,
    pub(super) monitor: Monitor,
    is_interrupted: Arc<AtomicBool>,
    previous_indexes: Vec<usize>,
    is_in_outage: bool,
}

impl ChaosCluster {
    /// Prepares to run the replicas of `setup`. Starts none.
    pub(super) fn new(setup: &ChaosSetup) -> Result<Self> {
        let directory = setup.directory.clone();
        let committee = Genesis::read_file(&directory.get_genesis_path())?.build_committee();
        let cluster = Self {
            processes: ReplicaProcesses::new(directory.clone(), &setup.program),
            replicas: (0..directory.count_replicas())
                .map(|_| ReplicaState::default())
                .collect(),
            monitor: Monitor::start_polling(&directory, &committee)?,
            random: StdRng::seed_from_u64(setup.load.seed),
            byzantine_keys: BTreeSet::new(),
            committee,
            changes: ChangeQueue::default(),
            observations: Observations::default(),
            recovery_timeout: setup.recovery_timeout,
            is_interrupted: setup.is_interrupted.clone(),
            previous_indexes: Vec::new(),
            is_in_outage: false,
            directory,
        };
        cluster
            .get_message_log()
            .create_directory(&cluster.directory.get_genesis_path())?;
        Ok(cluster)
    }

    /// Returns the paths of the test network.
    pub fn get_directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Adds the writes of `flood` to the history, as calls without an answer.
    pub fn record_flood_writes(&mut self, flood: &Flood) {
        self.observations.flood_writes.extend(&flood.writes);
    }

    /// Returns the signed messages that the replicas have received so far.
    pub fn get_message_log(&self) -> MessageLog {
        MessageLog::new(self.get_harness_paths(0).message_directory)
    }

    /// Returns the newest committee that a replica is known to have stored.
    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    /// Returns the consensus keys that were set to sign Byzantine messages.
    pub fn get_byzantine_keys(&self) -> &BTreeSet<PublicKey> {
        &self.byzantine_keys
    }

    /// Returns the latest status of replica `index` since the last fault that affected it.
    pub fn get_status(&self, index: usize) -> Option<ReplicaStatus> {
        self.monitor.get_status(index)
    }

    /// Returns whether replica `index` has no process.
    pub fn is_down(&self, index: usize) -> bool {
        self.replicas[index].process == ProcessState::Down
    }

    /// Returns the id of the most recent process of replica `index`.
    pub fn get_process_id(&self, index: usize) -> Option<u32> {
        self.processes.get_process_id(index)
    }

    /// Returns the highest committed height that any replica has reported.
    pub fn get_height(&self) -> u64 {
        self.observations.highest_height
    }

    /// Returns the highest view that any replica has reported.
    pub fn get_view(&self) -> u64 {
        self.observations.highest_view
    }

    /// Returns the indexes of the replicas that `target` names now.
    pub fn resolve_target(&mut self, target: Target) -> Result<Vec<usize>> {
        let replica_count = self.replicas.len();
        let leader = (self.get_view() % replica_count as u64) as usize;
        self.previous_indexes = match target {
            Target::Index(index) => vec![index],
            Target::Leader => vec![leader],
            Target::NextLeader => vec![(leader + 1) % replica_count],
            Target::Follower => {
                let mut followers = (1..replica_count)
                    .rev()
                    .map(|distance| (leader + distance) % replica_count);
                vec![
                    followers
                        .find(|index| !self.is_faulty(*index))
                        .context("every follower is faulty")?,
                ]
            }
            Target::Previous => self.previous_indexes.clone(),
            Target::All => (0..replica_count).collect(),
        };
        Ok(self.previous_indexes.clone())
    }

    /// Keeps observing the replicas until `condition` holds, and returns whether it did in time.
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool> {
        let start = Instant::now();
        loop {
            ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted");
            self.observe_replicas()?;
            self.advance_changes()?;
            if condition(self) {
                return Ok(true);
            }
            let remaining = timeout.saturating_sub(start.elapsed());
            if remaining.is_zero() {
                return Ok(false);
            }
            thread::sleep(remaining.min(POLL_INTERVAL));
        }
    }

    /// Keeps observing the replicas for `duration`.
    pub fn wait_for(&mut self, duration: Duration) -> Result<()> {
        self.wait_until(duration, |_| false).map(drop)
    }

    /// Waits until each of `indexes` is ready and has voted for a block that is not yet committed.
    /// A timeout is recorded as a violation and returned as an error.
    pub fn wait_until_voting(&mut self, indexes: &[usize]) -> Result<()> {
        let mut indexes = indexes.to_vec();
        indexes.retain(|&index| !self.replicas[index].is_key_unusable);
        let height = self.get_height();
        for &index in &indexes {
            self.reset_status(index);
        }
        let is_voting = |cluster: &Self, index: usize| {
            cluster
                .get_status(index)
                .is_some_and(|status| status.is_ready && status.voted_height.0 > height)
        };
        let mut failed_indexes = indexes.clone();
        self.wait_until(self.recovery_timeout, |cluster| {
            failed_indexes = indexes
                .iter()
                .copied()
                .filter(|&index| !is_voting(cluster, index))
                .collect();
            failed_indexes.iter().all(|&index| cluster.is_down(index))
        })?;
        for &index in &failed_indexes {
            let (process, status) = (self.replicas[index].process, self.get_status(index));
            let message = format_args!(
                "replica {index} has not voted above height {height}: {process:?}, {status:?}"
            );
            self.observations
                .violations
                .add_violation(ViolationKind::NotRecovered, message);
        }
        ensure!(
            failed_indexes.is_empty(),
            "replicas {failed_indexes:?} did not recover"
        );
        Ok(())
    }

    pub(super) fn get_harness_paths(&self, index: usize) -> HarnessPaths {
        HarnessPaths::new(&self.directory.get_replica_config_path(index))
    }

    pub(super) fn set_process_state(&mut self, index: usize, process: ProcessState) {
        self.replicas[index].process = process;
        self.reset_status(index);
    }

    fn reset_status(&self, index: usize) {
        self.monitor
            .reset_status(index, self.replicas[index].process == ProcessState::Running);
    }

    /// Returns whether replica `index` counts among the f of P5. One with an intact disk stops
    /// counting once it has its state, even if it cannot be ready without the others.
    fn is_faulty(&self, index: usize) -> bool {
        let replica = &self.replicas[index];
        let is_loading = match self.get_status(index) {
            Some(status) => matches!(
                status.progress.phase,
                Phase::Verifying | Phase::Transferring | Phase::Retired
            ),
            None => replica.started_at.is_some(),
        };
        replica.process != ProcessState::Running
            || has_fault(&replica.settings)
            || (replica.is_disk_damaged && replica.started_at.is_some())
            || replica.is_key_unusable
            || is_loading
    }

    /// Reaps exited processes and updates the observations.
    pub(super) fn observe_replicas(&mut self) -> Result<()> {
        for index in 0..self.replicas.len() {
            self.observe_exit(index)?;
            self.observe_status(index);
            // The monitor's own key may have retired, so no status need tell of the epoch of a change.
            let status_epoch = self
                .get_status(index)
                .map(|status| status.height.get_epoch());
            if status_epoch > Some(self.committee.get_epoch())
                || self.observations.proposals.len() > self.committee.get_epoch().0 as usize
            {
                self.follow_epochs(index)?;
            }
        }
        let faulty_count = (0..self.replicas.len())
            .filter(|&index| self.is_faulty(index))
            .count();
        let is_in_outage = faulty_count > self.replicas.len() / 3;
        let (now, outages) = (Instant::now(), &mut self.observations.outages);
        match outages.last_mut() {
            Some(outage) if self.is_in_outage => outage.end = now,
            _ if is_in_outage => outages.push(now..now),
            _ => {}
        }
        self.is_in_outage = is_in_outage;
        Ok(())
    }

    fn observe_status(&mut self, index: usize) {
        let Some(status) = self.get_status(index) else {
            return;
        };
        let previous_view = View(self.observations.highest_view);
        if status.view > previous_view {
            let is_reset = status.view.get_reset_number() > previous_view.get_reset_number();
            self.observations.view_change_count += match is_reset {
                true => 1,
                false => status.view.0 - previous_view.0,
            };
            self.observations.highest_view = status.view.0;
        }
        self.observations.highest_height = self.observations.highest_height.max(status.height.0);
        let replica = &mut self.replicas[index];
        let count = status.committed_operation_count;
        if replica.operation_count.replace(count) != Some(count) {
            self.observations
                .operation_counts
                .push((Instant::now(), index, count));
        }
        if status.alarms.contains_key(RECORD_LOST_ALARM)
            && !replica.is_byzantine
            && !std::mem::replace(&mut replica.may_lose_record, true)
        {
            let message = format_args!(
                "replica {index} lost its voting record, but no synced data was damaged"
            );
            self.observations
                .violations
                .add_violation(ViolationKind::SignatureBeforeSync, message);
        }
        if let Some(started_at) = replica.started_at.take_if(|_| status.is_ready) {
            replica.is_disk_damaged = false;
            let ready_after_ms = started_at.elapsed().as_millis() as u64;
            tracing::info!(
                "replica {index} is ready after {ready_after_ms} ms, in view {}",
                status.view
            );
            self.observations.recoveries.push(Recovery {
                index,
                ready_after_ms,
            });
        }
    }

    fn observe_exit(&mut self, index: usize) -> Result<()> {
        if self.is_down(index) {
            return Ok(());
        }
        let Some(status) = self.processes.get_exit_status(index)? else {
            return Ok(());
        };
        self.follow_epochs(index)?;
        let replica = &self.replicas[index];
        let is_signal = |signal: Signal| status.signal() == Some(signal.as_raw());
        let is_stopped = replica.process == ProcessState::Stopping
            && (status.success() || is_signal(Signal::TERM));
        let is_disk_failure =
            replica.may_exit && (status.code() == Some(1) || is_signal(Signal::KILL));
        let is_crash_point = matches!(replica.settings.disk_fault, Some(DiskFault::Crash(_)));
        let description = self.processes.describe_exit(index, status);
        tracing::info!("{description}");
        let lacks_rules = status.code() == Some(1)
            && description.contains(&format!(
                "activated rules version {}",
                self.committee.get_rules_version()
            ));
        if !is_stopped && !is_disk_failure && !lacks_rules {
            self.observations
                .violations
                .add_violation(ViolationKind::UnexpectedExit, description);
        }
        self.set_process_state(index, ProcessState::Down);
        if is_crash_point {
            self.change_settings(index, |settings| settings.disk_fault = None)?;
            self.lose_unsynced_changes(index, None)?;
        }
        Ok(())
    }
}

/// Returns whether `settings` make a replica faulty, as opposed to distant or slow.
pub(super) fn has_fault(settings: &FaultSettings) -> bool {
    let is_healthy = |fault: &DiskFault| matches!(fault, DiskFault::SlowSync(delay) if *delay <= MAX_HEALTHY_SYNC_DELAY);
    *settings
        != FaultSettings {
            send_delay: settings.send_delay.min(MAX_HEALTHY_SEND_DELAY),
            disk_fault: settings.disk_fault.clone().filter(is_healthy),
            ..FaultSettings::default()
        }
}
