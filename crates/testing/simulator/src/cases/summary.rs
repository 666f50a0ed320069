//! The results of several cases and seeds.

use std::fmt::{self, Display};

use parking_lot::Mutex;
use serde::Serialize;

use super::{Case, CaseOptions, CaseReport, run_case};
use crate::parallel::{catch_panic, run_jobs};

/// The reports of a set of runs.
#[derive(Debug, Default, Serialize)]
pub struct CaseSummary {
    /// In order of case and seed.
    pub cases: Vec<CaseReport>,
    /// The runs that panicked, and so have no report.
    pub panicked_runs: Vec<(Case, u64)>,
}

impl CaseSummary {
    /// Runs each (case, seed) of `runs` on `thread_count` threads, and calls `report_progress` after each.
    pub fn run_cases(
        runs: &[(Case, u64)],
        options: &CaseOptions,
        thread_count: usize,
        report_progress: impl Fn() + Sync,
    ) -> Self {
        let shared_summary = Mutex::new(Self::default());
        run_jobs(runs.len() as u64, thread_count, |index| {
            let (case, seed) = runs[index as usize];
            match catch_panic(seed, || run_case(case, options, seed)) {
                Some(report) => shared_summary.lock().cases.push(report),
                None => shared_summary.lock().panicked_runs.push((case, seed)),
            }
            report_progress();
        });
        let mut summary = shared_summary.into_inner();
        summary
            .cases
            .sort_by_key(|report| (report.case, report.seed));
        summary.panicked_runs.sort();
        summary
    }

    /// Returns the number of runs that missed a target, broke a promise or panicked.
    pub fn count_failures(&self) -> usize {
        let failures = self.cases.iter().filter(|report| !report.is_passed());
        failures.count() + self.panicked_runs.len()
    }
}

impl Display for CaseSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cases
            .iter()
            .try_for_each(|report| report.fmt(formatter))?;
        for (case, seed) in &self.panicked_runs {
            writeln!(formatter, "{case:?}, seed {seed}: panicked")?;
        }
        let run_count = self.cases.len() + self.panicked_runs.len();
        write!(
            formatter,
            "{run_count} runs, {} failed",
            self.count_failures()
        )
    }
}
