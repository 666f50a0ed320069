//! Keeps the payment details complete, and beside their segments.
//!
//! A replica signs a checkpoint only after it has synced the details of the blocks that it has executed.
//! It lacks those of the records that it has fetched instead, and a disk may lose others. So after a load
//! this stage verifies every segment whose details the process has not written: first those that lack details,
//! and the newest first. It checks small segments in batches, fetches what is missing from the peers, and scrubs once nothing is left. Readiness
//! waits for none of this. Its findings go into the verdicts that it shares with the archive.

mod check;
mod fetcher;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

pub use fetcher::is_details_request;
use heronfield_archive::ArchiveReader;
use heronfield_pipeline::StateEvent;
use heronfield_protocol::Now;
use heronfield_protocol::status::DetailsStatus;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::pacer::Pacer;
use heronfield_state_files::verdicts::DetailsVerdict;
use heronfield_storage::IoError;
use rangemap::RangeSet;

use self::check::{SegmentCheck, finish_checks, is_expired};
use self::fetcher::Fetcher;
use crate::context::RecoveryContext;
use crate::internal::Message;
use crate::recovery::MAX_EXPIRY_LAG;
use crate::{
    StageId, StateAction, StateCounter, StateError, StateInput, StateStage, TransferMessage,
};

const ALARM_KIND: &str = "details_incomplete";
/// How often the state directory is listed, and a segment that could not be completed is tried again.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The least that a step is charged, so that steps which read nothing are paced too.
const MIN_STEP_BYTES: usize = 16 << 10;

/// See the module documentation.
pub struct DetailsStage {
    context: Arc<RecoveryContext>,
    archive: ArchiveReader,
    fetcher: Fetcher,
    is_loaded: bool,
    /// The unverified segments that the current pass has tried.
    tried: RangeSet<u64>,
    /// The current pass of the scrubber has tried the segments from this number on.
    scrub_end: u64,
    /// The expired segments whose details are still in the state directory, newest first.
    expired_numbers: Vec<u64>,
    /// The newest of `expired_numbers` at an earlier time, and that time, until it has moved.
    backlog_marker: Option<(u64, Duration)>,
    /// The checks of unverified segments, or else one of the scrubber.
    checks: Vec<SegmentCheck>,
    /// Whether `checks` has that of the scrubber.
    is_scrubbing: bool,
    pacer: Pacer,
    /// Whether `pacer` was last charged at the scrubber's rate.
    is_paced_by_scrub: bool,
    next_poll: Duration,
    published: (Option<DetailsStatus>, Option<String>),
}

impl DetailsStage {
    pub fn new(context: Arc<RecoveryContext>) -> Self {
        Self {
            archive: ArchiveReader::new(Arc::clone(&context.store)),
            fetcher: Fetcher::new(&context),
            context,
            is_loaded: false,
            tried: RangeSet::new(),
            scrub_end: 0,
            expired_numbers: Vec::new(),
            backlog_marker: None,
            checks: Vec::new(),
            is_scrubbing: false,
            pacer: Pacer::default(),
            is_paced_by_scrub: false,
            next_poll: Duration::ZERO,
            published: (None, None),
        }
    }

    fn handle_message(&mut self, message: Message) -> Result<(), IoError> {
        match message {
            Message::SetLoaded(is_loaded) => {
                self.is_loaded = is_loaded;
                self.cancel_checks();
                self.tried.clear();
                if is_loaded {
                    self.poll_segments()?;
                }
                self.context.store.verdicts.lock().is_current = is_loaded;
            }
            Message::CheckDetails(numbers) if !numbers.is_empty() => {
                self.context.store.verdicts.lock().request_check(numbers);
                self.pacer = Pacer::default();
            }
            Message::CheckDetails(_) => {}
            _ => unreachable!("the message is not for the details stage"),
        }
        Ok(())
    }

    fn cancel_checks(&mut self) {
        self.checks.clear();
        self.is_scrubbing = false;
        self.context.store.verdicts.lock().cancel_checks();
        self.fetcher.cancel_all();
    }

