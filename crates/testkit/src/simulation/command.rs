//! The `simulate` command.

use std::cell::Cell;
use std::fmt::{self, Display};
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::{Result, ensure};
use clap::Args;
use heronfield::Output;
use heronfield::progress::start_item_progress;
use parking_lot::Mutex;
use serde::Serialize;
use tracing::subscriber::{NoSubscriber, set_default};

use super::{Coverage, SeedReport, run_seed};

/// A run of at least this many seeds must reach every recovery path.
pub const MIN_COVERAGE_SEED_COUNT: u64 = 1_000;

/// Simulates a whole cluster under random faults. A seed replays exactly.
#[derive(Args, Debug)]
#[command(after_help = "Examples:
  heronfield-testkit simulate --seed 1 --count 1000
  RUST_LOG=debug heronfield-testkit simulate --seed 17")]
pub struct SimulateOptions {
    /// The first seed.
    #[arg(long)]
    seed: u64,
    /// The number of consecutive seeds, run on all cores. From 1000 on, a recovery path that no seed
    /// reaches fails the run.
    #[arg(long, default_value_t = 1)]
    count: u64,
}

/// A seed that broke a promise or panicked.
#[derive(Debug, Serialize)]
pub struct FailedSeed {
    seed: u64,
    message: String,
}

/// The combined results of a range of seeds.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    seed_count: u64,
    /// In order of seed.
    pub failed_seeds: Vec<FailedSeed>,
    /// The required paths that no seed reached, if there were enough seeds to expect all of them.
    missing_paths: Vec<&'static str>,
    simulated_seconds: f64,
    answered_call_count: usize,
    /// The longest time from the end of the faults to the first answer.
    max_resume_ms: u128,
    /// Combines the trace hashes of all seeds.
    trace_hash: u64,
    /// How often each path was reached.
    pub coverage: Coverage,
}

impl Summary {
    /// Runs the `count` seeds from `first_seed` on all cores, and calls `report_progress` after each.
    pub fn run_seeds(first_seed: u64, count: u64, report_progress: impl Fn() + Sync) -> Self {
        // Not rayon: a seed that waits for a parallel sort would start other seeds on its own stack.
        let next_offset = AtomicU64::new(0);
        let shared_summary = Mutex::new(Self::default());
        let run_worker = || {
            let offsets = iter::repeat_with(|| next_offset.fetch_add(1, Ordering::Relaxed));
            for offset in offsets.take_while(|&offset| offset < count) {
                let summary = Self::run_one_seed(first_seed.wrapping_add(offset));
                shared_summary.lock().add_summary(summary);
                report_progress();
            }
        };
        thread::scope(|scope| {
            for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
                scope.spawn(run_worker);
            }
        });
        let mut summary = shared_summary.into_inner();
        summary.failed_seeds.sort_by_key(|failed| failed.seed);
        if count >= MIN_COVERAGE_SEED_COUNT {
            summary.missing_paths = summary.coverage.list_missing_paths();
        }
        summary
    }

    fn run_one_seed(seed: u64) -> Self {
        CURRENT_SEED.set(Some(seed));
        let _muted_log = (!is_log_requested()).then(|| set_default(NoSubscriber::default()));
        let (mut summary, message) = match catch_unwind(|| run_seed(seed)) {
            Ok(report) if report.violations.is_empty() => (Self::from(&report), None),
            Ok(report) => (Self::from(&report), Some(report.violations.to_string())),
            Err(_) => (Self::default(), Some("panicked".to_owned())),
        };
        summary.seed_count = 1;
        summary
            .failed_seeds
            .extend(message.map(|message| FailedSeed { seed, message }));
        summary
    }

    fn add_summary(&mut self, other: Self) {
        self.seed_count += other.seed_count;
        self.failed_seeds.extend(other.failed_seeds);
        self.simulated_seconds += other.simulated_seconds;
        self.answered_call_count += other.answered_call_count;
        self.max_resume_ms = self.max_resume_ms.max(other.max_resume_ms);
        self.trace_hash ^= other.trace_hash;
        self.coverage.add_counts(&other.coverage);
    }
}

impl From<&SeedReport> for Summary {
    fn from(report: &SeedReport) -> Self {
        Self {
            simulated_seconds: report.simulated_time.as_secs_f64(),
            answered_call_count: report.answered_call_count,
            max_resume_ms: report.resume_time.as_millis(),
            trace_hash: report.trace_hash,
            coverage: report.coverage.clone(),
            ..Self::default()
        }
    }
}

impl Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (path, count) in self.coverage.list_counts() {
            writeln!(formatter, "{count:>12}  {path}")?;
        }
        for FailedSeed { seed, message } in &self.failed_seeds {
            writeln!(formatter, "seed {seed}: {message}")?;
        }
        write!(
            formatter,
            "{} seeds, {} failed; {:.0} simulated seconds, {} calls answered, commits resumed \
             within {} ms, trace hash {:016x}",
            self.seed_count,
            self.failed_seeds.len(),
            self.simulated_seconds,
            self.answered_call_count,
            self.max_resume_ms,
            self.trace_hash,
        )
    }
}

thread_local! {
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

fn is_log_requested() -> bool {
    std::env::var_os("RUST_LOG").is_some()
}

/// Names the seed in panic messages, which matters where a panic aborts the process.
fn install_panic_hook() {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match CURRENT_SEED.get() {
        Some(seed) if !is_log_requested() => eprintln!("seed {seed} {panic}"),
        _ => default_hook(panic),
    }));
}

impl SimulateOptions {
    /// Runs the seeds and prints their summary. Fails if a seed fails or a path is never reached.
    pub fn run_command(self, output: &Output) -> Result<()> {
        install_panic_hook();
        let start_time = Instant::now();
        let progress_bar = start_item_progress("Simulating", self.count);
        let summary = Summary::run_seeds(self.seed, self.count, || progress_bar.inc(1));
        progress_bar.finish_and_clear();
        let elapsed = Duration::from_millis(start_time.elapsed().as_millis() as u64);
        output.print_result(&summary, format_args!("{summary}, in {elapsed:?}"))?;
        let (failed_count, missing_paths) = (summary.failed_seeds.len(), &summary.missing_paths);
        ensure!(
            failed_count == 0,
            "{failed_count} of {} seeds failed",
            self.count
        );
        ensure!(
            missing_paths.is_empty(),
            "no seed reached {missing_paths:?}"
        );
        Ok(())
    }
}
