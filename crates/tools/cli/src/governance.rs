//! `governance`: one operator proposes, 2f+1 approve, and any of them submits.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use heronfield_client::{BankConfig, Client, WriteId};
use heronfield_console::json_file::{create_json_file, read_json_file};
use heronfield_console::parsers::parse_seconds;
use heronfield_console::{Output, UnknownOutcome};
use heronfield_files::Access;
use heronfield_formats::governance::{
    Action, ApprovedWrite, ProposalFile, bind_proposal, build_approved_write, is_operator,
};
use heronfield_formats::time::format_time;
use heronfield_membership::{
    OutageAllowance, check_next_voters, read_saved_committee, update_committee,
};
use heronfield_protocol::{
    Approval, BankId, Committee, Genesis, GovernanceAction, IdImport, Proposal, Timestamp,
};
use heronfield_signer::Signer;
use pollster::block_on;
use serde_json::json;

use crate::bank::{ConnectionOptions, execute_write};
use crate::replica::locate_replica_files;
use crate::view_reset::saved_approvals::save_approval;

/// The longest that `approve` waits for the `created_at` of a proposal.
const MAX_PROPOSAL_LEAD: Duration = Duration::from_secs(60);

/// What an operator accepts from a change of the replicas or the rules.
#[derive(Clone, Copy, Debug, Args)]
pub struct OutageOptions {
    /// Proceed although this many replicas, at most f, lack the rules to activate or do not answer, or are new and have not voted
    #[arg(long = "max-stopped", value_name = "COUNT", default_value_t = 0)]
    max_stopped_count: usize,
    /// Change the replicas although commits stop until 2f+1 of the next voters are ready
    #[arg(long)]
    accept_outage: bool,
    /// Change the replicas although fewer than f+1 of the next voters hold some history of the leaving ones
    #[arg(long)]
    accept_stranded_history: bool,
}

impl From<OutageOptions> for OutageAllowance {
    fn from(options: OutageOptions) -> Self {
        Self {
            max_stopped_count: options.max_stopped_count,
            accepts_outage: options.accept_outage,
            accepts_stranded_history: options.accept_stranded_history,
        }
    }
}

/// The subcommands of `governance`.
#[derive(Debug, Subcommand)]
pub enum GovernanceCommand {
    /// Write a proposal for the operators to approve; needs no key
    #[command(
        after_help = "Example:\n  heronfield governance propose fund.json fund --account 1 --amount 5000 --currency EUR"
    )]
    Propose {
        /// The file to create
        #[arg(value_name = "PROPOSAL")]
        proposal_file: PathBuf,
        /// How long the approvals can be submitted
        #[arg(long, value_name = "SECONDS", default_value = "604800", value_parser = parse_seconds)]
        valid_for: Duration,
        /// What the operators are to do.
        #[command(subcommand)]
        action: Action,
    },
    /// Sign a proposal with the operator key; only a change of the replicas or the rules needs the network
    #[command(
        after_help = "Example:\n  heronfield governance approve fund.json --config operator.toml --output approval-2.json"
    )]
    Approve {
        /// The proposal, which you should read first
        #[arg(value_name = "PROPOSAL")]
        proposal_file: PathBuf,
        /// The operator's operator.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The file to create
        #[arg(long = "output", value_name = "FILE")]
        approval_file: PathBuf,
        /// For import-ids: the replica that must hold the index [default: replica.toml beside --config]
        #[arg(long, value_name = "FILE")]
        replica_config: Option<PathBuf>,
        /// Approve without asking the voters or reading the id index; check `status` or `archive index-ids` elsewhere first, and copy its epochs.json beside the key
        #[arg(long, conflicts_with = "OutageOptions")]
        offline: bool,
        /// The harm that the approval accepts.
        #[command(flatten)]
        outage: OutageOptions,
    },
    /// Enact a proposal that 2f+1 operators have approved; safe to repeat
    #[command(
        after_help = "Example:\n  heronfield governance submit fund.json approval-*.json --config operator.toml"
    )]
    Submit {
        /// The proposal
        #[arg(value_name = "PROPOSAL")]
        proposal_file: PathBuf,
        /// The approvals
        #[arg(value_name = "APPROVAL", required = true)]
        approval_files: Vec<PathBuf>,
        /// The harm that the submission accepts.
        #[command(flatten)]
        outage: OutageOptions,
        /// An operator's connection.
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

impl GovernanceCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Propose {
                proposal_file,
                valid_for,
                action,
            } => {
                let WriteId { id, created_at } = WriteId::generate_unique();
                let [created_at, expires_at] = [created_at, created_at.saturating_add(valid_for)]
                    .map(|time| format_time(time).to_string());
                let file = ProposalFile {
                    id,
                    created_at,
                    expires_at,
                    action,
                };
                file.parse_proposal()?;
                create_json_file(&proposal_file, Access::Private, &file)?;
                output.print_fields(&json!(file))
            }
            Self::Approve {
                proposal_file,
                config,
                approval_file,
                replica_config,
                offline,
                outage,
            } => {
                let file: ProposalFile = read_json_file(&proposal_file)?;
                let proposal = file.parse_proposal()?;
                if let GovernanceAction::ImportIds(import) = proposal.action
                    && (!offline || replica_config.is_some())
                {
                    let path = replica_config.unwrap_or(config.with_file_name("replica.toml"));
                    check_import(import, &path)?;
                }
                let approval = sign_approval(&file, &config, (!offline).then_some(outage.into()))?;
                create_json_file(&approval_file, Access::Private, &approval)?;
                save_approval(&config, &file, &approval);
                output.print_fields(&json!(file))
            }
            Self::Submit {
                proposal_file,
                approval_files,
                outage,
                connection,
            } => {
                let file: ProposalFile = read_json_file(&proposal_file)?;
                let (proposal, config_path) = (file.parse_proposal()?, connection.config.clone());
                let connection = connection.open_connection()?;
                ensure!(
                    connection.client.get_bank_id() == BankId::OPERATORS,
                    "--config must be an operator.toml"
                );
                let approvals = read_approvals(&approval_files)?;
                let committee = connection.client.fetch_current_committee();
                file.verify_possession(&committee)?;
                let approved = check_submission(
                    &connection.client,
                    &proposal,
                    &approvals,
                    &committee,
                    outage,
                )?;
                for (_, approval) in &approvals {
                    save_approval(&config_path, &file, approval);
                }
                let Proposal { id, created_at, .. } = proposal;
                execute_write(
                    &connection,
                    WriteId { id, created_at },
                    approved.write.command,
                    output,
                )?;
                let result = connection.client.wait_for_epoch(&approved.proposal);
                result.map_err(|timeout| anyhow::Error::msg(UnknownOutcome(timeout.to_string())))
            }
        }
    }
}

