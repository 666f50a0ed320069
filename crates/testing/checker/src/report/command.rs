//! `heronfield-testkit report`: measures periods of a recorded run.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_console::parsers::parse_seconds;
use heronfield_protocol::time::convert_to_microseconds;
use serde::{Deserialize, Serialize};

use super::{CallReport, Wait};
use crate::files::read_records;

/// The options of `report`.
#[derive(Debug, Args)]
pub struct ReportOptions {
    /// The calls that `bench --history` or `chaos` recorded
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// The replicas' counts of committed operations that `chaos` recorded
    #[arg(long, value_name = "FILE")]
    commits: Option<PathBuf>,
    /// Seconds since the start of the load, such as 7-11.5; repeatable
    #[arg(long = "period", value_name = "START-END", required = true, value_parser = parse_period)]
    periods_us: Vec<Range<u64>>,
    /// How long an unanswered call waited
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = parse_seconds)]
    call_timeout: Duration,
}

/// One row of `commits.csv`.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct CommitSample {
    /// The time since the start of the load.
    pub time_us: u64,
    /// The sampled replica.
    pub replica_index: usize,
    /// The operations that the replica has committed since its process started, copies included.
    pub operation_count: u64,
}

#[derive(Serialize)]
struct PeriodReport {
    #[serde(flatten)]
    calls: CallReport,
    /// The committed operations beyond one per answer, over the answers.
    ordered_twice_ratio: Option<f64>,
}

#[derive(Serialize)]
struct RunReport {
    periods: Vec<PeriodReport>,
}

impl Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines = self
            .periods
            .iter()
            .map(|period| match period.ordered_twice_ratio {
                Some(ratio) => format!("{}, {:.1}% ordered twice", period.calls, 100.0 * ratio),
                None => period.calls.to_string(),
            });
        formatter.write_str(&Vec::from_iter(lines).join("\n"))
    }
}

/// Runs `report`, which prints one line per period.
pub fn run_report(options: &ReportOptions, output: &Output) -> Result<()> {
    let report = measure_run(options)?;
    output.print_result(&report, &report)
}

fn measure_run(options: &ReportOptions) -> Result<RunReport> {
    let banks = read_waits(&options.history, options.call_timeout)?;
    let replicas = options.commits.as_deref().map(read_samples).transpose()?;
    let measure_period = |times_us| {
        let waits = banks.iter().map(|waits| waits.iter().copied());
        let replicas = replicas.iter().flatten();
        let mut ratios = Vec::from_iter(
            replicas.filter_map(|samples| compute_copy_ratio(samples, &banks, times_us)),
        );
        // The median leaves out the replicas that were catching up.
        ratios.sort_by(f64::total_cmp);
        PeriodReport {
            calls: CallReport::measure_period(waits, times_us),
            ordered_twice_ratio: ratios.get(ratios.len() / 2).copied(),
        }
    };
    Ok(RunReport {
        periods: options.periods_us.iter().map(measure_period).collect(),
    })
}

fn parse_period(text: &str) -> Result<Range<u64>> {
    let (start, end) = text
        .split_once('-')
        .context("expected START-END in seconds, such as 7-11.5")?;
    let parse_time = |text| parse_seconds(text).map(convert_to_microseconds);
    let times_us = parse_time(start)?..parse_time(end)?;
    ensure!(
        !times_us.is_empty(),
        "START={start} is not before END={end}"
    );
    Ok(times_us)
}

