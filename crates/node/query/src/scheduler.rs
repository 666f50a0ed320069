//! Answers statements, feed pages and receipts off the execution thread.
//!
//! Banks take turns, one bounded step each. A query that does not fit or that fails is dropped: the
//! other replicas answer it, or the bank asks again. One that needs an archived segment which a peer can
//! supply waits for it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use heronfield_ledger::{Absence, LedgerReply, PageError, PageJob, PageSource};
use heronfield_protocol::{BankId, View};
use heronfield_state_files::StateError;
use heronfield_state_files::history::ReadError;

use crate::QueryContext;
use crate::source::HistorySource;

/// Only the oldest query of a bank holds a partial page, so these are small.
const MAX_BANK_JOB_COUNT: usize = 256;
const MAX_WAITING_JOB_COUNT: usize = 16_384;
/// Beyond this many queries that wait for the archive, the oldest is dropped.
const MAX_REFILL_JOB_COUNT: usize = 1024;
const REFILL_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How often receipts check whether a certificate covers their records.
const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A job, after the view of the block that has ordered it.
type OrderedJob = (View, PageJob);

/// The result of a job that has ended.
pub enum QueryOutput {
    /// The reply, with the view of the block that ordered the query.
    Reply(View, LedgerReply),
    /// The retained segment with this number failed verification.
    DamagedSegment(u64),
}

/// Adds `job` to a bank's `queue`, whose first job may have started.
///
/// The jobs for details run newest first, in the positions at which they arrived. Their bank repeats a late one, so
/// in the order of arrival an overloaded replica would answer only those that the bank has abandoned.
fn insert_job<T>(queue: &mut VecDeque<T>, mut job: T, is_details: impl Fn(&T) -> bool) {
    if is_details(&job) {
        for waiting in queue
            .iter_mut()
            .skip(1)
            .filter(|waiting| is_details(waiting))
        {
            std::mem::swap(waiting, &mut job);
        }
    }
    if queue.len() < MAX_BANK_JOB_COUNT {
        queue.push_back(job);
    }
}

/// Runs the queries of all banks in turn.
pub struct QueryScheduler {
    context: Arc<QueryContext>,
    source: HistorySource,
    /// Only banks with runnable jobs have an entry.
    queues: BTreeMap<BankId, VecDeque<OrderedJob>>,
    last_bank: BankId,
    /// Receipts for records that no certificate covers yet.
    waiting: Vec<OrderedJob>,
    next_poll: Duration,
    /// The jobs that wait for the archive, each with the index of the record that it lacks.
    refill_jobs: VecDeque<(u64, OrderedJob)>,
    next_refill_poll: Duration,
}

impl QueryScheduler {
    /// With `is_parallel`, the reads of one step overlap on a thread pool.
    pub fn new(context: Arc<QueryContext>, is_parallel: bool) -> Self {
        Self {
            source: HistorySource::new(Arc::clone(&context), is_parallel),
            context,
            queues: BTreeMap::new(),
            last_bank: BankId(0),
            waiting: Vec::new(),
            next_poll: Duration::ZERO,
            refill_jobs: VecDeque::new(),
            next_refill_poll: Duration::ZERO,
        }
    }

    /// Queues `jobs`, each with the view of its block.
    pub fn add_jobs(&mut self, jobs: impl IntoIterator<Item = OrderedJob>) {
        // The opening state has no certificate to put into a receipt.
        let certified = self
            .context
            .store
            .get_certified()
            .filter(|state| state.certificate.is_some());
        let certified_count = certified.map_or(0, |state| state.summary.record_count);
        for (view, job) in jobs {
            if job.get_required_certified_count() > certified_count {
                if self.waiting.len() < MAX_WAITING_JOB_COUNT {
                    self.waiting.push((view, job));
                }
                continue;
            }
            let queue = self.queues.entry(job.get_bank_id()).or_default();
            insert_job(queue, (view, job), |(_, job)| job.is_details_job());
        }
    }

