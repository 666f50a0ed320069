//! Keeps the payment details complete, and beside their segments.
//!
//! A replica signs a checkpoint only after it has synced the details of the blocks that it has executed.
//! It lacks those of the records that it has fetched instead, and a disk may lose others. So after a load
//! this stage verifies, newest first, every segment whose details the process has not written. It fetches
//! what is missing from the peers, and scrubs once nothing is left. Readiness waits for none of this.

mod check;
mod fetcher;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use fetcher::is_details_request;
use heronfield_archive::ArchiveReader;
use heronfield_pipeline::StateEvent;
use heronfield_protocol::Now;
use heronfield_protocol::status::{ArchiveStatus, DetailsStatus};
use heronfield_state_files::details::DetailsFile;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::pacer::Pacer;
use heronfield_storage::IoError;
use rangemap::RangeSet;

use self::check::{SegmentCheck, Verdict, is_expired};
use self::fetcher::Fetcher;
use crate::context::RecoveryContext;
use crate::internal::Message;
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
    /// The segments that are not known to be complete.
    unverified: RangeSet<u64>,
    /// The part of `unverified` that is known to lack details.
    missing: RangeSet<u64>,
    /// The part of `missing` that no peer could complete.
    unobtainable: RangeSet<u64>,
    /// The current pass over `unverified` has tried the segments from this number on.
    pass_end: u64,
    /// Likewise for scrubbing, which passes over all segments with details.
    scrub_end: u64,
    /// The expired segments whose details are still in the state directory, newest first.
    expired_numbers: Vec<u64>,
    check: Option<SegmentCheck>,
    pacer: Pacer,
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
            unverified: RangeSet::new(),
            missing: RangeSet::new(),
            unobtainable: RangeSet::new(),
            pass_end: 0,
            scrub_end: 0,
            expired_numbers: Vec::new(),
            check: None,
            pacer: Pacer::default(),
            next_poll: Duration::ZERO,
            published: (None, None),
        }
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::SetLoaded(is_loaded) => {
                self.is_loaded = is_loaded;
                self.cancel_check();
            }
            Message::CheckDetails(numbers) if !numbers.is_empty() => {
                self.unverified.insert(numbers);
                (self.pass_end, self.pacer) = (u64::MAX, Pacer::default());
            }
            Message::CheckDetails(_) => {}
            _ => unreachable!("the message is not for the details stage"),
        }
    }

    fn cancel_check(&mut self) {
        self.check = None;
        self.fetcher.cancel_all();
    }

    /// Finds new work, and starts the passes again that have ended.
    fn poll_segments(&mut self) -> Result<(), IoError> {
        let store = &self.context.store;
        for number in store.details.take_suspect_segments() {
            self.unverified.insert(number..number + 1);
        }
        if self.find_unverified_segment().is_none() {
            self.pass_end = u64::MAX;
        }
        if self.find_scrubbed_segment().is_none() {
            self.scrub_end = u64::MAX;
        }
        let files = store.directory.list_files()?.into_iter().rev();
        self.expired_numbers = Vec::from_iter(files.filter_map(|file| match file {
            StateFile::Details(number) if is_expired(store, number) => Some(number),
            _ => None,
        }));
        Ok(())
    }

    fn find_unverified_segment(&self) -> Option<u64> {
        let range = self.unverified.overlapping(0..self.pass_end).next_back()?;
        Some(range.end.min(self.pass_end) - 1)
    }

    fn find_scrubbed_segment(&self) -> Option<u64> {
        let numbers = self.context.store.details.get_segment_numbers();
        (numbers.start..numbers.end.min(self.scrub_end))
            .next_back()
            .filter(|_| self.context.config.scrub_bytes_per_second > 0)
    }

    /// Moves the details of the expired segment `number` to the archive, or discards them.
    fn archive_details(&mut self, number: u64) -> Result<(), IoError> {
        let directory = &self.context.store.directory;
        let is_moved = match &self.context.archive.directory {
            Some(archive) => DetailsFile { directory, number }.share_with(archive)?,
            None => true,
        };
        if !is_moved {
            // A check merges the two files.
            self.unverified.insert(number..number + 1);
            return Ok(());
        }
        directory.remove_file(StateFile::Details(number))
    }

    /// Does one step of the current check, or of a new one. Scrubbing gives way to any other.
    fn advance_check(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let (unverified_number, config) = (self.find_unverified_segment(), &self.context.config);
        let is_scrub = |check: &SegmentCheck| !self.unverified.contains(&check.number);
        if let Some(number) = unverified_number.filter(|_| self.check.as_ref().is_none_or(is_scrub))
        {
            self.pass_end = number;
            self.check = Some(SegmentCheck::new(&self.context.store, number));
        } else if let Some(number) = self
            .find_scrubbed_segment()
            .filter(|_| self.check.is_none())
        {
            self.scrub_end = number;
            self.check = Some(SegmentCheck::new(&self.context.store, number));
        }
        let Some(check) = &mut self.check else {
            return Ok(());
        };
        let numbers = check.number..check.number + 1;
        if self.pacer.is_due(now) && self.fetcher.has_capacity() && check.has_unread_records() {
            let byte_count =
                check.verify_next_records(&self.context, &self.archive, &mut self.fetcher)?;
            // The history's scrubber does not read the open segment.
            if check.has_damaged_records {
                let file = StateFile::Segment(check.number);
                actions.push(Message::Damaged(file).address_to(StageId::Recovery));
            }
            if !self.fetcher.is_idle() {
                self.unverified.insert(numbers.clone());
                self.missing.insert(numbers.clone());
            }
            let rate = match self.unverified.contains(&numbers.start) {
                true => config.archive_refill_bytes_per_second,
                false => config.scrub_bytes_per_second,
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
        match check.finish_check(&self.context, self.unverified.contains(&numbers.start))? {
            Verdict::Complete { is_refilled } => {
                actions.extend(
                    is_refilled.then_some(StateAction::Count(StateCounter::DetailsRefilled)),
                );
                for set in [
                    &mut self.unverified,
                    &mut self.missing,
                    &mut self.unobtainable,
                ] {
                    set.remove(numbers.clone());
                }
            }
            Verdict::Incomplete => {
                for set in [
                    &mut self.unverified,
                    &mut self.missing,
                    &mut self.unobtainable,
                ] {
                    set.insert(numbers.clone());
                }
            }
            Verdict::Unknown => self.unverified.insert(numbers),
        }
        self.check = None;
        Ok(())
    }

    fn run_step(&mut self, now: Duration, actions: &mut Vec<StateAction>) -> Result<(), IoError> {
        if self.next_poll <= now {
            self.next_poll = now + POLL_INTERVAL;
            self.poll_segments()?;
        }
        if let Some(number) = self.expired_numbers.pop() {
            self.archive_details(number)?;
        }
        self.advance_check(now, actions)
    }

    fn publish_changes(&mut self, actions: &mut Vec<StateAction>) {
        let status = self.is_loaded.then(|| DetailsStatus {
            missing_segments: list_newest_ranges(&self.missing),
            unverified_segments: list_newest_ranges(&self.unverified),
        });
        let text = self.unobtainable.last().map(|range| {
            let count: u64 = self.unobtainable.iter().map(|range| range.end - range.start).sum();
            format!(
                "payment details of {count} segments are missing and cannot be refilled now, of which the newest is segment {}",
                range.end - 1
            )
        });
        if self.published.0 != status {
            actions.push(StateAction::Details(status.clone()));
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

fn list_newest_ranges(numbers: &RangeSet<u64>) -> Vec<Range<u64>> {
    let skipped_count = numbers.len().saturating_sub(ArchiveStatus::MAX_RANGE_COUNT);
    let mut ranges = Vec::from_iter(numbers.iter().skip(skipped_count).cloned());
    if let Some((oldest, first)) = ranges.first_mut().zip(numbers.first()) {
        oldest.start = first.start;
    }
    ranges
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
            StateInput::Internal(message) => {
                self.handle_message(*message.0);
                Ok(())
            }
            _ => Ok(()),
        };
        if self.context.archive.tolerate_removal(result)?.is_none() {
            self.expired_numbers.clear();
            (self.pass_end, self.scrub_end) = (0, 0);
            self.cancel_check();
        }
        self.publish_changes(actions);
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        if !self.is_loaded || self.context.store.details.get_segment_numbers().is_empty() {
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
                .find_unverified_segment()
                .or(self.find_scrubbed_segment())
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