/// Returns the write to send. No refusal is final before the ledger has answered that it does not know the proposal.
fn check_submission(
    client: &Client,
    proposal: &Proposal,
    approvals: &[(String, Approval)],
    committee: &Committee,
    outage: OutageOptions,
) -> Result<ApprovedWrite> {
    let (approved, refusal) = match build_approved_write(proposal, approvals.to_vec(), committee) {
        Err(error) => (None, anyhow::Error::from(error)),
        Ok(mut approved) => match approved.refusal.take() {
            Some(error) => (Some(approved), error.into()),
            None => match client.check_proposal(&approved.proposal, outage.into()) {
                Ok(()) => return Ok(approved),
                Err(error) => (Some(approved), error.into()),
            },
        },
    };
    let id = proposal.id;
    match (block_on(client.find_proposal_result(proposal)), approved) {
        (Ok(None), _) => Err(refusal),
        (Ok(Some(_)), Some(approved)) => Ok(approved),
        (Ok(Some(result)), None) => Err(refusal.context(format!(
            "nothing was sent, but an earlier submission of id {id} has the result {result}"
        ))),
        (Err(error), _) => Err(refusal.context(UnknownOutcome(format!(
            "an earlier submission of id {id} may have been applied, and its look-up has failed: {error}"
        )))),
    }
}

/// The approval of a change attests that its voters could commit in the present epoch, unless `allowance` is `None`.
fn sign_approval(
    file: &ProposalFile,
    config_path: &Path,
    allowance: Option<OutageAllowance>,
) -> Result<Approval> {
    let proposal = file.parse_proposal()?;
    let config = BankConfig::load_file(config_path)?;
    let (genesis, key) = (
        Genesis::read_file(&config.genesis_file)?,
        Signer::open_file(&config.key_file)?,
    );
    let mut committee = read_saved_committee(&config.key_file, &genesis.build_committee());
    let allowance =
        allowance.filter(|_| matches!(proposal.action, GovernanceAction::ChangeReplicas(_)));
    if allowance.is_some()
        || !is_operator(&committee, key.get_public_key())
        || file.verify_possession(&committee).is_err()
    {
        committee = update_committee(&committee, &config.list_locations(), &key, &config.key_file)?;
    }
    ensure!(
        is_operator(&committee, key.get_public_key()),
        "{} is not an operator's key",
        config.key_file.display()
    );
    file.verify_possession(&committee)?;
    wait_for_creation_time(&proposal)?;
    let proposal = bind_proposal(&proposal, &committee);
    if let Some(allowance) = allowance {
        check_next_voters(
            &proposal,
            &committee,
            &config.list_locations(),
            &key,
            allowance,
        )
        .context("nothing was approved")?;
    }
    Ok(Approval {
        public_key: key.get_public_key(),
        signature: key.sign_message(&proposal.build_message(committee.get_cluster_id()))?,
    })
}

/// A lossy view reset refuses the grants of permissions that are dated before its reports. So that this covers all that
/// it may have dropped, none is approved before its `created_at`.
fn wait_for_creation_time(proposal: &Proposal) -> Result<()> {
    if proposal.action.may_grant_permission() {
        let lead = proposal.created_at.duration_since(Timestamp::read_clock());
        ensure!(
            lead <= MAX_PROPOSAL_LEAD,
            "nothing was approved: created_at={} is {} s ahead of this machine's clock; correct the clock, or propose again",
            format_time(proposal.created_at),
            lead.as_secs()
        );
        std::thread::sleep(lead);
    }
    Ok(())
}

/// Returns each approval with its path.
fn read_approvals(paths: &[PathBuf]) -> Result<Vec<(String, Approval)>> {
    paths
        .iter()
        .map(|path| Ok((path.display().to_string(), read_json_file(path)?)))
        .collect()
}

/// Fails unless the replica with `config_path` can load the index of `import`, and supply it to the others.
fn check_import(import: IdImport, config_path: &Path) -> Result<()> {
    ensure!(
        config_path.exists(),
        "{} does not exist; away from the replica's machine, compare first_segment={}, end_segment={} and root={} \
         with what `archive index-ids` has printed there, and pass --offline",
        config_path.display(),
        import.first_segment,
        import.end_segment,
        import.root
    );
    let state = locate_replica_files(config_path)?.read_archive_state()?;
    state.transfer_import_files()?;
    state.check_import(import)
}
