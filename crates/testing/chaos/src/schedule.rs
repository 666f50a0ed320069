//! `faults.csv`: `offset_ms,action,target,argument`. `docs/testing.md` describes the actions.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use heronfield_byzantine::ByzantineBehavior;
use heronfield_formats::table::{Cell, Column, TableError, TableReader};
use heronfield_protocol::RulesVersion;

use super::changes::Change;
use super::damage::Damage;
use crate::faulty_replica::DiskFault;

const COLUMNS: [Column; 4] = [
    Column::new_required("offset_ms"),
    Column::new_required("action"),
    Column::new_required("target"),
    Column::new_optional("argument"),
];

/// One row of a schedule.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// The time since the load started. Time spent in [`Action::WaitReady`] does not count.
    pub offset: Duration,
    /// What happens.
    pub action: Action,
    /// To which replicas it happens.
    pub target: Target,
}

/// The replicas that an action applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The replica with this index.
    Index(usize),
    /// The leader of the highest view that any replica has reported.
    Leader,
    /// The replica that leads the view after that one.
    NextLeader,
    /// A replica without a fault that is as far as possible from leading.
    Follower,
    /// The last target resolved.
    Previous,
    /// Every replica.
    All,
}

/// A fault, or the end of one. An action that is already in effect does nothing.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// SIGKILL. Unsynced data stays in the page cache.
    Kill,
    /// SIGTERM.
    Stop,
    /// Starts the process again.
    Start,
    /// Kills the process and undoes each unsynced change with this probability, or a random one.
    PowerLoss(Option<f64>),
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Silently blocks all traffic (`true`), or restores it.
    SetIsolated(bool),
    /// Delays every frame that the replica sends.
    SetSendDelay(Duration),
    /// Confines the process to one core beside this many busy threads, or ends that.
    SetCpuLimit(Option<u8>),
    /// Empties the data directory of a replica that is down.
    WipeDisk,
    /// Copies the data directory of a replica that is down.
    SaveDisk,
    /// Replaces the data directory of a replica that is down with the last copy.
    RestoreDisk,
    /// Damages one non-empty file whose path within the data directory contains the pattern.
    DamageFile(Damage, String),
    /// Starts or ends a fault of the disk. [`DiskFault::Crash`] is followed by a power loss.
    SetDiskFault(Option<DiskFault>),
    /// Sets the wall clock this many seconds ahead of the true time.
    SetClockOffset(i32),
    /// Starts or ends a Byzantine behavior.
    SetBehavior(Option<ByzantineBehavior>),
    /// Corrupts balances in memory. The replica counts as faulty until [`Action::WaitReady`].
    Diverge,
    /// Kills the replicas and runs a lossless view reset on them. They stay down.
    ResetView,
    /// Queues a change by the operators.
    Change(Change),
    /// Suspends the schedule until every change has ended, and the replica is ready and has voted again.
    WaitReady,
}

impl Action {
    /// Parses the columns `action` and `argument`.
    pub fn parse_columns(name: &str, argument: &str) -> Result<Self> {
        let pattern = argument.to_owned();
        let set_disk_fault = |fault| Self::SetDiskFault(Some(fault));
        let parse_delay = || {
            let delay = argument.parse().map(Duration::from_millis);
            delay.with_context(|| format!("{name} needs a delay in milliseconds"))
        };
        Ok(match (name, argument) {
            ("kill", "") => Self::Kill,
            ("stop", "") => Self::Stop,
            ("start", "") => Self::Start,
            ("power_loss", "") => Self::PowerLoss(None),
            ("power_loss", "drop") => Self::PowerLoss(Some(1.0)),
            ("power_loss", "tear") => Self::PowerLoss(Some(0.5)),
            ("pause", "") => Self::Pause,
            ("resume", "") => Self::Resume,
            ("isolate", "") => Self::SetIsolated(true),
            ("heal", "") => Self::SetIsolated(false),
            ("delay_sends", _) => Self::SetSendDelay(parse_delay()?),
            ("limit_cpu", "") => Self::SetCpuLimit(None),
            ("limit_cpu", _) => Self::SetCpuLimit(Some(
                argument
                    .parse()
                    .context("limit_cpu needs a count of busy threads up to 255")?,
            )),
            ("wipe_disk", "") => Self::WipeDisk,
            ("save_disk", "") => Self::SaveDisk,
            ("restore_disk", "") => Self::RestoreDisk,
            ("flip_bit", _) => Self::DamageFile(Damage::FlipBit, pattern),
            ("truncate_file", _) => Self::DamageFile(Damage::Truncate, pattern),
            ("fail_read", _) => Self::DamageFile(Damage::FailRead, pattern),
            ("remove_file", _) => Self::DamageFile(Damage::Remove, pattern),
            ("power_loss_at", _) => set_disk_fault(DiskFault::Crash(pattern)),
            ("fail_sync", _) => set_disk_fault(DiskFault::FailSync(pattern)),
            ("hold_sync", _) => set_disk_fault(DiskFault::HoldSync(pattern)),
            ("slow_sync", _) => set_disk_fault(DiskFault::SlowSync(parse_delay()?)),
            ("fill_disk", "") => set_disk_fault(DiskFault::Full),
            ("repair_disk", "") => Self::SetDiskFault(None),
            ("lie", "") => Self::SetBehavior(None),
            ("lie", _) => Self::SetBehavior(Some(
                argument.parse().map_err(|text: String| anyhow!(text))?,
            )),
            ("set_clock", _) => Self::SetClockOffset(
                argument
                    .parse()
                    .context("set_clock needs an offset in seconds")?,
            ),
            ("diverge", "") => Self::Diverge,
            ("reset_view", "") => Self::ResetView,
            ("replace", "") => Self::Change(Change::Replace),
            ("rotate_keys", "") => Self::Change(Change::RotateKeys),
            ("upgrade", _) => Self::Change(Change::Upgrade(locate_program(argument)?)),
            ("activate_rules", _) => Self::Change(Change::ActivateRules(RulesVersion(
                argument
                    .parse()
                    .context("activate_rules needs a rules version")?,
            ))),
            ("wait_ready", "") => Self::WaitReady,
            _ => bail!("there is no action={name:?} with argument={argument:?}"),
        })
    }

