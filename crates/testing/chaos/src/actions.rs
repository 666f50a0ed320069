//! Applies the actions of a schedule to a [`ChaosCluster`].

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use heronfield_byzantine::ByzantineBehavior;
use heronfield_checker::ViolationKind;
use heronfield_protocol::SigningKey;
use heronfield_setup::cluster::Signal;
use rand::RngExt;

use super::cluster::{ChaosCluster, ProcessState};
use super::damage::{Damage, clear_directory, copy_directory, damage_file};
use super::schedule::{Action, Target};
use crate::faulty_replica::{DiskFault, FaultSettings, apply_power_loss};

/// The probabilities of losing an unsynced change, from which an unspecified power loss draws one.
const LOSS_PROBABILITIES: [f64; 4] = [1.0, 1.0, 0.5, 0.05];

impl ChaosCluster {
    /// Applies `action` to the replicas that `target` names, and returns their indexes.
    pub fn apply_action(&mut self, action: &Action, target: Target) -> Result<Vec<usize>> {
        self.observe_replicas()?;
        let indexes = self.resolve_target(target)?;
        // A random schedule ends each episode with every kind of repair, whether needed or not.
        if target != Target::All || !action.is_repair() {
            tracing::info!(
                "{action:?} on replicas {indexes:?} in view {}",
                self.get_view()
            );
        }
        match action {
            Action::WaitReady => {
                self.wait_until(Duration::MAX, |cluster| !cluster.has_pending_change())?;
                self.wait_until_voting(&indexes)?
            }
            Action::Change(change) => self.queue_change(change, &indexes),
            // No replica may outlive the others by the time that it takes to reap a process.
            Action::Kill | Action::PowerLoss(_) | Action::ResetView => indexes
                .iter()
                .for_each(|&index| self.send_signal(index, Signal::KILL)),
            _ => {}
        }
        for &index in &indexes {
            self.apply_to_replica(action, index)
                .with_context(|| format!("cannot apply {action:?} to replica {index}"))?;
        }
        if *action == Action::ResetView {
            // The outage begins before the commands run.
            self.observe_replicas()?;
            self.reset_view(&indexes)?;
        }
        self.observe_replicas()?;
        Ok(indexes)
    }

    /// Ends every fault, starts every replica that is down, and waits until all of them vote.
    pub fn restore_replicas(&mut self) -> Result<()> {
        for index in 0..self.replicas.len() {
            self.change_settings(index, |settings| *settings = FaultSettings::default())?;
        }
        for action in [Action::Resume, Action::Start, Action::WaitReady] {
            self.apply_action(&action, Target::All)?;
        }
        Ok(())
    }

