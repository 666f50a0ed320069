//! `view-reset`: the three offline steps that resume commits after more than f lost voting records.

mod last_reset;
mod report;
pub(crate) mod saved_approvals;
mod split_state;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use heronfield_admin::view_reset::{
    Plan, Report, ReportedRestrictions, ResetApproval, ResetError, StoppedReplica,
};
use heronfield_admin::{ReplicaFiles, ResetBase, SplitState, withdraw_checkpoint};
use heronfield_consensus_stage::WalStage;
use heronfield_console::Output;
use heronfield_console::json_file::{create_json_file, read_json_file};
use heronfield_files::Access;
use heronfield_formats::time::format_time;
use heronfield_membership::fetch_committee;
use heronfield_protocol::{
    Committee, Genesis, ReplicaIndex, SigningKey, StableCertificate, Statement, Timestamp,
};
use heronfield_replica::{ReplicaConfig, open_data_directory};
use heronfield_storage::{DataDirectory, OsFileSystem};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::report::{
    ReportArguments, find_source_backup, locate_source_backup, read_inventory, write_report,
};
use self::split_state::{
    StatePart, copy_missing_files, find_complete_state, install_complete_state,
};
use crate::backup::restore_backup;
use crate::replica::locate_replica_files;

/// The subcommands of `view-reset`, in the order of the procedure.
#[derive(Debug, Subcommand)]
pub enum ViewResetCommand {
    /// Write what survives on this stopped replica, for the other operators; it holds banks' requests
    ///
    /// An observer or a retired replica also writes a backup of its state to FILE.state.
    #[command(
        after_help = "Example:\n  heronfield view-reset report --config replica.toml --output report-2.bin"
    )]
    Report(ReportArguments),
    /// Show what a reset from these reports keeps; changes nothing
    #[command(
        after_help = "Example:\n  heronfield view-reset plan report-*.bin --config replica.toml"
    )]
    Plan(PlanArguments),
    /// Sign the plan of these reports; the replica cannot start again until a reset is applied
    #[command(
        after_help = "Example:\n  heronfield view-reset approve report-*.bin --config replica.toml --output approval-2.json"
    )]
    Approve {
        /// The inputs of the plan.
        #[command(flatten)]
        arguments: PlanArguments,
        /// Approve even though the plan may drop saved transfers
        #[arg(long)]
        accept_loss: bool,
        /// The file to create
        #[arg(long = "output", value_name = "FILE")]
        approval_file: PathBuf,
    },
    /// Enter the view that 2f+1 approvals open; then start the replica
    #[command(
        after_help = "Example:\n  heronfield view-reset apply approval-*.json --config replica.toml"
    )]
    Apply {
        /// The approvals
        #[arg(value_name = "APPROVAL", required = true)]
        approval_files: Vec<PathBuf>,
        /// Apply even though fewer than f+1 replicas with an intact voting record approved a lossless plan
        #[arg(long)]
        accept_loss: bool,
        /// The replica's replica.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

/// The arguments of `view-reset plan`, which `view-reset approve` shares.
#[derive(Debug, Args)]
pub struct PlanArguments {
    /// The report of every replica that has one; all operators must use the same
    #[arg(value_name = "REPORT", required = true)]
    report_files: Vec<PathBuf>,
    /// The replica's replica.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The number of this reset, if an earlier one was abandoned or is forgotten [default: the next]
    #[arg(long, value_name = "NUMBER")]
    reset_number: Option<u32>,
}

impl ViewResetCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        output.print_fields(&match self {
            Self::Report(arguments) => write_report(arguments)?,
            Self::Plan(arguments) => {
                let (plan, reports) = arguments.derive_plan()?;
                describe_plan(&plan, &reports)
            }
            Self::Approve {
                arguments,
                accept_loss,
                approval_file,
            } => approve_plan(&arguments, accept_loss, &approval_file)?,
            Self::Apply {
                approval_files,
                accept_loss,
                config,
            } => apply_approvals(&approval_files, accept_loss, &config)?,
        })
    }
}

/// The content of an approval's file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalFile {
    #[serde(flatten)]
    approval: ResetApproval,
    /// Whether the approver's state and log do not reach the plan's checkpoint. A replica that has
    /// not approved may be emptied, so one approver must reach it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    lacks_checkpoint: bool,
    /// What the approver holds of a state that no single replica has intact.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    state_part: Option<StatePart>,
}

/// A stopped replica whose data directory stays locked.
struct LockedReplica {
    index: ReplicaIndex,
    replica: StoppedReplica,
    tls_key: SigningKey,
    _directory: DataDirectory,
}