/// Returns the calls of each bank in the history at `path`.
fn read_waits(path: &Path, call_timeout: Duration) -> Result<Vec<Vec<Wait>>> {
    #[derive(Deserialize)]
    struct CallRecord {
        invoke_us: u64,
        complete_us: Option<u64>,
        bank_id: u32,
    }
    let mut banks = BTreeMap::<u32, Vec<Wait>>::new();
    read_records(path, |record, header| {
        let call: CallRecord = record.deserialize(Some(header))?;
        let deadline_us = call
            .invoke_us
            .saturating_add(convert_to_microseconds(call_timeout));
        let end_us = call.complete_us.unwrap_or(deadline_us);
        ensure!(
            call.invoke_us <= end_us,
            "complete_us={end_us} is before invoke_us"
        );
        banks.entry(call.bank_id).or_default().push(Wait {
            start_us: call.invoke_us,
            end_us,
            is_answered: call.complete_us.is_some(),
        });
        Ok(())
    })?;
    // The operators send no load.
    banks.remove(&0);
    Ok(banks.into_values().collect())
}

/// Returns the samples of each replica in the file at `path`.
fn read_samples(path: &Path) -> Result<Vec<Vec<CommitSample>>> {
    let mut replicas = BTreeMap::<usize, Vec<CommitSample>>::new();
    read_records(path, |record, header| {
        let sample: CommitSample = record.deserialize(Some(header))?;
        replicas
            .entry(sample.replica_index)
            .or_default()
            .push(sample);
        Ok(())
    })?;
    Ok(replicas.into_values().collect())
}

/// Compares one replica's commits with the answers, between its last `samples` before the start and
/// the end of `times_us`. Returns `None` if it restarted meanwhile, or if there was no answer.
fn compute_copy_ratio(
    samples: &[CommitSample],
    banks: &[Vec<Wait>],
    times_us: &Range<u64>,
) -> Option<f64> {
    let find_index = |time_us| samples.iter().rposition(|sample| sample.time_us <= time_us);
    let samples = samples.get(find_index(times_us.start)?..=find_index(times_us.end)?)?;
    let (first, last) = (samples.first()?, samples.last()?);
    let answer_count = banks
        .iter()
        .flatten()
        .filter(|wait| wait.is_answered && (first.time_us..last.time_us).contains(&wait.end_us))
        .count();
    (answer_count > 0 && samples.is_sorted_by_key(|sample| sample.operation_count))
        .then(|| (last.operation_count - first.operation_count) as f64 / answer_count as f64 - 1.0)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn measure_the_period_after_an_outage() {
        let directory = tempfile::tempdir().unwrap();
        let [history, commits] =
            ["history.csv", "commits.csv"].map(|name| directory.path().join(name));
        let calls = "0,50000,1\n100000,2100000,1\n200000,2700000,2\n2800000,2850000,1\n2900000,2960000,2\n3000000,,2";
        fs::write(&history, format!("invoke_us,complete_us,bank_id\n{calls}")).unwrap();
        // Replica 1 restarts within the period.
        let samples = "60000,0,1\n60000,1,1\n2500000,1,0\n3500000,0,6\n3500000,1,90";
        fs::write(
            &commits,
            format!("time_us,replica_index,operation_count\n{samples}"),
        )
        .unwrap();
        let report = measure_run(&ReportOptions {
            history,
            commits: Some(commits),
            periods_us: vec![parse_period("2-4").unwrap()],
            call_timeout: Duration::from_millis(300),
        });
        let PeriodReport {
            calls,
            ordered_twice_ratio,
        } = &report.unwrap().periods[0];
        assert_eq!(
            (calls.backlog_count, calls.first_answer_ms, calls.drain_ms),
            (2, 100.0, 700.0)
        );
        assert_eq!(
            (calls.max_commit_gap_ms, calls.max_bank_stall_ms),
            (600.0, 700.0)
        );
        assert_eq!((calls.p50_ms, calls.p99_ms), (60.0, f64::INFINITY));
        assert_eq!(*ordered_twice_ratio, Some(0.25));
    }

    #[test]
    fn name_cause_of_invalid_period() {
        assert_eq!(parse_period("0-1.5").unwrap(), 0..1_500_000);
        for (text, expected) in [
            ("7", "expected START-END"),
            ("7-7", "START=7 is not before END=7"),
        ] {
            let error = parse_period(text).unwrap_err().to_string();
            assert!(error.contains(expected), "text={text:?}: {error}");
        }
    }
}
