//! Keeps the archive complete: finds absent and damaged segments, reports them and fetches them.

mod access_check;
mod refill;
mod scrubber;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfield_pipeline::StateEvent;
use heronfield_protocol::StateSummary;
use heronfield_protocol::status::ArchiveStatus;
use heronfield_storage::IoError;
use rangemap::RangeSet;

use self::access_check::AccessCheck;
use self::refill::Refill;
use self::scrubber::ArchiveScrubber;
use super::Downloads;
use crate::archive_inventory::{ArchiveInventory, build_unit_range};
use crate::context::Context;
use crate::directory::{Directory, StateFile};
use crate::{StateAction, StateCounter};

const ALARM_KIND: &str = "archive_incomplete";
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps listing a small fraction of the stage's time: 90 s for an archive of 1 TB.
const LISTING_INTERVAL_PER_FILE: Duration = Duration::from_millis(1);

/// See the module documentation.
pub struct ArchiveMaintenance {
    context: Arc<Context>,
    archive: Directory,
    inventory: Option<ArchiveInventory>,
    /// The expiring segments that may turn out to be incomplete.
    unverified: Vec<u64>,
    next_listing: Duration,
    /// Set while the directory is unavailable.
    next_probe: Option<Duration>,
    /// Whether a segment was fetched since the last listing.
    has_refilled: bool,
    /// The last status and the text of its alarm, or `None` before the first.
    published: Option<(ArchiveStatus, Option<String>)>,
    is_expiry_lagging: bool,
    access_check: AccessCheck,
    scrubber: ArchiveScrubber,
    pub refill: Refill,
}

impl ArchiveMaintenance {
    /// Returns `None` if the replica keeps no archive.
    pub fn new(context: &Arc<Context>, summary: &StateSummary) -> Option<Self> {
        let archive = context.archive.clone()?;
        context.unobtainable_segments.write().clear();
        Some(Self {
            context: Arc::clone(context),
            inventory: None,
            unverified: Vec::new(),
            next_listing: Duration::ZERO,
            next_probe: None,
            has_refilled: false,
            published: None,
            is_expiry_lagging: false,
            access_check: AccessCheck::default(),
            scrubber: ArchiveScrubber::new(context, count_expired_segments(context, summary)),
            refill: Refill::new(Arc::clone(context), archive.clone()),
            archive,
        })
    }

    /// Returns when [`Self::advance_jobs`] must next run.
    pub fn get_deadline(&self, downloads: &Downloads) -> Duration {
        if let Some(time) = self.next_probe {
            return time;
        }
        let has_segments =
            (self.inventory.as_ref()).is_some_and(|inventory| !inventory.archived.is_empty());
        let deadlines = [
            self.scrubber
                .get_deadline(&self.context)
                .filter(|_| has_segments),
            (self.access_check.is_in_progress()).then_some(Duration::ZERO),
            self.refill.get_deadline(),
            downloads.get_deadline(),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.next_listing, Duration::min)
    }

    /// Notes whether the last step was slow, and whether expired segments are accumulating.
    pub fn set_speed(&mut self, is_step_slow: bool, is_expiry_lagging: bool) {
        self.access_check.adapt_batch_size(is_step_slow);
        self.is_expiry_lagging = is_expiry_lagging;
    }

    /// Creates the directory again if it was deleted.
    ///
    /// If it does not respond or links to a missing mount, this withdraws the status and pauses the jobs.
    pub fn restore_directory(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let archive = &self.archive;
        let failure = match archive.file_system.get_free_space(&archive.path) {
            Err(error) if error.is_not_found() => match archive.prepare_directory() {
                Err(cause) if archive.is_removal(&cause) => Some(error),
                result => result.map(|()| None)?,
            },
            result => result.err(),
        };
        let was_paused = self.next_probe.take().is_some();
        let Some(error) = failure else {
            // The spans that reach into the archive could not be indexed meanwhile.
            if was_paused {
                self.context.index_files.report_missing_index();
            }
            return Ok(());
        };
        self.next_probe = Some(now + MIN_LISTING_INTERVAL);
        if !was_paused {
            (self.inventory, self.published) = (None, None);
            self.access_check = AccessCheck::default();
            *self.context.archive_status.write() = None;
            (self.context.unobtainable_segments.write()).insert(0..u64::MAX);
            let text = format!("{error}; expired segments stay in the state directory");
            tracing::warn!("{text}");
            let (kind, text) = (ALARM_KIND, Some(text));
            actions.push(StateAction::Event(StateEvent::Alarm { kind, text }));
            actions.push(StateAction::Archive(None));
        }
        Ok(())
    }

