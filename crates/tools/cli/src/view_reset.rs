//! `view-reset`: the three offline steps that resume commits after more than f lost voting records.

mod last_reset;
pub(crate) mod saved_approvals;
mod split_state;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use heronfield_admin::view_reset::{
    Plan, Report, ReportedRestrictions, ResetApproval, RestrictingWrite, StoppedReplica,
};
use heronfield_admin::{ReplicaFiles, StateInventory, withdraw_checkpoint};
use heronfield_consensus_stage::WalStage;
use heronfield_console::Output;
use heronfield_console::json_file::{create_json_file, read_json_file};
use heronfield_console::progress::start_spinner;
use heronfield_files::{Access, create_file};
use heronfield_formats::time::format_time;
use heronfield_membership::fetch_committee;
use heronfield_protocol::{Checkpoint, Committee, Genesis, ReplicaIndex, SigningKey, Timestamp};
use heronfield_replica::{ReplicaConfig, open_data_directory};
use heronfield_storage::{DataDirectory, FileSystem, OsFileSystem};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::split_state::{StatePart, find_complete_state};
use crate::replica::locate_replica_files;

/// The most stored records with a restriction that a report includes.
const MAX_REPORTED_WRITE_COUNT: usize = 100_000;

/// The subcommands of `view-reset`, in the order of the procedure.
#[derive(Debug, Subcommand)]
pub enum ViewResetCommand {
    /// Write what survives on this stopped replica, for the other operators; it holds banks' requests
    #[command(
        after_help = "Example:\n  heronfield view-reset report --config replica.toml --output report-2.bin"
    )]
    Report {
        /// The replica's replica.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The file to create
        #[arg(long = "output", value_name = "FILE")]
        report_file: PathBuf,
        /// A copy of the directory `restrictions` beside the operator's operator.toml, or an empty one if
        /// there is none [default: that directory, if operator.toml is beside replica.toml]
        #[arg(long = "restrictions", value_name = "DIR")]
        restriction_directory: Option<PathBuf>,
    },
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
            Self::Report {
                config,
                report_file,
                restriction_directory,
            } => write_report(&config, &report_file, restriction_directory)?,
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
            "these keys have retired, and take no part in a view reset of epoch {}",
            committee.get_epoch()
        );
        ensure!(
            !keys.index.is_observer(),
            "an observer takes no part in a view reset"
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

fn write_report(
    config_path: &Path,
    report_path: &Path,
    restriction_directory: Option<PathBuf>,
) -> Result<Value> {
    // Checked first, because a new report makes the earlier one unusable.
    ensure!(!report_path.exists(), "{} exists", report_path.display());
    let files = locate_replica_files(config_path)?;
    let approvals = saved_approvals::read_approvals(restriction_directory, config_path)?;
    let last_reset_number = last_reset::read_number(config_path, &files.committee)?;
    let locked = LockedReplica::open_replica(config_path)?;
    let (inventory, loadable) = read_inventory(&files)?;
    let stored = loadable.and(inventory.get_certificate().cloned());
    let mut report = locked.replica.create_report(stored, rand::random())?;
    report.restricting_writes = read_restricting_writes(&files, &inventory)?;
    report.last_reset_number = last_reset_number;
    report.has_saved_approvals = approvals.is_some();
    report
        .restricting_writes
        .extend(approvals.into_iter().flatten());
    report.inventory = inventory;
    let contents = report.sign_report(&files.committee, &locked.tls_key);
    create_file(report_path, Access::Private, contents)
        .with_context(|| format!("cannot create {}", report_path.display()))?;
    Ok(json!({
        "index": report.index,
        "is_record_intact": report.is_record_intact,
        "checkpoint": report.stored.map(|stored| stored.statement.number),
        "block_count": report.blocks.len(),
    }))
}

fn read_restricting_writes(
    files: &ReplicaFiles,
    inventory: &StateInventory,
) -> Result<Vec<RestrictingWrite>> {
    let _spinner = start_spinner("Searching the history for restrictions");
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    Ok(inventory.select_records(
        &file_system,
        &files.genesis,
        &files.get_state_path(),
        MAX_REPORTED_WRITE_COUNT,
        RestrictingWrite::from_record,
    )?)
}

/// Returns the intact files, and the stored checkpoint if the replica can load it without a peer.
fn read_inventory(files: &ReplicaFiles) -> Result<(StateInventory, Option<Checkpoint>)> {
    let _spinner = start_spinner("Verifying the state");
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    let (genesis, committee, path) = (&files.genesis, &files.committee, files.get_state_path());
    let inventory = StateInventory::read_directory(&file_system, genesis, committee, &path)
        .with_context(|| format!("state in {}", files.directory.display()))?;
    let loadable = inventory
        .find_loadable_checkpoint(genesis, committee)
        .inspect_err(|name| {
            tracing::warn!(
                "{} is missing or does not match the certificate; the reset can start from this \
             replica's state only if another report has that file",
                path.join(name).display()
            )
        });
    // The reset starts from a state of the present epoch.
    let checkpoint = loadable.ok().flatten();
    Ok((
        inventory,
        checkpoint.and_then(|checkpoint| committee.to_own_checkpoint(checkpoint)),
    ))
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
        if !plan.omitted_restrictions.is_empty() {
            tracing::warn!(
                "the reset does not impose the {} omitted_restrictions; check that none is needed",
                plan.omitted_restrictions.len()
            );
        }
        Ok((plan, reports))
    }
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
    let locked = LockedReplica::open_replica(&arguments.config)?;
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
    let own_report = reports.iter().find(|report| report.index == locked.index);
    if let Some(report) = own_report {
        let certificate = loadable.and(inventory.get_certificate());
        ensure!(
            report.stored.as_ref().map(|stored| stored.statement)
                == certificate.map(|stored| stored.statement),
            "the state of replica {} has changed since its report; all must use a new report of it",
            locked.index
        );
    }
    let state_part = plan
        .split_state
        .as_ref()
        .map(|state| StatePart::verify_files(state, &files))
        .transpose()?;
    let approval = locked.replica.approve_plan(&plan)?;
    if loadable.is_none() {
        // Its checkpoint may be beyond the plan, and recovering replicas would wait for its files.
        withdraw_checkpoint(&OsFileSystem, &files.get_state_path())?;
    }
    let holds_checkpoint = own_report
        .zip(loadable)
        .is_some_and(|(report, checkpoint)| {
            report.has_chain(checkpoint.block, plan.checkpoint.block)
        });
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
         checkpoint_holders, or approve a plan without their reports and with a higher --reset-number"
    );
    let approvals = files.into_iter().map(|file| file.approval).collect();
    let view = locked.replica.apply_approvals(approvals, accepts_loss)?;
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
        None => report.stored.as_ref().is_some_and(|stored| {
            // The start of an epoch has the root of the sealed state.
            let is_sealed = stored.statement.get_epoch() < plan.checkpoint.get_epoch();
            stored.statement == plan.checkpoint
                || is_sealed && stored.statement.state_root == plan.checkpoint.state_root
        }),
    };
    let holders = BTreeSet::from_iter(reports.iter().filter(is_holder).map(|report| report.index));
    json!({
        "fingerprint": plan.reset_block.digest,
        "reset_number": plan.reset_block.view.get_reset_number(),
        "checkpoint": plan.checkpoint.number,
        "checkpoint_holders": holders,
        "is_state_split": plan.split_state.is_some(),
        "last_height": plan.last_block.height,
        "last_timestamp": format_time(plan.last_timestamp).to_string(),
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
