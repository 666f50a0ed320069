//! What the honest banks see during a period of a simulation.

use std::fmt::{self, Display};
use std::ops::{Deref, Range};
use std::time::Duration;

use heronfield_checker::report::{CallReport, Wait};
use heronfield_client::{ClientError, NotSent};
use heronfield_protocol::View;
use serde::Serialize;

use super::Simulation;
use super::bank::Bank;

/// The counters of a simulation at the start or the end of a period.
#[derive(Clone, Copy, Debug)]
pub struct CounterSnapshot {
    time_us: u64,
    view: View,
    ordered_transfer_count: usize,
    distinct_transfer_count: usize,
}

/// The measurements of one period. An infinite time is `null` in JSON.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LoadReport {
    /// What the times of the calls show.
    #[serde(flatten)]
    pub calls: CallReport,
    /// The further copies of transfers in blocks, over the transfers that were ordered for the first time.
    pub ordered_twice_ratio: f64,
    /// The calls that the SDK refused, or gave up on before their timeout.
    pub dropped_count: usize,
    /// The calls that ended with any other error.
    pub failed_count: usize,
    /// By how much the view has risen.
    pub view_changes: u64,
}

impl Deref for LoadReport {
    type Target = CallReport;

    fn deref(&self) -> &CallReport {
        &self.calls
    }
}

impl Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}, {:.1}% ordered twice, {} dropped, {} failed, {} view changes",
            self.calls,
            100.0 * self.ordered_twice_ratio,
            self.dropped_count,
            self.failed_count,
            self.view_changes,
        )
    }
}

impl Simulation {
    /// Returns the current counters, for [`Self::measure_load`].
    pub fn take_snapshot(&self) -> CounterSnapshot {
        CounterSnapshot {
            time_us: self.now.as_micros() as u64,
            view: self.invariants.get_highest_view(),
            ordered_transfer_count: self.ordered_transfer_count,
            distinct_transfer_count: self.transfer_heights.len(),
        }
    }

    /// Runs for `duration` and returns that period.
    pub fn run_period(&mut self, duration: Duration) -> Range<CounterSnapshot> {
        let start = self.take_snapshot();
        self.run_for(duration);
        start..self.take_snapshot()
    }

    /// Returns the age of the oldest call that is waiting, or zero.
    pub fn get_longest_wait(&self) -> Duration {
        let waits = self.banks.iter().filter(|bank| bank.pending_call_count > 0);
        let oldest_starts = waits.filter_map(|bank| {
            let mut pending = list_waits(bank)
                .rev()
                .filter(|wait| wait.end_us == u64::MAX);
            Some(pending.nth(bank.pending_call_count - 1)?.start_us)
        });
        oldest_starts.min().map_or(Duration::ZERO, |start_us| {
            self.now - Duration::from_micros(start_us)
        })
    }

    /// Counts the separate periods in which calls of `bank_index` waited for longer than `max_latency`.
    pub fn count_delay_periods(&self, bank_index: usize, max_latency: Duration) -> usize {
        let (mut period_count, mut period_end_us) = (0, 0);
        for wait in list_waits(&self.banks[bank_index]) {
            let end_us = wait.end_us.min(self.now.as_micros() as u64);
            if Duration::from_micros(end_us - wait.start_us) > max_latency {
                period_count += usize::from(wait.start_us >= period_end_us);
                period_end_us = period_end_us.max(end_us);
            }
        }
        period_count
    }

    /// Measures `period`. Run on for a while after it first, so that its last calls are answered.
    pub fn measure_load(&self, period: &Range<CounterSnapshot>) -> LoadReport {
        let Range { start, end } = period;
        let times_us = start.time_us..end.time_us;
        let refusals = self.banks.iter().flat_map(list_refusals);
        let refused_count = refusals
            .filter(|refusal| times_us.contains(&refusal.start_us))
            .count();
        let banks = self
            .banks
            .iter()
            .map(|bank| list_waits(bank).chain(list_refusals(bank)));
        let (early_count, failed_count) = self.count_failures(&times_us);
        let distinct_count = end.distinct_transfer_count - start.distinct_transfer_count;
        let copy_count = end.ordered_transfer_count - start.ordered_transfer_count - distinct_count;
        LoadReport {
            calls: CallReport::measure_period(banks, &times_us),
            ordered_twice_ratio: copy_count as f64 / distinct_count.max(1) as f64,
            dropped_count: refused_count + early_count,
            failed_count,
            view_changes: end.view.0 - start.view.0,
        }
    }

    /// Counts the calls that the SDK gave up on before their timeout, and the other failed calls.
    fn count_failures(&self, times_us: &Range<u64>) -> (usize, usize) {
        let failures = self.banks.iter().flat_map(|bank| bank.failures.values());
        let failures = failures.filter(|(time, _)| times_us.contains(&(time.as_micros() as u64)));
        let early_failures = failures.clone().filter(|(_, error)| {
            matches!(error, ClientError::NotSent(NotSent::Timeout(age)) if *age < self.settings.call_timeout)
        });
        let early_count = early_failures.count();
        (early_count, failures.count() - early_count)
    }
}

fn list_waits(bank: &Bank) -> impl DoubleEndedIterator<Item = Wait> {
    bank.calls.iter().enumerate().map(|(index, call)| {
        let answer_us = call.answer.as_ref().map(|answer| answer.complete_us);
        let get_failure_us = || Some(bank.failures.get(&index)?.0.as_micros() as u64);
        Wait {
            start_us: call.invoke_us,
            end_us: answer_us.or_else(get_failure_us).unwrap_or(u64::MAX),
            is_answered: answer_us.is_some(),
        }
    })
}

fn list_refusals(bank: &Bank) -> impl Iterator<Item = Wait> {
    bank.refusal_times.iter().map(|time| Wait {
        start_us: time.as_micros() as u64,
        end_us: time.as_micros() as u64,
        is_answered: false,
    })
}
