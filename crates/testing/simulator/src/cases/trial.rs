//! The steps that cases share: start under load, measure, and compare with targets.

use std::fmt::{self, Display};
use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use heronfield_checker::Violations;
use serde::Serialize;

use super::{Case, CaseOptions, SECOND};
use crate::{CounterSnapshot, LoadReport, MONTH_END_EXPONENT, Settings, Simulation};

/// The banks connect and the replicas become ready within this time.
const START_TIME: Duration = Duration::from_millis(1_500);
/// The banks learn their routes and latencies within this time under load.
const WARM_UP_TIME: Duration = Duration::from_secs(2);
/// The period without a fault, with which the others are compared.
const BASELINE_TIME: Duration = Duration::from_secs(2);
/// A call that is not answered this long after the last period counts as infinitely slow.
const MAX_COOL_DOWN_TIME: Duration = Duration::from_secs(10);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One measurement and its limit.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Target {
    /// What was measured.
    pub name: &'static str,
    /// The measured value.
    pub value: f64,
    /// `<=` or `>=`.
    pub relation: &'static str,
    /// The worst value that meets the target.
    pub limit: f64,
    /// Whether `value` is within `limit`.
    pub is_met: bool,
}

/// The result of one case.
#[derive(Clone, Debug, Serialize)]
pub struct CaseReport {
    /// The case that ran.
    pub case: Case,
    /// Its seed.
    pub seed: u64,
    /// The period before the fault.
    pub baseline: LoadReport,
    /// The period that the targets are about.
    pub measured: LoadReport,
    /// The calls per second that the cluster can answer, if a target depends on that.
    pub capacity_per_s: Option<f64>,
    /// The limits of the case.
    pub targets: Vec<Target>,
    /// The promises that were broken.
    #[serde(flatten)]
    pub violations: Violations,
    /// See [`Simulation::get_trace_hash`].
    pub trace_hash: u64,
}

impl CaseReport {
    /// Returns whether every target is met and no promise is broken.
    pub fn is_passed(&self) -> bool {
        self.violations.is_empty() && self.targets.iter().all(|target| target.is_met)
    }
}

impl Display for CaseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let case = self.case.to_possible_value().expect("no case is skipped");
        writeln!(formatter, "{}, seed {}", case.get_name(), self.seed)?;
        writeln!(formatter, "  baseline: {}", self.baseline)?;
        writeln!(formatter, "  measured: {}", self.measured)?;
        if let Some(capacity) = self.capacity_per_s {
            writeln!(formatter, "  capacity: {capacity:.0} calls/s")?;
        }
        for Target {
            name,
            value,
            relation,
            limit,
            is_met,
        } in &self.targets
        {
            let verdict = if *is_met { "met" } else { "MISSED" };
            writeln!(
                formatter,
                "  {verdict:<6}  {name} = {value:.2}, target {relation} {limit:.2}"
            )?;
        }
        match self.violations.is_empty() {
            true => Ok(()),
            false => writeln!(formatter, "  {}", self.violations),
        }
    }
}

/// A running case.
pub(super) struct Trial {
    pub cluster: Simulation,
    baseline_period: Range<CounterSnapshot>,
    /// The baseline and the measured period, once the trial has ended.
    reports: Option<(LoadReport, LoadReport)>,
    targets: Vec<Target>,
    pub capacity: Option<f64>,
}

pub(super) fn build_settings(options: &CaseOptions) -> Settings {
    Settings {
        replica_count: options.replicas,
        has_details: options.details,
        packet_bytes: options.packet_bytes.into(),
        ..Settings::new_for_load(options.banks.into(), options.get_hardware())
    }
}

/// Returns the most calls per second that a cluster without faults answers, from a separate
/// simulation in which the load grows until a third of it waits.
pub(super) fn measure_capacity(options: &CaseOptions, seed: u64) -> f64 {
    if let Some(capacity) = options.capacity {
        return capacity.into();
    }
    let mut cluster = Simulation::start_cluster(build_settings(options), seed);
    cluster.run_for(START_TIME);
    let (mut rate, mut capacity) = (f64::from(options.rate), 0.0_f64);
    loop {
        cluster.set_total_rate(rate, MONTH_END_EXPONENT);
        cluster.run_for(SECOND / 2);
        let period = cluster.run_period(SECOND);
        let report = cluster.measure_load(&period);
        capacity = capacity.max(report.answered_per_s);
        if report.answered_per_s < 0.67 * report.offered_per_s
            || !cluster.get_violations().is_empty()
        {
            return capacity;
        }
        rate *= 2.0;
    }
}

impl Trial {
    /// Starts a cluster and runs the load of `options` through the baseline period.
    pub fn start_load(options: &CaseOptions, seed: u64) -> Self {
        Self::start_with(
            build_settings(options),
            options.rate.into(),
            MONTH_END_EXPONENT,
            seed,
        )
    }

    pub fn start_with(settings: Settings, rate: f64, exponent: f64, seed: u64) -> Self {
        let mut cluster = Simulation::start_cluster(settings, seed);
        cluster.run_for(START_TIME);
        cluster.set_total_rate(rate, exponent);
        cluster.run_for(WARM_UP_TIME);
        let baseline_period = cluster.run_period(BASELINE_TIME);
        // A fault must not delay the last calls of the baseline.
        cluster.run_for(SECOND / 2);
        Self {
            baseline_period,
            cluster,
            reports: None,
            capacity: None,
            targets: Vec::new(),
        }
    }

    /// Runs for `duration`, and measures that period.
    pub fn measure_for(&mut self, duration: Duration) -> (LoadReport, LoadReport) {
        let period = self.cluster.run_period(duration);
        self.measure_period(&period)
    }

    /// Continues the load until the calls so far have ended. Returns the reports of the baseline
    /// and of `period`.
    pub fn measure_period(&mut self, period: &Range<CounterSnapshot>) -> (LoadReport, LoadReport) {
        let mut elapsed = Duration::ZERO;
        while elapsed < self.cluster.get_longest_wait().min(MAX_COOL_DOWN_TIME) {
            self.cluster.run_for(POLL_INTERVAL);
            elapsed += POLL_INTERVAL;
        }
        self.measure_now(period)
    }

    /// Like [`Self::measure_period`], but counts the calls that are waiting as unanswered.
    pub fn measure_now(&mut self, period: &Range<CounterSnapshot>) -> (LoadReport, LoadReport) {
        let reports =
            [&self.baseline_period, period].map(|period| self.cluster.measure_load(period));
        self.reports.insert(reports.into()).clone()
    }

    pub fn require_at_most(&mut self, name: &'static str, value: f64, limit: f64) {
        let is_met = value <= limit && limit.is_finite();
        self.targets.push(Target {
            name,
            value,
            relation: "<=",
            limit,
            is_met,
        });
    }

    pub fn require_at_least(&mut self, name: &'static str, value: f64, limit: f64) {
        let is_met = value >= limit && limit > 0.0;
        self.targets.push(Target {
            name,
            value,
            relation: ">=",
            limit,
            is_met,
        });
    }

    pub fn build_report(mut self, case: Case, seed: u64) -> CaseReport {
        self.cluster.check_answers();
        let (baseline, measured) = self.reports.expect("every case measures a period");
        CaseReport {
            case,
            seed,
            baseline,
            measured,
            capacity_per_s: self.capacity,
            targets: self.targets,
            violations: self.cluster.get_violations().clone(),
            trace_hash: self.cluster.get_trace_hash(),
        }
    }
}