    /// Does one step of each job that is due. Nothing is fetched without `has_free_space`, because
    /// a full disk stops the replica.
    pub fn advance_jobs(
        &mut self,
        downloads: &mut Downloads,
        summary: &StateSummary,
        has_free_space: bool,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        if self.next_probe.is_some() {
            return Ok(());
        }
        let mut inventory = match self.inventory.take() {
            Some(inventory) if now < self.next_listing => inventory,
            _ => self.list_segments(summary, now)?,
        };
        for (number, error) in self.access_check.open_next_files(
            &self.archive,
            &inventory.archived,
            self.context.geometry,
        ) {
            match error {
                Some(error) => self.scrubber.record_error(&self.context, number, &error),
                None => _ = (self.context.index_files.damaged_segments.lock()).insert(number),
            }
        }
        (self.scrubber).scrub_next(&self.context, &self.archive, &inventory.archived, now);
        downloads.verify_answers(now, actions)?;
        let needed = match has_free_space {
            true => self.find_missing_segments(&inventory),
            false => RangeSet::new(),
        };
        if let Some(number) = self
            .refill
            .advance_refill(downloads, &needed, now, actions)?
        {
            inventory.archived.insert(build_unit_range(number));
            self.scrubber.skip_segment(number);
            self.scrubber.absent_segments.remove(&number);
            self.has_refilled = true;
            actions.push(StateAction::Count(StateCounter::ArchiveRefilled));
        }
        downloads.send_requests(now, actions);
        self.publish_status(self.build_status(&inventory, summary), actions);
        *self.context.unobtainable_segments.write() =
            self.find_unobtainable_segments(&inventory, now);
        self.inventory = Some(inventory);
        Ok(())
    }

    fn list_segments(
        &mut self,
        summary: &StateSummary,
        now: Duration,
    ) -> Result<ArchiveInventory, IoError> {
        let (context, archive) = (&self.context, &self.archive);
        let mut inventory = ArchiveInventory::read_directories(
            &archive.file_system,
            &context.directory.path,
            &archive.path,
            count_expired_segments(context, summary),
        )?;
        // Later listings leave that to the export, which records a segment before it removes it.
        let has_changed = self.published.is_none() && inventory.forget_present_segments();
        if has_changed || !inventory.has_pruned_list {
            match inventory.record_pruned_segments(&[]) {
                // An export has renamed the temporary file meanwhile.
                Err(error) if error.is_not_found() => {}
                result => result?,
            }
        }
        self.access_check.start_pass(&inventory.archived);
        let is_archived = |number: &u64| inventory.archived.contains(number);
        for number in inventory.partial.iter().copied().filter(is_archived) {
            archive.remove_file(StateFile::PartialSegment(number))?;
        }
        let mut damaged_segments = context.index_files.damaged_segments.lock();
        damaged_segments.append(&mut self.scrubber.absent_segments);
        damaged_segments.retain(is_archived);
        drop(damaged_segments);
        let is_unverified = |&number: &u64| {
            (context.history.get_segment(number)).is_none_or(|index| !index.is_sealed())
        };
        self.unverified = inventory
            .expiring
            .iter()
            .copied()
            .filter(is_unverified)
            .collect();
        // The spans above the fetched segments need their indexes.
        if std::mem::take(&mut self.has_refilled) {
            context.index_files.report_missing_index();
        }
        let interval = LISTING_INTERVAL_PER_FILE * inventory.file_count as u32;
        self.next_listing = now + interval.max(MIN_LISTING_INTERVAL);
        Ok(inventory)
    }

