//! The `simulate` command.

use std::fmt::{self, Display};
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use heronfield_console::Output;
use heronfield_console::progress::start_item_progress;
use parking_lot::Mutex;
use serde::Serialize;

use super::cases::{Case, CaseOptions, CaseSummary};
use super::parallel::{catch_panic, get_core_count, install_panic_hook, run_jobs};
use super::{Coverage, Profile, SeedReport, run_seed};

/// A run of at least this many seeds must reach every recovery path.
pub const MIN_COVERAGE_SEED_COUNT: u64 = 1_000;
/// A case with the default options needs several gigabytes of memory.
const MAX_DEFAULT_CASE_JOB_COUNT: usize = 2;

/// Simulates a whole cluster under random faults, or under load with a named fault. A seed replays exactly.
#[derive(Args, Debug)]
#[command(after_help = "Examples:
  heronfield-testkit simulate --seed 1 --count 1000
  RUST_LOG=debug heronfield-testkit simulate --seed 17
  heronfield-testkit simulate --seed 1 --cases delayed-leader,leader-power-loss")]
pub struct SimulateOptions {
    /// The first seed.
    #[arg(long)]
    seed: u64,
    /// The number of consecutive seeds. From 1000 on, a recovery path that no seed
    /// of small-limits reaches fails the run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The ranges from which each seed draws its settings.
    #[arg(long, value_enum, default_value_t, conflicts_with = "cases")]
    profile: Profile,
    /// How many runs proceed at one time [default: one per core; 2 with --cases]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Run these cases, or all, with each seed instead of random faults. A missed target fails the run.
    #[arg(long, value_name = "CASE", value_delimiter = ',', num_args = 0.., help_heading = "Cases")]
    cases: Option<Vec<Case>>,
    #[command(flatten)]
    case_options: CaseOptions,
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
    pub fn run_seeds(
        profile: Profile,
        first_seed: u64,
        count: u64,
        report_progress: impl Fn() + Sync,
    ) -> Self {
        Self::run_on_threads(
            profile,
            first_seed,
            count,
            get_core_count(),
            report_progress,
        )
    }

    /// Like [`Self::run_seeds`], on `thread_count` threads.
    pub fn run_on_threads(
        profile: Profile,
        first_seed: u64,
        count: u64,
        thread_count: usize,
        report_progress: impl Fn() + Sync,
    ) -> Self {
        let shared_summary = Mutex::new(Self::default());
        run_jobs(count, thread_count, |offset| {
            let summary = Self::run_one_seed(profile, first_seed.wrapping_add(offset));
            shared_summary.lock().add_summary(summary);
            report_progress();
        });
        let mut summary = shared_summary.into_inner();
        summary.failed_seeds.sort_by_key(|failed| failed.seed);
        if profile == Profile::SmallLimits && count >= MIN_COVERAGE_SEED_COUNT {
            summary.missing_paths = summary.coverage.list_missing_paths();
        }
        summary
    }

    fn run_one_seed(profile: Profile, seed: u64) -> Self {
        let (mut summary, message) = match catch_panic(seed, || run_seed(profile, seed)) {
            Some(report) if report.violations.is_empty() => (Self::from(&report), None),
            Some(report) => (Self::from(&report), Some(report.violations.to_string())),
            None => (Self::default(), Some("panicked".to_owned())),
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

impl SimulateOptions {
    /// Runs the seeds and prints their summary. Fails if a seed fails, a path is never reached or a
    /// case misses a target.
    pub fn run_command(self, output: &Output) -> Result<()> {
        install_panic_hook();
        match self.cases.as_deref() {
            None => self.run_random_faults(output),
            Some([]) => self.run_cases(Case::value_variants(), output),
            Some(cases) => self.run_cases(cases, output),
        }
    }

    fn run_cases(&self, cases: &[Case], output: &Output) -> Result<()> {
        let seeds = (0..self.count).map(|offset| self.seed.wrapping_add(offset));
        let runs =
            Vec::from_iter(seeds.flat_map(|seed| cases.iter().map(move |&case| (case, seed))));
        let thread_count = self.jobs.map_or(
            get_core_count().min(MAX_DEFAULT_CASE_JOB_COUNT),
            usize::from,
        );
        let start_time = Instant::now();
        let progress_bar = start_item_progress("Simulating", runs.len() as u64);
        let summary = CaseSummary::run_cases(&runs, &self.case_options, thread_count, || {
            progress_bar.inc(1)
        });
        progress_bar.finish_and_clear();
        output.print_result(
            &summary,
            format_args!("{summary}, in {:.1?}", start_time.elapsed()),
        )?;
        let failed_count = summary.count_failures();
        ensure!(
            failed_count == 0,
            "{failed_count} of {} runs missed a target or broke a promise",
            runs.len()
        );
        Ok(())
    }

    fn run_random_faults(&self, output: &Output) -> Result<()> {
        let thread_count = self.jobs.map_or_else(get_core_count, usize::from);
        let start_time = Instant::now();
        let progress_bar = start_item_progress("Simulating", self.count);
        let summary =
            Summary::run_on_threads(self.profile, self.seed, self.count, thread_count, || {
                progress_bar.inc(1)
            });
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