impl LockedReplica {
    fn open_replica(config_path: &Path) -> Result<Self> {
        let config = ReplicaConfig::read_file(config_path)?;
        let genesis = Genesis::read_file(&config.genesis_file)?;
        let keys = config.load_keys(&genesis)?;
        let committee = config.read_committee(&genesis);
        committee.get_rules_version().require_support()?;
        ensure!(
            keys.committee.get_epoch() == committee.get_epoch(),
            "these keys have retired, so they only report in a view reset of epoch {}",
            committee.get_epoch()
        );
        ensure!(
            !keys.index.is_observer(),
            "an observer only reports in a view reset"
        );
        let directory = open_data_directory(&OsFileSystem, &config, &committee)?;
        let mut wal = WalStage::open_log(
            Arc::new(OsFileSystem),
            &directory.get_wal_path(),
            config.wal.build_config(),
            &committee,
        )?;
        // The next append ends the use of the logged blocks, which may be the only way to the sealed state.
        let stored_epoch = locate_replica_files(config_path)?
            .read_stored_committee()?
            .get_epoch();
        let seal = committee
            .find_committee(stored_epoch.get_next())
            .and_then(Committee::get_opening_seal);
        ensure!(
            wal.1
                .entry
                .blocks
                .iter()
                .all(|full| Some(full.block.get_ref()) != seal.map(|seal| seal.block)),
            "this replica has yet to store the state that ends epoch {stored_epoch}; run it until `status` shows the next \
             epoch on it, and report again"
        );
        wal.1.enter_epoch(&committee, keys.index)?;
        Ok(Self {
            index: keys.index,
            replica: StoppedReplica::new(committee, keys.index, keys.consensus_key, wal),
            tls_key: keys.tls_key,
            _directory: directory,
        })
    }
}

impl PlanArguments {
    /// Returns the plan and the reports from which it is derived.
    fn derive_plan(&self) -> Result<(Plan, Vec<Report>)> {
        let ReplicaFiles {
            genesis, committee, ..
        } = locate_replica_files(&self.config)?;
        let read_report = |path| anyhow::Ok(Report::verify_report(&fs::read(path)?, &committee)?);
        let reports = self.report_files.iter().map(|path| {
            read_report(path).with_context(|| format!("cannot use report {}", path.display()))
        });
        let (reports, clock) = (
            reports.collect::<Result<Vec<_>>>()?,
            Timestamp::read_clock(),
        );
        let plan = Plan::derive_plan(&genesis, &committee, &reports, self.reset_number, clock)?;
        require_usable_sources(&plan, &reports, &committee)?;
        if !plan.omitted_restrictions.is_empty() {
            tracing::warn!(
                "the reset does not impose the {} omitted_restrictions; check that none is needed",
                plan.omitted_restrictions.len()
            );
        }
        for (index, _) in committee.list_participants() {
            let is_reported = reports.iter().any(|report| report.index == index);
            if index.is_observer() && !is_reported && !plan.is_lossless {
                tracing::warn!(
                    "observer {index} has not reported, and may hold transfers that the plan drops"
                );
            }
        }
        Ok((plan, reports))
    }
}

/// The plan skips a state of which a file is intact in no report. For a source of an earlier epoch, that may drop much.
fn require_usable_sources(plan: &Plan, reports: &[Report], committee: &Committee) -> Result<()> {
    let kept_state = plan.get_kept_state();
    for report in reports.iter().filter(|report| !report.is_voter()) {
        let Some(certificate) = report.inventory.get_certificate() else {
            continue;
        };
        let state = certificate.statement;
        ensure!(
            state.get_epoch() == committee.get_epoch()
                || (state.get_epoch(), state.get_position())
                    <= (kept_state.get_epoch(), kept_state.get_position()),
            "source {} has checkpoint={} of epoch {}, which is newer than the plan's but damaged; replace the file that \
             its `report` names with a copy from another replica or a backup, or move its `state/checkpoint` away \
             to give up that state, and report again there",
            report.index,
            state.number,
            state.get_epoch()
        );
    }
    Ok(())
}