    /// Returns whether the action ends a fault of a running replica.
    pub fn is_repair(&self) -> bool {
        matches!(
            self,
            Self::Resume
                | Self::SetIsolated(false)
                | Self::SetSendDelay(Duration::ZERO)
                | Self::SetCpuLimit(None)
                | Self::SetDiskFault(None)
                | Self::SetBehavior(None)
                | Self::SetClockOffset(0)
        )
    }

    /// Returns whether the action works only on the testkit's replica binary.
    pub fn needs_wrapped_replica(&self) -> bool {
        matches!(
            self,
            Self::PowerLoss(_)
                | Self::Diverge
                | Self::SetClockOffset(_)
                | Self::SetIsolated(true)
                | Self::SetSendDelay(_)
                | Self::SetCpuLimit(Some(_))
                | Self::SetDiskFault(Some(_))
                | Self::SetBehavior(Some(_))
        )
    }
}

/// Returns the executable at the path `argument`. A name without a directory is that of one beside the testkit.
fn locate_program(argument: &str) -> Result<PathBuf> {
    ensure!(!argument.is_empty(), "upgrade needs an executable");
    Ok(match argument.contains(std::path::is_separator) {
        true => std::path::absolute(argument)?,
        false => std::env::current_exe()?.with_file_name(argument),
    })
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text {
            "leader" => Self::Leader,
            "next_leader" => Self::NextLeader,
            "follower" => Self::Follower,
            "previous" => Self::Previous,
            "all" => Self::All,
            _ => Self::Index(text.parse().ok().with_context(|| {
                format!("target={text:?} is not an index, leader, next_leader, follower, previous or all")
            })?),
        })
    }
}

/// Reads a schedule for `replica_count` replicas, and checks every row before anything runs.
pub fn read_schedule(
    path: &Path,
    replica_count: usize,
    is_shipped_binary: bool,
) -> Result<Vec<Fault>> {
    let read_rows = || -> Result<Vec<Fault>> {
        let mut reader = TableReader::open_test_input(path, COLUMNS)?;
        let mut faults = Vec::new();
        while let Some(cells) = reader.read_row()? {
            faults.push(parse_fault(cells, replica_count, is_shipped_binary)?);
        }
        Ok(faults)
    };
    let mut faults = read_rows().with_context(|| path.display().to_string())?;
    faults.sort_by_key(|fault| fault.offset);
    let first_target = faults.first().map(|fault| fault.target);
    ensure!(
        first_target != Some(Target::Previous),
        "{}: the first target cannot be previous",
        path.display()
    );
    Ok(faults)
}

fn parse_fault(
    [offset, action_cell, target_cell, argument]: [Cell<'_>; 4],
    replica_count: usize,
    is_shipped_binary: bool,
) -> Result<Fault, TableError> {
    // File names in a data directory, which an argument may match, are in lower case too.
    let to_lowercase = |cell: Cell<'_>| cell.text.to_ascii_lowercase();
    let name = to_lowercase(action_cell);
    let argument = match name.as_str() {
        "upgrade" => argument.text.to_string(),
        _ => to_lowercase(argument),
    };
    let action = Action::parse_columns(&name, &argument)
        .map_err(|error| action_cell.create_bare_error(error.to_string()))?;
    if is_shipped_binary && action.needs_wrapped_replica() {
        return Err(action_cell.create_error("is not possible with --shipped-binary"));
    }
    let target = Target::from_str(&to_lowercase(target_cell))
        .map_err(|error| target_cell.create_bare_error(error.to_string()))?;
    if let Target::Index(index) = target
        && index >= replica_count
    {
        let reason = format!("target={index} is not below replica_count={replica_count}");
        return Err(target_cell.create_bare_error(reason));
    }
    Ok(Fault {
        offset: Duration::from_millis(offset.parse_u64()?),
        action,
        target,
    })
}
