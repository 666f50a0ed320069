//! `archive index-ids`: builds the index that the proposal `import-ids` names.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use heronfield_admin::ImportOptions;
use heronfield_admin::archive::lock_id_import;
use heronfield_console::Output;
use heronfield_console::progress::start_item_progress;
use heronfield_replica::{ArchivePolicy, ReplicaConfig};
use serde_json::json;

use super::get_low_disk_bytes;
use crate::replica::locate_replica_files;

/// The arguments of `archive index-ids`.
#[derive(Debug, Args)]
pub struct IndexIdsArguments {
    /// The replica's replica.toml. The replica may be running, under this release or the last
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The oldest segment to index, as in another operator's proposal [default: that of the last seven days]
    #[arg(long, value_name = "NUMBER")]
    first_segment: Option<u64>,
    /// On a test network with archive = "discard": omit the discarded segments, whose ids can then be paid again
    #[arg(long)]
    accept_gap: bool,
}

pub(super) fn run_index_ids(arguments: &IndexIdsArguments, output: &Output) -> Result<()> {
    let config = ReplicaConfig::read_file(&arguments.config)?;
    ensure!(
        !arguments.accept_gap || config.archive == ArchivePolicy::Discard,
        "--accept-gap is only for a replica with archive = \"discard\""
    );
    let files = locate_replica_files(&arguments.config)?;
    files.verify_archive_mount()?;
    let _lock = lock_id_import(&files)?;
    let options = ImportOptions {
        first_segment: arguments.first_segment,
        accepts_gap: arguments.accept_gap,
    };
    let state = files
        .read_archive_state()?
        .with_reserved_bytes(get_low_disk_bytes(&config));
    state.transfer_import_files()?;
    let import =
        state.index_expired_ids(&files.genesis.parameters, options, start_item_progress)?;
    state.transfer_import_files()?;
    output.print_fields(&json!({
        "first_segment": import.first_segment,
        "end_segment": import.end_segment,
        "root": import.root,
    }))
}
