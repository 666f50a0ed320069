//! The feed, statements and receipts, compared with what the senders were told.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use anyhow::Result;
use heronfield_chaos::{ChaosCluster, Target};
use heronfield_client::{BankConfig, Client, QueryError};
use heronfield_console::system::run_async;
use heronfield_protocol::{AccountId, Amount, Timestamp};
use serde::Deserialize;

use crate::harness::{FOLLOWERS, ScenarioSteps, check_scenario};

const BANK_ID: u32 = 2;
const BANK_COUNT: u64 = 8;

/// The debit account, the credit account and the amount of a transfer.
type Terms = (u64, u64, i64);

/// Returns by sequence number the transfers that moved money of the bank's accounts.
fn read_saved_transfers(cluster: &ChaosCluster) -> Result<BTreeMap<u64, Terms>> {
    #[derive(Deserialize)]
    struct HistoryRow {
        debit_account: Option<u64>,
        credit_account: Option<u64>,
        amount: String,
        result: String,
        sequence: Option<u64>,
    }
    let is_own = |account_id: u64| account_id % BANK_COUNT == u64::from(BANK_ID);
    let mut transfers = BTreeMap::new();
    for row in csv::Reader::from_path(cluster.get_directory().get_root().join("history.csv"))?
        .deserialize()
    {
        let row: HistoryRow = row?;
        if let (Some(debit), Some(credit), Some(sequence)) =
            (row.debit_account, row.credit_account, row.sequence)
            && row.result == "ok"
            && (is_own(debit) || is_own(credit))
        {
            transfers.insert(
                sequence,
                (debit, credit, row.amount.replace('.', "").parse()?),
            );
        }
    }
    Ok(transfers)
}

/// Follows the feed from the first record until it has passed `end_index`.
async fn follow_feed(client: Client, end_index: Arc<AtomicU64>) -> Result<Vec<(u64, Terms)>> {
    let (mut feed, mut movements) = (client.open_feed(Some(0)), Vec::new());
    while feed.get_cursor() < Some(end_index.load(Ordering::Relaxed)) {
        let page = match feed.read_page().await {
            Err(QueryError::Timeout(_)) => continue,
            page => page?,
        };
        movements.extend(page.entries.iterate_records().filter_map(|(_, record)| {
            let movement = record.get_movement()?;
            Some((
                record.sequence,
                (
                    movement.debit_account?.0,
                    movement.credit_account?.0,
                    movement.amount.0,
                ),
            ))
        }));
    }
    Ok(movements)
}

/// Checks the statement of `account_id` and a receipt, and returns the length of the history.
async fn check_statement(
    client: &Client,
    account_id: u64,
    transfers: &BTreeMap<u64, Terms>,
) -> Result<u64> {
    let mut statement = client
        .open_statement(AccountId(account_id), Some(Timestamp(0)), None)
        .await?;
    let mut entries = Vec::new();
    while let Some(page) = statement.read_entries().await? {
        entries.extend(page);
    }
    let expected = transfers
        .iter()
        .filter_map(|(&sequence, &(debit, credit, amount))| {
            let sign = i64::from(credit == account_id) - i64::from(debit == account_id);
            (sign != 0).then_some((sequence, Amount(sign * amount)))
        });
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| (entry.sequence, entry.amount))),
        Vec::from_iter(expected)
    );
    client.get_receipt(entries[0].record_index).await?;
    Ok(statement.range.record_count)
}

#[test]
fn show_every_saved_transfer_once_in_feed_and_statement() {
    check_scenario(
        "--parameter min_retention_us=0 --parameter retention_bytes=1000000",
        |cluster, load| {
            let client = Client::connect_bank(&BankConfig::load_file(
                cluster.get_directory().get_bank_config_path(BANK_ID),
            )?)?;
            let end_index = Arc::new(AtomicU64::new(u64::MAX));
            let feed = follow_feed(client.clone(), end_index.clone());
            let feed = thread::spawn(|| run_async(feed));
            for fault in ["lie wrong_reply", "lie silent", "power_loss", "isolate"] {
                cluster.inject_at(fault, Target::Follower)?;
                cluster.inject_at(fault, Target::Leader)?;
                cluster.wait_for_checkpoints(10)?;
                cluster.restore_replicas()?;
            }
            cluster.inject_at("power_loss", Target::All)?;
            cluster.restore_replicas()?;
            cluster.inject_steps(&["lie wrong_reply"], &FOLLOWERS[..2])?;
            cluster.wait_for_checkpoints(5)?;
            load.stop_load();
            cluster.wait_for_condition("the end of the load", |_| load.is_finished())?;

            let transfers = read_saved_transfers(cluster)?;
            let mut accounts = transfers.values().rev().map(|terms| terms.0);
            let account_id = accounts
                .find(|id| id % BANK_COUNT == u64::from(BANK_ID))
                .expect("the bank has paid");
            end_index.store(
                run_async(check_statement(&client, account_id, &transfers))?,
                Ordering::Relaxed,
            );
            cluster.wait_for_condition("the end of the feed", |_| feed.is_finished())?;
            let movements = feed.join().unwrap()?;
            assert!(
                movements == Vec::from_iter(transfers),
                "the feed differs from the saved transfers"
            );
            Ok(())
        },
    );
}