    fn run_next_job(&mut self) -> Option<QueryOutput> {
        let later_banks = (Bound::Excluded(self.last_bank), Bound::Unbounded);
        let (&bank_id, _) = self.queues.range(later_banks).chain(&self.queues).next()?;
        self.last_bank = bank_id;
        let queue = self
            .queues
            .get_mut(&bank_id)
            .expect("the key was just found");
        let (view, mut job) = queue.pop_front().expect("no queue is empty");
        let mut output = None;
        match job.run_step(&self.source) {
            Ok(None) => queue.push_front((view, job)),
            Ok(Some(reply)) => output = Some(QueryOutput::Reply(view, reply)),
            Err(PageError::Read(ReadError::Damaged(number))) => {
                output = Some(QueryOutput::DamagedSegment(number))
            }
            Err(PageError::Missing(record_index)) if job.is_expired_record(record_index) => {
                if self.refill_jobs.len() == MAX_REFILL_JOB_COUNT {
                    self.refill_jobs.pop_front();
                }
                self.refill_jobs.push_back((record_index, (view, job)));
            }
            Err(error) => tracing::warn!(%bank_id, %error, "cannot answer a query"),
        }
        if queue.is_empty() {
            self.queues.remove(&bank_id);
        }
        output
    }

    /// Runs the jobs again whose segments are not known to be in the queue of the refill.
    fn resume_refill_jobs(&mut self) {
        let status = self.context.archive.get_status();
        let missing_segments = status.map(|status| status.missing_segments);
        let is_waiting = |&(record_index, _): &(u64, OrderedJob)| {
            let number = self.context.store.geometry.get_segment_number(record_index);
            missing_segments
                .iter()
                .flatten()
                .any(|range| range.contains(&number))
                && self.source.classify_absence(record_index) == Absence::Refilling
        };
        let resumed;
        (self.refill_jobs, resumed) = self.refill_jobs.drain(..).partition(is_waiting);
        self.add_jobs(resumed.into_iter().map(|(_, job)| job));
    }

    /// Runs one step of the next job.
    pub fn advance_queries(&mut self, now: Duration) -> Result<Option<QueryOutput>, StateError> {
        if self.next_poll <= now {
            self.next_poll = now + CERTIFICATE_POLL_INTERVAL;
            let jobs = std::mem::take(&mut self.waiting);
            self.add_jobs(jobs);
        }
        if self.next_refill_poll <= now && !self.refill_jobs.is_empty() {
            self.next_refill_poll = now + REFILL_POLL_INTERVAL;
            self.resume_refill_jobs();
        }
        let output = self.run_next_job();
        self.context.store.index_files.check_writes()?;
        Ok(output)
    }

    /// Drops every job.
    pub fn cancel_jobs(&mut self) {
        self.queues.clear();
        self.waiting.clear();
        self.refill_jobs.clear();
    }

    /// Returns when [`Self::advance_queries`] must next run.
    pub fn get_deadline(&self) -> Option<Duration> {
        let deadlines = [
            (!self.queues.is_empty()).then_some(Duration::ZERO),
            (!self.waiting.is_empty()).then_some(self.next_poll),
            (!self.refill_jobs.is_empty()).then_some(self.next_refill_poll),
        ];
        deadlines.into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_the_newest_details_first_without_delaying_other_jobs() {
        let (mut queue, is_details) = (VecDeque::new(), |job: &i32| *job > 0);
        for job in [1, 2, -1, 3, -2, 4] {
            insert_job(&mut queue, job, is_details);
        }
        assert_eq!(queue, [1, 4, -1, 3, -2, 2]);

        (5..1000).for_each(|job| insert_job(&mut queue, job, is_details));
        assert_eq!(queue.len(), MAX_BANK_JOB_COUNT);
        assert_eq!(Vec::from_iter(queue.drain(..5)), [1, 999, -1, 998, -2]);
    }
}
