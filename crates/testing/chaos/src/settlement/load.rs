//! Admits three banks to a running network, drives their traffic, and runs every check.

use std::fs::OpenOptions;
use std::io::{BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use heronfield_model::Model;
use heronfield_protocol::{AccountState, Amount, BankId, Genesis};
use heronfield_setup::accounts_file::read_accounts;
use heronfield_setup::cluster::ClusterDirectory;
use heronfield_workload::Random;
use heronfield_workload::settlement::HOLD_TIMEOUT_LIMIT_US;
use pollster::block_on;

use super::driver::{Answers, BANK_IDS, CURRENCIES, Driver, SUPERVISOR_ID, is_member};
use super::feed::{ReceivedFeed, check_records, merge_feeds};
use super::member::{AnsweredCall, CALL_TIMEOUT};
use super::replay::replay_calls;
use super::statement::retry_query;
use crate::{ChaosCluster, LoadHandle};

/// The ids of the members start above this.
pub const MAX_BANK_COUNT: u32 = BANK_IDS[0].0 - 1;

type TrafficRun = fn(&Driver, BankId, Random) -> Result<Answers>;

/// What a run has exercised.
#[derive(Debug)]
pub struct SettlementReport {
    /// The number of answers that the model has checked.
    pub call_count: usize,
    /// The number of checked statements.
    pub statement_count: usize,
    /// The number of reconciled statements of a bank's day.
    pub day_count: usize,
    /// The number of offers and queued transfers.
    pub payment_count: usize,
    /// The number of records in the feeds.
    pub record_count: usize,
}

/// Three new banks, three delegates and an operator that use every command, beside the transfers of a chaos run.
///
/// The network must have at most [`MAX_BANK_COUNT`] banks, and retain the history of the whole run.
pub struct SettlementLoad {
    driver: Arc<Driver>,
    /// Those of the admission.
    answers: Answers,
    bank_threads: Vec<JoinHandle<Result<Answers>>>,
    feed_threads: Vec<JoinHandle<Result<ReceivedFeed>>>,
}

impl SettlementLoad {
    /// Admits the members, and starts the traffic and a live feed for each.
    pub fn start_load(cluster: &mut ChaosCluster, seed: u64) -> Result<Self> {
        let directory = cluster.get_directory().clone();
        let admission = thread::spawn(move || {
            let mut answers = Answers::default();
            Ok((Driver::admit_members(&directory, &mut answers)?, answers))
        });
        let (driver, answers) = join_threads(cluster, &mut vec![admission])?.remove(0);
        let (driver, mut seeds) = (Arc::new(driver), Random::new(seed));
        // The last bank is never restricted.
        let runs: [(&[_], TrafficRun); 5] = [
            (&BANK_IDS, Driver::run_bank),
            (&BANK_IDS, Driver::run_payments),
            (&BANK_IDS[..2], Driver::run_controls),
            (&BANK_IDS[..1], |driver, _, _| driver.run_cycles()),
            (&BANK_IDS[..1], |driver, _, _| driver.run_days()),
        ];
        let mut bank_threads = Vec::new();
        for (bank_ids, run_traffic) in runs {
            for &bank_id in bank_ids {
                let (driver, random) = (driver.clone(), Random::new(seeds.draw_seed()));
                bank_threads.push(thread::spawn(move || run_traffic(&driver, bank_id, random)));
            }
        }
        let feed_threads = driver.members.values().map(|member| {
            let (driver, client) = (driver.clone(), member.client.clone());
            thread::spawn(move || ReceivedFeed::follow_feed(&client, &driver))
        });
        Ok(Self {
            bank_threads,
            answers,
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

    /// Returns whether a feed or an answer has shown an event of `kind`, such as `hold_posted`.
    pub fn has_seen_event(&self, kind: &str) -> bool {
        self.driver.coverage.has_kind(kind)
    }

    /// Ends this load and `transfer_load`, and checks everything that the members received.
    pub fn verify_load(
        mut self,
        cluster: &mut ChaosCluster,
        transfer_load: &LoadHandle,
    ) -> Result<SettlementReport> {
        self.driver.is_stopping.store(true, Ordering::Relaxed);
        let mut answers = std::mem::take(&mut self.answers);
        for received in join_threads(cluster, &mut self.bank_threads)? {
            answers.calls.extend(received.calls);
            answers.statements.extend(received.statements);
            answers.days.extend(received.days);
        }
        transfer_load.stop_load();
        // No offer or queued transfer lasts longer than a hold.
        cluster.wait_for(Duration::from_micros(HOLD_TIMEOUT_LIMIT_US))?;
        let record_count = self.driver.read_final_state(&mut answers)?;
        self.driver
            .feed_end_index
            .store(record_count, Ordering::Relaxed);
        self.reconcile_last_day(&mut answers)?;
        let feeds = join_threads(cluster, &mut self.feed_threads)?;

        let Answers {
            calls,
            statements,
            days,
        } = answers;
        let mut model = build_opening_model(cluster.get_directory())?;
        let mut records = merge_feeds(&feeds)?;
        replay_calls(&mut model, &calls, &records)?;
        check_records(&records, &calls, &model)?;
        records.retain(|_, record| record.list_parties().any(is_member));
        statements
            .iter()
            .try_for_each(|statement| statement.check_against(&records))?;
        days.iter().try_for_each(|day| day.check_against(&model))?;
        append_to_history(cluster, transfer_load, &calls)?;
        Ok(SettlementReport {
            call_count: calls.len(),
            statement_count: statements.len(),
            day_count: days.len(),
            payment_count: model.iterate_payment_states().count(),
            record_count: records.len(),
        })
    }

    /// Checks that each bank's last day closes at its position in the supervisor's list.
    fn reconcile_last_day(&self, answers: &mut Answers) -> Result<()> {
        self.driver.export_next_day(answers)?;
        let supervisor = &self.driver.members[&SUPERVISOR_ID].client;
        for currency in CURRENCIES {
            let list = retry_query(|| block_on(supervisor.list_positions(currency, 0)))?;
            let mut last_days = answers.days.iter().rev().take(BANK_IDS.len());
            last_days.try_for_each(|day| day.check_position(currency, &list))?;
        }
        Ok(())
    }
}

impl Drop for SettlementLoad {
    fn drop(&mut self) {
        self.driver.is_stopping.store(true, Ordering::Relaxed);
        self.driver.feed_end_index.store(0, Ordering::Relaxed);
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
    let path = &transfer_load.history_path;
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