    /// Finds new work, and starts the passes again that have ended.
    fn poll_segments(&mut self) -> Result<(), IoError> {
        let store = &self.context.store;
        let first_stored = store.get_first_stored_segment();
        // A file is expected only after it was created, so this precedes the listing.
        let expected_numbers = store.verdicts.lock().list_expected_details(first_stored);
        let files = BTreeSet::from_iter(store.directory.list_files()?);
        let file_numbers = BTreeSet::from_iter(files.iter().filter_map(|&file| match file {
            StateFile::Details(number) => Some(number),
            _ => None,
        }));
        let newest_first = file_numbers.range(..first_stored).rev().copied();
        // Details leave the directory after their segment, so a copy of it never lacks them.
        let has_left = |&number: &u64| {
            is_expired(store, number) && !files.contains(&StateFile::Segment(number))
        };
        self.expired_numbers = Vec::from_iter(newest_first.filter(has_left));

        let mut verdicts = store.verdicts.lock();
        for number in expected_numbers {
            if !file_numbers.contains(&number) {
                verdicts.report_loss(number);
            }
        }
        verdicts.report_absent_files(first_stored..u64::MAX, &file_numbers);
        if self.context.archive.directory.is_none() {
            verdicts.drop_details(0..first_stored);
        }
        drop(verdicts);
        if self.find_due_segment().is_none() {
            self.tried.clear();
            // A segment has one check at a time.
            let checks = self.checks.iter().filter(|_| !self.is_scrubbing);
            self.tried
                .extend(checks.map(|check| check.number..check.number + 1));
        }
        if self.expired_numbers.is_empty() {
            self.backlog_marker = None;
        }
        if self.find_scrubbed_segment().is_none() {
            self.scrub_end = u64::MAX;
        }
        Ok(())
    }

    /// Returns the unverified segment whose check can start now.
    fn find_startable_segment(&self) -> Option<u64> {
        let has_room = self.checks.len() < self.context.geometry.get_batch_segment_count();
        (has_room || self.is_scrubbing).then(|| self.find_due_segment())?
    }

    fn is_complete(&self, check: &SegmentCheck) -> bool {
        !check.has_unread_records() && !self.fetcher.has_span(check.number)
    }

    /// Returns whether a check has records to read, or another can start.
    fn has_unread_records(&self) -> bool {
        self.checks.iter().any(SegmentCheck::has_unread_records)
            || self.find_startable_segment().is_some()
    }

    fn find_due_segment(&self) -> Option<u64> {
        let store = &self.context.store;
        let first_stored = store.get_first_stored_segment();
        store
            .verdicts
            .lock()
            .find_due_segment(&self.tried, first_stored)
    }

    fn find_scrubbed_segment(&self) -> Option<u64> {
        let store = &self.context.store;
        let first_stored = store.get_first_stored_segment();
        let number = store
            .verdicts
            .lock()
            .find_checkable_segment(0..self.scrub_end, first_stored);
        number.filter(|_| self.context.config.scrub_bytes_per_second > 0)
    }

    /// Moves the oldest expired details out of the state directory, and reports whether those accumulate.
    fn expire_next_details(&mut self, now: Duration) -> Result<(), IoError> {
        let (details, archive) = (&self.context.store.details, &self.context.archive);
        let newest_number = self.expired_numbers.first();
        self.backlog_marker = self
            .backlog_marker
            .or(newest_number.map(|&number| (number, now)));
        let batch_count = self.context.geometry.get_batch_segment_count();
        let numbers = self
            .expired_numbers
            .split_off(self.expired_numbers.len().saturating_sub(batch_count));
        if let Some(&number) = numbers.first() {
            match archive.tolerate_removal(details.expire_details(&numbers))? {
                Some(_) => _ = self.backlog_marker.take_if(|marker| marker.0 <= number),
                // The next poll tries again.
                None => self.expired_numbers.clear(),
            }
        }
        let is_lagging = self
            .backlog_marker
            .is_some_and(|(_, time)| time + MAX_EXPIRY_LAG <= now);
        details
            .is_expiry_lagging
            .store(is_lagging, Ordering::Relaxed);
        Ok(())
    }

    /// Starts a check, unless one has records left to read. Scrubbing gives way to any other.
    fn start_check(&mut self) {
        let is_reading = self.checks.iter().any(SegmentCheck::has_unread_records);
        let number = if (!is_reading || self.is_scrubbing)
            && let Some(number) = self.find_startable_segment()
        {
            if self.is_scrubbing {
                self.cancel_checks();
            }
            self.tried.insert(number..number + 1);
            // The scrubber's rate must not delay it.
            if std::mem::take(&mut self.is_paced_by_scrub) {
                self.pacer = Pacer::default();
            }
            number
        } else if self.checks.is_empty()
            && let Some(number) = self.find_scrubbed_segment()
        {
            (self.scrub_end, self.is_scrubbing) = (number, true);
            number
        } else {
            return;
        };
        self.checks
            .push(SegmentCheck::new(&self.context.store, number));
    }

    /// Verifies the next records of the newest check, which is the only one that may have any left.
    fn read_next_records(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let (store, config) = (&self.context.store, &self.context.config);
        let Some(check) = self
            .checks
            .last_mut()
            .filter(|check| check.has_unread_records())
        else {
            return Ok(());
        };
        let number = check.number;
        let byte_count =
            check.verify_next_records(&self.context, &self.archive, &mut self.fetcher)?;
        // The history's scrubber does not read the open segment.
        if check.has_damaged_records {
            let file = StateFile::Segment(number);
            actions.push(Message::Damaged(file).address_to(StageId::Recovery));
        }
        if self.fetcher.has_span(number) {
            store.verdicts.lock().report_gap(number);
        }
        self.is_paced_by_scrub = !store.verdicts.lock().is_unverified(number);
        let rate = match self.is_paced_by_scrub {
            true => config.scrub_bytes_per_second,
            false => config.archive_refill_bytes_per_second,
        };
        self.pacer
            .charge_work(byte_count.max(MIN_STEP_BYTES), rate, now);
        Ok(())
    }