    pub(super) fn apply_to_replica(&mut self, action: &Action, index: usize) -> Result<()> {
        match (action, self.replicas[index].process) {
            (Action::Kill | Action::ResetView, _) => self.kill_replica(index)?,
            (Action::PowerLoss(loss_probability), _) => {
                self.kill_replica(index)?;
                self.lose_unsynced_changes(index, *loss_probability)?;
            }
            (Action::Stop, ProcessState::Running | ProcessState::Paused) => {
                self.send_signal(index, Signal::TERM);
                self.send_signal(index, Signal::CONT);
                self.set_process_state(index, ProcessState::Stopping);
            }
            (Action::Pause, ProcessState::Running) => {
                self.send_signal(index, Signal::STOP);
                self.set_process_state(index, ProcessState::Paused);
            }
            (Action::Resume, ProcessState::Paused) => {
                self.send_signal(index, Signal::CONT);
                self.set_process_state(index, ProcessState::Running);
            }
            (Action::Stop | Action::Pause | Action::Resume | Action::Change(_), _) => {}
            (Action::Diverge | Action::WaitReady, _) => {
                self.change_settings(index, |settings| {
                    settings.is_diverged = *action == Action::Diverge
                })?;
            }
            (Action::Start, _) => self.start_replica(index)?,
            (Action::SetIsolated(is_isolated), _) => {
                self.change_settings(index, |settings| settings.is_isolated = *is_isolated)?;
            }
            (Action::SetSendDelay(delay), _) => {
                self.change_settings(index, |settings| settings.send_delay = *delay)?;
            }
            (Action::SetCpuLimit(count), _) => {
                self.change_settings(index, |settings| settings.busy_thread_count = *count)?;
            }
            (Action::SetBehavior(behavior), _) => {
                self.replicas[index].is_byzantine |= behavior.is_some_and(is_signed_behavior);
                self.update_byzantine_keys(index)?;
                self.replicas[index].has_flooded |= *behavior == Some(ByzantineBehavior::Flood);
                self.change_settings(index, |settings| settings.behavior = *behavior)?;
            }
            (Action::SetClockOffset(offset_s), _) => {
                if *offset_s > 0 {
                    self.observations
                        .clock_advanced_at
                        .get_or_insert_with(Instant::now);
                }
                self.change_settings(index, |settings| settings.clock_offset_s = *offset_s)?;
            }
            (Action::SetDiskFault(fault), _) => {
                self.change_settings(index, |settings| settings.disk_fault = fault.clone())?;
            }
            (Action::SaveDisk, _) => {
                self.require_down(index)?;
                copy_directory(
                    &self.directory.get_data_directory(index),
                    &self.get_saved_disk_path(index),
                )?;
            }
            (Action::WipeDisk, _) => self.replace_disk(index, None)?,
            (Action::RestoreDisk, _) => {
                self.replace_disk(index, Some(self.get_saved_disk_path(index)))?
            }
            (Action::DamageFile(damage, pattern), _) => {
                self.damage_disk(index, *damage, pattern)?
            }
        }
        Ok(())
    }

    /// Exempts the consensus key on the machine of replica `index` from P3, if that machine is Byzantine.
    pub(super) fn update_byzantine_keys(&mut self, index: usize) -> Result<()> {
        if self.replicas[index].is_byzantine {
            let key = SigningKey::read_file(&self.read_config(index)?.consensus_key_file)?;
            self.byzantine_keys.insert(key.get_public_key());
            self.get_message_log()
                .write_byzantine_keys(&self.byzantine_keys)?;
        }
        Ok(())
    }

    fn send_signal(&mut self, index: usize, signal: Signal) {
        // This fails only for a process that has exited, which the next observation reports.
        let _ = self.processes.send_signal(index, signal);
    }

    fn kill_replica(&mut self, index: usize) -> Result<()> {
        if !self.is_down(index) {
            self.send_signal(index, Signal::KILL);
            self.processes.wait_for_exit(index, self.recovery_timeout)?;
            self.set_process_state(index, ProcessState::Down);
        }
        Ok(())
    }

    fn start_replica(&mut self, index: usize) -> Result<()> {
        self.wait_until_stopped(index)?;
        if self.replicas[index].may_exit {
            // A process that has just hit its disk fault would exit after this action.
            self.kill_replica(index)?;
        }
        if self.is_down(index) {
            let replica = &mut self.replicas[index];
            replica.may_exit = is_fatal(&replica.settings);
            replica.may_lose_record = replica.is_disk_damaged;
            replica.is_key_unusable = replica.has_flooded;
            replica.started_at = Some(Instant::now());
            self.processes.start_replica(index)?;
            self.set_process_state(index, ProcessState::Running);
        }
        Ok(())
    }

    fn wait_until_stopped(&mut self, index: usize) -> Result<()> {
        let timeout = self.recovery_timeout;
        if !self.wait_until(timeout, |cluster| {
            cluster.replicas[index].process != ProcessState::Stopping
        })? {
            let message =
                format_args!("replica {index} did not exit within {timeout:?} of SIGTERM");
            self.observations
                .violations
                .add_violation(ViolationKind::NotRecovered, message);
            self.kill_replica(index)?;
        }
        Ok(())
    }

    fn require_down(&mut self, index: usize) -> Result<()> {
        self.wait_until_stopped(index)?;
        ensure!(self.is_down(index), "the replica must be down");
        Ok(())
    }