    fn find_missing_segments(&self, inventory: &ArchiveInventory) -> RangeSet<u64> {
        let mut missing = inventory.find_gaps();
        let damaged = self.context.index_files.damaged_segments.lock();
        missing.extend(damaged.iter().copied().map(build_unit_range));
        missing
    }

    fn find_unobtainable_segments(
        &self,
        inventory: &ArchiveInventory,
        now: Duration,
    ) -> RangeSet<u64> {
        let mut segments = self.find_missing_segments(inventory);
        self.refill.remove_expected_segments(&mut segments, now);
        segments.extend(inventory.find_pruned_segments());
        segments.extend((self.access_check.failures.keys().copied()).map(build_unit_range));
        segments
    }

    fn build_status(&self, inventory: &ArchiveInventory, summary: &StateSummary) -> ArchiveStatus {
        let mut missing = self.find_missing_segments(inventory);
        missing.extend(
            self.access_check
                .failures
                .keys()
                .copied()
                .map(build_unit_range),
        );
        let mut stored = inventory.archived.clone();
        stored.extend(inventory.expiring.iter().copied().map(build_unit_range));
        stored.insert(inventory.expired_count..u64::MAX);
        (self.unverified.iter()).for_each(|&number| stored.remove(build_unit_range(number)));
        ArchiveStatus {
            stored_segments: list_newest_ranges(&stored),
            missing_segments: list_newest_ranges(&missing),
            expired_count: count_expired_segments(&self.context, summary),
            segment_count: (summary.record_count)
                .div_ceil(self.context.geometry.get_segment_size()),
            missing_count: missing.iter().map(|range| range.end - range.start).sum(),
            unverified_count: self.unverified.len() as u64
                + self.access_check.count_unchecked(&inventory.archived),
        }
    }

    fn publish_status(&mut self, status: ArchiveStatus, actions: &mut Vec<StateAction>) {
        let text =
            describe_gaps(&status, self.access_check.failures.values().next()).or_else(|| {
                let text =
                    "the archive is too slow; expired segments accumulate in the state directory";
                self.is_expiry_lagging.then(|| text.into())
            });
        let previous = self.published.replace((status.clone(), text.clone()));
        if previous == self.published {
            return;
        }
        *self.context.archive_status.write() = Some(status.clone());
        // An alarm from before the last load may still be raised.
        let previous_text = previous.map(|(_, text)| text);
        match (previous_text.as_ref().and_then(Option::as_ref), &text) {
            (None, Some(text)) => tracing::warn!("{text}"),
            (Some(_), None) => tracing::info!("the archive is complete again"),
            _ => {}
        }
        if previous_text.as_ref() != Some(&text) {
            let kind = ALARM_KIND;
            actions.push(StateAction::Event(StateEvent::Alarm { kind, text }));
        }
        actions.push(StateAction::Archive(Some(status)));
    }
}

fn count_expired_segments(context: &Context, summary: &StateSummary) -> u64 {
    context
        .geometry
        .get_segment_number(summary.get_first_stored_index())
}

fn list_newest_ranges(numbers: &RangeSet<u64>) -> Vec<Range<u64>> {
    let skipped_count = numbers.len().saturating_sub(ArchiveStatus::MAX_RANGE_COUNT);
    numbers.iter().skip(skipped_count).cloned().collect()
}

fn describe_gaps(status: &ArchiveStatus, open_error: Option<&IoError>) -> Option<String> {
    let remedy = match open_error {
        Some(error) => format!("a file that cannot be opened is not replaced: {error}"),
        None => "they are fetched if a peer has them and the disk has space".into(),
    };
    Some(format!(
        "the archive lacks {} segments between numbers {} and {}; {remedy}",
        status.missing_count,
        status.missing_segments.first()?.start,
        status.missing_segments.last()?.end - 1,
    ))
}
