//! The measurements of the timed part of a run.

use heronfield_protocol::ResultCode;

use super::call::{Answer, Call, CompletedArrival};
use super::commit_gap::CommitGap;
use super::latency::Latencies;
use super::timeline::Timeline;

/// Counters and distributions. "Transfers" exclude retries; latencies include every call.
pub(super) struct Statistics {
    pub offered_count: u64,
    /// Transfers with a final outcome, rejections included.
    pub saved_count: u64,
    /// Calls that never left the process because a queue was full.
    pub not_sent_count: u64,
    pub last_scheduled_us: u64,

    pub latencies: Latencies,
    /// The time from the scheduled to the actual submission, which the generator itself adds.
    pub generator_lags: Latencies,
    pub commit_gap: CommitGap,
    pub timeline: Timeline,
    bank_latencies: Vec<Latencies>,
}

impl Statistics {
    pub(super) fn new(bank_count: usize) -> Self {
        Self {
            offered_count: 0,
            saved_count: 0,
            not_sent_count: 0,
            last_scheduled_us: 0,

            latencies: Latencies::with_precision(3),
            generator_lags: Latencies::with_precision(2),
            commit_gap: CommitGap::default(),
            timeline: Timeline::default(),
            bank_latencies: vec![Latencies::with_precision(2); bank_count],
        }
    }

    pub(super) fn record_arrival(&mut self, completed: &CompletedArrival) {
        let (scheduled_us, complete_us) = (completed.arrival.scheduled_us, completed.complete_us);
        let (mut answered_count, mut offered_count, mut saved_count) = (0, 0, 0);
        for (call, answer) in completed.iterate_calls() {
            let result = if let Answer::Result { result, .. } = answer {
                Some(result)
            } else {
                None
            };
            let is_transfer = matches!(call, Call::Transfer { .. });
            answered_count +=
                u64::from(result.is_some_and(|result| result != ResultCode::Unauthorized));
            offered_count += u64::from(is_transfer);
            saved_count += u64::from(is_transfer && result.is_some_and(ResultCode::is_recorded));
            self.not_sent_count += u64::from(answer == Answer::NotSent);
        }
        self.offered_count += offered_count;
        self.last_scheduled_us = self.last_scheduled_us.max(scheduled_us);
        self.generator_lags
            .record_latency(Some(completed.invoke_us.saturating_sub(scheduled_us)), 1);
        if offered_count > 0 {
            self.commit_gap
                .record_wait(scheduled_us, complete_us, saved_count);
        }
        if saved_count > 0 {
            self.saved_count += saved_count;

            self.timeline.get_interval_at(complete_us).saved_count += saved_count;
        }

        let interval = self.timeline.get_interval_at(scheduled_us);
        interval.offered_count += offered_count;
        let unanswered_count = completed.answers.len() as u64 - answered_count;
        let bank_latencies = &mut self.bank_latencies[completed.arrival.bank_index];
        for latencies in [&mut self.latencies, bank_latencies, &mut interval.latencies] {
            latencies.record_latency(None, unanswered_count);
            if answered_count > 0 {
                latencies.record_latency(
                    Some(complete_us.saturating_sub(scheduled_us)),
                    answered_count,
                );
            }
        }
    }

    /// Returns the latencies of the less busy half of the banks that made any call.
    pub(super) fn collect_small_bank_latencies(&self) -> Latencies {
        let mut banks = Vec::from_iter(
            self.bank_latencies
                .iter()
                .filter(|bank| bank.get_operation_count() > 0),
        );
        banks.sort_by_key(|bank| bank.get_operation_count());
        let mut merged = Latencies::with_precision(2);
        banks[..banks.len().div_ceil(2)]
            .iter()
            .for_each(|bank| merged.merge_from(bank));
        merged
    }
}