    pub(super) fn change_settings(
        &mut self,
        index: usize,
        change: impl FnOnce(&mut FaultSettings),
    ) -> Result<()> {
        let path = self.get_harness_paths(index).settings_file;
        let replica = &mut self.replicas[index];
        let old_settings = replica.settings.clone();
        change(&mut replica.settings);
        replica.may_exit |= is_fatal(&replica.settings);
        if replica.settings != old_settings {
            replica.settings.write_file(&path)?;
        }
        Ok(())
    }

    pub(super) fn lose_unsynced_changes(
        &mut self,
        index: usize,
        loss_probability: Option<f64>,
    ) -> Result<()> {
        let drawn_probability =
            LOSS_PROBABILITIES[self.random.random_range(0..LOSS_PROBABILITIES.len())];
        let journal_directory = self.get_harness_paths(index).journal_directory;
        apply_power_loss(
            &journal_directory,
            loss_probability.unwrap_or(drawn_probability),
            &mut self.random,
        )
        .with_context(|| format!("cannot undo the changes in {}", journal_directory.display()))
    }

    fn get_saved_disk_path(&self, index: usize) -> PathBuf {
        self.directory
            .get_replica_directory(index)
            .join("saved-data")
    }

    /// Replaces the data directory with a copy of `source`, or with an empty one.
    fn replace_disk(&mut self, index: usize, source: Option<PathBuf>) -> Result<()> {
        self.require_down(index)?;
        let data_directory = self.directory.get_data_directory(index);
        match source {
            Some(source) => {
                ensure!(source.is_dir(), "no save_disk precedes restore_disk");
                copy_directory(&source, &data_directory)?;
            }
            None => clear_directory(&data_directory)?,
        }
        self.replicas[index].is_disk_damaged = true;
        Ok(clear_directory(
            &self.get_harness_paths(index).journal_directory,
        )?)
    }

    fn damage_disk(&mut self, index: usize, damage: Damage, pattern: &str) -> Result<()> {
        if self.is_down(index) {
            // The kernel writes back in time, and a later power loss must not undo the damage.
            clear_directory(&self.get_harness_paths(index).journal_directory)?;
        }
        let data_directory = self.directory.get_data_directory(index);
        let path = damage_file(&data_directory, damage, pattern, &mut self.random)?;
        tracing::info!("damaged {path:?} of replica {index}");
        self.replicas[index].is_disk_damaged |= path.is_some();
        Ok(())
    }
}

fn is_fatal(settings: &FaultSettings) -> bool {
    matches!(
        settings.disk_fault,
        Some(DiskFault::Crash(_) | DiskFault::FailSync(_) | DiskFault::Full)
    )
}

/// Returns whether `behavior` uses the consensus key. P3 still binds a replica with another behavior.
fn is_signed_behavior(behavior: ByzantineBehavior) -> bool {
    use ByzantineBehavior::*;
    match behavior {
        PrivateChains | Equivocate | AlternateChains | WrongCheckpoint | Flood | RevertChain
        | InvalidProposal | EvictCommitVotes | AccuseLeader | ProvokeSuspects
        | UnderstateReports | ForkReports | FutureReports | ReportUnservedBlocks
        | SelectReports => true,
        WrongReply
        | BadState
        | Censor
        | IgnoreBanks
        | WithholdRelays
        | InflateCredit
        | WithholdVotes
        | HideCertificates
        | SlowLeader
        | Silent
        | WithholdCheckpoints
        | UnderstateHandshake
        | HideProposals
        | Replay
        | InvalidSignatures
        | InvalidRequestSignatures
        | Corrupt
        | AlternatePrepares
        | FutureAncestors
        | OverstateDelays
        | SkewRoundTrips
        | FloodLanes
        | ThrottleLanes
        | BurstLanes
        | ThrottleLargeBanks
        | PadLoad
        | FloodFiller
        | ReplayRequests
        | WithholdDirectReplies
        | DenyLeadership
        | ClaimLeadership
        | RepeatFetches
        | WithholdProposals => false,
    }
}
