//! Admits three banks to a running network, drives their traffic, and runs every check.

use std::fs::OpenOptions;
use std::io::{BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use heronfield_model::Model;
use heronfield_protocol::{AccountState, Amount, Genesis};
use heronfield_setup::accounts_file::read_accounts;
use heronfield_setup::cluster::ClusterDirectory;
use heronfield_workload::Random;
use heronfield_workload::settlement::HOLD_TIMEOUT_LIMIT_US;

use super::driver::{Answers, BANK_IDS, Driver};
use super::feed::{ReceivedFeed, check_records, merge_feeds};
use super::member::{AnsweredCall, CALL_TIMEOUT};
use super::replay::replay_calls;
use crate::{ChaosCluster, LoadHandle};

/// What a run has exercised.
#[derive(Debug)]
pub struct SettlementReport {
    /// The number of answers that the model has checked.
    pub call_count: usize,
    /// The number of checked statements.
    pub statement_count: usize,
    /// The number of records in the feeds.
    pub record_count: usize,
}

/// Three new banks and an operator that use every command, beside the transfers of a chaos run.
///
/// The network must have at most 90 banks, and retain the history of the whole run.
pub struct SettlementLoad {
    driver: Arc<Driver>,
    bank_threads: Vec<JoinHandle<Result<Answers>>>,
    feed_threads: Vec<JoinHandle<Result<ReceivedFeed>>>,
}

impl SettlementLoad {
    /// Starts the traffic and a live feed for each member.
    pub fn start_load(directory: &ClusterDirectory, seed: u64) -> Result<Self> {
        let driver = Arc::new(Driver::connect_members(directory)?);
        let mut seeds = Random::new(seed);
        let bank_threads = (0..BANK_IDS.len()).map(|index| {
            let (driver, random) = (driver.clone(), Random::new(seeds.draw_seed()));
            let partner_id = BANK_IDS[(index + 1) % BANK_IDS.len()];
            thread::spawn(move || driver.run_bank(BANK_IDS[index], partner_id, random))
        });
        let feed_threads = driver.members.values().map(|member| {
            let (driver, client) = (driver.clone(), member.client.clone());
            thread::spawn(move || ReceivedFeed::follow_feed(&client, &driver.feed_progress))
        });
        Ok(Self {
            bank_threads: bank_threads.collect(),
            feed_threads: feed_threads.collect(),
            driver,
        })
    }

    /// Waits until the banks together have completed `request_count` more requests.
    pub fn wait_for_requests(
        &mut self,
        cluster: &mut ChaosCluster,
        request_count: u64,
    ) -> Result<()> {
        let get_count = || self.driver.request_count.load(Ordering::Relaxed);
        let expected_count = get_count() + request_count;
        let is_done = cluster.wait_until(CALL_TIMEOUT, |_| {
            get_count() >= expected_count || self.bank_threads.iter().any(JoinHandle::is_finished)
        })?;
        let failed_threads = self
            .bank_threads
            .extract_if(.., |thread| thread.is_finished());
        join_threads(cluster, &mut failed_threads.collect())?;
        ensure!(is_done, "timed out waiting for {request_count} requests");
        Ok(())
    }

    /// Returns whether a feed has shown an event of `kind`, such as `hold_posted`.
    pub fn has_seen_event(&self, kind: &str) -> bool {
        self.driver.feed_progress.event_kinds.lock().contains(kind)
    }

    /// Ends this load and `transfer_load`, and checks everything that the members received.
    pub fn verify_load(
        mut self,
        cluster: &mut ChaosCluster,
        transfer_load: &LoadHandle,
    ) -> Result<SettlementReport> {
        self.driver.is_stopping.store(true, Ordering::Relaxed);
        let mut answers = Answers::default();
        for Answers { calls, statements } in join_threads(cluster, &mut self.bank_threads)? {
            answers.calls.extend(calls);
            answers.statements.extend(statements);
        }
        transfer_load.stop_load();
        cluster.wait_for(Duration::from_micros(HOLD_TIMEOUT_LIMIT_US))?;
        let record_count = self.driver.read_final_state(&mut answers)?;
        self.driver
            .feed_progress
            .end_index
            .store(record_count, Ordering::Relaxed);
        let feeds = join_threads(cluster, &mut self.feed_threads)?;

        let Answers { calls, statements } = answers;
        let mut model = build_opening_model(cluster.get_directory())?;
        replay_calls(&mut model, &calls)?;
        let records = merge_feeds(&feeds)?;
        check_records(&records, &calls, &model)?;
        statements
            .iter()
            .try_for_each(|statement| statement.check_against(&records))?;
        append_to_history(cluster, transfer_load, &calls)?;
        Ok(SettlementReport {
            call_count: calls.len(),
            statement_count: statements.len(),
            record_count: records.len(),
        })
    }
}

impl Drop for SettlementLoad {
    fn drop(&mut self) {
        self.driver.is_stopping.store(true, Ordering::Relaxed);
        self.driver
            .feed_progress
            .end_index
            .store(0, Ordering::Relaxed);
    }
}

fn join_threads<T>(
    cluster: &mut ChaosCluster,
    threads: &mut Vec<JoinHandle<Result<T>>>,
) -> Result<Vec<T>> {
    ensure!(
        cluster.wait_until(CALL_TIMEOUT, |_| threads
            .iter()
            .all(JoinHandle::is_finished))?,
        "a bank or a feed did not finish within {CALL_TIMEOUT:?}"
    );
    let results = threads.drain(..).map(|thread| {
        thread
            .join()
            .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
    });
    results.collect()
}

/// The transfer load changes the opening accounts, but no member reads more than their sum.
fn build_opening_model(directory: &ClusterDirectory) -> Result<Model> {
    let genesis = Genesis::read_file(&directory.get_genesis_path())?;
    let operator_keys = Vec::from_iter(genesis.replicas.iter().map(|keys| keys.operator_key));
    let accounts = read_accounts(&directory.get_accounts_path(), Default::default())?;
    let accounts = accounts.iter().map(|account| {
        let state = AccountState {
            account_id: account.account_id,
            currency: account.currency,
            balance: account.balance,
            credit_limit: account.credit_limit,
            held: Amount(0),
            is_debit_blocked: false,
            is_credit_blocked: false,
            is_closed: false,
        };
        (account.bank_id, state)
    });
    Ok(Model::new(
        genesis.compute_cluster_id(),
        genesis.parameters,
        &operator_keys,
        &genesis.banks,
        accounts,
    ))
}

/// Adds each recorded write to `history.csv` as a transfer between unknown accounts, so that the
/// history checker verifies its position in the total order and its latency.
fn append_to_history(
    cluster: &mut ChaosCluster,
    transfer_load: &LoadHandle,
    calls: &[AnsweredCall],
) -> Result<()> {
    cluster.wait_until(Duration::MAX, |_| transfer_load.is_finished())?;
    let path = cluster.get_directory().get_root().join("history.csv");
    let mut output = BufWriter::new(OpenOptions::new().append(true).open(path)?);
    for call in calls {
        if let Some((write, outcome)) = call.get_recorded_write() {
            let [invoke_us, complete_us] = [call.invoked_at, call.completed_at]
                .map(|time| (time - transfer_load.get_start()).as_micros());
            let (bank_id, id, sequence) = (call.bank_id, write.id, outcome.sequence);
            writeln!(
                output,
                "{invoke_us},{complete_us},{bank_id},transfer,{id},0,0,1,unknown_account,{sequence},"
            )?;
        }
    }
    Ok(output.flush()?)
}
