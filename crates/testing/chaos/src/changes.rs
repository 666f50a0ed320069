//! The operators' changes: replacements, key rotations, upgrades and activations.
//!
//! They run one at a time and in order, each once the replica of the one before is ready. The schedule goes on
//! meanwhile, so its faults can hit any step.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, panic, thread};

use anyhow::{Context, Result, ensure};
use heronfield_checker::ViolationKind;
use heronfield_membership::resolve_locations;
use heronfield_protocol::{Genesis, RulesVersion};
use heronfield_replica::ReplicaConfig;
use heronfield_setup::cluster::ClusterDirectory;

use super::cluster::{ChaosCluster, ProcessState, ReplicaState};
use super::command::find_program;
use super::operators::{NEW_DIRECTORY_NAME, Operators, ProposalOutcome};
use super::schedule::Action;

/// What the operators do to one replica, or to the network.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// A new machine, with new keys, a new operator and an empty disk, takes the index.
    Replace,
    /// The replica gets three new keys, and restarts.
    RotateKeys,
    /// The replica restarts with this executable.
    Upgrade(PathBuf),
    /// The rules with this version start.
    ActivateRules(RulesVersion),
}

enum Step {
    /// The operators' commands run.
    Enacting(thread::JoinHandle<Result<Option<ProposalOutcome>>>),
    /// The old process stops.
    Stopping,
    /// The new process is not ready yet.
    Starting,
    /// The new replicas do not hold all that the replaced one does yet.
    HandingOver(thread::JoinHandle<Result<()>>),
}

struct RunningChange {
    change: Change,
    index: usize,
    work_directory: PathBuf,
    started_at: Instant,
    step: Step,
}

/// The changes that have not ended.
#[derive(Default)]
pub(super) struct ChangeQueue {
    waiting: VecDeque<(Change, usize)>,
    running: Option<RunningChange>,
    started_count: usize,
}

impl ChaosCluster {
    /// Returns whether a change is running or waiting.
    pub fn has_pending_change(&self) -> bool {
        self.changes.running.is_some() || !self.changes.waiting.is_empty()
    }

    /// Makes `program` the executable of the later processes of replica `index`.
    pub fn set_program(&mut self, index: usize, program: PathBuf) {
        self.processes.set_program(index, program);
    }

    /// Adds a proposal that was submitted at `invoked_at` to the history. It must change no account.
    pub fn record_proposal(&mut self, invoked_at: Instant, outcome: ProposalOutcome) {
        self.observations
            .proposals
            .push((invoked_at..Instant::now(), outcome));
    }

    pub(super) fn queue_change(&mut self, change: &Change, indexes: &[usize]) {
        let count = match change {
            Change::ActivateRules(_) => 1,
            _ => indexes.len(),
        };
        let changes = indexes[..count]
            .iter()
            .map(|&index| (change.clone(), index));
        self.changes.waiting.extend(changes);
    }

    /// Takes the next step, if that is due. A change that fails or times out is a violation.
    pub(super) fn advance_changes(&mut self) -> Result<()> {
        // While it is taken out, the waits of a step advance nothing.
        let mut changes = std::mem::take(&mut self.changes);
        changes.running = match changes.running.take() {
            Some(running) => {
                let description = format!("{:?} of replica {}", running.change, running.index);
                self.advance_change(running)
                    .with_context(|| description)
                    .inspect_err(|error| {
                        let violations = &mut self.observations.violations;
                        violations
                            .add_violation(ViolationKind::NotRecovered, format_args!("{error:#}"))
                    })?
            }
            None => match changes.waiting.pop_front() {
                Some((change, index)) => {
                    changes.started_count += 1;
                    Some(self.start_change(change, index, changes.started_count)?)
                }
                None => None,
            },
        };
        self.changes = changes;
        Ok(())
    }

    fn start_change(
        &mut self,
        change: Change,
        index: usize,
        number: usize,
    ) -> Result<RunningChange> {
        tracing::info!("starting {change:?} of replica {index}");
        let work_directory = self.directory.get_root().join(format!("change-{number}"));
        fs::create_dir_all(&work_directory)?;
        let config = self.read_config(index)?;
        let locations = resolve_locations(&self.committee, &config.list_locations());
        let addresses = Vec::from_iter(locations.into_iter().map(|location| location.address));
        let (started_at, operators) = (
            Instant::now(),
            self.build_operators(index, &work_directory)?,
        );
        let (kind, is_down) = (change.clone(), self.is_down(index));
        let run_commands = move || match kind {
            Change::Replace => {
                let outcome =
                    operators.enact_new_keys(&choose_address(&addresses[index], number))?;
                operators.join_network(&addresses).map(|()| Some(outcome))
            }
            Change::RotateKeys => {
                let outcome = operators.enact_new_keys(&addresses[index])?;
                operators.fetch_proof().map(|()| Some(outcome))
            }
            Change::Upgrade(_) if is_down => Ok(None),
            Change::Upgrade(_) => operators
                .wait_until_stoppable(&operators.directory.get_replica_config_path(index))
                .map(|()| None),
            Change::ActivateRules(version) => operators.activate_rules(version).map(Some),
        };
        let step = Step::Enacting(thread::spawn(run_commands));
        Ok(RunningChange {
            change,
            index,
            work_directory,
            started_at,
            step,
        })
    }

    fn build_operators(&self, index: usize, work_directory: &Path) -> Result<Operators> {
        Ok(Operators {
            program: find_program(true)?,
            directory: ClusterDirectory::new(std::path::absolute(self.directory.get_root())?),
            work_directory: work_directory.to_owned(),
            committee: self.committee.clone(),
            index,
            deadline: Instant::now() + self.recovery_timeout,
        })
    }