fn approve_plan(arguments: &PlanArguments, accepts_loss: bool, path: &Path) -> Result<Value> {
    let (plan, reports) = arguments.derive_plan()?;
    ensure!(
        plan.is_lossless || accepts_loss,
        "the plan {} transfers that were saved after {}: {} reports have an intact voting record; \
         add more reports, or pass --accept-loss",
        if plan.dropped_height.is_some() {
            "drops"
        } else {
            "may drop"
        },
        format_time(plan.last_timestamp),
        plan.intact_record_count
    );
    let mut locked = LockedReplica::open_replica(&arguments.config)?;
    let files = locate_replica_files(&arguments.config)?;
    require_newest_epoch(&arguments.config, &files.committee, &locked.tls_key)?;
    let complete_count = reports
        .iter()
        .filter(|report| report.has_saved_approvals)
        .count();
    let quorum_size = files.committee.get_quorum_size();
    ensure!(
        plan.is_lossless || complete_count >= quorum_size,
        "the plan may undo revocations and suspensions: {complete_count} reports have their operator's saved \
         approvals, {quorum_size} are required; report again with --restrictions"
    );
    let (inventory, loadable) = read_inventory(&files)?;
    let index = locked.index;
    let own_report = reports
        .iter()
        .find(|report| report.is_voter() && report.index == index)
        .ok_or(ResetError::MissingOwnReport(index))?;
    let get_statement = |stored: &StableCertificate| stored.statement;
    let stored = loadable.and(inventory.get_certificate()).map(get_statement);
    // An earlier `approve` may have restored the state of a source, or completed a split one.
    let is_reported = |report: &Report| report.stored.as_ref().map(get_statement) == stored;
    let split_checkpoint = plan
        .split_state
        .as_ref()
        .and_then(SplitState::get_checkpoint);
    // It has also withdrawn a state of an earlier epoch, on which a plan relies only if `holds_checkpoint`.
    let is_withdrawn = stored.is_none()
        && inventory
            .get_certificate()
            .map(get_statement)
            .is_some_and(|state| {
                own_report.stored.as_ref().map(get_statement) == Some(state)
                    && files.committee.to_own_checkpoint(state).is_none()
            });
    ensure!(
        is_reported(own_report)
            || is_withdrawn
            || stored.is_some() && (reports.iter().any(is_reported) || stored == split_checkpoint),
        "the state of replica {index} has changed since its report; all must use a new report of it"
    );
    let own_checkpoint = loadable.and_then(|stored| files.committee.to_own_checkpoint(stored));
    let mut holds_checkpoint = match plan.earlier_state {
        Some(state) => loadable.is_some_and(|stored| stored.state_root == state.state_root),
        None => own_checkpoint.is_some_and(|checkpoint| {
            own_report.has_chain(checkpoint.block, plan.checkpoint.block)
        }),
    };
    if !holds_checkpoint
        && let Some(backup) = find_source_backup(&plan, &reports, &arguments.report_files, &files)?
    {
        // The restore takes the lock itself.
        drop(locked);
        restore_backup(&backup, &files, &arguments.config)?;
        (locked, holds_checkpoint) = (LockedReplica::open_replica(&arguments.config)?, true);
    }
    // Running replicas exchange the files of a split state only if it is of their epoch.
    let is_exchanged =
        split_checkpoint.is_some_and(|state| state.get_epoch() == files.committee.get_epoch());
    if let Some(state) = plan.split_state.as_ref().filter(|_| !holds_checkpoint) {
        for path in &arguments.report_files {
            let source = locate_source_backup(path, &files);
            if source.directory.exists() {
                copy_missing_files(state, &source, &files)?;
            }
        }
        holds_checkpoint = !is_exchanged && install_complete_state(state, &files)?;
    }
    if let Some(state) = plan.earlier_state {
        ensure!(
            holds_checkpoint,
            "no state of epoch {} has survived, so each approver needs the plan's checkpoint={} of epoch {}; restore a \
             backup of one of its checkpoint_holders, or if is_state_split, put the REPORT.state or a backup of each \
             as REPORT.state beside its report, and approve again",
            files.committee.get_epoch(),
            state.number,
            state.get_epoch()
        );
    }
    let state_part = plan
        .split_state
        .as_ref()
        .filter(|_| is_exchanged)
        .map(|state| StatePart::verify_files(state, &files))
        .transpose()?;
    let approval = locked.replica.approve_plan(&plan)?;
    if own_checkpoint.is_none() && !holds_checkpoint {
        // Its checkpoint may be beyond the plan, and recovering replicas would wait for its files.
        withdraw_checkpoint(&OsFileSystem, &files.get_state_path())?;
    }
    if let Some(state) = plan.earlier_state {
        let base = ResetBase {
            state_root: state.state_root,
            epoch_fingerprint: files.committee.get_fingerprint(),
            reset_digest: plan.reset_block.digest,
        };
        base.write_file(&OsFileSystem, &files.get_state_path())?;
    }
    let content = ApprovalFile {
        approval,
        lacks_checkpoint: !holds_checkpoint,
        state_part,
    };
    create_json_file(path, Access::Private, &content)?;
    Ok(describe_plan(&plan, &reports))
}