    /// Does one step of the checks. Complete ones end only when no other can advance, so that they share their syncs.
    fn advance_checks(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        // A scrub that has found a gap continues like any other check.
        if self.is_scrubbing
            && let number = self.checks[0].number
            && self.context.store.verdicts.lock().is_unverified(number)
        {
            self.is_scrubbing = false;
            self.tried.insert(number..number + 1);
        }
        self.start_check();
        if self.pacer.is_due(now) && self.fetcher.has_capacity() {
            self.read_next_records(now, actions)?;
        }
        let peers = self.context.list_peers();
        let incomplete_numbers = self.fetcher.send_requests(&peers, now, actions);
        for check in &mut self.checks {
            check.has_gap |= incomplete_numbers.contains(&check.number);
        }
        if self.has_unread_records() {
            return Ok(());
        }
        let checks = std::mem::take(&mut self.checks).into_iter();
        let (complete, waiting): (Vec<_>, Vec<_>) =
            checks.partition(|check| self.is_complete(check));
        self.is_scrubbing &= !waiting.is_empty();
        self.checks = waiting;
        for (check, verdict) in complete
            .iter()
            .zip(finish_checks(&self.context, &complete)?)
        {
            let (number, verdicts) = (check.number, &self.context.store.verdicts);
            let is_complete = matches!(verdict, DetailsVerdict::Complete { .. });
            if is_complete && check.is_refilled {
                actions.push(StateAction::Count(StateCounter::DetailsRefilled));
            }
            if !verdicts.lock().finish_check(number, verdict) || is_complete {
                self.tried.remove(number..number + 1);
            }
        }
        Ok(())
    }

    fn run_step(&mut self, now: Duration, actions: &mut Vec<StateAction>) -> Result<(), IoError> {
        if self.next_poll <= now {
            self.next_poll = now + POLL_INTERVAL;
            self.poll_segments()?;
        }
        self.expire_next_details(now)?;
        self.advance_checks(now, actions)
    }

    fn publish_changes(&mut self, actions: &mut Vec<StateAction>) {
        let verdicts = self.context.store.verdicts.lock();
        let (status, unobtainable) = (
            verdicts.build_details_status(),
            verdicts.get_unobtainable_details(),
        );
        let text = unobtainable.last().map(|range| {
            let count: u64 = unobtainable.iter().map(|range| range.end - range.start).sum();
            format!(
                "payment details of {count} segments are missing and cannot be refilled now, of which the newest is segment {}",
                range.end - 1
            )
        });
        if self.published.0 != status {
            actions.push(Message::VerdictsChanged.address_to(StageId::Recovery));
        }
        if self.published.1 != text {
            actions.push(StateAction::Event(StateEvent::Alarm {
                kind: ALARM_KIND,
                text: text.clone(),
            }));
        }
        self.published = (status, text);
    }
}

impl StateStage for DetailsStage {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        let result = match input {
            StateInput::Timer if self.is_loaded => self.run_step(now.monotonic, actions),
            StateInput::Peer {
                sender,
                message:
                    TransferMessage::Response {
                        request_id,
                        payload,
                    },
            } => {
                let payload = payload.unwrap_or_default();
                let answer = self
                    .fetcher
                    .take_answer(sender, request_id, &payload, now.monotonic);
                answer.map_or(Ok(()), |(number, runs)| {
                    let check = self.checks.iter_mut().find(|check| check.number == number);
                    check
                        .expect("spans are cancelled with their check")
                        .write_fetched_runs(&self.context, &runs)
                })
            }
            StateInput::Internal(message) => self.handle_message(*message.0),
            _ => Ok(()),
        };
        // The next pass tries the segment again.
        if self.context.archive.tolerate_removal(result)?.is_none() {
            self.cancel_checks();
        }
        self.publish_changes(actions);
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        if !self.is_loaded
            || self
                .context
                .store
                .verdicts
                .lock()
                .get_details_numbers()
                .is_empty()
        {
            return None;
        }
        let next_start = self.pacer.get_next_start();
        let check_deadline = if !self.expired_numbers.is_empty() {
            Some(Duration::ZERO)
        } else if self.has_unread_records() {
            self.fetcher.has_capacity().then_some(next_start)
        } else if self.checks.is_empty() {
            self.find_scrubbed_segment().map(|_| next_start)
        } else {
            let has_complete_check = self.checks.iter().any(|check| self.is_complete(check));
            has_complete_check.then_some(Duration::ZERO)
        };
        [
            Some(self.next_poll),
            check_deadline,
            self.fetcher.get_deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}
