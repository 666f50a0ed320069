//! An operator's approvals of restrictions, saved beside its `operator.toml`.
//!
//! They outlast the replicas' disks. Each enacted proposal has 2f+1 of them, so any 2f+1 operators hold f+1.
//! The operator that submits a proposal saves all of them, which allows for lost files.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use heronfield_admin::view_reset::RestrictingWrite;
use heronfield_console::json_file::{create_json_file, read_json_file};
use heronfield_files::{Access, create_private_directories};
use heronfield_formats::governance::ProposalFile;
use heronfield_protocol::{Approval, BankId, Restriction};

const DIRECTORY_NAME: &str = "restrictions";

/// Saves `approval` beside the `operator.toml` at `config_path`, if its proposal has a restriction.
/// It only warns on failure, because a read-only directory must not delay a revocation.
pub fn save_approval(config_path: &Path, file: &ProposalFile, approval: &Approval) {
    if let Err(error) = write_approval(config_path, file, approval) {
        tracing::warn!("the approval is not saved for a view reset: {error:#}");
    }
}

fn write_approval(config_path: &Path, file: &ProposalFile, approval: &Approval) -> Result<()> {
    let directory = config_path.with_file_name(DIRECTORY_NAME);
    // A proposer chooses the id, so two proposals may share it.
    let path = directory.join(format!(
        "{}-{}.json",
        file.id,
        hex::encode(&approval.signature.0[..8])
    ));
    if Restriction::from_action(file.parse_proposal()?.action).is_none() || path.exists() {
        return Ok(());
    }
    create_private_directories(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    create_json_file(&path, Access::Private, &(file, approval))
}

/// Returns the approvals in `directory`. Without one, they are those of an `operator.toml` beside
/// `replica_config_path`, or `None` if there is no such file.
pub fn read_approvals(
    directory: Option<PathBuf>,
    replica_config_path: &Path,
) -> Result<Option<Vec<RestrictingWrite>>> {
    let directory = match (
        directory,
        replica_config_path.with_file_name(DIRECTORY_NAME),
    ) {
        (Some(directory), _) => directory,
        _ if !replica_config_path.with_file_name("operator.toml").exists() => return Ok(None),
        (None, directory) if directory.exists() => directory,
        _ => return Ok(Some(Vec::new())),
    };
    let mut writes = Vec::new();
    for entry in
        fs::read_dir(&directory).with_context(|| format!("cannot read {}", directory.display()))?
    {
        let path = entry?.path();
        if path
            .extension()
            .is_some_and(|extension| extension == "json")
        {
            let (file, approval): (ProposalFile, Approval) = read_json_file(&path)?;
            let proposal = file.parse_proposal()?;
            let write = proposal.build_write(vec![approval].try_into()?);
            writes.extend(RestrictingWrite::from_write(
                BankId::OPERATORS,
                &write,
                proposal.expires_at,
            ));
        }
    }
    Ok(Some(writes))
}
