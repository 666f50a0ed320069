//! The state that the genesis file commits to.

use std::borrow::Cow;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use heronfield_console::progress::{start_byte_progress, start_item_progress, start_spinner};
use heronfield_files::create_temporary_directory;
use heronfield_ledger::{HashSeed, Tables};
use heronfield_protocol::{Digest, Genesis};
use heronfield_state::{
    OpeningWriter, PREFILL_INTERVAL_US, PrefillSize, compute_image_interval, share_state_directory,
};
use heronfield_storage::{FileSystem, OsFileSystem};
use rayon::prelude::*;
use tempfile::TempDir;

use crate::accounts_file::OpeningAccount;

const TEMPORARY_PREFIX: &str = ".tmp-opening-state-";
const PROGRESS_ACCOUNT_COUNT: usize = 1 << 16;
/// Prefilled history ends this long before the genesis block.
const HISTORY_AGE: Duration = Duration::from_secs(86_400);

/// The transfers that a test network's opening state has executed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prefill {
    /// The size of the history before the base image.
    pub history_bytes: u64,
    /// If present, further records follow the image, until the next one is this many records away.
    pub records_until_image: Option<u64>,
    /// Equal seeds give equal transfers.
    pub seed: u64,
}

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

/// Writes the state of `genesis` and `accounts`, with the transfers of `prefill`, into a
/// temporary directory below `parent`. The `state_root` of `genesis` is ignored.
pub fn write_opening_state(
    parent: &Path,
    genesis: &Genesis,
    mut accounts: Vec<OpeningAccount>,
    prefill: Prefill,
) -> Result<OpeningState> {
    let Prefill {
        history_bytes,
        seed,
        ..
    } = prefill;
    let interval = compute_image_interval(&genesis.parameters, accounts.len() as u64);
    let replayed_count = interval
        .checked_sub(prefill.records_until_image.unwrap_or(interval))
        .with_context(|| {
            format!("--records-until-image exceeds the {interval} records between two base images")
        })?;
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
    let end = genesis.timestamp.saturating_sub(HISTORY_AGE);
    writer = writer.reserve_history(history_bytes, replayed_count);
    if history_bytes > 0 {
        let progress = start_byte_progress("Executing transfers", history_bytes);
        let replayed_time =
            Duration::from_micros(replayed_count.saturating_mul(PREFILL_INTERVAL_US));
        writer.prefill_history(
            PrefillSize::Bytes(history_bytes),
            end.saturating_sub(replayed_time),
            seed,
            |byte_count| progress.set_position(byte_count),
        )?;
    }
    if replayed_count > 0 {
        let progress =
            start_item_progress("Executing transfers after the base image", replayed_count);
        writer = writer.write_image()?;
        writer.prefill_history(PrefillSize::Records(replayed_count), end, !seed, |count| {
            progress.set_position(count)
        })?;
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
    let progress = start_item_progress("Building the tables", accounts.len() as u64);
    // The root must not depend on the order of the rows in the file.
    let mut sorted_accounts = Cow::Borrowed(accounts);
    if !accounts.is_sorted_by_key(|account| account.account_id) {
        sorted_accounts
            .to_mut()
            .par_sort_unstable_by_key(|account| account.account_id);
    }
    let sorted_accounts = sorted_accounts.iter().enumerate().map(|(index, &account)| {
        if index.is_multiple_of(PROGRESS_ACCOUNT_COUNT) {
            progress.set_position(index as u64);
        }
        account
    });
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