/// Fails if a running replica proves that the epoch of `committee` has ended, as this one cannot know after losing its
/// proofs. The proof is not saved: a lossy reset may have to drop it, and then the operators stop that replica.
fn require_newest_epoch(
    config_path: &Path,
    committee: &Committee,
    tls_key: &SigningKey,
) -> Result<()> {
    let locations = ReplicaConfig::read_file(config_path)?.list_locations();
    let newest = fetch_committee(committee, &locations, tls_key);
    let (epoch, newest_epoch) = (committee.get_epoch(), newest.get_epoch());
    ensure!(
        newest_epoch == epoch,
        "a running replica proves that epoch {epoch} has ended, so resetting it could fork the ledger; \
         if epoch {newest_epoch} needs a reset, copy that replica's epochs.json beside the keys and report again"
    );
    Ok(())
}

fn apply_approvals(paths: &[PathBuf], accepts_loss: bool, config_path: &Path) -> Result<Value> {
    let files = paths.iter().map(|path| read_json_file(path));
    let files: Vec<ApprovalFile> = files.collect::<Result<_>>()?;
    let locked = LockedReplica::open_replica(config_path)?;
    // Too few approvals have an error of their own.
    let signers: BTreeSet<_> = files.iter().map(|file| file.approval.signer).collect();
    let replica_files = locate_replica_files(config_path)?;
    let quorum_size = replica_files.committee.get_quorum_size();
    let parts = Vec::from_iter(files.iter().filter_map(|file| file.state_part.as_ref()));
    let has_holder = files.iter().any(|file| !file.lacks_checkpoint);
    let split_state = match has_holder {
        true => None,
        false => find_complete_state(&parts, &replica_files)?,
    };
    ensure!(
        signers.len() < quorum_size || has_holder || split_state.is_some(),
        "no approver holds the state from which the plan starts, and together they lack a file of it; \
         add the approval of another of its \
         checkpoint_holders, or approve again with the REPORT.state of such an observer or retired replica beside \
         its report, or approve a plan without their reports and with a higher --reset-number"
    );
    let approvals = Vec::from_iter(files.into_iter().map(|file| file.approval));
    let (state_path, reset_digest) = (replica_files.get_state_path(), approvals[0].block.digest);
    let view = locked.replica.apply_approvals(approvals, accepts_loss)?;
    ResetBase::remove_unless_applied(&OsFileSystem, &state_path, reset_digest)?;
    // A read-only directory must not prevent the recovery.
    if let Err(error) = last_reset::save_number(config_path, &replica_files.committee, view) {
        tracing::warn!(
            "reset_number is not saved, so a later reset may need --reset-number: {error:#}"
        );
    }
    if let Some(state) = split_state {
        // With the same target and its roots, each replica serves its part while it loads.
        state.sync_intact_files()?;
        state.install_checkpoint()?;
    }
    Ok(json!({ "view": view }))
}

fn describe_plan(plan: &Plan, reports: &[Report]) -> Value {
    let is_holder = |report: &&Report| match &plan.split_state {
        Some(state) => state.has_part_in(&report.inventory),
        None => report.has_state(&plan.get_kept_state()),
    };
    let holders = BTreeSet::from_iter(reports.iter().filter(is_holder).map(|report| report.index));
    json!({
        "fingerprint": plan.reset_block.digest,
        "reset_number": plan.reset_block.view.get_reset_number(),
        "checkpoint": plan.get_kept_state().number,
        "checkpoint_epoch": plan.get_kept_state().get_epoch(),
        "checkpoint_holders": holders,
        "is_state_split": plan.split_state.is_some(),
        "last_height": plan.last_block.height,
        "last_timestamp": format_time(plan.last_timestamp).to_string(),
        "last_sequence": plan.last_sequence,
        "intact_record_count": plan.intact_record_count,
        "dropped_height": plan.dropped_height,
        "is_lossless": plan.is_lossless,
        "restrictions": describe_restrictions(&plan.restrictions),
        "omitted_restrictions": describe_restrictions(&plan.omitted_restrictions),
    })
}

fn describe_restrictions(restrictions: &ReportedRestrictions) -> Vec<Value> {
    Vec::from_iter(restrictions.iter().map(|(restriction, reporters)| {
        let mut fields = json!(restriction);
        fields["reporters"] = json!(reporters);
        fields
    }))
}
