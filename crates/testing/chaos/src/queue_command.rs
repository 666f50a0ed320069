//! `heronfield-testkit queue`: queues the transfers of a file on a running test network, and reports what has settled.

use std::collections::{BTreeMap, HashSet};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::future::{join_all, try_join_all};
use heronfield_client::{BankConfig, Client, ClientPool, Limits, WriteId};
use heronfield_console::Output;
use heronfield_console::system::raise_file_limit;
use heronfield_protocol::{
    AccountId, Amount, BankId, Command, Genesis, Operation, OperationId, QueuedTransfer, Reference,
    ResultCode, Timestamp, Transfer,
};
use heronfield_setup::accounts_file::read_accounts;
use heronfield_setup::cluster::ClusterDirectory;
use pollster::block_on;
use serde::Deserialize;
use serde_json::json;

const QUEUE_TIME: Duration = Duration::from_secs(86_400);
/// The limit on all attempts of one round.
const ROUND_TIMEOUT: Duration = Duration::from_secs(120);
/// Longer than the interval of offsetting.
const SETTLING_TIME: Duration = Duration::from_secs(3);
const CONCURRENT_LIST_COUNT: usize = 50;

/// The options of `queue`.
#[derive(Debug, Args)]
pub struct QueueOptions {
    /// The directory of a running test network
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// CSV with the columns debit_account,credit_account,minor_units
    #[arg(long, value_name = "FILE")]
    transfers: PathBuf,
    /// How many rows are sent at once. Each round waits for the answers of the one before
    #[arg(long, value_name = "N", default_value = "500")]
    round_size: NonZeroUsize,
}

#[derive(Deserialize)]
struct Row {
    debit_account: u64,
    credit_account: u64,
    minor_units: i64,
}

/// Sends the transfers, and fails unless each is `ok` or `queued`.
pub fn run_queue(options: &QueueOptions, output: &Output) -> Result<()> {
    let directory = ClusterDirectory::new(&options.cluster);
    let accounts = read_accounts(&directory.get_accounts_path(), Default::default())?;
    let owners = BTreeMap::from_iter(accounts.iter().map(|row| (row.account_id.0, row.bank_id)));
    let mut transfers = Vec::new();
    for row in csv::Reader::from_path(&options.transfers)?.into_deserialize::<Row>() {
        let row = row?;
        let owner = owners.get(&row.debit_account);
        let owner =
            owner.with_context(|| format!("debit_account={} is unknown", row.debit_account));
        transfers.push((*owner?, WriteId::generate_unique(), row));
    }
    let clients = connect_banks(&directory, transfers.iter().map(|entry| entry.0).collect())?;
    for round in transfers.chunks(options.round_size.get()) {
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for (bank_id, id, row) in round {
            writes
                .entry(*bank_id)
                .or_default()
                .push(id.build_write(build_command(row)));
        }
        execute_round(&clients, writes)?;
    }
    thread::sleep(SETTLING_TIME);
    let mut queued_ids = HashSet::new();
    for batch in Vec::from_iter(clients.values()).chunks(CONCURRENT_LIST_COUNT) {
        let lists = block_on(try_join_all(
            batch.iter().map(|client| list_queued_ids(client)),
        ))?;
        queued_ids.extend(lists.into_iter().flatten());
    }
    let [total_value, queued_value] = [false, true].map(|needs_queued| {
        let selected = transfers
            .iter()
            .filter(|entry| !needs_queued || queued_ids.contains(&entry.1.id));
        selected
            .map(|entry| entry.2.minor_units as f64)
            .sum::<f64>()
    });
    output.print_fields(&json!({
        "transfer_count": transfers.len(),
        "queued_count": queued_ids.len(),
        "settled_value_percent": 100.0 * (1.0 - queued_value / total_value),
    }))
}

fn connect_banks(
    directory: &ClusterDirectory,
    bank_ids: HashSet<BankId>,
) -> Result<BTreeMap<BankId, Client>> {
    let genesis = Genesis::read_file(&directory.get_genesis_path())?;
    raise_file_limit((bank_ids.len() * genesis.replicas.len() + 256) as u64)?;
    let pool =
        ClientPool::start_threads(genesis, thread::available_parallelism()?.get().div_ceil(8))?;
    let connect_bank = |bank_id: BankId| {
        let config = BankConfig::load_file(directory.get_bank_config_path(bank_id.0))?;
        Ok((bank_id, pool.connect_bank(&config, Limits::default())?))
    };
    bank_ids.into_iter().map(connect_bank).collect()
}

fn build_command(row: &Row) -> Command<'static> {
    Command::QueueTransfer(Box::new(QueuedTransfer {
        transfer: Transfer {
            debit_account: AccountId(row.debit_account),
            credit_account: AccountId(row.credit_account),
            amount: Amount(row.minor_units),
            currency: None,
            reference: Reference::default(),
        },
        is_urgent: false,
        not_before: None,
        expires_at: Timestamp::read_clock().saturating_add(QUEUE_TIME),
    }))
}

/// Sends the `writes` of all banks at once, and each again until it has an outcome.
fn execute_round(
    clients: &BTreeMap<BankId, Client>,
    mut writes: BTreeMap<BankId, Vec<Operation<'static>>>,
) -> Result<()> {
    let deadline = Instant::now() + ROUND_TIMEOUT;
    while !writes.is_empty() {
        ensure!(
            Instant::now() < deadline,
            "{} banks got no answer within {ROUND_TIMEOUT:?}",
            writes.len()
        );
        let batches = writes
            .iter()
            .map(|(bank_id, batch)| clients[bank_id].execute_batch(batch));
        let results = block_on(join_all(batches));
        for ((bank_id, batch), results) in std::mem::take(&mut writes).into_iter().zip(results) {
            for (write, result) in batch.into_iter().zip(results) {
                match result.map(|outcome| outcome.result) {
                    Ok(result) => ensure!(
                        matches!(result, ResultCode::Ok | ResultCode::Queued),
                        "bank {bank_id} got {result} for {write:?}"
                    ),
                    Err(_) => writes.entry(bank_id).or_default().push(write),
                }
            }
        }
    }
    Ok(())
}

async fn list_queued_ids(client: &Client) -> Result<Vec<OperationId>> {
    let (mut ids, mut after) = (Vec::new(), None);
    loop {
        let page = client
            .list_queue(client.get_bank_id(), false, after)
            .await?;
        ids.extend(page.entries.iter().map(|entry| entry.terms.hold_id));
        after = page.next;
        if after.is_none() {
            return Ok(ids);
        }
    }
}
