//! The result of a run.

use std::fmt;

use anyhow::Result;
use serde::Serialize;

use super::cpu_usage::CpuCores;
use super::feeds::FeedReport;
use super::statistics::Statistics;

/// The result of a run. A latency is `None` (`null` in JSON) if it is infinite.
#[derive(Clone, Debug, Serialize)]
pub struct BenchReport {
    /// Transfers scheduled per second, without retries and reads.
    pub offered_per_s: f64,
    /// Transfers saved per second while the load was on, rejections included.
    pub saved_per_s: f64,
    /// The median latency of all calls, from the scheduled time to the f+1-th matching reply.
    pub p50_ms: Option<f64>,
    /// The 99th percentile.
    pub p99_ms: Option<f64>,
    /// The 99.9th percentile.
    pub p999_ms: Option<f64>,
    /// The highest latency.
    pub max_ms: Option<f64>,
    /// The 99th percentile over the less busy half of the banks.
    pub small_bank_p99_ms: Option<f64>,
    /// The longest time in which transfers were waiting and none was saved.
    pub max_commit_gap_ms: u64,
    /// Calls that were refused or timed out, before the final resend.
    pub unanswered: u64,
    /// Saved transfers per signed request.
    pub transfers_per_request: f64,
    /// Whether every compared balance equals its opening balance plus the saved transfers.
    pub verified: bool,
    /// Transfers saved before the final resend.
    pub saved_count: u64,
    /// The part of `unanswered` that never left the process because a queue was full.
    pub not_sent_count: u64,
    /// The 99th percentile of the generator's own delay, which the latencies include.
    pub generator_lag_p99_ms: Option<f64>,
    /// The CPU use of the local replicas and of this process.
    pub cpu_cores: CpuCores,
    /// Equals `cpu_cores.generator`.
    pub generator_cpu_cores: f64,
    /// How many balances were compared.
    pub verified_account_count: u64,
    /// How many payments' details were read back and compared.
    pub verified_details_count: u64,
    /// What the live feeds delivered, with `--feeds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub feeds: Option<FeedReport>,
    /// Why `verified` is false.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub verification_error: Option<String>,
}

impl BenchReport {
    /// `verification` holds the numbers of compared balances and details.
    pub(super) fn build_from_run(
        statistics: &Statistics,
        duration_us: u64,
        request_count: u64,
        cpu_cores: CpuCores,
        verification: Result<(u64, u64)>,
        feeds: Option<FeedReport>,
    ) -> Self {
        let compute_rate =
            |count: u64| (count as f64 * 1e7 / duration_us.max(1) as f64).round() / 10.0;
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| statistics.latencies.get_quantile_ms(quantile));
        Self {
            offered_per_s: compute_rate(statistics.offered_count),
            saved_per_s: compute_rate(statistics.commit_gap.count_saved_before(duration_us)),
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
            small_bank_p99_ms: statistics
                .collect_small_bank_latencies()
                .get_quantile_ms(0.99),
            max_commit_gap_ms: statistics.commit_gap.compute_maximum_ms(),
            unanswered: statistics.latencies.get_unanswered_count(),
            transfers_per_request: (statistics.saved_count as f64 * 100.0
                / request_count.max(1) as f64)
                .round()
                / 100.0,
            verified: verification.is_ok(),
            saved_count: statistics.saved_count,
            not_sent_count: statistics.not_sent_count,
            generator_lag_p99_ms: statistics.generator_lags.get_quantile_ms(0.99),
            cpu_cores,
            generator_cpu_cores: cpu_cores.generator,
            verified_account_count: verification.as_ref().map_or(0, |counts| counts.0),
            verified_details_count: verification.as_ref().map_or(0, |counts| counts.1),
            feeds,
            verification_error: verification.err().map(|error| format!("{error:#}")),
        }
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max, small_bank_p99, generator_lag] = [
            self.p50_ms,
            self.p99_ms,
            self.p999_ms,
            self.max_ms,
            self.small_bank_p99_ms,
            self.generator_lag_p99_ms,
        ]
        .map(format_latency);
        writeln!(
            formatter,
            "offered      {:.0} transfers/s (generator lag p99 {generator_lag})",
            self.offered_per_s
        )?;
        writeln!(
            formatter,
            "saved        {:.0} transfers/s, {:.2} per signed request",
            self.saved_per_s, self.transfers_per_request
        )?;
        writeln!(
            formatter,
            "latency      p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}"
        )?;
        writeln!(formatter, "small banks  p99 {small_bank_p99}")?;
        if let Some(feeds) = &self.feeds {
            let [p50, p99, p999] = [feeds.p50_ms, feeds.p99_ms, feeds.p999_ms].map(format_latency);
            let count = feeds.credit_count;
            writeln!(
                formatter,
                "feeds        p50 {p50}, p99 {p99}, p99.9 {p999} over {count} credits"
            )?;
        }
        let CpuCores {
            replicas,
            generator,
            total,
        } = self.cpu_cores;
        writeln!(
            formatter,
            "CPU          {total:.1} cores: local replicas {replicas:.1}, generator {generator:.1}"
        )?;
        writeln!(formatter, "commit gap   {} ms", self.max_commit_gap_ms)?;
        writeln!(
            formatter,
            "unanswered   {} ({} not sent)",
            self.unanswered, self.not_sent_count
        )?;
        match &self.verification_error {
            None => write!(
                formatter,
                "verified     {} balances",
                self.verified_account_count
            ),
            Some(error) => write!(formatter, "NOT VERIFIED {error}"),
        }
    }
}

fn format_latency(latency_ms: Option<f64>) -> String {
    latency_ms.map_or("infinite".to_owned(), |latency_ms| {
        format!("{latency_ms:.1} ms")
    })
}
