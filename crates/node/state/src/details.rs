//! Keeps the payment details complete, and beside their segments.
//!
//! A replica signs a checkpoint only after it has synced the details of the blocks that it has executed.
//! It lacks those of the records that it has fetched instead, and a disk may lose others. So after a load
//! this stage verifies every segment whose details the process has not written: first those that lack details,
//! and the newest first. It fetches what is missing from the peers, and scrubs once nothing is left. Readiness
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

use self::check::{SegmentCheck, is_expired};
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
    check: Option<SegmentCheck>,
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
            check: None,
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
                self.cancel_check();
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

    fn cancel_check(&mut self) {
        self.check = None;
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
        }
        if self.expired_numbers.is_empty() {
            self.backlog_marker = None;
        }
        if self.find_scrubbed_segment().is_none() {
            self.scrub_end = u64::MAX;
        }
        Ok(())
    }

    fn is_scrubbing(&self) -> bool {
        let verdicts = &self.context.store.verdicts;
        let check = self.check.as_ref();
        check.is_some_and(|check| !verdicts.lock().is_unverified(check.number))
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
        if let Some(number) = self.expired_numbers.pop() {
            match archive.tolerate_removal(details.expire_details(number))? {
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

    /// Does one step of the current check, or of a new one. Scrubbing gives way to any other.
    fn advance_check(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let (store, config) = (&self.context.store, &self.context.config);
        if (self.check.is_none() || self.is_scrubbing())
            && let Some(number) = self.find_due_segment()
        {
            self.tried.insert(number..number + 1);
            // The scrubber's rate must not delay it.
            if std::mem::take(&mut self.is_paced_by_scrub) {
                self.pacer = Pacer::default();
            }
            self.check = Some(SegmentCheck::new(store, number));
        } else if self.check.is_none()
            && let Some(number) = self.find_scrubbed_segment()
        {
            self.scrub_end = number;
            self.check = Some(SegmentCheck::new(store, number));
        }
        let Some(check) = &mut self.check else {
            return Ok(());
        };
        let number = check.number;
        if self.pacer.is_due(now) && self.fetcher.has_capacity() && check.has_unread_records() {
            let byte_count =
                check.verify_next_records(&self.context, &self.archive, &mut self.fetcher)?;
            // The history's scrubber does not read the open segment.
            if check.has_damaged_records {
                let file = StateFile::Segment(check.number);
                actions.push(Message::Damaged(file).address_to(StageId::Recovery));
            }
            if !self.fetcher.is_idle() {
                store.verdicts.lock().report_gap(number);
            }
            self.is_paced_by_scrub = !store.verdicts.lock().is_unverified(number);
            let rate = match self.is_paced_by_scrub {
                true => config.scrub_bytes_per_second,
                false => config.archive_refill_bytes_per_second,
            };
            self.pacer
                .charge_work(byte_count.max(MIN_STEP_BYTES), rate, now);
        }
        let peers = self.context.list_peers();
        check.has_gap |= self
            .fetcher
            .send_requests(check.number, &peers, now, actions);
        if check.has_unread_records() || !self.fetcher.is_idle() {
            return Ok(());
        }
        let needs_sync = store.verdicts.lock().is_unverified(number);
        let verdict = check.finish_check(&self.context, needs_sync)?;
        let is_complete = matches!(verdict, DetailsVerdict::Complete { .. });
        if is_complete && check.is_refilled {
            actions.push(StateAction::Count(StateCounter::DetailsRefilled));
        }
        if !store.verdicts.lock().finish_check(number, verdict) || is_complete {
            self.tried.remove(number..number + 1);
        }
        self.check = None;
        Ok(())
    }

    fn run_step(&mut self, now: Duration, actions: &mut Vec<StateAction>) -> Result<(), IoError> {
        if self.next_poll <= now {
            self.next_poll = now + POLL_INTERVAL;
            self.poll_segments()?;
        }
        self.expire_next_details(now)?;
        self.advance_check(now, actions)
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
                let runs = self
                    .fetcher
                    .take_answer(sender, request_id, &payload, now.monotonic);
                self.check.as_mut().map_or(Ok(()), |check| {
                    check.write_fetched_runs(&self.context, &runs)
                })
            }
            StateInput::Internal(message) => self.handle_message(*message.0),
            _ => Ok(()),
        };
        // The next pass tries the segment again.
        if self.context.archive.tolerate_removal(result)?.is_none() {
            self.cancel_check();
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
        let check_deadline = match &self.check {
            _ if !self.expired_numbers.is_empty() => Some(Duration::ZERO),
            Some(check) if check.has_unread_records() => {
                self.fetcher.has_capacity().then_some(next_start)
            }
            Some(_) => self.fetcher.is_idle().then_some(Duration::ZERO),
            None => self
                .find_scrubbed_segment()
                .or(self.find_due_segment())
                .map(|_| next_start),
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
