//! A live feed per bank during a run, and how soon each reports incoming money.

use std::time::Duration;

use anyhow::{Context, Result};
use heronfield_client::{Client, Feed};
use heronfield_protocol::{BankId, Record, Timestamp};
use serde::Serialize;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::latency::Latencies;

/// The reading thread sleeps this long instead of being woken for each page, which would cost the SDK's
/// threads more than the page does. The reported latencies include the wait.
const POLL_INTERVAL: Duration = Duration::from_micros(500);
const SIGNIFICANT_DIGITS: u8 = 3;

/// What the feeds of a run delivered.
#[derive(Clone, Debug, Serialize)]
pub struct FeedReport {
    /// The transfers that reached the feed of the credited bank.
    pub credit_count: u64,
    /// The median time from a transfer's scheduled time until that feed returned it.
    pub p50_ms: Option<f64>,
    /// The 99th percentile.
    pub p99_ms: Option<f64>,
    /// The 99.9th percentile.
    pub p999_ms: Option<f64>,
}

/// The tasks that read the feeds.
pub(super) struct Feeds {
    runtime: Runtime,
    tasks: JoinSet<Result<Vec<u32>>>,
    /// The record index at which the tasks end.
    end_index: watch::Sender<u64>,
    client: Client,
}

impl Feeds {
    /// Returns once the feed of every client is live.
    pub(super) fn open_feeds(clients: &[Client]) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .on_thread_park(|| std::thread::sleep(POLL_INTERVAL))
            .thread_name("bench-feeds")
            .enable_time()
            .build()?;
        let (end_index, mut tasks) = (watch::Sender::new(u64::MAX), JoinSet::new());
        runtime.block_on(async {
            let mut openings = JoinSet::from_iter(clients.iter().map(|client| {
                let (mut feed, bank_id) = (client.open_live_feed(None), client.get_bank_id());
                async move { feed.read_page().await.map(|_| (feed, bank_id)) }
            }));
            while let Some(opening) = openings.join_next().await {
                let (feed, bank_id) = opening?.context("cannot open a feed")?;
                tasks.spawn(read_feed(feed, bank_id, end_index.subscribe()));
            }
            anyhow::Ok(())
        })?;
        Ok(Self {
            runtime,
            tasks,
            end_index,
            client: clients[0].clone(),
        })
    }

    /// Waits until every feed has reached the present end of the history.
    pub(super) fn finish_feeds(mut self) -> Result<FeedReport> {
        let mut latencies = Latencies::with_precision(SIGNIFICANT_DIGITS);
        self.runtime.block_on(async {
            let range = self.client.find_feed_range(None).await?;
            self.end_index.send_replace(range.end);
            while let Some(result) = self.tasks.join_next().await {
                for latency_us in result?? {
                    latencies.record_latency(Some(latency_us.into()), 1);
                }
            }
            anyhow::Ok(())
        })?;
        let [p50_ms, p99_ms, p999_ms] =
            [0.5, 0.99, 0.999].map(|quantile| latencies.get_quantile_ms(quantile));
        Ok(FeedReport {
            credit_count: latencies.get_operation_count(),
            p50_ms,
            p99_ms,
            p999_ms,
        })
    }
}

/// Returns the latency of each credit in microseconds. Fails if a page leaves a gap.
async fn read_feed(
    mut feed: Feed,
    bank_id: BankId,
    end_index: watch::Receiver<u64>,
) -> Result<Vec<u32>> {
    let mut latencies_us = Vec::new();
    while let Some(cursor) = feed
        .get_cursor()
        .filter(|&cursor| cursor < *end_index.borrow())
    {
        let page = match feed.read_page().await {
            Ok(page) => page,
            // An outage during the load only delays the feed.
            Err(_) if *end_index.borrow() == u64::MAX => continue,
            Err(error) => return Err(error).context(format!("the feed of bank {bank_id} failed")),
        };
        anyhow::ensure!(
            page.start_index == cursor,
            "the feed of bank {bank_id} continued at {}, expected {cursor}",
            page.start_index
        );
        let now = Timestamp::read_clock();
        for (_, record) in page.entries.iterate_records() {
            let latency_us =
                find_credit_time(&record, bank_id).map(|time| now.0.saturating_sub(time.0));
            latencies_us.extend(latency_us.map(|us| u32::try_from(us).unwrap_or(u32::MAX)));
        }
    }
    Ok(latencies_us)
}

/// Returns the `created_at`, which is the scheduled time, of a transfer that credits `bank_id`.
fn find_credit_time(record: &Record<'_>, bank_id: BankId) -> Option<Timestamp> {
    let (_, _, created_at) = record.get_header().write?;
    (record.get_movement()?.credit_bank_id == bank_id).then_some(created_at)
}
