//! Answers statements, feed pages and receipts off the execution thread.
//!
//! Banks take turns, one bounded step each. A query that does not fit or that fails is dropped: the
//! other replicas answer it, or the bank asks again. One that needs an archived segment which a peer can
//! supply waits for it, because `too_old` would say that the records are gone.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use heronfield_ledger::{PageError, PageJob, PageSource};
use heronfield_protocol::{BankId, Now, View};
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::history::ReadError;

use crate::context::Context;
use crate::internal::Message;
use crate::query::HistorySource;
use crate::replies::build_messages;
use crate::{StageId, StateAction, StateError, StateInput, StateStage};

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

/// See the module documentation.
pub struct QueryStage {
    context: Arc<Context>,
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

impl QueryStage {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            source: HistorySource::new(Arc::clone(&context)),
            context,
            queues: BTreeMap::new(),
            last_bank: BankId(0),
            waiting: Vec::new(),
            next_poll: Duration::ZERO,
            refill_jobs: VecDeque::new(),
            next_refill_poll: Duration::ZERO,
        }
    }

    fn add_jobs(&mut self, jobs: impl IntoIterator<Item = OrderedJob>) {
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
            if queue.len() < MAX_BANK_JOB_COUNT {
                queue.push_back((view, job));
            }
        }
    }

    fn run_next_job(&mut self, actions: &mut Vec<StateAction>) {
        let later_banks = (Bound::Excluded(self.last_bank), Bound::Unbounded);
        let Some((&bank_id, _)) = self.queues.range(later_banks).chain(&self.queues).next() else {
            return;
        };
        self.last_bank = bank_id;
        let queue = self
            .queues
            .get_mut(&bank_id)
            .expect("the key was just found");
        let (view, mut job) = queue.pop_front().expect("no queue is empty");
        match job.run_step(&self.source) {
            Ok(None) => queue.push_front((view, job)),
            // A page names its history, but may be too late for a hint of the leader.
            Ok(Some(reply)) => actions.push(StateAction::Replies(build_messages(
                [reply],
                view.get_reset_view(),
            ))),
            Err(PageError::Read(ReadError::Damaged(number))) => {
                actions.push(
                    Message::Damaged(StateFile::Segment(number)).address_to(StageId::Recovery),
                );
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
    }

    /// Runs the jobs again whose segments are not known to be in the queue of the refill.
    fn resume_refill_jobs(&mut self) {
        let status = self.context.archive.get_status();
        let missing_segments = status.map(|status| status.missing_segments);
        let is_waiting = |&(record_index, _): &(u64, OrderedJob)| {
            let number = self.context.geometry.get_segment_number(record_index);
            missing_segments
                .iter()
                .flatten()
                .any(|range| range.contains(&number))
                && self.source.is_refill_expected(record_index)
        };
        let resumed;
        (self.refill_jobs, resumed) = self.refill_jobs.drain(..).partition(is_waiting);
        self.add_jobs(resumed.into_iter().map(|(_, job)| job));
    }

    fn advance_queries(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        if self.next_poll <= now {
            self.next_poll = now + CERTIFICATE_POLL_INTERVAL;
            let jobs = std::mem::take(&mut self.waiting);
            self.add_jobs(jobs);
        }
        if self.next_refill_poll <= now && !self.refill_jobs.is_empty() {
            self.next_refill_poll = now + REFILL_POLL_INTERVAL;
            self.resume_refill_jobs();
        }
        self.run_next_job(actions);
        Ok(self.context.store.index_files.check_writes()?)
    }
}

impl StateStage for QueryStage {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        match input {
            StateInput::Timer => self.advance_queries(now.monotonic, actions)?,
            StateInput::Internal(message) => match *message.0 {
                Message::Queries(view, jobs) => {
                    self.add_jobs(jobs.into_iter().map(|job| (view, job)))
                }
                Message::SetLoaded(_) => {
                    self.queues.clear();
                    self.waiting.clear();
                    self.refill_jobs.clear();
                }
                _ => unreachable!("the message is not for the query stage"),
            },
            _ => {}
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        let deadlines = [
            (!self.queues.is_empty()).then_some(Duration::ZERO),
            (!self.waiting.is_empty()).then_some(self.next_poll),
            (!self.refill_jobs.is_empty()).then_some(self.next_refill_poll),
        ];
        deadlines.into_iter().flatten().min()
    }
}