    /// Returns `running` unless it has ended.
    fn advance_change(&mut self, mut running: RunningChange) -> Result<Option<RunningChange>> {
        let index = running.index;
        running.step = match running.step {
            Step::Enacting(thread) if thread.is_finished() => {
                let outcome = join_commands(thread)?;
                if let Some(outcome) = outcome {
                    self.record_proposal(running.started_at, outcome);
                }
                if matches!(running.change, Change::ActivateRules(_)) {
                    return Ok(None);
                }
                Step::Stopping
            }
            step @ Step::Enacting(_) => return Ok(Some(RunningChange { step, ..running })),
            Step::Stopping if self.is_down(index) => {
                self.restart_changed_replica(&running.change, index, &running.work_directory)?;
                Step::Starting
            }
            Step::Stopping => {
                if self.replicas[index].process != ProcessState::Stopping {
                    self.apply_to_replica(&Action::Stop, index)?;
                }
                Step::Stopping
            }
            Step::Starting if self.replicas[index].started_at.is_some() => Step::Starting,
            Step::Starting if running.change == Change::Replace => {
                let operators = self.build_operators(index, &running.work_directory)?;
                let config_path = std::path::absolute(get_old_directory(&running.work_directory))?
                    .join("replica.toml");
                Step::HandingOver(thread::spawn(move || {
                    operators.wait_until_stoppable(&config_path)
                }))
            }
            Step::Starting => return Ok(None),
            Step::HandingOver(thread) if thread.is_finished() => {
                return join_commands(thread).map(|()| None);
            }
            step @ Step::HandingOver(_) => return Ok(Some(RunningChange { step, ..running })),
        };
        let timeout = 2 * self.recovery_timeout;
        ensure!(
            running.started_at.elapsed() < timeout,
            "the replica is not ready after {timeout:?}"
        );
        Ok(Some(running))
    }

    fn restart_changed_replica(
        &mut self,
        change: &Change,
        index: usize,
        work_directory: &Path,
    ) -> Result<()> {
        let (directory, new_directory) = (
            self.directory.get_replica_directory(index),
            work_directory.join(NEW_DIRECTORY_NAME),
        );
        match change {
            Change::Replace => {
                // The test network's delays and sizes apply to the new machine too.
                let config_path = self.directory.get_replica_config_path(index);
                let listen_address =
                    ReplicaConfig::read_file(&new_directory.join("replica.toml"))?.listen_address;
                let mut config: toml::Table = fs::read_to_string(&config_path)?.parse()?;
                config.insert("listen_address".into(), listen_address.into());
                fs::write(new_directory.join("replica.toml"), config.to_string())?;
                for name in ["operator.toml", "replica.log"] {
                    fs::copy(directory.join(name), new_directory.join(name))?;
                }
                fs::rename(&directory, get_old_directory(work_directory))?;
                fs::rename(new_directory, &directory)?;
                self.replicas[index] = ReplicaState::default();
            }
            Change::RotateKeys => {
                for name in [
                    "consensus.key",
                    "tls.key",
                    "operator.key",
                    "descriptor.json",
                ] {
                    fs::rename(new_directory.join(name), directory.join(name))?;
                }
            }
            Change::Upgrade(program) => self.set_program(index, program.clone()),
            Change::ActivateRules(_) => unreachable!("an activation restarts no replica"),
        }
        self.update_byzantine_keys(index)?;
        self.apply_to_replica(&Action::Start, index)?;
        // It has no state, so it counts among the f faults until it is ready.
        self.replicas[index].is_disk_damaged |= *change == Change::Replace;
        Ok(())
    }

    pub(super) fn read_config(&self, index: usize) -> Result<ReplicaConfig> {
        Ok(ReplicaConfig::read_file(
            &self.directory.get_replica_config_path(index),
        )?)
    }

    /// Adopts the proofs that replica `index` has stored.
    pub(super) fn follow_epochs(&mut self, index: usize) -> Result<()> {
        let config = self.read_config(index)?;
        let committee = config.read_committee(&Genesis::read_file(&config.genesis_file)?);
        if committee.get_epoch() > self.committee.get_epoch() {
            tracing::info!("epoch {} has begun", committee.get_epoch());
            self.get_message_log().write_committee(&committee)?;
            self.monitor.set_committee(&committee);
            self.committee = committee;
        }
        Ok(())
    }
}

fn join_commands<T>(thread: thread::JoinHandle<T>) -> T {
    thread
        .join()
        .unwrap_or_else(|payload| panic::resume_unwind(payload))
}

/// Returns where the directory of a replaced replica goes. Its relative paths need the same depth.
fn get_old_directory(work_directory: &Path) -> PathBuf {
    work_directory.with_extension("old")
}

/// Returns the address of the machine that replaces the one at `old_address` in the change `number`. Linux serves all
/// of 127.0.0.0/8, so there a loopback address changes without taking another port.
fn choose_address(old_address: &str, number: usize) -> String {
    match old_address.parse() {
        Ok(SocketAddr::V4(address)) if cfg!(target_os = "linux") && address.ip().is_loopback() => {
            let [high_byte, low_byte] = (number as u16).to_be_bytes();
            format!(
                "{}:{}",
                Ipv4Addr::new(127, 1, high_byte, low_byte),
                address.port()
            )
        }
        _ => old_address.to_owned(),
    }
}
