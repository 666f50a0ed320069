//! The state that the genesis file commits to.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use heronfield_console::progress::{start_byte_progress, start_spinner};
use heronfield_files::create_temporary_directory;
use heronfield_ledger::{HashSeed, Tables};
use heronfield_protocol::{Digest, Genesis};
use heronfield_state::{OpeningWriter, share_state_directory};
use heronfield_storage::{FileSystem, OsFileSystem};
use rayon::prelude::*;
use tempfile::TempDir;

use crate::accounts_file::OpeningAccount;

const TEMPORARY_PREFIX: &str = ".tmp-opening-state-";
/// Prefilled history ends this long before the genesis block.
const HISTORY_AGE: Duration = Duration::from_secs(86_400);

/// An opening state in a temporary directory, which is removed when this is dropped.
pub struct OpeningState {
    /// The `state_root` of the genesis file.
    pub root: Digest,
    /// The accounts in their original order, with the balances after any prefill.
    pub accounts: Vec<OpeningAccount>,
    directory: TempDir,
    /// Keeps [`remove_abandoned_states`] of another process from removing `directory`.
    _lock: Option<File>,
}

impl OpeningState {
    /// Fills a replica's state directory with hard links to the files of this state.
    pub fn link_into(&self, state_directory: &Path) -> Result<()> {
        let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
        Ok(share_state_directory(
            &file_system,
            self.directory.path(),
            state_directory,
        )?)
    }
}

/// Writes the state of `genesis` and `accounts`, with `history_bytes` of executed transfers, into a
/// temporary directory below `parent`. The `state_root` of `genesis` is ignored.
pub fn write_opening_state(
    parent: &Path,
    genesis: &Genesis,
    mut accounts: Vec<OpeningAccount>,
    history_bytes: u64,
) -> Result<OpeningState> {
    remove_abandoned_states(parent);
    let directory = create_temporary_directory(parent, TEMPORARY_PREFIX)
        .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
    let lock = lock_directory(directory.path());
    let tables = build_opening_tables(genesis, &accounts)?;
    let mut writer = OpeningWriter::new(
        Arc::new(OsFileSystem),
        directory.path(),
        &genesis.parameters,
        tables,
    )?;
    if history_bytes > 0 {
        writer = writer.reserve_history(&genesis.parameters, history_bytes);
        let progress = start_byte_progress("Executing transfers", history_bytes);
        let end = genesis.timestamp.saturating_sub(HISTORY_AGE);
        let report_progress = |byte_count| progress.set_position(byte_count);
        writer.prefill_history(history_bytes, end, rand::random(), report_progress)?;
    }
    let _spinner = start_spinner("Writing the opening state");
    let state = writer.finish_state()?;
    accounts.par_iter_mut().for_each(|account| {
        let (_, current) = state
            .tables
            .get_account(account.account_id)
            .expect("no account is ever removed");
        account.balance = current.balance;
    });
    Ok(OpeningState {
        root: state.state_root,
        accounts,
        directory,
        _lock: lock,
    })
}

fn lock_directory(path: &Path) -> Option<File> {
    File::open(path).ok().filter(|file| file.try_lock().is_ok())
}

/// Frees the space of the opening states that killed processes have left in `parent`.
fn remove_abandoned_states(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with(TEMPORARY_PREFIX)
            && let Some(_lock) = lock_directory(&entry.path())
        {
            _ = fs::remove_dir_all(entry.path());
        }
    }
}

/// Returns the root that [`write_opening_state`] gives without history.
pub(super) fn compute_opening_root(
    genesis: &Genesis,
    accounts: &[OpeningAccount],
) -> Result<Digest> {
    Ok(heronfield_state::compute_opening_root(
        &mut build_opening_tables(genesis, accounts)?,
    ))
}

/// Builds the tables of `genesis` and `accounts`, before any record.
pub fn build_opening_tables(genesis: &Genesis, accounts: &[OpeningAccount]) -> Result<Tables> {
    let _spinner = start_spinner("Building the tables");
    // The root must not depend on the order of the rows in the file.
    let mut sorted_accounts = accounts.to_vec();
    sorted_accounts.par_sort_unstable_by_key(|account| account.account_id);
    let operator_keys = Vec::from_iter(genesis.replicas.iter().map(|replica| replica.operator_key));
    let seed = HashSeed(rand::random());
    Ok(Tables::build_opening(
        &genesis.parameters,
        &operator_keys,
        &genesis.banks,
        sorted_accounts,
        seed,
    )?)
}
